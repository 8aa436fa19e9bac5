# Rank zero is alone before training

Ids: 79c-scripts-2, 79c-scripts-6 and 79c-scripts-4. Found by the independent test of users' scripts.

**How it showed.** Statistics that rank zero broadcast in `setup` reached no other group, so the groups trained different models (2). A rank zero that took 35 s lost its start hook's save (6). A tensor that only it kept ended the job (4).

**Cause.** Processes join the run only after the start hooks, so those had no collectives and nobody waited for them.

**Fix.** The main process leaves a note for each of the script's broadcasts and barriers, and for the end of its hooks. The others wait for these while its lock is held. A broadcast without a note is refused.
A tensor from a hook that asks for the rank is not compared, unless the training code names it.

**Left.** During training, `broadcast` and `barrier` cover one group. So they do in a run that an earlier version has begun, which has no notes.

**Tests.** `test_a_repeated_start_hook_keeps_only_its_log` and `test_no_process_begins_a_run_until_a_main_one_has_ended_its_start_hooks`.

**Cost.** A machine that shares neither the trainer's folder nor the store waits 30 s at the start of a new run.
