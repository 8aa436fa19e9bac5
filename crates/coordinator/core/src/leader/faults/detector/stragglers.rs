//! Groups that meet every deadline, but slow each step by more than they contribute to it.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{GlobalBatch, GroupId, GroupSet, Slot, Timeouts};

use super::{Severity, Suspicion};
use crate::{
    leader::{
        View,
        hosts::{
            timing::{TimingStats, median},
            votes::Votes,
        },
    },
    run_state::{Cause, Evidence, RunState},
};

/// A straggler is slow in this many steps in a row.
const SLOW_STEPS_MIN: u32 = 5;

#[derive(Debug, Default)]
pub struct Stragglers {
    /// The groups that were slow in the latest step.
    streaks: BTreeMap<GroupId, Streak>,
    /// For each group of that step, how long the step would have been if no other were slower.
    step_times: BTreeMap<GroupId, Duration>,
    /// How long each group of that step took for its gradient.
    passes: BTreeMap<GroupId, Duration>,
    /// How many whole batches the groups of each step must get through, if that is fixed.
    whole_batches: Option<u32>,
}

#[derive(Debug)]
struct Streak {
    /// The streak ends when the group is evicted, or any of its hosts is replaced.
    group_version: u64,
    steps: u32,
    /// How much longer than a pass a step was before the streak. The group may lengthen that too.
    rest: Duration,
    slowest: Slot,
    evidence: Evidence,
}

impl Stragglers {
    /// Records the times in a round's complete votes, here and in `timing`.
    pub fn record(&mut self, run_state: &RunState, votes: &Votes, timing: &mut TimingStats) {
        // A replay distributes work unevenly, so its times are not comparable.
        if run_state.position() < run_state.committed() {
            return;
        }
        let passes = |group| run_state.parts_of(group).count() as u32;
        // A group without a batch shows no pace.
        let per_pass = |group| {
            let (slot, took) = votes.slowest(group)?;
            Some((slot, took.checked_div(passes(group))?))
        };
        let groups: Vec<_> = run_state.contributors().iter().filter_map(per_pass).collect();
        let times = groups.iter().map(|&(_, took)| took);
        let peers_took = median(times.clone()).unwrap_or_default();
        let longest = times.max().unwrap_or_default();
        timing.slowest.push(longest);
        timing.spread.push(longest - peers_took);

        let usual_rest = timing.step.get().saturating_sub(timing.spread.get() + peers_took);
        // Machines keep their pace from one step to the next, so what changes is the batches' length.
        let change =
            |&(slot, took): &(Slot, Duration)| Some(self.passes.get(&slot.group)?.abs_diff(took));
        let unevenness = median(groups.iter().filter_map(change)).unwrap_or_default() * 2;
        let least = Timeouts::STRAGGLER_MIN.max(unevenness);
        let usual = peers_took + run_state.unevenness(peers_took);
        // Leaving out one of n groups pays once it stretches the step by more than 1/(n-1).
        let others = (groups.len() as u32).saturating_sub(1).max(1);
        let limit = |step: Duration| usual + (step / others).max(peers_took / 4).max(least);
        // All wait for a stand-in however fast its link is, and a group without a batch waits for all.
        let are_all_busy = run_state.contributors().iter().all(|it| passes(it) > 0);
        let ranks = run_state.spec().ranks().filter(|_| are_all_busy);
        let senders = ranks.filter_map(|it| votes.laggard(it));
        let senders: Vec<_> = senders.filter(|it| passes(it.0.group) == 1).collect();
        let earlier = std::mem::take(self).streaks;
        let step = peers_took + earlier.values().map(|it| it.rest).fold(usual_rest, Ord::min);
        let is_constant = run_state.spec().global_batch == GlobalBatch::Constant;
        self.whole_batches = is_constant.then(|| run_state.dealt_groups());
        for (slot, computed) in groups {
            self.passes.insert(slot.group, computed);
            let group_version = run_state.assignments().group_version(slot.group);
            let streak = earlier.get(&slot.group).filter(|it| it.group_version == group_version);
            let rest = streak.map_or(usual_rest, |it| it.rest);
            let limit = limit(peers_took + rest.min(usual_rest));
            // A slow link delays the step as a slow processor does, but only receivers can see it.
            let sent = senders.iter().filter(|(sender, _)| sender.group == slot.group);
            let sent = sent.map(|&(sender, lag)| (sender, peers_took + lag));
            let last_sent = sent.max_by_key(|&(_, took)| took).unwrap_or((slot, computed));
            // Where ranks wait for each other, the slowest rank makes them all send late.
            let slowest = if computed > limit { slot } else { last_sent.0 };
            let took = computed.max(last_sent.1);
            self.step_times.insert(slot.group, step + took.saturating_sub(peers_took));
            let steps = 1 + streak.map_or(0, |streak| streak.steps);
            if took > limit {
                let evidence = Evidence::Straggler { steps, took, limit, peers_took };
                // The first steps of a run show no usual time to hold on to.
                let rest = timing.step.largest().map_or(Duration::MAX, |_| rest);
                self.streaks
                    .insert(slot.group, Streak { group_version, steps, rest, slowest, evidence });
            }
        }
    }

    /// Follows an eviction. Once every straggler has gone, the steps that they have slowed down must
    /// not widen the deadlines for the next fault.
    pub fn forget_slow_steps(&mut self, run_state: &RunState, timing: &mut TimingStats) {
        let version = |it: &Streak| run_state.assignments().group_version(it.slowest.group);
        if self.streaks.values().all(|it| it.group_version != version(it))
            && let Some(longest) =
                std::mem::take(&mut self.streaks).values().max_by_key(|it| it.steps)
            && let Evidence::Straggler { steps, peers_took, .. } = longest.evidence
        {
            timing.step.forget(steps as usize, peers_took);
            timing.slowest.forget(steps as usize, peers_took);
            timing.spread.forget(steps as usize, Duration::ZERO);
        }
    }

    /// Those of `suspects`, at most `most`, without which the run commits batches fastest. Leaving
    /// a slow group out gains nothing while another as slow stays.
    pub fn worth_leaving_out(&self, suspects: &GroupSet, most: usize) -> GroupSet {
        let mut groups = Vec::from_iter(self.step_times.iter().map(|(&it, &time)| (time, it)));
        groups.sort_unstable_by(|a, b| b.cmp(a));
        let eligible =
            groups.iter().take(most).take_while(|(_, it)| suspects.contains(*it)).count();
        let time_per_batch = |&out: &usize| {
            let left = (groups.len() - out) as u32;
            let batches = self.whole_batches.unwrap_or(left);
            groups[out].0 * batches.div_ceil(left) / batches
        };
        let best = (0..groups.len()).take(eligible + 1).min_by_key(time_per_batch);
        groups.iter().take(best.unwrap_or(0)).map(|&(_, group)| group).collect()
    }

    pub fn suspicions(&self, view: View) -> Vec<Suspicion> {
        let assignments = view.run_state.assignments();
        let is_current =
            |it: &&Streak| it.group_version == assignments.group_version(it.slowest.group);
        // Where batches can be long, some group has five such in a row now and then.
        let least = SLOW_STEPS_MIN << u32::from(view.timing().long_batch().is_some());
        let streaks = self.streaks.values().filter(is_current).filter(|it| it.steps >= least);
        let suspect = |streak: &Streak| {
            let host =
                assignments.holder(streak.slowest).filter(|&host| view.participates(host))?;
            Some(Suspicion::new(Severity::Slow, host, Cause::Slow, streak.evidence))
        };
        streaks.filter_map(suspect).collect()
    }
}
