"""Compares this host's warm-up gradient with other groups', which had the same batch and weights.

They differ if the script takes something from its own process for a rank, as `LOCAL_RANK` under any
name, or if it builds its dataset with unseeded random numbers. No pass on one host can show that.
"""

import numpy as np
import torch.distributed as dist
from torch import Tensor

from spareline import timeouts
from spareline.checks.crosscheck import Crosscheck
from spareline.checks.local_rank import reads_local_rank
from spareline.checks.probes import SAMPLED_ELEMENTS, TOLERANCE
from spareline.heuristics import Check
from spareline.process.background import in_background

_KEY = "warm-up gradient"
_CAUSE = (
    "this host and others computed different gradients in their warm-up, from the same batch and "
    "weights. So the data or the loss depends on the host, as it does if it is chosen by "
    "LOCAL_RANK or by unseeded random numbers, unless a machine computes wrongly"
)
_HINT = (
    "use LOCAL_RANK only to choose a GPU, give every host the same dataset, and choose samples by "
    "run.batch_id"
)


class WarmupComparison:
    def __init__(self, crosscheck: Crosscheck, store: dist.Store, sample: Tensor) -> None:
        """`store` is this host's own, and `sample` has some elements of each gradient."""
        self._crosscheck = crosscheck
        # A sum with random signs keeps the distance between two samples, and is small to send.
        rows = sample.numpy().reshape(-1, SAMPLED_ELEMENTS)
        self._ours = (rows * np.random.default_rng(0).choice([-1, 1], rows.shape)).sum(0)
        store.set(_KEY, self._ours.tobytes().hex())

    def run(self, *, is_first_step: bool) -> None:
        """Once a step has committed it only warns, and nothing waits for it."""
        if is_first_step:
            self._compare(may_refuse=True)
        else:
            in_background("warm-up comparison", lambda: self._compare(may_refuse=False))

    def _compare(self, *, may_refuse: bool) -> None:
        has_compared = False
        for theirs in self._crosscheck.read(_KEY, timeouts.CROSSCHECK_OF_SCRIPT_S):
            if self._is_close(np.frombuffer(bytes.fromhex(theirs.decode()))):
                return
            has_compared = True
        if not has_compared:
            return
        # One host that differs from all others may be a faulty machine.
        may_refuse = may_refuse and reads_local_rank()
        if may_refuse and self._crosscheck.confirms(
            f"{_KEY} differs", timeouts.CROSSCHECK_OF_SCRIPT_S
        ):
            Check.SAME_ON_ALL_HOSTS.refuse(_CAUSE, _HINT, halts_run=True)
        Check.SAME_ON_ALL_HOSTS.warn(_CAUSE, _HINT)

    def _is_close(self, theirs: np.ndarray) -> bool:
        size = max(np.linalg.norm(self._ours), np.linalg.norm(theirs))
        return bool(np.linalg.norm(self._ours - theirs) <= TOLERANCE * size)
