//! A group whose disks are sound. Times are simulated.

use super::world::World;
use crate::{Declined, Image, ReplicaId, ReplicaRole};

#[test]
fn an_entry_costs_one_sync_and_followers_hear_of_its_commit_at_once() {
    let mut world = World::new(3, 1).launched();
    world.load = 0.0;
    world.run(200);
    let [leader, ..] = world.cast::<3>();
    for number in 0..20_u64 {
        let before: Vec<_> = world.machines.iter().map(|machine| machine.syncs + 1).collect();
        let process = world.process(leader);
        let log_id = process.replica.propose(postcard::to_stdvec(&number).unwrap()).unwrap();
        process.outputs.extend(process.replica.drain());
        world.run(20);
        assert!(world.processes().all(|process| process.history.last() == Some(&(log_id, number))));
        world.run(100);
        assert!(world.machines.iter().map(|machine| machine.syncs).eq(before));
    }
}

#[test]
fn a_dead_leader_is_replaced_within_an_election_timeout() {
    let mut times_ms: Vec<_> = (0..200)
        .map(|seed| {
            let mut world = World::new(3, seed).launched();
            world.kill(world.leader().unwrap());
            world.run_until(5_000, |world| world.leader().is_some()).unwrap()
        })
        .collect();
    times_ms.sort_unstable();
    println!(
        "failover: median {} ms, 90% {} ms, worst {} ms",
        times_ms[100], times_ms[180], times_ms[199]
    );
    assert!(times_ms[100] <= 500 && times_ms[180] <= 600, "{times_ms:?}");
}

#[test]
fn slow_disks_do_not_keep_the_group_electing() {
    for (seed, sync_ms) in (0..).zip([200, 500, 1_000, 2_000]) {
        let mut world = World::new(3, seed).launched();
        world.load = 0.002;
        world.machines.iter_mut().for_each(|machine| machine.sync_ms = sync_ms);
        world.run(60_000);
        let settled = world.checker.elections();
        world.run(120_000);
        assert_eq!(world.checker.elections(), settled, "with syncs of {sync_ms} ms");
        world.expect_progress();
    }
}

#[test]
fn an_isolated_leader_steps_down() {
    let mut world = World::new(3, 2).launched();
    let [leader, ..] = world.cast::<3>();
    world.isolate(leader);
    world.run(2_000);
    assert!(!world.process(leader).leading && world.leader().is_some());
    assert_eq!(world.replica(leader).propose(vec![1]), Err(Declined::NotLeading));
}

#[test]
fn a_follower_that_comes_and_goes_deposes_nobody() {
    let mut world = World::new(3, 3).launched();
    let [leader, follower, _] = world.cast();
    world.cut(leader, follower);
    world.run(5_000);
    world.cuts.clear();
    world.expect_progress();
    world.restart_with(follower, Image::default());
    world.expect_progress();
    assert_eq!(world.checker.elections(), 1);
}

#[test]
fn a_leader_hands_over_without_waiting_for_a_timeout() {
    let mut world = World::new(5, 4).launched();
    let [leader, dead, successor, ..] = world.cast::<5>();
    world.kill(dead);
    world.run(1_000);
    let id = |index| ReplicaId(index as u32);
    assert_eq!(world.replica(leader).hand_over(Some(id(dead))), Err(Declined::NoSuccessor));
    assert_eq!(world.replica(leader).hand_over(Some(id(successor))), Ok(id(successor)));
    assert!(world.run_until(100, |world| world.leader() == Some(successor)).is_some());
    assert_eq!(world.replica(leader).status().role, ReplicaRole::Follower);
}

#[test]
fn a_handover_to_a_replica_that_dies_ends_in_an_election() {
    let mut world = World::new(3, 5).launched();
    let [leader, ..] = world.cast::<3>();
    world.run(100);
    let successor = world.replica(leader).hand_over(None).unwrap();
    world.kill(successor.0 as usize);
    world.run(100);
    world.expect_progress();
}
