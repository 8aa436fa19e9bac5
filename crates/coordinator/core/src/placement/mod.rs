//! Decides which host takes which slot.
//!
//! A *segment* is `hosts_per_domain` consecutive ranks of a group, which normally share a domain. A
//! slot is *open* if it is vacant or its occupant has failed. A group is *broken* if it is not
//! participating and has an open slot.
//!
//! Ranks that must share a machine are placed as if they were one host. See `machines`.
//! Spares of a group's own zone go first. See `zones`.
//!
//! After start-up, a host is moved only to complete a broken group, and never out of a complete
//! one. Every set of moves therefore gains a whole group, and only a new fault can undo it.
//! A borrowed host later hands its slot over to a spare that is nearer. See `gather`.

mod borrow;
mod gather;
mod initial;
mod machines;
mod occupancy;
mod pool;
mod repack;
mod segments;
#[cfg(test)]
mod tests;
mod zones;

use spareline_protocol::{HostId, Slot};

pub use self::occupancy::{FAILURES_TOLERATED_MAX, Health, Move, Occupancy, Occupant, Spare};
use self::{machines::Units, pool::Pool};

impl Occupancy<'_> {
    /// The moves that complete as many groups as possible, to be made in order.
    ///
    /// Spares that could not complete a group stay idle, so that they are available for the next
    /// fault.
    pub fn fill(&self) -> Vec<Move> {
        let broken = self.broken_groups();
        if broken.is_empty() {
            Vec::new()
        } else if let Some(moves) = self.fill_in_zones(&broken) {
            moves
        } else if self.hosts_per_block > 1 {
            let units = Units::repaired(self);
            units.moves_of_hosts(&units.occupancy().fill())
        } else if self.starting_up {
            initial::fill(self, &broken)
        } else if self.spec.borrow_spares {
            borrow::fill(self, broken)
        } else {
            repack::fill(self, broken)
        }
    }

    /// The best spares to take over a slot from its holder: one, or one for each slot of its machine
    /// block if that must move. It is empty if there are none.
    pub fn replacements(&self, slot: Slot) -> Vec<Move> {
        let Some(holder) = self.spec.has_slot(slot).then(|| self.occupant(slot)).flatten() else {
            return Vec::new();
        };
        if let Some(moves) = self.replacements_in_zones(slot) {
            return moves;
        }
        let to = |host| Move { host, slot };
        if self.hosts_per_block == 1 {
            return Vec::from_iter(self.best_spare(slot).map(to));
        }
        let neighbours = self.spares.iter().filter(|it| it.machine == holder.machine);
        if let Some(host) = self.neighbour_for(slot, neighbours) {
            return vec![to(host)];
        }
        let units = Units::of_spares(self);
        units.moves_of_hosts(&units.occupancy().replacements(units.block_of(slot)))
    }

    fn best_spare(&self, slot: Slot) -> Option<HostId> {
        let mut pool = Pool::new(self.spares.iter().map(Into::into));
        let own = self.home(self.segment_of(slot)).and_then(|home| {
            pool.take_holder(slot.rank, Some(home)).or_else(|| pool.take_from(home))
        });
        if own.is_some() || !self.spec.borrow_spares {
            return own;
        }
        pool.take_holder(slot.rank, None).or_else(|| pool.take_borrowed().map(|(host, _)| host))
    }
}
