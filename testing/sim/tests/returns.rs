//! Hosts and groups that come back. Each of these stalls was found by one random seed in a million.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::{Cause, Change};
use spareline_protocol::{Command, NeedsGroup, StoredSumsMode};
use spareline_sim::{Disk, Fault, Node, Shape, World};

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn crash(world: &mut World, node: Node, lasting: Duration) {
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, lasting);
}

fn is_whole(world: &World) -> bool {
    world.run_state().is_some_and(|it| it.participants().len() == it.spec().groups as usize)
}

/// A rank falls three steps behind long before its update has given up waiting for the others.
#[test]
fn ranks_that_update_together_meet_again_although_steps_are_short() {
    for seed in 0..10 {
        let mut shape = Shape { chunks_max: 24, ballast_bytes: 3_200_000, ..Shape::plain(3, 2) };
        (shape.has_collectives, shape.needs_group) = (true, Some(NeedsGroup::ToUpdate));
        (shape.compute_time, shape.sync_time) =
            (Duration::from_millis(5), Duration::from_millis(15));
        (shape.chunk_time, shape.warm_time) =
            (Duration::from_millis(96), Duration::from_millis(160));
        (shape.spec.min_groups, shape.spec.resync_mbit) = (2, 100);
        let mut world = at_step(shape, seed, 4);
        let bad = holder(&world, "g2r1");
        crash(&mut world, bad, FOR_GOOD);
        // The ranks miss each other if one is late with its first attempt.
        let late = holder(&world, "g2r0");
        world.inflict(Fault::Lag(late, Duration::from_millis(60)), secs(1));
        let is_back = |world: &World| is_whole(world) && holder(world, "g2r1") != bad;
        assert_eq!(world.run_until(secs(10), is_back), Ok(true), "seed {seed}");
    }
}

/// The wait for missing hosts follows from how long the first host took to start. A leader used to
/// count from its election to the first host that joined, even in the middle of the run.
#[test]
fn the_wait_for_missing_hosts_after_a_resume_does_not_depend_on_the_leaders_age() {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(3, 1) };
    shape.spec.min_groups = 2;
    let mut world = at_step(shape, 0, 2);
    let (leader, missing) = (world.leader().unwrap(), holder(&world, "g2r0"));
    crash(&mut world, leader, secs(1));
    assert_eq!(world.run_for(secs(30)), Ok(()));
    crash(&mut world, missing, secs(1));
    assert_eq!(world.run_for(secs(5)), Ok(()));
    world.command(Command::Stop);
    let has_ended = |world: &World| world.run_state().is_some_and(|it| it.ending().is_some());
    assert_eq!(world.run_until(secs(10), has_ended), Ok(true));
    assert_eq!(world.run_for(Duration::from_millis(400)), Ok(()));
    for node in world.host_nodes() {
        crash(
            &mut world,
            node,
            if node == missing { FOR_GOOD } else { Duration::from_millis(100) },
        );
    }
    let stopped_at = world.committed();
    assert_eq!(world.run_until(secs(15), |world| world.committed() > stopped_at), Ok(true));
}

#[test]
fn ranks_that_update_together_wait_for_one_whose_state_always_comes_later() {
    for seed in 0..10 {
        let mut shape = Shape { ballast_bytes: 1_100_000, ..Shape::plain(2, 4) };
        (shape.has_collectives, shape.needs_group) = (true, Some(NeedsGroup::ToUpdate));
        (shape.compute_time, shape.own_exchange) = (Duration::from_millis(320), true);
        (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(7_375_000), 59);
        (shape.spec.checkpoint_every_steps, shape.spec.store) = (1, Some("store".into()));
        (shape.spec.min_groups, shape.spec.hosts_per_domain) = (1, 1);
        (shape.parameters, shape.spares_per_domain) = (1000, 0);
        let mut world = at_step(shape, seed, 4);
        let bad = holder(&world, "g0r1");
        crash(&mut world, bad, secs(2));
        assert_eq!(world.run_for(secs(2)), Ok(()));
        assert_eq!(world.run_until(secs(20), is_whole), Ok(true), "seed {seed}");
    }
}

/// Three groups of three ranks that update together, with a spare for each group.
fn updating_together() -> Shape {
    let mut shape = Shape { compute_time: Duration::from_millis(400), ..Shape::plain(3, 3) };
    (shape.has_collectives, shape.needs_group) = (true, Some(NeedsGroup::ToUpdate));
    (shape.spec.min_groups, shape.spec.borrow_spares) = (1, true);
    shape
}

/// Evicts g2 by the death of one rank, and runs to some moment of its return.
fn returning(mut shape: Shape, seed: u64) -> World {
    shape.chunk_time = Duration::from_millis(200);
    let mut world = at_step(shape, seed, 4);
    let bad = holder(&world, "g2r0");
    crash(&mut world, bad, FOR_GOOD);
    assert_eq!(world.run_until(secs(1), |world| holder(world, "g2r0") != bad), Ok(true));
    assert_eq!(world.run_for(Duration::from_millis(150 + seed * 40)), Ok(()));
    world
}

#[test]
fn a_path_that_dies_after_a_returning_group_has_met_costs_only_the_host_at_fault() {
    let mut struck = 0;
    for seed in 0..10 {
        // On this link a resync outlasts a step, so the ranks must apply one while they are out.
        let mut shape =
            Shape { ballast_bytes: 3_200_000, own_exchange: true, ..updating_together() };
        (shape.link_bytes_per_s, shape.wants_transfer) = (Some(20_000_000), false);
        let mut world = returning(shape, seed);
        let (node, mate) = (holder(&world, "g2r2"), holder(&world, "g2r1"));
        let to = world.host_nodes().filter(|&it| it != node).collect();
        world.inflict(Fault::DeadPath { node, to }, FOR_GOOD);
        let is_back = |world: &World| is_whole(world) && holder(world, "g2r2") != node;
        assert_eq!(world.run_until(secs(25), is_back), Ok(true), "seed {seed}");
        assert_eq!(holder(&world, "g2r1"), mate, "seed {seed}");
        let is_in_update = |it: &_| matches!(it, Change::Fault { fenced: None, fault, .. } if fault.cause == Cause::Stuck);
        struck += usize::from(world.take_changes().iter().any(is_in_update));
    }
    assert!(struck > 0, "no path died between a rendezvous and an update");
}

/// None of the rank's tasks is overdue, but together they take longer than the others ever wait.
#[test]
fn a_rank_that_its_group_keeps_missing_for_the_update_is_replaced() {
    for seed in 0..5 {
        let shape = Shape { ballast_bytes: 3_200_000, ..updating_together() };
        let mut world = returning(shape, seed);
        let (late, mate) = (holder(&world, "g2r2"), holder(&world, "g2r1"));
        world.inflict(Fault::Slow(late, 300), FOR_GOOD);
        let is_back = |world: &World| is_whole(world) && holder(world, "g2r2") != late;
        assert_eq!(world.run_until(secs(60), is_back), Ok(true), "seed {seed}");
        assert_eq!(holder(&world, "g2r1"), mate, "seed {seed}");
    }
}

/// A relay used to hold back a report that the leader needs, for longer than these passes take.
#[test]
fn a_group_that_replays_the_batch_of_another_does_not_wait_for_its_relay() {
    let mut shape = Shape { compute_time: Duration::from_millis(5), ..Shape::plain(2, 2) };
    (shape.spec.min_groups, shape.spec.relays, shape.spares_per_domain) = (1, Some(true), 0);
    (shape.spec.stored_sums, shape.jitter) = (StoredSumsMode::Off, 0.1);
    let mut world = at_step(shape, 0, 200);
    for slot in ["g0r0", "g0r1", "g1r0", "g1r1"] {
        let node = holder(&world, slot);
        crash(&mut world, node, if slot < "g1" { secs(1) } else { FOR_GOOD });
    }
    let is_replaying = |world: &World| world.run_state().is_some_and(|it| it.position().0 == 1);
    assert_eq!(world.run_until(secs(60), is_replaying), Ok(true));
    let last = world.committed();
    assert_eq!(world.run_until(secs(4), |world| world.committed() > last), Ok(true));
}

/// With one group above the quorum, the spare gets the state from the slow host, and then the slot.
#[test]
fn a_spare_that_reaches_no_other_group_soon_makes_way_for_the_next() {
    for (min_groups, limit) in [(1, secs(5)), (2, secs(12))] {
        let mut shape = Shape { compute_time: Duration::from_millis(100), ..Shape::plain(3, 2) };
        (shape.spec.min_groups, shape.spec.borrow_spares) = (min_groups, true);
        let mut world = at_step(shape, 0, 12);
        let (slow, spare) = (holder(&world, "g0r0"), world.host_nodes().nth(2).unwrap());
        let (from, to) = (vec![spare], vec![holder(&world, "g1r0"), holder(&world, "g2r0")]);
        world.inflict(Fault::Cut { from, to, is_one_way: false, severs: false }, FOR_GOOD);
        world.inflict(Fault::Slow(slow, 3), FOR_GOOD);
        let is_back = |it: &World| is_whole(it) && ![slow, spare].contains(&holder(it, "g0r0"));
        assert_eq!(world.run_until(limit, is_back), Ok(true), "{min_groups}");
    }
}

/// The new leader has not heard the drained host, and so does not know what its update needs.
#[test]
fn a_replacement_never_takes_over_in_a_working_group_that_updates_together() {
    for pause_ms in (1500..4000).step_by(250) {
        let mut shape = Shape { coordinators: 1, ..updating_together() };
        shape.spec.groups = 1;
        let mut world = at_step(shape, 0, 4);
        let (node, leader) = (holder(&world, "g0r1"), world.leader().unwrap());
        world.inflict(Fault::Drain(node), Duration::ZERO);
        assert_eq!(world.run_for(Duration::from_millis(50)), Ok(()));
        world.inflict(Fault::Pause(node), Duration::from_millis(pause_ms));
        crash(&mut world, leader, Duration::from_millis(300));
        assert_eq!(world.run_for(secs(15)), Ok(()));
        let faults = world.run_state().unwrap().faults();
        assert!(faults.iter().all(|it| it.fault.cause != Cause::FellBehind), "{pause_ms}");
    }
}

/// One host's complaint justifies a new leader only in a stalled run, which this one soon is.
#[test]
fn the_last_group_gets_a_leader_that_it_hears_without_waiting_for_a_long_step() {
    let mut shape = Shape { compute_time: secs(20), spares_per_domain: 0, ..Shape::plain(2, 1) };
    shape.spec.min_groups = 1;
    let mut world = at_step(shape, 0, 2);
    let (dead, from) = (holder(&world, "g1r0"), vec![world.leader().unwrap()]);
    let to = vec![holder(&world, "g0r0")];
    crash(&mut world, dead, FOR_GOOD);
    world.inflict(Fault::Cut { from, to, is_one_way: true, severs: false }, FOR_GOOD);
    assert_eq!(world.run_until(secs(30), |world| world.committed().0 > 2), Ok(true));
}

/// A state takes half a minute on these links, so a rank must not ask for it twice in one attempt.
#[test]
fn ranks_that_update_together_return_over_slow_links() {
    for seed in 0..12 {
        let mut shape = Shape { ballast_bytes: 1_100_000, ..Shape::plain(2, 3) };
        (shape.link_bytes_per_s, shape.spec.link_mbit) = (Some(125_000), 1);
        (shape.compute_time, shape.parameters) = (secs(19), 1 << 30);
        (shape.has_collectives, shape.needs_group) = (true, Some(NeedsGroup::ToUpdate));
        (shape.own_exchange, shape.jitter, shape.latency) = (true, 0.05, Duration::from_millis(24));
        (shape.spec.checkpoint_every_steps, shape.spec.store) = (1, Some("store".into()));
        let mut world = at_step(shape, seed, 2);
        let (from, to) = (vec![holder(&world, "g0r0")], vec![holder(&world, "g0r2")]);
        world.inflict(Fault::Cut { from, to, is_one_way: false, severs: false }, FOR_GOOD);
        let has = |groups| {
            move |world: &World| {
                let steps = world.run_state().unwrap().steps();
                steps.groups(world.committed()).is_some_and(|it| it.len() == groups)
            }
        };
        assert_eq!(world.run_until(FOR_GOOD, has(1)), Ok(true));
        assert_eq!(world.run_until(secs(3000), has(2)), Ok(true), "seed {seed}");
    }
}

/// Checkpoints, the sums' copies and two standbys share the link, so one block takes seconds.
#[test]
fn a_lone_group_waits_for_standbys_whose_frames_are_slow_to_arrive() {
    let mut shape = Shape { ballast_bytes: 3_200_000, ..Shape::plain(3, 2) };
    (shape.link_bytes_per_s, shape.compute_time) = (Some(625_000), secs(16));
    (shape.spec.min_groups, shape.spec.checkpoint_every_steps) = (1, 1);
    (shape.spec.hosts_per_domain, shape.parameters, shape.own_exchange) = (1, 100_000, true);
    let mut world = at_step(shape, 0, 2);
    for node in ["g0r0", "g1r0"].map(|slot| holder(&world, slot)) {
        crash(&mut world, node, secs(1));
    }
    assert_eq!(world.run_for(secs(5)), Ok(()));
    assert_eq!(world.run_until(secs(900), is_whole), Ok(true));
}

#[test]
fn a_group_returns_to_a_lone_one_over_a_narrow_link_without_link_mbit() {
    let mut shape = Shape { ballast_bytes: 1_100_000, parameters: 1 << 30, ..Shape::plain(2, 1) };
    (shape.link_bytes_per_s, shape.compute_time) = (Some(250_000), secs(2));
    shape.spec.min_groups = 1;
    let mut world = at_step(shape, 0, 8);
    let node = holder(&world, "g1r0");
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, secs(5));
    let has = |groups| {
        move |it: &World| it.run_state().is_some_and(|it| it.participants().len() == groups)
    };
    assert_eq!(world.run_until(secs(30), has(1)), Ok(true));
    assert!(world.run_until(secs(600), has(2)).unwrap());
}
