use std::time::Duration;

use spareline_protocol::{DomainId, HostId, MachineId, Rank, Slot, Step};

use super::rig::Rig;
use crate::run_state::Tier;

#[test]
fn every_shape_saves_on_time_and_keeps_two_in_each_tier() {
    for (groups, ranks) in [(1, 3), (2, 1), (2, 2), (5, 3), (48, 4)] {
        let mut rig = Rig::new(groups, ranks);
        rig.run_to(58);
        assert_eq!(rig.complete, [10, 20, 30, 40, 50], "{groups} × {ranks}");
        assert_eq!(rig.durable, rig.complete);
        assert_eq!(rig.steps_on_disks(), [40, 50]);
        assert_eq!(Vec::from_iter(rig.store.manifests.clone()), [Step(40), Step(50)]);
        assert_eq!(rig.warnings(), [""; 0]);
    }
}

#[test]
fn a_lone_host_completes_no_checkpoint_and_says_why() {
    let mut rig = Rig::new(1, 1);
    rig.run_to(25);
    assert!(rig.complete.is_empty());
    assert_eq!(rig.warnings(), ["a checkpoint needs two hosts; add a spare"]);
}

#[test]
fn the_work_is_even_and_a_tiny_model_is_not_cut_up() {
    let mut rig = Rig::new(12, 4);
    rig.run_to(15);
    let counts: Vec<_> =
        rig.shard_stores.iter().map(|shard_store| shard_store.shards.len()).collect();
    assert!(counts.iter().all(|count| (1..=3).contains(count)), "{counts:?}");
    assert_eq!(counts.iter().sum::<usize>(), 2 * 48);

    rig.parameters = 1000;
    rig.run_to(25);
    assert_eq!(rig.catalog.get(Step(20)).unwrap().shards.len(), 4);
}

#[test]
fn a_full_disk_costs_one_step_once() {
    let mut rig = Rig::new(4, 2);
    rig.shard_stores[3].is_full = true;
    rig.run_to(35);
    assert_eq!(rig.complete, [11, 20, 30]);
    assert_eq!(rig.steps_on_disks(), [20, 30]);
    assert_eq!(rig.warnings(), ["h3 cannot write to its disk: it is full"]);
}

#[test]
fn full_disks_that_hold_up_a_step_give_up_an_older_checkpoint_that_the_store_has() {
    for (lacks_disk, is_store_down, left) in
        [(true, false, &[20][..]), (true, true, &[10, 20]), (false, false, &[10, 20])]
    {
        let mut rig = Rig::new(2, 2);
        rig.store.is_down = is_store_down;
        rig.run_to(25);
        rig.shard_stores.iter_mut().for_each(|it| it.is_full = true);
        (rig.paused, rig.lacks_disk) = (true, lacks_disk);
        rig.checkpoint_manager.request_save();
        rig.wait(5);
        assert_eq!(rig.steps_on_disks(), left);
    }
}

#[test]
fn full_disks_that_hold_up_a_step_give_up_the_shards_of_its_failed_save() {
    let mut rig = Rig::new(1, 2);
    rig.run_to(5);
    rig.shard_stores[1].is_full = true;
    (rig.paused, rig.lacks_disk) = (true, true);
    rig.checkpoint_manager.request_save();
    rig.wait(5);
    assert_eq!(rig.steps_on_disks(), []);
    rig.shard_stores[1].is_full = false;
    rig.wait(5);
    assert_eq!(rig.durable, [5]);
}

#[test]
fn a_host_that_dies_mid_save_costs_one_step() {
    let mut rig = Rig::new(4, 2);
    rig.stuck.push(5);
    rig.run_to(10);
    rig.kill([5]);
    rig.run_to(25);
    assert_eq!(rig.complete, [11, 20]);
}

#[test]
fn a_stuck_host_is_left_out_within_seconds() {
    let mut rig = Rig::new(4, 2);
    rig.stuck.push(5);
    rig.run_to(45);
    assert_eq!(rig.complete, [22, 30, 40]);
}

#[test]
fn a_stop_saves_in_time_whichever_disk_of_a_small_run_hangs() {
    for (groups, parameters, is_known) in
        [(2, 1000, false), (2, 1 << 30, false), (3, 1000, false), (2, 1 << 30, true)]
    {
        for hung in 0..groups as usize {
            let mut rig = Rig::new(groups, 1);
            rig.parameters = parameters;
            rig.run_to(5);
            rig.stuck.push(hung);
            if is_known {
                rig.checkpoint_manager.on_hung_disk(rig.now, HostId(hung as u32));
            }
            (rig.paused, rig.stopping) = (true, true);
            rig.checkpoint_manager.request_save();
            rig.wait(if is_known { 5 } else { 70 });
            assert!(rig.complete.contains(&5), "{groups} groups, {parameters} parameters, h{hung}");
            rig.wait(5);
            let shards = &rig.catalog.get(Step(5)).unwrap().shards;
            assert!(shards.iter().all(|it| rig.store.shards.contains(&it.shard)), "{shards:?}");
        }
    }
}

#[test]
fn a_stop_avoids_a_hung_disk_although_every_host_is_leaving() {
    for (hung, is_hung_one_leaving) in (0..3).flat_map(|it| [(it, true), (it, false)]) {
        let mut rig = Rig::new(3, 1);
        rig.parameters = 1 << 30;
        rig.run_to(5);
        rig.stuck.push(hung);
        rig.checkpoint_manager.on_hung_disk(rig.now, HostId(hung as u32));
        rig.hosts.iter_mut().for_each(|it| it.leaving = true);
        rig.hosts[hung].leaving = is_hung_one_leaving;
        (rig.paused, rig.stopping) = (true, true);
        rig.checkpoint_manager.request_save();
        rig.wait(2);
        assert_eq!(rig.complete, [5], "h{hung} {is_hung_one_leaving}");
    }
}

#[test]
fn a_stop_saves_without_a_group_that_evaluates_other_weights() {
    for main in 0..2 {
        let mut rig = Rig::new(2, 1);
        rig.parameters = 1 << 30;
        rig.run_to(5);
        rig.flipped.push(main);
        rig.hosts[main].in_user_code = true;
        rig.hosts.iter_mut().for_each(|it| it.leaving = true);
        (rig.paused, rig.stopping) = (true, true);
        rig.checkpoint_manager.request_save();
        rig.wait(5);
        assert_eq!(rig.durable, [5], "h{main}");
    }
}

#[test]
fn the_only_other_disk_hangs_and_no_save_takes_longer_than_the_last() {
    let mut rig = Rig::new(2, 1);
    rig.run_to(5);
    rig.stuck.push(1);
    rig.run_to(2000);
    for step in (3000..=10_000).step_by(1000) {
        rig.run_to(step);
        assert!(rig.durable.last() > Some(&(step - 1000)), "{step}: {:?}", rig.durable);
    }
}

#[test]
fn a_snapshot_that_differs_from_the_log_never_completes() {
    let mut rig = Rig::new(4, 2);
    rig.flipped.push(2);
    rig.run_to(14);
    assert_eq!(rig.complete, []);
    assert!(rig.warnings()[0].contains("do not match the logged digest"));
    rig.flipped.clear();
    rig.run_to(19);
    assert_eq!(rig.complete, [15]);
}

#[test]
fn with_one_domain_left_nothing_is_called_complete() {
    let mut rig = Rig::new(2, 2);
    rig.kill([2, 3]);
    rig.run_to(35);
    assert_eq!(rig.complete, []);
    rig.restart([2, 3], false);
    rig.run_to(39);
    assert_eq!(rig.complete, [10, 37]);
}

#[test]
fn lost_and_damaged_copies_are_made_again() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(15);
    rig.kill([11]);
    let shard = rig.first_shard(10).shard;
    let holder = rig.first_shard(10).holders[0];
    rig.shard_stores[holder.index()].rotten.insert(shard);
    rig.shard_stores[holder.index()].scrub();
    rig.wait(3);
    for placed in rig.catalog.get(Step(10)).unwrap().shards.iter() {
        rig.check_copies(placed);
        assert!(placed.holders.iter().all(|host| rig.hosts[host.index()].alive));
    }
    assert_eq!(rig.warnings(), [format!("{holder} found a damaged shard on its disk")]);
}

#[test]
fn a_slow_store_finishes_what_it_began_and_then_skips() {
    let mut rig = Rig::new(4, 2);
    // Eight shards of 1 MiB take 4.8 s at the least, which is 24 steps.
    rig.spec.store_mbit = 14;
    rig.run_to(100);
    assert_eq!(rig.complete.len(), 9);
    assert_eq!(rig.durable, [10, 30, 60]);
    assert!(rig.steps_on_disks().len() <= 4);
}

#[test]
fn a_narrow_store_gets_its_checkpoints_and_times_out_only_in_the_first() {
    let mut rig = Rig::new(17, 4);
    rig.spec.checkpoint_every_steps = 100;
    // The first 64 shards need 160 s together, and the last four 10 s.
    rig.narrow_store = Duration::from_millis(2500);
    rig.run_to(500);
    assert!(rig.warnings()[0].contains("store_mbit"));
    rig.run_to(2000);
    assert_eq!(rig.durable.len(), 1);
    for step in 2000..3000 {
        rig.run_to(step);
        assert_eq!(rig.warnings(), [""; 0]);
    }
    assert_eq!(rig.durable.len(), 2);
}

#[test]
fn one_large_tensor_causes_no_second_save() {
    for (has_one_tensor, is_saved_once) in [(true, true), (false, false)] {
        let mut rig = Rig::new(5, 1);
        (rig.spec.checkpoint_every_steps, rig.has_one_tensor) = (100, has_one_tensor);
        rig.slow_first_chunk = Duration::from_secs(8);
        rig.run_to(190);
        assert_eq!(rig.complete == [100], is_saved_once, "{:?}", rig.complete);
    }
}

#[test]
fn a_new_leader_neither_doubles_the_budget_nor_keeps_a_torn_save() {
    let mut rig = Rig::new(20, 4);
    rig.spec.store_mbit = 200;
    rig.run_to(20);
    rig.fail_over();
    rig.run_to(29);
    assert_eq!(rig.complete, [10, 21]);
    assert_eq!(rig.steps_on_disks(), [10, 21]);
}

#[test]
fn a_store_that_is_down_shows_and_then_gets_the_newest() {
    let mut rig = Rig::new(3, 2);
    rig.store.is_down = true;
    rig.run_to(55);
    assert_eq!(rig.warnings(), ["the store is failing: it refuses requests"]);
    assert_eq!(rig.steps_on_disks(), [40, 50]);
    rig.store.is_down = false;
    rig.wait(2);
    assert_eq!(rig.durable, [50]);
    assert_eq!(rig.warnings(), [""; 0]);
}

#[test]
fn lost_proposals_are_made_again() {
    let mut rig = Rig::new(3, 2);
    rig.loses_proposals = true;
    rig.run_to(15);
    rig.loses_proposals = false;
    rig.wait(2);
    assert_eq!(rig.catalog.newest_in(Tier::Store), Some(Step(10)));
}

#[test]
fn a_clean_stop_saves_the_last_step_despite_a_stuck_host() {
    let mut rig = Rig::new(3, 2);
    rig.spec.checkpoint_every_steps = 0;
    rig.run_to(17);
    (rig.paused, rig.stuck) = (true, vec![3]);
    assert!(!rig.ask(|checkpoint_manager, _, cluster| checkpoint_manager.is_saved(cluster)));
    rig.checkpoint_manager.request_save();
    rig.wait(5);
    assert!(rig.ask(|checkpoint_manager, _, cluster| checkpoint_manager.is_saved(cluster)));
    assert_eq!(rig.complete, [17]);
}

#[test]
fn the_last_readable_checkpoint_stays_however_many_newer_ones_are_out_of_reach() {
    let mut rig = Rig::new(4, 3);
    rig.spec.store = None;
    rig.run_to(15);
    // Each new checkpoint loses a shard as soon as it is complete, and is therefore saved again.
    for next in 16..=35 {
        rig.run_to(next);
        for step in rig.complete.clone().into_iter().skip(1) {
            let shard = rig.first_shard(step).shard;
            rig.shard_stores
                .iter_mut()
                .for_each(|shard_store| _ = shard_store.shards.remove(&shard));
        }
    }
    assert!(rig.complete.len() >= 5);
    assert_eq!(rig.choose(5), Some((10, 0)));
}

#[test]
fn a_change_of_assignment_that_brings_two_copies_into_one_rank_is_repaired() {
    // A run that is held right after a restore stays in its loading phase.
    for loading in [None, Some(Step(10))] {
        let mut rig = Rig::new(4, 3);
        rig.run_to(15);
        (rig.paused, rig.loading) = (true, loading);
        let [a, b] = rig.first_shard(10).holders[..].try_into().unwrap();
        move_into_rank_of(&mut rig, a, b);
        rig.wait(1);
        rig.catalog.get(Step(10)).unwrap().shards.iter().for_each(|it| rig.check_copies(it));
    }
}

#[test]
fn a_host_takes_the_rank_of_a_shards_other_copy_only_once_there_is_a_third() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(15);
    let placed = rig.first_shard(10);
    let [a, b] = placed.holders[..].try_into().unwrap();
    let slot = Slot {
        rank: rig.hosts[b.index()].slot.unwrap().rank,
        ..rig.hosts[a.index()].slot.unwrap()
    };
    let may_move = |rig: &mut Rig| {
        rig.ask(|manager, now, cluster| manager.may_move(now, cluster, &[(a, slot)]))
    };
    assert!(!may_move(&mut rig));
    rig.paused = true;
    assert!(may_move(&mut rig), "a paused run does not wait");
    rig.paused = false;
    (0..3).for_each(|_| rig.tick());
    assert!(may_move(&mut rig));
    let mut holders = (0..12).filter(|&host| rig.shard_stores[host].has_sound(&placed.shard));
    assert!(
        holders.any(|host| host != a.index() && rig.hosts[host].slot.unwrap().rank != slot.rank)
    );
}

/// Swaps the slots of two hosts of one group.
fn move_into_rank_of(rig: &mut Rig, mover: HostId, other: HostId) {
    let from = rig.hosts[mover.index()].slot.unwrap();
    let to = Slot { rank: rig.hosts[other.index()].slot.unwrap().rank, ..from };
    rig.hosts[rig.spec.slot_index(to)].slot = Some(from);
    rig.hosts[mover.index()].slot = Some(to);
}

#[test]
fn a_checkpoint_that_a_change_of_assignment_overtakes_is_saved_again() {
    let mut rig = Rig::new(4, 3);
    rig.run_to(10);
    rig.loses_proposals = true;
    rig.run_to(11);
    let shard = *rig.shard_stores[0].shards.first().unwrap();
    let holders = (0..12).filter(|&host| rig.shard_stores[host as usize].has_sound(&shard));
    let [a, b] = holders.map(HostId).collect::<Vec<_>>().try_into().unwrap();
    move_into_rank_of(&mut rig, a, b);
    rig.loses_proposals = false;
    rig.run_to(19);
    assert_eq!(rig.complete, [12]);
}

#[test]
fn an_unassigned_host_takes_no_copy_for_the_rank_whose_state_it_still_has() {
    let mut rig = Rig::new(2, 2);
    // Of the other domain, g1r1 is dead, and the former g1r0 is a spare.
    rig.kill([3]);
    (rig.hosts[2].slot, rig.hosts[2].state_rank) = (None, Some(Rank(0)));
    rig.run_to(15);
    assert!(rig.shard_stores[2].shards.iter().all(|shard| shard.id.rank == Rank(1)));
    assert_eq!(rig.complete, []);
}

#[test]
fn a_log_that_has_lost_its_end_destroys_no_checkpoint_of_the_lost_steps() {
    let mut rig = Rig::new(3, 2);
    rig.run_to(19);
    let old_catalog = rig.catalog.clone();
    rig.store.is_down = true;
    rig.run_to(29);
    rig.store.is_down = false;
    rig.wait(2);
    let lost = rig.catalog.get(Step(20)).unwrap().clone();

    rig.fail_over();
    (rig.catalog, rig.position, rig.committed) = (old_catalog, Step(15), Step(15));
    // The steps that are committed again even give the same bytes.
    rig.wait(1);
    rig.run_to(59);
    assert_eq!(rig.store.published[&Step(20)], lost.id());
    assert_eq!(Vec::from_iter(rig.store.manifests.clone()), [20, 40, 50].map(Step));
    for placed in lost.shards.iter() {
        assert!(rig.store.shards.contains(&placed.shard));
        assert!(
            placed
                .holders
                .iter()
                .all(|it| rig.shard_stores[it.index()].set_aside.contains(&placed.shard))
        );
    }
    assert_eq!(rig.steps_on_disks(), [40, 50]);
}

#[test]
fn the_sweep_spares_an_older_checkpoint_that_is_being_uploaded_for_its_pin() {
    let mut rig = Rig::new(4, 2);
    rig.store.is_down = true;
    rig.run_to(25);
    rig.store.is_down = false;
    rig.wait(2);
    assert_eq!(rig.durable, [20]);
    // The upload takes several seconds, and a new leader sweeps in the middle of it.
    rig.spec.store_mbit = 14;
    rig.catalog.set_pinned(Step(10), true);
    rig.wait(3);
    let uploaded = rig.store.shards.clone();
    assert!(uploaded.iter().any(|shard| shard.id.step == Step(10)) && rig.durable == [20]);
    rig.fail_over();
    while rig.durable.len() < 2 {
        rig.tick();
        assert!(rig.store.shards.is_superset(&uploaded));
    }
}

#[test]
fn damaged_checkpoints_stay_until_sound_ones_replace_them_and_then_leave_the_disks() {
    let mut rig = Rig::new(3, 2);
    rig.spec.store = None;
    for step in 1..=35 {
        rig.run_to(step);
        let listed = rig.catalog.iter().map(|checkpoint| checkpoint.shards[0].shard);
        for shard in listed.collect::<Vec<_>>() {
            for shard_store in &mut rig.shard_stores {
                shard_store.rotten.insert(shard);
                shard_store.scrub();
            }
        }
    }
    assert!(rig.complete.len() > 5);
    assert_eq!(rig.catalog.iter().count(), rig.complete.len());
    rig.run_to(59);
    assert_eq!(rig.catalog.steps_in(Tier::Disks), [Step(40), Step(50)]);
    assert_eq!(rig.steps_on_disks(), [40, 50]);
}

/// Hosts of one domain, on these machines.
fn on_machines(groups: u32, ranks: u32, machines: &[u32]) -> Rig {
    let mut rig = Rig::new(groups, ranks);
    for (view, &machine) in rig.hosts.iter_mut().zip(machines) {
        (view.domain, view.machine) = (DomainId(0), MachineId(machine));
    }
    rig
}

/// In the last layout, the other machine has only the rank of one of the writers.
#[test]
fn in_one_domain_the_copies_are_on_two_machines() {
    for (groups, ranks, machines) in
        [(4, 1, [0, 0, 1, 1]), (2, 2, [0, 0, 1, 1]), (2, 2, [0, 0, 0, 1])]
    {
        let mut rig = on_machines(groups, ranks, &machines);
        rig.run_to(35);
        assert_eq!(rig.complete, [10, 20, 30], "{machines:?}");
    }
}

#[test]
fn the_two_copies_are_in_different_sites_while_there_are_two() {
    let mut rig = Rig::new(100, 2);
    rig.zones = (0..200).map(|host| if host < 140 { "west" } else { "east" }).collect();
    rig.run_to(15);
    let shards = &rig.catalog.get(Step(10)).unwrap().shards;
    let sites = |holders: &[HostId]| [0, 1].map(|it| rig.zones[holders[it].index()]);
    assert!(shards.len() > 100 && shards.iter().map(|it| sites(&it.holders)).all(|[a, b]| a != b));
    rig.kill(140..200);
    rig.run_to(35);
    assert_eq!(rig.complete, [10, 20, 30]);
}

#[test]
fn in_a_single_site_the_second_copy_stays_in_its_pod() {
    let mut rig = Rig::new(100, 2);
    rig.zones = (0..200).map(|host| ["west/a", "west/b", "west/c"][host / 70]).collect();
    rig.run_to(15);
    let shards = &rig.catalog.get(Step(10)).unwrap().shards;
    let pods = |holders: &[HostId]| [0, 1].map(|it| rig.zones[holders[it].index()]);
    assert!(shards.len() > 100 && shards.iter().map(|it| pods(&it.holders)).all(|[a, b]| a == b));
    shards.iter().for_each(|it| rig.check_copies(it));
}

#[test]
fn the_second_copy_leaves_its_pod_once_hosts_have_come_back_in_another_site() {
    let mut rig = Rig::new(8, 2);
    rig.zones = (0..16).map(|host| ["west/a", "west/b"][host / 8]).collect();
    rig.run_to(15);
    rig.wait(1);
    rig.zones[8..].fill("east/a");
    rig.run_to(25);
    let shards = &rig.catalog.get(Step(20)).unwrap().shards;
    let sites = |holders: &[HostId]| [0, 1].map(|it| rig.zones[holders[it].index()]);
    assert!(!shards.is_empty() && shards.iter().map(|it| sites(&it.holders)).all(|[a, b]| a != b));
}

#[test]
fn checkpoints_wait_for_the_other_machine_only_until_it_is_gone() {
    for mut rig in [Rig::new(2, 2), on_machines(2, 2, &[0, 0, 1, 1])] {
        rig.run_to(15);
        rig.kill([2, 3]);
        rig.run_to(25);
        rig.wait(50);
        assert_eq!(rig.complete, [10]);
        rig.wait(15);
        assert_eq!(rig.complete, [10, 20]);
        // A new leader does not wait all over again.
        rig.fail_over();
        rig.run_to(35);
        assert_eq!(rig.durable, [10, 20, 30]);

        rig.restart([2, 3], true);
        rig.wait(5);
        rig.catalog.get(Step(30)).unwrap().shards.iter().for_each(|it| rig.check_copies(it));
    }
}

#[test]
fn no_checkpoint_waits_for_a_machine_that_was_dismissed() {
    let mut rig = Rig::new(2, 2);
    rig.kill([2, 3]);
    rig.hosts[2..].iter_mut().for_each(|view| view.dismissed = true);
    rig.run_to(15);
    assert_eq!(rig.complete, [10]);
}

#[test]
fn a_stop_waits_for_a_pinned_checkpoint_and_counts_its_upload_as_progress() {
    let mut rig = Rig::new(2, 2);
    rig.store.is_down = true;
    rig.run_to(20);
    rig.paused = true;
    rig.wait(2);
    rig.store.is_down = false;
    rig.wait(3);
    assert_eq!(rig.durable.last(), Some(&20));
    rig.ask(|manager, _, cluster| manager.begin_stop(cluster, true));
    rig.wait(1);
    assert!(rig.ask(|manager, _, cluster| manager.has_settled_store(cluster)));

    rig.catalog.set_pinned(Step(10), true);
    assert!(!rig.ask(|manager, _, cluster| manager.has_settled_store(cluster)));
    let pinned_at = rig.now;
    rig.wait(3);
    assert_eq!(rig.durable.last(), Some(&10));
    assert!(rig.ask(|manager, _, cluster| manager.has_settled_store(cluster)));
    assert!(rig.checkpoint_manager.progressed_at() > pinned_at);
}

#[test]
fn a_store_that_is_absent_at_a_stop_does_not_have_the_last_step() {
    let mut rig = Rig::new(2, 2);
    rig.run_to(10);
    rig.paused = true;
    rig.wait(3);
    rig.store.is_absent = true;
    rig.ask(|manager, _, cluster| manager.begin_stop(cluster, true));
    rig.wait(3);
    assert_eq!(rig.catalog.newest_in(Tier::Store), None);
    rig.store.is_absent = false;
    rig.wait(3);
    assert!(rig.ask(|manager, _, cluster| manager.is_saved(cluster)));
}

#[test]
fn a_look_at_the_store_that_the_hosts_do_not_live_to_make_is_not_taken_as_made() {
    let mut rig = Rig::new(2, 1);
    rig.run_to(15);
    for (dead, is_unchecked) in [(0..0, false), (0..2, true)] {
        rig.wait(5);
        rig.ask(|manager, _, cluster| manager.confirm_store(cluster));
        rig.kill(dead);
        rig.wait(5);
        assert!(!rig.checkpoint_manager.is_confirming());
        assert_eq!(rig.checkpoint_manager.is_store_unchecked(), is_unchecked);
    }
}

#[test]
fn a_stop_has_the_other_holder_send_a_shard_whose_upload_gets_no_answer() {
    let mut rig = Rig::new(4, 1);
    // As for a large shard.
    rig.spec.timeouts.shard_transfer = rig.spec.timeouts.final_save * 3;
    rig.narrow_store = Duration::from_secs(2);
    rig.run_to(15);
    let is_sending = |host: &usize| rig.shard_stores[*host].open_jobs().next().is_some();
    rig.stuck = vec![(1..4).find(is_sending).unwrap()];
    rig.stopping = true;
    rig.wait(rig.spec.timeouts.final_save.as_secs());
    assert_eq!(rig.durable, [10]);
}

#[test]
fn a_stop_uploads_its_last_step_before_an_older_one_that_is_under_way() {
    let mut rig = Rig::new(2, 1);
    rig.narrow_store = Duration::from_secs(20);
    rig.run_to(20);
    (rig.paused, rig.stopping) = (true, true);
    rig.wait(120);
    assert_eq!(rig.durable, [20]);
}

#[test]
fn a_stop_does_not_drop_the_upload_of_a_pin() {
    let mut rig = Rig::new(2, 1);
    rig.narrow_store = Duration::from_secs(20);
    rig.run_to(20);
    rig.catalog.set_pinned(Step(10), true);
    (rig.paused, rig.stopping) = (true, true);
    rig.wait(120);
    assert_eq!(rig.durable, [10, 20]);
}

#[test]
fn a_stop_uploads_nothing_but_pins_before_its_last_step() {
    let mut rig = Rig::new(2, 1);
    rig.narrow_store = Duration::from_secs(25);
    rig.run_to(25);
    rig.catalog.set_pinned(Step(20), true);
    rig.run_to(30);
    (rig.paused, rig.stopping) = (true, true);
    rig.wait(600);
    assert_eq!(rig.durable, [20, 30]);
}

#[test]
fn a_full_store_is_scrubbed_and_swept_although_an_upload_waits() {
    let mut rig = Rig::new(2, 1);
    (rig.spec.store_mbit, rig.store_quota) = (8, Some(3));
    rig.run_to(600);
    assert!(rig.durable.len() > 3, "{:?}", rig.durable);
}

#[test]
fn a_torn_upload_gives_its_room_in_a_full_store_to_the_next() {
    let mut rig = Rig::new(2, 1);
    rig.store_quota = Some(3);
    rig.run_to(28);
    let mut torn = rig.first_shard(20).shard;
    torn.id.step = Step(25);
    rig.store.shards.insert(torn);
    rig.run_to(200);
    assert!(rig.durable.len() > 3 && !rig.store.shards.contains(&torn), "{:?}", rig.durable);
}

#[test]
fn a_stop_waits_for_one_long_upload_while_its_bytes_flow() {
    let mut rig = Rig::new(2, 1);
    (rig.parameters, rig.narrow_store) = (1000, Duration::from_secs(200));
    rig.run_to(10);
    (rig.paused, rig.stopping) = (true, true);
    for bytes in 1..20 {
        rig.wait(10);
        for (host, shard_store) in (0..).map(HostId).zip(&rig.shard_stores) {
            let mut inventory = shard_store.inventory();
            inventory.uploaded_bytes = shard_store.open_jobs().map(|it| (it.0, bytes)).collect();
            rig.checkpoint_manager.on_inventory(rig.now, host, inventory);
        }
        assert_eq!(rig.checkpoint_manager.progressed_at(), rig.now);
    }
    rig.wait(20);
    assert_eq!(rig.durable, [10]);
}

#[test]
fn an_upload_stops_yielding_to_gradients_once_it_is_overdue_and_the_next_one_yields_again() {
    let mut rig = Rig::new(2, 1);
    let timeouts = &mut rig.spec.timeouts;
    (timeouts.boot_wait, timeouts.final_save) = (Duration::from_secs(20), Duration::from_secs(1));
    rig.narrow_store = Duration::from_secs(15);
    let is_late = |rig: &Rig| {
        let mut busy = rig.shard_stores.iter().filter(|it| it.open_jobs().count() > 0).peekable();
        assert!(busy.peek().is_some());
        busy.all(|it| it.is_upload_late)
    };
    rig.run_to(25);
    rig.wait(10);
    assert!(!is_late(&rig));
    rig.wait(12);
    assert!(is_late(&rig) && rig.durable.is_empty());
    rig.wait(15);
    assert!(!is_late(&rig) && rig.durable == [10]);
}
