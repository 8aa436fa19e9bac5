//! A summary of a log that is enough to tell whether the log holds a given entry.

use serde::{Deserialize, Serialize};
use spareline_protocol::LogId;

use crate::{Image, Snapshot};

/// The term boundaries of a log. Plain Raft compares logs by their last entries, which is safe only
/// if no replica ever loses a write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    /// The last entry of each term, because the proof of a lost commit may be of any age. Only an
    /// earlier release has forgotten terms, which are those before the first of these.
    ends: Vec<LogId>,
}

impl LogSummary {
    pub fn of(image: &Image) -> Self {
        let Self { mut ends } = Self::of_snapshot(&image.snapshot);
        for log_id in image.entries.iter().map(|entry| entry.log_id) {
            ends.pop_if(|end| end.term == log_id.term);
            ends.push(log_id);
        }
        Self { ends }
    }

    pub fn of_snapshot(snapshot: &Snapshot) -> Self {
        Self { ends: snapshot.term_ends.iter().copied().chain([snapshot.log_id]).collect() }
    }

    /// What a snapshot at `log_id` should remember.
    pub fn ends_before(&self, log_id: LogId) -> Vec<LogId> {
        let count = self.ends.partition_point(|end| end.term < log_id.term);
        self.ends[..count].to_vec()
    }

    pub fn last(&self) -> LogId {
        self.ends.last().copied().unwrap_or_default()
    }

    /// Whether the log holds the entry. Among the forgotten terms, any entry that could be there is
    /// assumed to be.
    pub fn holds(&self, log_id: LogId) -> bool {
        match self.ends.iter().position(|end| end.index >= log_id.index) {
            Some(0) => log_id.term <= self.ends[0].term,
            Some(position) => log_id.term == self.ends[position].term,
            None => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_only_the_log_ids_of_its_own_branch() {
        let log_id = |term, index| LogId { term, index };
        let log = LogSummary { ends: vec![log_id(2, 12), log_id(5, 20)] };
        for held in
            [log_id(0, 0), log_id(1, 4), log_id(2, 10), log_id(2, 12), log_id(5, 13), log_id(5, 20)]
        {
            assert!(log.holds(held), "{held:?}");
        }
        for other in [log_id(5, 21), log_id(6, 15), log_id(3, 4), log_id(2, 13), log_id(4, 50)] {
            assert!(!log.holds(other), "{other:?}");
        }
    }

    #[test]
    fn a_branch_that_was_lost_many_terms_ago_is_not_held() {
        // Term 1 ended at entry 10 in this log, and at entry 15 on the lost branch.
        let ends = (1..=1000).map(|term| LogId { term, index: term * 10 }).collect();
        let (log, last) = (LogSummary { ends }, LogId { term: 1001, index: 10_010 });
        let remembered = LogSummary { ends: log.ends_before(last) };
        assert!(!remembered.holds(LogId { term: 1, index: 15 }));
    }
}
