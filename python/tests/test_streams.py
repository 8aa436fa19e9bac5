"""Streams lose and repeat no sample, whichever host reads them and wherever it must begin."""

import json
import os
import random
import re
import signal
from collections import OrderedDict, UserDict, defaultdict
from contextlib import closing
from dataclasses import dataclass, replace
from functools import cache, reduce
from http import HTTPStatus
from itertools import count, islice
from pathlib import Path

import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset
from torchdata import nodes
from torchdata.stateful_dataloader import StatefulDataLoader
from torchdata.stateful_dataloader.sampler import StatefulDistributedSampler

import streams
from cluster import Cluster, lines
from reference import parts_of
from spareline import BadInputError, BatchId, Stream, StreamShard
from spareline.data.loader import open_source
from spareline.data.packing import pack, unpack
from spareline.data.resume_points import ResumePoints, floats_for
from spareline.data.source import EndOfStream
from streams import BATCH_SIZE, SAMPLES, Numbers

pytestmark = pytest.mark.filterwarnings("ignore:'set_vital' is deprecated")

FLOATS = floats_for(0)


class Host:
    """The data side of a host. It starts with a copy of another's resume points, as by a resync."""

    def __init__(self, data: object, groups: int, earlier: "Host | None" = None) -> None:
        self.points, self.groups = ResumePoints(), groups
        self.points.install({} if earlier is None else earlier.points.saved())
        self.source = open_source(data, self.points)
        _, self.facts = self.source.probe(BatchId(0, 0, 0, 1, 1, 0))

    def load(self, group: int, batch: int):
        return self.source(BatchId(group, batch, 0, self.groups, 1, 7))

    def train(self, steps: int) -> list[list]:
        """Computes all groups' batches, and returns them by step."""
        batches = []
        for step in range(steps):
            batches.append([self.load(group, step) for group in range(self.groups)])
            batch_ids = [BatchId(group, step, 0, self.groups, 1, 7) for group in range(self.groups)]
            sent = [self.source.floats_to_send(each, step, FLOATS) for each in batch_ids]
            self.points.receive(sum((it for it in sent if it is not None), torch.zeros(FLOATS)))
        return batches

    def close(self) -> None:
        self.source.close()


class RandomOrder(IterableDataset):
    def __iter__(self):
        return iter(random.sample(range(SAMPLES), SAMPLES))


def hugging_face(kind: type, *, shuffle: bool = False, workers: int = 0):
    def build(folder: Path) -> DataLoader:
        dataset = streams.hugging_face(folder)
        dataset = dataset.shuffle(seed=1, buffer_size=40) if shuffle else dataset
        return kind(dataset, BATCH_SIZE, collate_fn=streams.ids, num_workers=workers)

    return build


#: Each kind of data, and whether a host can seek in it by a loader's state.
KINDS = {
    "iterable": (lambda _: DataLoader(Numbers(), BATCH_SIZE), False),
    "iterable with workers": (lambda _: DataLoader(Numbers(), BATCH_SIZE, num_workers=2), False),
    "global generator": (lambda _: DataLoader(RandomOrder(), BATCH_SIZE), False),
    "datasets": (hugging_face(DataLoader), True),
    "datasets with workers": (hugging_face(StatefulDataLoader, workers=2), True),
    "shuffle buffer": (hugging_face(StatefulDataLoader, shuffle=True), False),
    "block shuffle": (lambda folder: Stream(streams.shuffled_in_blocks(folder, 2)), True),
}


@pytest.mark.parametrize(("kind", "groups"), [*((kind, 3) for kind in KINDS), ("datasets", 5)])
def test_a_new_host_goes_on_with_the_same_batches(kind: str, groups: int, tmp_path: Path):
    streams.write_files(tmp_path)
    build, has_state = KINDS[kind]
    per_epoch = SAMPLES // BATCH_SIZE // groups
    with closing(Host(build(tmp_path), groups)) as steady:
        expected = steady.train(2 * per_epoch + 8)
    samples = torch.cat([batch for step in expected[:per_epoch] for batch in step])
    # Five groups do not divide the files, so their shards' epochs end at slightly different steps.
    assert len(samples.unique()) == len(samples) > (SAMPLES - 1 if groups == 3 else 0.9 * SAMPLES)

    for steps in (27, per_epoch + 29):
        with closing(Host(build(tmp_path), groups)) as earlier:
            earlier.train(steps)
        assert bool(earlier.points.of(1).state) == has_state
        with closing(Host(build(tmp_path), groups, earlier)) as new:
            # A step is redone, some are skipped, and then a restore goes back to the beginning.
            for batch in [steps, steps, *range(steps + 3, steps + 20), 2]:
                assert new.load(1, batch).tolist() == expected[batch][1].tolist()


@pytest.mark.parametrize(("microbatches", "samples"), [(None, 256), (2, 512), (3, 776)])
def test_a_seek_from_the_end_of_an_epoch_repeats_no_epoch(microbatches: int | None, samples: int):
    """This loader resumes such a state with its next epoch. With 776, one ends within a batch."""

    def build(shard: StreamShard) -> nodes.Loader:
        sampler = DistributedSampler(range(samples), shard.count, shard.index)
        indices = nodes.SamplerWrapper(sampler, initial_epoch=shard.epoch)
        return nodes.Loader(nodes.Batcher(indices, 4))

    stream = Stream(build, epochs=3, microbatches=microbatches)
    steps = 3 * samples // 8 // (microbatches or 1)
    with closing(Host(stream, 2)) as steady, closing(Host(stream, 2)) as earlier:
        expected = [batches[1] for batches in steady.train(steps)]
        earlier.train(41)
    assert earlier.points.of(1).batch == 32 and earlier.points.of(1).is_direct
    with closing(Host(stream, 2, earlier)) as new:
        assert [new.load(1, batch) for batch in range(41, steps)] == expected[41:]
        with pytest.raises(EndOfStream):
            new.load(1, steps)


@pytest.mark.parametrize("split_by", ["spareline", "a loader", "a generator"])
@pytest.mark.parametrize("kind", ["concatenate", "interleave", "map"])
def test_a_check_leaves_a_hosts_own_hugging_face_stream_alone(kind: str, split_by: str):
    import datasets
    from datasets.distributed import split_dataset_by_node

    def part(start: int, stop: int, files: int):
        return datasets.Dataset.from_dict({"id": range(start, stop)}).to_iterable_dataset(files)

    def source():
        parts = [part(0, 80, 3), part(80, 900, 3)]
        dataset = {
            "concatenate": lambda: datasets.concatenate_datasets([part(0, 80, 2), parts[1]]),
            "interleave": lambda: datasets.interleave_datasets(
                parts, stopping_strategy="all_exhausted"
            ),
            "map": lambda: parts[1].map(lambda row: row),
        }[kind]()

        def loader(shard: StreamShard) -> DataLoader:
            own = split_dataset_by_node(dataset, shard.index, shard.count)
            return DataLoader(own, 2, collate_fn=streams.ids)

        def generator(shard: StreamShard):
            yield from loader(shard)

        if split_by == "spareline":
            return DataLoader(dataset, 2, collate_fn=streams.ids)
        return Stream(loader if split_by == "a loader" else generator)

    def own_batches(*, is_checking: bool) -> tuple[list, bytes | None]:
        with closing(Host(source(), groups=2)) as host:
            batches = []
            for batch in range(70):
                if is_checking and batch == 5:
                    host.load(1, 50)
                batches.append(host.load(0, batch).tolist())
            return batches, host.source._shards[0].outgoing

    assert own_batches(is_checking=True) == own_batches(is_checking=False)


def test_shards_that_share_a_position_are_refused():
    position = [0]

    def build(shard: StreamShard):
        position[0] = shard.index
        while True:
            position[0] += shard.count
            yield torch.tensor(position)

    with pytest.raises(BadInputError, match="changed the batches of another"):
        Host(Stream(build), groups=2)


def test_microbatches_outlast_a_buffer_that_the_loader_refills():
    def build(shard: StreamShard):
        buffer = torch.empty(2)
        return ({"inputs": buffer.fill_(n)} for n in count(shard.index, shard.count))

    with closing(Host(Stream(build, microbatches=4), groups=2)) as host:
        assert [int(each["inputs"][0]) for each in host.load(1, 1)] == [9, 11, 13, 15]


def test_a_shuffle_buffer_inside_a_mixture_is_not_resumed_from_its_state(tmp_path: Path):
    from datasets import interleave_datasets

    streams.write_files(tmp_path)
    plain = streams.hugging_face(tmp_path)
    mixture = interleave_datasets([plain, plain.shuffle(0, buffer_size=40)], [0.98, 0.02], seed=0)
    host = Host(DataLoader(mixture, BATCH_SIZE, collate_fn=streams.ids), 1)
    host.train(30)
    assert not host.points.of(0).state


def test_a_stateful_loader_over_a_map_style_dataset_needs_no_state():
    dataset, batch_id = range(SAMPLES), BatchId(1, 5, 0, 2, 1, 0)
    for options in ({"shuffle": True}, {"sampler": StatefulDistributedSampler(dataset, 1, 0)}):
        source = open_source(StatefulDataLoader(dataset, BATCH_SIZE, **options), ResumePoints())
        assert source(batch_id).tolist() == batch_id.indices(BATCH_SIZE, SAMPLES)


class Counter:
    """An endless loader with a state of any size, which counts what all of its kind have read."""

    reads = 0

    def __init__(self, shard: StreamShard, padding: bytes = b"", first: int = 0) -> None:
        self.next, self.step, self.padding = shard.index + first, shard.count, padding

    def __iter__(self):
        while True:
            Counter.reads += 1
            self.next += self.step
            yield self.next - self.step

    def state_dict(self) -> dict:
        return {"next": self.next, "padding": self.padding}

    def load_state_dict(self, state: dict) -> None:
        self.next = state["next"]


@pytest.mark.parametrize(("state_bytes", "reads_max"), [(0, 25), (100_000, 120)])
def test_a_seek_reads_no_more_in_a_longer_run(state_bytes: int, reads_max: int):
    padding = os.urandom(state_bytes)
    stream = Stream(lambda shard: Counter(shard, padding))
    for steps in (200, 2000):
        earlier = Host(stream, 3)
        earlier.train(steps)
        new, Counter.reads = Host(stream, 3, earlier), 0
        assert new.load(2, steps) == 3 * steps + 2
        assert Counter.reads <= reads_max


def test_a_state_that_turns_out_wrong_or_damaged_is_not_relied_on():
    class Forgetful(Counter):
        def load_state_dict(self, state: dict) -> None:
            self.next = min(state["next"], 30)

    earlier = Host(Stream(Forgetful), 3)
    earlier.train(60)
    assert Host(Stream(Forgetful), 3, earlier).load(0, 60) == 180
    new = Host(Stream(Counter), 3)
    new.points.install({name: data ^ 1 for name, data in earlier.points.saved().items()})
    assert new.load(0, 60) == 180


def test_the_launcher_hears_that_a_stream_will_seek_slowly(monkeypatch):
    monkeypatch.setattr("spareline.process.launcher.report", (reports := []).append)
    Host(Stream(Counter), 3).train(3)
    assert not reports
    Host(Stream(lambda shard: count(shard.index, shard.count)), 3).train(3)
    assert "reads the epoch from its beginning" in reports[0]["warning"]


def test_data_that_has_changed_or_is_split_anew_is_refused():
    earlier = Host(Stream(Counter), 3)
    earlier.train(30)
    changed = Host(
        Stream(lambda shard: (n * 2 for n in count(shard.index, shard.count))), 3, earlier
    )
    with pytest.raises(BadInputError, match="other batches than the run trained on"):
        changed.load(0, 30)
    assert changed.facts != earlier.facts
    resized = Host(Stream(Counter), 4, earlier)
    with pytest.raises(BadInputError, match="split into 3 shards"):
        resized.load(0, 30)


def test_streams_that_cannot_be_split_or_repeated_are_refused(tmp_path: Path):
    from datasets.distributed import split_dataset_by_node

    streams.write_files(tmp_path)
    queue = count()
    for data, cause in [
        (Stream(lambda _: queue), "a second time"),
        (Stream(lambda _: iter(lambda: os.urandom(8), None)), "a second time"),
        (Stream(lambda _: range(100)), "begin with the same batch"),
        (Stream(lambda _: []), "no batch in epoch 0"),
        (DataLoader(Numbers(), num_workers=1, in_order=False), "in_order"),
        (split_dataset_by_node(streams.hugging_face(tmp_path), 0, 2), "already split"),
        (Counter(StreamShard(0, 1, 0, 0)), r"spareline\.Stream\(build\)"),
    ]:
        with pytest.raises(BadInputError, match=cause):
            Host(data, 2)


def test_a_dataset_that_splits_itself_by_rank_is_refused():
    class OwnPart(IterableDataset):
        def __init__(self, rank: int) -> None:
            self.rank = rank

        def __iter__(self):
            return iter(range(self.rank, SAMPLES, 2))

    ranks = [Host(OwnPart(rank), 2) for rank in range(2)]
    with pytest.raises(BadInputError, match="own split by rank"):
        ranks[0].source.check_ranks(lambda _: [rank.facts[0][1] for rank in ranks])


@pytest.mark.parametrize(("batches", "words"), [(0, "has no batch"), (1, "has only 2")])
def test_a_shard_without_data_for_a_step_does_not_finish_the_run(batches: int, words: str):
    def build(shard: StreamShard):
        return (torch.tensor([shard.index, n]) for n in range(batches if shard.index == 2 else 99))

    host = Host(Stream(build, epochs=2, microbatches=3), groups=3)
    with closing(host), pytest.raises(BadInputError, match=words):
        host.load(2, 0)


def test_microbatches_cross_epochs_until_the_stream_ends():
    stream = Stream(lambda shard: range(shard.index, 8, shard.count), epochs=2, microbatches=3)
    host = Host(stream, 2)
    assert [host.load(1, batch) for batch in range(2)] == [[1, 3, 5], [7, 1, 3]]
    with pytest.raises(EndOfStream):
        host.load(1, 2)


def test_kills_a_long_absence_and_a_blackout(cluster: Cluster):
    streams.write_files(cluster.out)
    script = streams.__file__, cluster.out
    # Without stored sums the replay must read the stream again, which is what this test is about.
    options = "--groups 3 --spares 1 --min-groups 2 --checkpoint-every 50 --stored-sums off"
    cluster.launch(options, *script)
    cluster.train(groups=3, steps=30)
    # The spare takes over group 1. The host that it replaced comes back, and takes over group 0.
    for group in (1, 0):
        cluster.until("there was a spare", lambda: spares(cluster))
        cluster.send(signal.SIGKILL, cluster.holder(group))
        cluster.train(groups=3, steps=25)
    assert any(event["is_transfer"] for event in cluster.events("resynced"))
    paused = [cluster.holder(2), *cluster.until("there was a spare", lambda: spares(cluster))]
    cluster.send(signal.SIGSTOP, *paused)
    cluster.train(groups=2, steps=40)
    cluster.send(signal.SIGCONT, *paused)
    cluster.train(groups=3, steps=20)
    # Steps of all three groups must be left to replay.
    cluster.until("a checkpoint was behind", lambda: 10 < max(cluster.commits()) % 50 < 30)
    cluster.black_out()

    # Two hosts are late, so two groups replay the batches of three.
    hung = [cluster.out / f"h{index}.late" for index in (2, 3)]
    [each.touch() for each in hung]
    cluster.launch("", *script)
    cluster.train(groups=2)
    [each.unlink() for each in hung]
    cluster.train(groups=3)
    cluster.stop()

    build = streams.shuffled_in_blocks(cluster.out, workers=2)
    seen = check(cluster, 3, 1, lambda index, epoch: build(StreamShard(index, 3, epoch, 0)))
    assert any(group != computed_by for group, *_, computed_by in seen)
    assert not re.search("did not resume|has no state", logs(cluster))


def test_a_check_of_a_stream_without_a_state_does_not_read_the_epoch(cluster: Cluster):
    options = "--groups 2 --min-groups 2 --spares 0 --set checks.sample_share=0.1"
    cluster.launch(options, streams.__file__, cluster.out, "--stateless", "--nan-at=60")
    cluster.until("the batch was skipped", cluster.skipped)
    cluster.train(groups=2)
    checks = cluster.status()["checks"]
    cluster.stop()
    assert list(cluster.skipped()) == [(1, 60)] and checks["inconclusive"] == checks["caught"] == 0
    read = [tuple(line) for path in cluster.out.glob("*.read") for line in lines(path)]
    assert read.count((1, 50)) == read.count((0, 50)) == 1
    seen = [line for path in cluster.out.glob("*.seen.jsonl") for line in lines(path)]
    assert [1, 60, 0, [484, 485, 486, 487], 0] in seen


def test_a_group_on_trial_borrows_a_batch_that_its_owner_has_yet_to_load(cluster: Cluster):
    """Steps of 2.5 s are long beside `late_max_s`, and spent in loading."""
    options = "--groups 2 --min-groups 1 --spares 0 --set timeouts.late_max_s=4"
    cluster.launch(options, streams.__file__, cluster.out, "--stateless")
    cluster.train(groups=2, steps=20)
    (late := cluster.out / f"{(name := cluster.holder(1))}.late").touch()
    cluster.send(signal.SIGKILL, name)
    (cluster.out / "slow").touch()
    cluster.train(groups=1, steps=4)
    late.unlink()
    is_back = lambda: len(max(cluster.commits().items())[1]) == 2  # noqa: E731
    read = cluster.out / f"{name}.read"
    cluster.until("it returned", lambda: [0, 10] in lines(read) or is_back())
    assert [0, 10] not in lines(read)
    cluster.stop()
    own = {(it[0], it[1]) for it in lines(cluster.out / f"{name}.seen.jsonl")}
    trial = max(batch for group, batch in own if group == 0)
    assert cluster.commits()[trial + 1] == [0]
    cluster.command("audit", cluster.dir)


class Tokens(UserDict):
    pass


@dataclass(frozen=True, slots=True)
class Pair:
    first: object
    second: object


def test_a_borrowed_batch_keeps_its_types_and_strides():
    image = torch.rand(2, 3, 4, 5).to(memory_format=torch.channels_last)
    batch = Tokens(image=image, more=(np.arange(3, dtype=np.uint16), np.float32(2), "text", None))
    batch["odd"] = torch.tensor(True), torch.empty(0, 3), torch.ones(2, 1).bfloat16().expand(2, 2)
    batch["objects"] = [Pair(image.shape, b"\0"), OrderedDict({1: float("nan")}), HTTPStatus.OK]
    copy = unpack(pack(batch), like=batch)
    assert type(copy) is Tokens and repr(copy) == repr(batch)
    assert copy["image"].stride() == image.stride()


def test_an_edit_of_a_borrowed_batch_shows_wherever_it_would_in_the_owners():
    tokens, array = torch.arange(10).view(2, 5), np.zeros(3)
    batch = {"inputs": tokens[:, :-1], "labels": tokens[:, 1:], "arrays": [array, array]}
    copy = unpack(pack(batch), like=batch)
    for each in batch, copy:
        each["labels"][:, 1] = each["arrays"][0][0] = -100
    assert repr(copy) == repr(batch)


def test_a_borrowed_batch_of_a_fast_tokenizer_still_knows_its_words():
    from tokenizers import Tokenizer, models, pre_tokenizers
    from transformers import PreTrainedTokenizerFast

    words = Tokenizer(models.WordLevel({"a": 0, "b": 1}, "a"))
    words.pre_tokenizer = pre_tokenizers.Whitespace()
    batch = PreTrainedTokenizerFast(tokenizer_object=words)(["a b b"], return_tensors="pt")
    copy = unpack(pack(batch), like=batch)
    assert copy.word_ids(0) == [0, 1, 2] and copy["input_ids"].equal(batch["input_ids"])


def test_a_borrowed_batch_brings_no_other_class_and_loses_no_state():
    with pytest.raises(KeyError):
        unpack(pack(Tokens()), like={"image": torch.ones(1)})
    (tagged := torch.ones(1)).weight = 2
    for opaque in os.system, lambda: 0, defaultdict(list), {1}, Path(), torch.Generator(), tagged:
        with pytest.raises(TypeError):
            pack([opaque])


class Halved:
    def __init__(self, value: float) -> None:
        self.value = value

    value = property(lambda it: vars(it)["value"], lambda it, x: vars(it).update(value=x / 2))


def test_a_borrowed_batch_goes_through_no_setter_again():
    assert unpack(pack(Halved(8)), like=Halved(0)).value == 4


@pytest.mark.parametrize(
    "node", [["enum", f"{__name__}.Halved", 8], ["tensor", 0, "uint8", 0, [1000], [1]]]
)
def test_a_forged_batch_calls_no_constructor_and_shows_no_other_memory(node: list):
    header = json.dumps([[1], [["storage", 0, "cpu"], node], [4]]).encode()
    with pytest.raises(ValueError, match="not a packed batch"):
        unpack(len(header).to_bytes(8) + header + bytes(4), like=Halved(0))


def test_a_checker_that_cannot_find_a_batch_in_time_keeps_its_slot(cluster: Cluster):
    options = "--groups 2 --min-groups 2 --spares 0 --set timeouts.load_batch_s=1"
    arguments = streams.__file__, cluster.out, "--unlendable"
    cluster.launch(f"{options} --set checks.sample_share=0.1", *arguments)
    cluster.until("a check had failed", lambda: "did not load within" in logs(cluster))
    cluster.train(groups=2)
    cluster.stop()
    assert "is out" not in cluster.output() and not cluster.skipped()


def test_a_skipped_batch_moves_the_position_and_a_check_does_not(cluster: Cluster):
    streams.write_files(cluster.out)
    options = "--groups 2 --spares 1 --set checks.sample_share=0.3"
    cluster.launch(options, streams.__file__, cluster.out, "--nan-at=20")
    cluster.until("the batch was skipped", cluster.skipped)
    cluster.train(groups=2)
    cluster.send(signal.SIGKILL, cluster.holder(1))
    cluster.train(groups=1, steps=1)
    cluster.train(groups=2, steps=25)
    checks = cluster.status()["checks"]
    cluster.stop()
    assert list(cluster.skipped()) == [(1, 20)]
    assert checks["recomputed"] > 2 and checks["inconclusive"] == checks["caught"] == 0
    build = streams.shuffled_in_blocks(cluster.out, workers=2)
    check(cluster, 2, 1, lambda index, epoch: build(StreamShard(index, 2, epoch, 0)))


def test_a_referee_loses_no_batch_while_it_computes_that_of_a_group_on_probation(cluster: Cluster):
    streams.write_files(cluster.out)
    options = "--groups 4 --min-groups 2 --spares 0 --set checks.sample_share=0"
    cluster.launch(options, streams.__file__, cluster.out)
    cluster.train(groups=4)
    (order := cluster.out / f"{cluster.holder(1)}.nan").touch()
    cluster.until("the host was caught", lambda: cluster.status()["checks"]["caught"])
    order.unlink()
    cluster.train(groups=4, steps=25)
    cluster.stop()
    assert any(1 in it and len(it) < 4 for it in cluster.commits().values())
    assert not cluster.skipped()
    build = streams.shuffled_in_blocks(cluster.out, workers=2)
    check(cluster, 4, 1, lambda index, epoch: build(StreamShard(index, 4, epoch, 0)))


def test_a_sharded_run_ends_with_its_stream_and_says_what_is_left(cluster: Cluster):
    options = "--groups 2 --hosts-per-group 2 --min-groups 1"
    cluster.launch(options, streams.__file__, cluster.out, "--fsdp", "--epochs=3")
    cluster.train(groups=2, steps=20)
    hang = cluster.out / f"{cluster.holder(1, 1)}.hang"
    hang.touch()
    cluster.train(groups=1)
    hang.unlink()
    cluster.finish()

    batches = list(DataLoader(Numbers(), BATCH_SIZE))
    check(cluster, 2, 2, lambda index, _: batches[index::4])
    steps = lines(cluster.dir / "steps.jsonl")
    used = [g for it in steps for g in it["groups"] + [of for of, _ in it.get("made_up", [])]]
    assert used.count(0) == used.count(1) == 3 * len(batches) // 4
    assert len(list(cluster.out.glob("*.finished"))) == 4
    for index in range(4):
        assert f"shard {index} of 4 of the stream has 0 batches left unread" in logs(cluster)


def test_the_example_runs_until_its_stream_ends(cluster: Cluster):
    cluster.launch("--groups 2", Path(__file__).parents[2] / "examples/stream.py", "--epochs=1")
    cluster.finish()
    assert "of the stream has 0 batches left unread" in logs(cluster)


def spares(cluster: Cluster) -> list[str]:
    return [h["name"] for h in cluster.status().get("hosts", []) if h["condition"] == "spare"]


def logs(cluster: Cluster) -> str:
    return "".join(file.read_text() for file in cluster.dir.glob("logs/h*"))


def check(cluster: Cluster, groups: int, ranks: int, open_epoch) -> list:
    """Compares with one process that reads each shard once, from its beginning, without faults."""
    log, skipped = cluster.log(), cluster.skipped()
    parts = parts_of(log, groups, ranks, skipped)
    for step, line in zip(parts, lines(cluster.dir / "steps.jsonl"), strict=True):
        if "batches" in line and not skipped:  # Some have been made up.
            named = [*zip(line["groups"], line["batches"], strict=True), *line.get("made_up", [])]
            step[:] = [[replace(it, group=g, batch=b) for it in step[0]] for g, b in named]

    @cache
    def shard(index: int) -> list[torch.Tensor]:
        return list(
            islice((b for e in count() for b in open_epoch(index, e)), len(log) + len(skipped))
        )

    seen = [line for file in cluster.out.glob("*.seen.jsonl") for line in lines(file)]
    trained = {(b.group, b.batch) for s in parts for g in s for b in g}
    for group, batch, rank, numbers, _ in seen:
        if (group, batch) in trained:
            assert numbers == shard(group * ranks + rank)[batch].tolist()

    model = streams.build_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)

    def gradient(batch_id: BatchId) -> torch.Tensor:
        numbers = shard(batch_id.group * ranks + batch_id.rank)[batch_id.batch]
        pieces = torch.autograd.grad(streams.loss_of(model, numbers), [model.weight, model.bias])
        return torch.cat([piece.flatten() for piece in pieces])

    def mean(values: list[torch.Tensor]) -> torch.Tensor:
        return reduce(torch.add, values) / len(values)

    for step in parts:
        total = mean([mean([gradient(batch_id) for batch_id in group]) for group in step])
        model.weight.grad, model.bias.grad = total[:8].view(2, 4), total[8:]
        optimizer.step()
    torch.testing.assert_close(cluster.export(), dict(model.state_dict()), rtol=0, atol=0)
    return seen


class Drawn(IterableDataset):
    """It counts its own epochs."""

    epoch = 0

    def __iter__(self):
        self.epoch += 1
        return iter(random.Random(self.epoch).sample(range(9999), 12))


class DrawnWithState(IterableDataset):
    epoch = place = 0

    def __iter__(self):
        for sample in random.Random(self.epoch).sample(range(9999), 12)[self.place :]:
            self.place += 1
            yield sample
        self.epoch, self.place = self.epoch + 1, 0

    def state_dict(self):
        return {"epoch": self.epoch, "place": self.place}

    def load_state_dict(self, state):
        vars(self).update(state)


@pytest.mark.parametrize("kind", [Drawn, DrawnWithState])
def test_a_dataset_keeps_its_own_count_of_epochs_also_after_a_seek(kind: type):
    dataset = kind()
    plain = [sample for _ in range(10) for sample in dataset]
    first = Host(kind(), groups=2)
    assert [it for step in first.train(40) for it in step] == plain[:80]
    second = Host(kind(), 2, first)
    assert [second.load(1, batch) for batch in range(40, 60)] == plain[81::2]


class KeepsItsSeek(DrawnWithState):
    start = 0

    def __iter__(self):
        for place in range(self.start + 1, 13):
            self.place = place
            yield place

    def load_state_dict(self, state):
        self.start = state["place"]


def test_a_seek_does_not_shorten_later_epochs():
    (first := Host(KeepsItsSeek(), groups=1)).train(22)
    second = Host(KeepsItsSeek(), 1, first)
    assert [second.load(0, batch) for batch in range(22, 26)] == [11, 12, 1, 2]


def test_a_count_of_epochs_in_persistent_workers_is_refused():
    loader = DataLoader(Drawn(), num_workers=1, persistent_workers=True)
    with pytest.raises(BadInputError, match=r"(?s)would repeat the first.*set_epoch"):
        Host(Stream(loader, epochs=2), groups=1)
    with closing(Host(loader, groups=1)) as host:  # Its first epoch might never end.
        host.train(12)
        with pytest.raises(BadInputError, match="would repeat the first"):
            host.load(0, 12)


def test_persistent_workers_may_seed_a_dataset_for_each_epoch():
    def seed(_: int) -> None:
        worker = torch.utils.data.get_worker_info()
        worker.dataset.epoch = worker.seed

    loader = DataLoader(Drawn(), None, num_workers=1, persistent_workers=True, worker_init_fn=seed)
    with closing(Host(Stream(loader, epochs=2), groups=1)) as host:
        batches = host.train(24)
    assert batches[:12] != batches[12:]


def test_shards_agree_on_a_shuffle_that_they_reach_at_different_times():
    def build(shard: StreamShard):
        for corpus in count():
            files = random.sample(range(8 * corpus, 8 * corpus + 8), 8)
            for file in files[shard.index :: shard.count]:
                yield from ((file, part, torch.rand(()).item()) for part in range(1 + file % 3))

    first = Host(Stream(build), groups=2)
    batches = first.train(45)
    begun = [file for step in batches for file, part, _ in step if part == 0 and file < 32]
    assert sorted(begun) == list(range(32))
    assert len({step[0][2] for step in batches}) == 45
    assert Host(Stream(build), 2, first).load(1, 44) == batches[44][1]


@pytest.mark.parametrize("length", [21, 99])
def test_an_epoch_that_an_earlier_version_began_keeps_its_random_numbers(monkeypatch, length: int):
    def build(shard: StreamShard):
        return ((shard.index, it % 3 or random.random()) for it in range(length))

    with monkeypatch.context() as patch:
        never_counted = property(lambda _: None, lambda *_: None)
        patch.setattr("spareline.data.draws.Draws.counts", never_counted, raising=False)
        batches = (first := Host(Stream(build), groups=1)).train(25)
    second = Host(Stream(build), 1, first)
    assert second.load(0, 24) == batches[24][0]
    assert second.facts == first.facts


BY_PLACE = {
    "skip": lambda it: it.skip(24),
    "take": lambda it: it.shuffle(seed=1, buffer_size=8).take(SAMPLES - 24),
    "index": lambda it: it.filter(lambda _, index: index >= 24, with_indices=True),
}


@pytest.mark.parametrize("choose", BY_PLACE.values(), ids=BY_PLACE)
@pytest.mark.parametrize("kind", [DataLoader, StatefulDataLoader])
def test_samples_that_are_held_out_by_their_place_are_not_trained_on(tmp_path, kind, choose):
    streams.write_files(tmp_path)
    loader = kind(choose(streams.hugging_face(tmp_path)), 2, collate_fn=streams.ids)
    expected = torch.cat(list(loader)).sort().values
    batches = (first := Host(loader, groups=2)).train(steps := len(expected) // 4)
    assert torch.cat([it for step in batches for it in step]).sort().values.equal(expected)
    assert first.points.of(1)
    assert Host(loader, 2, first).load(1, steps - 1).equal(batches[-1][1])


def test_a_stream_that_an_earlier_version_has_split_by_files_stays_so(tmp_path, monkeypatch):
    streams.write_files(tmp_path)
    loader = DataLoader(streams.hugging_face(tmp_path).skip(24), 2, collate_fn=streams.ids)
    with monkeypatch.context() as patch:
        patch.setattr(ResumePoints, "are_places_kept", False, raising=False)
        batches = (first := Host(loader, groups=2)).train(25)
    second = Host(loader, 2, first)
    assert second.facts == first.facts
    assert all(second.load(1, step).equal(batches[step][1]) for step in (24, 3))


def test_a_stream_sees_what_updates_do_to_the_state():
    class Staged(IterableDataset):
        def __iter__(self):
            return ((it, self.curriculum["stage"]) for it in count())

    dataset, curriculum = Staged(), {"stage": 0}
    dataset.curriculum = curriculum
    source = open_source(dataset, ResumePoints(), state=[curriculum])
    for curriculum["stage"] in range(2):
        assert source(BatchId(0, curriculum["stage"], 0, 1, 1, 0))[1] == curriculum["stage"]


def test_a_state_that_only_the_datasets_own_loader_can_read_is_left_alone():
    class Counted(RandomOrder):
        def state_dict(self, samples: int): ...
        def load_state_dict(self, state): ...

    class Resumable(DataLoader):
        def state_dict(self):
            return {"epoch": 0}

        def load_state_dict(self, state):
            self.epoch = state["epoch"]

    expected = Host(RandomOrder(), groups=2).train(2)
    for kind in DataLoader, Resumable:
        assert Host(kind(Counted(), batch_size=None), groups=2).train(2) == expected
