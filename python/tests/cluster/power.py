"""A power cut that keeps only the names and bytes that were synced, as POSIX allows."""

import shutil
import subprocess
from pathlib import Path

from .disk import build_shim


class Disk:
    """The folder `path`, for processes whose commands begin with `prefix`."""

    def __init__(self, out: Path) -> None:
        self.path, self._synced = out.resolve() / "power-disk", out / "power-synced"
        for folder in self.path, self._synced:
            folder.mkdir(mode=0o700)
        shim = build_shim(Path(__file__).with_suffix(".c"), out)
        settings = f"POWER_UNDER={self.path}", f"POWER_SYNCED={self._synced}"
        self.prefix = ["env", f"LD_PRELOAD={shim}", *settings]

    def cut_power(self) -> None:
        """Call it once every process that uses the disk has been killed."""
        shutil.rmtree(self.path)
        self._rebuild("disk", self.path)
        subprocess.run([*self.prefix, "sync", self.path, *self.path.rglob("*")], check=True)

    def _rebuild(self, key: str, path: Path) -> None:
        synced = (self._synced / key).read_bytes() if (self._synced / key).exists() else b""
        if key.startswith("f"):
            path.touch(mode=0o600)
            path.write_bytes(synced)
            return
        path.mkdir(mode=0o700)
        for entry, name in (line.split(" ", 1) for line in synced.decode().splitlines()):
            if name not in (".", ".."):
                self._rebuild(entry, path / name)
