# Uneven shares halt the run if two sharded models are evaluated in turn

Ids: 9c8-modes-4. Found by the independent test of the evaluations.

**How it showed.** Two ranks evaluated three batches with a model, and then with its average. The run halted, since the ranks called different modules.

**Cause.** A rank took part in the others' gathers only once it had finished.

**Fix.** The lowest request is served by all ranks, and a rank repeats its own until it is served. A request for weights that a rank is computing with is still refused.

**Tests.** `test_uneven_shares.py`.

**Cost.** None.
