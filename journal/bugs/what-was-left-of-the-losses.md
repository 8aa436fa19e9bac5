# What was left of the losses

These were known issues. [Another page](losses-that-stay.md) has those that stay, and [the frozen disk](the-last-save-needs-a-disk.md#a-full-or-hung-disk) has its own.

## A change of the model's parts

**How it showed.** A tensor that the script added or replaced between `Run(...)` and the first pass was in no checkpoint. So was a sharded parameter that it replaced at any step.
A library's hook, a hook in another's place and a changed `__class__` made a worker that joined later train differently.

**Cause.** Two checks each listed the cases that they knew, began after the first pass, and left out all that FSDP2 or a library might touch.

**Fix.** `checks/structure.py` has one rule: each part stays the object that it was. Tensors and classes count from the `Run`, and hooks and submodules from the end of the first pass. FSDP2's gathered parameter stands for its shard.
Only Spareline's own hooks are left out, and those with which Transformers collects hidden states, since it adds them at the first call that asks for those.
A second reader tried 28 uses of libraries, and found two sound ones that the rule had begun to refuse. A lazy module takes its class in the first pass, and Transformers adds a hook whenever its checkpointing is turned on again. Both are allowed again.

**Cost.** A class that a pass switches before its forward pass was sound, and is now refused. So is a library's hook that only logs, if it comes after the first pass. **Tests.** `test_late_changes.py` and `test_one_time_code.py`.

## A launcher that stays after SIGTERM

If half of the workers died before they reported the signal, the leader saw one drain beside an outage.

| Option | Verdict |
|---|---|
| Stop once the dead have been gone for `outage_s` | Written, and taken out before it ran. A drain beside an outage of 40 s would end the job, which `the_death_of_the_others_does_not_make_one_sigterm_the_end_of_the_job` forbids. |
| **A launcher that has had the signal names its hosts that have died** | Chosen. It knows what the leader has to guess. If the launcher dies too, nobody knows. |

**Tests.** `a_launcher_speaks_for_a_host_that_dies_before_it_reports_the_signal` and `test_a_launcher_ends_although_half_of_the_workers_die_before_they_report_the_signal`.

## A host vouches for another rank's work

A rank 1 that had finished the work after a step, and then became rank 0 of a later owner, made the leader log that work as finished. The report now says after which handover the host was given the step, and counts only for the rank that it had then.
To report the rank itself would make each member of a section differ, so that no lead could speak for them together.

The first test passed without the fix. A simulated trainer declares its script at each preparation, which wiped the report, and a real one does so once. The host now keeps the report, so the simulator can find such bugs.

**Test.** `a_host_does_not_vouch_for_the_work_of_a_rank_that_it_did_not_have`.

## Seed 6900003300397

The only group was drained by SIGTERM with a notice of 96 s. Its state of 3.3 MB and two steps' sums, each once for the gradient log and once to catch up, had to cross a link of 125 kB/s. That takes 62 s.
The run paused after half of the notice to save its only copy, as the manual says, and a save of 26 s needs that. The checker demanded a drain without a pause too, because it was written for a notice of 100 steps, which the seeds of pre-emptions shorten.

The check was wrong. It still demands all of that until a second before half of the notice, and allows the pause only for a lone group whose state takes over a quarter of the notice on its link. Even then it allows no restore.

## Commands and launchers

| Bug | Fix | Test |
|---|---|---|
| A launcher that was cut off exited 0 although the run had trained on. | The leader's mark in the store now holds the step, and the launcher reads it. The mark's log index would not do, since a held run logs entries too. | `test_a_launcher_that_has_lost_its_leader_fails_if_the_store_shows_a_later_commit` |
| `pin` exited 0 if its read failed or took over 20 s. | It waits for the read, and reads the copy itself after a change of leader. | `a_pin_reads_the_store_itself_if_no_host_is_running` |
| A SAS token passed, and a worker without a launcher refused no token. | Launchers and workers share one check. | `test_a_worker_without_a_launcher_refuses_keys_that_will_expire` |
| A default `min_groups` ignored a resize. | The log knows that it is a default. It falls with the resize, and rises only once enough groups train, since growing from one group would otherwise pause the run. | `only_a_default_min_groups_follows_a_resize` |

## What these fixes cost

These are the best of seven timings on a busy machine, in a build that is not a release's. A whole step was not timed against the old code.

| What | Time |
|---|--:|
| The rule for the tensors, once a pass, with 500 modules and 1,000 parameters | 126 µs |
| The rule for their hooks and submodules, once a step | 316 µs |
| One flushed `print` to a log file, which took 1 µs before | 57 µs |

## Tests that had been eased

| Test | Now |
|---|---|
| The plan no longer had to beat a quick restart. | An earlier commit has restored that. |
| A batch that hangs may stall a constant global batch for 732 s, and not 120 s. | Right as it is. Such a run must train a batch of 299 s, and nothing tells that from a hang until then. The limit of 120 s still holds with `load_batch_s = 20`. The known issues now list the stall. |
| A checkpoint may have its second copy in the store outside a stop. | Right as it is. The checker allows that only after `final_save_s` without two disks, as the guarantees say. The alternative is no checkpoint at all. |
| A heartbeat limit of 5 s left signals during the wait for silent hosts untested. | The limit stays, since the test cannot choose when a killed process closes its sockets. `signals_during_the_wait_for_silent_hosts_save_the_last_step` covers that wait, and demands the save. |
| A drain had 180 s, and not 60 s. | Restored. |
| A slow test could pass unexpectedly. | Restored. |
| The property tests have a fixed seed. | It stays in CI. The nightly run was said to draw other cases, but did not run those tests. It now does. |
| `test_megatron.py` was said to allow one more save. | Not found. That file counted no saves then, and no commit before had removed an assertion from it. |
| `checks/rows.py` moved the rows of old scripts. | It only refuses. |

An outside checker had six excuses. It is no part of this repository, so the table says what `testing/promises` does with each.

| Excuse | In the promise check |
|---|---|
| One redone step under `"auto"` | None is allowed. |
| A rollback after a warning | A warning excuses nothing. The sum must be on no disk. |
| The work of a late main group | Any silent host excused it. Now a status must also have named that step as unfinished or lost. |
| A stall on bad batches | It had no limit. It now has eight passes and 30 s, as in the simulator. |
| Two copies on one of two machines | Not allowed. |
| An abandoned export from the store | Allowed only until `rewind --wait` has returned. The store cannot learn of a rewind at the instant of its commit. |

## What a second reader found

| Finding | Now |
|---|---|
| Each write that waited for a frozen disk held a descriptor, so `print` raised once the process had none left. | They share one, and at most 64 MiB wait for a file. |
| `pin` had no time limit, and exited 0 if no host could read the only copy. | It has `--timeout-s`, and then reads the copy itself. |
| Once a default `min_groups` had followed a resize, every coordinator warned of another configuration. | It is left out of that comparison. |
| A script with the withdrawn recipe for a queue, whose rows go by `batch_id.group`, halts after a resize. Its rows were moved before. | It stays so, since a check may not change what a script computes. The error names the fix. |
