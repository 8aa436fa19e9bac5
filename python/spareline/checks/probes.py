"""Tests the loop's body by what it does, in extra warm-up passes that are thrown away.

The same batch and weights must give the same gradient, however many passes a host has run before.
Otherwise the script has state that a host which joins later would lack.

All ranks of a group run these passes together, so each decision rests on what `gather` returns.
"""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from itertools import pairwise
from typing import Any

import torch
from torch import Tensor

from spareline import heuristics
from spareline.checks.crosscheck import Crosscheck
from spareline.checks.gradient_edits import EditWatch
from spareline.checks.requests import Batch, Passes, PassRequest
from spareline.data.batch import BatchId
from spareline.encoding.tensors import spread
from spareline.heuristics import Check
from spareline.layout import local
from spareline.state.state import State

#: Kernels that are not deterministic may change a gradient by this share of its norm.
TOLERANCE = 0.03
SAMPLED_ELEMENTS = 1024
# A smaller change is no noise either if it repeats this often, each time within a quarter.
_STEADY_CHANGES = 4
_STEADY_WITHIN = 0.25

_KEEP_IT_IN_THE_RUN = (
    "make such a value a buffer, and pass its module as part of the model, as in "
    "Run(nn.ModuleList([model, criterion]), ...); or keep it in Run(state=...) and change it in "
    "Run(on_step=...); or compute it from run.current_step and run.batch_id"
)


class Probes:
    def __init__(self, state: State, gather: Callable[[Any], list[Any]]) -> None:
        self._state, self.gather = state, gather
        self.crosscheck = Crosscheck()
        self._trained = {k: p for k, p in state.parameters.items() if k not in state.frozen}
        # The gradients of master weights lie in the script's own memory, which it must write to.
        self.edits = EditWatch({} if state.masters.gradients else self._trained)
        self._has_trained = False
        #: Whether two warm-up passes gave the very same gradient, or did not.
        self.has_repeated = False
        #: Some elements of each gradient, in the latest warm-up pass and in the first.
        self._latest = self.first = torch.empty(0, device="cpu")
        #: The same for what the latest warm-up pass has added to each buffer.
        self.buffer_changes = self.first
        #: The numbers that the latest warm-up pass has given to `run.step`.
        self.metrics = self.first
        #: Whether those numbers or the buffers have differed in a repeated pass, as a timer does.
        self.extras_may_differ = False
        #: Whether this group or another has repeated the first pass.
        self.is_repeat_checked = False
        #: How long the latest warm-up pass took.
        self.pass_s = 0.0
        #: That sample once master weights have their `grad` too, and this rank's `divide_by` or 0.
        #: They are noted only in the passes that test a balanced run.
        self.handed_in = self.first, 0.0
        #: A list during a pass that may well make the body raise. The observer adds the error.
        self.provoked_errors: list[Exception] | None = None
        #: What a probe has the body of its pass run in.
        self.around_body: Callable[[], AbstractContextManager[object]] = nullcontext

    @contextmanager
    def body(self, step: int | None) -> Iterator[None]:
        """Lasts from the start of the loop's body to `run.step`. A warm-up pass has no step."""
        self._has_trained |= step is not None
        began = time.monotonic()
        with ExitStack() as watching:
            if step is None and self._has_trained:
                # This gradient is thrown away, so damage to it must not halt the run.
                watching.enter_context(self.edits.declared())
            if Check.GRADIENT_EDITS.is_on:
                watching.enter_context(self.edits.body(is_first=not self._has_trained))
            watching.enter_context(self.around_body())
            yield
        if step is None:
            self._latest = self.sample_gradient()
            self.buffer_changes = self._sample_buffer_changes()
            self.pass_s = time.monotonic() - began

    def end_first_pass(self) -> None:
        self.first = self._latest

    def check_repeat(self) -> Passes[None]:
        """No other pass may come between the first and these."""
        if Check.HIDDEN_STATE.is_on and (change := (yield from self._find_hidden_state())):
            Check.HIDDEN_STATE.refuse(
                f"the same batch and weights gave gradients that differ by {change:.2g} of their "
                "norm. So the loop's body depends on something that earlier passes have changed, "
                "such as a variable, a criterion's buffer, an iterator or a generator of its own, "
                "and a host that joins later would compute something else",
                _KEEP_IT_IN_THE_RUN,
            )

    @property
    def may_be_noisy(self) -> bool:
        """Whether this host may get two gradients from one batch, which widens the tolerance.

        A GPU may begin to be noisy at any step, and custom kernels ignore the deterministic mode.
        """
        is_on_cpu = self._state.device.type == "cpu" and not torch.cuda.is_initialized()
        is_enforced = (
            torch.are_deterministic_algorithms_enabled()
            and not torch.is_deterministic_algorithms_warn_only_enabled()
        )
        is_promised = Check.HIDDEN_STATE.is_on and Check.REPEATABLE_DATA.is_on
        return not (self.has_repeated and is_promised and (is_on_cpu or is_enforced))

    @property
    def have_extras_repeated(self) -> bool:
        # A host's own value may be a running mean of the loss, which one batch leaves as it is.
        is_promised = Check.REPEATABLE_DATA.is_on and not heuristics.host_locals
        return is_promised and self.is_repeat_checked and not self.extras_may_differ

    def run_pass(self, batch: Batch | BatchId = Batch.WARMUP) -> Passes[Tensor]:
        """Asks for one more warm-up pass, and returns a sample of its gradient."""
        yield PassRequest(batch)
        return self._latest

    def distance(self, sample: Tensor, other: Tensor) -> float:
        """How far apart two gradients of the whole group are, as a share of the larger norm."""
        ours = [float(each.square().sum()) for each in (sample - other, sample, other)]
        apart, *sizes = map(math.fsum, zip(*self.gather(ours), strict=True))
        return math.sqrt(apart / max(sizes)) if apart > 0 else 0.0

    def _repeat_pass(self) -> Passes[Tensor]:
        """Like `run_pass`, but it also compares what a replay must repeat beside the gradient."""
        metrics, buffers = self.metrics, self.buffer_changes
        sample = yield from self.run_pass()
        # The first pass may have found further buffers, which come last.
        are_buffers_alike = buffers.equal(self.buffer_changes[: len(buffers)])
        self.extras_may_differ = not (are_buffers_alike and metrics.equal(self.metrics))
        self.is_repeat_checked = True
        return sample

    def _find_hidden_state(self) -> Passes[float]:
        """By how much a pass changes the gradient of the next, unless that is only noise."""
        samples = [self.first, (yield from self._repeat_pass())]
        if not (change := self.distance(*samples)):
            self.has_repeated = True
            return 0.0
        if change > TOLERANCE:
            # That may be set-up, which every host does in its first pass. Later ones must agree.
            yield from self.run_pass(Batch.OTHER)
            change = self.distance(samples[1], (yield from self.run_pass()))
            self.has_repeated = not change
            return change if change > TOLERANCE else 0.0
        # A counter or a slow average moves the gradient the same way each time. Noise does not.
        while len(samples) <= _STEADY_CHANGES:
            samples.append((yield from self.run_pass()))
            if self.distance(*(b - a for a, b in pairwise(samples[-3:]))) > _STEADY_WITHIN:
                return 0.0
        return change

    def sample_gradient(self) -> Tensor:
        """Some elements of each parameter's gradient, as it is now."""
        pieces = [torch.zeros(0, device=self._state.device)]
        for parameter in self._trained.values():
            # A partial sum on one rank can have another shape than the rank's shard.
            piece = torch.zeros(SAMPLED_ELEMENTS, device=self._state.device)
            if parameter.grad is not None:
                values = spread(local(parameter.grad).to_dense(), SAMPLED_ELEMENTS)
                piece[: len(values)] = values
            pieces.append(piece)
        return torch.cat(pieces).cpu().double().nan_to_num(0, 0, 0)

    def _sample_buffer_changes(self) -> Tensor:
        buffers, pieces = self._state.buffers, [torch.zeros(0, device="cpu")]
        for name, place in buffers.places.items():
            now, before = (
                spread(local(each).detach(), SAMPLED_ELEMENTS).cpu()
                for each in (getattr(*place), buffers.committed[name])
            )
            if now.is_floating_point() and now.shape == before.shape:
                pieces.append(now.double() - before.double())
        return torch.cat(pieces).nan_to_num(0, 0, 0)
