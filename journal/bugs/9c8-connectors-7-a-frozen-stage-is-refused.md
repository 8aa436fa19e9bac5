# A frozen pipeline stage is refused

Ids: 9c8-connectors-7. Found by the independent test of the connectors.

**How it showed.** A pipeline that fine-tuned only its second stage ended before step 1, with "the model has nothing to train".

**Cause.** Each rank demanded a trained parameter and a gradient of its own.

**Fix.** One rank of the group is enough. A frozen rank exchanges its notes and buffers as any other does, beside one float that no pass reaches.

**Test.** `test_frozen_stage.py`. By hand, two such groups also went through a kill of the frozen rank and a blackout.

**Cost.** 256 bytes in that rank's sums.

**Not taken.** A round without buckets would have been a new case in the exchange, its checksums and its schedule, on CPUs and on GPUs.
