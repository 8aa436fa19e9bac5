//! How a paused run goes on.

pub(super) mod failed_loads;
pub(super) mod impasse;
pub(super) mod impasse_wait;
pub(super) mod pause;
pub(super) mod restores;
