# The body gets a private batch

2027-01-08

**Problem.** A batch is computed more than once: in the warm-up, in a redone step, in a check, and on a new host. If the body writes into
memory that the source keeps, as `x /= 255` does to `data[i:j]`, each of those passes sees other values.
[The earlier rule](bugs/a-body-writes-into-the-dataset.md) inferred from two loads of the first batch which parts the source keeps, and compared samples of them in each step. Four faults showed that it could not be completed.

| Id | What happened |
|---|---|
| promise-e7 | A write was missed if the first batch was a copy, or if it lay outside the sample of a large part. The job ended with status 0 and other weights. |
| batch-f5 | The `.grad` of a kept input was dropped by a special case, which differs from plain PyTorch and was no stated rule. |
| batch-hang | The probe loaded more batches only on a rank whose source keeps memory. A batch function with a broadcast then hung at the start: nothing had begun after 100 s. |
| stream-copy | A stream kept its latest batch with `deepcopy`, which copies a view's whole storage: 270 ms a step for 32 bytes of a tensor of 256 MiB. |

**Options.**

| Option | Cost of a slice of 32 images of 224 by 224 | Verdict |
|---|--:|---|
| Compare samples of the kept parts, and refuse a change | 19 ms a step | It leaves promise-e7. |
| Load each batch twice, and compare all of it | A second load | A stream cannot. |
| Copy every batch | One copy, also of every collated batch | Right, but the usual loader pays for nothing. |
| Copy what somebody else holds | 5.1 ms in the first prototype, 1.3 ms now, and 0.04 ms for a collated batch | Chosen. |

The first and the 5.1 ms are from a busy machine. The others are the thread's CPU time, as the median of 21 calls. Two slices of 8 by 2,048 tokens take 0.07 ms, where the comparison took 0.6 ms.
A batch of many parts pays about 11 µs for each tensor, copied or not. The stream above now takes 3 ms a step.

**Why a copy is right after all.** We had undone a copy once, because plain PyTorch keeps such a write for the next epoch. But a plain restart loses it too, and `x /= 255` on a slice is a bug there from the second epoch on.
With the copy the result does not depend on faults, which is what we promise. So it is the contract, and a write that PyTorch counts gets one warning. A worker's batch and a stream's get none.

**How to know who holds the memory.** We had written that only a second load tells a slice from a copy. That was wrong. The batch is rebuilt from new views, and the loaded object is dropped.
A storage's use count, or the reference count of an array's base, then shows whether anybody else has it. The use count is one more private name of PyTorch's.

**What the first prototype got wrong.** Counting bytes showed these, and `test_private_batch.py` counts them now.

- It copied every numpy array.
- It copied a worker's collated batch, because shared memory cannot be resized and so looked borrowed.
- A stream's microbatches still went through `deepcopy`, with their whole storage.
- It copied inputs and shifted targets apart, which doubled the bytes and ended their overlap, and it wrote out an expanded mask. Now the span that the views cover is copied once, unless that is more than the views themselves.
- It wrote its copies into the source's own dict through a mapping that wraps one. It also passed over slots, callable objects such as graphs, and anything deeper than six levels.

**What is still copied without need.** A tensor from `torch.from_numpy`, since nothing leads from it back to the array, and an array from `Tensor.numpy()`. Sparse and nested tensors, and subclasses of arrays.
A stream always copies once for the body, because it keeps the batch for a repeated pass and for a checker. A slice is copied twice there, since the loader may refill its buffer meanwhile.

**What is not copied.** A batch may refer to the model, its parameters and buffers, an optimizer or a `Dataset`, and these stay themselves. So does a read-only array, which is the way to pass a large table.
An object with `__del__` stays too, since dropping its copy would close the original's file. What only a function or a generator in the batch can reach is out of sight.

**What a review found.** Somebody who had not written it passed ordinary containers through it.

| Batch | What happened | Now |
|---|---|---|
| A wrapper whose `__getattr__` forwards, or a dict that refuses assignment | `copy.copy` raised, so the batch stayed shared in silence, and a write reached the dataset. | The shallow copy is then made without the class's own methods. |
| A class whose `__setstate__` adopts the dict | The copy shared its attributes with the source. | It gets a dict of its own. |
| A dict with `self.__dict__ = self` | Items and attributes came apart: after `batch.x = f(batch.x)`, `batch["x"]` was the old one. | They stay one. |
| A tuple with a constructor of its own | It came out nested in another. | Only the tuple's own constructor is used. |
| A batch that refers to the model or to a read-only table | The warm-up's copy duplicated both, although the guide recommends such a table. | They stay themselves there too. |
| Lists of 131,072 numpy integers, or of as many pairs | 450 and 580 ms a step | 4 and 52 ms. As many plain integers take 5 ms. |

Dataclasses with slots, `BatchEncoding`, `ModelOutput` and `PackedSequence` held.

A copy is another object, so `batch.task is SUMMARIZE` is false if that is an instance of a plain class, as it is with a loader's workers. We tried to let an object stay itself if it compares by identity and holds only numbers and strings.
But a sample such as `Example(path, label)` looks the same, and a write to it would then differ between passes. So this is in the guide, and an `Enum` or a name does the job.
