//! How each entry changes the run state.

mod commits;
mod ends;
mod members;
mod restores;
mod reviews;

use spareline_protocol::{Divergence, GroupSet, LogId};

use super::{CatalogChange, CatalogEntry, Change, Entry, PlacedShard, RunState};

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
                    self.raise_default_min_groups(out);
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

    fn are_apart(&self, shards: &[PlacedShard]) -> bool {
        let site = |host| self.site(host);
        super::are_apart(shards, self.spec.hosts_per_group, self.assignments.hosts().len(), site)
    }
}
