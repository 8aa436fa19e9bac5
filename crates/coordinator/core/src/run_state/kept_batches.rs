//! Which batches the groups use after a rollback.
//!
//! Each group goes back to the batch that it had reached at the rollback's target. Skips and resizes
//! stand. So a batch may come up again that must not be trained on, and is then *passed over*.

use spareline_protocol::{Digest, GroupId, Rewind, Step};

use super::RunState;

impl RunState {
    /// Appends a rollback to the step log.
    pub(super) fn give_back_batches(&mut self, rollback: Rewind, digests: &[Digest]) {
        let skipped = self.steps.skipped().iter().rev().take_while(|it| it.step > rollback.to);
        let counted = skipped.map(|it| (it.step, it.as_counted()));
        let spent = Vec::from_iter(counted.map(|(step, it)| self.place_of(step, it.0, it.1)));
        self.plan.spent_batches.extend(spent);
        self.steps.roll_back(rollback, digests, self.absences.len());
        let reached = self.batches_after(rollback.step);
        let sizes = (self.spec.initial_groups(), self.dealt_groups());
        if self.plan.resizes.roll_back(rollback, sizes, reached) {
            self.forget_spent_batches_of_stream();
        }
    }

    /// Call this before an operator's rewind. Its target may have batches that a rollback has given back.
    pub(super) fn spend_batches_of(&mut self, target: Step) {
        let mut line = self.steps.rewinds().clone();
        line.0.push(Rewind { step: self.committed().next(), to: target });
        let rollbacks = Vec::from_iter(self.steps.rollbacks());
        let given_back = rollbacks.iter().flat_map(|it| it.to.next().0..it.step.0).map(Step);
        let is_revived =
            |&it: &Step| self.steps.rewinds().is_abandoned(it) && !line.is_abandoned(it);
        let mut spent = Vec::new();
        for step in given_back.filter(is_revived) {
            let [before, reached] = [Step(step.0 - 1), step].map(|it| self.batches_after(it));
            for group in self.steps.groups(step).into_iter().flat_map(|it| it.iter()) {
                let batches = before[group.index()]..reached[group.index()];
                spent.extend(batches.map(|it| self.place_of(step, group, it)));
            }
        }
        self.plan.spent_batches.extend(spent);
    }

    /// Passes over each group's next batches, as far as they are spent.
    pub(super) fn pass_over_spent_batches(&mut self) {
        if self.plan.spent_batches.is_empty() || self.position < self.committed() {
            return;
        }
        for group in self.dealt_ids() {
            while self.is_spent(group, self.next_batch(group)) {
                self.steps.pass_over(group);
            }
        }
    }

    /// Whether the step in flight must not train on this batch.
    pub(super) fn is_spent(&self, group: GroupId, batch: u64) -> bool {
        self.plan.spent_batches.contains(&self.place_of(self.position.next(), group, batch))
    }

    /// Keeps all steps from training on this batch.
    pub(super) fn spend(&mut self, group: GroupId, batch: u64) {
        self.plan.spent_batches.insert(self.place_of(self.position.next(), group, batch));
    }

    /// What a script calls this batch of the step in flight. It keeps the groups that the run began with.
    pub fn name_in_script(&self, (group, batch): (GroupId, u64)) -> (GroupId, u64) {
        let place = self.place_of(self.position.next(), group, batch);
        let groups = u64::from(self.spec.initial_groups());
        (GroupId((place % groups) as u32), place / groups)
    }

    /// For each group, how many of its batches were used or skipped up to this step.
    pub fn batches_after(&self, step: Step) -> Vec<u64> {
        let absences = self.steps.absences(step, self.absences.len());
        let of = |(group, missed)| step.0 - missed + self.batches_out_of_turn(step, GroupId(group));
        (0..).zip(absences).map(of).collect()
    }

    /// How many of the group's batches were skipped or made up, up to this step.
    pub fn batches_out_of_turn(&self, step: Step, group: GroupId) -> u64 {
        self.steps.skips_until(step, group) + self.steps.made_up_until(step, group)
    }

    /// See [`spareline_protocol::DealtBatch::position`].
    pub(super) fn place_of(&self, step: Step, group: GroupId, batch: u64) -> u64 {
        let plain = batch * u64::from(self.spec.initial_groups()) + u64::from(group.0);
        self.plan.resizes.deal(step, group, batch).map_or(plain, |it| it.position)
    }
}
