"""Lets each of Megatron's buckets go on to the other groups once its own group has reduced it."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from torch import Tensor

from spareline.integrations.megatron.weights import Weights


class EarlyBuckets:
    """A bucket is passed on when the next one's reduction begins.

    Its own has usually ended by then, so the wait for it holds up neither the backward pass nor,
    with one hardware queue, anything behind it.
    """

    def __init__(self, weights: Weights, *, is_on: bool) -> None:
        """Nothing can leave during a pass that is one CUDA graph."""
        self._masters = weights.masters
        #: The latest group of buckets whose reduction has begun, and this rank's masters in it.
        self._pending: tuple[Any, Sequence[Tensor]] | None = None
        #: Whether a step has had several passes, so that a bucket may not be final after one.
        self.are_added_to = False
        for group in weights.bucket_groups:
            if is_on and group.ddp_config.overlap_grad_reduce:
                final = filter(_is_final, (it for each in group.buckets for it in each.params_list))
                own = [weights.master_of[it] for it in final if it in weights.master_of]
                group.start_grad_sync = partial(self._start, group.start_grad_sync, group, own)

    def begin_pass(self) -> None:
        self._pending = None

    def _start(
        self, start: Callable[..., None], group: Any, own: Sequence[Tensor], **options: Any
    ) -> None:
        # In a first pass Megatron only counts the gradients, and reduces them all at the end.
        if not group.is_first_batch:
            if self._pending is not None:
                earlier, ready = self._pending
                # Finishing also asks for the next all-gather, which would come too soon.
                is_gathered = earlier.param_gather_dispatched
                earlier.finish_grad_sync(**options)
                earlier.param_gather_dispatched = is_gathered
                if not self.are_added_to:
                    self._masters.gradients_ready(ready)
            self._pending = group, own
        start(**options)


def _is_final(weight: Tensor) -> bool:
    """`finalize_model_grads` may yet sum those of norms, biases and tied embeddings over ranks."""
    return weight.dim() > 1 and not any(
        getattr(weight, it, False) for it in ("shared_embedding", "sequence_parallel")
    )
