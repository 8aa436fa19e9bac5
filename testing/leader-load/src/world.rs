//! The coordinators, the hosts and the queue of events in virtual time.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use spareline_consensus::{Image, Replica, ReplicaId};
use spareline_coordinator_core::{
    machine::{Config, Coordinator, Event, LinkId},
    run_state::RunState,
};
use spareline_leader_load::{News, Script, Timer, Turn};
use spareline_protocol::*;

use crate::{
    args::Args,
    link::{Host, Link},
    meter::Meter,
};

pub const RUN: RunId = RunId(7);
/// As in the runtime's `connection_limit`.
const ARRIVALS_MAX: u32 = 2048;

pub enum Ev {
    Tick(u64),
    Serve(usize),
    Input(usize, Box<Event>),
    Heard(usize, Vec<(u32, usize, News)>),
    Announced(usize, Vec<usize>, LogId, Arc<Round>),
    NewLeader(usize, u64),
    Flush(usize),
    Route(u32),
    TurnOver(u32),
    Timer(u32, Timer),
}

pub enum Input {
    Event(Box<Event>),
    Encoded(LinkId, Vec<u8>),
}

pub struct Node {
    pub coordinator: Option<Coordinator>,
    pub inbox: VecDeque<Input>,
    pub free_at: Now,
    pub serve_at: Now,
    /// When all that it has sent so far will have left its network interface.
    pub sent_by: Now,
    /// The inputs that are left of this turn of the driver's drain, and when that began.
    pub drain: Option<(usize, Now)>,
}

pub struct World {
    pub args: Args,
    pub now: Now,
    pub queue: BTreeMap<(Now, u64), Ev>,
    pub serial: u64,
    pub nodes: Vec<Node>,
    pub leader: Option<usize>,
    pub term: u64,
    pub hosts: Vec<Host>,
    pub links: Vec<Link>,
    pub open_links: Vec<usize>,
    pub unstarted: std::ops::Range<u32>,
    pub arriving: u32,
    pub is_free: bool,
    pub turn: Turn,
    pub voted_at: Now,
    pub committed_at: Option<Now>,
    pub uploads: u32,
    pub downloads: u32,
    pub meter: Meter,
}

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

impl World {
    pub fn new(args: Args) -> Self {
        let spec = RunSpec {
            groups: args.groups,
            hosts_per_group: args.ranks,
            hosts_per_domain: args.domain_slots(),
            relays: args.no_relays.then_some(false),
            min_groups: args.groups * 3 / 4,
            checkpoint_every_steps: 0,
            store: args.phases.iter().any(|it| it == "upload").then(|| "/store".into()),
            checks: CheckPolicy { sample_share: 0.0, ..CheckPolicy::default() },
            ..RunSpec::default()
        };
        let node = |me| {
            let addresses = vec!["c0".into(), "c1".into(), "c2".into()];
            let spec = spec.clone();
            let config = Config { spec, addresses, started_unix_ms: 0, known_ending: None };
            let replica = spareline_consensus::Config::new(ReplicaId(me), 3, u64::from(me) + 1);
            let coordinator =
                Some(Coordinator::new(config, Replica::new(replica, Image::default())));
            Node {
                coordinator,
                inbox: VecDeque::new(),
                free_at: Now::ZERO,
                serve_at: Now::MAX,
                sent_by: Now::ZERO,
                drain: None,
            }
        };
        let count = args.groups * args.ranks / args.domain_slots() * args.domain_hosts();
        println!(
            "{} groups of {}: {count} hosts, {} ranks for each relay",
            args.groups,
            args.ranks,
            spec.ranks_per_relay()
        );
        let pace = args.pace();
        let mut world = World {
            args,
            now: Now::ZERO,
            queue: BTreeMap::new(),
            serial: 0,
            nodes: (0..3).map(node).collect(),
            leader: None,
            term: 0,
            hosts: (0..count)
                .map(|_| Host { script: Script::new(pace), ..Host::default() })
                .collect(),
            links: Vec::new(),
            open_links: Vec::new(),
            unstarted: 0..count,
            arriving: 0,
            is_free: false,
            turn: Turn::default(),
            voted_at: Now::ZERO,
            committed_at: None,
            uploads: 0,
            downloads: 0,
            meter: Meter::default(),
        };
        world.at(Now::ZERO, Ev::Tick(0));
        (0..3).for_each(|c| world.serve_by(c, Now::ZERO));
        (0..3).for_each(|c| world.at(ms(1500), Ev::Input(c, Event::Init(RUN).into())));
        world
    }

    pub fn at(&mut self, at: Now, ev: Ev) {
        self.serial += 1;
        self.queue.insert((at, self.serial), ev);
    }

    pub fn after(&mut self, delay: Duration, ev: Ev) {
        self.at(self.now + delay, ev);
    }

    /// Each link sends a batch every 50 ms, and each host a heartbeat in every fifth.
    pub fn tick(&mut self, nth: u64) {
        self.after(ms(10), Ev::Tick(nth + 1));
        while self.leader.is_some() && !self.unstarted.is_empty() && self.arriving < ARRIVALS_MAX {
            for h in Vec::from_iter(self.unstarted.by_ref().take(self.args.domain_hosts() as usize))
            {
                self.start_host(h);
            }
        }
        self.open_links.retain(|&it| self.links[it].is_open);
        for link in
            Vec::from_iter(self.open_links.iter().copied().filter(|it| *it as u64 % 5 == nth % 5))
        {
            let members = self.links[link].members.iter().copied();
            for h in Vec::from_iter(members.filter(|&h| u64::from(h) % 5 == nth / 5 % 5)) {
                self.run(h, Script::heartbeat);
            }
            self.flush(link);
        }
    }

    pub fn step(&mut self) {
        let ((now, _), ev) = self.queue.pop_first().expect("the ticks never end");
        self.now = now;
        match ev {
            Ev::Tick(nth) => self.tick(nth),
            Ev::Serve(c) => self.serve(c),
            Ev::Input(c, event) => self.give(c, *event),
            Ev::Heard(c, _) | Ev::Announced(c, ..) if self.leader != Some(c) => {}
            Ev::Heard(_, news) => news.into_iter().for_each(|(h, link, it)| self.hear(h, link, it)),
            Ev::Announced(_, links, log_id, round) => {
                links.into_iter().for_each(|link| self.hear_all(link, log_id, &round));
            }
            Ev::NewLeader(c, term) if term > self.term => {
                self.meter.elections += u32::from(self.term > 0);
                (self.leader, self.term) = (Some(c), term);
                for link in self.open_links.clone() {
                    self.links[link].batch.clear();
                    self.links[link].ballot_box = None;
                    self.links[link].section.restart(now);
                    self.links[link].members.clone().into_iter().for_each(|h| self.hello(h));
                }
            }
            Ev::NewLeader(..) => {}
            Ev::Flush(link) => self.flush(link),
            Ev::Route(h) => self.choose_route(h),
            Ev::TurnOver(h) => {
                self.arriving -= u32::from(std::mem::take(&mut self.hosts[h as usize].is_arriving));
            }
            Ev::Timer(h, timer) => self.on_timer(h, timer),
        }
    }

    pub fn state(&self) -> Option<&RunState> {
        self.nodes[self.leader?].coordinator.as_ref()?.run_state()
    }

    pub fn committed(&self) -> u64 {
        self.state().map_or(0, |it| it.committed().0)
    }
}
