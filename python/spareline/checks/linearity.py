"""Tests in the warm-up that the body is linear in the gradient, where no mark can show that.

That is inside `run.scaling_gradients()`, and on the way from autograd to a buffer of
`MasterWeights`, or from `torch.func.grad` to `grad`. A further pass enlarges the gradient where it
enters such code, and shrinks it by the same power of two where it leaves. Linear code gives what
it gave before, whereas clipping leaves next to nothing.

The code may also add something that was not enlarged, which is as right before the average as after
it. That part shrinks away too, so a pass with the factor -1 measures it. A copy that goes through
several blocks shrinks in each, so a finding counts only if one block alone shows it too.

All ranks of a group run these passes together, so each decision rests on what `gather` returns.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from functools import partial
from typing import TYPE_CHECKING, Any

import torch
from torch import Tensor
from torch.func import debug_unwrap

from spareline.checks.probes import SAMPLED_ELEMENTS, Probes
from spareline.checks.requests import Passes, PassRequest, Tests
from spareline.encoding.tensors import spread
from spareline.heuristics import Check
from spareline.layout import local
from spareline.pytorch.torch_compat import gradient_of
from spareline.state.state import State

if TYPE_CHECKING:
    from spareline.parallel.sharding import Sharding

#: It takes any gradient past any usual limit, and its square past none of float32.
_FACTOR = 2.0**20
#: The share of a gradient that neither rounding nor noisy kernels take away.
_LOST_MAX = 0.25
_RAISED = "the step function raised an exception in a warm-up pass with an enlarged gradient"


def tests_of_linearity(probes: Probes, state: State, sharding: "Sharding | None") -> Tests:
    """One for each way that the latest pass has used."""
    test = _Test(probes, state, sharding)
    ways = [
        (test.in_blocks, "inside run.scaling_gradients()"),
        (test.from_derived, "on its way to the buffer of MasterWeights"),
        (test.from_torch_func, "before it assigns that to `grad`"),
    ]
    has_derived = bool(state.masters.gradients and state.masters.derived)
    has_block, has_unseen = probes.edits.ways()
    ours = has_block, has_derived, has_unseen
    return {
        f"linear {where}": partial(_check, test, way, where)
        for (way, where), *are_used in zip(ways, *probes.gather(ours), strict=True)
        if any(are_used)
    }


def _check(test: "_Test", way: "_Way", where: str) -> Passes[None]:
    name = yield from test.find_clipped(way)
    if name and way == test.in_blocks:
        name = yield from test.find_clipping_block(name)
    if name:
        Check.GRADIENT_EDITS.refuse(
            f"the loop changes the gradient of `{name}` {where}, in a way that is not linear. "
            "That is one group's gradient, whereas under DistributedDataParallel it would "
            "change the average",
            "to clip the norm, remove that code and pass `Run(clip_norm=...)`, or use the "
            "trainer's own option. Move anything else into a hook of "
            "`optimizer.register_step_pre_hook`, which sees the average",
        )


#: Enlarges the gradient by this factor while the body runs.
_Way = Callable[[float], AbstractContextManager[None]]


class _Test:
    def __init__(self, probes: Probes, state: State, sharding: "Sharding | None") -> None:
        self._probes, self._state, self._sharding = probes, state, sharding
        self._trained = {k: p for k, p in state.parameters.items() if k not in state.frozen}
        #: By how much the gradient is still enlarged at the end of the pass. It is NaN if the pass
        #: can show nothing.
        self._left_over = 1.0
        #: How many blocks the latest pass has opened.
        self._blocks = 0
        #: The sum of the norms of the float16 gradients that it was to enlarge.
        self._float16_norms = 0.0

    def find_clipping_block(self, suspect: str) -> Passes[str | None]:
        """Follows `find_clipped` for all blocks at once, which has named the `suspect`."""
        if (blocks := max(self._probes.gather(self._blocks))) == 1:
            return suspect
        for block in reversed(range(blocks)):
            if name := (yield from self.find_clipped(partial(self.in_blocks, only=block))):
                return name
        return None

    def find_clipped(self, way: _Way) -> Passes[str | None]:
        """The name of a parameter whose gradient is not linear in what `way` enlarges."""
        plain = yield from self._run(way, 1.0)
        enlarged = yield from self._run(way, factor := self._largest_factor())
        if not self._most_changed(plain, enlarged, plain):
            return None
        negated = yield from self._run(way, -1.0)
        due = (plain + negated + (plain - negated) / factor) / 2
        return self._most_changed(due, enlarged, plain)

    def _largest_factor(self) -> float:
        """With it, no sum or norm of the latest pass's gradients overflows."""
        norms = sum(self._probes.gather(self._float16_norms))
        if not 0 < norms < math.inf:
            return _FACTOR
        room = torch.finfo(torch.float16).max / norms
        return min(_FACTOR, 2.0 ** max(0, math.floor(math.log2(room))))

    def _note_sizes(self, gradients: Iterable[Tensor]) -> None:
        for each in gradients:
            if each.dtype == torch.float16:
                self._float16_norms += float(local(each).detach().float().norm())

    def _most_changed(self, due: Tensor, found: Tensor, plain: Tensor) -> str | None:
        # An overflow shows nothing. Norms hardly feel the noise of the elements.
        norms = torch.stack([due, found, plain]).norm(dim=2)
        norms = norms.where(norms.isfinite().all(0), 0)
        errors, sizes = (norms[0] - norms[1]).abs(), norms.amax(0)
        # Noise may leave an expert without a token, so then only the whole gradient counts.
        shares = (errors / (sizes.norm() if self._probes.may_be_noisy else sizes)).nan_to_num(0)
        share = shares.norm() if self._probes.may_be_noisy else max(shares.tolist(), default=0)
        name = list(self._trained)[int(shares.argmax())] if share > _LOST_MAX else None
        return next(filter(None, self._probes.gather(name)), None)

    def _run(self, way: _Way, factor: float) -> Passes[Tensor]:
        """A row of samples for each parameter."""
        probes = self._probes
        samples = torch.full([len(self._trained), SAMPLED_ELEMENTS], torch.nan, device="cpu")
        samples = samples.double()

        @contextmanager
        def around_body() -> Iterator[None]:
            self._left_over, self._blocks, self._float16_norms = 1.0, 0, 0.0
            with way(factor):
                yield
            for row, parameter in zip(samples.zero_(), self._trained.values(), strict=True):
                gradient = self._state.masters.gradients.get(parameter, gradient_of(parameter))
                if gradient is not None:
                    values = spread(local(gradient).detach().to_dense(), SAMPLED_ELEMENTS)
                    row[: len(values)] = values.real.cpu()
            samples.div_(self._left_over)

        probes.provoked_errors = errors = list[Exception]()
        probes.around_body = around_body
        try:
            yield PassRequest()
        except GeneratorExit:  # The body of a `for` loop has raised.
            Check.GRADIENT_EDITS.warn(_RAISED, "use run.train, which can go on after that")
            raise
        finally:
            probes.around_body, probes.provoked_errors = nullcontext, None
        tell = partial(probes.gather, bool(errors))
        if errors and self._sharding is not None:
            errors[0].add_note(f'{_RAISED}: call spareline.skip_checks("gradient-edits")')
            tell = partial(self._sharding.leave_pass_together, errors[0], tell)
        return samples.fill_(torch.nan) if any(tell()) else samples

    @contextmanager
    def in_blocks(self, factor: float, only: int | None = None) -> Iterator[None]:
        @contextmanager
        def around_block(gradients: list[Tensor]) -> Iterator[None]:
            own = factor if only in (None, self._blocks) else 1.0
            self._blocks += 1
            self._note_sizes(gradients)
            _scale(gradients, own)
            try:
                yield
            except Exception:
                # It would end a `for` loop. But other ranks may be waiting in the block.
                if factor == 1 or self._sharding is not None:
                    raise
                self._left_over = torch.nan
            finally:
                _scale(map(gradient_of, self._trained.values()), 1 / own)

        self._probes.edits.around_blocks = around_block
        try:
            yield
        finally:
            self._probes.edits.around_blocks = nullcontext

    @contextmanager
    def from_derived(self, factor: float) -> Iterator[None]:
        def enlarge(gradient: Tensor | None) -> Tensor | None:
            # With `create_graph`, this gradient goes into a loss.
            if gradient is None or torch.is_grad_enabled():
                return None
            self._left_over = factor
            self._note_sizes([gradient])
            return gradient * factor

        weights = {it for module in self._state.masters.derived for it in module.parameters()}
        with ExitStack() as hooks:
            for weight in (it for it in weights if it.requires_grad):
                hooks.enter_context(weight.register_hook(torch.compiler.disable(enlarge)))
            yield

    @contextmanager
    def from_torch_func(self, factor: float) -> Iterator[None]:
        """`torch.func` gets each gradient from `torch.autograd.grad`."""
        original, weights = torch.autograd.grad, {it.data_ptr() for it in self._trained.values()}

        def grad(outputs: Any, inputs: Any, *args: Any, **kwargs: Any) -> Any:
            gradients = original(outputs, inputs, *args, **kwargs)
            if torch.compiler.is_compiling() or not isinstance(inputs, Sequence):
                return gradients
            # Inside another transform it is one sample's gradient, or it goes into a loss.
            is_outermost = all(
                debug_unwrap(it, recurse=False) is debug_unwrap(it)
                for it in gradients
                if it is not None
            )
            are_weights = [debug_unwrap(it).data_ptr() in weights for it in inputs]
            if not (is_outermost and any(are_weights)):
                # The enlarged gradient may have moved these inputs, as in meta-learning.
                self._left_over = 1.0 if self._left_over == 1 else torch.nan
                return gradients
            self._left_over = factor if self._left_over == 1 else self._left_over
            pairs = zip(gradients, are_weights, strict=True)
            return tuple(it * factor if is_one and it is not None else it for it, is_one in pairs)

        torch.autograd.grad = grad
        try:
            yield
        finally:
            torch.autograd.grad = original


def _scale(gradients: Iterable[Tensor | None], factor: float) -> None:
    """In place, because the script may have other views of their memory."""
    for gradient in {it for it in gradients if it is not None}:
        values = local(gradient).detach()
        if values.layout == torch.strided:  # An expanded tensor has each element only once.
            values = values[tuple(slice(None if it else 1) for it in values.stride())]
        values.mul_(factor)
