//! The lanes as they were last sent, so that a host which has one gets only what has changed.

use std::collections::BTreeMap;

use spareline_protocol::{Lane, LaneChange, Notice, Rank};

use crate::run_state::RunState;

/// Each lane, and how it differs from the version that was sent before it.
#[derive(Debug, Default)]
pub(crate) struct SentLanes(BTreeMap<Rank, (Lane, Option<LaneChange>)>);

impl SentLanes {
    /// What brings a host that has the version `told` up to date.
    pub fn notice(&mut self, run_state: &RunState, rank: Rank, told: u64) -> Notice {
        let (sent, change) = self.0.entry(rank).or_default();
        if sent.version != run_state.assignments().lane_version(rank) {
            let lane = run_state.assignments().lane(rank);
            (*change, *sent) = (LaneChange::between(sent, &lane), lane);
        }
        match change.as_ref().filter(|change| change.from == told) {
            Some(change) => Notice::LaneChange(change.clone()),
            None => Notice::Lane(sent.clone()),
        }
    }
}
