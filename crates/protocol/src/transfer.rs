//! How a group gets the state over its trainers' own network, such as NCCL, in a single round.

use serde::{Deserialize, Serialize};

use crate::{Generation, GroupSet};

/// The participants are to send their state to groups that have formed their process groups.
///
/// It uses the communicator of [`Round::next_generation`](crate::Round::next_generation), and so
/// has that generation as its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// The groups that receive.
    pub to: GroupSet,
    /// Whether it takes place in this round, between the exchange and the vote. Until then the
    /// communicator connects in the background.
    pub is_due: bool,
}

/// Where a host stands as the receiver of a [`Transfer`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reception {
    /// The host waits for none. If it lacks the state, it resyncs in chunks.
    #[default]
    Unwanted,
    /// If the host lacks the state, it waits: for its group to meet, and then perhaps for a transfer.
    /// The leader can tell it to resync at once instead.
    Waiting,
    /// Its communicator for this transfer has connected.
    Connected(Generation),
    /// It has the verified state, and the sum of the round in flight.
    Complete(Generation),
    /// This transfer has failed on the host.
    Failed(Generation),
}
