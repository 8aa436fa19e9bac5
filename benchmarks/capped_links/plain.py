"""The fastest plain ways that we know to average gradients among distant machines."""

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


def by_site(size: int, sites: int, ranks: int = 1) -> Average:
    """Adds up within each site first, and swaps the partial sums with one peer in each other site.

    The `size` groups of `ranks` processes fill the sites in turn. Each of the three stages has a
    thread and a process group, so that buckets overlap.
    """
    grid = torch.arange(size * ranks).view(sites, size // sites, ranks)
    rows, columns = grid.movedim(1, 2).flatten(0, 1), grid.movedim(0, 2).flatten(0, 1)
    there, across, back = (
        dist.new_subgroups_by_enumeration(it.tolist())[0] for it in (rows, columns, rows)
    )
    threads = [ThreadPoolExecutor(1) for _ in range(3)]

    def average(bucket: Tensor) -> Callable[[], object]:
        flat, hosts = bucket.view(-1), there.size()
        widths = [len(it) for it in flat.tensor_split(hosts)]
        mine = [widths[there.rank()]] * hosts

        def add() -> Tensor:
            dist.all_to_all_single(blocks := torch.empty(sum(mine)), flat, mine, widths, there)
            return blocks.view(hosts, -1).sum(0).repeat(sites)

        def swap() -> Tensor:
            dist.all_to_all_single(
                sums := torch.empty_like(added.result()), added.result(), group=across
            )
            return (sums.view(sites, -1).sum(0) / size).repeat(hosts)

        def gather() -> None:
            dist.all_to_all_single(flat, swapped.result(), widths, mine, back)

        added = threads[0].submit(add)
        swapped = threads[1].submit(swap)
        return threads[2].submit(gather).result

    return average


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
