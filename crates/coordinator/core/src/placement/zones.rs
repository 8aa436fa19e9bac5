//! Keeps each group in as small a zone as the spares allow.
//!
//! Placement is first solved inside each pod, with that pod's spares and groups, then inside each
//! site, and last for the whole run. The other modules solve each of those, and know no zones.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use spareline_protocol::{GroupId, HostId, PlacementHint, Slot};

use super::{Move, Occupancy, Spare, segments::Broken};

/// The first `depth` names of a zone's path.
fn outer(zone: &str, depth: usize) -> &str {
    zone.match_indices('/').nth(depth - 1).map_or(zone, |(end, _)| &zone[..end])
}

impl<'a> Occupancy<'a> {
    /// The moves that complete groups inside the smallest zones that can, or `None` if zones have no
    /// say. At the start no group spans zones, since its own zone's hosts may yet arrive.
    pub(super) fn fill_in_zones(&self, broken: &[Broken]) -> Option<Vec<Move>> {
        let has_hint = |it: &Spare| matches!(it.placement_hint, PlacementHint::Slot(_));
        if self.starting_up && self.spares.iter().any(has_hint) {
            return None;
        }
        let mut fills = self.depths().map(|depth| self.fill_at(depth, broken));
        if self.starting_up { fills.next() } else { fills.find(|moves| !moves.is_empty()) }
    }

    /// The replacements for a slot from the smallest zone around it that has any.
    pub(super) fn replacements_in_zones(&self, slot: Slot) -> Option<Vec<Move>> {
        let mut found = self.depths().filter_map(|depth| {
            let home = outer(self.zone_wanted(slot)?, depth);
            let is_near = |it: &Spare| outer(self.zone_of(it.host), depth) == home;
            let spares = self.spares.iter().copied().filter(is_near).collect();
            Some(self.with_only(spares).replacements(slot))
        });
        found.find(|moves| !moves.is_empty())
    }

    fn fill_at(&self, depth: usize, broken: &[Broken]) -> Vec<Move> {
        let mut spares = BTreeMap::<_, Vec<_>>::new();
        for &spare in &self.spares {
            spares.entry(outer(self.zone_of(spare.host), depth)).or_default().push(spare);
        }
        let homes = Vec::from_iter(broken.iter().map(|it| self.zone_of_openings(it.group, depth)));
        let is_empty = |it: &&Broken| it.open == self.spec.hosts_per_group as usize;
        // A group that has lost every host may move to another zone, if its own has no spares for it.
        for may_move in [self.starting_up, true].into_iter().dedup() {
            let (mut moves, mut served) = (Vec::new(), BTreeSet::new());
            for (&zone, spares) in &spares {
                let at_home = broken.iter().zip(&homes).filter(|it| *it.1 == Some(zone));
                let at_home = at_home.map(|it| it.0).filter(|it| !may_move || !is_empty(it));
                let mut groups = Vec::from_iter(at_home);
                let room = self.room_for_groups(spares, groups.iter().map(|it| it.open).sum());
                let movers = broken.iter().filter(|it| is_empty(it) && !served.contains(&it.group));
                groups.extend(self.fitting(movers.collect(), if may_move { room } else { 0 }));
                if !groups.is_empty() {
                    let mut inside = self.with_only(spares.clone());
                    inside.training = self.spec.group_ids().collect();
                    groups.iter().for_each(|it| inside.training.remove(it.group));
                    moves.extend(inside.fill());
                    served.extend(moves.iter().map(|to| to.slot.group));
                }
            }
            if !moves.is_empty() {
                return moves;
            }
        }
        Vec::new()
    }

    /// The first of these groups that fit in a zone's `room`. At the start a block of
    /// `groups_per_zone` is taken whole or not at all, since its own zone's hosts may yet arrive.
    fn fitting<'b>(&self, mut groups: Vec<&'b Broken>, room: usize) -> Vec<&'b Broken> {
        groups.sort_by_key(|it| self.spec.zone_block(it.group));
        let block = |it: &&Broken| self.spec.zone_block(it.group).filter(|_| self.starting_up);
        let mut taken = Vec::new();
        for together in groups.chunk_by(|a, b| block(a).is_some() && block(a) == block(b)) {
            if taken.len() + together.len() > room {
                break;
            }
            taken.extend(together);
        }
        taken
    }

    /// How many further groups these spares can form once `open` other slots are filled. At the start
    /// a segment borrows nothing, so only whole segments count.
    fn room_for_groups(&self, spares: &[Spare], open: usize) -> usize {
        let size = if self.starting_up { self.segment_size() } else { 1 };
        let is_willing =
            |it: &&Spare| !self.starting_up || it.placement_hint != PlacementHint::Spare;
        let by_domain = spares.iter().filter(is_willing).counts_by(|it| it.domain);
        let hosts: usize = by_domain.values().map(|hosts| hosts / size * size).sum();
        hosts.saturating_sub(open) / self.spec.hosts_per_group as usize
    }

    /// The zone at this depth that all open slots of a group belong in, if they agree.
    fn zone_of_openings(&self, group: GroupId, depth: usize) -> Option<&'a str> {
        let of_group = self.commonest_zone(self.spec.members(group))?;
        let broken = self.segments(group).filter(|&it| !self.is_whole(it));
        let zones = broken.map(|it| self.live_zone(self.slots(it)).unwrap_or(of_group));
        zones.map(|it| outer(it, depth)).all_equal_value().ok()
    }

    /// The zone of the slot's mates in its segment, or else that of its group.
    fn zone_wanted(&self, slot: Slot) -> Option<&'a str> {
        let mates = self.slots(self.segment_of(slot)).filter(|&it| it != slot);
        self.live_zone(mates).or_else(|| self.commonest_zone(self.spec.members(slot.group)))
    }

    /// The zone of most live hosts in these slots, or else of most failed ones.
    pub(super) fn commonest_zone(
        &self,
        slots: impl Iterator<Item = Slot> + Clone,
    ) -> Option<&'a str> {
        self.live_zone(slots.clone()).or_else(|| self.most_frequent(slots))
    }

    fn live_zone(&self, slots: impl Iterator<Item = Slot>) -> Option<&'a str> {
        self.most_frequent(slots.filter(|&it| !self.is_open(it)))
    }

    fn most_frequent(&self, slots: impl Iterator<Item = Slot>) -> Option<&'a str> {
        let zones = slots.filter_map(|it| self.occupant(it)).map(|it| self.zone_of(it.host));
        zones.sorted().dedup_with_count().max().map(|(_, zone)| zone)
    }

    /// The depths of the run's zones, innermost first. A run in a single zone has none.
    fn depths(&self) -> impl Iterator<Item = usize> + use<> {
        let deepest = match self.zones.iter().all_equal() && !self.starting_up {
            true => None,
            false => self.zones.iter().map(|it| it.split_terminator('/').count()).max(),
        };
        (1..=deepest.unwrap_or(0)).rev()
    }

    pub(super) fn zone_of(&self, host: HostId) -> &'a str {
        self.zones.get(host.index()).copied().unwrap_or_default()
    }

    pub(super) fn with_only(&self, spares: Vec<Spare>) -> Self {
        let (assigned_slots, training) = (self.assigned_slots.clone(), self.training.clone());
        Self { assigned_slots, spares, training, zones: Vec::new(), ..*self }
    }
}
