"""Runs each check of the warm-up once for the whole job, and not once in every process.

A *verdict* says that a check has passed, and the leader keeps it under a digest of the check's
inputs. A refusal leaves none, so every process of a wrong script runs that check and is refused.
Without a leader, a process runs all checks itself.

All ranks of a group run a check together. So they have one verdict, and only rank 0 asks for it.
"""

import logging
import time
from collections.abc import Callable, Generator, Sequence
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

import torch

from spareline import heuristics, timeouts
from spareline.checks.probes import Probes
from spareline.checks.requests import Passes, Tests
from spareline.host import connection
from spareline.state.digest import of_text

#: A process waits for other groups' checks for this many of its passes, and then runs them itself.
_PASSES_AWAITED = 4
# All waiting groups together ask the leader at most this often.
_POLL_S, _POLLS_PER_S = 0.05, 500

_log = logging.getLogger(__name__)


class Verdicts:
    def __init__(
        self, probes: Probes, *, rank: int, groups: int, other_batch: Callable[[], str]
    ) -> None:
        """`other_batch` gives the checksum of `Batch.OTHER`."""
        self._probes, self._other_batch = probes, other_batch
        self._may_ask, self._poll_s = rank == 0, max(_POLL_S, groups / _POLLS_PER_S)
        #: The verdicts that the leader has yet to get.
        self._passed: dict[int, str] = {}
        self._has_leader = True
        #: Whether the check in progress has asked for `Batch.OTHER`.
        self.has_taken_other_batch = False

    def look_up(self, keys: Sequence[int]) -> dict[int, str]:
        return self._agree(self._ask(keys, None))[0]

    def add(self, key: int, verdict: str) -> None:
        """It goes with the next question."""
        self._passed[key] = verdict

    def share(self, inputs: int | None, checks: Tests) -> Passes[None]:
        """Ends once each check has a verdict. Without `inputs`, this group runs all of them."""
        if inputs is None:
            for check in checks.values():
                yield from check()
            return
        missing = {of_text(f"{inputs} {name}"): check for name, check in checks.items()}
        patience_s, waited_s = _PASSES_AWAITED * self._probes.pass_s, 0.0
        while missing:
            known, take = self._ask(list(missing), patience_s)
            if take is None and not (self._has_leader and waited_s + self._poll_s < patience_s):
                take = next((it for it in missing if it not in known), None)
            known, take = self._agree((known, take))
            for key, verdict in known.items():
                check = missing.pop(key)
                if not self.holds(verdict):
                    yield from check()
            if take is not None:
                if (passed := (yield from self.run(missing.pop(take)()))) is not None:
                    self.add(take, passed)
            elif missing:
                time.sleep(self._poll_s)
                waited_s += self._poll_s
        if self._passed:
            self._has_leader = True
            self._ask([], None)

    def run(self, passes: Passes[None]) -> Passes[str | None]:
        """Runs a check. Returns what `holds` needs, or `None` if each process must run it.

        That is so if it has warned that it is void, or if the script has captured a CUDA graph.
        """
        warnings, self.has_taken_other_batch = heuristics.count_warnings(), False
        with _noting_captures() as captures:
            yield from passes
        ours = bool(captures) or heuristics.count_warnings() > warnings, self.has_taken_other_batch
        is_for_each, has_taken_other = map(any, zip(*self._probes.gather(ours), strict=True))
        if is_for_each:
            return None
        return self._checksum_of_other() if has_taken_other else ""

    def holds(self, verdict: str) -> bool:
        """Few checks take a second batch, so that is no part of the key."""
        return not verdict or verdict == self._checksum_of_other()

    def _checksum_of_other(self) -> str:
        return str(of_text(str(self._probes.gather(self._other_batch()))))

    def _ask(self, keys: Sequence[int], offer_s: float | None) -> tuple[dict[int, str], int | None]:
        if not (self._may_ask and self._has_leader):
            return {}, None
        timeout_s = min(max(self._probes.pass_s, timeouts.VERDICTS_S[0]), timeouts.VERDICTS_S[1])
        answer = connection.host_options().ask_for_verdicts(self._passed, keys, offer_s, timeout_s)
        if answer is None:
            _log.info("no leader has answered, so this process runs all checks of the script")
            self._has_leader = False
            return {}, None
        self._passed = {}
        return answer

    def _agree(self, ours: tuple[dict[int, str], int | None]) -> tuple[dict[int, str], int | None]:
        known, take = self._probes.gather([list(ours[0].items()), ours[1]])[0]
        return dict(known), take


@contextmanager
def _noting_captures() -> Generator[list[None], None, None]:
    captures: list[None] = []
    begin = torch.cuda.CUDAGraph.capture_begin

    def noted(*args: Any, **kwargs: Any) -> None:
        captures.append(None)
        begin(*args, **kwargs)

    with patch.object(torch.cuda.CUDAGraph, "capture_begin", noted):
        yield captures
