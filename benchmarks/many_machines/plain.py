"""The fastest plain way that we know to average gradients among distant machines."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import torch
import torch.distributed as dist
from torch import Tensor
from torch.distributed.tensor import DTensor

#: Starts to average a bucket in place. The result waits for that.
Average = Callable[[Tensor], Callable[[], object]]


def local(tensor: Tensor) -> Tensor:
    return tensor.to_local() if isinstance(tensor, DTensor) else tensor


def by_all_to_all(group: dist.ProcessGroup) -> Average:
    """Among 48 machines, these two exchanges replace the 94 hops of Gloo's ring."""
    size, thread = group.size(), ThreadPoolExecutor(1)

    def average(flat: Tensor) -> None:
        widths = [len(it) for it in flat.tensor_split(size)]
        mine = [widths[group.rank()]] * size
        dist.all_to_all_single(blocks := torch.empty(sum(mine)), flat, mine, widths, group)
        dist.all_to_all_single(
            flat, blocks.view(size, -1).mean(0).repeat(size), widths, mine, group
        )

    return lambda bucket: thread.submit(average, bucket.view(-1)).result


def during_backward(
    weights: Sequence[Tensor], buckets: int, average: Average
) -> Callable[[], None]:
    """Averages each bucket as soon as its gradients are ready. Call the result after the pass."""
    waits, copies, count = [], [], -(-len(weights) // buckets)

    def pack(bucket: Tensor, ready: list[Tensor], nth: int, weight: Tensor) -> None:
        bucket[nth].copy_(local(weight.grad))
        if isinstance(weight.grad, DTensor):
            copies.append((local(weight.grad), bucket[nth]))
        else:
            weight.grad = bucket[nth]
        ready.append(weight)
        if len(ready) == len(bucket):
            ready.clear()
            waits.append(average(bucket))

    for first in range(0, len(weights), count):
        members = weights[first : first + count]
        bucket, ready = torch.empty(len(members), *local(members[0]).shape), []
        for nth, weight in enumerate(members):
            weight.register_post_accumulate_grad_hook(partial(pack, bucket, ready, nth))

    def wait() -> None:
        while waits:
            waits.pop()()
        while copies:
            Tensor.copy_(*copies.pop())

    return wait
