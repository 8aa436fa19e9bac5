//! A stub host's connections. They are opened, closed and dialled again as a real host's are.

use std::{collections::BTreeMap, time::Instant};

use bytes::Bytes;
use spareline_host_core::{Event, MemberId, Route};
use spareline_net::{Connection, Frame, Introduction, Network, Outbox, Purpose, Redial};
use spareline_protocol::{Down, Incarnation, Notice, Peer, PeerMessage, RunId, Up};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::{PoolConfig, dial::dial};

const OUTBOX_BYTES_MAX: usize = 16 << 20;

#[allow(clippy::large_enum_variant, reason = "nearly every value is an event")]
pub(super) enum Input {
    Opened(Route, Outbox),
    Event(Event),
}

pub(super) struct Connections {
    pub run: RunId,
    context: Context,
    routes: BTreeMap<Route, (Option<Outbox>, AbortOnDropHandle<()>)>,
    members: BTreeMap<MemberId, (Outbox, AbortOnDropHandle<()>)>,
    member_ids: u64,
    peers: BTreeMap<Incarnation, Outbox>,
}

#[derive(Clone)]
struct Context {
    network: Network,
    me: Peer,
    pool_config: PoolConfig,
    inputs: mpsc::Sender<Input>,
}

impl Connections {
    pub fn new(
        network: Network,
        me: Peer,
        pool_config: PoolConfig,
        inputs: mpsc::Sender<Input>,
    ) -> Self {
        let context = Context { network, me, pool_config, inputs };
        let (routes, members, peers) = Default::default();
        Self { run: RunId::default(), context, routes, members, member_ids: 0, peers }
    }

    /// Drops what comes from a connection that this end has closed since.
    pub fn hear(&mut self, input: Input) -> Option<Event> {
        let event = match input {
            Input::Opened(route, outbox) => {
                self.routes.get_mut(&route)?.0 = Some(outbox);
                return Some(Event::RouteOpened(route));
            }
            Input::Event(event) => event,
        };
        let is_current = match &event {
            Event::Down(route, _) => self.routes.get(route)?.0.is_some(),
            Event::RouteClosed(route) => self.routes.get_mut(route)?.0.take().is_some(),
            Event::FromMember(member, _) => self.members.contains_key(member),
            Event::MemberClosed(member) => self.members.remove(member).is_some(),
            Event::PeerLost(peer) => self.peers.remove(peer).is_some(),
            _ => true,
        };
        is_current.then_some(event)
    }

    pub fn keep(&mut self, coordinators: bool, relay: Option<Peer>) {
        let addresses = self.context.pool_config.coordinators.iter().filter(|_| coordinators);
        let direct = addresses
            .enumerate()
            .map(|(nth, address)| (Route::Coordinator(nth), (address.clone(), Purpose::Control)));
        let relayed = relay.map(|relay| {
            let purpose = Purpose::Relay(self.introduction(relay));
            (Route::Relay(relay), (relay.address.to_string(), purpose))
        });
        let wanted: BTreeMap<_, _> = direct.chain(relayed).collect();
        self.routes.retain(|route, _| wanted.contains_key(route));
        for (route, (address, purpose)) in wanted {
            self.routes.entry(route).or_insert_with(|| {
                (
                    None,
                    AbortOnDropHandle::new(tokio::spawn(
                        self.context.clone().keep_open(route, address, purpose),
                    )),
                )
            });
        }
    }

    fn introduction(&self, to: Peer) -> Introduction {
        Introduction { run: self.run, from: self.context.me, to: to.incarnation }
    }

    pub fn admit(&mut self, connection: Connection) {
        let Connection { purpose, mut reader, writer, .. } = connection;
        let context = self.context.clone();
        if let Purpose::Lane(Introduction { from: peer, .. }) = purpose {
            tokio::spawn(async move {
                while let Ok((message, payload)) = reader.recv_with_payload().await {
                    context.tell(Event::FromPeer { peer, message, payload }).await;
                }
                drop(writer);
            });
            return;
        }
        self.member_ids += 1;
        let member = MemberId(self.member_ids);
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            while let Ok(up) = reader.recv().await {
                context.tell(Event::FromMember(member, up)).await;
            }
            context.tell(Event::MemberClosed(member)).await;
        }));
        self.members.insert(member, (writer.spawn(OUTBOX_BYTES_MAX), task));
    }

    pub fn close_member(&mut self, member: MemberId) {
        self.members.remove(&member);
    }

    // In the three below, an outbox fails only when its connection has, and the reader reports
    // that.

    pub fn send_up(&self, route: Route, up: &Up) {
        if let Some((Some(outbox), _)) = self.routes.get(&route) {
            let _ = outbox.send(Frame::new(up));
        }
    }

    pub fn send_down(&self, members: &[MemberId], down: &Down) {
        let frame = Frame::new(down);
        for (outbox, _) in members.iter().filter_map(|member| self.members.get(member)) {
            let _ = outbox.send(frame.clone());
        }
    }

    pub fn send_across(&mut self, peer: Peer, message: &PeerMessage, payload: Bytes) {
        let purpose = Purpose::Lane(self.introduction(peer));
        let outbox = self.peers.entry(peer.incarnation).or_insert_with(|| {
            let ((outbox, backlog), context) =
                (Outbox::new(OUTBOX_BYTES_MAX), self.context.clone());
            tokio::spawn(async move {
                let dialled = context.network.dial(&peer.address.to_string(), purpose).await;
                if let Ok(Connection { mut reader, writer, .. }) = dialled {
                    tokio::select! {
                        _ = backlog.write_to(writer) => {}
                        _ = reader.recv::<()>() => {}
                    }
                }
                context.tell(Event::PeerLost(peer.incarnation)).await;
            });
            outbox
        });
        let _ = outbox.send(Frame::with_payload(message, payload));
    }
}

impl Context {
    async fn keep_open(self, route: Route, address: String, purpose: Purpose) {
        let (mut redial, stats) = (Redial::default(), &self.pool_config.stats);
        loop {
            match dial(&self.network, self.me.address.ip(), &address, purpose).await {
                Ok(connection) => {
                    stats.lock().connections += 1;
                    let opened = Instant::now();
                    self.carry(route, connection).await;
                    redial.note_open_for(opened.elapsed());
                }
                Err(error) => {
                    stats.lock().failed_dials += 1;
                    redial.note_failure(&error);
                }
            }
            redial.pause().await;
        }
    }

    async fn carry(&self, route: Route, connection: Connection) {
        let Connection { mut reader, writer, .. } = connection;
        let _ = self.inputs.send(Input::Opened(route, writer.spawn(OUTBOX_BYTES_MAX))).await;
        while let Ok(down) = reader.recv().await {
            self.pool_config.stats.lock().note_heard(self.me.incarnation, route, &down);
            if let (Route::Relay(_), Down::All(Notice::Advance { .. })) = (route, &down) {
                tokio::time::sleep(self.pool_config.commit_delay).await;
            }
            self.tell(Event::Down(route, down)).await;
        }
        self.tell(Event::RouteClosed(route)).await;
    }

    async fn tell(&self, event: Event) {
        // This fails only once the stub host has been dropped.
        let _ = self.inputs.send(Input::Event(event)).await;
    }
}
