//! Hangs that no quorum of other groups can leave behind.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::Tier;
use spareline_protocol::{Command, Ending, NeedsGroup, Step, StoredSumsMode};
use spareline_sim::{Disk, Fault, Node, Shape, World};

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn hang(world: &mut World, slots: &[&str], is_deaf: bool, lasting: Duration) -> Vec<Node> {
    let nodes = Vec::from_iter(slots.iter().map(|slot| holder(world, slot)));
    nodes.iter().for_each(|&node| world.inflict(Fault::Hang { node, is_deaf }, lasting));
    nodes
}

#[track_caller]
fn assert_reaches(world: &mut World, step: u64, limit: Duration) {
    let verdict = world.run_until(limit, |world| world.committed() >= Step(step));
    assert_eq!(verdict, Ok(true), "{:#?}", world.take_changes());
}

fn has_ended(world: &World) -> bool {
    world.run_state().is_some_and(|it| it.ending().is_some())
}

fn restores(world: &World) -> u64 {
    world.run_state().unwrap().restore().0
}

fn with_spares(groups: u32, ranks: u32) -> Shape {
    Shape { spares_per_domain: 2, ..Shape::plain(groups, ranks) }
}

#[test]
fn a_spare_takes_over_if_the_only_group_or_a_rank_in_every_group_hangs_in_a_pass() {
    let cases: [(u32, u32, &[&str]); 4] = [
        (1, 1, &["g0r0"]),
        (1, 2, &["g0r1"]),
        (2, 1, &["g0r0", "g1r0"]),
        (2, 2, &["g0r1", "g1r1"]),
    ];
    for (groups, ranks, slots) in cases {
        for (is_deaf, has_collectives) in [(false, false), (true, false), (true, true)] {
            let mut world = at_step(Shape { has_collectives, ..with_spares(groups, ranks) }, 0, 5);
            world.run_for(Duration::from_millis(500)).unwrap();
            hang(&mut world, slots, is_deaf, FOR_GOOD);
            assert_reaches(&mut world, 8, secs(if is_deaf { 100 } else { 600 }));
        }
    }
}

#[test]
fn a_host_that_has_lost_its_slot_and_still_hangs_becomes_a_spare_again() {
    let mut world = at_step(Shape::plain(3, 1), 0, 5);
    let process = |world: &World, node| {
        let assignments = world.run_state().unwrap().assignments();
        assignments.host(assignments.named(world.name(node)).unwrap()).peer
    };
    world.run_for(Duration::from_millis(500)).unwrap();
    let node = hang(&mut world, &["g1r0"], true, FOR_GOOD)[0];
    let before = process(&world, node);
    world.run_for(secs(290)).unwrap();
    assert_eq!(process(&world, node), before);
    assert_eq!(world.run_until(secs(60), |it| process(it, node) != before), Ok(true));
}

#[test]
fn a_rank_that_hangs_in_a_collective_of_every_group_costs_minutes_at_most() {
    let mut world = at_step(Shape { has_collectives: true, ..Shape::plain(2, 2) }, 0, 5);
    for node in ["g0r1", "g1r1"].map(|slot| holder(&world, slot)) {
        world.inflict(Fault::HangInCollective(node), FOR_GOOD);
    }
    assert_reaches(&mut world, 7, secs(600));
}

#[test]
fn a_group_that_the_quorum_needs_is_given_up_even_if_no_spare_can_get_ready_beside_it() {
    let mut shape = Shape { has_collectives: true, ..with_spares(2, 2) };
    (shape.spec.min_groups, shape.needs_group) = (2, Some(NeedsGroup::ToUpdate));
    let mut world = at_step(shape, 0, 5);
    world.run_for(Duration::from_millis(500)).unwrap();
    hang(&mut world, &["g0r1"], true, FOR_GOOD);
    assert_reaches(&mut world, 8, secs(120));
}

#[test]
fn a_job_is_saved_and_ends_although_the_last_update_hangs_in_every_group() {
    let cases: [(u32, u32, &[&str]); 3] =
        [(1, 1, &["g0r0"]), (1, 2, &["g0r1"]), (2, 2, &["g0r1", "g1r1"])];
    for (groups, ranks, slots) in cases {
        let last_step = Some(Step(5));
        let mut world = at_step(Shape { last_step, ..with_spares(groups, ranks) }, 0, 5);
        hang(&mut world, slots, true, FOR_GOOD);
        assert_eq!(world.run_until(secs(120), has_ended), Ok(true), "{:#?}", world.take_changes());
        assert_eq!(world.run_state().unwrap().catalog().newest_in(Tier::Disks), last_step);
        world.run_for(secs(1)).unwrap();
        assert!(world.script_results().iter().any(|it| it.is_main_group && it.is_right));
    }
}

#[test]
fn a_stop_saves_the_last_step_although_the_only_group_hangs_in_the_next() {
    let mut world = at_step(with_spares(1, 1), 0, 5);
    world.run_for(Duration::from_millis(500)).unwrap();
    hang(&mut world, &["g0r0"], true, FOR_GOOD);
    world.command(Command::Stop);
    assert_eq!(world.run_until(secs(120), has_ended), Ok(true));
    assert_eq!(world.run_state().unwrap().catalog().newest_in(Tier::Disks), Some(Step(5)));
}

/// Stops the run by a command, or by a signal to every host.
fn stop(world: &mut World, by_signals: bool) {
    if by_signals {
        world.host_nodes().for_each(|node| world.inflict(Fault::Terminate(node), FOR_GOOD));
    } else {
        world.command(Command::Stop);
    }
}

#[test]
fn a_stop_saves_the_last_step_although_its_update_hangs_everywhere() {
    let cases: [(u32, u32, &[&str]); 3] =
        [(1, 1, &["g0r0"]), (1, 2, &["g0r1"]), (2, 2, &["g0r1", "g1r1"])];
    for (groups, ranks, slots) in cases {
        for (by_signals, spares_per_domain) in [(false, 2), (true, 2), (false, 0)] {
            if spares_per_domain == 0 && groups * ranks == 1 {
                continue; // One disk holds no checkpoint.
            }
            let mut world =
                at_step(Shape { spares_per_domain, ..Shape::plain(groups, ranks) }, 0, 5);
            // Without a spare, the machine must work again after its process has been ended.
            hang(&mut world, slots, true, if spares_per_domain == 0 { secs(40) } else { FOR_GOOD });
            stop(&mut world, by_signals);
            assert_eq!(world.run_until(secs(200), has_ended), Ok(true));
            let saved = world.run_state().unwrap().catalog().newest_in(Tier::Disks);
            assert_eq!(
                saved,
                Some(world.committed()),
                "{slots:?} {by_signals} {spares_per_domain}"
            );
        }
    }
}

#[test]
fn a_stop_saves_the_last_step_although_the_only_copy_of_its_state_dies() {
    let mut world = at_step(with_spares(1, 2), 0, 5);
    let node = holder(&world, "g0r1");
    world.command(Command::StopNow);
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: true }, FOR_GOOD);
    assert_eq!(world.run_until(secs(200), has_ended), Ok(true));
    assert_eq!(world.run_state().unwrap().catalog().newest_in(Tier::Disks), Some(Step(5)));
}

#[test]
fn a_stop_ends_although_its_replay_hangs_too() {
    for by_signals in [false, true] {
        let mut world = at_step(with_spares(1, 1), 0, 5);
        let hangs = |node| Fault::Hang { node, is_deaf: true };
        world.host_nodes().for_each(|node| world.inflict(hangs(node), FOR_GOOD));
        stop(&mut world, by_signals);
        let limit = secs(if by_signals { 200 } else { 400 });
        assert_eq!(world.run_until(limit, has_ended), Ok(true), "{by_signals}");
    }
}

/// Launchers and `stop --wait` then look at the store themselves.
#[test]
fn a_stop_that_gives_up_its_replay_says_that_no_host_has_looked_at_the_store() {
    for hangs_again in [false, true] {
        let mut world = at_step(with_spares(1, 1), 0, 5);
        hang(&mut world, &["g0r0"], true, FOR_GOOD);
        for node in world.host_nodes().filter(|_| hangs_again) {
            world.inflict(Fault::Hang { node, is_deaf: true }, FOR_GOOD);
        }
        stop(&mut world, false);
        assert_eq!(world.run_until(secs(400), has_ended), Ok(true));
        assert_eq!(world.is_store_unchecked(), hangs_again);
    }
}

#[test]
fn only_an_operators_stop_waits_for_a_long_replay() {
    for by_signals in [false, true] {
        let mut shape = Shape { compute_time: secs(10), ..with_spares(1, 1) };
        (shape.spec.checkpoint_every_steps, shape.spec.stored_sums) = (0, StoredSumsMode::Off);
        let mut world = at_step(shape, 0, 30);
        hang(&mut world, &["g0r0"], true, FOR_GOOD);
        stop(&mut world, by_signals);
        assert_eq!(world.run_until(secs(if by_signals { 240 } else { 500 }), has_ended), Ok(true));
        let saved = world.run_state().unwrap().catalog().newest_in(Tier::Disks);
        assert_eq!(saved == Some(Step(30)), !by_signals);
    }
}

/// A run that has no checkpoint and no sums, and has just lost the only copy of a rank's state.
fn with_a_replay_ahead(steps: u64) -> World {
    let mut shape = Shape { compute_time: secs(10), ..with_spares(1, 3) };
    (shape.spec.checkpoint_every_steps, shape.spec.stored_sums) = (0, StoredSumsMode::Off);
    let mut world = at_step(shape, 0, steps);
    let node = holder(&world, "g0r1");
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
    world
}

#[test]
fn a_stop_saves_although_the_leader_dies_during_its_restore() {
    for by_signals in [false, true] {
        let mut world = with_a_replay_ahead(5);
        stop(&mut world, by_signals);
        assert_eq!(world.run_until(secs(60), |it| restores(it) == 1), Ok(true));
        let node = world.leader().unwrap();
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
        assert_eq!(world.run_until(secs(120), has_ended), Ok(true));
        let saved = world.run_state().unwrap().catalog().newest_in(Tier::Disks);
        assert_eq!(saved, Some(Step(5)), "{by_signals}");
    }
}

#[test]
fn signals_bound_a_replay_that_is_under_way_even_after_an_operators_stop() {
    for was_stopped in [false, true] {
        let mut world = with_a_replay_ahead(25);
        let is_replaying = |it: &World| it.run_state().unwrap().position() == Step(2);
        assert_eq!(world.run_until(secs(60), is_replaying), Ok(true));
        if was_stopped {
            stop(&mut world, false);
            assert_eq!(world.run_for(secs(20)), Ok(()));
        }
        stop(&mut world, true);
        assert_eq!(world.run_until(secs(130), has_ended), Ok(true), "{was_stopped}");
    }
}

#[test]
fn changes_of_leader_do_not_prolong_the_replay_of_a_job_that_is_ending() {
    let mut world = with_a_replay_ahead(45);
    let is_replaying = |it: &World| it.run_state().unwrap().position() == Step(2);
    assert_eq!(world.run_until(secs(60), is_replaying), Ok(true));
    stop(&mut world, true);
    for _ in 0..2 {
        assert_eq!(world.run_until(secs(110), has_ended), Ok(false));
        let node = world.leader().unwrap();
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, secs(5));
    }
    assert_eq!(world.run_until(secs(50), has_ended), Ok(true));
}

#[test]
fn without_a_spare_a_slow_host_keeps_its_state_and_a_hung_one_is_restarted() {
    for (lasting, expected) in [(200, 0), (400, 1)] {
        let mut world = at_step(Shape { spares_per_domain: 0, ..Shape::plain(1, 1) }, 0, 5);
        world.run_for(Duration::from_millis(500)).unwrap();
        hang(&mut world, &["g0r0"], true, secs(lasting));
        assert_reaches(&mut world, 8, secs(lasting + 30));
        assert_eq!(restores(&world), expected);
    }
}

#[test]
fn passes_and_updates_that_have_become_slow_everywhere_get_the_time_that_they_need() {
    for chunk_time in [Duration::from_millis(1), Duration::from_millis(100)] {
        let mut world = at_step(Shape { chunk_time, ..with_spares(1, 1) }, 0, 5);
        world.host_nodes().for_each(|node| world.inflict(Fault::Slow(node, 200), FOR_GOOD));
        assert_reaches(&mut world, 9, secs(3000));
    }
}

#[test]
fn a_step_that_hangs_wherever_it_is_tried_halts_the_run() {
    let mut shape = with_spares(1, 1);
    shape.spec.timeouts.no_peers = secs(2);
    let mut world = at_step(shape, 0, 5);
    world.expect_halt();
    world
        .host_nodes()
        .for_each(|node| world.inflict(Fault::Hang { node, is_deaf: false }, FOR_GOOD));
    assert_eq!(world.run_until(secs(600), has_ended), Ok(true));
    let ending = world.run_state().unwrap().ending();
    assert!(matches!(ending, Some(Ending::Failed(why)) if why.cause.contains("hung 4 times")));
}

#[test]
fn a_host_that_hangs_in_the_idle_check_of_a_paused_run_is_replaced() {
    for groups in [1, 2] {
        let mut shape = Shape { has_collectives: true, ..Shape::plain(groups, 2) };
        (shape.spec.min_groups, shape.spares_per_domain) = (groups, 0);
        let mut world = at_step(shape, 0, 5);
        let [node, mate] = ["g0r0", "g0r1"].map(|slot| holder(&world, slot));
        // With one group, the loss of a rank would be a restore. So it is only held up.
        if groups == 1 {
            world.command(Command::Hold { after: None });
        } else {
            world.inflict(
                Fault::Crash { node: mate, disk: Disk::Kept, loses_power: false },
                secs(99),
            );
        }
        world.run_for(secs(5)).unwrap();
        world.inflict(Fault::Hang { node, is_deaf: true }, FOR_GOOD);
        world.run_for(secs(95)).unwrap();
        world.command(Command::Resume);
        let process = |world: &World| {
            let assignments = world.run_state().unwrap().assignments();
            assignments.host(assignments.named(world.name(node)).unwrap()).peer.incarnation
        };
        let hung = process(&world);
        assert_eq!(world.run_until(secs(400), |it| process(it) != hung), Ok(true), "{groups}");
    }
}
