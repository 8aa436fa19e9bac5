//! A stub host's connections. They are opened, closed and dialled again as a real host's are.

use std::{collections::BTreeMap, time::Instant};

use bytes::Bytes;
use spareline_host_core::{Event, MemberId, Route};
use spareline_net::{Connection, DialError, Frame, Introduction, Network, Outbox, Purpose, Redial};
use spareline_protocol::{Down, Incarnation, Notice, Peer, PeerMessage, RunId, Up};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::{
    PoolConfig,
    dial::dial,
    pipe::{self, Input, Neighbours, Receiver, Sender},
};

const OUTBOX_BYTES_MAX: usize = 16 << 20;

/// A route's connection while it is open, its purpose, and the task that keeps dialling it.
type Dialler = (Option<Sender<Up>>, Purpose, AbortOnDropHandle<()>);

pub(super) struct Connections {
    pub run: RunId,
    context: Context,
    arrival: Purpose,
    /// The routes to keep open, each with its address and its purpose.
    wanted: BTreeMap<Route, (String, Purpose)>,
    routes: BTreeMap<Route, Dialler>,
    members: BTreeMap<MemberId, (Sender<Down>, AbortOnDropHandle<()>)>,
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
        arrival: Purpose,
        pool_config: PoolConfig,
        inputs: mpsc::Sender<Input>,
    ) -> Self {
        if let Some(Neighbours(all)) = &pool_config.neighbours {
            all.lock().insert(me.incarnation, inputs.clone());
        }
        let context = Context { network, me, pool_config, inputs };
        let (wanted, routes, members, peers) = Default::default();
        Self {
            run: RunId::default(),
            arrival,
            context,
            wanted,
            routes,
            members,
            member_ids: 0,
            peers,
        }
    }

    /// Drops what comes from a connection that this end has closed since.
    pub fn hear(&mut self, input: Input) -> Option<Event> {
        let event = match input {
            Input::Opened(route, outbox) => {
                self.routes.get_mut(&route)?.0 = Some(outbox);
                return Some(Event::RouteOpened(route));
            }
            Input::Member(receiver, sender) => {
                self.add_member(receiver, sender);
                return None;
            }
            Input::Event(event) => event,
        };
        let is_current = match &event {
            Event::Down(route, _) => self.routes.get(route)?.0.is_some(),
            Event::RouteClosed(route) => {
                let was_open = self.routes.get_mut(route)?.0.take().is_some();
                self.reconcile();
                was_open
            }
            Event::FromMember(member, _) => self.members.contains_key(member),
            Event::MemberClosed(member) => self.members.remove(member).is_some(),
            Event::PeerLost(peer) => self.peers.remove(peer).is_some(),
            _ => true,
        };
        is_current.then_some(event)
    }

    pub fn keep(&mut self, coordinators: bool, relay: Option<Peer>, is_direct: bool) {
        let purpose = if is_direct { Purpose::Control } else { self.arrival };
        let addresses = self.context.pool_config.coordinators.iter().filter(|_| coordinators);
        let direct = addresses
            .enumerate()
            .filter(|&(nth, _)| {
                is_direct || self.context.pool_config.leader.is_none_or(|it| it == nth)
            })
            .map(|(nth, address)| (Route::Coordinator(nth), (address.clone(), purpose)));
        let relayed = relay.map(|relay| {
            let purpose = Purpose::Relay(self.introduction(relay));
            (Route::Relay(relay), (relay.address.to_string(), purpose))
        });
        self.wanted = direct.chain(relayed).collect();
        self.reconcile();
    }

    fn reconcile(&mut self) {
        self.routes.retain(|route, (open, purpose, _)| {
            self.wanted.get(route).is_some_and(|it| it.1 == *purpose || open.is_some())
        });
        for (&route, (address, purpose)) in &self.wanted {
            self.routes.entry(route).or_insert_with(|| {
                let task = self.context.clone().keep_open(route, address.clone(), *purpose);
                (None, *purpose, AbortOnDropHandle::new(tokio::spawn(task)))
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
        self.add_member(
            Receiver::Socket(reader.into()),
            Sender::Socket(writer.spawn(OUTBOX_BYTES_MAX)),
        );
    }

    fn add_member(&mut self, mut receiver: Receiver<Up>, sender: Sender<Down>) {
        self.member_ids += 1;
        let (member, context) = (MemberId(self.member_ids), self.context.clone());
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            while let Some(up) = receiver.recv().await {
                context.tell(Event::FromMember(member, up)).await;
            }
            context.tell(Event::MemberClosed(member)).await;
        }));
        self.members.insert(member, (sender, task));
    }

    pub fn close_member(&mut self, member: MemberId) {
        self.members.remove(&member);
    }

    pub fn send_up(&self, route: Route, up: &Up) {
        pipe::send(up, self.routes.get(&route).and_then(|it| it.0.as_ref()));
    }

    pub fn send_down(&self, members: &[MemberId], down: &Down) {
        pipe::send(down, members.iter().filter_map(|member| Some(&self.members.get(member)?.0)));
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
        let is_newcomer = matches!(purpose, Purpose::Arrival { .. });
        let (mut redial, stats) = (Redial::new(is_newcomer), &self.pool_config.stats);
        loop {
            match self.connect(&address, purpose).await {
                Ok((sender, receiver)) => {
                    stats.lock().connections += 1;
                    let opened = Instant::now();
                    self.carry(route, sender, receiver).await;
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

    async fn connect(
        &self,
        address: &str,
        purpose: Purpose,
    ) -> Result<(Sender<Up>, Receiver<Down>), DialError> {
        let neighbour = match (purpose, &self.pool_config.neighbours) {
            (Purpose::Relay(call), Some(Neighbours(all))) => all.lock().get(&call.to).cloned(),
            _ => None,
        };
        if let Some(relay) = neighbour {
            let (up, down) = (pipe::channel(), pipe::channel());
            // If the relay has died, this drops its ends, which closes the connection.
            let _ = relay.send(Input::Member(up.1, down.0)).await;
            return Ok((up.0, down.1));
        }
        let Connection { reader, writer, .. } =
            dial(&self.network, self.me.address.ip(), address, purpose).await?;
        Ok((Sender::Socket(writer.spawn(OUTBOX_BYTES_MAX)), Receiver::Socket(reader.into())))
    }

    async fn carry(&self, route: Route, sender: Sender<Up>, mut receiver: Receiver<Down>) {
        let _ = self.inputs.send(Input::Opened(route, sender)).await;
        while let Some(down) = receiver.recv().await {
            self.pool_config.stats.lock().note_heard(self.me.incarnation, route, &down);
            if let (Route::Relay(_), Down::All(Notice::Advance { .. } | Notice::Committed(_))) =
                (route, &down)
            {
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
