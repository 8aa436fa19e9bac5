"""Tensors that a model's `state_dict` leaves out: non-persistent buffers and plain attributes."""

from collections.abc import Collection

import torch
from torch import Tensor

from spareline import torch_compat
from spareline.errors import refusal
from spareline.heuristics import host_locals, unless_unreadable
from spareline.layout import is_sharded
from spareline.state import digest
from spareline.state.model import Inventory, Place
from spareline.tensors import DTYPE_NAMES, storage_address
from spareline.torch_compat import count_writes

_SMALL_ELEMENTS_MAX = 8


class Constants:
    """Checks that these tensors really are constant, because a new host builds its own.

    A tensor that is replaced by one of another shape, type or device is a cache, and is no longer
    checked. Any other change makes the tensor state. If the warm-up pass shows that, the tensor
    becomes a buffer like the persistent ones. A change that first happens later is refused.
    """

    def __init__(self, inventory: Inventory) -> None:
        self._empty_buffers = inventory.empty_buffers
        buffers = (getattr(*each) for each in inventory.buffers.values())
        # A view of a saved tensor changes with it, and needs no saving of its own.
        saved = set(map(storage_address, [*inventory.parameters.values(), *buffers]))
        self._places = {
            name: place
            for name, place in inventory.unsaved.items()
            if _can_be_state(tensor := getattr(*place)) and storage_address(tensor) not in saved
        }
        #: Those that hosts compare. A private attribute may be scratch, as Lightning's example is.
        self._compared = {
            name: key
            for name, (module, key) in self._places.items()
            if not key.startswith("_") or key in torch_compat.own_buffers(module)
        }
        self._reader = digest.Reader()
        self._known = {name: getattr(*place) for name, place in self._places.items()}
        #: The memory of these is also a numpy array's, or a file's. A digest would hide that.
        self.shared = {n for n, t in self._known.items() if not t.untyped_storage().resizable()}
        self._versions = {name: count_writes(tensor) for name, tensor in self._known.items()}
        self._digests = {name: digest.of_tensors({name: t}) for name, t in self._known.items()}
        self._first_digests = dict(self._digests)
        self._small = {name for name, t in self._known.items() if t.numel() <= _SMALL_ELEMENTS_MAX}
        #: Copies of the initial values, kept only until the warm-up pass has ended.
        self._initial = {name: t.to("cpu", copy=True) for name, t in self._known.items()}

    def describe(self, *, with_caches: bool) -> tuple[dict[str, int], dict[str, int]]:
        """The digests of the large ones' initial values, and of the small ones'.

        All layers' tensors of one name share one. A cache is one that the warm-up has replaced.
        """
        large, small = dict[str, int](), dict[str, int]()
        for name, key in self._compared.items():
            is_local = not host_locals.isdisjoint([name, *name.split(".")])
            if not is_local and (with_caches or name in self._places):
                sums, size = (small, "small ") if name in self._small else (large, "")
                text = f"{size}unsaved tensors named `{key}`"
                sums[text] = (sums.get(text, 0) + self._first_digests[name]) % digest.MODULUS
        return large, small

    def take_changed(self, also: Collection[str] = ()) -> dict[str, tuple[Place, Tensor, Tensor]]:
        """Ends the warm-up pass. Gives the arguments of `Buffers.add` for each that it wrote to.

        A process that has skipped the pass names them in `also`.
        """
        changed, live = [*self._changed(), *also], self._live()
        # A pass may count in a tensor that an optimizer's hook then sets back to zero.
        changed += [
            name
            for name, tensor in live.items()
            if tensor is self._known[name] and count_writes(tensor) != self._versions[name]
        ]
        self._compared = {k: v for k, v in self._compared.items() if k not in changed}
        initial, self._initial = self._initial, {}
        return {
            name: (self._places.pop(name), initial[name].to(tensor.device), self._known[name])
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
        if changed := self._changed():
            raise refusal(
                f"`{changed[0]}` has changed, but it is not in the model's state_dict, so a host "
                "that joins later would start from its old value",
                "register it as a persistent buffer",
            )

    def flipped_bit(self) -> tuple[str, int] | None:
        """A tensor's name and new digest, if all that has changed is one bit, without a write."""
        if len(changed := self._changed()) != 1:
            return None
        tensor = getattr(*self._places[name := changed[0]])
        found = digest.of_tensors({name: tensor})
        is_written = tensor is not self._known[name] or count_writes(tensor) != self._versions[name]
        is_flip = digest.is_one_bit(found - self._digests[name], {name: tensor})
        return (name, found) if is_flip and not is_written else None

    def _changed(self) -> list[str]:
        live = self._live()
        expected = sum(self._digests[name] for name in live) % digest.MODULUS
        if not live or self._reader.start(live).wait() == expected:
            return []
        return [n for n, t in live.items() if digest.of_tensors({n: t}) != self._digests[n]]

    def _live(self) -> dict[str, Tensor]:
        live = {}
        for name, (module, key) in list(self._places.items()):
            now = getattr(module, key, None)
            if now is not None and _can_be_state(now) and _form(now) == _form(self._known[name]):
                live[name] = now
            else:
                del self._places[name], self._known[name]
        return live


def _can_be_state(value: object) -> bool:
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
