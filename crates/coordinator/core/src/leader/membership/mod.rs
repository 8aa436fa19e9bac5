//! Which host has which slot, and which groups take part.

pub(super) mod departures;
pub(super) mod leavers;
pub(super) mod scheduling;
pub(super) mod transfers;
