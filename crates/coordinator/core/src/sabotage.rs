//! Removes a safeguard, so that a test can show that the simulator would notice.
//!
//! Only the simulator's tests turn this feature on. Without it, none of this is compiled.

use std::cell::Cell;

use spareline_protocol::{Down, Epoch, Mark, Notice};

use crate::ledger::{Entry, Ledger};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// Gradients and votes count only in the epoch that they were made for.
    EpochCheck,
    /// Hosts hear of a step only once the log has it.
    WaitForCommit,
    /// A checkpoint is complete only with each shard on two hosts.
    SecondCopy,
    /// A coordinator that starts does not trust its disk. Whoever makes the replica must heed this.
    RejoinGate,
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

    pub fn is_removed(self) -> bool {
        REMOVED.get() == Some(self)
    }
}

/// The epoch that a vote is taken to be from.
pub(crate) fn epoch_of(claimed: Epoch, current: Epoch) -> Epoch {
    if Safeguard::EpochCheck.is_removed() { claimed.max(current) } else { claimed }
}

/// The news of a commit that has only been proposed.
pub(crate) fn early_news(ledger: &Ledger, entry: &Entry) -> Option<Down> {
    if !Safeguard::WaitForCommit.is_removed() || !matches!(entry, Entry::Commit { .. }) {
        return None;
    }
    let (mut hoped, mark) = (ledger.clone(), ledger.mark());
    hoped.apply(Mark { index: mark.index + 1, ..mark }, entry.clone());
    let records = hoped.records_since((ledger.restore(), ledger.position()));
    Some(Down::All(Notice::Advance { mark, records, round: hoped.round() }))
}
