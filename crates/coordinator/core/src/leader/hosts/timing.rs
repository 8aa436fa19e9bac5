//! Timing statistics: how long steps take here, and how far apart healthy heartbeats are.
//!
//! The detector derives its deadlines from these measurements, within the run's [`Timeouts`].

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{GroupId, GroupSet, Now, RunSpec, Timeouts};

pub(crate) use super::medians::{MovingMedian, median};
use super::{
    change_times::ChangeTimes, hang_count::Hangs, medians::SAMPLES_TO_RELY_ON, silences::Silences,
    votes::Votes,
};
use crate::run_state::{RunState, Timings};

/// The short timeouts apply only once some leader has seen this many rounds of heartbeats.
const HEARTBEATS_TO_LEARN: u32 = 30;
/// Keeps the leader's own heartbeats to a small fraction of a core when it has many connections.
const HEARTBEAT_GAP_PER_LINK: Duration = Duration::from_micros(75);
/// The least that a wrong eviction costs hosts that must connect anew and check the group that returns.
const EVICTION_COST: Duration = Duration::from_millis(350);
/// The leader hears of a working script's progress at least this often.
const SIGN_OF_LIFE_GAP: Duration = Duration::from_secs(1);
const LONG_BATCH_MEMORY_STEPS: u32 = 1_000;

#[derive(Debug, Default)]
pub(crate) struct TimingStats {
    /// The time from one commit to the next.
    pub step: MovingMedian,
    /// The same for the steps that took one round, and so had no check and no redo.
    pub undisturbed_step: MovingMedian,
    /// How long the exchange went on after the last pass, in the steps of several groups.
    pub exchanges: MovingMedian,
    /// The same for the step in flight, so far.
    exchange: Duration,
    /// How long the last step waited for a standby to fetch a sum.
    held_back: Duration,
    /// How long the commit of the step in flight has been put off for a returning group.
    pub paced: Duration,
    /// The previous leader's usual step.
    inherited_step: Duration,
    /// The longest time without progress in the exchange of each round that committed.
    pub standstills: MovingMedian,
    /// The same for the round in flight, so far.
    standstill: Duration,
    /// How long the slowest group takes for its gradient.
    pub slowest: MovingMedian,
    /// How much longer the slowest group takes than the median group.
    pub spread: MovingMedian,
    /// How long the median disk takes to sync its part of a sum.
    pub syncs: MovingMedian,
    /// The time from the end of a process that starts over until its successor joins.
    pub restarts: MovingMedian,
    /// A host that sends no heartbeat for this long counts as silent.
    pub heartbeat_timeout: Duration,
    /// The shorter heartbeat timeout for a participant once its gradient is due.
    pub blocking_timeout: Duration,
    /// The least that the noise allows that timeout to be, where a wrong eviction costs little.
    pub least_blocking_timeout: Duration,
    /// How long a host that has a slot may be silent, if that is longer than those timeouts.
    pub patience: Duration,
    pub silences: Silences,
    /// When the step in flight was announced, or when a paused run resumed it.
    pub step_began_at: Now,
    /// When the current round of that step began.
    pub round_began_at: Now,
    /// When the latest commit was proposed.
    pub commit_proposed_at: Now,
    /// For operators: how long that step has waited for evaluations in all its rounds, and until when that is counted.
    evaluated: (Duration, Now),
    /// How old the round was when this leader took office. An evaluation that still goes on has taken that time.
    pub unwatched: Duration,
    /// How old the step was then.
    pub before_office: Duration,
    /// When some rank was last seen to have no live copy of its state, or one whose update is put off.
    pub lacked_copy_at: Now,
    /// How often the step in flight was started again with the same groups, other than by a review.
    pub redos: u32,
    /// For how long from that step's beginning the script's own code has made progress, in its first round.
    pub evaluation: Duration,
    /// The earliest time from which a main group can be said to hang in the work after its step.
    pub follow_up_timed_from: Now,
    /// How often groups were admitted in the middle of that step.
    pub admissions: u32,
    /// The groups that had the most work in the step whose commit was last proposed, and by how much that may differ.
    pub busiest: (GroupSet, Duration),
    /// How long each group took over its own batch of that step, noted before the first check.
    pub own_passes: BTreeMap<GroupId, Duration>,
    pub hangs: Hangs,
    pub changes: ChangeTimes,
    /// The most by which a batch has lately been longer than the others, and for how many more steps
    /// that counts.
    long_batch: (Duration, u32),
    grace: Duration,
    heartbeat_interval: Duration,
    began: Now,
    /// By group, the longest gap between heartbeats in this window and in the previous one.
    gaps: Vec<[Duration; 2]>,
    window_began: Now,
    /// [`Timings::heartbeat_gaps`] of the previous leader, which count during the first window.
    inherited_gaps: Option<(Duration, Duration)>,
    /// The same, as the timeouts were last derived from them.
    known_gaps: Option<(Duration, Duration)>,
}

impl TimingStats {
    pub fn new(now: Now, spec: &RunSpec, inherited: Timings) -> Self {
        let (heartbeat_interval, gaps) =
            (spec.heartbeat(), vec![Default::default(); spec.groups as usize]);
        let mut stats =
            Self { heartbeat_interval, gaps, began: now, window_began: now, ..Self::default() };
        stats.begin_step(now);
        if !inherited.step.is_zero() {
            stats.step.push(inherited.step);
            stats.undisturbed_step.push(inherited.step);
        }
        if let Some((usual, largest)) = inherited.spread {
            stats.slowest.push(inherited.slowest);
            (1..SAMPLES_TO_RELY_ON).for_each(|_| stats.spread.push(usual));
            stats.spread.push(largest);
        }
        (stats.inherited_gaps, stats.inherited_step) = (inherited.heartbeat_gaps, inherited.step);
        stats.update(now, &spec.timeouts, 0);
        stats
    }

    /// What a commit records for the next leader.
    pub fn summary(&self) -> Timings {
        Timings {
            step: self.step.get(),
            slowest: self.slowest.get(),
            spread: self.spread.largest().map(|largest| (self.spread.get(), largest)),
            heartbeat_gaps: self.known_gaps,
        }
    }

    /// The run now has this many groups.
    pub(crate) fn resize(&mut self, groups: u32) {
        self.gaps.resize(groups as usize, Default::default());
    }

    pub fn begin_step(&mut self, now: Now) {
        (self.step_began_at, self.round_began_at, self.redos, self.admissions) = (now, now, 0, 0);
        (self.standstill, self.exchange) = (Duration::ZERO, Duration::ZERO);
        (self.evaluation, self.unwatched) = (Duration::ZERO, Duration::ZERO);
        self.own_passes.clear();
        (self.paced, self.before_office) = (Duration::ZERO, Duration::ZERO);
        self.evaluated = (Duration::ZERO, now);
    }

    pub fn evaluated(&self) -> Duration {
        self.evaluated.0
    }

    /// Records progress of the script's own code. In a later round, that makes up for a failure.
    pub fn note_evaluation(&mut self, now: Now, progressed_at: Now) {
        self.follow_up_timed_from = self.follow_up_timed_from.max(progressed_at);
        if self.round_began_at == self.step_began_at {
            self.evaluation = self.evaluation.max(progressed_at.saturating_sub(self.step_began_at));
            if progressed_at > self.step_began_at {
                self.evaluated.0 += std::mem::take(&mut self.unwatched);
            }
        }
        let from = self.evaluated.1.max(self.round_began_at);
        let until = (progressed_at + SIGN_OF_LIFE_GAP).min(now).max(from);
        self.evaluated = (self.evaluated.0 + (until - from), until);
    }

    /// Records that the exchange has gone on for this long after the last pass.
    pub fn note_exchange(&mut self, time: Duration) {
        self.exchange = time.max(self.exchange);
    }

    /// How long an exchange usually goes on after a pass of this length. Until this leader has seen
    /// one, it may be all the rest of a step.
    pub fn usual_exchange(&self, pass: Duration) -> Duration {
        self.held_back.max(match self.exchanges.is_empty() {
            true => self.inherited_step.saturating_sub(pass),
            false => self.exchanges.get(),
        })
    }

    /// Records that no participant's exchange has made progress for this long.
    pub fn note_standstill(&mut self, time: Duration) {
        self.standstill = time.max(self.standstill);
    }

    /// Records the exchange of the step that is about to commit. A lone group has none.
    pub fn end_exchange(&mut self, participants: &GroupSet) {
        if participants.len() > 1 {
            self.standstills.push(self.standstill);
            self.exchanges.push(self.exchange);
        }
        self.held_back = if participants.len() > 1 { self.paced } else { self.exchange };
    }

    /// Records the step that is about to commit. The first after a pause has no known length.
    pub fn end_step(&mut self, took: Option<Duration>, has_transfer: bool) {
        self.long_batch.1 = self.long_batch.1.saturating_sub(1);
        let excess = took.unwrap_or_default().saturating_sub(self.step.get());
        self.changes.note_step(excess, has_transfer || !self.paced.is_zero());
        let Some(took) = took.map(|it| it.saturating_sub(self.paced)) else { return };
        self.step.push(took);
        if self.round_began_at == self.step_began_at {
            self.undisturbed_step.push(took);
        }
    }

    /// Records how long the groups have taken for a pass, by a round's complete votes.
    pub fn note_passes(&mut self, run_state: &RunState, votes: &Votes) {
        // A replay distributes work unevenly, so its times are not comparable.
        if run_state.position() < run_state.committed() {
            return;
        }
        // A group without a batch shows no pace.
        let per_pass =
            |group| votes.slowest(group)?.1.checked_div(run_state.parts_of(group).count() as u32);
        let times = Vec::from_iter(run_state.contributors().iter().filter_map(per_pass));
        let longest = times.iter().max().copied().unwrap_or_default();
        self.slowest.push(longest);
        let usual = median(times).unwrap_or_default();
        self.spread.push(longest - usual);
        let parts = |group| run_state.parts_of(group).count();
        let most = run_state.contributors().iter().map(parts).max();
        let busiest =
            run_state.contributors().iter().filter(|&it| Some(parts(it)) == most).collect();
        self.busiest = (busiest, run_state.unevenness(usual));
    }

    /// Drops the latest steps from the measurements. Without their delay they would have taken `pace`.
    pub fn forget_slow_steps(&mut self, steps: usize, pace: Duration) {
        let pass = self.slowest.get().saturating_sub(self.spread.get());
        self.step.forget(steps, pace);
        self.undisturbed_step.forget(steps, pace);
        self.slowest.forget(steps, pass.min(pace));
        self.spread.forget(steps, Duration::ZERO);
    }

    /// Records a pass that has taken this much longer than the others, through no fault of its host.
    pub fn note_long_batch(&mut self, extra: Duration) {
        let known = self.long_batch().unwrap_or_default();
        if extra * 2 > known {
            self.long_batch = (extra.max(known), LONG_BATCH_MEMORY_STEPS);
        }
    }

    pub fn long_batch(&self) -> Option<Duration> {
        (self.long_batch.1 > 0).then_some(self.long_batch.0)
    }

    /// Records another round of the same step, whose participants were `before` and are `after`.
    pub fn begin_round(&mut self, now: Now, before: &GroupSet, after: &GroupSet, is_review: bool) {
        self.round_began_at = now;
        // The round of a check may exchange nothing, and the step then commits the earlier sum.
        // The check may also have cut that exchange short, so the step counts as no less than usual.
        self.standstill = match is_review {
            true => self.standstill.max(self.standstills.smallest()),
            false => Duration::ZERO,
        };
        if !after.is_empty() {
            self.hangs.note_work(now);
        }
        if before.is_empty() {
            self.step_began_at = now;
        } else {
            self.redos += u32::from(before == after && !is_review);
            self.admissions += u32::from(!after.without(before).is_empty());
        }
    }

    /// The shortest margin for a late host of this group. Whatever has recently delayed heartbeats,
    /// in this group or in two others, may delay a trainer too.
    pub fn grace(&self, group: GroupId) -> Duration {
        let [recent, earlier] = self.gaps[group.index()];
        self.grace.max(self.noise(recent.max(earlier)))
    }

    /// The delay to expect on a cluster whose heartbeats have been this far apart.
    fn noise(&self, gap: Duration) -> Duration {
        gap.saturating_sub(self.heartbeat_interval) * 4
    }

    /// The time between the leader's own heartbeats, when it has this many connections.
    pub fn heartbeat_gap(&self, link_count: usize) -> Duration {
        self.heartbeat_interval.max(HEARTBEAT_GAP_PER_LINK * link_count as u32)
    }

    /// Records the time between two heartbeats of a host. A very long gap was an outage, and
    /// says nothing about the usual noise.
    pub fn record_gap(&mut self, group: GroupId, gap: Duration) {
        if gap < self.heartbeat_timeout * 2 {
            let longest = &mut self.gaps[group.index()][0];
            *longest = gap.max(*longest);
        }
    }

    /// Derives the timeouts from the recent gaps. The worst group is ignored, so that one failing
    /// group does not slow the detection of the next fault.
    pub fn update(&mut self, now: Now, timeouts: &Timeouts, link_count: usize) {
        if now > self.window_began + Timeouts::NOISE_WINDOW {
            (self.window_began, self.inherited_gaps) = (now, None);
            self.gaps.iter_mut().for_each(|gaps| *gaps = [Duration::ZERO, gaps[0]]);
        }
        let mut gaps: Vec<_> = self.gaps.iter().map(|gaps| gaps[0].max(gaps[1])).collect();
        gaps.sort_unstable();
        let (usual, second_worst) = self.inherited_gaps.unwrap_or_default();
        let usual = usual.max(gaps[(gaps.len() - 1) / 2]);
        let second_worst = second_worst.max(gaps[gaps.len().saturating_sub(2)]);
        let (noise, interval) = (self.noise(second_worst), self.heartbeat_interval);
        let heartbeat = (usual * 5 / 2).max(self.heartbeat_gap(link_count) * 4);
        let heartbeat = heartbeat.max(timeouts.heartbeat_min).min(timeouts.heartbeat_max);
        let least = (interval + noise).max(interval * 2).max(timeouts.blocking_min);
        let blocking = least.max(interval * 3).max(EVICTION_COST);
        let has_learnt =
            self.inherited_gaps.is_some() || now >= self.began + interval * HEARTBEATS_TO_LEARN;
        self.known_gaps = has_learnt.then_some((usual, second_worst));
        self.heartbeat_timeout = heartbeat;
        self.blocking_timeout = if has_learnt { blocking.min(heartbeat) } else { heartbeat };
        self.least_blocking_timeout = if has_learnt { least.min(heartbeat) } else { heartbeat };
        self.grace = if has_learnt { noise } else { heartbeat };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_leader_goes_on_with_the_measurements_of_the_last_and_then_replaces_them() {
        let (spec, ms) = (RunSpec { groups: 4, ..RunSpec::default() }, Duration::from_millis);
        let inherit = |heartbeat_gaps| {
            let spread = Some((ms(5), ms(40)));
            let timings = Timings { step: ms(1100), slowest: ms(1000), spread, heartbeat_gaps };
            let stats = TimingStats::new(Now::ZERO, &spec, timings);
            assert_eq!(stats.summary(), timings);
            stats
        };
        assert_eq!(inherit(None).blocking_timeout, ms(700));
        assert_eq!(inherit(Some((ms(100), ms(110)))).blocking_timeout, ms(350));
        let mut noisy = inherit(Some((ms(600), ms(600))));
        assert_eq!(noisy.blocking_timeout, ms(1500));
        noisy.update(Now::from_secs(16), &spec.timeouts, 0);
        assert_eq!(noisy.blocking_timeout, ms(350));
    }

    /// A host whose first exchange after a check failed would otherwise be blamed without a redo.
    #[test]
    fn the_rounds_of_a_review_are_no_redos() {
        let mut stats = TimingStats::new(Now::ZERO, &RunSpec::default(), Timings::default());
        let groups = GroupSet::from_iter([GroupId(0)]);
        for is_review in [true, true, false] {
            stats.begin_round(Now::ZERO, &groups, &groups, is_review);
        }
        assert_eq!(stats.redos, 1);
    }

    #[test]
    fn noise_in_several_groups_raises_the_timeouts_but_one_failing_group_does_not() {
        // The gaps of four groups; then the blocking timeout, the heartbeat timeout, and the grace
        // of g0 and g1.
        for (gaps_ms, expected_ms) in [
            ([600, 600, 100, 600], [1500, 1500, 2000, 2000]),
            ([100, 200, 100, 220], [500, 700, 400, 400]),
            ([100, 1300, 100, 100], [350, 700, 0, 4800]),
            ([100, 200, 100, 100], [350, 700, 0, 400]),
        ] {
            let spec = RunSpec { groups: 4, ..RunSpec::default() };
            let mut it = TimingStats::new(Now::ZERO, &spec, Timings::default());
            for (group, gap) in spec.group_ids().zip(gaps_ms) {
                it.record_gap(group, Duration::from_millis(gap));
            }
            it.update(Now::from_secs(3), &spec.timeouts, 0);
            let found = [
                it.blocking_timeout,
                it.heartbeat_timeout,
                it.grace(GroupId(0)),
                it.grace(GroupId(1)),
            ];
            assert_eq!(found.map(|it| it.as_millis()), expected_ms);
        }
    }
}
