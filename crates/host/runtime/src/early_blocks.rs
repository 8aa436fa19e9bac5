//! Lets the disk store a sum, and a standby fetch it, while the trainer is still reducing the rest.
//!
//! The trainer offers each bucket as soon as it is reduced, and this module picks out the blocks
//! that the host wants. They are only guesses, which the host compares with the final sum. So a
//! wrong or missing offer costs time, and nothing else.

use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use spareline_protocol::{Generation, Step};

type Round = (Generation, Step);

/// A block that buckets have not covered yet.
struct Partial<For> {
    purpose: For,
    block: u32,
    range: Range<usize>,
    /// Empty until the first bucket reaches the block.
    bytes: Vec<u8>,
    missing_bytes: usize,
}

/// `For` says what the blocks are wanted for.
pub(crate) struct EarlyBlocks<For>(Mutex<Option<(Round, Vec<Partial<For>>)>>);

impl<For> Default for EarlyBlocks<For> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<For: Copy + PartialEq> EarlyBlocks<For> {
    /// From now on, these blocks of this round are wanted, beside those for its other purposes.
    pub fn want(&self, round: Round, purpose: For, blocks: &[(u32, Range<usize>)]) {
        let partial = |(block, range): &(u32, Range<usize>)| Partial {
            purpose,
            block: *block,
            range: range.clone(),
            bytes: Vec::new(),
            missing_bytes: range.len(),
        };
        let mut wanted = self.0.lock();
        let former = wanted.take().filter(|it| it.0 == round).into_iter().flat_map(|it| it.1);
        let others = former.filter(|it| it.purpose != purpose);
        *wanted = Some((round, others.chain(blocks.iter().map(partial)).collect()));
    }

    /// Takes the bytes of a round's sum from `offset` on, and returns the blocks that they
    /// complete. A block that lies in one bucket shares its memory, which the trainer may overwrite.
    pub fn offer(&self, round: Round, offset: usize, bytes: &Bytes) -> Vec<(For, u32, Bytes)> {
        let mut wanted = self.0.lock();
        let Some((_, blocks)) = wanted.as_mut().filter(|it| it.0 == round) else {
            return Vec::new();
        };
        let mut complete = Vec::new();
        blocks.retain_mut(|it| {
            let (start, end) = (it.range.start.max(offset), it.range.end.min(offset + bytes.len()));
            if start >= end {
                return true;
            }
            let mut part = bytes.slice(start - offset..end - offset);
            if part.len() < it.range.len() {
                it.bytes.resize(it.range.len(), 0);
                it.bytes[start - it.range.start..end - it.range.start].copy_from_slice(&part);
                it.missing_bytes = it.missing_bytes.saturating_sub(part.len());
                if it.missing_bytes > 0 {
                    return true;
                }
                part = std::mem::take(&mut it.bytes).into();
            }
            complete.push((it.purpose, it.block, part));
            false
        });
        complete
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Chunk, Rank, SumFile};

    use super::*;

    #[test]
    fn a_block_is_assembled_from_the_buckets_of_its_round_in_any_order() {
        let (generation, step, stripe) = (Generation(1), Step(5), Chunk { index: 1, of: 2 });
        let (early, file) =
            (EarlyBlocks::default(), SumFile { step, generation, rank: Rank(0), stripe });
        early.want((generation, step), file, &[(1, 2..4), (3, 6..8)]);
        assert_eq!(early.offer((generation, Step(4)), 0, &"????????".into()), []);
        assert_eq!(early.offer((generation, step), 3, &"defgh".into()), [(file, 3, "gh".into())]);
        assert_eq!(early.offer((generation, step), 0, &"abc".into()), [(file, 1, "cd".into())]);
    }

    #[test]
    fn both_halves_of_a_round_get_their_blocks_and_an_earlier_round_gets_none() {
        let (early, [former, round]) =
            (EarlyBlocks::default(), [4, 5].map(|it| (Generation(1), Step(it))));
        early.want(former, "earlier", &[(0, 0..1)]);
        early.want(round, "odd", &[(1, 1..2)]);
        early.want(round, "even", &[(0, 0..1)]);
        assert_eq!(
            early.offer(round, 0, &"ab".into()),
            [("odd", 1, "b".into()), ("even", 0, "a".into())]
        );
    }
}
