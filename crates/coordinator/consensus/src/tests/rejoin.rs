//! The gate, case by case. No host vetoes here.

use spareline_protocol::RunId;

use super::world::{RUN, World};
use crate::{Declined, Gated, Image, InitError, ReplicaId};

fn three(without_gate: bool) -> World {
    let mut world = World::new(3, 7);
    world.without_gate = without_gate;
    world.launched()
}

fn ids<const N: usize>(indices: [usize; N]) -> Vec<ReplicaId> {
    indices.map(|index| ReplicaId(index as u32)).into()
}

fn blackout(world: &mut World) {
    world.all().for_each(|index| world.kill(index));
}

/// Only the leader and one follower hold some commits. The leader dies, and the follower comes
/// back with an old disk, to meet the replica that never had them.
pub fn roll_back_the_only_other_copy(without_gate: bool) -> (World, [usize; 3]) {
    let mut world = three(without_gate);
    let [leader, forgetful, stale] = world.cast();
    let old = world.disk(forgetful);
    world.isolate(stale);
    world.run(2_000);
    world.kill(leader);
    world.restart_with(forgetful, old);
    world.cuts.clear();
    world.run(10_000);
    (world, [leader, forgetful, stale])
}

#[test]
fn an_old_disk_does_not_elect_a_stale_peer() {
    assert!(roll_back_the_only_other_copy(true).0.checker.breach.is_some());

    let (mut world, [leader, forgetful, _]) = roll_back_the_only_other_copy(false);
    assert_eq!(world.gated(forgetful), Some(Gated::TooFewAnswers { absent: ids([leader]) }));
    assert_eq!(world.leader(), None);
    world.start(leader);
    world.expect_progress();
}

/// A leader sleeps through the election of the next. One of the voters forgets that term, and
/// then hears only from the sleeper.
fn forget_a_term(without_gate: bool) -> World {
    let mut world = three(without_gate);
    let [deposed, a, b] = world.cast();
    let old = [world.disk(0), world.disk(1), world.disk(2)];
    let sleeper = world.machines[deposed].process.take().unwrap();
    world.expect_progress();
    let successor = world.leader().unwrap();
    let forgetful = a + b - successor;
    world.isolate(successor);
    world.restart_with(forgetful, old[forgetful].clone());
    world.wake(deposed, sleeper);
    world.run(10_000);
    world
}

#[test]
fn an_old_disk_does_not_acknowledge_a_deposed_leader() {
    assert!(forget_a_term(true).checker.breach.is_some());

    let mut world = forget_a_term(false);
    world.cuts.clear();
    world.expect_progress();
}

#[test]
fn two_of_three_wait_for_the_third_or_for_its_empty_replacement() {
    for is_replaced in [false, true] {
        let mut world = three(false);
        world.kill(0);
        world.run(2_000);
        world.start(1);
        world.start(2);
        world.run(60_000);
        assert_eq!(world.leader(), None);
        assert_eq!(world.gated(1), Some(Gated::TooFewAnswers { absent: ids([0]) }));
        world.restart_with(0, if is_replaced { Image::default() } else { world.disk(0) });
        world.expect_progress();
    }
}

#[test]
fn four_of_five_resume_after_a_blackout_unless_two_disks_may_be_bad() {
    for bad_disks_max in [1, 2] {
        let mut world = World::new(5, 7);
        world.bad_disks_max = Some(bad_disks_max);
        let mut world = world.launched();
        let old = world.disk(1);
        world.run(1_000);
        blackout(&mut world);
        world.machines[1].disk = old;
        (1..5).for_each(|index| world.start(index));
        assert_eq!(world.makes_progress(3_000), bad_disks_max == 1);
        world.start(0);
        world.expect_progress();
    }
}

#[test]
fn a_blackout_with_one_bad_disk_loses_nothing() {
    for (victim, empty) in [0, 1, 2].into_iter().flat_map(|v| [(v, false), (v, true)]) {
        let mut world = three(false);
        let old = if empty { Image::default() } else { world.disk(victim) };
        world.weather.compaction = 0.01;
        world.run(3_000);
        blackout(&mut world);
        world.machines[victim].disk = old;
        world.start_all();
        world.expect_progress();
    }
}

#[test]
fn a_waiting_replica_still_shows_its_run_state() {
    let mut world = three(false);
    world.run(1_000);
    blackout(&mut world);
    world.start(0);
    world.run(500);
    assert_eq!(world.gated(0), Some(Gated::Asking));
    world.run(10_000);
    assert_eq!(world.gated(0), Some(Gated::NoMajority { absent: ids([1, 2]) }));
    assert_eq!(world.accept_loss(), 0);
    assert!(!world.process(0).history.is_empty());
}

#[test]
fn an_empty_disk_waits_for_the_only_other_copy() {
    let mut world = three(false);
    let [leader, forgetful, stale] = world.cast();
    world.kill(stale);
    world.run(2_000);
    world.kill(leader);
    world.restart_with(forgetful, Image::default());
    world.start(stale);
    world.run(10_000);
    assert_eq!(world.gated(forgetful), Some(Gated::TooFewLogs { absent: ids([leader]) }));
    assert_eq!(world.leader(), None);
    world.start(leader);
    world.expect_progress();
}

#[test]
fn an_empty_disk_is_still_known_to_be_incomplete_after_a_restart_in_its_catch_up() {
    let mut world = three(false);
    let [leader, refilling, other] = world.cast();
    // These take several messages to copy.
    (0..4).for_each(|_| _ = world.replica(leader).propose(vec![1; 1 << 20]).unwrap());
    world.run(1_000);
    world.restart_with(refilling, Image::default());
    world.run_until(5_000, |world| !world.disk(refilling).entries.is_empty()).unwrap();
    world.start(refilling);
    world.restart_with(other, Image::default());
    world.run(10_000);
    assert_eq!(world.gated(refilling), Some(Gated::TooFewLogs { absent: Vec::new() }));
    assert!(!world.process(leader).leading);
}

#[test]
fn empty_disks_never_begin_a_run_by_themselves() {
    for replicas in [1, 3, 5] {
        let mut world = World::new(replicas, 1).launched();
        world.all().for_each(|index| world.restart_with(index, Image::default()));
        world.run(60_000);
        assert!(world.all().all(|i| world.gated(i) == Some(Gated::NoLog { absent: Vec::new() })));
        assert_eq!(world.replica(0).accept_loss(), Err(Declined::NothingToAccept));
    }
}

#[test]
fn init_needs_every_replica_and_can_be_finished_later() {
    let mut world = World::new(3, 1);
    world.start(0);
    world.start(2);
    world.run(3_000);
    assert_eq!(world.replica(2).init(RUN), Err(InitError::Waiting { absent: ids([1]) }));
    world.start(1);
    world.run(500);
    world.replica(2).init(RUN).unwrap();
    world.run(100);
    blackout(&mut world);
    world.start_all();
    world.run(10_000);
    assert_eq!(world.leader(), None);
    assert_eq!(world.replica(0).init(RunId(2)), Err(InitError::OtherRun(RUN)));
    world.launched();
}

#[test]
fn a_repeated_init_does_not_make_an_empty_disk_complete() {
    let mut world = three(false);
    blackout(&mut world);
    (0..2).for_each(|index| world.machines[index].disk = Image::default());
    world.start_all();
    world.run(500);
    world.all().for_each(|index| world.replica(index).init(RUN).unwrap());
    world.run(10_000);
    assert_eq!(world.gated(0), Some(Gated::TooFewLogs { absent: Vec::new() }));
}

#[test]
fn a_disk_of_another_run_counts_as_absent_and_is_left_alone() {
    let mut world = World::new(5, 1).launched();
    let mut foreign = world.disk(0);
    foreign.state.provenance.run = Some(RunId(2));
    world.restart_with(0, foreign.clone());
    world.restart_with(1, Image::default());
    world.run(10_000);
    assert_eq!((world.gated(1), world.replica(1).run()), (None, Some(RUN)));
    assert_eq!(world.disk(0).entries, foreign.entries);
    world.kill(0);
    world.expect_progress();
}

#[test]
fn a_damaged_image_is_set_aside_and_refilled() {
    let mut world = three(false);
    world.run(500);
    let mut damaged = world.disk(1);
    damaged.entries.remove(1);
    world.restart_with(1, damaged.clone());
    world.expect_progress();
    assert_eq!(world.machines[1].set_aside, [damaged]);
}

#[test]
fn a_replaced_machine_that_comes_back_is_turned_away() {
    let mut world = three(false);
    let [_, replaced, _] = world.cast();
    let old_machine = std::mem::take(&mut world.machines[replaced]);
    world.start(replaced);
    world.expect_progress();

    let new_machine = std::mem::replace(&mut world.machines[replaced], old_machine);
    world.run(2_000);
    assert_eq!(world.gated(replaced), Some(Gated::Superseded));
    world.machines[replaced] = new_machine;
    world.expect_progress();
    assert_eq!(world.checker.elections(), 1);
}

#[test]
fn a_restarted_replica_has_no_vote_in_the_term_that_it_finds() {
    let mut world = three(false);
    let [_, follower, _] = world.cast();
    world.restart_with(follower, Image::default());
    world.expect_progress();
    assert_eq!(world.disk(follower).state.vote, Some(ReplicaId(follower as u32)));
}
