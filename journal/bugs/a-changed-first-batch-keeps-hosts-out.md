# A changed first batch keeps hosts out

Ids: data-a3.

**How it showed.** A batch function's batches differed in shape. Once its first batch had become unreadable, or had been repaired, every new host was refused for another batch size.

**Cause.** The shapes of that one batch stood for the batch size, in the facts that the leader compares and in the state's digest.

**Fix.** A host notes the shapes of the first two batches, and one of them has to agree with the run's. A new batch size changes both. The shapes are now a note of a checkpoint, outside the digest, and a host adopts
those of the state that it installs. A sharded model keeps them in the digest, since nothing else compares its groups at the start. A run from before this change has only the first, and needs that one to agree.

**Tests.** `test_a_run_resumes_although_the_first_batch_of_its_function_has_changed`, which also has a new batch size refused, and `one_batch_of_the_same_size_is_enough` for the leader.

**Cost.** The warm-up loads one more batch, so a second batch that crashes or hangs the function keeps hosts from starting, as a first one does. A host is still refused if both batches have changed their shapes,
because that is how a new batch size looks. The digest of step 0 has changed for an unsharded run with a batch function. A sharded host that builds step 0 from the seed, with a changed batch, gets another digest than the log has.

**Attack.** Only by its author, with the tests above.
