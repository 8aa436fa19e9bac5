//! Hosts that answer every heartbeat and still hold everyone up: the hung and the slow.
//!
//! Both are judged against their peers in the same step, never against a fixed timeout.

use std::{cmp::max_by_key, time::Duration};

use spareline_protocol::{GroupId, GroupSet, HostId, Now, Slot, Step};

use super::{
    View,
    ballot::Ballot,
    tempo::{Tempo, median},
};
use crate::ledger::{Cause, Fault, Ledger};

/// Keeps the wait for a hung host within the third promise, however long steps are.
const ALLOWANCE_MAX: Duration = Duration::from_secs(20);
/// Together with the allowance, this too is within the third promise.
const FETCHING_MAX: Duration = Duration::from_secs(8);
/// The first step pays for lazy initialization, which differs from host to host.
pub(super) const FIRST_STEP_ALLOWANCE: Duration = Duration::from_secs(5);
/// If no group at all has finished, the script may just be evaluating on one rank.
const LEADERLESS_ALLOWANCE: Duration = Duration::from_secs(60);
/// A straggler is slow for this many steps in a row.
const SLOW_STEPS_MIN: u32 = 5;
/// Being late by less than this is the scheduler's doing.
const SLOW_BY_MIN: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub(super) struct Lateness {
    /// By group, when it was asked for the step in flight.
    asked_at: Vec<Now>,
    /// They have a sum to fetch before they can begin.
    newcomers: GroupSet,
    slow_steps: Vec<u32>,
}

impl Lateness {
    pub fn new(now: Now, groups: usize) -> Self {
        Self {
            asked_at: vec![now; groups],
            newcomers: GroupSet::default(),
            slow_steps: vec![0; groups],
        }
    }

    pub fn begin_step(&mut self, now: Now) {
        self.asked_at.fill(now);
        self.newcomers = GroupSet::default();
    }

    pub fn admit(&mut self, now: Now, groups: &GroupSet) {
        groups.iter().for_each(|group| self.asked_at[group.index()] = now);
        self.newcomers.extend(groups.iter());
    }

    /// A crew begins its step again after a handover, or when a replay is dealt anew. It must
    /// first warm up together, which can take many steps if that means forming a process group.
    pub fn note_renewed_crews(&mut self, view: View) {
        let ledger = view.ledger;
        let is_renewed = |&group: &_| ledger.seating().crew_version(group) == ledger.mark().index;
        let renewed: GroupSet = ledger.roster().iter().filter(is_renewed).collect();
        if !renewed.is_empty() {
            let times = view.workers().map(|(_, host)| view.session(host).report.warmed_in);
            let usual = median(times.filter(|took| !took.is_zero())).unwrap_or_default();
            self.admit(view.now + usual * 2, &renewed);
        }
    }

    /// A newcomer's time starts when it has the last sum. On a slow link that takes longer than any
    /// allowance, and it would be fenced each time that it was let in.
    pub fn note_fetching(&mut self, now: Now, group: GroupId, opened_at: Now) {
        if self.newcomers.contains(group) && now < opened_at + FETCHING_MAX {
            self.asked_at[group.index()] = now.max(self.asked_at[group.index()]);
        }
    }

    /// Whether the step has had its usual time. Until then, waiting for a host costs nothing.
    pub fn is_overdue(&self, view: View, tempo: &Tempo) -> bool {
        let mut roster = view.ledger.roster().iter();
        roster.any(|group| view.now >= self.asked_at[group.index()] + tempo.step.get())
    }

    /// Whether every group has had the time for several steps.
    pub fn is_long_overdue(&self, view: View, tempo: &Tempo) -> bool {
        let allowed = tempo.step.get() * (1 + parts_max(view.ledger)) + view.patience * 4;
        let asked_at = view.ledger.roster().iter().map(|group| self.asked_at[group.index()]).max();
        asked_at.is_some_and(|at| view.now > at + allowed)
    }

    /// The few hosts that an overdue step is waiting for, and that have stopped reporting.
    pub fn quiet(&self, view: View, tempo: &Tempo) -> Vec<Fault> {
        if !self.is_overdue(view, tempo) || is_hiccup(view, tempo) {
            return Vec::new();
        }
        let is_quiet = |host| view.session(host).silent_for(view.now) > tempo.haste();
        let quiet =
            view.workers().filter(|&(_, host)| is_quiet(host) && !is_settling_in(view, host));
        quiet.map(|(_, host)| Fault { host, cause: Cause::Silent }).collect()
    }

    /// The hosts that should long have had their gradient.
    pub fn late(&self, view: View, tempo: &Tempo) -> Vec<Fault> {
        let Some(due) = due(view, tempo) else { return Vec::new() };
        let mut faults = Vec::new();
        for group in view.ledger.roster().iter() {
            let (asked_at, is_new) = (self.asked_at[group.index()], self.newcomers.contains(group));
            let late = view.crew(group).filter(|&host| took(view, host).is_none());
            // Serving a joiner or a checkpoint is no fault, unless that is where the host hangs.
            let held_up = view.crew(group).map(|host| view.session(host).report.held_up).max();
            let asked_at = asked_at + held_up.unwrap_or_default().min(due.lenient);
            // The first guess is a cheap one: the host keeps its seat unless it proves stuck.
            let is_habit = |host| view.ledger.seating().host(host).strikes > 0;
            let admits_it = |host| {
                let margin = due.admitted.max(tempo.leeway(group));
                !is_habit(host) && view.session(host).heard_at > asked_at + due.base + margin
            };
            let margin = if is_new { due.lenient } else { due.strict };
            if view.now > asked_at + due.base + margin || !is_new && late.clone().all(admits_it) {
                let is_alone = late.clone().count() == 1;
                let cause =
                    |host| if is_alone && is_habit(host) { Cause::Hung } else { Cause::Late };
                faults.extend(late.map(|host| Fault { host, cause: cause(host) }));
            }
        }
        if !faults.is_empty() && is_hiccup(view, tempo) { Vec::new() } else { faults }
    }

    /// Takes note of a complete ballot, and names the hosts whose groups the run is better off
    /// without.
    pub fn stragglers(
        &mut self,
        ledger: &Ledger,
        ballot: &Ballot,
        tempo: &mut Tempo,
    ) -> Vec<Fault> {
        // A replay deals out work unevenly.
        if ledger.position() < ledger.committed() {
            return Vec::new();
        }
        let slowest = |group| Some((group, ballot.slowest(group)?));
        let groups: Vec<(GroupId, _)> = ledger.roster().iter().filter_map(slowest).collect();
        let times = groups.iter().map(|&(_, (_, took))| took);
        let usual = median(times.clone()).unwrap_or_default();
        let longest = times.max().unwrap_or_default();
        tempo.slowest.push(longest);
        tempo.spread.push(longest - usual);

        // Leaving out one of n groups pays once it stretches the step by more than 1/(n-1).
        let step = tempo.step.get().saturating_sub(tempo.spread.get()).max(usual);
        let pays_from = step / (groups.len() as u32 - 1).max(1);
        let bearable = usual + pays_from.max(usual / 4).max(SLOW_BY_MIN);
        let laggards: Vec<_> =
            ledger.spec().ranks().filter_map(|rank| ballot.laggard(rank)).collect();
        let mut faults = Vec::new();
        for (group, computed) in groups {
            // A slow link holds everyone up as a slow processor does, but only peers can see it.
            let sent = laggards.iter().filter(|(slot, _)| slot.group == group);
            let sent = sent.map(|&(slot, lag)| (slot.rank, usual + lag));
            let (rank, took) = sent.fold(computed, |a, b| max_by_key(a, b, |&(_, took)| took));
            let slow_steps = &mut self.slow_steps[group.index()];
            *slow_steps = if took > bearable { *slow_steps + 1 } else { 0 };
            if *slow_steps >= SLOW_STEPS_MIN {
                *slow_steps = 0;
                let host = ledger.seating().holder(Slot { group, rank });
                faults.extend(host.map(|host| Fault { host, cause: Cause::Slow }));
            }
        }
        faults
    }
}

/// Whether a silence may be the host's first step, in which it also opens all of its connections.
pub(super) fn is_settling_in(view: View, host: HostId) -> bool {
    view.ledger.committed() == Step(0)
        && view.session(host).silent_for(view.now) < FIRST_STEP_ALLOWANCE
}

/// Whether so many groups have fallen quiet at once that the network is the likelier cause. Their
/// last reports are up to a heartbeat apart, so those that are nearly due count too.
fn is_hiccup(view: View, tempo: &Tempo) -> bool {
    let quiet = view.quiet_groups(tempo.haste().saturating_sub(view.ledger.spec().heartbeat()));
    quiet.len() > (view.ledger.roster().len() / 8).max(1)
}

/// How long the host took for the gradient of the step in flight, if it has it.
pub(super) fn took(view: View, host: HostId) -> Option<Duration> {
    let report = &view.session(host).report;
    let wanted = (view.ledger.restore(), view.ledger.position().next());
    report.computed.filter(|done| (report.restore, done.step) == wanted).map(|done| done.took)
}

/// The most gradients that one group computes in this round. In a replay, those of absent groups
/// are dealt out to the rest.
fn parts_max(ledger: &Ledger) -> u32 {
    let (roster, logged) = (ledger.roster(), ledger.steps().groups(ledger.position().next()));
    1 + logged.map_or(0, |logged| logged.without(roster).len().div_ceil(roster.len().max(1))) as u32
}

/// How long after being asked a group must have finished: the base, and one of three margins.
struct Due {
    base: Duration,
    /// For the only group that is late, if its hosts have said so since.
    admitted: Duration,
    strict: Duration,
    /// For a newcomer.
    lenient: Duration,
}

/// Goes by the groups that have finished. `None` if none can be late.
fn due(view: View, tempo: &Tempo) -> Option<Due> {
    let ledger = view.ledger;
    // A replay may have fewer parts than groups, and a group without one is no measure.
    let roster: &GroupSet = &ledger.round().parts().map(|(_, by)| by).collect();
    let group_took = |group| {
        view.crew(group).try_fold(Duration::ZERO, |most, host| Some(most.max(took(view, host)?)))
    };
    let finished: Vec<_> = roster.iter().filter_map(group_took).collect();
    if finished.len() == roster.len() {
        return None;
    }
    let usual = median(finished.iter().copied()).or_else(|| {
        median(roster.iter().flat_map(|group| view.crew(group)).filter_map(|host| took(view, host)))
    })?;
    let scale = usual.max(tempo.step.get());
    let spread = (tempo.spread.get() * 3).max(tempo.spread.largest().unwrap_or_default() * 3 / 2);
    let lenient = match finished.len() {
        0 => LEADERLESS_ALLOWANCE + scale * 10,
        few if few * 2 < roster.len() => view.patience * 2 + (scale * 3).min(ALLOWANCE_MAX),
        // Until the spread is known, it may be large.
        _ if tempo.spread.largest().is_none() => scale.min(ALLOWANCE_MAX).max(view.patience),
        _ => (scale / 2).max(spread).min(ALLOWANCE_MAX).max(view.patience),
    };
    // A fenced group misses about two steps. Waiting for it is worth that much, and no more.
    let worth = (scale * 2 / roster.len() as u32).max(spread);
    let is_clear = tempo.spread.largest().is_some() && finished.len() * 4 >= roster.len() * 3;
    let strict =
        if is_clear { worth.max(scale / 4).max(tempo.haste()).min(lenient) } else { lenient };
    let is_plain = is_clear && finished.len() + 1 == roster.len();
    let admitted = if is_plain { worth.max(scale / 8).min(strict) } else { strict };

    let warm_up = if ledger.is_loading() { FIRST_STEP_ALLOWANCE } else { Duration::ZERO };
    let base = if ledger.position() < ledger.committed() {
        scale * parts_max(ledger)
    } else {
        // Those that have finished are the quick ones, which says little if times vary widely.
        usual.max(tempo.slowest.get())
    };
    Some(Due { base: base + warm_up, admitted, strict, lenient })
}
