//! Connections towards the leader: one to each coordinator, or one to the relay.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use spareline_host_core::{Event, Route};
use spareline_net::{Connection, DialError, Frame, Introduction, Outbox, Purpose, Redial};
use spareline_protocol::{Down, Peer, Refusal, RunId, Up};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::{
    context::{Context, Input, RouteEvent},
    other_runs::OtherRuns,
};

const OUTBOX_BYTES_MAX: usize = 4 << 20;
/// How long a new host keeps a connection while it waits for the other coordinators' answers.
const MAJORITY_WAIT: Duration = Duration::from_millis(500);

pub(super) struct Routes {
    context: Context,
    /// A route is an index into this list, so an address that is removed leaves a gap.
    coordinators: Vec<Option<String>>,
    /// This many addresses came from the user. They are always kept, because the addresses that the
    /// leader sends may not be reachable from this machine.
    given: usize,
    /// Routes that turned out to lead to a coordinator that another route reaches already.
    aliases: BTreeSet<Route>,
    arrival: Purpose,
    /// With what purpose to dial the coordinators, if at all.
    coordinator_purpose: Option<Purpose>,
    relay: Option<Peer>,
    diallers: BTreeMap<Route, Dialler>,
    serials: u64,
    /// Whether a coordinator has ever accepted this host. Whoever is incompatible is then a
    /// stranger at a dead coordinator's address.
    was_accepted: bool,
    /// The routes at which somebody incompatible has answered.
    incompatible: BTreeSet<Route>,
    /// The run that this host's folder is from.
    remembered: Option<RunId>,
    other_runs: Arc<OtherRuns>,
}

struct Dialler {
    serial: u64,
    purpose: Purpose,
    open: Option<(String, Outbox)>,
    _task: AbortOnDropHandle<()>,
}

impl Routes {
    pub fn new(
        context: Context,
        coordinators: Vec<String>,
        arrival: Purpose,
        remembered: Option<RunId>,
    ) -> Self {
        // Without credentials, an incompatible answer is most likely one of another release.
        let was_accepted =
            remembered.is_some() && context.network.security().credentials().is_some();
        Self {
            arrival,
            context,
            remembered,
            other_runs: Arc::new(OtherRuns::new(coordinators.len())),
            given: coordinators.len(),
            coordinators: coordinators.into_iter().map(Some).collect(),
            aliases: BTreeSet::new(),
            coordinator_purpose: None,
            relay: None,
            diallers: BTreeMap::new(),
            serials: 0,
            was_accepted,
            incompatible: BTreeSet::new(),
        }
    }

    pub fn keep(&mut self, coordinators: bool, relay: Option<Peer>, is_direct: bool) {
        let purpose = if is_direct { Purpose::Control } else { self.arrival };
        (self.coordinator_purpose, self.relay) = (coordinators.then_some(purpose), relay);
        self.reconcile();
    }

    /// Takes in the leader's list of coordinators. Returns the routes that this closes.
    pub fn learn(&mut self, addresses: Vec<String>) -> Vec<Event> {
        for known in &mut self.coordinators[self.given..] {
            if known.take_if(|known| !addresses.contains(known)).is_some() {
                self.aliases.clear();
            }
        }
        for address in addresses.into_iter().map(Some) {
            if !self.coordinators.contains(&address) {
                self.coordinators.push(address);
            }
        }
        self.reconcile().into_iter().map(Event::RouteClosed).collect()
    }

    /// Sends a message. If the route's queue is full it is closed, because its stream would
    /// otherwise have a gap.
    pub fn send(&mut self, route: Route, up: &Up) -> Option<Event> {
        let (_, outbox) = self.diallers.get(&route)?.open.as_ref()?;
        outbox.send(Frame::new(up)).err()?;
        self.diallers.remove(&route);
        self.reconcile();
        Some(Event::RouteClosed(route))
    }

    /// Returns an error if most coordinators are incompatible, so that the host can never join.
    pub fn on_event(
        &mut self,
        route: Route,
        serial: u64,
        event: RouteEvent,
    ) -> Result<Option<Event>, Refusal> {
        let is_alias = matches!(route, Route::Coordinator(_))
            && matches!(&event, RouteEvent::Opened { name, .. } if self.reaches(name));
        let Some(dialler) = self.diallers.get_mut(&route).filter(|d| d.serial == serial) else {
            return Ok(None);
        };
        Ok(match event {
            RouteEvent::Opened { .. } if is_alias => {
                self.aliases.insert(route);
                self.reconcile();
                None
            }
            RouteEvent::Opened { name, outbox } => {
                tracing::debug!(name, ?route, "connected");
                dialler.open = Some((name, outbox));
                self.was_accepted = true;
                Some(Event::RouteOpened(route))
            }
            RouteEvent::Down(down) => dialler.open.is_some().then_some(Event::Down(route, down)),
            RouteEvent::Closed => {
                let closed = dialler.open.take().map(|_| Event::RouteClosed(route));
                self.reconcile();
                closed
            }
            RouteEvent::Incompatible(refusal) if !self.was_accepted => {
                self.incompatible.insert(route);
                if 2 * self.incompatible.len() > self.given {
                    return Err(refusal);
                }
                None
            }
            RouteEvent::Incompatible(_) => None,
        })
    }

    pub async fn flushed(&self) {
        for (_, outbox) in self.diallers.values().filter_map(|dialler| dialler.open.as_ref()) {
            outbox.flushed().await;
        }
    }

    /// The user and the leader may know one coordinator by different addresses.
    fn reaches(&self, name: &str) -> bool {
        let coordinators = self.diallers.iter().filter(|(r, _)| matches!(r, Route::Coordinator(_)));
        coordinators.filter_map(|(_, dialler)| dialler.open.as_ref()).any(|open| open.0 == name)
    }

    fn wanted(&self) -> BTreeMap<Route, (String, Purpose)> {
        let coordinators = self.coordinators.iter().enumerate().filter_map(|(index, address)| {
            Some((Route::Coordinator(index), (address.clone()?, self.coordinator_purpose?)))
        });
        let relay = self.relay.zip(self.context.run.get()).map(|(relay, &run)| {
            let call = Introduction { run, from: self.context.peer, to: relay.incarnation };
            (Route::Relay(relay), (relay.address.to_string(), Purpose::Relay(call)))
        });
        coordinators.filter(|(route, _)| !self.aliases.contains(route)).chain(relay).collect()
    }

    /// Starts and stops diallers. Returns the routes that were open and no longer are.
    fn reconcile(&mut self) -> Vec<Route> {
        let wanted = self.wanted();
        // A host that has become a relay must not wait for its turn among the arrivals.
        let stopped = self.diallers.extract_if(.., |route, dialler| {
            wanted.get(route).is_none_or(|it| it.1 != dialler.purpose && dialler.open.is_none())
        });
        let closed = stopped.filter_map(|(route, dialler)| dialler.open.map(|_| route)).collect();
        for (route, (address, purpose)) in wanted {
            self.diallers.entry(route).or_insert_with(|| {
                self.serials += 1;
                let call = DialTask {
                    context: self.context.clone(),
                    route,
                    serial: self.serials,
                    is_newcomer: purpose == self.arrival && self.relay.is_none(),
                    remembered: self.remembered,
                    other_runs: self.other_runs.clone(),
                };
                let task = AbortOnDropHandle::new(tokio::spawn(call.keep_open(address, purpose)));
                Dialler { serial: self.serials, purpose, open: None, _task: task }
            });
        }
        closed
    }
}

/// The task behind a [`Dialler`].
struct DialTask {
    context: Context,
    route: Route,
    serial: u64,
    is_newcomer: bool,
    remembered: Option<RunId>,
    other_runs: Arc<OtherRuns>,
}

impl DialTask {
    async fn keep_open(self, address: String, purpose: Purpose) {
        let mut redial = Redial::new(self.is_newcomer);
        let mut has_warned = false;
        loop {
            match self.dial(&address, purpose).await {
                Ok(connection) => {
                    let opened = tokio::time::Instant::now();
                    self.carry(connection).await;
                    has_warned &= !redial.note_open_for(opened.elapsed());
                }
                Err(error) => {
                    if redial.is_persistent() && !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(address, %error, "cannot connect, and will keep trying");
                    }
                    redial.note_failure(&error);
                    if let DialError::Incompatible(refusal) = error {
                        self.tell(RouteEvent::Incompatible(refusal)).await;
                    }
                }
            }
            redial.pause().await;
        }
    }

    async fn dial(&self, address: &str, purpose: Purpose) -> Result<Connection, DialError> {
        let dialled = self.context.network.dial(address, purpose).await;
        let run = dialled.as_ref().ok().and_then(|it| it.peer_run);
        if self.shuns(run) {
            return Err(io::Error::other("a coordinator of another run is there").into());
        }
        if let Some(run) = run.filter(|_| self.own_run().is_none()) {
            let why = "most of the given coordinators are down, or another run is there";
            let agreed = self.other_runs.until_most_have(self.route, run);
            timeout(MAJORITY_WAIT, agreed).await.map_err(|_| io::Error::other(why))?;
        }
        dialled
    }

    fn own_run(&self) -> Option<RunId> {
        self.context.run.get().copied().or(self.remembered)
    }

    fn shuns(&self, run: Option<RunId>) -> bool {
        self.other_runs.shuns(self.route, run, self.own_run())
    }

    async fn carry(&self, connection: Connection) {
        let Connection { peer_name: name, peer_run, mut reader, writer, .. } = connection;
        // A coordinator without a run has lost its log, or is about to begin another run. It is
        // dialled again as soon as the difference matters.
        let is_in_doubt = matches!(self.route, Route::Coordinator(_))
            && peer_run.is_none()
            && (self.own_run().is_some() || self.other_runs.has_several());
        let _open = peer_run.map(|run| self.other_runs.note_open(run));
        self.tell(RouteEvent::Opened { name, outbox: writer.spawn(OUTBOX_BYTES_MAX) }).await;
        loop {
            let down = tokio::select! {
                down = reader.recv() => down,
                () = self.other_runs.found.notified(), if is_in_doubt => break,
            };
            let Ok(down) = down else { break };
            let has_run = matches!(down, Down::NewLeader { .. } | Down::Coordinators(_));
            if has_run && (is_in_doubt || self.shuns(peer_run)) {
                break;
            }
            self.tell(RouteEvent::Down(down)).await;
        }
        self.tell(RouteEvent::Closed).await;
    }

    async fn tell(&self, event: RouteEvent) {
        self.context.send(Input::Route { route: self.route, serial: self.serial, event }).await;
    }
}
