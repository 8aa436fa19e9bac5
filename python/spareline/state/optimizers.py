"""Which optimizer owns each parameter, and whether all that an optimizer knows can be saved."""

from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from functools import cache
from types import SimpleNamespace

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from spareline.encoding.tensors import DTYPE_NAMES, storage_address
from spareline.errors import refusal
from spareline.heuristics import host_locals
from spareline.layout import is_sharded, local_piece
from spareline.pytorch import torch_compat
from spareline.source.script import is_scripts_own
from spareline.state import digest

_SAVED_ATTRIBUTES = ("state", "param_groups", "defaults")


def with_wrapped(optimizer: Optimizer) -> list[Optimizer]:
    """The optimizer and those that it wraps, as accelerate's wrapper and Lookahead do."""
    inner = [each for each in vars(optimizer).values() if isinstance(each, Optimizer)]
    return [optimizer, *(each for wrapped in inner for each in with_wrapped(wrapped))]


def named_wrapped(optimizer: Optimizer, prefix: str) -> dict[str, Optimizer]:
    """Also those that it combines in a list or a dict, by their paths. Each ends with a dot."""
    found = [(prefix, optimizer)]
    for path, outer in found:
        for key, held in vars(outer).items():
            items = dict(enumerate(held)) if isinstance(held, list | tuple) else held
            inside = items.items() if isinstance(items, dict) and key != "state" else ()
            named = ((f"{key}[{k}]", v) for k, v in inside if isinstance(k, int | str))
            for name, each in [(key, held), *named]:
                if isinstance(each, Optimizer) and all(each is not it for _, it in found):
                    found.append((f"{path}{name}.", each))
    return dict(found)


def list_parameters(optimizers: Sequence[Optimizer]) -> list[set[int]]:
    """Those of each parameter group, by identity."""
    return [set(map(id, group["params"])) for each in optimizers for group in each.param_groups]


def unsaved_tensors(optimizer: Optimizer) -> dict[str, int]:
    """The digest of each tensor that the optimizer keeps outside its `state` and `param_groups`."""
    trained = {storage_address(p) for group in optimizer.param_groups for p in group["params"]}
    # A load writes in place to a tensor that belongs to one rank's part of a parameter.
    of_parts = [dict(held) for p, held in optimizer.state.items() if is_sharded(p)]
    own = (it for it in tensors_in(of_parts, depth=8) if it.dim() and not is_sharded(it))
    trained.update(map(storage_address, own))
    digests = {}
    for each in with_wrapped(optimizer):
        attributes = {k: v for k, v in vars(each).items() if k not in _SAVED_ATTRIBUTES}
        if each.state is not optimizer.state:
            attributes["state"] = each.state
        held = (vars(p).values() for group in each.param_groups for p in group["params"])
        attributes["params"] = [it for values in held for it in values if type(it) is Tensor]
        for key, value in attributes.items():
            tensors = [t for t in tensors_in(value) if storage_address(t) not in trained]
            if tensors:
                named = {str(index): tensor for index, tensor in enumerate(tensors)}
                digests[f"{type(each).__name__}.{key}"] = digest.of_tensors(named)
    return digests


def unsaved_values(optimizer: Optimizer) -> dict[str, str]:
    """The same for the numbers in its lists, dicts, arrays and helper objects."""
    return {
        f"{type(each).__name__}.{key}": repr(numbers)
        for each in with_wrapped(optimizer)
        for key, value in vars(each).items()
        if key not in _SAVED_ATTRIBUTES and key not in host_locals
        if value is not optimizer.param_groups and (numbers := list(_numbers_in(_inside(value))))
    }


def _inside(value: object) -> object:
    if isinstance(value, list | dict | set | deque | np.ndarray):
        return value
    kind: type = type(value)
    return getattr(value, "__dict__", None) if _is_helper(kind) else None


@cache
def _is_helper(kind: type) -> bool:
    is_own = kind is SimpleNamespace or is_scripts_own(kind.__module__)
    return is_own and not hasattr(kind, "state_dict")


def _numbers_in(value: object, depth: int = 3) -> Iterator[object]:
    if isinstance(value, int | float | np.number):
        yield value
    elif isinstance(value, np.ndarray):
        yield digest.of_text(value.tobytes().hex())
    elif depth > 0 and isinstance(value, list | tuple | dict | set | deque):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _numbers_in(item, depth - 1)


def tensors_in(value: object, depth: int = 3) -> Iterator[Tensor]:
    if isinstance(value, Tensor) and value.layout == torch.strided and value.dtype in DTYPE_NAMES:
        if not torch_compat.is_made_of_tensors(local_piece(value)):
            yield value
    elif depth > 0 and isinstance(value, list | tuple | dict):
        for item in value.values() if isinstance(value, dict) else value:
            yield from tensors_in(item, depth - 1)


def describe_state(optimizers: Sequence[Optimizer]) -> list[tuple[str, list[str]]]:
    """For each parameter group, the kinds of entries that its parameters have in the state."""
    described = []
    for index, optimizer in enumerate(optimizers):
        for number, group in enumerate(optimizer.param_groups):
            entries = {
                f"`{key}`{_describe_tensor(value, parameter)}"
                for parameter in group["params"]
                for key, value in optimizer.state.get(parameter, {}).items()
                if value is not None
            }
            described.append((f"optimizer[{index}].param_groups[{number}]", sorted(entries)))
    return described


def state_keys(optimizers: Sequence[Optimizer]) -> list[list[list[str]]]:
    """For each parameter group, the sets of keys that its parameters have in the state."""
    found = []
    for optimizer in optimizers:
        for group in optimizer.param_groups:
            held = (optimizer.state.get(parameter, {}) for parameter in group["params"])
            keys = {tuple(sorted(map(str, each))) for each in held if each}
            found.append(list(map(list, sorted(keys))))
    return found


def _describe_tensor(value: object, parameter: Tensor) -> str:
    if not isinstance(value, Tensor):
        return ""
    shape = "" if value.shape in ((), parameter.shape) else f" of shape {list(value.shape)}"
    # Fused and capturable optimizers need their step counts on the GPU, and others on the CPU.
    place = " on the GPU" if value.dim() == 0 and not value.is_cpu else ""
    return f" as {value.dtype}{shape}{place}"


def owners_of(
    named: Mapping[str, nn.Parameter], optimizers: Sequence[Optimizer]
) -> dict[str, Optimizer]:
    """The optimizer of each parameter that has one."""
    names = {id(parameter): name for name, parameter in named.items()}
    owners = {}
    for optimizer in optimizers:
        kind = type(optimizer).__name__
        if isinstance(optimizer, torch.optim.LBFGS | torch.optim.SparseAdam):
            raise refusal(
                f"{kind} cannot step from one dense gradient",
                "use an optimizer that can, such as AdamW or SGD",
            )
        if any(each.__name__ == "ZeroRedundancyOptimizer" for each in type(optimizer).__mro__):
            raise refusal(
                "ZeroRedundancyOptimizer keeps its state where it would not be saved",
                "shard the model with fully_shard, which shards a plain optimizer's state too, or "
                "declare each rank's share in a spareline.MasterWeights",
            )
        strays: list[object] = [key for key in optimizer.state if id(key) not in names]
        strays += optimizer.state_dict().keys() - {"state", "param_groups"}
        if strays:
            raise refusal(
                f"`{strays[0]}` in the state of {kind} cannot be saved: it is no parameter's",
                "keep what all parameters share in the optimizer's param_groups",
            )
        for index, group in enumerate(optimizer.param_groups):
            for parameter in group["params"]:
                name = names.get(id(parameter))
                if name is None or name in owners:
                    raise refusal(
                        f"a tensor of shape {list(parameter.shape)} in param_groups[{index}] of "
                        f"{kind} is not a parameter of the model, or has two optimizers",
                        "build the optimizer from model.parameters(), after any sharding",
                    )
                owners[name] = optimizer
    return owners
