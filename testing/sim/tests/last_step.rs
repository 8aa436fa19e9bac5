//! No later vote checks the state after a run's last step, so the leader holds a vote on it.

use std::time::Duration;

use spareline_coordinator_core::run_state::Tier;
use spareline_protocol::{Command, Ending, NeedsGroup, Step};
use spareline_sim::{Detail, Disk, Fault, Node, Shape, World};

const LAST: Step = Step(5);

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Groups of two ranks that are working on step `LAST`.
fn in_last_step(groups: u32, last_step: Option<Step>) -> World {
    let mut shape = Shape { last_step, ..Shape::plain(groups, 2) };
    shape.spec.min_groups = 1;
    let mut world = World::new(shape, 0, Detail::Nothing);
    assert_eq!(world.run_until(secs(60), |world| world.committed() == LAST.previous()), Ok(true));
    world
}

fn host(world: &World, slot: &str) -> Node {
    world.holder(slot.parse().unwrap()).unwrap()
}

fn group(world: &World, group: u32) -> Vec<Node> {
    (0..2).map(|rank| host(world, &format!("g{group}r{rank}"))).collect()
}

fn damage(world: &mut World, slot: &str) {
    world.inflict(Fault::BadUpdate(host(world, slot), LAST), Duration::ZERO);
}

/// Runs until the hosts have heard of the end, and returns the newest checkpoint.
#[track_caller]
fn end(world: &mut World) -> Option<Step> {
    let has_ended = |world: &World| world.run_state().is_some_and(|it| it.ending().is_some());
    assert_eq!(world.run_until(secs(60), has_ended), Ok(true));
    assert_eq!(world.run_for(secs(1)), Ok(()));
    assert_eq!(world.committed(), LAST);
    world.run_state().unwrap().catalog().newest_in(Tier::Disks)
}

/// The hosts whose scripts were told to save the result. No script may have got a wrong state.
#[track_caller]
fn main_hosts(world: &World) -> Vec<Node> {
    let results = world.script_results();
    assert!(results.iter().all(|it| it.is_right), "{results:?}");
    let mut hosts = Vec::from_iter(results.iter().filter(|it| it.is_main_group).map(|it| it.node));
    hosts.sort();
    hosts
}

#[test]
fn a_wrong_last_update_is_outvoted_and_another_group_becomes_the_main_one() {
    for (slot, main) in [("g0r0", 1), ("g0r1", 1), ("g1r0", 0), ("g2r1", 0)] {
        for is_stopped in [false, true] {
            let mut world = in_last_step(3, Some(LAST).filter(|_| !is_stopped));
            let main = group(&world, main);
            damage(&mut world, slot);
            if is_stopped {
                world.command(Command::Stop);
            }
            assert_eq!(end(&mut world), Some(LAST));
            assert_eq!(main_hosts(&world), main, "{slot}");
            assert_eq!(world.run_state().unwrap().restore().0, 0);
        }
    }
}

#[test]
fn a_tie_is_settled_by_a_replay() {
    for slot in ["g0r0", "g1r1"] {
        let mut world = in_last_step(2, Some(LAST));
        damage(&mut world, slot);
        assert_eq!(end(&mut world), Some(LAST));
        assert_eq!(main_hosts(&world).len(), 2);
    }
}

#[test]
fn a_tie_in_a_stop_is_settled_by_a_replay() {
    let mut world = in_last_step(2, None);
    damage(&mut world, "g0r0");
    world.command(Command::Stop);
    assert_eq!(end(&mut world), Some(LAST));
    assert_eq!(main_hosts(&world).len(), 2);
}

/// This stop has no time for a restore.
#[test]
fn after_a_tie_in_a_stop_nothing_gets_the_state_and_the_next_start_replays_it() {
    let mut shape = Shape::plain(2, 2);
    (shape.spec.min_groups, shape.spec.timeouts.final_save) = (1, Duration::from_millis(1));
    let mut world = World::new(shape, 0, Detail::Nothing);
    assert_eq!(world.run_until(secs(60), |world| world.committed() == LAST.previous()), Ok(true));
    damage(&mut world, "g0r0");
    world.command(Command::Stop);
    assert!(end(&mut world) < Some(LAST));
    assert_eq!(world.run_state().unwrap().restore().0, 1, "the vote has found the tie");
    assert!(world.script_results().is_empty());
    for node in world.host_nodes() {
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, secs(1));
    }
    assert_eq!(world.run_until(secs(60), |world| world.committed() > LAST), Ok(true));
}

#[test]
fn a_new_leader_does_not_believe_the_first_host_that_it_hears() {
    for slot in ["g0r0", "g1r0", "g2r0"] {
        let mut world = in_last_step(3, Some(LAST));
        damage(&mut world, slot);
        assert_eq!(world.run_until(secs(9), |world| world.committed() == LAST), Ok(true));
        let node = world.leader().unwrap();
        world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, secs(1));
        for node in world.host_nodes().filter(|&it| it != host(&world, slot)).collect::<Vec<_>>() {
            world.inflict(Fault::Lag(node, Duration::from_millis(150)), secs(9));
        }
        assert_eq!(end(&mut world), Some(LAST));
        assert_eq!(main_hosts(&world).len(), 2);
    }
}

#[test]
fn another_group_becomes_the_main_one_if_the_first_dies_after_the_last_commit() {
    let mut world = in_last_step(2, Some(LAST));
    let (node, main) = (host(&world, "g0r0"), group(&world, 1));
    assert_eq!(world.run_until(secs(9), |world| world.committed() == LAST), Ok(true));
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, secs(999));
    assert_eq!(end(&mut world), Some(LAST));
    assert_eq!(main_hosts(&world), main);
}

#[test]
fn a_host_that_hangs_in_the_last_update_is_left_out_of_the_vote() {
    for is_stopped in [false, true] {
        let mut shape =
            Shape { last_step: Some(LAST).filter(|_| !is_stopped), ..Shape::plain(3, 2) };
        (shape.spec.min_groups, shape.spares_per_domain) = (1, 0);
        let mut world = World::new(shape, 0, Detail::Nothing);
        assert_eq!(world.run_until(secs(60), |it| it.committed() == LAST.previous()), Ok(true));
        if is_stopped {
            world.command(Command::Stop);
        }
        let (node, main) = (host(&world, "g0r0"), group(&world, 1));
        assert_eq!(world.run_until(secs(9), |world| world.committed() == LAST), Ok(true));
        world.inflict(Fault::Hang { node, is_deaf: true }, secs(999));
        assert_eq!(end(&mut world), Some(LAST));
        assert_eq!(main_hosts(&world), main);
    }
}

/// The bit flips after the host has taken the digest that it votes with.
#[test]
fn a_last_save_from_a_damaged_state_is_made_again_by_another_host() {
    for slot in ["g0r0", "g1r0"] {
        let mut world = in_last_step(2, None);
        world.command(Command::Hold { after: None });
        assert_eq!(world.run_for(secs(1)), Ok(()));
        world.inflict(Fault::Flip(host(&world, slot)), Duration::ZERO);
        world.command(Command::Stop);
        assert_eq!(end(&mut world), Some(LAST));
    }
}

/// As when `on_step` uses the clock. Spares get their turn first, in case a machine is at fault.
#[test]
fn an_update_that_differs_in_every_replay_halts_the_run() {
    let mut world = in_last_step(2, Some(LAST));
    let has_ended = |world: &World| world.run_state().is_some_and(|it| it.ending().is_some());
    for _ in 0..1000 {
        for node in world.host_nodes() {
            world.inflict(Fault::BadUpdate(node, LAST), Duration::ZERO);
        }
        if world.run_until(Duration::from_millis(200), has_ended).unwrap() {
            break;
        }
    }
    let ending = world.run_state().unwrap().ending();
    assert!(matches!(ending, Some(Ending::Failed(_))), "{ending:?}");
}

/// Hosts of a sharded model name their last step only once they have built it. The leader logs that
/// after it has heard from all hosts, and the run must not go on before.
#[test]
fn a_finished_run_that_is_started_again_commits_no_step_while_a_host_is_awaited() {
    let (last_step, needs_group) = (Some(LAST), Some(NeedsGroup::ToBuild));
    let shape = Shape { last_step, needs_group, compute_time: secs(1) / 50, ..Shape::plain(1, 2) };
    let mut world = World::new(shape, 0, Detail::Nothing);
    end(&mut world);
    let crash = |node| Fault::Crash { node, disk: Disk::Kept, loses_power: false };
    let hosts: Vec<_> = world.host_nodes().collect();
    for node in world.nodes() {
        let away = if hosts[..2].contains(&node) { secs(6) } else { secs(1) };
        world.inflict(crash(node), away);
    }
    assert_eq!(world.run_for(secs(5)), Ok(()));
    world.inflict(crash(hosts[2]), secs(60));
    world.coordinator_nodes().for_each(|node| world.inflict(crash(node), secs(1)));
    assert_eq!(world.run_for(secs(20)), Ok(()));
    assert_eq!(world.committed(), LAST);
}

/// A host's own digest shows nothing here, so only the comparison of its lane's votes can.
#[test]
fn a_wrong_update_before_the_last_is_outvoted_before_a_gradient_from_it_commits() {
    for (groups, slot) in [(3, "g0r0"), (3, "g1r1"), (3, "g2r0"), (2, "g0r1"), (2, "g1r0")] {
        let mut world = in_last_step(groups, None);
        damage(&mut world, slot);
        let verdict = world.run_until(secs(60), |world| world.committed().0 > LAST.0 + 5);
        assert_eq!(verdict, Ok(true), "{slot} of {groups} groups");
        // Two groups have no majority, so they go back to a checkpoint.
        assert_eq!(world.run_state().unwrap().restore().0, u64::from(groups == 2));
        let blamed = Vec::from_iter(world.run_state().unwrap().faults().iter().map(|it| it.slot));
        assert!(groups == 2 || blamed == [slot.parse().ok()], "{blamed:?}");
    }
}
