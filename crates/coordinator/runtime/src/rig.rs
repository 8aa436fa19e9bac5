//! A ledger and its timeline, driven by hand, for tests.

use std::time::Duration;

use spareline_coordinator_core::{
    ledger::{Cause, Entry, Fault, Ledger, Lineup, Tally},
    placement::Move,
};
use spareline_protocol::{
    GroupId, GroupSet, HostId, Identity, Incarnation, Mark, Peer, RunId, RunSpec, Slot, Wish,
};

use crate::timeline::{Story, Timeline};

pub struct Rig {
    pub ledger: Ledger,
    pub timeline: Timeline,
    pub term: u64,
    pub t: f64,
    step_s: f64,
}

impl Rig {
    /// A run with one spare in each domain, just before its first step.
    pub fn new(spec: RunSpec, step_s: f64) -> Self {
        let ledger = Ledger::new(RunId(1), spec.clone(), Mark { term: 1, index: 1 });
        let mut rig = Self { ledger, timeline: Timeline::default(), term: 1, t: 1.8e9, step_s };
        let slots = spec.slot_count() as u32;
        let domain = |n: u32| n.checked_sub(slots).unwrap_or(n / spec.hosts_per_domain);
        let hosts = (0..slots + slots / spec.hosts_per_domain).map(|n| Identity {
            name: format!("h{n}"),
            domain: format!("d{}", domain(n)),
            run_name: None,
            peer: Peer {
                incarnation: Incarnation(n.into()),
                address: ([10, 0, 0, 1], 7000).into(),
                trainer_port: 0,
            },
            wish: Wish::Any,
            last_step: None,
        });
        rig.apply(Entry::Join { hosts: hosts.collect(), model: None });
        let slots = spec.group_ids().flat_map(|group| spec.crew(group));
        let moves = slots.zip(0..).map(|(slot, n)| Move { host: HostId(n), slot }).collect();
        rig.reshape(Lineup { roster: spec.group_ids().collect(), moves, ..Lineup::default() });
        rig
    }

    pub fn apply(&mut self, entry: Entry) {
        let mark = Mark { term: self.term, index: self.ledger.mark().index + 1 };
        for change in self.ledger.apply(mark, entry) {
            self.timeline.observe(&self.ledger, self.term, self.t, &change);
        }
    }

    fn reshape(&mut self, lineup: Lineup) {
        self.apply(Entry::Reshape { epoch: self.ledger.epoch(), lineup });
    }

    pub fn steps(&mut self, count: u32) {
        for _ in 0..count {
            self.t += self.step_s;
            let tally = Tally {
                epoch: self.ledger.epoch(),
                step: self.ledger.position().next(),
                digests: Vec::new(),
                norm_squared: 0.0,
                loss: Some(2.5),
                step_time: Duration::ZERO,
            };
            let lineup = Lineup { roster: self.ledger.roster().clone(), ..Lineup::default() };
            self.apply(Entry::Commit { tally, lineup });
        }
    }

    /// Fences the slot's group, `after_s` into a step that is then redone.
    pub fn fail(&mut self, slot: &str, cause: Cause, after_s: f64) {
        self.t += after_s;
        let slot: Slot = slot.parse().unwrap();
        let faults = vec![Fault::new(self.ledger.seating().holder(slot).unwrap(), cause)];
        let mut roster = self.ledger.roster().clone();
        roster.remove(slot.group);
        self.reshape(Lineup { roster, faults, ..Lineup::default() });
    }

    /// Pauses the run without blaming anyone.
    pub fn outage(&mut self) {
        self.reshape(Lineup::default());
    }

    pub fn seat_spare(&mut self, slot: &str, domain: u32) {
        let host = HostId(self.ledger.spec().slot_count() as u32 + domain);
        let moves = vec![Move { host, slot: slot.parse().unwrap() }];
        self.reshape(Lineup { roster: self.ledger.roster().clone(), moves, ..Lineup::default() });
    }

    pub fn admit(&mut self, groups: &[u32]) {
        let mut roster: GroupSet = self.ledger.roster().clone();
        roster.extend(groups.iter().copied().map(GroupId));
        self.reshape(Lineup { roster, ..Lineup::default() });
    }

    pub fn story(&self) -> Story {
        self.timeline.story(self.t)
    }
}
