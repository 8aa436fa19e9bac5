//! The input and the output of placement.

use spareline_protocol::{
    DomainId, GroupSet, HostId, MachineId, PlacementHint, Rank, RunSpec, Slot,
};

/// A host with more recent failures than this is replaced whatever their cause.
pub const FAILURES_TOLERATED_MAX: u32 = 2;

/// The slots and the spares of a run, from which placement decides its moves.
#[derive(Clone)]
pub struct Occupancy<'a> {
    /// The run's shape and its rule for borrowing spares.
    pub spec: &'a RunSpec,
    /// How many consecutive ranks must share a machine.
    pub hosts_per_block: u32,
    /// The occupant of each slot, by [`RunSpec::slot_index`].
    pub assigned_slots: Vec<Option<Occupant>>,
    /// Live hosts without a slot that may be given one.
    pub spares: Vec<Spare>,
    /// The zone of each host, by [`HostId`]. If this is empty, placement ignores zones.
    pub zones: Vec<&'a str>,
    /// The participating groups, whose hosts are never moved.
    pub training: GroupSet,
    /// Whether the run is still waiting for its first hosts. Placement hints then count, and a
    /// vacant slot waits for a host of its own domain instead of borrowing one.
    pub starting_up: bool,
}

impl Occupancy<'_> {
    /// Has the occupant of this slot replaced, if that completes its group.
    pub fn fail(&mut self, slot: Slot) {
        if let Some(occupant) = &mut self.assigned_slots[self.spec.slot_index(slot)] {
            occupant.health = Health::Failed;
        }
    }

    /// Leaves out the spares that have failed repeatedly, as long as enough others remain. A slot's
    /// own domain is preferred, so two bad hosts of it would otherwise replace each other for ever.
    #[must_use]
    pub fn without_unreliable_spares(mut self) -> Self {
        // Whether enough remain then depends on their machines, so `machines` does this for units.
        if self.hosts_per_block > 1 {
            return self;
        }
        let is_open = |it: &&Option<Occupant>| it.is_none_or(|it| it.health == Health::Failed);
        let needed = self.assigned_slots.iter().filter(is_open).count().max(1);
        // A host that has asked to stay a spare fills no slot at the start.
        let is_willing =
            |it: &&Spare| !self.starting_up || it.placement_hint != PlacementHint::Spare;
        let mut counts =
            Vec::from_iter(self.spares.iter().filter(is_willing).map(|it| it.failure_count));
        counts.sort_unstable();
        if let Some(&worst_needed) = counts.get(needed - 1).filter(|_| self.spec.borrow_spares) {
            let most = worst_needed.max(FAILURES_TOLERATED_MAX - 1);
            self.spares.retain(|spare| spare.failure_count <= most);
        }
        self
    }
}

/// The host that holds a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Occupant {
    /// Which host this is.
    pub host: HostId,
    /// The host's failure domain.
    pub domain: DomainId,
    /// The machine that it runs on.
    pub machine: MachineId,
    /// Whether the host should be replaced.
    pub health: Health,
}

/// Whether a slot's occupant should be replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// The host works. It may be moved if its group cannot be completed.
    Healthy,
    /// The host may yet come back, so it is neither replaced nor moved.
    Suspect,
    /// The host is replaced if that completes its group.
    Failed,
}

/// A live host without a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spare {
    /// Which host this is.
    pub host: HostId,
    /// The host's failure domain.
    pub domain: DomainId,
    /// The machine that it runs on.
    pub machine: MachineId,
    /// Where the host asked to start.
    pub placement_hint: PlacementHint,
    /// The rank whose current state the host already has. It needs no resync in that rank.
    pub holds: Option<Rank>,
    /// How often the host has been blamed recently.
    pub failure_count: u32,
}

/// Puts a host in a slot. The host's former slot becomes vacant, and the slot's former holder
/// becomes a spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Move {
    /// The host that moves.
    pub host: HostId,
    /// The slot that it takes.
    pub slot: Slot,
}
