//! What the leader knows of the hosts.

pub(super) mod announcement;
pub(super) mod built;
pub(super) mod copies;
pub(super) mod hang_count;
pub(super) mod sessions;
pub(super) mod slowness;
pub(super) mod timing;
pub(super) mod votes;
