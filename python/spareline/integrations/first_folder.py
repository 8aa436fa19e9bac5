"""Tells all processes of a run where its first main process has put the trainer's files.

Each may have come to another name, by the time or by chance. Under DDP only rank 0's would count.
The note lies where all of them look: in the run's store, and beside the machine's hosts.
Another command, or a copy of the run, has its own note.
"""

import os
import time
import zlib
from contextlib import suppress
from pathlib import Path

from spareline._native import SparelineError, read_note, write_note
from spareline.host.connection import required
from spareline.integrations.files import replace
from spareline.source import job

# A bucket that is down holds up each try for some seconds.
_RETRY_S = 60


def common_places(store: str | None) -> list[Path]:
    """A store that is not mounted is left out, so that no empty one appears in its place."""
    paths = (store or "").removeprefix("file://"), os.path.abspath(required("DIR"))
    found = (Path(it).resolve() for it in paths if os.path.isabs(it) and os.path.isdir(it))
    return [it / "trainer-notes" for it in found]


class FirstFolder:
    def __init__(self, store: str | None) -> None:
        self._store = store
        self._bucket = store if "://" in (store or "").removeprefix("file://") else None
        #: The note that the bucket has yet to take, and when to try.
        self._unsent: tuple[str, bytes] | None = None
        self._send_at = 0.0

    def read(self, run_id: str | None) -> Path | None:
        for note in self._notes(run_id):
            with suppress(OSError):  # Training goes on while the store is down.
                return Path(note.read_text())
        with suppress(SparelineError):
            if self._bucket and (found := read_note(self._bucket, _name(run_id, self._bucket))):
                return Path(os.fsdecode(found))
        return None

    def write(self, run_id: str | None, folder: Path) -> None:
        for note in self._notes(run_id):
            with suppress(OSError):
                replace(note, bytes(folder))
        if self._bucket:
            self._unsent = _name(run_id, self._bucket), bytes(folder)
            self.send()

    def send(self) -> None:
        """Call it now and then, in case the bucket was down."""
        if self._bucket and self._unsent and time.monotonic() >= self._send_at:
            try:
                write_note(self._bucket, *self._unsent)
                self._unsent = None
            except SparelineError:
                self._send_at = time.monotonic() + _RETRY_S

    def _notes(self, run_id: str | None) -> list[Path]:
        return [it / _name(run_id, it) for it in common_places(self._store)]


def _name(run_id: str | None, place: Path | str) -> str:
    return f"{run_id}/folder-{job.command_digest():x}-{zlib.crc32(os.fsencode(place)):x}"
