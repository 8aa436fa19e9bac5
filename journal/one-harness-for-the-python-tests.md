# One harness for the Python tests

**The problem.** Ten Python classes started clusters, eight of them for the cases of old bugs, each with its own ports, waits and clean-up.
The cases there were filed by the review that had found them, and named for the bug. Nobody who changed `stop` could find the cases about it, which were in five folders.

## Options

| Option | Why, or why not |
|---|---|
| Grow the harness of the promise check | A judge must not share code with the tests of the product. It also records every call, which these tests do not need. |
| Grow the tests' own module, now `python/tests/cluster/` | **Chosen.** About 35 files import it, and it became a package under the same name. |
| Map cases to faster tests that exist | That needs a comparison of each pair, and the faster test mostly has other limits or simulated time. Porting was quicker, so no case was mapped. |
| One namespace for a whole pytest | Some tests mount over `/var/tmp`, set the host's name or shape `lo`. So each test starts a pytest of its own in new namespaces, whose end also kills whatever it has left. |

The inner pytest leaves out `python/tests/conftest.py`, so a test with simulated hosts imports no PyTorch.
`Cluster` and `SecuredCluster` were moved and not rewritten, so that the existing tests start exactly what they did. They could be put on `Lab` and `Nodes` later.

## What changed in the cases

Faults, workloads and limits are the same. A set-up that fails and a bug that shows are now both a failed assertion. Only the open bug tells them apart, with an exception of its own.

- **A changed contract.** In `promises/run-stop-is-lost`, whoever was main in step 30 killed itself. What follows a step is now repeated by the next main group, so two hosts died and the run lost its quorum. The case was about one kill, and now kills once.
- `storage/strides` and `storage/numpy-scalars` saw their bug as a halt. A restore may now roll back instead, so they also forbid a rollback.
- **A changed contract.** `known/last-step-changes` allowed a halt, and forbade that `on_step` sees two weights for step 10. The run now rolls back, and `commit.step` is 10 again in the log's step 12. The test demands a success, one digest for each step of the log, a logged rollback to step 9, and one weight for each of the script's other steps.
- Many cases passed if the command was refused. Where the product is meant to work, such as a hold of a stopped run or a start from the store, the test now demands that.
- A control that was a run of its own is often a parameter now. Those of `scripts` ran only after a failure, and decided no pass, so they are gone.
- The tests wait up to 180 s for a situation that they are about, where the cases had 120 to 240 s. The limits that decide a verdict are unchanged.

## Results

195 cases became 208 tests. On a debug build, on four shared cores at a load of 50 to 200 on 32, they took about 30 minutes. The two cases with changed contracts failed until they were replaced, the open bug showed, and all others passed at their first run.
That was before the day's later fixes and splits. No test was run against a commit that has its bug, and only their author has compared them with the cases.

**The last 29 moved later.** The 15 of `titan` are in `test_titan.py`, in their old order, with the two blackouts as one test. The 13 of `gpu` and `gradients/unbatched-sends` are in `test_gpus.py`.
Two habits, `plain` and `workers`, turned out to run on the fake GPU too. The eight that need a real GPU share their code with those that ran, but have not run since the move.

## From each case to its test

The files are in `python/tests/slow`.

### control

| Case | File | Test |
|---|---|---|
| `late-host-undoes-a-stop` | `test_stops.py` | `test_a_host_that_first_reaches_the_coordinators_after_a_stop_does_not_undo_it` |
| `hold-on-a-stopped-run` | `test_holds_and_halts.py` | `test_a_hold_that_a_stopped_run_confirms_is_kept` |
| `hold-and-a-requeue` | `test_holds_and_halts.py` | `test_a_hold_outlasts_a_requeue` |
| `late-copy-of-a-command` | `test_late_commands.py` | `test_the_late_first_try_of_a_resume_does_not_end_a_later_hold` |
| `tiny-gradient-from-step-1` | `test_faulty_gradients.py` | `test_a_gradient_that_is_tiny_from_the_first_step_never_commits` |
| `tiny-gradient-evicts-the-healthy` | `test_faulty_gradients.py` | `test_a_tiny_gradient_in_one_of_two_groups_gets_no_sound_host_blamed` |
| `one-machine-trips-the-spike-limit` | `test_faulty_gradients.py` | `test_one_machine_beyond_the_spike_limit_gets_no_batch_skipped` |
| `caught-host-passes-by-disagreeing` | `test_faulty_gradients.py` | `test_a_caught_host_stays_out_when_only_one_other_group_trains` |
| `save-believes-a-stale-coordinator` | `test_late_commands.py` | `test_a_save_does_not_believe_a_coordinator_that_has_long_been_cut_off` |
| `last-step-outlives-a-blackout` | `test_stops.py` | `test_a_jobs_last_step_does_not_outlive_a_blackout` |
| `one-node-job-moves-to-another-node` | `test_stops.py` | `test_a_job_of_one_node_saves_after_it_has_moved_to_another` |
| `hang-at-the-last-step` | `test_stops.py` | `test_a_hang_in_the_scripts_last_update_does_not_prevent_the_save` |
| `hang-at-a-stop` | `test_stops.py` | `test_a_hang_in_the_update_before_a_stop_does_not_prevent_the_save` |
| `drain-at-the-quorum` | `test_membership.py` | `test_a_drain_that_waits_for_the_quorum_outlasts_restarts_of_another_host` |
| `moved-leader-and-a-restarted-host` | `test_membership.py` | `test_a_host_with_the_old_addresses_finds_a_leader_that_has_moved` |
| `relays-use-up-the-connection-limit` | `test_membership.py` | `test_relays_do_not_use_up_a_coordinators_open_files` |
| `halt-ends-by-itself` | `test_holds_and_halts.py` | `test_a_halt_outlasts_two_crashes_of_coordinators` |
| `rerun-after-two-interrupts` | `test_stops.py` | `test_the_same_command_trains_on_after_a_second_ctrl_c` |

### promises

| Case | File | Test |
|---|---|---|
| `finished-run-trains-on` | `test_stops.py` | `test_a_run_that_its_script_has_finished_stays_so_after_a_blackout` |
| `halted-run-resumes-by-itself` | `test_holds_and_halts.py` | `test_a_halt_outlasts_a_rolling_restart_of_the_coordinators` |
| `restart-ends-a-hold` | `test_holds_and_halts.py` | `test_a_hold_outlasts_restarts_of_hosts_that_ask_for_no_slot` |
| `starting-host-undoes-a-stop` | `test_stops.py` | `test_a_script_that_was_building_its_model_does_not_undo_a_stop` |
| `on-step-sees-mixed-weights` | `test_membership.py` | `test_on_step_of_a_joining_host_sees_no_mixed_weights` |
| `on-step-guard-keeps-a-group-out` | `test_membership.py` | `test_an_assertion_in_on_step_that_the_weights_meet_keeps_no_group_out` |
| `repeated-unpin-deletes-a-pinned-checkpoint` | `test_late_commands.py` | `test_an_unpin_that_loses_its_reply_does_not_undo_a_later_pin` |
| `repeated-resume-ends-a-later-hold` | `test_late_commands.py` | `test_a_resume_that_loses_its_reply_does_not_end_a_later_hold` |
| `late-unpin-deletes-a-pinned-checkpoint` | `test_late_commands.py` | `test_the_request_of_a_killed_unpin_does_not_undo_a_later_pin` |
| `late-stop-ends-a-resumed-run` | `test_late_commands.py` | `test_the_request_of_a_killed_stop_does_not_undo_a_later_resume` |
| `list-denies-a-pin` | `test_reading_checkpoints.py` | `test_list_denies_no_pin_while_the_coordinators_are_down` |
| `run-stop-is-lost` | `test_stops.py` | `test_run_stop_holds_although_its_caller_is_killed` |
| `run-stop-in-on-step-is-lost` | `test_stops.py` | `test_run_stop_in_on_step_holds_although_an_operator_stops_in_that_step` |
| `a-majority-does-not-resume` | `test_membership.py` | `test_a_majority_resumes_when_a_coordinator_returns_on_its_own_disk` |
| `gradient-link-fails` | `test_membership.py` | `test_a_host_that_loses_only_the_gradients_network_is_left_behind` |
| `hang-in-an-evaluation` | `test_membership.py` | `test_a_group_that_hangs_in_an_evaluation_is_left_behind` |
| `nan-host-with-long-steps` | `test_faulty_gradients.py` | `test_one_hosts_nan_does_not_cost_a_second_long_pass` |

### security

| Case | File | Test |
|---|---|---|
| `stranger-pickle` | `test_strangers.py` | `test_a_replacement_host_runs_no_strangers_pickle[endless.py]` |
| `stranger-pickle-lightning` | `test_strangers.py` | `test_a_replacement_host_runs_no_strangers_pickle[endless_lightning.py]` |
| `stranger-handshake` | `test_strangers.py` | `test_handshakes_with_many_intermediates_stall_nothing` |
| `stranger-flood` | `test_strangers.py` | `test_a_flood_of_hellos_causes_no_election_and_no_eviction` |
| `slurm-planted-code` | `test_exposure.py` | `test_a_slurm_job_runs_no_module_that_another_user_has_left_in_its_local_folder` |
| `slurm-readable-weights` | `test_exposure.py` | `test_no_other_user_can_read_a_slurm_jobs_shards` |
| `stranger-at-coordinator` | `test_strangers.py` | `test_a_web_server_at_a_dead_coordinators_address_keeps_no_host_out` |
| `launcher-stderr` | `test_launchers.py` | `test_a_launcher_whose_stderr_is_closed_keeps_its_sound_hosts` |
| `loopback-launch` | `test_exposure.py` | `test_a_launchers_hosts_listen_only_on_loopback_without_credentials` |
| `loopback-run` | `test_exposure.py` | `test_a_scripts_own_process_group_listens_only_on_loopback` |
| `run-ignores-credentials` | `test_exposure.py` | `test_run_does_not_ignore_credentials` |
| `tiny-sample-share` | `test_launchers.py` | `test_a_tiny_sample_share_is_refused_or_ends_no_coordinator` |
| `page-host-header` | `test_strangers.py` | `test_the_page_does_not_answer_for_another_sites_name` |
| `page-open-connection` | `test_strangers.py` | `test_idle_strangers_do_not_close_an_operators_connection_to_the_page` |
| `export-mode` | `test_reading_checkpoints.py` | `test_an_export_from_the_hosts_follows_the_umask` |
| `password-in-status` | `test_exposure.py` | `test_an_endpoints_password_is_in_no_status_and_no_log` |

### storage

| Case | File | Test |
|---|---|---|
| `copied-folder` | `test_run_folders.py` | `test_training_in_a_copy_of_a_folder_leaves_the_original_alone` |
| `copied-cluster` | `test_run_folders.py` | `test_a_copy_of_a_cluster_with_its_own_store_leaves_the_originals_alone` |
| `moved-folder` | `test_run_folders.py` | `test_a_run_whose_folder_was_renamed_does_not_train_without_its_store` |
| `one-machine` | `test_keeping_checkpoints.py` | `test_pinned_checkpoints_outlast_one_machines_disk` |
| `emptied-store` | `test_keeping_checkpoints.py` | `test_no_save_is_confirmed_while_an_emptied_store_stays_empty` |
| `other-run` | `test_run_folders.py` | `test_a_runs_file_gives_no_command_to_another_run_at_its_addresses` |
| `large-values` | `test_keeping_checkpoints.py` | `test_a_confirmed_checkpoint_with_51_mb_of_bytes_in_its_state_can_be_read` |
| `renamed-tensors` | `test_origins.py` | `test_a_model_with_other_names_does_not_train_from_random_weights` |
| `ranks-state` | `test_origins.py` | `test_each_rank_gets_its_own_state` |
| `ignored-origin` | `test_origins.py` | `test_the_origin_is_not_ignored_in_a_folder_that_a_failed_attempt_has_made` |
| `remembered-origin` | `test_origins.py` | `test_a_coordinator_does_not_keep_the_step_of_its_first_start` |
| `forgotten-origin` | `test_origins.py` | `test_one_coordinator_without_the_origin_does_not_begin_from_random_weights` |
| `verify-unread` | `test_reading_checkpoints.py` | `test_verify_fails_for_a_checkpoint_whose_only_store_is_gone` |
| `verify-replaced` | `test_reading_checkpoints.py` | `test_verify_fails_for_a_damaged_checkpoint_that_leaves_the_disks_meanwhile` |
| `export-older` | `test_reading_checkpoints.py` | `test_export_gives_no_older_checkpoint_for_one_whose_manifest_is_damaged` |
| `record-bit` | `test_reading_checkpoints.py` | `test_export_gives_no_abandoned_weights_for_a_flipped_bit_in_the_runs_record` |
| `record-wedge` | `test_faulty_stores.py` | `test_a_flipped_bit_in_the_runs_record_does_not_stop_a_sound_run` |
| `private-prefix` | `test_reading_checkpoints.py` | `test_export_does_not_leave_out_a_submodule_that_is_called_optimizer` |
| `optimizer-numbers` | `test_reading_checkpoints.py` | `test_export_has_an_optimizers_entries_that_are_no_tensors` |
| `late-manifest` | `test_keeping_checkpoints.py` | `test_a_late_manifest_does_not_list_a_deleted_checkpoint_again` |
| `export-mode` | `test_reading_checkpoints.py` | `test_an_export_from_the_store_follows_the_umask` |
| `slow-store` | `test_faulty_stores.py` | `test_syncs_of_20_s_in_the_store_stall_no_step` |
| `sluggish-store` | `test_faulty_stores.py` | `test_syncs_of_1_s_in_the_store_get_no_hosts_evicted` |
| `hung-store` | `test_faulty_stores.py` | `test_a_hung_store_prevents_no_save_to_the_disks_and_no_restore_from_them` |
| `strides` | `test_keeping_checkpoints.py` | `test_strides_and_numpy_scalars_do_not_halt_a_restore[contiguous-rotated]` |
| `numpy-scalars` | `test_keeping_checkpoints.py` | `test_strides_and_numpy_scalars_do_not_halt_a_restore[float-numpy]` |
| `network-folder` | `test_run_folders.py` | `test_a_host_accepts_its_own_new_folder_on_nfs` |
| `full-disk` | `test_run_folders.py` | `test_hosts_restore_and_train_on_full_disks` |
| `other-optimizer` | `test_origins.py` | `test_another_optimizer_trains_from_the_weights` |
| `pin-then-stop` | `test_keeping_checkpoints.py` | `test_a_stop_is_not_confirmed_while_a_pinned_checkpoint_is_only_on_the_disks` |
| `relative-store` | `test_run_folders.py` | `test_a_relative_store_stays_where_it_is_when_the_script_changes_its_directory` |

### known

| Case | File | Test |
|---|---|---|
| `dead-gloo-network` | `test_hangs.py` | `test_a_host_with_a_bad_port_for_gradients_of_4_mb_is_left_behind[dead]` |
| `slow-gloo-network` | `test_hangs.py` | `test_a_host_with_a_bad_port_for_gradients_of_4_mb_is_left_behind[slow]` |
| `two-groups-disagree` | `test_faulty_gradients.py` | `test_no_wrong_gradient_commits_when_two_groups_disagree_in_every_check` |
| `cut-off-group-is-kept` | `test_hangs.py` | `test_of_two_groups_the_one_that_reaches_no_other_host_is_replaced` |
| `late-unpin` | `test_late_commands.py` | `test_the_late_first_try_of_an_unpin_deletes_no_pinned_checkpoint` |
| `counter-in-schedule` | `test_loop_variables.py` | `test_a_counter_that_a_schedule_reads_gives_no_wrong_weight` |
| `counter-in-loss` | `test_loop_variables.py` | `test_a_counter_that_weighs_the_loss_gives_no_wrong_weight` |
| `flag-set-back` | `test_loop_variables.py` | `test_a_hook_is_not_registered_twice` |
| `change-lost-in-a-kill` | `test_loop_variables.py` | `test_a_value_that_is_set_before_a_kill_is_not_lost_in_silence` |
| `world-size` | `test_loop_variables.py` | `test_a_rate_that_follows_the_world_size_gives_no_wrong_weight` |
| `break-after-next` | `test_loop_variables.py` | `test_a_break_in_the_main_process_is_not_ignored` |
| `edited-script` | `test_loop_variables.py` | `test_a_script_that_is_edited_before_a_restart_gives_no_wrong_weight` |
| `stop-lost` | `test_loop_endings.py` | `test_a_stop_in_an_evaluation_outlives_its_caller` |
| `killed-after-the-loop` | `test_loop_endings.py` | `test_a_kill_after_the_loop_loses_no_model_in_silence` |
| `gross-error-after-an-outlier` | `test_faulty_gradients.py` | `test_a_real_outlier_lets_no_gross_error_commit` |
| `last-step-changes` | `test_keeping_checkpoints.py` | `test_a_committed_step_gets_no_other_weights_when_its_sum_is_lost` |
| `hang-in-an-evaluation` | `test_hangs.py` | `test_a_hang_in_the_first_evaluation_is_left_behind` |
| `hang-in-a-checks-loader` | `test_hangs.py` | `test_a_hang_in_the_loader_of_a_check_is_left_behind` |
| `lone-group-hangs` | `test_hangs.py` | `test_a_lone_group_that_hangs_is_replaced` |
| `all-groups-hang` | `test_hangs.py` | `test_groups_that_all_hang_are_replaced` |

### scripts

| Case | File | Test |
|---|---|---|
| `buffer-from-table` | `test_loop_state.py` | `test_a_table_that_the_model_takes_values_from_is_not_written[buffer-from-table]` |
| `attribute-from-table` | `test_loop_state.py` | `test_a_table_that_the_model_takes_values_from_is_not_written[attribute-from-table]` |
| `numpy-rate` | `test_loop_state.py` | `test_what_on_step_changes_in_the_model_is_kept_or_refused[numpy-rate]` |
| `back-to-none` | `test_loop_state.py` | `test_what_on_step_changes_in_the_model_is_kept_or_refused[back-to-none]` |
| `pruning` | `test_loop_state.py` | `test_what_on_step_changes_in_the_model_is_kept_or_refused[pruning]` |
| `replaced-module` | `test_loop_state.py` | `test_what_on_step_changes_in_the_model_is_kept_or_refused[replaced-module]` |
| `new-head` | `test_loop_state.py` | `test_what_on_step_changes_in_the_model_is_kept_or_refused[new-head]` |
| `running-mean` | `test_loop_state.py` | `test_state_outside_the_run_is_kept_or_refused[running-mean]` |
| `generator-for-noise` | `test_loop_state.py` | `test_state_outside_the_run_is_kept_or_refused[generator-for-noise]` |
| `generator-for-a-coin` | `test_loop_state.py` | `test_state_outside_the_run_is_kept_or_refused[generator-for-a-coin]` |
| `counter-of-passes` | `test_loop_state.py` | `test_state_outside_the_run_is_kept_or_refused[counter-of-passes]` |
| `counter-of-commits` | `test_loop_state.py` | `test_state_outside_the_run_is_kept_or_refused[counter-of-commits]` |
| `counter-in-a-schedule` | `test_loop_state.py` | `test_state_outside_the_run_is_kept_or_refused[counter-in-a-schedule]` |
| `counter-in-on-step` | `test_loop_state.py` | `test_state_outside_the_run_is_kept_or_refused[counter-in-on-step]` |
| `second-optimizer` | `test_loop_state.py` | `test_state_outside_the_run_is_kept_or_refused[second-optimizer]` |
| `numpy-float32-in-state` | `test_loop_state.py` | `test_a_numpy_scalar_in_the_state_comes_back_as_it_was[numpy-float32-in-state]` |
| `schedule-not-stepped` | `test_loop_state.py` | `test_only_the_schedules_in_the_state_are_stepped[schedule-not-stepped]` |
| `stepped-unasked` | `test_loop_state.py` | `test_only_the_schedules_in_the_state_are_stepped[stepped-unasked]` |
| `world-size` | `test_loop_state.py` | `test_a_rate_that_follows_the_world_size_is_right_or_refused[world-size]` |
| `freeze-is-undone` | `test_loop_checks.py` | `test_the_test_of_a_changed_value_harms_no_correct_loop[freeze-is-undone]` |
| `table-outside-the-model` | `test_loop_checks.py` | `test_the_test_of_a_changed_value_harms_no_correct_loop[table-outside-the-model]` |
| `hook-twice` | `test_loop_checks.py` | `test_the_test_of_a_changed_value_harms_no_correct_loop[hook-twice]` |
| `meter-crashes` | `test_loop_checks.py` | `test_the_test_of_a_changed_value_harms_no_correct_loop[meter-crashes]` |
| `sharded-warm-up-switches` | `test_loop_checks.py` | `test_a_pass_that_is_thrown_away_leaves_no_switch_behind[sharded-warm-up-switches]` |
| `check-after-a-switch` | `test_loop_checks.py` | `test_a_pass_that_is_thrown_away_leaves_no_switch_behind[check-after-a-switch]` |
| `found-by-one-group` | `test_loop_checks.py` | `test_a_dependence_that_was_found_does_not_end_as_a_success[found-by-one-group]` |
| `left-in-eval-mode` | `test_loop_checks.py` | `test_a_dependence_that_was_found_does_not_end_as_a_success[left-in-eval-mode]` |
| `halt-is-forgotten` | `test_loop_checks.py` | `test_a_dependence_that_was_found_does_not_end_as_a_success[halt-is-forgotten]` |
| `refusal-ends-one-host` | `test_loop_checks.py` | `test_a_dependence_that_was_found_does_not_end_as_a_success[refusal-ends-one-host]` |
| `rate-in-a-tensor` | `test_loop_checks.py` | `test_the_trial_update_is_undone_exactly[rate-in-a-tensor]` |
| `private-flag` | `test_loop_checks.py` | `test_the_trial_update_is_undone_exactly[private-flag]` |
| `list-in-an-optimizer` | `test_loop_checks.py` | `test_the_trial_update_is_undone_exactly[list-in-an-optimizer]` |
| `relative-clipping` | `test_loop_checks.py` | `test_a_use_of_grad_has_its_plain_effect_or_is_refused[relative-clipping]` |
| `zeros-are-kept` | `test_loop_checks.py` | `test_a_use_of_grad_has_its_plain_effect_or_is_refused[zeros-are-kept]` |
| `optimizer-keeps-grad` | `test_loop_checks.py` | `test_a_use_of_grad_has_its_plain_effect_or_is_refused[optimizer-keeps-grad]` |
| `perturbed-weights` | `test_loop_checks.py` | `test_a_group_returns_to_a_loop_that_perturbs_its_weights[perturbed-weights]` |
| `main-dies-in-last-evaluation` | `test_loop_endings.py` | `test_a_fault_at_the_end_loses_no_model_in_silence[main-dies-in-last-evaluation]` |
| `main-dies-while-saving` | `test_loop_endings.py` | `test_a_fault_at_the_end_loses_no_model_in_silence[main-dies-while-saving]` |
| `resume-after-failed-save` | `test_loop_endings.py` | `test_a_fault_at_the_end_loses_no_model_in_silence[resume-after-failed-save]` |
| `last-evaluation-raises` | `test_loop_endings.py` | `test_a_fault_at_the_end_loses_no_model_in_silence[last-evaluation-raises]` |
| `stop-is-lost` | `test_loop_endings.py` | `test_a_stop_outlives_the_main_group[stop-is-lost]` |

### data

| Case | File | Test |
|---|---|---|
| `killed-while-saving` | `test_job_endings.py` | `test_a_kill_in_the_final_save_leaves_no_torn_model_behind_a_success` |
| `second-try-saves-nothing` | `test_job_endings.py` | `test_the_same_command_saves_after_a_save_that_failed` |
| `hf-second-try-saves-nothing` | `test_huggingface.py` | `test_the_same_command_saves_the_model_after_a_save_that_failed` |
| `hf-rewind-keeps-old-model` | `test_huggingface.py` | `test_a_finished_run_that_is_rewound_replaces_its_model` |
| `stopped-stream-counts-as-finished` | `test_job_endings.py` | `test_a_stop_long_before_the_epochs_end_is_not_taken_for_that_end` |
| `broken-host-kills-the-final-save` | `test_job_endings.py` | `test_a_host_that_cannot_start_does_not_cut_the_final_save_short` |
| `closed-pipe` | `test_job_endings.py` | `test_ctrl_c_saves_although_it_has_ended_the_reader_of_the_output` |
| `copied-folder-shares-the-store` | `test_run_folders.py` | `test_a_copy_of_a_folder_that_trains_on_saves_in_its_own_store` |
| `slurm-resume-that-cannot-start` | `test_job_endings.py` | `test_a_slurm_job_that_resumes_and_cannot_start_fails` |
| `slurm-failed-final-save` | `test_job_endings.py` | `test_a_slurm_job_whose_final_save_raises_fails` |
| `slurm-stop-without-the-store` | `test_job_endings.py` | `test_a_slurm_job_that_stops_without_its_store_fails` |
| `hf-rewind-overwrites-the-best-model` | `test_huggingface.py` | `test_a_rewind_does_not_pass_a_worse_model_off_as_the_best` |
| `hf-two-processes-save` | `test_huggingface.py` | `test_one_process_runs_the_code_after_train` |
| `hf-from-store-keeps-the-old-schedule` | `test_huggingface.py` | `test_a_run_from_anothers_weights_has_its_own_schedule` |
| `lightning-from-store-freezes-the-average` | `test_lightning.py` | `test_a_run_from_anothers_weights_goes_on_averaging` |
| `lightning-kill-leaves-a-deleted-best` | `test_lightning.py` | `test_the_best_model_exists_after_a_kill_that_follows_its_save` |
| `frozen-main-at-the-last-step` | `test_huggingface.py` | `test_a_main_process_that_freezes_at_the_last_step_does_not_keep_the_job` |
| `late-host-undoes-a-stop` | `test_job_endings.py` | `test_a_launchers_host_that_was_still_starting_leaves_a_stopped_run` |
| `bad-sample-in-the-warmup-batch` | `test_data.py` | `test_a_damaged_sample_is_skipped` |
| `skipped-batch-hides-a-step` | `test_data.py` | `test_a_skipped_batch_hides_no_step_from_the_main_process` |
| `hf-skipped-batch-loses-an-evaluation` | `test_huggingface.py` | `test_a_skipped_batch_loses_no_evaluation` |
| `hf-early-stop-is-for-ever` | `test_huggingface.py` | `test_a_run_that_a_callback_has_stopped_trains_on_without_that_callback` |
| `empty-shard-finishes-the-run` | `test_data.py` | `test_a_group_without_a_file_of_the_stream_fails_the_job` |
| `history-decides-who-is-killed` | `test_job_endings.py` | `test_a_save_is_not_cut_short_for_want_of_the_hosts_histories` |
| `lightning-zombie-overwrites-the-best` | `test_lightning.py` | `test_a_process_that_wakes_in_its_save_does_not_overwrite_a_better_model` |
| `lightning-dataset-hook-has-no-effect` | `test_lightning.py` | `test_a_hook_that_changes_the_dataset_has_its_effect_or_is_refused` |
| `lightning-drop-last-loses-a-step` | `test_lightning.py` | `test_epochs_with_drop_last_have_as_many_steps_as_under_ddp` |
| `coordinator-restart-reopens-a-finished-run` | `test_job_endings.py` | `test_a_rolling_restart_of_the_coordinators_does_not_reopen_a_finished_run` |
| `stream-with-a-bad-sample` | `test_data.py` | `test_a_stream_with_a_bad_sample_loses_no_sound_batch` |
| `lightning-new-host-lacks-the-metric` | `test_lightning.py` | `test_early_stopping_has_its_metric_after_a_restart_inside_the_last_epoch` |
| `bug-in-the-last-evaluation` | `test_job_endings.py` | `test_a_bug_in_the_only_evaluation_fails_the_job` |
| `check-corrupts-a-hugging-face-stream` | `test_data.py` | `test_a_pause_loses_no_sample_of_a_concatenated_hugging_face_stream` |
| `check-spoils-the-resume-points` | `test_data.py` | `test_a_new_host_does_not_read_a_mapped_stream_from_its_start` |
| `preemption-with-loader-workers` | `test_job_endings.py` | `test_sigterm_for_every_process_of_the_hosts_saves_inside_an_update` |
| `two-batches-share-a-seed` | `test_data.py` | `test_no_two_of_800_000_batches_share_a_seed` |
| `hf-kill-leaves-a-deleted-best` | `test_huggingface.py` | `test_a_kill_after_a_new_best_has_replaced_the_earlier_leaves_one_of_them` |
| `check-evicts-healthy-hosts` | `test_data.py` | `test_a_check_that_reads_a_slow_stream_again_evicts_nobody` |
| `wrapped-script-outlives-its-launcher` | `test_job_endings.py` | `test_a_script_behind_a_shell_does_not_outlive_its_launcher` |
| `sys-exit-in-the-loop` | `test_job_endings.py` | `test_sys_exit_in_the_loop_ends_a_run_that_needs_that_group` |
| `sys-exit-under-launch` | `test_job_endings.py` | `test_a_launcher_does_not_take_sys_exit_in_the_loop_for_the_runs_end` |

### gradients

| Case | File | Test |
|---|---|---|
| `garbage-export` | `test_collectives.py` | `test_a_gather_in_an_evaluation_gives_no_garbage_when_a_rank_dies` |
| `garbage-final` | `test_collectives.py` | `test_the_final_gather_gives_no_garbage_when_a_nic_dies` |
| `garbage-stop` | `test_collectives.py` | `test_a_broken_all_reduce_of_a_held_out_loss_does_not_stop_the_run` |
| `same-names` | `test_collectives.py` | `test_stages_with_the_same_names_lose_no_tensor_or_are_refused` |
| `kept-gradient` | `test_collectives.py` | `test_an_optimizer_that_keeps_grad_trains_as_in_plain_pytorch` |
| `clip-removed` | `test_collectives.py` | `test_a_replay_clips_as_the_step_did_whatever_the_new_clip_norm` |
| `strided-state` | `test_collectives.py` | `test_a_column_major_optimizer_state_survives_a_resync_and_a_restore` |
| `new-group` | `test_collectives.py` | `test_a_new_rank_joins_the_process_groups_that_each_evaluation_makes` |
| `hang-after-the-loop` | `test_collectives.py` | `test_the_final_gather_ends_when_a_rank_dies` |
| `functional-gradient` | `test_collectives.py` | `test_a_functional_all_reduce_of_grad_crashes_nothing` |
| `gloo-network` | `test_collectives.py` | `test_the_loss_of_gloos_network_on_one_host_is_a_short_stall` |
| `late-probe` | `test_collectives.py` | `test_a_dead_nic_costs_under_30_s_when_updates_take_most_of_a_step` |
