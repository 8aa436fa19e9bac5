//! Completes groups when a segment must stay within one domain.
//!
//! A group is completed with the spares of its own domains if there are enough. The segments of the
//! remaining broken groups are then recombined into as many whole groups as possible:
//!
//! ```text
//! g0  [ok] [broken]        g0  [ok] [ok, from g1]
//! g1  [broken] [ok]   =>   g1  [broken] [vacant]
//! ```

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{DomainId, GroupId, Slot};

use super::pool::{Candidate, Pool};
use super::segments::{Broken, Opening, Segment, assign};
use super::{Move, Occupancy};

pub(super) fn fill(occupancy: &Occupancy, mut broken: Vec<Broken>) -> Vec<Move> {
    let mut pool = Pool::new(occupancy.spares.iter().map(Into::into));
    let mut moves = Vec::new();
    broken.retain(|group| {
        !complete_from_home(occupancy, group.group, &mut pool, &mut moves) && !group.unsettled
    });
    let repacked = repack(occupancy, broken.iter().map(|group| group.group).collect(), &pool);
    if keeps_every_lane(occupancy, &repacked) {
        moves.extend(repacked);
    }
    moves
}

/// Completes a group with the spares of its own domains, if there are enough.
fn complete_from_home(
    occupancy: &Occupancy,
    group: GroupId,
    pool: &mut Pool,
    moves: &mut Vec<Move>,
) -> bool {
    let mut open: Vec<_> = occupancy.openings(group).collect();
    let mut wanted = BTreeMap::<_, usize>::new();
    for opening in &open {
        *wanted.entry(opening.home).or_default() += 1;
    }
    let enough = wanted.iter().all(|(home, &n)| home.is_some_and(|home| pool.left_in(home) >= n));
    if enough {
        assign_from_home(pool, &mut open, moves);
    }
    enough
}

fn assign_from_home(pool: &mut Pool, open: &mut Vec<Opening>, moves: &mut Vec<Move>) {
    assign(open, moves, |open| pool.take_holder(open.slot.rank, Some(open.home?)));
    assign(open, moves, |open| pool.take_from(open.home?));
    assert!(open.is_empty(), "a domain is chosen only if it has the hosts");
}

fn repack(occupancy: &Occupancy, mut groups: Vec<GroupId>, spares: &Pool) -> Vec<Move> {
    let segments = |groups: &[GroupId], whole: bool| -> Vec<Segment> {
        let all = groups.iter().flat_map(|&group| occupancy.segments(group));
        all.filter(|&segment| occupancy.is_whole(segment) == whole).collect()
    };
    if groups.is_empty() {
        return Vec::new();
    }
    let loose = segments(&groups, false).into_iter().flat_map(|segment| occupancy.slots(segment));
    let mut pool =
        Pool::new(spares.rest().chain(loose.filter_map(|slot| unassign(occupancy, slot))));
    // How many segments each domain could form from its spares and the hosts of broken segments.
    let mut capacity: BTreeMap<DomainId, usize> = (pool.counts_by_domain())
        .map(|(domain, hosts)| (domain, hosts / occupancy.segment_size()))
        .filter(|&(_, segments)| segments > 0)
        .collect();
    let supply = segments(&groups, true).len() + capacity.values().sum::<usize>();

    groups.sort_by_cached_key(|&group| segments(&[group], false).len());
    let (chosen, given_up) =
        groups.split_at(groups.len().min(supply / occupancy.segments_per_group()));
    let (mut gaps, mut salvage) = (segments(chosen, false), segments(given_up, true));

    // Each gap is filled in the cheapest way that works: from its home domain, so that most hosts
    // stay; with a whole segment of the same ranks, which keep their state; or with hosts that all
    // resync.
    let (mut rebuilt, mut moves) = (Vec::new(), Vec::new());
    gaps.retain(|&gap| {
        let home = occupancy.home(gap).filter(|&home| claim(&mut capacity, home));
        rebuilt.extend(home.map(|home| (gap, home)));
        home.is_none()
    });
    gaps.retain(|&gap| {
        let twin = salvage.iter().rposition(|segment| segment.position == gap.position);
        twin.map(|twin| moves.extend(shift(occupancy, salvage.remove(twin), gap))).is_none()
    });
    let mut roomy = capacity.into_iter().flat_map(|(domain, n)| std::iter::repeat_n(domain, n));
    for gap in gaps {
        if let Some(domain) = roomy.next() {
            rebuilt.push((gap, domain));
        } else {
            let segment = salvage.pop().expect("groups are chosen by the segments that there are");
            moves.extend(shift(occupancy, segment, gap));
        }
    }
    rebuild(occupancy, &rebuilt, &mut pool, &mut moves);
    moves
}

fn unassign(occupancy: &Occupancy, slot: Slot) -> Option<Candidate> {
    let assigned = occupancy.healthy(slot)?;
    let (host, domain) = (assigned.host, assigned.domain);
    Some(Candidate { domain, assigned: true, failure_count: 0, holds: Some(slot.rank), host })
}

fn claim(capacity: &mut BTreeMap<DomainId, usize>, domain: DomainId) -> bool {
    capacity
        .get_mut(&domain)
        .filter(|segments| **segments > 0)
        .map(|segments| *segments -= 1)
        .is_some()
}

/// Moves a whole segment.
fn shift(occupancy: &Occupancy, from: Segment, to: Segment) -> impl Iterator<Item = Move> {
    let hosts = occupancy.slots(from).filter_map(|slot| occupancy.occupant(slot));
    hosts.zip(occupancy.slots(to)).map(|(assigned, slot)| Move { host: assigned.host, slot })
}

/// Fills each segment from its domain. Hosts that are in the right place already stay.
fn rebuild(
    occupancy: &Occupancy,
    segments: &[(Segment, DomainId)],
    pool: &mut Pool,
    moves: &mut Vec<Move>,
) {
    let mut open = Vec::new();
    for &(segment, domain) in segments {
        for slot in occupancy.slots(segment) {
            let stays = occupancy
                .healthy(slot)
                .filter(|assigned| assigned.domain == domain)
                .and_then(|assigned| {
                    pool.take_holder_if(slot.rank, |holder| holder.host == assigned.host)
                });
            if stays.is_none() {
                open.push(Opening { slot, home: Some(domain) });
            }
        }
    }
    assign_from_home(pool, &mut open, moves);
}

/// Whether each lane keeps one of its healthy hosts. Otherwise the moves would force a restore, and
/// it is better to wait for a repair, unless a restore is needed anyway.
fn keeps_every_lane(occupancy: &Occupancy, moves: &[Move]) -> bool {
    let spec = occupancy.spec;
    let new_rank: BTreeMap<_, _> = moves.iter().map(|to| (to.host, to.slot.rank)).collect();
    let refilled: BTreeSet<_> = moves.iter().map(|to| to.slot).collect();
    let restore_due = spec.ranks().any(|rank| spec.lane(rank).all(|slot| occupancy.is_open(slot)));
    spec.ranks().all(|rank| {
        let mut healthy = spec
            .lane(rank)
            .filter_map(|slot| Some((slot, occupancy.healthy(slot)?.host)))
            .peekable();
        healthy.peek().is_none()
            || healthy.any(|(slot, host)| match new_rank.get(&host) {
                Some(&new_rank) => new_rank == rank,
                None => restore_due || !refilled.contains(&slot),
            })
    })
}
