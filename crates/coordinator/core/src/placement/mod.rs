//! Which host takes which slot.
//!
//! A *block* is `hosts_per_domain` consecutive ranks of a group, which normally share a domain.
//! A slot is *open* if it is vacant or its occupant has failed, and a group is *broken* if it is
//! that is not participating and has an open slot.
//!
//! Once the run has gathered, hosts move only to leave a group without an open slot, and never out
//! of such a group. So every move is paid for by one more whole group, and none can be undone
//! without a new fault.

mod blocks;
mod borrow;
mod initial;
mod pool;
mod repack;
#[cfg(test)]
mod tests;

use spareline_protocol::{DomainId, GroupSet, HostId, PlacementHint, Rank, RunSpec, Slot};

use self::pool::Pool;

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

impl Layout<'_> {
    /// The moves that complete as many groups as possible, to be made in order.
    ///
    /// Spares that could not complete a group stay idle, ready for a fault that they can mend.
    pub fn fill(&self) -> Vec<Move> {
        let broken = self.broken_groups();
        if broken.is_empty() {
            Vec::new()
        } else if self.starting_up {
            initial::fill(self, &broken)
        } else if self.spec.borrow_spares {
            borrow::fill(self, broken)
        } else {
            repack::fill(self, broken)
        }
    }

    /// The spare that is best placed to relieve the holder of a slot.
    pub fn replacement(&self, slot: Slot) -> Option<HostId> {
        if !self.spec.has_slot(slot) {
            return None;
        }
        let mut pool = Pool::new(self.spares.iter().map(Into::into));
        let own = self.home(self.block_of(slot)).and_then(|home| {
            pool.take_holder(slot.rank, Some(home)).or_else(|| pool.take_from(home))
        });
        if own.is_some() || !self.spec.borrow_spares {
            return own;
        }
        pool.take_holder(slot.rank, None).or_else(|| pool.take_borrowed().map(|(host, _)| host))
    }
}

/// Offers each open slot to `find`, and keeps those for which it has no host.
fn assign(
    open: &mut Vec<blocks::Opening>,
    moves: &mut Vec<Move>,
    mut find: impl FnMut(&blocks::Opening) -> Option<HostId>,
) {
    open.retain(|opening| {
        let found = find(opening);
        moves.extend(found.map(|host| Move { host, slot: opening.slot }));
        found.is_none()
    });
}
