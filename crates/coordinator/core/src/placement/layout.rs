//! The input and the output of placement.

use spareline_protocol::{DomainId, GroupSet, HostId, PlacementHint, Rank, RunSpec, Slot};

/// The hosts of a run as placement sees them.
pub struct Layout<'a> {
    pub spec: &'a RunSpec,
    /// By [`RunSpec::slot_index`].
    pub assigned_slots: Vec<Option<Occupant>>,
    /// Live hosts without a slot that may be given one.
    pub spares: Vec<Spare>,
    /// Groups among the participants. Their hosts stay where they are.
    pub training: GroupSet,
    /// The run is still gathering its hosts for the first time: placement hints count, and a vacant slot
    /// waits for a host of its own domain instead of borrowing.
    pub starting_up: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Occupant {
    pub host: HostId,
    pub domain: DomainId,
    pub health: Health,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Healthy,
    /// It may yet come back: neither replace it nor move it.
    Suspect,
    /// Replace it if possible.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spare {
    pub host: HostId,
    pub domain: DomainId,
    pub placement_hint: PlacementHint,
    /// The rank whose current state it holds already.
    pub holds: Option<Rank>,
    /// How often it has failed lately.
    pub failure_count: u32,
}

/// Puts a host in a slot. Its former slot falls vacant, and the slot's holder becomes a spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Move {
    pub host: HostId,
    pub slot: Slot,
}
