# The cost of a step

2027-01-01

**The problem.** A review of e478ea6 found that our benchmark flattered us. Plain PyTorch lacked the allocator
settings that a host gives itself, digests could use idle cores, 32 parameters hid the cost of each one, and
sleeping layers hid Python's lock. We made it [fair](../benchmarks/README.md), and then removed what we could
without dropping a check. The host's time for many tensors fell tenfold. The ratios on CPUs mostly still miss their aims.

All figures are from 32 virtual cores of an AMD EPYC, with PyTorch 2.16 and Gloo. Several shapes ran side by side on
cores of their own, so they shared the memory's bandwidth. Nothing ran on a GPU.

## The host's time

`testing/fakegpu/run python benchmarks/host_time.py --steps 16` gives the CPU time between the last gradient and the next
forward pass, for 1,134 tensors under FSDP2. It comes from a model of a GPU. Each row is one run.

| | Plain: median, mean | Spareline: median, mean | Full garbage collections: plain, Spareline |
|---|--:|--:|--:|
| e478ea6 | 101, 112 ms | 300, 314 ms | 1, 2 |
| Now | 95, 109 ms | 116, 122 ms | 1, 0 |

So the excess went from 199 ms to 21 in the median, against an aim of 20. On a loaded Xeon it was 44. The excess understates
the cost on a GPU. Plain PyTorch queues its update while the backward pass still runs, whereas we start ours only after the
commit. On that Xeon the update took the host 66 ms, of which 38 were the optimizer's own.

- **The gradients of an update are made once.** `DTensor.from_local` was over a quarter of the profile. The views of a buffer
  now serve in every step, and are made anew if an optimizer has reshaped one.
- **No tuple for each tensor.** Each of three digests built 4,536 of them, to see whether a tensor had moved. That fed the garbage
  collector too. We did not take `gc.freeze()`: the heap searches would not see frozen objects, and the collections went without it.
- **One table for all hashes** of a gradient, in place of two views for each tensor and a table for each bucket.
- **A wrong turn.** The views now outlive the update, and the search for an unsaved average of the weights took one for such an
  average, once a gradient happened to resemble its weight. A test of hidden state found that. The search now knows our memory.

## On capped links

`python benchmarks/capped_links/steps.py --turns 1 --steps N --shapes NAME` gives the ratio of Spareline's mean step to plain
PyTorch's. Spareline stored its sums, had its default checks, and saved every 10 steps. Every run passed the check of its weights.
"Midway" lacked only the change to the last buckets, below.

| Shape | N | Aim | e478ea6 | Midway | Now |
|---|--:|--:|--:|--:|--:|
| `ddp4` | 10 | 1.02 | 1.040 | 1.044, 1.052 | 1.052, 1.060, 1.047 |
| `ddp8` | 10; now 4 | 1.02 | 1.036 | 1.038 | 1.047 |
| `hsdp2`, 288 parameters | 10; now 5 | 1.02 | 1.012 | 1.015, 1.015 | 1.035 |
| `link-bound` | 10 | 1.05 | 1.290 | 1.191, 1.177 | 1.167, 1.168, 1.168 |
| `launch-bound` | 20 | 1.05 | 1.067 (a) | 0.923, 0.929 (a) | 0.983, 1.386 |
| `short` | 20 | | 1.189 | 1.248, 1.214 | 1.265 |
| `large-state` | 10 | | 1.111 | | |

(a) Against DDP with buckets of 1 MiB. A sweep then showed that 4 MiB suit it better.

The runs are few and short, and the last column is from another machine of the same kind. `launch-bound` is too noisy to say
anything: plain DDP alone took between 594 and 905 ms with its best buckets. `ddp4`, `ddp8` and `short` have not gained, and
may have lost a point or more.

**What remains is mostly passes over memory.** In `ddp4` a step is 76 to 96 ms longer than plain's 1,610, where 1.02 allows 32.
The digests at the vote and after the update, with the gradient's hash, take about 50 ms. The digest before the update and the copy of
the sum add 22 to 33, and the commit 11. With four threads on idle cores, the unfair benchmark had hidden much of that. One digest a
step would remove most of it, but would miss a write through `.data` that all hosts make alike. So we report the miss.

**Buckets have at least 4 MiB**, where they had 1. Each costs a loop that is bound by Python about 3 ms over Gloo, as the review
measured. The price is scratch memory: a host has 2.07 to 2.4 gradients of extra memory, where it had 2.05 to 2.12, and 3.8 with a gradient of 8 MiB.

**The last buckets.** Over Gloo a slice moved on only when the next one started, so the last waited for the report. Finishing it at
once took the wait for the exchange in `ddp4` from 27 and 33 ms to 20. The step did not get shorter, probably because the digest
shares its two cores with that work.

[A second attempt](the-passes-over-memory.md) tried to hide those passes.

## Under kills

`python benchmarks/capped_links/faults.py --kills 2 --seed S`, for S from 41 to 43, with Spareline and torchft side by side on 16 cores each:

| | Share of plain DDP | Median step | The two longest steps |
|---|--:|--:|--:|
| Spareline | 104, 109, 113% | 1.77, 1.75, 1.74 s | 1.92 to 2.15 s |
| torchft | 95%; two runs did not end within our 185 s | 1.87 s | 3.57 and 3.94 s |

**Do not quote these shares.** Plain DDP took 1.88 to 2.03 s a step here, for 1.5 s of compute, and its buckets had not been swept
for this shape. [Both rivals were set up badly](the-passes-over-memory.md#the-rivals-under-kills).

## Three things that the review left open

Two of its runs failed the check of the weights by exactly the last step. **The weights were right, and the check was wrong.** We ran its
patches again at e478ea6, and two of three variants failed in the same way at the first try:

1. Those variants faked the digest after an update: they reported the step's number.
2. The review's jobs took turns, so each stood still for 8 s before its last step.
3. A run pauses once its last step has committed. A host whose state was last checked that long ago then reads it, before it applies that step.
4. That real digest was not the faked one. So every host dropped its state, and the run restored step 0 and replayed 12 stored sums.
5. The benchmark records only the steps for which `run.step` returns a commit. It had 11, and computed its reference for 11.

Against a reference of 12 steps, all hosts of both runs pass. Our first guess, that a host forgets its part in the last step when the run
stops, was wrong. The benchmark now fails by name if a step is missing from its record.

A fault test hung once, with patches that we did not take as they were. `test_faults.py` passed in the one run that we made, on a heavily loaded machine.
