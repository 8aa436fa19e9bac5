"""Makes NCCL connect a new lane's hosts, for a returning group while the others train.

NCCL connects each direction of a pair at its first message, and that takes seconds. A *greeting* is
one word, sent only to connect. From another thread it leaves the pass free, but its kernel then has
no place in the order of launches, and may hold up all that shares its hardware queue.

**So in one round all greetings go one way**, by an order of the groups in which the returning ones
come last. A small send waits for nobody. So the first group gets through its pass, and then each
later one, however the kernels are queued. Such a round launches its buckets only after the pass.

    the round of the transfer    to later groups, which is all that the transfer needs
    the lane's first round       back to earlier groups

A host also greets those who would become its partners if any one host left. The survivors of that
fault keep the lane's communicator, and then have nothing to connect.
"""

import time
from collections.abc import Callable, Collection
from contextlib import suppress
from weakref import WeakKeyDictionary

import torch

from spareline._native import Allotment, Roster
from spareline.gradients.lane import Lane
from spareline.gradients.stream import Event, SideStream
from spareline.parallel.communicator import PeerLostError
from spareline.process.background import in_background

#: The ranks from which a host is greeted, and those that it greets.
_Ends = tuple[Collection[int], Collection[int]]


class Greetings:
    """All hosts of a lane must make the same calls for it. Only a lane on NCCL sends anything."""

    def __init__(self, device: torch.device) -> None:
        self._device, self._stream = device, SideStream(device)
        #: For each lane that has begun, what it has yet to send in its first round.
        self._answers = WeakKeyDictionary[Lane, Callable[[], _Ends] | None]()
        #: The lane of the latest greeting from another thread, and the event that follows that.
        self._latest: tuple[Lane, Event] | None = None

    @property
    def may_hold_up_pass(self) -> bool:
        """Whether a greeting's kernel has yet to end, though its lane has not been aborted."""
        if (latest := self._latest) is None:
            return False
        lane, event = latest
        is_over = lane.is_aborted or event is None or event.query()
        if is_over and self._latest is latest:
            self._latest = None
        return not is_over

    def before_transfer(self, lane: Lane, roster: Roster) -> None:
        """For the lane over which this roster's transfer is due. It never waits."""
        if lane in self._answers or self._device.type != "cuda":
            return
        allotment, receivers, own = roster.next_allotment, set(roster.receivers), lane.rank
        assert allotment is not None

        def ends() -> _Ends:
            # The backend's all-reduce has connections of its own.
            partners = set(allotment.partners_through_a_loss(own) if roster.is_ordered else ())
            senders = senders_of(receivers, allotment)
            partners.update(senders if own in receivers else receivers if own in senders else ())
            earlier = {it for it in partners if (it in receivers, it) < (own in receivers, own)}
            return earlier, partners - earlier

        self._answers[lane] = (lambda: ends()[::-1]) if roster.is_ordered else None
        self._start(lane, ends)

    def before_pass(self, lane: Lane) -> None:
        """A round of this lane begins. It never waits."""
        if (answer := self._answers.get(lane)) is not None:
            self._answers[lane] = None
            self._start(lane, answer)

    def before_exchange(self, lane: Lane, allotment: Allotment) -> None:
        """Takes the place of a lane's first launch, if no transfer has connected that.

        Otherwise each stage would wait for a connect of its own.
        """
        is_new = lane not in self._answers and lane.is_untried_nccl and not lane.is_inherited
        if is_new and allotment.is_staged:
            self._answers[lane] = None
            partners = allotment.partners_through_a_loss(lane.rank)
            lane.greet(partners, partners)

    def _start(self, lane: Lane, ends: Callable[[], _Ends]) -> None:
        former = lane.greeting

        def greet() -> None:
            with suppress(PeerLostError), self._stream.as_current():
                if former is not None:
                    former.result()
                lane.wait_until_connected()
                if lane.is_on_stream:
                    began_at = time.monotonic()
                    lane.greet(*ends())
                    lane.first_use_s = time.monotonic() - began_at
                    self._latest = lane, self._stream.record()

        lane.greeting = in_background("greeting", greet)


def senders_of(receivers: Collection[int], allotment: Allotment) -> list[int]:
    """The ranks that send the state in a transfer. With stages, the receivers' partners do."""
    holders = [rank for rank in range(allotment.hosts) if rank not in receivers]
    near = {rank for each in receivers for rank in allotment.partners(each)}
    return [rank for rank in holders if rank in near] or holders
