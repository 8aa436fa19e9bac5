//! Which log entries were committed, and who was shown proof of them.

use std::collections::BTreeMap;

use spareline_protocol::LogId;

use crate::{record::branches::Branches, time::Time};

#[derive(Default)]
pub struct LogRecord {
    pub branches: Branches,
    pub began: Option<LogId>,
    /// The last committed entry of each branch. There is one, unless entries have been lost.
    pub tips: Vec<LogId>,
    /// The first committed entry of each branch but the original one.
    pub forks: Vec<LogId>,
    /// On all branches together.
    pub steps_committed: u64,
    /// An operator has run `accept-loss`, which overrides any proof.
    pub is_loss_accepted: bool,
    /// The highest index that had been written while too many disks were bad.
    pub exposed_up_to: Option<u64>,
    /// By coordinator process, the committed entries that it was shown, and when it first was.
    pub proofs: BTreeMap<u64, BTreeMap<LogId, Time>>,
    /// Which coordinator process proposed each entry, and when.
    pub proposals: BTreeMap<LogId, (u64, Time)>,
}

impl LogRecord {
    /// Whether more disks than the run is promised to survive have ever been bad at once.
    pub fn was_over_budget(&self) -> bool {
        self.exposed_up_to.is_some()
    }

    /// Whether the log has gone on without some committed entry.
    pub fn has_forked(&self) -> bool {
        !self.forks.is_empty()
    }

    /// Whether the judge's replay covers the log that ends at `log_id`. The replay follows the run
    /// onto its first new branch, but not onto a second.
    pub fn is_replayed(&self, log_id: LogId) -> bool {
        match self.forks[..] {
            [] => true,
            [first] => self.branches.holds(log_id, first),
            _ => false,
        }
    }

    pub fn has_begun(&self) -> bool {
        self.began.is_some()
    }
}
