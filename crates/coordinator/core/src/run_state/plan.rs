//! What the run state remembers of an operator's changes of plan.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use spareline_protocol::{PlanEvent, SettingsVersion, StreamShards};

use super::resizes::Resizes;

/// The changes so far, apart from the rewinds, which the step log has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Plan {
    pub events: Vec<PlanEvent>,
    pub resizes: Resizes,
    /// The number of groups that an operator has asked for, until a commit brings that about.
    pub wanted_groups: Option<u32>,
    /// Oldest first, and never empty.
    pub settings: Vec<SettingsVersion>,
    /// The positions of the batches that a rollback has given back, and that must not be trained on.
    #[serde(default)]
    pub spent_batches: BTreeSet<u64>,
    /// Whether the latest script ends after a number of epochs.
    #[serde(default)]
    pub counts_epochs: bool,
    /// Those of the latest script.
    #[serde(default)]
    pub stream_shards: Option<StreamShards>,
    /// See [`spareline_protocol::Report::missed_earlier`].
    #[serde(default)]
    pub missed_earlier: Vec<u64>,
    /// See [`spareline_protocol::Report::start_step`].
    #[serde(default)]
    pub start_step: u64,
}

impl Default for Plan {
    fn default() -> Self {
        let (resizes, settings) = (Resizes::default(), vec![SettingsVersion::default()]);
        Self {
            events: Vec::new(),
            resizes,
            wanted_groups: None,
            settings,
            spent_batches: BTreeSet::new(),
            counts_epochs: false,
            stream_shards: None,
            missed_earlier: Vec::new(),
            start_step: 0,
        }
    }
}
