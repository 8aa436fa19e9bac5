# Noise is declared, and never learnt

## The problem

Two passes over one batch differ on a GPU, because atomics add in any order. The leader used to measure that noise in a dispute, remember it, and excuse ten times as much.
Each rule that bounded this left a narrower wrong result: hidden state that wobbles (samples-b2), gross errors that vary (seeds-c1), and a rank four times too small once `tolerance` was raised to 0.12.
Noisy hosts were not compared with the log at all (newhosts-b1). The rules for drift, faint ranks, reach and slips had grown to about 200 lines.

No inference can work. For each such fault there is a healthy script whose kernels add the very same error in each pass, and the leader gets the same reports from both. Only the user can know which it is.

## The rule

`tolerance` is the only bound. A larger difference that no majority settles halts the run, and the halt prints the value that would have passed.
How far hosts differ from themselves is still computed, in `leader/verification/review/repeats.rs`, but only to withhold blame and to distrust an agreement by chance. It lets nothing commit.

A halt for healthy noise is then a real cost, so the comparison had to change first.

## Which comparison

`experiments/gradient_noise/measure.py` trains a transformer of 12 layers in bfloat16, with 16 experts or none. **All figures here are from a CPU that imitates unordered additions.** The script also runs on a GPU, with real kernels.

Noise is from 209 steps of the mixture, each computed twice, with one expert on each of 16 ranks. Errors are medians, from a run after 75 steps. The first three strike one rank. All are in percent.
"Each" is the worst rank by its own norm, "floor" is the same by at least a typical rank's norm, and "together" is the root of the sum of all ranks' squares, by the group's norm.

| Measure | Noise: median | Worst | A quarter of the size | Wrong sign | A tensor zeroed | Wrong batch |
|---|--:|--:|--:|--:|--:|--:|
| Norm, each (before) | 0.14 | 1.18 | 75 | 0 | 0.26 | 66 |
| Norm, floor | 0.09 | 0.39 | 38 | 0 | 0.22 | 66 |
| Norm, together | 0.05 | 0.31 | 9.5 | 0 | 0.06 | 45 |
| Plain sum, each (before, on a CPU) | 0.83 | 2.0 | 28 | 38 | 0.02 | 122 |
| Plain sum, together | 0.26 | 0.53 | 3.9 | 5.3 | 0.01 | 37 |
| Every eighth tensor, each (before, on a GPU) | 0.28 | 1.2 | 3.6 | 11 | 0 | 34 |
| Every eighth tensor, together | 0.06 | 0.53 | 0.55 | 1.6 | 0 | 8.4 |
| Sum with pseudo-random signs, each | 1.5 | 11 | 42 | 176 | 2.8 | 233 |
| The same, together | 0.41 | 1.6 | 5.8 | 25 | 0.59 | 102 |
| Four such sums, together | 0.44 | 1.2 | | | | |

The dense model's norm moved by 0.02% at most, and its sums by 0.6%.

- **Counting the ranks together** cuts the worst noise by a factor of 2 to 7, and needs no case for faint ranks. It loses one rank among hundreds, so a rank's norm also has a bound by the floor.
  Under FSDP one rank's error spreads to all shards anyway.
- **The sum needs a bound of its own.** Noise is nearly orthogonal to the gradient, so the norm hides most of it, and no linear measure does.
- **Signs do not lower the noise.** We expected that they would. They estimate the true distance, which a plain sum understates as often as it overstates it. What they gain is that errors show at their size.
- **Four sums** gain a quarter in the tail, for four times the work and larger messages. Rejected.
- **No measure sees one zeroed tensor** of an average size among a hundred, at any bound that noise passes.

**The signed sum is what hosts report.** A GPU takes it in the kernel that hashes the gradient anyway. For 1,134 tensors that saves 142 launches and an eighth of a pass in each step, and adds none.
PyTorch's operators cannot do that without a further pass or a launch for each tensor, and a host does not know before its pass whether it will be compared. The changed kernel passes in Triton's interpreter and on the fake GPU, and compiles for an H200.
It was held back at first for a check on a real GPU. Meanwhile a GPU summed every eighth tensor, and [mostly missed](bugs/9c8-K16-a-check-misses-a-wrong-sign.md) a wrong sign, or a wrong batch with the same norm.
The signs must follow a parameter's place and not the list of those that have a gradient, because noise can leave an expert without a token.

## The wrong guess: 1% is enough

The first version kept the default of 1%, since twelve pairs of passes gave 0.13% for the norms together. Its test with real processes halted at step 40, with 2.4%. The noise has a long tail, because a token that goes to another expert changes its whole gradient.
These are from 150 steps of that test's model, which is smaller and keeps its residual stream in bfloat16, on four ranks:

| Model | True distance: median, worst | Norms together | Plain sums together | Plain sum, each |
|---|--:|--:|--:|--:|
| With attention, 256 to 2,048 tokens | 1.3, 3.4 | 0.10, 1.1 | 0.8, 3.0 | 1.5, 7.5 |
| Without attention, 1,024 tokens | 2.1, 9.0 | 0.30, 5.8 | 1.5, 8.5 | 5.3, 29 |
| Without attention, 4,096 tokens | 3.6, 14 | 0.62, 8.3 | 3.4, 14 | 7.5, 31 |

The test's first model had no attention, and one order of additions for all tokens. So all spaces in the text had one hidden state and changed their expert together, and the noise *grew* with the batch. No real model is like that, and the test's model now has attention.
But that one reaches 1% too. So the default for kernels that are not exact is 5%: fifty times the median, and over four times the worst. Exact kernels keep 1% and their comparison rank by rank.

Outliers keep 1% too. With 5%, two machines with gross errors of nearly one size confirmed each other in the simulator's seed 14889. A real outlier whose noise is above 1% costs a retry.

The price is that a dense model on a GPU misses errors between 1% and 5% unless it sets `tolerance`. Before, it caught those until it had learnt some noise. A model like the last two rows halts, and is told what to set.

## A majority among noisy hosts

A host was blamed only if it was ten times as far from two others as they were apart. With a declared noise of a tenth, sound hosts are seldom that close, so a rank that was four times too small halted runs that had spares (noise-f1).
Three times is now enough if it holds for every result of that host, of which there are at least two. With noise of ten times the tolerance, the simulator's runs halt, and under one in twelve also blames a sound host first.

## What cannot be decided

Each of these is a sentence of [the contract](../docs/GUARANTEES.md#what-is-not-caught).

- **A breach within the tolerance.** A hidden value that moves each compared pass by less than `tolerance` gives the reports of a correct script with that much noise, which must go on.
- **A value that changes after the last logged pass** (the rest of newhosts-b1). Take two runs, in one of which a file appears after that pass. All processes then end. The log, the checkpoints and every pass of a new process are the same in both,
  so Spareline does the same in both, and to refuse would refuse every correct resume. A plain restart loses such a value too.
- **An error that all compared machines share** (reader-e1). One group always gets A. The other gets B at first, and then A. Either A is wrong and the second machine has caught the same fault, or B was a fault that has passed. The reports are the same.
  To demand a third opinion would halt every run of two groups without a spare at each passing fault.
- **A subtly wrong gradient in a step that is not checked.** It is finite and no outlier, so some other batch could have given it. Only computing every batch twice would show it, which `sample_share = 1` does at half the throughput.

## A second look

**Three models that were written before this default** were measured by the leader's own formula, on four ranks, with additions in a random order. In percent:

| Mixture of experts | Steps | Median | Worst | Steps over 1% |
|---|--:|--:|--:|--:|
| 3 layers, 8 experts | 592 | 0.13 | 1.0 | 1 |
| 12 layers, 8 experts | 110 | 0.09 | 3.0 | 2 |
| 12 layers, 16 experts | 78 | 0.12 | 1.1 | 1 |

So 1% is too narrow for models that nobody had tuned, and 5% holds. But the margin is under two, and not four. The test with real processes has too few steps to meet that tail: it shows that the parts fit, and does not guard the default.

**"A real outlier whose noise is above 1% costs a retry" was wrong.** In a loss spike all gradients are outliers. With 16 or 48 groups some batch was beyond 1% in every try, and in six of six runs a healthy host was evicted,
because two of its three results were close by chance. The narrow bound now only says whether two outliers need a third. Three within `tolerance` confirm each other, and no difference within it is anybody's fault.
Our first version counted any three, so a fourth that was wrong went unnamed. Two older tests showed that.

Left as it is: one host whose kernels are not exact widens the default for the whole step.
