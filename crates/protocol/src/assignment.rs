//! Where a host works: its slot, its group and its lane.

use serde::{Deserialize, Serialize};

use crate::{DomainId, Generation, MachineId, Peer, Rank, Slot};

/// A host's slot, and the other hosts of its group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The slot that the host holds, or is preparing to take over.
    pub slot: Slot,
    /// The first generation in which the host may work in this slot. `None` for a *replacement*,
    /// which keeps up with the run until it takes the slot over.
    pub since: Option<Generation>,
    /// The hosts of the group by rank. Empty while any slot of the group is vacant.
    pub members: Vec<Peer>,
    /// Changes whenever the group must rendezvous again, as after a change of its members.
    pub group_version: u64,
}

/// The hosts of one rank, by group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lane {
    /// The rank that all of these hosts have.
    pub rank: Rank,
    /// Changes whenever a host of the lane does.
    pub version: u64,
    /// By group, the host of this rank, or `None` if the slot is vacant.
    pub peers: Vec<Option<Peer>>,
    /// The failure domain of each of `peers`.
    pub domains: Vec<Option<DomainId>>,
    /// The machine of each of `peers`.
    pub machines: Vec<Option<MachineId>>,
}

impl Lane {
    /// In a pause, a host without the state asks every other host of a lane up to this size for it.
    pub const SEARCHED_HOSTS_MAX: usize = 16;
}
