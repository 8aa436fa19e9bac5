# A test altered correct scripts, and let wrong ones train

Ids: scripts-3, scripts-6, scripts-8, known-2, known-3, known-6.

**How it showed.** Runs ended with status 0 and other weights than plain PyTorch's, often without a fault. A layer that a script froze behind a flag
was never frozen, a hook was registered twice, and a meter divided by zero in every process. A counter such as `global_step += 1`, a generator of the
script's own, a running mean, and a change that only one group made got a warning or nothing.

**Cause.** To learn whether a changed value mattered, a host set it back and ran the loop again. That built a state which no host ever has. It also
showed only an effect on the coming step, and it halted the run only if two groups found one. Several refusals ended one host, and a spare trained on.

**Fix.** The test is deleted, and Spareline only reads a script's values. One that changes, that training may read, that a pass may take over from an
earlier one, and that the state lacks, is refused unless `spareline.host_local` names it. `flows.py` reads from the source what training may read, and `order.py`
what a pass assigns first. They also follow `on_step`, schedules, optimizers, modules' hooks, generators and bare parameters. The refusal comes before step 1 if the warm-up changes
the value, or if the loop assigns it under a condition on the step alone. Otherwise it comes before the host's next vote. Every refusal of the loop halts a run that has begun.
A host that is asked for a step before one in which it changed a named value starts over, and so does one that has passed `if run.current_step >= N`.

**Tests.** `test_one_time_code.py` has three tables: correct scripts that give plain PyTorch's weights with the names that their refusals ask for, scripts with meters and
timers that need no line, and wrong scripts with the last step that may commit. These tests expected the deleted behaviour, and were replaced:

- In `test_one_time_code.py`, the correct scripts may now be refused first, and the remedy in the message must work. The three that were "named" and the four that were "tested" are refused.
- In `test_script_variables.py`, four tests of a warning (a rare penalty, a large tensor, `enumerate`, a counter in a hook) expect a refusal. The two caches need `host_local`.
  The doubled hook and the local variable are refused before step 1, and meters cost no pass in place of six.
- In `test_hidden_state.py`, five scripts are refused by their value's name, and two new ones with an iterator keep the test of repeated passes. Late changes are refused one
  or more steps sooner. A finding of one group halts the run. The generator that imitates a noisy kernel is named. The module whose mode does not matter is a `Tanh`, and no longer a dropout of rate 0.
- In `test_plain_pytorch.py`, `FrozenOnceByTheLoop` no longer counts passes for its plain reference.

**Cost.** A correct script with a one-time flag, or with a cache outside a module, needs one line. A flipped bit in a constant tensor of the model halts the run,
since it cannot be told from a write of the script's. The source is read by names, so it can err both ways: [GUARANTEES.md](../../docs/GUARANTEES.md#what-a-script-must-do) lists what is not seen.
No step is stalled for a test any more.

**Attack.** `test_real_loops.py` has loops in the manner of well-known recipes, each run on three hosts in turn against plain PyTorch. Of the first 47, twelve finished with other weights and nine were refused without need.

- These are now refused: a statistic of the first batch (`first_batch.py`); a large list, array or `.data` that the source writes by name; options that are read through `vars` or a computed name; code under `not run.is_main`;
  a helper with a logger's name that changes its argument; a late `next`; and a count towards `run.stop()`. [Three rarer forms](three-values-that-no-host-sees-change.md) are open.
- These now run unchanged: a function that is defined in the loop; `set_description`, `writerow`, `add_text` and the like; a count that is called `step`; a metric of torchmetrics; `np.add.at`; a row built by `dict()`; and an argument that a helper only logs.
- One flipped bit in a constant tensor now restarts only its host, unless another host has the same change or the source writes to that tensor. The halt remains for a run of one group, and for a small tensor that the script's code names.
- The original cases pass. Since `halt-is-forgotten` is now refused before step 1, `test_a_halt_outlasts_the_same_command` shows that a real halt lasts.
- The replaced tests are as strict: each expects a refusal as early or earlier. The two caches and the one-time flags need `host_local`, which is the rule's stated cost. They were read, and not run against the old code.
- Fifteen of the new tests in `test_plain_pytorch.py`, `test_world_size.py` and `test_hidden_state.py` were run against the old code, and all failed.

A large collection that the source writes to, and that `host_local` names, is now read whole twice in each step.
