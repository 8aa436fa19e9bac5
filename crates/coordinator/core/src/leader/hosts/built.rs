//! What the leader learns late from hosts that join before they build their model.

use std::collections::BTreeMap;

use spareline_protocol::{BuiltModel, HostId, Rank, Step};

use crate::run_state::RunState;

#[derive(Debug, Default)]
pub(crate) struct BuiltModels {
    parameters: BTreeMap<Rank, u64>,
    /// The last steps that hosts have named, until they are logged or refused.
    pub last_steps: BTreeMap<HostId, Step>,
}

impl BuiltModels {
    /// Call this once for each session, when its host first reports a model.
    pub fn note(&mut self, run_state: &RunState, host: HostId, built: Option<BuiltModel>) {
        let Some(built) = built else { return };
        self.last_steps.extend(built.last_step.map(|last| (host, last)));
        if let Some(slot) = run_state.assignments().host(host).slot() {
            self.parameters.insert(slot.rank, built.rank_parameters);
        }
    }

    /// Call this when a new process takes the host's name.
    pub fn forget(&mut self, host: HostId) {
        self.last_steps.remove(&host);
    }

    /// The number of parameters in a checkpoint.
    pub fn parameters(&self, run_state: &RunState) -> u64 {
        let known = run_state.model().filter(|model| !model.is_pending());
        known.map_or_else(|| self.parameters.values().sum(), |model| model.parameters)
    }
}
