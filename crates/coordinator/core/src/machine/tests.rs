//! How a single coordinator reacts to the commits that hosts say they have seen.

use std::time::Duration;

use spareline_consensus::{Gated, Image, Replica, ReplicaId};
use spareline_protocol::{
    Down, Hello, Identity, Incarnation, LastSeen, LogId, Model, Notice, Now, Peer, PlacementHint,
    RefusalKind, Request, RunId, RunSpec, Up,
};

use super::{Config, Coordinator, Effect, Event, LinkId};

const RUN: RunId = RunId(7);

struct Rig {
    coordinator: Coordinator,
    now: Now,
    notices: Vec<Notice>,
}

impl Rig {
    fn leading() -> Self {
        let config = Config {
            spec: RunSpec::default(),
            addresses: vec!["c0".into()],
            started_unix_ms: 0,
            known_ending: None,
        };
        let replica = spareline_consensus::Config::new(ReplicaId(0), 1, 0);
        let coordinator = Coordinator::new(config, Replica::new(replica, Image::default()));
        let mut rig = Self { coordinator, now: Now::ZERO, notices: Vec::new() };
        rig.feed(Event::Init(RUN));
        assert!(rig.coordinator.leader().is_some());
        rig
    }

    /// Hands over the event, and lets two seconds pass.
    fn feed(&mut self, event: Event) {
        for event in [event].into_iter().chain((0..80).map(|_| Event::Wake)) {
            self.now += Duration::from_millis(25);
            for effect in self.coordinator.handle(self.now, event) {
                if let Effect::Down(_, Down::To(_, notice)) = effect {
                    self.notices.push(notice);
                }
            }
        }
    }

    /// A log ID of another branch of the log, at an index that this log has reached too.
    fn lost_log_id(&self) -> LogId {
        let log_id = self.coordinator.run_state().unwrap().log_id();
        LogId { term: log_id.term - 1, ..log_id }
    }

    fn has_welcomed(&self) -> bool {
        self.notices.iter().any(|notice| matches!(notice, Notice::Welcome { .. }))
    }

    fn is_vetoed(&self) -> bool {
        let gated = self.coordinator.replica().gated();
        self.coordinator.leader().is_none() && matches!(gated, Some(Gated::EntriesMissing { .. }))
    }
}

fn last_seen(run: RunId, log_id: LogId) -> LastSeen {
    LastSeen { name: "h0".into(), run: Some(run), log_id, term: 0 }
}

/// As a relay relays it. A process that has trained before leaves out its model.
fn hello(last_seen: LastSeen, is_new_process: bool) -> Event {
    let incarnation = Incarnation(1);
    let identity = Identity {
        name: last_seen.name.clone(),
        domain: "d0".into(),
        machine: "m0".into(),
        zone: String::new(),
        machine_hosts: 1,
        run_name: None,
        peer: Peer { incarnation, address: ([127, 0, 0, 1], 1).into(), trainer_port: 0 },
        placement_hint: PlacementHint::Any,
        last_step: None,
    };
    let hello = Hello {
        leaving_for: <_>::default(),
        start_up: None,
        job: None,
        identity,
        last_seen,
        model: is_new_process.then(|| Model { parameters: 1, facts: Vec::new() }),
        session: 1,
        relayed: true,
        heard: Default::default(),
        lane_version: 0,
        assigned: None,
        report: Default::default(),
    };
    Event::Up(LinkId(0), Up::Requests(vec![(incarnation, Request::Hello(Box::new(hello)))]))
}

#[test]
fn a_host_that_connects_with_a_lost_commit_stops_the_leader() {
    let mut rig = Rig::leading();
    rig.feed(Event::Up(LinkId(0), Up::LastSeen(last_seen(RUN, rig.lost_log_id()))));
    assert!(rig.is_vetoed());
}

#[test]
fn a_host_behind_a_relay_stops_the_leader_before_it_is_answered() {
    for is_new_process in [false, true] {
        let mut rig = Rig::leading();
        rig.feed(hello(last_seen(RUN, rig.lost_log_id()), is_new_process));
        assert!(rig.is_vetoed());
        assert_eq!(rig.notices, []);
    }
}

#[test]
fn a_host_of_another_run_is_refused_and_stops_nothing() {
    let mut rig = Rig::leading();
    rig.feed(hello(last_seen(RunId(8), LogId { term: u64::MAX, index: 99 }), true));
    assert!(rig.coordinator.leader().is_some());
    assert!(matches!(&rig.notices[..], [Notice::Refused(it)] if it.kind == RefusalKind::OtherRun));
}

#[test]
fn after_an_accepted_loss_a_host_that_acted_on_it_must_restart() {
    let mut rig = Rig::leading();
    let lost = last_seen(RUN, rig.lost_log_id());
    rig.feed(hello(lost.clone(), false));
    rig.feed(Event::AcceptLoss);
    rig.feed(hello(lost.clone(), false));
    assert!(matches!(&rig.notices[..], [Notice::Refused(it)] if it.kind == RefusalKind::LogBehind));
    rig.feed(hello(lost, true));
    assert!(rig.has_welcomed());
}
