//! Completes groups when a host of any domain may take any slot.

use std::collections::BTreeSet;

use spareline_protocol::{GroupSet, HostId, Rank};

use super::pool::Pool;
use super::segments::{Broken, Opening, assign};
use super::{Move, Occupancy};

pub(super) fn fill(occupancy: &Occupancy, broken: Vec<Broken>) -> Vec<Move> {
    let (settled, unsettled) = broken.split_at(broken.partition_point(|group| !group.unsettled));
    let ranks = occupancy.spec.hosts_per_group as usize;
    let hosts =
        occupancy.spares.len() + settled.iter().map(|group| ranks - group.open).sum::<usize>();
    let (chosen, given_up) = settled.split_at(settled.len().min(hosts / ranks));

    // A group with a suspect host gets only the spares that no other group can use.
    let needed: usize = chosen.iter().map(|group| group.open).sum();
    let mut surplus = occupancy.spares.len().saturating_sub(needed);
    let affordable = unsettled.iter().take_while(|group| {
        surplus.checked_sub(group.open).inspect(|&rest| surplus = rest).is_some()
    });
    let mut open: Vec<_> =
        chosen.iter().chain(affordable).flat_map(|group| occupancy.openings(group.group)).collect();
    if open.is_empty() {
        return Vec::new();
    }

    let mut pool = Pool::new(occupancy.spares.iter().map(Into::into));
    // A host is taken from its group only if that completes another, or it could be taken back.
    let mut salvage = Salvage::new(occupancy, if chosen.is_empty() { &[] } else { given_up });
    let mut moves = Vec::new();
    let mut endangered = endangered_lanes(occupancy, given_up);
    assign(&mut open, &mut moves, |&Opening { slot, .. }| {
        endangered.take(&slot.rank)?;
        salvage.take(slot.rank).or_else(|| pool.take_holder(slot.rank, None))
    });
    // Every slot tries its own domain before any slot borrows. Otherwise a borrowed spare could be
    // missed in its own domain, which would then have to borrow too.
    assign(&mut open, &mut moves, |open| pool.take_holder(open.slot.rank, Some(open.home?)));
    assign(&mut open, &mut moves, |open| pool.take_from(open.home?));
    assign(&mut open, &mut moves, |open| pool.take_holder(open.slot.rank, None));
    take_loans(occupancy, &mut pool, &mut open, &mut moves);
    assign(&mut open, &mut moves, |open| salvage.take(open.slot.rank));
    let mut others = salvage.lanes.into_iter().flatten();
    assign(&mut open, &mut moves, |_| others.next());
    assert!(open.is_empty(), "groups are chosen by the hosts that there are");
    moves
}

/// Borrows spares from other domains. A segment that has lost all its hosts is refilled from as few
/// domains as possible.
fn take_loans(
    occupancy: &Occupancy,
    pool: &mut Pool,
    open: &mut Vec<Opening>,
    moves: &mut Vec<Move>,
) {
    let mut last_loan = None;
    assign(open, moves, |open| {
        let segment = occupancy.segment_of(open.slot);
        let again = last_loan.filter(|&(lent_to, _)| lent_to == segment);
        if let Some(host) = again.and_then(|(_, domain)| pool.take_from(domain)) {
            return Some(host);
        }
        let (host, domain) = pool.take_borrowed()?;
        last_loan = occupancy
            .slots(segment)
            .all(|slot| occupancy.is_open(slot))
            .then_some((segment, domain));
        Some(host)
    });
}

/// The lanes whose state may exist only on spares and in the groups that are given up. One host
/// with that state must get a slot of its own rank before the others may change rank.
fn endangered_lanes(occupancy: &Occupancy, given_up: &[Broken]) -> BTreeSet<Rank> {
    let given_up: GroupSet = given_up.iter().map(|group| group.group).collect();
    let stays = |slot| occupancy.healthy(slot).is_some() && !given_up.contains(slot.group);
    occupancy.spec.ranks().filter(|&rank| !occupancy.spec.lane(rank).any(stays)).collect()
}

/// The healthy hosts of the groups that cannot be completed, by rank.
struct Salvage {
    /// The most broken group is last, so that it is used up before the next is touched.
    lanes: Vec<Vec<HostId>>,
}

impl Salvage {
    fn new(occupancy: &Occupancy, given_up: &[Broken]) -> Self {
        let mut lanes = vec![Vec::new(); occupancy.spec.hosts_per_group as usize];
        for slot in given_up.iter().flat_map(|group| occupancy.spec.members(group.group)) {
            lanes[slot.rank.index()].extend(occupancy.healthy(slot).map(|assigned| assigned.host));
        }
        Self { lanes }
    }

    fn take(&mut self, rank: Rank) -> Option<HostId> {
        self.lanes[rank.index()].pop()
    }
}
