# `--from-store` and `--from-step` were ignored

Ids: storage-8, and samples-e4 under Attack.

**How it showed.** A run started from another checkpoint than its flags named, or from random weights, with status 0: if its folder was there from a failed attempt, or if one coordinator lacked the flag.

**Cause.** A recorded origin was preferred without a comparison, and `init` did not compare the coordinators.

**Fix.** `FromStore::check` refuses flags that cannot mean the recorded origin, for `spareline run` and for a coordinator. A log without an origin refuses `--from-store`. `init` refuses coordinators whose origins differ.

**Tests.** `flags_that_ask_for_another_origin_are_refused`.

**Cost.** A coordinator's answer to `init` has one more field. A corrected flag needs a new folder.

**Attack.** Two things broke on real processes, both with status 0.

- checkpoints-a3: coordinators that were killed right after `init`, and restarted without `--from-store`, began the run from random weights. No log had the origin yet.
- checkpoints-a4: if `spareline run` had begun the run and not yet noted that, the next attempt's `--from-step` was ignored. The marker file was put back by hand to get there.

A coordinator now writes its origin to `begun.json` before it takes the run's ID, and both follow that file. The tests are `a_coordinator_keeps_the_origin_that_init_has_found_before_any_log_has_it` and
`test_an_attempt_that_was_killed_just_after_init_binds_the_origin`.

A later reader dropped `--from-step` and kept `--from-store`, and the run went on from the old step (samples-e4). A folder now has a marker `from-step`, and with it such flags must lead to the same checkpoint.
The test is `flags_that_no_longer_name_the_step_ask_for_the_newest`. A folder from before this fix gets the marker when it is next started with the flag. A second reader read this part and found no hole. The marker is written only after the flags are accepted, and a store that cannot be read then leads to a refusal, which the old flags end.
With the fix reverted, that test hung, since the coordinator started. It now gives the coordinator a port that is taken, and fails at once. Another reader read that change and found it as strict: the test demands the same status and the same words, which an error about the port does not have.
