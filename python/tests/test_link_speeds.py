"""Which host the lane names when its exchange has become slower, with modelled links."""

import random
from collections.abc import Callable
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import torch

from spareline._native import Allotment
from spareline.gradients.link_speeds import LinkSpeeds

EXCHANGE_S = 0.4


class ModelledLane:
    """`slowness` gets a rank and a step, and says how many times as long that link takes."""

    def __init__(
        self, size: int, slowness: Callable[[int, int], float], zones=None, floats=1 << 22
    ) -> None:
        settings = SimpleNamespace(
            buffer=SimpleNamespace(scratch_floats=floats),
            bucketing=SimpleNamespace(gradient_floats=floats),
            wire_dtype=torch.float32,
        )
        peers = [SimpleNamespace(ip=f"10.0.0.{rank}") for rank in range(size)]
        self.lanes = [
            SimpleNamespace(name="lane", size=size, rank=rank, peers=peers) for rank in range(size)
        ]
        self.allotment = Allotment(size, range(size), zones, zones)
        self.hosts = [LinkSpeeds(settings) for _ in range(size)]
        for host in self.hosts:
            host._time_path = self._time_path
        self.slowness, self.step, self.rounds_timed = slowness, 0, 0
        self._pairs: set[tuple[int, int]] = set()
        self.distance: Callable[[int, int], float] = lambda *_: 1
        self._dice = random.Random(0)

    def _time_path(self, lane, partner: int, _progress) -> float:
        assert partner in self.allotment.partners(lane.rank), "NCCL would have to connect"
        self._pairs.add((lane.rank, partner))
        slowness = max(self.slowness(end, self.step) for end in (lane.rank, partner))
        slowness *= self.distance(lane.rank, partner)
        return slowness * EXCHANGE_S / 8 * self._dice.uniform(1, 1.1)

    def run(self, steps: int) -> dict[int, float]:
        """The ranks that some host has named in the last of these steps, with their delays."""
        for _ in range(steps):
            self.step += 1
            self._pairs.clear()
            wait_s = EXCHANGE_S * max(self.slowness(it.rank, self.step) for it in self.lanes)
            wait_s *= self._dice.uniform(1, 1.02)
            ends = list(zip(self.hosts, self.lanes, strict=True))
            words = [host.word(lane, self.allotment, self.step) for host, lane in ends]
            named = [host.follow(lane, words, wait_s, Mock()) for host, lane in ends]
            assert self._pairs == {(b, a) for a, b in self._pairs}, "a host would wait for ever"
            self.rounds_timed += bool(self._pairs)
        return dict(filter(None, named))


@pytest.mark.parametrize("since", [0, 30])
@pytest.mark.parametrize(
    ("size", "zones"), [(3, None), (4, None), (8, None), (11, [*"aaaabbbbbcd"])]
)
def test_a_slow_link_is_named_with_its_delay_until_it_recovers(size: int, zones, since: int):
    def slowness(rank: int, step: int) -> float:
        return 2 if rank == 1 and since < step <= since + 40 else 1

    lane = ModelledLane(size, slowness, zones)
    assert lane.run(since + 1) == {}
    assert lane.run(12) == {1: pytest.approx(EXCHANGE_S, rel=0.25)}
    assert lane.run(80).get(1, 0) < EXCHANGE_S / 20


def test_a_slowdown_that_all_share_names_nobody_and_is_not_measured_again():
    lane = ModelledLane(8, lambda _, step: 1 + (step > 30))
    assert all(lane.run(1) == {} for _ in range(300))
    assert lane.rounds_timed <= 15


def test_a_host_that_is_new_to_the_lane_pairs_off_with_the_others():
    lane = ModelledLane(4, lambda rank, _: 1 + (rank == 1))
    lane.run(3)
    lane.hosts[2]._begin_lane("")
    assert lane.run(12).keys() == {1}


@pytest.mark.parametrize("zones", ["aabb", "aabbcc", "aabbccddeeffgghh", "aaaabbcc"])
def test_a_slow_link_is_named_in_a_zone_of_two_groups(zones: str):
    for slow in range(len(zones)):
        for since in (30, 31, 33):
            lane = ModelledLane(
                len(zones),
                lambda rank, step, it=(slow, since): 1 + (rank == it[0] and step > it[1]),
                [*zones],
            )
            lane.distance = lambda a, b: 1 + (zones[a] != zones[b])
            assert lane.run(since) == {}
            assert lane.run(16).keys() == {slow}, (slow, since)


def test_a_distant_zone_makes_none_of_its_links_look_slow():
    zones = "aabbcc"
    lane = ModelledLane(len(zones), lambda *_: 1, [*zones])
    lane.distance = lambda a, b: 5 if (zones[a] == "c") != (zones[b] == "c") else 1
    assert all(lane.run(1) == {} for _ in range(60))


def test_a_slow_link_is_named_however_small_the_gradient():
    lane = ModelledLane(4, lambda rank, step: 2 if rank == 1 and step > 30 else 1, floats=100)
    assert lane.run(31) == {}
    assert lane.run(12).keys() == {1}
