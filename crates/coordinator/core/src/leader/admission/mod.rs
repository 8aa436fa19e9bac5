//! Which processes may join the run.

pub(super) mod joins;
pub(super) mod last_step;
pub(super) mod scripts;
pub(super) mod settings;
