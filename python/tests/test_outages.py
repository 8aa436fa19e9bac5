"""An outage of the data's source costs no batch, and a bad sample is still told from one."""

import os
import signal
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path

import pytest

from cluster import Cluster
from spareline.data.outage import SourceDown, load_or_blame
from spareline.data.timeout import LoaderTimeout

SCRIPT = Path(__file__).with_name("outage_script.py")
# Any other failure of every group would cost batches after the first back-off.
OPTIONS = "--coordinators 1 --set timeouts.step_retry_s=0.2"


def answers(*outcomes: type[BaseException] | str) -> Callable[..., str]:
    """Gives these in turn, and the last from then on."""
    left = list(outcomes)

    def answer(*_: object) -> str:
        outcome = left.pop(0) if len(left) > 1 else left[0]
        if isinstance(outcome, str):
            return outcome
        raise outcome

    return answer


@pytest.mark.parametrize("error", [KeyError, OSError, LoaderTimeout])
def test_an_error_is_the_batchs_only_if_others_load_while_it_fails(error: type[BaseException]):
    assert load_or_blame(answers("batch"), answers(AssertionError), nullcontext) == "batch"
    assert load_or_blame(answers(error, "batch"), answers("other"), nullcontext) == "batch"
    with pytest.raises(error):
        load_or_blame(answers(error), answers("other"), nullcontext)
    with pytest.raises(SourceDown):
        load_or_blame(answers(error), answers(error), nullcontext)


def test_a_source_that_fails_now_and_then_is_not_taken_for_a_bad_sample():
    with pytest.raises(SourceDown):
        load_or_blame(answers(OSError), answers("other", "other", OSError), nullcontext)


def begin_outage(cluster: Cluster) -> None:
    (cluster.out / "outage").touch()
    cluster.until("the step was retried often", lambda: cluster.status()["retries"] >= 4)


@pytest.mark.parametrize(
    ("kind", "error", "groups", "ranks"),
    [
        ("function", "key", 1, 1),
        ("workers", "eio", 2, 1),
        ("stream", "refused", 2, 1),
        ("cached", "refused", 2, 1),
        ("cached", "key", 2, 1),
        ("cached", "http", 1, 1),
        ("cached", "key", 1, 1),
        ("sharded", "refused", 2, 2),
    ],
)
def test_an_outage_costs_no_batch(cluster: Cluster, kind: str, error: str, groups: int, ranks: int):
    options = f"--groups {groups} --hosts-per-group {ranks} {OPTIONS}"
    cluster.launch(options, SCRIPT, cluster.out, kind, error)
    cluster.train(groups=groups, steps=20)
    # A host that is still in its warm-up would fail in it, and be restarted.
    hosts = [it for it in cluster.pids() if it.startswith("h")]
    cluster.until("all hosts were there", lambda: len(cluster.status()["hosts"]) == len(hosts))
    begin_outage(cluster)
    status = cluster.status()
    assert status["awaits_data"] and "its data cannot be loaded" in status["summary"]
    assert any("keeps raising" in it for it in status["warnings"])
    (cluster.out / "outage").unlink()
    cluster.train(groups=groups)
    assert not cluster.status()["awaits_data"]
    cluster.stop()
    assert not cluster.skipped() and "is restarted" not in cluster.output()
    cluster.command("audit", cluster.dir)


def test_an_operator_can_stop_the_run_during_an_outage(cluster: Cluster):
    cluster.launch(f"--groups 2 {OPTIONS}", SCRIPT, cluster.out, "function", "refused")
    cluster.train(groups=2)
    begin_outage(cluster)
    cluster.command("stop")
    cluster.finish(0)
    assert not cluster.skipped() and cluster.export()


def test_a_script_that_can_load_nothing_from_the_start_fails_at_once(cluster: Cluster):
    (cluster.out / "outage").touch()
    options = "--groups 2 --set timeouts.step_retry_s=9999"
    cluster.launch(options, SCRIPT, cluster.out, "workers", "key")
    cluster.finish(1)
    assert "no such shard" in cluster.output()


def test_a_script_that_can_start_only_once_is_not_taken_for_an_outage(cluster: Cluster):
    set_up = f"import os, spareline\nos.mkdir({str(cluster.out / 'once')!r})\n"
    (script := cluster.out / "train.py").write_text(set_up + SCRIPT.read_text())
    cluster.launch(f"--groups 1 --spares 0 {OPTIONS}", script, cluster.out, "function", "key")
    cluster.train(groups=1, steps=20)
    os.kill(cluster.pids()["h0"], signal.SIGKILL)
    cluster.until("it gave up", lambda: "restarting it would not help" in cluster.output())
    cluster.finish(1)


@pytest.mark.parametrize("fails_in", ["warm-up", "set-up", "listing"])
def test_a_job_outlasts_an_outage_in_which_all_workers_restart(cluster: Cluster, fails_in: str):
    """The leader hears only of the second outage. In the last two, `Run` is never reached."""
    outage, script = cluster.out / "outage", cluster.out / "train.py"
    set_up = f"import os\nassert not os.path.exists({str(outage)!r})\n" * (fails_in == "set-up")
    if fails_in == "listing":
        set_up = f"import os, spareline\nif os.path.exists({str(outage)!r}): os.listdir('away')\n"
    script.write_text(set_up + SCRIPT.read_text())
    cluster.launch(f"--groups 1 --spares 0 {OPTIONS}", script, cluster.out, "function", "key")
    cluster.train(groups=1, steps=20)
    worker = cluster.pids()["h0"]
    if fails_in == "set-up":
        begin_outage(cluster)
        cluster.until("the launcher knew", lambda: "data cannot be loaded" in cluster.output())
    else:
        os.kill(worker, signal.SIGSTOP)
        outage.touch()
    os.kill(worker, signal.SIGKILL)
    cluster.until("it was restarted often", lambda: cluster.output().count("is restarted") >= 4)
    outage.unlink()
    cluster.train(groups=1)
    cluster.stop()
    assert not cluster.skipped()
