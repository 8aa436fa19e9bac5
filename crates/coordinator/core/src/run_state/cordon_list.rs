//! The hosts, machines and domains that are to get no slot. They are listed by name, so a cordon
//! outlasts restarts, and covers hosts that join later.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spareline_protocol::Step;

/// If a health check fails on more than one in this many machines, the check is taken to be at fault.
const MACHINES_PER_FAILURE_MIN: usize = 4;
/// Each failure costs an entry, which a commit may have to wait for.
const FAILURES_MAX: usize = 1024;

/// What a name stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// One host.
    Host,
    /// Every host of a machine.
    Machine,
    /// Every host of a failure domain.
    Domain,
}

/// Who has cordoned a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CordonedBy {
    /// Its launcher's health check. A run that would stay paused otherwise uses the host anyway.
    HealthCheck,
    /// An operator. The host gets no slot, whatever that costs.
    Operator,
}

/// Why a name is cordoned, and since when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cordon {
    /// The name of a host, a machine or a domain.
    pub name: String,
    /// Which of those it is.
    pub scope: Scope,
    /// Who has cordoned it.
    pub by: CordonedBy,
    /// The operator's words, or the health check's.
    pub reason: String,
    /// The last step that was committed before.
    pub after_step: Step,
}

/// Every cordon of a run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cordons {
    of_operators: BTreeMap<String, Cordon>,
    of_checks: BTreeMap<String, Cordon>,
    /// These stay cordoned, but say nothing about the check any more.
    #[serde(default)]
    gone: BTreeSet<String>,
    is_check_at_fault: bool,
}

impl Cordons {
    /// Those that are in force.
    pub fn iter(&self) -> impl Iterator<Item = &Cordon> {
        self.of_operators
            .values()
            .chain(self.of_checks.values().filter(|_| !self.is_check_at_fault))
    }

    /// One of the health check's failures, if it has failed on so many machines that none counts.
    pub fn ignored_failure(&self) -> Option<&Cordon> {
        self.of_checks.values().next().filter(|_| self.is_check_at_fault)
    }

    /// Whether the log needs this result of a machine's health check.
    pub fn is_news(&self, machine: &str, has_failed: bool) -> bool {
        has_failed != self.of_checks.contains_key(machine)
            && !(has_failed && self.is_check_at_fault)
    }

    /// The machines whose health check has last failed, each with whether it is known to be gone.
    pub fn failed_machines(&self) -> impl Iterator<Item = (&str, bool)> {
        self.of_checks.keys().map(|it| (it.as_str(), self.gone.contains(it)))
    }

    pub(super) fn set_gone(&mut self, names: BTreeSet<String>, machines: usize) {
        self.gone = names;
        self.judge_check(machines);
    }

    pub(super) fn on(&self, scope: Scope, name: &str) -> Option<CordonedBy> {
        let failure = self.of_checks.get(name).filter(|_| !self.is_check_at_fault);
        let mut cordons = self.of_operators.get(name).into_iter().chain(failure);
        cordons.find(|it| it.scope == scope).map(|it| it.by)
    }

    pub(super) fn has(&self, name: &str) -> bool {
        self.of_operators.contains_key(name) || self.of_checks.contains_key(name)
    }

    /// Adds or lifts a cordon, in a run that has so many `machines`.
    pub(super) fn set(&mut self, by: CordonedBy, name: &str, to: Option<Cordon>, machines: usize) {
        let list = match by {
            CordonedBy::Operator => &mut self.of_operators,
            CordonedBy::HealthCheck => &mut self.of_checks,
        };
        match to {
            Some(cordon) => list.insert(name.into(), cordon),
            None => list.remove(name),
        };
        self.judge_check(machines);
    }

    /// Returns whether the verdict has changed, as it may while machines still arrive.
    pub(super) fn judge_check(&mut self, machines: usize) -> bool {
        self.gone.retain(|it| self.of_checks.contains_key(it));
        let present = machines.saturating_sub(self.gone.len());
        let most = (present / MACHINES_PER_FAILURE_MIN).clamp(1, FAILURES_MAX);
        let is_at_fault = self.of_checks.len() - self.gone.len() > most;
        std::mem::replace(&mut self.is_check_at_fault, is_at_fault) != is_at_fault
    }
}
