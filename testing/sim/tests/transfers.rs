//! A returning group gets the state over its trainers' own network, in one round.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_protocol::{GroupId, NeedsGroup};
use spareline_sim::{Disk, Fault, Node, Shape, World};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Steps take a second, and a copy half of that. A host may fall three steps behind.
fn shape() -> Shape {
    let mut shape = Shape { own_exchange: true, has_collectives: true, ..Shape::plain(4, 2) };
    (shape.ballast_bytes, shape.chunk_time) = (3_200_000, ms(500));
    (shape.spec.min_groups, shape.spares_per_domain) = (2, 2);
    shape
}

fn crash(node: Node) -> Fault {
    Fault::Crash { node, disk: Disk::Kept, loses_power: false }
}

/// A run in which g3r0 has just died.
fn without_a_group(shape: Shape, seed: u64) -> World {
    let mut world = at_step(shape, seed, 4);
    world.inflict(crash(holder(&world, "g3r0")), FOR_GOOD);
    assert_eq!(world.run_until(ms(5000), |world| !is_whole(world)), Ok(true));
    world
}

fn in_mid_copy(shape: Shape, seed: u64) -> World {
    let mut world = without_a_group(shape, seed);
    let is_due = |world: &World| world.run_state().unwrap().transfer().is_some_and(|it| it.is_due);
    assert_eq!(world.run_until(ms(30_000), is_due), Ok(true));
    assert_eq!(world.run_for(ms(1250)), Ok(()));
    assert!(is_due(&world));
    world
}

fn is_whole(world: &World) -> bool {
    world.run_state().is_some_and(|it| it.participants().len() == 4)
}

/// Runs until all groups have committed a step together. Returns the longest time without a commit,
/// apart from the one pass in which new processes are compared with the old ones.
fn finish(world: &mut World) -> Duration {
    let (mut longest, mut waited) = (Duration::ZERO, Duration::ZERO);
    let mut checking = Duration::ZERO;
    for _ in 0..6000 {
        let (step, was_whole) = (world.committed(), is_whole(world));
        assert_eq!(world.run_for(ms(10)), Ok(()));
        let is_checking = world.run_state().is_some_and(|it| !it.reviews().checks.is_empty());
        *(if is_checking && checking < ms(1100) { &mut checking } else { &mut waited }) += ms(10);
        if world.committed() > step {
            checking = Duration::ZERO;
            longest = longest.max(std::mem::take(&mut waited));
            if was_whole {
                return longest;
            }
        }
    }
    panic!("the group has not returned");
}

/// How many hosts have got the state by a transfer, and how many in chunks.
fn copies(world: &mut World) -> [usize; 2] {
    let lines: Vec<_> = world.take_trace().iter().map(ToString::to_string).collect();
    ["receives step", "resyncs to"].map(|what| lines.iter().filter(|it| it.contains(what)).count())
}

fn blamed_groups(world: &World) -> Vec<GroupId> {
    let faults = world.run_state().unwrap().faults().iter();
    faults.filter_map(|it| Some(it.slot?.group)).collect()
}

#[test]
fn a_slow_rendezvous_costs_no_second_copy() {
    for needs_group in [None, Some(NeedsGroup::ToCompute), Some(NeedsGroup::ToUpdate)] {
        let mut world =
            without_a_group(Shape { meeting_time: ms(9000), needs_group, ..shape() }, 0);
        assert!(finish(&mut world) < ms(1700), "{needs_group:?}");
        assert_eq!(copies(&mut world), [2, 0], "{needs_group:?}");
    }
}

#[test]
fn a_group_that_resyncs_in_chunks_does_so_only_after_a_slow_rendezvous() {
    for needs_group in [None, Some(NeedsGroup::ToCompute), Some(NeedsGroup::ToUpdate)] {
        let shape = Shape { meeting_time: ms(9000), needs_group, wants_transfer: false, ..shape() };
        let mut world = without_a_group(shape, 0);
        finish(&mut world);
        assert_eq!(copies(&mut world), [0, 2], "{needs_group:?}");
    }
}

#[test]
fn a_group_that_gets_no_transfer_on_capped_links_still_meets_before_it_resyncs() {
    let mut shape = Shape { meeting_time: ms(9000), ..shape() };
    shape.spec.resync_mbit = 1000;
    let mut world = without_a_group(shape, 0);
    finish(&mut world);
    assert_eq!(copies(&mut world), [0, 2]);
}

#[test]
fn a_receiver_that_fails_in_mid_copy_costs_the_others_one_deadline() {
    let faults = [crash, Fault::Pause, |node| Fault::Hang { node, is_deaf: true }];
    for (seed, fault) in (0..).zip(faults) {
        let mut world = in_mid_copy(shape(), seed);
        let generation = world.run_state().unwrap().generation();
        let step = world.committed();
        world.inflict(fault(holder(&world, "g3r1")), FOR_GOOD);
        assert_eq!(world.run_until(ms(2200), |world| world.committed() > step), Ok(true));
        assert_eq!(world.run_state().unwrap().generation(), generation, "no round is redone");
        finish(&mut world);
        assert!(blamed_groups(&world).iter().all(|it| it.0 == 3));
    }
}

#[test]
fn a_transfer_is_tried_again_after_a_sender_has_died() {
    let mut world = in_mid_copy(shape(), 0);
    world.inflict(crash(holder(&world, "g0r1")), FOR_GOOD);
    assert!(finish(&mut world) < ms(2000));
    assert_eq!(copies(&mut world), [4, 0]);
    assert_eq!(blamed_groups(&world), [GroupId(3), GroupId(0)]);
}

#[test]
fn a_copy_of_a_state_that_has_flipped_since_its_digest_is_not_taken() {
    let mut world = in_mid_copy(shape(), 0);
    world.inflict(Fault::Flip(holder(&world, "g0r0")), ms(1));
    finish(&mut world);
    assert!(blamed_groups(&world)[1..].iter().all(|it| it.0 == 0));
}

#[test]
fn a_copy_that_takes_longer_than_its_deadline_is_tried_twice_and_then_made_in_chunks() {
    let mut world = without_a_group(Shape { chunk_time: ms(5000), ..shape() }, 0);
    assert!(finish(&mut world) < ms(3500));
    assert_eq!(copies(&mut world), [0, 2]);
    assert_eq!(blamed_groups(&world), [GroupId(3)]);
}

#[test]
fn links_that_were_too_slow_twice_hold_up_no_further_step() {
    let mut world = without_a_group(Shape { chunk_time: ms(5000), ..shape() }, 0);
    for slot in ["g2r0", "g1r0"] {
        assert!(finish(&mut world) > ms(2500));
        world.inflict(crash(holder(&world, slot)), FOR_GOOD);
        assert_eq!(world.run_until(ms(5000), |world| !is_whole(world)), Ok(true));
    }
    assert!(finish(&mut world) < ms(2500));
}

#[test]
fn a_new_leader_finishes_a_transfer() {
    let mut world = in_mid_copy(shape(), 0);
    world.inflict(crash(world.leader().unwrap()), FOR_GOOD);
    finish(&mut world);
    assert_eq!(copies(&mut world), [2, 0]);
}

/// A transfer would come only after the exchange, which the hung host prevents.
#[test]
fn a_group_that_waits_for_a_transfer_resyncs_when_the_quorum_needs_it() {
    let mut shape = Shape { meeting_time: ms(3000), ..shape() };
    (shape.spec.min_groups, shape.spares_per_domain, shape.spec.borrow_spares) = (3, 1, false);
    shape.needs_group = Some(NeedsGroup::ToBuild);
    let mut world = without_a_group(shape, 0);
    world.inflict(Fault::Hang { node: holder(&world, "g0r0"), is_deaf: false }, FOR_GOOD);
    let step = world.committed().next();
    assert_eq!(world.run_until(ms(30_000), |world| world.committed() > step), Ok(true));
}
