use spareline_protocol::{
    Activity, Digest, GroupId, Holding, HostId, Identity, LastSeen, LogId, PassOutcome, Passes,
    Rank, Report, RunId, Summary,
};

use super::*;
use crate::testing::{ms, peer, vote};

const HEARTBEAT: Duration = Duration::from_millis(100);

/// That of a host which has applied step 4, and has computed for this long.
fn computing(elapsed: u64) -> Report {
    let (step, digest) = (Step(4), Digest(4));
    let (phase, elapsed) = (HostPhase::Compute, ms(elapsed));
    Report {
        holding: Some(Holding { rank: Rank(0), step, digest, reach: step, is_applied: true }),
        activity: Activity { phase, elapsed, group_version: 1, ..Activity::default() },
        ..Report::default()
    }
}

fn hello(process: u64, name: &str, session: u64) -> Request {
    let identity = Identity {
        name: name.into(),
        domain: String::new(),
        machine: String::new(),
        zone: String::new(),
        machine_hosts: 1,
        run_name: None,
        peer: peer(process),
        placement_hint: Default::default(),
        last_step: None,
    };
    Request::Hello(Box::new(Hello {
        identity,
        last_seen: LastSeen::default(),
        model: None,
        session,
        relayed: true,
        heard: Default::default(),
        lane_version: 0,
        assigned: None,
        report: computing(0),
        leaving_for: <_>::default(),
        start_up: None,
        job: None,
    }))
}

impl Section {
    /// Covers hosts 0 to `count - 1` at time 0.
    fn of(count: u64) -> Self {
        let mut section = Self::default();
        for nth in 0..count {
            section.filter(ms(0), Incarnation(nth), hello(nth, &nth.to_string(), 2));
            let welcome = Notice::Welcome {
                session: 2,
                host: HostId(nth as u32),
                run: RunId(0),
                spec: Box::default(),
                settings: Vec::new(),
                log_id: LogId::default(),
                has_distinct_seeds: true,
                start_step: None,
                first_batch_size: None,
            };
            section.on_notice(ms(0), Incarnation(nth), &welcome);
        }
        assert_eq!(section.due(0).covered.len() as u64, count);
        section
    }

    fn passes_on(&mut self, at: u64, nth: u64, report: Report) -> bool {
        self.filter(ms(at), Incarnation(nth), Request::Report(report.into())).is_some()
    }

    fn due(&mut self, at: u64) -> SectionReport {
        self.poll(ms(at), HEARTBEAT).expect("a report is due")
    }
}

fn hosts(sightings: &[Sighting]) -> Vec<u32> {
    sightings.iter().map(|it| it.host.0).collect()
}

#[test]
fn the_extremes_of_a_condition_stand_for_all_of_its_members() {
    let mut section = Section::of(100);
    assert!((0..100).all(|nth| !section.passes_on(90, nth, computing((nth + 30) % 100))));
    let report = section.due(100);
    assert_eq!((hosts(&report.samples), report.longest_silence), (vec![69, 70], ms(10)));
    assert!(report.strides.is_empty() && report.released.is_empty());
}

#[test]
fn a_missed_heartbeat_is_reported_at_once_with_its_true_age() {
    let mut section = Section::of(3);
    assert_eq!([0, 2].map(|nth| section.passes_on(95, nth, computing(95))), [false; 2]);
    assert!(section.due(100).released.is_empty());
    assert_eq!(section.wake_at(), Some(ms(150)));
    let released = section.due(150).released;
    assert_eq!((hosts(&released), released[0].silence), (vec![1], ms(150)));
    assert!(section.passes_on(160, 1, computing(160)));
}

#[test]
fn news_is_never_kept() {
    let changes: [fn(&mut Report); 5] = [
        |it| it.holding = None,
        |it| it.ready_for = Some(2),
        |it| it.activity.group_version = 2,
        |it| it.activity.cancelled_for = Some(ms(1)),
        // It has not voted, so it is a standby.
        |it| it.holding.as_mut().unwrap().step = Step(5),
    ];
    for change in changes {
        let mut report = computing(10);
        change(&mut report);
        assert!(Section::of(1).passes_on(10, 0, report.clone()), "{report:?}");
    }
}

#[test]
fn strides_give_the_leader_each_state() {
    let (mut section, mut sent) = (Section::of(2), Vec::new());
    for nth in 0..2 {
        section.filter(ms(10), Incarnation(nth), Request::Vote(vote(1, 5)));
        let (mut report, step) = (computing(0), Step(5));
        report.holding =
            report.holding.map(|it| Holding { step, reach: step, digest: Digest(50 + nth), ..it });
        assert!(!section.passes_on(50, nth, report.clone()));
        sent.push(report);
    }
    let [Stride { standing, activity, ref hosts }] = section.due(100).strides[..] else { panic!() };
    let follow = |&(_, digest): &_| {
        let mut known = computing(0);
        known.advance(standing, activity, digest);
        known
    };
    assert_eq!(Vec::from_iter(hosts.iter().map(follow)), sent);
}

#[test]
fn an_ordinary_pass_is_kept_until_the_leader_asks_for_it() {
    let mut section = Section::of(2);
    let summary = Summary { norm_squared: 1.0, sum: 1.0, hash: 1, ..Summary::default() };
    let own = vec![(GroupId(0), PassOutcome::Finite(summary))];
    let report = Report { passes: Some(Passes { own, ..Passes::default() }), ..computing(9) };
    assert!(!section.passes_on(10, 0, report.clone()));
    let kept = (Incarnation(0), Request::Report(report.clone().into()));
    assert_eq!(section.want_passes(Step(0)), [kept]);
    assert_eq!([20, 30].map(|at| section.passes_on(at, 1, report.clone())), [true, false]);
}

/// The leader would go on taking the lead's reports for that host's heartbeats.
#[test]
fn no_member_is_dropped_without_a_word() {
    let mut section = Section::of(3);
    section.filter(ms(10), Incarnation(0), hello(0, "0", 1));
    section.filter(ms(10), Incarnation(9), hello(9, "1", 1));
    assert_eq!(hosts(&section.due(100).released), [1]);
    section.restart(ms(110));
    assert_eq!(hosts(&section.due(200).released), [0, 2]);
}

/// The leader has taken the vote to mean that the member can reach the next step.
#[test]
fn a_member_that_is_back_where_it_was_before_its_vote_is_in_the_next_stride() {
    let mut section = Section::of(1);
    section.filter(ms(10), Incarnation(0), Request::Vote(vote(1, 5)));
    assert!(!section.passes_on(90, 0, computing(0)));
    let standings = Vec::from_iter(section.due(100).strides.iter().map(|it| it.standing));
    assert_eq!(standings, [computing(0).standing()]);
    assert!(section.due(200).strides.is_empty());
}

#[test]
fn written_sums_share_a_request_and_overtake_nothing_of_their_members() {
    let file = crate::testing::sum_file(5);
    let written = |nth| (Incarnation(nth), Request::Sums(SumReport::Written { file, checksum: 7 }));
    let writing = (Incarnation(1), Request::Sums(SumReport::Writing(file)));
    let packed = |hosts: &[u32]| {
        let sums = hosts.iter().map(|&it| (HostId(it), file, 7)).collect();
        (Incarnation(hosts[0].into()), Request::SectionSums(sums))
    };
    assert_eq!(
        Section::of(3).pack(vec![written(0), writing.clone(), written(2), written(9), written(1)]),
        [packed(&[0, 2]), writing, written(9), packed(&[1])]
    );
}
