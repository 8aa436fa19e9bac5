"""A stream's fixed shards are dealt out anew, and each goes on from its own place."""

from collections import defaultdict
from functools import partial
from pathlib import Path
from signal import SIGKILL

import pytest

from cluster import Cluster, lines
from spareline import BadInputError, Stream
from stream_shards_script import LENGTH, NUMBERS
from test_batch_sizes import stub, train_on  # noqa: F401
from test_stream_phases import MOSTLY_FIRST, MOSTLY_SECOND
from trainer_faults import start_from_store

SCRIPT = Path(__file__).with_name("stream_shards_script.py")


def assert_read_in_order(samples: list[int], shards: int) -> None:
    """Each shard has given its samples from the first on, epoch after epoch."""
    by_shard = defaultdict(list)
    for sample in samples:
        epoch, number = divmod(sample, 100_000)
        by_shard[number % shards].append(epoch * LENGTH + number // shards)
    assert len(by_shard) == shards
    assert all(it == list(range(len(it))) for it in by_shard.values()), by_shard


def test_one_rank_reads_all_shards_through_a_restart_and_from_the_store(stub, monkeypatch):  # noqa: F811
    seen = train_on(Stream(NUMBERS, shards=3, microbatches=2), 22)
    seen += train_on(Stream(NUMBERS, shards=3, microbatches=2), 25)
    start_from_store(monkeypatch, stub)
    seen += train_on(Stream(NUMBERS, shards=3, microbatches=5), 30)
    assert seen[:2] == [[0, 1], [2, 3]]
    assert_read_in_order([it for batch in seen for it in batch], 3)


def test_fixed_shards_have_phases_and_a_start(stub):  # noqa: F811
    def start(shard):
        return 0, {"taken": [3 * shard.index, 0]}

    stream = Stream({0: MOSTLY_FIRST, 3: MOSTLY_SECOND}, shards=2, microbatches=2, start=start)
    assert train_on(stream, 5) == [
        [0, 7],
        [2, 9],
        [10_000, 10_001],
        [10_002, 10_003],
        [10_004, 10_005],
    ]


def test_another_number_of_shards_is_refused(stub, monkeypatch):  # noqa: F811
    train_on(Stream(NUMBERS, shards=3, microbatches=2), 2)
    start_from_store(monkeypatch, stub)
    with pytest.raises(BadInputError, match=r"it had 3 shards, and this run has 4"):
        train_on(Stream(NUMBERS, shards=4, microbatches=2), 4)
    with pytest.raises(BadInputError, match="resumes exactly"):
        train_on(Stream(lambda it: range(it.index, 99, it.count), shards=3, microbatches=2), 4)
    with pytest.raises(BadInputError, match="without end"):
        Stream(NUMBERS, shards=3, epochs=2)
    with pytest.raises(BadInputError, match="an int of 2 or more"):
        Stream(NUMBERS, shards=96 / 8)


@pytest.mark.parametrize(("first", "second"), [(None, 2), (2, None)])
def test_a_resumed_run_keeps_its_shards_even_if_the_stream_begins_alike(stub, first, second):  # noqa: F811
    train_on(Stream(NUMBERS, shards=first, microbatches=1), 3)
    with pytest.raises(BadInputError, match="the stream's number of shards"):
        train_on(Stream(NUMBERS, shards=second, microbatches=1), 8)


def test_a_run_gives_up_a_group_and_gets_it_back_through_a_kill_and_a_blackout(cluster: Cluster):
    """It begins without fixed shards, as a run that has not foreseen this does."""
    samples, origin = [], ""
    for part, (groups, shards) in enumerate([(3, 0), (2, 3), (3, 0)]):
        cluster.dir, record = cluster.out / f"run-{part}", cluster.out / f"samples-{part}.jsonl"
        cluster.access = {"SPARELINE_CONFIG": str(cluster.dir / "run.toml")}
        flags = f"--groups {groups} --spares 0 --min-groups 1 --checkpoint-every 5 {origin}"
        launch = partial(cluster.launch, flags, SCRIPT, record, str(6 // groups), str(shards))
        launch()
        cluster.train(groups=groups, steps=3)
        if part < 2:
            cluster.send(SIGKILL, cluster.holder(0))
            cluster.train(groups=groups - 1, steps=1)
        if part == 1:
            cluster.black_out()
            launch()
            cluster.train(groups=groups, steps=20)
        cluster.stop()
        origin = f"--from-store {cluster.dir / 'store'}"
        # A batch that was computed again must have had the same samples.
        batches = sorted({(*it["batch"], *it["samples"]) for it in lines(record)})
        first = {group: min(it[1] for it in batches if it[0] == group) for group in range(groups)}
        used = {group: sum(group in it for it in cluster.log()) for group in range(groups)}
        trained = [it for it in batches if it[1] < first[it[0]] + used[it[0]]]
        assert len(trained) == sum(used.values())
        samples += [sample for it in trained for sample in it[2:]]
    assert_read_in_order(samples, 3)
