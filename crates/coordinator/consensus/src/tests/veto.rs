//! More disks go back than the gate allows for, and only a veto can notice.

use spareline_protocol::{LogId, RunId};

use super::{
    rejoin::roll_back_the_only_other_copy,
    world::{RUN, World},
};
use crate::{CommitEvidence, Gated, Image};

/// Every disk is set back to a backup. Returns the disks as they were before that.
fn roll_back_all(replicas: usize, compaction: f64) -> (World, Vec<Image>) {
    let mut world = World::new(replicas, 3).launched();
    world.weather.compaction = compaction;
    world.run(500);
    let backups: Vec<_> = world.all().map(|index| world.disk(index)).collect();
    world.run(1_000);
    let newest = world.all().map(|index| world.disk(index)).collect();
    world.checker.strict = false;
    world.all().zip(backups).for_each(|(index, backup)| world.restart_with(index, backup));
    (world, newest)
}

fn is_paused_for(world: &World, log_id: LogId) -> bool {
    let names_it = |index| matches!(world.gated(index), Some(Gated::EntriesMissing { committed, .. }) if committed >= log_id);
    world.leader().is_none() && world.all().all(names_it)
}

#[test]
fn a_log_that_hosts_show_to_be_behind_is_not_led_from_until_a_newer_disk_is_back() {
    for replicas in [1, 3, 5] {
        let (mut world, newest) = roll_back_all(replicas, 0.0);
        let elections = world.checker.elections();
        world.checker.hosts_veto = true;
        world.run(30_000);
        assert!(is_paused_for(&world, world.checker.last_acted_on()), "{}", world.describe());
        assert_eq!(world.checker.elections(), elections);
        world.restart_with(0, newest.into_iter().max_by_key(Image::last).unwrap());
        world.expect_progress();
    }
}

#[test]
fn late_evidence_at_any_replica_stops_a_log_that_has_grown_past_it() {
    for (told, compaction) in [(0, 0.0), (1, 0.0), (2, 0.0), (0, 0.05), (1, 0.05), (2, 0.05)] {
        let (mut world, _) = roll_back_all(3, compaction);
        let log_id = world.checker.last_acted_on();
        world.weather.deafness = 1.0;
        world.run(10_000);
        assert!(world.replica(told).status().commit.index > log_id.index);

        let source = "the store".to_string();
        world.replica(told).note_evidence(CommitEvidence { run: RUN, log_id, source });
        world.run_until(200, |world| world.leader().is_none()).unwrap();
        let elections = world.checker.elections();
        // The others remember it.
        world.run(1_000);
        world.start(told);
        world.run(10_000);
        assert!(is_paused_for(&world, log_id), "{}", world.describe());
        // So do their disks.
        world.all().for_each(|index| world.start(index));
        world.run(10_000);
        assert!(is_paused_for(&world, log_id), "{}", world.describe());
        assert_eq!(world.checker.elections(), elections);
    }
}

#[test]
fn evidence_from_another_run_is_ignored() {
    let mut world = World::new(3, 1).launched();
    world.restart_with(1, Image::default());
    let log_id = LogId { term: u64::MAX, index: 9 };
    for index in world.all() {
        let source = "a stray host".into();
        world.replica(index).note_evidence(CommitEvidence { run: RunId(2), log_id, source });
    }
    world.expect_progress();
    world.kill(world.leader().unwrap());
    world.expect_progress();
}

#[test]
fn evidence_that_a_follower_has_yet_to_receive_offers_no_loss_to_accept() {
    let mut world = World::new(3, 1).launched();
    world.checker.hosts_veto = true;
    world.weather.delay_ms_max = 40;
    for _ in 0..3 {
        world.start(world.leader().unwrap());
        for _ in 0..1_000 {
            world.run(5);
            assert_eq!(world.accept_loss(), 0, "{}", world.describe());
        }
    }
}

#[test]
fn a_newer_disk_that_turns_up_late_stops_the_run_and_nothing_is_erased() {
    for compaction in [0.0, 0.05] {
        let (mut world, newest) = roll_back_all(3, compaction);
        world.weather.deafness = 1.0;
        world.run(10_000);
        world.restart_with(0, newest[0].clone());
        world.run(10_000);
        assert!(is_paused_for(&world, LogId::default()), "{}", world.describe());
        assert_eq!(world.disk(0).last(), newest[0].last());
        assert!(world.machines.iter().all(|machine| machine.set_aside.is_empty()));

        assert_eq!(world.accept_loss(), 3);
        world.expect_progress();
        assert_eq!(world.machines[0].set_aside[0].last(), newest[0].last());
    }
}

#[test]
fn an_accepted_loss_stays_accepted_and_the_lost_log_is_set_aside() {
    let (mut world, [leader, forgetful, _]) = roll_back_the_only_other_copy(false);
    let lost = world.checker.acted.last().copied().unwrap();
    let lost_log = world.disk(leader);
    assert_eq!(world.accept_loss(), 1);
    world.expect_progress();

    // The operator's word covered that one restart.
    world.start(forgetful);
    assert!(!world.makes_progress(10_000));

    world.start_all();
    for index in world.all() {
        let source = "a host".into();
        world.replica(index).note_evidence(CommitEvidence { run: RUN, log_id: lost.0, source });
    }
    world.expect_progress();
    assert!(world.processes().all(|process| !process.history.contains(&lost)));
    assert_eq!(world.machines[leader].set_aside[0].entries, lost_log.entries);
}
