//! Removes a safeguard, so that a test can show that the simulator would notice.
//!
//! Only the simulator's tests turn this feature on. Without it, none of this is compiled.

use std::cell::Cell;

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
