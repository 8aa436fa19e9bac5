"""Lets the ranks of an FSDP2 model run different numbers of forward passes in an evaluation.

Each gathering of weights needs every rank's shard. So the ranks announce each one to one another,
and a rank that has finished takes part in those that are announced, until all have finished. It
runs none of the script's code for that, and holds no more weights than the others. Ranks that want
different weights, as of a model and of its average, take turns.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial

import torch
import torch.distributed as dist

from spareline.errors import refusal
from spareline.parallel.router import Router
from spareline.pytorch.torch_compat import FsdpWeights, all_fsdp_weights

_FINISHED = 2**62


@contextmanager
def gathering_for_others(
    router: Router,
    known: Sequence[FsdpWeights],
    waiting: Callable[[], AbstractContextManager[None]],
) -> Iterator[None]:
    """A rank that has finished the block waits for each announcement inside `waiting`."""
    # FSDP2 keeps a root's weights gathered, and a new rank would gather them alone.
    for each in all_fsdp_weights():
        each.reshard()
    weights = [it for it in known if len(it.ranks) > 1]
    widest = max(weights, key=lambda it: len(it.ranks), default=None)
    if widest is None or not all(it.ranks <= widest.ranks for it in weights):
        yield
        return
    used: set[int] = set()
    is_serving = False

    def announce(ours: int) -> int:
        """Returns the lowest request: twice the weights' index, and 1 if they are fully sharded."""
        lowest = torch.tensor([ours], device=widest.device)
        dist.all_reduce(lowest, dist.ReduceOp.MIN, widest.process_group)
        request = int(lowest)
        router.check()
        if request != _FINISHED:
            used.add(request // 2)
        return request

    def serve(request: int, wanted: int | None = None) -> None:
        nonlocal is_serving
        index, is_sharded = divmod(request, 2)
        if index == wanted or index not in range(len(weights)) or weights[index].is_in_use:
            raise refusal(
                "the ranks of a group call different modules or collectives in an evaluation",
                "let each batch call the same modules, and leave the sums to run.evaluate()",
            )
        if is_sharded:
            weights[index].reshard()
        is_serving = True
        weights[index].gather_as_in_forward()
        is_serving = False

    def before_gathering(index: int) -> None:
        ours = 2 * index + weights[index].is_sharded
        while not is_serving and (request := announce(ours)) != ours:
            serve(request, index)

    with ExitStack() as hooks:
        for index, each in enumerate(weights):
            hooks.enter_context(each.before_gathering(partial(before_gathering, index)))
        yield
    while True:
        with waiting():
            request = announce(_FINISHED)
        if request == _FINISHED:
            break
        serve(request)
    # The ranks must begin the next share alike, also if one has never called the model.
    for index in sorted(used):
        weights[index].reshard()
