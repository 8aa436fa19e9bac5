"""Keeps `torch.compile` out of a cache that is another user's.

PyTorch runs what it finds in `torchinductor_$USER` in the temporary folder, whoever has made that.
The launcher's `sitecustomize` loads this module alone, so it imports nothing from the package.
"""

import fcntl
import getpass
import os
import re
import stat
import sys
import tempfile
from contextlib import suppress
from typing import Any


def protect() -> None:
    """A check at the start would not do: the folder changes with `TMPDIR`, and on a full disk."""
    module: Any = tempfile
    choose = module._get_default_tempdir
    module._get_default_tempdir = lambda *args: _with_own_cache(choose(*args))
    if tempfile.tempdir is not None and os.access(tempfile.tempdir, os.W_OK):
        tempfile.tempdir = _with_own_cache(os.fsdecode(tempfile.tempdir))


def _with_own_cache(folder: str) -> str:
    """This temporary folder, or a new one inside it if its cache is not this user's alone."""
    try:
        user = re.sub(r'[\\/:*?"<>|]', "_", getpass.getuser())
    except (KeyError, OSError):
        user = f"uid_{os.getuid()}"
    cache = os.path.abspath(f"{folder}/torchinductor_{user}")
    with suppress(FileExistsError):
        os.mkdir(cache, 0o700)
    found = os.lstat(cache)
    is_open = found.st_mode & stat.S_IWOTH and not stat.S_ISLNK(found.st_mode)
    if found.st_uid == os.geteuid() and not is_open:
        _keep(cache)
        return folder
    # `mkdtemp` would wait for a lock that the caller holds.
    folder = os.path.join(folder, f"spareline-{os.urandom(6).hex()}")
    os.mkdir(folder, 0o700)
    _keep(folder)
    os.environ["TMPDIR"] = folder
    if os.environ.get("TORCHINDUCTOR_CACHE_DIR") == cache:  # PyTorch notes its choice there.
        del os.environ["TORCHINDUCTOR_CACHE_DIR"]
    print(f"warning: another user can write to {cache}, so TMPDIR is now {folder}", file=sys.stderr)
    return folder


def _keep(folder: str) -> None:
    """Anybody can take the name of a removed folder. systemd's cleaner spares a locked one."""
    with suppress(OSError):
        fcntl.flock(os.open(folder, os.O_RDONLY), fcntl.LOCK_SH | fcntl.LOCK_NB)
