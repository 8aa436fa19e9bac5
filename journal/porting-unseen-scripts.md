# Porting scripts that Spareline had never seen

*2027-01-01*

**The problem.** The tests' scripts were written together with the package. So someone who had written
neither wrote new ones, in the style of common code bases, and looked for runs that end with status 0
and other weights than plain PyTorch. The author read the package's source before writing them, and
aimed some at gaps seen there.

Each ran for 45 steps on CPUs, with real processes, a spare, a kill and a blackout. The reference follows
the step log, and runs the code after `backward` on the averaged gradient, as DDP would.

```sh
python experiments/ported_scripts/compare.py /tmp/ported Vision Gan ClipByHand
```

| Recipe | Largest difference before | Now |
|---|---|---|
| `Vision`, `NanoGpt`, `Gan`, `Branches`, `Streaming`, `Contrastive`, `Pretrained` | 0 | 0 |
| `LinearEdits`: `grad` changed through `.data`, numpy and foreach, after its bucket had left | 0 | 0 |
| `ClipByHand` | 0.099 | Refused. In a hook: 0. |
| `Noise` | 0.34 | Refused. |
| `FreezeInTheLoop` | 37 | 0 |
| `EmaInTheLoop` | 0.2 | Refused. |
| `UnnamedContextParallel` | 0.29 | Refused. With `data_parallel`: 0. |

**The wrong guess** was that the new exchange would break, above all where a wrong bucket had already
been written to a stored sum. It did not. All five differences were in what the loop's body means.

## Edits after the backward pass

The exchange sent exactly what the loop had left in `grad`. But under DDP that code sees the average,
and clipping or noise does not commute with averaging. Only torch's own clipping functions were
refused. These options were weighed, and only the last was built:

- **Refuse every edit.** That would refuse `grad /= n` and a pipeline schedule's default, which are right.
- **Compare `grad` before and after.** Clipping by norm then looks like scaling, or like nothing while
  the limit is not reached.
- **Trace operations.** That misses numpy, and a dispatch mode gets in the way of `torch.compile`.
- **Make the warm-up pass's gradients huge**, and see whether they still are at `run.step`. The pass is
  thrown away anyway. The price is that a script which prints its norm in that pass prints 10¹² or more.

The first version divided each gradient by its largest element. That made a scalar's gradient the same
on all ranks, and would have blinded the check for gradients that a group forgets to average. It now
scales by a power of two.

## Freezing at a given step

`if step == 4: layer.requires_grad_(False).eval()` never ran on a host that joined later. A refusal
cannot tell this from `requires_grad_(step % 2)`, which is right. So these flags now travel with the gradient,
and a commit takes on any group's switch. They are among the summed notes and not among the buffers,
because buffers cost a model that has none a broadcast in every step.

Numbers that the body sets once, such as a dropout rate, still stay on their host. They cannot be
committed in the same way, because modules also keep the lengths of their caches in such attributes.

## An EMA outside `state`, and a mesh without names

Parameters of modules outside the model are sampled during a host's first 128 commits. One that
keeps changing, and that equals no saved tensor, is refused.

The first rule for context parallelism refused every unexplained process group among FSDP2's ranks. That
would have refused a group that is only used for barriers or counts, as in our own `setup_script.py`. The rule
now needs floats to pass through the group in the warm-up pass.

## What was still not seen

The first two were [closed later](hidden-state.md).

- Clipping or noise that begins at a later step, is applied to float16 gradients, or to gradients that
  the script assigns from `torch.autograd.grad`.
- An EMA in a plain dict of tensors, and numbers that the body sets once.
- Context parallelism over all of FSDP2's ranks, on a mesh without names.
