//! Assigns hosts as they arrive, before the first step.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{DomainId, PlacementHint};

use super::pool::Pool;
use super::segments::{Broken, Segment};
use super::{Move, Occupancy};

pub(super) fn fill(occupancy: &Occupancy, broken: &[Broken]) -> Vec<Move> {
    let (mut moves, mut pool) = grant_hints(occupancy);
    if pool.rest().next().is_none() {
        return moves;
    }
    let granted: BTreeSet<_> = moves.iter().map(|granted| granted.slot).collect();
    let open = |segment| {
        occupancy.slots(segment).filter(|s| occupancy.is_open(*s) && !granted.contains(s))
    };
    let mut segments: Vec<_> =
        broken.iter().flat_map(|broken| occupancy.segments(broken.group)).collect();
    segments.sort_by_key(|segment| segment.group);
    let (empty, begun): (Vec<Segment>, Vec<Segment>) =
        segments.iter().partition(|&&segment| open(segment).count() == occupancy.segment_size());

    let mut fill_segment = |segment, domain, pool: &mut Pool| {
        let hosts = std::iter::from_fn(|| pool.take_from(domain));
        moves.extend(open(segment).zip(hosts).map(|(slot, host)| Move { host, slot }));
    };
    for segment in begun {
        if let Some(home) = occupancy.home(segment) {
            fill_segment(segment, home, &mut pool);
        }
    }
    for (&segment, domain) in empty.iter().zip(choose_domains(occupancy, &pool, empty.len())) {
        fill_segment(segment, domain, &mut pool);
    }
    moves
}

/// Assigns the hosts that asked for an open slot, and returns a pool of those that will take any
/// slot.
fn grant_hints(occupancy: &Occupancy) -> (Vec<Move>, Pool) {
    let mut spares: Vec<_> = occupancy.spares.iter().collect();
    spares.sort_by_key(|spare| (spare.failure_count, spare.host));
    let (mut moves, mut willing, mut granted) = (Vec::new(), Vec::new(), BTreeSet::new());
    let is_free = |slot| {
        occupancy.spec.has_slot(slot)
            && occupancy.is_open(slot)
            && !occupancy.training.contains(slot.group)
    };
    for spare in spares {
        match spare.placement_hint {
            PlacementHint::Slot(slot) if is_free(slot) && granted.insert(slot) => {
                moves.push(Move { host: spare.host, slot });
            }
            PlacementHint::Slot(_) | PlacementHint::Any => willing.push(spare.into()),
            PlacementHint::Spare => {}
        }
    }
    (moves, Pool::new(willing.into_iter()))
}

/// Chooses a domain for each of up to `wanted` segments.
///
/// Domains get segments in turn, so that each keeps some spares. The result is sorted, so that a
/// domain's segments are in as few groups as possible and its loss takes out few groups.
fn choose_domains(occupancy: &Occupancy, pool: &Pool, wanted: usize) -> Vec<DomainId> {
    let mut assigned = BTreeMap::<DomainId, usize>::new();
    for occupant in occupancy.assigned_slots.iter().flatten() {
        *assigned.entry(occupant.domain).or_default() += 1;
    }
    let size = occupancy.segment_size();
    let bids = pool.counts_by_domain().flat_map(|(domain, left)| {
        let has = assigned.get(&domain).map_or(0, |hosts| hosts / size);
        (has..has + left / size).map(move |nth| (nth, domain))
    });
    let mut bids: Vec<_> = bids.collect();
    bids.sort_unstable();
    let mut domains: Vec<_> = bids.into_iter().take(wanted).map(|(_, domain)| domain).collect();
    domains.sort_unstable();
    domains
}
