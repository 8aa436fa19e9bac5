//! The gate, case by case.

use super::{judge::Hosts, machine::Process, world::World};
use crate::{Declined, Gated, Image, ReplicaId};

fn three(without_gate: bool) -> World {
    let mut world = World::new(3, 7);
    world.without_gate = without_gate;
    world.launched()
}

fn blackout(world: &mut World) {
    world.all().for_each(|index| world.kill(index));
}

/// Only the leader and one follower hold some commits. The leader dies, and the follower comes
/// back with an old disk, to meet the replica that never had them.
fn roll_back_the_only_other_copy(without_gate: bool) -> (World, [usize; 3]) {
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
    assert!(roll_back_the_only_other_copy(true).0.judge.breach.is_some());

    let (mut world, [leader, forgetful, _]) = roll_back_the_only_other_copy(false);
    assert!(matches!(world.gated(forgetful), Some(Gated::EntriesMissing { .. })));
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
    assert!(forget_a_term(true).judge.breach.is_some());

    let mut world = forget_a_term(false);
    world.cuts.clear();
    world.expect_progress();
}

#[test]
fn a_restarted_replica_makes_a_majority_while_the_third_is_dead() {
    let mut world = three(false);
    world.kill(0);
    world.run(2_000);
    world.kill(1);
    world.run(5_000);
    world.start(1);
    assert!(world.makes_progress(2_500));
    world.start(0);
    world.expect_progress();
}

#[test]
fn a_blackout_with_one_bad_disk_loses_nothing() {
    for (victim, empty) in [0, 1, 2].into_iter().flat_map(|v| [(v, false), (v, true)]) {
        let mut world = three(false);
        let old = if empty { Image::default() } else { world.disk(victim) };
        world.weather.compaction = 0.01;
        world.run(3_000);
        blackout(&mut world);
        world.judge.hosts = Hosts::Wiped;
        world.machines[victim].disk = old;
        world.launched();
    }
}

#[test]
fn after_a_blackout_the_group_waits_for_witnesses_but_shows_its_ledger() {
    let mut world = three(false);
    world.run(1_000);
    blackout(&mut world);
    world.judge.hosts = Hosts::Dead;
    world.start_all();
    world.run(10_000);
    assert_eq!(world.gated(0), Some(Gated::TooFewWitnesses));
    assert!(world.processes().all(|process| !process.history.is_empty() && !process.leading));
    world.judge.hosts = Hosts::Truthful;
    world.expect_progress();
}

#[test]
fn half_of_the_hosts_are_witnesses_enough_only_with_every_replica() {
    let mut world = three(false);
    world.run(1_000);
    blackout(&mut world);
    world.judge.hosts = Hosts::Halved;
    world.start(0);
    world.start(1);
    world.run(10_000);
    assert_eq!(world.gated(0), Some(Gated::TooFewWitnesses));
    world.start(2);
    world.expect_progress();
}

#[test]
fn an_empty_disk_and_wiped_hosts_wait_for_the_only_other_copy() {
    let mut world = three(false);
    let [leader, forgetful, stale] = world.cast();
    world.kill(stale);
    world.run(2_000);
    world.kill(leader);
    world.judge.hosts = Hosts::Wiped;
    world.restart_with(forgetful, Image::default());
    world.start(stale);
    world.run(10_000);
    assert_eq!(world.leader(), None);
    world.start(leader);
    world.expect_progress();
}

#[test]
fn no_witness_lets_an_empty_disk_make_a_majority() {
    let mut world = three(false);
    let [leader, forgetful, _] = world.cast();
    world.kill(leader);
    world.restart_with(forgetful, Image::default());
    world.run(10_000);
    assert!(matches!(world.gated(forgetful), Some(Gated::TooFewLogs { .. })));
    assert_eq!(world.leader(), None);
    world.start(leader);
    world.expect_progress();
}

#[test]
fn a_first_start_needs_every_replica_and_no_host() {
    let mut world = World::new(3, 1);
    world.judge.hosts = Hosts::Dead;
    world.start(2);
    world.run(3_000);
    world.start(0);
    world.run(10_000);
    assert_eq!(world.gated(2), Some(Gated::FirstStart { absent: vec![ReplicaId(1)] }));
    assert_eq!(world.replica(2).accept_loss(), Err(Declined::NothingToAccept));
    world.launched();
}

#[test]
fn empty_disks_do_not_begin_anew_under_hosts_that_remember() {
    for replicas in [1, 3, 5] {
        let mut world = World::new(replicas, 1).launched();
        world.run(100);
        world.all().for_each(|index| world.restart_with(index, Image::default()));
        world.run(10_000);
        assert!(world.all().all(|i| matches!(world.gated(i), Some(Gated::EntriesMissing { .. }))));
    }
}

#[test]
fn an_operator_can_accept_a_loss_and_the_lost_entries_stay_lost() {
    let (mut world, [leader, forgetful, _]) = roll_back_the_only_other_copy(false);
    let lost = world.judge.acted.last().copied().unwrap();
    world.replica(forgetful).accept_loss().unwrap();
    world.judge.forgive();
    world.expect_progress();
    world.start(leader);
    world.expect_progress();
    assert!(world.processes().all(|process| !process.history.contains(&lost)));
}

#[test]
fn a_damaged_image_is_erased_and_refilled() {
    let mut world = three(false);
    world.run(500);
    let mut damaged = world.disk(1);
    damaged.entries.remove(1);
    world.restart_with(1, damaged);
    world.expect_progress();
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
    assert_eq!(world.judge.elections(), 1);
}

#[test]
fn a_restarted_replica_has_no_vote_in_the_term_that_it_finds() {
    let mut world = three(false);
    let [_, follower, _] = world.cast();
    world.restart_with(follower, Image::default());
    world.expect_progress();
    assert_eq!(world.disk(follower).state.vote, Some(ReplicaId(follower as u32)));
}

/// What the gate cannot prevent. Two replicas commit entries that no host hears of. Then one falls
/// asleep, and the other forgets them and goes on with the third. Returns the sleeper.
fn lose_an_unheard_branch(seed: u64) -> (World, usize, Process) {
    let mut world = World::new(3, seed).launched();
    let [forgetful, sleeper, bystander] = world.cast();
    world.judge.strict = false;
    world.weather.deafness = 1.0;
    let old = world.disk(forgetful);
    world.kill(bystander);
    world.start(forgetful);
    world.run(4_000);
    let process = world.machines[sleeper].process.take().unwrap();
    world.restart_with(forgetful, old);
    world.weather.deafness = 0.0;
    world.start(bystander);
    world.expect_progress();
    world.run(500);
    (world, sleeper, process)
}

#[test]
fn a_lost_branch_yields_to_the_one_that_hosts_acted_on_even_with_a_higher_term() {
    let mut higher_terms = 0;
    for seed in 0..30 {
        let (mut world, sleeper, process) = lose_an_unheard_branch(seed);
        let leader = world.leader().unwrap();
        higher_terms += u32::from(process.replica.status().term > world.disk(leader).state.term);
        world.kill(leader);
        // The sleeper may wake as a leader. What it would tell hosts is beyond the gate.
        world.weather.deafness = 1.0;
        world.wake(sleeper, process);
        world.run(5_000);
        world.weather.deafness = 0.0;
        world.start(leader);
        world.expect_progress();
        world.load = 0.0;
        world.run(500);
        assert!(world.processes().all(|process| process.history == world.judge.acted), "{seed}");
    }
    assert!(higher_terms > 0);
}
