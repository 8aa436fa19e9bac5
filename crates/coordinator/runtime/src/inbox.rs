//! The messages that the coordinator's other tasks send to the decider.

use serde::{Deserialize, Serialize};
use spareline_coordinator_core::machine::{LinkId, ReplicaMessage};
use spareline_net::Outbox;
use spareline_protocol::{Refusal, Up};
use spareline_store::StoredRun;
use tokio::sync::{mpsc, oneshot};

use crate::{
    admin::messages::{AdminRequest, Reply},
    timeline::TimelineSnapshot,
};

/// When the inbox holds this many inputs, the readers wait, and TCP then makes the senders wait.
pub const INBOX_MAX: usize = 4096;

pub type Inbox = mpsc::Sender<Input>;

pub enum Input {
    LinkOpened(LinkId, Link),
    Up(LinkId, Up),
    LinkClosed(LinkId),
    /// The way to a peer, or that there is none, perhaps because the peer refuses us.
    PeerLink(usize, Result<Outbox, Option<Refusal>>),
    PeerMoved,
    Peer(usize, CoordinatorMessage),
    Admin(AdminRequest, oneshot::Sender<Reply>),
    /// What the store has of this run.
    Stored(Vec<StoredRun>),
    TimelineSnapshot(oneshot::Sender<TimelineSnapshot>),
    Stop,
}

/// The decider's end of a connection. Dropping it closes the connection.
pub struct Link {
    pub outbox: Outbox,
    pub _hang_up: oneshot::Sender<()>,
}

/// What one coordinator sends to another.
#[derive(Debug, Serialize, Deserialize)]
pub enum CoordinatorMessage {
    Replica(ReplicaMessage),
    /// A leader makes sure that it still is one, before it answers an operator.
    Probe(u64),
    /// `term` is missing if the sender is in no state to vouch for it.
    Echo {
        probe: u64,
        term: Option<u64>,
    },
}
