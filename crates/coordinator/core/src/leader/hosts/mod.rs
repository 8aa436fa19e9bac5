//! What the leader knows of the hosts. None of it survives a change of leader.
//!
//! [`HostTable`] takes in what hosts say. It keeps a session for each host, and a summary and a tally
//! of votes for each group. The parts read those through a [`View`]. This module decides nothing, and
//! knows of no part.

mod announcement;
mod budget;
mod built;
mod change_times;
pub(super) mod copies;
mod exceptions;
mod group;
mod hang_count;
mod hearsay;
mod host_set;
mod medians;
mod prices;
mod section_votes;
mod sections;
mod sent_lanes;
mod sessions;
mod silences;
mod slowness;
mod table;
mod ties;
pub(super) mod timing;
mod view;
pub(super) mod votes;

pub(crate) use self::sessions::Room;
pub(super) use self::{announcement::Announcement, table::HostTable};
pub use self::{
    sessions::{LinkId, Presence, Session},
    view::View,
};
