//! Which host takes which slot.

use spareline_protocol::{DomainId, GroupSet, HostId, Rank, RunSpec, Slot, Wish};

/// The hosts of a run as placement sees them.
pub struct Floor<'a> {
    pub spec: &'a RunSpec,
    /// By [`RunSpec::slot_index`].
    pub seats: Vec<Option<Occupant>>,
    /// Live hosts without a slot that may be given one.
    pub spares: Vec<Spare>,
    /// Groups in the roster. Their hosts stay where they are.
    pub training: GroupSet,
    /// The run is still gathering its hosts for the first time: wishes count, and a vacant slot
    /// waits for a host of its own domain instead of borrowing.
    pub gathering: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Occupant {
    pub host: HostId,
    pub domain: DomainId,
    pub health: Health,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Sound,
    /// It may yet come back: neither replace it nor move it.
    Doubtful,
    /// Replace it if possible.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spare {
    pub host: HostId,
    pub domain: DomainId,
    pub wish: Wish,
    /// The rank whose current state it holds already.
    pub holds: Option<Rank>,
    /// How often it has failed lately.
    pub strikes: u32,
}

/// Puts a host in a slot. Its former slot falls vacant, and the slot's holder becomes a spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Move {
    pub host: HostId,
    pub slot: Slot,
}

impl Floor<'_> {
    /// The moves that complete as many groups as possible.
    pub fn fill(&self) -> Vec<Move> {
        Vec::new()
    }

    /// The spare that is best placed to relieve the holder of a slot.
    pub fn understudy(&self, _slot: Slot) -> Option<HostId> {
        None
    }
}
