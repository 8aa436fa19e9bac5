"""Whether the script can reach the *moments*, which are the tensors in the optimizers' `state`.

Most scripts never look there. The moments can then reach no gradient, and only an update can change
them, so the digests at both ends of the update suffice. Otherwise every digest reads them too.
"""

import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from types import FrameType
from typing import Any

from torch import Tensor
from torch.optim import Optimizer

from spareline import _native
from spareline.pytorch.torch_compat import count_all_writes

# Each gives away an entry or changes one. With `__iter__`, `dict(state)` goes by `__getitem__`.
_WATCHED = (
    "__getitem__ __setitem__ __delitem__ __iter__ __copy__ __or__ __ror__ __ior__ "
    "get values items copy pop popitem setdefault update clear"
)


class _Watched(defaultdict[Tensor, Any]):
    """An optimizer's `state`, which notes the first use that Spareline has not asked for."""

    is_exposed = False
    #: A copy has none of its own.
    on_exposure: Callable[[], object] = bool

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy or a file has PyTorch's own type."""
        return defaultdict, (dict,), None, None, iter(self.items())


def _noting_use(method: Callable[..., Any]) -> Callable[..., Any]:
    def use(state: _Watched, *args: object, **kwargs: object) -> Any:
        if not state.is_exposed:
            frame: FrameType | None = sys._getframe(1)
            while frame is not None and _package_of(frame) == "torch":
                frame = frame.f_back
            if frame is None or _package_of(frame) != "spareline":
                state.on_exposure()
                state.is_exposed = True
        return method(state, *args, **kwargs)

    return use


def _package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


for _name in _WATCHED.split():
    setattr(_Watched, _name, _noting_use(getattr(defaultdict, _name)))


class Moments:
    """They count as exposed unless `watch` has been called, and the script has kept away since."""

    def __init__(self, optimizers: Sequence[Optimizer]) -> None:
        self._optimizers = optimizers
        #: By name. The state keeps this up to date.
        self.tensors: Mapping[str, Tensor] = {}
        #: Autograd's count of the writes to each, when the script first reached them.
        self.first_versions: dict[str, int] = {}

    def watch(self) -> None:
        """For PyTorch's own optimizers. The script may hold on to a state that it has seen."""
        for optimizer in self._optimizers:
            # One reference is the optimizer's, and one is the argument.
            if not optimizer.state and sys.getrefcount(optimizer.state) == 2:
                optimizer.state = state = _Watched(dict)
                state.on_exposure = self._note_versions

    def _note_versions(self) -> None:
        if not self.are_exposed:
            counts = count_all_writes(self.tensors.values())
            self.first_versions = dict(zip(self.tensors, counts, strict=True))

    @property
    def are_exposed(self) -> bool:
        return any(getattr(each.state, "is_exposed", True) for each in self._optimizers)

    def sort(self, first: Sequence[Tensor]) -> None:
        """Puts these parameters' entries first. An update may draw random numbers in that order."""
        places = {id(parameter): place for place, parameter in enumerate(first)}
        for state in (each.state for each in self._optimizers):
            for parameter in sorted(state, key=lambda it: places.get(id(it), len(places))):
                state[parameter] = state.pop(parameter)

    def identities(self) -> bytes | None:
        """A hash of the address of each parameter, its entry, and all keys and values in that.

        It is `None` unless the states are dicts. It misses what an entry of another type holds.
        """
        states: list[Any] = [each.state for each in self._optimizers]
        are_dicts = set(map(type, states)) <= {_Watched, defaultdict, dict}
        return _native.hash_identities(states, True) if are_dicts else None

    def entries(self) -> list[tuple[Tensor, Any]]:
        """Each parameter that has a state, with that state. It makes no Python call for each."""
        states: Iterable[Any] = (each.state for each in self._optimizers)
        each = (dict.items(it) if type(it) is _Watched else it.items() for it in states)
        return [item for items in each for item in items]
