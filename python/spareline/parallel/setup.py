"""Set-up: everything from `init_process_group` to the end of the first warm-up pass.

A collective only means something among ranks that are at the same line of the script. So set-up
runs in one of two ways:

- **Together**, if all of the group's processes are new. Each records what it sends and receives,
  and leaves the record with two other ranks.
- **From the record** of its predecessor, if a process joins a group that is already training.

A new process that finds no record asks the others to start over, so that they run set-up together.
A process whose set-up belongs to another group, or to an earlier start of this group, starts over
alone. The other ranks keep their processes.
"""

import secrets
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, wait
from contextlib import suppress
from datetime import timedelta
from functools import partial
from typing import Any, NoReturn, Protocol, TypeVar

import torch.distributed as dist

from spareline import timeouts
from spareline._native import Assignment, Host, Peer
from spareline.errors import ExitReason, GroupBroken, RestartRequired, RunExit
from spareline.host.tcp_store import HostValues, store_of
from spareline.parallel.connections import identify
from spareline.parallel.process_group import Call, Flow, GuardedWork, Subgroup
from spareline.parallel.router import Router
from spareline.parallel.setup_record import Entry, Record, Signer, record_holders
from spareline.process.background import exiting, in_background
from spareline.pytorch import torch_compat

T = TypeVar("T")

_POLL_S = 0.05
# Keys in a host's own store.
_DONE = "setup-done"
_SESSION = "setup-session/{}"
_ENTERED = "setup-entered/{}"
# A key in the store of rank 0: some process among these members must run set-up together.
# Its value is their secret.
_WANTED = "setup-wanted/{}"


class Watch(Protocol):
    def close(self) -> None: ...


class GroupSetup:
    def __init__(
        self,
        host: Host,
        store: dist.Store,
        router: Router,
        whole_group: Subgroup,
    ) -> None:
        self._host, self._store, self._router = host, store, router
        self._whole_group = whole_group
        self._rank, self._ranks = whole_group.rank, len(whole_group.ranks)
        #: Names the processes that ran this set-up together. `None` before the first collective.
        self.session: str | None = None
        self._secret = ""
        #: Without this there is no record, and only the leader asks a process to start over.
        self.may_replay = True
        #: The record that is being written or read. `None` if this set-up cannot be recorded.
        self._record: Record | None = None
        #: The entries that are still to be replayed. `None` unless set-up runs from a record.
        self._replay: Iterator[Entry] | None = None
        #: The calls of the batch that is open. Their results come only with its end.
        self._batch: list[tuple[Entry, Call]] | None = None
        self._signer = Signer()
        self._counts: Counter[str] = Counter()
        self._finished_ranks: set[int] = set()
        #: Each set of processes of which this host knows that all are past set-up. An earlier set
        #: can come together again, and rank 0 then still has its request for a set-up.
        self._settled_members: set[str] = set()
        self.is_asked_to_restart = False
        #: Starts to watch these processes for a dead path, as they run set-up together.
        self.watch: Callable[[list[Peer]], Watch] | None = None
        self._watch: Watch | None = None

    def call(self, call: Call) -> dist.Work | None:
        self.begin()
        if self._replay is not None:
            return self._replay_call(call, self._replay)
        if self._record is None:
            return self._router.call(call)
        if call.method == torch_compat.START_BATCH:
            self._batch = []
            return self._router.call(call)
        if call.flow is Flow.BATCH:
            entries, self._batch = self._batch or [], None
        elif (signature := self._signer.sign(call)) is None:
            self._record = None
            return self._router.call(call)
        else:
            self._record.entries.append(entry := Entry(signature))
            entries = [(entry, call)]
        work = self._router.call(call)
        if self._batch is not None:
            self._batch += entries
        elif work is None:
            _keep(entries)
        else:
            return GuardedWork(work, partial(_wait_and_keep, work, entries))
        return work

    def secret(self) -> str:
        """Known only to the processes that ran this set-up together, and to their replacements."""
        self.begin()
        return self._secret

    def recorded_findings(self) -> Any:
        """Ends the script's own set-up. Returns `None` if the group must now warm up together."""
        self.begin()
        if self._replay is None:
            return None
        if next(self._replay, None) is not None:
            self._reject_record("it has fewer collectives")
        assert self._record is not None
        self._store.set(_DONE, "")
        return self._record.findings

    def complete(self, findings: Any) -> None:
        """Ends a set-up that the group ran together."""
        if self._watch is not None:
            self._watch.close()
        if self._record is not None and self._record.is_complete:
            self._record.findings = findings
        else:
            self._record = None
        self._store.set(_DONE, "")

    def settle(self, peers: list[Peer]) -> None:
        """Call this when these processes have met. It gives new holders this rank's record."""
        self._settled_members.add(identify(peers))
        saves = self._start_saves(peers)
        while wait(saves, _POLL_S).not_done and not self._host.cancelled():
            self.check()

    @property
    def is_recorded(self) -> bool:
        """Whether a replacement for this process could run set-up alone."""
        return self._record is not None

    def check(self) -> None:
        if self.is_asked_to_restart:
            raise RestartRequired("a new process of this group must run set-up with all the others")

    def forget_kept_records(self) -> None:
        """For a process that is leaving. A record would only make its reader restart later."""
        for rank in range(self._ranks):
            if self._rank in record_holders(rank, self._ranks):
                Record.delete(self._store, rank)

    def begin(self) -> None:
        """Waits for a record, or for the processes with which this one runs its set-up."""
        if self.session is None:
            # The failure detector then knows that this rank waits for a slower one.
            self._host.begin_wait()
            try:
                self._choose_session()
            finally:
                self._host.end_wait()
            self._store.set(_SESSION.format(self.session), "")
            if self.may_replay:
                in_background("restart requests", self._watch_for_requests)
            else:
                self._record = None

    def _choose_session(self) -> None:
        while self.session is None:
            assignment = self._assignment()
            if assignment.peers and self.may_replay and (record := self._fetch_record()):
                self._record, self._replay = record, iter(record.entries)
                self._secret, self.session = record.secret, record.session
            elif assignment.peers and assignment.is_member:
                self._meet_new_group(assignment.peers)
            else:
                time.sleep(_POLL_S)

    def _meet_new_group(self, peers: list[Peer]) -> None:
        members = identify(peers)
        key, offer = _WANTED.format(members), secrets.token_hex()
        self._secret = self._ask(0, lambda store, _: store.compare_set(key, "", offer)).decode()
        self._router.connect(peers, None)
        self._watch = None if self.watch is None else self.watch(peers)
        try:
            self._router.wait_until_connected([self._whole_group])
        except GroupBroken:
            # No collective has run yet, so this process can just as well begin with other ranks.
            deadline = time.monotonic() + timeouts.REPLACEMENT_S
            while identify(self._assignment().peers) == members:
                if time.monotonic() > deadline:
                    raise
                time.sleep(_POLL_S)
        else:
            self._record, self.session = Record(members, secret=self._secret), members
            self._settled_members.add(members)

    def _fetch_record(self) -> Record | None:
        def load(store: dist.Store, holder: Peer) -> Record | None:
            return Record.load(HostValues(store, holder), self._rank)

        for holder in record_holders(self._rank, self._ranks):
            if record := self._ask(holder, load):
                return record
        return None

    def _start_saves(self, peers: list[Peer]) -> "list[Future[None]]":
        return [
            in_background("record", partial(self._with_store, peers[holder], holder, self._save))
            for holder in record_holders(self._rank, self._ranks)
            if self.is_recorded
        ]

    def _save(self, store: dist.Store, holder: Peer) -> None:
        if self._record is not None:
            self._record.save(HostValues(store, holder), self._rank)

    def _save_early(self, peers: list[Peer], rank: int) -> None:
        """Gives a new holder the record before they meet, which this very rank may prevent.

        Only a holder with the same set-up gets it. This process may have another group's.
        """
        peer, is_open = peers[rank], partial(self._is_unsettled, identify(peers))
        with suppress(dist.DistError), store_of(peer, is_open) as store:
            while is_open() and not exiting.wait(_POLL_S):
                if self._store.check([_DONE]) and store.check([_SESSION.format(self.session)]):
                    return self._save(store, peer)

    def _replay_call(self, call: Call, entries: Iterator[Entry]) -> dist.Work | None:
        if call.flow is Flow.BATCH:
            return torch_compat.finished_work([]) if "end" in call.method else None
        entry = next(entries, None)
        if entry is None or entry.signature != self._signer.sign(call):
            self._reject_record(f"it differs in a call of `{call.method}`")
        entry.write_to(call)
        key, others = self._note_entered(call)
        work = torch_compat.finished_work(call.outputs())
        return GuardedWork(work, lambda _: self._wait_for_ranks(others, key))

    def _note_entered(self, call: Call) -> tuple[str, list[int]]:
        """Returns the call's name, and the ranks that it must wait for."""
        subgroup = call.subgroup
        name, others = subgroup.name, list(subgroup.ranks)
        if call.flow is Flow.SEND:
            name, others = f"{name}/{subgroup.rank}>{call.args[1]}", []
        elif call.flow is Flow.RECEIVE:
            name, others = f"{name}/{call.args[1]}>{subgroup.rank}", [others[call.args[1]]]
        self._counts[name] += 1
        key = _ENTERED.format(f"{name}/{self._counts[name]}")
        self._store.set(key, "")
        return key, [rank for rank in others if rank != self._rank]

    def _wait_for_ranks(self, ranks: list[int], key: str) -> bool:
        """A barrier still orders the ranks that were replaced together, as around a download."""

        def progress(store: dist.Store, _: Peer) -> tuple[bool, bool]:
            return store.check([_DONE]), store.check([key])

        for rank in set(ranks) - self._finished_ranks:
            while not any(reached := self._ask(rank, progress)):
                time.sleep(_POLL_S)
            if reached[0]:
                self._finished_ranks.add(rank)
        return True

    def _reject_record(self, difference: str) -> NoReturn:
        for holder in record_holders(self._rank, self._ranks):
            self._ask(holder, lambda store, _: Record.delete(store, self._rank))
        raise RestartRequired(
            f"this process cannot repeat its predecessor's set-up alone, because {difference}"
        )

    def _assignment(self) -> Assignment:
        self.check()
        if self._host.has_ended():
            end = self._host.next_task()  # It raises if the run has failed.
            is_released = getattr(end, "step", None) is None
            raise RunExit(ExitReason.RELEASED if is_released else ExitReason.NO_FINAL_WEIGHTS)
        assignment = self._host.assignment()
        if assignment is None or assignment.rank != self._rank:
            raise RestartRequired(f"this host no longer has rank {self._rank}")
        return assignment

    def _ask(self, rank: int, request: Callable[[dist.Store, Peer], T]) -> T:
        """Runs `request` on the store of whichever process holds `rank`, until one has answered."""
        while True:
            if peers := self._assignment().peers:
                answer = in_background(
                    "request", partial(self._with_store, peers[rank], rank, request)
                )
                while not wait([answer], _POLL_S).done and self._holds(peers[rank], rank):
                    self._assignment()
                if answer.done():
                    with suppress(dist.DistError):
                        return answer.result()
            time.sleep(_POLL_S)

    def _with_store(self, peer: Peer, rank: int, request: Callable[[dist.Store, Peer], T]) -> T:
        with store_of(peer, partial(self._holds, peer, rank)) as store:
            return request(store, peer)

    def _holds(self, peer: Peer, rank: int) -> bool:
        assignment = self._host.assignment()
        peers = [] if assignment is None else assignment.peers
        return bool(peers) and peers[rank].incarnation == peer.incarnation

    def _watch_for_requests(self) -> None:
        watched = None
        while not exiting.wait(_POLL_S):
            assignment = self._host.assignment()
            # A request among the group's present processes is not for one that prepares to join it.
            peers = assignment.peers if assignment is not None and assignment.is_member else []
            if peers and (members := identify(peers)) not in {watched, *self._settled_members}:
                # On a thread of its own, because rank 0 may be paused.
                watched = members
                in_background("restart request", partial(self._watch_members, peers))
                for rank in record_holders(self._rank, self._ranks) if self.is_recorded else []:
                    in_background("record", partial(self._save_early, peers, rank))

    def _is_unsettled(self, members: str) -> bool:
        """Whether these are the group's processes, and have yet to meet."""
        assignment = self._host.assignment()
        is_current = assignment is not None and identify(assignment.peers) == members
        return is_current and members not in self._settled_members

    def _watch_members(self, peers: list[Peer]) -> None:
        members = identify(peers)
        is_open = partial(self._is_unsettled, members)
        while is_open() and not exiting.is_set():
            with suppress(dist.DistError), store_of(peers[0], is_open) as store:
                while is_open() and not exiting.wait(_POLL_S):
                    if store.check([_WANTED.format(members)]):
                        self.is_asked_to_restart = True
                        return self._router.abort("a new process must run set-up with the group")


def session_to_keep(sessions: Sequence[str], met_at: Sequence[int]) -> str:
    """Chooses the set-up that a group goes on with. Every rank makes the same choice.

    It is that of the ranks that met as this group most recently, because they have its state and
    its records. Among equals, it is the one that the most ranks have.

    Args:
        sessions: Each rank's `GroupSetup.session`.
        met_at: The version of this group at each rank's last rendezvous, or -1 if that rendezvous
            was in another group or the rank has had none.
    """
    counts = Counter(sessions)
    return sessions[max(range(len(sessions)), key=lambda r: (met_at[r], counts[sessions[r]]))]


def _wait_and_keep(work: dist.Work, entries: list[tuple[Entry, Call]], timeout: timedelta) -> bool:
    is_done = work.wait(timeout)
    _keep(entries)
    return is_done


def _keep(entries: list[tuple[Entry, Call]]) -> None:
    for entry, call in entries:
        if entry.outputs is None:
            entry.keep(call)
