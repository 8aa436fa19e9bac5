//! How a job ends: by a stop, at the script's request or for its errors, and what follows its loop.

mod epilogue;
mod last_replay;
mod notice;
mod script_errors;
mod sick_processes;
mod stop;
mod suspension;

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{
    Ending, EpilogueNews, HostId, Notice, Now, RunEnd, ScriptActivity, ScriptError, Step,
};

pub(super) use self::stop::{is_seeing_hosts_off, stop_limits};
use self::{
    epilogue::EpilogueWatch,
    notice::LastCopies,
    script_errors::{MachineErrors, ScriptErrors},
    sick_processes::SickProcesses,
    stop::Stop,
    suspension::Suspension,
};
use super::{View, context::Context, recovery::Recovery, verification::Verification};
use crate::run_state::{Change, Entry, RunState};

pub(super) struct Job {
    stop: Stop,
    notice: notice::Notice,
    pub suspension: Suspension,
    /// The hosts whose scripts wait for a request to finish to be logged, with the step of each.
    finish_requests: BTreeMap<HostId, Step>,
    script_errors: ScriptErrors,
    machine_errors: MachineErrors,
    sick_processes: SickProcesses,
    epilogue: EpilogueWatch,
}

impl Job {
    pub fn new(now: Now) -> Self {
        Self {
            stop: Stop::default(),
            notice: <_>::default(),
            suspension: Suspension::new(now),
            finish_requests: BTreeMap::new(),
            script_errors: ScriptErrors::default(),
            machine_errors: MachineErrors::default(),
            sick_processes: SickProcesses::default(),
            epilogue: EpilogueWatch::new(now),
        }
    }

    /// The next entry of a hold or a stop.
    pub fn propose(
        &mut self,
        cx: &mut Context,
        recovery: &mut Recovery,
        verification: &mut Verification,
    ) -> Option<Entry> {
        self.follow_deadline(cx);
        let copies = LastCopies::of(cx.view());
        let leaving_since = self.suspension.majority_leaving_since(cx.now);
        notice::Notice::propose(cx, copies.as_ref(), leaving_since)
            .or_else(|| self.suspension.propose(cx, copies.as_ref()))
            .or_else(|| self.stop.propose(cx, &self.notice, recovery, verification))
    }

    /// Call this whenever an entry may have changed the logged deadline.
    pub fn follow_deadline(&mut self, cx: &mut Context) {
        self.notice.follow_log(cx);
    }

    pub fn inherit_deadline(&mut self, time: Now, run_state: &RunState, age: Duration) {
        self.notice.inherit(time, run_state, age);
    }

    pub fn on_finish_request(&mut self, host: HostId, step: Step) {
        self.finish_requests.insert(host, step);
    }

    /// Answers the scripts whose requests to finish are in the log, and logs the earliest other.
    pub fn log_finish_request(&mut self, cx: &mut Context) -> Option<Entry> {
        let noted =
            self.finish_requests.extract_if(.., |_, step| cx.run_state.has_noted_finish(*step));
        for (host, step) in Vec::from_iter(noted) {
            cx.tell(host, Notice::FinishNoted(step));
        }
        self.finish_requests.values().min().copied().map(Entry::FinishAsked)
    }

    /// Takes in an exception that a launcher reports, and returns the entry that it calls for.
    pub fn on_script_error(&mut self, view: View, error: ScriptError) -> Option<Entry> {
        let View { now, run_state, .. } = view;
        // An exception comes again if the run goes on, so a run that is being saved or has ended needs
        // no halt for it. But new hosts would not see what a check has seen.
        let needs_halt = if error.is_refusal() {
            !run_state.is_finished() && run_state.ending().is_none_or(Ending::is_clean)
        } else {
            !run_state.is_held() && run_state.ending().is_none()
        };
        self.machine_errors.note(now, run_state, &error);
        self.sick_processes.on_error(run_state, &error);
        let is_in_doubt = error.may_be_machine && self.sick_processes.awaits_new_process(view);
        let suspect = matches!(error.during, ScriptActivity::After(_))
            .then(|| run_state.assignments().named(&error.host))
            .flatten();
        match (self.script_errors.note(now, run_state, error), suspect) {
            (Some(why), _) if needs_halt && !is_in_doubt => Some(Entry::End(Ending::Failed(why))),
            (_, Some(host)) if needs_halt => Some(Entry::EvaluationFailed(host)),
            _ => None,
        }
    }

    /// Has a process start over whose passes keep raising.
    pub fn restart_sick_process(&mut self, cx: &mut Context) {
        self.sick_processes.poll(cx);
    }

    pub fn has_script_raised_after(&self, step: Step) -> bool {
        self.script_errors.has_any_after(step)
    }

    pub fn on_evaluated(&mut self, block: &str) {
        self.script_errors.note_evaluated(block);
    }

    /// The entry that logs a launcher's news of the code after the loop, if the log lacks it.
    pub fn on_epilogue(&mut self, view: View, end: u64, news: EpilogueNews) -> Option<Entry> {
        self.epilogue.note(view.now, view.run_state, end, news)
    }

    pub fn on_change(&mut self, now: Now, run_state: &RunState, change: &Change) {
        self.sick_processes.on_change(run_state, change);
        match change {
            // An exception still stands while launchers retry the code after the loop.
            Change::Resumed if run_state.run_end().is_retried() && run_state.is_finished() => {}
            Change::Resumed | Change::Reopened => {
                (self.script_errors, self.machine_errors, self.sick_processes) = Default::default()
            }
            Change::Ended(_) => {
                self.stop = Stop::default();
                (self.epilogue, self.suspension) = (EpilogueWatch::new(now), Suspension::new(now))
            }
            _ => {}
        }
    }

    pub fn run_end(&self, view: View) -> RunEnd {
        self.epilogue.run_end(view.now, view.run_state)
    }

    pub fn recurring_script_error(&self, run_state: &RunState) -> Option<String> {
        let lost = || run_state.lost_work().filter(|_| run_state.is_finished());
        self.script_errors.recurring(run_state).or_else(lost)
    }

    pub fn warning(&self, run_state: &RunState) -> Option<String> {
        let lost = || run_state.lost_work().filter(|_| !run_state.is_finished());
        self.machine_errors.warning(run_state).or_else(lost)
    }
}
