"""Runs each check of the warm-up once for the whole job, and not once in every process.

A *verdict* says that a check has passed, and the leader keeps it under a digest of the check's
inputs. A refusal leaves none, so every process of a wrong script runs that check and is refused.
Without a leader, a process runs all checks itself.

All ranks of a group run a check together, so they have one verdict.
"""

from collections.abc import Callable, Generator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

import torch

from spareline import heuristics
from spareline.checks.probes import Probes
from spareline.checks.requests import Passes, Tests
from spareline.host.verdicts import VerdictTable
from spareline.state.digest import of_text

#: A process waits for other groups' checks for this many of its passes, and then runs them itself.
_PASSES_AWAITED = 4


class Verdicts:
    def __init__(
        self, probes: Probes, *, rank: int, groups: int, other_batch: Callable[[], str]
    ) -> None:
        """`other_batch` gives the checksum of `Batch.OTHER`."""
        self._probes, self._other_batch = probes, other_batch
        self.table = VerdictTable(probes.gather, lambda: probes.pass_s, rank=rank, groups=groups)
        #: Whether the check in progress has asked for `Batch.OTHER`.
        self.has_taken_other_batch = False

    def share(self, inputs: int | None, checks: Tests) -> Passes[None]:
        """Ends once each check has a verdict. Without `inputs`, this group runs all of them."""
        if inputs is None:
            for check in checks.values():
                yield from check()
            return
        missing = {of_text(f"{inputs} {name}"): check for name, check in checks.items()}
        left_s = patience_s = _PASSES_AWAITED * self._probes.pass_s
        while missing:
            known, take = self.table.wait_for(list(missing), left_s, patience_s)
            if take is None:
                left_s, take = 0.0, next((it for it in missing if it not in known), None)
            for key, verdict in known.items():
                check = missing.pop(key)
                if not self.holds(verdict):
                    yield from check()
            if (
                take is not None
                and (passed := (yield from self.run(missing.pop(take)()))) is not None
            ):
                self.table.add(take, passed)
        self.table.flush()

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


@contextmanager
def _noting_captures() -> Generator[list[None], None, None]:
    captures: list[None] = []
    begin = torch.cuda.CUDAGraph.capture_begin

    def noted(*args: Any, **kwargs: Any) -> None:
        captures.append(None)
        begin(*args, **kwargs)

    with patch.object(torch.cuda.CUDAGraph, "capture_begin", noted):
        yield captures
