# The batch or the machine: try it elsewhere

2027-01-01

**Problem.** Dead machines were handled, but bad numbers were not. One sample with a NaN took its group out for
good: in one PyTorch run, 380 of 400 steps lacked that group, and the run then "stopped cleanly". A few seconds
of NaNs on every host halted the run until a person came. A finite but wrong gradient was committed. The leader's
`non_finite.rs` told a bad batch from a bad host by remembering which hosts had failed on which batch, in memory
that a change of leader erased, and it could do nothing with the answer.

## The rule

A doubtful batch is computed again by another group, from the same state, before the step commits. The same
result means the batch, and another result means the machine. A failed pass, an outlier, a host that was caught
before and a sampled step are only four reasons for doubt. [BAD-DATA.md](../docs/BAD-DATA.md) has the behaviour.

The checks run in a round of their own, in which nobody exchanges gradients or votes, so a doubtful gradient cannot
commit by a race. Hosts report what came of each pass until the step ends. The verdict is a function of those
reports and the log, and a new leader reaches the same one.

We considered two other places for the second computation, and built neither.

- **A spare in the same slot**, as before. It needs a spare and a resync for each doubt, and by then the state has
  moved on, so two finite gradients cannot be compared.
- **A group that sits out the next step.** It stalls nobody, but it also computes from a later state, and it is
  impossible at the quorum. For samples it costs the same: one step in which every group checks its neighbour
  takes as much as each group sitting out once.

**Who measures.** The reducers see every group's gradient, and we first meant them to report each one's norm. But
a check is never exchanged, so its host must measure it anyway, and a norm for each group in each vote grows with
the square of the groups. Each host therefore reports two numbers about its own gradient, in the pass over memory
that already looked for NaNs. The price is that damage after that pass is not seen.

**Why two numbers.** An error that is independent of the gradient changes the norm only in the second order: noise
of 10% changes it by 0.5%. The plain sum of the elements changes in the first order.

## What the simulator corrected

| Version | What happened | Now |
|---|---|---|
| A checker that failed proved itself by computing its own batch again, and then all groups waited for the next batch. | With steps of 16 s, a bad batch stalled the run for three passes, against the promise of 30 s. | The step goes on without the doubtful group. The checker's ordinary pass in the next step is its proof, and the skip is logged with that commit. Only a run at its quorum still takes three passes. |
| A group that failed alone was evicted, so that a spare would try. | It held the last copy of the state, so it was never replaced. | A spare resyncs beside it and takes over. |
| That applied whenever one group trained alone. | Two groups with a bad batch each replaced one another for ever. | It applies only to a run of one group. |
| Each catch doubled a host's quarantine. | A run at its quorum caught one host eight times within a step, and later left it out for two minutes. | A step counts once. |
| An outlier was confirmed by any norm within a factor of two, to allow for passes that are not reproducible. | Two bad machines confirmed each other, and a wrong step committed: three seeds in about a million. | Outliers must agree within the tolerance. One that no group can reproduce is retried, and then skipped. The simulator's wrong factors are now only 3% apart. |

One older test then failed for an older reason. A host that woke from a pause was blamed for a broken link, because
its neighbour's pings had gone unanswered meanwhile. Such silence now counts only from the host's return.

The outside audit found that `spareline log --json` gave earlier steps a `batches` field once a later batch was
skipped, so that an answer was no longer the beginning of the next. The field now begins at the first skip.

**Two machines that are wrong alike.** To survive a checker that hangs, we later gave a doubtful batch to two groups at once. The outside audit's
`miscompute-majority` then committed gradients that were a thousand times too large. Two of three groups had the same fault, the second checker was the other
bad group, and the pair outvoted the sound one, which was evicted. The simulator could not see it, because it gave each bad machine another factor, and the
outside audit was not yet part of CI. Now a group whose own gradient is an outlier cannot vouch for an outlier while any group is ordinary. The price is
one more pass when real outliers outnumber the ordinary groups of a step.

That left the step in which no group is ordinary, because the sound ones have real outliers. Our first idea was to trust a group that gets an ordinary
result in a check. But two sound groups with real outliers, beside a machine whose gradients are a thousand times too small, report exactly the same
figures. No vote can decide that. So each group checks the next, and such a step commits only if the whole ring agrees. Otherwise its batches are skipped after the
retries, and the next ones show who is wrong. That costs a minute, and takes two rare events in one step. A gradient that has vanished now needs
the same confirmation as one that is too large.

Within minutes a seed (3807024311) showed what that had been hiding. A group that had trained alone has the only batch of its replayed steps, so an outlier
among them had no checker, and the replay halted. Large outliers had always done that. Groups without a batch now belong to the ring.

The audit showed that the next batches do not always help. In a real spike the weights are the cause, so they are outliers too, and one wrong
machine made the run skip batches until it halted. The case that cannot be decided needs an ordinary result somewhere in the ring. Without one, a third group now
decides, as it does in a sampled check.

## What is caught in a real model's gradients

    PYTHONPATH=examples python experiments/wrong_gradients/offline.py 1500 16 1
    PYTHONPATH=examples python experiments/wrong_gradients/offline.py 3000 2 2

The script trains the model of `examples/gpt.py` as four groups, on a CPU. At every tenth step it damages copies of
one gradient, and applies the two tests with their default settings. The table adds up both runs, 450 trials.

| Damage | Caught at once, as an outlier | Caught if the step is sampled |
|---|--:|--:|
| Every element times 1,000, or zero | 100% | 100% |
| Every element times 5, or times 1.02 | 0% | 100% |
| Every element times 1.005 | 0% | 0% |
| Every element negated | 0% | 97% |
| A tenth of the elements zero | 0% | 97% |
| A thousandth of the elements zero | 0% | 35% |
| Noise of 10% of the norm | 0% | 91% |
| The top exponent bit of one element | 89% | 100% |
| A middle exponent bit of one element | 0% | 77% |
| The top mantissa bit of one element | 0% | 0% |

The last rows say what a sample would see. A single flipped bit is hardly ever in a sampled step, so samples
find machines that are wrong often, and not rare events. On a GPU the sum covers an eighth of the tensors in each
step, to save kernel launches, so damage to one tensor is found less often than here. We have not run that.

**False alarms.** With batches of 16, no sound norm was more than 1.54 times outside the usual range in 1,500
steps. With batches of 2, the worst of 3,000 steps was 4.51 times outside: one false alarm at a factor of 3, and
none at 5 or at the default of 10. A false alarm costs one pass, and blames nobody.

**The tolerance.** Adding a batch's samples in the opposite order changed the summary by at most 9e-7 in float32,
and 1.1e-4 under bfloat16 autocast. That stands in for nondeterministic kernels, which we could not measure on a
CPU. The default of 0.01 leaves a factor of 90. Our first attempt at this measurement showed errors of 70%,
because the other order also drew other dropout masks. A script whose randomness does not follow from the batch
looks like that, which is why three different results convict nobody and are counted as inconclusive.

## How soon, and at what cost

    PYTHONPATH=examples spareline run --groups 3 --spares 1 --dir runs/wrong \
        experiments/wrong_gradients/live.py 2400 300 1.05

One host made its gradients 5% too large from step 300 on. The first sample, at step 749, caught it, and the log
said: `its gradient was wrong by 5%, as g0 showed on batch 748 of g1; its work in steps 1 to 748 was not checked`.
So 449 wrong gradients had committed. That is the trade at 0.2%: a subtle error lives for up to about 750 steps.

No other host was blamed in 2,400 steps. Step 749 and the two steps at which the next samples were due each took
0.16 s, against a median of 0.05 s. That is 0.24% of the run, a little above the setting. The machine was heavily
loaded, and the leader spaces samples by the steps just before each, so this is not a careful figure.

`scenarios/bad-data.toml` passed on four seeds of four, on the same loaded machine, with goodputs of 88.4%, 87.0%,
86.9% and 86.9%. The first of those ran before skips were deferred. Two later runs, with stored sums and at a load
average above 100, kept every promise but missed the goodput, with 82.8% and 81.6%. Their median step took 11% longer
than the ideal. We have not separated the load from the change.
