"""A run moves from plain Megatron to Spareline and back, and trains as if it had never moved."""

import os
import subprocess
import sys
from pathlib import Path
from signal import SIGKILL
from types import SimpleNamespace

import pytest
import torch
from torch.utils.data import DataLoader

from cluster import PATIENCE_S, Cluster
from spareline import BadInputError
from spareline.data.batch import Redealing
from spareline.data.continuation import EarlierData
from spareline.data.resume_points import Continuation, Reading, ResumePoints
from test_megatron import EXAMPLES, GROUPS, IS_FULL, OPTIONS

# isort: split
from spareline.integrations.megatron import moving_out, pretrain

PLAIN = Path(__file__).with_name("megatron_moving_script.py")
START = 3


def torchrun(processes: int, *arguments: object) -> None:
    command = [Path(sys.executable).with_name("torchrun"), "--standalone", "--local-addr=127.0.0.1"]
    done = subprocess.run(
        [*command, f"--nproc-per-node={processes}", *map(str, arguments)],
        env=os.environ | {"GLOO_SOCKET_IFNAME": "lo"},
        capture_output=True,
        text=True,
        timeout=2 * PATIENCE_S,
    )
    assert done.returncode == 0, done.stderr


def example(cluster: Cluster, name: str) -> Path:
    (script := cluster.out / f"run_{name}.py").write_text(f"import megatron_torch_adam, {name}")
    return script


# The keys' bias has no gradient but rounding errors, which Adam would make into whole updates.
FULL = [
    (2, ""),
    (2, "--tensor-model-parallel-size 2 --swiglu"),
    (1, "--bf16 --disable-bias-linear"),
]


@pytest.mark.parametrize(("ranks", "case"), [(1, ""), *FULL * IS_FULL])
def test_a_run_moves_in_and_out_through_a_kill_and_a_blackout(cluster, monkeypatch, ranks, case):
    monkeypatch.setenv("PYTHONPATH", f"{PLAIN.parent}:{EXAMPLES}", prepend=":")
    monkeypatch.setenv("CUDA_DEVICE_MAX_CONNECTIONS", "1")
    options = (EXAMPLES / "pretrain.options").read_text().replace("--bf16", case).split()
    options += ["--train-iters", "5000", "--attention-dropout", "0", "--hidden-dropout", "0"]
    out = cluster.out

    def plain(name: str, steps: int, *more: object) -> dict[str, torch.Tensor]:
        torchrun(GROUPS * ranks, PLAIN, out / name, *options, "--exit-interval", steps, *more)
        return torch.load(out / name)

    first = plain("before.pt", START, "--save", out / "in", "--save-interval", START)
    shape = f"--groups {GROUPS} --hosts-per-group {ranks} --spares 1 --set global_batch=constant"
    launch = f"{shape} {OPTIONS}", example(cluster, "pretrain"), *options, "--load", out / "in"
    cluster.launch(*launch)
    cluster.train(groups=GROUPS, steps=1)
    cluster.send(SIGKILL, cluster.holder(0))
    cluster.until("the group was out", lambda: cluster.events("fenced"))
    cluster.black_out()
    cluster.launch(*launch)
    cluster.train(groups=GROUPS, steps=1)
    step = START + int(saved := cluster.command("checkpoint", "save").split()[-1])
    cluster.command("checkpoint", "export", out / "all.safetensors", "--optimizer", "--step", saved)
    cluster.stop()

    saving = "--export", out / "all.safetensors", "--save", out / "back", "--save-interval", 1
    torchrun(ranks, example(cluster, "move_out"), *options, *saving)
    after, whole = plain("after.pt", step + 2, "--load", out / "back"), plain("whole.pt", step + 2)
    # In bfloat16 the last bit of a master can decide how its weight is rounded.
    limit = 2e-2 if "bf16" in case else 1e-3
    errors = {k: float((after[k] - it).norm() / (first[k] - it).norm()) for k, it in whole.items()}
    print(f"{case}: after {step + 2} steps, a change is off by {max(errors.values()):.1e}")
    assert max(errors.values()) < limit, errors


def data_at(batches: list[int], facts=None, microbatches=None, redealings=()) -> EarlierData:
    points = ResumePoints()
    points.reading = Reading(0, 1, microbatches)
    points.continuation = Continuation([20] * len(batches), 0, True, redealings)
    return EarlierData(0, batches, facts or {}, [points])


def test_groups_at_different_places_repeat_only_as_many_samples_as_were_accepted(monkeypatch):
    monkeypatch.setattr(pretrain, "_args", lambda: SimpleNamespace(global_batch_size=12))
    assert moving_out._consumed_samples(data_at([7, 7, 7]), None, 0) == 27 * 12
    with pytest.raises(BadInputError, match=r"(?s)repeat 20 samples.*accept_repeats=20"):
        moving_out._consumed_samples(data_at([7, 4, 6]), None, 19)
    assert moving_out._consumed_samples(data_at([7, 4, 6]), None, 20) == 24 * 12
    assert moving_out._consumed_samples(data_at([7, 7]), lambda it: 8 * it - 3, 0) == 8 * 27 - 3


@pytest.mark.parametrize(
    ("data", "cause"),
    [
        (data_at([7, 7], {"shuffle": "True"}), "shuffle=True"),
        (data_at([7, 7], microbatches=[[0, 1], [5, 2]]), "pass samples_in"),
        (data_at([7, 7], redealings=(Redealing(0, 1, (1, 2)),)), "dealt its samples out anew"),
        (data_at([7, 7])._replace(used_batches=[[1, 2], [3]]), "dealt its samples out anew"),
    ],
)
def test_a_place_that_no_count_of_samples_expresses_is_refused(monkeypatch, data, cause):
    monkeypatch.setattr(pretrain, "_args", lambda: SimpleNamespace(global_batch_size=12))
    with pytest.raises(BadInputError, match=cause):
        moving_out._consumed_samples(data, None, 10**9)


def test_a_checkpoint_beyond_the_end_of_the_dataset_is_refused(monkeypatch):
    args = SimpleNamespace(global_batch_size=4, dataloader_type="single")
    monkeypatch.setattr(pretrain, "_args", lambda: args)
    pretrain.check_samples_left(DataLoader(range(40)), first_batch=9)
    with pytest.raises(BadInputError, match="40 samples, but the dataset has only 40"):
        pretrain.check_samples_left(DataLoader(range(40)), first_batch=10)
