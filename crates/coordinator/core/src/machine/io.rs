//! Everything that goes into a [`Coordinator`](super::Coordinator), and everything that comes out.

use spareline_consensus::{CommitEvidence, Message, Write};
use spareline_protocol::{Command, Down, HostId, LogId, Refusal, RunId, RunSpec, Step, Up};

pub use crate::leader::{CommandId, LinkId};
use crate::run_state::Change;

#[derive(Clone, Debug)]
pub struct Config {
    /// Begins the log. After that the log's own spec counts, but for [`RunSpec::amended`].
    pub spec: RunSpec,
    /// Where hosts can reach the coordinators, in the order of their indices.
    pub addresses: Vec<String>,
    /// The wall clock when `now` was zero. It only labels entries for operators.
    pub started_unix_ms: u64,
    /// The log is compacted after this many entries.
    pub snapshot_every_entries: u64,
}

/// From one coordinator to another.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum ReplicaMessage {
    Consensus(Message),
    /// This many connections have told the sender that they hear no leader.
    Leaderless(u32),
}

/// Events only gather facts. Decisions are made on `Wake`, so a runtime that hands over all the
/// events that are waiting before it wakes the coordinator never acts on stale ones.
#[derive(Debug)]
pub enum Event {
    /// The time that [`Coordinator::wake_at`](super::Coordinator::wake_at) named has come.
    Wake,
    /// A link is known from its first message, which is a testimony.
    Up(LinkId, Up),
    LinkClosed(LinkId),
    FromReplica(usize, ReplicaMessage),
    /// The connection to another coordinator has closed.
    ReplicaHungUp(usize),
    Command(CommandId, Command),
    /// A replaced coordinator has a new address.
    Addresses(Vec<String>),
    /// Let another coordinator lead, if this one does.
    HandOver,
    /// An operator begins this run. Ask [`may_init`](spareline_consensus::Replica::may_init) first.
    Init(RunId),
    /// The store shows that an entry was committed. A log that lacks it is not led from.
    CommitEvidence(CommitEvidence),
    /// An operator accepts that the log may have lost its end.
    AcceptLoss,
}

/// To be carried out in order.
#[derive(Debug)]
pub enum Effect {
    /// Must be on disk before any later effect.
    Persist(Write),
    ToReplica(usize, ReplicaMessage),
    Down(LinkId, Down),
    /// The same message on every link that has sent a testimony.
    Broadcast(Down),
    /// Comes before any host is told. Entries that are applied again after a restart repeat it.
    Changed {
        log_id: LogId,
        unix_ms: u64,
        change: Change,
    },
    /// A vote from outside the round was refused.
    Rejected {
        log_id: LogId,
        from: HostId,
        step: Step,
        why: &'static str,
    },
    /// The command is in the log, or was refused. Each command is answered once.
    Answer(CommandId, Result<(), Refusal>),
}
