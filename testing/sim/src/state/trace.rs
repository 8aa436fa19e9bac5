//! An account of a run, for people to read.

use std::fmt::{self, Debug};

use spareline_coordinator_core::run_state::Change;

use crate::time::Time;

/// Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    Nothing,
    /// Changes in the log.
    Log,
    /// Elections, resyncs, discarded state and rejected messages.
    Summary,
    /// Faults, commands and starts.
    Events,
    /// Every event that any state machine receives.
    Messages,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    pub at: Time,
    pub detail: Detail,
    pub text: String,
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:9.4}  {}", self.at.as_secs_f64(), self.text)
    }
}

pub struct Trace {
    pub detail: Detail,
    pub lines: Vec<Line>,
    pub changes: Vec<Change>,
}

impl Trace {
    pub fn new(detail: Detail) -> Self {
        Self { detail, lines: Vec::new(), changes: Vec::new() }
    }
}
