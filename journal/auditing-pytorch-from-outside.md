# Auditing PyTorch runs from outside

2027-01-01

**The problem.** The outside audit knew only simulated hosts, and believed the nodes' own histories. Nothing independent had seen
PyTorch, S3, `accept-loss`, an upgrade, a transfer or machine blocks. The auditor had written none of the code.

## The promises, and what checks each

A training script writes down its batches, a hash of its state and each `Commit`. An operator writes down each reply.
`testing/outside/pytorch/verdict.py` replays the run in plain PyTorch from those notes alone.

| Promise | Evidence |
|---|---|
| A step commits once | Every log that was printed is a prefix of the last, and all scripts were told of the same batches. |
| The weights equal a replay | The hash after each update, with the optimizer, the scheduler, a buffer and `state`. |
| A stale host contributes nothing | The hash before each pass that went into a commit. |
| No sample is lost or repeated | `stats` counts the uses of each batch. After a resize, only repeats and early gaps show. |
| Without a quorum the run pauses | What scripts are told while two coordinators are stopped, or all have old disks. |
| A confirmed checkpoint stays | Each pin and the last step are exported from the store, and compared bit for bit. |
| A confirmed command happens once | Rewinds and resizes in the log against the exit codes. |
| One failure costs under 30 s | Checked only for unsharded groups, and if no other change is under way. |

That a checkpoint is on two nodes is left to the audit of simulated hosts. The gradients are multiples of 1/64, so they add up exactly in any order. One
replay therefore serves both reductions, at the price that a wrong *order* of addition cannot show.

## What it found

| Found by | What happened | The fix |
|---|---|---|
| A run | After `accept-loss`, `export` and `--from-store` took the store's highest step. That was one of the lost steps, and the exit code was 0. | The leader logs the loss, and the store's record marks it as it does a divergence. |
| A run | A leader that was paused for 4 s went on leading, but ignored every command and its launcher for 80 s. It rests twenty times as long as an answer took, and the pause fell into one. | The rest is at most 2 s. |
| Reading | A start deleted `stopped.cbor` if the log beside it was damaged, and with it the last sound copy. | The log is rebuilt from it. |
| A run | With `reduction = "backend"` the run halts after `accept-loss`, because the lost steps have retired its sums. | That is safe. The runbook now says so. |
| A run | A host that checks another's batch gets the `Commit` in that pass, even if the step has left that batch out. | That is meant, so that each step is logged. The guide now says so. |

The first nearly got away. A stop failed for another reason, and the lost and the new weights of that step happened to be equal.

For the export we weighed three fixes. The checkpoint with the latest log entry is not always the newest, because a replay saves
earlier steps again. A gap of a thousand blocks of terms does show a loss, but only once the new branch has a checkpoint.
An entry in the log costs a new format, and then reuses all that a divergence has: the record, its warning and the wait of `stop --wait`.

**A drill's own race.** On a busy machine, a paused host sometimes had nothing rejected when it woke. The drill sent SIGSTOP and released
the thread that it held at the exchange, but a process stops only when the thread that takes the signal gets a CPU. So the last frame
left in time. That happened to 22 of 96 evicted zombies at `nice 15` and a load of over 100, and to none of 81 once the drill waited for the stop.

## Planted bugs

| Bug | The project's tests | This audit |
|---|---|---|
| A parameter that no pass reached gets a gradient of zero | Fail | Fails |
| A group that sits out skips its batches | Fail | Fails |
| A transfer sends zeros for the sum | Fail | Fails, although the next vote evicts the receiver |
| A pinned checkpoint may expire | Fail | Passes: the pinned step stayed in the store |
| Coordinators ignore the store's veto | Fail | Does not notice: nothing committed, as hosts veto too |
| A transfer drops what it receives for a tensor that is not contiguous | Passed, and now fail | Passes: the digest refuses the copy, which costs only time |
| A receiver applies the sum of an aborted transfer | The simulator's seeds fail | Not tried |
| The backend's all-reduce divides by the hosts, and not by the batches | Fail | Not tried |
| `stopped.cbor` outlives the next start | Hang | Not tried |

Reading the transfer, the communicators that a sampled check keeps, the rules for slow machines and blocks, and the cached views found nothing.

## The runs

All ran on 32 shared cores with a load of 90 to 230, and the GPUs were a model. Each PyTorch run has six commands and six faults.
After the fixes we ran seeds 10 to 15 and 50 to 55 on CPUs, and 16 to 21 and 56 to 61 on the fake GPU. Of those 24 runs, 22 passed, with 2,365 steps. The runs on the
fake GPU had 38 ranks return by a transfer. Seed 20 ended in an error of the audit's own, which is fixed.

Seed 57 found a defect that is [fixed now](how-a-job-ends.md). A host was draining when all the others were killed. Every *live* host with a slot had
then asked to leave, which is how the leader recognizes the end of a job, so it stopped the run. Counting the dead hosts would cure that. But a job that
has lost most of its hosts would then end without its last save, and we have not weighed the two.

35 drills of simulated hosts with blocks and slow machines, from seed 1000000 on, broke no promise.
