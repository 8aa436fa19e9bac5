//! Starts a process again whose passes keep raising, as they do once its GPU's memory has leaked away.
//!
//! Under `run.train` an exception ends only its pass, so nothing else would end such a process.
//!
//! - **It has twice failed where another succeeded.** Once may have been chance. A third failure costs
//!   a host its standing, and that is then the failure of a new process.
//! - **Every group fails, and on its control too.** One process starts over, and no exception that a
//!   machine could explain halts the run until its successor has failed as well. If the successor
//!   succeeds, the first rule takes the others.
//!
//! Only a launcher brings a process back, so only a process whose launcher has reported its exception
//! counts. A new leader knows of none, which costs two more failures.

use std::collections::BTreeMap;

use spareline_protocol::{
    HostId, Incarnation, Now, PassOutcome, ScriptActivity, ScriptError, Step,
};

use crate::{
    leader::{
        View,
        context::Context,
        hosts::copies::Copies,
        membership::{can_start_over, start_over},
    },
    placement::FAILURES_TOLERATED_MAX,
    run_state::{Cause, Change, HostRecord, RunState},
};

#[derive(Default)]
pub(super) struct SickProcesses {
    failing: BTreeMap<HostId, Failures>,
    experiment: Option<Experiment>,
}

/// The recent failures of one process.
#[derive(Default)]
struct Failures {
    process: Option<Incarnation>,
    /// The step after which it last failed.
    after: Step,
    /// How often the log has blamed it for a pass.
    blamed: u32,
    /// See [`ScriptError::may_be_machine`]. `None` until its launcher has reported an exception.
    may_be_machine: Option<bool>,
}

/// The restart that shows whether a step which fails everywhere works in a new process.
struct Experiment {
    after: Step,
    began_at: Now,
    /// The processes that had failed by then.
    older: Vec<Incarnation>,
    has_failed: bool,
}

impl SickProcesses {
    pub fn on_error(&mut self, run_state: &RunState, error: &ScriptError) {
        let is_in_pass = matches!(
            error.during,
            ScriptActivity::Pass { is_caught: true, .. } | ScriptActivity::Faulted
        );
        if let Some(host) = run_state.assignments().named(&error.host).filter(|_| is_in_pass) {
            self.failures(run_state, host).may_be_machine = Some(error.may_be_machine);
            if let Some(it) = &mut self.experiment {
                it.has_failed |= !it.older.contains(&process(run_state, host));
            }
        }
    }

    pub fn on_change(&mut self, run_state: &RunState, change: &Change) {
        if let Change::Fault { fault, .. } = change
            && matches!(fault.cause, Cause::PassFailed | Cause::FailedAlone)
        {
            self.failures(run_state, fault.host).blamed += 1;
        }
    }

    /// Whether a new process has yet to show if the step in flight can be computed.
    pub fn awaits_new_process(&self, view: View) -> bool {
        self.experiment.as_ref().is_some_and(|it| {
            it.after == view.run_state.committed()
                && !it.has_failed
                && view.now < it.began_at + view.timeouts().init_max
        })
    }

    /// Has at most one process start over.
    pub fn poll(&mut self, cx: &mut Context) {
        let (view, run_state) = (cx.hosts.view(cx.now, cx.run_state), cx.run_state);
        if view.is_asked_to_stop() {
            return;
        }
        self.failing.retain(|&host, it| it.is_current(run_state, host));
        let keeps_state = |host| {
            Copies::of(view).release(host, None)
                || view.holding(host).is_some_and(|it| it.step <= cx.storage.durable_step(view))
        };
        let sick = self.failing.iter().find(|&(&host, it)| {
            it.may_be_machine.is_some()
                && it.blamed >= FAILURES_TOLERATED_MAX
                && !view.participates(host)
                && can_start_over(cx, host)
                && Copies::of(view).release(host, None)
        });
        let is_untested =
            self.experiment.as_ref().is_none_or(|it| it.after != run_state.committed());
        // The main group comes first by its number, and may have work left from the last step.
        let mut failing = self.failing.iter().rev().filter(|_| is_untested);
        if let Some((&host, _)) = sick {
            start_over(cx, vec![host], "its passes keep failing where others succeed");
        } else if let Some((&host, _)) = failing.find(|&(&host, it)| {
            it.may_be_machine == Some(true)
                && has_failed_its_control(view, host)
                && can_start_over(cx, host)
                && keeps_state(host)
        }) {
            let older = self.failing.values().filter_map(|it| it.process).collect();
            let after = run_state.committed();
            self.experiment =
                Some(Experiment { after, began_at: cx.now, older, has_failed: false });
            start_over(cx, vec![host], "every pass fails, and a new process may not");
        }
    }

    fn failures(&mut self, run_state: &RunState, host: HostId) -> &mut Failures {
        let it = self.failing.entry(host).or_default();
        if !it.is_current(run_state, host) {
            *it = Failures { process: Some(process(run_state, host)), ..Failures::default() };
        }
        it.after = run_state.committed();
        it
    }
}

impl Failures {
    fn is_current(&self, run_state: &RunState, host: HostId) -> bool {
        self.process == Some(process(run_state, host))
            && HostRecord::is_recent(self.after, run_state.committed())
    }
}

fn process(run_state: &RunState, host: HostId) -> Incarnation {
    run_state.assignments().host(host).peer.incarnation
}

/// Whether a process that has been training has raised on another batch than its own too. One that has
/// only just got its state is as good as new.
fn has_failed_its_control(view: View, host: HostId) -> bool {
    let reviews = view.run_state.reviews();
    (reviews.controls.are_open && !reviews.awaits_data)
        && view.holding(host).is_some_and(|it| it.is_applied)
        && view.passes(host).is_some_and(|it| {
            it.awaiting_data.is_empty() && it.checks.iter().any(|it| it.1 == PassOutcome::Raised)
        })
}
