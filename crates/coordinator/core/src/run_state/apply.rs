//! How each entry changes the run state.

use spareline_protocol::{
    Check, Digest, Divergence, Ending, FinalState, GroupId, GroupSet, HostId, Identity, LogId,
    Slot, Step, StepRecord,
};

use super::{
    Baseline, CatalogChange, CatalogEntry, Change, Entry, Evidence, Fault, FaultRecord, Membership,
    PlacedShard, Review, Role, RunState, SkipReason, SkippedBatch, VoteResult, WrittenSum,
};
use crate::placement::Move;

/// How many step records are kept for hosts that reconnect. A host that has missed more must
/// resync.
const RECENT_STEPS_MAX: usize = 64;
const FAULTS_KEPT_MAX: usize = 256;

impl RunState {
    /// Applies the next entry of the log, and returns its consequences. An entry that an earlier
    /// one has made stale, such as a commit for an old generation, changes nothing.
    pub fn apply(&mut self, log_id: LogId, entry: Entry) -> Vec<Change> {
        assert!(log_id.index > self.log_id.index, "entries are applied once, in order");
        self.log_id = log_id;
        match entry {
            Entry::Commit { vote_result, membership }
                if vote_result.later_steps > 0 && self.may_commit(&vote_result) =>
            {
                let commits = self.commit_for_each_step(vote_result, membership);
                commits.into_iter().flat_map(|it| self.apply_one(it)).collect()
            }
            entry => self.apply_one(entry),
        }
    }

    fn apply_one(&mut self, entry: Entry) -> Vec<Change> {
        let (was_idle, connected_in) = (self.is_idle(), self.connected_in);
        let mut changes = self.changes_of(entry);
        self.follow_for_rollbacks(&changes);
        self.update_catch_up();
        self.pause_for_withheld(&mut changes);
        self.annals.follow(&changes, &self.steps, &self.faults);
        self.update_deal();
        if self.connected_in != connected_in {
            self.update_zones();
        }
        self.note_lost_owner();
        if self.is_idle() != was_idle {
            // It follows its cause, and explains what comes after that.
            let is_cause = |it: &_| matches!(it, Change::Committed { .. } | Change::Ended(_));
            let place = changes.iter().rposition(is_cause).map_or(0, |it| it + 1);
            changes.insert(place, Change::Idle(!was_idle));
        }
        changes
    }

    fn is_idle(&self) -> bool {
        self.is_held() || self.ending.is_some()
    }

    pub(super) fn changes_of(&mut self, entry: Entry) -> Vec<Change> {
        let (log_id, mut changes) = (self.log_id, Vec::new());
        let out = &mut changes;
        match entry {
            Entry::Command { issued, decision } => return self.apply_command(issued, decision),
            Entry::Join { hosts, model } => {
                self.model = self.model.take().or(model);
                hosts.iter().for_each(|identity| self.note_launch(identity));
                self.size_machine_blocks();
                hosts.into_iter().for_each(|identity| self.join(identity, out));
            }
            Entry::Reconfigure { generation, mut membership } if generation == self.generation => {
                let (trials, tried) =
                    (std::mem::take(&mut membership.trials), std::mem::take(&mut membership.tried));
                self.change_membership(membership, out);
                tried.iter().for_each(|group| self.assignments.set_group_untried(group, false));
                self.begin_trials(trials, out);
            }
            Entry::Commit { vote_result, mut membership } if self.may_commit(&vote_result) => {
                let trials = std::mem::take(&mut membership.trials);
                let is_new = vote_result.step > self.committed();
                self.advance_transfer(vote_result.transfer, out);
                self.apply_commit(vote_result, &membership, out);
                let hands_over_debt = membership.hands_over_debt;
                self.change_membership(membership, out);
                if hands_over_debt {
                    self.hand_over_before_round(out);
                }
                if is_new {
                    let groups = self.spec.groups;
                    self.resize_if_wanted(out);
                    self.reviews.withheld.retain(|_, _| groups == self.spec.groups);
                    self.begin_trials(trials, out);
                }
            }
            Entry::Review { generation, review, membership } if generation == self.generation => {
                self.apply_review(review, membership, out)
            }
            Entry::LogDigests { step, digests }
                if step == self.position && !self.contradicts(&digests) =>
            {
                self.note_digests(&digests);
            }
            Entry::Restore { step } if self.may_restore(step) => self.restore_from(step, out),
            Entry::Loaded => {
                self.loading = false;
                self.set_participants(self.participants.clone(), true, out);
            }
            // The checkpoint is refused if two copies of a shard are no longer apart. A host may
            // have changed its slot or been dismissed, or a second machine may have joined, since
            // the entry was proposed.
            Entry::Catalog(CatalogEntry::Complete { shards, .. }) if !self.are_apart(&shards) => {}
            // Only the weights that the run has now may take the place of a diverged checkpoint.
            Entry::Catalog(CatalogEntry::Complete { step, shards, .. })
                if self.catalog.get(step).is_some_and(|listed| listed.is_diverged)
                    && self.steps.digests(step) != Some(&super::catalog::digests_of(&shards)) => {}
            Entry::ForgetStore => self.catalog.forget_store(),
            Entry::Catalog(entry) => {
                let is_new = matches!(entry, CatalogEntry::Complete { step, .. }
                    if self.catalog.get(step).is_none_or(|listed| listed.is_diverged));
                let change = self.catalog.apply(log_id, entry);
                if let Some(CatalogChange::Complete { step, .. }) = change {
                    self.catalog.classify(
                        step,
                        is_new,
                        self.steps.rewinds(),
                        self.spec.pin_checkpoint_every_steps,
                    );
                }
                out.extend(change.map(Change::Catalog));
            }
            Entry::EvaluationFailed(host) => self.assignments.note_failed_evaluation(host),
            Entry::NextPasses(step, passes) if step == self.position.next() => {
                self.reviews.next_passes.extend(passes)
            }
            Entry::Drain(host) => self.assignments.drain(host, false),
            Entry::ForceOut(host) => self.assignments.drain(host, true),
            Entry::Cordon(name, change) => self.change_cordon(&name, change),
            Entry::GoneMachines(names) => self.note_gone_machines(names),
            Entry::Frames(frames) => self.annals.add_frames(frames),
            Entry::LastStep(step) => {
                self.set_last_step(Some(step));
                self.set_participants(self.participants.clone(), false, out);
            }
            Entry::StreamShards(shards) => self.note_stream_shards(shards),
            Entry::CountsEpochs(counts_epochs) => {
                self.plan.counts_epochs = counts_epochs;
                self.want_batches_for_all();
            }
            Entry::Withhold { of, takers } => self.withhold(of, takers, out),
            Entry::NoLastStep => self.set_last_step(None),
            Entry::Hold { after, then_stop } => {
                if then_stop {
                    self.stop_after(after, true)
                } else {
                    self.hold_after(after)
                }
                self.set_participants(self.participants.clone(), false, out);
            }
            Entry::StopAfter(step) => {
                self.stop_after(step, false);
                self.set_participants(self.participants.clone(), false, out);
            }
            Entry::Suspend(is_on) => self.suspend(is_on, out),
            Entry::Deadline(left) => self.endings.deadline = left.map(|left| (log_id, left)),
            Entry::Preempt(step) => self.preempt(step, out),
            Entry::Finish(step) if step == self.committed() => {
                self.finish(step);
                self.set_participants(GroupSet::default(), true, out);
            }
            Entry::FinishAsked(step) if !self.has_noted_finish(step) => {
                self.finish_asked_in = Some(step)
            }
            Entry::Plan(change) => self.change_plan(change, out),
            Entry::UpdateFailed(failed) => self.note_failed_update(failed, out),
            Entry::Settings(ranks, settings) => self.note_settings(ranks, settings),
            Entry::SkipAbandonedSteps(step)
                if step == self.position && self.is_before_abandoned_steps() =>
            {
                self.skip_abandoned_steps(out)
            }
            Entry::Amend(wanted, _) => {
                let before = self.sum_handling();
                self.amend(&wanted, out);
                self.size_machine_blocks();
                self.set_participants(
                    self.participants.clone(),
                    before != self.sum_handling(),
                    out,
                );
            }
            Entry::SumsWritten(sums) => {
                let before = self.sum_handling();
                self.list_sums(sums);
                if before != self.sum_handling() {
                    self.drop_passes(out);
                }
            }
            Entry::MoveStripes { generation, failed, state_to_save }
                if generation == self.generation =>
            {
                self.stored_sums.set_failed_disks(failed);
                if let Some(digests) = state_to_save.filter(|it| !self.contradicts(it)) {
                    self.note_digests(&digests);
                    self.make_room_for_sum();
                }
                self.set_participants(self.participants.clone(), true, out);
            }
            Entry::Recompute(step) if step == self.position.next() => {
                self.stored_sums.recompute(step);
                self.set_participants(self.participants.clone(), true, out);
            }
            Entry::WrongReplay(why) => self.note_wrong_replay(why, out),
            Entry::Inexact(it) if it.step == self.position.next() => self.note_impasse(it, out),
            Entry::Waited(time) => self.rollbacks.waited = time,
            Entry::StartStep(updates) => self.plan.start_step = updates,
            Entry::MissedEarlier(missed) => self.plan.missed_earlier = missed,
            Entry::StateSurvived => self.note_surviving_state(),
            Entry::RetrySum(step) => self.stored_sums.try_again(step),
            // A checkpoint may have reached the store since the leader looked.
            Entry::RollBack { to, digests }
                if self.impasse().is_some_and(|it| it.step == to.next())
                    && self.rollback_bound().is_none() =>
            {
                self.roll_back(&digests, out)
            }
            Entry::BeginTransfer(to) if self.transfer.is_none() && self.phase().is_working() => {
                self.begin_transfer(to, out)
            }
            Entry::LossAccepted => {
                let step = self.committed().next();
                let kept = self.catalog.iter().map(|it| it.id()).collect();
                self.catalog.note_divergence(Divergence { step, log_id, is_loss: true, kept });
            }
            Entry::CancelTransfer => self.cancel_transfer(out),
            Entry::End(ending) => self.end(ending, out),
            Entry::Stop { main_group, with_result } => self.stop(main_group, &with_result, out),
            Entry::Epilogue { end, news } => self.note_epilogue(end, news, out),
            Entry::Resume => self.resume(out),
            Entry::Debt { step, how } => self.settle_debt(step, how, out),
            Entry::NewJob => self.announce_job(),
            Entry::Reopen => self.reopen(out),
            Entry::Script { script, is_of_new_job } => self.note_script(script, is_of_new_job, out),
            Entry::Begin { .. }
            | Entry::Reconfigure { .. }
            | Entry::Commit { .. }
            | Entry::Review { .. }
            | Entry::LogDigests { .. }
            | Entry::Finish(_)
            | Entry::FinishAsked(_)
            | Entry::SkipAbandonedSteps(_)
            | Entry::MoveStripes { .. }
            | Entry::Recompute(_)
            | Entry::Inexact(_)
            | Entry::RollBack { .. }
            | Entry::NextPasses(..)
            | Entry::Verdicts(_)
            | Entry::BeginTransfer(_)
            | Entry::Restore { .. } => {}
        }
        changes
    }

    fn stop(&mut self, main_group: Option<GroupId>, with_result: &GroupSet, out: &mut Vec<Change>) {
        let step = self.position;
        self.settle_finish();
        let ending = if self.finishing { Ending::Finished } else { Ending::Stopped };
        let mut digests = self.steps.digests(step).map(Vec::from);
        if self.has_epilogue_succeeded() {
            (self.run_end.id, self.run_end.behind) = (self.log_id.index, None);
            digests = Some(Vec::new());
        } else {
            self.note_end(main_group, with_result);
        }
        let is_preempted = self.endings.is_preempted;
        self.dismiss_all(ending(step), out);
        let finished_after = self.is_finished().then(|| self.updates_after(step));
        let is_owed = self.debt().is_some();
        self.final_state = digests.map(|digests| FinalState {
            step,
            digests,
            main_group,
            finished_after,
            is_owed,
            is_preempted,
        });
    }

    /// A run may stop for another reason in the step in which a script has asked to finish. The
    /// request then has its way now, and does not end the next job.
    fn settle_finish(&mut self) {
        let is_over = self.last_step().is_some_and(|last| self.position >= last);
        if is_over {
            self.outdate_stops(self.position);
        } else if self.is_finish_due() {
            self.finish(self.position);
        }
    }

    pub(super) fn outdate_stops(&mut self, until: Step) {
        (self.stops_outdated_until, self.finish_asked_in) = (until, None);
    }

    /// Only the round in flight can commit. This is what makes every step commit exactly once.
    fn may_commit(&self, vote_result: &VoteResult) -> bool {
        vote_result.generation == self.generation
            && vote_result.step == self.position.next()
            && self.phase().is_working()
            && !self.is_only_for_checks()
            && !self.contradicts(&vote_result.digests)
    }

    fn may_restore(&self, step: Step) -> bool {
        step <= self.committed()
            && !self.steps.rewinds().is_abandoned(step)
            && self.catalog.get(step).is_none_or(|checkpoint| !checkpoint.is_diverged)
    }

    fn are_apart(&self, shards: &[PlacedShard]) -> bool {
        let site = |host| self.site(host);
        super::are_apart(shards, self.spec.hosts_per_group, self.assignments.hosts().len(), site)
    }

    fn contradicts(&self, digests: &[Digest]) -> bool {
        self.steps.digests(self.position).is_some_and(|logged| logged != digests)
    }

    /// Logs the digests of the state at `position`.
    fn note_digests(&mut self, digests: &[Digest]) {
        self.steps.note_digests(self.position, digests);
        self.failed_update.take_if(|failed| failed.step <= self.position);
    }

    fn apply_commit(&mut self, vote_result: VoteResult, next: &Membership, out: &mut Vec<Change>) {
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

    /// The entry may have led to a hold or a resize, and so to other participants than were meant.
    fn begin_trials(&mut self, trials: Vec<Check>, out: &mut Vec<Change>) {
        let on_trial = GroupSet::from_iter(trials.iter().map(|it| it.by));
        let others = self.participants.without(&on_trial);
        let fits = |it: &Check| self.participants.contains(it.by) && others.contains(it.of);
        if trials.is_empty() || !trials.iter().all(fits) {
            return;
        }
        if !out.iter().any(|it| matches!(it, Change::Participants { .. })) {
            self.set_participants(self.participants.clone(), true, out);
        }
        self.reviews.counts.recomputed += trials.len() as u64;
        (self.reviews.on_trial, self.reviews.checks) = (on_trial, trials);
    }

    /// Gives the groups on trial their own batches if the quorum needs those. While checks go on, that
    /// waits for their review, because the ranks of a group must take their passes in one order.
    fn end_trials_for_quorum(&mut self, participants: &GroupSet) -> bool {
        let is_short =
            participants.without(&self.reviews.on_trial).len() < self.spec.min_groups as usize;
        is_short
            && self.reviews.checks.is_empty()
            && !std::mem::take(&mut self.reviews.on_trial).is_empty()
    }

    fn apply_review(&mut self, review: Review, membership: Membership, out: &mut Vec<Change>) {
        let (step, review) = (self.position.next(), self.reviews.note_controls(review));
        // A round of checks exchanges nothing, and a sample follows every host's vote.
        let is_sampling = self.is_only_for_checks() && self.connected_in < self.generation;
        // So does the check of a replay's last step, whose lanes have connected during the replay.
        let is_replayed = self.sum_handling().is_load() && !self.is_only_for_checks();
        let are_lanes_idle = is_sampling
            || matches!(review, Review::Sample { .. })
            || is_replayed && matches!(review, Review::Check(_));
        let (participants, connected_in) = (self.participants.clone(), self.connected_in);
        self.reviews.has_repeated_passes |=
            self.is_repeating_passes() && matches!(review, Review::Close { .. });
        if self.is_repeating_passes() {
            self.reviews.unfinished_repeats = 0;
        } else if self.loadable_sum().is_some() && matches!(review, Review::Check(_)) {
            self.reviews.unfinished_repeats += 1;
        }
        // The leader reviews a round only when all of its checks are over, so none is interrupted.
        self.reviews.checks.clear();
        out.push(Change::Reviewed { step, review: review.clone() });
        let ends_trials = match &review {
            Review::Check(checks) | Review::Sample { checks, .. } => {
                checks.iter().any(|it| self.reviews.on_trial.contains(it.of))
            }
            // Every pass is made again, and any group may be needed as a referee.
            Review::Retry | Review::AwaitData | Review::Dispute(_) => true,
            _ => false,
        };
        if ends_trials || membership.ends_trials {
            self.reviews.on_trial = GroupSet::default();
        }
        match &review {
            Review::Check(_) | Review::Control(_) | Review::LastTry => {}
            Review::Sample { early_by, .. } => {
                (self.reviews.sampled_at, self.reviews.sampled_early_by) = (step, *early_by);
            }
            Review::Close { confirmed, inconclusive } => {
                self.reviews.unexplained_at = (!inconclusive.is_empty()).then_some(step);
                self.reviews.counts.inconclusive += inconclusive.len() as u64;
                confirmed.iter().for_each(|group| self.assignments.pass_check(group, Some(step)));
                for group in inconclusive.iter() {
                    if !self.assignments.is_convicted(group) {
                        self.assignments.pass_check(group, None);
                    }
                }
                self.note_checked_steps();
                if membership.faults.is_empty() {
                    let left_out = participants.without(&membership.participants);
                    left_out.iter().for_each(|group| self.assignments.owe_check(group));
                }
            }
            Review::Retry | Review::AwaitData | Review::Dispute(_) => {
                self.reviews.await_data(review == Review::AwaitData);
                if let Review::Dispute(opinions) = &review {
                    for opinion in opinions {
                        // Nobody could ever give a lone group that check.
                        if participants.len() > 1 {
                            self.assignments.owe_check(opinion.by);
                        }
                        self.reviews.note_opinion(opinion.clone());
                    }
                } else {
                    self.deal_whole_batches();
                }
                self.reviews.retry += 1;
                // If the first control fails, a spare that has moved in may be the cause.
                let controls = self.reviews.controls;
                if self.reviews.back_offs == 0 || controls.rounds == 1 && !controls.have_worked {
                    self.reviews.failing_since = self.generation;
                }
                self.reviews.back_offs += 1;
                self.reviews.deferred.clear();
                self.reviews.counts.retries += 1;
            }
            Review::Again => self.reviews.retry += 1,
            Review::EndOfStream(parts) => {
                self.note_end_of_stream(parts);
                self.reviews.retry += 1;
            }
            Review::LastOfStream(parts) => {
                self.note_last_of_stream(parts);
                self.reviews.retry += 1;
            }
            Review::Skip(skips) => {
                self.skip_parts(skips, out);
                (self.reviews.retry, self.reviews.back_offs) = (self.reviews.retry + 1, 0);
                self.reviews.awaits_data = false;
                self.reviews.opinions.retain(|it| skips.iter().all(|skip| skip.0 != it.part.group));
            }
            Review::Defer(skips) => self.reviews.deferred.extend(skips),
            Review::Restart(groups) => {
                groups
                    .iter()
                    .for_each(|it| self.assignments.bump_group_version(it, self.log_id.index));
            }
        }
        self.change_membership(Membership { redo: true, ..membership }, out);
        if are_lanes_idle && self.participants == participants {
            self.connected_in = connected_in;
        }
        if let Review::Check(checks) | Review::Sample { checks, .. } = review {
            self.reviews.counts.recomputed += checks.len() as u64;
            self.reviews.checks = checks;
        }
    }

    fn skip_parts(&mut self, parts: &[(GroupId, SkipReason)], out: &mut Vec<Change>) {
        // Each skip changes which batches the other parts of its group have.
        let batches = Vec::from_iter(parts.iter().map(|it| self.batch_in(it.0)));
        for (&(part, reason), (group, batch)) in parts.iter().zip(batches) {
            let (step, name) = (self.position.next(), self.name_in_script((group, batch)));
            let dealt_to = Some((group, batch)).filter(|&it| it != name);
            let skipped = SkippedBatch { step, group: name.0, batch: name.1, reason, dealt_to };
            self.steps.skip(skipped, part == group);
            self.reviews.withheld.remove(&group);
            if part != group {
                self.spend(group, batch);
            }
            for pass in self.reviews.late_batches.settle(|it| it == part) {
                self.assignments.forgive(pass.fault.host, pass.later_faults);
            }
            out.push(Change::Skipped(skipped));
        }
    }

    fn list_sums(&mut self, sums: Vec<WrittenSum>) {
        for sum in sums {
            let record = self.recent_record(sum.step, sum.generation).cloned();
            self.stored_sums.list(sum, record.as_ref());
        }
    }

    fn join(&mut self, identity: Identity, out: &mut Vec<Change>) {
        self.set_last_step(identity.last_step.or(self.last_step));
        let before =
            self.assignments.named(&identity.name).map(|it| self.assignments.host(it).clone());
        let host = self.assignments.join(identity, self.script_version(), self.log_id.index);
        out.push(Change::Joined(host));
        self.reviews.late_batches.note_new_process(host);
        self.assignments.set_untried(host, self.has_begun_training());
        // Hosts that cannot read the run's origin exit, perhaps before they have verified any shard.
        // So when one comes back, the leader chooses again what to restore.
        let loads_origin = self.spec.origin.is_some() && self.restored_from == Step(0);
        if self.loading && loads_origin && self.catalog.restorable().next().is_some() {
            self.loading = false;
            self.set_participants(self.participants.clone(), true, out);
        }
        // A restarted process has lost its state, so its group cannot stay among the participants.
        let mut participants = self.participants.clone();
        if let Some(slot) = self.assignments.host(host).slot() {
            participants.remove(slot.group);
        }
        self.set_participants(participants, false, out);
        let record = self.assignments.host(host);
        if record.role != Role::Spare && before.is_some_and(|it| !self.is_in_place(&it, record)) {
            self.release(host, out);
        }
    }

    fn change_membership(&mut self, membership: Membership, out: &mut Vec<Change>) {
        let Membership {
            participants,
            redo,
            faults,
            cut_off,
            moves,
            replacements,
            dismissed,
            tried,
            trials: _,
            ends_trials: _,
            hiccups,
            hands_over_debt: _,
            cleared,
            failed_disks,
        } = membership;
        let redo = redo || failed_disks.is_some();
        failed_disks.into_iter().for_each(|it| self.stored_sums.set_failed_disks(it));
        for host in cleared {
            self.assignments.clear_of_slowness(host);
            out.push(Change::Cleared(host));
        }
        hiccups.into_iter().for_each(|host| self.assignments.count_failure(host, self.position));
        tried.iter().for_each(|group| self.assignments.set_group_untried(group, false));
        let index = self.log_id.index;
        for fault in faults {
            let slot = self.assignments.host(fault.host).slot();
            let group = slot.map(|slot| slot.group);
            let batches = group.map(|it| self.batches_in_hand(it)).unwrap_or_default();
            if self.reviews.late_batches.excuse(fault, group, &batches) {
                self.assignments.excuse(fault, self.position);
            } else {
                self.assignments.blame(fault, self.position);
            }
            self.assignments.note_if_slow(fault.host, self.committed());
            self.record_fault(fault);
            if let Evidence::Recomputed { pinned: Some(step), .. } = fault.evidence {
                self.catalog.set_pinned(step, true);
            }
            if fault.cause.is_wrong_result() {
                self.reviews.counts.caught += 1;
                self.reviews.opinions.retain(|it| !it.hosts.contains(&fault.host));
            }
            if let Some(group) = group {
                self.assignments.bump_group_version(group, index);
            }
            let fenced = group.filter(|&group| {
                self.participants.contains(group) && !participants.contains(group)
            });
            out.push(Change::Fault { fault, slot, fenced });
        }
        if !cut_off.is_empty() {
            out.push(Change::Outage { groups: cut_off });
        }
        let replaces_participant =
            moves.iter().any(|Move { slot, .. }| participants.contains(slot.group));
        self.set_participants(participants, redo || replaces_participant, out);
        for Move { host, slot } in moves {
            self.assign(host, slot, out);
        }
        for (slot, host) in replacements {
            if let Some(&former) = self.assignments.replacements().get(&slot) {
                self.release(former, out);
            }
            if let Some(host) = host {
                self.assignments.set_role(host, Role::Replacement(slot), index);
                out.push(Change::Replacement { host, slot });
            }
        }
        for host in dismissed {
            self.assignments.set_role(host, Role::Dismissed, index);
            out.push(Change::Dismissed(host));
        }
        let is_whole = |group| self.assignments.members(group).iter().all(Option::is_some);
        assert!(
            self.participants.iter().all(is_whole),
            "only whole groups are among the participants"
        );
    }

    fn has_begun_training(&self) -> bool {
        self.committed() > Step(0) || !self.loading && !self.starting_up
    }

    pub(super) fn note_checked_steps(&mut self) {
        let at_work = self.assignments.hosts().filter(|(_, it)| it.slot().is_some());
        let first_unchecked = at_work.filter_map(|(_, it)| it.trust.unchecked_since).min();
        let takes_samples = self.spec.checks.sample_share > 0.0 && self.spec.groups > 1;
        let through = first_unchecked.map_or(Step(0), Step::previous);
        self.catalog.set_checked_through(takes_samples.then_some(through));
    }

    fn record_fault(&mut self, fault: Fault) {
        let number = 1 + self.faults.back().map_or(0, |last| last.number);
        let slot = self.assignments.host(fault.host).role.target_slot();
        if self.faults.len() == FAULTS_KEPT_MAX {
            self.faults.pop_front();
        }
        self.faults.push_back(FaultRecord { number, after: self.committed(), slot, fault });
    }

    fn assign(&mut self, host: HostId, slot: Slot, out: &mut Vec<Change>) {
        if let Some(former) = self.assignments.holder(slot) {
            self.release(former, out);
        }
        self.assignments.set_role(
            host,
            Role::Assigned { slot, since: self.generation },
            self.log_id.index,
        );
        self.assignments.note_unchecked(host, self.committed().next());
        self.assignments.set_untried(host, self.has_begun_training());
        // This host's next step cannot show that the host before it was sound when it checked a batch.
        self.reviews.deferred.retain(|it| it.check.by != slot.group);
        out.push(Change::Assigned { host, slot: Some(slot) });
    }

    pub(super) fn release(&mut self, host: HostId, out: &mut Vec<Change>) {
        self.assignments.note_leaving(host, self.restore, self.position);
        self.assignments.set_role(host, Role::Spare, self.log_id.index);
        out.push(Change::Assigned { host, slot: None });
    }

    /// Starts a new generation if the participants change or `redo` is set. If they are fewer than
    /// `min_groups`, or the run is held or has ended, there are none and the run pauses.
    pub(super) fn set_participants(
        &mut self,
        mut participants: GroupSet,
        redo: bool,
        out: &mut Vec<Change>,
    ) {
        if participants.len() < self.spec.min_groups as usize
            || self.is_held()
            || self.is_before_abandoned_steps()
            || self.impasse().is_some()
            || self.ending.is_some()
        {
            participants = GroupSet::default();
        }
        if participants == self.participants && !redo && !self.end_trials_for_quorum(&participants)
        {
            return;
        }
        let (left, entered) =
            (self.participants.without(&participants), participants.without(&self.participants));
        entered.iter().for_each(|group| self.assignments.note_at_work(group, self.committed()));
        // A group that leaves proves nothing, and one that returns tries its batch again.
        let is_open = |Check { of, by }| participants.contains(by) && !participants.contains(of);
        self.reviews.deferred.retain(|it| is_open(it.check));
        // Some ranks may have begun a check that ends here and others not, so its group restarts and
        // loses its own gradient. A check therefore goes on for as long as its checker does, even if
        // nobody needs the result, except in a replay.
        let is_replay = self.position < self.committed();
        // A trial that can show nothing any more must not hold up the group's own pass either.
        let on_trial = &self.reviews.on_trial;
        let is_short = participants.without(on_trial).len() < self.spec.min_groups as usize;
        let ends = |&mut Check { of, by }: &mut Check| {
            let is_in_the_way = is_short && on_trial.contains(by) && !participants.contains(of);
            is_replay || is_in_the_way || !participants.contains(by)
        };
        for check in self.reviews.checks.extract_if(.., ends) {
            self.assignments.bump_group_version(check.by, self.log_id.index);
        }
        self.reviews.on_trial = self.reviews.on_trial.without(&left);
        self.end_trials_for_quorum(&participants);
        // Groups keep their gradients through a pause. Once the run goes on without a group, that
        // group gets a new version, which makes its hosts abort their work.
        if !participants.is_empty() {
            for group in self.participants_before_pause.without(&participants).iter() {
                self.assignments.bump_group_version(group, self.log_id.index);
            }
            (self.participants_before_pause, self.starting_up) = (participants.clone(), false);
        }
        self.cancel_transfer(out);
        (self.generation, self.cancelled_transfers) = (self.next_generation(), 0);
        self.connected_in = self.generation;
        self.participants = participants.clone();
        out.push(Change::Participants { generation: self.generation, participants, left, entered });
    }

    pub(super) fn restore_from(&mut self, step: Step, out: &mut Vec<Change>) {
        self.move_to(step);
        self.loading = true;
        out.push(Change::Restore { id: self.restore, step });
        self.set_participants(GroupSet::default(), true, out);
    }

    /// Starts a new restore, in which the hosts' state is that of `step`.
    pub(super) fn move_to(&mut self, step: Step) {
        self.restore.0 += 1;
        self.restored_from = step;
        self.stops_outdated_until = self.stops_outdated_until.max(self.committed().previous());
        self.position = self.steps.rewinds().resumes_at(step);
        self.absences = self.steps.absences(self.position, self.absences.len());
        self.recent.clear();
        self.reviews.late_batches.settle(|_| true);
        (self.reviews.back_offs, self.reviews.awaits_data) = (0, false);
        self.reviews.opinions.clear();
        self.reviews.has_repeated_passes = false;
        self.stored_sums.on_restore();
        self.participants_before_pause = GroupSet::default();
        for group in self.spec.group_ids() {
            self.assignments.bump_group_version(group, self.log_id.index);
        }
    }

    /// Ends the run without a result for its scripts.
    pub(super) fn end(&mut self, ending: Ending, out: &mut Vec<Change>) {
        if ending.is_clean() {
            self.note_end(None, &GroupSet::default());
        }
        self.dismiss_all(ending, out);
    }

    fn dismiss_all(&mut self, ending: Ending, out: &mut Vec<Change>) {
        self.ending = Some(ending.clone());
        (self.last_ending, self.final_state) = (Some(ending.clone()), None);
        self.note_ending();
        self.starting_up = true;
        self.machine_blocks.launched = 0;
        self.commands.ended = self.log_id;
        self.set_participants(GroupSet::default(), false, out);
        let count = self.assignments.hosts().len() as u32;
        for host in (0..count).map(HostId) {
            self.assignments.set_role(host, Role::Dismissed, self.log_id.index);
        }
        out.push(Change::Ended(ending));
    }
}
