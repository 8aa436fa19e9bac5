"""`checks.tolerance` is all the noise that a run may have, and healthy kernels stay within it."""

import re
from pathlib import Path

import pytest

from cluster import Cluster

EXPERTS = Path(__file__).with_name("experts_script.py")
TROUBLES = Path(__file__).with_name("open_bugs_script.py")


def advised_tolerance(cluster: Cluster) -> float:
    found = re.search(r"raise checks.tolerance: (\S+) would have passed", cluster.output())
    assert found, cluster.output()
    return float(found[1])


def test_a_sharded_mixture_of_experts_in_bfloat16_passes_every_check(cluster: Cluster):
    """Every step is checked, and after the stop the new processes are compared with the log."""
    options = "--groups 2 --min-groups 2 --hosts-per-group 4 --spares 0 --coordinators 1"
    for resume in "", "--resume":
        cluster.launch(f"{options} --set checks.sample_share=1 {resume}", EXPERTS, "1000")
        cluster.train(groups=2, steps=20)
        checks = cluster.status()["checks"]
        cluster.stop()
    assert checks["recomputed"] >= 70
    assert checks["retries"] == checks["caught"] == checks["inconclusive"] == 0, checks


# The script's factors are up to 9/64 apart, or up to 0.9.
@pytest.mark.parametrize(
    ("trouble", "tolerance", "passing"),
    [("late-wobble-noisy", 0.01, 0.15), ("late-wobble-wide-noisy", None, 0.92)],
)
def test_hidden_state_beside_noisy_kernels_halts_the_run_until_it_is_declared(
    cluster: Cluster, trouble: str, tolerance: float | None, passing: float
):
    options = "--groups 2 --min-groups 2 --spares 1 --coordinators 1"
    script = TROUBLES, cluster.out, trouble, "12"
    cluster.launch(options + f" --set checks.tolerance={tolerance}" * bool(tolerance), *script)
    cluster.finish(3)
    assert "every pass of the script" in cluster.output()
    assert max(cluster.commits()) == 7

    assert (tolerance or 0.05) < advised_tolerance(cluster) < passing + 0.01
    cluster.launch(f"{options} --resume --set checks.tolerance={passing}", *script)
    cluster.finish()
    assert max(cluster.commits()) == 12


def test_noisy_hosts_that_all_lack_state_in_a_file_halt_the_run_after_a_stop(cluster: Cluster):
    options = "--groups 1 --spares 1 --coordinators 1"
    script = TROUBLES, cluster.out, "file-stop-noisy", "12"
    cluster.launch(options, *script)
    cluster.finish()
    cluster.launch(f"{options} --resume", *script)
    cluster.finish(3)
    assert "weights of step 8 than the ones that had begun it" in cluster.output()
    assert max(cluster.commits()) == 7

    tolerance = advised_tolerance(cluster)
    cluster.launch(f"{options} --resume --set checks.tolerance={tolerance}", *script)
    cluster.finish()
    assert 0.5 <= tolerance < 0.52 and max(cluster.commits()) == 12


_MORE_EPOCHS = """
import os, torch, spareline
torch.manual_seed(0)
model = torch.nn.Linear(1, 1, bias=False)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

def build(shard):
    return (torch.tensor([1 + shard.index / 9 + shard.epoch + it / 9]) for it in range(6))

def step(batch):
    model(batch).sum().backward()
    run.step()

run.train(step, spareline.Stream(build, epochs=int(os.environ["EPOCHS"])))
"""


def test_the_pass_after_the_end_of_a_stream_is_not_compared_with_a_further_epoch(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
):
    (script := cluster.out / "script.py").write_text(_MORE_EPOCHS)
    for epochs, resume in (1, ""), (2, "--resume"):
        monkeypatch.setenv("EPOCHS", str(epochs))
        cluster.launch(f"--groups 1 --spares 1 --coordinators 1 {resume}", script)
        cluster.finish()
        assert max(cluster.commits()) == 6 * epochs
