//! One whole tensor of an export, which the shards' pieces fill in.

use std::{borrow::Cow, collections::BTreeMap, fs::File, ops::Range, os::unix::fs::FileExt};

use anyhow::Context;
use half::{bf16, f16};
use safetensors::Dtype;

use crate::Piece;

/// A conversion works on this much at a time, so that it stays in the CPU's cache.
const BLOCK_BYTES: usize = 1 << 20;
/// The types that can be converted into each other.
pub(super) const FLOATS: [Dtype; 3] = [Dtype::F32, Dtype::BF16, Dtype::F16];

pub(super) struct Tensor {
    pub dtype: Dtype,
    pub shape: Vec<usize>,
    /// The index of its file, and where it begins there.
    pub file: usize,
    pub offset: u64,
    pub size_bytes: usize,
    /// The byte ranges that have arrived, from start to end. No two of them touch.
    pub filled: BTreeMap<usize, usize>,
}

impl Tensor {
    /// Returns whether the piece agrees with those that came before it.
    pub fn write(&mut self, piece: &Piece, file: &File) -> anyhow::Result<bool> {
        let (mut rest, mut agrees) = (piece.data, true);
        for range in piece.byte_ranges() {
            let data = rest.split_off(..range.len()).context("the piece is too short")?;
            let mut start = range.start / piece.element_bytes() * (self.dtype.bitsize() / 8);
            for block in data.chunks(BLOCK_BYTES) {
                let block = converted(block, piece.dtype, self.dtype);
                let range = start..start + block.len();
                for part in self.filled_in(range.clone()) {
                    let mut earlier = vec![0; part.len()];
                    file.read_exact_at(&mut earlier, self.offset + part.start as u64)?;
                    agrees &= block[part.start - start..].starts_with(&earlier);
                }
                if self.fill(range) {
                    file.write_all_at(&block, self.offset + start as u64)?;
                }
                start += block.len();
            }
        }
        Ok(agrees)
    }

    /// The parts of `range` that have arrived.
    fn filled_in(&self, range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let before_end = self.filled.range(..range.end).rev();
        let touching = before_end.take_while(move |(_, to)| **to > range.start);
        touching.map(move |(&from, &to)| from.max(range.start)..to.min(range.end))
    }

    /// Notes that these bytes have arrived, and returns whether any of them are new.
    fn fill(&mut self, Range { mut start, mut end }: Range<usize>) -> bool {
        while let Some((&from, &to)) = self.filled.range(..=end).next_back()
            && to >= start
        {
            if from <= start && to >= end {
                return false;
            }
            self.filled.remove(&from);
            (start, end) = (start.min(from), end.max(to));
        }
        self.filled.insert(start, end);
        true
    }
}

/// It rounds to the nearest even number, as PyTorch does.
fn converted(data: &[u8], from: Dtype, to: Dtype) -> Cow<'_, [u8]> {
    fn each<const N: usize, const M: usize>(
        data: &[u8],
        map: impl Fn([u8; N]) -> [u8; M],
    ) -> Vec<u8> {
        Vec::from_iter(data.as_chunks().0.iter().map(|&bytes| map(bytes))).into_flattened()
    }
    Cow::Owned(match (from, to) {
        _ if from == to => return Cow::Borrowed(data),
        (Dtype::F32, Dtype::BF16) => {
            each(data, |it| bf16::from_f32(f32::from_le_bytes(it)).to_le_bytes())
        }
        (Dtype::F32, _) => each(data, |it| f16::from_f32(f32::from_le_bytes(it)).to_le_bytes()),
        (Dtype::BF16, Dtype::F32) => {
            each(data, |it| bf16::from_le_bytes(it).to_f32().to_le_bytes())
        }
        (_, Dtype::F32) => each(data, |it| f16::from_le_bytes(it).to_f32().to_le_bytes()),
        _ => converted(&converted(data, from, Dtype::F32), Dtype::F32, to).into_owned(),
    })
}
