"""Scripts that hang, and evaluations that only seem to. The simulator has the larger shapes."""

import json
import subprocess
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from signal import SIGINT, SIGTERM

import pytest
import torch

import spareline
from cluster import PATIENCE_S, Cluster
from spareline.training.signs_of_life import watching
from spareline.training.slow_work import SlowWork
from test_trainer_records import stub  # noqa: F401

SCRIPT = Path(__file__).with_name("hangs_script.py")
FOREVER = 1_000_000


def launch(cluster: Cluster, options: str, trouble: str, steps: int, **timeouts: float) -> None:
    settings = " ".join(f"--set timeouts.{name}={value}" for name, value in timeouts.items())
    cluster.launch(
        f"--coordinators 1 {options} {settings}", SCRIPT, cluster.out, trouble, str(steps)
    )


@pytest.mark.parametrize(
    ("trouble", "groups", "spares"), [("pass", 1, 1), ("pass", 2, 0), ("update", 1, 1)]
)
def test_a_job_finishes_although_every_group_hangs(
    cluster: Cluster, trouble: str, groups: int, spares: int
):
    options = f"--groups {groups} --min-groups {groups} --spares {spares}"
    launch(cluster, options, trouble, 12, no_peers_s=2, outage_s=2)
    assert cluster.launcher.wait(PATIENCE_S) == 0, cluster.output()
    assert list(cluster.out.glob("hung-*"))
    assert float((cluster.out / "weight").read_text()) == -12


def test_a_stop_that_a_hung_update_keeps_from_saving_ends_the_job_and_fails(cluster: Cluster):
    launch(cluster, "--groups 1 --spares 1", "update", 12, outage_s=6)
    cluster.until("it hung", (cluster.out / "hung-0").exists)
    cluster.command("stop", check=False)
    # The restore may have come first.
    is_saved = cluster.launcher.wait(PATIENCE_S) == 0
    assert not is_saved or cluster.export()["weight"].item() == -12, cluster.output()


def test_a_silent_evaluation_is_left_behind_and_finishes(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 1 --spares 0", "silent", FOREVER, late_max_s=2)
    cluster.until("the run had gone on", (cluster.out / "evaluated-30").exists)
    (cluster.out / "released").touch()
    cluster.until("it had finished", (cluster.out / "evaluated-8").exists)
    cluster.train(groups=2)


def test_a_sharded_evaluation_that_is_left_behind_keeps_its_collectives(cluster: Cluster):
    options = "--groups 2 --min-groups 1 --hosts-per-group 2 --spares 0"
    launch(cluster, options, "sharded", FOREVER, late_max_s=2)
    cluster.until("the run had gone on", (cluster.out / "evaluated-100").exists)
    (cluster.out / "released").touch()
    cluster.until("it had finished", (cluster.out / "evaluated-8").exists)


def test_the_end_of_the_run_waits_a_while_for_an_evaluation_that_was_left_behind(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 1 --spares 0", "silent", 12, late_max_s=2)
    cluster.until("the run had ended", (cluster.out / "weight").exists)
    time.sleep(5)  # Any other host that is behind has been killed by now.
    (cluster.out / "released").touch()
    assert cluster.launcher.wait(PATIENCE_S) == 0, cluster.output()
    assert (cluster.out / "evaluated-8").exists()


def test_an_evaluation_that_makes_progress_or_has_declared_its_time_is_waited_for(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 1 --spares 0", "long", FOREVER, late_max_s=5)
    cluster.until("both were over", (cluster.out / "evaluated-9").exists)
    assert not [it for it in cluster.status()["evictions"] if "user code" in it["reason"]]


def test_a_sigterm_saves_although_an_evaluation_goes_on(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 2 --spares 0", "endless", FOREVER)
    cluster.until("it was evaluating", (cluster.out / "struck").exists)
    cluster.launcher.terminate()
    cluster.until("it had saved", lambda: "stopped cleanly after step 8" in cluster.output())
    (cluster.out / "released").touch()
    cluster.launcher.wait(PATIENCE_S)
    assert cluster.export()["weight"].item() == -8


def test_a_sigterm_reaches_a_host_that_hangs_in_c_code(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 1 --spares 0", "native", FOREVER, late_max_s=2)
    cluster.train(groups=2)
    (cluster.out / "due").touch()
    mark = cluster.until("it hung", lambda: next(cluster.out.glob("deadlocked-*"), None))
    name = mark.name.removeprefix("deadlocked-")
    cluster.send(SIGTERM, name)

    def has_left() -> bool:
        hosts = json.loads(cluster.command("status", "--json", "--hosts"))["hosts"]
        return any((it["name"], it["condition"]) == (name, "left") for it in hosts)

    cluster.until("it had left", has_left)


def test_a_stop_for_lack_of_time_saves_although_an_evaluation_goes_on(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 2 --spares 0", "endless", FOREVER)
    cluster.until("it was evaluating", (cluster.out / "struck").exists)
    cluster.command("stop", "--preempt")
    cluster.until("it had saved", lambda: "stopped cleanly after step 8" in cluster.output())
    (cluster.out / "released").touch()
    cluster.finish()
    assert cluster.export()["weight"].item() == -8


def test_ctrl_c_in_an_evaluation_leads_to_the_code_after_an_endless_loop(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 2 --spares 0", "endless", 0)
    cluster.until("it was evaluating", (cluster.out / "struck").exists)
    cluster.launcher.send_signal(SIGINT)
    cluster.until("it had saved", lambda: "stopped cleanly after step 8" in cluster.output())
    cluster.until("it said why it stays", lambda: "the code after the loop" in cluster.output())
    (cluster.out / "released").touch()
    cluster.finish(130)
    assert float((cluster.out / "weight").read_text()) == -8


def test_ctrl_c_does_not_hide_that_the_code_after_the_loop_has_failed(cluster: Cluster):
    launch(cluster, "--groups 2 --spares 0", "after the loop", 0)
    cluster.train(groups=2)
    cluster.launcher.send_signal(SIGINT)
    cluster.finish(1)


@pytest.mark.parametrize("trouble", ["saves", "saves-in-update"])
def test_the_only_group_is_not_given_up_while_it_is_at_work(cluster: Cluster, trouble: str):
    launch(cluster, "--groups 1 --spares 1", trouble, 12, no_peers_s=5, outage_s=5)
    cluster.until("it was saving", (cluster.out / "struck").exists)
    time.sleep(9)
    (cluster.out / "released").touch()
    cluster.finish()
    assert (cluster.out / "saved").exists()
    assert "g0 is out" not in cluster.output()


def test_the_end_of_the_run_waits_for_a_host_that_was_left_behind_and_is_at_work(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 1 --spares 0", "saves", 40)
    cluster.until("the run had ended", (cluster.out / "weight").exists)
    time.sleep(6)  # Any other host that is behind has been killed by now.
    (cluster.out / "released").touch()
    cluster.finish()
    assert (cluster.out / "saved").exists()


def test_a_checker_whose_loader_hangs_is_left_behind(cluster: Cluster):
    options = "--groups 3 --min-groups 2 --spares 0 --set checks.sample_share=0.3"
    launch(cluster, options, "check", FOREVER, late_max_s=2)
    cluster.until("a loader hung", (cluster.out / "struck").exists)
    cluster.train(groups=2)


def test_another_group_evaluates_if_a_later_host_cannot(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 2 --spares 0", "raises", 26)
    cluster.launcher.wait(PATIENCE_S)
    assert (cluster.out / "struck").exists()
    assert (cluster.out / "evaluated-25").exists(), cluster.output()


@pytest.mark.parametrize(
    ("work", "is_alive"),
    [
        (lambda _: time.sleep(0.1), False),
        (lambda path: (path.write_text("saved"), time.sleep(0.1)), True),
        (lambda _: (torch.nn.ReLU()(torch.ones(1)), time.sleep(0.1)), True),
    ],
    ids=["polls", "writes", "calls a module"],
)
def test_signs_of_life(tmp_path: Path, work: Callable[[Path], object], is_alive: bool):
    signs: list[None] = []
    work(tmp_path / "file")
    deadline = time.monotonic() + (PATIENCE_S if is_alive else 3)
    with watching(lambda: signs.append(None), PATIENCE_S):
        while len(signs) < 2 and time.monotonic() < deadline:
            work(tmp_path / "file")
    assert bool(signs) == is_alive
    assert not torch.nn.modules.module._global_forward_pre_hooks


class Calls(torch.nn.Module):
    def forward(self, work: Callable[[], object]) -> None:
        work()


def poll(_: Path) -> None:
    for _ in range(30):
        Path(__file__).read_text()
        time.sleep(0.1)


COPY = "for i in $(seq 20); do head -c 2000000 /dev/zero > /dev/null; sleep 0.1; done"


@pytest.mark.parametrize(
    ("work", "is_at_work"),
    [
        (poll, False),
        (lambda path: (path.write_text("saved"), time.sleep(0.1)), True),
        (lambda _: (Calls()(lambda: time.sleep(0.3)), time.sleep(0.4)), True),
        (lambda _: subprocess.run(COPY, shell=True, check=True), True),
        (lambda _: subprocess.run(f"({COPY}) | cat", shell=True, check=True), True),
    ],
    ids=["polls", "writes", "calls a module", "waits for a process that copies", "for a pipeline"],
)
def test_slow_work(tmp_path: Path, work: Callable[[Path], object], is_at_work: bool):
    signs: list[int] = []
    deadline = time.monotonic() + PATIENCE_S * is_at_work

    def watch() -> None:
        with closing(SlowWork(lambda: 8, signs.append)):
            work(tmp_path / "file")
            while not signs and time.monotonic() < deadline:
                work(tmp_path / "file")

    Calls()(watch)
    assert bool(signs) == is_at_work


def test_a_pass_that_was_called_off_is_not_begun(stub, monkeypatch):  # noqa: F811
    """The task has waited while its process was left behind."""
    is_off, passes = iter([True]), []
    monkeypatch.setattr("stub_host._Host.cancelled", lambda _: next(is_off, False), raising=False)
    model = torch.nn.Linear(2, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))
    with suppress(AttributeError):  # The stub expects a gradient from each task.
        for batch in run.batches(lambda _: torch.ones(2), steps=1):
            passes += [] if run.is_warmup_pass else [batch]
            model(batch).sum().backward()
            run.step()
    assert passes == []
    assert next(is_off, None) is None
