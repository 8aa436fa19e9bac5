//! How the run goes back to the state of an earlier step.

use spareline_protocol::{GroupSet, Step};

use crate::run_state::{Change, RunState};

impl RunState {
    pub(super) fn may_restore(&self, step: Step) -> bool {
        step <= self.committed()
            && !self.steps.rewinds().is_abandoned(step)
            && self.catalog.get(step).is_none_or(|checkpoint| !checkpoint.is_diverged)
    }

    pub(in crate::run_state) fn restore_from(&mut self, step: Step, out: &mut Vec<Change>) {
        self.move_to(step);
        self.loading = true;
        out.push(Change::Restore { id: self.restore, step });
        self.set_participants(GroupSet::default(), true, out);
    }

    /// Starts a new restore, in which the hosts' state is that of `step`.
    pub(in crate::run_state) fn move_to(&mut self, step: Step) {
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
}
