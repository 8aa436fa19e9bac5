"""Data that can only be read in order, and how it is split among the data-parallel ranks."""

import copy
import inspect
import math
import sys
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from functools import cached_property, partial
from itertools import islice
from types import ModuleType
from typing import Any, NamedTuple

from torch.utils.data import DataLoader, IterableDataset

from spareline.data.batch import Sizes, derive_seed, made_distinct, seed_everything
from spareline.data.fingerprint import checksum
from spareline.errors import refusal
from spareline.pytorch import torch_compat

# These bound the search through a loader's objects, which may hold all of its samples.
_OBJECTS_MAX = 20_000
_ITEMS_MAX = 256
_PROBED_SAMPLES = 8

USE_A_FACTORY = (
    "pass spareline.Stream(build), where build(shard) returns a new loader over part "
    "`shard.index` of `shard.count`"
)


@dataclass(frozen=True)
class StreamShard:
    """The part of a stream that one data-parallel rank of one group reads in one epoch."""

    #: The data-parallel rank in the whole run: `group * ranks + rank`.
    index: int
    #: The data-parallel size of the whole run: `groups * ranks`.
    count: int
    epoch: int
    run_seed: int
    #: As in a `BatchId`.
    has_distinct_seeds: bool = True

    @property
    def seed(self) -> int:
        """Differs between shards and between epochs, and fits in 32 bits."""
        if self.has_distinct_seeds:
            return made_distinct(0, self.epoch * self.count + self.index, self.run_seed, "shard")
        return derive_seed(self.run_seed, self.index, self.epoch, "shard") % (1 << 32)


Build = Callable[[StreamShard], Iterable[Any]]


class OpenLoader(NamedTuple):
    """A new loader for one epoch of one shard."""

    batches: Iterable[Any]
    #: The object whose `state_dict` has the position of `batches`, if there is one.
    stateful: Any
    #: Whether `batches` are those of all shards, of which each shard takes every n-th.
    has_all_shards: bool


class Mixtures(NamedTuple):
    """For a trainer whose mixture is one of the run's settings, which a resume can change."""

    #: Each value that the setting has had, by the number of the run's batches before it.
    values: Mapping[int, str]
    build: Callable[[str, StreamShard], Iterable[Any]]


class Stream:
    """A source of batches for `Run.batches` that can only be read in order.

    Every data-parallel rank of every group reads its own shard of the stream. A host learns its
    group only after the script has started, and may change it, so Spareline opens the loaders.

    Args:
        source: Best is a function from a `StreamShard` to a new iterable over that shard's batches.
            A `DataLoader` over a streaming Hugging Face dataset is split by
            `split_dataset_by_node`. Over any other `IterableDataset`, each host reads all batches
            and keeps every n-th, which is correct but slow. To change the data, map the first batch
            of each phase to its function, as in `{0: web, 5000: web_and_books}`. A phase's loader
            begins with the `state_dict` at which the one before has stopped.
        epochs: The run finishes when the first shard has been read this often. By default, epochs
            follow one another without end.
        microbatches: If given, the loop gets a list of this many of the loader's batches. For a
            ramp, pass a schedule that maps the first batch of each number to that number, such as
            `{0: 2, 1000: 4}`.
        together: How many consecutive micro-batches stay with one group when a batch is shared out,
            as those of one run of a pipeline schedule must.
        start: For a run that goes on from a checkpoint of the script's own, a function from a
            `StreamShard` to the epoch in which that shard's loader was saved, and its `state_dict`.
            A new run begins there, and keeps these states in its own checkpoints.
        shards: A fixed number of shards, in place of one for each data-parallel rank. Each rank
            then reads its share of them in turn, and a resize or a run `--from-store` may have any
            data-parallel size up to that number.
    """

    def __init__(
        self,
        source: Build | Mapping[int, Build] | DataLoader[Any] | IterableDataset[Any],
        *,
        epochs: int | None = None,
        microbatches: int | Mapping[int, int] | None = None,
        together: int = 1,
        start: Callable[[StreamShard], tuple[int, Any]] | None = None,
        shards: int | None = None,
    ) -> None:
        counts = [] if microbatches is None else [it for _, it in Sizes.of(microbatches).changes]
        numbers = {"epochs": epochs, "microbatches": min(counts, default=1), "together": together}
        for name, number in numbers.items():
            if number is not None and number < 1:
                raise refusal(f"{name} is {number}", "ask for one or more, or leave it out")
        if any(it % together for it in counts):
            raise refusal(
                f"microbatches is {microbatches}, but together is {together}",
                f"make the number of micro-batches a multiple of {together}",
            )
        if isinstance(source, IterableDataset):
            source = DataLoader(source, batch_size=None)
        #: The function of each phase but the first, by its first batch.
        self.later_phases: dict[int, Build] = {}
        if isinstance(source, Mapping):
            source, self.later_phases = _split_phases(source)
        if not (is_streaming_loader(source) or callable(source)):
            raise refusal(f"Spareline cannot split a {type(source).__name__}", USE_A_FACTORY)
        if start is not None and isinstance(source, DataLoader):
            raise refusal(
                "the stream has a start, but Spareline would split it in a way of its own",
                USE_A_FACTORY,
            )
        if shards is not None and not (isinstance(shards, int) and shards >= 2):
            raise refusal(f"shards is {shards!r}", "pass an int of 2 or more, or leave it out")
        if shards is not None and (epochs or isinstance(source, DataLoader)):
            raise refusal(
                f"shards is {shards}, which needs a stream without end that a function builds",
                f"ask for steps in place of epochs, and {USE_A_FACTORY}",
            )
        self.source, self.start, self.shards = source, start, shards
        #: These take the place of `source`.
        self.mixtures: Mixtures | None = None
        self._own_phases = self.later_phases
        self.epochs = epochs
        self.uncopied: list[object] = []
        #: Is called for each batch that a loader yields.
        self.note_progress: Callable[[], None] = lambda: None
        self._would_repeat = False
        self.microbatches, self.together = microbatches, together

    @property
    def schedule(self) -> Sizes | None:
        """The number of micro-batches in each batch."""
        return None if self.microbatches is None else Sizes.of(self.microbatches)

    @property
    def phases(self) -> Sizes:
        """The number of each batch's phase, from 1."""
        return _numbered(self.later_phases)

    @property
    def own_phases(self) -> Sizes:
        """As `phases`, but without the changes of the mixture, which the log keeps in place."""
        return _numbered(self._own_phases)

    def begun_at(self, first_batch: int) -> "Stream":
        """With a phase for each of the `mixtures`, in a run whose groups begin up to that batch."""
        if self.mixtures is None:
            return self
        stream, (values, build) = copy.copy(self), self.mixtures
        stream.source = partial(build, values[0])
        changes = {first_batch + at: partial(build, it) for at, it in values.items() if at}
        end = min(self._own_phases, default=math.inf)
        stream.later_phases = {at: it for at, it in changes.items() if at < end} | self._own_phases
        return stream

    @property
    def is_split_by_spareline(self) -> bool:
        return isinstance(self.source, DataLoader)

    def open(
        self,
        shard: StreamShard,
        lasting: object = None,
        *,
        keeps_places: bool = False,
        phase: int = 1,
    ) -> OpenLoader:
        """With `keeps_places`, a dataset that picks samples by place is not split by files."""
        loader: Any
        if isinstance(self.source, DataLoader):
            loader, has_all_shards = _split(
                self.source, shard, lasting, self.uncopied, keeps_places
            )
        else:
            build = [self.source, *self.later_phases.values()][phase - 1]
            loader, has_all_shards = build(shard), False
        if not getattr(loader, "in_order", True):
            raise refusal(
                "the loader has in_order=False, so its batches cannot be read again in that order",
                "leave in_order at True",
            )
        stateful = None if _has_lossy_shuffle(loader) else stateful_part(loader)
        return OpenLoader(loader, stateful, has_all_shards)

    def lasting(self, used: OpenLoader) -> object:
        """Its dataset, if the next epoch is to read that very one, as in plain PyTorch."""
        loader: Any = used.batches
        if not used.has_all_shards or loader.num_workers or _is_hugging_face(loader.dataset):
            return None
        return None if _is_stateful(loader.dataset) and self._may_keep_a_seek else loader.dataset

    @cached_property
    def _may_keep_a_seek(self) -> bool:
        """Whether the dataset begins at a loaded state more than once, and so in later epochs."""
        template: Any = self.source
        first, second = (_deep_copy(template.dataset, self.uncopied) for _ in range(2))
        _first_samples(first)
        second.load_state_dict(first.state_dict())
        return _first_samples(second) == _first_samples(second)

    def check_epochs_are_apart(self, begin_alike: Callable[[], bool]) -> None:
        """Refuses a dataset that relies on persistent workers to count the calls of `__iter__`.

        One that may be endless is refused only if its first epoch ends.
        """
        loader: Any = self.source
        if self.epochs == 1 or not getattr(loader, "persistent_workers", False):
            return
        if hasattr(loader.dataset, "set_epoch") or _is_stateful(loader.dataset):
            return
        try:
            dataset = _deep_copy(loader.dataset, self.uncopied)
            is_repeated = _first_samples(dataset) == _first_samples(dataset)
        except Exception:
            return  # It may need a worker.
        is_reseeded = not is_repeated and loader.worker_init_fn is not None and not begin_alike()
        self._would_repeat = not (is_repeated or is_reseeded)
        if self.epochs is not None or hasattr(dataset, "__len__"):
            self.check_next_epoch()

    def check_next_epoch(self) -> None:
        loader: Any = self.source
        if self._would_repeat:
            raise refusal(
                f"the {type(loader.dataset).__name__} gives other samples when it is read again, "
                "but each epoch has new workers, and so would repeat the first",
                "give it a set_epoch(epoch), and choose the samples by that",
            )


def _numbered(later_phases: Iterable[int]) -> Sizes:
    return Sizes.of({first: nth for nth, first in enumerate([0, *later_phases], 1)})


def _split_phases(phases: Mapping[int, Build]) -> tuple[Build, dict[int, Build]]:
    are_sound = all(type(at) is int and at >= 0 and callable(it) for at, it in phases.items())
    if not are_sound or 0 not in phases:
        raise refusal(
            f"the stream's phases are {dict(phases)}",
            "map the first batch of each phase to a function, from 0 on, as in {0: a, 1000: b}",
        )
    return phases[0], {first: phases[first] for first in sorted(phases)[1:]}


def is_streaming_loader(source: object) -> bool:
    return isinstance(source, DataLoader) and isinstance(source.dataset, IterableDataset)


def _first_samples(dataset: Iterable[Any]) -> str:
    seed_everything(0)
    return checksum(list(islice(dataset, _PROBED_SAMPLES)))


def _split(
    template: DataLoader[Any],
    shard: StreamShard,
    lasting: object,
    uncopied: Iterable[object],
    keeps_places: bool,
) -> tuple[DataLoader[Any], bool]:
    """A copy of the user's loader, which is itself never read and so stays at its beginning."""
    dataset: Any = template.dataset
    has_all_shards = True
    if _is_hugging_face(dataset):
        has_all_shards = keeps_places and _counts_samples(dataset._ex_iterable)
        own = replace(shard, index=0, count=1) if has_all_shards else shard
        dataset = _split_hugging_face(dataset, own)
    elif lasting is not None:
        dataset = lasting
    else:
        # Workers iterate over their own copies, and leave this one as it is.
        dataset = copy.copy(dataset) if template.num_workers else _deep_copy(dataset, uncopied)
    if hasattr(dataset, "set_epoch"):
        dataset.set_epoch(shard.epoch)
    loader = copy.copy(template)
    # Without a generator, the loader seeds its workers from the global one, which Spareline seeds.
    vars(loader).update(dataset=dataset, generator=None)
    torch_compat.forget_iterator(loader)
    if any(it.__module__.startswith("torchdata.") for it in type(loader).__mro__):
        loader.load_state_dict({})  # type: ignore[attr-defined]
    return loader, has_all_shards


def _is_hugging_face(dataset: object) -> bool:
    # Whoever has such a dataset has imported the package.
    datasets = sys.modules.get("datasets")
    return datasets is not None and isinstance(dataset, datasets.IterableDataset)


def _counts_samples(link: Any) -> bool:
    """Whether it has `skip`, `take` or `with_indices`, which would count in a shard's own files."""
    if type(link).__name__ in ("SkipExamplesIterable", "TakeExamplesIterable"):
        return True
    inner = filter(None, [getattr(link, "ex_iterable", None), *getattr(link, "ex_iterables", ())])
    return bool(getattr(link, "with_indices", False)) or any(map(_counts_samples, inner))


def _split_hugging_face(dataset: Any, shard: StreamShard) -> Any:
    if getattr(dataset._distributed, "world_size", 1) > 1:
        raise refusal(
            "the dataset is already split by node, so splitting it again would leave samples out",
            "remove the call of split_dataset_by_node: Spareline makes it for each group and rank",
        )
    from datasets.distributed import split_dataset_by_node  # type: ignore[import-untyped]

    own = split_dataset_by_node(dataset, rank=shard.index, world_size=shard.count)
    # The script may have split it by Lightning's rank, which can be 1 in a world of one.
    own._distributed = replace(own._distributed, rank=shard.index)
    return own


def _deep_copy(dataset: object, uncopied: Iterable[object]) -> Any:
    """The copy must see what updates do to the script's `state`."""
    try:
        return copy.deepcopy(dataset, {id(it): it for it in uncopied})
    except (TypeError, copy.Error) as error:
        raise refusal(
            f"the {type(dataset).__name__} cannot be copied in order to read it again: {error}",
            f"open files and iterators inside its __iter__, or {USE_A_FACTORY}",
        ) from error


def stateful_part(loader: object) -> Any:
    if _is_stateful(loader):
        return loader
    # With workers, a plain DataLoader does not advance the dataset in this process.
    if isinstance(loader, DataLoader) and loader.num_workers == 0 and is_streaming_loader(loader):
        return loader.dataset if _is_stateful(loader.dataset) else None
    return None


def _has_lossy_shuffle(loader: object) -> bool:
    """Whether the loader contains a Hugging Face shuffle buffer, whose state omits its samples.

    Comparing a few batches after a seek would miss one that is rarely drawn from, as in a mixture.
    """
    if "datasets" not in sys.modules:
        return False
    waiting, seen = deque([loader]), set[int]()
    while waiting and len(seen) < _OBJECTS_MAX:
        value = waiting.popleft()
        if type(value).__name__ == "BufferShuffledExamplesIterable":
            return True
        if id(value) in seen or isinstance(value, str | int | float | type | ModuleType):
            continue
        seen.add(id(value))
        if isinstance(value, dict | list | tuple):
            waiting.extend(islice(value.values() if isinstance(value, dict) else value, _ITEMS_MAX))
        else:
            waiting.extend(getattr(value, "__dict__", {}).values())
    return False


def _is_stateful(value: Any) -> bool:
    """litdata's dataset has a `state_dict` that only its own loader can call."""
    try:
        inspect.signature(value.state_dict).bind()
    except (AttributeError, TypeError):
        return False
    except ValueError:  # It is native code.
        pass
    return hasattr(value, "load_state_dict")
