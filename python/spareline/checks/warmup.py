"""The checks of a host's warm-up, in the order in which that reaches them.

Every process runs those around its first pass. `verdicts` shares those that need further passes.
"""

import logging
import sys
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, nullcontext
from dataclasses import replace
from functools import partial
from typing import TYPE_CHECKING

from torch import Tensor, nn

from spareline import world
from spareline.checks import inputs, world_probes
from spareline.checks.body import LoopChecks
from spareline.checks.doubling import check_doubling
from spareline.checks.linearity import tests_of_linearity
from spareline.checks.probes import Probes
from spareline.checks.repeat import Repeat
from spareline.checks.requests import Passes, Tests
from spareline.checks.summed_gradients import check_ranks_average
from spareline.checks.untouched import check_unchanged, check_untouched
from spareline.checks.verdicts import Verdicts
from spareline.data.batch import BatchId
from spareline.data.fingerprint import checksum
from spareline.data.loader import BatchFunction
from spareline.data.source import Source
from spareline.heuristics import Check, unless_unreadable
from spareline.host.connection import setting
from spareline.source import libraries
from spareline.state.attributes import Value, differences
from spareline.state.constants import is_host_local
from spareline.state.digest import of_text
from spareline.state.known import KnownState
from spareline.state.model import Place

if TYPE_CHECKING:
    from spareline.parallel.sharding import Sharding

_log = logging.getLogger(__name__)


class WarmupChecks:
    #: `probes` sets it.
    _verdicts: Verdicts

    def __init__(
        self,
        model: nn.Module,
        known: KnownState,
        body: LoopChecks,
        probes: Probes,
        restore: Callable[[], None],
    ) -> None:
        self._model, self._known, self._state = model, known, known.state
        self._body, self._probes, self._restore = body, probes, restore
        self._attributes_before: Mapping[str, Value] = {}
        self._changed_attributes: dict[str, Value] = {}
        #: Whether `divide_by` may be a count of tokens, and so undo a division by the group's.
        self.may_count_tokens = True
        #: Whether a trainer has chosen `divide_by` for ranks that add up their gradients.
        self.may_sum_gradients = False
        #: The shapes of the statistics that the user has chosen to sum over one group only.
        self.per_group: set[tuple[int, ...]] = set()
        self._imported_before: set[str] = set()
        self._first_digest: int | None = None
        self._batch_checksum: str | None = None
        #: The digest under which this group shares verdicts, if it does.
        self._inputs: int | None = None

    def before_first_pass(self) -> None:
        state = self._state
        check_untouched(self._known, state.digest().wait(), state.changed_extras())
        self._body.before_next_batch()
        state.constants.check()
        self._attributes_before = state.attributes.read()
        self._imported_before = set(sys.modules)
        if setting("COORDINATORS"):
            libraries.read_ahead()

    def note_batch(self, batch: object) -> None:
        """The first pass is about to get it."""
        self._first_digest, self._batch_checksum = self._known.digest, None
        with unless_unreadable:
            self._batch_checksum = checksum(batch)

    def note_other_batch(self) -> None:
        """A pass is about to get `Batch.OTHER`."""
        self._verdicts.has_taken_other_batch = True

    def after_first_pass(self) -> None:
        """The body has called `run.step`."""
        self._body.end_warmup()
        check_unchanged(self._known, self._restore)
        now = self._state.attributes.read()
        self._changed_attributes = differences(self._attributes_before, now)

    def trying_update(self, undo: ExitStack) -> AbstractContextManager[None]:
        """`undo` then takes back what the update has left outside the state."""
        return self._body.trying_update(undo)

    def after_undoing(self, changed_buffers: Sequence[Place]) -> None:
        """The first pass had changed these."""
        self._body.check_no_lazy_init(changed_buffers, self._changed_attributes)

    def note_metrics(self, values: Tensor) -> None:
        """A warm-up pass has given these numbers to `run.step`."""
        self._probes.metrics = values

    def after_dealt_pass(self, divisor: float) -> None:
        """A pass that `probes_for_balance` has asked for has called `run.step`."""
        self._probes.handed_in = self._probes.sample_gradient(), divisor

    def probes(
        self, source: Source, first: BatchId, sharding: "Sharding | None", *, has_divisor: bool
    ) -> Passes[None]:
        """Asks for all further passes. `first` names the batch of the first one."""
        probes, rank = self._probes, 0 if sharding is None else sharding.group.rank
        check_unchanged(self._known, self._restore)
        probes.end_first_pass()
        self._verdicts = verdicts = Verdicts(
            probes,
            rank=rank,
            groups=world.known_groups() or 1,
            other_batch=lambda: checksum(source.warmup_batch(first.following())),
        )
        if (of_group := self._digest_of_inputs(source, first)) is None:
            yield from self._checked(probes.check_repeat)
        else:
            repeat = Repeat(probes, verdicts, of_group, rank)
            if repeat.take_over():
                self._body.skip_second_pass()
            else:
                yield from repeat.run(self._checked(probes.check_repeat))
            self._inputs = repeat.inputs_of_later_checks()
        tests = (
            tests_of_linearity(probes, self._state, sharding) if Check.GRADIENT_EDITS.is_on else {}
        )
        if has_divisor and sharding and Check.SUMMED_GRADIENTS.is_on and not self.may_sum_gradients:
            tests["ranks average"] = partial(check_ranks_average, probes, self._model, sharding)
        if (groups := world.known_groups()) is not None and groups != 1:
            if Check.SAME_DATA.is_on and isinstance(source, BatchFunction):
                tests |= yield from self._tests_of_data(source, replace(first, groups=groups))
            if Check.COLLECTIVES.is_on:
                tests["collectives"] = partial(
                    world_probes.check_collectives,
                    *(probes, self._model, sharding, groups),
                    has_divisor=has_divisor and self.may_count_tokens,
                    per_group=self.per_group,
                )
        yield from self._share(tests)

    def capturing_pass(self) -> Passes[None]:
        """What it changes is set-up, since every new process runs it."""
        self._probes.around_body = lambda: self._body.on_every_host([])
        try:
            yield from self._probes.run_pass()
        finally:
            self._probes.around_body = nullcontext

    def probes_of_replays(self) -> Passes[None]:
        """The latest pass has replayed the script's CUDA graphs, as every later one will."""
        self._probes.end_first_pass()
        yield from self._checked(self._probes.check_repeat)

    def probes_for_balance(self, sharding: "Sharding | None") -> Passes[None]:
        """These follow the others, once the host knows that the run is a balanced one."""
        if Check.MICRO_BATCHES.is_on:
            yield from self._share({"doubling": partial(check_doubling, self._probes, sharding)})

    def _tests_of_data(self, source: BatchFunction, first: BatchId) -> Passes[Tests]:
        sizes = self._state.resume_points.sizes
        with sizes.loading(is_warmup=True):
            tests = world_probes.tests_of_data(self._probes, self._model, source, first)
            # From these passes each process learns the size that the body asks for in this run.
            if tests and any(self._probes.gather(sizes.is_asked_by("the loop's body"))):
                for test in tests.values():
                    yield from self._checked(test)
                return {}
        return tests

    def _share(self, tests: Tests) -> Passes[None]:
        checked: Tests = {name: partial(self._checked, test) for name, test in tests.items()}
        yield from self._verdicts.share(self._inputs, checked)

    def _checked(self, test: Callable[[], Passes[None]]) -> Passes[None]:
        yield from test()
        check_unchanged(self._known, self._restore)

    def _digest_of_inputs(self, source: Source, first: BatchId) -> int | None:
        """That of the whole group. `None` if a rank cannot tell all of its inputs."""
        ours, code = None, None
        if self._body.inputs and self._batch_checksum and setting("COORDINATORS"):
            code = inputs.of_code(self._imported_before)
        if code is not None:
            attributes = self._attributes_before.items()
            parts = {
                "code": code,
                "machine": inputs.of_machine(self._state.device),
                "run": [world.known_groups(), first, self.may_count_tokens, self.may_sum_gradients],
                "per group": sorted(self.per_group),
                "state": [self._first_digest, [type(it) for it in self._model.modules()]],
                "attributes": sorted(it for it in attributes if not is_host_local(it[0])),
                "values": self._body.inputs,
                "data": [self._batch_checksum, source.samples],
            }
            ours = {name: f"{of_text(ascii(part)):016x}" for name, part in parts.items()}
        _log.debug("the inputs of the script's checks are %s", ours or "not known")
        of_ranks = self._probes.gather(ours and of_text(str(ours)))
        return None if None in of_ranks else of_text(str(of_ranks))
