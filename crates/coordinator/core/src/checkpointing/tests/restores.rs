use std::time::Duration;

use proptest::prelude::*;
use spareline_protocol::{Divergence, LogId, Origin, RunId, Step};

use super::rig::Rig;
use crate::{
    checkpointing::{CheckpointManager, Choice},
    run_state::{CatalogEntry, Tier},
};

/// Four groups of three, at step 25: 10 is in both tiers, and 20 on the disks alone.
fn rig() -> Rig {
    let mut rig = Rig::new(4, 3);
    rig.run_to(19);
    rig.store.is_down = true;
    rig.run_to(25);
    rig
}

fn holders_of_first_shard(rig: &Rig, step: u64) -> Vec<usize> {
    rig.first_shard(step).holders.iter().map(|host| host.index()).collect()
}

#[test]
fn a_lane_lost_with_its_disks_restores_the_newest_at_once() {
    let mut rig = rig();
    rig.kill([1, 4, 7, 10]);
    assert_eq!(rig.choose(5), Some((20, 0)));
    rig.load(20);
}

#[test]
fn before_the_first_checkpoint_it_is_the_seed() {
    let mut rig = Rig::new(2, 2);
    rig.run_to(10);
    rig.kill([0, 2]);
    assert_eq!(rig.choose(5), Some((0, 0)));
    rig.wait(1);
    assert_eq!(rig.complete, [], "a save must not complete behind the choice's back");
}

#[test]
fn a_blackout_of_any_length_waits_for_the_disks() {
    let mut rig = rig();
    rig.kill(0..12);
    assert_eq!(rig.choose(300), None);
    rig.restart(0..3, true);
    assert_eq!(rig.choose(5), None);
    rig.restart(3..12, true);
    assert_eq!(rig.choose(5), Some((20, 0)));
}

#[test]
fn empty_disks_restore_from_the_store_reading_each_shard_once() {
    let mut rig = rig();
    rig.kill(0..12);
    assert_eq!(rig.choose(2), None);
    rig.store.is_down = false;
    rig.restart(0..12, false);
    assert_eq!(rig.choose(5), Some((10, 0)));
    rig.load(10);
    assert_eq!(rig.downloads.len(), 12);
    rig.run_to(29);
    assert_eq!(rig.durable, [10, 20], "the replay saves the lost step again");
    rig.catalog.get(Step(20)).unwrap().shards.iter().for_each(|placed| rig.check_copies(placed));
}

#[test]
fn a_lost_step_that_the_replay_cuts_into_other_shards_is_replaced() {
    let mut rig = rig();
    rig.store.is_down = false;
    rig.restart(0..12, false);
    rig.kill(9..12);
    assert_eq!(rig.choose(15).map(|(step, _)| step), Some(10));
    rig.load(10);
    rig.run_to(29);
    assert_eq!(rig.complete, [10, 20, 20]);
    assert_eq!(rig.catalog.get(Step(20)).unwrap().shards.len(), 9);
}

#[test]
fn absent_holders_get_ten_seconds_or_what_the_replay_would_cost() {
    for (every_steps, waited_s) in [(10, 10), (100, 20)] {
        let mut rig = Rig::new(4, 3);
        rig.spec.checkpoint_every_steps = every_steps;
        rig.run_to(2 * every_steps - 1);
        rig.store.is_down = true;
        rig.run_to(2 * every_steps + 5);
        rig.kill(holders_of_first_shard(&rig, 2 * every_steps));
        rig.store.is_down = false;
        assert_eq!(rig.choose(60), Some((every_steps, waited_s)));
    }
}

#[test]
fn damage_that_nobody_has_noticed_does_not_mislead_the_choice() {
    let mut rig = rig();
    let shard = rig.first_shard(20).shard;
    for host in holders_of_first_shard(&rig, 20) {
        rig.shard_stores[host].rotten.insert(shard);
    }
    assert_eq!(rig.choose(5), Some((10, 0)));
    assert!(rig.warnings().contains(&"checkpoint 20 was not available for a restore".into()));
}

#[test]
fn hosts_get_a_head_start_while_the_holders_are_still_reading() {
    let mut rig = rig();
    rig.restart(0..12, true);
    rig.hosts.iter_mut().for_each(|view| view.needs_state = true);
    rig.stuck = (0..12).collect();
    assert_eq!(rig.choose(5), None);
    assert_eq!(rig.sources.len(), 12);
    for source in rig.sources.values().flatten() {
        assert!(source.shard.id.step == Step(20) && rig.can_fetch(source));
    }
}

#[test]
fn a_store_that_stays_down_or_has_a_damaged_shard_leaves_the_seed() {
    for (is_down, waited_s) in [(true, 120), (false, 0)] {
        let mut rig = rig();
        rig.store.is_down = is_down;
        rig.store.damaged.extend(rig.store.shards.pop_first());
        rig.restart(0..12, false);
        assert_eq!(rig.choose(200), Some((0, waited_s)));
    }
}

#[test]
fn a_checkpoint_that_is_lost_while_loading_gives_way_to_an_older_one() {
    let mut rig = rig();
    rig.load(20);
    rig.loading = Some(Step(20));
    rig.hosts.iter_mut().for_each(|view| view.needs_state = true);
    assert_eq!(rig.ask(CheckpointManager::choose_restore), Some(Step(20)));
    rig.store.is_down = false;
    rig.restart(holders_of_first_shard(&rig, 20), false);
    assert_eq!(rig.choose(5), Some((10, 0)));
}

#[test]
fn downloads_for_a_lost_checkpoint_do_not_displace_those_for_the_one_before() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(29);
    rig.load(20);
    rig.loading = Some(Step(20));
    rig.store.damaged.extend(rig.store.shards.take(&rig.first_shard(20).shard));
    rig.restart(0..12, false);
    rig.hosts.iter_mut().for_each(|view| view.needs_state = true);
    // These downloads of 20 stay open, so that there is always one to ask for again.
    rig.stuck = vec![1, 2];
    rig.wait(1);
    assert_eq!(rig.choose(1), None);
    let open_jobs = |rig: &Rig| -> Vec<_> {
        rig.shard_stores
            .iter()
            .flat_map(|shard_store| shard_store.open_jobs())
            .map(|(job_id, _)| job_id)
            .collect()
    };
    rig.stuck = (0..12).collect();
    assert_eq!(rig.choose(1), None);
    let before = open_jobs(&rig);
    assert_eq!(rig.choose(1), None);
    assert_eq!(open_jobs(&rig), before);
    rig.stuck.clear();
    assert_eq!(rig.choose(5), Some((10, 0)));
}

#[derive(Clone, Debug)]
enum Fault {
    Steps(u64),
    Kill(usize),
    Restart(usize, bool),
    Full(usize, bool),
    Rot(usize),
    StoreDown(bool),
    StoreAbsent(bool),
    FailOver,
    Blackout,
}

fn fault() -> impl Strategy<Value = Fault> {
    prop_oneof![
        6 => (1..12u64).prop_map(Fault::Steps),
        2 => (0..12usize).prop_map(Fault::Kill),
        3 => (0..12usize, any::<bool>()).prop_map(|(host, kept)| Fault::Restart(host, kept)),
        1 => (0..12usize, any::<bool>()).prop_map(|(host, full)| Fault::Full(host, full)),
        1 => (0..12usize).prop_map(Fault::Rot),
        1 => any::<bool>().prop_map(Fault::StoreDown),
        1 => any::<bool>().prop_map(Fault::StoreAbsent),
        1 => Just(Fault::FailOver),
        1 => Just(Fault::Blackout),
    ]
}

/// Everything comes back sound. The choice must be the newest checkpoint that can be had.
fn blackout(rig: &mut Rig) {
    rig.fail_over();
    (rig.store.is_down, rig.store.is_absent) = (false, false);
    rig.restart(0..12, true);
    let newest = rig.catalog.iter().rev().find(|checkpoint| {
        checkpoint.shards.iter().all(|placed| {
            rig.shard_stores.iter().any(|shard_store| shard_store.has_sound(&placed.shard))
                || (checkpoint.in_store && rig.store.shards.contains(&placed.shard))
        })
    });
    let newest = newest.map_or(0, |checkpoint| checkpoint.step.0);
    assert!(newest >= rig.durable.iter().copied().max().unwrap_or(0));
    assert_eq!(rig.choose(9).map(|(step, _)| step), Some(newest));
    rig.load(newest);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]
    #[test]
    fn any_faults_leave_the_run_restorable_and_it_heals(
        faults in prop::collection::vec(fault(), 1..60),
    ) {
        let mut rig = Rig::new(4, 3);
        rig.spec.store_mbit = 100;
        for fault in faults {
            match fault {
                Fault::Steps(count) => rig.run_to(rig.position.0 + count),
                Fault::Kill(host) => rig.kill([host]),
                Fault::Restart(host, kept) => rig.restart([host], kept),
                Fault::Full(host, full) => rig.shard_stores[host].is_full = full,
                Fault::Rot(host) => {
                    let shard_store = &mut rig.shard_stores[host];
                    shard_store.rotten.extend(shard_store.shards.last());
                }
                Fault::StoreDown(down) => rig.store.is_down = down,
                Fault::StoreAbsent(absent) => rig.store.is_absent = absent,
                Fault::FailOver => rig.fail_over(),
                Fault::Blackout => blackout(&mut rig),
            }
        }
        blackout(&mut rig);
        rig.shard_stores.iter_mut().for_each(|shard_store| shard_store.is_full = false);
        // A checkpoint from before the restore rightly stays until two newer ones can be read.
        let last = (rig.position.0 / 10 + 8).max(rig.committed.0 / 10 + 2) * 10;
        rig.run_to(last + 9);
        prop_assert_eq!(rig.durable.last(), Some(&last));
        let passed = rig.steps_on_disks().into_iter().filter(|&step| step <= last);
        prop_assert_eq!(passed.collect::<Vec<_>>(), [last - 10, last]);
    }
}

/// Moves the first shard of a checkpoint from its recorded holders to the disk of another host.
fn leave_only_an_unrecorded_copy(rig: &mut Rig, step: u64) -> usize {
    let (shard, recorded) = (rig.first_shard(step).shard, holders_of_first_shard(rig, step));
    let other = (0..12).find(|host| !recorded.contains(host)).unwrap();
    rig.shard_stores[other].store(shard);
    recorded.into_iter().for_each(|host| _ = rig.shard_stores[host].shards.remove(&shard));
    other
}

#[test]
fn a_checkpoint_is_kept_while_a_host_that_the_log_does_not_name_is_away_with_a_shard() {
    let mut rig = rig();
    let other = leave_only_an_unrecorded_copy(&mut rig, 20);
    rig.kill([other]);
    rig.paused = true;
    rig.spec.checkpoint_every_steps = 0;
    rig.wait(30);
    rig.restart([other], true);
    assert_eq!(rig.choose(5), Some((20, 0)));
}

#[test]
fn a_checkpoint_that_a_restore_passed_over_serves_the_next_restore_once_its_shard_is_back() {
    let mut rig = rig();
    let other = leave_only_an_unrecorded_copy(&mut rig, 20);
    rig.kill([other]);
    rig.store.is_down = false;
    assert_eq!(rig.choose(5), Some((10, 0)));
    rig.load(10);
    rig.run_to(15);
    rig.restart([other], true);
    assert_eq!(rig.choose(5), Some((20, 0)));
}

/// Checkpoints 10 and 20 are in the store, which is absent. Every host has an empty disk.
fn with_absent_store() -> Rig {
    let mut rig = Rig::new(4, 3);
    rig.run_to(29);
    rig.store.is_absent = true;
    rig.restart(0..12, false);
    rig
}

#[test]
fn a_store_that_comes_late_is_waited_for() {
    let mut rig = with_absent_store();
    assert_eq!(rig.choose(100), None);
    let wait = rig.checkpoint_manager.shard_wait().unwrap();
    assert_eq!((wait.step, wait.fallback), (Step(20), Step(0)));
    rig.store.is_absent = false;
    assert_eq!(rig.choose(5), Some((20, 0)));
    assert_eq!(rig.checkpoint_manager.shard_wait(), None);
}

#[test]
fn an_absent_store_is_waited_for_as_long_as_the_replay_would_take_and_nothing_is_retired() {
    let mut rig = Rig::new(2, 2);
    rig.spec.checkpoint_every_steps = 500;
    rig.run_to(1009);
    rig.store.is_absent = true;
    rig.restart(0..4, false);
    assert_eq!(rig.choose(300), Some((0, 200)));
    rig.load(0);
    rig.run_to(20);
    assert_eq!(rig.catalog.steps_in(Tier::Store), [Step(500), Step(1000)]);
}

#[test]
fn a_run_that_began_from_another_saves_at_once_and_waits_for_its_store_if_the_origin_is_gone() {
    let mut rig = Rig::new(4, 3);
    rig.spec.origin = Some(Origin::weights("other", RunId(2), Step(7)));
    rig.run_to(9);
    assert_eq!(rig.durable, [1]);
    (rig.store.is_absent, rig.store.is_origin_gone) = (true, true);
    rig.restart(0..12, false);
    assert_eq!(rig.choose(600), None);
    assert_eq!(rig.checkpoint_manager.origin_trouble(), Some("it is gone"));
    rig.store.is_absent = false;
    assert_eq!(rig.choose(5).map(|(step, _)| step), Some(1));
}

#[test]
fn full_disks_restore_from_the_store_and_then_free_their_memory() {
    let mut rig = with_absent_store();
    rig.store.is_absent = false;
    rig.shard_stores.iter_mut().for_each(|shard_store| shard_store.is_full = true);
    assert_eq!(rig.choose(5), Some((20, 0)));
    assert!(rig.shard_stores.iter().all(|shard_store| shard_store.in_memory.len() == 1));
    rig.load(20);
    rig.run_to(22);
    assert!(rig.shard_stores.iter().all(|shard_store| shard_store.in_memory.is_empty()));
}

#[test]
fn a_shard_that_the_store_lacks_is_waited_for() {
    let mut rig = with_absent_store();
    rig.store.is_absent = false;
    let late = rig.store.shards.pop_last().unwrap();
    assert_eq!(rig.choose(8), None);
    rig.store.shards.insert(late);
    assert_eq!(rig.choose(5), Some((20, 0)));
}

#[test]
fn the_waits_for_checkpoints_that_give_way_to_the_same_one_do_not_add_up() {
    // A checkpoint that is thought to be durable is a fallback, and so has a wait of its own.
    for (is_known, waited_s) in [(true, 10), (false, 30)] {
        let mut rig = Rig::new(4, 3);
        rig.spec.keep_last_checkpoints = 4;
        rig.run_to(49);
        rig.restart(0..12, false);
        rig.store.shards.retain(|shard| shard.id.step == Step(10));
        for step in [20, 30, 40].map(Step).into_iter().filter(|_| is_known) {
            rig.catalog.apply(Default::default(), CatalogEntry::Incomplete { step });
        }
        let (step, took_s) = rig.choose(60).unwrap();
        // Each checkpoint is still read once.
        assert!(step == 10 && (waited_s..waited_s + 3).contains(&took_s), "{step}, {took_s} s");
    }
}

#[test]
fn the_wait_for_a_lacking_checkpoint_does_not_shorten_that_for_an_absent_store() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(29);
    rig.store.shards.retain(|shard| shard.id.step == Step(10));
    rig.restart(0..12, false);
    // Without a quorum the run waits for 20 without limit, and does not read 10.
    rig.kill(1..12);
    assert_eq!(rig.choose(200), None);
    rig.store.is_absent = true;
    rig.restart(1..12, false);
    assert_eq!(rig.choose(30), None);
    rig.store.is_absent = false;
    assert_eq!(rig.choose(30).map(|(step, _)| step), Some(10));
}

#[test]
fn a_checkpoint_that_is_half_in_the_store_is_passed_over_but_neither_retired_nor_relied_on() {
    let mut rig = with_absent_store();
    rig.store.is_absent = false;
    let late = rig.store.shards.pop_last().unwrap();
    assert_eq!(rig.choose(15), Some((10, 10)));
    rig.load(10);
    rig.run_to(15);
    assert_eq!(rig.catalog.steps_in(Tier::Store), [Step(10), Step(20)]);
    assert_eq!(rig.catalog.newest_in(Tier::Store), Some(Step(10)));
    rig.store.shards.insert(late);
    rig.restart(0..12, false);
    assert_eq!(rig.choose(5), Some((20, 0)));
}

#[test]
fn one_wrong_read_of_the_store_deletes_nothing() {
    let mut rig = with_absent_store();
    rig.store.is_absent = false;
    rig.catalog.set_pinned(Step(20), true);
    rig.spec.checkpoint_every_steps = 0;
    let shard = rig.first_shard(20).shard;
    rig.store.damaged.insert(shard);
    assert_eq!(rig.choose(5), Some((10, 0)));
    rig.load(10);
    rig.store.damaged.clear();
    rig.run_to(35);
    assert_eq!(rig.catalog.newest_in(Tier::Store), Some(Step(10)));
    rig.spec.checkpoint_every_steps = 10;
    rig.run_to(69);
    assert_eq!(rig.catalog.steps_in(Tier::Store), [20, 50, 60].map(Step));
    assert!(rig.store.manifests.contains(&Step(20)) && rig.store.shards.contains(&shard));
}

#[test]
fn a_replay_that_saves_another_state_leaves_the_files_of_the_listed_checkpoint() {
    let mut rig = rig();
    let listed = rig.catalog.get(Step(20)).unwrap().clone();
    let late = holders_of_first_shard(&rig, 20);
    rig.catalog.set_pinned(Step(20), true);
    rig.kill(late.clone());
    assert_eq!(rig.choose(60).map(|(step, _)| step), Some(10));
    rig.load(10);
    rig.flipped = (0..12).collect();
    rig.run_to(25);
    for placed in listed.shards.iter() {
        assert!(
            placed.holders.iter().all(|it| rig.shard_stores[it.index()].has_sound(&placed.shard))
        );
    }
}

#[test]
fn a_stop_saves_its_step_anew_if_the_store_has_lost_a_shard_of_it() {
    // The hosts that are left cut the state into the same shards, or into fewer.
    for gone in [0..0, 9..12] {
        let mut rig = with_absent_store();
        rig.store.is_absent = false;
        rig.catalog.set_pinned(Step(20), true);
        rig.store.shards.pop_last();
        rig.kill(gone);
        assert_eq!(rig.choose(30).map(|(step, _)| step), Some(10));
        rig.load(10);
        rig.run_to(20);
        rig.paused = true;
        rig.checkpoint_manager.request_save();
        rig.wait(5);
        assert!(rig.ask(|manager, _, cluster| manager.is_saved(cluster)));
        let saved = rig.catalog.get(Step(20)).unwrap();
        assert!(saved.is_pinned);
        assert!(saved.shards.iter().all(|placed| rig.store.shards.contains(&placed.shard)));
    }
}

#[test]
fn a_restore_that_is_loading_goes_back_up_to_a_checkpoint_whose_holders_have_returned() {
    let mut rig = rig();
    let late = holders_of_first_shard(&rig, 20);
    rig.kill(late.clone());
    assert_eq!(rig.choose(60).map(|(step, _)| step), Some(10));
    rig.load(10);
    rig.loading = Some(Step(10));
    assert_eq!(rig.choose(5), Some((10, 0)), "it does not wait a second time");
    rig.restart(late, true);
    assert_eq!(rig.choose(5), Some((20, 0)));
}

#[test]
fn a_replay_reads_a_bad_shard_again_now_and_then_and_gets_its_checkpoint_once_it_is_right() {
    let mut rig = with_absent_store();
    rig.store.is_absent = false;
    let shard = rig.first_shard(20).shard;
    rig.store.damaged.insert(shard);
    assert_eq!(rig.choose(5), Some((10, 0)));
    rig.load(10);
    let look_ahead_for_a_minute = |rig: &mut Rig| {
        (0..1200).any(|_| {
            rig.tick();
            rig.ask(|manager, now, cluster| manager.look_ahead(now, cluster, Step(11)))
                == Choice::Usable(Step(20))
        })
    };
    assert!(!look_ahead_for_a_minute(&mut rig));
    let reads = rig.downloads.iter().filter(|&&id| id == shard.id).count();
    assert!((2..15).contains(&reads), "{reads}");
    rig.store.damaged.clear();
    assert!(look_ahead_for_a_minute(&mut rig));
}

#[test]
fn a_run_that_began_from_another_goes_back_to_it_only_if_it_is_still_there() {
    for is_origin_put_back in [false, true] {
        let mut rig = Rig::new(4, 3);
        rig.spec.store = None;
        rig.spec.origin = Some(Origin::weights("other", RunId(2), Step(7)));
        rig.run_to(15);
        rig.store.is_origin_gone = true;
        let late = [1, 10].map(|step| holders_of_first_shard(&rig, step)).concat();
        rig.kill(late.clone());
        assert_eq!(rig.choose(600), None);
        if is_origin_put_back {
            rig.store.is_origin_gone = false;
        } else {
            rig.restart(late, true);
        }
        assert_eq!(
            rig.choose(5).map(|(step, _)| step),
            Some(if is_origin_put_back { 0 } else { 10 })
        );
    }
}

#[test]
fn damage_in_the_store_counts_only_if_a_second_download_agrees() {
    let mut rig = with_absent_store();
    rig.store.is_absent = false;
    let shard = rig.first_shard(20).shard;
    rig.store.damaged.insert(shard);
    while !rig.downloads.contains(&shard.id) {
        assert_eq!(rig.ask(CheckpointManager::choose_restore), None);
        rig.tick();
    }
    rig.store.damaged.clear();
    assert_eq!(rig.choose(5), Some((20, 0)));
}

#[test]
fn a_restore_after_a_halt_reads_again_what_was_damaged_before() {
    let mut rig = with_absent_store();
    rig.store.is_absent = false;
    rig.store.damaged.insert(rig.first_shard(20).shard);
    assert_eq!(rig.choose(5), Some((10, 0)));
    rig.loading = Some(Step(10));
    rig.wait(4);
    rig.store.damaged.clear();
    assert_eq!(rig.choose(5), Some((20, 0)));
}

#[test]
fn a_holder_that_never_reports_its_disk_does_not_keep_a_restore_from_the_store() {
    let mut rig = with_absent_store();
    rig.store.is_absent = false;
    rig.mute = holders_of_first_shard(&rig, 20);
    assert_eq!(rig.choose(600).map(|(step, _)| step), Some(20));
}

#[test]
fn diverged_checkpoints_replace_nothing_and_expire_unless_they_are_pinned() {
    let mut rig = Rig::new(3, 2);
    rig.spec.keep_last_checkpoints = 3;
    rig.run_to(49);
    rig.catalog.set_pinned(Step(30), true);
    let pinned = rig.first_shard(30).shard;
    rig.position = Step(20);
    rig.catalog.note_divergence(Divergence {
        step: Step(21),
        log_id: LogId::default(),
        is_loss: false,
        kept: Vec::new(),
    });
    rig.checkpoint_manager.request_save();
    rig.run_to(22);
    rig.checkpoint_manager.request_save();
    rig.run_to(29);
    for tier in [Tier::Disks, Tier::Store] {
        assert!(rig.catalog.get(Step(21)).is_some_and(|it| it.is_in(tier)), "{tier:?}");
    }
    rig.run_to(79);
    assert_eq!(rig.complete[4..], [21, 23, 31, 41, 50, 60, 70]);
    assert_eq!(rig.catalog.steps_in(Tier::Store), [30, 50, 60, 70].map(Step));
    assert!(rig.store.shards.contains(&pinned));
}

/// Checks a rewind's target while the run trains, for up to `steps`.
fn check_target(rig: &mut Rig, target: u64, steps: u64) -> Choice {
    rig.checkpoint_manager.begin_check(Step(target));
    for _ in 0..steps {
        match rig.ask(|manager, now, cluster| manager.check_target(now, cluster, Step(target))) {
            Choice::Undecided => rig.run_to(rig.position.0 + 1),
            choice => return choice,
        }
    }
    Choice::Undecided
}

#[test]
fn the_target_of_a_rewind_is_kept_while_it_is_read_however_long_that_takes() {
    // The first target is only in the store, and the second only on the disks.
    for (store, target) in [(Some("store".into()), 10), (None, 20)] {
        let mut rig = Rig::new(4, 3);
        rig.spec.keep_last_checkpoints = if store.is_some() { 3 } else { 2 };
        rig.spec.store = store;
        rig.run_to(39);
        rig.slow_reads = Duration::from_secs(10);
        assert_eq!(check_target(&mut rig, target, 400), Choice::Usable(Step(target)));
        assert!(rig.position > Step(80));
        assert_eq!(rig.downloads.len(), if target == 10 { 12 } else { 0 });
    }
}

#[test]
fn each_check_of_a_target_reads_it_anew() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(29);
    rig.spec.checkpoint_every_steps = 0;
    assert_eq!(check_target(&mut rig, 20, 9), Choice::Usable(Step(20)));
    let shard = rig.first_shard(20).shard;
    rig.shard_stores.iter_mut().for_each(|shard_store| _ = shard_store.rotten.insert(shard));
    rig.store.damaged.insert(shard);
    assert_eq!(check_target(&mut rig, 20, 9), Choice::Nothing);
    rig.store.damaged.clear();
    assert_eq!(check_target(&mut rig, 20, 9), Choice::Usable(Step(20)));
}

#[test]
fn an_upload_of_the_former_files_does_not_make_those_that_replace_them_durable() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(19);
    // Every shard of 20 is uploaded, and the job that writes its manifest is held up.
    rig.holds_manifests = true;
    rig.run_to(25);
    let writers = holders_of_first_shard(&rig, 20);
    rig.restart(writers.into_iter().filter(|&host| host != 0), false);
    rig.shard_stores[0].shards.clear();
    rig.kill(9..12);
    assert_eq!(rig.choose(60).map(|(step, _)| step), Some(10));
    rig.load(10);
    rig.run_to(25);
    assert_eq!(rig.catalog.get(Step(20)).unwrap().shards.len(), 9);
    rig.holds_manifests = false;
    rig.wait(10);
    let saved = rig.catalog.get(Step(20)).unwrap();
    assert!(saved.is_durable());
    assert!(saved.shards.iter().all(|placed| rig.store.shards.contains(&placed.shard)));
}

#[test]
fn a_holder_that_returns_during_the_check_of_a_target_verifies_its_copy_too() {
    // It is away when the check begins, or goes away before it has finished reading.
    for is_asked_first in [false, true] {
        let mut rig = rig();
        rig.spec.checkpoint_every_steps = 0;
        let (shard, holders) = (rig.first_shard(20).shard, holders_of_first_shard(&rig, 20));
        holders.iter().for_each(|&host| _ = rig.shard_stores[host].rotten.insert(shard));
        let check = |rig: &mut Rig| {
            rig.tick();
            rig.ask(|manager, now, cluster| manager.check_target(now, cluster, Step(20)))
        };
        rig.stuck = holders.clone();
        rig.hosts[holders[0]].alive = is_asked_first;
        assert_eq!(check(&mut rig), Choice::Undecided);
        rig.hosts[holders[0]].alive = false;
        assert_eq!(check(&mut rig), Choice::Undecided);
        rig.hosts[holders[0]].alive = true;
        assert_eq!(check(&mut rig), Choice::Undecided);
        rig.stuck.clear();
        assert_eq!((0..9).map(|_| check(&mut rig)).last(), Some(Choice::Nothing));
    }
}

#[test]
fn the_target_of_a_rewind_gets_its_own_wait_for_the_store() {
    let mut rig = with_absent_store();
    assert_eq!(rig.choose(200), Some((0, 120)));
    (rig.loading, rig.restore.0) = (Some(Step(20)), 1);
    rig.hosts.iter_mut().for_each(|view| view.needs_state = true);
    assert_eq!(rig.choose(5), None);
    rig.store.is_absent = false;
    assert_eq!(rig.choose(5), Some((20, 0)));
}
