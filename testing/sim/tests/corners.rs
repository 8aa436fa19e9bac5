//! Corners that random seeds reach about once in 100,000. A seed does not outlive a change to the
//! code, so each is staged here by hand.

use std::time::Duration;

use crate::staging::{FOR_GOOD, at_step, holder};
use spareline_coordinator_core::run_state::{Cause, Change};
use spareline_protocol::Step;
use spareline_sim::{Disk, Fault, Node, Shape, World};

const LIMIT: Duration = Duration::from_secs(30);

fn kill(world: &mut World, node: Node, lasting: Duration) {
    world.inflict(Fault::Crash { node, disk: Disk::Kept, loses_power: false }, lasting);
}

#[track_caller]
fn assert_reaches(world: &mut World, step: u64, limit: Duration) {
    let verdict = world.run_until(limit, |world| world.committed() >= Step(step));
    assert_eq!(verdict, Ok(true), "{:#?}", summary(world));
}

#[track_caller]
fn assert_never(world: &mut World, is_forbidden: impl Fn(&Change) -> bool) {
    let found = world.take_changes().into_iter().find(is_forbidden);
    assert!(found.is_none(), "{found:?} in {:#?}", summary(world));
}

fn is_restore(change: &Change) -> bool {
    matches!(change, Change::Restore { .. })
}

fn is_blame(change: &Change) -> bool {
    matches!(change, Change::Fault { .. })
}

fn is_blame_for_hanging(change: &Change) -> bool {
    matches!(change, Change::Fault { fault, .. } if fault.cause == Cause::Hung)
}

fn summary(world: &mut World) -> Vec<String> {
    world.take_trace().iter().map(ToString::to_string).collect()
}

#[test]
fn of_two_groups_the_one_that_hears_is_kept() {
    for (seed, deaf) in (0..20).zip([["g0r0", "g0r1"], ["g1r0", "g1r1"]].into_iter().cycle()) {
        let mut shape = Shape::plain(2, 2);
        (shape.spec.min_groups, shape.spec.relays, shape.coordinators) = (1, Some(true), 1);
        (shape.compute_time, shape.floats) = (Duration::from_millis(500), 1);
        let mut world = at_step(shape, seed, 2);
        assert_eq!(world.run_for(Duration::from_millis(25 * seed)), Ok(()));
        let to = deaf.map(|slot| holder(&world, slot)).to_vec();
        let nodes = world.coordinator_nodes().chain(world.host_nodes());
        let from = nodes.filter(|node| !to.contains(node)).collect();
        world.inflict(Fault::Cut { from, to, is_one_way: true, severs: false }, FOR_GOOD);
        assert_reaches(&mut world, 6, LIMIT);
    }
}

#[test]
fn a_spare_that_cannot_be_assigned_lends_the_last_copy() {
    let mut shape = Shape::plain(3, 4);
    (shape.spec.min_groups, shape.spec.hosts_per_domain) = (3, 2);
    (shape.spec.borrow_spares, shape.spares_per_domain) = (false, 0);
    let mut world = at_step(shape, 0, 2);
    let [first, second, third, unassigned_source] =
        ["g2r3", "g1r2", "g0r3", "g1r3"].map(|slot| holder(&world, slot));
    assert_eq!(world.run_for(Duration::from_millis(300)), Ok(()));
    // Repacking moves a whole block to g1, which leaves that group's r3 without a slot.
    kill(&mut world, first, Duration::from_secs(3));
    kill(&mut world, second, Duration::from_secs(3));
    let is_unassigned = |world: &World| holder(world, "g1r3") != unassigned_source;
    assert_eq!(world.run_until(LIMIT, is_unassigned), Ok(true));
    let assigned = [third, holder(&world, "g0r3"), holder(&world, "g1r3")];
    assigned.into_iter().for_each(|node| kill(&mut world, node, Duration::from_secs(3)));
    assert_reaches(&mut world, 5, LIMIT);
    assert_never(&mut world, is_restore);
}

#[test]
fn a_group_that_must_begin_a_replayed_step_again_gets_the_time_again() {
    let step = Duration::from_secs(10);
    for seed in 0..10 {
        let mut shape = Shape::plain(2, 1);
        (shape.spec.min_groups, shape.spares_per_domain) = (1, 0);
        (shape.compute_time, shape.jitter) = (step, 0.15);
        let mut world = at_step(shape, seed, 3);
        let hosts = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
        // One comes back late. The other begins the replay alone, so slowly that it is given a
        // peer.
        kill(&mut world, hosts[0], Duration::from_secs(1));
        kill(&mut world, hosts[1], step);
        world.inflict(Fault::Slow(hosts[0], 3), step);
        assert_reaches(&mut world, 4, step * 20);
        assert_never(&mut world, is_blame_for_hanging);
    }
}

#[test]
fn a_long_first_step_is_not_taken_for_a_hang_when_the_run_stops_after_it() {
    let mut shape = Shape::plain(3, 2);
    (shape.compute_time, shape.last_step) = (Duration::from_secs(9), Some(Step(1)));
    for seed in 0..50 {
        let mut world = at_step(shape.clone(), seed, 1);
        assert_eq!(world.run_for(Duration::from_secs(1)), Ok(()));
        assert_never(&mut world, is_blame);
    }
}

#[test]
fn a_shard_that_rots_before_the_leader_has_looked_holds_up_no_later_save() {
    let mut shape = Shape::plain(3, 1);
    (shape.coordinators, shape.spec.checkpoint_every_steps) = (1, 1);
    (shape.chunk_time, shape.parameters) = (Duration::from_millis(100), 1 << 30);
    let mut world = at_step(shape, 0, 1);
    world.inflict(Fault::Pause(world.leader().unwrap()), LIMIT);
    assert_eq!(world.run_for(Duration::from_secs(1)), Ok(()));
    for slot in ["g0r0", "g1r0", "g2r0"] {
        world.inflict(Fault::Rot(holder(&world, slot)), Duration::ZERO);
    }
    let is_saved =
        |world: &World| world.run_state().is_some_and(|it| it.catalog().iter().count() > 0);
    assert_eq!(world.run_until(LIMIT + Duration::from_secs(10), is_saved), Ok(true));
}

#[test]
fn a_broken_link_is_found_though_the_trainers_make_their_own_exchange() {
    let mut shape = Shape::plain(4, 2);
    shape.own_exchange = true;
    let mut world = at_step(shape, 0, 2);
    let [from, to] = ["g0r1", "g2r1"].map(|slot| vec![holder(&world, slot)]);
    world.inflict(Fault::Cut { from, to, is_one_way: true, severs: false }, FOR_GOOD);
    assert_reaches(&mut world, 5, LIMIT);
}

#[test]
fn a_hang_between_gradient_and_vote_is_found_in_time_however_long_steps_are() {
    let mut shape = Shape::plain(3, 2);
    (shape.compute_time, shape.own_exchange) = (Duration::from_secs(20), true);
    shape.jitter = 0.1;
    for seed in 0..10 {
        let mut world = at_step(shape.clone(), seed, 2);
        // By now it may have its gradient, and be waiting for the others.
        assert_eq!(world.run_for(Duration::from_secs(21)), Ok(()));
        let node = holder(&world, "g1r1");
        world.inflict(Fault::Hang { node, is_deaf: true }, FOR_GOOD);
        assert_reaches(&mut world, 3, LIMIT);
    }
}

#[test]
fn a_group_that_takes_many_steps_to_meet_comes_back() {
    let mut shape = Shape::plain(3, 4);
    (shape.has_collectives, shape.meeting_time) = (true, Duration::from_secs(20));
    shape.ballast_bytes = 3_200_000;
    let mut world = at_step(shape, 0, 2);
    let dead = holder(&world, "g1r2");
    kill(&mut world, dead, FOR_GOOD);
    assert_reaches(&mut world, 4, LIMIT);
    let is_back = |world: &World| world.run_state().is_some_and(|it| it.participants().len() == 3);
    assert_eq!(world.run_until(LIMIT, is_back), Ok(true), "{:#?}", summary(&mut world));
}

#[test]
fn a_spare_that_hangs_in_building_a_slow_model_is_outrun_by_another() {
    let mut shape = Shape::plain(3, 1);
    shape.warm_time = Duration::from_secs(3);
    let mut world = at_step(shape, 0, 2);
    let dead = holder(&world, "g1r0");
    kill(&mut world, dead, FOR_GOOD);
    assert_eq!(world.run_until(LIMIT, |world| holder(world, "g1r0") != dead), Ok(true));
    world.inflict(Fault::Hang { node: holder(&world, "g1r0"), is_deaf: true }, FOR_GOOD);
    let is_back = |world: &World| world.run_state().is_some_and(|it| it.participants().len() == 3);
    assert_eq!(world.run_until(LIMIT, is_back), Ok(true), "{:#?}", summary(&mut world));
}

#[test]
fn a_recovery_source_is_not_late_by_the_time_that_its_copies_take() {
    let mut shape = Shape::plain(8, 1);
    (shape.compute_time, shape.chunk_time) = (Duration::from_millis(400), Duration::from_secs(1));
    shape.chunks_max = 24;
    for seed in 0..10 {
        let mut world = at_step(shape.clone(), seed, 12);
        world.inflict(Fault::Drain(holder(&world, "g3r0")), Duration::ZERO);
        assert_reaches(&mut world, 30, LIMIT);
        assert_never(&mut world, is_blame);
    }
}

#[test]
fn a_joiner_that_cannot_reach_one_recovery_source_keeps_up_with_short_steps() {
    for seed in 0..10 {
        let mut shape = Shape::plain(3, 1);
        (shape.compute_time, shape.ballast_bytes) = (Duration::from_millis(130), 3_200_000);
        (shape.chunks_max, shape.chunk_time) = (5, Duration::from_millis(190));
        let mut world = at_step(shape, seed, 3);
        let [recovery_source, dead] = ["g1r0", "g2r0"].map(|slot| holder(&world, slot));
        kill(&mut world, dead, FOR_GOOD);
        assert_eq!(world.run_until(LIMIT, |world| holder(world, "g2r0") != dead), Ok(true));
        let (from, to) = (vec![holder(&world, "g2r0")], vec![recovery_source]);
        world.inflict(Fault::Cut { from, to, is_one_way: true, severs: false }, FOR_GOOD);
        let is_back =
            |world: &World| world.run_state().is_some_and(|it| it.participants().len() == 3);
        assert_eq!(world.run_until(LIMIT, is_back), Ok(true), "{:#?}", summary(&mut world));
    }
}

#[test]
fn a_commit_that_no_host_heard_and_an_old_disk_forgot_is_waited_for() {
    for seed in 0..30 {
        let mut shape = Shape::plain(3, 2);
        (shape.spec.min_groups, shape.compute_time) = (2, Duration::from_secs(1));
        let mut world = at_step(shape, seed, 3);
        assert_eq!(world.run_for(Duration::from_millis(800)), Ok(()));
        world.back_up();
        let leader = world.leader().unwrap();
        let followers: Vec<_> = world.coordinator_nodes().filter(|&it| it != leader).collect();
        let to = world.host_nodes().chain([followers[0]]).collect();
        world.inflict(Fault::Cut { from: vec![leader], to, is_one_way: true, severs: true }, LIMIT);
        assert_reaches(&mut world, 4, LIMIT);

        let old = Fault::Crash { node: followers[1], disk: Disk::Old, loses_power: false };
        let (voter, absence) = (holder(&world, "g0r1"), Duration::from_millis(300 * seed));
        kill(&mut world, leader, Duration::from_secs(30));
        world.inflict(old, Duration::from_millis(500));
        if seed % 2 == 0 {
            kill(&mut world, voter, absence);
        } else {
            world.inflict(Fault::Pause(voter), absence);
        }
        assert_eq!(world.run_for(Duration::from_secs(29)), Ok(()));
        assert_eq!(world.leader(), None);
        assert_reaches(&mut world, 6, LIMIT);
        let groups = world.run_state().and_then(|run_state| run_state.steps().groups(Step(4)));
        assert_eq!(groups.map(|groups| groups.len()), Some(3), "{:#?}", summary(&mut world));
    }
}

#[test]
fn a_host_that_hangs_in_the_first_step_of_a_replay_is_relieved_at_quorum() {
    for seed in 0..10 {
        let mut shape = Shape::plain(3, 1);
        (shape.spec.min_groups, shape.spec.checkpoint_every_steps) = (3, 2);
        (shape.spares_per_domain, shape.compute_time) = (1, Duration::from_millis(500));
        let mut world = at_step(shape, seed, 7);
        for node in world.host_nodes() {
            kill(&mut world, node, Duration::from_secs(1));
        }
        let replays = |world: &World| {
            world.run_state().is_some_and(|it| it.is_loading() && it.participants().len() == 3)
        };
        assert_eq!(world.run_until(LIMIT, replays), Ok(true));
        assert!(world.run_state().is_some_and(|run_state| run_state.position() > Step(0)));
        world.inflict(Fault::Hang { node: holder(&world, "g1r0"), is_deaf: true }, FOR_GOOD);
        assert_reaches(&mut world, 9, LIMIT);
    }
}

#[test]
fn a_host_that_hangs_with_the_state_of_a_paused_run_is_replaced() {
    for seed in 0..10 {
        let mut shape = Shape::plain(2, 2);
        (shape.spec.min_groups, shape.spares_per_domain) = (2, 2);
        shape.compute_time = Duration::from_millis(500);
        let mut world = at_step(shape, seed, 3);
        assert_eq!(world.run_for(Duration::from_millis(200)), Ok(()));
        world.inflict(Fault::Hang { node: holder(&world, "g0r0"), is_deaf: true }, FOR_GOOD);
        // This pauses the run before the hang is noticed, and no step ever leaves the host behind.
        let peer = holder(&world, "g0r1");
        assert_eq!(world.run_for(Duration::from_millis(10 * seed)), Ok(()));
        kill(&mut world, peer, FOR_GOOD);
        assert_reaches(&mut world, 6, LIMIT);
    }
}

#[test]
fn a_lone_group_that_hangs_in_its_update_is_given_up() {
    let mut shape = Shape::plain(2, 1);
    (shape.spec.min_groups, shape.spares_per_domain, shape.chunk_time) = (1, 2, LIMIT / 100);
    let mut world = at_step(shape, 0, 3);
    let [first, last] = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
    assert_eq!(world.run_for(Duration::from_millis(950)), Ok(()));
    kill(&mut world, first, FOR_GOOD);
    assert_reaches(&mut world, 4, LIMIT);
    world.inflict(Fault::Hang { node: last, is_deaf: true }, FOR_GOOD);
    assert_reaches(&mut world, 6, LIMIT);
}

#[test]
fn a_host_that_waited_long_for_its_group_is_not_taken_to_hang_in_its_update() {
    let mut shape = Shape::plain(1, 2);
    (shape.compute_time, shape.spares_per_domain) = (Duration::from_millis(300), 0);
    for seed in 0..20 {
        let mut world = at_step(shape.clone(), seed, 5);
        world.inflict(Fault::Slow(holder(&world, "g0r1"), 100), LIMIT * 2);
        assert_reaches(&mut world, 9, LIMIT * 4);
        assert_never(&mut world, is_blame_for_hanging);
    }
}

#[test]
fn spares_carry_on_when_every_coordinator_is_back_and_no_worker_is() {
    let mut shape = Shape::plain(2, 1);
    (shape.spec.min_groups, shape.spares_per_domain) = (1, 1);
    let mut world = at_step(shape, 0, 3);
    for node in ["g0r0", "g1r0"].map(|slot| holder(&world, slot)) {
        kill(&mut world, node, FOR_GOOD);
    }
    for node in world.coordinator_nodes() {
        kill(&mut world, node, Duration::from_secs(2));
    }
    assert_reaches(&mut world, 5, LIMIT);
}

#[test]
fn a_last_copy_that_hangs_short_of_the_last_step_is_given_up() {
    let mut shape = Shape::plain(2, 1);
    (shape.spec.min_groups, shape.spares_per_domain) = (1, 2);
    shape.compute_time = Duration::from_millis(500);
    let mut world = at_step(shape, 0, 3);
    let [hung, other] = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
    assert_eq!(world.run_for(Duration::from_millis(200)), Ok(()));
    world.inflict(Fault::Hang { node: hung, is_deaf: true }, FOR_GOOD);
    // It is fenced, and still fetches the sum.
    assert_reaches(&mut world, 4, LIMIT);
    assert_eq!(world.run_for(Duration::from_millis(100)), Ok(()));
    kill(&mut world, other, FOR_GOOD);
    assert_reaches(&mut world, 6, LIMIT * 2);
}

#[test]
fn a_lone_group_whose_update_fails_still_gives_its_standbys_the_sum() {
    for seed in 0..20 {
        let mut shape = Shape::plain(2, 1);
        (shape.spec.min_groups, shape.spares_per_domain) = (1, 0);
        let mut world = at_step(shape, seed, 3);
        let [lone, standby] = ["g0r0", "g1r0"].map(|slot| holder(&world, slot));
        // The hang takes g1 out of step 4, so only g0 has that step's sum.
        world.inflict(Fault::Hang { node: standby, is_deaf: false }, FOR_GOOD);
        assert_reaches(&mut world, 4, LIMIT);
        world.heal();
        // It asks for the sum only after g0's update has failed, in about half of the seeds.
        world.inflict(Fault::Pause(standby), Duration::from_millis(60));
        world.inflict(Fault::Flaky(lone), Duration::from_millis(100));
        assert_reaches(&mut world, 7, LIMIT);
        assert_never(&mut world, is_restore);
    }
}

#[test]
fn a_leader_that_stops_hearing_the_hosts_does_not_resume_with_the_group_it_heard_last() {
    for seed in 0..20 {
        let mut shape = Shape::plain(3, 1);
        (shape.spec.min_groups, shape.spares_per_domain) = (1, 0);
        (shape.coordinators, shape.compute_time) = (1, Duration::from_millis(300));
        let mut world = at_step(shape, seed, 10);
        // g2 is evicted for a hang, and is ready again long before its quarantine ends.
        let last = holder(&world, "g2r0");
        world.inflict(Fault::Hang { node: last, is_deaf: false }, FOR_GOOD);
        assert_reaches(&mut world, 11, LIMIT);
        world.heal();
        world.take_changes();
        let to = Vec::from_iter(world.coordinator_nodes());
        let others = world.host_nodes().filter(|&node| node != last).collect();
        for from in [others, vec![last]] {
            let cut = Fault::Cut { from, to: to.clone(), is_one_way: true, severs: false };
            world.inflict(cut, FOR_GOOD);
            assert_eq!(world.run_for(Duration::from_millis(10 * seed)), Ok(()));
        }
        assert_eq!(world.run_for(Duration::from_secs(5)), Ok(()));
        assert_never(
            &mut world,
            |change| matches!(change, Change::Participants { entered, .. } if !entered.is_empty()),
        );
    }
}
