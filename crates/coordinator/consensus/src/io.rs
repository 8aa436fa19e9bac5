//! What goes into a replica and what comes out.

use std::ops::RangeInclusive;

use spareline_protocol::{LogId, RunId};

use crate::{Message, ReplicaId, Write};

/// The settings of one replica.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Config {
    /// The settings of one replica.
    pub me: ReplicaId,
    /// The number of replicas, which never changes.
    pub replicas: u32,
    /// How many disks may be old, empty or damaged at once without the loss of a commit. A disk
    /// counts until its replica has caught up. See [`Config::bad_disks_range`].
    pub bad_disks_max: u32,
    /// The seed of the replica's random numbers, including its incarnation. It must differ at every
    /// start, and must not come from the disk.
    pub seed: u64,
    /// Trust the disk after a restart, as plain Raft does. This can lose commits, and exists only
    /// for tests.
    #[cfg(any(test, feature = "sabotage"))]
    pub without_gate: bool,
}

impl Config {
    /// Settings with the default `bad_disks_max`.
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
    /// must keep one good disk, so a single replica tolerates no bad one.
    pub fn bad_disks_range(replicas: u32) -> RangeInclusive<u32> {
        (replicas / 2).min(1)..=replicas / 2
    }
}

/// Something for the driver to do. Outputs must be carried out in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Write this atomically, and sync it before carrying out any later output.
    Persist(Write),
    /// Send a message. It may be lost, delayed, repeated or reordered.
    Send {
        /// The receiver.
        to: ReplicaId,
        /// What to pass to the receiver's [`Replica::receive`](crate::Replica::receive).
        message: Message,
    },
    /// Apply this entry. Indices have gaps where Raft wrote an entry of its own. After a start, the
    /// entries since the snapshot are emitted again.
    Committed {
        /// The entry's term and index.
        log_id: LogId,
        /// The bytes that were proposed.
        data: Vec<u8>,
    },
    /// Replace the state machine with this one.
    Snapshot {
        /// The last entry that the snapshot includes.
        log_id: LogId,
        /// The encoded state machine.
        data: Vec<u8>,
    },
    /// Empty the state machine: it holds entries that an operator chose to go on without.
    Reset,
    /// This replica leads, and may propose. Every entry of an earlier term has been emitted.
    Leading {
        /// The term in which it leads.
        term: u64,
    },
    /// This replica no longer leads. Its open proposals may or may not commit.
    Following,
}

/// Why a request to a replica had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Declined {
    /// Only the leader can do this.
    #[error("this coordinator is not the leader")]
    NotLeading,
    /// An empty entry could not be told from one of Raft's own.
    #[error("an entry cannot be empty")]
    EmptyEntry,
    /// No requested replica is both alive and past the gate.
    #[error("no such coordinator is ready to lead")]
    NoSuccessor,
    /// The replica is not waiting for anything that an operator could overrule.
    #[error("this coordinator is not waiting for entries that may be lost")]
    NothingToAccept,
}

/// Why a replica cannot begin a run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InitError {
    /// Some replicas have not answered. The call can be repeated once they do.
    #[error("a run begins only when every coordinator answers")]
    Waiting {
        /// The replicas that have not answered.
        absent: Vec<ReplicaId>,
    },
    /// This replica or one of its peers has the ID of another run.
    #[error("a coordinator already belongs to run {0}")]
    OtherRun(RunId),
}
