"""Keeps the committed state through a trainer's start hook, which a new main process calls late."""

from collections.abc import Iterator
from contextlib import closing, contextmanager

from spareline.state.initial import InitialState
from spareline.training.trainer import Trainer


@contextmanager
def undoing_changes(trainer: Trainer) -> Iterator[None]:
    state, known = trainer.state, trainer.known
    flags = [(it, it.requires_grad) for it in trainer.setup.model.parameters()]
    with closing(InitialState(state, trainer.seed.folder)) as copy:
        # The state learns of a changed attribute only in an update.
        values, tables = state.attributes.look(), state.updated.look()
        try:
            yield
        finally:
            for parameter, flag in flags:
                parameter.requires_grad_(flag)
            state.updated.return_to(tables)
            state.attributes.return_to(values)
            if known.find_changes():
                copy.install()
                state.attributes.return_to(values)
            known.refresh()
