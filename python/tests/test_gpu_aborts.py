"""An aborted NCCL collective leaves garbage on the GPU, which a script must never get to read."""

import subprocess
import sys
from pathlib import Path

import pytest

from cluster import PATIENCE_S, Cluster
from test_gpu_faults import OPTIONS, pytestmark  # noqa: F401

SCRIPT = Path(__file__).with_name("aborts_script.py")


def test_every_kind_of_call_raises_if_it_is_aborted_after_its_launch():
    command = [sys.executable, SCRIPT.with_name("aborted_calls_script.py")]
    done = subprocess.run(command, timeout=PATIENCE_S, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("where", ["evaluation", "pass", "module"])
def test_the_loss_of_a_rank_gives_its_mate_no_garbage(cluster: Cluster, where: str):
    cluster.launch(f"--groups 1 --hosts-per-group 2 {OPTIONS}", SCRIPT, cluster.out, where)
    cluster.finish()
    assert (cluster.out / "died").exists()
    assert set((cluster.out / "sums").read_text().split()) == {"2.0"}
    assert len(cluster.log()) == 4


def test_gpu_groups_that_the_loop_makes_work_after_a_rank_is_replaced(cluster: Cluster):
    script = SCRIPT.with_name("late_groups_script.py")
    cluster.launch(f"--groups 1 --hosts-per-group 2 {OPTIONS}", script, cluster.out, "cuda")
    cluster.finish()
    assert (cluster.out / "killed").exists() and len(cluster.log()) == 5
