# Plain PyTorch's result, or a refusal

*2027-01-01*

**The problem.** Ordinary training scripts ended with status 0 and a wrong model. An expert bias that
`on_step` changed was put back. A scheduler that was no `LRScheduler` was saved and never stepped. A new
learning rate was overwritten by the checkpoint's. A batch function that read an iterator repeated samples.
The digests noticed none of this, because every host was wrong in the same way.

**How we looked for more.** [`test_plain_pytorch.py`](../python/tests/test_plain_pytorch.py) runs each
script twice: as a plain loop, and under `Run` with discarded attempts and a change of host halfway. The
two must agree bit for bit, or `Run` must refuse the script by name. A stub takes the place of the native
host, so that a case needs no process of its own.

```sh
pytest python/tests/test_plain_pytorch.py python/tests/test_loop.py
```

The schedulers of timm, torchtitan and accelerate went through the same comparison once, by hand, and
passed. (torchtitan's class was loaded from its file, without the rest of the package.) The test suite has
only imitations of them. The real accelerate found a crash that no imitation had: its optimizer wrapper
never calls `Optimizer.__init__`, and so has no hooks.

## The decisions

These were decided by argument and by the cases above. Only the last has a measurement.

**Whatever an update changes is state.** That covers buffers, frozen parameters, `requires_grad` and the
modules' plain attributes. The earlier rule refused a change of a frozen parameter by its version counter,
which an edit through `.data` does not advance.

**The script's settings are saved with the state.** A sharded host joins before it has an optimizer, so
the leader cannot compare its learning rate. Every resume and resync installs a shard, so the comparison
happens there. The same record tells `--from-store` whether the script asks for something new or only
repeats what the earlier run began with. Always keeping the script's rate would have restarted the
schedule of every run that only changes its number of groups.

**Schedulers are recognized by shape, and stepping one twice is refused.** We considered stepping a
scheduler only if `on_step` had not. That is silently wrong for one that `on_step` steps once per epoch.

**The warm-up pass decides which unsaved tensors are state.** Treating every non-persistent buffer as
state would send rotary tables and masks with each gradient. Treating none as state loses a router's
counts. Integer attributes that a pass changes are not carried from the lowest group in the same way: a
cache's length would then arrive without its cache. A counter among them is refused instead.

**`divide_by` takes a summed loss.** A weight on a mean loss looks simpler, but FSDP2 has averaged the
ranks' gradients before `run.step` could apply it.

**A failed resync is followed by one in a single chunk.** A host that resyncs applies steps to a partial
state, which goes wrong if `on_step` computes one chunk from another. Using one chunk for every script with
an `on_step` would make each recovery source copy its whole state. We expected such a resync to fail for
ever without the fallback. It does not: in one pair of runs with real processes, on a loaded machine, the
whole test took 14 s without it and 8 s with it. We think that a later attempt passes when the stale chunks
happen to be current. So that test could not tell the two apart, and a unit test replaced it.

## What stays invisible

A variable of the script that is not in `state` cannot be seen. Neither can an attribute that changes
irregularly in the loop's body, or clipping that does not use `torch.nn.utils`. The check for clipping wraps
a private helper of torch while the body runs; the tests fail if a version of torch stops calling it.

Saving attributes is not free. With an `on_step` or a hook, each update reads all modules' attributes twice.
That took 7 ms for 500 modules, under cProfile on a loaded CPU.
