//! Assigning hosts as they arrive, before the first step.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{DomainId, PlacementHint};

use super::pool::Pool;
use super::survey::{Block, Broken};
use super::{Floor, Move};

pub(super) fn fill(floor: &Floor, broken: &[Broken]) -> Vec<Move> {
    let (mut moves, mut pool) = grant_placement_hints(floor);
    let granted: BTreeSet<_> = moves.iter().map(|granted| granted.slot).collect();
    let open = |block| floor.slots(block).filter(|s| floor.is_open(*s) && !granted.contains(s));
    let mut blocks: Vec<_> = broken.iter().flat_map(|broken| floor.blocks(broken.group)).collect();
    blocks.sort_by_key(|block| block.group);
    let (empty, begun): (Vec<Block>, Vec<Block>) =
        blocks.iter().partition(|&&block| open(block).count() == floor.block_size());

    let mut assignment = |block, domain, pool: &mut Pool| {
        let hosts = std::iter::from_fn(|| pool.take_from(domain));
        moves.extend(open(block).zip(hosts).map(|(slot, host)| Move { host, slot }));
    };
    for block in begun {
        if let Some(home) = floor.home(block) {
            assignment(block, home, &mut pool);
        }
    }
    for (&block, domain) in empty.iter().zip(deal_blocks(floor, &pool, empty.len())) {
        assignment(block, domain, &mut pool);
    }
    moves
}

/// Assigns the hosts that asked for an open slot, and pools those that will take any.
fn grant_placement_hints(floor: &Floor) -> (Vec<Move>, Pool) {
    let mut spares: Vec<_> = floor.spares.iter().collect();
    spares.sort_by_key(|spare| (spare.failure_count, spare.host));
    let (mut moves, mut willing, mut granted) = (Vec::new(), Vec::new(), BTreeSet::new());
    let is_free = |slot| {
        floor.spec.has_slot(slot) && floor.is_open(slot) && !floor.training.contains(slot.group)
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

/// Chooses a domain for each of up to `wanted` blocks.
///
/// Domains get blocks in turn, so that each keeps some spares. The result is sorted, so that a
/// domain with several blocks has them in few groups, and its loss costs few.
fn deal_blocks(floor: &Floor, pool: &Pool, wanted: usize) -> Vec<DomainId> {
    let mut assigned = BTreeMap::<DomainId, usize>::new();
    for occupant in floor.assigned_slots.iter().flatten() {
        *assigned.entry(occupant.domain).or_default() += 1;
    }
    let size = floor.block_size();
    let bids = pool.stock().flat_map(|(domain, left)| {
        let has = assigned.get(&domain).map_or(0, |hosts| hosts / size);
        (has..has + left / size).map(move |nth| (nth, domain))
    });
    let mut bids: Vec<_> = bids.collect();
    bids.sort_unstable();
    let mut domains: Vec<_> = bids.into_iter().take(wanted).map(|(_, domain)| domain).collect();
    domains.sort_unstable();
    domains
}
