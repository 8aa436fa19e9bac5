"""A resize deals a stream's shards out anew, and each goes on from its own place."""

import random
from collections import Counter
from contextlib import closing
from dataclasses import replace
from functools import partial
from itertools import count
from pathlib import Path
from signal import SIGKILL

import pytest
import torch

from cluster import Cluster, lines
from cluster.power import Disk
from spareline import BadInputError, BatchId, Stream
from spareline.data.deals import Deal
from spareline.data.loader import open_source
from spareline.data.resume_points import ResumePoints
from stream_shards_script import LENGTH, NUMBERS, Mixture
from test_stream_phases import MOSTLY_FIRST, MOSTLY_SECOND, has_each_sample_once
from test_stream_shards import assert_read_in_order
from test_streams import FLOATS

SCRIPT = Path(__file__).with_name("stream_resizes_script.py")


class Lane:
    """One rank of all groups. It deals as the log does, and each group has a host of its own."""

    def __init__(self, stream: Stream, groups: int, rank=0, ranks=1, *, is_balanced=False) -> None:
        self.stream, self.points, self.is_balanced = stream, ResumePoints(), is_balanced
        self.own, self.deal = BatchId(0, 0, rank, groups, ranks, 7), Deal(groups, ())
        self.used, self.hosts, self.steps = [0] * groups, {}, count()

    def new_host(self, points: ResumePoints):
        source = open_source(self.stream, points)
        source.probe(replace(self.own, groups=1))
        points.reading = points.reading._replace(is_balanced=self.is_balanced)
        return source

    def resize(self, groups: int) -> None:
        self.deal, self.used = Deal.of(groups, [*self.deal.used, self.used]), [0] * groups

    def step(self, groups) -> list[tuple[BatchId, list[int]]]:
        step, batches, summed = next(self.steps), [], torch.zeros(FLOATS)
        for group in groups:
            batch = self.deal.used_earlier(group) + self.used[group]
            batch_id = replace(self.own, group=group, batch=batch)
            if group not in self.hosts:
                self.hosts[group] = self.new_host(self.points)
                self.hosts[group].prepare(replace(batch_id, batch=0))
            host = self.hosts[group]
            if self.deal.used:
                batch_id = host.after_resizes(self.own, self.deal, group, batch)
            batches.append((batch_id, host(batch_id)))
            assert len(batches[-1][1]) == host.count_microbatches(batch_id)
            if (floats := host.floats_to_send(batch_id, step, FLOATS)) is not None:
                summed += floats
            self.used[group] += 1
        self.points.receive(summed)
        return batches


def wander(lane: Lane, most: int, seed: int) -> list[tuple[BatchId, list[int]]]:
    """Groups sit out, hosts are replaced, and some resizes follow each other at once."""
    chance, batches = random.Random(seed), []
    for _ in range(6):
        for _ in range(chance.choice([0, 1, 7, 45])):
            lane.hosts.pop(chance.randrange(8 * most), None)
            batches += lane.step([it for it in range(lane.deal.groups) if chance.random() < 0.8])
        lane.resize(chance.randint(1, most))
    return batches + [it for _ in range(most) for it in lane.step(range(lane.deal.groups))]


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("shards", "ranks", "is_balanced"), [(None, 1, False), (14, 2, True)])
def test_no_sample_is_lost_or_repeated(shards: int, ranks: int, is_balanced: bool, seed: int):
    stream, samples = Stream(NUMBERS, microbatches=3, shards=shards), []
    for rank in range(ranks):
        lane = Lane(stream, 4, rank, ranks, is_balanced=is_balanced)
        batches = wander(lane, (shards or 4) // ranks, seed)
        samples += [sample for _, batch in batches for sample in batch]
        # The resume points are only a cache, and a replay goes back to before a resize.
        with closing(lane.new_host(ResumePoints())) as host:
            assert all(host(batch_id) == batch for batch_id, batch in batches[::-37])
    assert_read_in_order(samples, shards or 4)


@pytest.mark.parametrize("change", [5, 8, 9])
def test_each_source_keeps_its_place_if_a_phase_begins_near_a_resize(change: int):
    lane = Lane(Stream({0: MOSTLY_FIRST, change: MOSTLY_SECOND}, microbatches=2), 3)
    batches = [it for step in range(8) for it in lane.step([0, 1, 2][: 2 + step % 2])]
    lane.resize(2)
    batches += [it for _ in range(30) for it in lane.step([0, 1])]
    for shard in range(3):
        own = [it for _, batch in batches for it in batch if it % 10_000 % 3 == shard]
        assert has_each_sample_once([[it // 10_000 * 10_000 + it % 10_000 // 3 for it in own]])
        assert sum(it >= 10_000 for it in own[-9:]) == 6


def test_a_balanced_run_keeps_its_global_batch_and_whole_pipeline_runs():
    lane = Lane(Stream(NUMBERS, microbatches={0: 4, 2: 8}, together=2), 4, is_balanced=True)
    lane.resize(3)
    sizes = [[len(batch) for _, batch in lane.step(range(3))] for _ in range(3)]
    assert sizes == [[4, 6, 6], [4, 6, 6], [10, 10, 12]]


def test_a_seek_after_a_resize_does_not_grow_with_the_run():
    reads = Counter()

    class Counted(Mixture):
        def __iter__(self):
            for sample in super().__iter__():
                reads["all"] += 1
                yield sample

    lane = Lane(Stream(partial(Counted, [0]), microbatches=1), 3)
    for groups in 2, 3, 1, 3:
        for _ in range(400):
            lane.step(range(lane.deal.groups))
        lane.resize(groups)
        lane.hosts.clear()
        reads.clear()
        lane.step([0])
        assert reads["all"] < 200
    assert sum(".complete." in it for it in lane.points.saved()) == 1, "older points are dropped"


def test_a_loader_whose_state_turns_out_to_be_incomplete_loses_no_sample():
    class Forgetful(Mixture):
        def load_state_dict(self, state: dict) -> None:
            self.taken = [min(state["taken"][0], 5), 0]

    lane = Lane(Stream(partial(Forgetful, [0], length=LENGTH), microbatches=1), 2)
    batches = [it for _ in range(7) for it in lane.step([0, 1])]
    lane.resize(1)
    batches += [it for _ in range(9) for it in lane.step([0])]
    assert_read_in_order([sample for _, batch in batches for sample in batch], 2)


def test_a_resized_stream_cannot_get_an_end():
    lane = Lane(Stream(NUMBERS, microbatches=1, epochs=3), 2)
    lane.resize(1)
    with pytest.raises(BadInputError, match="a stream without end"):
        lane.step([0])


@pytest.mark.parametrize(
    ("mode", "groups", "shards", "ranks", "sizes"),
    [("elastic", 3, 0, 1, [2, 3]), ("balanced", 2, 6, 2, [1, 3])],
)
def test_resizes_lose_no_sample_through_a_kill_a_power_cut_a_rewind_and_a_new_run(
    cluster: Cluster, mode: str, groups: int, shards: int, ranks: int, sizes: list[int]
):
    disk, record = Disk(cluster.out), cluster.out / "first.jsonl"
    cluster.prefix, cluster.dir = disk.prefix, disk.path / "run"
    cluster.access = {"SPARELINE_CONFIG": str(cluster.dir / "run.toml")}
    shape = f"--groups {groups} --hosts-per-group {ranks} --spares 0 --min-groups 1"
    flags = f"{shape} --checkpoint-every 1000 --set global_batch={mode}"
    script = "2", str(shards), str(ranks)
    launch = partial(cluster.launch, flags, SCRIPT, record, *script)

    def train_with(count: int, steps: int = 4) -> None:
        # A balanced step lists all groups, whichever take part.
        cluster.until(
            "all took part", lambda: len(cluster.status().get("participants", ())) == count
        )
        cluster.train(groups=count, steps=steps)

    launch()
    train_with(groups)
    target = cluster.command("checkpoint", "save").split()[-1]
    cluster.command("checkpoint", "pin", target)
    cluster.send(SIGKILL, cluster.holder(groups - 1))
    cluster.until("the group was out", lambda: cluster.events("fenced"))
    cluster.command("resize", "--groups", str(sizes[0]), "--wait")
    train_with(sizes[0], steps=25)
    cluster.black_out()
    disk.cut_power()
    launch()  # The replay crosses the resize.
    train_with(sizes[0])
    with pytest.raises(AssertionError, match="has shards for 3 groups, and not for 4"):
        cluster.command("resize", "--groups", "4")
    cluster.command("resize", "--groups", str(sizes[1]), "--wait")
    train_with(sizes[1])
    # A step that is abandoned before it is applied would be missing from the record.
    cluster.command("hold", "--wait")
    held = cluster.status()["step"]
    cluster.until("it was applied", lambda: any(it["step"] == held for it in lines(record)))
    cluster.send(SIGKILL, cluster.holder(0))
    cluster.command("rewind", "--to", target)  # Its resume points know of no resize.
    cluster.command("resume")
    train_with(sizes[1])
    cluster.command("hold", "--wait")
    tokens = cluster.status()["tokens"]
    cluster.stop()
    first = samples_by_step(record, max(cluster.commits()))
    assert tokens == 7 * sum(map(len, first.values()))
    assert mode != "balanced" or set(map(len, first.values())) == {2 * groups * ranks}

    store, cluster.dir = cluster.dir / "store", cluster.out / "second"
    cluster.launch(f"{flags} --from-store {store}", SCRIPT, cluster.out / "second.jsonl", *script)
    cluster.train(groups=groups, steps=4)
    cluster.stop()
    second = samples_by_step(cluster.out / "second.jsonl", max(cluster.commits()))
    steps = [*first.values(), *second.values()]
    assert_read_in_order([sample for it in steps for sample in it], shards or groups)


def samples_by_step(record: Path, last: int) -> dict[int, list[int]]:
    """A step that was replayed must have had the same samples."""
    steps = sorted({(it["step"], tuple(it["samples"])) for it in lines(record)})
    assert len(steps) == len(dict(steps)) and steps[-1][0] == last
    return {step: list(samples) for step, samples in steps}
