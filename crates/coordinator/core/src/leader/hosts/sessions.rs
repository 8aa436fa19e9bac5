//! What the leader knows of one host at this moment.

use std::time::Duration;

use spareline_protocol::{Hello, Incarnation, Now, Peer, Rank, Report, Step};

use crate::run_state::Role;

/// A control connection, from a host or a relay. The runtime numbers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// What the leader knows about one host's current process.
#[derive(Debug, Default)]
pub struct Session {
    pub(crate) link: Option<LinkId>,
    pub(crate) number: u64,
    pub(crate) relayed: bool,
    pub(crate) since: Now,
    /// When it last spoke for itself. `View::heard_at` and `View::silent_for` count its lead too.
    pub(crate) heard_at: Now,
    /// When it last spoke again after a silence.
    pub(crate) returned_at: Now,
    /// Whether the host's own connection has closed, which nearly always means that its process
    /// died.
    pub(crate) closed: bool,
    /// The last step of the host's script, if it knew that when it joined.
    pub(crate) last_step: Option<Step>,
    /// How long its process took to start, if it knows.
    pub(crate) start_up: Option<Duration>,
    /// The host's latest report.
    pub report: Report,
    /// Whether it has ever reported a state, or a peer that sends it one. After a blackout no host
    /// can do either.
    pub(crate) has_seen_state: bool,
    /// When it last connected, was assigned, or was told to restore a checkpoint.
    pub(crate) watched_since: Now,
    /// When it last reported that it had finished a pass or a rendezvous.
    pub(crate) finished_at: Now,
    /// How it has fared since its group last changed.
    pub(crate) rejoin: Rejoin,
    pub(crate) stages: Stages,
    /// When it first reported its present trouble.
    pub(crate) troubled_at: Now,
    /// When this leader gave it its slot.
    pub(crate) assigned_at: Now,
    /// When another group last took over what follows a step, while this host was blamed.
    pub(crate) relieved_at: Now,
    /// When it last reported that it hears the leader.
    pub(crate) hearing_at: Now,
    /// The last time at which it is known not to have wanted to leave.
    pub(crate) staying_at: Now,
    /// Whether its launcher has had a SIGTERM, and has seen it end.
    pub(crate) has_died_signalled: bool,
    /// When the host last failed, and for how many steps it is quarantined from then on.
    pub(crate) quarantine: (Now, u32),
    pub(crate) told: Told,
}

/// What a host was last sent, so that only changes are.
#[derive(Debug, Default)]
pub(crate) struct Told {
    /// Its role, with its group's version.
    pub assignment: Option<(Role, u64)>,
    /// The version of its lane.
    pub lane: u64,
    /// The rank whose stored sums the host has been told of, and the version of that list.
    pub sum_sources: Option<(Rank, u64)>,
    pub relay: Option<Option<Incarnation>>,
    /// The group versions of its rendezvous and its resync.
    pub rendezvous: Option<u64>,
    pub resync: Option<u64>,
    pub sum_keeper: Option<Option<Peer>>,
    pub witness: Option<Peer>,
    pub spares_to_ping: Vec<Peer>,
    /// Whether its process was told to start over.
    pub start_over: bool,
}

/// What a host has reported under one version of its group.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Rejoin {
    /// When it first reported that version.
    pub began_at: Now,
    /// How often it has given up its state since, and when it first and last did.
    pub restarts: u32,
    pub first_restart_at: Now,
    pub last_restart_at: Now,
}

impl Rejoin {
    /// Takes note of the report that follows `last`.
    pub fn note(&mut self, now: Now, last: &Report, report: &Report) {
        let version = |it: &Report| (it.restore, it.activity.group_version);
        if version(last) != version(report) {
            *self = Self { began_at: now, ..Self::default() };
        } else if last.holding.is_some() && report.holding.is_none() {
            if self.restarts == 0 {
                self.first_restart_at = now;
            }
            (self.restarts, self.last_restart_at) = (self.restarts + 1, now);
        }
    }
}

/// When a host last reported each stage on its way into training. Operators are shown these.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Stages {
    process: Option<Incarnation>,
    pub connected_at: Now,
    pub warmed_up_at: Now,
    pub met_at: Now,
    pub state_at: Now,
}

impl Stages {
    /// A process keeps them when it connects again, as it does to reach the leader through a lead.
    pub fn at_hello(mut self, now: Now, last: &Report, hello: &Hello) -> Self {
        let process = Some(hello.identity.peer.incarnation);
        if self.process == process {
            self.note(now, last, &hello.report);
        } else {
            self = Self { process, connected_at: now, ..Self::default() };
            self.note(now, &Report::default(), &hello.report);
        }
        self
    }

    /// Takes note of the report that follows `last`.
    pub fn note(&mut self, now: Now, last: &Report, report: &Report) {
        let state = |it: &Report| it.holding.map(|holding| (it.restore, holding.rank));
        if last.start_step.is_none() && report.start_step.is_some() {
            self.warmed_up_at = now;
        }
        if report.ready_for > last.ready_for {
            self.met_at = now;
        }
        if state(report).is_some() && state(report) != state(last) {
            self.state_at = now;
        }
    }
}

/// Whether the leader is hearing from a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// The host has a session, and its heartbeats arrive.
    Alive,
    /// The host has no session with this leader, and its heartbeat timeout has not run out yet.
    Awaited,
    /// No heartbeat has arrived within the heartbeat timeout.
    Silent,
    /// The host's own connection has closed, so its process has most likely died.
    Closed,
}

impl Session {
    pub(crate) fn awaited(heard_at: Now) -> Self {
        let mut session = Self::default();
        session.start_clocks(heard_at);
        session
    }

    /// Whether the process ends on purpose. One that was told to may have lost power before it heard.
    pub(crate) fn is_restarting(&self) -> bool {
        self.report.restarting || self.told.start_over && self.closed
    }

    fn start_clocks(&mut self, at: Now) {
        [self.since, self.heard_at, self.watched_since, self.hearing_at, self.staying_at] = [at; 5];
    }
}

/// Blank sessions, which a follower keeps at hand. Getting their memory from the system would take the new
/// leader of 276,480 hosts long enough to be deposed.
#[derive(Default)]
pub(crate) struct Room(Vec<Session>);

impl Room {
    /// Gets a little closer to room for so many hosts.
    pub fn grow(&mut self, hosts: usize) {
        self.0.resize_with(hosts.min(self.0.len() + 4096), Session::default);
    }

    pub(super) fn into_awaited(mut self, hosts: usize, heard_at: Now) -> Vec<Session> {
        self.0.resize_with(hosts, Session::default);
        self.0.iter_mut().for_each(|it| it.start_clocks(heard_at));
        self.0
    }
}
