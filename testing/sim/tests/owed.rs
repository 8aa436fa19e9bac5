//! What follows a step is finished by some group before the next step commits.

use std::time::Duration;

use spareline_coordinator_core::run_state::{Change, Settlement};
use spareline_protocol::{Command, GroupId, NeedsGroup, Step};
use spareline_sim::{Disk, Fault, Node, Script, Shape, World};

use crate::staging::{FOR_GOOD, at_step, holder};

const WORK: Duration = Duration::from_secs(3);

/// A run whose main group has just begun to evaluate step 10.
fn evaluating(groups: u32, ranks: u32, change: impl Fn(&mut Script)) -> World {
    evaluating_in(Shape::plain(groups, ranks), change)
}

fn evaluating_in(shape: Shape, change: impl Fn(&mut Script)) -> World {
    let mut script = Script {
        every: 10,
        follow_up_time: WORK,
        is_declared: true,
        has_barrier: false,
        is_in_hook: false,
    };
    change(&mut script);
    let shape = Shape {
        script: Some(script),
        has_collectives: shape.spec.hosts_per_group > 1,
        own_exchange: true,
        ..shape
    };
    let mut world = at_step(shape, 0, 10);
    until_begun(&mut world, 1);
    world
}

#[track_caller]
fn until_begun(world: &mut World, times: usize) {
    assert_eq!(world.run_until(FOR_GOOD, |it| it.follow_ups(Step(10)).0.len() == times), Ok(true));
    assert_eq!(world.committed(), Step(10));
}

fn kill(world: &mut World, slot: &str) {
    let node = holder(world, slot);
    crash(world, node);
}

fn crash(world: &mut World, node: Node) {
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, FOR_GOOD);
}

/// Returns the groups that have begun the evaluation, and whether one has finished it.
#[track_caller]
fn commit_within(world: &mut World, seconds: u64) -> (Vec<u32>, bool) {
    let limit = Duration::from_secs(seconds);
    assert_eq!(world.run_until(limit, |it| it.committed() == Step(11)), Ok(true));
    world.follow_ups(Step(10))
}

fn settlements(world: &mut World) -> Vec<Settlement> {
    let how = |it| if let Change::Debt { how, .. } = it { Some(how) } else { None };
    world.take_changes().into_iter().filter_map(how).collect()
}

fn has_lost_step_10(world: &World) -> bool {
    world.run_state().and_then(|it| it.lost_work()).is_some_and(|it| it.contains("step 10,"))
}

#[test]
fn only_a_step_that_is_waited_for_gets_an_entry() {
    for (has_barrier, entries) in [(false, 0), (true, 1)] {
        let mut world = evaluating(3, 2, |it| it.has_barrier = has_barrier);
        assert_eq!(world.run_until(FOR_GOOD, |it| it.committed() == Step(19)), Ok(true));
        assert_eq!(settlements(&mut world), vec![Settlement::Finished; entries]);
        assert_eq!(world.follow_ups(Step(10)), (vec![0], true));
    }
}

#[test]
fn the_next_group_repeats_the_work_of_an_owner_that_dies() {
    for (ranks, slot) in [(1, "g0r0"), (2, "g0r0"), (2, "g0r1")] {
        for has_barrier in [false, true] {
            let mut world = evaluating(3, ranks, |it| it.has_barrier = has_barrier);
            kill(&mut world, slot);
            assert_eq!(commit_within(&mut world, 7), (vec![0, 1], true));
        }
    }
}

#[test]
fn finished_work_is_not_repeated() {
    let mut world = evaluating(3, 2, |_| {});
    assert_eq!(world.run_for(WORK + Duration::from_millis(50)), Ok(()));
    kill(&mut world, "g0r1");
    assert_eq!(commit_within(&mut world, 1), (vec![0], true));
}

#[test]
fn a_second_loss_is_made_up_for_and_a_third_is_not() {
    for losses in [2, 3] {
        let mut world = evaluating(5, 2, |_| {});
        for lost in 1..=losses {
            until_begun(&mut world, lost);
            let owner = world.follow_ups(Step(10)).0[lost - 1];
            kill(&mut world, &format!("g{owner}r0"));
        }
        let (begun, is_finished) = commit_within(&mut world, 10);
        assert_eq!((begun.len(), is_finished), (3, losses == 2));
        assert_eq!(settlements(&mut world).contains(&Settlement::GivenUp), losses == 3);
        assert_eq!(has_lost_step_10(&world), losses == 3);
    }
}

#[test]
fn the_work_is_repeated_after_a_restore() {
    for has_barrier in [false, true] {
        let mut world = evaluating(1, 2, |it| it.has_barrier = has_barrier);
        kill(&mut world, "g0r0");
        let (begun, is_finished) = commit_within(&mut world, 120);
        assert!(begun.len() > 1 && is_finished && world.counts().restores > 0);
    }
}

#[test]
fn the_repeat_after_a_replay_aborts_no_round() {
    for has_barrier in [false, true] {
        let mut world = evaluating(3, 2, |it| it.has_barrier = has_barrier);
        for node in world.host_nodes() {
            let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: false };
            world.inflict(crash, Duration::from_secs(1));
        }
        let position = |world: &World| world.run_state().unwrap().position();
        for step in [Step(9), Step(10)] {
            assert_eq!(world.run_until(FOR_GOOD, |it| position(it) == step), Ok(true));
        }
        let generation = world.run_state().unwrap().generation();
        assert_eq!(commit_within(&mut world, 10), (vec![0, 0], true));
        assert_eq!(world.run_state().unwrap().generation(), generation);
    }
}

#[test]
fn owners_that_hang_cost_under_30_seconds() {
    for (hangs, has_barrier) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut world = evaluating(3, 1, |it| it.has_barrier = has_barrier);
        let mut hung = 0;
        for _ in 0..300 {
            if hung < hangs.min(world.follow_ups(Step(10)).0.len()) {
                let node = holder(&world, &format!("g{hung}r0"));
                world.inflict(Fault::Hang { node, is_deaf: false }, FOR_GOOD);
                hung += 1;
            }
            assert_eq!(world.run_for(Duration::from_millis(100)), Ok(()));
        }
        assert!(world.committed() > Step(10), "{hangs} hangs");
        assert_eq!(world.follow_ups(Step(10)), (vec![0, 1], hangs == 1));
    }
}

#[test]
fn the_next_group_repeats_the_work_of_an_owner_that_hangs_in_undeclared_code() {
    for groups in [2, 3] {
        let mut world = evaluating(groups, 1, |it| it.is_declared = false);
        world.inflict(Fault::Hang { node: holder(&world, "g0r0"), is_deaf: false }, FOR_GOOD);
        assert_eq!(commit_within(&mut world, 7 + WORK.as_secs()), (vec![0, 1], true));
    }
}

#[test]
fn a_silent_owner_does_not_cost_the_last_group_unless_the_script_asks_or_there_is_a_spare() {
    for (is_trainer, spares) in [(false, 0), (true, 0), (false, 2)] {
        let shape = Shape { spares_per_domain: spares, ..Shape::plain(2, 2) };
        let mut world = evaluating_in(shape, |it| it.has_barrier = is_trainer);
        let node = holder(&world, "g0r0");
        world.inflict(Fault::Hang { node, is_deaf: false }, FOR_GOOD);
        let is_repeated = is_trainer || spares > 0;
        let begun = if is_repeated { vec![0, 1] } else { vec![0] };
        assert_eq!(commit_within(&mut world, 29), (begun, is_repeated));
    }
}

#[test]
fn work_that_is_left_to_its_owner_is_named_if_that_never_finishes() {
    for wakes in [false, true] {
        let mut world = evaluating_in(Shape { spares_per_domain: 0, ..Shape::plain(2, 1) }, |_| {});
        let (node, minute) = (holder(&world, "g0r0"), Duration::from_secs(60));
        world.inflict(Fault::Hang { node, is_deaf: false }, minute);
        assert_eq!(commit_within(&mut world, 29), (vec![0], false));
        assert!(!has_lost_step_10(&world));
        if !wakes {
            crash(&mut world, node);
        }
        assert_eq!(world.run_for(minute), Ok(()));
        assert_eq!((world.follow_ups(Step(10)).1, has_lost_step_10(&world)), (wakes, !wakes));
        assert_eq!(world.run_state().unwrap().unfinished().is_empty(), wakes);
    }
}

#[test]
fn a_new_leader_hands_the_step_over_too() {
    let mut world = evaluating(3, 2, |_| {});
    let leader = world.leader().unwrap();
    crash(&mut world, leader);
    kill(&mut world, "g0r0");
    assert_eq!(commit_within(&mut world, 15), (vec![0, 1], true));
    assert_eq!(settlements(&mut world), [Settlement::HandedOver(GroupId(1))]);
}

#[test]
fn a_spare_replaces_a_hung_owner_whose_step_has_been_handed_over() {
    let mut world = evaluating(3, 1, |_| {});
    world.inflict(Fault::Hang { node: holder(&world, "g0r0"), is_deaf: false }, FOR_GOOD);
    assert_eq!(commit_within(&mut world, 29), (vec![0, 1], true));
    let is_whole = |it: &World| it.run_state().unwrap().participants().len() == 3;
    assert_eq!(world.run_until(Duration::from_secs(10), is_whole), Ok(true));
}

#[test]
fn a_spare_that_comes_after_the_repeat_still_replaces_the_hung_owner() {
    for needs_group in [None, Some(NeedsGroup::ToUpdate)] {
        let shape = Shape { needs_group, ..Shape::plain(3, 2) };
        let slots = Vec::from_iter(shape.spec.slots());
        let mut world = evaluating_in(shape, |it| it.has_barrier = true);
        let holders = Vec::from_iter(slots.into_iter().filter_map(|it| world.holder(it)));
        for node in world.host_nodes().filter(|it| !holders.contains(it)) {
            let crash = Fault::Crash { node, disk: Disk::Kept, loses_power: false };
            world.inflict(crash, Duration::from_secs(60));
        }
        world.inflict(Fault::Hang { node: holder(&world, "g0r0"), is_deaf: false }, FOR_GOOD);
        assert_eq!(commit_within(&mut world, 29), (vec![0, 1], true));
        let is_whole = |it: &World| it.run_state().unwrap().participants().len() == 3;
        assert_eq!(world.run_until(Duration::from_secs(60), is_whole), Ok(true), "{needs_group:?}");
    }
}

#[test]
fn the_wait_for_the_owner_makes_no_group_look_slow() {
    for follow_up_time in [105, 110, 115, 120].map(Duration::from_millis) {
        let script = Some(Script {
            every: 1,
            follow_up_time,
            is_declared: true,
            has_barrier: true,
            is_in_hook: false,
        });
        let compute_time = Duration::from_millis(170);
        let mut shape = Shape { script, own_exchange: true, compute_time, ..Shape::plain(6, 1) };
        shape.spec.min_groups = 1;
        assert_eq!(at_step(shape, 0, 30).counts().fences, 0);
    }
}

#[test]
fn a_new_leader_counts_the_whole_of_an_evaluation() {
    let mut world = evaluating(3, 1, |it| it.follow_up_time = Duration::from_secs(15));
    assert_eq!(world.run_for(Duration::from_secs(10)), Ok(()));
    let leader = world.leader().unwrap();
    crash(&mut world, leader);
    commit_within(&mut world, 29);
    let evaluated = world.take_changes().into_iter().find_map(|it| match it {
        Change::Committed { step: Step(11), evaluated, .. } => Some(evaluated.as_secs()),
        _ => None,
    });
    assert!(matches!(evaluated, Some(14..=16)), "{evaluated:?}");
}

#[test]
fn the_work_of_a_silent_owner_is_repeated_although_the_quorum_needs_the_next_group() {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(3, 1) };
    shape.spec.min_groups = 2;
    let mut world = evaluating_in(shape, |_| {});
    world.inflict(Fault::Hang { node: holder(&world, "g0r0"), is_deaf: false }, FOR_GOOD);
    assert_eq!(commit_within(&mut world, 29), (vec![0, 1], true));
}

/// Rank 0 of two owners dies after their rank 1s have finished. Those two then form the third owner.
#[test]
fn a_host_does_not_vouch_for_the_work_of_a_rank_that_it_did_not_have() {
    let mut shape = Shape { spares_per_domain: 0, ..Shape::plain(2, 2) };
    shape.spec.checkpoint_every_steps = 9;
    let mut world = evaluating_in(shape, |_| {});
    for (slot, owners) in [("g0r0", 2), ("g1r0", 3)] {
        let node = holder(&world, slot);
        world.inflict(Fault::Hang { node, is_deaf: false }, FOR_GOOD);
        assert_eq!(world.run_for(WORK + Duration::from_millis(500)), Ok(()));
        crash(&mut world, node);
        until_begun(&mut world, owners);
    }
    // A pause has the leader ask whether the work is finished.
    world.command(Command::Hold { after: Some(Step(10)) });
    assert_eq!(world.run_for(WORK * 2), Ok(()));
    assert_eq!(settlements(&mut world).last(), Some(&Settlement::Finished));
    assert_eq!(world.follow_ups(Step(10)), (vec![0, 1, 0], true));
}
