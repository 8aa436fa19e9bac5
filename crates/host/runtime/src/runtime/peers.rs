//! Outgoing connections to the hosts of the lane: one for gradients, and one for bulk data.
//!
//! A link is dialled at the latest when its first frame is sent. Frames are lost only together with
//! their link, and the state machine hears of every lost link.

use std::{collections::HashMap, time::Duration};

use bytes::Bytes;
use spareline_host_core::Layout;
use spareline_net::{
    Backlog, Connection, DialError, Frame, Introduction, IoThreads, Outbox, Purpose,
};
use spareline_protocol::{Peer, PeerMessage};
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::context::{Context, Input, LinkKey};

/// A peer that could not be reached is dialled again after this long. Frames for it wait meanwhile.
const REDIAL: Duration = Duration::from_millis(50);
/// An idle link is closed after this long, which mostly affects former peers. The next frame opens
/// it again.
const IDLE_MAX: Duration = Duration::from_secs(300);
const SWEEP_EVERY: Duration = Duration::from_secs(10);
/// Room for small messages, beside the room for payloads.
const SLACK_BYTES: usize = 16 << 20;
/// A smaller gradient takes less time to send than another thread takes to wake.
const THREADED_BYTES_MIN: usize = 1 << 20;
/// From this many groups on, it pays to prepare a block of the sum for its many receivers.
const MANY_GROUPS_MIN: usize = 8;

struct Link {
    serial: u64,
    used_at: Instant,
    outbox: Outbox,
    _task: AbortOnDropHandle<()>,
}

pub(super) struct Peers {
    context: Context,
    io_threads: IoThreads,
    lane_threads: usize,
    links: HashMap<LinkKey, Link>,
    lost_at: HashMap<LinkKey, Instant>,
    serials: u64,
    swept_at: Instant,
    layout: Layout,
    groups: usize,
    /// The last frame that was encoded. A block of the sum goes to all participants in a row, and
    /// is checksummed only once.
    encoded: Option<(PeerMessage, Bytes, Frame)>,
}

impl Peers {
    pub fn new(context: Context, lane_threads: usize) -> Self {
        Self {
            context,
            io_threads: IoThreads::default(),
            lane_threads,
            links: HashMap::new(),
            lost_at: HashMap::new(),
            serials: 0,
            swept_at: Instant::now(),
            layout: Layout::default(),
            groups: 0,
            encoded: None,
        }
    }

    /// Notes the number of groups. The highest counts, because a replay may go back to before a
    /// resize.
    pub fn set_groups(&mut self, groups: usize) {
        self.groups = self.groups.max(groups);
    }

    pub fn fit(&mut self, layout: &Layout) {
        self.layout = *layout;
        if !self.io_threads.has_threads() && layout.gradient_bytes() >= THREADED_BYTES_MIN {
            self.io_threads = IoThreads::start(self.lane_threads);
        }
    }

    pub fn io_threads(&self) -> &IoThreads {
        &self.io_threads
    }

    /// Opens the link for gradients, unless there is one.
    pub fn connect(&mut self, peer: Peer) {
        let key = LinkKey { incarnation: peer.incarnation, bulk: false };
        if !self.links.contains_key(&key) {
            self.open(key, peer);
        }
    }

    /// Returns false if the peer's link had to be given up.
    pub fn send(&mut self, peer: Peer, message: PeerMessage, payload: Bytes) -> bool {
        let key = LinkKey { incarnation: peer.incarnation, bulk: message.is_bulk() };
        // The layout only guesses the state's size, and an average of the weights comes on top of that.
        let is_rest = matches!(message, PeerMessage::State { piece, .. } if piece.index > 0);
        let frame = self.encode(message, payload);
        if !self.links.contains_key(&key) {
            self.open(key, peer);
        }
        let Some(link) = self.links.get_mut(&key) else { return false };
        link.used_at = Instant::now();
        let send = if is_rest { Outbox::send_rest } else { Outbox::send };
        let (serial, sent) = (link.serial, send(&link.outbox, frame));
        sent.is_ok() || !self.lose(key, serial)
    }

    /// Closes a link, and returns false if it had been closed or replaced already.
    pub fn lose(&mut self, key: LinkKey, serial: u64) -> bool {
        let is_current = self.links.get(&key).is_some_and(|link| link.serial == serial);
        if is_current {
            self.links.remove(&key);
            self.lost_at.insert(key, Instant::now());
        }
        is_current
    }

    pub fn abandon(&self) {
        self.links.values().for_each(|link| link.outbox.abandon());
    }

    /// Drops the last payload, which may keep a whole gradient alive.
    pub fn forget_encoded(&mut self) {
        self.encoded = None;
    }

    pub fn close_idle(&mut self) {
        if self.swept_at.elapsed() >= SWEEP_EVERY {
            self.swept_at = Instant::now();
            self.lost_at.retain(|_, lost_at| lost_at.elapsed() < REDIAL);
            self.links
                .retain(|_, link| link.used_at.elapsed() < IDLE_MAX || !link.outbox.is_idle());
        }
    }

    fn encode(&mut self, message: PeerMessage, payload: Bytes) -> Frame {
        if let Some((last_message, last_payload, frame)) = &self.encoded
            && *last_message == message
            && std::ptr::eq::<[u8]>(&last_payload[..], &payload[..])
        {
            return frame.clone();
        }
        let frame = Frame::with_payload(&message, payload.clone());
        let frame = if message.is_of_round() { frame.droppable() } else { frame };
        let is_broadcast =
            matches!(message, PeerMessage::Summed { .. }) && self.groups >= MANY_GROUPS_MIN;
        let frame =
            if is_broadcast { self.context.network.prepare_broadcast(frame) } else { frame };
        self.encoded = Some((message, payload, frame.clone()));
        frame
    }

    /// The most that can be queued for a healthy peer. Queued frames share the state machine's
    /// buffers.
    fn outbox_bytes_max(&self, bulk: bool) -> usize {
        // In a replay one host may send the parts of all groups, and a standby wants a few sums.
        let gradients = self.layout.gradient_bytes().saturating_mul(self.groups + 8);
        SLACK_BYTES.saturating_add(if bulk { self.layout.state_bytes as usize } else { gradients })
    }

    fn open(&mut self, key: LinkKey, peer: Peer) {
        let Some(&run) = self.context.run.get() else { return };
        let call = Introduction { run, from: self.context.peer, to: peer.incarnation };
        let purpose = if key.bulk { Purpose::Bulk(call) } else { Purpose::Lane(call) };
        let (outbox, backlog) = Outbox::new(self.outbox_bytes_max(key.bulk));
        let not_before = self.lost_at.remove(&key).map(|lost_at| lost_at + REDIAL);
        self.serials += 1;
        let (context, serial) = (self.context.clone(), self.serials);
        let work = async move {
            if let Some(instant) = not_before {
                sleep_until(instant).await;
            }
            if let Err(error) = carry(&context, peer, purpose, backlog).await {
                tracing::debug!(address = %peer.address, %error, "lost a peer");
            }
            context.send(Input::LinkLost { key, serial }).await;
        };
        let task = AbortOnDropHandle::new(self.io_threads.spawn(work));
        self.links.insert(key, Link { serial, used_at: Instant::now(), outbox, _task: task });
    }
}

async fn carry(
    context: &Context,
    peer: Peer,
    purpose: Purpose,
    backlog: Backlog,
) -> Result<(), DialError> {
    let Connection { mut reader, writer, .. } =
        context.network.dial(&peer.address.to_string(), purpose).await?;
    tokio::select! {
        written = backlog.write_to(writer) => written?,
        // Nothing comes back on this connection, but reading shows at once when the peer dies.
        read = reader.recv::<()>() => read?,
    }
    Ok(())
}
