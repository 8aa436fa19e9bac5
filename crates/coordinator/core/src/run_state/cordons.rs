//! How operators and health checks change the cordons.

use std::collections::BTreeSet;

use spareline_protocol::{CordonChange, Refusal, is_valid_name, one_line};

use super::{Cordon, CordonedBy, Cordons, RunState, Scope};

impl RunState {
    /// The hosts, machines and domains that are to get no slot.
    pub fn cordons(&self) -> &Cordons {
        &self.assignments.cordons
    }

    /// Refuses a name that is most likely mistyped, and an `uncordon` that would not free its host.
    pub fn check_cordon(&self, name: &str, change: &CordonChange) -> Result<(), Refusal> {
        let is_listed = self.cordons().has(name);
        // A launcher's first check may end before its hosts have joined.
        let may_be_new = matches!(change, CordonChange::CheckFailed(_)) && is_valid_name(name);
        if !(is_listed || may_be_new) && self.assignments.scope_of(name).is_none() {
            return Err(Refusal::new(
                format!("this run has no host `{}`, and no such machine or domain", one_line(name)),
                "`spareline hosts --all` lists them",
            ));
        }
        if *change == CordonChange::Lift && !is_listed && self.assignments.has_cordoned(name) {
            return Err(Refusal::new(
                format!(
                    "{name} has no cordon of its own, but one under another name applies to it"
                ),
                "`spareline hosts` lists the cordons; uncordon the name that is given there",
            ));
        }
        Ok(())
    }

    pub(super) fn note_gone_machines(&mut self, names: BTreeSet<String>) {
        let machines = self.assignments.machine_count();
        self.assignments.cordons.set_gone(names, machines);
        self.assignments.follow_cordons();
    }

    pub(super) fn change_cordon(&mut self, name: &str, change: CordonChange) {
        let (after_step, machines) = (self.committed(), self.assignments.machine_count());
        let scope = self.assignments.scope_of(name);
        let mut set = |by, scope: Option<Scope>, reason: &str| {
            let (name, reason) = (name.to_owned(), one_line(reason));
            let to =
                scope.map(|scope| Cordon { name: name.clone(), scope, by, reason, after_step });
            self.assignments.cordons.set(by, &name, to, machines);
        };
        match change {
            CordonChange::Set(reason) => set(CordonedBy::Operator, scope, &reason),
            CordonChange::CheckFailed(why) => {
                set(CordonedBy::HealthCheck, Some(Scope::Machine), &why)
            }
            CordonChange::CheckPassed(_) => set(CordonedBy::HealthCheck, None, ""),
            CordonChange::Lift => {
                set(CordonedBy::Operator, None, "");
                set(CordonedBy::HealthCheck, None, "");
            }
        }
        self.assignments.follow_cordons();
    }
}
