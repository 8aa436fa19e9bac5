//! Connections towards the leader: one to each coordinator, or one to the captain.

use std::collections::{BTreeMap, BTreeSet};

use spareline_core::host::{Event, Route};
use spareline_net::{Connection, DialError, Frame, Introduction, Outbox, Purpose, Redial};
use spareline_protocol::{Down, Peer, Refusal, Up};
use tokio_util::task::AbortOnDropHandle;

use super::{Context, Input};

const OUTBOX_BYTES_MAX: usize = 4 << 20;

pub(super) struct RouteNews {
    route: Route,
    /// Tells the route's present dialler from one that was stopped while it had news on the way.
    serial: u64,
    what: What,
}

enum What {
    Opened { name: String, outbox: Outbox },
    Down(Down),
    Closed,
    Incompatible(Refusal),
}

pub(super) struct Routes {
    context: Context,
    /// A place in this list names a route, so a retired address leaves a gap.
    coordinators: Vec<Option<String>>,
    /// This many came from the user, and are kept: the leader's may not work from here.
    given: usize,
    /// Routes that turned out to lead to a coordinator that another route reaches already.
    aliases: BTreeSet<Route>,
    wants_coordinators: bool,
    captain: Option<Peer>,
    diallers: BTreeMap<Route, Dialler>,
    serials: u64,
    ever_opened: bool,
}

struct Dialler {
    serial: u64,
    open: Option<(String, Outbox)>,
    _task: AbortOnDropHandle<()>,
}

impl Routes {
    pub fn new(context: Context, coordinators: Vec<String>) -> Self {
        Self {
            context,
            given: coordinators.len(),
            coordinators: coordinators.into_iter().map(Some).collect(),
            aliases: BTreeSet::new(),
            wants_coordinators: false,
            captain: None,
            diallers: BTreeMap::new(),
            serials: 0,
            ever_opened: false,
        }
    }

    pub fn keep(&mut self, coordinators: bool, captain: Option<Peer>) {
        (self.wants_coordinators, self.captain) = (coordinators, captain);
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

    /// A route that cannot take the message is closed, since the stream would have a gap.
    pub fn send(&mut self, route: Route, up: &Up) -> Option<Event> {
        let (_, outbox) = self.diallers.get(&route)?.open.as_ref()?;
        outbox.send(Frame::new(up)).err()?;
        self.diallers.remove(&route);
        self.reconcile();
        Some(Event::RouteClosed(route))
    }

    /// Fails if the host can never join.
    pub fn hear(&mut self, news: RouteNews) -> Result<Option<Event>, Refusal> {
        let RouteNews { route, serial, what } = news;
        let is_alias = matches!((route, &what), (Route::Coordinator(_), What::Opened { name, .. }) if self.reaches(name));
        let Some(dialler) = self.diallers.get_mut(&route).filter(|d| d.serial == serial) else {
            return Ok(None);
        };
        Ok(match what {
            What::Opened { .. } if is_alias => {
                self.aliases.insert(route);
                self.reconcile();
                None
            }
            What::Opened { name, outbox } => {
                tracing::debug!(name, ?route, "connected");
                dialler.open = Some((name, outbox));
                self.ever_opened = true;
                Some(Event::RouteOpened(route))
            }
            What::Down(down) => dialler.open.is_some().then_some(Event::Down(route, down)),
            What::Closed => dialler.open.take().map(|_| Event::RouteClosed(route)),
            What::Incompatible(refusal) if !self.ever_opened => return Err(refusal),
            What::Incompatible(_) => None,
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
        let places = self.coordinators.iter().enumerate().filter(|_| self.wants_coordinators);
        let coordinators = places.filter_map(|(place, address)| {
            Some((Route::Coordinator(place), (address.clone()?, Purpose::Control)))
        });
        let captain = self.captain.zip(self.context.run.get()).map(|(captain, &run)| {
            let call = Introduction { run, from: self.context.peer, to: captain.incarnation };
            (Route::Captain(captain), (captain.address.to_string(), Purpose::Relay(call)))
        });
        coordinators.filter(|(route, _)| !self.aliases.contains(route)).chain(captain).collect()
    }

    /// Starts and stops diallers. Returns the routes that were open and no longer are.
    fn reconcile(&mut self) -> Vec<Route> {
        let wanted = self.wanted();
        let stopped = self.diallers.extract_if(.., |route, _| !wanted.contains_key(route));
        let closed = stopped.filter_map(|(route, dialler)| dialler.open.map(|_| route)).collect();
        for (route, (address, purpose)) in wanted {
            self.diallers.entry(route).or_insert_with(|| {
                self.serials += 1;
                let call = Call { context: self.context.clone(), route, serial: self.serials };
                let task = AbortOnDropHandle::new(tokio::spawn(call.keep_open(address, purpose)));
                Dialler { serial: self.serials, open: None, _task: task }
            });
        }
        closed
    }
}

/// The task behind a [`Dialler`].
struct Call {
    context: Context,
    route: Route,
    serial: u64,
}

impl Call {
    async fn keep_open(self, address: String, purpose: Purpose) {
        let mut redial = Redial::default();
        let mut complained = false;
        loop {
            match self.context.network.dial(&address, purpose).await {
                Ok(connection) => {
                    let opened = tokio::time::Instant::now();
                    self.carry(connection).await;
                    complained &= !redial.note_open_for(opened.elapsed());
                }
                Err(error) => {
                    if redial.is_lasting() && !std::mem::replace(&mut complained, true) {
                        tracing::warn!(address, %error, "cannot connect, and will keep trying");
                    }
                    redial.note_failure(&error);
                    if let DialError::Incompatible(refusal) = error {
                        self.tell(What::Incompatible(refusal)).await;
                    }
                }
            }
            redial.pause().await;
        }
    }

    async fn carry(&self, connection: Connection) {
        let Connection { peer_name: name, mut reader, writer, .. } = connection;
        self.tell(What::Opened { name, outbox: writer.spawn(OUTBOX_BYTES_MAX) }).await;
        while let Ok(down) = reader.recv().await {
            self.tell(What::Down(down)).await;
        }
        self.tell(What::Closed).await;
    }

    async fn tell(&self, what: What) {
        let news = RouteNews { route: self.route, serial: self.serial, what };
        self.context.send(Input::Route(news)).await;
    }
}
