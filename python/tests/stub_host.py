"""Stands in for the native host, so that a whole training loop runs in one process, at once."""

import math
from collections.abc import Generator
from queue import SimpleQueue
from types import SimpleNamespace

from spareline._native import Bytes, Done, GroupMembers, Peer, Roster, Sum, Task
from spareline.host.tcp_store import StoreServer
from spareline.training import totals


def alone(step: int) -> Roster:
    """The roster of a round that has only this host."""
    return Roster((0, 0, step), ([Peer("127.0.0.1", 0)], 0), None, [0], [0])


class StubRun:
    """A run of one group, whose hosts take turns. Each resumes from the last one's state."""

    def __init__(self) -> None:
        self.id = self.step = 0
        #: By how much the steps' numbers in the log exceed `step`, after rewinds or from the store.
        self.unused_steps = 0
        self.shards: list = []
        self.digest: int | None = None
        #: If not, the run ends as an operator's stop would end it.
        self.may_finish = True
        #: Whether the log counts the step that a host begins at as owed, as after a blackout.
        self.is_owed = False
        self.is_at_rewind = False
        #: Further steps that are owed, and those of them in which another group is the main one.
        self.owed: set[int] = set()
        self.not_main_in: set[int] = set()
        #: Those in which that group finishes `on_step`. In the others, this host is its deputy.
        self.hooked_elsewhere: set[int] = set()
        #: The steps whose `on_step` a main group has finished.
        self.hooked: set[int] = set()
        #: The latest step whose work a host has reported as finished.
        self.followed_up = 0
        #: If this is a list, it gets the sums, and the next host replays them from the start.
        self.sums: list[Bytes] | None = None
        #: Whether that host computes the last of those steps again, to compare it with the log.
        self.compares_last_step = False

    def rewind(self, earlier: "StubRun") -> None:
        """`earlier` is a copy of this run."""
        self.unused_steps += self.step + 1 - earlier.step
        self.is_at_rewind = True
        self.step, self.shards, self.digest = earlier.step, earlier.shards, earlier.digest

    def connect(self, parameters, facts, steps, **_) -> SimpleNamespace:
        """Takes the place of `Connection`."""
        host = _Host(self, steps)
        return SimpleNamespace(
            host=host,
            store=StoreServer("127.0.0.1"),
            close=lambda: host.rosters.put(None),
        )


class _Host:
    def __init__(self, run: StubRun, steps: int) -> None:
        self._run, self._tasks = run, self._work(run, steps)
        self._done: Done | None = None
        self._finish_asked_in = math.inf
        self._evaluated: dict[tuple, dict] = {}
        self.rosters: SimpleQueue[Roster | None] = SimpleQueue()

    def next_roster(self) -> Roster | None:
        return self.rosters.get()

    def has_ended(self) -> bool:
        """No other host will ask this one to be a witness."""
        return True

    def offer_sum(self, *_: object) -> None:
        pass

    def next_task(self, on_idle=None) -> Task:
        return self._tasks.send(self._done)

    def answer(self, done: Done) -> None:
        self._done = done

    def await_sum(self, ticket: int) -> bool:
        return True

    def ask_about_evaluation(self, id: tuple[int, int, int], finished: tuple | None) -> int | dict:
        (results := self._evaluated.setdefault(id, {})).update([finished] if finished else [])
        return len(results) if len(results) < id[2] else totals.add(results.values())

    def ask_to_finish(self, step: int) -> bool:
        self._finish_asked_in = min(self._finish_asked_in, step)
        return True

    def report_follow_up(self, step: int, is_urgent: bool) -> None:
        self._run.followed_up = step

    def await_turn(self, step: int) -> bool:
        return step in self._run.not_main_in - self._run.hooked_elsewhere

    def report_hook(self, step: int, is_main: bool) -> None:
        if is_main:
            self._run.hooked.add(step)

    def is_hook_finished(self, step: int) -> bool:
        return step in self._run.hooked | self._run.hooked_elsewhere

    def serve_snapshots(self, view) -> None:
        self._view = view

    def __getattr__(self, name: str):
        """What the trainer reports beside its answers is of no interest here."""
        return lambda *_: None

    def _work(self, run: StubRun, steps: int) -> Generator[Task, Done, None]:
        yield Task.Prepare(0, 1, 1, 0, None, run.id)
        yield Task.Install(run.shards) if run.shards and not run.sums else Task.Seed()
        members, is_finished = GroupMembers(0, 0, []), False
        is_owed = run.is_owed and run.step > 0 and not run.is_at_rewind
        for step, total in enumerate(run.sums or [], 1):
            yield Task.Digest()
            if is_compared := run.compares_last_step and step == run.step:
                self.rosters.put(Roster((0, 0, step), ([Peer("127.0.0.1", 0)], 0), None, [], []))
                yield Task.Compute(step, 0, step - 1, members, is_check=True)
            yield Task.Apply(step, Sum([total], 1), 0.0, True, False, False)
            if is_compared and is_owed:
                is_owed = False
                assert isinstance((yield Task.Repeat(step, 0, members)), Done.Repeated)
        digest = (yield Task.Digest()).digest
        assert run.digest in (None, digest), "the state was not put together as it was saved"
        unused = run.unused_steps
        for step in range(run.step + 1 + unused, steps + 1 + unused):
            self.rosters.put(alone(step))
            compute = Task.Compute(step, 0, step - 1, members, unused_steps=unused)
            done = yield compute
            if is_owed:
                assert isinstance((yield Task.Repeat(step - 1, unused, members)), Done.Repeated)
            if is_owed or isinstance(done, Done.Deferred):
                done, is_owed = (yield compute), False
            assert done.digest == digest
            # An attempt that is thrown away must leave no trace.
            if step % 2:
                done = yield compute
                assert done.digest == digest
            if (done.stop_asked_in or 0) > run.step + unused or self._finish_asked_in < step:
                steps, is_finished = step - 1 - unused, True
                break
            done = yield Task.Exchange(alone(step))
            if run.sums is not None:
                run.sums.append(Bytes(bytes(memoryview(done.total))))
            is_main, is_owed = step not in run.not_main_in, step in run.owed | run.not_main_in
            run.is_at_rewind = False
            applied = yield Task.Apply(step, Sum([done.total], 1), 0.0, True, True, is_main, unused)
            assert applied.before == digest
            digest = applied.after
        run.step, run.digest = steps, digest
        run.shards = [self._view(index, 2).snapshot().bytes for index in range(2)]
        yield Task.End(
            steps + unused,
            is_finished,
            True,
            steps if is_finished or run.may_finish else None,
            True,
            is_owed,
        )
