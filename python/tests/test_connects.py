"""A lane's connect is waited for while it is under way, ends if it hangs, and is cancelled."""

import math
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial
from itertools import count, pairwise
from pathlib import Path
from signal import SIGKILL, raise_signal
from unittest.mock import MagicMock, Mock, PropertyMock

import pytest
import torch

import spareline
from cluster import PATIENCE_S, Cluster
from spareline import timeouts
from spareline._native import Peer
from spareline.gradients import ports
from spareline.gradients.lane import Lane, Lanes
from spareline.gradients.rounds import Round, Rounds
from spareline.host.tcp_store import StoreServer
from spareline.parallel.backends import Backends, Gloo

CPU = torch.device("cpu")


def until(condition) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


@pytest.fixture
def server(monkeypatch) -> StoreServer:
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    return StoreServer("127.0.0.1")


def test_an_abort_ends_a_connect_that_waits_for_a_peers_address(server: StoreServer):
    server.store.add("abandoned/arrived", 1)
    peers = [Peer("127.0.0.1", server.port)] * 2
    lane = Lane("abandoned", peers, 0, Backends.named("gloo"), CPU)
    until(lambda: server.store.check(["abandoned/gloo/0/0"]))
    until(lambda: 0.05 < lane.connect_quiet_s < PATIENCE_S)
    assert any("abandoned" in each.name for each in threading.enumerate())
    lane.abort("its generation has ended")
    until(lambda: not any("abandoned" in each.name for each in threading.enumerate()))
    with pytest.raises(RuntimeError, match="its generation has ended"):
        lane.check()


def test_later_lanes_never_find_the_store_clients_of_earlier_ones():
    """Such a client is dead if its store has closed, even if a new one has got the port."""
    assert len({Lanes(Backends({}), CPU)._store_user for _ in range(50)}) == 50


def test_gloos_deadline_for_its_start_is_none_for_its_collectives(server: StoreServer, monkeypatch):
    peers = [Peer("127.0.0.1", server.port)] * 2
    monkeypatch.setattr(timeouts, "GLOO_START", timedelta(seconds=2))
    # On a crowded machine a start may miss so short a deadline.
    for attempt in count():
        lanes = [Lane(f"late/{attempt}", peers, it, Backends.named("gloo"), CPU) for it in (0, 1)]
        until(lambda lanes=lanes: not any(each.is_connecting for each in lanes))
        if all(each.is_connected for each in lanes):
            break
    work = lanes[0].all_reduce(total := torch.ones(1))
    time.sleep(2.5)
    lanes[1].wait(lanes[1].all_reduce(torch.ones(1)))
    lanes[0].wait(work)
    assert total == 2


@pytest.mark.parametrize(("took_s", "limit_s"), [([], 8), ([2], 8), ([12], 18), ([12, 0], 18)])
def test_nccl_gets_longer_to_connect_than_it_has_needed_in_a_transfer(took_s, limit_s, monkeypatch):
    for name in ("in_background", "PortWatch", "OrderedExchange"):
        monkeypatch.setattr(f"spareline.gradients.rounds.{name}", Mock())
    rounds = Rounds(MagicMock(), Mock(), Mock())
    for each in took_s:
        lane = Mock(first_use_s=each, schedule=None)
        round = Round(MagicMock(), lane, MagicMock(), Mock(), Mock())
        round.is_finished = True
        with rounds._changed:
            rounds._announce(round)
            rounds._announce(None)
    assert rounds.connect_limit_s(Mock()) == limit_s


@pytest.mark.parametrize("dead", [(0, 9), (6, 7)])
@pytest.mark.parametrize(("allowed_s", "generations"), [(PATIENCE_S, 1), (0, 5)])
def test_a_connect_that_hangs_has_all_its_paths_tested(
    server: StoreServer, monkeypatch, dead: tuple[int, int], allowed_s: float, generations: int
):
    """If the time runs out first, later generations test those that are left."""
    monkeypatch.setattr(timeouts, "GLOO_CONNECT_S", allowed_s)
    monkeypatch.setattr(ports, "_POLL_S", 0.02)
    monkeypatch.setattr(ports.PortWatch, "_watch", Mock())
    monkeypatch.setattr(ports._Meter, "open", lambda _, name, *__: Mock(label=name))
    monkeypatch.setattr(
        ports._Meter, "rate", lambda _, pair: 0 if pair.label.endswith(str(dead)) else 1e9
    )
    peers = [Peer("127.0.0.1", server.port)] * 16
    state = {"is_connected": False, "is_on_stream": False, "is_untried_nccl": False}
    state |= {"connect_quiet_s": math.inf, "met_at": time.monotonic(), "size": len(peers)}
    settings = Mock(bucketing=Mock(gradient_floats=1))
    watches, blamed, told = [ports.PortWatch(settings, Mock()) for _ in peers], set(), set()

    def test(generation: int, rank: int) -> None:
        lane, roster = Mock(peers=peers, rank=rank, **state), Mock(round=(0, generation, 1))
        lane.name = "lane"
        round = Mock(lane=lane, roster=roster, is_finished=False, called_off_at=None, overlaps=True)
        watches[rank]._test(round)
        if watches[rank].unreachable(round):
            blamed.add(rank)
        if watches[rank].has_found_fault(round):
            told.add(rank)

    with ThreadPoolExecutor(len(peers)) as threads:
        for generation in range(generations):
            list(threads.map(partial(test, generation), range(len(peers))))
    assert blamed == set(dead) and len(told) == len(peers)


def test_a_connect_is_no_progress_once_a_dead_path_has_been_found(monkeypatch):
    """The leader would otherwise put off the eviction for as long as any connect may take."""
    for name in ("in_background", "PortWatch"):
        monkeypatch.setattr(f"spareline.gradients.rounds.{name}", Mock())
    rounds, lane = Rounds(MagicMock(), Mock(), Mock()), Mock(is_aborted=False, met_at=math.inf)
    rounds.host = Mock()
    type(lane).is_connecting = PropertyMock(side_effect=[True] * 5 + [False])
    rounds._ports.has_found_fault.side_effect = [False] * 2 + [True] * 3
    rounds._watch_gloos_connect(Mock(lane=lane, called_off_at=None))
    assert rounds.host.count_collective.call_count == 2


@pytest.mark.parametrize("case", ["silent", "moving", "hung"])
def test_only_a_connect_that_hangs_is_begun_again(cluster: Cluster, case: str):
    """One of four groups dies. The connect of the other three takes much longer than `reduce_s`."""
    options = "--groups 4 --min-groups 2 --spares 0 --coordinators 1 --set timeouts.reduce_s=2"
    options += "".join(f" --set timeouts.{it}_min_s=5" for it in ("heartbeat", "blocking", "late"))
    cluster.launch(options, __file__, cluster.out, case)
    cluster.finish()
    assert len(list(cluster.out.glob("connect-*"))) == (6 if case == "hung" else 3)
    assert len(cluster.events("fenced", "c*")) == 1
    commits = cluster.events("committed", "c*")
    assert max(b["t"] - a["t"] for a, b in pairwise(commits)) < 30


def train(out: Path, case: str) -> None:
    connect, killed, connects = Gloo.__init__, out / "killed", []

    def connect_slowly(self, store, rank, size, backends) -> None:
        if size == 3 and killed.exists():
            connects.append(time.monotonic())
            (out / f"connect-{rank}-{len(connects)}").touch()
            if case == "hung" and len(connects) == 1 and rank == 1:
                store.get("never")
            while case != "hung" and time.monotonic() < connects[-1] + 8:
                time.sleep(0.2)
                if case == "moving":
                    store.check(["a peer's address"])
        connect(self, store, rank, size, backends)

    Gloo.__init__ = connect_slowly
    # As when a bucket is on its way at the kill. Otherwise the three might not connect at all.
    Lane.hand_over = lambda *_: None
    if case == "moving":
        timeouts.GLOO_CONNECT_S = 0
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 4)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))
    for inputs in run.batches(lambda _: torch.ones(4), steps=1000):
        if (out / "whole").exists() and run.group == 3 and not killed.exists():
            killed.touch()
            raise_signal(SIGKILL)
        time.sleep(0.1)
        model(inputs).sum().backward()
        commit = run.step()
        if commit and commit.groups == 4:
            (out / "whole").touch()
        elif commit and killed.exists():
            run.stop()


if __name__ == "__main__":
    train(Path(sys.argv[1]), sys.argv[2])
