//! Every log that any coordinator has ever written, as one tree.

use std::collections::BTreeMap;

use spareline_consensus::Image;
use spareline_protocol::LogId;

/// A term has one leader, which only appends. So the tree is known from where each term begins.
#[derive(Default)]
pub struct Branches {
    /// For each term, the entry before its first.
    parents: BTreeMap<u64, LogId>,
}

impl Branches {
    /// Takes in the last `count` entries of a disk.
    pub fn learn(&mut self, disk: &Image, count: usize) {
        let first = disk.entries.len().saturating_sub(count);
        let mut parent =
            first.checked_sub(1).map_or(disk.snapshot.log_id, |at| disk.entries[at].log_id);
        for entry in &disk.entries[first..] {
            if entry.log_id.term != parent.term {
                self.parents.entry(entry.log_id.term).or_insert(parent);
            }
            parent = entry.log_id;
        }
    }

    /// The last entry that the logs which end at `one` and at `other` have in common.
    pub fn common(&self, mut one: LogId, mut other: LogId) -> LogId {
        while one.term != other.term {
            let later = if one.term > other.term { &mut one } else { &mut other };
            *later = self.parents.get(&later.term).copied().unwrap_or_default();
        }
        one.min(other)
    }

    /// Whether the log that ends at `last` holds `entry`.
    pub fn holds(&self, last: LogId, entry: LogId) -> bool {
        self.common(last, entry) == entry
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_entry_on_another_branch_does_not_hold_an_earlier_one() {
        let log_id = |term, index| LogId { term, index };
        let parents = [(1, log_id(0, 0)), (2, log_id(1, 5)), (7, log_id(1, 3))].into();
        let branches = Branches { parents };
        assert_eq!(branches.common(log_id(2, 6), log_id(7, 9)), log_id(1, 3));
        assert!(branches.holds(log_id(2, 6), log_id(1, 4)));
        assert!(!branches.holds(log_id(7, 9), log_id(1, 4)));
        assert!(!branches.holds(log_id(1, 3), log_id(1, 4)));
    }
}
