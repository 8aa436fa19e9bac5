"""The faults that each trainer must survive, and what its script does to make that testable."""

import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from signal import SIGKILL, raise_signal
from types import SimpleNamespace

import torch
from torch import Tensor

import spareline
from cluster import Cluster, lines
from reference import parts_of
from spareline._native import Task
from spareline.host.connection import host_name
from spareline.state.settings import SettingsHistory
from spareline.training.loop import Loop
from stub_host import StubRun


def kill_and_black_out(cluster: Cluster, options: str, script: list, *, groups: int) -> None:
    """Kills the main process, then all of them, and then the one that is about to save."""
    cluster.launch(options, *script)
    cluster.train(groups=groups, steps=12)
    cluster.send(SIGKILL, cluster.holder(0))
    cluster.until("a spare had resynced", lambda: cluster.events("resynced"))
    cluster.train(groups=groups, steps=12)
    cluster.black_out()
    cluster.launch(options, *script)
    cluster.train(groups=groups, steps=12)
    finish(cluster, groups=groups)
    assert cluster.events("restore")
    assert (cluster.out / "died").exists()


def rewind(cluster: Cluster, script: list) -> None:
    """Goes back by more than ten steps, and finishes before it has made up for them."""
    cluster.launch("--groups 2 --coordinators 1 --checkpoint-every 0", *script)
    cluster.train(groups=2, steps=3)
    target = cluster.command("checkpoint", "save").strip()
    cluster.train(groups=2, steps=25)
    cluster.command("rewind", "--to", target, "--wait")
    cluster.train(groups=2, steps=4)
    (cluster.out / "finish").touch()
    cluster.finish()


def roll_back(cluster: Cluster, script: list) -> None:
    """The same by a rollback. No replay computes the backend's sum again."""
    options = "--groups 2 --coordinators 1 --checkpoint-every 0 --stored-sums sync"
    cluster.launch(f"{options} --set reduction=backend", *script)
    cluster.train(groups=2, steps=3)
    target = int(cluster.command("checkpoint", "save"))
    cluster.train(groups=2, steps=25)
    cluster.black_out()
    for sums in cluster.dir.glob("nodes/*/sums"):
        shutil.rmtree(sums)
    cluster.launch(f"{options} --set reduction=backend", *script)
    cluster.train(groups=2, steps=4)
    (cluster.out / "finish").touch()
    cluster.finish()
    assert [it["rolled_back_to"] for it in cluster.events("plan")] == [target]


def finish(cluster: Cluster, *, groups: int) -> None:
    (cluster.out / "finish").touch()
    cluster.finish()
    assert len(cluster.log()[-1]) == groups
    assert any(len(listed) < groups for listed in cluster.log())


def should_finish(out: Path) -> bool:
    """For the script, after each step. It is slowed down so that the reference stays short."""
    time.sleep(0.1)
    return (out / "finish").exists()


def die_once(out: Path) -> None:
    """For the script: the first process that is about to save the final model is killed."""
    if not (out / "died").exists():
        (out / "died").touch()
        raise_signal(SIGKILL)


def save_replica(out: Path, model: torch.nn.Module) -> None:
    torch.save(dict(model.named_parameters()), out / f"{host_name()}.replica")


@contextmanager
def saving_replica(out: Path, model: torch.nn.Module) -> Iterator[None]:
    """For the script: saves the weights of each process that is not in the main group."""
    try:
        yield
    except spareline.RunExit as end:
        if end.reason is spareline.ExitReason.NOT_MAIN_GROUP:
            save_replica(out, model)
        raise


def assert_replicas_equal(cluster: Cluster, weights: dict[str, Tensor], *, count: int) -> None:
    files = list(cluster.out.glob("*.replica"))
    assert len(files) >= count
    for file in files:
        for name, value in torch.load(file).items():
            assert value.equal(weights[name]), (file, name)


def global_batches(
    cluster: Cluster, size: int, samples: int, groups: int, ranks: int = 1, seed: int = 0
) -> list:
    """The indices of each step's samples. `size` is what one rank takes in one step."""
    kept: dict[int, list] = {0: []}
    log = lines(cluster.dir / "steps.jsonl")
    for line in log:
        if "rolled_back_to" in line:
            line["rewound_to"] = line["rolled_back_to"]
            for abandoned in log[line["rewound_to"] : line["step"]]:
                abandoned["groups"] = []
    used = [line["groups"] for line in log]
    for line, step in zip(log, parts_of(used, groups, ranks), strict=True):
        parts = [replace(part, run_seed=seed) for group in step for part in group]
        batch = [index for part in parts for index in part.indices(size, samples)]
        is_rewind = "rewound_to" in line
        kept[line["step"]] = (
            kept[line["rewound_to"]] if is_rewind else [*kept[line["step"] - 1], batch]
        )
    return kept[len(log)]


def use_stub(monkeypatch, folder: Path) -> StubRun:
    stub = StubRun()
    monkeypatch.setenv("SPARELINE_DIR", str(folder))
    monkeypatch.setenv("SPARELINE_GROUPS", "1")
    monkeypatch.setattr("spareline.run.Connection", stub.connect)
    monkeypatch.setattr(
        "spareline.integrations.start._status",
        lambda: {
            "run_id": f"{stub.id:016x}",
            "step": stub.step + stub.unused_steps,
            "updates": stub.step,
        },
    )
    return stub


@contextmanager
def stopping_after(monkeypatch, stub: StubRun, step: int) -> Iterator[None]:
    """The stub's host leaves after this step, and the next one resumes as a spare would."""
    with monkeypatch.context() as patch:
        patch.setattr("spareline.run.Connection", lambda a, b, _, **__: stub.connect(a, b, step))
        patch.setattr(stub, "may_finish", False)
        try:
            yield
        except spareline.RunExit as end:
            assert end.reason is spareline.ExitReason.STOPPED_EARLY
    assert stub.step == step


def start_from_store(monkeypatch, stub: StubRun, seed: int = 0, takes: str = "everything"):
    """Makes the stub's run a new one. Returns its origin, the checkpoint that it has now."""
    shards, step = stub.shards, stub.step + stub.unused_steps

    def read(each) -> tuple[int, list[int], list]:
        for shard in shards:
            each(shard)
        return seed, [step], []

    updates = stub.step if takes == "everything" else 0
    fields = {"takes": takes, "updates": updates, "run": f"{stub.id:016x}", "step": step}
    origin = SimpleNamespace(read=read, **fields)
    monkeypatch.setattr("spareline.training.trainer.Trainer._origin", lambda _: origin)
    stub.id, stub.step, stub.unused_steps = stub.id + 1, updates, -updates
    stub.shards, stub.digest = [], None
    return origin


def change_settings(monkeypatch, run: spareline.Run, after: int) -> None:
    """The next host finds the settings of `run` in the log, for the steps up to `after`."""
    earlier = [(after, run._trainer.settings.own.encode())]
    history = "spareline.training.settings.SettingsHistory"
    monkeypatch.setattr(history, lambda own, _=(): SettingsHistory(own, earlier))


def add_warmup_pass(monkeypatch, before_step: int) -> None:
    """As when a rank of this host's group is replaced."""
    begin_task, steps = Loop._begin_task, {before_step}

    def after_a_warm_up(loop: Loop, task: Task):
        if not (isinstance(task, Task.Compute) and task.step in steps):
            return begin_task(loop, task)
        steps.clear()
        loop._task = None
        return loop._feed.warmup_pass()

    monkeypatch.setattr(Loop, "_begin_task", after_a_warm_up)
