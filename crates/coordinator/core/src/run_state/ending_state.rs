//! What the run state keeps for the rules in `endings`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use spareline_protocol::{LogId, Script, Step};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct EndingState {
    /// The last step that an operator's hold lets commit. Only `resume` takes it away.
    pub held_after: Option<Step>,
    /// Whether the run is held because a majority of the coordinators, or a rank's last copy, is about
    /// to go.
    #[serde(default)]
    pub is_suspended: bool,
    /// The last step of a stop that is under way.
    pub stop_after: Option<Step>,
    /// Whether anybody has asked for a stop. It stays set after the run has ended.
    pub is_stop_wanted: bool,
    /// Whether that was an operator.
    pub is_operators_stop: bool,
    /// Whether the latest stop began because the job was ending, and not because training should.
    #[serde(default)]
    pub is_preempted: bool,
    /// The entry that a job must be younger than. `None` if any job counts as new.
    pub ended_by: Option<LogId>,
    /// Whether the run has ended once for its present `finishing`.
    pub has_finished: bool,
    /// What the hosts run.
    pub script: Script,
    /// Counts the edits of that script, each of which came while no host was alive.
    pub script_version: u32,
    /// The entry that has logged the job's deadline, and the time that was left then.
    #[serde(default)]
    pub deadline: Option<(LogId, Duration)>,
}
