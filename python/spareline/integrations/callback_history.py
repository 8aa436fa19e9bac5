"""The states that callbacks have had between the records that are kept, for a rewind.

Each owner of the records appends to a file of its own, with one line for each change. A line
with only a step voids the earlier lines from that step on.
"""

import json
import os
from base64 import b64decode, b64encode
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any
from uuid import uuid4

import torch

from spareline.integrations.branch import Branch
from spareline.integrations.encoding import decode, encode
from spareline.integrations.files import sync

# A state may grow with each step, and nothing tells which steps a rewind can still reach.
_STATE_BYTES_MAX = 4096


class CallbackHistory:
    """Build one for each claim. `folder` is the run's own."""

    def __init__(self, folder: Path) -> None:
        earlier = (_number(it) for it in folder.glob("callbacks-*"))
        self._path = folder / f"callbacks-{max(earlier, default=0) + 1}-{uuid4().hex}"
        self._latest: dict[str, bytes] = {}

    def append(self, log_step: int, updates: int, states: Mapping[str, Any]) -> None:
        lines = b""
        for name, state in states.items():
            content = encode({"state": state}, {})
            if len(content) <= _STATE_BYTES_MAX and self._latest.get(name) != content:
                self._latest[name] = content
                parts = b64encode(name.encode()), b64encode(content)
                lines += b"%d %d %b %b\n" % (log_step, updates, *parts)
        self._write(lines)

    def void_from(self, log_step: int) -> None:
        self._latest = {}
        self._write(b"%d\n" % log_step)

    def _write(self, lines: bytes) -> None:
        if lines:
            is_new = not self._path.exists()
            with self._path.open("ab") as file:
                file.write(lines)
                file.flush()
                os.fsync(file.fileno())
            if is_new:
                sync(self._path)


def latest_states(folder: Path, branch: Branch, since: int, end: float) -> bytes:
    """The encoded states of that branch, from `since` updates up to the step `end` of the log."""
    changes: dict[bytes, list[tuple[int, int, bytes]]] = {}
    for fields in _lines(folder):
        log_step = int(fields[0])
        if len(fields) == 1:
            changes = {k: [it for it in v if it[0] < log_step] for k, v in changes.items()}
            continue
        if (
            log_step < end
            and (updates := int(fields[1])) >= since
            and branch.has(updates, log_step)
        ):
            changes.setdefault(fields[2], []).append((log_step, updates, fields[3]))
    states, as_of = {}, since
    for name, each in changes.items():
        if each:
            _, updates, content = max(reversed(each), key=lambda it: it[0])
            states[b64decode(name).decode()], as_of = content.decode(), max(as_of, updates)
    return json.dumps([as_of, states]).encode()


def with_states(values: dict[str, Any], found: bytes, device: torch.device) -> dict[str, Any]:
    """Puts what `latest_states` has `found` into these records."""
    updates, encoded = json.loads(found)
    states = {name: decode(b64decode(it), device)[1]["state"] for name, it in encoded.items()}
    return values | {"callbacks": values["callbacks"] | states, "updates": updates}


def _lines(folder: Path) -> Iterator[list[bytes]]:
    for path in sorted(folder.glob("callbacks-*"), key=_number):
        with suppress(FileNotFoundError), path.open("rb") as file:
            # A power cut may have torn the last one.
            yield from (it.split() for it in file if it.endswith(b"\n") and b"\0" not in it)


def _number(path: Path) -> int:
    return int(path.name.split("-")[1])
