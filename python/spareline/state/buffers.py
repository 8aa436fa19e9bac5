"""Buffers, such as a batch norm's statistics, which a forward pass changes before any commit."""

import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import NamedTuple

import torch
from torch import Tensor, nn

from spareline.encoding.tensors import as_bytes, have_same_bytes, with_strides
from spareline.errors import refusal
from spareline.layout import layout_of, local, local_piece
from spareline.pytorch import torch_compat
from spareline.state.model import Inventory, Place

#: Begins the name of an unsaved tensor that has become a buffer, because a pass changes it.
FOUND = "spareline.buffers."
_MEMORIES = "spareline.memories."
_RUNNING_STATISTICS = ("running_mean", "running_var")


class _Own(NamedTuple):
    """A tensor that may be written to, with the memory that it had when that was known."""

    tensor: Tensor
    memory: Tensor

    def is_(self, other: Tensor) -> bool:
        return other is self.tensor and local(other).data_ptr() == self.memory.data_ptr()


class Buffers:
    """Keeps the committed values apart from the live ones, which the model reads and writes.

    What a forward pass leaves in the live buffers travels with the gradient. When the step commits,
    every host takes the lowest group's values, and then keeps what the update does to them.

    The script may assign any tensor to a buffer, such as a row of a table that it will read again.
    So only two kinds of tensors are written to: those that this class has made, and the one that a
    buffer began with, until the script is known to assign to that buffer.
    """

    def __init__(self, inventory: Inventory) -> None:
        self.places: dict[str, Place] = {}
        self.committed: dict[str, Tensor] = {}
        #: The buffers that the script has assigned to, with the strides of the latest tensor.
        self.assigned: dict[str, Sequence[int]] = {}
        #: Those that the warm-up pass has changed. Each host has seen how the script changes them.
        self.busy: Collection[str] = ()
        #: See `add_memory`.
        self.memories: list[str] = []
        self._own: dict[str, _Own] = {}
        self._before_pass: dict[str, _Own] = {}
        for name, place in inventory.buffers.items():
            self.add(name, place, getattr(*place), getattr(*place))

    @property
    def size_bytes(self) -> int:
        return sum(self._sizes())

    def add(self, name: str, place: Place, value: Tensor, first: Tensor) -> None:
        """Makes the tensor at `place` part of the state, with `value` as its committed value.

        `first` is the tensor that the script had put there when it built the model.
        """
        self.places[name] = place
        self.committed[name] = value.detach().clone(memory_format=torch.contiguous_format)
        layout_of(first).adopt(first, self.committed[name])
        self._own[name] = _Own(first, local(first))

    def add_memory(self, name: str, zeros: Tensor) -> Place:
        """Adds a buffer of Spareline's own, of which only what a pass leaves is kept.

        Zeros add nothing to a digest, so they also stand for one that an older checkpoint lacks.
        """
        (holder := nn.Module()).register_buffer("memory", zeros)
        self.add(name := _MEMORIES + name, (holder, "memory"), zeros, zeros)
        self.memories.append(name)
        return self.places[name]

    def as_committed(self, tensors: Mapping[str, Tensor]) -> dict[str, Tensor]:
        """Those of these tensors that are live buffers, each replaced by its committed value."""
        live = ((getattr(*place), self.committed[name]) for name, place in self.places.items())
        values = {_elements(now): it for now, it in live if now is not None} if tensors else {}
        found = ((name, values.get(_elements(it))) for name, it in tensors.items() if values)
        return {name: value for name, value in found if value is not None}

    def learn_assigned(self, assigned: Mapping[str, Sequence[int]]) -> None:
        """Takes on what another host has seen. `reset` must follow."""
        for name in assigned.keys() & self.places.keys():
            self.assigned[name] = assigned[name]
            self._bind_copy(name, local(self.committed[name]))

    def pack(self, carried: Tensor) -> None:
        """Writes the live values into these bytes."""
        if live := self._live():
            torch_compat.foreach_copy_(
                carried.split(self._sizes()), [as_bytes(now) for now in live]
            )

    def norms(self, device: torch.device) -> Tensor:
        """That of each live buffer of floats, in float64. It does not wait for a GPU."""
        floats = [_as_floats(now) for now in self._live() if _has_floats(now)]
        if not floats:
            return torch.zeros(0, dtype=torch.float64, device=device)
        norms = torch_compat.foreach_norm(floats, 2)
        return torch.stack([it.to(device, non_blocking=it.is_cpu) for it in norms]).double()

    def judge(self, norms: Sequence[float]) -> tuple[list[str], float]:
        """The running statistics with a new NaN by these `norms`, and the norm of the finite ones.

        Another buffer may hold a time, or the NaN of an empty class's mean. So a new NaN there only
        makes the number negative, which a check compares.
        """
        names = (name for name, value in self.committed.items() if _has_floats(local(value)))
        named = dict(zip(names, norms, strict=True))
        running = {k: it for k, it in named.items() if self.places[k][1] in _RUNNING_STATISTICS}
        with_nan = (name for name, it in named.items() if math.isnan(it))
        new = [it for it in with_nan if not _as_floats(local(self.committed[it])).isnan().any()]
        norm = math.hypot(*filter(math.isfinite, running.values()))
        return [it for it in new if it in running], -1 - norm if new else norm

    def has_news(self) -> bool:
        """Whether this pass has assigned to a buffer that the warm-up pass left alone."""
        before = self._before_pass.items()
        return not all(each.is_(getattr(*self.places[name])) for name, each in before)

    def commit(self, carried: Tensor, *, has_news: bool = False) -> None:
        """Takes the values that some host packed, after a pass that this one may not have run."""
        if self.committed:
            targets = [as_bytes(value) for value in self._committed()]
            torch_compat.foreach_copy_(targets, carried.split(self._sizes()))
            for name in self.changed() if has_news else ():
                if name not in self.busy and name not in self.assigned:
                    self._own.pop(name, None)
            self.reset()

    def commit_live(self) -> None:
        """Keeps what an optimizer's hook or `on_step` wrote to the live buffers."""
        for name in self.memories:
            getattr(*self.places[name]).copy_(self.committed[name])
        if self.committed:
            torch_compat.foreach_copy_(self._committed(), self._live())
            self._note_assignments()

    def reset(self) -> None:
        """Sets the live values to the committed ones."""
        self._write(self._committed())
        quiet = ((k, getattr(*place)) for k, place in self.places.items() if k not in self.busy)
        self._before_pass = {name: _Own(each, local(each)) for name, each in quiet}

    def changed(self) -> list[str]:
        """The names of the buffers whose live value is not the committed one."""
        live = [as_bytes(now) for now in self._live()]
        committed = [as_bytes(value) for value in self._committed()]
        # One comparison for all of them, because each one waits for the device.
        if len({now.device for now in live}) == 1 and torch.cat(live).equal(torch.cat(committed)):
            return []
        pairs = zip(self.committed, live, committed, strict=True)
        return [
            name for name, now, value in pairs if not (name in self.memories or now.equal(value))
        ]

    @contextmanager
    def preserved(self) -> Iterator[None]:
        """Undoes what the block does to the live buffers."""
        before = [now.clone() for now in self._live()]
        bound = [_Own(each := getattr(*place), local(each)) for place in self.places.values()]
        try:
            yield
        finally:
            for place, (tensor, memory) in zip(self.places.values(), bound, strict=True):
                if getattr(*place) is not tensor:
                    setattr(*place, tensor)
                if local(tensor).data_ptr() != memory.data_ptr():
                    local_piece(tensor).data = memory
            # A graph may have saved a buffer, and autograd would refuse it after a counted write.
            self._write(before, is_counted=False)

    def _write(self, values: Sequence[Tensor], *, is_counted: bool = True) -> None:
        live = self._live()
        self._note_assignments()
        written: dict[int, tuple[Tensor, Tensor]] = {}
        for (name, place), now, value in zip(self.places.items(), live, values, strict=True):
            tensor = getattr(*place)
            if name not in self._own or 0 in now.stride():
                # One that needs no write stays, since the script may go on to change it in place.
                if tensor.requires_grad or not have_same_bytes(now, value):
                    self._bind_copy(name, value)
            elif id(tensor) not in written:
                written[id(tensor)] = now if is_counted else now.data, value
            elif not have_same_bytes(written[id(tensor)][1], value):
                # Two buffers began as one tensor, and another host has assigned to one of them.
                self.assigned[name] = now.stride()
                self._bind_copy(name, value)
        if written:
            targets, sources = zip(*written.values(), strict=True)
            torch_compat.foreach_copy_(targets, sources)

    def _note_assignments(self) -> None:
        for name, place in self.places.items():
            now = getattr(*place)
            if name not in self._own or not self._own[name].is_(now):
                self._own.pop(name, None)
                self.assigned[name] = local(now).stride()

    def _bind_copy(self, name: str, value: Tensor) -> None:
        like = self.committed[name]
        with torch.inference_mode(False):
            memory = with_strides(value, self.assigned.get(name)).copy_(value)
            tensor = layout_of(like).wrap(like, memory)
        setattr(*self.places[name], tensor)
        self._own[name] = _Own(tensor, local(tensor))

    def _sizes(self) -> list[int]:
        return [value.nbytes for value in self._committed()]

    def _committed(self) -> list[Tensor]:
        return [local(value) for value in self.committed.values()]

    def _live(self) -> list[Tensor]:
        live = []
        for name, place in self.places.items():
            now, value = getattr(*place), self.committed[name]
            if now is None or (now.shape, now.dtype) != (value.shape, value.dtype):
                raise refusal(
                    f"the buffer `{name}` changed its shape or type during a step",
                    "if it is only a cache, register it with persistent=False and start it as None",
                )
            live.append(local(now))
        return live


def _elements(tensor: Tensor) -> tuple[object, ...]:
    """The same for a tensor and for what a `state_dict` has of it."""
    return local(tensor).data_ptr(), tensor.shape, tensor.stride(), tensor.dtype, tensor.device


def _has_floats(tensor: Tensor) -> bool:
    return (tensor.is_floating_point() or tensor.is_complex()) and tensor.numel() > 0


def _as_floats(tensor: Tensor) -> Tensor:
    values = tensor.detach().resolve_conj()
    return (torch.view_as_real(values) if values.is_complex() else values).float()
