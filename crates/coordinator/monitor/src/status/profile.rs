//! Where the time of the latest steps went, for `spareline profile`.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use spareline_coordinator_core::{
    leader::{StepSummary, StepTimings},
    run_state::RunState,
};
use spareline_protocol::{DomainId, Milestone, Slot, Step, StepPhase};

const LAGGARDS_MAX: usize = 5;
pub(super) const STEPS_ON_PAGE: usize = 20;

/// The latest steps of a run. A step's time counts from the commit of the one before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// The first of those steps.
    pub first_step: Step,
    /// How many there are.
    pub steps: usize,
    /// How many workers the last of them had.
    pub workers: u32,
    /// Each figure is the median over the steps.
    pub typical: Timetable,
    /// The slowest step.
    pub slowest_step: Step,
    /// Its figures.
    pub slowest: Timetable,
    /// What the mean worker did in the mean step.
    pub uses: Vec<TimeUse>,
    /// Each phase as the workers have timed it.
    pub phases: Vec<PhaseProfile>,
    /// The hosts that were most often last, with the costliest first.
    pub last: Vec<Laggard>,
    /// Each of the steps, oldest first.
    pub each_step: Vec<StepProfile>,
}

/// One step of a [`Profile`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepProfile {
    /// The step.
    pub step: Step,
    /// When it began, from the start of the profile's first step.
    pub began_s: f64,
    /// Its figures.
    pub times: Timetable,
    /// The host that has delayed it most.
    pub last: Option<Laggard>,
}

/// When the workers reached each milestone of a step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timetable {
    /// The step's length.
    pub step_s: f64,
    /// The milestones that some worker has reported.
    pub milestones: Vec<Reached>,
}

/// One row of a [`Timetable`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reached {
    /// The milestone.
    pub milestone: Milestone,
    /// When half of the workers had reached it.
    pub half_s: f64,
    /// When nine in ten had.
    pub p90_s: f64,
    /// When the last had.
    pub last_s: f64,
}

/// One thing that workers spend time on. All of them add up to the step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimeUse {
    /// `computing`, `sending`, `disk` or `waiting`.
    pub kind: String,
    /// What for.
    pub what: String,
    /// The time in each step.
    pub mean_s: f64,
}

/// How long one phase took.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhaseProfile {
    /// The phase.
    pub phase: StepPhase,
    /// The mean over all workers and steps.
    pub mean_s: f64,
    /// The longest on any worker in any step.
    pub longest_s: f64,
    /// That worker's slot.
    pub longest_in: Slot,
}

/// A host that commits have waited for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Laggard {
    /// The host's name.
    pub host: String,
    /// Its machine's.
    pub machine: String,
    /// The phase in which it was slow.
    pub phase: StepPhase,
    /// In how many steps it was last.
    pub steps: usize,
    /// Its share of those steps' delays, in all.
    pub cost_s: f64,
}

/// The profile of at most `count` steps. The newest one is left out, since its end is not reported yet.
pub(super) fn profile(
    run_state: &RunState,
    timings: &StepTimings,
    count: usize,
) -> Option<Profile> {
    let complete = timings.steps().iter().filter(|it| it.is_complete());
    let mut steps = Vec::from_iter(complete.rev().take(count));
    steps.reverse();
    let slowest = *steps.iter().max_by_key(|it| it.took)?;
    let phase = |phase: StepPhase| {
        let (longest, slot) = steps.iter().filter_map(|it| it.longest[phase as usize]).max()?;
        let mean_s = mean_s(&steps, |it| it.mean.get(phase));
        Some(PhaseProfile { phase, mean_s, longest_s: longest.as_secs_f64(), longest_in: slot })
    };
    let machines = run_state.assignments().machine_names();
    let one = |&it: &&StepSummary| StepProfile {
        step: it.step,
        began_s: it.began_at.saturating_sub(steps[0].began_at).as_secs_f64(),
        times: timetable(&[it]),
        last: laggards(run_state, &machines, &[it]).pop(),
    };
    Some(Profile {
        first_step: steps[0].step,
        steps: steps.len(),
        workers: steps.last()?.hosts,
        typical: timetable(&steps),
        slowest_step: slowest.step,
        slowest: timetable(&[slowest]),
        uses: uses(&steps),
        phases: StepPhase::ALL.into_iter().filter_map(phase).collect(),
        last: laggards(run_state, &machines, &steps),
        each_step: steps.iter().map(one).collect(),
    })
}

fn timetable(steps: &[&StepSummary]) -> Timetable {
    let median_s = |time: &dyn Fn(&StepSummary) -> Option<Duration>| {
        let mut times = Vec::from_iter(steps.iter().filter_map(|it| time(it)));
        times.sort_unstable();
        Some(times.get(times.len().checked_sub(1)? / 2)?.as_secs_f64())
    };
    let row = |milestone: Milestone| {
        let cell = |nth: usize| median_s(&|it| Some(it.finishes[milestone as usize]?[nth]));
        Some(Reached { milestone, half_s: cell(0)?, p90_s: cell(1)?, last_s: cell(2)? })
    };
    Timetable {
        step_s: median_s(&|it| Some(it.took)).unwrap_or_default(),
        milestones: Milestone::ALL.into_iter().filter_map(row).collect(),
    }
}

fn mean_s(steps: &[&StepSummary], time: impl Fn(&StepSummary) -> Duration) -> f64 {
    steps.iter().map(|it| time(it)).sum::<Duration>().as_secs_f64() / steps.len() as f64
}

fn uses(steps: &[&StepSummary]) -> Vec<TimeUse> {
    use StepPhase::*;
    let last = |it: &StepSummary, milestone| {
        it.finishes[milestone as usize].map_or(Duration::ZERO, |it| it[2])
    };
    // No exchange can end before the last gradient is there, so only the time after that is sending.
    let for_gradients = |it: &StepSummary| {
        last(it, Milestone::Checked)
            .saturating_sub(it.mean.until_end_of(Redo))
            .min(it.mean.get(Exchange))
    };
    let for_votes = |it: &StepSummary| {
        last(it, Milestone::Voted)
            .saturating_sub(it.mean.until_end_of(Standby))
            .min(it.mean.get(Commit))
    };
    let for_disks = |it: &StepSummary| it.after_votes.min(it.mean.get(Commit) - for_votes(it));
    let log =
        mean_s(steps, |it| it.logging.min(it.mean.get(Commit) - for_votes(it) - for_disks(it)));
    let of = |phase| mean_s(steps, |it| it.mean.get(phase));
    let (gradients, votes, disks) =
        (mean_s(steps, for_gradients), mean_s(steps, for_votes), mean_s(steps, for_disks));
    let uses = [
        ("computing", "the pass", of(Pass)),
        ("computing", "the update", of(Update)),
        ("computing", "checks", of(Checks)),
        ("computing", "the script's declared work", of(Script)),
        ("sending", "the exchange", of(Exchange) - gradients),
        ("sending", "collectives inside the group", of(Collectives)),
        ("disk", "the gradient log", of(Disk) + disks),
        ("disk", "a copy of the state", of(Snapshot)),
        ("waiting", "the data loader", of(Load)),
        ("waiting", "slower groups", of(HeldUp) + gradients),
        ("waiting", "a returning group", of(Standby)),
        ("waiting", "redone rounds and checks of others", of(Redo)),
        ("waiting", "the last vote", votes),
        ("waiting", "the coordinators", log),
        ("waiting", "messages to and from the leader", of(Commit) - votes - disks - log),
    ];
    let entry = |(kind, what, mean_s): (&str, &str, f64)| TimeUse {
        kind: kind.into(),
        what: what.into(),
        mean_s: mean_s.max(0.0),
    };
    uses.map(entry).into()
}

fn laggards(
    run_state: &RunState,
    machines: &[(DomainId, &str)],
    steps: &[&StepSummary],
) -> Vec<Laggard> {
    let mut totals = BTreeMap::<_, (usize, Duration)>::new();
    for delay in steps.iter().filter_map(|it| it.last) {
        let (steps, cost) = totals.entry((delay.host, delay.phase)).or_default();
        (*steps, *cost) = (*steps + 1, *cost + delay.cost);
    }
    let mut totals = Vec::from_iter(totals);
    totals.sort_by_key(|it| std::cmp::Reverse(it.1.1));
    let laggard = |((host, phase), (steps, cost)): (_, (_, Duration))| {
        let record = run_state.assignments().host(host);
        let machine = machines[record.machine.index()].1.into();
        Laggard { host: record.name.clone(), machine, phase, steps, cost_s: cost.as_secs_f64() }
    };
    totals.into_iter().take(LAGGARDS_MAX).map(laggard).collect()
}
