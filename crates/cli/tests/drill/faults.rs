use std::process::Command;

use serde_json::json;

use crate::Drill;

#[test]
fn a_demo_passes() {
    let output = Command::new(env!("CARGO_BIN_EXE_spareline")).arg("demo").output().unwrap();
    let printed = [output.stderr, output.stdout].concat();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&printed));
}

#[test]
fn a_run_of_steps_ends_exactly_there_with_odd_sizes() {
    let drill = Drill::new(
        "cluster = { coordinators = 1, groups = 3, hosts_per_group = 3, hosts_per_domain = 1 }
         model = { parameters = 101 }
         step = { compute_ms = 0 }
         run = { steps = 25 }",
    )
    .passes();
    assert_eq!(drill.lines("steps.jsonl").len(), 25);
    assert!(drill.path("final.safetensors").exists() && drill.path("report.html").exists());
}

#[test]
fn a_zombies_gradients_are_sent_and_refused() {
    let drill = Drill::new(
        "run = { seconds = 9 }
         fault = [{ at_s = 0.5, when = 'exchange', do = 'pause', target = 'g1', for_s = 6 }]
         expect = { restores = 0 }",
    )
    .passes();
    assert_eq!(drill.strikes()[0]["slots"], json!(["g1r0", "g1r1"]));
    assert!(!drill.events("rejected").is_empty());
}

#[test]
fn with_a_constant_batch_faults_change_no_bit_of_the_weights() {
    let struck = Drill::new(
        "cluster = { global_batch = 'constant' }
         run = { seconds = 6 }
         fault = [
             { at_s = 0.5, do = 'kill', target = 'g0r1', when = 'exchange', for_s = 1 },
             { at_s = 2, do = 'pause', target = 'g3', for_s = 2 },
         ]",
    )
    .passes();
    assert!(struck.events("committed").iter().any(|it| it["groups"] != json!([0, 1, 2, 3])));
    let steps = struck.lines("steps.jsonl").len();
    let twin = format!("cluster.min_groups = 4\nstep.compute_ms = 0\nrun.steps = {steps}");
    let weights = |it: &Drill| {
        let file = std::fs::read(it.path("final.safetensors")).unwrap();
        file[8 + u64::from_le_bytes(file[..8].try_into().unwrap()) as usize..].to_vec()
    };
    assert!(weights(&struck) == weights(&Drill::new(&twin).passes()));
}

#[test]
fn hosts_die_hang_and_are_cut_off() {
    Drill::new(
        "run = { seconds = 12 }
         fault = [
             { at_s = 0.5, do = 'kill', target = 'g0r1', when = 'commit', for_s = 1 },
             { at_s = 2, do = 'kill', target = 'd2', for_s = 1, disk = 'old', disk_age_s = 1 },
             { at_s = 4, do = 'hang', target = 'g3r0', for_s = 2 },
             { at_s = 6, do = 'isolate', target = 'any-host', for_s = 2 },
             { at_s = 8, do = 'isolate', target = 'g1r0', from = ['g0r0', 'leader'], for_s = 2 },
             { at_s = 10, do = 'isolate', target = 'g2r1', one_way = true, for_s = 1.5 },
         ]
         expect = { restores = 0 }",
    )
    .passes();
}

#[test]
fn quiet_faults_change_no_answer() {
    Drill::new(
        "run = { seconds = 10 }
         fault = [
             { at_s = 0.5, do = 'flip', target = 'g0r0' },
             { at_s = 2, do = 'nan', target = 'g1r1', for_s = 1 },
             { at_s = 3, do = 'disk-full', target = 'g2r0', for_s = 2 },
             { at_s = 4, do = 'slow', target = 'g3r1', factor = 10, for_s = 2 },
             { at_s = 5, do = 'store-down', for_s = 2 },
             { at_s = 7, do = 'drain', target = 'g2r1', for_s = 1 },
         ]
         expect = { restores = 0 }",
    )
    .passes();
}

#[test]
fn coordinators_come_back_with_any_disk() {
    Drill::new(
        "run = { seconds = 14 }
         fault = [
             { at_s = 0.5, do = 'kill', target = 'leader', when = 'commit', for_s = 0.5 },
             { at_s = 3, do = 'kill', target = 'follower', for_s = 0.5, disk = 'empty' },
             { at_s = 5, do = 'kill', target = 'leader', for_s = 0.5, disk = 'old', disk_age_s = 1 },
             { at_s = 7, do = 'pause', target = 'leader', for_s = 1.5 },
             { at_s = 9, do = 'isolate', target = 'any-coordinator', for_s = 1 },
             { at_s = 10, do = 'disk-full', target = 'c0', for_s = 1 },
             { at_s = 12, do = 'kill', target = 'all-coordinators', for_s = 0.5 },
         ]
         expect = { restores = 0 }",
    )
    .passes();
}

#[test]
fn a_lone_group_that_outruns_its_link_lets_the_other_back_in() {
    Drill::new(
        "cluster = { groups = 2, min_groups = 1, link_mbit = 4 }
         step = { compute_ms = 5 }
         run = { seconds = 12 }
         fault = [{ at_s = 0.5, do = 'kill', target = 'g1r0' }]
         expect = { restores = 0, groups_at_end = 2 }",
    )
    .passes();
}

#[test]
fn a_group_that_returns_over_a_slow_link_gets_the_time_to_fetch_the_last_sum() {
    Drill::new(
        "cluster = { groups = 2, min_groups = 1, spares_per_domain = 0, link_mbit = 4 }
         model = { parameters = 250_000 }
         step = { compute_ms = 1300 }
         run = { steps = 12 }
         fault = [{ at_s = 0.1, do = 'kill', target = 'g1r0', for_s = 0.1 }]
         expect = { restores = 0, groups_at_end = 2 }",
    )
    .passes();
}

#[test]
fn a_resync_outlives_its_recovery_source_and_its_joiner() {
    let drill = Drill::new(
        "cluster = { spares_per_domain = 2, resync_mbit = 40 }
         model = { parameters = 600_000 }
         run = { seconds = 10 }
         fault = [
             { at_s = 0.5, do = 'kill', target = 'g0r0' },
             { at_s = 0.5, do = 'kill', target = 'resync-source', when = 'resync', for_s = 1 },
             { at_s = 4, do = 'kill', target = 'g3r1' },
             { at_s = 4, do = 'kill', target = 'joiner', when = 'resync' },
         ]
         expect = { restores = 0 }",
    )
    .passes();
    let strikes = drill.strikes();
    let source = strikes.iter().find(|strike| strike["target"] == "resync-source").unwrap();
    assert_ne!(source["slots"], json!(["g0r0"]), "the recovery source is struck, not the joiner");
}

#[test]
fn a_blackout_in_mid_save_is_restored_through_more_faults() {
    // A run of seconds could end with the commit that was in flight, before any restore.
    let drill = Drill::new(
        "run = { steps = 120 }
         fault = [
             { at_s = 1.5, do = 'corrupt', target = 'any-host' },
             { at_s = 1.5, do = 'kill', target = 'everything', when = 'checkpoint', for_s = 0.5 },
             { at_s = 1.5, do = 'kill', target = 'any-host', when = 'restore', for_s = 0.5 },
         ]",
    )
    .passes();
    assert!(!drill.events("restore").is_empty());
}

#[test]
fn a_replay_from_stored_sums_computes_nothing_although_a_disk_is_empty() {
    let drill = Drill::new(
        "cluster = { spares_per_domain = 0, min_groups = 4 }
         model = { parameters = 1_200_011 }
         checkpoint = { every_steps = 0, stored_sums = 'sync' }
         run = { steps = 30 }
         fault = [
             { at_s = 0.5, do = 'kill', target = 'g1', for_s = 0.5, disk = 'empty' },
             { at_s = 0.5, do = 'kill', target = ['g0', 'g2', 'g3'], for_s = 0.5 },
         ]
         expect = { restores = 1 }",
    )
    .passes();
    let applied = drill.events("applied");
    let first_step = applied.iter().filter(|event| event["step"] == 1);
    // All eight hosts take part in every round, so only a loaded sum gives such an event.
    assert_eq!(first_step.filter(|event| event["contributed"] == false).count(), 8);
}

#[test]
fn a_lost_lane_and_then_every_disk_are_made_good() {
    let drill = Drill::new(
        "run = { seconds = 10 }
         fault = [
             { at_s = 1.5, do = 'kill', target = 'r1', for_s = 0.5, disk = 'empty' },
             { at_s = 7, do = 'kill', target = 'all-hosts', for_s = 0.5, disk = 'empty' },
         ]",
    )
    .passes();
    assert!(!drill.events("restore").is_empty());
}

#[test]
fn storms_rage_over_tls_and_relays() {
    let drill = Drill::new(
        "cluster = { groups = 5, tls = true, relays = true }
         run = { seconds = 10 }
         storm = [
             { to_s = 8, mean_gap_s = 1, do = 'kill', target = 'any-host', for_s = 0.5, skew = 1.2 },
             { to_s = 8, mean_gap_s = 2, do = 'pause', target = 'any-spare', for_s = 1 },
             { to_s = 8, mean_gap_s = 4, do = 'kill', target = 'any-domain', for_s = 1 },
         ]",
    )
    .passes();
    assert!(!drill.strikes().is_empty());
}

#[test]
fn a_fault_whose_moment_never_comes_fails_the_drill() {
    let drill = Drill::new(
        "run = { seconds = 1 }
         fault = [{ at_s = 0, do = 'kill', target = 'g0r0', when = 'restore' }]",
    )
    .exits_with(1);
    assert_eq!(
        drill.json("report.json")["failures"],
        json!(["`kill g0r0` at 0 s never struck: no restore came while its target was there"])
    );
}

#[test]
fn a_run_that_ends_paused_still_leaves_its_outcome() {
    let drill = Drill::new(
        "run = { seconds = 2 }
         fault = [
             { at_s = 0.5, do = 'pause', target = 'g3' },
             { at_s = 1, do = 'kill', target = ['c0', 'c1'] },
         ]",
    )
    .passes();
    assert!(drill.path("final.safetensors").exists());
}

#[test]
fn a_run_that_ends_without_any_coordinator_gets_them_back_for_its_outcome() {
    let drill = Drill::new(
        "run = { seconds = 1 }
         fault = [{ at_s = 0.5, do = 'kill', target = ['c0', 'c1', 'c2'] }]",
    )
    .passes();
    assert!(drill.needed_faults_undone());
}

#[test]
fn a_run_that_halts_on_nans_everywhere_says_so_and_keeps_its_promises() {
    let drill = Drill::new(
        "run = { seconds = 2 }
         checks = { skip_budget = 0.001 }
         timeouts = { step_retry_s = 0.5 }
         fault = [{ at_s = 0.5, do = 'nan', target = 'all-hosts' }]
         expect = { skipped = 0 }",
    )
    .passes();
    assert!(drill.has_halted());
    assert!(drill.json("report.json")["notes"].to_string().contains("and so do others"));
}

#[test]
fn bad_batches_are_skipped_also_in_a_replay_and_a_wrong_gradient_never_commits() {
    Drill::new(
        "run = { seconds = 8 }
         checkpoint = { every_steps = 0 }
         fault = [
             { at_s = 0.3, do = 'bad-batch', target = ['g1', 'g2'] },
             { at_s = 1, do = 'miscompute', target = 'g3r0', factor = 1000, for_s = 1 },
             { at_s = 2.5, do = 'kill', target = 'r1', for_s = 0.5 },
         ]
         expect = { skipped = 2, restores = 1 }",
    )
    .passes();
}

#[test]
fn a_limit_on_the_gradient_norm_skips_a_step_whose_outlier_every_machine_confirms() {
    // In mid-pass the fault could reach only one rank of a group, which would rightly be evicted.
    let drill = Drill::new(
        "run = { seconds = 2 }
         checks = { grad_norm_spike_factor = 3, skip_budget = 0.002 }
         fault = [{ at_s = 0.5, when = 'commit', do = 'miscompute', target = 'all-hosts', factor = 100 }]
         expect = { skipped = 8 }",
    )
    .passes();
    assert!(drill.json("report.json")["notes"].to_string().contains("gradient norm"));
}

#[test]
fn wrong_gradients_that_begin_at_a_commit_reach_every_pass_of_the_next_step() {
    // These passes are shorter than the time that the drill takes to strike.
    let drill = Drill::new(
        "step = { compute_ms = 0 }
         model = { parameters = 16 }
         run = { seconds = 2 }
         checks = { grad_norm_spike_factor = 30, skip_budget = 0.002 }
         fault = [{ at_s = 0.5, when = 'commit', do = 'miscompute', target = 'all-hosts', factor = 10000 }]
         expect = { skipped = 8 }",
    )
    .passes();
    assert!(!drill.has_logged("its gradient was wrong"));
}

#[test]
fn nans_that_come_group_by_group_until_no_quorum_is_left_convict_no_batch() {
    Drill::new(
        "step = { jitter = 2 }
         run = { seconds = 2 }
         fault = [{ at_s = 0.5, do = 'nan', target = ['d0', 'd1', 'd2'], for_s = 3 }]
         expect = { skipped = 0, restores = 0 }",
    )
    .passes();
}

#[test]
fn a_host_that_hangs_in_its_update_is_replaced() {
    // After its exchange, a host's next task is the update.
    Drill::new(
        "run = { seconds = 10 }
         fault = [{ at_s = 0.5, do = 'hang', target = 'g1r0', when = 'exchange' }]
         expect = { groups_at_end = 4, restores = 0 }",
    )
    .passes();
}

#[test]
fn a_spare_that_hangs_before_it_has_a_model_is_replaced() {
    Drill::new(
        "run = { seconds = 16 }
         fault = [{ at_s = 0.5, do = 'hang', target = 'd0' }]
         expect = { groups_at_end = 4, restores = 0 }",
    )
    .passes();
}

#[test]
fn nans_on_two_hosts_of_a_group_in_turn_are_not_taken_for_a_bad_batch() {
    let drill = Drill::new(
        "cluster = { groups = 2, spares_per_domain = 0 }
         run = { seconds = 4 }
         fault = [
             { at_s = 0.5, do = 'nan', target = 'g0r1', for_s = 1 },
             { at_s = 1.5, do = 'nan', target = 'g0r0', for_s = 1 },
         ]",
    )
    .passes();
    assert_eq!(drill.json("report.json")["skipped"], 0);
    assert!(!drill.has_halted());
}

#[test]
fn a_spare_that_is_known_for_nans_does_not_convict_a_batch() {
    let drill = Drill::new(
        "cluster = { groups = 2, hosts_per_group = 1, hosts_per_domain = 1, borrow_spares = false }
         run = { seconds = 6 }
         fault = [
             { at_s = 0.5, do = 'nan', target = 'g0r0', for_s = 4 },
             { at_s = 2.5, do = 'nan', target = 'g0r0', for_s = 2 },
         ]",
    )
    .passes();
    assert_eq!(drill.json("report.json")["skipped"], 0);
    assert!(!drill.has_halted());
}

#[test]
fn ranks_without_a_parameter_are_resynced_and_restored() {
    Drill::new(
        "cluster = { groups = 2, min_groups = 1, hosts_per_group = 4, link_mbit = 12.5 }
         model = { parameters = 2 }
         run = { seconds = 5 }
         fault = [
             { at_s = 0.5, do = 'kill', target = 'g0r0', for_s = 0.5 },
             { at_s = 2, do = 'kill', target = 'all-hosts', for_s = 0.5 },
         ]
         expect = { restores = 1 }",
    )
    .passes();
}

#[test]
fn a_blackout_that_half_of_the_groups_do_not_survive_ends_unattended() {
    // A run of seconds could end with the commit that was in flight, which has all four groups.
    let drill = Drill::new(
        "cluster = { spares_per_domain = 0 }
         run = { steps = 50 }
         fault = [
             { at_s = 1.5, do = 'kill', target = ['d0', 'd1'] },
             { at_s = 1.5, do = 'kill', target = 'everything', for_s = 0.5 },
         ]
         expect = { restores = 1, groups_at_end = 2 }",
    )
    .passes();
    assert!(!drill.needed_faults_undone());
}

#[test]
fn two_of_five_coordinators_restart_while_another_and_a_group_are_dead() {
    let drill = Drill::new(
        "cluster = { coordinators = 5, groups = 2, min_groups = 1, spares_per_domain = 0 }
         run = { seconds = 4 }
         fault = [
             { at_s = 0.5, do = 'kill', target = ['g0', 'c0'] },
             { at_s = 3, do = 'kill', target = ['c1', 'c2'], for_s = 0.5 },
         ]
         expect = { restores = 0, groups_at_end = 1 }",
    )
    .passes();
    assert!(!drill.needed_faults_undone());
}

#[test]
fn nans_everywhere_in_a_replay_are_the_machines_fault() {
    let drill = Drill::new(
        "checkpoint = { every_steps = 0, stored_sums = 'off' }
         run = { seconds = 4 }
         fault = [
             { at_s = 0.5, do = 'kill', target = 'all-hosts', for_s = 0.5 },
             { at_s = 0.5, do = 'nan', target = 'all-hosts', when = 'restore', for_s = 1 },
         ]",
    )
    .passes();
    assert_eq!(drill.json("report.json")["skipped"], 0);
    assert!(!drill.has_halted());
}

#[test]
fn a_pause_that_a_kill_has_ended_is_no_loss_of_the_majority() {
    Drill::new(
        "run = { seconds = 6 }
         fault = [
             { at_s = 0.5, do = 'pause', target = 'all-coordinators' },
             { at_s = 1, do = 'kill', target = 'all-coordinators', for_s = 0.5 },
         ]",
    )
    .passes();
}

#[test]
fn a_run_whose_every_disk_is_emptied_stays_paused_and_names_the_remedy() {
    let drill = Drill::new(
        "run = { seconds = 3 }
         fault = [{ at_s = 2, do = 'kill', target = 'everything', for_s = 0.1, disk = 'empty' }]",
    )
    .passes();
    let notes = drill.json("report.json")["notes"].to_string();
    assert!(notes.contains("no final log can be read") && notes.contains("has a log"), "{notes}");
    assert_eq!(std::fs::read_to_string(drill.path("steps.jsonl")).unwrap(), "");
    let struck_t = drill.strikes()[0]["t"].as_f64().unwrap();
    let is_later = |event: &serde_json::Value| event["t"].as_f64().unwrap() > struck_t + 1.0;
    assert!(!drill.events("committed").iter().any(is_later), "a new run has begun");
}
