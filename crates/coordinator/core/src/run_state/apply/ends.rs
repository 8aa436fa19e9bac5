//! How the run ends, and what its scripts are then given.

use spareline_protocol::{Ending, FinalState, GroupId, GroupSet, HostId, Step};

use crate::run_state::{Change, Role, RunState};

impl RunState {
    pub(super) fn stop(
        &mut self,
        main_group: Option<GroupId>,
        with_result: &GroupSet,
        out: &mut Vec<Change>,
    ) {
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
    pub(super) fn settle_finish(&mut self) {
        let is_over = self.last_step().is_some_and(|last| self.position >= last);
        if is_over {
            self.outdate_stops(self.position);
        } else if self.is_finish_due() {
            self.finish(self.position);
        }
    }

    pub(in crate::run_state) fn outdate_stops(&mut self, until: Step) {
        (self.stops_outdated_until, self.finish_asked_in) = (until, None);
    }

    /// Ends the run without a result for its scripts.
    pub(in crate::run_state) fn end(&mut self, ending: Ending, out: &mut Vec<Change>) {
        if ending.is_clean() {
            self.note_end(None, &GroupSet::default());
        }
        self.dismiss_all(ending, out);
    }

    pub(super) fn dismiss_all(&mut self, ending: Ending, out: &mut Vec<Change>) {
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
