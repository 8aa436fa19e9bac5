//! Staged faults between a commit and the sync of its sum, which `"trailing"` allows.

use std::time::Duration;

use spareline_protocol::{Command, PlanChange, Step, StoredSumsMode};
use spareline_sim::{Detail, Determinism, Disk, Fault, Node, Shape, World};

const LIMIT: Duration = Duration::from_secs(400);
const SECOND: Duration = Duration::from_secs(1);

/// Steps of one second, kernels that never give the same bits twice, and a sync of half a second.
fn shape(groups: u32, ranks: u32) -> Shape {
    let (determinism, sum_sync_time) = (Determinism::Never, SECOND / 2);
    let mut plain = Shape::plain(groups, ranks);
    plain.spec.stored_sums = StoredSumsMode::Trailing;
    Shape { determinism, sum_sync_time, spares_per_domain: 0, ..plain }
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
fn no_step_waits_for_a_sum_that_trails() {
    let [off, trailing, sync] =
        [StoredSumsMode::Off, StoredSumsMode::Trailing, StoredSumsMode::Sync].map(|mode| {
            let mut shape = Shape { sum_sync_time: SECOND * 2 / 5, ..shape(4, 2) };
            shape.spec.stored_sums = mode;
            let mut world = trained(shape, 3);
            let steps = steps_in_a_minute(&mut world);
            assert_eq!(world.warnings(), [""; 0]);
            steps
        });
    assert!(trailing == off && sync * 4 < off * 3, "{off} {trailing} {sync}");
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

/// A world at each of several moments after the commit of step 5.
fn in_the_window(shapes: &[(u32, u32)], mut stage: impl FnMut(&mut World, &str)) {
    for &(groups, ranks) in shapes {
        for sum_sync_time in [SECOND / 2, SECOND * 2] {
            for delay_ms in [0, 300, 700, 1400] {
                let mut shape = Shape { sum_sync_time, ..shape(groups, ranks) };
                shape.spec.min_groups = groups.div_ceil(2);
                shape.spec.checkpoint_every_steps = 1000;
                let mut world = trained(shape, 1);
                world.command(Command::Save);
                train(&mut world, 4);
                assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
                let case = format!("{groups} x {ranks}, {sum_sync_time:?}, after {delay_ms} ms");
                stage(&mut world, &case);
            }
        }
    }
}

fn redone_by_a_blackout(world: &mut World) -> u64 {
    let before = world.counts().redone_steps;
    crash_all(world, true);
    train(world, 3);
    world.counts().redone_steps - before
}

fn has_ended(world: &World) -> bool {
    world.run_state().is_some_and(|it| it.ending().is_some())
}

#[test]
fn a_new_leader_lets_no_sum_trail_by_two_steps() {
    in_the_window(&[(4, 2), (1, 1)], |world, case| {
        crash(world, world.leader(), true);
        train(world, 1);
        assert!(redone_by_a_blackout(world) <= 1, "{case}");
    });
}

#[test]
fn a_blackout_during_an_election_redoes_at_most_one_step() {
    in_the_window(&[(4, 2), (1, 1)], |world, case| {
        crash(world, world.coordinator_nodes(), true);
        assert!(redone_by_a_blackout(world) <= 1, "{case}");
    });
}

/// Some of these pairs are the two writers of a stripe.
const PAIRS: [[&str; 2]; 4] =
    [["g0r0", "g1r0"], ["g1r0", "g2r0"], ["g2r0", "g3r0"], ["g3r0", "g0r0"]];

#[test]
fn a_sum_that_dies_with_both_of_its_writers_is_made_up_for_by_a_save() {
    let mut gaps = 0;
    for pair in PAIRS {
        in_the_window(&[(4, 1), (4, 2)], |world, case| {
            let step = world.committed();
            for node in pair.map(|slot| holder(world, slot)) {
                world.inflict(
                    Fault::Crash { node, disk: Disk::Kept, loses_power: true },
                    SECOND * 5,
                );
            }
            train(world, 2);
            gaps += u32::from(durable(world) < step);
            train(world, 10);
            assert_eq!(world.counts().restores, 0, "{case}");
            assert!(durable(world).next() >= world.committed(), "{case}");
            assert!(redone_by_a_blackout(world) <= 1, "{case}");
        });
    }
    assert!(gaps > 0);
}

#[test]
fn a_drain_of_both_writers_leaves_no_gap_in_the_sums() {
    for pair in PAIRS {
        in_the_window(&[(4, 1), (4, 2)], |world, case| {
            for node in pair.map(|slot| holder(world, slot)) {
                world.inflict(Fault::Drain(node), Duration::ZERO);
            }
            assert_eq!(world.run_until(LIMIT, |it| it.counts().drains == 2), Ok(true), "{case}");
            assert!(redone_by_a_blackout(world) <= 1, "{case}");
        });
    }
}

#[test]
fn a_stop_or_a_preemption_before_the_sync_redoes_nothing() {
    for command in [Some(Command::Stop), Some(Command::StopNow), None] {
        in_the_window(&[(4, 2), (1, 2), (1, 1)], |world, case| {
            match command.clone() {
                Some(command) => world.command(command),
                None => {
                    world.host_nodes().for_each(|it| world.inflict(Fault::Terminate(it), LIMIT))
                }
            }
            assert_eq!(world.run_until(LIMIT, has_ended), Ok(true), "{case}");
            crash_all(world, true);
            world.heal();
            world.command(Command::Resume);
            train(world, 3);
            assert_eq!(world.counts().rollbacks, 0, "{case}: {command:?}");
        });
    }
}

#[test]
fn a_rewind_before_the_sync_survives_a_blackout() {
    for steps in [1, 2, 3] {
        in_the_window(&[(4, 2)], |world, case| {
            let to = world.run_state().unwrap().catalog().iter().next().unwrap().step;
            world.command(Command::Plan(PlanChange::Rewind { to }));
            assert_eq!(world.run_until(LIMIT, |it| it.counts().rewinds == 1), Ok(true), "{case}");
            train(world, steps - 1);
            assert!(redone_by_a_blackout(world) <= u64::from(steps > 1), "{case}");
        });
    }
}

#[test]
fn a_second_blackout_in_the_restore_redoes_nothing_more() {
    for (loses_power, gap_ms) in
        [true, false].into_iter().flat_map(|it| [1500, 3000, 4500, 6000, 8000].map(|gap| (it, gap)))
    {
        in_the_window(&[(2, 2)], |world, case| {
            let was_durable = durable(world);
            crash_all(world, loses_power);
            assert_eq!(world.run_for(Duration::from_millis(gap_ms)), Ok(()));
            assert!(redone_by_a_blackout(world) <= 1, "{case}, {gap_ms} ms apart");
            let mut rollbacks = world.run_state().unwrap().steps().rollbacks();
            assert!(rollbacks.all(|it| it.to >= was_durable), "{case}, {gap_ms} ms apart");
        });
    }
}

/// With no coordinator, step 6 is summed and synced but cannot commit. The hosts that have that sum
/// are away while the others commit the step, and bring it to the restore that seeks the step's sum.
#[test]
fn the_sum_of_an_aborted_round_does_not_pass_for_the_one_that_is_sought() {
    let with_uncommitted_sum = || {
        let mut shape = Shape { compute_time: SECOND * 4, ..shape(4, 1) };
        shape.spec.min_groups = 2;
        let mut world = trained(shape, 5);
        assert_eq!(world.run_for(SECOND * 3), Ok(()));
        for node in world.coordinator_nodes() {
            world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, SECOND * 4);
        }
        assert_eq!(world.run_for(SECOND * 3), Ok(()));
        assert_eq!(world.committed(), Step(5));
        world
    };
    let mut undisturbed = with_uncommitted_sum();
    train(&mut undisturbed, 1);
    assert!(!undisturbed.is_sum_trailing());

    for pair in PAIRS {
        let away = pair.map(|slot| holder(&undisturbed, slot));
        let mut world = with_uncommitted_sum();
        for node in away {
            world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, LIMIT);
        }
        train(&mut world, 1);
        crash_all(&mut world, true);
        world.heal();
        train(&mut world, 3);
        assert_eq!((world.counts().loaded_steps, world.counts().redone_steps), (5, 1), "{pair:?}");
    }
}

#[test]
fn the_loss_of_all_copies_of_a_slice_but_one_rolls_nothing_back() {
    for survivor in 0..4 {
        in_the_window(&[(4, 1), (4, 2)], |world, case| {
            let others = (0..4).filter(|&it| it != survivor);
            for node in Vec::from_iter(others.map(|it| holder(world, &format!("g{it}r0")))) {
                world.inflict(
                    Fault::Crash { node, disk: Disk::Kept, loses_power: true },
                    SECOND * 30,
                );
            }
            train(world, 3);
            assert_eq!((world.counts().restores, world.counts().rollbacks), (0, 0), "{case}");
        });
    }
}

/// The one case in which sound disks do not bound a blackout to one step.
#[test]
fn a_blackout_after_the_death_of_both_writers_redoes_only_what_the_status_has_warned_of() {
    let mut gaps = 0;
    in_the_window(&[(4, 1), (4, 2)], |world, case| {
        for node in PAIRS[1].map(|slot| holder(world, slot)) {
            world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, SECOND * 20);
        }
        train(world, 2);
        let at_risk = world.committed().0 - durable(world).0;
        let is_warned = world.warnings().iter().any(|it| it.contains("without a stored sum"));
        assert_eq!(is_warned, at_risk > 1, "{case}");
        assert!(redone_by_a_blackout(world) <= at_risk, "{case}");
        gaps += u32::from(is_warned);
    });
    assert!(gaps > 0);
}

#[test]
fn the_loss_of_a_lane_with_its_disks_redoes_at_most_one_step() {
    for delay_ms in [0, 300, 700] {
        let mut world = trained(Shape { sum_sync_time: SECOND / 4, ..shape(4, 2) }, 5);
        assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
        for node in ["g0r0", "g1r0", "g2r0", "g3r0"].map(|slot| holder(&world, slot)) {
            world.inflict(Fault::Crash { node, disk: Disk::Empty, loses_power: true }, SECOND);
        }
        train(&mut world, 3);
        let counts = world.counts();
        assert!(counts.restores > 0 && counts.redone_steps <= 1, "{delay_ms}: {counts:?}");
    }
}

#[test]
fn a_slow_writer_keeps_the_sums_whole_when_its_partner_dies() {
    for steps in 1..6 {
        let mut shape =
            Shape { compute_time: SECOND / 100, sum_sync_time: SECOND / 20, ..shape(2, 1) };
        shape.spec.min_groups = 1;
        let mut world = trained(shape, 3);
        world.inflict(Fault::Slow(holder(&world, "g1r0"), 16), LIMIT);
        train(&mut world, steps);
        let node = holder(&world, "g0r0");
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, LIMIT);
        for _ in 0..6 {
            train(&mut world, 1);
            assert!(durable(&world).next() >= world.committed(), "after {steps} steps");
        }
    }
}

#[test]
fn no_commit_waits_for_a_sum_that_the_slow_disks_have_refused() {
    let (compute_time, sum_sync_time) = (SECOND * 16, SECOND * 18);
    let mut world = trained(Shape { compute_time, sum_sync_time, ..shape(4, 1) }, 1);
    world.host_nodes().for_each(|node| world.inflict(Fault::DiskFull(node), SECOND * 6));
    let has_gone_on = world.run_until(SECOND * 17, |it| it.committed() == Step(2));
    assert_eq!(has_gone_on, Ok(true));
}
