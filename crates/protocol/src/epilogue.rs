//! The *epilogue*, which is the script's code after its loop: what launchers say of it, and what the
//! log records.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::GroupId;

/// News about the epilogue of one end of a run. A repeated or late copy changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpilogueNews {
    /// These hosts of the main group are still at work.
    Running(Vec<String>),
    /// These hosts of the main group have left their loops with the final weights, and have exited
    /// with status 0. Once the log has that group as broken, any end of theirs counts.
    Done(Vec<String>),
    /// A host of this group has ended in any other way.
    Failed {
        /// The host's group.
        group: GroupId,
        /// The host and its fate, in words.
        #[serde(deserialize_with = "crate::received_text")]
        why: String,
        /// Whether the script failed by itself, and was not killed or left alone by its group.
        has_raised: bool,
    },
    /// Let hosts load the final weights and run the epilogue again.
    Redo {
        /// Whether a launcher asks that has seen the epilogue fail. If not, it has just started.
        is_retry: bool,
    },
    /// The script has failed in its loop, or has left it, and that stands. This says how.
    Raised(#[serde(deserialize_with = "crate::received_text")] String),
}

/// The latest clean end of a run. It stays as it is when the run is resumed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunEnd {
    /// The index of the entry that ended the run, or 0 if none has.
    pub id: u64,
    /// Whether training has finished, so that the epilogue is due. After a stop, only a script that
    /// names no end runs it, and only its failures are recorded.
    pub is_finished: bool,
    /// The hosts whose groups lack the last step's state. `None` if that is all of them.
    pub behind: Option<BTreeSet<String>>,
    /// The group whose epilogue counts.
    pub main_group: Option<GroupId>,
    /// The hosts of that group that may still be in it.
    pub awaited: BTreeSet<String>,
    /// The groups that have lost a host since. Their other ranks would wait for it for ever.
    pub broken: BTreeSet<GroupId>,
    /// Why the main group will not get through the epilogue.
    pub failure: Option<String>,
    /// Whether launchers are to try again after that failure.
    pub may_retry: bool,
    /// How else the script has failed, as in another group's epilogue or in the last evaluation.
    pub error: Option<String>,
    /// Whether the run has been reopened to run the epilogue again.
    pub is_redone: bool,
    /// How often in a row launchers have tried again.
    pub retries: u32,
}

impl RunEnd {
    /// Whether the main group may still be running the epilogue.
    pub fn is_pending(&self) -> bool {
        self.failure.is_none() && !self.awaited.is_empty()
    }

    /// Whether the launchers of the same job have reopened the run.
    pub fn is_retried(&self) -> bool {
        self.is_redone && self.retries > 0
    }

    /// Why the epilogue does not count as finished, unless it is pending.
    pub fn trouble(&self) -> Option<&String> {
        self.failure.as_ref().or(self.error.as_ref())
    }

    /// Whether this host's script has not seen the last step, and so has no reason to stay.
    pub fn is_behind(&self, host: &str) -> bool {
        self.behind.as_ref().is_none_or(|it| it.contains(host))
    }
}
