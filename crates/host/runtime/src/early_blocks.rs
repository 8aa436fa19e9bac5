//! Lets the disk store a sum while the trainer is still reducing the rest of it.
//!
//! The trainer offers each bucket as soon as it is reduced, and this module copies out the blocks
//! of this host's stripe. They are only guesses: the host writes the final sum again, and the sum
//! store skips each block that has not changed. So a wrong or missing offer costs time, and nothing
//! else.

use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use spareline_protocol::{Generation, Step, SumFile};

/// A block that buckets have not covered yet.
struct Partial {
    block: u32,
    range: Range<usize>,
    /// Empty until the first bucket reaches the block.
    bytes: Vec<u8>,
    missing_bytes: usize,
}

#[derive(Default)]
pub(crate) struct EarlyBlocks(Mutex<Option<(SumFile, Vec<Partial>)>>);

impl EarlyBlocks {
    /// From now on, these blocks of this file's round are wanted.
    pub fn want(&self, file: SumFile, blocks: &[(u32, Range<usize>)]) {
        let partial = |(block, range): &(u32, Range<usize>)| Partial {
            block: *block,
            range: range.clone(),
            bytes: Vec::new(),
            missing_bytes: range.len(),
        };
        *self.0.lock() = Some((file, blocks.iter().map(partial).collect()));
    }

    /// Takes the bytes of a round's sum from `offset` on, and returns the blocks that they
    /// complete.
    pub fn offer(
        &self,
        round: (Generation, Step),
        offset: usize,
        bytes: &[u8],
    ) -> Vec<(SumFile, u32, Bytes)> {
        let mut wanted = self.0.lock();
        let Some((file, blocks)) =
            wanted.as_mut().filter(|(it, _)| (it.generation, it.step) == round)
        else {
            return Vec::new();
        };
        let completes = |it: &mut Partial| {
            let (start, end) = (it.range.start.max(offset), it.range.end.min(offset + bytes.len()));
            if start < end {
                it.bytes.resize(it.range.len(), 0);
                it.bytes[start - it.range.start..end - it.range.start]
                    .copy_from_slice(&bytes[start - offset..end - offset]);
                it.missing_bytes = it.missing_bytes.saturating_sub(end - start);
            }
            it.missing_bytes == 0
        };
        blocks.extract_if(.., completes).map(|it| (*file, it.block, it.bytes.into())).collect()
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Chunk, Rank};

    use super::*;

    #[test]
    fn a_block_is_assembled_from_the_buckets_of_its_round_in_any_order() {
        let (generation, step, stripe) = (Generation(1), Step(5), Chunk { index: 1, of: 2 });
        let (early, file) =
            (EarlyBlocks::default(), SumFile { step, generation, rank: Rank(0), stripe });
        early.want(file, &[(1, 2..4), (3, 6..8)]);
        assert_eq!(early.offer((generation, Step(4)), 0, b"????????"), []);
        assert_eq!(early.offer((generation, step), 3, b"defgh"), [(file, 3, "gh".into())]);
        assert_eq!(early.offer((generation, step), 0, b"abc"), [(file, 1, "cd".into())]);
    }
}
