"""`run.evaluate` splits an evaluation over the groups, and counts each share once."""

import json
import math
import os
import signal
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pytest
import torch

import spareline
import stub_host
from cluster import Cluster, lines
from spareline.training import totals
from trainer_faults import stopping_after, use_stub

SCRIPT = Path(__file__).with_name("evaluate_script.py")
LONG = pytest.mark.skipif(
    "FULL_FAULTS" not in os.environ, reason="`make test-struck-loops` runs it"
)


@pytest.fixture
def stub(monkeypatch, tmp_path):
    return use_stub(monkeypatch, tmp_path)


def train(validate=None, *, stops_at=None, every=2, parts=3, **options) -> list[spareline.Commit]:
    """The weight is the number of updates. Returns the commits that the main process has got."""
    torch.nn.init.zeros_((model := torch.nn.Linear(1, 1, bias=False)).weight)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 1.0), **options)

    def measure(index: int, count: int) -> dict:
        assert not (model.training or torch.is_grad_enabled()) and count == parts
        assert run.current_step == model.weight.item()
        return {"height": model(torch.ones(1)).sum(), "shares": 1 << index}

    run.evaluate(validate or measure, every=every, parts=parts)
    commits = []
    for batch in run.batches(lambda _: torch.ones(1), steps=4):
        assert model.training
        (-model(batch).sum()).backward()
        if (commit := run.step()) and run.is_main:
            commits.append(commit)
            if commit.evaluation and commit.evaluation.get("height", 0) == stops_at:
                run.stop()
    return commits


def after(step: int) -> dict | None:
    return None if step % 2 or step == 0 else {"height": 3.0 * step, "shares": 7}


def test_a_commit_has_the_totals_of_its_weights(stub):
    assert [it.evaluation for it in train()] == [after(step) for step in (1, 2, 3, 4)]


def test_the_body_can_stop_at_the_step_that_was_evaluated(stub):
    assert train(stops_at=6.0)[-1].step == stub.step == 2


@pytest.mark.parametrize("step", [2, 4])
def test_a_group_that_takes_a_step_over_after_a_restore_evaluates_it(stub, monkeypatch, step: int):
    with stopping_after(monkeypatch, stub, step):
        train()
    stub.is_owed = True
    assert [it.evaluation for it in train()] == [after(it) for it in range(step, 5)]


@pytest.mark.parametrize(("stop", "replays"), [(2, False), (3, True)])
def test_on_step_has_the_totals_on_a_host_that_was_not_there(stub, monkeypatch, stop, replays):
    def on_step(commit: spareline.Commit) -> None:
        assert commit.evaluation is None and not commit.stats
        seen[commit.step] = commit.previous_evaluation

    stub.sums, seen = [] if replays else None, {}
    with stopping_after(monkeypatch, stub, stop):
        train(on_step=on_step)
    seen.clear()
    train(on_step=on_step)
    assert seen == {step: after(step - 1) for step in range(1 if replays else 3, 5)}


def test_a_main_group_that_the_run_has_left_behind_does_the_rest_alone(stub, monkeypatch):
    def ask(host, id: tuple, finished: tuple | None) -> int | str:
        return "over" if finished else 1

    monkeypatch.setattr(stub_host._Host, "ask_about_evaluation", ask)
    assert train()[-1].evaluation == after(4)


def test_training_goes_on_without_an_evaluation_that_is_given_up(stub, monkeypatch):
    monkeypatch.setattr(stub_host._Host, "ask_about_evaluation", lambda *_: "given up")
    seen: list[spareline.Commit] = []
    commits = train(lambda *_: pytest.fail("it must not run again"), on_step=seen.append)
    assert (
        [it.evaluation for it in commits] == [it.previous_evaluation for it in seen] == [None] * 4
    )


def test_a_share_draws_the_same_numbers_whatever_its_group_has_done_before(stub, monkeypatch):
    def draw(index: int, count: int) -> dict:
        return {str(index): torch.rand(())}

    def backwards(host, id: tuple, finished: tuple | None) -> int | str:
        return 2 if finished is None else finished[0] - 1 if finished[0] else "over"

    first = train(draw)[-1].evaluation
    vars(stub).update(vars(stub_host.StubRun()))
    monkeypatch.setattr(stub_host._Host, "ask_about_evaluation", backwards)
    assert train(draw)[-1].evaluation == first and len(set(first.values())) == 3


def test_a_share_without_samples_may_have_other_types_and_fewer_names(stub):
    results = [
        {"loss": torch.tensor(0.5).bfloat16(), "right": np.int32(2), "rows": torch.ones(2).bool()},
        {"loss": 0, "right": 0},
        {"loss": 0.25, "right": 2**40 + 1, "rows": np.arange(2)},
    ]
    found = dict(train(lambda index, _: results[index])[-1].evaluation)
    assert torch.equal(found.pop("rows"), torch.tensor([1, 2]))
    assert repr(found) == repr({"loss": 0.75, "right": 2**40 + 3})


@pytest.mark.parametrize("batches", [1, 3, 47, 4096])
def test_a_step_carries_the_very_bits_of_a_total(batches: int):
    total = {"a": math.pi, "b": -1e-9 / 3, "c": 2**53 - 1, "d": -math.inf, "e": math.nan, "ü\n": 0}
    carried, summed = totals.to_carried(totals.figures_of(total)), totals.to_carried(None)
    for _ in range(batches):
        summed += carried
    assert sorted(map(repr, totals.from_carried(summed).items())) == list(map(repr, total.items()))


def test_a_step_whose_groups_have_different_totals_carries_their_mean():
    def carried(*results: dict) -> dict | None:
        return totals.from_carried(sum(totals.to_carried(totals.figures_of(it)) for it in results))

    assert carried({"loss": 1.999}, {"loss": 2.003}) == {"loss": pytest.approx(2.001)}
    assert carried({"a": 1}, {"b": 1}) is None


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"every": 0}, "every is 0"),
        ({"every": 2.5}, "every is 2.5"),
        ({"parts": 0}, "parts is 0"),
        ({"validate": lambda: {}}, "with an index and a count"),
        ({"validate": "validate"}, "with an index and a count"),
        ({"validate": lambda *_: 0.5}, "returned a float without names"),
        ({"validate": lambda *_: {"text": "good"}}, "'text' is a str"),
        ({"validate": lambda i, _: {"rows": torch.ones(i + 1)}}, r"\[1\] in one share, and \[2\]"),
        ({"validate": lambda *_: {"logits": torch.ones(5000)}}, "has 5000 numbers"),
        ({"validate": lambda i, _: {str(i) * 2000: 1}}, "3 names take over"),
        ({"validate": lambda *_: {"flops": 2**52}}, r"2\*\*53 or more"),
    ],
)
def test_bad_input_is_refused(stub, options: dict, words: str):
    with pytest.raises(spareline.BadInputError, match=words):
        train(**options)


def test_it_is_called_once_and_before_the_loop(stub):
    run = spareline.Run(model := torch.nn.Linear(1, 1), torch.optim.SGD(model.parameters()))
    run.evaluate(lambda *_: {}, every=2)
    with pytest.raises(spareline.BadInputError, match="called twice"):
        run.evaluate(lambda *_: {}, every=2)
    with pytest.raises(spareline.BadInputError, match="after the loop had begun"):
        run.train(lambda _: run.evaluate(lambda *_: {}, every=2), lambda _: torch.ones(1), steps=2)


def launch(cluster: Cluster, options: str, **plan: object) -> None:
    options += f" --hosts-per-group {2 if 'layout' in plan else 1}"
    options += "" if "--checkpoint-every" in options else " --checkpoint-every 3"
    options += "" if "--coordinators" in options else " --coordinators 1"
    # Some faults wait for each other, so a busy machine must not cost a group before them.
    options += "".join(f" --set timeouts.{it}_min_s=3" for it in ("heartbeat", "blocking", "late"))
    cluster.launch(options, SCRIPT, cluster.out, json.dumps({"step": 8} | plan))


def check_log(cluster: Cluster) -> None:
    """Steps 6 to 9 have half the rate, and the later ones a quarter."""
    expected = [[step, height, [1] * 12] for step, height in [(4, 4.0), (8, 6.5), (12, 7.75)]]
    # A main process that is lost just after it has logged a step cannot say so any more.
    found = {str(it) for it in lines(cluster.out / "evaluated") if it[0] <= 12}
    assert found == set(map(str, expected))


def check_evaluations(cluster: Cluster) -> None:
    cluster.finish()
    check_log(cluster)
    assert cluster.export()["weight"].flatten().tolist() == [7.75] * 2


@pytest.mark.parametrize("plan", [{}, pytest.param({"layout": "tp"}, marks=LONG)])
def test_all_groups_evaluate_at_the_same_time(cluster: Cluster, plan: dict):
    launch(cluster, "--groups 2 --min-groups 2", fault="meet", step=12, **plan)
    check_evaluations(cluster)


@pytest.mark.parametrize(
    ("options", "plan"),
    [
        pytest.param("--groups 3 --min-groups 1", {}, id="any group", marks=LONG),
        pytest.param(
            "--groups 2 --min-groups 2", {"in_main": True}, id="at the quorum", marks=LONG
        ),
        pytest.param("--groups 2 --min-groups 1", {"in_main": True, "step": 12}, id="last step"),
        pytest.param("--groups 2 --min-groups 1", {"layout": "fsdp"}, id="sharded"),
        pytest.param(
            "--groups 2 --min-groups 1",
            {"layout": "fsdp", "in_main": True, "step": 12},
            id="sharded, last step",
            marks=LONG,
        ),
        pytest.param("--groups 1", {"step": 12}, id="alone in the last step", marks=LONG),
        pytest.param("--groups 1 --stored-sums off", {}, id="before a restore", marks=LONG),
        pytest.param(
            "--groups 2 --min-groups 1 --set global_batch=constant", {}, id="constant", marks=LONG
        ),
        pytest.param(
            "--groups 2 --min-groups 1 --set relays=true",
            {"layout": "fsdp"},
            id="in sections",
            marks=LONG,
        ),
    ],
)
def test_a_share_whose_process_is_killed_counts_once(cluster: Cluster, options: str, plan: dict):
    launch(cluster, options, fault="SIGKILL", **plan)
    check_evaluations(cluster)
    assert (cluster.out / "struck").exists()


@pytest.mark.parametrize(
    "plan",
    [
        pytest.param({"in_main": True}, id="main"),
        pytest.param({"in_main": False}, id="another", marks=LONG),
        pytest.param({"in_main": True, "layout": "fsdp"}, id="sharded", marks=LONG),
    ],
)
def test_a_group_that_hangs_in_its_share_is_left_behind_and_replaced(cluster: Cluster, plan: dict):
    options = "--groups 2 --min-groups 1 --spares 1 --set timeouts.late_max_s=4"
    launch(cluster, options, fault="hang", steps=None, **plan)
    cluster.until("step 13", lambda: 13 in cluster.commits())
    assert len(cluster.commits()[9]) == 1
    cluster.train(groups=2)
    check_log(cluster)


@LONG
def test_a_new_leader_knows_that_the_main_group_hangs_in_its_share(cluster: Cluster):
    options = "--groups 2 --min-groups 1 --coordinators 3 --set timeouts.late_max_s=4"
    launch(cluster, options, fault="hang", steps=None, in_main=True, others_await="go")
    cluster.until("the evaluation", (cluster.out / "struck").exists)
    cluster.send(signal.SIGKILL, cluster.leader())
    (cluster.out / "go").touch()
    cluster.until("step 13", lambda: 13 in cluster.commits())
    check_log(cluster)


@LONG
def test_a_share_that_kills_every_process_is_given_up(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 1", fault="fatal")
    cluster.finish()
    assert {it[0]: it[1] for it in lines(cluster.out / "evaluated")} == {4: 4.0, 12: 8.5}
    assert "step 8 goes without its shared evaluation" in cluster.output()


@LONG
@pytest.mark.parametrize("sums", ["auto", "off"])
def test_a_replay_gives_on_step_the_same_totals(cluster: Cluster, sums: str):
    options = f"--groups 2 --min-groups 2 --checkpoint-every 100 --stored-sums {sums}"
    launch(cluster, options, step=None, blackout=10)
    check_evaluations(cluster)
    assert (cluster.out / "struck").exists()


@LONG
def test_an_evaluation_outlives_its_leader(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 2 --coordinators 3", fault="wait")
    cluster.until("the evaluation", (cluster.out / "struck").exists)
    cluster.send(signal.SIGKILL, cluster.leader())
    (cluster.out / "go").touch()
    check_evaluations(cluster)


@LONG
def test_a_mistake_in_the_function_halts_the_run_at_its_step(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 1 --set timeouts.step_retry_s=1", fault="bug", step=4)
    cluster.finish(3)
    assert "a mistake in the evaluation" in cluster.output()
    assert max(cluster.commits()) == 4


@pytest.mark.skipif(not find_spec("fakegpu"), reason="this needs testing/fakegpu/run")
def test_a_gpu_rank_that_is_killed_in_its_share_leaves_no_garbage(cluster: Cluster):
    launch(cluster, "--groups 2 --min-groups 1", fault="SIGKILL", layout="fsdp", device="cuda")
    check_evaluations(cluster)


@LONG
@pytest.mark.parametrize("way", ["resume", "rewind", "from the store"])
def test_a_run_goes_on_from_a_checkpoint_of_an_evaluated_step(cluster: Cluster, way: str):
    options = "--groups 2 --min-groups 2 --checkpoint-every 8 --pin-every 8"
    launch(cluster, options, step=None, steps=8)
    cluster.finish()
    if way == "rewind":
        launch(cluster, options, step=None, steps=10)
        cluster.finish()
        options += " --rewind-to 8"
    if way == "from the store":
        options += f" --from-store {cluster.dir / 'store'}"
        cluster.dir = cluster.out / "second"
    launch(cluster, options, step=None)
    check_evaluations(cluster)
