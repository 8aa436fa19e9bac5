//! How a gradient is cut into blocks.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use spareline_protocol::Rank;

use super::task::Layout;

/// Larger blocks are no faster, and would delay the pings that share their connections.
const BLOCK_BYTES_MAX: usize = 256 << 10;
/// A link of unknown speed is assumed to move this much in the time that one more message costs.
const BLOCK_BYTES_MIN: usize = 128 << 10;
/// A small gradient has few reducers, but enough that none receives more than this in a round.
const INBOX_BYTES_MAX: usize = 16 << 20;

/// The blocks of a gradient, and the *reducer* that adds up each of them. Every host of a lane gets
/// the same result, because it follows from the layout and the number of participants.
///
/// A large gradient is spread over all hosts, which is what uses their links best. A small one
/// goes to as few as one: with 48 groups that is 94 messages instead of 4,512.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Blocks {
    floats: usize,
    summed_count: usize,
    carried_bytes: usize,
    carried_count: usize,
    reducers: usize,
    first_reducer: usize,
    hosts: usize,
}

impl Blocks {
    pub fn new(layout: &Layout, participants: usize, link_mbit: u64) -> Self {
        let (bytes, hosts) = (layout.summed_bytes, participants.max(1));
        let (smallest, largest) = match usize::try_from(link_mbit.saturating_mul(125_000)) {
            Ok(per_second @ 1..) => (
                (per_second / 20_000).clamp(256, BLOCK_BYTES_MIN),
                (per_second / 20 / hosts).clamp(1024, BLOCK_BYTES_MAX),
            ),
            _ => (BLOCK_BYTES_MIN, BLOCK_BYTES_MAX),
        };
        // Every additional reducer costs each host two messages, and leaves fewer bytes for each
        // reducer to send to all hosts. This square root minimizes the sum of those two times.
        let balanced = (hosts * bytes / (2 * smallest)).isqrt();
        let fewest = (hosts * bytes).div_ceil(INBOX_BYTES_MAX);
        let reducers = (bytes / smallest).max(balanced).max(fewest).clamp(1, hosts);
        Self {
            floats: bytes / 4,
            summed_count: reducers * bytes.div_ceil(reducers * largest),
            carried_bytes: layout.carried_bytes,
            carried_count: layout.carried_bytes.div_ceil(largest),
            reducers,
            first_reducer: 0,
            hosts,
        }
    }

    /// Puts each lane's reducers in different groups, because a group's hosts tend to share a link.
    pub fn staggered(self, rank: Rank, ranks: u32) -> Self {
        Self { first_reducer: rank.index() * self.hosts / ranks as usize, ..self }
    }

    pub fn count(&self) -> usize {
        self.summed_count + self.carried_count
    }

    /// The index among the participants of the host that adds up this block.
    pub fn reducer(&self, block: usize) -> usize {
        (self.first_reducer + block % self.reducers) % self.hosts
    }

    /// Which of so many peers a standby asks for this block. Where possible that is its reducer, to
    /// which it is connected already.
    pub fn source(&self, block: usize, peers: usize) -> usize {
        (self.reducer(0) + block) % peers
    }

    /// The indices of all reducers among the participants.
    pub fn reducers(self) -> impl Iterator<Item = usize> {
        (0..self.reducers).map(move |block| self.reducer(block))
    }

    /// The index of the participant that is the first, after the reducers, to get the whole sum.
    pub fn first_served(&self) -> usize {
        (self.first_reducer + self.reducers) % self.hosts
    }

    /// The size of all blocks together.
    pub fn bytes(&self) -> usize {
        self.floats * 4 + self.carried_bytes
    }

    /// The size of the largest block.
    pub fn bytes_max(&self) -> usize {
        (0..self.count()).map(|block| self.range(block).len()).max().unwrap_or(0)
    }

    /// Cuts a sum that is cut in some other way into these blocks. It copies only if it must.
    pub fn recut(&self, sum: &[Bytes]) -> Vec<Bytes> {
        let ranges = (0..self.count()).map(|block| self.range(block));
        if ranges.map(|range| range.len()).eq(sum.iter().map(Bytes::len)) {
            return sum.to_vec();
        }
        let mut whole = BytesMut::with_capacity(sum.iter().map(Bytes::len).sum());
        sum.iter().for_each(|block| whole.extend_from_slice(block));
        self.cut(&whole.freeze())
    }

    /// The blocks of a sum. They share its bytes.
    pub fn cut(&self, sum: &Bytes) -> Vec<Bytes> {
        (0..self.count()).map(|block| sum.slice(self.range(block))).collect()
    }

    /// Whether the block is taken from the lowest group instead of being added up.
    pub fn is_carried(&self, block: usize) -> bool {
        block >= self.summed_count
    }

    pub fn range(&self, block: usize) -> Range<usize> {
        let edge = |block: usize| match block.checked_sub(self.summed_count) {
            None => self.floats * block / self.summed_count * 4,
            Some(nth) => self.floats * 4 + self.carried_bytes * nth / self.carried_count.max(1),
        };
        edge(block)..edge(block + 1)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn reducers_grow_with_the_gradient_and_with_the_participants() {
        let reducers = |summed_bytes, hosts| {
            Blocks::new(&Layout { summed_bytes, ..Layout::default() }, hosts, 0).reducers
        };
        assert_eq!([4096, 500_000, 64 << 20].map(|bytes| reducers(bytes, 48)), [1, 9, 48]);
        assert_eq!([2, 8, 480].map(|hosts| reducers(500_000, hosts)), [2, 3, 30]);
    }

    #[test]
    fn no_group_reduces_for_two_lanes_while_others_are_idle() {
        let layout = Layout { summed_bytes: 500_000, ..Layout::default() };
        let mut lanes_served = [0; 48];
        for rank in 0..4 {
            let blocks = Blocks::new(&layout, 48, 0).staggered(Rank(rank), 4);
            blocks.reducers().for_each(|place| lanes_served[place] += 1);
        }
        assert_eq!(lanes_served.iter().max(), Some(&1));
    }

    proptest! {
        #[test]
        fn blocks_tile_the_gradient(
            floats in 0..3_000_000usize, carried_bytes in 0..600_000usize,
            hosts in 1..500usize, link_mbit in prop_oneof![Just(0), 1..100_000u64],
        ) {
            let layout = Layout { summed_bytes: floats * 4, carried_bytes, ..Layout::default() };
            let blocks = Blocks::new(&layout, hosts, link_mbit);
            let mut end = 0;
            for block in 0..blocks.count() {
                let range = blocks.range(block);
                prop_assert_eq!(range.start, end);
                prop_assert!(range.len() <= BLOCK_BYTES_MAX + 4 && blocks.reducer(block) < hosts);
                prop_assert!(blocks.is_carried(block) || range.len().is_multiple_of(4));
                end = range.end;
            }
            prop_assert_eq!(end, floats * 4 + carried_bytes);
        }
    }
}
