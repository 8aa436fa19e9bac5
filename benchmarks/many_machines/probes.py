"""Times the phases inside Spareline that a script cannot see, by wrapping private methods.

Only rows of the table of phases depend on this file. If a method has gone, its rows are missing.
"""

import sys
import time
from collections.abc import Callable
from pkgutil import resolve_name

from spec import Record


def install(record: Record) -> None:
    def wrap(path: str, name_of: Callable[..., str]) -> None:
        place, _, name = path.rpartition(".")
        try:
            method = getattr(owner := resolve_name(f"spareline.{place}"), name)
        except (AttributeError, ImportError):
            return print(f"there is no {path} to time", file=sys.stderr)

        def timed(*args: object, **kwargs: object) -> object:
            began = time.time()
            result = method(*args, **kwargs)
            record.write(name_of(result, *args), began=round(began, 4))
            return result

        setattr(owner, name, timed)

    def of_task(done: object, *_: object) -> str:
        """As `exchanged`, `applied` or `failed`."""
        return type(done).__name__.rpartition("_")[2].lower()

    wrap("training.trainer:Trainer.serve", of_task)
    wrap("training.loop:Loop._join", lambda *_: "joined")
    wrap("parallel.backends:Gloo.__init__", lambda *_: "connected")
    wrap("gradients.mesh:LazyGloo.refuse_strangers", lambda *_: "connected")
