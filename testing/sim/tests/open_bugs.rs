//! Bugs that are still open, staged so that they do not depend on how a seed is dealt.
//!
//! Each test demands the right behaviour, and is expected to fail with its bug's id. A test that
//! fails in any other way could not be set up. The fix moves it to the file of its subject.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::Change;
use spareline_protocol::{Command, CordonChange, GroupId};
use spareline_sim::{Disk, Fault, Flaw, Node, Script, Shape, World};

fn crash(node: Node, disk: Disk) -> Fault {
    Fault::Crash { node, disk, loses_power: true }
}

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

#[track_caller]
fn commits_within(world: &mut World, limit: Duration) -> bool {
    let before = world.committed();
    world.run_until(limit, |world| world.committed() > before).unwrap()
}

/// Whether the next step is at most 30 s late.
#[track_caller]
fn is_in_time(world: &mut World, step_time: Duration) -> bool {
    commits_within(world, secs(30) + step_time)
}

#[track_caller]
fn train(world: &mut World, steps: u64) {
    (0..steps).for_each(|_| assert!(commits_within(world, FOR_GOOD)));
}

fn without_spares(groups: u32, ranks: u32) -> Shape {
    Shape { spares_per_domain: 0, ..Shape::plain(groups, ranks) }
}

/// The leader sees the same whichever of the two NICs is dead.
#[test]
#[should_panic(expected = "known-44")]
fn a_dead_nic_is_told_from_its_only_peer_without_a_witness() {
    for slot in ["g0r0", "g1r0"] {
        let mut world = at_step(Shape { own_exchange: true, ..without_spares(2, 1) }, 0, 5);
        let node = holder(&world, slot);
        let to = world.host_nodes().filter(|&it| it != node).collect();
        world.inflict(Fault::DeadPath { node, to }, FOR_GOOD);
        train(&mut world, 2);
        let blamed = world.take_changes().into_iter().find_map(|it| match it {
            Change::Fault { slot, .. } => slot,
            _ => None,
        });
        assert_eq!(blamed.unwrap().to_string(), slot, "known-44");
    }
}

/// The group on trial must show a sound gradient of its own, and only then check the outlier.
#[test]
#[should_panic(expected = "checks-a1")]
fn an_outlier_of_the_only_older_group_costs_a_trial_under_30_s() {
    let mut shape = Shape { compute_time: secs(18), ..Shape::plain(2, 1) };
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 0.0);
    let mut world = at_step(shape, 0, 2);
    world.inflict(crash(holder(&world, "g1r0"), Disk::Kept), secs(5));
    // The flaw is in the batch after the one in flight.
    world.inflict(Fault::BadBatch(GroupId(0), Flaw::Outlier), FOR_GOOD);
    assert!(is_in_time(&mut world, secs(19)));
    assert!(!world.run_state().unwrap().reviews().on_trial.is_empty());
    assert!(is_in_time(&mut world, secs(19)), "checks-a1");
}

/// A lane whose healthy connect takes 4 s gets 8 s to connect again, before the probe begins.
#[test]
#[should_panic(expected = "known-41")]
fn a_dead_path_costs_under_30_s_among_48_groups_that_are_slow_to_connect() {
    let shape = Shape { own_exchange: true, probe_time: secs(2 + 8 + 15), ..Shape::plain(48, 1) };
    let mut world = at_step(shape, 0, 3);
    let (node, to) = (holder(&world, "g46r0"), vec![holder(&world, "g47r0")]);
    world.inflict(Fault::DeadPath { node, to }, FOR_GOOD);
    // The next communicator takes 2 s to start too, which this simulation leaves out.
    assert!(commits_within(&mut world, secs(30 - 2)), "known-41");
}

/// The cut comes too late for any ping to show it before the sound group is evicted.
#[test]
#[should_panic(expected = "stalls2-d5")]
fn a_group_that_is_cut_off_does_not_train_alone_because_the_other_was_late() {
    let mut shape = Shape { spares_per_domain: 2, ..Shape::plain(2, 1) };
    shape.spec.min_groups = 1;
    let mut world = at_step(shape, 0, 5);
    let (sound, to) = (holder(&world, "g1r0"), vec![holder(&world, "g0r0")]);
    let from = world.host_nodes().filter(|node| !to.contains(node)).collect();
    world.inflict(Fault::Hang { node: sound, is_deaf: false }, secs(20));
    assert_eq!(world.run_for(Duration::from_millis(2050)), Ok(()));
    world.inflict(Fault::Cut { from, to, is_one_way: false, severs: true }, FOR_GOOD);
    assert_eq!(world.run_for(secs(120)), Ok(()));
    assert_eq!(world.run_state().unwrap().participants().len(), 2, "stalls2-d5");
}

/// A step of both groups takes 20 s. The one that is left then waits for the other's resync.
#[test]
#[should_panic(expected = "seeds-f2")]
fn a_return_over_a_slow_link_costs_under_30_s() {
    let mut shape = Shape { ballast_bytes: 1_100_000, parameters: 1 << 30, ..Shape::plain(2, 1) };
    (shape.link_bytes_per_s, shape.compute_time) = (Some(60_000), secs(2));
    (shape.spec.min_groups, shape.spec.checks.sample_share) = (1, 0.0);
    let mut world = at_step(shape, 0, 2);
    assert!(commits_within(&mut world, secs(21)));
    world.inflict(crash(holder(&world, "g1r0"), Disk::Kept), FOR_GOOD);
    assert!((0..20).all(|_| is_in_time(&mut world, secs(21))), "seeds-f2");
    assert_eq!(world.run_state().unwrap().participants().len(), 2);
}

/// Only a second pass shows an error that keeps the norm, and most steps have none.
#[test]
#[should_panic(expected = "9c8-K18")]
fn a_wrong_sign_does_not_commit_between_two_samples() {
    let mut world = at_step(Shape::plain(3, 1), 0, 5);
    world.inflict(Fault::WrongSign(holder(&world, "g0r0")), FOR_GOOD);
    assert_eq!(world.run_for(secs(5)), Ok(()), "9c8-K18");
}

/// No machine that computes the batch gets the right gradient.
#[test]
#[should_panic(expected = "9c8-K99")]
fn an_error_that_all_machines_share_does_not_commit() {
    let mut shape = Shape::plain(2, 1);
    shape.spec.checks.sample_share = 1.0;
    let mut world = at_step(shape, 0, 5);
    world.host_nodes().for_each(|node| world.inflict(Fault::Scale(node, 1), FOR_GOOD));
    assert_eq!(world.run_for(secs(60)), Ok(()), "9c8-K99");
}

/// A shorter limit has replaced ranks that were only compiling.
#[test]
#[should_panic(expected = "9c8-K51")]
fn a_hang_in_a_sharded_group_that_the_quorum_needs_costs_under_30_s_if_a_spare_is_free() {
    let mut shape = Shape { has_collectives: true, spares_per_domain: 2, ..Shape::plain(2, 2) };
    (shape.spec.min_groups, shape.needs_group) =
        (2, Some(spareline_protocol::NeedsGroup::ToUpdate));
    let mut world = at_step(shape, 0, 5);
    world.run_for(Duration::from_millis(500)).unwrap();
    world.inflict(Fault::Hang { node: holder(&world, "g0r1"), is_deaf: true }, FOR_GOOD);
    let has_committed = world.run_until(secs(30), |it| it.committed().0 > 5).unwrap();
    assert!(has_committed, "9c8-K51");
}

/// The leader cannot know that the dead group had nothing to do, and only a pass reaches that code.
#[test]
#[should_panic(expected = "9c8-K61")]
fn a_main_group_that_dies_at_its_commit_costs_under_30_s() {
    let script = Script {
        every: 1000,
        follow_up_time: secs(1),
        is_declared: true,
        has_barrier: false,
        is_in_hook: false,
    };
    let shape = Shape {
        script: Some(script),
        compute_time: secs(18),
        own_exchange: true,
        ..Shape::plain(3, 1)
    };
    let mut world = at_step(shape, 0, 3);
    world.inflict(crash(holder(&world, "g0r0"), Disk::Kept), FOR_GOOD);
    assert!(is_in_time(&mut world, secs(19)), "9c8-K61");
}

/// The next job cannot tell whether the operator wants the host back, or has yet to start another.
#[test]
#[should_panic(expected = "9c8-K68")]
fn a_run_that_needs_a_cordoned_host_goes_on_after_a_preemption() {
    let mut shape = without_spares(2, 1);
    shape.spec.min_groups = 2;
    let mut world = at_step(shape, 0, 3);
    world.command(Command::Cordon { name: "d1".into(), change: CordonChange::Set(String::new()) });
    train(&mut world, 3);
    world.command(Command::Preempt);
    let has_ended = |it: &World| it.run_state().unwrap().ending().is_some();
    assert_eq!(world.run_until(secs(60), has_ended), Ok(true));
    world.command(Command::NewJob);
    world.host_nodes().for_each(|node| world.inflict(crash(node, Disk::Kept), secs(1)));
    assert_eq!(world.run_until(secs(60), |it| !has_ended(it)), Ok(true));
    assert!(commits_within(&mut world, secs(300)), "9c8-K68");
}
