//! The identifiers of replicas and of committed entries.

use std::fmt;

use serde::{Deserialize, Serialize};
use spareline_protocol::{LogId, RunId};

/// A replica's index in the list of coordinators, from 0. A replacement machine inherits it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct ReplicaId(pub u32);

impl ReplicaId {
    /// The `raft` crate reserves 0 for "nobody".
    pub(crate) fn to_raft(self) -> u64 {
        u64::from(self.0) + 1
    }

    pub(crate) fn from_raft(id: u64) -> Option<Self> {
        u32::try_from(id.checked_sub(1)?).ok().map(Self)
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "c{}", self.0)
    }
}

/// Proof that an entry of a run was committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitEvidence {
    /// The run whose log has the entry.
    pub run: RunId,
    /// The committed entry.
    pub log_id: LogId,
    /// Where the proof comes from, for operators: "host h3" or "the store".
    pub source: String,
}
