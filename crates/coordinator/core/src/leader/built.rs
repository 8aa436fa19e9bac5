//! What the leader learns late from hosts that join before they build their model.

use std::collections::BTreeMap;

use spareline_protocol::{BuiltModel, HostId, NeedsGroup, Rank, Step};

use super::View;
use crate::run_state::{Entry, RunState};

impl View<'_> {
    pub(super) fn needs_group(&self, host: HostId) -> NeedsGroup {
        self.session(host).report.built.map(|built| built.needs_group).unwrap_or_default()
    }
}

#[derive(Debug, Default)]
pub(super) struct BuiltModels {
    parameters: BTreeMap<Rank, u64>,
    /// The last step according to the host that built its model most recently. For other hosts, the
    /// one that joined most recently decides it in the same way.
    last_step: Option<Step>,
}

impl BuiltModels {
    /// Call this once for each session, when its host first reports a model.
    pub fn note(&mut self, run_state: &RunState, host: HostId, built: Option<BuiltModel>) {
        let Some(built) = built else { return };
        self.last_step = built.last_step.or(self.last_step);
        if let Some(slot) = run_state.assignments().host(host).slot() {
            self.parameters.insert(slot.rank, built.rank_parameters);
        }
    }

    /// The entry that must be in the log before any of these hosts is asked for a step.
    pub fn entry(&mut self, run_state: &RunState) -> Option<Entry> {
        self.last_step
            .take_if(|&mut step| run_state.last_step() == Some(run_state.step_of_update(step)));
        self.last_step.map(Entry::LastStep)
    }

    /// The number of parameters in a checkpoint.
    pub fn parameters(&self, run_state: &RunState) -> u64 {
        let known = run_state.model().filter(|model| !model.is_pending());
        known.map_or_else(|| self.parameters.values().sum(), |model| model.parameters)
    }
}
