"""Rewinds, resizes and new settings on real processes, against one plain PyTorch process."""

import os
import shutil
import signal
import subprocess

import pytest
import torch

from cluster import SPARELINE, Cluster, lines
from plan_reference import follow


def check(cluster: Cluster, expected) -> None:
    # A tied weight is exported once.
    del expected["right.weight"]
    torch.testing.assert_close(cluster.export(), dict(expected), rtol=0, atol=0)
    cluster.command("audit", cluster.dir)


def lose_every_checkpoint(cluster: Cluster) -> None:
    """The next start then replays the whole log."""
    for folder in cluster.dir.glob("nodes/h*"):
        shutil.rmtree(folder)
    for shard in cluster.dir.glob("store/*/step-*/*.safetensors"):
        shard.write_bytes(bytes(shard.stat().st_size))


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_rewind_goes_on_with_new_batches_and_the_earlier_schedule(cluster: Cluster, ranks: int):
    fsdp = " --fsdp" * (ranks > 1)
    cluster.start(f"--groups 2 --hosts-per-group {ranks} --checkpoint-every 0", fsdp)
    cluster.train(groups=2, steps=2)
    target = int(cluster.command("checkpoint", "save"))
    cluster.train(groups=2, steps=8)
    cluster.command("checkpoint", "save", "--durable")
    leader = cluster.leader()
    cluster.command("rewind", "--to", str(target))
    cluster.send(signal.SIGKILL, leader)
    cluster.train(groups=2, steps=3)
    cluster.stop()

    _, updates = follow(cluster, 2, ranks)
    assert updates < len(cluster.log()) - 8
    lose_every_checkpoint(cluster)
    cluster.start("", f"--steps {updates + 4}{fsdp}")
    cluster.finish()
    assert cluster.events("restore", "c*")[-1]["step"] == 0
    expected, total = follow(cluster, 2, ranks)
    assert total == updates + 4
    check(cluster, expected)
    assert list(cluster.out.glob("*.final.pt"))


def test_a_resize_starts_and_stops_hosts_and_loses_no_sample(cluster: Cluster):
    cluster.start("--groups 2 --checkpoint-every 0", "--workers 1")
    cluster.train(groups=2)
    cluster.command("resize", "--groups", "3")
    cluster.train(groups=3)
    cluster.command("resize", "--groups", "1", "--wait")
    cluster.until("a host had left", lambda: cluster.status()["host_counts"]["left"] == 1)
    cluster.command("resize", "--groups", "2")
    cluster.train(groups=2)
    cluster.black_out()
    cluster.start("", "--workers 1")
    cluster.train(groups=2)
    cluster.stop()
    check(cluster, follow(cluster, 2, 1)[0])


def test_a_sharded_run_grows_and_shrinks(cluster: Cluster):
    cluster.start("--groups 1 --hosts-per-group 2 --coordinators 1", "--fsdp")
    cluster.train(groups=1)
    cluster.command("resize", "--groups", "2")
    cluster.train(groups=2)
    cluster.command("resize", "--groups", "1", "--wait")
    cluster.train(groups=1)
    cluster.stop()
    check(cluster, follow(cluster, 1, 2)[0])


@pytest.mark.parametrize("ranks", [1, 2])
def test_new_settings_apply_from_a_logged_step_also_in_a_replay(cluster: Cluster, ranks: int):
    fsdp = " --fsdp" * (ranks > 1)
    settings = [(0.01, 0.5), (0.004, 0.5), (0.02, 0.1)]
    cluster.start(f"--groups 2 --hosts-per-group {ranks} --coordinators 1", "--steps 9" + fsdp)
    cluster.finish()
    cluster.start("", "--steps 12 --lr 0.004" + fsdp)
    cluster.finish(1)
    assert "param_groups[0].lr` is 0.004" in cluster.output()
    assert "--new-settings" in cluster.output()
    cluster.start("--new-settings --min-groups 2", "--steps 12 --lr 0.004" + fsdp)
    cluster.finish()

    lose_every_checkpoint(cluster)
    cluster.start("--new-settings", "--steps 15 --lr 0.02 --clip-norm 0.1" + fsdp)
    cluster.finish()
    assert cluster.events("restore", "c*")[-1]["step"] == 0
    log = lines(cluster.dir / "steps.jsonl")
    assert [line["step"] for line in log if "settings_version" in line] == [10, 13]
    check(cluster, follow(cluster, 2, ranks, settings)[0])


def test_a_run_that_was_killed_takes_new_settings(cluster: Cluster):
    cluster.start("--groups 2 --coordinators 1 --checkpoint-every 0")
    cluster.train(groups=2)
    cluster.black_out()
    cluster.start("--new-settings", "--lr 0.004")
    cluster.train(groups=2)
    cluster.stop()
    check(cluster, follow(cluster, 2, 1, [(0.01, 0.5), (0.004, 0.5)])[0])


_CLIPPED = """
import sys, torch, spareline
from torch.distributed.fsdp import fully_shard
spareline.init_process_group("gloo")
torch.manual_seed(0)
mesh = torch.distributed.init_device_mesh("cpu", (2,))
model = fully_shard(torch.nn.Linear(4, 2), mesh=mesh)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1), clip_norm=eval(sys.argv[2]))
for batch in run.batches(lambda _: torch.randn(3, 4), steps=int(sys.argv[1])):
    model(batch).sum().backward()
    run.step()
"""


def test_a_sharded_replay_clips_although_the_new_settings_do_not(cluster: Cluster):
    (script := cluster.out / "script.py").write_text(_CLIPPED)
    options = "--groups 1 --hosts-per-group 2 --coordinators 1 --stored-sums off"
    cluster.launch(options, script, "3", "0.1")
    cluster.finish()
    lose_every_checkpoint(cluster)
    cluster.launch("--new-settings", script, "5", "None")
    cluster.finish()
    assert cluster.events("restore", "c*")[-1]["step"] == 0
    cluster.command("audit", cluster.dir)


# Its arguments: the steps, the schedule's decay as Python, and any of `amsgrad` and `stats`.
STEPPED = """
import sys, torch, spareline
steps, gamma, *flags = sys.argv[1:]
model = torch.nn.Linear(1, 1, bias=False)
torch.nn.init.zeros_(model.weight)
optimizer = torch.optim.Adam(model.parameters(), 1.0, amsgrad="amsgrad" in flags)
scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 1, float(eval(gamma)))
recipe = {"gamma": eval(gamma)}
state = {"scheduler": scheduler, "recipe": recipe}
run = spareline.Run(model, optimizer, state=state, on_step=lambda _: recipe["gamma"] * 1.0)
for _ in run.batches(lambda batch: torch.tensor(batch.seed % 999), steps=int(steps)):
    model.weight.sum().backward()
    run.step(stats={"tokens": 1} if "stats" in flags else None)
"""


def test_settings_that_cannot_work_are_refused_or_can_be_corrected(cluster: Cluster):
    script = cluster.out / "stepped.py"
    script.write_text(STEPPED)

    def run(options: str, arguments: str, code: int) -> str:
        cluster.launch(options, script, *arguments.split())
        cluster.finish(code)
        return cluster.output()

    run("--groups 2 --min-groups 2 --coordinators 1", "2 1", 0)
    assert "the bytes of the gradient" in run("", "4 1 stats", 1)
    assert "needs `max_exp_avg_sq`" in run("--new-settings", "4 1 amsgrad", 1)
    run("", "4 1", 0)

    # Only an update finds out that the decay is a string, as a YAML file may give it.
    halt = run("--new-settings", "6 '5e-1'", 3)
    assert "TypeError" in halt
    assert "--rewind-to" in halt
    run("--new-settings", "6 0.5", 0)
    log = lines(cluster.dir / "steps.jsonl")
    assert [line["step"] for line in log if "settings_version" in line] == [3, 5]

    run("--new-settings", "8 '5e-1'", 3)
    by_hand = [SPARELINE, "coordinator", "--name", "c0", "--dir", cluster.dir / "nodes/c0"]
    with subprocess.Popen(by_hand, env=os.environ | cluster.access) as coordinator:
        try:
            while cluster.status().get("state") != "halted":
                assert coordinator.poll() is None
            cluster.command("rewind", "--to", "5", "--wait")
        finally:
            coordinator.kill()
    run("--rewind-to 6 --new-settings", "7 0.25", 0)
    # Under a constant gradient, each of Adam's updates is the learning rate.
    assert cluster.export()["weight"].item() == pytest.approx(-(4 + 0.5**4 + 0.5**5 + 0.25**6))


def test_a_setting_that_the_scheduler_cannot_use_halts_before_its_step_commits(cluster: Cluster):
    script = cluster.out / "stepped.py"
    script.write_text(STEPPED.replace("float(eval(gamma))", "eval(gamma)"))
    cluster.launch("--groups 2 --coordinators 1 --set timeouts.step_retry_s=1", script, "2", "1")
    cluster.finish()
    cluster.launch("--new-settings", script, "4", "'5e-1'")
    cluster.finish(3)
    assert "TypeError" in cluster.output()
    assert lines(cluster.dir / "steps.jsonl")[-1]["step"] == 2
    cluster.launch("--new-settings", script, "4", "0.5")
    cluster.finish()
    assert cluster.export()["weight"].item() == pytest.approx(-(2 + 0.5**2 + 0.5**3))


def test_a_run_whose_stream_has_no_state_is_not_resized(cluster: Cluster):
    script = cluster.out / "stream.py"
    script.write_text(
        "import itertools, time, torch, spareline\n"
        "torch.manual_seed(0)\n"
        "model = torch.nn.Linear(1, 1)\n"
        "run = spareline.Run(model, torch.optim.SGD(model.parameters()))\n"
        "for n in run.batches(spareline.Stream(lambda it: itertools.count(it.index, it.count))):\n"
        "    model(torch.ones(1) * (n % 5)).backward()\n"
        "    time.sleep(0.02)\n"
        "    run.step()\n"
    )
    cluster.launch("--groups 2 --coordinators 1 --checkpoint-every 0", script)
    cluster.train(groups=2)
    with pytest.raises(AssertionError, match="stream cannot be dealt to 3 groups"):
        cluster.command("resize", "--groups", "3")
    target = cluster.command("checkpoint", "save").strip()
    cluster.train(groups=2, steps=40)
    cluster.command("rewind", "--to", target, "--wait")
    cluster.send(signal.SIGKILL, cluster.holder(1))
    cluster.until("it had resynced", lambda: cluster.events("resynced"))
    cluster.train(groups=2)
    cluster.stop()
    cluster.command("audit", cluster.dir)
