"""Common habits and troubles on a GPU. Without a real one, those that can run on the fake one."""

import shutil
import signal
import sys
from itertools import pairwise
from pathlib import Path

import pytest

from cluster import PROGRAM, Cluster, Lab

from .shapes import SCRIPTS

FAKE_GPU = Path(__file__).parents[3] / "testing/fakegpu/run"
HAS_GPU = shutil.which("nvidia-smi") is not None
ONLY_REAL = pytest.mark.skipif(not HAS_GPU, reason="it needs a real GPU")
STEPS = 60


def on_a_real_one(*names: str) -> list:
    return [pytest.param(name, marks=ONLY_REAL) for name in names]


def start(lab: Lab, name: str, habit: str, trouble: str, options: str) -> Cluster:
    cluster, ranks = Cluster(lab.dir / name), 1 + (habit == "fsdp")
    cluster.out.mkdir(exist_ok=True)
    cluster.prefix = [] if HAS_GPU else [FAKE_GPU]
    shape = f"--groups 3 --spares {ranks} --hosts-per-group {ranks} --checkpoint-every 25"
    cluster.launch(f"{shape} {options}", SCRIPTS / "gpu_habits.py", cluster.out, habit, trouble)
    lab.started.append(cluster.launcher)
    return cluster


def final_weights(cluster: Cluster) -> list[str]:
    cluster.finish()
    assert len(cluster.commits()) == STEPS
    return sorted(each.name for each in cluster.out.glob("weights-*"))


@pytest.mark.parametrize(
    "habit",
    [
        "plain",
        "workers",
        *on_a_real_one("flash", "bf16", "capturable", "fsdp", "compile", "graphs"),
    ],
)
def test_a_kill_and_a_blackout_change_no_bit_if_the_run_waits_for_all(lab: Lab, habit: str):
    recipe = habit, "none", "--min-groups 3 --stored-sums sync"
    cluster = start(lab, "struck", *recipe)
    cluster.until("step 12", lambda: 12 in cluster.commits())
    cluster.send(signal.SIGKILL, "h1")
    cluster.until("step 40", lambda: 40 in cluster.commits())
    lab.close()
    weights = final_weights(start(lab, "struck", *recipe))
    assert len(weights) == 1 + (habit == "fsdp")
    assert habit == "flash" or weights == final_weights(start(lab, "calm", *recipe))


@pytest.mark.parametrize(
    "trouble",
    ["token-batch", "token-once", "memory-batch", *on_a_real_one("memory-once", "hang-once")],
)
def test_a_bad_batch_is_skipped_and_a_bad_host_replaced_within_30_s(lab: Lab, trouble: str):
    cluster = start(lab, "it", "plain", trouble, "--min-groups 2")
    assert len(final_weights(cluster)) == 1 and (cluster.out / "struck").exists()
    newest_first = sorted(cluster.events("committed"), key=lambda it: -it["t"])
    times = sorted({it["step"]: it["t"] for it in newest_first}.values())
    assert max(b - a for a, b in pairwise(times)) < 30 and not cluster.events("restore")
    assert set(cluster.skipped()) == ({(1, 20)} if trouble.endswith("-batch") else set())


def test_a_pipeline_with_unbatched_sends_ends_under_the_oldest_pytorch(lab: Lab):
    programs = Path(sys.prefix) / "torch-2.11/bin"
    options = ["--dir=run", "--coordinators=1", "--groups=1", "--hosts-per-group=2"]
    options += [f"--set=timeouts.{it}_min_s=3" for it in ("heartbeat", "blocking", "late")]
    options += ["--python", programs / "python", SCRIPTS / "one_f_one_b.py", lab.dir]
    path = {"PATH": f"{programs}:{lab.env['PATH']}"}
    run = lab.spawn("run", FAKE_GPU, PROGRAM, "run", *options, env=path)
    assert lab.end_run(run, 240) == 0, lab.log("run")
