"""Runs with bad batches and bad machines must end with the weights of plain PyTorch."""

import os
from importlib.util import find_spec
from pathlib import Path
from signal import SIGKILL

import pytest

import reference
from cluster import PATIENCE_S, Cluster, lines
from test_faults import assert_identical
from test_gpu_faults import OPTIONS as GPU_OPTIONS

SCRIPT = Path(__file__).with_name("bad_data_script.py")

in_full = pytest.mark.skipif(
    "FULL_FAULTS" not in os.environ, reason="`make test-struck-loops` runs it"
)


def check(cluster: Cluster, groups: int, ranks: int = 1) -> None:
    cluster.command("audit", cluster.dir)
    log, skipped = cluster.log(), cluster.skipped()
    expected, _ = reference.follow(log, groups, ranks, skipped=skipped)
    assert_identical(cluster.export(), {k: v for k, v in expected.items() if k != "right.weight"})
    if skipped:
        parts = reference.parts_of(log, groups, ranks, skipped)
        listed = [it["batches"] for it in lines(cluster.dir / "steps.jsonl") if "batches" in it]
        assert listed == [[group[0].batch for group in step] for step in parts[-len(listed) :]]


def blamed_for_results(cluster: Cluster) -> list[str]:
    """A crowded machine may also evict a host for lateness, which these tests are not about."""
    return [it["host"] for it in cluster.status()["evictions"] if " showed on " in it["reason"]]


@pytest.mark.parametrize("sums", ["sync", "off"])
def test_bad_batches_are_skipped_and_stay_skipped_in_a_replay(cluster: Cluster, sums: str):
    bad = {(0, 5): "nan", (1, 10): "unreadable", (2, 15): "raises", (1, 20): "endless"}
    flaws = [f"{kind}:{group}:{batch}" for (group, batch), kind in bad.items()] + ["slow:0:25"]
    options = f"--groups 3 --checkpoint-every 0 --stored-sums {sums} --set timeouts.load_batch_s=4"
    cluster.launch(options, SCRIPT, cluster.out, *flaws)
    cluster.until("a batch was skipped", cluster.skipped)
    cluster.send(SIGKILL, cluster.leader())
    cluster.until("all were skipped", lambda: len(cluster.skipped()) == len(bad))
    cluster.train(groups=3, steps=15)
    assert not blamed_for_results(cluster)
    cluster.black_out()
    cluster.launch("", SCRIPT, cluster.out, *flaws)
    cluster.train(groups=3)
    cluster.stop()
    assert cluster.skipped().keys() == bad.keys()
    assert "it skipped 4 batches" in cluster.output()
    check(cluster, groups=3)


def test_the_main_process_sees_a_step_in_which_its_check_has_raised(cluster: Cluster):
    cluster.launch(
        "--groups 2 --min-groups 1", SCRIPT, cluster.out, "unreadable:1:8", "raises:1:16"
    )
    cluster.until("both were skipped", lambda: len(cluster.skipped()) == 2)
    cluster.train(groups=2)
    cluster.stop()
    logged = sorted(map(int, (cluster.out / "logged").read_text().split()))
    assert logged == list(range(1, len(cluster.log()) + 1))
    check(cluster, groups=2)


def fill_memory(cluster: Cluster, groups: range) -> dict[str, int]:
    """Every further pass of these groups' present processes raises. Returns those by name."""
    full = {name: cluster.pids()[name] for name in map(cluster.holder, groups)}
    for pid in full.values():
        (cluster.out / f"{pid}.full").touch()
    return full


@pytest.mark.parametrize(("groups", "full_groups"), [(3, 1), (2, 2), (1, 1)])
def test_a_process_whose_memory_is_full_is_restarted(
    cluster: Cluster, groups: int, full_groups: int
):
    options = f"--groups {groups} --min-groups 1 --spares 0 --set timeouts.step_retry_s=2"
    cluster.launch(options, SCRIPT, cluster.out)
    cluster.train(groups=groups)
    full = fill_memory(cluster, range(full_groups))
    cluster.until("all were restarted", lambda: not full.items() & cluster.pids().items())
    cluster.train(groups=groups)
    assert cluster.status()["restores"] == (groups == 1)
    cluster.stop()
    assert not cluster.skipped()
    check(cluster, groups=groups)


def test_other_groups_do_not_wait_long_for_a_data_loader(cluster: Cluster):
    limits = "--set timeouts.late_max_s=2 --set timeouts.load_batch_s=6"
    options = f"--groups 3 --min-groups 2 --spares 1 {limits}"
    cluster.launch(options, SCRIPT, cluster.out, "late:0:10", "endless:1:30")
    cluster.until("the endless batch was skipped", cluster.skipped)
    cluster.train(groups=3)
    late = [it["slot"] for it in cluster.status()["evictions"] if "data loading" in it["reason"]]
    assert {0, 1} <= {slot["group"] for slot in late}
    cluster.stop()
    assert cluster.skipped().keys() == {(1, 30)}
    check(cluster, groups=3)


def test_a_sharded_run_at_its_quorum_skips_batches_and_a_spike(cluster: Cluster):
    options = "--groups 2 --min-groups 2 --hosts-per-group 2 --set checks.loss_spike_factor=20"
    cluster.launch(
        options, SCRIPT, cluster.out, "unreadable:0:5", "nan:1:9", "spike:1:15", "--fsdp"
    )
    cluster.train(groups=2, steps=20)
    cluster.until("the spike was skipped", lambda: len(cluster.skipped()) == 4)
    assert not blamed_for_results(cluster)
    cluster.stop()
    assert cluster.skipped().keys() == {(0, 5), (1, 9), (0, 15), (1, 15)}
    assert "loss" in cluster.skipped()[0, 15]
    check(cluster, groups=2, ranks=2)


def test_wrong_gradients_an_unfit_spare_and_an_outage_cost_no_batch(cluster: Cluster):
    # Every step is sampled, because the reference has no wrong step.
    options = "--groups 3 --min-groups 3 --spares 3 --set checks.sample_share=1"
    cluster.launch(options, SCRIPT, cluster.out)
    cluster.train(groups=3)
    cluster.until("every host had joined", lambda: len(cluster.status()["hosts"]) == 6)
    unfit = next(host["name"] for host in cluster.status()["hosts"] if host["slot"] is None)
    (cluster.out / f"{unfit}.unfit").touch()
    wrong = []
    for group, fault in enumerate(["gross", "subtle"]):
        wrong.append(cluster.holder(group))
        (cluster.out / f"{wrong[-1]}.{fault}").touch()
        cluster.until("it was replaced", lambda g=group: cluster.holder(g) not in [*wrong, unfit])
        cluster.train(groups=3)
    assert set(blamed_for_results(cluster)) == set(wrong)
    assert not cluster.events("applied", unfit)

    (outage := cluster.out / "all.outage").touch()
    cluster.until("the step was retried", lambda: cluster.status()["checks"]["retries"] >= 3)
    outage.unlink()
    cluster.train(groups=3)
    cluster.stop()
    assert not cluster.skipped()
    check(cluster, groups=3)


@pytest.mark.parametrize("group", [0, 1])
def test_a_spare_shows_which_of_two_groups_is_wrong(cluster: Cluster, group: int):
    """The spare may replace the sound host first, which then has to take the other slot."""
    options = "--groups 2 --min-groups 2 --spares 1 --coordinators 1 --set checks.sample_share=1"
    cluster.launch(options, SCRIPT, cluster.out)
    cluster.train(groups=2)
    cluster.until("every host had joined", lambda: len(cluster.status()["hosts"]) == 3)
    wrong = cluster.holder(group)
    (cluster.out / f"{wrong}.subtle").touch()
    assert cluster.until("it was caught", lambda: blamed_for_results(cluster)) == [wrong]
    cluster.train(groups=2)
    cluster.stop()
    assert not cluster.skipped()
    check(cluster, groups=2)


@pytest.mark.parametrize(
    ("device", "how"),
    [("cuda", how) for how in ("train", "for", "sharded", "address")]
    + [("cpu", how) for how in ("for", "crash", "hang")],
)
def test_a_batch_that_ends_its_process_is_skipped(cluster: Cluster, monkeypatch, device, how):
    monkeypatch.setenv("FAKEGPU_FAULTS", str(cluster.out))
    if device == "cuda" and not find_spec("fakegpu"):
        pytest.skip("this needs testing/fakegpu/run")
    ranks = 1 + (how == "sharded")
    options = f"--groups 2 --min-groups 1 --hosts-per-group {ranks} --spares {ranks} {GPU_OPTIONS}"
    # A process that hangs is started again after this time, and is needed for a further try.
    options += " --set timeouts.load_batch_s=3" * (how == "hang")
    cluster.launch(options, SCRIPT.with_name("fatal_batch_script.py"), device, how)
    cluster.until("the batch was skipped", cluster.skipped)
    cluster.train(groups=2, steps=3)
    closed = [it for it in cluster.status()["evictions"] if "closed" in it["reason"]]
    assert how == "hang" or {it["slot"]["group"] for it in closed if it["slot"]} == {1}
    cluster.stop()
    assert cluster.skipped().keys() == {(1, 5)}
    cluster.command("audit", cluster.dir)


@pytest.mark.parametrize(("how", "batches"), [("for", [5, 6]), ("hang", [5])])
def test_such_batches_are_skipped_without_a_spare(cluster: Cluster, how: str, batches: list[int]):
    """Only new processes meet the second of two in a row, until their group trades slots."""
    options = "--groups 3 --min-groups 1 --spares 0"
    options += " --set timeouts.load_batch_s=3" * (how == "hang")
    script = SCRIPT.with_name("fatal_batch_script.py")
    cluster.launch(options, script, "cpu", how, *map(str, batches))
    cluster.until("the first batch was skipped", cluster.skipped)
    cluster.until("all were skipped", lambda: len(cluster.skipped()) >= len(batches))
    cluster.train(groups=3, steps=3)
    cluster.stop()
    assert cluster.skipped().keys() == {(1, it) for it in batches}
    cluster.command("audit", cluster.dir)


@pytest.mark.parametrize(
    ("options", "batches"),
    [
        pytest.param("--min-groups 1 --spares 0", [5, 6], marks=in_full),
        ("--min-groups 2 --spares 0", [5]),
    ],
)
def test_such_batches_are_skipped_among_two_groups(
    cluster: Cluster, options: str, batches: list[int]
):
    """The new process passes a trial on the other group's batch, and the two then trade slots."""
    script = SCRIPT.with_name("fatal_batch_script.py")
    cluster.launch(f"--groups 2 {options}", script, "cpu", "crash", *map(str, batches))
    cluster.until("the first batch was skipped", cluster.skipped)
    cluster.until("all were skipped", lambda: len(cluster.skipped()) >= len(batches))
    cluster.train(groups=2, steps=3)
    assert cluster.status()["restores"] == 0
    cluster.stop()
    assert cluster.skipped().keys() == {(1, it) for it in batches}
    cluster.command("audit", cluster.dir)


@pytest.mark.parametrize("late_max_s", [20, 2])
def test_a_batch_that_is_late_on_every_host_keeps_no_group_out(cluster: Cluster, late_max_s: int):
    """It takes 5 s, and is trained on even if that is beyond `late_max_s`."""
    options = f"--groups 2 --min-groups 1 --spares 0 --set timeouts.late_max_s={late_max_s}"
    cluster.launch(options, SCRIPT.with_name("fatal_batch_script.py"), "cpu", "late")
    cluster.until("g1 was past it", lambda: sum(1 in it for it in cluster.commits().values()) > 5)
    cluster.stop()
    assert not cluster.skipped()
    cluster.command("audit", cluster.dir)


def test_a_lone_host_that_a_batch_keeps_ending_halts_the_run_and_names_it(cluster: Cluster):
    options = "--groups 1 --spares 0 --coordinators 1 --set timeouts.step_retry_s=0.1"
    cluster.launch(options, SCRIPT.with_name("fatal_batch_script.py"), "cpu", "alone")
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert "batch 5 of g0 has ended its process" in cluster.output()
    assert not cluster.skipped()


def test_a_run_is_rebuilt_from_step_0_although_its_first_batch_has_changed(cluster: Cluster):
    script = SCRIPT.with_name("first_batch_script.py")
    options = "--groups 2 --coordinators 1 --checkpoint-every 0 --stored-sums sync"
    cluster.launch(options, script, "1000000", "3")
    cluster.train(groups=2, steps=1)
    cluster.black_out()
    cluster.launch(options, script, "1000000", "5")
    # The coordinator alone may commit the step that was in flight.
    cluster.train(groups=2, steps=2)
    cluster.stop()
    cluster.command("audit", cluster.dir)


def test_a_batch_whose_hosts_are_killed_is_not_skipped(cluster: Cluster):
    script = SCRIPT.with_name("fatal_batch_script.py")
    cluster.launch("--groups 2 --min-groups 1 --spares 2", script, "cpu", "kill")
    kills = lambda: cluster.output().count("and is restarted")  # noqa: E731
    cluster.until("four hosts were killed", lambda: cluster.skipped() or kills() > 3)
    assert not cluster.skipped()


@pytest.mark.parametrize(
    ("trouble", "options"),
    [("flip", ""), ("flip-low", "--stored-sums sync --set reduction=backend")],
)
def test_a_bit_that_flips_in_the_exchange_does_not_commit(cluster: Cluster, trouble, options):
    script, options = SCRIPT.with_name("open_bugs_script.py"), f"--spares 0 {options}"
    cluster.launch(f"--groups 2 --min-groups 2 {options}", script, cluster.out, trouble, "8")
    cluster.finish(0)
    assert list(cluster.out.glob("*.note")) and cluster.export()["weight"].eq(-8).all()
