"""The leader's table of verdicts, as a group sees it during its warm-up.

All ranks of a group get the same answers, and only rank 0 asks. Without a leader, none is known.
"""

import logging
import time
from collections.abc import Callable, Sequence
from typing import Any

from spareline import timeouts
from spareline.host import connection

#: The known verdicts, and the key of the check that this group is to run.
Answer = tuple[dict[int, str], int | None]

# The leader holds a question back for so long that all waiting groups together ask at most this
# often. In between, the ranks notice a signal or a lost mate.
_HOLD_S, _QUESTIONS_PER_S = 1.0, 100
# A leader that all groups of a launch call at once may miss one question.
_TRIES = 2

_log = logging.getLogger(__name__)


class VerdictTable:
    def __init__(
        self,
        gather: Callable[[Any], list[Any]],
        pass_s: Callable[[], float],
        *,
        rank: int,
        groups: int,
    ) -> None:
        self._gather, self._pass_s, self._may_ask = gather, pass_s, rank == 0
        self._hold_s = max(_HOLD_S, groups / _QUESTIONS_PER_S)
        #: The verdicts that the leader has yet to get.
        self._passed: dict[int, str] = {}
        self._has_leader = True

    def add(self, key: int, verdict: str) -> None:
        """It goes with the next question. The first verdict for a key stands."""
        self._passed[key] = verdict

    def flush(self) -> None:
        """Sends what has been added. The other ranks need not take part."""
        if self._passed:
            self._has_leader = True
            self._ask([], None, 0.0)

    def look_up(self, keys: Sequence[int]) -> dict[int, str]:
        return self._agree(self._ask(keys, None, 0.0))[0]

    def wait_for(self, keys: Sequence[int], limit_s: float, offer_s: float) -> Answer:
        """Ends once all are known, at the limit, or with a check to run within `offer_s`."""
        until = time.monotonic() + limit_s
        while True:
            known, take = self._ask(keys, offer_s, min(self._hold_s, until - time.monotonic()))
            is_over = not self._has_leader or time.monotonic() >= until
            (known, take), is_over = self._agree((known, take)), self._gather(is_over)[0]
            if is_over or take is not None or len(known) == len(keys):
                return known, take

    def _ask(self, keys: Sequence[int], offer_s: float | None, hold_s: float) -> Answer:
        if not (self._may_ask and self._has_leader):
            return {}, None
        timeout_s = min(max(self._pass_s(), timeouts.VERDICTS_S[0]), timeouts.VERDICTS_S[1])
        question = self._passed, keys, offer_s, max(hold_s, 0.0), timeout_s
        for _ in range(_TRIES):
            if (answer := connection.host_options().ask_for_verdicts(*question)) is not None:
                self._passed = {}
                return answer
        _log.info("no leader has answered, so this process runs all checks of the script")
        self._has_leader = False
        return {}, None

    def _agree(self, ours: Answer) -> Answer:
        known, take = self._gather([list(ours[0].items()), ours[1]])[0]
        return dict(known), take
