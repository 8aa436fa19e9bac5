//! Checks gradients and states before the run relies on them.

pub(super) mod fatal_batches;
pub(super) mod last_vote;
pub(super) mod replays;
pub(super) mod review;
