//! What is inside a shard: pieces of the model's tensors, each saying where it belongs.

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Context, ensure};
use safetensors::{Dtype, SafeTensors};
use serde::Deserialize;

/// The metadata key under which a shard says where its pieces belong, as
/// `{"NAME": {"shape": [6, 4], "ranges": [[[0, 1], [3, 4]], [[0, 2]]]}}`. A piece that has only some
/// of those elements adds their positions in row-major order, as `"flat": [1, 3]`.
///
/// `shape` is the whole tensor's. `ranges` lists, for each dimension, the half-open ranges that the
/// shard has: one for a box, and several for a strided shard. A tensor that is not listed is whole.
pub const PIECES_KEY: &str = "spareline.pieces";

/// The part of one tensor that one rank holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece<'a> {
    /// The tensor's name.
    pub name: String,
    /// The type of its elements.
    pub dtype: Dtype,
    /// The shape of the whole tensor.
    pub shape: Vec<usize>,
    /// For each dimension, the indices that the piece has, in its own order. One range in each
    /// dimension makes a box. A strided shard has several.
    pub ranges: Vec<Vec<Range<usize>>>,
    /// Unless it has all of those elements, the positions among them that it has.
    pub flat: Option<Range<usize>>,
    /// The piece's elements in row-major order.
    pub data: &'a [u8],
}

#[derive(Deserialize)]
struct Place {
    shape: Vec<usize>,
    ranges: Vec<Vec<(usize, usize)>>,
    flat: Option<(usize, usize)>,
}

impl Piece<'_> {
    /// The size of one element.
    pub fn element_bytes(&self) -> usize {
        self.dtype.bitsize() / 8
    }

    /// The size of the whole tensor, or `None` if it overflows.
    pub fn whole_bytes(&self) -> Option<usize> {
        self.shape.iter().try_fold(self.element_bytes(), |bytes, &side| bytes.checked_mul(side))
    }

    /// The byte ranges of the whole tensor that `data` fills, in the order of `data`.
    pub fn byte_ranges(&self) -> Vec<Range<usize>> {
        if self.data.is_empty() {
            return Vec::new();
        }
        // `runs` holds ranges of flat indices over the dimensions so far. Each iteration adds one
        // dimension.
        let mut runs = Vec::from_iter(Some(0..1));
        for (&side, ranges) in self.shape.iter().zip(&self.ranges) {
            let within = |outer: usize| {
                ranges.iter().map(move |range| outer * side + range.start..outer * side + range.end)
            };
            runs = match &ranges[..] {
                [whole] if whole.len() == side => scaled(runs, side),
                _ => runs.into_iter().flatten().flat_map(within).collect(),
            };
        }
        if let Some(flat) = &self.flat {
            runs = at_positions(runs, flat);
        }
        scaled(runs, self.element_bytes())
    }

    fn fits(&self, local_shape: &[usize]) -> bool {
        let length = |(ranges, &side): (&Vec<Range<usize>>, &usize)| {
            let are_inside =
                ranges.iter().all(|range| range.start <= range.end && range.end <= side);
            ranges
                .iter()
                .try_fold(0, |sum, range| range.len().checked_add(sum))
                .filter(|_| are_inside)
        };
        let sides: Option<Vec<_>> = self.ranges.iter().zip(&self.shape).map(length).collect();
        let has_shape = |sides: Vec<usize>| match &self.flat {
            None => sides == local_shape,
            Some(flat) => {
                let elements = sides.into_iter().try_fold(1, usize::checked_mul);
                flat.start <= flat.end && Some(flat.end) <= elements && local_shape == [flat.len()]
            }
        };
        self.whole_bytes().is_some()
            && self.ranges.len() == self.shape.len()
            && sides.is_some_and(has_shape)
    }
}

/// What the `runs` have at these positions, if they are laid end to end.
fn at_positions(runs: Vec<Range<usize>>, positions: &Range<usize>) -> Vec<Range<usize>> {
    let mut passed = 0;
    let cut = |run: Range<usize>| {
        let index = |position: usize| run.start + position.saturating_sub(passed).min(run.len());
        let kept = index(positions.start)..index(positions.end);
        passed += run.len();
        kept
    };
    runs.into_iter().map(cut).filter(|run| !run.is_empty()).collect()
}

fn scaled(runs: Vec<Range<usize>>, factor: usize) -> Vec<Range<usize>> {
    runs.into_iter().map(|run| run.start * factor..run.end * factor).collect()
}

/// The pieces in a shard, by name. A tensor that the metadata does not list is whole.
pub fn pieces(shard: &[u8]) -> anyhow::Result<Vec<Piece<'_>>> {
    let (header_bytes, header) =
        SafeTensors::read_metadata(shard).context("the shard is not a safetensors file")?;
    let data = &shard[size_of::<u64>() + header_bytes..];
    let places = header.metadata().as_ref().and_then(|metadata| metadata.get(PIECES_KEY));
    let mut places: BTreeMap<String, Place> = serde_json::from_str(places.map_or("{}", |s| s))
        .with_context(|| format!("the shard's `{PIECES_KEY}` is malformed"))?;
    let tensors: BTreeMap<_, _> = header.tensors().into_iter().collect();
    let mut pieces = Vec::new();
    for (name, tensor) in tensors {
        let Place { shape, ranges, flat } = places.remove(&name).unwrap_or_else(|| Place {
            shape: tensor.shape.clone(),
            ranges: tensor.shape.iter().map(|&side| vec![(0, side)]).collect(),
            flat: None,
        });
        let to_ranges =
            |pairs: Vec<_>| pairs.into_iter().map(|(start, stop)| start..stop).collect();
        let ranges = ranges.into_iter().map(to_ranges).collect();
        let data = data.get(tensor.data_offsets.0..tensor.data_offsets.1);
        let data = data.with_context(|| format!("`{name}` lies outside the shard"))?;
        ensure!(tensor.dtype.bitsize() % 8 == 0, "the elements of `{name}` are not whole bytes");
        let flat = flat.map(|(start, stop)| start..stop);
        let piece = Piece { name, dtype: tensor.dtype, shape, ranges, flat, data };
        ensure!(
            piece.fits(&tensor.shape),
            "the piece of `{}` at {:?} does not fit its shape {:?}",
            piece.name,
            piece.ranges,
            piece.shape
        );
        pieces.push(piece);
    }
    Ok(pieces)
}
