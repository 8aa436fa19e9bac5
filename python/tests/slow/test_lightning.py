"""Lightning trains as it does without Spareline, and keeps its best model through faults."""

import os
import sys
from pathlib import Path
from signal import SIGCONT

from cluster import Lab, free_port

from . import jobs
from .jobs import BOTH, PATIENCE_S, TWO, finish, hold_after, reach, result, run, start, succeed


def script(lab: Lab, **options: object) -> list:
    return jobs.script(lab, "lightning_climber", **options)


def plain_result(lab: Lab, **options: object) -> dict:
    env = {"MASTER_PORT": free_port(), "GLOO_SOCKET_IFNAME": "lo"}
    job = lab.spawn("plain", sys.executable, *script(lab, **options), env=env)
    assert job.wait(PATIENCE_S) == 0, lab.log("plain")
    found = result(lab)
    (lab.dir / "result.json").unlink()
    return found


def test_a_run_from_anothers_weights_goes_on_averaging(lab: Lab):
    store = succeed(lab, TWO, script(lab, ema=1)).dir / "store"
    before = result(lab)["weight"]
    words = script(lab, ema=1, folder="second-model", arguments={"max_steps": 20})
    succeed(lab, f"{TWO} --seed 1 --from-store {store} --weights-only", words, "second")
    assert result(lab)["weight"] >= before + 15


def test_the_best_model_exists_after_a_kill_that_follows_its_save(lab: Lab):
    options = {"best": 19, "arguments": {"max_steps": 50, "val_check_interval": 5}}
    run(lab, TWO, script(lab, faults=[["on_train_epoch_end", 20, "SIGKILL"]], **options))
    assert (lab.dir / "fault0").exists()
    assert Path(result(lab)["best"]).exists()


def test_a_process_that_wakes_in_its_save_does_not_overwrite_a_better_model(lab: Lab):
    import torch

    options = {"best": 30, "checkpoint": {"filename": "best"}, "arguments": {"max_steps": 150}}
    cluster = start(lab, TWO, script(lab, faults=[["saving", 20, "SIGSTOP"]], **options))
    reach(cluster, 55)
    os.kill(int((lab.dir / "fault0").read_text()), SIGCONT)
    assert finish(cluster) == 0, cluster.output()
    assert torch.load(result(lab)["best"], weights_only=False)["global_step"] == 30


def test_a_hook_that_changes_the_dataset_has_its_effect_or_is_refused(lab: Lab):
    options = {"curriculum": True, "loader": {"num_workers": 1}}
    expected = plain_result(lab, plain="auto", samples=10, **options)["weight"]
    assert run(lab, BOTH, script(lab, **options)) != 0 or result(lab)["weight"] == expected


def test_epochs_with_drop_last_have_as_many_steps_as_under_ddp(lab: Lab):
    options = {"samples": 63, "loader": {"batch_size": 8, "drop_last": True}}
    epochs = {"max_steps": -1, "max_epochs": 5}
    expected = plain_result(lab, plain="ddp", arguments=epochs | {"devices": 2}, **options)
    succeed(lab, TWO, script(lab, arguments=epochs, **options))
    assert result(lab)["steps"] == expected["steps"]


def test_early_stopping_has_its_metric_after_a_restart_inside_the_last_epoch(lab: Lab):
    options = {"patience": 9, "best": 99, "samples": 40, "arguments": {"max_steps": 35}}
    control = succeed(lab, BOTH, script(lab, **options), "control")
    assert "exit status: 1" not in control.output()
    words = script(lab, folder="second-model", **options)
    cluster = start(lab, BOTH, words)
    hold_after(lab, cluster, 25)
    cluster.command("stop")
    finish(cluster)
    assert "exit status: 1" not in cluster.output()
    cluster = succeed(lab, f"{BOTH} --resume", words)  # The hold outlasts the stop.
    assert "exit status: 1" not in cluster.output()
