"""Lets the ranks of an FSDP2 model run different numbers of forward passes in an evaluation.

Each gathering of weights needs every rank's shard. So the ranks announce each one to one another,
and a rank that has finished takes part in those that are announced, until all have finished. It
runs none of the script's code for that, and holds no more weights than the others.
"""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial

import torch
import torch.distributed as dist

from spareline.errors import refusal
from spareline.parallel.router import Router
from spareline.torch_compat import all_fsdp_weights

_FINISHED = -(2**62)


@contextmanager
def gathering_for_others(
    router: Router, waiting: Callable[[], AbstractContextManager[None]]
) -> Iterator[None]:
    """A rank that has finished the block waits for each announcement inside `waiting`."""
    weights = [it for it in all_fsdp_weights() if len(it.ranks) > 1]
    widest = max(weights, key=lambda it: len(it.ranks), default=None)
    if widest is None or not all(it.ranks <= widest.ranks for it in weights):
        yield
        return
    used: set[int] = set()

    def announce(ours: list[int]) -> list[int]:
        """Returns what the ranks that are at work have passed."""
        largest = torch.tensor([*ours, *(-it for it in ours)] or [_FINISHED] * 4)
        largest = largest.to(widest.device)
        dist.all_reduce(largest, dist.ReduceOp.MAX, widest.process_group)
        index, is_sharded, *negated = largest.tolist()
        router.check()
        if index == _FINISHED:
            return []
        if negated != [-index, -is_sharded]:
            raise refusal(
                "the ranks of a group call different modules or collectives in an evaluation",
                "let each batch call the same modules, and leave the sums to run.evaluate()",
            )
        used.add(index)
        return [index, is_sharded]

    def before_gathering(index: int) -> None:
        announce([index, int(weights[index].is_sharded)])

    with ExitStack() as hooks:
        for index, each in enumerate(weights):
            hooks.enter_context(each.before_gathering(partial(before_gathering, index)))
        yield
    while True:
        with waiting():
            theirs = announce([])
        if not theirs:
            break
        index, is_sharded = theirs
        if is_sharded:
            weights[index].reshard()
        weights[index].gather_as_in_forward()
    # The ranks must begin the next share alike, also if one has never called the model.
    for index in sorted(used):
        weights[index].reshard()
