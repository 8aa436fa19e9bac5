//! How processes share the results of the checks that a training script gets in its warm-up.
//!
//! A *verdict* says that one check has passed. Its key is a digest of the check's name and of
//! its inputs. It holds for one job, and only the trainer can read its text.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Digest;

/// Verdicts by their keys.
pub type Verdicts = Vec<(Digest, String)>;

/// A question to the leader, from a process that need not have joined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictRequest {
    /// The checks that this process has passed. The first verdict for a key stands.
    pub passed: Verdicts,
    /// The keys of the verdicts that it needs.
    pub wanted: Vec<Digest>,
    /// Set if it would run one of the wanted checks: the longest that this should take.
    pub offer: Option<Duration>,
    /// The leader may hold its answer back for this long, until it has all wanted verdicts or a check
    /// to hand out.
    pub hold: Duration,
}

/// The leader's answer to a [`VerdictRequest`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictAnswer {
    /// Those of the wanted verdicts that exist.
    pub known: Verdicts,
    /// The check to run. `None` if enough other processes are running each missing one.
    pub take: Option<Digest>,
}
