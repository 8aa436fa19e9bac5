"""What a process on the fake GPU holds, for the test that looks for leaks."""

import json
import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

#: The most threads of each kind that a host starts only once it needs them, which may be late.
POOLS = {"spareline-disk": 3, "spareline-store": 4, "spareline-copy": 1, "spareline-sums": 1}
#: The store's runtime has two for its `epoll`, an `eventfd`, and a socket for signals.
_FILES_OF_THE_STORES_THREAD = 4


def note_what_is_held(out: Path) -> None:
    import fakegpu

    threads, files = [], _files_of(os.getpid())
    for thread in Path("/proc/self/task").iterdir():
        with suppress(OSError):  # It has just ended.
            threads.append((thread / "comm").read_text().strip())
    held = fakegpu.resources()._asdict() | {name: threads.count(name) for name in POOLS}
    held["threads"] = sum(name not in POOLS for name in threads)
    held["files"] = len(files) - _FILES_OF_THE_STORES_THREAD * ("spareline-store" in threads)
    held["sockets"] = [it for it in files if it.startswith("socket")]
    held["resident_pages"] = int(Path("/proc/self/statm").read_text().split()[1])
    with open(out / f"{os.environ['SPARELINE_NAME']}.held.jsonl", "a") as file:
        print(json.dumps(held), file=file)


def setting_connections_apart(held: dict, pids: Iterable[int]) -> dict[str, int]:
    """Takes the connections that these processes have open too out of a recent note's files."""
    tables = [it.read_text() for it in Path("/proc/net").glob("tcp*")]
    rows = [line.split() for table in tables for line in table.splitlines()[1:]]
    ports = {f"socket:[{row[9]}]": (row[1][-4:], row[2][-4:]) for row in rows}
    far_ends = {ports[it][::-1] for pid in pids for it in _files_of(pid) if it in ports}
    count = sum(ports.get(it) in far_ends for it in held.pop("sockets"))
    return held | {"files": held["files"] - count, "connections": count}


def _files_of(pid: int) -> list[str]:
    files = []
    with suppress(OSError):
        for file in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):  # It has just been closed.
                files.append(os.readlink(file))
    return files
