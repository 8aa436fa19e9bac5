//! When a scheduler will kill the job, and how long each wait of the last save may therefore be.
//!
//! The deadline only shortens waits. For example, with 30 s of notice and a save that has been
//! measured at 6 s, a group that is still exporting is waited for 4 s, and the others then save without
//! it. Nothing is given up because the deadline has passed, since the real grace period may be longer.

use std::time::Duration;

use spareline_protocol::{Now, Timeouts};

/// A stop may wait for the step, the vote, a shard, its copy, its upload and the manifest, in turn.
const WAITS: u32 = 6;

/// The time that is left to a job that has had its notice.
#[derive(Clone, Copy, Debug)]
pub struct StopDeadline {
    /// When the signal came.
    pub began: Now,
    /// When the scheduler is expected to kill the job.
    pub killed_at: Now,
    /// What a save and its upload are expected to take. It is zero until one has been measured.
    pub save_takes: Duration,
}

impl StopDeadline {
    /// The limit of a wait that began at `since`: its share of the time that the save does not need.
    pub fn patience(self, since: Now) -> Duration {
        let spare = self.killed_at.saturating_sub(self.save_takes + since.max(self.began));
        (spare / WAITS).max(Timeouts::SAVE_LATE)
    }

    /// Whether a wait that began at `since` has reached its limit.
    pub fn ends_wait(self, now: Now, since: Now) -> bool {
        now > since + self.patience(since)
    }

    /// The middle of the notice.
    pub fn halfway(self) -> Now {
        (self.began + self.killed_at) / 2
    }

    /// When training must end at the latest, even if a step or a hand-over is getting on.
    pub fn save_by(self) -> Now {
        self.halfway().min(self.killed_at.saturating_sub(self.save_takes * 2))
    }
}

/// How long the latest checkpoint took.
#[derive(Default)]
pub struct Measured {
    pub save: Duration,
    pub upload: Option<Duration>,
}
