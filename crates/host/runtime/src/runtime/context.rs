//! What the parts of the runtime share, and the messages that they send to the network thread.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use spareline_host_core::{Event, Route};
use spareline_net::{Network, Outbox};
use spareline_node::Hooks;
use spareline_protocol::{Chunk, Down, Incarnation, Inspected, Peer, Refusal, RunId};
use spareline_store::ShardStore;
use tokio::sync::{mpsc, oneshot};

#[derive(Clone)]
pub(super) struct Context {
    pub network: Network,
    pub hooks: Hooks,
    pub diagnostics: Arc<crate::Diagnostics>,
    pub peer: Peer,
    /// These two are set when the host joins the run.
    pub run: Arc<OnceLock<RunId>>,
    pub shard_store: Arc<OnceLock<ShardStore>>,
    pub inputs: mpsc::Sender<Input>,
}

impl Context {
    pub async fn send(&self, input: Input) {
        // This fails only while the runtime shuts down, which ends the sending task too.
        let _ = self.inputs.send(input).await;
    }
}

/// A message from a task that serves a connection. The queue of these is bounded.
#[allow(clippy::large_enum_variant, reason = "nearly every value is an event")]
pub(super) enum Input {
    Event(Event),
    /// `serial` identifies the dialler, so that late events from one that was stopped are ignored.
    Route {
        route: Route,
        serial: u64,
        event: RouteEvent,
    },
    /// `serial` identifies the link, so that the loss of an earlier link to the same peer is
    /// ignored.
    LinkLost {
        key: LinkKey,
        serial: u64,
    },
    Inspect(Inspection),
}

/// What has happened to a connection towards the leader.
#[allow(clippy::large_enum_variant, reason = "nearly every value is a message")]
pub(super) enum RouteEvent {
    Opened { name: String, outbox: Outbox },
    Down(Down),
    Closed,
    Incompatible(Refusal),
}

/// Names one of the two outgoing connections to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct LinkKey {
    pub incarnation: Incarnation,
    pub bulk: bool,
}

/// An operator's request for a chunk of the state. Dropping it answers that there is none.
pub(super) struct Inspection {
    pub chunk: Chunk,
    pub reply: oneshot::Sender<(Inspected, Bytes)>,
}

/// A message from another thread of this process. Each one either answers a request of the runtime
/// or is the last, so their queue needs no bound.
#[allow(clippy::large_enum_variant, reason = "nearly every value is an event")]
pub(crate) enum Local {
    Event(Event),
    /// A snapshot that was taken for an operator has been handed over.
    Inspected,
    Shutdown,
}
