//! Which hosts may set the step after which the run ends.
//!
//! The scripts name that step, so a job that is started again may name another. But one host among
//! others that go on may not: it would end their run early, or train it for longer than they ask.

use spareline_protocol::{HostId, Notice, Refusal, Step, Takes};

use crate::{
    leader::{Presence, View, context::Context},
    run_state::Entry,
};

impl View<'_> {
    /// Whether a new host's script may end after this many updates. The error is `None` while the
    /// leader has yet to hear from the hosts that may disagree.
    pub(crate) fn check_last_step(&self, updates: Step) -> Result<(), Option<Refusal>> {
        let run_state = self.run_state;
        if let Some(origin) = &run_state.spec().origin
            && origin.takes == Takes::Everything
            && updates.0 <= origin.updates
        {
            return Err(Some(Refusal::new(
                format!(
                    "this host's script ends after {updates} steps, but --from-store continues a \
                     run that has already had {}",
                    origin.updates
                ),
                "count that run's steps or epochs too; or, to take only its weights and count \
                 from 1, add --weights-only and begin in a new folder",
            )));
        }
        let step = run_state.step_of_update(updates);
        if run_state.last_step() == Some(step) {
            return Ok(());
        }
        let hosts = || {
            let all = run_state.assignments().hosts().map(|(host, _)| host);
            all.filter(|&host| !self.is_dismissed(host))
        };
        let disagrees = |host: HostId| {
            let session = self.session(host);
            match session.last_step.or(session.report.built.and_then(|it| it.last_step)) {
                Some(other) => Some(run_state.step_of_update(other)) == run_state.last_step(),
                None => self.holding(host).is_some(),
            }
        };
        let cause = if let Some(other) = hosts().find(|&it| self.is_alive(it) && disagrees(it)) {
            format!("that of {} does not", run_state.assignments().host(other).name)
        } else if step < run_state.committed() && !run_state.is_starting_up() {
            "the run is already past that".into()
        } else if hosts().any(|host| self.presence(host) == Presence::Awaited) {
            return Err(None);
        } else {
            return Ok(());
        };
        Err(Some(Refusal::new(
            format!("this host's script ends after {updates} steps, but {cause}"),
            "give every host the same number of steps; to change it, stop the run first",
        )))
    }

    /// Whether the run has paused with a last step that only hosts of an earlier job have named.
    fn has_dropped_last_step(&self) -> bool {
        let run_state = self.run_state;
        if !self.is_paused() || run_state.last_step().is_none() {
            return false;
        }
        let joins_with_model = run_state.model().is_some_and(|model| !model.is_pending());
        let mut has_endless_host = false;
        for (host, _) in run_state.assignments().hosts().filter(|it| !self.is_dismissed(it.0)) {
            let (session, built) = (self.session(host), self.session(host).report.built);
            match self.presence(host) {
                Presence::Awaited => return false,
                Presence::Alive
                    if session.last_step.or(built.and_then(|it| it.last_step)).is_some() =>
                {
                    return false;
                }
                Presence::Alive => has_endless_host |= joins_with_model || built.is_some(),
                Presence::Silent | Presence::Closed => {}
            }
        }
        has_endless_host
    }
}

/// The entry that must be in the log before a host that has built its model is asked for a step.
pub(super) fn log_last_step(cx: &mut Context) -> Option<Entry> {
    let mut entry = None;
    for (host, last) in std::mem::take(&mut cx.hosts.built.last_steps) {
        let view = cx.view();
        if view.is_dismissed(host)
            || cx.run_state.last_step() == Some(cx.run_state.step_of_update(last))
        {
            continue;
        }
        match view.check_last_step(last) {
            Ok(()) => _ = entry.get_or_insert(Entry::LastStep(last)),
            Err(None) => {}
            Err(Some(why)) => {
                cx.tell(host, Notice::Refused(why));
                continue;
            }
        }
        cx.hosts.built.last_steps.insert(host, last);
    }
    let view = cx.view();
    entry.or_else(|| view.has_dropped_last_step().then_some(Entry::NoLastStep))
}
