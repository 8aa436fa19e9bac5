//! Queries on an [`Occupancy`]: its segments, their home domains, and the open slots of each group.

use std::cmp::Reverse;

use spareline_protocol::{DomainId, GroupId, HostId, Rank, Slot};

use super::{Health, Move, Occupancy, Occupant};

/// The ranks of one group that belong in one domain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Segment {
    pub group: GroupId,
    /// The segment's index within its group. Segments with the same position hold the same ranks.
    pub position: u32,
}

/// A slot that needs a host, and the domain that the host should come from.
#[derive(Clone, Copy, Debug)]
pub(super) struct Opening {
    pub slot: Slot,
    pub home: Option<DomainId>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Broken {
    pub group: GroupId,
    pub open: usize,
    /// Whether an occupant is suspect. The group may then need more hosts than `open`, and none of
    /// its hosts is moved away.
    pub unsettled: bool,
}

impl Occupancy<'_> {
    /// The broken groups, those that are easiest to complete first.
    pub(super) fn broken_groups(&self) -> Vec<Broken> {
        let describe = |group| Broken {
            group,
            open: self.spec.members(group).filter(|&slot| self.is_open(slot)).count(),
            unsettled: self.spec.members(group).any(|slot| {
                self.occupant(slot).is_some_and(|assigned| assigned.health == Health::Suspect)
            }),
        };
        let out = self.spec.group_ids().filter(|&group| !self.training.contains(group));
        let mut broken: Vec<_> = out.map(describe).filter(|group| group.open > 0).collect();
        broken.sort_by_key(|group| (group.unsettled, group.open));
        broken
    }

    pub(super) fn occupant(&self, slot: Slot) -> Option<Occupant> {
        self.assigned_slots[self.spec.slot_index(slot)]
    }

    pub(super) fn healthy(&self, slot: Slot) -> Option<Occupant> {
        self.occupant(slot).filter(|assigned| assigned.health == Health::Healthy)
    }

    pub(super) fn is_open(&self, slot: Slot) -> bool {
        self.occupant(slot).is_none_or(|assigned| assigned.health == Health::Failed)
    }

    pub(super) fn segment_size(&self) -> usize {
        self.spec.hosts_per_domain as usize
    }

    pub(super) fn segments_per_group(&self) -> usize {
        self.spec.hosts_per_group as usize / self.segment_size()
    }

    pub(super) fn segment_of(&self, slot: Slot) -> Segment {
        Segment { group: slot.group, position: slot.rank.0 / self.spec.hosts_per_domain }
    }

    pub(super) fn segments(&self, group: GroupId) -> impl Iterator<Item = Segment> + use<> {
        (0..self.segments_per_group() as u32).map(move |position| Segment { group, position })
    }

    pub(super) fn slots(&self, segment: Segment) -> impl Iterator<Item = Slot> + Clone + use<> {
        let size = self.spec.hosts_per_domain;
        let ranks = segment.position * size..(segment.position + 1) * size;
        ranks.map(move |rank| Slot { group: segment.group, rank: Rank(rank) })
    }

    pub(super) fn is_whole(&self, segment: Segment) -> bool {
        !self.slots(segment).any(|slot| self.is_open(slot))
    }

    /// The domain that most of a segment's live hosts are in, or else most of its failed ones.
    pub(super) fn home(&self, segment: Segment) -> Option<DomainId> {
        let occupants = self.slots(segment).filter_map(|slot| self.occupant(slot));
        let mut votes: Vec<_> = occupants
            .map(|assigned| (assigned.health != Health::Failed, assigned.domain))
            .collect();
        votes.sort_unstable();
        let tallies = votes.chunk_by(PartialEq::eq).map(|same| (same[0], same.len()));
        let winner = tallies.max_by_key(|&((live, domain), count)| (live, count, Reverse(domain)));
        winner.map(|((_, domain), _)| domain)
    }

    /// The open slots of a group, by rank.
    pub(super) fn openings(&self, group: GroupId) -> impl Iterator<Item = Opening> {
        self.segments(group).filter(|&segment| !self.is_whole(segment)).flat_map(|segment| {
            let home = self.home(segment);
            let open = self.slots(segment).filter(|&slot| self.is_open(slot));
            open.map(move |slot| Opening { slot, home })
        })
    }
}

/// Fills each open slot for which `find` returns a host, and leaves the others in `open`.
pub(super) fn assign(
    open: &mut Vec<Opening>,
    moves: &mut Vec<Move>,
    mut find: impl FnMut(&Opening) -> Option<HostId>,
) {
    open.retain(|opening| {
        let found = find(opening);
        moves.extend(found.map(|host| Move { host, slot: opening.slot }));
        found.is_none()
    });
}
