"""Puts PyTorch's parallelism back to the start of a pass, after an abort or for a new rank."""

import gc
import sys
from collections.abc import Iterable, Iterator
from copy import copy
from typing import Any

from torch import nn
from torch.distributed.fsdp import FSDPModule
from torch.distributed.tensor import DTensor, _random

from spareline.errors import RestartRequired

_FSDP_SETTINGS = (
    "_auto_reshard_after_forward",
    "all_reduce_grads",
    "is_last_backward",
    "manual_backward_finalization",
    "post_forward_mesh_info",
    "reduce_grads",
    "reshard_after_backward",
)


def fsdp_modules(model: nn.Module) -> list[Any]:
    return [module for module in model.modules() if isinstance(module, FSDPModule)]


def fsdp_param_groups(state: Any) -> list[Any]:
    groups = getattr(state, "_fsdp_param_groups", None)
    groups = [state._fsdp_param_group] if groups is None else groups
    return [group for group in groups if group is not None]


def fsdp_phases(modules: Iterable[Any]) -> set[str]:
    """Where FSDP2's modules are in their pass: IDLE, FORWARD, PRE_BACKWARD or POST_BACKWARD."""
    states = [module._get_fsdp_state() for module in modules]
    groups = [group for state in states for group in fsdp_param_groups(state)]
    return {each._training_state.name for each in states + groups}


def reset_fsdp(modules: Iterable[Any]) -> None:
    """Discards the state of a pass that an exception ended."""
    for module in modules:
        if not hasattr(module, "reset_iter_state"):
            raise RestartRequired("a pass was aborted, and this PyTorch cannot reset FSDP2")
        if module._get_fsdp_state()._is_root:
            module.reset_iter_state()


class FsdpSettings:
    """What `set_reshard_after_forward` and its relatives had set before the first pass.

    They decide which collectives a pass calls. A pass may change them, as a chunked loss does, so
    an old rank would otherwise begin with other settings than a new one, and both would hang.
    """

    def __init__(self, modules: Iterable[Any]) -> None:
        self._states = [module._get_fsdp_state() for module in modules]
        self._saved = [
            {name: getattr(holder, name) for name in _FSDP_SETTINGS if hasattr(holder, name)}
            for holder in self._holders()
        ]

    def reset(self) -> None:
        for holder, settings in zip(self._holders(), self._saved, strict=True):
            vars(holder).update(settings)
        for state in self._states:
            if state._is_root and state._auto_reshard_after_forward:
                # FSDP2 does this itself at the start of the first pass.
                for group in fsdp_param_groups(state):
                    group.post_forward_mesh_info = None

    def _holders(self) -> Iterator[Any]:
        # In the first pass all modules take over the context of their root, so roots come last.
        for state in reversed(self._states):
            yield from (state, state._state_ctx, *fsdp_param_groups(state))


class Pipelines:
    """The pipeline stages and schedules of this process, as they were before their first pass.

    In its first pass a stage learns its shapes from its neighbors. A new rank does that again, so
    its neighbors must too. PyTorch has no call for that, but all that it learns is in attributes.
    """

    def __init__(self) -> None:
        self._saved = [(each, _copy_containers(vars(each))) for each in _pipeline_objects()]

    def reset(self) -> None:
        for each, attributes in self._saved:
            vars(each).clear()
            vars(each).update(_copy_containers(attributes))


def start_dtensor_rng(parameters: Iterable[nn.Parameter]) -> None:
    """The first random DTensor operation on a GPU would broadcast rank 0's generator.

    In a pass only a new rank would do that, and wait for ever. Each pass is seeded anyway.
    """
    meshes = (each.device_mesh for each in parameters if isinstance(each, DTensor))
    mesh = next(meshes, None)
    if mesh is not None and mesh.device_type == "cuda" and _random._rng_tracker is None:
        _random._rng_tracker = _random.OffsetBasedRNGTracker(mesh, run_state_sync=False)


def _pipeline_objects() -> list[Any]:
    if "torch.distributed.pipelining" not in sys.modules:
        return []
    from torch.distributed.pipelining import schedules, stage

    kinds = (schedules._PipelineSchedule, stage._PipelineStageBase)
    return [each for each in gc.get_objects() if issubclass(type(each), kinds)]


def _copy_containers(value: Any) -> Any:
    """Copies dicts, lists and sets, and the plain records in them, but no tensors or modules."""
    if isinstance(value, dict):
        copied = copy(value)
        copied.update({key: _copy_containers(item) for key, item in value.items()})
        return copied
    if type(value) in (list, set):
        return type(value)(map(_copy_containers, value))
    if type(value).__module__ == "torch.distributed.pipelining._utils" and hasattr(
        value, "__dict__"
    ):
        copied = copy(value)
        if copied is not value:
            vars(copied).update(_copy_containers(vars(value)))
        return copied
    return value
