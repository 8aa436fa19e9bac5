//! How a run is held and ended, and who may make it go on.
//!
//! An operator's `resume` undoes everything. Without it, only a *new job* reopens a run: one that
//! was started after the run had ended, or that an operator has announced. A process that is merely
//! restarted, be it a host or a coordinator, is none.
//!
//! | The run | A new job makes it go on |
//! |---|---|
//! | was stopped | yes; after an operator's stop only with `new_hosts_resume`, or if announced |
//! | has finished | if it has more steps, other code or other arguments, or the run has been rewound |
//! | has halted | if it has other code, and the script was at fault |
//! | is held | no |

use std::time::Duration;

use spareline_protocol::{Ending, Hello, HostId, LogId, Model, RefusalKind, Script, Step, Trait};

use super::{Change, Entry, Hold, Phase, RunState};

impl RunState {
    /// The request to stop or else to pause, whether or not the run has reached it.
    pub fn hold(&self) -> Option<Hold> {
        let stop = self.endings.stop_after.map(|after| Hold { after, then_stop: true });
        stop.or(self.endings.held_after.map(|after| Hold { after, then_stop: false }))
    }

    /// Whether a hold or a stop is due within two steps, as one that is asked for now would be.
    pub(crate) fn is_step_awaited(&self) -> bool {
        self.hold().is_some_and(|it| it.after <= self.committed().next().next())
    }

    /// Whether the run has reached a hold or its last step. A replay is never held before its end.
    pub fn is_held(&self) -> bool {
        let limits = [self.last_step(), self.endings.held_after, self.endings.stop_after];
        let is_at_limit = limits.into_iter().flatten().any(|limit| self.position >= limit);
        self.position == self.committed() && (self.finishing || self.is_suspended() || is_at_limit)
    }

    /// The entry that has logged when a scheduler will kill the job, and the time that was left then.
    pub fn deadline(&self) -> Option<(LogId, Duration)> {
        self.endings.deadline
    }

    /// Whether no step may commit, because a majority of the coordinators, or the last copy of a rank's
    /// state, is about to go.
    pub fn is_suspended(&self) -> bool {
        self.endings.is_suspended
    }

    /// The entry that holds the run after this step, or else as soon as no work is lost.
    ///
    /// A stop lets one more step begin, if the next job can be compared with its passes. The leader
    /// ends that step as soon as those are under way.
    pub fn hold_entry(&self, after: Option<Step>, then_stop: bool) -> Entry {
        Entry::Hold { after: after.unwrap_or_else(|| self.soonest_hold(then_stop)), then_stop }
    }

    /// The entry that stops the run as soon as an operator's stop would, for a job that is ending.
    pub fn preempt_entry(&self) -> Entry {
        Entry::Preempt(self.soonest_hold(true))
    }

    fn soonest_hold(&self, then_stop: bool) -> Step {
        let has_extra_step = then_stop
            && self.are_next_passes_comparable()
            && !self.stops_by(self.committed().next());
        let steps = u64::from(self.phase() == Phase::Training) * (1 + u64::from(has_extra_step));
        Step(self.committed().0 + steps)
    }

    /// The entry after which a job must have started in order to be new, if the run has ended or its
    /// job is ending, and no job has been announced since.
    pub fn ended_by(&self) -> Option<LogId> {
        self.endings.ended_by.filter(|_| self.ending.is_some() || self.is_job_ending())
    }

    /// Whether the stop that is under way began because the job's time is running out.
    pub(crate) fn is_preempted(&self) -> bool {
        self.endings.stop_after.is_some() && self.endings.is_preempted
    }

    /// Whether a stop is under way only because the hosts were told to leave.
    pub fn is_job_ending(&self) -> bool {
        self.endings.stop_after.is_some() && !self.endings.is_operators_stop
    }

    /// What the hosts run, as far as any has said.
    pub fn script(&self) -> &Script {
        &self.endings.script
    }

    /// Counts the edits of the script that the run has taken.
    pub(crate) fn script_version(&self) -> u32 {
        self.endings.script_version
    }

    /// Whether the host's process was away while a job with an edited script took over.
    pub fn has_outdated_script(&self, host: HostId) -> bool {
        self.assignments.host(host).script_version != self.script_version()
    }

    /// Whether this host, whose job started after the entry `began_after`, reopens the ended run.
    pub fn is_reopened_by(&self, hello: &Hello, began_after: Option<LogId>) -> bool {
        let is_announced = self.ended_by().is_none();
        let may_undo = self.spec.new_hosts_resume || !self.endings.is_operators_stop;
        if !(is_announced || may_undo && began_after == self.ended_by()) {
            return false;
        }
        let known = self.script();
        let script = hello.job.as_ref().map_or(known, |job| &job.script);
        if let Some(Ending::Failed(why)) = &self.ending {
            return why.kind == RefusalKind::BadScript && script.has_other_code(known);
        }
        // A host that has not built its model does not know its last step yet. A job that is
        // announced or has other files gets to find that out. Any other has the same as before.
        let is_pending = hello.model.as_ref().is_some_and(Model::is_pending);
        let last = if is_pending { self.last_step } else { hello.identity.last_step };
        let has_steps_left = if self.has_finished() {
            self.is_beyond_last_step(last)
        } else {
            last.is_none_or(|last| self.step_of_update(last) > self.committed())
        };
        let may_have_more = is_pending && (is_announced || script.differs_in(Trait::Files, known));
        script.is_changed_from(known) || has_steps_left || may_have_more
    }

    fn has_finished(&self) -> bool {
        let is_over = matches!(self.ending, Some(Ending::Finished(_)));
        self.finishing && (self.endings.has_finished || is_over)
    }

    fn is_beyond_last_step(&self, last: Option<Step>) -> bool {
        self.last_step.is_some_and(|known| last.is_none_or(|last| last > known))
    }

    fn train_on_if_finished(&mut self) {
        self.finishing &= !self.has_finished();
    }

    pub(super) fn finish(&mut self, step: Step) {
        self.finishing = true;
        self.outdate_stops(step);
        self.endings.has_finished = false;
    }

    pub(super) fn set_last_step(&mut self, last: Option<Step>) {
        if self.is_beyond_last_step(last) {
            self.train_on_if_finished();
        }
        self.last_step = last;
    }

    pub(super) fn note_script(
        &mut self,
        script: Script,
        is_of_new_job: bool,
        out: &mut Vec<Change>,
    ) {
        let known = self.script();
        if script.is_changed_from(known) || script.differs_in(Trait::Files, known) {
            self.reviews.last_passes = None;
        }
        if !is_of_new_job {
            return self.endings.script.merge(script);
        }
        // If the code after the loop has failed, the change is taken to be its repair.
        if self.run_end.failure.is_none() && !self.run_end.is_redone {
            self.train_on_if_finished();
        }
        if script.edited_module(self.script()).is_some() {
            self.endings.script_version += 1;
            out.push(Change::ScriptEdited);
        }
        (self.endings.script, self.final_state) = (script, None);
    }

    pub(super) fn hold_after(&mut self, step: Step) {
        self.endings.held_after = Some(step);
    }

    pub(super) fn suspend(&mut self, is_on: bool, out: &mut Vec<Change>) {
        self.endings.is_suspended = is_on;
        self.set_participants(self.participants.clone(), false, out);
    }

    pub(super) fn preempt(&mut self, step: Step, out: &mut Vec<Change>) {
        let is_first = self.endings.stop_after.is_none();
        self.stop_after(step, true);
        self.endings.is_preempted |= is_first;
        self.set_participants(self.participants.clone(), false, out);
    }

    pub(super) fn stop_after(&mut self, step: Step, is_operators: bool) {
        self.endings.is_stop_wanted = true;
        self.endings.is_operators_stop |= is_operators;
        match self.ending {
            // The hosts of a job that is still starting must not undo this stop either.
            Some(_) => self.endings.ended_by = Some(self.log_id),
            // A scheduler may start the next job before its stop is over, or kill this one first.
            None if self.endings.stop_after.replace(step).is_none() => {
                self.endings.is_preempted = !is_operators;
                self.endings.ended_by = Some(self.log_id);
            }
            None => {}
        }
    }

    pub(super) fn note_ending(&mut self) {
        // The next job may bring a sum that this one has given up, and need not restore again.
        self.stored_sums.try_again(self.position.next());
        self.endings.has_finished = self.has_finished();
        let is_stopped = matches!(self.ending, Some(Ending::Stopped(_)));
        if !(is_stopped && self.is_job_ending()) {
            self.endings.ended_by = Some(self.log_id);
        }
        (self.endings.stop_after, self.endings.is_suspended) = (None, false);
        self.endings.deadline = None;
    }

    pub(super) fn announce_job(&mut self) {
        let endings = &mut self.endings;
        (endings.stop_after, endings.ended_by, endings.deadline) = (None, None, None);
        (endings.is_stop_wanted, endings.is_operators_stop) = (false, false);
    }

    /// Lets hosts join again. A hold stays, and a finished run only gets its final state back.
    pub(super) fn reopen(&mut self, out: &mut Vec<Change>) {
        self.endings.has_finished = self.has_finished();
        if self.ending.take().is_some() {
            self.announce_job();
            self.last_step = self.last_step.filter(|_| self.has_finished());
            self.reviews.back_offs = 0;
            out.push(Change::Reopened);
        }
    }

    pub(super) fn resume(&mut self, out: &mut Vec<Change>) {
        self.train_on_if_finished();
        if self.ending.take().is_some() {
            self.last_step = None;
            self.reviews.forgiven_skips = self.steps.skipped().len();
            self.reviews.back_offs = 0;
        }
        self.announce_job();
        (self.endings.held_after, self.final_state) = (None, None);
        out.push(Change::Resumed);
    }
}
