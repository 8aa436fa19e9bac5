//! Which commits count, and what a commit changes.

use spareline_protocol::{Digest, GroupId, GroupSet, Step, StepRecord};

use crate::run_state::{Baseline, Change, Membership, RunState, VoteResult, WrittenSum};

/// How many step records are kept for hosts that reconnect. A host that has missed more must
/// resync.
const RECENT_STEPS_MAX: usize = 64;

impl RunState {
    /// Only the round in flight can commit. This is what makes every step commit exactly once.
    pub(super) fn may_commit(&self, vote_result: &VoteResult) -> bool {
        vote_result.generation == self.generation
            && vote_result.step == self.position.next()
            && self.phase().is_working()
            && !self.is_only_for_checks()
            && !self.contradicts(&vote_result.digests)
    }

    pub(super) fn contradicts(&self, digests: &[Digest]) -> bool {
        self.steps.digests(self.position).is_some_and(|logged| logged != digests)
    }

    /// Logs the digests of the state at `position`.
    pub(super) fn note_digests(&mut self, digests: &[Digest]) {
        self.steps.note_digests(self.position, digests);
        self.failed_update.take_if(|failed| failed.step <= self.position);
    }

    pub(super) fn apply_commit(
        &mut self,
        vote_result: VoteResult,
        next: &Membership,
        out: &mut Vec<Change>,
    ) {
        let is_loaded = self.sum_handling().is_load();
        // Hosts may have voted before they heard that the step is the last, whose sum does not trail.
        let may_trail = self.do_sums_trail() && self.sum_handling().is_stored();
        self.note_digests(&vote_result.digests);
        let VoteResult {
            generation, step, digests, loss, batch_norms, timings, written_sums, ..
        } = vote_result;
        let logged_norm = self.stored_sums.norm_squared(step).filter(|_| is_loaded);
        let norm_squared = logged_norm.unwrap_or(vote_result.norm_squared);
        let (is_new, passes) = (step > self.committed(), vote_result.passes);
        let (groups, batches) = (self.round_groups(), self.step_batches());
        let made_up = self.made_up().to_vec();
        // The last step of a stream may have fewer batches than the run has groups.
        let is_idle = |&it: &GroupId| is_new && self.parts_of(it).next().is_none();
        let idle = GroupSet::from_iter(self.participants.without(&groups).iter().filter(is_idle));
        let (contributors, on_trial) =
            (self.contributors(), std::mem::take(&mut self.reviews.on_trial));
        let (figures, is_alone) = (Baseline::of_step(batch_norms, loss), contributors.len() < 2);
        self.reviews.baseline.update(figures, self.spec.checks.outlier_factor, is_alone);
        self.reviews.opinions.clear();
        self.reviews.checks.clear();
        (self.reviews.retry, self.reviews.back_offs, self.reviews.awaits_data) = (0, 0, false);
        let oldest_checkpoint = self.catalog.oldest_step().unwrap_or_default();
        self.steps.forget_digests_before(oldest_checkpoint.min(self.stored_sums.retired()));

        let participants = self.participants.clone();
        if is_new {
            self.steps.append(step, &batches);
            self.reviews.withheld.retain(|&it, _| !batches.contains(it));
            self.steps.note_turnout(&contributors, &groups, made_up);
            for group in self.spec.group_ids().filter(|&it| !on_trial.contains(it)) {
                self.assignments.set_group_untried(group, !participants.contains(group));
            }
            out.push(Change::Committed {
                step,
                groups: contributors.clone(),
                group_count: self.spec.groups,
                batches: (batches.len() + self.steps.made_up(step).len()) as u32,
                loss,
                evaluated: vote_result.evaluated,
            });
        } else {
            out.push(Change::Replayed { step });
        }
        for pass in self.reviews.late_batches.of_long_batches(&batches) {
            self.assignments.forgive(pass.fault.host, pass.later_faults);
        }
        let is_used = |it| batches.contains(it) || groups.contains(it);
        self.reviews.late_batches.settle(|it| is_used(it) || it.0 >= self.spec.groups);
        for (group, absences) in (0..).map(GroupId).zip(&mut self.absences) {
            *absences += u64::from(!batches.contains(group));
        }
        if is_new {
            self.log_passes(vote_result.fingerprint, &passes);
        }
        if !is_loaded && step == self.committed() {
            self.reviews.last_passes = (!passes.is_empty()).then_some((step, passes));
            self.reviews.next_passes.clear();
            self.reviews.unfinished_repeats = 0;
        }
        (self.position, self.loading, self.loss, self.timings) = (step, false, loss, timings);

        if self.recent.len() == RECENT_STEPS_MAX {
            self.recent.pop_front();
        }
        let restore = self.restore;
        let main_group = self.first_owner(&contributors.without(&idle), next);
        if is_new {
            self.debt = main_group.map(|owner| self.new_debt(step, owner));
        }
        let record = StepRecord {
            main_group,
            size: self.size_of(step),
            restore,
            step,
            generation,
            participants,
            groups,
            digests,
            norm_squared,
            is_loaded,
        };
        if !is_loaded && step == self.committed() {
            self.stored_sums.on_computed(&record, may_trail);
        }
        self.recent.push_back(record);
        self.list_sums(written_sums);
        self.stored_sums.retire(self.fallback_replay_start(), self.replay_start(), step);

        let proven: Vec<_> = self.reviews.deferred.extract_if(.., |it| it.step < step).collect();
        self.skip_parts(&Vec::from_iter(proven.iter().map(|it| (it.check.of, it.reason))), out);
    }

    pub(super) fn list_sums(&mut self, sums: Vec<WrittenSum>) {
        for sum in sums {
            let record = self.recent_record(sum.step, sum.generation).cloned();
            self.stored_sums.list(sum, record.as_ref());
        }
    }

    pub(in crate::run_state) fn note_checked_steps(&mut self) {
        let at_work = self.assignments.hosts().filter(|(_, it)| it.slot().is_some());
        let first_unchecked = at_work.filter_map(|(_, it)| it.trust.unchecked_since).min();
        let takes_samples = self.spec.checks.sample_share > 0.0 && self.spec.groups > 1;
        let through = first_unchecked.map_or(Step(0), Step::previous);
        self.catalog.set_checked_through(takes_samples.then_some(through));
    }
}
