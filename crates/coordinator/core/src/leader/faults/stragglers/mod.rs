//! Machines that meet every deadline, but delay the run by more than their replacement would.
//!
//! A *verdict* names a host once its delay follows its machine (`tallies`), and has cost more than a swap
//! (`hosts/prices.rs`). The scheduler then has a spare prepare, and `response` makes the swap at a commit.
//! The group leaves the run only if waiting for it has cost more than doing without it.
//!
//! If the successor is as late in the same phase, the cause is the group's data or work. The log then clears
//! the first host, and the group's next verdict takes several times the delay. `main_role` does the same for
//! a delay that passes from one main group to the next. A new leader begins anew.

mod main_role;
mod tallies;
mod verdict;

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{GlobalBatch, GroupId, GroupSet, HostId, Slot, StepPhase};

pub use self::verdict::Verdict;
use self::{
    main_role::MainRole,
    tallies::{Crew, Tallies, Waits},
    verdict::{BACK_OFF_FACTOR, BACK_OFF_MEMORY_STEPS},
};
use super::detector::{Severity, Suspicion};
use crate::{
    leader::{
        View,
        hosts::timing::{MovingMedian, TimingStats},
        step_times::Delays,
    },
    run_state::{Cause, Change, RunState},
};

/// If so many successors in a row were slower still, the group's work has more likely grown.
const QUICK_RETRIES_MAX: u32 = 4;
/// Steps that were longer by less than this part leave the deadlines nearly as they were.
const SIZE_THAT_WIDENS_DEADLINES: f64 = 0.25;

/// A verdict that the run has acted on, and for how many more steps of its group it matters.
#[derive(Debug)]
struct Precedent {
    verdict: Verdict,
    slot: Slot,
    steps_left: u64,
    /// Whether a successor has had the same delay.
    is_refuted: bool,
    /// How many slower successors have made way.
    retries: u32,
}

#[derive(Debug, Default)]
pub struct Stragglers {
    tallies: Tallies,
    verdicts: BTreeMap<Crew, Verdict>,
    precedents: BTreeMap<GroupId, Precedent>,
    main_role: MainRole,
    /// The hosts whose verdicts the log has yet to take back.
    cleared: Vec<HostId>,
    /// How long steps take if no group is late.
    pace: MovingMedian,
}

impl Stragglers {
    /// Takes in the delays of a step that has just committed.
    pub fn record(&mut self, view: View, step: &Delays) {
        if step.groups.len() < 2 {
            return;
        }
        let assignments = view.run_state.assignments();
        let (mut waits, mut lateness) = (Waits::default(), BTreeMap::<_, Duration>::new());
        for delay in &step.delays {
            let record = assignments.host(delay.host);
            let cost = delay.of_machine.saturating_sub(step.unevenness);
            if let Some(slot) = record.slot().filter(|_| !cost.is_zero()) {
                let costs = waits.costs.entry((slot.group, record.machine)).or_default();
                costs.add(delay.host, delay.phase, cost);
                *lateness.entry(slot.group).or_default() += Duration::from_secs_f64(delay.late_s);
            }
        }
        self.pace.push(step.took.saturating_sub(step.delays.iter().map(|it| it.cost).sum()));
        (waits.groups, waits.pace) = (step.groups.clone(), self.pace.get());
        waits.long_batch = view.timing().long_batch().unwrap_or_default();
        if let Some(group) = self.main_role.note_step(view.run_state.latest_main_group()) {
            view.members(group).for_each(|host| self.forget(view.run_state, host));
        }
        self.tallies.record(&waits);
        self.judge(view);
        self.review_precedents(view, &waits.groups);
        let was_late = |group| lateness.contains_key(&group);
        self.cleared.extend(self.main_role.review(&mut self.verdicts, was_late));
        if !self.verdicts.is_empty() {
            self.weigh_leaving_out(view, &waits.groups, &lateness);
        }
    }

    fn judge(&mut self, view: View) {
        let assignments = view.run_state.assignments();
        let earlier = std::mem::take(&mut self.verdicts);
        for (crew, tally) in self.tallies.proven() {
            let Some((host, phase)) = tally.costs.worst() else { continue };
            let (price, per_step) = (view.price_of_swap(host), tally.cost_per_step());
            // A larger size shows a delay that has grown, without the steps from before that.
            let is_news = self.verdicts.get(&crew).is_none_or(|it| per_step > it.per_step);
            if tally.debt() >= price && is_news {
                let verdict = Verdict {
                    host,
                    phase,
                    cost: tally.costs.total(),
                    is_put_off: false,
                    offences: tally.offences,
                    steps: tally.steps,
                    per_step,
                    price,
                    forgone_s: earlier.get(&crew).map_or(0.0, |it| it.forgone_s),
                };
                self.verdicts.insert(crew, verdict);
            }
        }
        // A spare that has begun to prepare takes over in any case, and the log must say why.
        let has_successor = |it: &Verdict| {
            let slot = assignments.host(it.host).slot();
            slot.is_some_and(|it| assignments.replacements().contains_key(&it))
        };
        for (crew, verdict) in earlier.into_iter().filter(|it| has_successor(&it.1)) {
            self.verdicts.entry(crew).or_insert(verdict);
        }
    }

    /// Compares each swapped host with its successor.
    fn review_precedents(&mut self, view: View, groups: &GroupSet) {
        let assignments = view.run_state.assignments();
        for (&group, earlier) in self.precedents.iter_mut().filter(|it| groups.contains(*it.0)) {
            earlier.steps_left -= 1;
            // A host that was cleared may come back to its slot, and its next verdict must wait too.
            let is_successor = |&it: &HostId| it != earlier.verdict.host || earlier.is_refuted;
            let successor = assignments.holder(earlier.slot).filter(is_successor);
            let crew = successor.map(|it| (group, assignments.host(it).machine));
            let verdict = crew.and_then(|it| self.verdicts.get_mut(&it));
            let Some(verdict) = verdict.filter(|it| it.phase == earlier.verdict.phase) else {
                continue;
            };
            let change = verdict.compare(&earlier.verdict);
            // A successor that is slower still makes way at once, perhaps for the host that it has replaced.
            if change.is_ge() && !std::mem::replace(&mut earlier.is_refuted, true) {
                self.cleared.push(earlier.verdict.host);
            }
            let is_back = successor == Some(earlier.verdict.host);
            if change.is_eq() || is_back || change.is_gt() && earlier.retries >= QUICK_RETRIES_MAX {
                verdict.is_put_off = verdict.cost < earlier.verdict.cost * BACK_OFF_FACTOR;
                earlier.steps_left = earlier.steps_left.max(BACK_OFF_MEMORY_STEPS);
            }
        }
        self.precedents.retain(|_, it| it.steps_left > 0);
    }

    /// Finds the accused groups without which this step would have committed batches fastest. Leaving a slow
    /// group out gains nothing while another as slow stays.
    fn weigh_leaving_out(
        &mut self,
        view: View,
        groups: &GroupSet,
        late: &BTreeMap<GroupId, Duration>,
    ) {
        let (run_state, pace) = (view.run_state, self.pace.get());
        let time = |group| (pace + late.get(&group).copied().unwrap_or_default(), group);
        let mut steps = Vec::from_iter(groups.iter().map(time));
        steps.sort_unstable_by(|a, b| b.cmp(a));
        // A slow disk loses its stripe if others can take that. If it still has one, durable steps depend on it.
        let may_leave = |it: &&Verdict| !matches!(it.phase, StepPhase::Disk | StepPhase::Sync);
        let accused: GroupSet =
            self.open(view).filter(may_leave).filter_map(|it| view.group(it.host)).collect();
        let room = run_state.participants().len().saturating_sub(view.groups_to_keep());
        let room = room.min(steps.len() - 1);
        let eligible = steps.iter().take(room).take_while(|it| accused.contains(it.1)).count();
        let count = run_state.participants().len().max(steps.len()) as u32;
        let is_constant = run_state.spec().global_batch == GlobalBatch::Constant;
        let batches = if is_constant { run_state.dealt_groups() } else { count };
        // How many times as long the same batches take with so many groups fewer.
        let stretch = |out: usize| match (count - out as u32, is_constant) {
            (left, true) => f64::from(batches.div_ceil(left)) / f64::from(batches.div_ceil(count)),
            (left, false) => f64::from(count) / f64::from(left),
        };
        let gain_s =
            |out: usize| steps[0].0.as_secs_f64() - steps[out].0.as_secs_f64() * stretch(out);
        let best =
            (0..=eligible).rev().max_by(|&a, &b| gain_s(a).total_cmp(&gain_s(b))).unwrap_or(0);
        let absence_s = pace.as_secs_f64() * (stretch(1) - 1.0);
        for (&(group, _), it) in &mut self.verdicts {
            // A burst must not take out a group that is worth its delay on average.
            let is_worth_it = steps[..best].iter().any(|it| it.1 == group)
                && it.per_step.as_secs_f64() * best as f64 > absence_s;
            let gain_s = if is_worth_it { gain_s(best) } else { -absence_s };
            it.forgone_s = (it.forgone_s + gain_s).max(0.0);
        }
    }

    /// Whether waiting for the host has cost more since its verdict than it would for its group to leave and come back.
    pub fn is_better_left_out(view: View, verdict: &Verdict) -> bool {
        verdict.forgone_s > (view.price_of_change() * 2).as_secs_f64()
    }

    /// Every verdict, for operators.
    pub fn verdicts(&self) -> impl Iterator<Item = &Verdict> {
        self.verdicts.values()
    }

    /// The verdicts that the leader is to act on.
    pub fn open<'a>(&'a self, view: View<'a>) -> impl Iterator<Item = &'a Verdict> {
        self.verdicts().filter(move |it| !it.is_put_off && view.participates(it.host))
    }

    pub fn suspicions<'a>(&'a self, view: View<'a>) -> impl Iterator<Item = Suspicion> {
        self.open(view).map(|it| Suspicion { fault: it.fault(false), severity: Severity::Slow })
    }

    pub fn cleared(&self) -> &[HostId] {
        &self.cleared
    }

    pub fn on_change(&mut self, run_state: &RunState, timing: &mut TimingStats, change: &Change) {
        match *change {
            Change::Fault { fault, slot: Some(slot), fenced } => {
                if fenced.is_some() || fault.cause == Cause::Slow {
                    self.forget_slow_steps(run_state, timing, slot.group);
                }
                let verdict = self.verdicts().find(|it| it.host == fault.host).copied();
                if let Some(verdict) = verdict.filter(|_| fault.cause == Cause::Slow) {
                    self.main_role.note_acted_on(slot.group, verdict);
                    let steps_left = verdict.steps_to_watch();
                    let precedent =
                        Precedent { verdict, slot, steps_left, is_refuted: false, retries: 0 };
                    // The next spare must beat the best host that the slot has had, not the latest.
                    let best = self.precedents.remove(&slot.group).filter(|it| {
                        it.is_refuted && it.slot == slot && verdict.compare(&it.verdict).is_gt()
                    });
                    let kept = best.map(|it| {
                        let verdict = Verdict { cost: verdict.cost, ..it.verdict };
                        Precedent { verdict, steps_left, retries: it.retries + 1, ..it }
                    });
                    self.precedents.insert(slot.group, kept.unwrap_or(precedent));
                    self.forget(run_state, fault.host);
                }
            }
            Change::Assigned { host, .. } | Change::Dismissed(host) => self.forget(run_state, host),
            Change::Cleared(host) => self.cleared.retain(|&it| it != host),
            _ => {}
        }
    }

    fn forget(&mut self, run_state: &RunState, host: HostId) {
        self.tallies.forget(host, run_state.assignments().host(host).machine);
        self.verdicts.retain(|_, it| it.host != host);
    }

    /// Once every straggler has gone, the steps that they have slowed down must not widen the deadlines for
    /// the next fault.
    fn forget_slow_steps(&self, run_state: &RunState, timing: &mut TimingStats, struck: GroupId) {
        let streaks = || self.tallies.streaks(SIZE_THAT_WIDENS_DEADLINES);
        if streaks().all(|it| it.0 == struck || !run_state.participants().contains(it.0))
            && let Some((_, steps)) = streaks().find(|it| it.0 == struck)
        {
            // The step that ends with this fault has not been read.
            timing.forget_slow_steps(steps as usize + 1, self.pace.get());
        }
    }
}
