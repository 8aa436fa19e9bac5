"""The state beside the model's tensors: hyperparameters, schedulers and the user's own objects."""

from collections.abc import Callable, Mapping, MutableMapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from spareline.errors import refusal
from spareline.state import tree
from spareline.state.model import modules
from spareline.state.shard import Content, Shard
from spareline.tensors import is_sharded


class _Holder(NamedTuple):
    save: Callable[[], object]
    load: Callable[[Any], object]


class Extras:
    def __init__(
        self, model: nn.Module, optimizers: Sequence[Optimizer], state: Mapping[str, object]
    ) -> None:
        self._holders = {name: _holder(name, value) for name, value in state.items()}
        for index, optimizer in enumerate(optimizers):
            self._holders[f"optimizer[{index}].param_groups"] = _Holder(
                partial(_save_groups, optimizer), partial(_load_groups, optimizer)
            )
        for prefix, module in modules(model):
            if type(module).get_extra_state is not nn.Module.get_extra_state:
                holder = _Holder(module.get_extra_state, module.set_extra_state)
                self._holders[f"{prefix}_extra_state"] = holder
        #: Those that need no argument to advance.
        self.schedulers = [
            value
            for value in state.values()
            if isinstance(value, LRScheduler) and not isinstance(value, ReduceLROnPlateau)
        ]

    def read(self) -> dict[str, Content]:
        """What each holds now, by the name that the user knows."""
        contents = {}
        for name, holder in self._holders.items():
            content, path = Content(), _path(name)
            content.values[path] = tree.encode(holder.save(), path, content.tensors)
            if any(map(is_sharded, content.tensors.values())):
                raise refusal(
                    f"`{name}` holds sharded tensors, which cannot be saved",
                    "keep per-parameter state in the optimizer's own `state`",
                )
            contents[name] = content
        return contents

    def install(self, shard: Shard, device: torch.device) -> None:
        def restore(name: str, on_cpu: bool) -> Tensor:
            return shard.pieces[name].to_tensor("cpu" if on_cpu else device)

        for name, holder in self._holders.items():
            if _path(name) in shard.values:
                holder.load(tree.decode(shard.values[_path(name)], restore))


def _path(name: str) -> str:
    return f"spareline.{name}"


def _holder(name: str, value: Any) -> _Holder:
    if isinstance(value, Optimizer):
        raise refusal(
            f"state[{name!r}] is an optimizer, which nothing would step",
            "pass all optimizers as a list, as in Run(model, [first, second])",
        )
    if hasattr(value, "state_dict") and hasattr(value, "load_state_dict"):
        return _Holder(value.state_dict, value.load_state_dict)
    if isinstance(value, MutableMapping):
        return _Holder(lambda: value, partial(_refill, value))
    raise refusal(
        f"state[{name!r}] is a {type(value).__qualname__}, which cannot be saved and restored",
        "give it state_dict() and load_state_dict(), or keep the values in a dict",
    )


def _refill(mapping: MutableMapping[Any, Any], saved: Mapping[Any, Any]) -> None:
    mapping.clear()
    for key, value in saved.items():
        mapping[key] = value


def _save_groups(optimizer: Optimizer) -> list[dict[str, object]]:
    return [{k: v for k, v in group.items() if k != "params"} for group in optimizer.param_groups]


def _load_groups(optimizer: Optimizer, saved: list[dict[str, object]]) -> None:
    for group, settings in zip(optimizer.param_groups, saved, strict=True):
        _refill(group, {"params": group["params"], **settings})
