"""Finds tensors that follow the training but are not saved, such as an EMA or a target network.

The warm-up cannot find these by itself. An average of the weights feeds no gradient, and
a target network may not change for thousands of steps. So this searches the heap for them.
"""

import gc
import weakref
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from math import dist, hypot
from typing import Any

import torch
from torch import Tensor, nn

from spareline import _native
from spareline.encoding.tensors import spread, storage_address
from spareline.heuristics import Check
from spareline.layout import is_sharded, local
from spareline.pytorch import torch_compat
from spareline.state.model import is_excluded
from spareline.state.state import State

_SAMPLED_ELEMENTS = 16
# Two changes within this many steps are training. A single change may be the loading of weights.
_REPEATED_WITHIN_STEPS = 64
# An average of a weight is closer to it than this share of its norm.
_NEAR = 0.5
# Changes that are more than twice this far apart all get a look.
_PAUSE_STEPS_MAX = 128
SAVE_IT = (
    "put it in Run(state=...) and update it in Run(on_step=...), or call "
    "spareline.exclude_from_state(module) if each host may have its own"
)

_Sample = tuple[float, ...]


@dataclass(eq=False)
class _Watched:
    name: str
    get: Callable[[], Tensor | None]
    is_parameter: bool
    #: Whether training may run its module.
    is_used: bool
    first: _Sample | None = None
    latest: _Sample | None = None
    changed_in: int | None = None


class _Changes:
    """Decides which changes of tensors that training does not read get a closer look.

    The first does. After that, one does that follows an unusually long pause, or that was the last.
    """

    def __init__(self) -> None:
        self._pause = self._longest_pause = 0
        self._has_unseen = False

    def need_look(self, *, has_changed: bool) -> bool:
        """Call it once in each step, from the first change on."""
        self._pause += 1
        is_long = self._pause > 2 * min(self._longest_pause, _PAUSE_STEPS_MAX)
        is_due = is_long and (has_changed or self._has_unseen)
        if has_changed:
            self._pause, self._longest_pause = 0, max(self._pause, self._longest_pause)
        self._has_unseen = (has_changed or self._has_unseen) and not is_due
        return is_due


def find_instances(*bases: type) -> list[list[Any]]:
    """For each class, all of its objects in this process."""
    found = _native.instances(gc.get_objects(), bases)
    return [_native.instances(found, [base]) for base in bases]


class UnsavedTensors:
    """Watches the tensors of modules outside the model, and all that resemble a weight."""

    def __init__(
        self,
        model: nn.Module,
        state: State,
        own_storages: Callable[[], list[int]],
        is_used: Callable[[nn.Module], bool],
    ) -> None:
        """`own_storages` has the memory of Spareline's tensors, which may resemble a weight."""
        self._model, self._state, self._own_storages = model, state, own_storages
        self._is_used = is_used
        self._watched: dict[tuple[int, str], _Watched] = {}
        trained = [k for k, p in state.parameters.items() if k not in state.frozen]
        trained = [k for k in trained if any(_sample(state.parameters[k]) or ())]
        # The last matrix is the least likely to be frozen, or to resemble another by chance.
        self._name = max(trained[::-1], key=lambda k: state.parameters[k].dim() > 1, default=None)
        #: Values that this weight has had here, so that a mere copy passes for no average.
        self._past: set[int] = set()
        self._lookalikes: list[weakref.ref[Tensor]] = []
        #: The values at the latest look of those that were no copies.
        self._averages: set[_Sample] = set()
        #: Whether that look found a new one. The script may replace it, instead of writing to it.
        self.must_search = False
        #: What `has_news` has last seen, and how it has changed so far.
        self._signs: list[object] = []
        self._changes: _Changes | None = None
        self.note_weight()

    def note_weight(self) -> None:
        """Call it after each commit. Most scripts have no copy, and then it does nothing."""
        if self._name is not None and (self._lookalikes or not self._past):
            self._past.add(hash(_sample(self._state.parameters[self._name])))

    def has_news(self) -> bool:
        """Call it after each commit. Whether a tensor has changed, as far as a quick look shows.

        A target network is often written through `.data`, so one weight's copies are read.
        """
        signs = self._read_signs()
        pairs = zip(self._watched.values(), signs, self._signs, strict=False)
        is_urgent = any(each.is_used and now != before for each, now, before in pairs)
        has_changed, self._signs = signs != self._signs, signs
        if has_changed and self._changes is None:
            self._changes = _Changes()
        is_due = self._changes is not None and self._changes.need_look(has_changed=has_changed)
        return is_due or is_urgent

    def _read_signs(self) -> list[object]:
        tensors = (each.get() for each in self._watched.values())
        signs = [None if it is None else (id(it), torch_compat.count_writes(it)) for it in tensors]
        return [*signs, *(_sample(each()) for each in self._lookalikes)]

    def search(self) -> None:
        modules, tensors = find_instances(nn.Module, Tensor)
        inside = set(map(id, self._model.modules()))
        ours = [*self._state.tensors.values(), *self._model.buffers()]
        saved = {*map(storage_address, ours), *self._own_storages()}
        ignored = set(self._state.extras.ever_read)
        for module in modules:
            if not torch_compat.is_initialized(module):
                continue
            own = [*module.named_parameters(recurse=False), *module.named_buffers(recurse=False)]
            if id(module) in inside or is_excluded(module):
                ignored.update(map(id, [*dict(own).values(), *vars(module).values()]))
                continue
            for key, tensor in own:
                if (sample := _sample(tensor)) and storage_address(tensor) not in saved:
                    self._watch(module, key, tensor, sample)
        if self._name is not None:
            weight = self._state.parameters[self._name]
            others = (each for each in tensors if id(each) not in ignored)
            # A slow average may have fallen far behind the weight since it was found.
            known = [tensor for each in self._lookalikes if (tensor := each()) is not None]
            alike = {id(each): each for each in [*known, *_resembling(weight, others)]}.values()
            self._lookalikes = [weakref.ref(it) for it in alike if storage_address(it) not in saved]
        self._signs = self._read_signs()

    def changed(self) -> list[str]:
        """Names those that training may read, and that have changed."""
        samples = {it: _sample(it.get()) for it in self._watched.values() if it.is_used}
        changed = [each for each, now in samples.items() if now and now != each.first]
        saved = self._samples_of_extras() if changed else set()
        names = {each.name for each in changed if samples[each] not in saved}
        return [f"a `{name}` outside the model" for name in sorted(names)]

    def look(self, step: int) -> list[str]:
        """Refuses weights that are trained outside the state. It returns `changed`."""
        samples = {each: _sample(each.get()) for each in self._watched.values()}
        changed = [each for each, now in samples.items() if now and now != each.first]
        copies = [_sample(each()) for each in self._lookalikes]
        averages = {each for each in copies if each and hash(each) not in self._past}
        saved = self._saved_samples() if changed or averages else set()
        changed = [each for each in changed if samples[each] not in saved]
        for each in changed:
            if each.is_parameter and samples[each] != each.latest:
                if each.changed_in and 0 <= step - each.changed_in <= _REPEATED_WITHIN_STEPS:
                    _refuse_average(f"a `{each.name}` outside the model")
                each.latest, each.changed_in = samples[each], step
        earlier, self._averages = self._averages, averages - saved
        self.must_search = bool(self._averages - earlier)
        if self.must_search and earlier - self._averages:
            _refuse_average(f"a tensor like `{self._name}` outside the model")
        return self.changed()

    def _watch(self, module: nn.Module, key: str, tensor: Tensor, sample: _Sample) -> None:
        known = self._watched.get((id(module), key))
        if known is not None and known.get() is not None:
            return
        owner = weakref.ref(module)
        # FSDP2 swaps a module's parameters back and forth, whereas a pass may replace a buffer.
        is_parameter = isinstance(tensor, nn.Parameter)
        get = weakref.ref(tensor) if is_parameter else partial(_buffer, owner, key, tensor.shape)
        name = f"{type(module).__name__}.{key}"
        is_used = self._is_used(module)
        self._watched[id(module), key] = _Watched(name, get, is_parameter, is_used, sample, sample)

    def _saved_samples(self) -> set[_Sample | None]:
        return {*map(_sample, self._state.parameters.values()), *self._samples_of_extras()}

    def _samples_of_extras(self) -> set[_Sample | None]:
        """A `state_dict` may return copies, so saved tensors are recognized by their values too."""
        entries = self._state.extras.read().values()
        return {_sample(tensor) for entry in entries for tensor in entry.tensors.values()}


def _refuse_average(what: str) -> None:
    Check.UNSAVED_TENSORS.refuse(
        f"{what} changes during training, as an EMA does, but a host that joins later would not "
        "get it",
        SAVE_IT,
    )


def _buffer(owner: "weakref.ref[nn.Module]", key: str, shape: torch.Size) -> Tensor | None:
    """One that has changed its shape is a cache."""
    tensor = getattr(owner(), key, None)
    return tensor if isinstance(tensor, Tensor) and tensor.shape == shape else None


def _resembling(weight: Tensor, tensors: Iterable[Tensor]) -> Iterator[Tensor]:
    ours, shape = _sample(weight) or (), local(weight).shape
    for each in filter(_is_plain, tensors):
        is_candidate = each.shape == shape and each.dtype in (weight.dtype, torch.float32)
        theirs = _sample(each) if is_candidate and each.grad_fn is None else None
        if theirs and dist(ours, theirs) < _NEAR * hypot(*ours):
            yield each


def _is_plain(tensor: Tensor) -> bool:
    """Leaves out the stand-ins with which torch.compile and torch.func trace."""
    if type(tensor) not in (Tensor, nn.Parameter) or tensor.is_meta or tensor.is_nested:
        return False
    try:
        # FSDP2 frees the memory of gathered weights, and leaves their shapes.
        return tensor.layout == torch.strided and tensor.untyped_storage().data_ptr() != 0
    except (NotImplementedError, RuntimeError):
        return False


def _sample(tensor: Tensor | None) -> _Sample | None:
    """A few values, or `None` if there are none to read."""
    if tensor is not None and is_sharded(tensor):
        tensor = local(tensor)
    if tensor is None or not (_is_plain(tensor) and tensor.is_floating_point()):
        return None
    return tuple(spread(tensor.detach(), _SAMPLED_ELEMENTS).float().nan_to_num().tolist())
