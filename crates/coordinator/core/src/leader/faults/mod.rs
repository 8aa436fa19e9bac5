//! Notices faults, and evicts groups for them.

pub(super) mod detector;
pub(super) mod hangs;
pub(super) mod response;
