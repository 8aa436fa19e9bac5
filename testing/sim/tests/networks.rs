//! What a real network does and loopback does not. Each case was first seen on separate machines.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::Change;
use spareline_protocol::{Command, Step};
use spareline_sim::{Detail, Disk, Fault, Shape, World};

const LIMIT: Duration = Duration::from_secs(60);

/// Cuts every host off from the coordinators, and lets them back one by one, as TCP's backoff
/// does. Returns what the log brought about.
fn outage(seed: u64, lasting: Duration) -> Vec<Change> {
    let mut shape = Shape::plain(8, 2);
    shape.spec.min_groups = 5;
    shape.compute_time = Duration::from_millis(300);
    let slots: Vec<_> = shape.spec.slots().collect();
    let mut world = World::new(shape, seed, Detail::Log);
    assert_eq!(world.run_until(LIMIT, |world| world.committed() >= Step(15)), Ok(true));
    assert_eq!(world.run_for(Duration::from_millis(37 * seed)), Ok(()));
    world.take_changes();

    for (slot, nth) in slots.into_iter().zip(0..) {
        let (host, turn) = (world.holder(slot).unwrap(), (nth * 7 + seed as u32) % 16);
        let from = world.coordinator_nodes().collect();
        let cut = Fault::Cut { from, to: vec![host], is_one_way: false, severs: true };
        world.inflict(cut, lasting + Duration::from_millis(130) * turn);
    }
    assert_eq!(world.run_until(LIMIT, |world| world.committed() >= Step(30)), Ok(true));
    world.take_changes()
}

#[test]
fn an_outage_blames_nobody_and_moves_nobody() {
    for seed in 0..40 {
        let log = outage(seed, Duration::from_secs(7));
        let is_harm = |change: &Change| {
            matches!(
                change,
                Change::Fault { .. } | Change::Assigned { .. } | Change::Restore { .. }
            )
        };
        assert!(!log.iter().any(is_harm), "seed {seed}: {log:#?}");
    }
}

#[test]
fn a_host_behind_a_slow_link_is_replaced() {
    let mut shape = Shape::plain(8, 2);
    shape.compute_time = Duration::from_millis(100);
    let mut world = World::new(shape, 0, Detail::Nothing);
    assert_eq!(world.run_until(LIMIT, |world| world.committed() >= Step(15)), Ok(true));
    let slot = "g5r1".parse().unwrap();
    let slow = world.holder(slot).unwrap();
    // Too little for a silence or a missed deadline, but it doubles the step.
    world.inflict(Fault::Lag(slow, Duration::from_millis(120)), LIMIT);
    assert_eq!(world.run_until(LIMIT / 4, |world| world.holder(slot) != Some(slow)), Ok(true));
}

#[test]
fn a_host_that_is_busy_with_its_first_connections_is_not_evicted() {
    let mut world = World::new(Shape::plain(8, 2), 0, Detail::Log);
    let has_begun =
        |world: &World| world.run_state().is_some_and(|it| !it.participants().is_empty());
    assert_eq!(world.run_until(LIMIT, has_begun), Ok(true));
    let busy = world.holder("g0r0".parse().unwrap()).unwrap();
    world.inflict(Fault::Pause(busy), Duration::from_secs(2));
    assert_eq!(world.run_until(LIMIT, |world| world.committed() >= Step(3)), Ok(true));
    let log = world.take_changes();
    assert!(!log.iter().any(|change| matches!(change, Change::Fault { .. })), "{log:#?}");
}

#[test]
fn gradients_and_checkpoints_queue_on_a_narrow_link() {
    let steps_in_a_minute = |link_bytes_per_s, checkpoint_every_steps| {
        let mut shape = Shape { link_bytes_per_s, ballast_bytes: 3_200_000, ..Shape::plain(3, 1) };
        (shape.spec.checkpoint_every_steps, shape.spares_per_domain) = (checkpoint_every_steps, 0);
        (shape.spec.store, shape.parameters) = (Some("store".into()), 1 << 30);
        let mut world = World::new(shape, 0, Detail::Nothing);
        assert_eq!(world.run_for(LIMIT), Ok(()));
        world.committed()
    };
    let narrow = Some(4_000_000);
    assert!(steps_in_a_minute(None, 0) > steps_in_a_minute(narrow, 0));
    assert!(steps_in_a_minute(narrow, 0) > steps_in_a_minute(narrow, 1));
}

/// The lowest group alone sends the part of a gradient that is not added up.
#[test]
fn carried_bytes_make_no_group_look_slow() {
    let mut shape = Shape { ballast_bytes: 1_100_000, floats: 270, ..Shape::plain(9, 1) };
    (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(3_750_000), 30);
    (shape.spec.checkpoint_every_steps, shape.spec.min_groups) = (1, 2);
    (shape.jitter, shape.latency) = (0.05, Duration::from_millis(21));
    shape.has_collectives = true;
    for seed in 0..5 {
        let mut world = World::new(shape.clone(), seed, Detail::Nothing);
        assert_eq!(world.run_for(Duration::from_secs(120)), Ok(()));
    }
}

#[test]
fn healthy_hosts_on_narrow_links_are_not_blamed() {
    let mut shape = Shape { ballast_bytes: 1_100_000, parameters: 1 << 30, ..Shape::plain(4, 1) };
    (shape.link_bytes_per_s, shape.compute_time) = (Some(250_000), Duration::from_secs(19));
    let mut world = World::new(shape, 0, Detail::Log);
    assert_eq!(world.run_for(Duration::from_secs(600)), Ok(()));
    assert!(world.committed().0 > 10);
    assert!(!world.take_changes().iter().any(|it| matches!(it, Change::Fault { .. })));
}

/// The sum that it must fetch last takes over 100 s. Among two groups, the other must also wait
/// for its resync.
#[test]
fn a_healthy_group_returns_over_a_link_of_80_kbit() {
    for (groups, steps) in [(4, 3), (2, 5)] {
        let mut shape =
            Shape { ballast_bytes: 1_100_000, parameters: 1 << 30, ..Shape::plain(groups, 1) };
        (shape.link_bytes_per_s, shape.compute_time) = (Some(10_000), Duration::from_secs(2));
        shape.spec.min_groups = shape.spec.min_groups.min(groups - 1);
        let mut world = at_step(shape, 0, 1);
        let node = holder(&world, "g1r0");
        let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: true };
        world.inflict(crash, Duration::from_secs(5));
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() >= Step(2)), Ok(true));
        world.take_changes();
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() >= Step(2 + steps)), Ok(true));
        assert!(!world.take_changes().iter().any(|it| matches!(it, Change::Fault { .. })));
        assert_eq!(world.run_state().unwrap().participants().len(), groups as usize);
        // The step of the return may have had no time to check the new process, and left it out.
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() >= Step(4 + steps)), Ok(true));
        let summed = world.run_state().unwrap().steps().groups(world.committed()).unwrap();
        assert_eq!(summed.len(), groups as usize);
    }
}

/// The leader has seen no exchange, and only the lone group's waits show what the link needs.
#[test]
fn a_group_joins_a_lone_one_on_a_narrow_link_if_late_max_is_raised() {
    let shape = Shape { ballast_bytes: 1_100_000, parameters: 1 << 30, ..Shape::plain(2, 1) };
    let mut shape = Shape { spares_per_domain: 0, link_bytes_per_s: Some(10_000), ..shape };
    (shape.spec.min_groups, shape.spec.timeouts.late_max) = (1, Duration::from_secs(330));
    let mut world = World::new(shape, 0, Detail::Log);
    let node = world.host_nodes().last().unwrap();
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, LIMIT / 2);
    assert_eq!(world.run_for(LIMIT / 2), Ok(()));
    assert!(world.committed() > Step(0));
    let has_both = |world: &World| {
        let summed = world.run_state().and_then(|it| it.steps().groups(world.committed()));
        summed.is_some_and(|it| it.len() == 2)
    };
    assert_eq!(world.run_until(FOR_GOOD, has_both), Ok(true));
    assert!(!world.take_changes().iter().any(|it| matches!(it, Change::Fault { .. })));
}

/// The other group's deadline passes just before the link between the two counts as broken.
#[test]
fn a_group_that_is_seen_to_be_cut_off_is_not_left_alone_because_the_other_is_late() {
    for (cut_after_ms, hang) in [(0, LIMIT / 3), (1000, LIMIT / 3), (0, FOR_GOOD)] {
        let mut shape = Shape { spares_per_domain: 2, ..Shape::plain(2, 1) };
        shape.spec.min_groups = 1;
        let mut world = at_step(shape, 0, 5);
        let (sound, to) = (holder(&world, "g1r0"), vec![holder(&world, "g0r0")]);
        let from = world.host_nodes().filter(|node| !to.contains(node)).collect();
        world.inflict(Fault::Hang { node: sound, is_deaf: false }, hang);
        assert_eq!(world.run_for(Duration::from_millis(cut_after_ms)), Ok(()));
        world.inflict(Fault::Cut { from, to, is_one_way: false, severs: true }, FOR_GOOD);
        assert_eq!(world.run_until(LIMIT / 2, |it| it.committed() > Step(5)), Ok(true));
        assert_eq!(world.run_for(LIMIT), Ok(()));
        assert_eq!(world.run_state().unwrap().participants().len(), 2, "{cut_after_ms} ms");
    }
}

#[test]
fn of_two_groups_the_one_that_reaches_the_spares_is_kept() {
    for seed in 0..32 {
        let mut shape = Shape::plain(2, 1 + (seed / 2 % 2) as u32);
        (shape.spec.min_groups, shape.spares_per_domain) = (1, 2);
        shape.own_exchange = seed / 4 % 2 == 1;
        let mut world = at_step(shape.clone(), seed, 4);
        assert_eq!(world.run_for(Duration::from_millis(37 * seed)), Ok(()));
        let ranks = 0..shape.spec.hosts_per_group;
        let to = Vec::from_iter(ranks.map(|it| holder(&world, &format!("g{}r{it}", seed % 2))));
        let sound = holder(&world, &format!("g{}r0", 1 - seed % 2));
        let from = world.host_nodes().filter(|node| !to.contains(node)).collect();
        world.inflict(Fault::Cut { from, to, is_one_way: false, severs: seed >= 16 }, FOR_GOOD);
        assert_eq!(world.run_for(Duration::from_secs(60)), Ok(()));
        let run_state = world.run_state().unwrap();
        assert_eq!(run_state.participants().len(), 2, "seed {seed}");
        assert_eq!(holder(&world, &format!("g{}r0", 1 - seed % 2)), sound, "seed {seed}");
    }
}

/// Rank 0 has only carried bytes, so the lowest group has that sum without hearing the other. It votes
/// when its disk has synced that, and then begins its pings anew.
#[test]
fn a_group_that_is_cut_off_is_not_kept_because_it_has_just_voted() {
    for sync_ms in [500, 700, 1000] {
        let sum_sync_time = Duration::from_millis(sync_ms);
        let mut shape = Shape { floats: 1, carried_words: 1, sum_sync_time, ..Shape::plain(2, 2) };
        (shape.spec.min_groups, shape.spares_per_domain) = (1, 2);
        let mut world = at_step(shape, 0, 4);
        let to = vec![holder(&world, "g0r0")];
        let from = world.host_nodes().filter(|node| !to.contains(node)).collect();
        assert_eq!(world.run_for(Duration::from_millis(300)), Ok(()));
        world.inflict(Fault::Cut { from, to, is_one_way: false, severs: true }, FOR_GOOD);
        assert_eq!(world.run_for(LIMIT), Ok(()));
        assert_eq!(world.run_state().unwrap().participants().len(), 2, "{sync_ms} ms");
    }
}

/// No exchange has shown the first group that a sum takes over 100 s.
#[test]
fn a_group_joins_one_that_has_always_been_alone_on_a_narrow_link() {
    let shape = Shape { ballast_bytes: 1_100_000, parameters: 1 << 30, ..Shape::plain(2, 1) };
    let mut shape = Shape { spares_per_domain: 0, link_bytes_per_s: Some(10_000), ..shape };
    shape.spec.min_groups = 1;
    let mut world = World::new(shape, 0, Detail::Log);
    let node = world.host_nodes().last().unwrap();
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, LIMIT / 2);
    assert_eq!(world.run_for(LIMIT / 2), Ok(()));
    assert!(world.committed() > Step(0));
    let last = Step(world.committed().0 + 20);
    assert_eq!(world.run_until(FOR_GOOD * 2, |it| it.committed() >= last), Ok(true));
    assert_eq!(world.run_state().unwrap().participants().len(), 2);
    assert!(!world.take_changes().iter().any(|it| matches!(it, Change::Fault { .. })));
}

#[test]
fn a_hold_or_a_stop_does_not_wait_longer_for_a_group_that_joins_on_a_narrow_link() {
    for command in [Command::Stop, Command::Hold { after: None }] {
        let shape = Shape { ballast_bytes: 4_000_000, parameters: 1 << 30, ..Shape::plain(2, 1) };
        let mut shape = Shape { spares_per_domain: 0, link_bytes_per_s: Some(10_000), ..shape };
        shape.spec.min_groups = 1;
        let mut world = World::new(shape, 0, Detail::Log);
        let node = world.host_nodes().last().unwrap();
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, LIMIT / 2);
        let is_waiting = (0..100).any(|_| {
            let step = world.committed();
            world.run_until(Duration::from_secs(100), |it| it.committed() > step) == Ok(false)
        });
        assert!(is_waiting);
        world.command(command);
        let is_held = |it: &World| it.run_state().unwrap().is_held();
        assert_eq!(world.run_until(Duration::from_secs(25), is_held), Ok(true));
    }
}
