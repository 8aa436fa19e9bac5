//! How a job ends.

pub(super) mod epilogue;
pub(super) mod last_replay;
pub(super) mod script_errors;
