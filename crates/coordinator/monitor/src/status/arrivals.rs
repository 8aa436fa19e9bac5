//! Where the time of a launch or a recovery went, for `spareline profile`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spareline_coordinator_core::{
    leader::{Arrival, Arrivals, HostArrival, Stage},
    run_state::RunState,
};
use spareline_protocol::{GroupId, Step};

use super::TimeUse;

/// The launch and the recoveries that the leader has seen.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArrivalProfiles {
    /// The latest job's. Its times count from the first of its hosts that reached the leader.
    pub launch: Option<ArrivalProfile>,
    /// Oldest first. Their times count from the last commit before their groups were left out.
    pub recoveries: Vec<ArrivalProfile>,
}

/// How some groups got into training.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArrivalProfile {
    /// The first step that had all of them.
    pub step: Step,
    /// The groups.
    pub groups: Vec<GroupId>,
    /// How many workers they have.
    pub workers: usize,
    /// Until that step had committed.
    pub took_s: f64,
    /// The stages that some worker has had to reach, in the order in which the last one did.
    pub stages: Vec<StageReached>,
    /// What the mean worker did.
    pub uses: Vec<TimeUse>,
    /// The host that was the last to be ready.
    pub last: LastToArrive,
}

/// When the workers reached one stage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageReached {
    /// The stage.
    pub stage: Stage,
    /// Its name for people.
    pub label: String,
    /// When half of the workers had reached it.
    pub half_s: f64,
    /// When nine in ten had.
    pub p90_s: f64,
    /// When the last had.
    pub last_s: f64,
}

/// The host that the others have waited for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastToArrive {
    /// The host's name.
    pub host: String,
    /// Its machine's.
    pub machine: String,
    /// What it took most time for beyond the median worker, or in all if it was no slower in anything.
    pub slow_in: String,
    /// The time that it took for that.
    pub took_s: f64,
}

/// The profiles of the launch, and of at most so many of the latest recoveries.
pub(super) fn profiles(run_state: &RunState, all: &Arrivals, count: usize) -> ArrivalProfiles {
    let latest = all.recoveries.iter().skip(all.recoveries.len().saturating_sub(count));
    ArrivalProfiles {
        launch: all.launch.as_ref().and_then(|it| profile(run_state, it)),
        recoveries: latest.filter_map(|it| profile(run_state, it)).collect(),
    }
}

/// The stage's label, and what the time that leads up to it is spent on.
fn words(stage: Stage, is_loaded: bool) -> [&'static str; 3] {
    match stage {
        Stage::LeftOut => ["left out", "waiting", "the fault to be noticed"],
        Stage::Connected => ["connected", "waiting", "its process to start"],
        Stage::Assigned => ["has a slot", "waiting", "a slot"],
        Stage::WarmedUp => ["warmed up", "computing", "the model and the warm-up"],
        Stage::Met => ["met its group", "waiting", "the ranks of its group"],
        Stage::HasState if is_loaded => ["has the state", "disk", "loading the state"],
        Stage::HasState => ["has the state", "sending", "the state from other groups"],
        Stage::Admitted => ["admitted", "waiting", "other workers"],
        Stage::Replayed => ["replayed", "computing", "the replay"],
        Stage::Committed => ["first commit", "computing", "the first step"],
    }
}

/// By stage, the time since the one that the host reached before it.
fn spans(host: &HostArrival) -> [Duration; Stage::ALL.len()] {
    let (mut stages, mut spans, mut before) = (Stage::ALL, <[_; _]>::default(), Duration::ZERO);
    stages.sort_by_key(|&it| host.at(it));
    for stage in stages {
        spans[stage as usize] = host.at(stage) - std::mem::replace(&mut before, host.at(stage));
    }
    spans
}

/// The time by which this share of them had ended.
fn quantile(times: &mut [Duration], share: f64) -> Duration {
    let count = (times.len() as f64 * share).ceil() as usize;
    *times.select_nth_unstable(count.max(1) - 1).1
}

fn profile(run_state: &RunState, arrival: &Arrival) -> Option<ArrivalProfile> {
    let (hosts, words) = (&arrival.hosts, |stage| words(stage, arrival.is_loaded));
    let own_stages =
        [Stage::Connected, Stage::Assigned, Stage::WarmedUp, Stage::Met, Stage::HasState];
    // The ranks of a group wait for each other, so the one that warmed up last has held them all up.
    let ready_at = |it: &HostArrival| own_stages.map(|stage| it.at(stage)).into_iter().max();
    let latest = hosts.iter().max_by_key(|it| ready_at(it))?;
    let group = |it: &HostArrival| run_state.assignments().host(it.host).slot().map(|it| it.group);
    let mates = hosts.iter().filter(|it| group(it) == group(latest));
    let last = mates.max_by_key(|it| (it.at(Stage::WarmedUp), ready_at(it)))?;

    let row = |stage| {
        let mut times = Vec::from_iter(hosts.iter().map(|it| it.at(stage)));
        let [half_s, p90_s, last_s] =
            [0.5, 0.9, 1.0].map(|it| quantile(&mut times, it).as_secs_f64());
        let label = words(stage)[0].into();
        (last_s > 0.0).then_some(StageReached { stage, label, half_s, p90_s, last_s })
    };
    let mut stages = Vec::from_iter(Stage::ALL.into_iter().filter_map(row));
    stages.sort_by(|a, b| a.last_s.total_cmp(&b.last_s));

    let all_spans = Vec::from_iter(hosts.iter().map(spans));
    let spans_of = |stage: Stage| Vec::from_iter(all_spans.iter().map(|it| it[stage as usize]));
    let time_use = |stage| {
        let ([_, kind, what], total) = (words(stage), spans_of(stage).iter().sum::<Duration>());
        let mean_s = total.as_secs_f64() / hosts.len() as f64;
        TimeUse { kind: kind.into(), what: what.into(), mean_s }
    };
    let mut uses = Vec::from(Stage::ALL.map(time_use));
    uses.sort_by_key(|it| ["computing", "sending", "disk"].map(|kind| it.kind != kind));

    let took = |stage: Stage| spans(last)[stage as usize];
    let excess = |stage| took(stage).saturating_sub(quantile(&mut spans_of(stage), 0.5));
    let slow_in = own_stages.into_iter().max_by_key(|&it| (excess(it), took(it)))?;
    let record = run_state.assignments().host(last.host);
    Some(ArrivalProfile {
        step: arrival.step,
        groups: arrival.groups.iter().collect(),
        workers: hosts.len(),
        took_s: stages.last()?.last_s,
        stages,
        uses,
        last: LastToArrive {
            host: record.name.clone(),
            machine: run_state.assignments().machine_names()[record.machine.index()].1.into(),
            slow_in: words(slow_in)[2].into(),
            took_s: took(slow_in).as_secs_f64(),
        },
    })
}
