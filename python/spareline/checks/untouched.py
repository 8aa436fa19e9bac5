"""Refuses a loop that changes the state outside a commit."""

from collections.abc import Callable, Mapping

from torch import Tensor

from spareline.errors import refusal
from spareline.state.digest import of_tensors
from spareline.state.known import KnownState

_CHANGE_IT_AT_A_COMMIT = (
    "run.step() advances the schedulers; make other changes in Run(on_step=...), which every host "
    "calls once for each step, or before building the Run; a module whose forward pass changes its "
    "buffers belongs in the model, as in Run(nn.ModuleList([model, criterion]), ...)"
)


def check_untouched(known: KnownState, digest: int, changed_extras: list[str]) -> None:
    """Tells a mistake in the loop, which would recur on every host, from damaged memory."""
    if changed := changed_extras + (known.written() if digest != known.digest else []):
        raise refusal(f"the loop changed `{changed[0]}` outside a commit", _CHANGE_IT_AT_A_COMMIT)


def check_unchanged(known: KnownState, restore: Callable[[], None]) -> None:
    """Before the host has joined, any change is taken for the loop's, and none for damage."""
    state = known.state
    check_untouched(known, digest := state.digest().wait(), state.changed_extras())
    if digest != known.digest:
        written = _digests_of(state.tensors)
        restore()
        changed = [k for k, v in _digests_of(state.tensors).items() if written.get(k) != v]
        raise refusal(
            f"the loop changed `{(changed or ['the state'])[0]}` through `.data`",
            _CHANGE_IT_AT_A_COMMIT,
        )


def _digests_of(tensors: Mapping[str, Tensor]) -> dict[str, int]:
    return {name: of_tensors({name: tensor}) for name, tensor in tensors.items()}
