"""Shares the check that repeats the first warm-up pass, and what that shows about noise.

Noise belongs to a machine as much as to a script. So a group takes over the verdict that the
gradient repeats only if its own first pass has given the very bits that the checking group got. It
takes over that of a noisy gradient only if its own is close, and two groups have found noise.

At a launch the first two groups to ask are the *leads*, and say so before they repeat their pass.
Others whose gradient is like theirs run the further checks meanwhile, or wait.
"""

import json
from collections.abc import Callable
from typing import Any
from uuid import uuid4

import numpy as np
from torch import Tensor

from spareline.checks.probes import TOLERANCE, Probes
from spareline.checks.requests import Passes, Tests
from spareline.checks.verdicts import Verdicts
from spareline.data.fingerprint import checksum
from spareline.errors import RestartRequired
from spareline.pytorch import torch_compat
from spareline.source import job
from spareline.state.digest import of_text

# With this many sums, a distance between two gradients is known to within a quarter.
_SKETCH_SUMS = 32
# Shorter passes take less time than the questions that would save them.
_LONG_PASS_S = 0.5
_PASSED = "passed"


class Repeat:
    """Build it right after the first pass."""

    def __init__(self, probes: Probes, verdicts: Verdicts, inputs: int, rank: int) -> None:
        self._probes, self._verdicts, self._inputs, self._rank = probes, verdicts, inputs, rank
        extras = checksum([probes.metrics, probes.buffer_changes])
        ours = checksum(probes.first), extras, _sketch(probes.first, rank).tolist()
        gradients, self._extras, sketches = zip(*probes.gather(ours), strict=True)
        self._sketch = np.sum(sketches, 0)
        self._exact = of_text(f"{inputs} repeats {gradients}")
        self._noisy = [of_text(f"{inputs} is noisy {nth}") for nth in range(2)]
        self._leads = [of_text(f"{inputs} lead {nth}") for nth in range(2)]
        self._ends = [of_text(f"{inputs} end of lead {nth}") for nth in range(2)]
        #: The ends of the leads whose gradient is like this group's. It may be one of them.
        self._awaited: list[int] = []
        self._table, self._known = verdicts.table, dict[int, str]()
        self._look_up()

    def settle(
        self,
        check: Callable[[], Passes[None]],
        find_others: Callable[[], Passes[Tests]] | None,
        skip: Callable[[], None],
    ) -> Passes[Tests | None]:
        """Returns the other checks, if it has found them and run no repeat since.

        `find_others` must take no pass. `skip` says that the second pass is not the repeat.
        """
        probes, verdicts, others, has_run_other = self._probes, self._verdicts, None, False
        extras = probes.metrics, probes.buffer_changes
        if find_others and (expected := self._follow_leads()) is not None:
            others, probes.has_repeated = (yield from find_others()), expected == self._exact
            has_run_other = yield from verdicts.run_early(expected, others, before=skip)
            probes.has_repeated = False
            if has_run_other:  # To give up on the leads would now cost a new process.
                self._look_up(verdicts.patience_s + job.own_age_s())
            elif not any(probes.gather(torch_compat.count_compilations())):
                # A compiled script may compile again in its second pass, which no group can skip.
                self._look_up(verdicts.patience_s)
        if self._take_over():
            skip()
            return others
        if has_run_other:
            # After other passes a repeat can refuse, but not acquit: a value may have come round.
            probes.metrics, probes.buffer_changes = extras
            yield from check()
            if _PASSED not in map(self._known.get, self._awaited):
                raise RestartRequired("no group with its gradient has ended the script's checks")
        else:
            yield from self._run(check())
        return None

    def _follow_leads(self) -> int | None:
        """If leads are repeating this group's gradient, the later checks' inputs once they pass."""
        probes, known = self._probes, self._known
        name, is_long = probes.gather([uuid4().hex, probes.pass_s >= _LONG_PASS_S])[0]
        if not is_long or self._exact in known or set(self._noisy) <= known.keys():
            return None
        ours = json.dumps({"name": name, "bits": self._exact, "sketch": self._sketch.tolist()})
        expected = self._noisy[0]
        for lead, end in zip(self._leads, self._ends, strict=True):
            if self._claim(lead, ours):
                self._awaited = [end]
                return None
            if json.loads(known[lead])["bits"] == self._exact:
                self._awaited, expected = [end], self._exact
                break
            if not self._is_close(lead):
                return None
            self._awaited.append(end)
        return None if set(self._awaited) <= known.keys() else expected

    def _claim(self, key: int, text: str) -> bool:
        """Whether no other group has given the key a text first."""
        if key not in self._known:
            self._table.add(key, text)
            self._known |= self._table.look_up([key])[0]
        return self._known.get(key, text) == text

    def _look_up(self, wait_s: float = 0.0) -> None:
        if wait_s:
            self._table.wait_for(self._awaited, wait_s)
        self._known |= self._table.look_up([self._exact, *self._noisy, *self._leads, *self._ends])[
            0
        ]

    def _take_over(self) -> bool:
        """Returns whether the leader has a verdict that holds for this group."""
        is_exact = self._exact in self._known
        keys = [self._exact] if is_exact else self._noisy
        if not all(it in self._known and (is_exact or self._is_close(it)) for it in keys):
            return False
        verdict = json.loads(self._known[keys[0]])
        differing = int(verdict["differing"], 16)
        if verdict["for each"] or verdict["extras"] != self._digest_of_extras(differing):
            return False
        if not self._verdicts.holds(verdict["batch"]):
            return False
        self._probes.is_repeat_checked, self._probes.has_repeated = True, is_exact
        self._probes.extras_may_differ = bool(differing >> self._rank & 1)
        return True

    def _run(self, check: Passes[None]) -> Passes[None]:
        """Any group that ends the repeat in its turn stands in for the leads with its gradient."""
        outcome = "failed"
        try:
            yield from self._give_verdict(check)
            outcome = _PASSED
        finally:
            for end in self._awaited:
                self._table.add(end, outcome)
            if self._awaited:
                self._table.flush()

    def _give_verdict(self, check: Passes[None]) -> Passes[None]:
        probes, compiled = self._probes, torch_compat.count_compilations()
        ways = probes.edits.ways()
        batch = yield from self._verdicts.run(check)
        # No other group waits for a process while it warms up, so each must compile there.
        is_for_each = batch is None or torch_compat.count_compilations() != compiled
        # A process that had not seen a way to change the gradient would leave out its check.
        is_for_each |= probes.edits.ways() != ways
        differ, for_each = zip(*probes.gather([probes.extras_may_differ, is_for_each]), strict=True)
        differing = sum(it << rank for rank, it in enumerate(differ))
        verdict: dict[str, Any] = {"differing": f"{differing:x}", "for each": any(for_each)}
        verdict |= {"extras": self._digest_of_extras(differing), "batch": batch}
        if probes.has_repeated:
            return self._table.add(self._exact, json.dumps(verdict))
        # The name tells this group which of the two places its verdict has got.
        verdict["name"] = probes.gather(uuid4().hex)[0]
        text = json.dumps(verdict | {"sketch": self._sketch.tolist()})
        any(self._claim(key, text) for key in self._noisy)

    def inputs_of_later_checks(self) -> int | None:
        """`None` if this group's gradient is not that of the groups which have run them."""
        if self._probes.has_repeated:
            return self._exact
        first = self._noisy[0]
        return first if first in self._known and self._is_close(first) else None

    def _is_close(self, key: int) -> bool:
        theirs = np.array(json.loads(self._known[key])["sketch"])
        size = max(np.linalg.norm(self._sketch), np.linalg.norm(theirs))
        return bool(np.linalg.norm(self._sketch - theirs) <= TOLERANCE * size)

    def _digest_of_extras(self, differing: int) -> int:
        """Those of the ranks whose metrics and buffers repeat."""
        return of_text(str([it for nth, it in enumerate(self._extras) if not differing >> nth & 1]))


def _sketch(sample: Tensor, seed: int) -> np.ndarray:
    """Sums with random signs keep the distance between two samples."""
    rows = sample.numpy().reshape(-1, _SKETCH_SUMS)
    return np.asarray((rows * np.random.default_rng(seed).choice([-1, 1], rows.shape)).sum(0))
