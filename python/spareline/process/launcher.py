"""What this process tells `spareline run` or `spareline launch`, if one of them has started it.

Each report is a line of JSON in a file that the launcher follows. It shows each exception once, and
passes it on to the leader, which halts the run if the script is at fault.
"""

import atexit
import errno
import json
import math
import os
import re
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from typing import Any

from spareline._native import SparelineError

#: A `ScriptActivity` of the protocol, or `None` for code whose failure must not end the run.
Activity = dict[str, Any] | str | None

# A faulty machine shows in Python as one of these. PyTorch's errors are all RuntimeErrors.
_MAY_BE_MACHINE = (RuntimeError, OSError, MemoryError)
_DISK_FAULTS = (errno.EIO, errno.ENOSPC, errno.EROFS, errno.ENODEV, errno.ENXIO)
_DEVICE_FAULTS = re.compile(
    r"^(CUDA|HIP|cuDNN) (driver )?error(?!.*(device-side assert|out of memory))"
    r"|\b(NCCL|ECC|Xid|NVLink)\b|killed by signal|exited unexpectedly"
)
#: How an error begins that may only mean that another rank has gone.
LATE_COLLECTIVE = "a collective failed after the loop had ended"
# A native collective fails with the words of Gloo or of NCCL.
_FROM_A_PEER = re.compile(f"{LATE_COLLECTIVE}|gloo/transport/|remote process exited")
#: CUDA's words, by which the leader knows it too. Libraries such as cuBLAS fail with their own.
DEVICE_ASSERT = "device-side assert"
#: These ruin a process's GPU too, but are as often the fault of its machine.
DEVICE_CRASH = re.compile(r"illegal (memory access|address|instruction)|misaligned address")
CRASHED = "crashed"
#: A device, a disk or the source of the data has failed, which halts no run.
FAULTED = "faulted"
_MESSAGE_CHARACTERS_MAX = 300
# A part is a frame or a message. The launcher reads 4 MiB at most.
_TRACEBACK_PARTS_MAX, _PART_CHARACTERS_MAX = 200, 10_000
# A trainer may enter a block in every step.
_EVALUATED_EVERY_S = 10.0
_LAUNCHER_POLL_S = 0.5


def is_present() -> bool:
    return "SPARELINE_REPORTS" in os.environ


def report(event: object) -> None:
    if is_present():
        # A file's name that is not UTF-8 has lone surrogates, which the launcher could not read.
        line = json.dumps(event, ensure_ascii=False).encode(errors="replace")
        with suppress(OSError), open(reports_file(), "ab") as file:
            file.write(line + b"\n")


def summary(error: BaseException) -> str:
    """Its class and the start of its message, as valid Unicode, even if its `__str__` raises."""
    line = f"{type(error).__name__}: {_words(error)}".partition("\n")[0][:_MESSAGE_CHARACTERS_MAX]
    return line.encode(errors="backslashreplace").decode()


def _words(error: BaseException) -> str:
    with suppress(Exception):
        return str(error)
    return ""


def reports_file() -> str:
    """That in the launcher's memory needs no disk, but may be out of a container's reach."""
    with suppress(OSError, KeyError):
        path = os.environ["SPARELINE_REPORTS_IN_MEMORY"]
        if os.readlink(path).startswith("/memfd:spareline-reports"):
            return path
    return os.environ["SPARELINE_REPORTS"]


@cache
def attach() -> None:
    """Does for a script behind a wrapper, such as a shell, what the kernel does for a child.

    Its launcher learns where to send signals, and how the script ends. The script dies with it.
    """
    pid, _, namespace = os.environ.get("SPARELINE_LAUNCHER", "").partition(" ")
    with suppress(OSError):
        if pid and int(pid) != os.getppid() and namespace == os.readlink("/proc/self/ns/pid"):
            report({"wrapped": os.getpid()})
            threading.Thread(target=_die_with, args=[pid], name="launcher", daemon=True).start()


def _die_with(launcher: str) -> None:
    with (
        suppress(FileNotFoundError, ProcessLookupError),
        open(f"/proc/{launcher}/stat", "rb") as stat,
    ):
        # Reading fails once the process has been collected, whoever gets its ID.
        while not os.pread(stat.fileno(), 512, 0).rpartition(b") ")[2].startswith(b"Z"):
            time.sleep(_LAUNCHER_POLL_S)
    os.killpg(0, signal.SIGKILL)


def _report_exit(pid: int) -> None:
    if os.getpid() == pid:
        # The script's set-up may list or open the data, long before a batch is loaded.
        if any(map(_may_be_an_outage, causes(getattr(sys, "last_value", None)))):
            report("lacks_data")
        report("exiting")


def _may_be_an_outage(error: BaseException) -> bool:
    """Waiting does not help if what an earlier start has left is in the way."""
    if not isinstance(error, OSError) or isinstance(error, FileExistsError):
        return False
    return error.errno not in (errno.ENOTEMPTY, errno.EADDRINUSE)


def in_pass(group: int, batch: int, *, is_caught: bool = False) -> Activity:
    return {"pass": {"group": group, "batch": batch, "is_caught": is_caught}}


def in_stream(group: int) -> Activity:
    return {"stream": {"group": group, "is_caught": True}}


@contextmanager
def seeking(group: int) -> Iterator[None]:
    """A crash in the block is one of that group's stream, and counts against no batch."""
    report({"seeking": group})
    try:
        yield
    finally:
        report({"seeking": None})


def after_step(step: int) -> Activity:
    return {"after": step}


def report_error(
    error: BaseException,
    during: Activity,
    *,
    is_caught: bool,
    block: str | None = None,
    follows_assert: bool = False,
) -> None:
    """`block` is the main group's `run.evaluating()` that the error has left, if any."""
    if not is_present():
        return
    name, frames = type(error).__name__, traceback.extract_tb(error.__traceback__)
    # Many mistakes raise in the same line of a library, so its callers are part of the origin.
    origin = " ".join([name, *(f"{frame.name}:{frame.lineno}" for frame in frames[-8:])])
    message = summary(error)
    parts = traceback.format_exception(error)[-_TRACEBACK_PARTS_MAX:] if frames else []
    if follows_assert and during != CRASHED and DEVICE_ASSERT not in message:
        message += f" (after a {DEVICE_ASSERT})"
    is_in_stream = isinstance(during, dict) and "stream" in during
    if _is_not_the_scripts(error) and not (follows_assert or is_in_stream):
        during = FAULTED if during and any(map(_is_from_hardware, causes(error))) else None
    fields = {
        "origin": origin,
        "message": message,
        "traceback": "".join(it[:_PART_CHARACTERS_MAX] for it in parts),
        # The same machine may evaluate every time, so waiting for a second would lose them all.
        "may_be_machine": isinstance(error, _MAY_BE_MACHINE) and block is None,
        "during": during,
        "is_caught": is_caught,
        "block": block,
        "is_from_a_peer": any(_FROM_A_PEER.search(_words(it)) for it in causes(error)),
    }
    report({"error": fields})


def halt_run(refusal: SparelineError) -> None:
    """Spares would go on without a change that this host has seen, and train something else."""
    fields = {"origin": "refusal", "message": str(refusal), "traceback": "", "during": "refused"}
    report({"error": fields | {"may_be_machine": False, "is_caught": True}})


class CrashReporter:
    """Reports the exception that ends the process. A `for` loop hides it from its iterator."""

    def __init__(
        self,
        activity: Callable[[], Activity],
        look_for_assert: Callable[[], object],
        refuse_edits: Callable[[], object] = lambda: None,
    ) -> None:
        self._activity, self._look_for_assert = activity, look_for_assert
        self._refuse_edits = refuse_edits
        #: The pass that has tripped a device-side assert, or `CRASHED`, and its error.
        self.tripped: tuple[Activity, Exception] | None = None
        #: An exception on its way up. Libraries such as Hydra catch it and call `sys.exit(1)`.
        self.escaping: BaseException | None = None
        #: The main group's innermost `run.evaluating()` that has raised since the last pass.
        self.failed_block: str | None = None
        self._reported_at: dict[str, float] = {}
        if is_present():
            atexit.register(self._report)

    def note_evaluated(self, block: str) -> None:
        """The leader takes two exceptions of a block for a bug, unless it has worked in between."""
        if time.monotonic() > self._reported_at.get(block, -math.inf) + _EVALUATED_EVERY_S:
            self._reported_at[block] = time.monotonic()
            report({"evaluated": block})

    def note_assert(self, during: Activity, error: Exception) -> None:
        """It reports at once, because on a ruined GPU a destructor may abort the process."""
        self.tripped = during, error
        report_error(error, during, is_caught=False, follows_assert=True)

    def _report(self) -> None:
        error, during = getattr(sys, "last_value", None) or self.escaping, self._activity()
        self._look_for_assert()
        if self.tripped is not None:
            during, shown_by = self.tripped
            return report_error(error or shown_by, during, is_caught=False, follows_assert=True)
        if during is not None and "pass" in during:
            try:
                self._refuse_edits()
            except SparelineError as refusal:
                # It is the edit that has raised, and not the batch.
                print(f"error: {refusal}", file=sys.stderr)
                error = refusal
        if error is None and during is not None and "pass" in during:
            error = RuntimeError("the script exited in the middle of a step")
        if error is None and during is not None:
            report("left")
        if isinstance(error, Exception):
            report_error(error, during, is_caught=False, block=self.failed_block)


def causes(error: BaseException | None) -> Iterator[BaseException]:
    """The error itself comes first. Libraries wrap exceptions."""
    seen = set()
    while error is not None and id(error) not in seen:
        seen.add(id(error))
        yield error
        error = error.__cause__ or error.__context__


def may_be_a_bug_in_an_update(error: BaseException) -> bool:
    """Whether the script may be at fault. A kernel that crashes twice in one update is."""
    has_crashed = any(DEVICE_CRASH.search(_words(it)) for it in causes(error))
    return has_crashed or not is_fault_of_a_machine(error)


def is_fault_of_a_machine(error: BaseException) -> bool:
    """Whether a device, a disk or a peer has caused it."""
    is_from_a_peer = any(type(it).__module__ == "torch.distributed" for it in causes(error))
    return is_from_a_peer or any(map(_is_from_hardware, causes(error)))


def _is_from_hardware(error: BaseException) -> bool:
    is_device_fault = isinstance(error, RuntimeError) and _DEVICE_FAULTS.search(_words(error))
    return bool(is_device_fault) or (isinstance(error, OSError) and error.errno in _DISK_FAULTS)


def _is_not_the_scripts(error: BaseException) -> bool:
    is_ours = any(isinstance(it, SparelineError | SystemExit) for it in causes(error))
    return is_ours or is_fault_of_a_machine(error)


# Handlers run in the reverse order, so those that the script adds later come before this one.
atexit.register(_report_exit, os.getpid())
