//! A log without its data: enough to tell whether it holds a given entry.

use serde::{Deserialize, Serialize};
use spareline_protocol::Mark;

use crate::Image;

/// How many terms a snapshot remembers.
const TERMS_MAX: usize = 256;

/// Stock Raft compares logs by their last entries, which is sound only while nobody forgets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outline {
    /// The last entry of each term. What came before the first of them is forgotten.
    ends: Vec<Mark>,
}

impl Outline {
    pub fn of(image: &Image) -> Self {
        let compacted = image.snapshot.term_ends.iter().copied().chain([image.snapshot.mark]);
        let mut ends: Vec<Mark> = Vec::new();
        for mark in compacted.chain(image.entries.iter().map(|entry| entry.mark)) {
            ends.pop_if(|end| end.term == mark.term);
            ends.push(mark);
        }
        Self { ends }
    }

    /// What a snapshot at `mark` should remember.
    pub fn ends_before(&self, mark: Mark) -> Vec<Mark> {
        let count = self.ends.partition_point(|end| end.term < mark.term);
        self.ends[count.saturating_sub(TERMS_MAX)..count].to_vec()
    }

    pub fn last(&self) -> Mark {
        self.ends.last().copied().unwrap_or_default()
    }

    /// Where terms are forgotten, any entry that could be there is taken to be.
    pub fn holds(&self, mark: Mark) -> bool {
        match self.ends.iter().position(|end| end.index >= mark.index) {
            Some(0) => mark.term <= self.ends[0].term,
            Some(position) => mark.term == self.ends[position].term,
            None => false,
        }
    }

    /// Whether this log went another way than the one that holds `mark`, and is not just behind.
    pub fn contradicts(&self, mark: Mark) -> bool {
        !self.holds(mark) && self.last() >= mark
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tells_held_from_missing_from_contradicted() {
        let mark = |term, index| Mark { term, index };
        let log = Outline { ends: vec![mark(2, 12), mark(5, 20)] };
        for held in [mark(0, 0), mark(1, 4), mark(2, 10), mark(2, 12), mark(5, 13), mark(5, 20)] {
            assert!(log.holds(held) && !log.contradicts(held), "{held:?}");
        }
        for missing in [mark(5, 21), mark(6, 15)] {
            assert!(!log.holds(missing) && !log.contradicts(missing), "{missing:?}");
        }
        for other in [mark(3, 4), mark(2, 13), mark(4, 50)] {
            assert!(log.contradicts(other), "{other:?}");
        }
    }
}
