//! The leader's part in checkpoints and stored sums.

pub(super) mod stored_sums;
pub(super) mod sum_holders;
