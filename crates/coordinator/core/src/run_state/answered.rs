//! What the run state remembers of the latest commands.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use spareline_protocol::{Command, LogId, Refusal};

pub(super) const COMMANDS_KEPT_MAX: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Commands {
    /// Oldest first. It includes those that changed nothing or were refused.
    pub latest: VecDeque<Answered>,
    /// The last command that `latest` no longer has.
    pub forgotten: LogId,
    /// The entry that last ended the run.
    pub ended: LogId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Answered {
    pub log_id: LogId,
    pub command: Command,
    pub answer: Result<(), Refusal>,
}
