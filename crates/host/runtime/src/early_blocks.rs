//! Lets the disk store a sum, and a standby fetch it, while the trainer is still reducing the rest.
//!
//! The trainer offers each bucket as soon as it is reduced, and this module picks out the blocks
//! that the host wants. An offer is only a guess, since a bucket may be sent again. But the trainer
//! offers each byte again after it has changed, before it answers the exchange. So a block that was
//! offered only once is final, and the disk need not read it a second time.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use parking_lot::Mutex;
use spareline_protocol::{Generation, Step};

type Round = (Generation, Step);
/// By purpose and number.
type Blocks<For> = BTreeMap<(For, u32), Wanted>;

struct Wanted {
    range: Range<usize>,
    /// What has come of the block, while buckets have covered only a part of it.
    bytes: Vec<u8>,
    /// What each offer has had of the block.
    offered: Vec<Range<usize>>,
}

/// `For` says what the blocks are wanted for.
pub(crate) struct EarlyBlocks<For>(Mutex<Option<(Round, Blocks<For>)>>);

impl<For> Default for EarlyBlocks<For> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<For: Copy + Ord> EarlyBlocks<For> {
    /// From now on, these blocks of this round are wanted, beside those for its other purposes.
    pub fn want(&self, round: Round, purpose: For, blocks: &[(u32, Range<usize>)]) {
        let mut wanted = self.0.lock();
        let mut all = wanted.take().filter(|it| it.0 == round).map_or_else(Blocks::new, |it| it.1);
        all.retain(|&(other, _), _| other != purpose);
        for (block, range) in blocks.iter().cloned() {
            all.insert((purpose, block), Wanted { range, bytes: Vec::new(), offered: Vec::new() });
        }
        *wanted = Some((round, all));
    }

    /// Takes the bytes of a round's sum from `offset` on, and returns the blocks that they
    /// complete. A block that lies in one bucket shares its memory, which the trainer may overwrite.
    pub fn offer(&self, round: Round, offset: usize, bytes: &Bytes) -> Vec<(For, u32, Bytes)> {
        let mut wanted = self.0.lock();
        let blocks = wanted.iter_mut().filter(|it| it.0 == round).flat_map(|it| &mut it.1);
        let take = |(&(purpose, block), it): (&(For, u32), &mut Wanted)| {
            Some((purpose, block, it.take(offset, bytes)?))
        };
        blocks.filter_map(take).collect()
    }

    /// Whether each byte of the block has been offered exactly once. After the exchange, that shows
    /// that its early version is the final one.
    pub fn was_offered_once(&self, purpose: For, block: u32) -> bool {
        let wanted = self.0.lock();
        let block = wanted.as_ref().and_then(|it| it.1.get(&(purpose, block)));
        block.is_some_and(|it| {
            let mut parts = it.offered.clone();
            parts.sort_unstable_by_key(|it| it.start);
            it.offered_bytes() == it.range.len()
                && parts.windows(2).all(|it| it[0].end == it[1].start)
        })
    }
}

impl Wanted {
    fn offered_bytes(&self) -> usize {
        self.offered.iter().map(Range::len).sum()
    }

    /// Returns the block if these bytes complete it.
    fn take(&mut self, offset: usize, bytes: &Bytes) -> Option<Bytes> {
        let range = self.range.clone();
        let (start, end) = (range.start.max(offset), range.end.min(offset + bytes.len()));
        if start >= end {
            return None;
        }
        let was_complete = self.offered_bytes() >= range.len();
        self.offered.push(start..end);
        let part = bytes.slice(start - offset..end - offset);
        if was_complete || part.len() == range.len() {
            self.bytes = Vec::new();
            return (!was_complete).then_some(part);
        }
        self.bytes.resize(range.len(), 0);
        self.bytes[start - range.start..end - range.start].copy_from_slice(&part);
        (self.offered_bytes() >= range.len()).then(|| std::mem::take(&mut self.bytes).into())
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
    fn a_block_of_which_any_byte_is_offered_again_is_not_taken_for_final() {
        let (early, round) = (EarlyBlocks::default(), (Generation(1), Step(5)));
        early.want(round, (), &[(0, 0..2), (1, 2..4), (2, 4..6), (3, 6..8)]);
        // The last block's first byte was offered before it was wanted.
        for (offset, bucket) in [(0, "abc"), (0, "ABC"), (3, "def"), (7, "h"), (7, "H")] {
            early.offer(round, offset, &bucket.into());
        }
        assert_eq!(
            [0, 1, 2, 3].map(|it| early.was_offered_once((), it)),
            [false, false, true, false]
        );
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
            [("even", 0, "a".into()), ("odd", 1, "b".into())]
        );
    }
}
