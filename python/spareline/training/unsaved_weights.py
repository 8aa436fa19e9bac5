"""Finds weights that follow the training but are not saved, such as an EMA outside `state`."""

import gc
import weakref
from collections.abc import Hashable

import torch
from torch import Tensor, nn

from spareline.errors import refusal
from spareline.state.model import is_excluded
from spareline.state.state import State
from spareline.tensors import local

# The last two intervals are long enough for an average that is updated only in every 32nd step.
_CHECKED_COMMITS = (1, 2, 4, 8, 16, 32, 64, 128)
_SAMPLED_ELEMENTS = 16


class UnsavedWeights:
    """Watches the parameters of all modules outside the model, during a host's first steps."""

    def __init__(self, model: nn.Module, state: State) -> None:
        self._state, self._commits = state, 0
        inside = set(map(id, model.modules()))
        outside = (
            each
            for each in gc.get_objects()
            if issubclass(type(each), nn.Module) and id(each) not in inside
        )
        self._watched = [
            (weakref.ref(parameter), f"{type(module).__name__}.{key}")
            for module in outside
            if not is_excluded(module)
            for key, parameter in vars(module).get("_parameters", {}).items()
            if parameter is not None and not nn.parameter.is_lazy(parameter)
        ]
        self._samples: dict[int, Hashable] = {}
        self._changed: set[int] = set()

    def after_commit(self) -> None:
        self._commits += 1
        if not self._watched or self._commits not in _CHECKED_COMMITS:
            return
        samples = {index: _sample(weak()) for index, (weak, _) in enumerate(self._watched)}
        changed = {k for k, now in samples.items() if now and now != self._samples.get(k, now)}
        # A single change may be the loading of weights.
        if repeated := changed & self._changed:
            # A `state_dict` may return copies, so saved tensors are recognized by their values.
            entries = self._state.extras.read().values()
            extras = (tensor for entry in entries for tensor in entry.tensors.values())
            saved = set(map(_sample, [*self._state.parameters.values(), *extras]))
            if unsaved := [index for index in repeated if samples[index] not in saved]:
                raise refusal(
                    f"a `{self._watched[min(unsaved)][1]}` outside the model changes during "
                    "training, as an EMA does, but a host that joins later would not get it",
                    "put its module in Run(state=...) and update it in Run(on_step=...), or call "
                    "spareline.exclude_from_state(module) if each host may have its own",
                )
        self._samples, self._changed = {k: v for k, v in samples.items() if v}, changed


def _sample(tensor: Tensor | None) -> Hashable:
    """The first few values, or `None` if there are none to read."""
    values = None if tensor is None else local(tensor)
    if type(values) is not Tensor or values.is_meta or values.layout != torch.strided:
        return None
    # FSDP2 frees the memory of gathered weights, and leaves their shapes.
    if not (values.is_floating_point() and values.untyped_storage().nbytes()):
        return None
    return repr(values.flatten()[:_SAMPLED_ELEMENTS].float().tolist())
