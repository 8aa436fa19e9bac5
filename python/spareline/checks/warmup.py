"""The checks of a host's warm-up, in the order in which that reaches them."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, nullcontext
from dataclasses import replace
from typing import TYPE_CHECKING

from torch import Tensor, nn

from spareline import world
from spareline.checks import world_probes
from spareline.checks.body import LoopChecks
from spareline.checks.doubling import check_doubling
from spareline.checks.linearity import check_linearity
from spareline.checks.probes import Probes
from spareline.checks.requests import Passes
from spareline.checks.summed_gradients import check_ranks_average
from spareline.checks.untouched import check_unchanged, check_untouched
from spareline.data.batch import BatchId
from spareline.data.loader import BatchFunction
from spareline.data.source import Source
from spareline.heuristics import Check
from spareline.state.attributes import Value, differences
from spareline.state.known import KnownState
from spareline.state.model import Place

if TYPE_CHECKING:
    from spareline.parallel.sharding import Sharding


class WarmupChecks:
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

    def before_first_pass(self) -> None:
        state = self._state
        check_untouched(self._known, state.digest().wait(), state.changed_extras())
        self._body.before_next_batch()
        state.constants.check()
        self._attributes_before = state.attributes.read()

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
        probes, model = self._probes, self._model
        check_unchanged(self._known, self._restore)
        yield from probes.check_warmup()
        if Check.GRADIENT_EDITS.is_on:
            yield from check_linearity(probes, self._state, sharding)
        if has_divisor and sharding and Check.SUMMED_GRADIENTS.is_on and not self.may_sum_gradients:
            yield from check_ranks_average(probes, model, sharding)
        if (groups := world.known_groups()) is not None and groups != 1:
            if Check.SAME_DATA.is_on and isinstance(source, BatchFunction):
                with self._state.resume_points.sizes.loading(is_warmup=True):
                    of_run = replace(first, groups=groups)
                    yield from world_probes.check_data_differs(probes, model, source, of_run)
            if Check.COLLECTIVES.is_on:
                has_divisor &= self.may_count_tokens
                yield from world_probes.check_collectives(
                    probes, model, sharding, groups, has_divisor=has_divisor
                )
        check_unchanged(self._known, self._restore)

    def capturing_pass(self) -> Passes[None]:
        """What it changes is set-up, since every new process runs it."""
        self._probes.around_body = lambda: self._body.on_every_host([])
        try:
            yield from self._probes.run_pass()
        finally:
            self._probes.around_body = nullcontext

    def probes_of_replays(self) -> Passes[None]:
        """The latest pass has replayed the script's CUDA graphs, as every later one will."""
        yield from self._probes.check_warmup()
        check_unchanged(self._known, self._restore)

    def probes_for_balance(self, sharding: "Sharding | None") -> Passes[None]:
        """These follow the others, once the host knows that the run is a balanced one."""
        if Check.MICRO_BATCHES.is_on:
            yield from check_doubling(self._probes, sharding)
            check_unchanged(self._known, self._restore)
