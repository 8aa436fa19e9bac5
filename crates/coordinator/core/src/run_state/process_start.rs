//! Orders the starts of the coordinators' processes, and so the configurations that they have read.

use serde::{Deserialize, Serialize};

/// When a coordinator's process started. Two starts with no entry between them are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessStart {
    /// The end of the log when the process first caught up with it.
    pub after_index: u64,
}
