"""Real processes under real faults must end with the weights of one process that had none."""

import time
from collections import Counter
from contextlib import closing
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP

import pytest
import torch
from torch.distributed.fsdp import FSDPModule

import reference
import workload
from cluster import Cluster, SecuredCluster, lines


def kill_and_train_without(cluster: Cluster, killed: set[int], groups: int) -> None:
    """Waits until the other groups have trained without each killed one, and at most one is out.

    It looks at every step since the kill, because groups may return at once, and together.
    """
    victims = [cluster.holder(group) for group in killed]
    known, survivors = max(cluster.commits()), set(range(groups)) - killed
    cluster.send(SIGKILL, *victims)

    def has_trained() -> bool:
        commits = sorted(cluster.commits().items())
        new = [set(listed) for step, listed in commits if step > known and survivors <= set(listed)]
        has_each_missed = all(any(group not in listed for listed in new) for group in killed)
        return has_each_missed and len(new[-1]) >= groups - 1

    cluster.until(f"the run had trained without groups {killed}", has_trained)


@pytest.mark.quick
def test_a_kill_and_a_restart_of_the_job(cluster: Cluster):
    cluster.start("--groups 2 --checkpoint-every 10")
    cluster.train(groups=2, steps=15)  # Enough for a whole epoch.
    kill_and_train_without(cluster, {0}, groups=2)
    cluster.train(groups=2)
    cluster.black_out()
    cluster.start("--groups 2 --checkpoint-every 10")
    cluster.train(groups=2)
    cluster.stop()
    assert cluster.events("resynced") and cluster.events("restore")
    check(cluster, groups=2)


def test_kills_a_zombie_a_dead_leader_and_a_blackout(cluster: Cluster):
    options = "--groups 3 --spares 1 --checkpoint-every 40"
    cluster.start(options, "--workers 1")
    cluster.train(groups=3)

    zombie, wakes_at = cluster.holder(2), time.monotonic() + 40
    cluster.send(SIGSTOP, zombie)
    cluster.until("the spare had resynced", lambda: cluster.events("resynced"))
    cluster.train(groups=3)
    for group in (0, 1):
        kill_and_train_without(cluster, {group}, groups=3)
        cluster.train(groups=3)
    cluster.send(SIGKILL, cluster.leader())
    cluster.train(groups=3)
    time.sleep(max(0, wakes_at - time.monotonic()))
    cluster.send(SIGCONT, zombie)
    cluster.send(SIGKILL, cluster.holder(1))
    cluster.until("the zombie was back", lambda: cluster.events("resynced", zombie))
    cluster.train(groups=3)
    assert not cluster.events("restore")

    # The steps to replay have groups missing.
    kill_and_train_without(cluster, {0, 2}, groups=3)
    cluster.black_out()
    cluster.start(options, "--workers 1")
    cluster.train(groups=3)
    cluster.stop()
    assert cluster.events("restore")
    check(cluster, groups=3)


def test_a_hang_in_python_is_noticed(cluster: Cluster, device: str):
    cluster.start("--groups 2", f"--device {device}")
    cluster.train(groups=2)
    hang = cluster.out / f"{cluster.holder(0)}.hang"
    hang.touch()
    cluster.train(groups=1)
    hang.unlink()
    cluster.train(groups=2, steps=15)  # Enough for a whole epoch.
    cluster.stop()
    check(cluster, groups=2, device=device)


def test_a_failed_device_whose_host_exits_only_after_a_stop_fails_no_run(cluster: Cluster):
    cluster.start("--groups 2 --spares 1")
    cluster.train(groups=2)
    host = cluster.holder(0)
    for order in ("linger", "ruin"):
        (cluster.out / f"{host}.{order}").touch()
    cluster.until("the spare had taken over", lambda: cluster.holder(0) != host)
    cluster.train(groups=2)
    cluster.launcher.send_signal(SIGINT)
    cluster.until("the run had stopped", lambda: "stopped cleanly" in cluster.output())
    (cluster.out / f"{host}.linger").unlink()
    cluster.finish(130)


def test_a_flipped_bit_and_a_nan_reach_no_commit_or_checkpoint(cluster: Cluster, device: str):
    cluster.start("--groups 2 --checkpoint-every 3", f"--device {device}")
    cluster.train(groups=2)
    for group, fault in enumerate(["flip", "nan"]):
        fences = len(cluster.events("fenced", "c0"))
        (cluster.out / f"{cluster.holder(group)}.{fault}").touch()
        cluster.until("it was fenced", lambda n=fences: len(cluster.events("fenced", "c0")) > n)
        cluster.train(groups=2, steps=8)
    cluster.stop()
    check(cluster, groups=2, device=device)


@pytest.mark.parametrize(("groups", "fault"), [(3, "flip_after_vote"), (2, "flip_unread_moment")])
def test_a_flip_that_only_the_update_finds_costs_only_its_group(cluster: Cluster, groups, fault):
    cluster.start(f"--groups {groups} --spares 0 --checkpoint-every 1")
    cluster.train(groups=groups)
    (cluster.out / f"{cluster.holder(0)}.{fault}").touch()
    cluster.until("it was fenced", lambda: cluster.events("fenced", "c0"))
    cluster.train(groups=groups, steps=8)
    cluster.stop()
    assert "corrupt" in str(cluster.events("fenced", "c0")[0])
    assert {event["step"] for event in cluster.events("restored")} == {0}
    check(cluster, groups=groups)


def test_weights_swapped_in_for_an_evaluation_reach_no_checkpoint_or_new_host(cluster: Cluster):
    cluster.start("--groups 2 --spares 0 --checkpoint-every 1")
    cluster.train(groups=2)
    evaluator, other = cluster.holder(0), cluster.holder(1)
    (cluster.out / f"{evaluator}.swap").touch()
    cluster.until("it had swapped", (swapped := cluster.out / f"{evaluator}.swapped").exists)
    cluster.send(SIGKILL, other)
    log = cluster.dir / f"logs/{other}.log"
    cluster.until("it had joined again", lambda: log.read_text().count("joined the run") == 2)
    time.sleep(2)  # It fetches the swapped weights meanwhile.
    swapped.unlink()
    cluster.train(groups=2, steps=20)
    cluster.stop()
    assert {event["host"] for event in cluster.events("fenced")} == {other}
    check(cluster, groups=2)


def test_a_transfer_also_works_over_gloo(cluster: Cluster):
    """Hosts that turn out to share a GPU use it."""
    cluster.start("--groups 3 --spares 1 --set timeouts.transfer_s=10", "--transfers")
    cluster.train(groups=3)
    kill_and_train_without(cluster, {0}, groups=3)
    cluster.train(groups=3, steps=15)
    cluster.stop()
    assert any(event["is_transfer"] for event in cluster.events("resynced"))
    check(cluster, groups=3)


@pytest.mark.e2e
def test_resyncs_under_tls_and_a_link_cap(tmp_path, device: str):
    with closing(SecuredCluster(tmp_path)) as cluster:
        cluster.deploy(5, f"--device {device}", groups=3, link_mbit=100)
        cluster.train(groups=3, steps=10)
        assert "spareline-move" in cluster.thread_names(cluster.holder(0))
        cluster.send(SIGKILL, cluster.holder(0))
        cluster.until("a spare had resynced", lambda: cluster.events("resynced"))
        cluster.train(groups=3)
        zombie = cluster.holder(1)
        cluster.send(SIGSTOP, zombie)
        cluster.until("the other had", lambda: len(cluster.events("resynced")) > 1)
        cluster.send(SIGCONT, zombie)
        cluster.train(groups=3)
        cluster.stop()
    check(cluster, groups=3, device=device)


def test_the_lane_outlives_its_first_host_and_a_zombie(cluster: Cluster, device: str):
    options = "--groups 3 --checkpoint-every 0", f"--device {device}"
    cluster.start(*options)
    cluster.train(groups=3)
    survivor = cluster.holder(2)
    pid = cluster.pids()[survivor]
    cluster.send(SIGKILL, cluster.holder(0))
    cluster.train(groups=2, steps=1)
    cluster.train(groups=3)
    zombie = cluster.holder(1)
    cluster.send(SIGSTOP, zombie)
    cluster.train(groups=2)
    cluster.send(SIGCONT, zombie)
    cluster.train(groups=3)
    assert cluster.pids()[survivor] == pid
    assert all(2 in groups for groups in cluster.commits().values())

    cluster.black_out()
    cluster.start(*options)
    cluster.train(groups=3, steps=10)
    cluster.stop()
    check(cluster, groups=3, device=device)


@pytest.mark.skipif(not hasattr(FSDPModule, "reset_iter_state"), reason="this needs PyTorch 2.16")
def test_a_spare_with_another_groups_setup_restarts_alone(cluster: Cluster):
    cluster.start("--groups 2 --hosts-per-group 2 --spares 1", "--fsdp --catch")
    cluster.train(groups=2, steps=1)
    mover, lost, mate = cluster.holder(0), cluster.holder(1), cluster.holder(1, rank=1)
    pids = cluster.pids()

    # A host that is paused until it has been replaced becomes a spare with the set-up of group 0.
    cluster.send(SIGSTOP, mover)
    cluster.until("it had been replaced", lambda: cluster.holder(0) != mover)
    cluster.train(groups=2, steps=1)
    cluster.send(SIGCONT, mover)
    cluster.send(SIGSTOP, lost)
    cluster.until("it had moved to group 1", lambda: cluster.holder(1) == mover)
    cluster.train(groups=2)

    assert cluster.pids()[mate] == pids[mate], "the healthy host of a broken group stays"
    assert "did not run set-up with the group" in (cluster.dir / f"logs/{mover}.log").read_text()
    cluster.send(SIGKILL, lost)
    cluster.stop()
    check(cluster, groups=2, ranks=2)


def test_fsdp2_under_the_same_faults(cluster: Cluster, device: str):
    options = "--groups 2 --hosts-per-group 2 --spares 1 --checkpoint-every 40"
    cluster.start(options, f"--fsdp --catch --device {device}")
    cluster.train(groups=2)
    pids, peer = cluster.pids(), cluster.holder(1, rank=0)
    # A run begins without a group that is slow to start.
    whole_at = min(step for step, groups in cluster.commits().items() if len(groups) == 2)

    zombie, wakes_at = cluster.holder(1, rank=1), time.monotonic() + 40
    cluster.send(SIGSTOP, zombie)
    cluster.train(groups=1, steps=1)
    cluster.train(groups=2)
    cluster.send(SIGKILL, cluster.holder(1, rank=1))
    cluster.train(groups=1, steps=1)
    cluster.train(groups=2)
    cluster.send(SIGKILL, cluster.leader())
    cluster.train(groups=2)
    if hasattr(FSDPModule, "reset_iter_state"):
        assert cluster.pids()[peer] == pids[peer], "the healthy host of a broken group stays"

    hang = cluster.out / f"{peer}.hang"
    hang.touch()
    cluster.train(groups=1, steps=1)
    hang.unlink()
    cluster.train(groups=2)
    peer = cluster.holder(1, rank=0)

    # The zombie was sharded for rank 1, and the only slot left for it is of rank 0.
    time.sleep(max(0, wakes_at - time.monotonic()))
    cluster.send(SIGCONT, zombie)
    cluster.send(SIGSTOP, peer)
    cluster.until("the zombie was back", lambda: cluster.events("resynced", zombie))
    cluster.train(groups=2)
    assert all(0 in groups for step, groups in cluster.commits().items() if step >= whole_at)
    assert not cluster.events("restore")

    cluster.black_out()
    cluster.start(options, f"--fsdp --device {device}")
    cluster.train(groups=2)

    # This time the script has a `for` loop, which a failed collective ends with a restart.
    peer, victim = cluster.holder(1, rank=0), cluster.holder(1, rank=1)
    hang = cluster.out / f"{victim}.hang"
    hang.touch()
    cluster.train(groups=1, steps=1)
    cluster.send(SIGKILL, victim)
    hang.unlink()
    cluster.train(groups=2)
    cluster.stop()
    assert f"{peer} starts over: " in cluster.output()
    assert cluster.events("restore")
    check(cluster, groups=2, ranks=2, device=device)


def test_ranks_that_a_lost_mate_takes_out_of_a_for_loop_keep_their_slots(cluster: Cluster):
    cluster.start("--groups 2 --min-groups 1 --hosts-per-group 2 --spares 2", "--fsdp")
    cluster.train(groups=2)
    cluster.until("every host had joined", lambda: len(cluster.status()["hosts"]) >= 6)
    peer, victim = cluster.holder(1, rank=0), cluster.holder(1, rank=1)
    process = cluster.pids()[peer]
    (hang := cluster.out / f"{victim}.hang").touch()
    cluster.train(groups=1, steps=1)
    cluster.send(SIGKILL, victim)
    hang.unlink()
    cluster.train(groups=2)
    assert cluster.pids()[peer] != process and cluster.holder(1, rank=0) == peer
    cluster.stop()
    check(cluster, groups=2, ranks=2)


def check(cluster: Cluster, groups: int, ranks: int = 1, device: str = "cpu") -> None:
    cluster.command("audit", cluster.dir)
    log = cluster.log()
    expected, losses = reference.follow(log, groups, ranks, device)
    assert sum(losses[-5:]) < sum(losses[:5])
    # A tied weight is exported once, as safetensors' `load_model` expects.
    assert_identical(cluster.export(), {k: v for k, v in expected.items() if k != "right.weight"})
    finals = [torch.load(file) for file in cluster.out.glob("*.final.pt")]
    assert finals
    for final in finals:
        assert_identical(final["weights"], expected)
        assert final["counters"] == {"batches": sum(map(len, log))}
    account_for_samples(cluster, log, groups, ranks)


def assert_identical(actual: dict[str, torch.Tensor], expected: dict[str, torch.Tensor]) -> None:
    assert actual.keys() == expected.keys()
    for name, tensor in expected.items():
        bits = [t.reshape(-1).view(torch.uint8) for t in (actual[name], tensor)]
        assert torch.equal(*bits), name


def account_for_samples(cluster: Cluster, log: list[list[int]], groups: int, ranks: int) -> None:
    """By what the loops were really given: no part is skipped, and no epoch repeats a sample."""
    given = {}
    for file in cluster.out.glob("*.seen.jsonl"):
        for *part, indices in lines(file):
            assert given.setdefault(tuple(part), indices) == indices, "a redone part differs"
    epochs: dict[int, Counter] = {}
    for group, batches in Counter(group for listed in log for group in listed).items():
        for batch in range(batches):
            for rank in range(ranks):
                first = ((batch * groups + group) * ranks + rank) * workload.BATCH_SIZE
                for place, index in enumerate(given[group, batch, rank], first):
                    epochs.setdefault(place // workload.SAMPLES, Counter())[index] += 1
    assert all(max(epoch.values()) == 1 for epoch in epochs.values())
    assert len(epochs[0]) == workload.SAMPLES
