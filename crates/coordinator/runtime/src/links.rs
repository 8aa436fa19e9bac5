//! The control connections of hosts and relays.

use std::{collections::BTreeMap, sync::Arc, thread, time::Duration};

use spareline_coordinator_core::{machine::LinkId, run_state::RunState};
use spareline_net::{Connection, Frame, IoThreads, Outbox};
use spareline_protocol::{Down, Notice, Request, RunSpec, Up};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use crate::{
    connection_limit::Ticket,
    inbox::{Inbox, Input, Link},
    machine_claims,
};

/// A host's connection is closed when this much is queued for it. The host catches up when it
/// reconnects. In a restore of 480 groups, a section's lanes and lists of sums take 20 MB, and all links
/// share those bytes.
const OUTBOX_BYTES_MAX: usize = 64 << 20;

/// One thread takes about a millisecond to send a commit on this many connections.
const LINKS_PER_WRITER: usize = 24;
const WRITERS_MAX: usize = 8;
const FLUSH_MAX: Duration = Duration::from_millis(50);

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
    _ticket: Ticket,
) {
    let Connection { mut reader, writer, peer_machine, .. } = connection;
    let Ok(last_seen @ Up::LastSeen(_)) = reader.recv().await else { return };
    let (_hang_up, hung_up) = oneshot::channel();
    let (outbox, backlog) = Outbox::new(OUTBOX_BYTES_MAX);
    writers.spawn(backlog.write_to(writer));
    let link = Link { outbox, machine: peer_machine, _hang_up };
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
    closed_at: Option<Instant>,
}

impl OpenLinks {
    pub fn insert(&mut self, id: LinkId, link: Link) {
        self.open.insert(id, link);
    }

    pub fn contains(&self, id: LinkId) -> bool {
        self.open.contains_key(&id)
    }

    /// Takes the hellos that the link's credentials do not allow out of a message, and refuses them.
    pub fn refuse_impostors(&mut self, id: LinkId, up: &mut Up, run_state: Option<&RunState>) {
        let own = self.open.get(&id).and_then(|it| it.machine.as_ref());
        let (Some(own), Up::Requests(requests), Some(run_state)) = (own, up, run_state) else {
            return;
        };
        let mut refusals = Vec::new();
        requests.retain(|(from, request)| {
            let Request::Hello(hello) = request else { return true };
            let refuse = |why| refusals.push(Down::To(*from, Notice::Refused(why)));
            machine_claims::check_hello(own, hello, run_state).map_err(refuse).is_ok()
        });
        refusals.iter().for_each(|it| self.send(&[id], &Frame::new(it)));
    }

    /// Returns whether the link was open.
    pub fn remove(&mut self, id: LinkId) -> bool {
        self.closed_at = Some(Instant::now());
        self.open.remove(&id).is_some()
    }

    /// When a host was last connected.
    pub fn last_open_at(&self) -> Option<Instant> {
        if self.open.is_empty() { self.closed_at } else { Some(Instant::now()) }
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

#[cfg(test)]
mod tests {
    use spareline_protocol::Incarnation;

    use super::*;

    #[test]
    fn a_shared_notice_goes_on_the_wire_as_the_whole_message_would() {
        let (hosts, notice) = (
            vec![Incarnation(7), Incarnation(u64::MAX)],
            Notice::Rendezvous { group_version: 300 },
        );
        let shared = Frame::with_tail([Down::head_of_each(&hosts)], &notice);
        assert_eq!(shared[0].to_vec(), Frame::new(&Down::Each(hosts, notice)).to_vec());
    }
}
