//! Checks gradients and states before the run relies on them.
//!
//! - `review` has doubtful and sampled batches computed again, and tells bad machines from bad data.
//! - `fatal_batches` finds the batches that end every host that computes them.
//! - `withholding` keeps those from the last groups that have the state.
//! - `streams` names the streams that cannot be read on.
//! - `replays` compares a replay with the log.
//! - `states` acts on a vote on the hosts' states, and `last_vote` holds one where no step follows.

mod fatal_batches;
pub(super) mod last_vote;
pub(super) mod replays;
pub(super) mod review;
pub(super) mod states;
mod streams;
pub(super) mod withholding;

use std::time::Duration;

use spareline_protocol::{
    Check, Digest, GroupSet, Now, RestoreId, ScriptError, Step, SumHandling, Timeouts,
};

use self::last_vote::Awaited;
use self::{
    fatal_batches::FatalBatches,
    review::{Need, SAMPLE_COST_MAX, StepResults},
    streams::StuckStreams,
    withholding::Withholding,
};
use super::{
    View,
    context::Context,
    faults::{detector::Suspicion, response::reconfigure},
    hosts::votes::DigestCheck,
    notify,
};
use crate::checkpointing::StopDeadline;
use crate::run_state::{Change, Entry, Membership, Review, RunState};

/// A sampled step repeats the pass and the exchange, and other groups' batches are slower to load.
const SAMPLE_COST_GUESS: f64 = 1.5;
/// To seek in another group's stream may take much longer than a pass.
const SAMPLE_COST_OF_STREAM_MAX: f64 = 200.0;

pub(super) struct Verification {
    fatal_batches: FatalBatches,
    streams: StuckStreams,
    withholding: Withholding,
    /// How many steps' time the last sampled step cost beyond its own.
    sample_cost: f64,
    /// The same before any bound.
    measured_cost: f64,
    /// The state that `last_vote` was last asked about, and since when.
    last_vote_began: Option<((RestoreId, Step), Now)>,
}

/// What a step asks on its way to the commit.
impl Verification {
    /// What the round needs once all of its passes are over.
    pub fn review(&mut self, view: View, results: &StepResults) -> Need {
        match review::review(view, results) {
            Need::Entry(entry) => match Box::new(self.fatal_batches.after_trials(view, *entry)) {
                entry if only_ends_trials(view, &entry) => Need::CommitOr(entry),
                entry => Need::Entry(entry),
            },
            need => need,
        }
    }

    /// What a round that all hosts agree on still needs. Its step `began` then, if that is known.
    pub fn last_check(
        &self,
        view: View,
        results: &StepResults,
        digests: &[Digest],
        began: Option<Now>,
    ) -> Option<Entry> {
        let has_time = began.is_none() || view.budget().is_on_time();
        review::compare_next_passes(view, results, digests)
            .or_else(|| review::skip_spike(view, results))
            .or_else(|| review::compare_with_log(view))
            .or_else(|| review::sample(view, results, self.sample_cost, has_time))
    }

    /// A round that is to be sampled commits nothing, so its sum need not be on a disk. But the next sum
    /// would queue behind it. Unless that may trail its commit, the sample therefore begins only once its
    /// pass covers the rest of the wait. One that is not owed must leave time even for a disk that hangs.
    pub fn sample_beside_sync(&self, cx: &Context, results: &StepResults) -> Option<Entry> {
        let (view, run_state) = (cx.view(), cx.run_state);
        let is_only_for_disk = !run_state.is_finish_due()
            && view.votes().stop_asked_in().is_none()
            && run_state.transfer().is_none_or(|it| !it.is_due);
        let pass = view.longest_pass();
        let would_queue = run_state.sum_handling() != SumHandling::StoreBehind
            && cx.storage.sums.writes.awaits_disks(view, view.now + pass);
        if !is_only_for_disk || would_queue {
            return None;
        }
        let DigestCheck::Agreed(_) = view.votes().check_digests(run_state)? else { return None };
        let sync = view.timeouts().sum_write + Timeouts::FIRST_COPY_WAIT;
        let has_time = view.budget().affords(pass + view.timing().usual_exchange(pass) + sync);
        review::sample(view, results, self.sample_cost, has_time)
            .filter(|it| matches!(it, Entry::Review { review: Review::Sample { .. }, .. }))
    }

    /// Records how long the step that is about to commit has taken, and how long steps usually do.
    pub fn note_step(&mut self, run_state: &RunState, took: Duration, usual: Duration) {
        if run_state.reviews().sampled_at == run_state.position().next() && !usual.is_zero() {
            let cost = took.div_duration_f64(usual) - 1.0;
            // A fault makes one sample slow, and a stream that is slow to seek in makes each one so.
            let before = std::mem::replace(&mut self.measured_cost, cost);
            let of_stream = before.clamp(SAMPLE_COST_MAX, SAMPLE_COST_OF_STREAM_MAX);
            let max = if run_state.reads_a_stream() { of_stream } else { SAMPLE_COST_MAX };
            self.sample_cost = cost.clamp(1.0, max);
        }
    }

    /// The checks that the groups which return at this commit must pass in the next step.
    pub fn trials(&self, view: View, results: &StepResults, next: &Membership) -> Vec<Check> {
        review::trials(view, results, next, &self.doubted(view.run_state))
    }

    /// The groups whose own batches may be at fault, so that only another shows what their hosts can do.
    fn doubted(&self, run_state: &RunState) -> GroupSet {
        let mut groups = self.fatal_batches.groups(run_state);
        groups.extend(run_state.late_batches().groups().iter());
        groups
    }
}

impl Verification {
    pub fn new(run_state: &RunState) -> Self {
        Self {
            fatal_batches: FatalBatches::new(run_state),
            streams: StuckStreams::default(),
            withholding: Withholding::default(),
            sample_cost: SAMPLE_COST_GUESS,
            measured_cost: SAMPLE_COST_GUESS,
            last_vote_began: None,
        }
    }

    /// Halts a run that a batch keeps ending, and that may not skip it.
    pub fn halt(&mut self, view: View) -> Option<Entry> {
        self.fatal_batches
            .halt(view.now, view.run_state)
            .or_else(|| replays::check_unvoted_states(view))
    }

    /// The checks and skips that need not wait for the end of the round.
    pub fn propose(&mut self, view: View) -> Option<Entry> {
        self.fatal_batches.note_controls(view);
        review::check_early(view)
            .or_else(|| review::skip_fatal(view, self.fatal_batches.proven(view.run_state)))
            .or_else(|| {
                self.fatal_batches
                    .withhold(view.run_state)
                    .inspect(|_| self.withholding.stop_waiting())
            })
            .or_else(|| self.fatal_batches.ask_for_controls(view))
            .or_else(|| withholding::release(view))
    }

    /// Whether a paused run may go on with these groups.
    pub fn allows(&self, view: View, groups: &GroupSet) -> bool {
        self.withholding.allows(view, groups)
    }

    /// Moves hosts between groups, so that a batch which has ended some is tried on other machines.
    pub fn trade_hosts(&mut self, view: View) -> Option<Entry> {
        Some(reconfigure(view.run_state, self.fatal_batches.trade(view)?))
    }

    /// The hosts that spares should get ready to replace, so that other machines try their batches.
    pub fn wants_spares(&self, view: View) -> impl Iterator<Item = Suspicion> {
        review::wants_spares(view).chain(self.fatal_batches.wants_spares(view.run_state))
    }

    pub fn trials_after_pause(&self, view: View, participants: &GroupSet) -> Vec<Check> {
        review::trials_after_pause(view, participants, &self.fatal_batches.groups(view.run_state))
    }

    /// The outcome of the vote on the hosts' present state, once it has one.
    pub fn last_vote(&mut self, cx: &mut Context) -> Option<DigestCheck> {
        let Context { now, run_state, .. } = *cx;
        // The hosts' state is known to be wrong, and a restore is due.
        if run_state.must_retry_replay() {
            return None;
        }
        // A report from before its host heard of a tie could otherwise win the next vote alone.
        if run_state.steps().digests(run_state.position()).is_none() {
            let hosts = run_state.assignments().hosts();
            hosts.for_each(|(host, _)| notify::discard_if_outvoted(cx, host));
        }
        let state = (run_state.restore(), run_state.position());
        self.last_vote_began.take_if(|(other, _)| *other != state);
        let (_, since) = *self.last_vote_began.get_or_insert((state, now));
        let view = cx.view();
        let is_overdue = now > since + view.heartbeat_timeout + view.timing().step.get();
        last_vote::tally(view, if is_overdue { Awaited::Participants } else { Awaited::All })
    }

    /// The last vote among the hosts that have the state already, once the deadline ends the wait for
    /// the others. It counts only if they agree, since the others might break a tie.
    pub fn early_vote(&self, view: View, deadline: StopDeadline) -> Option<DigestCheck> {
        let (_, since) = self.last_vote_began.filter(|_| !view.run_state.must_retry_replay())?;
        let vote =
            deadline.ends_wait(view.now, since).then(|| last_vote::tally(view, Awaited::Nobody));
        vote.flatten().filter(|it| matches!(it, DigestCheck::Agreed(_)))
    }

    /// The entry that is about to be proposed has this membership.
    pub fn before_eviction(&mut self, view: View, next: &mut Membership) {
        self.fatal_batches.note_faults(view, &next.faults);
        self.streams.note_faults(view, &next.faults);
        self.withholding.spare_last_group(view, &self.fatal_batches, next);
    }

    pub fn note_hangs(&mut self, view: View) {
        self.fatal_batches.note_hangs(view);
    }

    pub fn note_error(&mut self, run_state: &RunState, error: &ScriptError) {
        self.fatal_batches.note(run_state, error);
        self.streams.note(run_state, error);
        self.withholding.note(run_state, error);
    }

    /// Names one of the streams that cannot be read on.
    pub fn stuck_stream(&self, run_state: &RunState) -> Option<String> {
        self.streams.warnings(run_state).next()
    }

    pub fn on_applied(&mut self, run_state: &RunState, changes: &[Change]) {
        self.fatal_batches.on_applied(run_state, changes);
    }
}

/// Whether this entry says nothing but which trials have passed. It would cost a second exchange, and
/// the commit can say that too.
fn only_ends_trials(view: View, entry: &Entry) -> bool {
    let Entry::Review { review: Review::Close { confirmed, inconclusive }, membership, .. } = entry
    else {
        return false;
    };
    let run_state = view.run_state;
    !run_state.is_only_for_checks()
        && confirmed.len() + inconclusive.len() == 0
        && run_state.contributors().len() >= run_state.spec().min_groups as usize
        && membership.participants == *run_state.participants()
        && membership.faults.len() + membership.moves.len() == 0
        && !review::has_overflowed(view)
}
