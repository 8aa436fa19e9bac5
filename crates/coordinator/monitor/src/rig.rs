//! A run state and its timeline, driven by hand, for tests.

use spareline_coordinator_core::{
    placement::Move,
    run_state::{Cause, Change, Entry, Fault, Membership, RunState, VoteResult},
};
use spareline_protocol::{
    Digest, GroupId, GroupSet, HostId, Identity, Incarnation, LogId, Peer, PlacementHint, RunId,
    RunSpec, Slot,
};

use crate::{
    durations::Durations,
    timeline::{Timeline, TimelineSnapshot},
};

pub struct Rig {
    pub run_state: RunState,
    pub timeline: Timeline,
    pub durations: Durations,
    pub changes: Vec<(f64, Change)>,
    pub term: u64,
    pub t: f64,
    pub step_s: f64,
    /// How long the next step has waited for an evaluation.
    pub evaluated_s: f64,
}

impl Rig {
    /// A run with one spare in each domain, just before its first step.
    pub fn new(spec: RunSpec, step_s: f64) -> Self {
        let run_state = RunState::new(RunId(1), spec.clone(), LogId { term: 1, index: 1 });
        let mut rig = Self {
            run_state,
            timeline: Timeline::default(),
            durations: Durations::default(),
            changes: Vec::new(),
            term: 1,
            t: 1.8e9,
            step_s,
            evaluated_s: 0.0,
        };
        let slots = spec.slot_count() as u32;
        let domain = |n: u32| n.checked_sub(slots).unwrap_or(n / spec.hosts_per_domain);
        let hosts = (0..slots + slots / spec.hosts_per_domain).map(|n| Identity {
            name: format!("h{n}"),
            domain: format!("d{}", domain(n)),
            machine: format!("m{n}"),
            zone: String::new(),
            machine_hosts: 1,
            run_name: None,
            peer: Peer {
                incarnation: Incarnation(n.into()),
                address: ([10, 0, 0, 1], 7000).into(),
                trainer_port: 0,
            },
            placement_hint: PlacementHint::Any,
            last_step: None,
        });
        rig.apply(Entry::Join { hosts: hosts.collect(), model: None });
        let slots = spec.group_ids().flat_map(|group| spec.members(group));
        let moves = slots.zip(0..).map(|(slot, n)| Move { host: HostId(n), slot }).collect();
        rig.reconfigure(Membership {
            participants: spec.group_ids().collect(),
            moves,
            ..Membership::default()
        });
        rig
    }

    pub fn apply(&mut self, entry: Entry) {
        let log_id = LogId { term: self.term, index: self.run_state.log_id().index + 1 };
        for change in self.run_state.apply(log_id, entry) {
            self.timeline.observe(&self.run_state, self.term, self.t, &change);
            self.durations.observe(&self.run_state, self.t, self.t, &change);
            self.changes.push((self.t, change));
        }
    }

    fn reconfigure(&mut self, membership: Membership) {
        self.apply(Entry::Reconfigure { generation: self.run_state.generation(), membership });
    }

    pub fn steps(&mut self, count: u32) {
        for _ in 0..count {
            self.t += self.step_s;
            let vote_result = VoteResult {
                generation: self.run_state.generation(),
                step: self.run_state.position().next(),
                digests: vec![Digest(0)],
                norm_squared: 0.0,
                loss: Some(2.5),
                batch_norms: None,
                fingerprint: Digest(0),
                later_steps: 0,
                passes: Vec::new(),
                transfer: Default::default(),
                written_sums: Vec::new(),
                evaluated: std::time::Duration::from_secs_f64(std::mem::take(
                    &mut self.evaluated_s,
                )),
                timings: Default::default(),
            };
            let membership = Membership {
                participants: self.run_state.participants().clone(),
                ..Membership::default()
            };
            self.apply(Entry::Commit { vote_result, membership });
        }
    }

    /// Fences the slot's group, `after_s` into a step that is then redone.
    pub fn fail(&mut self, slot: &str, cause: Cause, after_s: f64) {
        self.t += after_s;
        let slot: Slot = slot.parse().unwrap();
        let faults = vec![Fault::new(self.run_state.assignments().holder(slot).unwrap(), cause)];
        let mut participants = self.run_state.participants().clone();
        participants.remove(slot.group);
        self.reconfigure(Membership { participants, faults, ..Membership::default() });
    }

    /// Pauses the run without blaming anyone.
    pub fn outage(&mut self) {
        self.reconfigure(Membership::default());
    }

    pub fn assign_spare(&mut self, slot: &str, domain: u32) {
        let host = HostId(self.run_state.spec().slot_count() as u32 + domain);
        let moves = vec![Move { host, slot: slot.parse().unwrap() }];
        self.reconfigure(Membership {
            participants: self.run_state.participants().clone(),
            moves,
            ..Membership::default()
        });
    }

    pub fn admit(&mut self, groups: &[u32]) {
        let mut participants: GroupSet = self.run_state.participants().clone();
        participants.extend(groups.iter().copied().map(GroupId));
        self.reconfigure(Membership { participants, ..Membership::default() });
    }

    pub fn snapshot(&self) -> TimelineSnapshot {
        self.timeline.snapshot(self.t, self.evaluated_s)
    }
}
