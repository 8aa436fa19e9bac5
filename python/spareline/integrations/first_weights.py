"""Lends a model the weights that a run `--from-store --weights-only` begins with.

The run loads them only after a process has joined, and a trainer may evaluate before that.
"""

import logging
from collections.abc import Iterator
from contextlib import closing, contextmanager

from torch import nn

from spareline import torch_compat
from spareline._native import Origin, SparelineError
from spareline.connection import host_folder
from spareline.parallel import replica_group
from spareline.state.inheritance import Heir, Inheritance
from spareline.state.initial import InitialState
from spareline.state.state import State

_log = logging.getLogger(__name__)


@contextmanager
def first_weights(model: nn.Module, origin: Origin, *, is_new_run: bool) -> Iterator[None]:
    """It gets its own back, by which the run compares its hosts and finds copies of the model."""
    _reshard(model)
    state, group = State(model, [], {}), replica_group.current()
    rank, ranks = (0, 1) if group is None else (group.slot.rank, group.slot.ranks)
    with closing(InitialState(state, host_folder())) as own:
        heir = Heir(rank, ranks, [], [], (), (), (), None)
        inheritance = Inheritance(state, heir, weights_only=True)
        try:
            origin.read(inheritance.add)
            inheritance.take_entries()
        except SparelineError as error:
            if is_new_run:
                raise
            # A run that has trained no longer needs that checkpoint.
            _log.warning("the evaluation before training has the script's own weights: %s", error)
        state.buffers.reset()
        try:
            yield
        finally:
            _reshard(model)
            own.install()
            state.buffers.reset()


def _reshard(model: nn.Module) -> None:
    if replica_group.current() is not None:
        for module in torch_compat.fsdp_modules(model):
            module.reshard()
