"""Keeps `print` from raising or blocking, either of which could leave no host with a state to save.

A scheduler's SIGTERM also ends the `tee` in `python train.py | tee LOG`, perhaps before it reaches
this process. And a launcher's log files are on a disk that may hang.
"""

import atexit
import io
import os
import stat
import sys
from collections.abc import Callable
from functools import partial
from typing import Any

from spareline import _native
from spareline.process import launcher


def outlive_reader() -> None:
    for stream in sys.__stdout__, sys.__stderr__, sys.stdout, sys.stderr:
        buffer = getattr(stream, "buffer", None)
        file = getattr(buffer, "raw", buffer)
        if not isinstance(file, io.FileIO) or file.closed or "write" in vars(file):
            continue
        write: Callable[[Any], int | None] = file.write
        if stat.S_ISREG(os.fstat(file.fileno()).st_mode):
            write = partial(_write_to_disk, _native.write_output, file)
            atexit.unregister(_native.finish_output)
            atexit.register(_native.finish_output)
        vars(file)["write"] = partial(_write, write, file)


def _write_to_disk(write: Callable[[int, bytes], int], file: io.FileIO, data: Any) -> int:
    return write(file.fileno(), bytes(data))


def _write(write: Callable[[Any], int | None], file: io.FileIO, data: Any) -> int | None:
    # A finalizer may print after Python has cleared this module, so this uses none of its names.
    try:
        return write(data)
    except BrokenPipeError:
        with open(os.devnull, "wb") as nowhere:
            os.dup2(nowhere.fileno(), file.fileno())
        launcher.report({"warning": "nothing reads the script's output any more, so it is dropped"})
        return write(data)
