//! A log without its data: enough to tell whether it holds a given entry.

use serde::{Deserialize, Serialize};
use spareline_protocol::Mark;

use crate::{Image, Snapshot};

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
        let Self { mut ends } = Self::of_snapshot(&image.snapshot);
        for mark in image.entries.iter().map(|entry| entry.mark) {
            ends.pop_if(|end| end.term == mark.term);
            ends.push(mark);
        }
        Self { ends }
    }

    pub fn of_snapshot(snapshot: &Snapshot) -> Self {
        Self { ends: snapshot.term_ends.iter().copied().chain([snapshot.mark]).collect() }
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_only_the_marks_of_its_own_branch() {
        let mark = |term, index| Mark { term, index };
        let log = Outline { ends: vec![mark(2, 12), mark(5, 20)] };
        for held in [mark(0, 0), mark(1, 4), mark(2, 10), mark(2, 12), mark(5, 13), mark(5, 20)] {
            assert!(log.holds(held), "{held:?}");
        }
        for other in [mark(5, 21), mark(6, 15), mark(3, 4), mark(2, 13), mark(4, 50)] {
            assert!(!log.holds(other), "{other:?}");
        }
    }
}
