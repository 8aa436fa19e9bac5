//! The messages that the coordinator's other tasks send to the driver.

use serde::{Deserialize, Serialize};
use spareline_coordinator_core::machine::{LinkId, ReplicaMessage};
use spareline_monitor::timeline::TimelineSnapshot;
use spareline_net::Outbox;
use spareline_node::StopSignal;
use spareline_protocol::{LogId, Refusal, Up};
use spareline_store::StoredRun;
use tokio::sync::{mpsc, oneshot};

use crate::admin::messages::{Addressee, AdminRequest, Reply};

/// When the inbox holds this many inputs, the readers wait, and TCP then makes the senders wait.
pub const INBOX_MAX: usize = 4096;

pub type Inbox = mpsc::Sender<Input>;

pub enum Input {
    LinkOpened(LinkId, Link),
    Up(LinkId, Up),
    LinkClosed(LinkId),
    /// The connection to a peer has opened or has failed. The error holds the peer's refusal, if it
    /// sent one.
    PeerLink(usize, Result<Outbox, Option<Refusal>>),
    PeerMoved,
    Peer(usize, CoordinatorMessage),
    Admin(Addressee, AdminRequest, oneshot::Sender<Reply>),
    /// What the store has of this run.
    Stored(Vec<StoredRun>),
    TimelineSnapshot(oneshot::Sender<TimelineSnapshot>),
    Signal(StopSignal),
    /// A snapshot of the run state up to this entry.
    Snapshot(LogId, Vec<u8>),
}

/// The driver's end of a host's connection. Dropping it closes the connection.
pub struct Link {
    pub outbox: Outbox,
    /// The machine that the caller's credentials name, if any.
    pub machine: Option<String>,
    pub _hang_up: oneshot::Sender<()>,
}

/// What one coordinator sends to another.
#[derive(Debug, Serialize, Deserialize)]
pub enum CoordinatorMessage {
    Replica(ReplicaMessage),
    /// Asks for the receiver's term. A leader confirms in this way that it still leads, before it
    /// answers an operator.
    Probe(u64),
    /// Answers a probe. `term` is `None` if the sender is gated or cannot write to its disk.
    Echo {
        probe: u64,
        term: Option<u64>,
    },
    /// The sender has had a SIGTERM, and asks for the receiver's plans.
    WantsToGo {
        /// No majority has answered that it stays, so the run is to be held and saved.
        is_needed: bool,
    },
    Plans(Plans),
}

/// What a coordinator tells one that wants to go.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Plans {
    /// It votes, and has had no signal.
    pub stays: bool,
    /// It leads, and hosts have had a SIGTERM or a stop is under way.
    pub is_seeing_hosts_off: bool,
    /// It leads, and is saving the run because the majority is about to go.
    pub is_saving: bool,
}
