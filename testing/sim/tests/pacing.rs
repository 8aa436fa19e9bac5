//! A group returns at any ratio of state, gradient and link, and the run pays only a bounded price.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_protocol::{Command, NeedsGroup, Step, StoredSumsMode};
use spareline_sim::{Disk, Fault, Shape, World};

const GRADIENT_BYTES: u64 = 3_200_000;

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Four groups with steps of a second, which exchange over a fast network. On the other network, three
/// sources together need `sum_s` for one gradient. The state is as large as `sums` gradients.
fn shape(sum_s: f64, sums: u64, chunks_max: u32) -> Shape {
    let mut shape = Shape { own_exchange: true, wants_transfer: false, ..Shape::plain(4, 2) };
    shape.link_bytes_per_s = Some((GRADIENT_BYTES as f64 / 3.0 / sum_s) as u64);
    (shape.ballast_bytes, shape.chunks_max) = (GRADIENT_BYTES as usize, chunks_max);
    shape.frozen_bytes = (sums - 3) * GRADIENT_BYTES;
    (shape.spec.min_groups, shape.spec.stored_sums) = (2, StoredSumsMode::Off);
    shape
}

fn without_a_group(shape: Shape) -> World {
    let mut world = at_step(shape, 0, 6);
    let node = holder(&world, "g3r0");
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    assert_eq!(world.run_until(secs(5), |world| !is_whole(world)), Ok(true));
    world
}

fn is_whole(world: &World) -> bool {
    let steps = world.run_state().unwrap().steps();
    steps.groups(world.committed()).is_some_and(|it| it.len() == 4)
}

#[derive(Debug, Default)]
struct Outcome {
    took: Duration,
    steps: u32,
    longest_step: Duration,
}

/// Runs until all groups have committed a step together, or for `limit`.
fn watch(world: &mut World, limit: Duration) -> Outcome {
    let (mut outcome, mut step) = (Outcome::default(), Duration::ZERO);
    while !is_whole(world) && outcome.took < limit {
        let (before, tick) = (world.committed(), Duration::from_millis(50));
        assert_eq!(world.run_for(tick), Ok(()));
        (outcome.took, step) = (outcome.took + tick, step + tick);
        outcome.longest_step = outcome.longest_step.max(step);
        if world.committed() > before {
            (outcome.steps, step) = (outcome.steps + 1, Duration::ZERO);
        }
    }
    outcome
}

fn assert_returns(shape: Shape, limit: Duration) -> Outcome {
    let mut world = without_a_group(shape);
    let outcome = watch(&mut world, limit);
    assert!(is_whole(&world) && outcome.longest_step < secs(30), "{outcome:?}");
    assert_eq!(world.run_state().unwrap().faults().len(), 1);
    outcome
}

/// One source sends a state in one piece, which so takes three times as long.
#[test]
fn a_state_in_one_piece_arrives_however_many_steps_that_takes_and_slows_nobody() {
    for needs_group in [None, Some(NeedsGroup::ToUpdate)] {
        for sums in [30, 300] {
            let shape = Shape { needs_group, has_collectives: true, ..shape(0.1, sums, 1) };
            let copy = secs(sums) * 3 / 10;
            let outcome = assert_returns(shape, copy * 2 + secs(5));
            assert!(outcome.longest_step < secs(2), "{outcome:?}");
        }
    }
}

#[test]
fn a_group_returns_although_a_gradient_takes_longer_than_a_step_on_its_link() {
    for sum_s in [0.9, 1.2, 2.0, 5.0] {
        for (chunks_max, needs_group) in [(24, None), (1, None), (1, Some(NeedsGroup::ToUpdate))] {
            let shape = Shape { needs_group, has_collectives: true, ..shape(sum_s, 3, chunks_max) };
            assert_returns(shape, secs(40).mul_f64(sum_s));
        }
    }
}

/// No wait within the budget of a step is enough for one gradient.
#[test]
fn a_return_that_cannot_finish_costs_little_and_raises_a_warning() {
    let mut world = without_a_group(shape(60.0, 3, 24));
    let outcome = watch(&mut world, secs(200));
    assert!(outcome.steps > 140 && outcome.longest_step < secs(30), "{outcome:?}");
    assert!(world.warnings().iter().any(|it| it.contains("the return of g3")));
}

#[test]
fn a_drain_whose_spare_cannot_keep_up_raises_a_warning_that_names_the_spare() {
    let mut world = at_step(shape(60.0, 3, 24), 0, 6);
    world.command(Command::Drain { host: world.name(holder(&world, "g3r0")).into() });
    assert_eq!(world.run_for(secs(200)), Ok(()));
    let assignments = world.run_state().unwrap().assignments();
    let spare = &assignments.host(*assignments.replacements().values().next().unwrap()).name;
    let is_named =
        |it: &String| it.starts_with("a replacement in g3") && it.contains(spare.as_str());
    assert!(world.warnings().iter().any(is_named), "{:?}", world.warnings());
}

/// The transfer takes up to five seconds, where it may take two.
#[test]
fn chunks_that_cost_the_run_more_than_a_transfer_make_way_for_one() {
    let shape = Shape { wants_transfer: true, chunk_time: secs(5), ..shape(2.0, 100, 24) };
    assert_returns(shape, secs(80));
}

/// A run whose step in flight is 17 s old, because its commit waits for a return.
fn in_a_long_wait() -> World {
    let mut world = without_a_group(shape(60.0, 3, 24));
    let mut step = world.committed();
    while world.run_until(secs(17), |it| it.committed() > step) == Ok(true) {
        step = world.committed();
        assert!(step < Step(100), "no commit has waited");
    }
    world
}

/// A kill just before the election makes the round younger than its step.
#[test]
fn a_new_leader_does_not_begin_the_wait_anew() {
    let crash = |node| Fault::Crash { node, disk: Disk::Kept, loses_power: false };
    for loses_group in [false, true] {
        let mut world = in_a_long_wait();
        let step = world.committed();
        if loses_group {
            world.inflict(crash(holder(&world, "g1r0")), FOR_GOOD);
        }
        assert_eq!(world.run_for(secs(2)), Ok(()));
        assert_eq!(world.committed(), step);
        world.inflict(crash(world.leader().unwrap()), FOR_GOOD);
        assert_eq!(world.run_until(secs(10), |it| it.committed() > step), Ok(true));
    }
}
