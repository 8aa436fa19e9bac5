"""Keeps `grad` out of memory that the model will write to again.

Every pass begins without gradients, so autograd takes the first tensor that it gets as `grad`. A
graphed module gives it the graph's own buffer, which the next replay overwrites. A plain script
prevents that by allocating `grad` once. Here the tensor is copied instead, until a pass has shown
that nobody else keeps it.
"""

from collections.abc import Iterable, Sequence
from functools import partial

import torch
from torch import Tensor, nn
from torch.multiprocessing.reductions import StorageWeakRef
from torch.utils.hooks import RemovableHandle

from spareline.pytorch.torch_compat import count_gradient_hooks, gradient_of


class OwnMemory:
    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self._allocated: set[int] = set()
        self._hooks: dict[int, RemovableHandle] = {}
        #: The memory that each parameter's gradient has come in.
        self._copied: dict[int, StorageWeakRef] = {}
        # A script's hook may keep the tensor, which in plain PyTorch is then `grad` itself.
        hooked = zip(parameters, count_gradient_hooks(parameters), strict=True)
        self._watch(each for each, hooks in hooked if not hooks)
        self.note_allocated([each for each in parameters if gradient_of(each) is not None])

    def note_allocated(self, parameters: Sequence[Tensor]) -> None:
        """In plain PyTorch these keep their `grad`, so a graph may come in any later pass."""
        self._allocated.update(map(id, parameters))
        self._watch(parameters)

    def end_backward(self) -> None:
        for key, memory in self._copied.items():
            if memory.expired() and key not in self._allocated:
                self._hooks.pop(key).remove()
        self._copied.clear()

    def close(self) -> None:
        while self._hooks:
            self._hooks.popitem()[1].remove()

    def _watch(self, parameters: Iterable[Tensor]) -> None:
        # Under compiled autograd, Dynamo would otherwise trace it.
        hook = torch.compiler.disable(self._copy)
        for each in parameters:
            if type(each) is nn.Parameter and id(each) not in self._hooks:
                self._hooks[id(each)] = each.register_hook(partial(hook, each))

    def _copy(self, parameter: Tensor, gradient: Tensor | None) -> Tensor | None:
        is_first = gradient_of(parameter) is None
        if not (is_first and type(gradient) is Tensor and gradient.layout == torch.strided):
            return None
        self._copied[id(parameter)] = StorageWeakRef(gradient.untyped_storage())
        return gradient.clone()
