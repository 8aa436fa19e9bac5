# Eight ports, with their own variables

*2027-01-01*

**The problem.** The [checks of a script's variables](before-each-step.md) and the comparison of warm-up gradients had met only our own tests. The
[earlier ports](ten-more-ports.md) were not kept. A check that halts, warns or stalls on ordinary meters would be found first by a user.

Eight public scripts were ported from the guide, before the porter had read the checks' source. The porter did know this journal. The loops kept their
counters, meters, timers, evaluations and logs, with tiny models and synthetic data. Most loops were retyped around the original helpers.
The ports are not in this repository, because they are other people's code.

Each ran for 60 steps on two groups on CPUs, once without faults and once with a host killed at step 22 or 23. The reference is the *ported* script in one process
of plain PyTorch, on the same batches and random numbers. So it tests Spareline, and not whether the port means what the original does.

| Script | Loop | What is special | At the first try |
|---|---|---|---|
| karpathy/nanoGPT | `batches` | Globals, a rate set by hand, a running MFU | Right |
| karpathy/minGPT | `batches` | A trainer class with callbacks, `self.loss` and `self.iter_num` | Right, with 6 extra passes on each host |
| facebookresearch/mae | `batches` | A `MetricLogger` around the loop, a rate for each iteration | Right |
| pytorch/examples, ImageNet | `train` | Five `AverageMeter`s, four of them updated before the step | Right, with a **needless warning** and **16 extra passes** on each host |
| pytorch/examples, DCGAN | `batches` | Two optimizers that take turns, and logs that span both turns | Right |
| diffusers, `train_unconditional` | `train` | An `EMAModel` that is copied into the model to sample | Right, but **a save failed** and was repeated |
| transformers, `run_clm_no_trainer` | `batches` | accelerate, accumulation, a running loss | Right |
| pytorch/vision, classification | `batches` | `enumerate`, `SequentialLR`, `AveragedModel`, mixup in `collate_fn` | Right |

**All sixteen runs had the reference's weights bit for bit, and none was refused or halted.** Five scripts had no blemish at all.

- **The extra passes.** Each meter had its own schedule of tests, and an accuracy often keeps its value for a few steps, which counted as a pause.
  They are gone since [values that a pass reads and then changes are left alone](what-may-be-set-back.md).
- **The warning** named a meter's `sum`, because the loop also calls a tensor's `sum()`. Such a call no longer counts as a read.
- **A second warning** came with the first of these changes. minGPT's port calls its `Run` `self.job`, so `run.step` was not found, and the logging counted as part
  of the pass. Any name to which the same file assigns a `Run` is now recognized.
- **A third** came with it too, in a plain Lightning script that we ran beside the ports. It named Lightning's own `_current_fx_name`, which is now left out.

After these changes all eight ran again through the kill, with equal weights, no warning of a check, and no extra pass.

## Weights that are swapped for an evaluation

Saves and resyncs copy the live tensors on another thread, and so can read the EMA in place of the weights. The digests reject such a copy. In a script that was made to collide,
4 of 8 saves failed once, and a resync waited for the end of a 30 s evaluation. No host was evicted. To hold back all copies during `run.evaluating()` would delay the saves and
resyncs of every script, for the sake of those that swap. So we did not build that. The guide says how to avoid the swap, and a test covers it.

## A wrong port, on purpose

The easiest mistake with nanoGPT is to keep `iter_num += 1`, and to read it in the hook that sets the learning rate. The counter then includes the warm-up passes.
That run ended with status 0, no warning, and weights that were off by 0.003. After a kill it halted, because the new host's update differed.
We had followed only the names that lead to the *gradient*. The optimizers' hooks are now followed too, so the terminal names `iter_num` in the first steps.
It is a warning and not a refusal, because no test repeats an update with the value set back.
