# A test inherits Accelerate's last batch from another

Ids: lead-f2. This was the test's mistake, and not the product's.

**How it showed.** `test_accelerates_own_accumulation_is_refused` failed once in a full run, because nothing was refused. It passed alone.

**Cause.** Accelerate keeps its active loader in a global. A test in which an evaluation raises leaves that loader at its last batch, and there Accelerate steps the optimizer in every pass.
So no gradient was lost, and there was nothing to refuse. The test's fixture cleared that global only afterwards.

**Fix.** The fixture clears it before the test too. What the test demands is unchanged.

**Tests.** In one process after `test_an_evaluation_that_raises_is_repeated_unless_the_script_is_at_fault`, the test fails without that and passes with it.

**Cost.** None.

**Attack.** A second reader found the test as strict as before.
