//! How many groups a resized run has, kept in each coordinator's folder.
//!
//! A configuration has the number that the run began with, and is checked before the log is read.

use std::{fs, path::Path};

use spareline_node::write_atomically;

const FILE: &str = "groups";

/// The run's groups after the latest resize that the coordinator of this folder has applied.
pub fn resized_groups(folder: &Path) -> Option<u32> {
    fs::read_to_string(folder.join(FILE)).ok()?.parse().ok()
}

pub(crate) fn write(folder: &Path, groups: u32) {
    if let Err(error) = write_atomically(&folder.join(FILE), groups.to_string().as_bytes()) {
        tracing::debug!(%error, "the run's new number of groups is not saved");
    }
}
