"""A stream's data changes at a given batch, and each source goes on from where it was."""

from contextlib import closing
from functools import partial

import pytest

from spareline import BadInputError, Stream
from stream_shards_script import Mixture
from test_batch_sizes import stub, train_on  # noqa: F401
from test_streams import Host
from trainer_faults import start_from_store

pytestmark = pytest.mark.usefixtures("stub")


MOSTLY_FIRST, MOSTLY_SECOND = partial(Mixture, [0, 0, 1]), partial(Mixture, [1, 1, 0])


def has_each_sample_once(batches: list[list[int]]) -> bool:
    samples = [it for batch in batches for it in batch]
    sources = [it for it in samples if it < 10_000], [it - 10_000 for it in samples if it >= 10_000]
    return all(it == list(range(len(it))) for it in sources)


@pytest.mark.parametrize("length", [10**6, 64, 70])
@pytest.mark.parametrize("first", [30, 32, 34])
def test_a_host_that_joins_around_a_change_reads_the_same(first: int, length: int):
    """A resume point lies at batch 32, and with a length of 64 an epoch ends there too."""
    phases = {0: MOSTLY_FIRST, first: MOSTLY_SECOND, 45: partial(Mixture, [0])}
    stream = Stream({k: partial(it, length=length) for k, it in phases.items()}, microbatches=2)
    with closing(Host(stream, 2)) as steady:
        expected = [batches[1] for batches in steady.train(70)]
    shares = [
        sum(it % 100_000 >= 10_000 for b in part for it in b) / (2 * len(part))
        for part in (expected[:first], expected[first:45], expected[45:])
    ]
    assert shares == pytest.approx([1 / 3, 2 / 3, 0], abs=0.05)
    for steps in 25, 38, 60:
        with closing(Host(stream, 2)) as earlier:
            earlier.train(steps)
        with closing(Host(stream, 2, earlier)) as new:
            for batch in [*range(steps, 70), 33, 2]:  # The last two are restores.
                assert new.load(1, batch) == expected[batch]


def test_a_phase_is_added_at_a_restart_and_goes_on_from_the_store(stub, monkeypatch):  # noqa: F811
    seen = train_on(Stream(MOSTLY_FIRST, microbatches=3), 22)
    later = Stream({0: MOSTLY_FIRST, 22: MOSTLY_SECOND}, microbatches={0: 3, 24: 6})
    seen += train_on(later, 26)
    start_from_store(monkeypatch, stub)
    seen += train_on(later, 28)
    assert [sum(it >= 10_000 for it in batch) for batch in seen[20:]] == [1, 1, 2, 2, 4, 4, 4, 4]
    assert has_each_sample_once(seen)


def test_a_phase_that_begins_in_the_past_is_refused():
    train_on(Stream(MOSTLY_FIRST, microbatches=3), 12)
    with pytest.raises(BadInputError, match=r"has the phases \{0: 1, 10: 2\}.*has had 1 before"):
        train_on(Stream({0: MOSTLY_FIRST, 10: MOSTLY_SECOND}, microbatches=3), 14)


@pytest.mark.parametrize("steps", [3, 25])
def test_a_run_from_the_store_may_have_another_number_of_microbatches(stub, monkeypatch, steps):  # noqa: F811
    seen = train_on(Stream(MOSTLY_FIRST, microbatches=2), steps)
    start_from_store(monkeypatch, stub)
    for more in 2, 25:  # The second is a restart.
        seen += train_on(Stream(MOSTLY_FIRST, microbatches=5), steps + more)
    assert list(map(len, seen)) == [2] * steps + [5] * 25 and has_each_sample_once(seen)


@pytest.mark.parametrize(
    ("phases", "cause"),
    [
        ({5: MOSTLY_FIRST}, "from 0 on"),
        ({0: MOSTLY_FIRST, 2.5: MOSTLY_SECOND}, "from 0 on"),
        ({0: lambda it: range(it.index, 99, it.count), 50: MOSTLY_FIRST}, "resumes exactly"),
        ({0: MOSTLY_FIRST, 5000: partial(Mixture, [2])}, "from batch 5000 on cannot take over"),
        ({0: MOSTLY_FIRST, 5000: lambda _: range(999)}, "from batch 5000 on cannot take over"),
    ],
)
def test_phases_that_cannot_work_are_refused_before_the_first_step(phases, cause):
    with pytest.raises(BadInputError, match=cause):
        train_on(Stream(phases, microbatches=1), 1)


@pytest.mark.parametrize("is_from_store", [False, True])
@pytest.mark.parametrize("pattern", [[1, 1, 0], [0, 0, 1] * 6 + [1]], ids=["at once", "later"])
def test_a_mixture_that_is_edited_in_place_is_refused_with_the_way_to_change_it(
    stub,  # noqa: F811
    monkeypatch,
    pattern: list[int],
    is_from_store: bool,
):
    train_on(Stream(MOSTLY_FIRST, microbatches=2), 25)
    if is_from_store:
        start_from_store(monkeypatch, stub)
    with pytest.raises(BadInputError, match=r"add a phase .* data_phases"):
        train_on(Stream(partial(Mixture, pattern), microbatches=2), 26)
