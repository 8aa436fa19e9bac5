# A sharded checkpoint halts the run

Ids: 9c8-trainers-15. Found by the independent test of the connectors.

**How it showed.** With FSDP2 and SGD without momentum, Lightning's first checkpoint halted the run for a call of `optimizer.step()`.

**Cause.** PyTorch steps an optimizer that has no state before it reads that state.

**Fix.** During training, that step does nothing.

**Test.** `test_a_sharded_checkpoint_of_an_optimizer_without_state`.

**Cost.** None.
