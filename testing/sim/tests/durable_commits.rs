//! What a commit and the durable step promise by default, with kernels that never repeat a gradient.

use std::time::Duration;

use spareline_protocol::{Command, Ending, GlobalBatch, Step};
use spareline_sim::{Determinism, Disk, Fault, Node, Shape, World};

use crate::staging::{FOR_GOOD, at_step, holder};

const SECOND: Duration = Duration::from_secs(1);

fn shape(groups: u32, ranks: u32) -> Shape {
    Shape { determinism: Determinism::Never, spares_per_domain: 0, ..Shape::plain(groups, ranks) }
}

/// Returns at the moment of the last commit.
#[track_caller]
fn train(world: &mut World, steps: u64, limit_s: u32) {
    let until = Step(world.committed().0 + steps);
    assert_eq!(world.run_until(SECOND * limit_s, |it| it.committed() >= until), Ok(true));
}

#[track_caller]
fn assert_power_cut_redoes_nothing(world: &mut World) {
    for node in world.host_nodes().chain(world.coordinator_nodes()) {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, SECOND);
    }
    world.heal();
    train(world, 2, 200);
    assert_eq!((world.counts().restores, world.counts().rollbacks), (1, 0));
}

/// The hosts of rank 0 that store its sums, with four groups.
fn writers(world: &World) -> [Node; 2] {
    ["g1r0", "g2r0"].map(|slot| holder(world, slot))
}

#[test]
fn a_power_cut_at_any_moment_gives_up_no_committed_step() {
    for (groups, ranks, own_exchange) in [(1, 1, false), (1, 2, true), (4, 2, false)] {
        for delay_ms in (0..3000).step_by(400) {
            let shape = Shape { own_exchange, sum_sync_time: SECOND * 2, ..shape(groups, ranks) };
            let mut world = at_step(shape, 1, 3);
            assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
            assert_power_cut_redoes_nothing(&mut world);
        }
    }
}

#[test]
fn other_disks_take_a_stripe_whose_writers_are_full_or_hang_or_die() {
    let die = |node| Fault::Crash { node, disk: Disk::Kept, loses_power: true };
    let fill: fn(Node) -> Fault = Fault::DiskFull;
    for fault in [Some(fill), Some(die), None] {
        let mut world = at_step(Shape { sum_sync_time: SECOND / 2, ..shape(4, 2) }, 1, 3);
        for node in writers(&world) {
            match fault {
                Some(fault) => world.inflict(fault(node), FOR_GOOD),
                None => world.hang_sum_disk(node, FOR_GOOD),
            }
        }
        train(&mut world, 1, 30);
        train(&mut world, 5, 15);
        assert_power_cut_redoes_nothing(&mut world);
    }
}

#[test]
fn a_host_outside_the_lane_takes_the_sum_if_all_disks_of_the_lane_are_full() {
    for (groups, ranks) in [(1, 1), (2, 1), (2, 2)] {
        let mut world = at_step(Shape { spares_per_domain: 1, ..shape(groups, ranks) }, 1, 3);
        let slots = world.run_state().unwrap().spec().slots();
        let working = Vec::from_iter(slots.filter_map(|it| world.holder(it)));
        working.into_iter().for_each(|node| world.inflict(Fault::DiskFull(node), FOR_GOOD));
        train(&mut world, 5, 30);
        assert_power_cut_redoes_nothing(&mut world);
    }
}

#[test]
fn without_any_disk_only_exact_kernels_train_on_and_others_resume_unattended() {
    for determinism in [Determinism::Always, Determinism::Never] {
        let mut world = at_step(Shape { determinism, ..shape(4, 2) }, 1, 3);
        world.host_nodes().for_each(|node| world.inflict(Fault::DiskFull(node), SECOND * 100));
        assert_eq!(world.run_for(SECOND * 99), Ok(()));
        let is_warned = world.warnings().iter().any(|it| it.contains("cannot commit until a disk"));
        match determinism {
            Determinism::Never => assert!(is_warned && world.committed() == Step(3)),
            _ => assert!(!is_warned && world.committed() > Step(90)),
        }
        train(&mut world, 3, 30);
        train(&mut world, 70, 90);
        let run_state = world.run_state().unwrap();
        assert!(run_state.stored_sums().failed_disks().is_empty());
        assert_eq!(run_state.participants().len(), 4);
        assert_power_cut_redoes_nothing(&mut world);
    }
}

#[test]
fn a_disk_that_is_slower_than_every_wait_still_gets_its_sum_written() {
    let mut world = at_step(Shape { sum_sync_time: SECOND * 40, ..shape(1, 1) }, 1, 2);
    assert_eq!(world.run_state().unwrap().durable_step(), Step(2));
    train(&mut world, 1, 600);
}

#[test]
fn a_run_whose_sums_fill_the_disks_saves_and_frees_them() {
    let mut shape = Shape { sum_files_max: Some(5), ..shape(2, 1) };
    shape.spec.checkpoint_every_steps = 1000;
    let mut world = at_step(shape, 1, 1);
    (0..17).for_each(|_| train(&mut world, 1, 30));
    assert_power_cut_redoes_nothing(&mut world);
}

#[test]
fn a_stop_does_not_wait_for_a_step_that_no_disk_takes() {
    let mut world = at_step(shape(2, 1), 1, 3);
    world.host_nodes().for_each(|node| world.hang_sum_disk(node, FOR_GOOD));
    assert_eq!(world.run_for(SECOND * 60), Ok(()));
    world.command(Command::Stop);
    let stopped = Some(&Ending::Stopped(Step(3)));
    let has_stopped = |it: &World| it.run_state().is_some_and(|it| it.ending() == stopped);
    assert_eq!(world.run_until(SECOND * 30, has_stopped), Ok(true));
}

#[test]
fn a_hold_does_not_wait_for_a_step_that_no_disk_takes() {
    for delay_s in [0, 30] {
        let mut world = at_step(shape(2, 1), 1, 3);
        world.host_nodes().for_each(|node| world.inflict(Fault::DiskFull(node), SECOND * 100));
        assert_eq!(world.run_for(SECOND * delay_s), Ok(()));
        world.command(Command::Hold { after: None });
        let is_held = |it: &World| it.run_state().is_some_and(|it| it.is_held());
        assert_eq!(world.run_until(SECOND * 30, is_held), Ok(true));
        assert_eq!(world.run_for(SECOND * 120), Ok(()));
        assert_eq!(world.committed(), Step(3));
        world.command(Command::Resume);
        train(&mut world, 3, 30);
    }
}

#[test]
fn groups_rejoin_and_hand_over_while_no_disk_takes_the_step() {
    for (ranks, own_exchange) in [(1, false), (1, true), (2, true)] {
        for global_batch in [GlobalBatch::default(), GlobalBatch::Constant, GlobalBatch::Balanced] {
            let mut shape = Shape { own_exchange, spares_per_domain: 2, ..shape(3, ranks) };
            (shape.spec.global_batch, shape.has_collectives) = (global_batch, ranks > 1);
            shape.spec.min_groups = 2;
            let mut world = at_step(shape, 1, 3);
            world.host_nodes().for_each(|node| world.inflict(Fault::DiskFull(node), SECOND * 200));
            let [node, leaver] = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
            world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, SECOND);
            assert_eq!(world.run_for(SECOND * 90), Ok(()));
            assert_eq!(world.run_state().unwrap().participants().len(), 3);
            world.inflict(Fault::Drain(leaver), Duration::ZERO);
            assert_eq!(world.run_for(SECOND * 90), Ok(()));
            assert_ne!(holder(&world, "g1r0"), leaver);
            assert_eq!(world.run_state().unwrap().participants().len(), 3);
            assert_eq!(world.committed(), Step(3));
            train(&mut world, 3, 60);
            assert_power_cut_redoes_nothing(&mut world);
        }
    }
}

#[test]
fn the_slower_disk_of_a_stripe_does_not_set_the_pace() {
    let mut shape = Shape { compute_time: SECOND / 100, sum_sync_time: SECOND / 20, ..shape(4, 2) };
    shape.spec.min_groups = 4;
    let mut world = at_step(shape, 1, 3);
    // Its pass then takes 160 ms, and its sync 900.
    world.inflict(Fault::Slow(writers(&world)[0], 16), FOR_GOOD);
    train(&mut world, 250, 60);
    assert_power_cut_redoes_nothing(&mut world);
}

/// The mean over about `lasting`, from one commit to another.
fn step_time(world: &mut World, lasting: Duration) -> Duration {
    let (first, mut took) = (world.committed(), lasting);
    assert_eq!(world.run_for(lasting), Ok(()));
    let last = world.committed();
    while world.committed() == last {
        assert_eq!(world.run_for(SECOND / 1000), Ok(()));
        took += SECOND / 1000;
    }
    took / (world.committed().0 - first.0) as u32
}

/// Steps are longer than the slow disk's syncs, or shorter. With `relays`, reports go through leads.
#[test]
fn one_disk_with_slow_syncs_delays_no_commit_and_steps_stay_durable() {
    for (compute_ms, ranks, relays) in
        [(1000, 1, false), (1000, 4, true), (50, 1, false), (50, 4, true)]
    {
        let mut shape = shape(4, ranks);
        (shape.compute_time, shape.sum_sync_time) = (SECOND * compute_ms / 1000, SECOND / 200);
        (shape.spec.relays, shape.spec.checkpoint_every_steps) = (Some(relays), 10_000);
        for slot in ["g0r0", "g1r0", "g2r0", "g3r0"] {
            let [mut sound, mut world] = [(); 2].map(|_| at_step(shape.clone(), 1, 3));
            world.slow_sum_disk(holder(&world, slot), 50);
            [&mut sound, &mut world].into_iter().for_each(|it| train(it, 20, 30));
            let lasting = shape.compute_time * 20;
            let [usual, slowed] = [&mut sound, &mut world].map(|it| step_time(it, lasting));
            let case = format!("{compute_ms} ms, {ranks} ranks, {slot}: {usual:?}, {slowed:?}");
            assert!(slowed < usual + SECOND / 200, "{case}");
            assert!(world.durable_step().0 + 2 >= world.committed().0, "{case}");
            assert_power_cut_redoes_nothing(&mut world);
        }
    }
}

#[test]
fn a_disk_that_stays_slow_gets_no_stripe_back_until_it_has_recovered() {
    let shape = Shape { compute_time: SECOND / 10, sum_sync_time: SECOND / 200, ..shape(4, 1) };
    let mut world = at_step(shape, 1, 3);
    let has_failed = |it: &World| !it.run_state().unwrap().stored_sums().failed_disks().is_empty();
    let node = writers(&world)[0];
    world.slow_sum_disk(node, 50);
    assert_eq!(world.run_until(SECOND * 5, has_failed), Ok(true));
    assert_eq!(world.run_until(SECOND * 130, |it| !has_failed(it)), Ok(false));
    world.slow_sum_disk(node, 1);
    assert_eq!(world.run_until(SECOND * 70, |it| !has_failed(it)), Ok(true));
}

#[test]
fn a_power_cut_just_after_a_slow_disk_has_lost_its_stripe_redoes_nothing() {
    let has_failed = |it: &World| !it.run_state().unwrap().stored_sums().failed_disks().is_empty();
    for (ranks, own_exchange) in [(1, false), (2, true)] {
        for delay_ms in [0, 2, 50, 104, 110, 150, 210, 320] {
            let (compute_time, sum_sync_time) = (SECOND / 10, SECOND / 200);
            let shape = Shape { own_exchange, compute_time, sum_sync_time, ..shape(4, ranks) };
            let mut world = at_step(shape, delay_ms, 3);
            world.slow_sum_disk(writers(&world)[0], 50);
            assert_eq!(world.run_until(SECOND * 5, has_failed), Ok(true));
            assert_eq!(world.run_for(Duration::from_millis(delay_ms)), Ok(()));
            assert_power_cut_redoes_nothing(&mut world);
        }
    }
}

/// Their stripes are cut in halves, and a sound disk takes 5 ms for each.
fn with_halves(groups: u32, ranks: u32, compute_time: Duration) -> Shape {
    let mut shape = Shape { compute_time, ballast_bytes: 2_200_000, ..shape(groups, ranks) };
    (shape.sum_sync_time, shape.spec.checkpoint_every_steps) = (SECOND / 200, 10_000);
    shape
}

/// This takes more steps than lie between two saves for missing copies.
#[track_caller]
fn assert_steps_stay_durable(world: &mut World) {
    for _ in 0..25 {
        train(world, 1, 30);
        let (durable, committed) = (world.durable_step(), world.committed());
        assert!(durable.0 + 2 >= committed.0, "{durable} of {committed}");
    }
}

#[test]
fn commits_go_on_waiting_for_a_slow_disk_that_no_other_can_replace() {
    // In the last case the two sound disks that are left share a domain.
    for (groups, ranks, per_domain, full) in
        [(2, 1, 1, None), (2, 2, 2, None), (3, 1, 1, Some("g2r0")), (4, 1, 2, Some("g1r0"))]
    {
        let mut shape = with_halves(groups, ranks, SECOND / 10);
        shape.spec.hosts_per_domain = per_domain;
        let mut world = at_step(shape, 1, 3);
        world.slow_sum_disk(holder(&world, "g0r0"), 50);
        full.iter().for_each(|it| world.inflict(Fault::DiskFull(holder(&world, it)), FOR_GOOD));
        // A full disk keeps its stripe for ten seconds, and a save then covers those steps.
        assert_eq!(world.run_for(SECOND * 30), Ok(()));
        assert_steps_stay_durable(&mut world);
    }
}

#[test]
fn a_disk_that_skips_a_file_now_and_then_loses_its_stripe() {
    let mut world = at_step(with_halves(3, 1, SECOND), 1, 3);
    world.slow_sum_disk(holder(&world, "g1r0"), 140);
    train(&mut world, 50, 100);
    assert_steps_stay_durable(&mut world);
}

#[test]
fn another_group_keeps_the_third_copy_if_no_other_disk_of_the_group_works() {
    let mut world = at_step(with_halves(3, 2, SECOND), 1, 3);
    world.inflict(Fault::DiskFull(holder(&world, "g2r0")), FOR_GOOD);
    train(&mut world, 40, 100);
    assert_steps_stay_durable(&mut world);
    let lane = ["g0r1", "g1r1", "g2r1"].map(|slot| holder(&world, slot));
    assert_loss_keeps_durable_steps(&mut world, &lane);
}

#[test]
fn disks_that_are_slow_alike_or_for_a_moment_keep_their_stripes_and_skip_no_copy() {
    let mut shape = Shape { compute_time: SECOND / 20, sum_sync_time: SECOND / 5, ..shape(4, 2) };
    shape.spec.checkpoint_every_steps = 10_000;
    let mut world = at_step(shape, 1, 3);
    for _ in 0..3 {
        world.hang_sum_disk(writers(&world)[0], SECOND / 2);
        train(&mut world, 30, 30);
    }
    assert!(world.run_state().unwrap().stored_sums().failed_disks().is_empty());
    assert!(world.durable_step().0 + 2 >= world.committed().0);
}

#[test]
fn the_third_copy_outlasts_the_machines_of_both_other_copies() {
    let mut shape = Shape { machine_size: 2, ..shape(2, 4) };
    (shape.spec.hosts_per_domain, shape.spec.checkpoint_every_steps) = (4, 10_000);
    let mut world = at_step(shape, 1, 6);
    assert!(world.durable_step() >= Step(4));
    let lost = ["g0r0", "g0r1", "g1r0", "g1r1"].map(|slot| holder(&world, slot));
    assert_loss_keeps_durable_steps(&mut world, &lost);
}

#[track_caller]
fn assert_loss_keeps_durable_steps(world: &mut World, lost: &[Node]) {
    let durable = world.durable_step();
    for node in world.host_nodes() {
        let disk = if lost.contains(&node) { Disk::Empty } else { Disk::Kept };
        world.inflict(Fault::Crash { node, disk, loses_power: true }, SECOND);
    }
    train(world, 3, 2000);
    assert!(world.run_state().unwrap().steps().rollbacks().all(|it| it.to >= durable));
}

#[test]
fn a_sum_that_loses_a_copy_is_not_durable_until_a_save_covers_it() {
    let mut shape = shape(2, 1);
    (shape.spec.checkpoint_every_steps, shape.spec.min_groups) = (1000, 1);
    let mut world = at_step(shape, 1, 10);
    assert!(world.durable_step() >= Step(9));
    let [first, second] = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
    world.inflict(Fault::Crash { node: first, disk: Disk::Empty, loses_power: true }, SECOND * 5);
    train(&mut world, 2, 30);
    assert_eq!(world.durable_step(), Step(0));
    train(&mut world, 12, 60);
    assert!(world.durable_step() >= Step(10));
    assert_loss_keeps_durable_steps(&mut world, &[second]);
}

#[test]
fn a_sum_that_a_narrow_link_keeps_on_one_machine_is_not_durable() {
    let mut shape = Shape { spares_per_domain: 1, ballast_bytes: 1_100_000, ..shape(1, 1) };
    shape.spec.link_mbit = 2;
    assert_eq!(at_step(shape, 1, 5).durable_step(), Step(0));
}

#[test]
fn a_lane_in_one_domain_keeps_a_copy_of_each_sum_in_another() {
    let mut shape = Shape { spares_per_domain: 1, ..shape(2, 1) };
    (shape.spec.checkpoint_every_steps, shape.spec.min_groups) = (1000, 2);
    let mut world = at_step(shape, 1, 3);
    let (near, far): (Vec<_>, Vec<_>) =
        world.host_nodes().partition(|&it| world.name(it).starts_with("d0"));
    for &node in &far {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, SECOND * 40);
    }
    assert_eq!(world.run_for(SECOND * 70), Ok(()));
    assert!(near.contains(&holder(&world, "g1r0")));
    assert!(world.durable_step().0 + 2 >= world.committed().0);
    assert_loss_keeps_durable_steps(&mut world, &near);
}
