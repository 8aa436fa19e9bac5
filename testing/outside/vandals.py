"""Ways to damage a file that no drill knows of."""

import os
import random
from pathlib import Path

PAGE_BYTES = 4096


def used_offsets(path: Path) -> list[int]:
    """Where the file is not blank. Most of a database is."""
    return [at for at, byte in enumerate(path.read_bytes()[: 1 << 20]) if byte] or [0]


def overwrite(path: Path, at: int, data: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(at)
        file.write(data)


def scratch(path: Path, draw: random.Random) -> None:
    for at in draw.choices(used_offsets(path), k=draw.choice([1, 5, 50])):
        overwrite(path, at, draw.randbytes(1))


def blank(path: Path, draw: random.Random) -> None:
    page = draw.choice(used_offsets(path)) // PAGE_BYTES * PAGE_BYTES
    overwrite(path, page, bytes(min(PAGE_BYTES, path.stat().st_size - page)))


VANDALS = {
    "scratch": scratch,
    "blank": blank,
    "truncate": lambda path, draw: os.truncate(path, draw.choice([0, *used_offsets(path)[::999]])),
    "scramble": lambda path, draw: overwrite(path, 0, draw.randbytes(path.stat().st_size)),
    "delete": lambda path, _: path.unlink(),
}
