//! Machines, the network between them, and time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use super::{
    checker::Checker,
    machine::{Machine, Process},
};
use crate::{CommitEvidence, Config, Gated, Image, Message, Replica, ReplicaId, ReplicaRole};
use spareline_protocol::RunId;

pub const RUN: RunId = RunId(1);
const STRIDE_MS: u64 = 5;

/// Probabilities per message, or per step of simulated time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// The chance of a delay of seconds, which can outlast the processes of sender and receiver.
    pub straggling: f64,
    /// The chance that the hosts do not hear the leader.
    pub deafness: f64,
    pub compaction: f64,
    pub delay_ms_max: u64,
}

pub struct World {
    pub now_ms: u64,
    pub rng: Xoshiro256PlusPlus,
    pub machines: Vec<Machine>,
    pub checker: Checker,
    pub weather: Weather,
    /// Pairs of sender and receiver whose messages vanish.
    pub cuts: BTreeSet<(usize, usize)>,
    /// The chance per stride that a leader proposes.
    pub load: f64,
    pub without_gate: bool,
    /// Overrides the default `bad_disks_max`.
    pub bad_disks_max: Option<u32>,
    /// By arrival time and a serial number.
    pub in_flight: BTreeMap<(u64, u64), (ReplicaId, ReplicaId, Message)>,
    serial: u64,
    /// The last line printed for each machine, if `TRACE` is set.
    trace: Option<Vec<String>>,
}

impl World {
    /// Nothing runs yet.
    pub fn new(replicas: usize, seed: u64) -> Self {
        Self {
            now_ms: 0,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            machines: (0..replicas).map(|_| Machine::default()).collect(),
            checker: Checker::new(),
            weather: Weather::default(),
            cuts: BTreeSet::new(),
            load: 0.1,
            without_gate: false,
            bad_disks_max: None,
            in_flight: BTreeMap::new(),
            serial: 0,
            trace: std::env::var_os("TRACE").map(|_| vec![String::new(); replicas]),
        }
    }

    /// Starts every machine, begins the run, and waits until the group is at work.
    pub fn launched(mut self) -> Self {
        self.start_all();
        for index in self.all() {
            let may_init = |world: &Self| {
                world.processes().nth(index).is_some_and(|it| it.replica.may_init(RUN).is_ok())
            };
            self.run_until(5_000, may_init);
            self.replica(index).init(RUN).unwrap();
        }
        self.expect_progress();
        self
    }

    /// Tells every running replica to accept a loss, as the command does. Returns how many did.
    pub fn accept_loss(&mut self) -> usize {
        let processes = self.machines.iter_mut().filter_map(|machine| machine.process.as_mut());
        let accepted = processes.filter_map(|process| process.replica.accept_loss().ok()).count();
        if accepted > 0 {
            self.checker.forgive();
        }
        accepted
    }

    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.machines.len()
    }

    pub fn start(&mut self, index: usize) {
        let replicas = self.machines.len() as u32;
        let mut config = Config::new(ReplicaId(index as u32), replicas, self.rng.random());
        config.bad_disks_max = self.bad_disks_max.unwrap_or(config.bad_disks_max);
        config.without_gate = self.without_gate;
        self.machines[index].start(config, self.now_ms);
    }

    pub fn start_all(&mut self) {
        for index in self.all() {
            if self.machines[index].process.is_none() {
                self.start(index);
            }
        }
    }

    pub fn kill(&mut self, index: usize) {
        self.machines[index].process = None;
    }

    pub fn restart_with(&mut self, index: usize, disk: Image) {
        self.machines[index].disk = disk;
        self.start(index);
    }

    /// Puts back a process whose clock stood still, so that the test cannot pass by a timeout.
    pub fn wake(&mut self, index: usize, mut process: Process) {
        process.started_ms = self.now_ms - process.replica.wake_at().as_millis() as u64;
        self.machines[index].process = Some(process);
    }

    pub fn disk(&self, index: usize) -> Image {
        self.machines[index].disk.clone()
    }

    pub fn cut(&mut self, a: usize, b: usize) {
        self.cuts.extend([(a, b), (b, a)]);
    }

    pub fn isolate(&mut self, index: usize) {
        self.all().for_each(|other| self.cut(index, other));
    }

    pub fn process(&mut self, index: usize) -> &mut Process {
        self.machines[index].process.as_mut().expect("the machine runs")
    }

    pub fn replica(&mut self, index: usize) -> &mut Replica {
        &mut self.process(index).replica
    }

    pub fn gated(&self, index: usize) -> Option<Gated> {
        self.machines[index].process.as_ref()?.replica.gated()
    }

    pub fn processes(&self) -> impl Iterator<Item = &Process> {
        self.machines.iter().filter_map(|machine| machine.process.as_ref())
    }

    /// The leader of the highest term.
    pub fn leader(&self) -> Option<usize> {
        let leaders = self.processes().filter(|process| process.leading);
        leaders.max_by_key(|process| process.replica.status().term).map(|p| p.id.0 as usize)
    }

    /// The leader, and then the others.
    pub fn cast<const N: usize>(&self) -> [usize; N] {
        let leader = self.leader().expect("there is a leader");
        std::array::from_fn(|offset| (leader + offset) % N)
    }

    pub fn run(&mut self, ms: u64) {
        self.run_until(ms, |_| false);
    }

    /// Returns how long it took, if it happened in time.
    pub fn run_until(&mut self, ms_max: u64, done: impl Fn(&Self) -> bool) -> Option<u64> {
        let start_ms = self.now_ms;
        while !done(self) {
            if self.now_ms - start_ms >= ms_max {
                return None;
            }
            self.stride();
        }
        Some(self.now_ms - start_ms)
    }

    /// Whether every running replica comes to be trusted, and to apply one new proposal.
    pub fn makes_progress(&mut self, ms_max: u64) -> bool {
        let serial = self.serial;
        let current = |process: &Process| {
            process.history.last().is_some_and(|last| last.1 > serial)
                && process.replica.gated().is_none()
        };
        self.run_until(ms_max, |world| world.processes().all(current)).is_some()
    }

    #[track_caller]
    pub fn expect_progress(&mut self) {
        assert!(self.makes_progress(30_000), "stuck: {}", self.describe());
        assert_eq!(self.checker.breach, None);
    }

    pub fn describe(&self) -> String {
        self.machines.iter().map(|machine| format!("\n{}", machine.describe())).collect()
    }

    fn stride(&mut self) {
        self.now_ms += STRIDE_MS;
        while let Some(next) = self.in_flight.first_entry().filter(|e| e.key().0 <= self.now_ms) {
            let (from, to, message) = next.remove();
            if let Some(process) = &mut self.machines[to.0 as usize].process {
                process.inbox.push_back((from, message));
            }
        }
        for index in self.all() {
            self.drive(index);
            self.carry_out(index);
        }
        if let Some(mut shown) = self.trace.take() {
            for (index, shown) in shown.iter_mut().enumerate() {
                let line = self.machines[index].describe();
                if line != *shown {
                    println!(
                        "{:>6} c{index} {line}; hosts at {}",
                        self.now_ms,
                        self.checker.last_acted_on().index
                    );
                    *shown = line;
                }
            }
            self.trace = Some(shown);
        }
    }

    fn drive(&mut self, index: usize) {
        let Some(process) = &mut self.machines[index].process else { return };
        if process.busy_until_ms > self.now_ms || !process.outputs.is_empty() {
            return;
        }
        let now = Duration::from_millis(self.now_ms - process.started_ms);
        if self.rng.random_bool(self.weather.compaction) {
            process.compact();
        }
        if self.checker.hosts_veto {
            let log_id = self.checker.last_acted_on();
            process.replica.note_evidence(CommitEvidence {
                run: RUN,
                log_id,
                source: "a host".into(),
            });
        }
        let leads = process.leading && process.replica.status().role == ReplicaRole::Leader;
        if leads && !self.rng.random_bool(self.weather.deafness) {
            self.checker.announce(process.id, &process.history);
        }
        let mut called = !process.inbox.is_empty();
        for (from, message) in process.inbox.drain(..) {
            process.replica.receive(now, from, message);
        }
        if called || now >= process.replica.wake_at() {
            process.replica.tick(now);
            called = true;
        }
        if process.leading && self.rng.random_bool(self.load) {
            self.serial += 1;
            called |= process.replica.propose(postcard::to_stdvec(&self.serial).unwrap()).is_ok();
        }
        if called {
            process.outputs.extend(process.replica.drain());
        }
    }

    fn carry_out(&mut self, index: usize) {
        let busy = |process: &Process, now_ms| process.busy_until_ms > now_ms;
        while self.machines[index]
            .process
            .as_ref()
            .is_some_and(|process| !process.outputs.is_empty() && !busy(process, self.now_ms))
        {
            for (to, message) in self.machines[index].carry_out(self.now_ms, &mut self.checker) {
                if self.rng.random_bool(self.weather.duplication) {
                    self.transmit(index, to, message.clone());
                }
                self.transmit(index, to, message);
            }
        }
    }

    fn transmit(&mut self, from: usize, to: ReplicaId, message: Message) {
        if self.cuts.contains(&(from, to.0 as usize)) || self.rng.random_bool(self.weather.loss) {
            return;
        }
        let straggles = self.rng.random_bool(self.weather.straggling);
        let delay_ms_max = if straggles { 5_000 } else { self.weather.delay_ms_max };
        let arrival_ms = self.now_ms + self.rng.random_range(0..=delay_ms_max);
        self.serial += 1;
        self.in_flight.insert((arrival_ms, self.serial), (ReplicaId(from as u32), to, message));
    }
}
