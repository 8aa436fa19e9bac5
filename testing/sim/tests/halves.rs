//! A large stripe is stored as two halves, and each host of its pair writes another half first.

use std::time::Duration;

use spareline_protocol::{Step, StoredSumsMode};
use spareline_sim::{Determinism, Disk, Fault, Shape, World};

use crate::staging::{FOR_GOOD, at_step, holder};

const SECOND: Duration = Duration::from_secs(1);
/// Groups, ranks, and whether the trainer exchanges by itself. Each lane has `groups / 2` pairs.
const SHAPES: [(u32, u32, bool); 3] = [(2, 1, true), (4, 2, true), (4, 1, false)];

/// Its kernels never repeat a gradient, and a disk takes a fifth of a step for each half.
fn shape((groups, ranks, own_exchange): (u32, u32, bool)) -> Shape {
    let mut shape = Shape { own_exchange, ballast_bytes: 4_300_000, ..Shape::plain(groups, ranks) };
    (shape.determinism, shape.spares_per_domain) = (Determinism::Never, 0);
    (shape.compute_time, shape.sum_sync_time) = (SECOND, SECOND / 5);
    shape.spec.checkpoint_every_steps = 10_000;
    shape
}

/// Returns at the moment of the last commit.
#[track_caller]
fn train(world: &mut World, steps: u64) {
    let until = Step(world.committed().0 + steps);
    assert_eq!(world.run_until(SECOND * 200, |it| it.committed() >= until), Ok(true));
}

#[track_caller]
fn assert_power_cut_redoes_nothing(world: &mut World) {
    for node in world.host_nodes().chain(world.coordinator_nodes()) {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, SECOND);
    }
    world.heal();
    train(world, 2);
    assert_eq!((world.counts().restores, world.counts().rollbacks), (1, 0));
}

#[test]
fn a_step_commits_on_one_copy_of_each_half_and_is_durable_only_with_all() {
    for case @ (groups, ranks, _) in SHAPES {
        let mut world = at_step(shape(case), 1, 3);
        train(&mut world, 1);
        let (step, halves) = (world.committed(), (groups * ranks) as usize);
        assert_eq!(world.synced_copies(step), vec![1; halves], "{case:?}");
        assert!(world.durable_step() < step);
        assert_eq!(world.run_until(SECOND * 5, |it| it.durable_step() >= step), Ok(true));
        assert_eq!(world.synced_copies(step), vec![2 + usize::from(ranks > 1); halves]);
    }
}

#[test]
fn under_sync_a_step_commits_only_with_every_copy_of_each_half() {
    let mut shape = shape((4, 2, true));
    shape.spec.stored_sums = StoredSumsMode::Sync;
    let mut world = at_step(shape, 1, 3);
    train(&mut world, 1);
    assert_eq!(world.synced_copies(world.committed()), [3; 8]);
}

#[test]
fn a_power_cut_at_any_moment_of_either_half_gives_up_no_committed_step() {
    for case in SHAPES {
        for delay_ms in (0..1400).step_by(110) {
            let mut world = at_step(shape(case), 1, 3);
            train(&mut world, 1);
            assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
            assert_power_cut_redoes_nothing(&mut world);
        }
    }
}

#[test]
fn the_other_host_covers_both_halves_of_a_disk_that_is_slow_or_hangs_or_fills() {
    for (case, fault) in SHAPES.into_iter().flat_map(|it| [0, 1, 2].map(|fault| (it, fault))) {
        for (steps, delay_ms) in [(1, 0), (1, 1100), (1, 1300), (6, 0)] {
            let mut world = at_step(Shape { sum_sync_time: SECOND / 4, ..shape(case) }, 1, 3);
            train(&mut world, 1);
            assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
            let node = holder(&world, "g1r0");
            match fault {
                0 => world.slow_sum_disk(node, 20),
                1 => world.hang_sum_disk(node, FOR_GOOD),
                _ => world.inflict(Fault::DiskFull(node), FOR_GOOD),
            }
            train(&mut world, steps);
            assert_power_cut_redoes_nothing(&mut world);
        }
    }
}

#[test]
fn a_step_waits_for_both_halves_of_disks_that_are_slower_than_their_limit() {
    for case in SHAPES {
        let mut world = at_step(Shape { sum_sync_time: SECOND * 2, ..shape(case) }, 1, 3);
        world.hang_sum_disk(holder(&world, "g1r0"), FOR_GOOD);
        train(&mut world, 3);
        assert_power_cut_redoes_nothing(&mut world);
    }
}

#[test]
fn a_durable_step_outlasts_a_power_cut_that_also_loses_a_disk() {
    for case in SHAPES {
        for delay_ms in (0..1400).step_by(280) {
            let mut world = at_step(shape(case), 1, 4);
            assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
            let (durable, lost) = (world.durable_step(), holder(&world, "g0r0"));
            assert!(durable.0 + 2 >= world.committed().0);
            for node in world.host_nodes() {
                let disk = if node == lost { Disk::Empty } else { Disk::Kept };
                world.inflict(Fault::Crash { node, disk, loses_power: true }, SECOND);
            }
            world.heal();
            train(&mut world, 2);
            assert!(world.run_state().unwrap().steps().rollbacks().all(|it| it.to >= durable));
        }
    }
}
