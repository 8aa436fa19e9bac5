"""The communicators between the hosts that have the same rank in different groups.

A change of participants or an aborted exchange brings a new lane, so an evicted host has no way
into a later sum. It starts in the background as soon as the leader announces it, and keeps the
former lane's connections where `mesh` finds that safe. While a group is absent, the communicator
that its return will need is started in advance, and the group gets the state over it. Starting one
launches nothing on a GPU, so it needs no place in the order of launches.
"""

import math
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple, cast

import torch
import torch.distributed as dist
from torch import Tensor

from spareline._native import Peer, Roster, Tunnel
from spareline.gradients import messages
from spareline.gradients.mesh import Legacy, Mesh
from spareline.gradients.schedule import Schedule
from spareline.host.tcp_store import forget_departed, forget_store, store_of, tunnel_of
from spareline.parallel.backends import Backends, with_split_sizes
from spareline.parallel.communicator import PeerLostError
from spareline.parallel.connections import identify
from spareline.process.background import in_background

# A name can be used only once, so a communicator that was started in advance is kept until its
# generation has passed, even if the lane changes meanwhile.
_OPEN_MAX = 3

#: The restore, the generation and the hosts.
_Key = tuple[int, int, str]


class Sparse(NamedTuple):
    """Asks for an all-to-all that involves only the ranks whose blocks are not empty."""

    #: Over Gloo, hosts may launch calls with different tags in any order.
    tag: int = 0
    #: Another thread calls this when Gloo's work has ended.
    on_end: Callable[[], object] = bool


class Lane:
    """Collectives among some hosts of a lane. Any of them may raise `PeerLostError`.

    NCCL queues a collective on the current stream. Gloo starts it at once, and gives a work to
    `wait` for. A host that is alone has no communicator, and must call no collective.

    Args:
        name: The same on all hosts, and never used before.
        store_user: Names a client of the first host's store that earlier lanes have used. Without
            it the lane has a client of its own, as it needs if others may start at the same time.
        reaches_all: If not, call `reach` before the first collective.
    """

    def __init__(
        self,
        name: str,
        peers: Sequence[Peer],
        rank: int,
        backends: Backends,
        device: torch.device,
        store_user: Hashable = None,
        *,
        reaches_all: bool = True,
        legacy: Legacy | None = None,
    ) -> None:
        self.name, self.peers, self.rank, self.size = name, peers, rank, max(len(peers), 1)
        #: What the hosts agreed on in their latest exchange, or `None` before the first.
        self.schedule: Schedule | None = None
        #: The generation of that exchange.
        self.finished_in: int | None = None
        #: How long NCCL took to connect for the latest `greeting`.
        self.first_use_s = 0.0
        #: Another thread launches this, and every later launch waits for it. See `greetings`.
        self.greeting: Future[None] | None = None
        #: Whether `abort` has been called.
        self.is_aborted = False
        self._device, self._is_on_gpu = device, device.type == "cuda"
        self._may_use_nccl = self._is_on_gpu and backends.uses_nccl
        self._unfinished: list[dist.Work] = []
        #: By tag, the receives of the calls that `expect` has announced.
        self._expected: dict[int, list[list[dist.Work]]] = {}
        self._together: list[messages.AllToAll] | None = None
        self.own_store_user = name, rank
        self._store_user, self._communicator = store_user or self.own_store_user, None
        if self.size > 1:
            backends = replace(backends, own_ip=peers[rank].ip)
            gpu = device if self._is_on_gpu else None
            self._communicator = Mesh(name, peers, rank, backends, gpu, self._store_user, legacy)
            self.reach(range(self.size * reaches_all))

    @classmethod
    def alone(cls, device: torch.device) -> "Lane":
        return cls("alone", [], 0, Backends({}), device)

    @property
    def has_met(self) -> bool:
        """Whether all hosts have reached the store, from where on only the backend is at work."""
        return self._communicator is None or self._communicator.has_met

    @property
    def met_at(self) -> float:
        return 0.0 if self._communicator is None else self._communicator.met_at

    @property
    def connected_in_s(self) -> float:
        """NCCL also connects to each peer at its first use, which this leaves out."""
        return 0.0 if self._communicator is None else self._communicator.connected_in_s

    @property
    def is_connecting(self) -> bool:
        mesh = self._communicator
        return mesh is not None and (mesh.is_connecting or mesh.is_reaching)

    @property
    def is_connected(self) -> bool:
        return self._communicator is None or not (self.is_connecting or self._communicator.failure)

    @property
    def connect_quiet_s(self) -> float:
        """The time since Gloo's connect went on to another peer, for which it asks the store.

        It is infinite unless the hosts have met and Gloo is still connecting.
        """
        return math.inf if (tunnel := self._tunnel_of_connect()) is None else tunnel.quiet_s

    @property
    def is_on_stream(self) -> bool:
        """Whether collectives are kernels of a GPU, for which no thread waits. It never waits."""
        return self._is_on_gpu and (self._communicator is None or self._communicator.uses_nccl)

    @property
    def is_untried_nccl(self) -> bool:
        """Whether it has finished no exchange, and uses NCCL or may turn out to."""
        may_be_nccl = self.is_on_stream or (self._may_use_nccl and not self.is_connected)
        return self.size > 1 and self.schedule is None and may_be_nccl

    @property
    def is_inherited(self) -> bool:
        """Whether it has kept the connections of an earlier lane."""
        return self._communicator is not None and self._communicator.is_inherited

    @property
    def has_only_all_to_all(self) -> bool:
        """Other collectives would wait for hosts that have left. This may wait for the connect."""
        mesh = self._communicator
        if mesh is not None and mesh.may_inherit and mesh.is_connecting:
            self.wait_until_connected()
        return mesh is not None and mesh.has_other_ranks

    @property
    def is_gathered_by_all(self) -> bool:
        """Whether every host joins a replay's gathers. It is false until the lane has connected."""
        return self._communicator is None or self._communicator.is_gathered_by_all

    def note_exchange(self, schedule: Schedule, generation: int) -> None:
        """It has finished, and nothing is on its way."""
        self.schedule, self.finished_in = schedule, generation
        if self._communicator is not None:
            self._communicator.note_exchange()

    def hand_over(self, peers: Sequence[Peer]) -> Legacy | None:
        mesh = self._communicator
        return mesh.hand_over(peers) if mesh is not None and len(peers) > 1 else None

    def reach(self, ranks: Collection[int]) -> None:
        """Names the ranks that later calls involve. Each must name this one. It never waits."""
        if self._communicator is not None:
            self._communicator.reach(ranks)

    def wait_until_connected(self) -> None:
        if self._communicator is not None:
            with self._communicator.use():
                pass

    def all_to_all(
        self,
        into: Tensor,
        of: Tensor,
        expected: Sequence[int] = (),
        sent: Sequence[int] = (),
        sparse: Sparse | None = None,
    ) -> dist.Work | None:
        """If it is `sparse`, an `of` that is too short begins again after its end."""
        self._follow_greeting()
        if sparse is not None or self.has_only_all_to_all:
            expected = expected or [len(into) // self.size] * self.size
            sent = sent or [len(of) // self.size] * self.size
            call = messages.AllToAll(into, of, expected, sent)
            if self._together is None:
                return self._send_messages([call], sparse or Sparse())
            self._together.append(call)
            return None
        arguments = with_split_sizes((into, of, list(expected), list(sent)), self.size)
        return self._launch(lambda group: group.alltoall_base, arguments, dist.AllToAllOptions())

    def expect(self, calls: Iterable[tuple[Tensor, Sequence[int]]], tag: int) -> None:
        """Lets the blocks of the next sparse all-to-alls with this tag come from now on.

        Each of the `calls` is an `into` in host memory, and its `expected`.
        """
        mesh = self._communicator
        assert mesh is not None
        with mesh.launching() as group:
            for into, lengths in calls:
                receives = messages.expect(group, mesh.ranks, into, lengths, tag)
                self._expected.setdefault(tag, []).append(receives)

    @contextmanager
    def as_one_launch(self) -> Iterator[None]:
        """Only for NCCL. The block's sparse all-to-alls start at its end, and run side by side."""
        calls = self._together = []
        try:
            yield
        finally:
            self._together = None
        if calls:
            self._send_messages(calls, Sparse())

    def greet(self, senders: Collection[int], receivers: Collection[int]) -> None:
        """Only for NCCL. It returns once that has connected, and has queued a word for each way."""
        words = torch.zeros(1 + len(senders), dtype=torch.int32, device=self._device)
        lengths = (
            [int(rank in each) for rank in range(self.size)] for each in (senders, receivers)
        )
        self._send_messages([messages.AllToAll(words[1:], words[:1], *lengths)], Sparse())

    def all_reduce(self, tensor: Tensor, divides: bool = False) -> dist.Work | None:
        """The sum, or the average if it `divides`, which only NCCL can."""
        options = dist.AllreduceOptions()
        if divides:
            options.reduceOp = dist.ReduceOp.AVG
        return self._launch(lambda group: group.allreduce, ([tensor],), options)

    def broadcast(self, tensor: Tensor, root: int) -> dist.Work | None:
        options = dist.BroadcastOptions()
        options.rootRank = root
        return self._launch(lambda group: group.broadcast, ([tensor],), options)

    def send_and_receive(self, message: Tensor, peer: int) -> None:
        """Only for NCCL. The current stream waits for both, and no other host takes part."""
        assert self._communicator is not None
        with self._communicator.use() as group:
            for call in (group.send, group.recv)[:: 1 if self.rank < peer else -1]:
                call([message], peer, 0).wait()

    def wait(self, work: dist.Work | None) -> None:
        if work is not None and self._communicator is not None:
            with self._communicator.use():
                # Most works have ended by now. To wait for another takes a second thread.
                if work.is_completed():
                    work.wait()
                else:
                    self._communicator.wait(work)
            self._unfinished.remove(work)

    def drain(self) -> bool:
        """After an abort, waits for Gloo's works. Returns whether none can still write."""
        while self._expected:
            for receives in self._expected.popitem()[1]:
                self._watch(messages.Messages(receives, bool), bool)
        if self._communicator is None or not self._unfinished:
            return True
        while self._unfinished:
            with suppress(RuntimeError):
                self._communicator.wait(self._unfinished.pop())
        return not self._communicator.has_abandoned_work

    def check(self) -> None:
        """An aborted NCCL kernel raises nothing, so call this after waiting for the device."""
        if self._communicator is not None:
            self._communicator.check()
        if self.is_aborted:
            raise PeerLostError("the round was called off")

    def abort_on_error(self) -> None:
        """NCCL may only note an error of the network, while its kernel spins on."""
        if self._communicator is not None:
            self._communicator.poll()

    def abort(self, reason: str) -> None:
        """It does not wait for the backend, because aborting NCCL can take a second."""
        self.is_aborted = True
        if self._communicator is not None:
            tunnel = self._tunnel_of_connect()
            self._communicator.abort(reason, wait=False)
            forget_store(self.peers[0], self.own_store_user)
            # Gloo would go on from peer to peer, and slow down the connect that replaces this one.
            if tunnel is not None:
                tunnel.cut()

    def _tunnel_of_connect(self) -> Tunnel | None:
        """NCCL's start is left to finish. The ranks that it lost would keep their GPU memory."""
        is_starting = self._communicator is not None and self._communicator.is_connecting
        is_under_way = is_starting and self.has_met and not self._may_use_nccl
        return tunnel_of(self.peers[0], self._store_user) if is_under_way else None

    def _follow_greeting(self) -> None:
        if self.greeting is not None:
            self.greeting.result()

    def _send_messages(self, calls: list[messages.AllToAll], sparse: Sparse) -> dist.Work | None:
        mesh = self._communicator
        assert mesh is not None
        with mesh.launching() as group:
            early, tag = self._expected.get(sparse.tag, [[]]), sparse.tag
            sent = messages.launch(
                group, mesh.ranks, calls, tag, early[0], uses_nccl=mesh.uses_nccl
            )
        # Until here `drain` had to find those receives.
        del early[0]
        if not early:
            self._expected.pop(tag, None)
        return None if sent is None else self._watch(sent, sparse.on_end)

    def _watch(self, sent: messages.Messages, on_end: Callable[[], object]) -> dist.Work:
        assert self._communicator is not None
        sent.watch(partial(self._communicator.abort, wait=False), on_end)
        self._unfinished.append(work := cast(dist.Work, sent))
        return work

    def _launch(
        self, method: Callable[[Any], Any], arguments: tuple[object, ...], options: Any
    ) -> dist.Work | None:
        assert self._communicator is not None
        assert not self.has_only_all_to_all
        self._follow_greeting()
        with self._communicator.launching() as group:
            # Otherwise NCCL would run it on a stream from PyTorch's pool, at normal priority.
            options.asyncOp = not self.is_on_stream
            work: dist.Work = method(group)(*arguments, options)
        if self.is_on_stream:
            return None
        self._unfinished.append(work)
        return work


class Lanes:
    """Starts the communicators that a roster calls for, and aborts those that it makes useless."""

    def __init__(self, backends: Backends, device: torch.device) -> None:
        self._backends, self._device = backends, device
        self._open: dict[_Key, Lane] = {}
        #: Names the clients that one generation after another uses, since a new one can be slow.
        #: An `id` could come again, and would then find a client of a store that has closed.
        self._store_user = object()
        #: The hosts of the latest roster.
        self._known: Sequence[Peer] = []
        #: The lane that the latest roster uses or keeps.
        self._latest: Lane | None = None

    def follow(self, roster: Roster) -> Lane | None:
        """The lane of this roster's round, if the host takes part in that. It never waits."""
        restore, generation, _ = roster.round
        current = roster.participants and (
            restore,
            roster.connected_in,
            identify(roster.participants[0]),
        )
        # Nobody exchanges during a sampled check, but the same communicator goes on after it.
        earlier = (key for key in self._open if key[:2] == (restore, roster.connected_in))
        kept = current or (next(earlier, None) if roster.connected_in < generation else None)
        legacy, former = None, self._latest
        # The backend's own all-reduce would need every rank of the former lane.
        if former and roster.participants and current not in self._open and roster.is_ordered:
            legacy = former.hand_over(roster.participants[0])
        for key in list(self._open):
            if key != kept and key[:2] != (restore, roster.next_generation):
                self._open.pop(key).abort("its generation has ended")
        everyone = roster.lane[0] if roster.lane else []
        known = [*everyone, *(roster.participants[0] if roster.participants else [])]
        forget_departed(self._known, known)
        self._known = known

        if current and roster.participants and current not in self._open:
            peers, rank = roster.participants
            lane = self._start(current, peers, rank, self._store_user, legacy)
            # If the first host fails, the others meet at the second.
            self._open_clients(peers[1:2], lane)
        size = self._open[kept].size if kept else 0
        has_room = bool(roster.receivers) or len(self._open) < _OPEN_MAX
        if roster.lane and len(everyone) > size and has_room:
            following = restore, roster.next_generation, identify(everyone)
            if following not in self._open:
                # It may wait for long in the store, so it has a client of its own.
                self._open_clients(everyone[:2], self._start(following, *roster.lane, None))
        self._latest = self._open[kept] if kept else None
        return self._open[current] if current else None

    def following(self, roster: Roster) -> Lane | None:
        """The lane that this roster expects of the next generation, if that has been started."""
        if roster.lane is None:
            return None
        return self._open.get((roster.round[0], roster.next_generation, identify(roster.lane[0])))

    def close(self) -> None:
        self._latest = None
        while self._open:
            self._open.popitem()[1].abort("the host has left the run")

    def _start(
        self,
        key: _Key,
        peers: list[Peer],
        rank: int,
        store_user: Hashable,
        legacy: Legacy | None = None,
    ) -> Lane:
        name = "lane/{}/{}/{}".format(*key)
        options = self._backends, self._device, store_user
        self._open[key] = Lane(name, peers, rank, *options, reaches_all=False, legacy=legacy)
        return self._open[key]

    def _open_clients(self, peers: list[Peer], lane: Lane) -> None:
        def connect(peer: Peer) -> None:
            user = self._store_user
            with suppress(dist.DistError), store_of(peer, lambda: not lane.is_aborted, user):
                pass

        for peer in peers if lane.size > 1 else []:
            in_background("store client", partial(connect, peer))
