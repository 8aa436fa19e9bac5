"""Keeps `print` from raising once the reader of this process's output has gone.

A scheduler's SIGTERM also ends the `tee` in `python train.py | tee LOG`, perhaps before it reaches
this process. An exception in `on_step` would then leave no host with a whole state to save.
"""

import io
import os
import sys
from collections.abc import Callable
from functools import partial
from typing import Any

from spareline.process import launcher


def outlive_reader() -> None:
    for stream in sys.__stdout__, sys.__stderr__, sys.stdout, sys.stderr:
        buffer = getattr(stream, "buffer", None)
        if isinstance(file := getattr(buffer, "raw", buffer), io.FileIO):
            vars(file).setdefault("write", partial(_write, file.write, file))


def _write(write: Callable[[Any], int | None], file: io.FileIO, data: Any) -> int | None:
    # A finalizer may print after Python has cleared this module, so this uses none of its names.
    try:
        return write(data)
    except BrokenPipeError:
        with open(os.devnull, "wb") as nowhere:
            os.dup2(nowhere.fileno(), file.fileno())
        launcher.report({"warning": "nothing reads the script's output any more, so it is dropped"})
        return write(data)
