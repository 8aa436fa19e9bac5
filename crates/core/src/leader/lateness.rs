//! Hosts that answer every heartbeat and still hold everyone up: the hung and the slow.
//!
//! Both are judged against their peers in the same step, never against a fixed timeout.

use std::time::Duration;

use spareline_protocol::{GroupId, GroupSet, HostId, Now, Slot};

use super::{
    View,
    ballot::Ballot,
    tempo::{Tempo, median},
};
use crate::ledger::{Cause, Fault, Ledger};

/// Keeps the wait for a hung host within the third promise, however long steps are.
const ALLOWANCE_MAX: Duration = Duration::from_secs(20);
/// The first step pays for lazy initialization, which differs from host to host.
const FIRST_STEP_ALLOWANCE: Duration = Duration::from_secs(5);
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
    slow_steps: Vec<u32>,
}

impl Lateness {
    pub fn new(now: Now, groups: usize) -> Self {
        Self { asked_at: vec![now; groups], slow_steps: vec![0; groups] }
    }

    pub fn ask(&mut self, now: Now, groups: &GroupSet) {
        groups.iter().for_each(|group| self.asked_at[group.index()] = now);
    }

    pub fn excuse(&mut self, lost: Duration) {
        self.asked_at.iter_mut().for_each(|asked_at| *asked_at += lost);
    }

    /// The hosts that should long have had their gradient.
    pub fn hung(&self, view: View, tempo: &Tempo) -> Vec<Fault> {
        let Some(due) = due(view, tempo) else { return Vec::new() };
        let mut faults = Vec::new();
        for group in view.ledger.roster().iter() {
            if view.now > self.asked_at[group.index()] + due {
                let late: Vec<_> =
                    view.crew(group).filter(|&host| took(view, host).is_none()).collect();
                let is_all = late.len() > 1 && late.len() == view.crew(group).count();
                let cause = if is_all { Cause::CrewLate } else { Cause::Hung };
                faults.extend(late.into_iter().map(|host| Fault { host, cause }));
            }
        }
        faults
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
        tempo.spread.push(times.max().unwrap_or_default() - usual);

        // Leaving out one of n groups pays once it stretches the step by more than 1/(n-1).
        let step = tempo.step.get().saturating_sub(tempo.spread.get()).max(usual);
        let pays_from = step / (groups.len() as u32 - 1).max(1);
        let bearable = usual + pays_from.max(usual / 4).max(SLOW_BY_MIN);
        let mut faults = Vec::new();
        for (group, (rank, took)) in groups {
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

/// How long the host took for the gradient of the step in flight, if it has it.
pub(super) fn took(view: View, host: HostId) -> Option<Duration> {
    let report = &view.session(host).report;
    let wanted = (view.ledger.restore(), view.ledger.position().next());
    report.computed.filter(|done| (report.restore, done.step) == wanted).map(|done| done.took)
}

/// How long after being asked a group must have finished, going by those that have.
fn due(view: View, tempo: &Tempo) -> Option<Duration> {
    let (ledger, roster) = (view.ledger, view.ledger.roster());
    let group_took = |group| {
        view.crew(group).try_fold(Duration::ZERO, |most, host| Some(most.max(took(view, host)?)))
    };
    let finished: Vec<_> = roster.iter().filter_map(group_took).collect();
    if finished.len() == roster.len() {
        return None;
    }
    let usual = median(finished.iter().copied())
        .or_else(|| median(view.workers().filter_map(|(_, host)| took(view, host))))?;
    let scale = usual.max(tempo.step.get());
    let allowance = match finished.len() {
        0 => LEADERLESS_ALLOWANCE + scale * 10,
        few if few * 2 < roster.len() => view.patience * 2 + (scale * 3).min(ALLOWANCE_MAX),
        _ => (scale / 2).max(tempo.spread.get() * 2).min(ALLOWANCE_MAX).max(view.patience),
    };
    let warm_up = if ledger.is_loading() { FIRST_STEP_ALLOWANCE } else { Duration::ZERO };
    let logged = ledger.steps().groups(ledger.position().next());
    let absent_parts = logged.map_or(0, |logged| logged.without(roster).len());
    let parts_max = 1 + absent_parts.div_ceil(roster.len()) as u32;
    Some(if logged.is_some() { scale * parts_max } else { usual } + allowance + warm_up)
}
