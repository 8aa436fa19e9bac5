//! One commit replays many steps, and no state is built on before it has been compared with the log.

use std::time::Duration;

use spareline_coordinator_core::run_state::{Cause, Change};
use spareline_protocol::{Command, Ending, GroupId, RunSpec, Step};
use spareline_sim::{Determinism, Disk, Fault, Shape, World};

use crate::staging::{FOR_GOOD, at_step, holder};

const STEPS: u64 = 60;
const SECOND: Duration = Duration::from_secs(1);
const LIMIT: Duration = Duration::from_secs(100);

/// Hosts fetch each sum whole, trainers gather them, and ranks update together. No step can be computed again.
fn shapes() -> [Shape; 3] {
    let sync_time = Duration::from_millis(30);
    let plain = Shape { determinism: Determinism::Never, sync_time, ..Shape::plain(3, 2) };
    let gathering = Shape { own_exchange: true, wants_transfer: true, ..plain.clone() };
    let needs_group = Some(spareline_protocol::NeedsGroup::ToUpdate);
    [plain, gathering.clone(), Shape { needs_group, has_collectives: true, ..gathering }]
}

fn cut_power(world: &mut World) {
    for node in world.host_nodes() {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, SECOND);
    }
}

fn position(world: &World) -> u64 {
    world.run_state().map_or(0, |it| it.position().0)
}

/// A run that has just restored step 0.
fn restored(shape: Shape) -> World {
    let mut world = at_step(shape, 0, STEPS);
    cut_power(&mut world);
    assert_eq!(world.run_until(LIMIT, |it| position(it) == 0), Ok(true));
    world.take_changes();
    world
}

/// The steps at which the commits of a replay end, up to this one.
fn stops_until(world: &mut World, last: u64) -> Vec<u64> {
    let mut stops = Vec::new();
    while position(world) < last {
        let before = position(world);
        assert_eq!(world.run_until(LIMIT, |it| position(it) > before), Ok(true));
        stops.push(position(world));
    }
    stops
}

fn train_on(world: &mut World) {
    let is_whole = |it: &World| it.run_state().is_some_and(|it| it.participants().len() == 3);
    let has_trained = |it: &World| it.committed() > Step(STEPS + 2) && is_whole(it);
    assert_eq!(world.run_until(LIMIT, has_trained), Ok(true));
    assert_eq!(world.counts().rollbacks, 0);
}

fn blamed(world: &World) -> usize {
    let faults = world.run_state().unwrap().faults().iter();
    faults.filter(|it| it.fault.cause == Cause::Corrupt).count()
}

#[test]
fn steps_share_their_rounds_except_for_the_last() {
    for shape in shapes() {
        let mut world = restored(shape);
        let stops = stops_until(&mut world, STEPS);
        assert!(stops.len() < 15 && stops.ends_with(&[STEPS - 1, STEPS]), "{stops:?}");
        train_on(&mut world);
        assert_eq!(world.counts().loaded_steps, STEPS);
    }
}

#[test]
fn a_fault_at_any_moment_of_a_replay_loses_no_step() {
    for (shape, after_ms) in shapes().iter().flat_map(|it| [0, 2, 10, 40].map(|ms| (it, ms))) {
        for fault in 0..3 {
            let mut world = restored(shape.clone());
            stops_until(&mut world, 5);
            assert_eq!(world.run_for(Duration::from_millis(after_ms)), Ok(()));
            let crash = |node| Fault::Crash { node, disk: Disk::Kept, loses_power: true };
            match fault {
                0 => world.inflict(crash(holder(&world, "g0r1")), FOR_GOOD),
                1 => world.inflict(crash(world.leader().unwrap()), SECOND),
                _ => cut_power(&mut world),
            }
            train_on(&mut world);
            let is_restore = |it: &&Change| matches!(it, Change::Restore { .. });
            let restores = world.take_changes().iter().filter(is_restore).count();
            assert_eq!(restores, usize::from(fault == 2), "fault {fault} after {after_ms} ms");
        }
    }
}

#[test]
fn a_save_that_is_asked_for_during_a_replay_has_the_last_committed_step() {
    let mut world = restored(shapes()[0].clone());
    stops_until(&mut world, 1);
    world.command(Command::Save);
    let is_saved = |it: &World| it.run_state().is_some_and(|it| it.replay_start() >= Step(STEPS));
    assert_eq!(world.run_until(SECOND * 10, is_saved), Ok(true));
}

/// The checker would see a state of step 46 that is not the log's.
#[test]
fn a_host_that_leaves_the_log_between_two_votes_applies_nothing_more_and_is_replaced() {
    for shape in shapes() {
        let mut world = restored(shape);
        stops_until(&mut world, 1);
        world.inflict(Fault::BadUpdate(holder(&world, "g1r0"), Step(45)), Duration::ZERO);
        assert!(!stops_until(&mut world, STEPS).contains(&45));
        train_on(&mut world);
        assert_eq!(blamed(&world), 1);
    }
}

#[test]
fn a_lane_that_leaves_the_log_between_two_votes_halts_the_run_and_blames_nobody() {
    for shape in shapes() {
        let mut world = restored(shape);
        stops_until(&mut world, 1);
        for slot in ["g0r1", "g1r1", "g2r1"] {
            world.inflict(Fault::BadUpdate(holder(&world, slot), Step(45)), Duration::ZERO);
        }
        let has_ended = |it: &World| it.run_state().is_some_and(|it| it.ending().is_some());
        assert_eq!(world.run_until(LIMIT, has_ended), Ok(true));
        let ending = world.run_state().unwrap().ending();
        let Some(Ending::Failed(why)) = ending else { panic!("{ending:?}") };
        assert!(why.cause.starts_with("replaying step 45 gave rank 1 another state"), "{why:?}");
        assert_eq!((position(&world) > 45, blamed(&world)), (true, 0));
    }
}

/// Forty groups whose hosts pass the sums on by themselves. A sum is on four disks, and takes 20 ms on a link.
fn large() -> Shape {
    Shape {
        own_exchange: true,
        wants_transfer: false,
        ballast_bytes: 2 << 20,
        link_bytes_per_s: Some(100 << 20),
        determinism: Determinism::Never,
        coordinators: 1,
        spares_per_domain: 0,
        ..Shape::plain(40, 1)
    }
}

/// It has ten steps to replay.
fn about_to_replay(shape: Shape) -> World {
    let mut world = at_step(shape, 0, 10);
    cut_power(&mut world);
    let is_replaying = |it: &World| {
        position(it) == 0 && it.run_state().is_some_and(|it| !it.participants().is_empty())
    };
    assert_eq!(world.run_until(LIMIT, is_replaying), Ok(true));
    world.take_changes();
    world
}

fn evicted(world: &mut World) -> Vec<GroupId> {
    let left = |it| {
        if let Change::Participants { left, .. } = it {
            Vec::from_iter(left.iter())
        } else {
            Vec::new()
        }
    };
    world.take_changes().into_iter().flat_map(left).collect()
}

#[test]
fn in_a_large_replay_no_host_has_many_peers_or_sends_many_sums() {
    let mut world = about_to_replay(large());
    assert_eq!(world.run_until(SECOND / 2, |it| position(it) >= 9), Ok(true));
    assert!(world.host_nodes().all(|it| world.peers_of(it).len() <= 8));
}

#[test]
fn slow_first_packets_get_nobody_evicted_from_a_replay() {
    let mut world = about_to_replay(Shape { first_packet_time: SECOND * 5, ..large() });
    assert_eq!(world.run_until(SECOND * 10, |it| position(it) >= 10), Ok(true));
    assert_eq!(evicted(&mut world), []);
}

#[test]
fn a_replay_goes_round_a_dead_link_and_evicts_only_a_host_that_reaches_nobody() {
    for (from, is_evicted) in
        [(vec![5, 7], false), (Vec::from_iter((0..40).filter(|&it| it != 6)), true)]
    {
        let mut world = about_to_replay(large());
        let host = |group: u32| holder(&world, &format!("g{group}r0"));
        let (a, b) = (vec![host(6)], Vec::from_iter(from.into_iter().map(host)));
        world.inflict(Fault::Cut { from: a, to: b, is_one_way: false, severs: false }, FOR_GOOD);
        assert_eq!(world.run_until(SECOND * 15, |it| position(it) >= 9), Ok(true));
        assert_eq!(evicted(&mut world), Vec::from_iter(is_evicted.then_some(GroupId(6))));
        assert_eq!(world.counts().rollbacks, 0);
    }
}

#[test]
fn in_a_pause_of_a_large_run_the_one_live_copy_is_found_from_afar() {
    let spec = RunSpec { min_groups: 2, ..large().spec };
    let mut world = at_step(Shape { spec, ..large() }, 0, 3);
    for group in 1..40 {
        let (node, time) =
            (holder(&world, &format!("g{group}r0")), if group == 20 { SECOND } else { FOR_GOOD });
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, time);
    }
    assert_eq!(world.run_until(SECOND * 10, |it| it.committed() >= Step(6)), Ok(true));
    assert!(!world.take_changes().iter().any(|it| matches!(it, Change::Restore { .. })));
}
