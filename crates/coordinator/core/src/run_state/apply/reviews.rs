//! What the review of a step changes: its checks, its trials and its skipped batches.

use spareline_protocol::{Check, GroupId, GroupSet};

use crate::run_state::{Change, Membership, Review, RunState, SkipReason, SkippedBatch};

impl RunState {
    /// The entry may have led to a hold or a resize, and so to other participants than were meant.
    pub(super) fn begin_trials(&mut self, trials: Vec<Check>, out: &mut Vec<Change>) {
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
    pub(super) fn end_trials_for_quorum(&mut self, participants: &GroupSet) -> bool {
        let is_short =
            participants.without(&self.reviews.on_trial).len() < self.spec.min_groups as usize;
        is_short
            && self.reviews.checks.is_empty()
            && !std::mem::take(&mut self.reviews.on_trial).is_empty()
    }

    pub(super) fn apply_review(
        &mut self,
        review: Review,
        membership: Membership,
        out: &mut Vec<Change>,
    ) {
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

    pub(super) fn skip_parts(&mut self, parts: &[(GroupId, SkipReason)], out: &mut Vec<Change>) {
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
}
