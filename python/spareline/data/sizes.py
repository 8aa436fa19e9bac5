"""Refuses a size of `BatchId.indices`, or of a stream's batches, that changes without a schedule.

A batch's place in the data follows from the sizes of all batches before it. So one that is asked
for with another size passes over samples, or repeats them.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any, Literal

from spareline.data.batch import Request, Sizes, noting_requests
from spareline.heuristics import Check

Asker = Literal["the batch function", "the loop's body", "the stream", "the stream's source"]
#: Datasets are told apart by their lengths. One may be asked for several sizes in each batch.
_Key = tuple[Asker, int]
#: A curriculum may pass another length in each batch. Those that were asked for last are kept.
_DATASETS_MAX = 1024
_OF_INDICES = "asks indices() for the size ", "indices({0: 8, 1000: 16}, len(dataset))"
_WORDS = {
    "the stream": ("has microbatches=", "microbatches={0: 2, 1000: 4}"),
    "the stream's source": ("has the phases ", "Stream({0: build, 1000: build_next})"),
}


class SizeHistory:
    """Checkpoints have it outside the digest, because each host knows only of its own passes."""

    def __init__(self) -> None:
        #: What batch 0 asks for, by the number of shards. A size may follow that number.
        self._first: dict[_Key, dict[int, set[Sizes]]] = {}
        #: What the run's passes have asked for, and up to which batch. A snapshot may be reading
        #: it, so it is replaced and never changed.
        self._used: Mapping[_Key, tuple[set[Sizes], int]] = {}
        #: The keys that this host has been asked for itself. The others' records may be old.
        self._own: set[_Key] = set()
        self._of_pass: list[Request] = []
        #: Whether the present pass is compared with another, which would show other samples.
        self.is_compared = False

    @contextmanager
    def loading(self, *, is_warmup: bool) -> Iterator[None]:
        with noting_requests() as requests:
            yield
        self._take("the batch function", requests, is_warmup=is_warmup)

    @contextmanager
    def in_body(self) -> Iterator[None]:
        with noting_requests() as self._of_pass:
            yield

    def end_pass(self, *, is_warmup: bool) -> None:
        """What the body asks for after its pass is not trained on."""
        self._take("the loop's body", self._of_pass, is_warmup=is_warmup)

    def check_stream(self, microbatches: Sizes, batch: int) -> None:
        self._check("the stream", [Request(microbatches, 0, batch, 1)])

    def check_phases(self, phases: Sizes, batch: int) -> None:
        self._check("the stream's source", [Request(phases, 0, batch, 1)])

    def _take(self, asker: Asker, requests: list[Request], *, is_warmup: bool) -> None:
        if not is_warmup:
            return self._check(asker, requests)
        for it in (it for it in requests if it.batch == 0):
            by_shards = self._first.setdefault((asker, it.samples), {})
            by_shards.setdefault(it.shards, set()).add(it.sizes)

    def _check(self, asker: Asker, requests: list[Request]) -> None:
        used = dict(self._used)
        asked = defaultdict(set)
        for it in requests:
            key = asker, it.samples
            known, last = self._used.get(key) or (self._expected(key, it), it.batch)
            if key not in self._own and not self.is_compared:
                # The log may have gone on after that checkpoint, and the script be edited since.
                last = max(last, it.batch - 1)
            if known and it.sizes.until(last) not in {each.until(last) for each in known}:
                asks, example = _WORDS.get(asker, _OF_INDICES)
                Check.BATCH_SIZE.refuse(
                    f"{asker} {asks}{it.sizes} in batch {it.batch}, but has "
                    f"had {' and '.join(sorted(map(str, known)))} before, so it would pass over "
                    "samples or repeat them",
                    "pass one schedule from the first batch of each size to that size, as in "
                    f"{example}, and change it only for later batches",
                    halts_run=True,
                )
            sizes, reached = used.pop(key, (known, last))
            others = {each for each in sizes if each.until(last) != it.sizes.until(last)}
            asked[key].add(it.sizes)
            used[key] = others | asked[key], max(reached, it.batch)
        self._used = dict(list(used.items())[-_DATASETS_MAX:])
        self._own = self._used.keys() & (self._own | asked.keys())

    def is_asked_by(self, asker: Asker) -> bool:
        return any(it == asker for it, _ in (*self._first, *self._used))

    def asked_by(self, asker: Asker) -> list[int]:
        """The constant sizes that it has had in the run's passes."""
        found = (it for key, (sizes, _) in self._used.items() if key[0] == asker for it in sizes)
        return sorted({it.at(0) for it in found if it.is_constant})

    def saved(self) -> list[Any]:
        used = self._used.items()
        return [[*key, sorted(it.changes for it in sizes), last] for key, (sizes, last) in used]

    def install(self, saved: Iterable[Any]) -> None:
        """What this host has seen itself has been checked against that already."""
        theirs = {
            (asker, samples): ({Sizes.of(dict(it)) for it in sizes}, last)
            for asker, samples, sizes, last in saved
        }
        self._used = theirs | {key: it for key, it in self._used.items() if key in self._own}

    def forget(self, asker: Asker) -> None:
        self._used = {key: it for key, it in self._used.items() if key[0] != asker}

    def _expected(self, key: _Key, request: Request) -> set[Sizes]:
        by_shards = self._first.get(key, {})
        if request.shards in by_shards:
            return by_shards[request.shards]
        # The warm-up pass is one group's, and a fixed global batch has another size there.
        total = request.sizes.at(0) * request.shards
        shapes = ((shards, it) for shards, sizes in by_shards.items() for it in sizes)
        if any(abs(it.at(0) * shards - total) < request.shards for shards, it in shapes):
            return set()
        return set().union(*by_shards.values())
