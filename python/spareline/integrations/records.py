"""Hands what a trainer has logged, evaluated and saved from one main process to the next.

The log's history, the best checkpoint and the patience of early stopping hold times and paths,
which a replay would not reproduce. So they cannot be part of the run's state, whose digest must
repeat. They are kept in a file beside the trainer's checkpoints instead. Updates depend on them
only through the hooks that begin an epoch, which get those of the previous epoch's end.

The trainer's files change only by a replacement of that file, and only its owner can replace it:

- A process that is elected makes a folder, its *claim*, and removes those of earlier steps. New
  records are renamed out of the claim, so one that wakes from a pause cannot put any in place.
- A checkpoint is written into a scratch folder. The records then list the renames that put it in
  place, or that take an old one away. If their owner dies in between, the next one makes them.
  The checkpoint, the records and the renames are each synced before the next of these begins.
- The records of each step that has evaluated or saved are kept. After a rewind, the latest that led
  to the present weights apply, with what callbacks have changed since. The files of the other
  steps are set aside.
- A run that continues another in the same folder begins with the records of that checkpoint.
- They have the digest of their step's state. If `accept-loss` gives that
  step another, it and all later ones count as abandoned too. So do the steps after the run's end.
- A group that is given a step whose owner was lost finishes its evaluation and saves, unless the
  records say that they are over. It starts from the *note*, if an owner has left one: the records
  as they were before an evaluation, so that nothing counts twice. Otherwise from the records.
- Any other group ends an epoch only once the owner has. So if it is given that step, its hooks have
  yet to run, and those of the next epoch have changed nothing.
"""

import json
import logging
import math
import os
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from copy import deepcopy
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, Protocol
from uuid import uuid4

import fsspec
import torch
import torch.distributed as dist

from spareline import Run
from spareline.encoding import tree
from spareline.errors import ExitReason, RunExit, refusal
from spareline.integrations import ranks
from spareline.integrations.branch import Branch
from spareline.integrations.callback_history import CallbackHistory, latest_states, with_states
from spareline.integrations.encoding import decode, encode, fingerprint
from spareline.integrations.files import sync
from spareline.integrations.first_folder import FirstFolder
from spareline.integrations.hooks import replaced
from spareline.integrations.moves import Moves, names_in, remove_folder
from spareline.integrations.patience import Patience

_TAKE_OVERS_MAX = 4

_log = logging.getLogger(__name__)


class Keeper(Protocol):
    """The trainer's side."""

    #: The keys of the records that a rewind leaves to `forget_after`.
    NOT_REWOUND: tuple[str, ...]

    def save_records(self) -> dict[str, Any]: ...

    def load_records(self, records: dict[str, Any]) -> None: ...

    def recall(self, step: int, kept: dict[str, Any], latest: Callable[[], dict[str, Any]]) -> None:
        """Goes back to the records of that step. Only the `latest` have the `NOT_REWOUND` keys."""

    def forget_after(self, step: int) -> None:
        """Drops the log of later steps, and each checkpoint that `Records.has` no longer."""

    def stop_if_asked(self) -> None:
        """An early stop is in the run's log before the records have what led to it."""

    def move_to(self, folder: Path) -> None:
        """An earlier main process has had this folder, in place of the one in the script."""

    def resign(self) -> None: ...

    def ends_epoch(self, step: int) -> bool: ...

    def unfinished(self, *, has_seen: bool) -> dict[str, Any] | None:
        """The place at which a step's work begins, if the step has any. It changes nothing.

        `has_seen` says that all ranks have computed that step.
        """

    def resume(self, records: dict[str, Any] | None, place: dict[str, Any]) -> None:
        """Goes on from `unfinished`, or from `Records.note`, where another had these records."""


class _File(NamedTuple):
    path: str
    step: int
    log_step: int

    def place(self, branch: Branch) -> str:
        return self.path if branch.has(self.step, self.log_step) else self.aside()

    def aside(self, suffix: str = "") -> str:
        folder, name = os.path.split(self.path)
        return os.path.join(folder, "_abandoned", f"step-{self.log_step}{suffix}", name)


class Records:
    def __init__(
        self,
        run: Run,
        counters: dict[str, Any],
        folder: str,
        store: str | None,
        device: torch.device,
        keeper: Keeper,
    ) -> None:
        """`counters` is in the run's state, has the "step", and gets `branch.note_rewind`."""
        if "://" in folder:
            raise refusal(
                f"the trainer's folder is {folder}, which is not a path",
                "use a folder on a file system that all machines share",
            )
        self._run, self._folder, self._device = run, Path(folder).absolute(), device
        self._counters, self._keeper, self._first_folder = counters, keeper, FirstFolder(store)
        self._patience = Patience(
            run, lambda: self._own_folder, lambda: self._claim is None or self._owns()
        )
        run.on_takeover = self._finish_previous_step
        run.adapter.manage_follow_up(waits_after=keeper.ends_epoch)
        self._has_note = self._is_resuming = self._is_evaluating = False
        #: Ends the latest epoch in a process that was not in the main group then.
        self.postponed: Callable[[], None] | None = None
        #: Whether hooks begin each epoch. They count as work of the step before, as they may save.
        self.owes_epoch_starts = False
        #: The latest step that this group was given in place of a lost owner.
        self._inherited: int | None = None
        #: Whether the latest records are from the middle of their step's work.
        self.is_midway = False
        #: The latest step that this process computed, by its number in the log and by its updates.
        self._latest = self._updates = 0
        self._branch = Branch([])
        self._digest: int | None = None
        #: The steps up to this one have been logged, evaluated and saved by some process.
        self._recorded = 0
        #: For the records of each run, a step that had committed before this process could hear of
        #: the run's end. One that it reads later may be of a run that was extended meanwhile.
        self._committed: dict[Path, int] = {}
        for path in self._folder.glob("spareline-*.records"):
            with suppress(OSError, ValueError, KeyError, MemoryError, OverflowError):
                self._committed[path] = int(self._header(path)["step"])
        self._files: list[_File] = []
        #: Only rank 0 has it, but all ranks of its group know that.
        self._claim: Path | None = None
        self._history: CallbackHistory | None = None
        self._has_claimed = self._is_superseded = False
        #: The step in the name of its latest claim.
        self._claimed_in = 0
        #: The updates that the keeper's present records cover.
        self._as_of = 0
        #: Those before the latest epoch, and the callbacks' states that its start has changed.
        self._begun_after = 0
        self._begun: dict[str, Any] = {}
        # A callback whose state cannot be saved is refused now, and not at the first evaluation.
        tree.encode(keeper.save_records(), "the trainer's records", {})
        self._initial = deepcopy(self._rewindable())

    @property
    def is_superseded(self) -> bool:
        """Whether the main group has found, in this step, that another process has the records."""
        return self._is_superseded

    @property
    def updates(self) -> int:
        return int(self._counters["step"])

    @property
    def cover_latest_step(self) -> bool:
        """Whether the records that were read last are from after that step's own hooks."""
        return self._recorded >= self._latest

    def is_passed(self) -> bool:
        """Whether another process has gone on without this one. Any rank may ask by itself."""
        if self._has_claimed and self._claim is not None:
            return not self._owns()
        return self._step_in_file() > self._run.current_log_step

    def is_in_charge_after(self, error: BaseException) -> bool:
        """Whether this group may still save, once the loop has raised. Any rank may ask by itself.

        A stop leaves that to the latest owner. After any other error the run goes on without it.
        """
        is_stop = isinstance(error, RunExit) and error.reason is ExitReason.STOPPED_EARLY
        claims = (_numbers(it)[0] for it in self._own_folder.glob("claim-*"))
        was_owner = self._has_claimed and not self._is_superseded
        return is_stop and was_owner and all(it <= self._claimed_in for it in claims)

    def is_next(self, step: int) -> bool:
        """Whether this process is up to date, and the step is not one that is being replayed."""
        return step == self._latest + 1 and step > self._recorded

    def note_warmup_pass(self) -> None:
        """The ranks of a group must read together, so a new rank makes all of them read again."""
        if self._latest > 0:
            self._latest = -1
        self.postponed = self._inherited = None

    def end_postponed_epoch(self) -> None:
        """Call it before a pass and after the loop. The owner of that step has finished by then."""
        end, self.postponed = self.postponed, None
        if end is not None:
            self._keeper.resign()
            with self._run.adapter.outside_main_group():
                end()

    def catch_up(self, step: int) -> bool:
        """Call it after each commit. Returns whether the step has yet to be logged."""
        is_main_group, is_stale = self._run.is_main_group, step != self._latest + 1
        self._note_step(step)
        if is_main_group and self._has_claimed and not is_stale:
            # A group that was left behind may be back for the very next step.
            self._is_superseded |= not self._group_owns()
        self._has_claimed &= is_main_group and not self._is_superseded
        if is_stale or (is_main_group and not self._has_claimed and step >= self._recorded):
            self._read(warn=is_main_group and not self._has_claimed and step > 1)
        if is_main_group:
            self._compare_with_recorded_step()
        self._as_of = max(self._as_of, self._updates)
        self._owe_epochs_start()
        self._patience.begin_step()
        if step == self._recorded:  # A replay does none of this step's work, which may not be over.
            self._run.adapter.leave_step_owed()
        return step > self._recorded and (self._has_claimed or not is_main_group)

    def recall(self, updates: int) -> Callable[[], None]:
        """Gives the keeper the records of an epoch's end. Any rank may call it by itself.

        Call the result once the next epoch has begun. It brings back any later records.
        """
        keeper, as_of = self._keeper, self._as_of
        self._move_to(self._find_first_folder())
        later = deepcopy(keeper.save_records()) if as_of > updates else None
        has_written_them = self._has_claimed and self._claim and self._updates == as_of == updates
        if (kept := self._kept_at(updates)) and not has_written_them:
            latest = kept.parent.with_name(f"{kept.parent.name.removeprefix('_')}.records")
            keeper.recall(updates, self._values_in(kept), partial(self._values_in, latest))
        elif later:
            self._load(deepcopy(later), self._begun_after)
        before = {k: fingerprint(v) for k, v in keeper.save_records()["callbacks"].items()}

        def finish() -> None:
            after = keeper.save_records()["callbacks"]
            self._begun = {k: deepcopy(v) for k, v in after.items() if fingerprint(v) != before[k]}
            self._begun_after = updates
            if later:
                self._load(later, as_of)

        return finish

    def claim_for_epochs_start(self) -> bool:
        """Returns whether this group has been given the step before, and now has the records."""
        step, self._inherited = self._inherited, None
        if step is None or step + 1 != self._run.current_log_step or not self._run.is_main_group:
            return False
        self._note_step(step)
        with replaced(self, "_is_resuming", True):
            self._read(warn=False)
        return self._has_claimed

    def beginning_epoch(self) -> AbstractContextManager[None]:
        return self._patience.beginning_epoch()

    def first_to_begin(
        self, updates: int, name: str, own: dict[str, Any]
    ) -> tuple[Path, dict[str, Any]] | None:
        """Notes `own`, unless this rank of another group was first. Returns that note."""
        if (kept := self._kept_at(updates)) is None:
            return None
        rank = dist.get_rank() if dist.is_initialized() else 0
        digest = self._header(kept).get("digest")
        path = self._own_folder / "epochs" / f"{kept.name}-{digest}-{name}-{rank}"
        if not path.exists():
            # Of several folders that are renamed to one name, only the first gets there.
            (staged := path.with_name(uuid4().hex)).mkdir(parents=True)
            (staged / "values").write_bytes(encode(own, {}))
            sync(staged)
            try:
                sync(staged.rename(path))
            except OSError:
                shutil.rmtree(staged, ignore_errors=True)
        return path, self._values_in(path / "values") or own

    def take_over(self, make_up: Callable[[], None]) -> None:
        """Call it in the process that goes on after the loop. It may only now be the main one.

        `make_up` evaluates and saves the last step, unless the records have that. A process that
        wakes in that step may take them away, and not live to save. So we take them back.
        """
        step = self._run.current_log_step

        def find_lost_steps() -> bytes:
            return b"lost" * (step < min(self._committed.pop(self._path, 0), self._step_in_file()))

        if ranks.from_rank_0(find_lost_steps):
            self._note_step(step)
            self._read(warn=False, is_lost=True)
        for _ in range(_TAKE_OVERS_MAX):
            is_stale = step != self._latest or self._is_superseded or not self._has_claimed
            self._note_step(step)
            if is_stale:
                self._read(warn=not self._has_claimed)
            self._compare_with_recorded_step()
            make_up()
            if not self._is_superseded:
                return
        raise RuntimeError(f"another process keeps taking {self._path}, so the last save is lost")

    @contextmanager
    def observing(self) -> Iterator[None]:
        """For all that follows a commit."""
        try:
            yield
            self._patience.end_step()
            if self._has_note and self._claim is not None:
                with suppress(FileNotFoundError):  # The note is the next owner's.
                    self._note.replace(self._claim / "note")
        finally:
            self._has_note = self._is_evaluating = False

    def note(self, place: dict[str, Any]) -> None:
        """All ranks call it before what must not count twice. `place` is for `Keeper.resume`."""

        def write() -> bytes:
            with suppress(FileNotFoundError):
                if self._owns():
                    values = {"records": self._keeper.save_records(), "place": place}
                    header = {"step": self._latest, "digest": self._digest}
                    self._replace(self._note, values, header)
                    return b"written"
            return b""

        if self._run.is_main_group:
            self._has_note, self._is_evaluating = bool(ranks.from_rank_0(write)), True

    @contextmanager
    def repeatable(self, *, is_declared: bool = False) -> Iterator[None]:
        """For an evaluation's batches. After a `note`, they are left behind once if silent.

        `is_declared` says that the script has put a `run.evaluating()` of its own around them.
        """
        is_watched = self._has_note and not (is_declared or self._is_resuming)
        watched = self._run.adapter.waited_for_only_at_work() if is_watched else nullcontext()
        with watched, self._patience.not_counting():
            yield
            if self._has_note:
                # The time that is declared from here on would cover a GPU or a rank that hangs.
                torch.zeros(1, device=self._device).item()
                ranks.wait_for_ranks()
        # The hooks that follow must not log and save in two processes.
        if self._is_evaluating and not self._group_owns():
            self._is_superseded = True
            self._keeper.resign()

    def has(self, path: str, *, of_this_step: bool = False) -> bool:
        """Whether the trainer has saved this on the way to the present weights."""
        return any(
            it.path == _absolute(path) and (it.log_step == self._latest or not of_this_step)
            for it in self._files
            if self._branch.has(it.step, it.log_step)
        )

    def write(self, *, keep: bool = False, is_midway: bool = False) -> None:
        """`keep` lets a rewind return to these records."""
        self._commit(Moves(), keep=keep, is_midway=is_midway)

    def save(self, path: str, write: Callable[[str], None], *, in_place: bool = False) -> bool:
        """All ranks call it. `write` gets another path, unless the storage cannot rename.

        The keeper's records must refer to `path` when `write` returns. Returns whether it is saved.
        """
        path = _absolute(path)
        if not self._has_claimed:  # A hook saves before its process has seen a step as main.
            if is_due := bool(ranks.from_rank_0(self._flag_unless_passed)):
                write(path)
                self._sync(path)
            return is_due
        scratch = ranks.from_rank_0(lambda: self._make_scratch(None if in_place else path)).decode()
        if scratch:
            staged = path if in_place else os.path.join(scratch, os.path.basename(path))
            began_at = time.monotonic()
            try:
                # A repeat would write to the same place at the same time.
                with self._run.evaluating(math.inf) if in_place else nullcontext():
                    write(staged)
            except Exception:
                # The next owner has removed the scratch folder.
                if self._claim is None or self._owns():
                    raise
            self._sync(staged)
            self._patience.learn(time.monotonic() - began_at)
            self._drop(path)
            self._files.append(_File(path, self._updates, self._latest))
            moves = Moves() if in_place else Moves([(staged, path)], scratch)
            if ranks.from_rank_0(lambda: b"saved" if self._commit(moves, keep=True) else b""):
                return True
        self._is_superseded = True
        self._keeper.resign()
        return False

    def remove(self, path: str, in_place: Callable[[], None] | None = None) -> None:
        """Only rank 0 acts. The keeper's records must no longer refer to `path`."""
        self._drop(path := _absolute(path))
        if in_place is not None:
            if self._commit(Moves()):
                in_place()
        elif scratch := self._make_scratch(path).decode():
            self._commit(Moves([(path, os.path.join(scratch, "removed"))], scratch))

    def _owe_epochs_start(self) -> None:
        if self.owes_epoch_starts and self._keeper.ends_epoch(self.updates):
            self._run.adapter.owe_step_until_next_pass()

    def _finish_previous_step(self) -> None:
        """For `Run.on_takeover`."""
        step = self._inherited = self._run.current_log_step
        self._owe_epochs_start()
        self._patience.begin_repeat()

        def has_note() -> bool:
            header = self._header(self._note)
            ours = json.dumps(step), json.dumps(self._run.adapter.state_digest)
            return (header.get("step"), header.get("digest")) == ours

        def find() -> bytes:
            if has_note():
                return b"begun"
            header = self._header()
            recorded = int(header.get("step", 0))
            # Without any records, the folder is not shared, and nothing is known of that step.
            is_unknown = not header and step > 1
            if recorded > step or is_unknown:
                return b""
            return b"unknown" if recorded < step else b"begun" * (header.get("midway") == "true")

        def take() -> bytes:
            """The former owner may have got further before it lost its claim."""
            if self._claim is None or not find():
                return b""
            with suppress(FileNotFoundError):
                if has_note():
                    return self._note.read_bytes()
            return b"no note"

        if not (found := ranks.from_rank_0(find)):
            return
        place = self._keeper.unfinished(has_seen=step == self._latest)
        if place is None and found != b"begun":
            return
        # In the first step there may be no records yet, to undo what this process has counted.
        self._is_resuming, self._is_superseded = True, step == 1
        try:
            self._note_step(step)
            self._read(warn=False)
            self._compare_with_recorded_step()
            if self._has_claimed and (content := ranks.from_rank_0(take)):
                with self.observing():
                    if content != b"no note":
                        self._has_note = True
                        self._keeper.resume(**decode(content, self._device)[1])
                    elif place is not None:
                        self._keeper.resume(None, place)
        finally:
            self._is_resuming = False

    def _note_step(self, log_step: int) -> None:
        self._latest, self._updates = log_step, self._counters["step"]
        self._committed[self._path] = max(self._committed.get(self._path, 0), log_step)
        self._branch, self._digest = (
            Branch.of(self._counters, log_step),
            self._run.adapter.state_digest,
        )

    def _drop(self, path: str) -> None:
        self._files = [it for it in self._files if it.place(self._branch) != path]

    def _compare_with_recorded_step(self) -> None:
        def compare() -> bytes:
            for kept in self._own_folder.glob(f"step-{self._latest}-*"):
                if self._header(kept).get("digest") not in (None, json.dumps(self._digest)):
                    return b"lost"
            return b"stale" if self._step_in_file() < self._recorded else b""

        if self._latest <= self._recorded and (found := ranks.from_rank_0(compare)):
            self._read(warn=False, is_lost=found == b"lost")

    def _read(self, *, warn: bool, is_lost: bool = False) -> None:
        """`is_lost` says that the recorded steps from this one on had other weights."""
        has_lost_a_save, self._is_superseded = self._is_superseded, False
        # A process that wakes in the step before must not take the records from its successor.
        self._claimed_in = self._latest + self._is_resuming
        self._move_to(ranks.from_rank_0(self._find_first_folder))
        self._patience.recall()
        self._has_claimed = bool(ranks.from_rank_0(lambda: self._try_to_claim(is_lost=is_lost)))
        content = ranks.from_rank_0(lambda: self._path.read_bytes() if self._path.exists() else b"")
        if not content:
            origin = self._counters.get("origin")
            if has_lost_a_save or origin:
                values, self._files = self._at_start()
                self._load(self._keeper.save_records() | values, values.get("updates", 0))
                self._keeper.forget_after(
                    origin["counters"]["step"] if origin else self._updates - 1
                )
            if warn:
                _log.warning(
                    "%s is missing, so the best checkpoint and early stopping may start afresh: "
                    "put that folder on a file system that all machines share",
                    self._path,
                )
            return
        header, values = decode(content, self._device)
        self._recorded = int(header["step"])
        self._files = [_File(*it) for it in json.loads(header.get("files", "[]"))]
        is_earlier = "updates" in header and self._recorded < self._latest
        if is_lost or (is_earlier and not self._branch.has(int(header["updates"]), self._recorded)):
            self._rewind(values, Branch(json.loads(header["rewinds"])), is_lost=is_lost)
        else:
            self._load(values, int(header.get("updates", self._recorded)))

    def _load(self, values: dict[str, Any], as_of: int) -> None:
        self._as_of = as_of
        self._keeper.load_records(self._with_epochs_start(values, as_of))

    def _with_epochs_start(self, values: dict[str, Any], as_of: int) -> dict[str, Any]:
        """Records from before the latest epoch must not undo what its start has done."""
        if as_of > self._begun_after:
            return values
        return values | {"callbacks": values["callbacks"] | deepcopy(self._begun)}

    def _find_first_folder(self) -> bytes:
        first = None if self._path.exists() else self._first_folder.read(self._run.id)
        return bytes(first if first and (first / self._own_folder.name).exists() else self._folder)

    def _move_to(self, name: bytes) -> None:
        if (folder := Path(os.fsdecode(name))) != self._folder:
            _log.warning("the trainer's folder is the first main process's, %s", folder)
            self._folder = folder
            self._keeper.move_to(folder)

    def _kept_at(self, updates: int) -> Path | None:
        """The records of that step, on the way to the present weights. It may be another run's."""
        run, counters, folder = self._run, self._counters, self._own_folder
        branch = Branch.of(counters, counters["step"] + run.current_log_step - run.current_step)
        while True:
            for unused in branch.unused_at(updates + 1), branch.unused_at(updates):
                if (kept := folder / f"step-{updates + unused}-{updates}").exists():
                    return kept
            if not (origin := counters.get("origin")) or updates > origin["counters"]["step"]:
                return None
            counters, folder = origin["counters"], self._folder / f"_spareline-{origin['run']}"
            branch = Branch.of(counters, origin["log_step"])

    def _values_in(self, path: Path) -> dict[str, Any]:
        with suppress(FileNotFoundError):
            return decode(path.read_bytes(), self._device)[1]
        return {}

    def _rewind(self, values: dict[str, Any], old: Branch, *, is_lost: bool) -> None:
        def find_files() -> bytes:
            left = [it for it in self._files if "://" in it.path or os.path.lexists(it.place(old))]
            return json.dumps(left).encode()

        end = self._latest if is_lost else math.inf
        files = [_File(*it) for it in json.loads(ranks.from_rank_0(find_files))]
        self._files = [it for it in files if it.log_step < end]
        suffix = f"-lost-{uuid4().hex[:8]}"
        lost = [(it.place(old), it.aside(suffix)) for it in files if it.log_step >= end]
        earlier = self._kept_before(end, self._own_folder, self._branch)
        earlier = earlier or self._rewindable(self._at_start()[0])
        earlier = self._with_epochs_start(earlier, earlier.get("updates", 0))
        earlier = self._with_later_states(earlier, end, self._own_folder, self._branch)
        if is_lost and self._history is not None and self._owns():
            self._history.void_from(self._latest)
        self._load(values | earlier, earlier.get("updates", 0))
        shared = [self._updates - 1] if is_lost else []
        if old.rewinds != self._branch.rewinds:
            shared.append(self._branch.last_shared_step(old))
        self._keeper.forget_after(min(shared))
        pairs = [(it.place(old), it.place(self._branch), it.path) for it in self._files]
        leaving = [(a, b) for a, b, path in pairs if a == path != b]
        returning = [(a, b) for a, b, path in pairs if a != path == b]
        if self._commit(Moves(lost + leaving + returning)):
            for kept in list(self._own_folder.glob("step-*")):
                if _numbers(kept)[0] >= end:
                    kept.unlink(missing_ok=True)
        if is_lost:
            self._recorded = self._latest - 1

    def _kept_before(self, end: float, folder: Path, branch: Branch) -> dict[str, Any]:
        """The latest kept records of that branch from before this number in the log, if any."""

        def find() -> bytes:
            kept = {_numbers(it): it for it in folder.glob("step-*")}
            ours = [it for it in kept if it[0] < end and branch.has(it[1], it[0])]
            return kept[max(ours)].read_bytes() if ours else b""

        content = ranks.from_rank_0(find)
        return decode(content, self._device)[1] if content else {}

    def _with_later_states(
        self, values: dict[str, Any], end: float, folder: Path, branch: Branch
    ) -> dict[str, Any]:
        find = partial(latest_states, folder, branch, values.get("updates", 0), end)
        return with_states(values, ranks.from_rank_0(find), self._device)

    def _at_start(self) -> tuple[dict[str, Any], list[_File]]:
        """The records and the files of step 0: those of a continued run, if it had this folder."""
        initial = deepcopy(self._initial)
        if (origin := self._counters.get("origin")) is None:
            return initial, []
        path, last = self._folder / f"spareline-{origin['run']}.records", origin["log_step"]
        if not (content := ranks.from_rank_0(lambda: path.read_bytes() if path.exists() else b"")):
            return initial, []
        header, values = decode(content, self._device)
        branch, step = Branch.of(origin["counters"], last), int(header["step"])
        if step > last or not branch.has(int(header.get("updates", step)), step):
            folder = self._folder / f"_spareline-{origin['run']}"
            earlier = self._kept_before(last + 1, folder, branch) or initial
            values |= self._with_later_states(earlier, last + 1, folder, branch)
        latest = Branch(json.loads(header.get("rewinds", "[]")))
        files = [
            # In this run's log they lie at or before step 0.
            it._replace(log_step=it.step - origin["counters"]["step"])
            for it in map(_File._make, json.loads(header.get("files", "[]")))
            if it.log_step <= last and it.place(branch) == it.place(latest) == it.path
        ]
        return values | {"is_inherited": True}, files

    def _try_to_claim(self, *, is_lost: bool) -> bytes:
        self._claim = None
        if not self._run.is_main or (self._step_in_file() > self._latest and not is_lost):
            return b""
        claim = self._own_folder / f"claim-{self._claimed_in}-{uuid4().int}"
        claim.mkdir(parents=True)
        others = [it for it in self._own_folder.glob("claim-*") if it != claim]
        if any(_numbers(it)[0] > self._claimed_in for it in others) and not is_lost:
            shutil.rmtree(claim, ignore_errors=True)
            return b""
        for other in others:
            with suppress(FileNotFoundError):
                shutil.rmtree(other.rename(self._own_folder / f"lost-{other.name}"), True)
        self._claim, self._history = claim, CallbackHistory(self._own_folder)
        if not self._path.exists():
            self._first_folder.write(self._run.id, self._folder)
        Moves(*json.loads(self._header().get("moves", "[]"))).make()
        return b"claimed"

    def _owns(self) -> bool:
        if self._claim is not None and not self._own_folder.exists():
            self._claim.mkdir(parents=True)  # Somebody has emptied the trainer's folder.
        return self._claim is not None and self._run.is_main and self._claim.exists()

    def _group_owns(self) -> bool:
        return not ranks.from_rank_0(lambda: b"" if self._owns() else b"lost")

    def _flag_unless_passed(self) -> bytes:
        return b"" if self._step_in_file() > self._run.current_log_step else b"due"

    def _make_scratch(self, beside: str | None) -> bytes:
        """Empty if this process does not own the records."""
        if beside is None:
            return b"none" if self._owns() else b""
        folder, prefix = os.path.dirname(beside), f"{self._own_folder.name}-scratch-"
        left_over = [it for it in names_in(folder) if it.startswith(prefix)]
        if not self._owns():
            return b""
        for each in left_over:
            remove_folder(os.path.join(folder, each))
        scratch = os.path.join(folder, f"{prefix}{uuid4().hex}")
        if "://" in scratch:
            storage, path = fsspec.url_to_fs(scratch)
            storage.makedirs(path, exist_ok=True)
        else:
            os.makedirs(scratch, exist_ok=True)
        return scratch.encode()

    def _commit(self, moves: Moves, *, keep: bool = False, is_midway: bool = True) -> bool:
        """Returns whether this process still owns the records."""
        if self._claim is None:
            return False
        kept = self._own_folder / f"step-{self._latest}-{self._updates}"
        is_in_pass = self._run.current_log_step > self._latest
        if is_in_pass:  # A save there reopens no earlier work.
            is_midway, keep = self.is_midway, keep and not kept.exists()
        try:
            if self._owns():
                self._keeper.stop_if_asked()
            header: dict[str, Any] = {"step": self._latest, "updates": self._updates}
            header |= {"files": self._files, "moves": moves, "rewinds": self._branch.rewinds}
            self.is_midway = header["midway"] = is_midway
            values: dict[str, Any] = self._keeper.save_records() | {"updates": self._updates}
            self._replace(self._path, values, header)
            if keep:
                self._replace(kept, self._rewindable(values), {"digest": self._digest})
            if self._history is not None and not is_in_pass:
                self._history.append(self._latest, self._updates, values["callbacks"])
        except FileNotFoundError:
            if self._claim.exists():
                raise
            self._keeper.resign()
            # The next owner may be making these moves, if the records had been replaced.
            if moves.scratch is not None and moves.scratch not in self._header().get("moves", ""):
                remove_folder(moves.scratch)
            return False
        moves.make()
        self._first_folder.send()
        return True

    def _rewindable(self, values: dict[str, Any] | None = None) -> dict[str, Any]:
        values = self._keeper.save_records() if values is None else values
        return {k: v for k, v in values.items() if k not in self._keeper.NOT_REWOUND}

    def _replace(self, path: Path, values: dict[str, Any], header: dict[str, Any]) -> None:
        assert self._claim is not None
        with (staged := self._claim / "records").open("wb") as file:
            file.write(encode(values, header))
            file.flush()
            os.fsync(file.fileno())
        staged.replace(path)
        sync(path)

    @property
    def _path(self) -> Path:
        return self._folder / f"spareline-{self._run.id}.records"

    @property
    def _own_folder(self) -> Path:
        """An upload to the Hugging Face Hub leaves out names that begin with an underscore."""
        return self._folder / f"_spareline-{self._run.id}"

    @property
    def _note(self) -> Path:
        return self._own_folder / "note"

    def _header(self, path: Path | None = None) -> dict[str, str]:
        with suppress(FileNotFoundError), (path or self._path).open("rb") as file:
            header = json.loads(file.read(int.from_bytes(file.read(8), "little")))
            return dict(header["__metadata__"])
        return {}

    def _step_in_file(self) -> int:
        return int(self._header().get("step", 0))

    def _sync(self, path: str) -> None:
        """A rank's part of a checkpoint may be only in the cache of its own machine."""
        ranks.wait_for_ranks()
        sync(path)
        ranks.wait_for_ranks()


def has_records(folder: Path) -> bool:
    """Whether a Spareline run has trained with this as its trainer's folder."""
    return any(folder.glob("spareline-*.records"))


def _numbers(path: Path) -> tuple[int, ...]:
    return tuple(map(int, path.name.split("-")[1:]))


def _absolute(path: str) -> str:
    return path if "://" in path else os.path.abspath(path)
