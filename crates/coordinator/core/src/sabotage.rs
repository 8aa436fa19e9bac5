//! Removes a safeguard, so that a test can show that the simulator would notice.
//!
//! Only the simulator's tests turn this feature on. Without it, none of this is compiled.

use std::cell::Cell;

use spareline_protocol::{Down, Generation, LogId, Notice};

use crate::run_state::{Entry, RunState};

/// A rule that a test can turn off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// Gradients and votes count only in the generation that they were made for.
    GenerationCheck,
    /// Hosts hear of a step only once the log has it.
    WaitForCommit,
    /// A checkpoint is complete only with each shard on two hosts.
    SecondCopy,
    /// A coordinator that starts does not trust its disk. The code that creates the replica must
    /// check for this one.
    RejoinGate,
    /// A command yields to what has been logged since it was given.
    CommandOrder,
    /// A replay applies a step that it has computed again only if it has got the logged bits.
    ExactReplay,
    /// A rollback first waits for the hosts that may have what the replay lacks.
    WaitForHolders,
    /// A rollback passes nothing that an operator was told is kept.
    RollbackBounds,
}

thread_local! {
    static REMOVED: Cell<Option<Safeguard>> = const { Cell::new(None) };
}

impl Safeguard {
    /// Runs `test` without this safeguard. Other threads keep theirs.
    pub fn without<T>(self, test: impl FnOnce() -> T) -> T {
        REMOVED.set(Some(self));
        let result = test();
        REMOVED.set(None);
        result
    }

    /// Whether the current thread runs without this safeguard.
    pub fn is_removed(self) -> bool {
        REMOVED.get() == Some(self)
    }
}

/// The generation that a vote counts for. Without the generation check, an old vote counts as
/// current.
pub(crate) fn generation_of(claimed: Generation, current: Generation) -> Generation {
    if Safeguard::GenerationCheck.is_removed() { claimed.max(current) } else { claimed }
}

/// Without `WaitForCommit`, the notice that announces a commit which has only been proposed.
pub(crate) fn early_news(run_state: &RunState, entry: &Entry) -> Option<Down> {
    if !Safeguard::WaitForCommit.is_removed() || !matches!(entry, Entry::Commit { .. }) {
        return None;
    }
    let (mut hoped, log_id) = (run_state.clone(), run_state.log_id());
    hoped.apply(LogId { index: log_id.index + 1, ..log_id }, entry.clone());
    let records = hoped.records_since((run_state.restore(), run_state.position()));
    Some(Down::All(Notice::Advance {
        log_id,
        records,
        first_rank: spareline_protocol::Rank(0),
        round: hoped.round().into(),
    }))
}
