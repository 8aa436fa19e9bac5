//! What goes into a replica and what comes out.

use std::ops::RangeInclusive;

use spareline_protocol::{LogId, RunId};

use crate::{Message, ReplicaId, Write};

/// Which replica this is.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Config {
    pub me: ReplicaId,
    pub replicas: u32,
    /// How many disks may be old, empty or damaged at once without the loss of a commit. A disk
    /// counts until its replica has caught up. See [`Config::bad_disks_range`].
    pub bad_disks_max: u32,
    /// Must differ at every start, and must not come from the disk: it tells lives apart.
    pub seed: u64,
    /// Trust the disk, as stock Raft does. This loses commits.
    #[cfg(any(test, feature = "sabotage"))]
    pub without_gate: bool,
}

impl Config {
    pub fn new(me: ReplicaId, replicas: u32, seed: u64) -> Self {
        Self {
            me,
            replicas,
            bad_disks_max: *Self::bad_disks_range(replicas).start(),
            seed,
            #[cfg(any(test, feature = "sabotage"))]
            without_gate: false,
        }
    }

    /// The values that `bad_disks_max` can have, of which the first is the default. Every majority
    /// must keep one sound disk, so a single replica tolerates no bad one.
    pub fn bad_disks_range(replicas: u32) -> RangeInclusive<u32> {
        (replicas / 2).min(1)..=replicas / 2
    }
}

/// Something for the driver to do. The order matters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Must be on disk, atomically and synced, before any later output is carried out.
    Persist(Write),
    /// May be lost, delayed, repeated or reordered.
    Send { to: ReplicaId, message: Message },
    /// The next entry to apply. Indices have gaps, where Raft wrote an entry of its own. After a
    /// start, the entries since the snapshot come again.
    Committed { log_id: LogId, data: Vec<u8> },
    /// Replace the state machine with this one.
    Snapshot { log_id: LogId, data: Vec<u8> },
    /// Empty the state machine: it holds entries that an operator chose to go on without.
    Reset,
    /// This replica may propose. Every entry of an earlier term has been handed out.
    Leading { term: u64 },
    /// Ends a `Leading`. Proposals that are still open may or may not commit.
    Following,
}

/// Why a request to a replica had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Declined {
    #[error("this coordinator is not the leader")]
    NotLeading,
    #[error("an entry cannot be empty")]
    EmptyEntry,
    #[error("no such coordinator is ready to lead")]
    NoSuccessor,
    #[error("this coordinator is not waiting for entries that may be lost")]
    NothingToAccept,
}

/// Why a replica cannot begin a run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InitError {
    /// This passes once they answer.
    #[error("a run begins only when every coordinator answers")]
    Waiting { absent: Vec<ReplicaId> },
    #[error("a coordinator already belongs to run {0}")]
    OtherRun(RunId),
}
