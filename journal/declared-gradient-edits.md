# The body declares its changes of `grad`

2027-01-08

**Problem.** Under DDP, code after `backward()` sees the average. Here it sees one group's gradient, and only a linear change gives the same result either way.
We used to infer which kind a loop makes, from up to ten extra passes with gradients of about 10¹², at the start and whenever an edit of a new "kind" appeared.
[promise-e4](bugs/late-clipping-through-data-commits-steps.md) showed the limit. A loop that halves a gradient in one step, and clips it to half in the next, leaves the same trace in both. The clipped steps committed, with status 0.
Each earlier fix had added a test, a grade of factors or a bound on the tests, and scripts saw huge gradients in passes that were not marked as warm-up.

**Options.**

| Option | Verdict |
|---|---|
| Test every edited pass | It closes the bug, but a loop that scales its gradient becomes at least twice as slow. |
| Give the body DDP's semantics: average before `backward()` returns | Standbys and replays never run the body. And a redone exchange would change an average that the loop has already clipped. |
| Refuse every change | Tied pipeline stages must sum a gradient, and a pipeline schedule scales by default. |
| Refuse every change that is not declared | Chosen. Nothing is inferred, so there is no narrower case left to find. |

**What it gains.** The enlarged passes, the kinds of edit and the tests in mid-run are gone. A warm-up has one pass fewer, and up to ten fewer for a loop that edits.
A loop whose factor varies ran 75 to 136 passes for its first 30 steps, and now runs no extra one. The watch itself costs what it did: with 1,134 small tensors on a busy machine, 48 ms a step before and 45 ms in the prototype. Its hooks and its two norms for each tensor are all still there.

**What it costs.** A correct `grad /= n`, a mask, `clip_grad_norm_(..., inf)` and an average by hand need one more line. The block is trusted: a script that clips inside it gets each group's gradient clipped.
Clipping through `.data` with a limit that is never reached used to be refused at the start. Now it runs, with the right result, and is refused in the first step in which it changes something.

**What needs no declaration.** We first meant to wrap a stage's `scale_grads`. But the zero-bubble schedules also take the weights' gradients from `autograd.grad` and add them up by hand, so the whole `step` of a schedule counts as a block.
A sum or a mean in place passes through our own process group, which tells the watch when it begins and when it has been waited for. A maximum is not linear, and is refused.

**What the first prototype got wrong.** It only took new marks at the end of a block, so clipping *before* the block was forgiven. Now the gradients are compared on the way in too.
It also refused a loop that averages by hand only `if world_size > 1`, for what that did in the warm-up pass that pretends to have more ranks.
The second version read the storage of every gradient, which the result of a functional collective lacks. The old case `functional-gradient` showed that.

**Damage or an edit?** A write that autograd counts is the script's, and is refused at once. One that shows only in the norm may be damaged memory, so the pass is repeated.
If the same gradient changes again, that is the script, and the run halts. If another one does, the process starts over: a machine that computes norms wrongly must not halt the run in the script's name.
A pass that ends with a NaN is never repeated, because that [would hide its machine from the leader](bugs/a-dropped-pass-hides-a-nan.md).

**What is not seen.** A change between two backward passes that reach the same parameter. `zero_grad()` there is how a GAN is written, and under DDP's `no_sync` that gradient is the rank's own too.
Nor is a change of a sparse gradient seen, or an uncounted write that leaves the float32 norm as it was.
A gradient that no hook has seen, as one from `torch.func.grad`, has no mark. It is refused if it has had a counted write, but a new tensor that was clipped on the way passes.
To refuse all such gradients would also refuse zeros for an unused parameter, and every correct loop of that kind.

**What a review found.** Plain accumulation was refused if the model concatenates or stacks its weights, as a fused projection or a layer of experts does. Their gradients are views of one tensor, and share one count of writes,
which autograd raises for all of them when it adds to one. The count now belongs to the storage. And `clip_grad_norm_` passed in silence after `torch.func.grad`, or after `torch.autograd.grad` from a later step on.
The forms of `zero_grad`, logged norms, a gradient penalty, reentrant checkpointing, weight normalization and `torch.compile` held, all with two backward passes where that applies.
