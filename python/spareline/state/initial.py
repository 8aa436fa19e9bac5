"""The state that the script built, which is kept on disk in case the run restores to step 0."""

import errno
import io
import logging
import tempfile
from pathlib import Path
from typing import IO

from spareline import _native
from spareline.state.state import State

_log = logging.getLogger(__name__)

_CHUNK_BYTES = 1 << 28


class InitialState:
    def __init__(self, state: State, folder: Path) -> None:
        self._state = state
        _native.own_folder(folder)
        try:
            # The file has no name, so it disappears when the process ends, even after a crash.
            self._write(tempfile.TemporaryFile(dir=folder))  # noqa: SIM115
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            # A restore needs no free disk space, so neither may the start of its hosts.
            _log.warning("%s is full, so the initial state is kept in memory", folder)
            self._write(io.BytesIO())

    def _write(self, file: IO[bytes]) -> None:
        chunks = 1 + self._state.size_bytes() // _CHUNK_BYTES
        try:
            self._sizes = [file.write(self._state.snapshot(i, chunks).bytes) for i in range(chunks)]
            file.flush()
        except OSError:
            file.close()
            raise
        self._file = file

    def install(self) -> None:
        self._file.seek(0)
        for size in self._sizes:
            self._state.install(_native.Bytes(self._file.read(size)))
        self._state.masters.changed()

    def close(self) -> None:
        self._file.close()
