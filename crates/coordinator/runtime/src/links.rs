//! The control connections of hosts and relays.

use std::{collections::BTreeMap, sync::Arc, thread, time::Duration};

use spareline_coordinator_core::machine::LinkId;
use spareline_net::{Connection, Frame, Greeting, IoThreads, Outbox, Purpose};
use spareline_protocol::{Refusal, RunSpec, Up};
use tokio::{sync::oneshot, time::timeout};

use crate::inbox::{Inbox, Input, Link};

/// A host's connection is closed when this much is queued for it. The host catches up when it
/// reconnects.
const OUTBOX_BYTES_MAX: usize = 4 << 20;

/// One thread takes about a millisecond to send a commit on this many connections.
const LINKS_PER_WRITER: usize = 24;
const WRITERS_MAX: usize = 8;
const FLUSH_MAX: Duration = Duration::from_millis(50);

/// The file descriptors that are reserved for handshakes, peers, operators and files.
const DESCRIPTORS_KEPT: u64 = 1536;

/// Keeps hosts from using up every file descriptor. A large run starts with more hosts than a
/// process may have sockets. The hosts that are admitted move behind their relays, which makes room
/// for the rest.
#[derive(Clone)]
pub struct ConnectionLimit {
    /// Each open link holds a clone.
    tickets: Arc<()>,
    links_max: u64,
}

impl ConnectionLimit {
    pub fn new(open_files_limit: Option<u64>) -> Self {
        let limit = open_files_limit.unwrap_or(u64::MAX);
        Self { tickets: Arc::default(), links_max: limit - DESCRIPTORS_KEPT.min(limit / 4) }
    }

    pub fn check_greeting(&self, greeting: &Greeting) -> Result<(), Refusal> {
        let links = Arc::strong_count(&self.tickets) as u64;
        if greeting.purpose == Purpose::Control && links >= self.links_max {
            let cause = format!("it has no room for more than {} hosts", self.links_max);
            return Err(Refusal::unavailable(
                cause,
                "if this lasts, raise its limit on open files",
            ));
        }
        Ok(())
    }
}

/// The threads that write to the links. Every step waits for its commit to reach the last of them.
pub fn start_writers(spec: &RunSpec) -> IoThreads {
    let links = if spec.uses_relays() {
        spec.slot_count().div_ceil(spec.ranks_per_relay() as usize)
    } else {
        spec.slot_count()
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let threads = (links / LINKS_PER_WRITER).min(cores).min(WRITERS_MAX);
    IoThreads::start(if threads > 1 { threads } else { 0 })
}

/// Forwards a host's messages to the driver until either side closes. The first must be
/// [`Up::LastSeen`].
pub async fn serve(
    id: LinkId,
    connection: Connection,
    inbox: Inbox,
    writers: Arc<IoThreads>,
    _ticket: ConnectionLimit,
) {
    let Connection { mut reader, writer, .. } = connection;
    let Ok(last_seen @ Up::LastSeen(_)) = reader.recv().await else { return };
    let (_hang_up, hung_up) = oneshot::channel();
    let (outbox, backlog) = Outbox::new(OUTBOX_BYTES_MAX);
    writers.spawn(backlog.write_to(writer));
    let link = Link { outbox, _hang_up };
    let reading = async {
        inbox.send(Input::LinkOpened(id, link)).await?;
        inbox.send(Input::Up(id, last_seen)).await?;
        while let Ok(up) = reader.recv().await {
            inbox.send(Input::Up(id, up)).await?;
        }
        inbox.send(Input::LinkClosed(id)).await
    };
    tokio::select! {
        _ = reading => {}
        _ = hung_up => {}
    }
}

#[derive(Default)]
pub struct OpenLinks {
    open: BTreeMap<LinkId, Link>,
    /// The links that we have closed, of which the coordinator has not been told yet.
    cut: Vec<LinkId>,
}

impl OpenLinks {
    pub fn insert(&mut self, id: LinkId, link: Link) {
        self.open.insert(id, link);
    }

    pub fn contains(&self, id: LinkId) -> bool {
        self.open.contains_key(&id)
    }

    /// Returns whether the link was open.
    pub fn remove(&mut self, id: LinkId) -> bool {
        self.open.remove(&id).is_some()
    }

    pub fn ids(&self) -> Vec<LinkId> {
        self.open.keys().copied().collect()
    }

    /// Notices must arrive in order and without gaps, so a link that misses one is closed.
    pub fn send(&mut self, ids: &[LinkId], frame: &Frame) {
        for &id in ids {
            if self.open.get(&id).is_some_and(|link| link.outbox.send(frame.clone()).is_err()) {
                self.open.remove(&id);
                self.cut.push(id);
            }
        }
    }

    /// Waits briefly for the queued messages to be sent.
    pub async fn flush(&self) {
        let flushed = async {
            for link in self.open.values() {
                link.outbox.flushed().await;
            }
        };
        // A host that does not read is not waited for.
        let _ = timeout(FLUSH_MAX, flushed).await;
    }

    pub fn take_cut(&mut self) -> Option<LinkId> {
        self.cut.pop()
    }
}
