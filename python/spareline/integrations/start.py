"""Elects the process that writes a trainer's files before the run's first step.

Every process runs the script from its top, on the initial weights, also one that starts days
later. The leader names a main group only with a step, and a process joins only after its start
hooks. So it asks for the run's status. If the model has had no update, it may take a lock in the
trainer's folder. The holder is the main process until it begins to train, or another has a step.
"""

import fcntl
import json
import logging
import os
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import Any

from torch import nn

from spareline._native import BadInputError, Origin
from spareline.host.connection import host_name, setting
from spareline.integrations.files import replace, sync
from spareline.integrations.first_folder import common_places
from spareline.integrations.first_weights import first_weights
from spareline.integrations.hooks import replaced
from spareline.parallel import replica_group
from spareline.process.environment import set_variables
from spareline.source import job

_FIRST_SLOT = "g0r0"
_LENDING = "first-weights"
# The coordinators may start after the workers.
_STATUS_WAIT_S = 120
# A main process that is slower than this may get another group than the first.
_HEAD_START_S = 30
# Without a launcher, a main process that has died in its start hooks has no successor.
_RESTART_S = 120
# The processes that wait must still start within `init_max_s`.
_START_HOOKS_S = 600

_log = logging.getLogger(__name__)
#: Whether this process is the main one, by the coordinators of the run that it has trained in.
_verdicts: dict[str | None, bool] = {}


class Start:
    def __init__(self) -> None:
        #: The run's own folder inside the trainer's, from `elect` on.
        self.folder: Path | None = None
        #: Where the run keeps its checkpoints.
        self.store: str | None = None
        self._run_id: str | None = None
        self._origin: Origin | None = None
        self._is_new_run = self._has_given_up = False
        self._notes: Counter[str] = Counter()
        self._is_candidate, self._has_lost = True, False
        self._coordinators, self._has_trained = setting("COORDINATORS"), False
        if not self._follows_another():
            self._ask()

    @property
    def is_main(self) -> bool:
        """Until `elect`, it is true wherever that could succeed. Outside a run it always is."""
        if self._follows_another():
            return _verdicts[self._coordinators]
        if self._is_candidate and self.folder is not None:
            self._is_candidate = not any(self.folder.glob("claim-*"))
        return self._is_candidate

    @property
    def is_late(self) -> bool:
        """Whether the run has had updates before this process has begun to train."""
        has_claims = self.folder is not None and any(self.folder.glob("claim-*"))
        return (has_claims or not self._is_new_run) and not self._follows_another()

    def elect(self, trainers_folder: str) -> None:
        is_decided = self.folder is not None or self._follows_another()
        if self._run_id is None or is_decided or "://" in trainers_folder:
            return
        self.folder = Path(trainers_folder).absolute() / f"_spareline-{self._run_id}"
        if self.is_main and not self._had_joined and replica_group.current() is not None:
            self._ask()
        if self.is_main and not _lock_until_exit(self.folder / "start"):
            self._is_candidate, self._has_lost = False, True
        if self._is_candidate:
            self.write("elected", b"")
        if self._is_candidate and not self._had_joined and setting("COORDINATORS"):
            # It has opened the logs, so it should stay the main process.
            set_variables(SPARELINE_SLOT=_FIRST_SLOT)

    def with_first_weights(self, model: nn.Module) -> AbstractContextManager[object]:
        """For an evaluation before training."""
        if (origin := self._lender()) is None:
            return nullcontext()
        return first_weights(model, origin, is_new_run=self._is_new_run)

    @contextmanager
    def hooks_with_first_weights(self, model: nn.Module) -> Iterator[None]:
        """Their changes to the weights are undone, either in all processes of a run or in none."""
        with ExitStack() as lent:
            if (origin := self._lender()) and self.folder and self._is_open(_LENDING):
                is_lent = False
                with suppress(BadInputError):  # The hooks have yet to build or unfreeze it.
                    loan = first_weights(
                        model,
                        origin,
                        is_new_run=self._is_new_run,
                        may_differ=True,
                        copy_in=self.folder / f"{_LENDING}-copy",
                        may_copy=self.is_main or not self._is_new_run,
                    )
                    is_lent = lent.enter_context(loan)
                if is_lent:
                    self.may_choose(_LENDING)
                    lent.enter_context(replaced(self, "_origin", None))
                elif not (self.folder / _LENDING).exists():
                    lent.close()
            yield

    def let_main_join_first(self) -> None:
        """Unless the launcher deals out the slots, the first process to join gets the first."""
        self._wait_for_start_hooks()
        deadline = time.monotonic() + _HEAD_START_S
        while self._has_lost and time.monotonic() < deadline and _status().get("hosts") == []:
            time.sleep(2)

    def wait_for(self, path: Path) -> bool:
        """Whether the main process has written this file. Only a new run waits for it."""
        deadline = time.monotonic() + _HEAD_START_S
        while self._is_new_run and time.monotonic() < deadline and not path.exists():
            time.sleep(0.1)
        return path.exists()

    def may_choose(self, name: str) -> bool:
        """For a choice that holds for a whole run. False if the run has trained without it."""
        if self.folder is None or (mark := self.folder / name).exists():
            return True
        if not self._is_open(name):
            return False
        self.folder.mkdir(parents=True, exist_ok=True)
        mark.touch()
        sync(mark)
        return True

    def pass_on(self, is_main: bool) -> None:
        """The trainer that trains decides for all others in its process."""
        self._has_trained = True
        if self._coordinators is not None:
            _verdicts[self._coordinators] = is_main

    def next_note(self, kind: str) -> str:
        """All processes run the same script, so their notes of one kind come in the same order."""
        self._notes[kind] += 1
        return f"{kind}-{self._notes[kind]}"

    def write(self, note: str, content: bytes) -> None:
        """For the main process. The others may name another folder, or lack the store."""
        for place in self._places():
            with suppress(OSError):
                replace(place / f"{note}-{job.command_digest():x}", content)

    def read(self, note: str) -> bytes | None:
        """A note from another command counts only if the run has trained since."""
        name = f"{note}-{job.command_digest():x}" if self._is_new_run else f"{note}-*"
        for place in self._places():
            with suppress(OSError, ValueError):
                return max(place.glob(name), key=os.path.getmtime).read_bytes()
        return None

    def await_note(self, note: str) -> bytes | None:
        """A new run waits while the main process is at work, or may be restarting."""
        assert self.folder is not None
        began = seen = time.monotonic()
        while (content := self.read(note)) is None and self._is_new_run:
            now, lock = time.monotonic(), self.folder / "start"
            seen = now if _is_locked(lock) else seen
            patience = _HEAD_START_S if self.read("elected") is None else _RESTART_S
            is_late = now > min(seen + patience, began + _START_HOOKS_S)
            if is_late or self._has_given_up or any(self.folder.glob("claim-*")):
                self._has_given_up = True
                return self.read(note)
            time.sleep(0.1)
        return content

    def _is_open(self, choice: str) -> bool:
        assert self.folder is not None
        has_trained = self.folder.with_name(f"spareline-{self._run_id}.records").exists()
        return not has_trained or (self.folder / choice).exists()

    def _lender(self) -> Origin | None:
        takes_weights = self._origin is not None and self._origin.takes == "weights"
        return self._origin if takes_weights and not self._follows_another() else None

    def _places(self) -> list[Path]:
        if self.folder is None:
            return []
        return [
            self.folder / "notes",
            *(it / str(self._run_id) for it in common_places(self.store)),
        ]

    def _wait_for_start_hooks(self) -> None:
        """The run must have no step until the main process, or its successor, has ended them."""
        if self.folder is not None and self._is_new_run and replica_group.current() is None:
            if self.is_main:
                self.write("started", b"")
            else:
                self.await_note("started")

    def _follows_another(self) -> bool:
        return self._coordinators in _verdicts and not self._has_trained

    def _ask(self) -> None:
        self._had_joined = replica_group.current() is not None
        status = _status()
        self._run_id = status.get("run_id")
        self.store = status.get("checkpoints", {}).get("store_location")
        if origin := status.get("checkpoints", {}).get("origin"):
            self._origin = Origin(json.dumps(origin))
        if self._had_joined:
            slots = {it["name"]: it["slot"] for it in status.get("hosts", ())}
            is_first = slots.get(host_name()) == {"group": 0, "rank": 0}
        else:
            is_first = setting("SLOT") in (None, _FIRST_SLOT)
        self._is_new_run = status.get("step") == 0 and not status.get("updates")
        self._is_candidate = is_first and self._is_new_run


def _status() -> dict[str, Any]:
    """Empty if no leader answers."""
    if setting("COORDINATORS") is None:
        return {"step": 0}
    command = [sys.executable, "-c", "from spareline.cli import main; main()", "status", "--json"]
    # The command must not pass for a worker.
    needed = "SPARELINE_COORDINATORS", "SPARELINE_CREDENTIALS", "SPARELINE_INSECURE_NETWORK"
    env = {k: v for k, v in os.environ.items() if k in needed or not k.startswith("SPARELINE_")}
    deadline = time.monotonic() + _STATUS_WAIT_S
    while time.monotonic() < deadline:
        answer = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
        if answer.returncode == 0 and (status := dict(json.loads(answer.stdout)))["current"]:
            if status["run_id"] is not None:
                return status
        elif answer.returncode > 1:  # Asking again cannot help.
            break
        time.sleep(0.2)
    _log.warning("no leader has answered, so this process saves and logs nothing until it trains")
    return {}


def _is_locked(path: Path) -> bool:
    try:
        with path.open("r+b") as file:
            os.lockf(file.fileno(), os.F_TEST, 0)
    except OSError as error:
        return isinstance(error, BlockingIOError | PermissionError)
    return False


def _lock_until_exit(path: Path) -> bool:
    path.parent.mkdir(parents=True, exist_ok=True)
    file = os.open(path, os.O_WRONLY | os.O_CREAT, 0o666)
    try:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        os.close(file)
        # On a file system without locks all candidates write. They have the same weights.
        return not isinstance(error, BlockingIOError | PermissionError)
    return True
