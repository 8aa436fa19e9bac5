# Errors that no check can rule out

Ids: 9c8-K18, 9c8-C28, 9c8-K22, 9c8-K99, 9c8-K23, 9c8-K9 and 9c8-K98. Found by the audit of the known issues. All are still open.
Each proof gives two runs that look the same to every part of the system, of which one must go on and the other must not.

## A wrong sign between two samples (K18, C28)

The manual said that a gross error never commits, and meant an outlier. It now says so. A sample does catch a wrong sign, and samples are twice as frequent.

**Tried.** A negated gradient should point away from the other groups', which would take no second pass. `experiments/gradient_noise/one_pass_signs.py` trains the example's GPT on two sound batches a step.
Their mean cosine was 0.15 to 0.28, and it was negative in 2% to 11% of the steps. Each of those would be a recomputation, ten to fifty times what samples cost, and one negated tensor would still pass.

**Proof.** For a gradient g of an ordinary norm, some script and batch give -g, and a faulty machine sends the same bytes. Only computing the batch elsewhere tells them apart, which is `sample_share = 1`.

## Errors within the tolerance (K22)

**Narrowed.** The bound is now chosen for each compared pair, so a noisy host no longer widens it between two exact ones (`a_noisy_host_does_not_widen_the_bound_between_two_exact_ones`).

**Measured, and not built.** A zeroed tensor moves the signed sum by about its norm. In the same experiment, up to 5 of 29 tensors were under the 1% of exact kernels, and 24 under the 20% of noisy ones.
A norm for each bucket would hardly help there, since small tensors share a bucket. A norm for each tensor would, but noise can leave an expert without a token, and so zero its tensors on a healthy host. For models without experts that is left to try.

**Proof.** A result within the declared noise is one that a healthy machine may give.

## An error that all compared machines share (K99)

**Tried, and taken out.** If two groups differ and agree in the next try, the second may have gone wrong like the first. `experiments/gradient_noise/third_opinion.patch` keeps such a dispute open for a spare, while the step is on time.
In the simulator, the spare was asked for only after the second try, the dispute closed in the third before the spare had a slot, and the wrong step committed. A longer wait is left to try. It would cost every passing fault a resync.

**Proof.** If every machine that computes a batch gets y, the run is the same as one whose script really gives y.

## State that a new process lacks (K23)

**Not built.** The log already keeps the norms of the step after each checkpoint. But a rewind goes on with other batches, and a check can name only a batch of the step in flight, so that narrowing needs a new kind of pass.
After changed arguments, a difference is what the operator has asked for. The status does not yet say when nothing was compared.

**Proof.** A script may keep a counter in a library's memory that changes the gradient only from a later step on. Until then every pass of a new process equals that of an old one, and after a full restart no old one is left.

## More old disks than tolerated (K9)

**Not built.** The proposal is to write the log's ID to the store every few seconds. The run's record has that ID, but each version has a name of its own, and readers rely on none being removed.
One every 10 s would add 8,640 objects a day to a folder that hosts list. It takes a new kind of object with its own removal, which is left to try.

**Proof.** If all disks, the store and all processes are as they were at an earlier time, the system is in a state in which it once had to go on. A witness in the store leaves the commits since its last write.

## Code after a step runs twice at once (K98)

**Proof.** A main process that is paused just before it writes a file sends what a dead one sends: nothing. If no other process repeats its work, the dead one's is lost. If one does, the paused one may wake beside it.
A lease does not help, because the pause can begin after the lease was checked. Only the file's own store could refuse the late write, and Spareline does not write those files.
