//! Commands that a host has missed, and entries that are proposed but not yet applied.

use spareline_protocol::{
    CheckpointCommand, Divergence, HostId, Job, Now, Outcome, Rank, Step, StorageTask,
};

use super::rig::Rig;
use crate::{
    checkpointing::{
        CheckpointAction, CheckpointManager, Choice, pending::BadRead, proposals::Proposals,
    },
    run_state::{CatalogEntry, Tier},
};

#[test]
fn a_host_that_reconnects_is_told_of_the_save_and_the_copies_that_it_has_missed() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(9);
    rig.deaf = vec![5];
    rig.run_to(11);
    assert_eq!(rig.complete, []);
    rig.reconnect();
    rig.run_to(13);
    assert_eq!(rig.complete, [10]);
}

#[test]
fn a_host_that_reconnects_during_a_load_is_told_again_where_its_shards_are() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(19);
    (rig.loading, rig.deaf) = (Some(Step(10)), vec![5]);
    rig.hosts.iter_mut().for_each(|view| view.needs_state = true);
    rig.wait(1);
    assert_eq!(rig.sources.len(), 11);
    rig.sources.clear();
    rig.wait(1);
    assert!(rig.sources.is_empty(), "nothing has changed, so nobody is told again");
    rig.reconnect();
    rig.wait(1);
    assert!(rig.sources.contains_key(&HostId(5)));
}

#[test]
fn a_host_that_owes_its_inventory_is_asked_once_a_second() {
    let mut rig = Rig::new(2, 2);
    rig.restart([0, 1], true);
    rig.kill([1]);
    let mut asked = Vec::new();
    for _ in 0..70 {
        rig.now += super::rig::TICK;
        for action in rig.ask(CheckpointManager::poll) {
            use {CheckpointCommand::StorageTask as Task, StorageTask::SendInventory};
            if let CheckpointAction::Tell(host, Task(SendInventory)) = action {
                asked.push(host);
            }
        }
    }
    assert_eq!(asked, [HostId(0); 3]);
}

#[test]
fn a_restore_is_not_chosen_while_a_newer_checkpoint_is_about_to_be_listed() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(19);
    rig.loses_proposals = true;
    rig.run_to(25);
    assert_eq!(rig.choose(5), None);
    rig.loses_proposals = false;
    assert_eq!(rig.choose(5).map(|(step, _)| step), Some(20));
}

#[test]
fn a_checkpoint_that_is_about_to_expire_is_no_target_for_a_rewind() {
    let mut rig = Rig::new(4, 3);
    rig.spec.store = None;
    rig.run_to(30);
    while rig.complete.len() < 3 {
        rig.paused = true;
        rig.loses_proposals = rig.checkpoint_manager.proposals.is_completing(Step(30));
        rig.tick();
    }
    rig.wait(1);
    assert_eq!(rig.catalog.steps_in(Tier::Disks), [10, 20, 30].map(Step));
    for _ in 0..20 {
        let choice = rig.ask(|manager, now, cluster| manager.check_target(now, cluster, Step(10)));
        assert_eq!(choice, Choice::Undecided);
        rig.tick();
    }
}

#[test]
fn a_step_that_is_about_to_be_listed_is_not_saved_again() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(9);
    (rig.position, rig.committed, rig.paused) = (Step(10), Step(10), true);
    rig.loses_proposals = true;
    rig.wait(1);
    assert!(rig.checkpoint_manager.is_saving(Step(10)) && rig.checkpoint_manager.saves.is_empty());
}

/// An order to remove them could arrive late, and hit the shards of the next save of that step.
#[test]
fn the_shards_of_a_failed_save_stay_until_the_run_has_passed_their_step() {
    let mut rig = Rig::new(4, 2);
    rig.flipped.push(2);
    rig.run_to(9);
    (rig.position, rig.committed, rig.paused) = (Step(10), Step(10), true);
    rig.tick();
    rig.spec.checkpoint_every_steps = 0;
    rig.wait(2);
    assert_eq!((rig.steps_on_disks(), rig.complete.len()), (vec![10], 0));
    rig.run_to(12);
    assert_eq!(rig.steps_on_disks(), []);
}

#[test]
fn the_store_can_be_forgotten_only_while_it_is_failing() {
    let mut rig = Rig::new(2, 2);
    rig.run_to(19);
    assert!(rig.checkpoint_manager.may_forget_store().is_err());
    assert_eq!(rig.checkpoint_manager.store_trouble(), None);
    rig.store.is_absent = true;
    rig.run_to(29);
    assert_eq!(rig.checkpoint_manager.may_forget_store(), Ok(()));
    assert_eq!(rig.checkpoint_manager.store_trouble(), Some("it is absent"));
}

#[test]
fn after_a_long_blackout_the_last_holders_get_ten_seconds_from_the_others_return() {
    let mut rig = Rig::new(4, 3);
    (rig.spec.store, rig.spec.min_groups) = (None, 2);
    rig.run_to(15);
    let late: Vec<_> = rig.first_shard(10).holders.iter().map(|host| host.index()).collect();
    rig.kill(0..12);
    assert_eq!(rig.choose(60), None);
    rig.restart((0..12).filter(|host| !late.contains(host)), true);
    assert_eq!(rig.choose(60), Some((0, 10)));
}

#[test]
fn a_live_holder_that_is_still_verifying_its_disk_gets_longer_than_an_absent_one() {
    let mut rig = Rig::new(4, 3);
    rig.spec.store = None;
    rig.run_to(15);
    rig.mute = rig.first_shard(10).holders.iter().map(|host| host.index()).collect();
    rig.restart(0..12, true);
    assert_eq!(rig.choose(50), None);
    assert_eq!(rig.choose(20), Some((0, 10)));
}

#[test]
fn a_pending_entry_about_the_former_files_does_not_make_those_that_replace_them_durable() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(19);
    rig.holds_manifests = true;
    rig.run_to(25);
    (rig.holds_manifests, rig.loses_proposals) = (false, true);
    rig.wait(1);
    assert!(rig.checkpoint_manager.proposals.is_publishing());
    save_step_20_again(&mut rig);
    assert!(rig.checkpoint_manager.is_saving(Step(20)));
    assert!(!rig.checkpoint_manager.proposals.is_completing(Step(20)));
}

#[test]
fn a_step_that_a_restore_has_loaded_from_the_store_stays_there_until_a_newer_one_is_on_the_disks() {
    let mut rig = Rig::new(4, 3);
    rig.spec.keep_last_checkpoints = 3;
    rig.run_to(39);
    (rig.loading, rig.position) = (Some(Step(10)), Step(10));
    rig.tick();
    rig.loading = None;
    (rig.spec.keep_last_checkpoints, rig.spec.checkpoint_every_steps) = (2, 0);
    rig.run_to(19);
    assert_eq!(rig.catalog.steps_in(Tier::Store), [10, 20, 30].map(Step));
    rig.run_to(25);
    assert_eq!(rig.catalog.steps_in(Tier::Store), [20, 30].map(Step));
}

#[test]
fn entries_that_are_pending_together_are_each_proposed_and_only_once() {
    let mut proposals = Proposals::default();
    [1, 2, 3, 1].into_iter().for_each(|it| proposals.add(CatalogEntry::Durable { step: Step(it) }));
    let mut actions = Vec::new();
    proposals.send(Now::ZERO, &mut actions);
    assert_eq!(actions.len(), 3);
}

#[test]
fn a_holder_that_only_its_inventory_has_named_is_waited_for() {
    let mut rig = Rig::new(4, 3);
    rig.spec.store = None;
    rig.run_to(15);
    let placed = rig.first_shard(10);
    let other = (0..12).find(|&it| !placed.holders.contains(&HostId(it))).unwrap() as usize;
    rig.shard_stores[other].store(placed.shard);
    rig.tick();
    rig.kill([other]);
    rig.restart(placed.holders.iter().map(|host| host.index()), false);
    assert_eq!(rig.choose(5), None);
    rig.restart([other], true);
    assert_eq!(rig.choose(5), Some((10, 0)));
}

#[test]
fn a_load_needs_no_shard_of_a_lane_that_has_loaded_but_every_shard_of_the_others() {
    for (loaded, expected) in [(Rank(0), 10), (Rank(1), 0)] {
        let mut rig = Rig::new(4, 3);
        rig.spec.store = None;
        rig.run_to(15);
        rig.loading = Some(Step(10));
        rig.hosts.iter_mut().for_each(|it| it.needs_state = it.slot.unwrap().rank != loaded);
        let lost = rig.first_shard(10).shard;
        rig.shard_stores.iter_mut().for_each(|it| _ = it.shards.remove(&lost));
        rig.tick();
        assert_eq!(rig.choose(30).map(|(step, _)| step), Some(expected));
    }
}

#[test]
fn a_replay_saves_no_step_that_is_listed_and_can_be_read() {
    let mut rig = Rig::new(4, 3);
    rig.spec.keep_last_checkpoints = 4;
    rig.run_to(49);
    // Step 20 is only in the store by now.
    rig.position = Step(15);
    rig.run_to(19);
    rig.checkpoint_manager.request_save();
    rig.run_to(20);
    assert!(rig.checkpoint_manager.saves.is_empty());
}

#[test]
fn a_replay_saves_on_time_although_later_steps_are_listed() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(49);
    rig.position = Step(0);
    rig.run_to(15);
    assert_eq!(rig.complete[..5], [10, 20, 30, 40, 10]);
}

#[test]
fn a_save_that_completes_ends_an_older_one_that_is_late() {
    let mut rig = Rig::new(4, 2);
    rig.stuck.push(5);
    rig.run_to(25);
    assert_eq!((&rig.complete[..], rig.checkpoint_manager.saves.len()), (&[22][..], 0));
}

#[test]
fn the_shards_of_the_last_known_step_are_not_set_aside_with_those_of_lost_steps() {
    let mut rig = Rig::new(3, 2);
    rig.run_to(19);
    let old_catalog = rig.catalog.clone();
    rig.run_to(29);
    rig.fail_over();
    (rig.catalog, rig.position, rig.committed) = (old_catalog, Step(10), Step(10));
    rig.wait(1);
    rig.run_to(12);
    assert_eq!(rig.steps_on_disks(), [10]);
}

#[test]
fn damage_counts_against_a_disk_once_and_not_in_every_inventory() {
    let mut rig = Rig::new(4, 3);
    rig.spec.checkpoint_every_steps = 0;
    rig.checkpoint_manager.request_save();
    rig.run_to(9);
    let placed = rig.first_shard(1);
    let (host, disk) = (placed.holders[0], &mut rig.shard_stores[placed.holders[0].index()]);
    disk.rotten.insert(placed.shard);
    disk.scrub();
    let (inventory, known) = (disk.inventory(), &mut rig.checkpoint_manager.inventories);
    assert_eq!([(); 2].map(|()| known.update(host, &inventory)), [true, false]);
}

#[test]
fn a_host_that_reconnects_is_asked_only_for_its_own_shard_and_only_if_that_is_unwritten() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(9);
    rig.deaf = vec![5];
    rig.run_to(11);
    let save = &rig.checkpoint_manager.saves[0];
    let asked = (0..12).filter(|&host| save.open_commands().any(|it| it.0 == HostId(host)));
    assert_eq!(Vec::from_iter(asked), [5]);
}

#[test]
fn a_record_that_was_written_is_proposed_only_while_it_is_the_latest() {
    for (revision, is_pending) in [(0, false), (1, true)] {
        let mut rig = Rig::new(2, 1);
        let (step, log_id) = Default::default();
        rig.catalog.note_divergence(Divergence { step, log_id, is_loss: true, kept: Vec::new() });
        rig.checkpoint_manager.proposals.add(CatalogEntry::Recorded { revision });
        rig.ask(|manager, _, cluster| manager.proposals.settle(cluster));
        assert_eq!(rig.checkpoint_manager.proposals.is_recording(), is_pending);
    }
}

#[test]
fn after_an_accepted_loss_a_tier_counts_again_once_hosts_have_seen_the_checkpoint_there() {
    let mut rig = Rig::new(2, 1);
    rig.run_to(25);
    rig.wait(5);
    let gone = rig.first_shard(10).shard;
    rig.shard_stores.iter_mut().for_each(|it| _ = it.shards.remove(&gone));
    rig.wait(1);
    let (step, log_id) = (Step(26), Default::default());
    rig.catalog.note_divergence(Divergence { step, log_id, is_loss: true, kept: Vec::new() });
    let unseen = |rig: &Rig| [10, 20].map(|it| rig.catalog.get(Step(it)).unwrap().is_unseen());
    assert_eq!(unseen(&rig), [[true, true]; 2]);
    rig.wait(5);
    assert_eq!(unseen(&rig), [[true, false], [false, false]]);
}

#[test]
fn removing_an_old_shard_does_not_forget_which_file_a_host_has_just_saved() {
    let mut rig = Rig::new(2, 1);
    rig.run_to(25);
    let newest = rig.first_shard(20).shard;
    let saved = rig.ask(|manager, _, cluster| {
        manager.inventories.take_unwanted(cluster, |it| it.id.step == Step(10));
        (0..2).find_map(|host| manager.inventories.saved(HostId(host), newest.id))
    });
    assert_eq!(saved, Some(newest));
}

/// One bad read of a checkpoint says nothing once it is read anew, or has been uploaded again.
#[test]
fn bad_reads_are_forgotten_for_the_checkpoint_that_gets_a_new_chance_and_for_no_other() {
    let mut rig = Rig::new(2, 1);
    rig.run_to(29);
    let ids = [10, 20].map(|step| rig.first_shard(step).shard.id);
    let (manager, now) = (&mut rig.checkpoint_manager, rig.now);
    manager.doubted.extend(ids);
    manager.begin_check(Step(10));
    assert_eq!(Vec::from_iter(&manager.doubted), [&ids[1]]);

    manager
        .bad_in_store
        .extend(ids.map(|id| (id, BadRead { since: now, last: now, is_damaged: true })));
    manager.on_published(now, Step(10), &Outcome::Done);
    assert_eq!(Vec::from_iter(manager.bad_in_store.keys()), [&ids[1]]);
}

/// Saves step 20 again in fewer pieces, because a shard and three hosts are gone.
fn save_step_20_again(rig: &mut Rig) {
    let shard = rig.first_shard(20).shard;
    rig.shard_stores.iter_mut().for_each(|it| _ = it.shards.remove(&shard));
    rig.kill(9..12);
    (rig.position, rig.paused) = (Step(20), true);
    rig.wait(5);
}

#[test]
fn the_upload_of_a_checkpoint_ends_before_other_files_are_listed_for_its_step() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(19);
    rig.holds_manifests = true;
    rig.run_to(25);
    // No later pass over the uploads may hide what the save itself has left undone.
    rig.checkpoint_manager.store.retry_at = Now::MAX;
    save_step_20_again(&mut rig);
    let manager = &rig.checkpoint_manager;
    assert_eq!(rig.complete, [10, 20, 20]);
    assert!(manager.upload.is_none());
    assert!(!manager.jobs.iter().any(|(_, job)| matches!(job, Job::Publish { .. })));
}

#[test]
fn the_files_that_replace_a_checkpoints_may_replace_its_manifest_too() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(25);
    rig.catalog.apply(Default::default(), CatalogEntry::Incomplete { step: Step(20) });
    rig.store.is_down = true;
    rig.fail_over();
    save_step_20_again(&mut rig);
    rig.store.is_down = false;
    rig.wait(30);
    let listed = rig.catalog.get(Step(20)).unwrap();
    assert!(listed.term > 0 && listed.is_durable());
}

#[test]
fn a_save_that_completes_late_does_not_end_a_newer_one() {
    let mut rig = Rig::new(4, 2);
    rig.run_to(9);
    rig.deaf = vec![5];
    while rig.checkpoint_manager.saves.len() < 2 {
        rig.run_to(rig.position.0 + 1);
    }
    // The newer save waits for the commit that logs its digests.
    let newer = rig.position.0;
    rig.reconnect();
    rig.wait(1);
    rig.run_to(newer + 2);
    assert_eq!(rig.complete, [10, newer]);
}

#[test]
fn a_change_of_slot_waits_for_a_copy_of_the_newest_checkpoint_that_can_be_read() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(29);
    rig.shard_stores.iter_mut().for_each(|it| it.shards.retain(|it| it.id.step != Step(20)));
    rig.tick();
    let [mover, other] = rig.first_shard(10).holders.try_into().unwrap();
    let mut slot = rig.hosts[mover.index()].slot.unwrap();
    slot.rank = rig.hosts[other.index()].slot.unwrap().rank;
    assert!(!rig.ask(|manager, now, cluster| manager.may_move(now, cluster, &[(mover, slot)])));
}

#[test]
fn a_save_that_is_late_is_not_begun_a_second_time_for_the_same_step() {
    let mut rig = Rig::new(4, 3);
    rig.deaf = vec![5];
    rig.run_to(10);
    rig.checkpoint_manager.saves[0].late = true;
    rig.ask(|manager, now, cluster| manager.begin_save(now, cluster, &mut Vec::new()));
    assert_eq!(rig.checkpoint_manager.saves.len(), 1);
}

#[test]
fn a_checkpoint_that_has_outlived_the_commits_of_an_accepted_loss_is_pinned() {
    let mut rig = Rig::new(2, 1);
    rig.run_to(15);
    rig.wait(5);
    let (step, log_id) = (Step(16), Default::default());
    rig.catalog.note_divergence(Divergence { step, log_id, is_loss: true, kept: Vec::new() });
    rig.run_to(95);
    rig.wait(5);
    assert!(rig.catalog.get(Step(10)).is_some_and(|it| it.is_pinned && it.is_durable()));
}

#[test]
fn a_pin_that_only_the_lost_commits_had_uploaded_is_found_in_the_store() {
    for (is_listed_in_store, has_outage) in [(false, false), (false, true), (true, true)] {
        let mut rig = Rig::new(2, 1);
        rig.store.is_down = !is_listed_in_store;
        rig.run_to(15);
        rig.wait(5);
        let old = rig.catalog.clone();
        rig.store.is_down = false;
        rig.wait(5);
        rig.shard_stores.iter_mut().for_each(|it| it.shards.clear());
        (rig.catalog, rig.store.is_down) = (old, has_outage);
        let (step, log_id) = (Step(16), Default::default());
        rig.catalog.note_divergence(Divergence { step, log_id, is_loss: true, kept: Vec::new() });
        rig.fail_over();
        rig.run_to(55);
        rig.store.is_down = false;
        rig.run_to(155);
        rig.wait(5);
        let is_kept = rig.catalog.get(Step(10)).is_some_and(|it| it.is_pinned && it.is_durable());
        assert!(is_kept, "{is_listed_in_store} {has_outage}");
    }
}

#[test]
fn a_checkpoint_that_the_lost_commits_had_deleted_holds_up_no_stop() {
    let mut rig = Rig::new(2, 1);
    rig.run_to(25);
    rig.wait(5);
    rig.store.manifests.retain(|&it| it != Step(10));
    rig.store.shards.retain(|it| it.id.step != Step(10));
    rig.shard_stores.iter_mut().for_each(|it| it.shards.clear());
    let (step, log_id) = (Step(26), Default::default());
    rig.catalog.note_divergence(Divergence { step, log_id, is_loss: true, kept: Vec::new() });
    rig.fail_over();
    rig.paused = true;
    rig.wait(30);
    assert!(rig.catalog.get(Step(10)).is_none_or(|it| !it.awaits_look() && !it.is_durable()));
    assert!(
        rig.ask(|checkpoint_manager, _, cluster| checkpoint_manager.has_settled_store(cluster))
    );
}
