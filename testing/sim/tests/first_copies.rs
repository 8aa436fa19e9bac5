//! Keepers that take the sums of lanes whose disks are all full, with kernels that never repeat a gradient.

use std::time::Duration;

use spareline_protocol::Step;
use spareline_sim::{Determinism, Fault, Node, Shape, World};

use crate::staging::{FOR_GOOD, at_step};

const SECOND: Duration = Duration::from_secs(1);

fn shape(ranks: u32) -> Shape {
    Shape { determinism: Determinism::Never, spares_per_domain: 1, ..Shape::plain(1, ranks) }
}

/// A gradient takes about `seconds` on the link.
fn narrow(seconds: u32) -> Shape {
    let ballast_bytes = (125_000 * seconds) as _;
    let mut shape = Shape { ballast_bytes, link_bytes_per_s: Some(125_000), ..shape(1) };
    (shape.spec.link_mbit, shape.spec.checkpoint_every_steps) = (1, 1000);
    shape
}

/// Also returns the spares.
fn with_full_workers(shape: Shape) -> (World, Vec<Node>) {
    let mut world = at_step(shape, 1, 3);
    let slots = world.run_state().unwrap().spec().slots();
    let workers = Vec::from_iter(slots.filter_map(|it| world.holder(it)));
    workers.iter().for_each(|&node| world.inflict(Fault::DiskFull(node), FOR_GOOD));
    let spares = world.host_nodes().filter(|it| !workers.contains(it)).collect();
    (world, spares)
}

/// Returns whether the run has lacked a disk on the way.
#[track_caller]
fn train(world: &mut World, steps: u64, limit_s: u32) -> bool {
    let (until, has_lacked) = (Step(world.committed().0 + steps), std::cell::Cell::new(false));
    let is_done = |world: &World| {
        let lacks = world.run_state().is_some_and(|it| it.stored_sums().lacks_disk());
        has_lacked.set(has_lacked.get() || lacks);
        world.committed() >= until
    };
    assert_eq!(world.run_until(SECOND * limit_s, is_done), Ok(true));
    has_lacked.get()
}

#[test]
fn a_first_copy_is_awaited_for_as_long_as_its_link_needs() {
    for seconds in [3, 12, 30] {
        let (mut world, _) = with_full_workers(narrow(seconds));
        assert!(!train(&mut world, 3, 3 * (seconds + 5)), "{seconds}");
    }
}

#[test]
fn a_first_copy_gets_through_behind_those_of_aborted_rounds() {
    let (mut world, spares) = with_full_workers(narrow(12));
    world.inflict(Fault::DiskFull(spares[0]), SECOND * 30);
    assert!(train(&mut world, 3, 200));
}

#[test]
fn one_spare_with_room_unblocks_every_rank() {
    for ranks in [2, 3, 8] {
        let (mut world, spares) = with_full_workers(shape(ranks));
        spares[1..].iter().for_each(|&node| world.inflict(Fault::DiskFull(node), FOR_GOOD));
        world.inflict(Fault::DiskFull(spares[0]), SECOND * 20);
        assert!(train(&mut world, 1, 90));
        assert!(!train(&mut world, 10, 20));
    }
}

#[test]
fn a_keeper_whose_disk_hangs_is_passed_over_from_then_on() {
    for hung in 0..2 {
        let (mut world, spares) = with_full_workers(Shape { spares_per_domain: 2, ..shape(2) });
        world.hang_sum_disk(spares[hung], FOR_GOOD);
        train(&mut world, 2, 90);
        assert!(!train(&mut world, 10, 20));
    }
}
