//! A cluster frozen at one instant, for the table tests of the detector and the response.

use std::time::Duration;

use spareline_protocol::{
    Activity, Digest, GroupId, GroupSet, Holding, HostId, HostPhase, Identity, Incarnation, LogId,
    Now, Peer, PlacementHint, Report, RunId, RunSpec, Slot, Step, Trouble, TroubleKind,
};

use super::{
    Leader, LinkId, Session, clock::Clock, faults::detector::Suspicion, hosts::timing::TimingStats,
};
use crate::{
    placement::Move,
    run_state::{Cause, Entry, Evidence, Fault, Membership, RunState, Timings, VoteResult},
};

pub const NOW: Now = Duration::from_secs(10_000);

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn identity(n: usize) -> Identity {
    Identity {
        name: format!("h{n}"),
        domain: "d".into(),
        machine: format!("m{n}"),
        zone: String::new(),
        machine_hosts: 1,
        run_name: None,
        peer: Peer {
            incarnation: Incarnation(n as u64),
            address: ([127, 0, 0, 1], 1).into(),
            trainer_port: 0,
        },
        placement_hint: PlacementHint::Any,
        last_step: None,
    }
}

/// Eight groups of three ranks on a quiet network, with a quorum of six and steps of 1 s. The
/// second step began 2 s ago, and every host has its gradient.
pub struct Cluster {
    pub run_state: RunState,
    pub leader: Leader,
}

impl Cluster {
    pub fn new() -> Self {
        Self::on_machines(|host| host)
    }

    pub fn on_machines(machine: impl Fn(usize) -> usize) -> Self {
        Self::of(machine, None)
    }

    pub fn with_relays(relays: bool) -> Self {
        Self::of(|host| host, Some(relays))
    }

    fn of(machine: impl Fn(usize) -> usize, relays: Option<bool>) -> Self {
        let placed = |n| Identity { machine: format!("m{}", machine(n)), ..identity(n) };
        let spec =
            RunSpec { groups: 8, hosts_per_group: 3, min_groups: 6, relays, ..RunSpec::default() };
        let run_state = RunState::new(RunId(1), spec.clone(), LogId::default());
        let mut cluster = Self { leader: Leader::new(Now::ZERO, 1, &run_state, 0), run_state };
        cluster.append(Entry::Join {
            hosts: (0..spec.slot_count()).map(placed).collect(),
            model: None,
        });
        let moves = spec.slots().zip(0..).map(|(slot, n)| Move { host: HostId(n), slot }).collect();
        let membership =
            Membership { participants: spec.group_ids().collect(), ..Membership::default() };
        cluster.append(Entry::Reconfigure {
            generation: cluster.run_state.generation(),
            membership: Membership { moves, ..membership },
        });
        cluster.commit();

        cluster.leader = Leader::new(NOW - ms(9000), 1, &cluster.run_state, 0);
        cluster.leader.shared.clock = Clock::new(NOW);
        let timing = &mut cluster.leader.shared.hosts.timing;
        (0..9).for_each(|_| timing.spread.push(ms(10)));
        timing.begin_step(NOW - ms(2000));
        timing.update(NOW, &spec.timeouts, 0);
        for (slot, session) in spec.slots().zip(cluster.leader.shared.hosts.sessions_mut()) {
            let holding = Some(Holding {
                rank: slot.rank,
                step: Step(1),
                digest: Digest(0),
                reach: Step(1),
                is_applied: true,
            });
            let computed = Some(Step(2));
            session.report = Report { holding, computed, ..Report::default() };
            for (phase, took) in [
                (HostPhase::Init, 2000),
                (HostPhase::Rendezvous, 1000),
                (HostPhase::Update, 300),
                (HostPhase::Compute, 1000),
            ] {
                session.report.activity.times.record(phase, ms(took));
            }
            (session.link, session.heard_at, session.hearing_at) = (Some(LinkId(0)), NOW, NOW);
            session.watched_since = Now::ZERO;
        }
        cluster.brief_hosts();
        cluster
    }

    pub fn commit(&mut self) {
        self.append(self.commit_entry());
    }

    pub fn commit_entry(&self) -> Entry {
        let (generation, digests) = (self.run_state.generation(), vec![Digest(0); 3]);
        let vote_result = VoteResult {
            generation,
            step: self.run_state.committed().next(),
            digests,
            norm_squared: 0.0,
            loss: None,
            batch_norms: None,
            fingerprint: Digest(0),
            later_steps: 0,
            passes: Vec::new(),
            transfer: Default::default(),
            written_sums: Vec::new(),
            evaluated: Default::default(),
            timings: Timings { step: ms(1000), ..Timings::default() },
        };
        Entry::Commit { vote_result, membership: Membership::of(&self.run_state) }
    }

    /// Logs that a new process of this host has joined.
    pub fn restart(&mut self, host: usize) {
        let mut identity = identity(host);
        identity.peer.incarnation.0 += 1000;
        self.append(Entry::Join { hosts: vec![identity], model: None });
    }

    pub fn append(&mut self, entry: Entry) {
        self.run_state.apply(LogId { term: 1, index: self.run_state.log_id().index + 1 }, entry);
    }

    fn brief_hosts(&mut self) {
        for (slot, session) in
            self.run_state.spec().slots().zip(self.leader.shared.hosts.sessions_mut())
        {
            let version = self.run_state.assignments().group_version(slot.group);
            (session.report.ready_for, session.report.activity.group_version) =
                (Some(version), version);
        }
    }

    /// Evicts the groups, and blames the host in one slot if there is a cause.
    pub fn evict(&mut self, groups: &[u32], blamed: Option<(&str, Cause)>) {
        let participants = self
            .run_state
            .participants()
            .without(&groups.iter().copied().map(GroupId).collect::<GroupSet>());
        let faults =
            blamed.iter().map(|&(slot, cause)| Fault::new(self.host(slot), cause)).collect();
        let membership = Membership { participants, faults, ..Membership::default() };
        self.append(Entry::Reconfigure { generation: self.run_state.generation(), membership });
        self.brief_hosts();
    }

    /// Makes the steps take 100 ms.
    pub fn quicken(&mut self) {
        self.timing().step.push(ms(100));
        self.timing().undisturbed_step.push(ms(100));
        let reports =
            self.leader.shared.hosts.sessions_mut().iter_mut().map(|session| &mut session.report);
        reports.for_each(|report| report.activity.times.record(HostPhase::Compute, ms(100)));
    }

    pub fn timing(&mut self) -> &mut TimingStats {
        &mut self.leader.shared.hosts.timing
    }

    /// Logs an earlier eviction of one host for a broken link to another.
    pub fn had_broken_link(&mut self, evicted: &str, peer: &str) {
        self.had_broken_links(evicted, peer, 1);
    }

    /// The same for a host that had several, of which the log names one.
    pub fn had_broken_links(&mut self, evicted: &str, peer: &str, broken_links: u32) {
        let evidence = Evidence::BrokenLink {
            peer: self.host(peer),
            peer_slot: None,
            broken_links,
            sign: None,
        };
        let faults = vec![Fault { host: self.host(evicted), cause: Cause::Unreachable, evidence }];
        let membership = Membership {
            participants: self.run_state.participants().clone(),
            faults,
            ..Membership::default()
        };
        self.append(Entry::Reconfigure { generation: self.run_state.generation(), membership });
        self.brief_hosts();
    }

    pub fn host(&self, slot: &str) -> HostId {
        self.run_state.assignments().holder(slot.parse::<Slot>().unwrap()).unwrap()
    }

    pub fn session(&mut self, slot: &str) -> &mut Session {
        let host = self.host(slot);
        &mut self.leader.shared.hosts[host]
    }

    /// Has a host report that it has been in this phase for so long, and has no gradient.
    pub fn doing(&mut self, slot: &str, phase: HostPhase, millis: u64) -> &mut Activity {
        let report = &mut self.session(slot).report;
        (report.activity.phase, report.activity.elapsed, report.computed) =
            (phase, ms(millis), None);
        report.ready_for.take_if(|_| phase == HostPhase::Rendezvous);
        &mut report.activity
    }

    pub fn silent(&mut self, slot: &str, millis: u64) {
        self.session(slot).heard_at = NOW - ms(millis);
    }

    pub fn complains(&mut self, slot: &str, kind: TroubleKind) {
        let (generation, report) = (self.run_state.generation(), &mut self.session(slot).report);
        report.trouble =
            Some(Trouble { generation, group_version: report.activity.group_version, kind });
    }

    pub fn incarnations(&self, slots: &[&str]) -> Vec<Incarnation> {
        slots.iter().map(|slot| Incarnation(self.host(slot).0.into())).collect()
    }

    pub fn suspicions(&self) -> Vec<Suspicion> {
        self.leader.faults.detect(self.leader.view(NOW, &self.run_state))
    }

    pub fn slot(&self, host: HostId) -> Slot {
        self.run_state.assignments().host(host).slot().unwrap()
    }
}
