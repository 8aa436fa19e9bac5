"""Lends a model the weights that a run `--from-store --weights-only` begins with.

The run loads them only after a process has joined, and a trainer calls hooks before that.
"""

import logging
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from weakref import ref

from torch import nn

from spareline._native import BadInputError, Bytes, Origin, SparelineError
from spareline.errors import refusal
from spareline.host.connection import host_folder
from spareline.integrations.files import replace
from spareline.parallel import replica_group
from spareline.pytorch import torch_compat
from spareline.state.attributes import differences
from spareline.state.digest import of_tensors
from spareline.state.inheritance import Heir, Inheritance
from spareline.state.initial import InitialState
from spareline.state.state import State

_CHUNK_BYTES = 1 << 28

_log = logging.getLogger(__name__)
#: The unsharded models of a new run that have had those weights, and the digests of their own.
_borrowers: list[tuple[ref[nn.Module], int]] = []


@contextmanager
def first_weights(
    model: nn.Module,
    origin: Origin,
    *,
    is_new_run: bool,
    may_differ: bool = False,
    copy_in: Path | None = None,
    may_copy: bool = False,
) -> Iterator[bool]:
    """It gets its own back, by which the run compares its hosts and finds copies of the model.

    `may_differ` says that hooks may yet give it the checkpoint's form. Yields whether it is lent.
    The folder `copy_in` keeps an unsharded model's weights, for when that checkpoint is gone.
    """
    _reshard(model)
    state, group = State(model, [], {}), replica_group.current()
    rank, ranks = (0, 1) if group is None else (group.slot.rank, group.slot.ranks)
    with closing(InitialState(state, host_folder())) as own:
        heir = Heir(rank, ranks, [], [], (), (), (), None)
        inheritance = Inheritance(state, heir, weights_only=True)
        is_lent, chunks = True, 1 + state.size_bytes() // _CHUNK_BYTES
        names = (f"{it}-of-{chunks}" for it in range(chunks))
        copy = [copy_in / it for it in names] if copy_in and group is None else []
        digest = _digest(model) if is_new_run and group is None else None
        with _keeping_modes(model):
            try:
                origin.read(inheritance.add)
                inheritance.take_entries()
            except SparelineError as error:
                # A run that has trained no longer needs that checkpoint.
                if is_new_run and not (may_differ and isinstance(error, BadInputError)):
                    raise
                if not (is_lent := _install(state, copy)):
                    _log.warning("the code before training has the script's own weights: %s", error)
                    own.install()
        state.buffers.reset()
        if is_lent and may_copy:
            _save(state, copy)
        if is_lent and digest is not None:
            _borrowers.append((ref(model), digest))
        lent = state.attributes.read()
        try:
            yield is_lent
        finally:
            _reshard(model)
            now = state.attributes.look()
            changed = differences(lent, state.attributes.read()).keys() & now.keys()
            with _keeping_modes(model):
                own.install()
                state.attributes.return_to(state.attributes.look() | {k: now[k] for k in changed})
            state.buffers.reset()


def check_borrowers(model: nn.Module) -> None:
    """Call it with the model that is to be trained. Until then, a teacher looks just like it."""
    others = {digest for it, digest in _borrowers if it() not in set(model.modules())}
    _borrowers.clear()
    if others and others != {_digest(model)}:
        raise refusal(
            "another model than this has been evaluated before training, and was given the "
            "weights of --weights-only in place of its own",
            "evaluate that one with a trainer that does not use Spareline, or after training",
        )


def _digest(model: nn.Module) -> int:
    return of_tensors({name: it.detach() for name, it in model.named_parameters()})


def _save(state: State, files: list[Path]) -> None:
    try:
        for index, file in enumerate(files):
            if not file.exists():
                replace(file, bytes(state.snapshot(index, len(files)).bytes))
    except OSError as error:
        _log.warning("keep the checkpoint of --from-store, since no copy can be made: %s", error)


def _install(state: State, files: list[Path]) -> bool:
    with suppress(OSError, SparelineError):
        for file in files:
            state.install(Bytes(file.read_bytes()))
        return bool(files)
    return False


@contextmanager
def _keeping_modes(model: nn.Module) -> Iterator[None]:
    modes = [(it, it.training) for it in model.modules()]
    flags = [(it, it.requires_grad) for it in model.parameters()]
    yield
    for module, mode in modes:
        module.training = mode
    for parameter, flag in flags:
        parameter.requires_grad_(flag)


def _reshard(model: nn.Module) -> None:
    if replica_group.current() is not None:
        for module in torch_compat.fsdp_modules(model):
            module.reshard()
