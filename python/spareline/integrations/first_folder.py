"""Tells all processes of a run where its first main process has put the trainer's files.

Each may have come to another name, by the time or by chance. Under DDP only rank 0's would count.
The note lies where all of them look: in the run's store if that is a path, or else beside the
machine's hosts. Another command, or a copy of the run, has its own note.
"""

import os
import zlib
from contextlib import suppress
from pathlib import Path
from uuid import uuid4

from spareline import job
from spareline.connection import required
from spareline.integrations.files import sync


class FirstFolder:
    def __init__(self, store: str | None) -> None:
        path = (store or "").removeprefix("file://")
        self._place = Path(path if os.path.isabs(path) else required("DIR")).resolve()

    def read(self, run_id: str | None) -> Path | None:
        with suppress(OSError):  # Training goes on while the store is down.
            return Path(self._note(run_id).read_text())
        return None

    def write(self, run_id: str | None, folder: Path) -> None:
        if self.read(run_id) != folder:
            note = self._note(run_id)
            with suppress(OSError):
                note.parent.mkdir(parents=True, exist_ok=True)
                (staged := note.with_suffix(f".{uuid4().hex}")).write_text(str(folder))
                sync(staged)
                sync(staged.replace(note))

    def _note(self, run_id: str | None) -> Path:
        name = f"{run_id}-{job.command_digest():x}-{zlib.crc32(bytes(self._place)):x}"
        return self._place / "trainer-folders" / name
