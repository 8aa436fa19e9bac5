//! Staged faults between a commit and the sync of its sum, which the default mode allows.

use std::time::Duration;

use spareline_protocol::{Command, Step, StoredSumsMode};
use spareline_sim::{Detail, Determinism, Disk, Fault, Node, Shape, World};

const LIMIT: Duration = Duration::from_secs(400);
const SECOND: Duration = Duration::from_secs(1);

/// Steps of one second, kernels that never give the same bits twice, and a sync of half a second.
fn shape(groups: u32, ranks: u32) -> Shape {
    let (determinism, sum_sync_time) = (Determinism::Never, SECOND / 2);
    Shape { determinism, sum_sync_time, spares_per_domain: 0, ..Shape::plain(groups, ranks) }
}

fn trained(shape: Shape, steps: u64) -> World {
    let mut world = World::new(shape, 1, Detail::Log);
    train(&mut world, steps);
    world
}

/// Returns at the moment of the last commit.
fn train(world: &mut World, steps: u64) {
    let until = Step(world.committed().0 + steps);
    assert_eq!(world.run_until(LIMIT, |world| world.committed() >= until), Ok(true));
}

fn steps_in_a_minute(world: &mut World) -> u64 {
    let before = world.committed();
    assert_eq!(world.run_for(SECOND * 60), Ok(()));
    world.committed().0 - before.0
}

fn crash(world: &mut World, nodes: impl IntoIterator<Item = Node>, loses_power: bool) {
    for node in nodes {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power }, SECOND);
    }
}

fn crash_all(world: &mut World, loses_power: bool) {
    crash(world, world.host_nodes(), loses_power);
}

fn holder(world: &World, slot: &str) -> Node {
    world.holder(slot.parse().unwrap()).unwrap()
}

fn durable(world: &World) -> Step {
    world.run_state().unwrap().durable_step()
}

#[test]
fn only_sync_makes_a_step_wait_for_its_sum() {
    let [off, auto, sync] =
        [StoredSumsMode::Off, StoredSumsMode::Auto, StoredSumsMode::Sync].map(|mode| {
            let mut shape = Shape { sum_sync_time: SECOND * 2 / 5, ..shape(4, 2) };
            shape.spec.stored_sums = mode;
            let mut world = trained(shape, 3);
            let steps = steps_in_a_minute(&mut world);
            assert_eq!(world.warnings(), [""; 0]);
            steps
        });
    assert!(auto == off && sync * 4 < off * 3, "{off} {auto} {sync}");
}

#[test]
fn a_blackout_before_the_sync_computes_the_step_again_or_else_rolls_it_back() {
    for (determinism, redone) in [(Determinism::Always, 0), (Determinism::Never, 1)] {
        let mut world = trained(Shape { determinism, ..shape(4, 2) }, 5);
        assert!(world.is_sum_trailing() && durable(&world) == Step(4));
        crash_all(&mut world, true);
        // Torn files must not pass for a sum that is worth waiting for.
        assert_eq!(world.run_until(SECOND * 20, |it| it.committed() >= Step(8)), Ok(true));
        assert_eq!((world.counts().loaded_steps, world.counts().redone_steps), (4, redone));
    }
}

#[test]
fn a_blackout_at_any_moment_redoes_at_most_one_step() {
    for (groups, ranks, own_exchange) in [(1, 1, false), (1, 2, true), (4, 2, false)] {
        for (sum_sync_time, loses_power) in
            [(SECOND / 2, true), (SECOND * 2, true), (SECOND * 2, false)]
        {
            for delay_ms in (0..3000).step_by(170) {
                let shape = Shape { own_exchange, sum_sync_time, ..shape(groups, ranks) };
                let mut world = trained(shape, 4);
                assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
                let committed = world.committed();
                crash_all(&mut world, loses_power);
                train(&mut world, 3);
                let counts = world.counts();
                assert!(
                    counts.redone_steps <= 1 && counts.loaded_steps + 1 >= committed.0,
                    "{groups} {ranks} {sum_sync_time:?} {loses_power} {delay_ms}: {counts:?}"
                );
            }
        }
    }
}

/// The processes die, but their machines keep what they have written.
#[test]
fn a_sum_that_the_log_does_not_list_is_found_on_the_disks_after_a_restore() {
    for late_s in [1, 60] {
        let mut world = trained(shape(4, 1), 5);
        assert_eq!(world.run_for(SECOND / 4), Ok(()));
        assert!(world.is_sum_trailing() && durable(&world) == Step(4));
        let writers = ["g1r0", "g2r0"].map(|slot| holder(&world, slot));
        for node in world.host_nodes().chain(world.leader()) {
            let away = SECOND * if writers.contains(&node) { late_s } else { 1 };
            world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, away);
        }
        train(&mut world, 2);
        assert_eq!((world.counts().loaded_steps, world.counts().rollbacks), (5, 0));
    }
}

/// The fast disk of the other lane has the sum when that lane dies.
#[test]
fn a_restore_waits_for_a_live_host_to_sync_the_sum_that_it_holds() {
    let mut shape = Shape { compute_time: SECOND / 100, sum_sync_time: SECOND, ..shape(1, 2) };
    shape.spec.timeouts.sum_write = SECOND * 3;
    let mut world = trained(shape, 3);
    world.command(Command::Hold { after: Some(Step(4)) });
    assert_eq!(world.run_for(SECOND * 20), Ok(()));
    world.inflict(Fault::Slow(holder(&world, "g0r0"), 16), SECOND * 2);
    world.command(Command::Hold { after: Some(Step(5)) });
    train(&mut world, 1);
    assert_eq!(world.run_for(SECOND * 3 / 2), Ok(()));
    let lane = [holder(&world, "g0r1")];
    crash(&mut world, lane, true);
    assert_eq!(world.run_until(LIMIT, |it| it.counts().restores > 0), Ok(true));
    assert!(world.is_sum_trailing() && durable(&world) == Step(4));
    world.command(Command::Resume);
    train(&mut world, 2);
    assert_eq!((world.counts().loaded_steps, world.counts().rollbacks), (5, 0));
}

#[test]
fn the_loss_of_any_one_host_before_the_sync_loses_no_sum() {
    for nth in 0..8 {
        let mut world = trained(shape(4, 2), 5);
        let node = world.host_nodes().nth(nth).unwrap();
        world.inflict(Fault::Crash { node, disk: Disk::Empty, loses_power: true }, LIMIT);
        train(&mut world, 1);
        assert_eq!((durable(&world), world.counts().restores), (Step(5), 0));
    }
}

/// Such a run has no second disk, and so no last checkpoint.
#[test]
fn a_stop_waits_for_the_sum_of_its_last_step() {
    let mut shape = Shape { sum_sync_time: SECOND * 15, ..shape(1, 1) };
    shape.spec.timeouts.final_save = SECOND;
    let mut world = trained(shape, 1);
    world.command(Command::StopNow);
    let has_ended = |it: &World| it.run_state().is_some_and(|it| it.ending().is_some());
    assert_eq!(world.run_until(LIMIT, has_ended), Ok(true));
    assert_eq!(durable(&world), world.committed());
}

#[test]
fn disks_that_hang_hold_up_the_run_once() {
    for (groups, ranks) in [(4, 2), (1, 1), (1, 2), (2, 1)] {
        let mut world =
            trained(Shape { sum_sync_time: SECOND * 10_000, ..shape(groups, ranks) }, 0);
        assert_eq!(world.run_for(SECOND * 15), Ok(()));
        assert_eq!(world.committed(), Step(1));
        assert!(world.warnings().iter().any(|it| it.contains("waits for the slow disk")));
        assert_eq!(world.run_until(SECOND * 35, |it| it.committed() >= Step(20)), Ok(true));
        assert!(world.warnings().iter().any(|it| it.contains("too slow")));
    }
}

#[test]
fn disks_that_are_slower_than_the_steps_set_the_pace_and_lose_no_sum() {
    for (groups, ranks, sync_s) in [(4, 2, 3), (2, 1, 3), (2, 2, 2), (1, 1, 9), (1, 2, 4)] {
        let mut world =
            trained(Shape { sum_sync_time: SECOND * sync_s, ..shape(groups, ranks) }, 1);
        for _ in 0..20 {
            train(&mut world, 1);
            assert!(durable(&world).next() >= world.committed(), "{groups} {ranks}");
        }
    }
}

#[test]
fn one_slow_disk_of_a_stripes_three_slows_no_step() {
    let mut shape = Shape { compute_time: SECOND / 100, sum_sync_time: SECOND / 20, ..shape(4, 2) };
    shape.spec.min_groups = 4;
    let mut world = trained(shape, 3);
    // Its pass then takes 160 ms, and its sync 900.
    world.inflict(Fault::Slow(holder(&world, "g1r0"), 16), LIMIT);
    assert!(steps_in_a_minute(&mut world) > 250);
    assert_eq!(world.run_state().unwrap().steps_without_stored_sum(), 0);
}
