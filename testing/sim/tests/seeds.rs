//! Random clusters under random faults.

use spareline_sim::{
    Detail, SEEDS_WITH_EPOCHS, SEEDS_WITH_NATIVE_GROUPS, SEEDS_WITH_PREEMPTION, campaign, simulate,
};

#[test]
fn the_promises_hold() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let result = campaign(0..1000, threads);
    let failures: Vec<_> = result.failures.iter().map(ToString::to_string).collect();
    assert!(
        failures.is_empty(),
        "{}\n\nhint: cargo run --release -p spareline-sim -- --trace --seed N",
        failures.join("\n")
    );
    // Checks that never had anything to check would pass too.
    let counts = result.counts;
    let seen = [
        counts.fences,
        counts.resyncs,
        counts.transfers,
        counts.restores,
        counts.loaded_steps,
        counts.replayed_steps - counts.loaded_steps,
    ];
    let changes = [counts.rewinds, counts.abandoned_skips, counts.resizes, counts.settings_changes];
    assert!(changes.iter().all(|&count| count > 0), "{counts:?}");
    let promises = [counts.pins, counts.drains, counts.rollbacks, counts.ordered_rollbacks];
    assert!(counts.halts > 0 && counts.rollbacks > counts.ordered_rollbacks + 20, "{counts:?}");
    assert!(promises.iter().all(|&count| count > 20), "{counts:?}");
    assert!(counts.runs_over_budget > 50 && counts.losses_over_budget > 10, "{counts:?}");
    assert!(seen.iter().all(|&count| count > 100) && counts.checkpoints > 100, "{counts:?}");
}

#[test]
fn runs_that_count_epochs_miss_no_batch() {
    let result = campaign(SEEDS_WITH_EPOCHS.take(100), 4);
    assert_eq!(result.failures, []);
    assert!(result.counts.fences > 100 && result.counts.replayed_steps > 100);
}

#[test]
fn the_promises_hold_with_native_process_groups() {
    // These once ended with a hung host in its slot, or with a stop that waited in vain.
    let known = [733, 1434, 1472, 920_070, 920_279];
    let seeds = (0..150).chain(known).map(|it| SEEDS_WITH_NATIVE_GROUPS.start + it);
    assert_eq!(campaign(seeds, 4).failures, []);
}

#[test]
fn a_preemption_under_faults_leaves_the_last_step_in_the_store() {
    let result = campaign(SEEDS_WITH_PREEMPTION.take(100), 4);
    assert_eq!(result.failures, []);
    assert!(result.counts.preemptions > 50);
}

/// A host is late with a long batch, which a resize then deals to another group.
#[test]
fn a_usual_batch_after_a_resize_shows_nothing_about_a_late_host() {
    assert_eq!(campaign(81_002_105..81_002_106, 1).failures, []);
}

/// A lone native group loses two ranks in a pass, and a third has had SIGTERM.
#[test]
fn a_rank_that_leaves_while_it_waits_for_a_lost_mate_is_not_killed_as_hung() {
    assert_eq!(campaign(6_800_000_900_201..6_800_000_900_202, 1).failures, []);
}

#[test]
fn a_lone_group_trains_on_once_a_sigterm_has_had_no_kill() {
    assert_eq!(campaign(91_001_412..91_001_413, 1).failures, []);
}

/// All hosts name one domain, so one of each lane sends the sum's second copy to another rank.
#[test]
fn a_host_that_waits_for_the_keeper_of_its_copy_is_not_swapped_as_slow() {
    assert_eq!(campaign(95_002_043..95_002_044, 1).failures, []);
}

/// At the end of an epoch each of two groups has two batches, and the first of each is bad.
#[test]
fn a_group_with_a_bad_and_a_sound_batch_shows_with_the_sound_one_that_it_can_compute() {
    assert_eq!(campaign(7_000_000_903_007..7_000_000_903_008, 1).failures, []);
}

/// The quorum needs its group, and it waits for a save before it takes its disk away.
#[test]
fn a_spare_replaces_a_signalled_rank_of_a_broken_native_group_before_the_notice_is_over() {
    assert_eq!(campaign(6_800_000_904_011..6_800_000_904_012, 1).failures, []);
}

/// The only host that stays has a trainer that keeps failing, or a mount that hangs.
#[test]
fn a_signalled_host_stays_while_only_one_other_could_save() {
    for seed in [6_900_000_904_107, 6_900_000_731_181, 6_900_002_000_815] {
        assert_eq!(campaign(seed..seed + 1, 1).failures, []);
    }
}

/// The host's backup is restored between the leader's decision and its commit.
#[test]
fn a_rollback_is_judged_by_the_disks_that_hosts_had_at_its_decision() {
    assert_eq!(campaign(6_800_000_905_064..6_800_000_905_065, 1).failures, []);
}

/// The host that is asked for the copy has a disk that hangs, and another has had no signal yet.
#[test]
fn the_store_stands_in_for_a_copy_that_hangs_past_its_share_of_the_notice() {
    assert_eq!(campaign(6_900_002_001_446..6_900_002_001_447, 1).failures, []);
}

/// The main group's rank 0 dies in its hook, and its rank 1 becomes rank 0 of a deputy.
#[test]
fn a_host_that_changes_its_rank_does_not_vouch_for_that_ranks_hook() {
    assert_eq!(campaign(7_900_000_492..7_900_000_493, 1).failures, []);
}

/// The link cannot carry the only group's state and its sums within half of the notice.
#[test]
fn a_drain_that_outlasts_half_of_the_notice_costs_no_round_until_then() {
    assert_eq!(campaign(6_900_003_300_397..6_900_003_300_398, 1).failures, []);
}

/// A stop saves a listed step again while all disks are full, and they then get room.
#[test]
fn a_checkpoint_is_repaired_from_shards_that_are_only_in_memory() {
    assert_eq!(campaign(7_900_003_532..7_900_003_533, 1).failures, []);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert!(simulate(seed, Detail::Events) == simulate(seed, Detail::Events), "seed {seed}");
        assert_eq!(simulate(seed, Detail::Nothing).0, simulate(seed, Detail::Messages).0);
    }
}

#[test]
fn threads_change_nothing() {
    assert_eq!(campaign(10..110, 1).counts, campaign(10..110, 3).counts);
}

/// An owner is moved before it hears of its commit, and a late rank waits for its mate in the update.
/// A stop's save becomes late while its copy is still arriving. A dead NIC leaves a group alone with
/// an outlier. A faulty spare fails its trial in a balanced step of long passes.
#[test]
fn races_that_only_seeds_have_shown() {
    for seed in [14475, 204668, 15408, 111369, 2023840, 7103325, 9101947] {
        assert!(campaign(seed..seed + 1, 1).failures.is_empty(), "seed {seed}");
    }
}

/// The save that a step waits for replaces the older checkpoint on the disks, with no change between.
#[test]
fn full_disks_give_up_a_stored_checkpoint_as_soon_as_a_newer_one_is_complete() {
    assert_eq!(campaign(6_900_000_800_198..6_900_000_800_199, 1).failures, []);
}

/// Signals come over a minute, and the first kills make the signalled hosts change their relays.
#[test]
fn a_host_that_dials_again_does_not_put_off_its_kill() {
    assert_eq!(campaign(6_900_000_800_891..6_900_000_800_892, 1).failures, []);
}

/// In the first, one disk keeps another lane's copies too. In the second, every sync takes 26 s.
#[test]
fn slow_disks_have_no_exchange_redone() {
    assert_eq!(campaign([6227, 82_010_952].into_iter(), 2).failures, []);
}

/// The step in which another group takes the evaluation over is shorter than a heartbeat.
#[test]
fn a_host_that_hangs_in_an_evaluation_is_replaced_however_short_the_steps_are() {
    assert_eq!(campaign(95_003_164..95_003_165, 1).failures, []);
}

/// The other group's host hangs for good, and no spare can take its slot.
#[test]
fn a_lone_groups_outlier_does_not_wait_for_a_host_that_ignores_its_abort() {
    assert_eq!(campaign([7_700_414, 7_701_634].into_iter(), 2).failures, []);
}
