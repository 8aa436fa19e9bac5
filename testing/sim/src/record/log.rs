//! Which log entries were committed, and who was shown proof of them.

use std::collections::BTreeMap;

use spareline_protocol::LogId;

use crate::{record::branches::Branches, state::node::Node, time::Time};

/// Which coordinator process proposed an entry, and when.
#[derive(Clone, Copy)]
pub struct Proposal {
    pub by: Node,
    pub life: u64,
    pub at: Time,
    pub is_over_budget: bool,
}

#[derive(Default)]
pub struct LogRecord {
    pub branches: Branches,
    pub began: Option<LogId>,
    /// The last committed entry of each branch. There is one, unless entries have been lost.
    /// The branch that the run is on comes last.
    pub tips: Vec<LogId>,
    /// On all branches together.
    pub steps_committed: u64,
    /// An operator has run `accept-loss`, which overrides any proof.
    pub is_loss_accepted: bool,
    /// The highest index that had been written while too many disks were bad.
    pub exposed_up_to: Option<u64>,
    /// By coordinator process, the committed entries that it was shown, and when it first was.
    pub proofs: BTreeMap<u64, BTreeMap<LogId, Time>>,
    pub proposals: BTreeMap<LogId, Proposal>,
}

impl LogRecord {
    /// Whether more disks than the run is promised to survive have ever been bad at once.
    pub fn was_over_budget(&self) -> bool {
        self.exposed_up_to.is_some()
    }

    /// Whether the entry was proposed after the disks had gone back, and so is from no backup.
    pub fn is_recent(&self, log_id: LogId) -> bool {
        self.proposals.get(&log_id).is_some_and(|it| it.is_over_budget)
    }

    /// Whether the branch that the run is on holds this committed entry.
    pub fn is_current(&self, log_id: LogId) -> bool {
        self.tips.last().is_some_and(|&tip| self.branches.holds(tip, log_id))
    }

    /// The tip of the branch that has the most in common with the log that ends at `log_id`.
    pub fn nearest_tip(&self, log_id: LogId) -> Option<LogId> {
        self.tips.iter().copied().max_by_key(|&tip| self.branches.common(tip, log_id))
    }

    pub fn has_begun(&self) -> bool {
        self.began.is_some()
    }
}
