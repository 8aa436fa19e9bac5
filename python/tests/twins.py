"""Runs `constant_script.py` through faults, and compares it with the same run without any."""

import json
import signal
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
import torch

from cluster import SCRIPT, Cluster, lines

CONSTANT_SCRIPT = SCRIPT.with_name("constant_script.py")
GROUPS = 3


class Twins:
    def __init__(self, cluster: Cluster, mode: str, script: str, options: str = "") -> None:
        self._options = options
        self.cluster, self._mode, self._script = cluster, mode, script.split()
        self._ranks = 2 if "--fsdp" in script else 1

    def launch(self, *more: str) -> None:
        self._launch(self.cluster, f"--set global_batch={self._mode}", *more)

    def kill(self, group: int) -> None:
        self.cluster.send(signal.SIGKILL, self.cluster.holder(group, self._ranks - 1))
        self.cluster.train(GROUPS, 3)

    @contextmanager
    def paused(self, *groups: int) -> Iterator[None]:
        names = [self.cluster.holder(group) for group in groups]
        for absent, name in enumerate(names, 1):
            self.cluster.send(signal.SIGSTOP, name)
            self.cluster.train(GROUPS - absent, 3)
        yield
        self.cluster.send(signal.SIGCONT, *names)
        self.cluster.train(GROUPS, 3)

    def black_out(self) -> None:
        self.cluster.black_out()
        self.launch()
        self.cluster.train(GROUPS, 3)

    def stop_and_compare(self) -> None:
        self.cluster.command("stop")
        self.cluster.finish()
        assert min(map(len, self.cluster.commits().values())) < GROUPS
        self.compare(self.cluster)

    def compare(self, struck: Cluster) -> None:
        """Under `constant` the twin has the default setting, which must give the same bits.

        With `groups_per_zone` it cannot.
        """
        (folder := struck.out / "twin").mkdir()
        twin, is_exact = Cluster(folder), self._mode == "constant"
        totals = json.loads((struck.out / "totals.json").read_text())
        try:
            is_default = is_exact and "groups_per_zone" not in self._options
            setting = "" if is_default else f"--set global_batch={self._mode}"
            self._launch(twin, f"--min-groups {GROUPS} {setting}", f"--steps={totals['steps']}")
            twin.finish()
        finally:
            twin.close()
        assert totals == json.loads((folder / "totals.json").read_text())
        assert totals["batches"] == GROUPS * totals["steps"]
        error = 0 if is_exact else 1e-4
        torch.testing.assert_close(struck.export(), twin.export(), rtol=0, atol=error)
        expected = {step: rest for step, *rest in lines(folder / "commits.jsonl")}
        assert expected[1][1] == GROUPS * self._ranks * 6
        for step, loss, *counts in lines(struck.out / "commits.jsonl"):
            assert [pytest.approx(loss, rel=error, abs=0), *counts] == expected[step]

    def _launch(self, cluster: Cluster, options: str, *more: str) -> None:
        shape = f"--groups {GROUPS} --hosts-per-group {self._ranks} --coordinators 1"
        options = f"{shape} --checkpoint-every 0 {options} {self._options}"
        cluster.launch(options, CONSTANT_SCRIPT, cluster.out, *self._script, *more)


def strike_and_compare(
    cluster: Cluster, mode: str, script: str, faults: str, options: str = ""
) -> None:
    twins = Twins(cluster, mode, script, options)
    twins.launch()
    cluster.train(GROUPS, 1)
    with twins.paused(2, 0):
        pass
    if "kill" in faults:
        twins.kill(0)
    if "blackout" in faults:
        twins.black_out()
    twins.stop_and_compare()
