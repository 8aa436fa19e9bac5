//! Remembers, across a restart, since when this coordinator has known that the run has ended.
//!
//! Only a job that is younger than the ending may reopen the run. The time in the file is from this
//! coordinator's own clock, and is never compared with another machine's.

use std::{fs, path::Path, time::Duration};

use spareline_node::{unix_seconds, write_atomically};
use spareline_protocol::LogId;

/// The entry that ended the run, and the Unix time at which it was applied here, as JSON.
const FILE: &str = "ended.json";

/// The latest ending that an earlier process has applied, and how long ago that was.
pub(super) fn read(folder: &Path) -> Option<(LogId, Duration)> {
    let (log_id, at): (_, f64) = serde_json::from_slice(&fs::read(folder.join(FILE)).ok()?).ok()?;
    Some((log_id, Duration::try_from_secs_f64(unix_seconds() - at).unwrap_or_default()))
}

pub(super) fn write(folder: &Path, ended_by: LogId) {
    let json = serde_json::to_vec(&(ended_by, unix_seconds())).expect("it always encodes");
    if let Err(error) = write_atomically(&folder.join(FILE), &json) {
        tracing::debug!(%error, "the time of the run's end is not saved");
    }
}
