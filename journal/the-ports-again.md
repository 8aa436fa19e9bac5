# The ports again, under the new rule

*2027-01-02*

**The problem.** The [rule on values outside the state](../docs/ERRORS.md#values-outside-the-state) was rewritten, and many refusals were added, after [eight](eight-ports-and-their-variables.md) and [ten](ten-more-ports.md) public scripts
had been ported. Nobody knew how many of them now need a line.

Sixteen of the eighteen were ported again from the guide, with tiny models and synthetic data. The first eight were ported before the porter had read the checks' source. The loops kept their counters, meters and logs.
Some were edited in place and others retyped, and the torchvision port borrowed MAE's `MetricLogger`. The ports are not in this repository, because they are other people's code.

Each ran once for 60 steps on two groups on CPUs, with `--min-groups 2`. A host was killed at about step 12, all processes at step 27, and at step 42 the run was stopped and resumed.
The reference is the *ported* script in one process of plain PyTorch, on the same batches and random numbers. Buffers and averages of the weights were compared too.

The second column has what the guide's six steps ask for. The third has what only a refusal asked for.

| Script | In `state=` | Refused, and the line that it needs | Weights |
|---|---|---|---|
| karpathy/nanoGPT | | | Equal |
| karpathy/minGPT | | | Equal |
| facebookresearch/mae | | | Equal |
| pytorch/examples, ImageNet | A scheduler | | Equal |
| pytorch/examples, DCGAN | | | Equal |
| diffusers, `train_unconditional` | A scheduler, an EMA | | Equal |
| transformers, `run_clm_no_trainer` | A scheduler | | Equal |
| pytorch/vision, classification | A scheduler, an EMA | | Equal |
| karpathy/build-nanogpt | | | Equal |
| facebookresearch/DiT | An EMA | | Equal |
| facebookresearch/simsiam | | | Equal |
| facebookresearch/ConvNeXt | An EMA | | Equal |
| facebookresearch/detr | A scheduler | | Equal |
| openai/guided-diffusion | EMAs, the sampler's history | **Wrongly**, for a counter in its logs. It needs no line now. | Equal |
| jik876/hifi-gan | Two schedulers | For two dicts of filters that it fills anew in every pass: `host_local("mel_basis", "hann_window")` | Equal |
| facebookresearch/ijepa | | Rightly, three times: for its collator's counter, a generator of momenta, and the counts of two schedulers, which went into `state=` | Equal |

**None of the eight needs a line. Of all sixteen, one needs `host_local`, one needs more in `state`, and none needs `skip_checks`.** No run that had started rightly was halted,
also not by the comparison of new processes after the blackout or the stop. The port of MAE first kept a helper that reduces its loss on a GPU. That raised in the warm-up pass that pretends to have more ranks, and was replaced by `commit.loss`, as the guide says.

The ports led to four bugs, of which two gave wrong weights.

- I-JEPA's third refusal came [after a wrong first step](bugs/a-hook-remembers-the-warm-ups-update.md), and smaller scripts with that cause were not refused at all. That is fixed.
- guided-diffusion's refusal was needless, and the same lines [hid a value that a script's own `mean()` returns](bugs/a-method-named-mean-hid-a-value.md). Both are fixed.
- One of the three remedies for I-JEPA's schedulers [was refused again](bugs/a-count-that-a-hook-sets-is-refused.md). That has been fixed since.

After the fixes, the ports of nanoGPT, MAE, build-nanogpt, guided-diffusion and I-JEPA ran through the faults again, with equal weights. The others ran again only in one process, for at least 60 steps, and none was refused.

**Not run.** seba-1511/dist_tuto.pth, and the guide of LambdaLabsML, which is the only sharded one. Nothing ran on a GPU.
