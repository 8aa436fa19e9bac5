//! Keeps the timeline's totals across a restart, in each coordinator's folder.
//!
//! A coordinator rebuilds its timeline from the log, which begins at the latest Raft snapshot. This
//! file has the totals of the entries before that. It is written before each compaction.

use std::{fs, path::Path};

use serde::{Deserialize, Serialize};
use spareline_monitor::timeline::Totals;
use spareline_node::write_atomically;
use spareline_protocol::{LogId, RunId};

const FILE: &str = "totals.json";

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SavedTotals {
    /// The last entry that they count.
    pub log_id: LogId,
    pub totals: Totals,
}

impl SavedTotals {
    /// They begin at zero if the file is missing, damaged or another run's.
    pub fn read(folder: &Path, run: RunId) -> Self {
        let saved =
            fs::read(folder.join(FILE)).ok().and_then(|it| serde_json::from_slice(&it).ok());
        saved.filter(|it: &(RunId, Self)| it.0 == run).map(|it| it.1).unwrap_or_default()
    }

    pub fn write(self, folder: &Path, run: RunId) {
        let json = serde_json::to_vec(&(run, self)).expect("it always encodes");
        if let Err(error) = write_atomically(&folder.join(FILE), &json) {
            tracing::debug!(%error, "the run's goodput is not saved");
        }
    }
}
