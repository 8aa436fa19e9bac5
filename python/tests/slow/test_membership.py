"""The run goes on while hosts and coordinators leave, hang, move and return."""

import time
from contextlib import closing

import pytest

from cluster import Lab, Nodes, free_port, wait
from cluster.network import ip, second_machine

from .shapes import converging, printed, switched, training, unplaced


class Stalled(Exception):
    pass


@pytest.mark.xfail(reason="promises-10", raises=Stalled, strict=True)
def test_a_majority_resumes_when_a_coordinator_returns_on_its_own_disk(lab: Lab):
    nodes = training(unplaced(lab))
    gone = [it for it in nodes.coordinators if it != nodes.status()["leader"]]
    nodes.kill(*gone)
    time.sleep(2)
    step = nodes.status()["step"]
    nodes.start(gone[0])
    if not wait(lambda: nodes.step() > step + 2, 60, 0.5):
        said = nodes.says()
        nodes.start(gone[1])
        assert wait(lambda: nodes.step() > step + 2, 30, 0.5), "control, with all three"
        raise Stalled(said)


def test_a_drain_that_waits_for_the_quorum_outlasts_restarts_of_another_host(lab: Lab):
    nodes = switched(lab, min_groups=3)
    nodes.up()
    nodes.restart("h2-0")
    assert nodes.trains(20), "control"
    nodes.must("drain", "h0-0")
    assert nodes.trains(40) and nodes.is_running("h0-0"), "the drain does not wait"
    for _ in range(3):
        nodes.kill("h2-0")
        time.sleep(3)  # Long enough to save and to copy shards.
        nodes.start("h2-0")
        assert nodes.trains(5, 35), nodes.says()


def make_leader(nodes: Nodes, *names: str) -> None:
    """Restarts other leaders in the way of the runbook, until one of these leads."""

    def settled_leader() -> str | None:
        status = nodes.status()
        roles = {it["role"] for it in status.get("coordinators", [])}
        return status.get("current") and roles <= {"leader", "follower"} and status["leader"]

    for _ in range(12):
        leader = wait(settled_leader, 30)
        assert leader, nodes.says()
        if leader in names:
            return
        nodes.terminate(leader)
        nodes.start(leader)
    raise AssertionError(f"none of {names} is elected")


def test_a_host_with_the_old_addresses_finds_a_leader_that_has_moved(lab: Lab):
    nodes = switched(lab)
    nodes.up()
    first_file = nodes.write_config("first.toml")
    nodes.kill("c2")
    nodes.wipe("c2")
    nodes.ports["c2"] = free_port()
    nodes.write_config()
    nodes.start("c2")
    for leaders in (["c0", "c1"], ["c2"]):
        make_leader(nodes, *leaders)
        nodes.kill("h0-0")
        assert wait(lambda: nodes.state() == "reduced", 10), nodes.says()
        nodes.start("h0-0", access=["--config", first_file])
        assert wait(lambda: nodes.state() == "training", 40), (leaders, nodes.says())


def test_relays_do_not_use_up_a_coordinators_open_files(lab: Lab):
    shape = {"groups": 24, "hosts_per_group": 2, "min_groups": 24, "coordinators": 1}
    for files in (1024, 256):
        nodes = switched(lab, f"run{files}", **shape, parameters=100, step_ms=300, relays=True)
        with closing(nodes):
            nodes.prefixes["c0"] = ["prlimit", f"--nofile={files}"]
            nodes.start("c0")
            time.sleep(2)
            if not nodes.is_running("c0"):  # It may refuse the limit.
                assert "open files" in nodes.log("c0")
                continue
            nodes.must("init")
            for host in nodes.hosts:
                nodes.start(host, flags=["--machine", host.partition("-")[0], "--machine-hosts=2"])
            nodes.reach(3)


def test_a_host_that_loses_only_the_gradients_network_is_left_behind(lab: Lab):
    there = second_machine(lab, "control", "gradients")
    lab.env |= {"SPARELINE_INSECURE_NETWORK": "true", "GLOO_SOCKET_IFNAME": "gradients"}
    nodes = unplaced(lab, script=converging(lab), address="10.1.0.1")
    nodes.prefixes["h2"] = there
    training(nodes)
    for inside, peer in (([], "10.2.0.2"), (there, "10.2.0.1")):
        # Packets go to an address that nobody has, so neither end gets an error.
        nowhere = "lladdr 02:00:00:00:00:01 dev gradients nud permanent"
        ip(f"neigh replace {peer} {nowhere}", inside=inside)
    time.sleep(1)
    assert nodes.trains(1, 60), nodes.says()


def test_a_group_that_hangs_in_an_evaluation_is_left_behind(lab: Lab):
    after_step = """
    if commit and commit.step % 20 == 0 and run.is_main:
        with run.evaluating():
            print("evaluating", commit.step, flush=True)
            time.sleep(0.5 if commit.step < 100 else 1000)
    """
    nodes = training(unplaced(lab, script=converging(lab, after_step=after_step)))
    assert wait(lambda: ["100"] in printed(nodes, "evaluating"), 90, 0.3)
    nodes.reach(102, 45)


def replace_a_host(lab: Lab, on_step: str) -> tuple[Nodes, str]:
    """Kills a host once the weights have converged. A spare then copies them slowly."""

    def in_condition(condition: str) -> list[str]:
        return [it["name"] for it in nodes.status()["hosts"] if it["condition"] == condition]

    script = converging(lab, on_step=on_step, width=256, layers=8)
    nodes = training(unplaced(lab, hosts=4, script=script, resync_mbit=20))
    assert wait(lambda: nodes.step() > 50 and in_condition("spare"), 90, 0.3)
    assert not printed(nodes, "wrong"), "control"
    nodes.kill(victim := in_condition("training")[0])
    wait(lambda: nodes.state() != "training", 5, 0.05)
    return nodes, victim


def test_on_step_of_a_joining_host_sees_no_mixed_weights(lab: Lab):
    look = """
    error = max((p - 1).abs().max().item() for p in model.parameters())
    if commit.step > 40 and error > 0.5:
        print("wrong", NAME, commit.step, error, flush=True)
    """
    nodes, _ = replace_a_host(lab, look)
    wait(lambda: nodes.state() == "training", 60, 0.3)
    assert not printed(nodes, "wrong")


def test_an_assertion_in_on_step_that_the_weights_meet_keeps_no_group_out(lab: Lab):
    error = "max((p - 1).abs().max().item() for p in model.parameters())"
    nodes, victim = replace_a_host(lab, f"assert commit.step < 40 or {error} < 0.5")
    nodes.start(victim)
    ended = []

    def is_back() -> bool:
        ended.extend(dead := [host for host in nodes.hosts if not nodes.is_running(host)])
        nodes.start(*dead)
        return nodes.state() == "training"

    assert wait(lambda: is_back() or len(ended) > 3, 90, 0.3), nodes.says()
    assert len(ended) <= 3
