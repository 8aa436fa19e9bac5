"""Tensors that a model's `state_dict` leaves out: non-persistent buffers and plain attributes."""

from collections.abc import Collection, Iterator, Mapping
from typing import TypeGuard, cast

import torch
from torch import Tensor, nn

from spareline.encoding.tensors import DTYPE_NAMES, storage_address
from spareline.errors import refusal
from spareline.heuristics import host_locals, unless_unreadable
from spareline.layout import is_sharded
from spareline.pytorch import torch_compat
from spareline.pytorch.torch_compat import count_writes
from spareline.state import digest
from spareline.state.model import Inventory, Place

_SMALL_ELEMENTS_MAX = 8
# Lightning's manual leaves this tensor uninitialized.
_EXAMPLE = "_example_input_array"


class Constants:
    """Checks that these tensors really are constant, because a new host builds its own.

    A tensor that is replaced by one of another shape, type or device is a cache, and is no longer
    checked. Any other change makes the tensor state. If the warm-up pass shows that, the tensor
    becomes a buffer like the persistent ones. `Updated` saves what an update does to one. A change
    that a pass first makes later is refused.
    """

    def __init__(self, inventory: Inventory, derived: Mapping[str, nn.Module] = {}) -> None:
        self._empty_buffers = inventory.empty_buffers
        buffers = (getattr(*each) for each in inventory.buffers.values())
        # A view of a saved tensor changes with it, and needs no saving of its own.
        saved = set(map(storage_address, [*inventory.parameters.values(), *buffers]))

        def is_own(value: object) -> TypeGuard[Tensor]:
            return can_be_state(value) and storage_address(value) not in saved

        self._places = {k: at for k, at in inventory.unsaved.items() if is_own(getattr(*at))}
        #: Those of parameters and of derived modules. Only what updates do to them is followed.
        self.unchecked = {k: at for k, at in _beside(inventory, derived) if is_own(getattr(*at))}
        #: Where an update may leave one. Caches stay in here.
        self.places = self._places | self.unchecked | inventory.empty_caches
        #: Those that hosts compare, each with its attribute's name, and whether it may be scratch.
        self._compared = {
            name: (
                key,
                getattr(module, key).numel() <= _SMALL_ELEMENTS_MAX or _is_private(module, key),
            )
            for name, (module, key) in self._places.items()
        }
        self._reader = digest.Reader()
        self._known = {k: getattr(*at) for k, at in (self._places | self.unchecked).items()}
        #: The memory of these is also a numpy array's, or a file's. A digest would hide that.
        self.shared = {n for n, t in self._known.items() if not t.untyped_storage().resizable()}
        self._versions = {name: count_writes(tensor) for name, tensor in self._known.items()}
        self._digests = {name: digest.of_tensors({name: t}) for name, t in self._known.items()}
        self.first_digests = dict(self._digests)
        for prefix, module in inventory.modules:
            for key, held in vars(module).items():
                for path, tensor in _held_in(held, prefix + key):
                    if is_own(tensor):
                        self._compared[path] = key, True
                        self.first_digests[path] = digest.of_tensors({path: tensor})
        #: Copies of the initial values, to which a rewind may return.
        self.initial = {name: t.to("cpu", copy=True) for name, t in self._known.items()}

    def describe(self, *, with_caches: bool) -> tuple[dict[str, int], dict[str, int]]:
        """The digests of the initial values, and apart from them those of possible scratch.

        All layers' tensors of one name share one. A cache is one that the warm-up has replaced.
        """
        large, small = dict[str, int](), dict[str, int]()
        for name, (key, may_be_scratch) in self._compared.items():
            is_cache = name in self.initial and name not in self._places
            if key != _EXAMPLE and not is_host_local(name) and (with_caches or not is_cache):
                sums, kind = (small, "small or inner ") if may_be_scratch else (large, "")
                text = f"{kind}unsaved tensors named `{key}`"
                sums[text] = (sums.get(text, 0) + self.first_digests[name]) % digest.MODULUS
        return large, small

    def accept(self, name: str) -> None:
        """It is to stay as it is now."""
        if (tensor := self._live().get(name)) is not None:
            self._versions[name] = count_writes(tensor)
            self._digests[name] = digest.of_tensors({name: tensor})

    def put(self, name: str, value: Tensor | None) -> None:
        """Only the tensor that the model began with is written to. Another may be a table's row."""
        place, first = self.places[name], self._known.get(name)
        with torch.inference_mode(False):
            if value is None or first is None:
                setattr(*place, None if value is None else value.clone())
            elif _form(copy := value.to(first.device, copy=True)) != _form(first):
                setattr(*place, copy)
            else:
                is_writable = 0 not in first.stride() and getattr(*place, None) is first
                setattr(*place, first.copy_(copy) if is_writable else copy)
        self.accept(name)

    def take_changed(self, also: Collection[str] = ()) -> dict[str, tuple[Place, Tensor, Tensor]]:
        """Ends the warm-up pass. Gives the arguments of `Buffers.add` for each that it wrote to.

        A process that has skipped the pass names them in `also`.
        """
        changed, live = [*self.changed(), *also], self._live()
        # A pass may count in a tensor that an optimizer's hook then sets back to zero.
        changed += [
            name
            for name, tensor in live.items()
            if tensor is self._known[name] and count_writes(tensor) != self._versions[name]
        ]
        self._compared = {k: v for k, v in self._compared.items() if k not in changed}
        self.places = {k: v for k, v in self.places.items() if k not in changed}
        return {
            name: (
                self._places.pop(name),
                self.initial.pop(name).to(tensor.device),
                self._known[name],
            )
            for name, tensor in live.items()
            if name in changed
        }

    def check(self) -> None:
        for name, place in self._empty_buffers.items():
            if getattr(*place) is not None:
                raise refusal(
                    f"the buffer `{name}` was None when the run began, so it is not saved",
                    "run one forward pass before building the Run, or if the buffer is only a "
                    "cache, register it with persistent=False",
                )
        if changed := self.changed():
            raise refusal(
                f"`{changed[0]}` has changed, but it is not in the model's state_dict, so a host "
                "that joins later would start from its old value",
                "register it as a persistent buffer",
            )

    def flipped_bit(self) -> tuple[str, int] | None:
        """A tensor's name and new digest, if all that has changed is one bit, without a write."""
        if len(changed := self.changed()) != 1:
            return None
        tensor = getattr(*self._places[name := changed[0]])
        found = digest.of_tensors({name: tensor})
        is_written = tensor is not self._known[name] or count_writes(tensor) != self._versions[name]
        is_flip = digest.is_one_bit(found - self._digests[name], {name: tensor})
        return (name, found) if is_flip and not is_written else None

    def changed(self) -> list[str]:
        """Those that have kept their form, and not their content."""
        live = self._live()
        expected = sum(self._digests[name] for name in live) % digest.MODULUS
        if not live or self._reader.start(live).wait() == expected:
            return []
        return [n for n, t in live.items() if digest.of_tensors({n: t}) != self._digests[n]]

    def _live(self) -> dict[str, Tensor]:
        live = {}
        for name, (module, key) in list(self._places.items()):
            now = getattr(module, key, None)
            if now is not None and can_be_state(now) and _form(now) == _form(self._known[name]):
                live[name] = now
            else:
                del self._places[name]
        return live


def is_host_local(name: str) -> bool:
    return not host_locals.isdisjoint([name, *name.split(".")])


def _beside(inventory: Inventory, derived: Mapping[str, nn.Module]) -> Iterator[tuple[str, Place]]:
    for name, parameter in inventory.parameters.items():
        # A subclass keeps its own values in attributes.
        for key in vars(parameter) if type(parameter) is nn.Parameter else ():
            yield f"{name}.{key}", (cast(nn.Module, parameter), key)
    for prefix, module in derived.items():
        buffers = torch_compat.own_buffers(module).keys()
        for key in [*sorted(buffers & torch_compat.non_persistent_buffers(module)), *vars(module)]:
            yield prefix + key, (module, key)


def _is_private(module: nn.Module, key: str) -> bool:
    return key.startswith("_") and key not in torch_compat.own_buffers(module)


def _held_in(held: object, path: str, depth: int = 3) -> Iterator[tuple[str, object]]:
    """A dict's items go by their positions, since a key's text may differ between processes."""
    if depth and issubclass(type(held), list | tuple | dict):
        items = dict.values(held) if isinstance(held, dict) else cast(list[object], held)
        for index, item in enumerate(items):
            if issubclass(type(item), Tensor | list | tuple | dict):
                yield f"{path}.{index}", item
                yield from _held_in(item, f"{path}.{index}", depth - 1)


def can_be_state(value: object) -> TypeGuard[Tensor]:
    """A tensor with a gradient's history, such as an auxiliary loss, is the result of one pass."""
    with unless_unreadable:
        return (
            isinstance(value, Tensor)
            and not (value.requires_grad or value.is_meta or value.is_inference())
            and not (value.is_nested or is_sharded(value))
            and value.layout == torch.strided
            and value.dtype in DTYPE_NAMES
        )
    return False


def _form(tensor: Tensor) -> tuple[torch.Size, torch.dtype, torch.device]:
    return tensor.shape, tensor.dtype, tensor.device
