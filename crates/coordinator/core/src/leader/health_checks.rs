//! Decides what the log needs to know of the launchers' health checks.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{CordonChange, Now};

use super::{Presence, View};
use crate::run_state::{Cordons, Entry};

/// A search looks at every host.
const SEARCH_GAP: Duration = Duration::from_secs(5);

pub(super) struct HealthChecks {
    /// The previous leader may have heard of a failure until then.
    elected_at: Now,
    /// When a launcher of each cordoned machine has last reported a failure.
    failed_at: BTreeMap<String, Now>,
    next_search: Now,
}

impl HealthChecks {
    pub fn new(elected_at: Now) -> Self {
        Self { elected_at, failed_at: BTreeMap::new(), next_search: Now::default() }
    }

    /// Launchers repeat what their checks say, and several may share a machine.
    pub fn is_news(
        &mut self,
        now: Now,
        cordons: &Cordons,
        machine: &str,
        change: &CordonChange,
    ) -> bool {
        match change {
            CordonChange::CheckFailed(_) => {
                let is_news = cordons.is_news(machine, true);
                if is_news || cordons.is_news(machine, false) {
                    self.failed_at.insert(machine.into(), now);
                }
                is_news
            }
            &CordonChange::CheckPassed(lasting) => {
                cordons.is_news(machine, false)
                    && *self.failed_at.get(machine).unwrap_or(&self.elected_at) + lasting <= now
            }
            CordonChange::Set(_) | CordonChange::Lift => true,
        }
    }

    /// Logs which of the failed machines have no live host.
    pub fn propose(&mut self, view: View) -> Option<Entry> {
        let (cordons, assignments) = (view.run_state.cordons(), view.run_state.assignments());
        let is_due = view.now >= self.next_search && view.run_state.ending().is_none();
        cordons.failed_machines().next().filter(|_| is_due)?;
        self.next_search = view.now + SEARCH_GAP;
        let logged = BTreeMap::from_iter(cordons.failed_machines());
        self.failed_at.retain(|it, _| logged.contains_key(it.as_str()));
        // A launcher's first check may end before its hosts have joined. Its machine is not gone.
        let (names, mut are_gone) = (assignments.machine_names(), BTreeMap::new());
        for (host, record) in assignments.hosts() {
            let (_, name) = names[record.machine.index()];
            if logged.contains_key(name) {
                *are_gone.entry(name).or_insert(true) &=
                    matches!(view.presence(host), Presence::Silent | Presence::Closed);
            }
        }
        let gone = are_gone.iter().filter(|it| *it.1).map(|it| it.0.to_string()).collect();
        are_gone.iter().any(|(name, it)| logged[name] != *it).then_some(Entry::GoneMachines(gone))
    }
}
