"""The state that the script built, which is kept on disk in case the run restores to step 0."""

import tempfile
from pathlib import Path

from spareline import _native
from spareline.state.state import State

_CHUNK_BYTES = 1 << 28


class InitialState:
    def __init__(self, state: State, folder: Path) -> None:
        self._state = state
        _native.own_folder(folder)
        # The file has no name, so it disappears when the process ends, even after a crash.
        self._file = tempfile.TemporaryFile(dir=folder)  # noqa: SIM115
        chunks = 1 + state.size_bytes() // _CHUNK_BYTES
        self._sizes = [self._file.write(state.snapshot(i, chunks).bytes) for i in range(chunks)]

    def install(self) -> None:
        self._file.seek(0)
        for size in self._sizes:
            self._state.install(_native.Bytes(self._file.read(size)))

    def close(self) -> None:
        self._file.close()
