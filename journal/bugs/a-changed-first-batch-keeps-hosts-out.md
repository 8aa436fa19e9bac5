# A changed first batch keeps hosts out

Ids: data-a3.

**How it showed.** A batch function's batches differed in shape. Once its first batch had become unreadable, or had been repaired, every new host was refused for another batch size.

**Cause.** The shapes of that one batch stood for the batch size, in the facts that the leader compares and in the state's digest.

**Fix.** A host notes the shapes of the first two batches, and one of them has to agree with the run's. A new batch size changes both. The digest has the first one's shapes as before, but they are now the run's:
a host takes them from the state that it installs, or from the leader's welcome if it builds step 0 (protocol 44). The second one's are a note of a checkpoint. A run from before this change has only the first, and needs that one to agree.

**Tests.** `test_a_run_resumes_although_the_first_batch_of_its_function_has_changed`, which also has a new batch size refused, `test_a_run_is_rebuilt_from_step_0_although_its_first_batch_has_changed`, and `one_batch_of_the_same_size_is_enough` for the leader.

**Cost.** The warm-up loads one more batch, so a second batch that crashes or hangs the function keeps hosts from starting, as a first one does. A host is still refused if both batches have changed their shapes,
because that is how a new batch size looks. A new batch size passes if it leaves either batch's shapes as they were, as a slightly different budget of tokens can. Before, only the first batch could hide it.
The leader does not have a sharded model's facts. So a sharded host that builds step 0 with a changed first batch gets another digest than the log has, and the run halts.

**Attack.** A second reader found two regressions in the first form of the fix, and mended both.

- It had changed the digest of step 0. A run that 51cc3b88 had stopped, and whose checkpoints were then deleted, halted in its replay with "another state than the log has". It now replays from step 0 and trains on,
  and so does a run of c3e3b2f4, whether or not they began `--from-store`. Both also resume from their checkpoints, and new runs begin from their stores. That was run with builds of both commits, for an unsharded model.
  `test_the_digest_has_the_facts_of_a_batch_function_that_it_had_in_earlier_releases` holds it.
- The second batch was loaded between the two loads of the first, so a function that cycles through an iterator of two batches was no longer refused (`test_a_function_that_cycles_through_two_batches_is_refused`).

`test_a_run_is_rebuilt_from_step_0_although_its_first_batch_has_changed` failed once in CI, and was itself wrong. It took the step that had been in flight at the blackout, which the coordinator commits alone, for one of the new hosts.
So it stopped the run before they had joined, and the launcher rightly said that nothing was saved. It now waits for two commits. A second reader found that stricter, since only one can be in flight.
