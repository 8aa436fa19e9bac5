"""Lends a model the weights that a run `--from-store --weights-only` begins with.

The run loads them only after a process has joined, and a trainer calls hooks before that.
"""

import logging
from collections.abc import Iterator
from contextlib import closing, contextmanager

from torch import nn

from spareline import torch_compat
from spareline._native import BadInputError, Origin, SparelineError
from spareline.connection import host_folder
from spareline.parallel import replica_group
from spareline.state.attributes import differences
from spareline.state.inheritance import Heir, Inheritance
from spareline.state.initial import InitialState
from spareline.state.state import State

_log = logging.getLogger(__name__)


@contextmanager
def first_weights(
    model: nn.Module, origin: Origin, *, is_new_run: bool, may_differ: bool = False
) -> Iterator[bool]:
    """It gets its own back, by which the run compares its hosts and finds copies of the model.

    `may_differ` says that hooks may yet give it the checkpoint's form. Yields whether it is lent.
    """
    _reshard(model)
    state, group = State(model, [], {}), replica_group.current()
    rank, ranks = (0, 1) if group is None else (group.slot.rank, group.slot.ranks)
    with closing(InitialState(state, host_folder())) as own:
        heir = Heir(rank, ranks, [], [], (), (), (), None)
        inheritance = Inheritance(state, heir, weights_only=True)
        is_lent = True
        with _keeping_modes(model):
            try:
                origin.read(inheritance.add)
                inheritance.take_entries()
            except SparelineError as error:
                # A run that has trained no longer needs that checkpoint.
                if is_new_run and not (may_differ and isinstance(error, BadInputError)):
                    raise
                _log.warning("the code before training has the script's own weights: %s", error)
                own.install()
                is_lent = False
        state.buffers.reset()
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
