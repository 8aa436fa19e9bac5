"""Tensor-parallel ranks stay on one machine, whichever processes and machines fail."""

import json
import os
from collections import defaultdict
from contextlib import closing
from signal import SIGKILL

import pytest

from test_faults import assert_identical
from test_launchers import Machines
from test_mesh import HERE, NEEDS_NEW_TORCH, follow_log


def machine_of(host: str) -> str:
    return host.rpartition("-")[0]


def assert_pairs_shared_a_machine(machines: Machines) -> None:
    used = defaultdict(set)
    for history in machines.dir.glob("history/m*.jsonl"):
        for it in machines.events("applied", history.stem):
            if it["contributed"]:
                used[it["step"], it["group"], it["rank"] // 2].add(machine_of(history.stem))
    assert used
    assert {block: names for block, names in used.items() if len(names) > 1} == {}


@NEEDS_NEW_TORCH
@pytest.mark.e2e
def test_the_launchers_machines_keep_tensor_parallel_pairs_together(tmp_path):
    with closing(Machines(tmp_path)) as machines:
        store = machines.dir / "store"
        machines.begin("groups=2", "hosts_per_group=4", f'store="{store}"')
        described = {"groups": 2, "ranks": 4, "min_groups": 1}
        (machines.dir / "run.json").write_text(json.dumps(described))
        script = [HERE / "mesh_script.py", machines.out, "--layout=fsdp+tp", "--steps=1000000"]
        for index in range(5):
            machines.add(f"m{index}", 2, *script)
        machines.train(groups=2)

        # One process dies, and its partner must leave the machine with it.
        machines.until("all had joined", lambda: machines.status()["host_counts"]["spare"] == 2)
        first = machine_of(machines.holder(0, 2))
        os.kill(min(machines.processes(first)), SIGKILL)
        machines.until("both had moved", lambda: machine_of(machines.holder(0, 3)) != first)
        machines.train(groups=2)

        # A machine dies for good, and the first one takes its ranks.
        second = machine_of(machines.holder(1, 0))
        machines.nodes[second].kill()
        machines.until("it was replaced", lambda: machine_of(machines.holder(1, 0)) == first)
        machines.train(groups=2)

        machines.stop()
        machines.command("audit", machines.dir)
        assert not machines.events("restore")
        assert_pairs_shared_a_machine(machines)
        assert_identical(machines.export(), follow_log(machines, "fsdp+tp", "adamw", groups=2))
