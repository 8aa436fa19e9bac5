//! Incoming connections: from peers, from the hosts that this one relays for, and from operators.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use spareline_host_core::{Event, MemberId};
use spareline_net::{Connection, Denial, Frame, FrameReader, Greeting, IoThreads, Outbox, Purpose};
use spareline_protocol::{Chunk, Incarnation, Inspected, Peer, Refusal, RunId};
use tokio::{sync::oneshot, time::timeout};
use tokio_util::task::AbortOnDropHandle;

use super::context::{Context, Input, Inspection};

const MEMBER_OUTBOX_BYTES_MAX: usize = 16 << 20;
const INSPECTOR_IDLE_MAX: Duration = Duration::from_secs(60);
/// Beyond this many, the names of peers that are no longer connected are forgotten.
const NAMES_MAX: usize = 4096;
/// After a payload of this size a reader yields, so that it does not starve the other readers.
const YIELD_BYTES: usize = 64 << 10;

/// Refuses a connection that is meant for an earlier process at this address, or for another run.
pub(super) fn check_greeting(
    incarnation: Incarnation,
    run: Arc<OnceLock<RunId>>,
) -> impl Fn(&Greeting) -> Result<(), Denial> {
    move |greeting| match greeting.purpose {
        // A peer can hear of this host a moment before the host hears that it has joined.
        Purpose::Relay(call) | Purpose::Lane(call) | Purpose::Bulk(call)
            if call.to != incarnation || run.get().is_some_and(|&run| run != call.run) =>
        {
            let cause = "another host process has this address now";
            let hint = "wait for the leader to name the slot's new holder";
            Err(Denial::Refused(Refusal::unavailable(cause, hint)))
        }
        _ => Ok(()),
    }
}

pub(super) struct Inbound {
    context: Context,
    members: BTreeMap<MemberId, (Outbox, AbortOnDropHandle<()>)>,
    member_ids: u64,
    /// Each reader holds a clone of its peer's name.
    names: HashMap<Incarnation, Arc<str>>,
}

impl Inbound {
    pub fn new(context: Context) -> Self {
        Self { context, members: BTreeMap::new(), member_ids: 0, names: HashMap::new() }
    }

    pub fn admit(&mut self, connection: Connection, io_threads: &IoThreads) {
        let context = self.context.clone();
        match connection.purpose {
            Purpose::Lane(call) | Purpose::Bulk(call) => {
                let name = self.note_name(call.from.incarnation, &connection.peer_name);
                io_threads.spawn(read_peer(context, call.from, name, connection));
            }
            Purpose::Relay(_) => {
                self.member_ids += 1;
                let member = MemberId(self.member_ids);
                let outbox = connection.writer.spawn(MEMBER_OUTBOX_BYTES_MAX);
                let task = AbortOnDropHandle::new(tokio::spawn(read_member(
                    context,
                    member,
                    connection.reader,
                )));
                self.members.insert(member, (outbox, task));
            }
            Purpose::Inspect => drop(tokio::spawn(serve_inspector(context, connection))),
            Purpose::Stacks => drop(tokio::spawn(context.diagnostics.serve(connection))),
            Purpose::Shards => {
                if let Some(shard_store) = context.shard_store.get().cloned() {
                    tokio::spawn(async move { shard_store.serve(connection).await });
                }
            }
            // The listener refuses these, which are for coordinators.
            Purpose::Control
            | Purpose::Arrival { .. }
            | Purpose::Raft
            | Purpose::Admin
            | Purpose::Launcher => {}
        }
    }

    pub fn has_member(&self, member: MemberId) -> bool {
        self.members.contains_key(&member)
    }

    /// Returns false if the member cannot take the frame.
    pub fn send(&self, member: MemberId, frame: Frame) -> bool {
        self.members.get(&member).is_some_and(|(outbox, _)| outbox.send(frame).is_ok())
    }

    /// Returns whether the connection was open.
    pub fn close_member(&mut self, member: MemberId) -> bool {
        self.members.remove(&member).is_some()
    }

    pub async fn flushed(&self) {
        for (outbox, _) in self.members.values() {
            outbox.flushed().await;
        }
    }

    pub fn name_of(&self, peer: Incarnation) -> String {
        self.names.get(&peer).map_or_else(|| peer.to_string(), |name| name.to_string())
    }

    fn note_name(&mut self, peer: Incarnation, name: &str) -> Arc<str> {
        if self.names.len() >= NAMES_MAX {
            self.names.retain(|_, name| Arc::strong_count(name) > 1);
        }
        self.names.entry(peer).or_insert_with(|| name.into()).clone()
    }
}

async fn read_peer(context: Context, peer: Peer, name: Arc<str>, mut connection: Connection) {
    let error = loop {
        let frame = connection.reader.recv_or_progress(Event::SENDING_INTERVAL).await;
        let (message, payload) = match frame {
            Ok(Some(frame)) => frame,
            Ok(None) => {
                context.send(Input::Event(Event::PeerSending(peer))).await;
                continue;
            }
            Err(error) => break error,
        };
        let is_large = payload.len() >= YIELD_BYTES;
        context.send(Input::Event(Event::FromPeer { peer, message, payload })).await;
        if is_large {
            tokio::task::yield_now().await;
        }
    };
    // The sender sees the connection close, and then resends what may have been lost.
    if error.kind() == io::ErrorKind::InvalidData {
        tracing::warn!(peer = &*name, %error, "closing a connection that carried damaged data");
    }
}

async fn read_member(context: Context, member: MemberId, mut reader: FrameReader) {
    while let Ok(up) = reader.recv().await {
        context.send(Input::Event(Event::FromMember(member, up))).await;
    }
    context.send(Input::Event(Event::MemberClosed(member))).await;
}

async fn serve_inspector(context: Context, mut connection: Connection) -> io::Result<()> {
    loop {
        let chunk: Chunk = timeout(INSPECTOR_IDLE_MAX, connection.reader.recv()).await??;
        let (reply, answer) = oneshot::channel();
        context.send(Input::Inspect(Inspection { chunk, reply })).await;
        match answer.await {
            Ok((inspected, bytes)) => {
                connection.writer.send_with_payload(&Some(inspected), bytes).await?;
            }
            Err(_) => connection.writer.send(&None::<Inspected>).await?,
        }
    }
}
