"""Tells all processes of a run where its first main process has put the trainer's files.

Each may have come to another name, by the time or by chance. Under DDP only rank 0's would count.
The note lies where all of them look: in the run's store if that is a path, and beside the
machine's hosts. Another command, or a copy of the run, has its own note.
"""

import os
import zlib
from contextlib import suppress
from pathlib import Path

from spareline import job
from spareline.connection import required
from spareline.integrations.files import replace


def common_places(store: str | None) -> list[Path]:
    """A store that is not mounted is left out, so that no empty one appears in its place."""
    paths = (store or "").removeprefix("file://"), os.path.abspath(required("DIR"))
    found = (Path(it).resolve() for it in paths if os.path.isabs(it) and os.path.isdir(it))
    return [it / "trainer-notes" for it in found]


class FirstFolder:
    def __init__(self, store: str | None) -> None:
        self._store = store

    def read(self, run_id: str | None) -> Path | None:
        for note in self._notes(run_id):
            with suppress(OSError):  # Training goes on while the store is down.
                return Path(note.read_text())
        return None

    def write(self, run_id: str | None, folder: Path) -> None:
        for note in self._notes(run_id):
            with suppress(OSError):
                replace(note, bytes(folder))

    def _notes(self, run_id: str | None) -> list[Path]:
        name = f"{run_id}/folder-{job.command_digest():x}"
        return [it / f"{name}-{zlib.crc32(bytes(it)):x}" for it in common_places(self._store)]
