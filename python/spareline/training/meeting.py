"""The rendezvous of a sharded model's ranks, which ends with a warm-up pass if one is new."""

from contextlib import ExitStack, closing
from typing import TYPE_CHECKING

from spareline._native import Done, GroupMembers
from spareline.training.rendezvous_watch import RendezvousWatch

if TYPE_CHECKING:
    from spareline.parallel.sharding import Sharding


class Meeting:
    _watch: RendezvousWatch

    def __init__(self, sharding: "Sharding") -> None:
        self._sharding = sharding
        #: The factor on the deadlines of the next watch.
        self._patience = 1
        self._takes_pass = False

    def begin(self, members: GroupMembers, until_end: ExitStack) -> bool:
        """Returns whether it takes a pass. This and `end` may raise `GroupBroken`."""
        group = self._sharding.group
        self._watch = RendezvousWatch(group, members.peers, members.version, self._patience)
        until_end.enter_context(closing(self._watch))
        self._takes_pass = self._sharding.rendezvous(members)
        return self._takes_pass

    def end(self) -> None:
        if self._takes_pass:
            self._sharding.end_warmup()

    def explain_failure(self) -> Done:
        answer, self._patience = self._watch.explain_failure(), self._watch.patience
        return answer
