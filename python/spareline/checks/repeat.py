"""Shares the check that repeats the first warm-up pass, and what that shows about noise.

Noise belongs to a machine as much as to a script. So a group takes over the verdict that the
gradient repeats only if its own first pass has given the very bits that the checking group got. It
takes over that of a noisy gradient only if its own is close, and two groups have found noise.
"""

import json
from typing import Any
from uuid import uuid4

import numpy as np
from torch import Tensor

from spareline.checks.probes import TOLERANCE, Probes
from spareline.checks.requests import Passes
from spareline.checks.verdicts import Verdicts
from spareline.data.fingerprint import checksum
from spareline.pytorch import torch_compat
from spareline.state.digest import of_text

# With this many sums, a distance between two gradients is known to within a quarter.
_SKETCH_SUMS = 32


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
        self._known = verdicts.table.look_up([self._exact, *self._noisy])

    def take_over(self) -> bool:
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

    def run(self, check: Passes[None]) -> Passes[None]:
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
            return self._verdicts.table.add(self._exact, json.dumps(verdict))
        # The name tells this group which of the two places its verdict has got.
        verdict["name"] = probes.gather(uuid4().hex)[0]
        text = json.dumps(verdict | {"sketch": self._sketch.tolist()})
        for key in self._noisy:
            self._verdicts.table.add(key, text)
            self._known |= self._verdicts.table.look_up([key])
            if self._known.get(key, text) == text:
                return None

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
