//! The lanes as they were last sent, so that a host which has one gets only what has changed.

use spareline_protocol::{Generation, Lane, LaneChange};

#[derive(Clone, Debug, Default)]
pub(crate) struct SentLane {
    pub lane: Lane,
    /// How it differs from the version that was sent before it.
    pub change: Option<LaneChange>,
    /// Whether some host may lack it.
    pub is_owed: bool,
    /// The version of the list of its stored sums that all participants of this generation have.
    pub sum_sources: Option<(u64, Generation)>,
}
