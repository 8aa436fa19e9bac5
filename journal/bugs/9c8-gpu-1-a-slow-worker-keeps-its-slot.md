# A slow worker keeps its slot on a loaded machine

Ids: 9c8-gpu-1. Found by the tests on the fake GPU.

**How it showed.** `test_the_host_at_fault_among_a_groups_gpus_is_replaced_first[fsdp+tp-8-short]` waited in vain for a replacement, in three of three runs on a loaded machine. With a high priority it passed in four of four.

**Cause.** The test was wrong. It added a fixed 1.8 s to a pass, but among two groups an eviction pays only from one whole step on. With steps of 1 s, the pass took 2.16 s against a limit of 1.86 s. Under load a step took 2.9 s, and the leader rightly kept the host.

**Fix.** The test adds three of the run's own steps, and at least what it did.

**Tests.** That one. It is no expected failure any more.

**Cost.** None.

**Attack.** An independent reader agreed that the old delay was wrong under load. The new one is larger on an idle machine too, and the test failed once when other load began in mid-test and stretched the steps from 1 s to 14 s. The delay that the slow GPU causes in the exchange counts as the usual step, which raises its limit.

**The second fix.** The usual step is a median of nine, so it jumped at the fifth slow step, which is the one that would evict. A streak now keeps what a step took beyond its pass when the streak began.
`a_slow_host_that_also_delays_the_rest_of_the_step_does_not_raise_its_own_limit` failed before that. It delays a sync in the simulator, and no GPU's exchange. A host that is slow from a run's first step on has no such earlier time.
