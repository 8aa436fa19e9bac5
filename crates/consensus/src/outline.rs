//! A log without its data: enough to tell whether it holds a given entry.

use serde::{Deserialize, Serialize};
use spareline_protocol::Mark;

use crate::Image;

/// Stock Raft compares logs by their last entries, which is sound only while nobody forgets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Outline {
    snapshot: Mark,
    /// The last entry of each term after the snapshot.
    ends: Vec<Mark>,
}

impl Outline {
    pub fn of(image: &Image) -> Self {
        let terms = image.entries.chunk_by(|a, b| a.mark.term == b.mark.term);
        let ends = terms.filter_map(<[_]>::last).map(|entry| entry.mark).collect();
        Self { snapshot: image.snapshot.mark, ends }
    }

    pub fn last(&self) -> Mark {
        self.ends.last().copied().unwrap_or(self.snapshot)
    }

    /// Inside the snapshot, where terms are no longer known, any entry that could be there is.
    pub fn holds(&self, mark: Mark) -> bool {
        if mark.index < self.snapshot.index {
            return mark.term <= self.snapshot.term;
        }
        let mut ends = std::iter::once(&self.snapshot).chain(&self.ends);
        ends.find(|end| end.index >= mark.index).is_some_and(|end| end.term == mark.term)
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
        let log = Outline { snapshot: mark(2, 10), ends: vec![mark(2, 12), mark(5, 20)] };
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
