"""Makes a suspect of a module that the code after a step has left in another mode.

A host that joins later has not run that code. That is no mistake if each pass switches the mode
back, or if the gradient does not depend on it. `Probes` tests that.
"""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial

from spareline.state.attributes import Attributes
from spareline.training.probes import Suspect

_SWITCH_IT_BACK = (
    "call train() after an evaluation or at the top of the loop's body; to switch a module for "
    "good, do that before run.step(), or in Run(on_step=...)"
)


def suspect_modes(attributes: Attributes, switched: Mapping[str, bool]) -> list[Suspect]:
    """`switched` has the earlier value of each mode that the code after a step has switched."""
    now = dict(zip(attributes.mode_names, attributes.modes(), strict=True))
    kept = {name: was_on for name, was_on in switched.items() if now[name] != was_on}
    if not kept:
        return []
    what = f"`{next(iter(kept))}`, after run.step(),"
    return [Suspect(tuple(kept), what, _SWITCH_IT_BACK, partial(_with_modes, attributes, kept))]


@contextmanager
def _with_modes(
    attributes: Attributes, kept: Mapping[str, bool], is_altered: bool
) -> Iterator[None]:
    """`Probes` puts all modes back after each pass."""
    now = zip(attributes.mode_names, attributes.modes(), strict=True)
    # The code after the latest step may have switched these again.
    wanted = {name: was_on == is_altered for name, was_on in kept.items()}
    attributes.set_modes([wanted.get(name, is_on) for name, is_on in now])
    yield
