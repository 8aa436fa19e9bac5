"""The communicators between the hosts that have the same rank in different groups.

Each generation has its own communicator, so an evicted host has no way into a later sum. It
connects in the background as soon as the leader announces the generation, while the loop computes.
While a group is absent, the communicator that its return will need is connected in advance.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import replace
from functools import partial

import torch
import torch.distributed as dist

from spareline._native import Peer, Plan
from spareline.background import in_background
from spareline.gradients.all_reduce import to_device
from spareline.gradients.sum_buffer import SideStream
from spareline.parallel.communicator import Backends, Communicator
from spareline.parallel.connections import identify
from spareline.parallel.store import store_of

# A name can be used only once, so a communicator that was connected in advance is kept until its
# generation has passed, even if the lane changes meanwhile.
_OPEN_MAX = 3

_Key = tuple[int, int, str]


class Lane:
    """One communicator, and the order in which its hosts have agreed to send their buckets."""

    def __init__(
        self, communicator: Communicator | None, device: torch.device, ready_at: list[float]
    ) -> None:
        self._communicator = communicator
        self.order = bucket_order(ready_at)
        self._agreed = None
        if communicator is not None:
            self._agreed = in_background(
                f"{communicator.name} order", lambda: self._agree(communicator, device, ready_at)
            )

    @contextmanager
    def use(self) -> Iterator[dist.ProcessGroup | None]:
        """As `Communicator.use`. It gives `None` to a host that is alone."""
        if self._agreed is not None:
            self._agreed.result()
        with nullcontext() if self._communicator is None else self._communicator.use() as group:
            yield group

    def wait(self, work: dist.Work) -> None:
        assert self._communicator is not None
        self._communicator.wait(work)

    @property
    def has_abandoned_work(self) -> bool:
        return self._communicator is not None and self._communicator.has_abandoned_work

    def check(self) -> None:
        if self._communicator is not None:
            self._communicator.check()

    def abort(self, reason: str) -> None:
        """It does not wait for the backend, because aborting NCCL can take a second."""
        if self._communicator is not None:
            self._communicator.abort(reason, wait=False)

    def _agree(
        self, communicator: Communicator, device: torch.device, ready_at: list[float]
    ) -> None:
        """This first collective also makes NCCL open its connections, which it does lazily."""
        stream = SideStream(device)
        with communicator.use() as group, stream.as_current():
            ours = to_device(ready_at, device).repeat(group.size())
            theirs = torch.empty_like(ours)
            communicator.wait(group.alltoall_base(theirs, ours, [], [], dist.AllToAllOptions()))
            latest = theirs.view(group.size(), -1).amax(0).to("cpu", non_blocking=True)
            stream.synchronize()
        self.order = bucket_order(latest.tolist())


class Lanes:
    """Opens the communicators that a plan calls for, and aborts those that it makes useless."""

    def __init__(
        self, backends: Backends, device: torch.device, ready_at: Callable[[], list[float]]
    ) -> None:
        self._backends, self._device, self._ready_at = backends, device, ready_at
        self._open: dict[_Key, Lane] = {}

    def follow(self, plan: Plan) -> Lane | None:
        """Returns the lane of this plan's round, if the host takes part in that. It never waits."""
        restore, generation, _ = plan.round
        current = None if plan.participants is None else _key(plan, 0, plan.participants[0])
        for key in list(self._open):
            if key != current and key[:2] != (restore, generation + 1):
                self._open.pop(key).abort("its generation has ended")
        size = 0
        if plan.participants is not None:
            size = len(plan.participants[0])
            self._connect(_key(plan, 0, plan.participants[0]), *plan.participants, store_user=self)
        if plan.lane is not None and len(plan.lane[0]) > size and len(self._open) < _OPEN_MAX:
            # It may wait for long in the store, so it has a client of its own.
            self._connect(_key(plan, 1, plan.lane[0]), *plan.lane, store_user=object())
        return None if current is None else self._open[current]

    def close(self) -> None:
        while self._open:
            self._open.popitem()[1].abort("the host has left the run")

    def _connect(self, key: _Key, peers: list[Peer], rank: int, store_user: object) -> None:
        if key in self._open:
            return
        communicator = None
        if len(peers) > 1:
            communicator = Communicator(
                "lane/{}/{}/{}".format(*key),
                peers[0],
                rank,
                len(peers),
                replace(self._backends, own_ip=peers[rank].ip),
                self._device if self._device.type == "cuda" else None,
                store_user=store_user,
            )
            for peer in peers[1:2] if store_user is self else peers[:2]:
                in_background("store client", partial(self._open_store, peer, communicator))
        self._open[key] = Lane(communicator, self._device, self._ready_at())

    def _open_store(self, peer: Peer, communicator: Communicator) -> None:
        """After a fault the hosts meet at the first survivor. A new client can be slow to open."""
        with suppress(dist.DistError), store_of(peer, lambda: communicator.failure is None, self):
            pass


def bucket_order(ready_at: Sequence[float]) -> list[int]:
    """The order only decides how much of the exchange overlaps the pass, never the result."""
    return sorted(range(len(ready_at)), key=lambda index: (ready_at[index], -index))


def _key(plan: Plan, generations_ahead: int, peers: Sequence[Peer]) -> _Key:
    restore, generation, _ = plan.round
    return restore, generation + generations_ahead, identify(peers)
