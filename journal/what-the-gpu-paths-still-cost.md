# What the GPU paths still cost

2027-01-01

**The question.** Three costs were left on GPUs: a copy of the whole sum in every step, a thread for every collective, and the wait
while NCCL connects. Which of them does safety need? All runs here are on [the model of a GPU](../testing/fakegpu/README.md),
and no time is a GPU's. The source that we cite is NCCL 2.30.7.

## The copy of the sum

A participant applies the sum from its GPU. Its host needs the stripe that it stores, and all of it only to serve a standby.
[We had thought](the-gpu-paths-together.md#why-the-whole-sum-is-still-copied-to-the-host) that a standby shows only after the update has
overwritten the sum. But a round in which every group votes leaves the sum with every group, so the log knows in advance.

| Way | Why not, or why |
|---|---|
| Keep the sum on the GPU, and copy it when a peer asks | The update would need a second gradient of memory, and a request could still come after the next pass had begun. |
| Copy the rest at the commit | It delays the update by the whole copy, just when a group is catching up. |
| **The round says whether it has standbys** | Without any, a host copies its stripe, and refuses that sum to peers as it does an old one. A wrong guess costs time only. |

With a gradient of 3,125 MB and 48 groups, a step now copies 130 MB. The stripe is 498 blocks, so the host spends 4.2 ms on their
launches during the backward pass, where it spent 1.3 ms. That is the CPU time of a Xeon with `FAKEGPU_DRY=1`, without a driver.

The simulated trainer now leaves garbage outside its stripe. One seed in 3,000 then found the wrong guess. A replacement was chosen, resynced
and took over within one round, could not fetch that round's sum, and was blamed. A vote now says whether its sum is partial, and the
replacement waits for the next commit. To ask instead when it had been chosen would have delayed drains on CPUs too.

## The thread for each collective

We had hoped that a communicator could be blocking once it has connected. It cannot, and a blocking one is now refused by name.

- The mode is fixed at the start (`init.cc`).
- Connecting never ends for good. A message of another size may choose another algorithm, which connects then (`ncclCollPreconnect`).
- A connected launch can still wait for a dead peer, when the queue of work is full (`waitWorkFifoAvailable`).
- `ncclCommRevoke` joins a launch only if that runs on NCCL's own thread (`ncclGroupJobAbort`). It then stops the proxy and clears the abort
  flag. On a blocking communicator it would do both under the caller, who may never see the flag.

`NCCL_COMM_BLOCKING=1` overrides the option that we set, which we had missed.

## The wait for the connections

[Earlier](one-order-of-launch.md#which-waits-for-a-connect-can-be-avoided) we had found no way to connect without a kernel. So we looked for a
kernel that waits for no peer, since a background thread could launch that at any place in the order.

| Way | Why not |
|---|---|
| An all-to-all of no bytes | It does connect every pair. But an empty receive still waits for its send (`runRecv`). The model dropped empty messages, so there it would have seemed to work. We corrected the model. |
| Only sends, from the participants to the returning group | That kernel waits for nobody, and the transfer could begin connected. But the participants' connections among themselves would then be made in the next exchange, so the run would wait as long. |
| A CUDA graph that is never launched | While one stream captures, `torch.cuda.synchronize()` in any thread fails. A capture of seconds beside the script is not safe. |

Every participant must receive from every other, and each receive is a kernel that waits. So a change of participants still costs one wait for the connections.

## One resync

On capped links, in a replay and after slow transfers, a group still resynced before it met, and lost that state in a slow rendezvous.
The leader had used one message for "no transfer" and for "now". It now sends that when the host has met its group.
With a single participant the resync still comes first. There it makes the second copy of the state, and we choose that over the time.

## What the whole matrix found

- **A hung GPU stalled the run for 45 s**, with one hardware queue, just after a slow one had been replaced. The leader took steps of 10 s for usual, and so
  redid the round after 10 s. The hung host's clock began 5 s later. Its limit was the peers' pass, which included those 10 s, and a margin of 20 s.
  The leader now forgets a straggler's steps when it has gone, and does not grant the wait before a redo twice.
- **A connect that hung stalled the run for 69 s.** The probe's pairs had taken 10 s to reach a store on the same machine. Both ends of
  each TCPStore connection look up a name for their logs, the server inside its only thread, and the name server had dropped queries.
  PyTorch stops those lookups once one has failed. So each process makes its first one fail, and 41 connections went from 41 queries to none.
- **A slow GPU hid behind `torch.cuda.synchronize()`**, which made every group's pass as long as its own. A loop that goes on only
  after its lane has finished is now excused for that wait.

## A segmentation fault on PyTorch 2.11

One run in five to ten of the test with compiled autograd crashed, each time in other code. We first blamed weak references to streams, which 2.11 does leave
dangling, and then our watchdog thread. Valgrind named it in one run, and in a script without Spareline too. Importing
`torch._inductor.cudagraph_trees` stores two objects for the current thread without counting the references, so they are freed twice when that thread ends.
Only our tests compile on short-lived threads. They now import the module first, and Valgrind finds nothing.

## The last run of the matrix, and the soaks

`make test-fakegpu-full` has 90 cases. On one commit 75 passed and 6 failed, and time ran out before the other 9 had ended. The machine had 32 cores, and
up to ten runnable threads for each. We read the failures from the runs' logs, and have not repeated them.

| Failed | What the logs show |
|---|---|
| The order of launch with expert parallelism, twice | Steps took 2.6 s or more, so 50 did not fit into the test's 120 s. In the run that we read, nobody was evicted. |
| A slow GPU with tensor parallelism, twice | It stretched steps of 2.9 to 4 s only to about 5 s. Of two groups, one is left out only if it doubles the step. |
| A hanging connect in a group of two | The right host was replaced first. The test looked again, and saw its mate start over. It now judges by the first sight. |
| A hanging connect before the loop, with a pipeline | **A defect.** The right host was blamed, but it started over and got its slot back, while a spare was idle. The cause is not known. |

`make test-fakegpu-soak` took each of five layouts through 100 faults, with one hardware queue and with eight. The ten runs were on three commits.
None deadlocked, and all ended with the weights of their references.
Streams, communicators and device memory never grew.

- With plain data parallelism, FSDP2 and expert parallelism all six passed. One first failed, because it pinned two more blocks for its small sums. The warm-up now reserves those.
- With tensor or pipeline parallelism all four failed. The survivor had one to three more files at the end, of about 90, and up to two more threads, of 56.
  Its resident memory rose by 2 to 3%, and steadily. We have not traced that.

## After the fixes

We had four cores for 70 minutes, and two more for the last 25. That was enough for a small part of both suites.

- The soak with a pipeline and one hardware queue passed on 1a5f0eb8, in 65 minutes. It had 1,307 steps, and ended with the weights of its reference.
  The survivor had 62 threads and 92 files both early and late. Its resident memory rose by 3.2%, which we still have not traced.
- We ended the soak with tensor parallelism after about seven faults. With both on four cores, the pipeline's hosts waited for a CPU 10 to 15 times as long as they ran. The other eight did not run.

We listed the first soak's threads and sockets every 5 s. The host's pool of disk threads grew from one to its limit of three in about the first ten faults, and stayed there.
The least number of connections to and from other hosts went up and down by up to three of each kind from one tenth of the run to the next, with no trend.
Those are the sizes of the growth in known-36. So a pool that fills late, or chance, may fail that test without any leak. We [showed that later](#the-last-soaks).

Of the 96 cases of `make test-fakegpu-full`, 15 ran, and 14 passed. Eleven of those had plain data parallelism, and two had faults inside a group under FSDP2.
The other was the hanging connect before the loop with a pipeline, which had shown a defect above.

The faults between groups under FSDP2 with eight queues failed before the first fault. That case shared two cores with another. Its first group was ready after 155 s of the 180 s that it has for five steps.
Alone on those cores, all its groups were ready after 86 s and trained. We ended that run after about 25 steps, for lack of time, so the case has no result.

## The last soaks

We had four shared cores for 75 minutes. These runs were on 17f4196f, or on that with two fixes to evaluations. The tests read the history incrementally, to save CPU time.

- The soak with tensor parallelism and one queue got through its 100 faults in 60 minutes and 1,008 steps. The run stopped cleanly and passed the audit. Time ran out before its reference had ended, so its weights were not compared.
  It showed that [known-36 was no leak](bugs/the-soak-takes-late-pools-for-a-leak.md), and why resident memory rises.
- The soak with plain data parallelism and eight queues passed with the new measure, in 17 minutes.

That left time for only four of the 96 cases of `make test-fakegpu-full`. They ran beside each other, a reference and a build. We ended a fifth after about two minutes.

| Case | Result |
|---|---|
| Slow connects between groups, FSDP2, eight queues | It passed. |
| Dead paths and connects inside a group, expert parallelism, eight queues | It passed. |
| NCCL's errors inside a group, tensor parallelism, one queue | It failed before its first fault: no group was ready within 180 s. Its hosts had needed over 70 s to start, and nobody was evicted. We take that for load, and did not repeat it. |
| A dead NIC before the loop, tensor parallelism, one queue | **A defect.** [A healthy mate lost its slot](bugs/a-dead-nic-in-the-set-up-costs-a-mate.md), in both of two runs. |
