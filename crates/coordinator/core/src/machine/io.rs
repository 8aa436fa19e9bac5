//! Everything that goes into a [`Coordinator`](super::Coordinator), and everything that comes out.

use std::time::Duration;

use spareline_consensus::{CommitEvidence, Message, Write};
use spareline_protocol::{
    Down, HostId, Incarnation, IssuedCommand, LogId, Notice, Refusal, RunId, RunSpec, Step, Up,
};

use super::replicated::Applied;
pub use crate::leader::{CommandId, LinkId};
use crate::run_state::Change;

/// The settings of one coordinator.
#[derive(Clone, Debug)]
pub struct Config {
    /// The spec of a new run. Once the log has begun, only the keys of [`RunSpec::amended`] are
    /// taken from it.
    pub spec: RunSpec,
    /// Where hosts can reach the coordinators, in the order of their indices.
    pub addresses: Vec<String>,
    /// The wall clock when `now` was zero. It only labels entries for operators.
    pub started_unix_ms: u64,
    /// The latest ending that an earlier process of this coordinator has applied, and how long before
    /// `now` was zero.
    pub known_ending: Option<(LogId, Duration)>,
}

/// A message from one coordinator to another.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum ReplicaMessage {
    /// A message of Raft or of the rejoin gate.
    Consensus(Message),
    /// This many connections have told the sender that they hear no leader.
    Leaderless(u32),
    /// From a leader whose disk is slow: could the receiver lead in its place?
    SlowDisk {
        /// How long the leader's syncs usually take.
        sync: Duration,
        /// How many hosts and relays are connected to it.
        links: usize,
    },
    /// Answers that: the sender's disk is much faster, and as many hosts reach it.
    FasterDisk,
}

/// An input to a coordinator.
///
/// Decisions are made only on `Wake`, and the other events record facts. A runtime should pass
/// every waiting event first, so that no decision rests on stale facts.
#[derive(Debug)]
pub enum Event {
    /// The time that [`Coordinator::wake_at`](super::Coordinator::wake_at) named has come.
    Wake,
    /// A message from a host or a relay. The first on each connection is [`Up::LastSeen`].
    Up(LinkId, Up),
    /// The connection of a host or a relay has closed.
    LinkClosed(LinkId),
    /// A message from the coordinator with this index.
    FromReplica(usize, ReplicaMessage),
    /// The connection to another coordinator has closed.
    ReplicaHungUp(usize),
    /// An operator's command, which [`Effect::Answer`] will answer.
    Command(CommandId, IssuedCommand),
    /// A replaced coordinator has a new address.
    Addresses(Vec<String>),
    /// Let another coordinator lead, if this one does.
    HandOver,
    /// A coordinator that the majority needs is about to go. It is repeated until that has gone.
    MajorityLeaving,
    /// An operator begins this run. Ask [`may_init`](spareline_consensus::Replica::may_init) first.
    Init(RunId),
    /// A manifest in the store proves that an entry was committed. A coordinator whose log lacks it
    /// does not lead.
    CommitEvidence(CommitEvidence),
    /// The run's record in the store has the log's rewinds and divergences.
    Recorded {
        /// The revision of that record.
        revision: usize,
    },
    /// An operator accepts that the log may have lost its end.
    AcceptLoss,
    /// The [`Snapshotter`](super::Snapshotter) has made a snapshot up to this entry.
    Snapshot(LogId, Vec<u8>),
}

/// An output of a coordinator. The runtime must carry effects out in order.
#[derive(Debug)]
pub enum Effect {
    /// Write this to the disk, and sync it before carrying out any later effect.
    Persist(Write),
    /// Pass this to the [`Snapshotter`](super::Snapshotter), without waiting for it.
    Applied(Applied),
    /// Send a message to the coordinator with this index.
    ToReplica(usize, ReplicaMessage),
    /// Send a message to one host or relay.
    Down(LinkId, Down),
    /// Send a [`Down::Each`] with this notice on each of these connections.
    Each(Vec<(LinkId, Vec<Incarnation>)>, Notice),
    /// Send a message on every connection that has sent [`Up::LastSeen`].
    Broadcast(Down),
    /// Send each of these messages on its connections. A step is announced in this way.
    Multicast(Vec<(Down, Vec<LinkId>)>),
    /// Record a change of the run state. This comes before any host is told of it, and is repeated
    /// when the entry is applied again after a restart.
    Changed {
        /// The entry that caused the change.
        log_id: LogId,
        /// The leader's wall clock when it proposed the entry.
        unix_ms: u64,
        /// What changed.
        change: Change,
    },
    /// Record that a vote from a host outside the round was refused.
    Rejected {
        /// The last entry that had been applied.
        log_id: LogId,
        /// The host that voted.
        from: HostId,
        /// The step that it voted for.
        step: Step,
        /// The reason, for the history.
        why: &'static str,
    },
    /// The command is in the log, or was refused. Each command is answered once.
    Answer(CommandId, Result<(), Refusal>),
}
