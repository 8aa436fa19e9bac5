"""A port on the gradients' network that is dead or slow, while the hosts' pings get through."""

import os
import subprocess
from itertools import pairwise
from pathlib import Path

import pytest

from cluster import SPARELINE, Cluster
from spareline.gradients.ports import _turns, dead_paths, slow_paths
from spareline.gradients.probe import all_pairs

PROMISED_S = 30
FAST, SLOW, AMPLE = 1e9, 1e5, 1e8
DEAD_PORT, SLOW_PORT = "rate 1mbit/limit 0", "rate 500kbit/limit 100"

in_full = pytest.mark.skipif(not os.environ.get("FULL_FAULTS"), reason="`make test-ports` runs it")


def rates(size: int, of) -> dict[tuple[int, int], float]:
    return {pair: of(*pair) for pair in all_pairs(size)}


def test_only_a_few_ports_that_explain_every_slow_path_are_blamed():
    def blamed(size: int, is_slow, slow: float = SLOW) -> list[int]:
        return list(
            slow_paths(rates(size, lambda *it: slow if is_slow(*it) else FAST), size, AMPLE)
        )

    assert blamed(3, lambda a, b: 1 in (a, b)) == [1]
    assert blamed(5, lambda a, b: a < 2) == [0, 1]
    assert blamed(3, lambda a, b: (a, b) == (1, 2)) == [1, 2]
    assert slow_paths({(0, 1): 0, (0, 2): 1e6, (1, 2): 1e6}, 3, AMPLE) == {}, "congestion"
    assert blamed(3, lambda a, b: True) == []
    assert blamed(4, lambda a, b: (a < 2) != (b < 2)) == [], "the link between two racks"
    assert blamed(3, lambda a, b: 1 in (a, b), slow=AMPLE) == [], "slower, but not why it is late"
    assert slow_paths({(0, 1): SLOW}, 2, AMPLE) == {}
    assert slow_paths({(0, 1): SLOW, (0, 2): FAST, (1, 2): SLOW}, 2, AMPLE) == {1: [0, 2]}


def test_a_host_is_not_slow_because_its_peers_share_a_machine():
    def blamed(network: float) -> list[int]:
        measured = rates(3, lambda a, b: network if a == 0 else 100 * FAST)
        return list(slow_paths(measured, 3, 10 * FAST, inner={(1, 2)}))

    assert blamed(FAST) == blamed(1e7) == []
    assert blamed(SLOW) == [0]


def test_the_hosts_behind_one_slow_port_are_blamed_although_they_reach_each_other_fast():
    def blamed(size: int, shared: int, port: float, network: float = FAST) -> list[int]:
        measured = rates(size, lambda a, b: FAST if b < shared else port if a < shared else network)
        return list(slow_paths(measured, size, AMPLE, inner=set(all_pairs(shared))))

    assert blamed(5, 2, SLOW) == [0, 1]
    assert blamed(8, 3, SLOW) == [0, 1, 2]
    assert blamed(8, 3, SLOW, network=SLOW) == [], "all ports are slow"
    assert blamed(8, 3, AMPLE / 2) == [], "three hosts share a sound port"


def test_a_host_whose_few_paths_all_lead_to_a_machine_with_a_bad_port_is_not_blamed():
    inner = {(a, b) for a, b in all_pairs(48) if a // 8 == b // 8}
    for generation in range(47):
        pairs = [pair for turn in _turns(48, generation) for pair in turn]
        slow, dead = ({(a, b): it if a < 8 <= b else FAST for a, b in pairs} for it in (SLOW, 0))
        for blamed in slow_paths(slow, 48, AMPLE, inner), dead_paths(dead, 48, inner):
            assert blamed and max(blamed) < 8
            assert all(len(ends) > 8 for ends in blamed.values()), "the leader counts each host's"


@pytest.mark.parametrize(("size", "shared"), [(4, 2), (5, 3), (10, 8), (16, 8)])
def test_a_bad_port_is_blamed_on_its_machine_although_that_holds_half_of_the_lane(size, shared):
    """The other hosts have a machine each, and reach one another."""
    inner = set(all_pairs(shared))
    for generation in range(size):
        pairs = [pair for turn in _turns(size, generation, inner) for pair in turn]
        slow, dead = (
            {(a, b): it if a < shared <= b else FAST for a, b in pairs} for it in (SLOW, 0)
        )
        for blamed in slow_paths(slow, size, AMPLE, inner), dead_paths(dead, size, inner):
            assert blamed and max(blamed) < shared
            assert all(ends == list(range(shared, size)) for ends in blamed.values())


def test_a_network_that_is_slow_for_all_is_not_blamed_on_the_hosts_with_a_machine_of_their_own():
    assert (
        slow_paths(rates(5, lambda a, b: FAST if b < 3 else SLOW), 5, AMPLE, {*all_pairs(3)}) == {}
    )


def test_a_slow_port_is_blamed_among_hosts_that_all_have_one_address():
    measured = rates(4, lambda a, b: SLOW if a == 0 else FAST)
    assert list(slow_paths(measured, 4, AMPLE, inner=set(measured))) == [0]


def test_no_other_host_is_blamed_for_a_shared_port_that_is_only_ten_times_slower():
    inner, found = {(a, b) for a, b in all_pairs(48) if a // 8 == b // 8}, set[int]()
    for generation in range(47):
        pairs = [pair for turn in _turns(48, generation) for pair in turn]
        measured = {(a, b): FAST / 10 if a < 8 <= b else FAST for a, b in pairs}
        found.update(slow_paths(measured, 48, FAST, inner))
    assert found and max(found) < 8


def test_the_ends_of_the_most_dead_paths_are_blamed_unless_all_are_dead():
    assert list(dead_paths(rates(4, lambda a, b: 0 if 2 in (a, b) else SLOW), 4)) == [2]
    assert dead_paths(rates(4, lambda a, b: 0 if (a, b) == (1, 3) else SLOW), 4) == {1: [3], 3: [1]}
    assert dead_paths(rates(4, lambda a, b: 0), 4) == {}
    assert dead_paths({(0, 1): 0, (0, 2): 0, (1, 2): FAST}, 2) == {0: [1, 2]}
    assert dead_paths({(0, 1): FAST, (0, 2): 0, (1, 2): 0}, 2) == {}


def start(cluster: Cluster, groups: int, min_groups: int, *arguments: str) -> None:
    launch(cluster, groups, min_groups, *arguments)
    cluster.train(groups=groups, steps=10)


def launch(cluster: Cluster, groups: int, min_groups: int, *arguments: str) -> None:
    """The run gets a network namespace of its own, and so cannot be asked for its status."""
    namespace = ["unshare", "--net", "--map-root-user", "sh", "-ec"]
    set_up = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up mtu 1500; " + "".join(
        f"ip link add data{it} type veth peer name end{it}; ip link set end{it} up; "
        f"ip addr add 10.9.{it}.1/24 dev data{it}; ip link set data{it} up; "
        for it in range(groups + 1)
    )
    set_up += "tc qdisc add dev lo root handle 1: htb default 0; "
    if subprocess.run([*namespace, set_up], capture_output=True).returncode != 0:
        pytest.skip("this needs a network namespace, ip and tc")
    options = f"--groups {groups} --min-groups {min_groups} --spares 1 --coordinators 1".split()
    # The hosts of a busy machine are uneven, and nobody may be evicted for that.
    options += [f"--set=timeouts.{key}_min_s=3" for key in ("heartbeat", "blocking", "late")]
    script = Path(__file__).with_name("ports_script.py")
    command = [SPARELINE, "run", "--dir", cluster.dir, *options, script, "cpu", "1", *arguments]
    with open(cluster.out / "output", "w") as output:
        cluster.launcher = subprocess.Popen(
            [*namespace, set_up + 'exec "$@"', "sh", *command], stdout=output, stderr=output
        )


def throttle(cluster: Cluster, addresses: str, port: str) -> None:
    """All addresses are local, so their packets pass `lo`."""
    rate, queue = port.split("/")
    lines = [f"class add dev lo parent 1: classid 1:1 htb {rate}"]
    lines += [f"qdisc add dev lo parent 1:1 pfifo {queue}"]
    lines += [
        f"filter add dev lo parent 1: protocol ip u32 match ip {end} {addresses} flowid 1:1"
        for end in ("src", "dst")
    ]
    enter = ["nsenter", "--user", "--net", "--preserve-credentials", f"-t{cluster.launcher.pid}"]
    environment = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    subprocess.run(
        [*enter, "tc", "-batch", "-"],
        input="\n".join(lines),
        text=True,
        check=True,
        env=environment,
    )


@pytest.mark.parametrize(
    ("groups", "min_groups", "port"),
    [
        (3, 2, SLOW_PORT),
        pytest.param(3, 2, DEAD_PORT, marks=in_full),
        pytest.param(4, 2, "rate 10mbit/limit 100", marks=in_full),
        pytest.param(2, 1, DEAD_PORT, marks=in_full),
        pytest.param(2, 1, SLOW_PORT, marks=in_full),
    ],
)
def test_a_bad_port_costs_only_its_own_host(cluster: Cluster, groups, min_groups, port):
    start(cluster, groups, min_groups)
    known = max(cluster.commits())
    # A connection has its listener's address at both ends, and the first rank listens for all.
    throttle(cluster, "10.9.0.1", port)
    cluster.until("a host was evicted", lambda: cluster.events("fenced", "c*"))
    cluster.train(groups=groups)
    assert {it["host"] for it in cluster.events("fenced", "c*")} == {"h0"}
    commits = [it for it in cluster.events("committed", "c*") if it["step"] >= known]
    assert max(b["t"] - a["t"] for a, b in pairwise(commits)) < PROMISED_S


def test_a_port_that_is_only_somewhat_slow_has_its_host_swapped(cluster: Cluster):
    def verdicts() -> list[str]:
        lines = next(cluster.dir.rglob("c0.log")).read_text().splitlines()
        return [line for line in lines if "slow in exchange" in line]

    start(cluster, 3, 2)
    throttle(cluster, "10.9.0.1", "rate 200mbit/limit 1000")
    (verdict,) = cluster.until("a host was swapped", verdicts)
    assert '"h0"' in verdict and "a spare takes over" in verdict
    cluster.train(groups=3)


@in_full
@pytest.mark.parametrize("groups", [2, 3])
def test_a_slowdown_that_all_share_evicts_nobody(cluster: Cluster, groups: int):
    start(cluster, groups, 1)
    throttle(cluster, "10.9.0.0/16", "rate 20mbit/limit 100")
    cluster.train(groups=groups, steps=4)
    assert not cluster.events("fenced", "c*")


@in_full
def test_a_port_that_is_slow_from_the_start_costs_its_host(cluster: Cluster):
    launch(cluster, 3, 2)
    cluster.until("the namespace is set up", lambda: any(cluster.dir.rglob("c0.log")))
    throttle(cluster, "10.9.0.1", "rate 5mbit/limit 100")
    cluster.until("a host was evicted", lambda: cluster.events("fenced", "c*"))
    assert {it["host"] for it in cluster.events("fenced", "c*")} == {"h0"}


@in_full
@pytest.mark.parametrize("groups", [2, 3])
def test_a_host_on_a_machine_of_its_own_is_not_evicted_for_that(cluster: Cluster, groups: int):
    start(cluster, groups, 1, "apart")
    throttle(cluster, "10.9.0.1", "rate 150mbit/limit 1000")
    cluster.train(groups=groups, steps=3)
    assert not cluster.events("fenced", "c*")
