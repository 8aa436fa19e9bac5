"""A run whose kernels are noisy comes back by itself, and trains each sample once."""

import shutil
import time
from collections import defaultdict
from pathlib import Path
from signal import SIGKILL

import pytest
from safetensors import safe_open

from cluster import Cluster, lines

SCRIPT = Path(__file__).with_name("rollback_script.py")


def start(cluster: Cluster, options: str, *script_options: str) -> None:
    cluster.launch(f"--coordinators 1 {options}", SCRIPT, cluster.out, *script_options)


def lose_disks(cluster: Cluster) -> int:
    """A blackout after which every host has an empty disk. Returns the last step that a history
    has, which the log may be one step ahead of."""
    cluster.black_out()
    for folder in cluster.dir.glob("nodes/h*"):
        shutil.rmtree(folder)
    return max(cluster.commits())


def wait_for_impasse(cluster: Cluster, *parts: str) -> dict:
    def find() -> dict | None:
        status = cluster.status()
        summary = status.get("summary", "")
        return status if all(it in summary for it in ("cannot be replayed", *parts)) else None

    return cluster.until("the replay had stopped", find)


def check(cluster: Cluster, groups: int) -> list[dict]:
    """No step has had two sets of weights, and the surviving steps have each sample once."""
    weights = defaultdict(set)
    for line in (cluster.out / "shown").read_text().splitlines():
        weights[line.split()[0]].add(line)
    assert all(len(it) == 1 for it in weights.values())

    log, batches = lines(cluster.dir / "steps.jsonl"), {0: [0] * groups}
    for line in log:
        before = batches[line.get("rolled_back_to", line["step"] - 1)]
        batches[line["step"]] = [it + (nth in line["groups"]) for nth, it in enumerate(before)]
    counts = batches[len(log)]
    weight = cluster.export()["weight"][0]
    trained = {batch * groups + nth for nth in range(groups) for batch in range(counts[nth])}
    assert set(weight.nonzero().flatten().tolist()) == trained
    # A sample adds 1 / n to its weight in a step of n groups, so the weights count the updates.
    redone = sum(1 + it["redone_steps"] for it in log if "rolled_back_to" in it)
    assert weight.sum().item() == pytest.approx(len(log) - redone, abs=0.1)
    return [it for it in log if "rolled_back_to" in it]


@pytest.mark.parametrize("source", [(), ("--stream",)], ids=["loader", "stream"])
def test_a_run_comes_back_from_the_store_alone(cluster: Cluster, source: tuple[str, ...]):
    options = "--groups 2 --checkpoint-every 0"
    start(cluster, options, *source)
    cluster.train(groups=2)
    saved = int(cluster.command("checkpoint", "save", "--durable"))
    cluster.train(groups=2)
    last = lose_disks(cluster)

    (cluster.out / "steps").write_text(str(last + 5))
    start(cluster, options, *source)
    cluster.until("it had rolled back", lambda: cluster.events("plan"))
    cluster.finish()
    [rollback] = check(cluster, groups=2)
    assert rollback["rolled_back_to"] == saved and rollback["step"] > last
    assert rollback["redone_steps"] == rollback["step"] - 1 - saved
    assert (cluster.out / "shown").read_text().split()[-2] == str(last + 5)


def test_a_run_without_a_checkpoint_goes_back_to_its_seed_and_says_so(cluster: Cluster):
    options = "--groups 2 --checkpoint-every 0 --stored-sums off"
    start(cluster, options)
    cluster.train(groups=2)
    assert cluster.status()["durable_step"] == 0
    lose_disks(cluster)
    start(cluster, options)
    cluster.train(groups=2)
    last = cluster.events("plan")[0]["step"] - 1
    assert cluster.status()["redone_steps"] == last
    assert f"{last} redone after rollbacks" in cluster.command("status")
    assert f"state of step 0, so {last} steps are redone" in cluster.command("log")
    cluster.stop()
    assert len(check(cluster, groups=2)) == 1


@pytest.mark.parametrize("is_given_up", [False, True])
def test_hosts_that_boot_late_are_named_and_waited_for(cluster: Cluster, is_given_up: bool):
    options = "--groups 4 --checkpoint-every 0 --stored-sums sync"
    start(cluster, options)
    cluster.train(groups=4)
    cluster.black_out()
    names = [f"h{nth}" for nth in range(4)]
    names.sort(key=lambda it: len(list(cluster.dir.glob(f"nodes/{it}/sums/*/*"))))
    shutil.rmtree(cluster.dir / "nodes" / names[0])
    for name in names[1:]:
        (cluster.out / f"{name}.booting").touch()

    start(cluster, options)
    status = wait_for_impasse(cluster, *names[1:], "rolls back to step 0")
    assert status["state"] == "paused" and "spareline roll-back" in status["hint"]
    if is_given_up:
        cluster.command("roll-back", "--wait")
    for name in names[1:]:
        (cluster.out / f"{name}.booting").unlink()
    cluster.train(groups=4)
    cluster.stop()
    assert len(check(cluster, groups=4)) == is_given_up


def test_a_checkpoint_that_was_confirmed_is_given_up_only_by_an_operator(cluster: Cluster):
    options = "--groups 2 --checkpoint-every 0"
    start(cluster, options)
    cluster.train(groups=2)
    older = int(cluster.command("checkpoint", "save", "--durable"))
    cluster.train(groups=2)
    with pytest.raises(AssertionError, match="waits for no replay"):
        cluster.command("roll-back")
    cluster.stop()
    last = lose_disks(cluster)
    shards = cluster.dir.glob(f"store/*/step-{last:012}/*.safetensors")
    contents = {shard: shard.read_bytes() for shard in shards}
    for shard, it in contents.items():
        shard.write_bytes(bytes(len(it)))

    start(cluster, options)
    assert "--from-store" in wait_for_impasse(cluster, f"give up checkpoint {last}")["hint"]
    cluster.command("roll-back")
    cluster.train(groups=2)
    cluster.stop()
    assert [it["rolled_back_to"] for it in check(cluster, groups=2)] == [older]
    # The store alone knows that the run has left those weights behind.
    listed = cluster.command("checkpoint", "list", "--store", cluster.dir / "store")
    assert "abandoned" in listed


def test_a_changed_script_halts_the_run_unless_the_rollback_is_ordered(cluster: Cluster):
    options = "--groups 2 --checkpoint-every 0 --stored-sums off"
    start(cluster, options)
    cluster.train(groups=2)
    lose_disks(cluster)
    shown = (cluster.out / "shown").read_text()
    (cluster.out / "scale").write_text("1.1")
    start(cluster, options)
    cluster.finish(3)
    assert "replaying step 1 gave other gradients" in cluster.output()
    assert (cluster.out / "shown").read_text() == shown

    start(cluster, f"{options} --roll-back")
    cluster.train(groups=2)
    cluster.stop()
    assert cluster.events("plan")[0]["rolled_back_to"] == 0


@pytest.mark.parametrize("ranks", [1, 2])
def test_the_seed_is_copied_and_saved_under_a_rollbacks_number(cluster: Cluster, ranks: int):
    """AdamW has no state before its first update, whatever the number of the step."""
    options = f"--groups 2 --hosts-per-group {ranks} --checkpoint-every 0 --coordinators 1"
    script_options = "--noisy" + " --fsdp" * (ranks > 1)
    cluster.start(options, script_options)
    cluster.train(groups=2)
    cluster.command("hold", "--wait")
    lose_disks(cluster)
    cluster.start(options, script_options)
    wait_for_impasse(cluster, "an operator holds the run")
    cluster.command("roll-back", "--wait")

    def count_copies() -> int:
        return len(cluster.events("resynced") + cluster.events("restored"))

    for names in ([cluster.holder(1)], [cluster.holder(it) for it in (0, 1)]):
        wanted = count_copies() + len(names)
        cluster.send(SIGKILL, *names)
        cluster.until("they had the state again", lambda wanted=wanted: count_copies() >= wanted)
    assert int(cluster.command("checkpoint", "save", "--durable")) == cluster.status()["step"]
    lose_disks(cluster)
    cluster.start(f"{options} --resume", script_options)
    cluster.train(groups=2)
    cluster.stop()
    assert [it["rolled_back_to"] for it in cluster.events("plan")][-1] == 0
    cluster.command("audit", cluster.dir)


def test_a_script_that_changes_during_the_wait_halts_the_run_too(cluster: Cluster):
    options = "--groups 2 --checkpoint-every 0 --stored-sums off"
    start(cluster, options)
    cluster.train(groups=2)
    cluster.command("hold", "--wait")
    lose_disks(cluster)
    start(cluster, options)
    wait_for_impasse(cluster, "an operator holds the run")
    cluster.black_out()
    (cluster.out / "scale").write_text("1.1")
    start(cluster, options)
    wait_for_impasse(cluster, "an operator holds the run", "script or its data has changed")
    cluster.command("resume")
    cluster.finish(3)
    assert not cluster.events("plan")


def test_a_flag_that_is_left_in_a_job_script_gives_up_no_stop(cluster: Cluster):
    options = "--groups 2 --checkpoint-every 0"
    start(cluster, options)
    cluster.train(groups=2)
    cluster.stop()
    last = lose_disks(cluster)
    for shard in cluster.dir.glob(f"store/*/step-{last:012}/*.safetensors"):
        shard.write_bytes(bytes(shard.stat().st_size))

    start(cluster, f"{options} --roll-back")
    wait_for_impasse(cluster, f"give up checkpoint {last}")
    assert "--roll-back is ignored" in cluster.output()

    # Now the run has said what is at stake.
    cluster.black_out()
    start(cluster, f"{options} --roll-back")
    cluster.train(groups=2)
    cluster.stop()
    assert len(check(cluster, groups=2)) == 1


def test_a_changed_update_halts_a_held_run_at_its_last_step_and_an_order_replays_nothing(
    cluster: Cluster,
):
    options = "--groups 2 --checkpoint-every 0"
    start(cluster, options)
    cluster.train(groups=2)
    cluster.command("hold", "--wait")
    saved = int(cluster.command("checkpoint", "save"))
    cluster.command("hold", "--after", str(saved + 1), "--release", "--wait")
    cluster.until("it was there", lambda: cluster.status()["step"] == saved + 1)
    time.sleep(1)  # The digests of a held state are logged after a vote of their own.
    cluster.black_out()
    (cluster.out / "decay").write_text("0.5")
    start(cluster, options)
    cluster.finish(3)
    assert f"replaying step {saved + 1} gave rank 0 another state" in cluster.output()

    start(cluster, f"{options} --roll-back")
    cluster.train(groups=2)
    cluster.stop()
    assert [it["rolled_back_to"] for it in cluster.events("plan")] == [saved]


def test_the_store_alone_exports_no_weights_that_a_rollback_has_abandoned(cluster: Cluster):
    options = "--groups 2 --checkpoint-every 0"
    start(cluster, options)
    cluster.train(groups=2)
    older = cluster.command("checkpoint", "save", "--durable").strip()
    cluster.train(groups=2)
    cluster.command("hold", "--wait")
    last = int(cluster.command("checkpoint", "save", "--durable"))
    lose_disks(cluster)
    shards = cluster.dir.glob(f"store/*/step-{last:012}/*.safetensors")
    contents = {shard: shard.read_bytes() for shard in shards}
    [shard.write_bytes(bytes(len(it))) for shard, it in contents.items()]

    start(cluster, options)
    wait_for_impasse(cluster, f"give up checkpoint {last}")
    cluster.command("roll-back")
    store = "--store", cluster.dir / "store"
    cluster.until("it knew", lambda: "abandoned" in cluster.command("checkpoint", "list", *store))
    cluster.black_out()
    [shard.write_bytes(it) for shard, it in contents.items()]
    cluster.export()
    with safe_open(cluster.out / "export.safetensors", "pt") as exported:
        assert exported.metadata()["spareline.step"] == older


@pytest.mark.parametrize("source", [(), ("--stream",)], ids=["loader", "stream"])
def test_rollbacks_before_and_after_a_start_from_the_store_lose_no_sample(cluster: Cluster, source):
    options = "--groups 2 --min-groups 2 --checkpoint-every 0 --stored-sums off"
    store = cluster.out / "first" / "store"
    for more in ("", f" --from-store {store}"):
        start(cluster, options + more, *source)
        cluster.train(groups=2)
        cluster.command("checkpoint", "save", "--durable")
        cluster.train(groups=2)
        lose_disks(cluster)
        start(cluster, options + more, *source)
        cluster.until("it had rolled back", lambda: cluster.events("plan"))
        cluster.train(groups=2)
        cluster.stop()
        if not more:
            cluster.dir.rename(store.parent)
    weight = cluster.export()["weight"][0]
    updates = int((cluster.out / "shown").read_text().split()[-2])
    assert (weight * 2).round().tolist() == [1] * (2 * updates) + [0] * (len(weight) - 2 * updates)
