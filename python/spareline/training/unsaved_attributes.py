"""Finds attributes and modes that the loop has set on this host, and that a new host would lack.

That is no mistake if each pass sets them again, or if the gradient does not depend on them, so they
are only suspects. `Probes` tests them.
"""

from collections.abc import Hashable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial

from torch import Tensor, nn

from spareline.heuristics import unless_unreadable
from spareline.state.attributes import Attributes, Value
from spareline.training.probes import Suspect

_SET_IT_IN_EVERY_PASS = (
    "set it in every pass, as with `if run.current_step >= 1000` in place of `==`, or set it in "
    "Run(on_step=...)"
)
_SWITCH_IT_BACK = (
    "call train() after an evaluation or at the top of the loop's body; to switch a module for "
    "good, do that before run.step(), or in Run(on_step=...)"
)


class UnsavedAttributes:
    """Build it after a process's first pass, which every new host runs too."""

    def __init__(self, attributes: Attributes) -> None:
        self._attributes = attributes
        self._on_a_new_host = attributes.read_unsaved()
        self._extents = {id(each): _extents(each) for each in attributes.modules()}
        #: Those that something else sets on every host, as a trainer's hooks for an epoch do.
        self.ignored: set[str] = set()

    def look(self, before_pass: Mapping[str, Value]) -> list[Suspect]:
        """The attributes that the pass has left alone, and that a new host has otherwise."""
        suspects = []
        for name, value in self._attributes.read_unsaved().items():
            theirs = self._on_a_new_host.get(name)
            is_saved = name in self.ignored or name in self._attributes.state_dict()
            if value == theirs or value != before_pass.get(name) or is_saved:
                continue
            owner = self._attributes.owner(name)
            # An attribute that has changed along with the size of a table describes a cache.
            if not isinstance(owner, nn.Module) or _extents(owner) == self._extents[id(owner)]:
                what = f"the attribute `{name}`"
                as_theirs = partial(self._with_value, name, theirs)
                suspects.append(Suspect(name, what, _SET_IT_IN_EVERY_PASS, as_theirs))
        return suspects

    def of_modes(self, switched: Mapping[str, bool]) -> list[Suspect]:
        """`switched` has the earlier value of each mode that the code after a step has switched."""
        now = dict(zip(self._attributes.mode_names, self._attributes.modes(), strict=True))
        kept = {name: was_on for name, was_on in switched.items() if now[name] != was_on}
        if not kept:
            return []
        what = f"`{next(iter(kept))}`, after run.step(),"
        return [Suspect(tuple(kept), what, _SWITCH_IT_BACK, partial(self._with_modes, kept))]

    @contextmanager
    def _with_value(self, name: str, value: Value | None, is_altered: bool) -> Iterator[None]:
        attributes, key = vars(self._attributes.owner(name)), name.rpartition(".")[2]
        ours = attributes.pop(key)
        value = value if is_altered else ours
        if value is not None:
            attributes[key] = value
        try:
            yield
        finally:
            if attributes.get(key) == value:
                attributes[key] = ours

    @contextmanager
    def _with_modes(self, kept: Mapping[str, bool], is_altered: bool) -> Iterator[None]:
        """`Probes` puts all modes back after each pass."""
        now = zip(self._attributes.mode_names, self._attributes.modes(), strict=True)
        # The code after the latest step may have switched these again.
        wanted = {name: was_on == is_altered for name, was_on in kept.items()}
        self._attributes.set_modes([wanted.get(name, is_on) for name, is_on in now])
        yield


def _extents(module: nn.Module) -> list[Hashable]:
    extents: list[Hashable] = []
    for key, value in [*vars(module).items(), *module.named_buffers(recurse=False)]:
        with unless_unreadable:
            if isinstance(value, Tensor | dict | list | tuple) and "hook" not in key:
                extents.append((key, value.shape if isinstance(value, Tensor) else len(value)))
    return extents
