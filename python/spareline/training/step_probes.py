"""Tests, before the first step of a run from the store, whether the body samples by the step.

The step counts from 1 again, so such a body would repeat the earlier run's samples. A schedule
follows the step too, but only changes what is made of the batch. So these passes compare what the
model is called with, in two steps and for two batches.

All ranks of a group run these passes together, so each decision rests on what `gather` returns.
"""

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from typing import NamedTuple

import torch
from torch import Tensor, nn

from spareline.data.batch import BatchId, seed_everything
from spareline.data.fingerprint import tensors_of
from spareline.heuristics import Check, unless_unreadable
from spareline.tensors import local, spread
from spareline.training.probes import TOLERANCE, Passes, Probes

_SAMPLED_ELEMENTS = 4096
# Gradients that are closer than this share of their norm differ only by rounding.
_SAME = 1e-5


class _Input(NamedTuple):
    shape: tuple[int, ...]
    values: Tensor
    #: Whether it is one vector of floats, perhaps repeated for each sample.
    is_one_vector: bool

    def may_be_samples(self) -> bool:
        """A mask and the embedding of a noise level follow a schedule whatever the batch is."""
        return not self.is_one_vector and len(self.values.unique()) > 2

    def equals(self, other: "_Input | None") -> bool:
        return other is not None and self.shape == other.shape and self.values.equal(other.values)


class _Pass(NamedTuple):
    #: By the module, the number of its call, and the path in its arguments.
    inputs: dict[tuple[str, int, str], _Input]
    gradient: Tensor


def check_samples_ignore_step(
    probes: Probes,
    model: nn.Module,
    offer: Callable[[BatchId, int], Iterator[object]],
    own: BatchId,
    other: BatchId,
) -> Passes[None]:
    """`offer` has the body take a warm-up pass for that of one of these batches and a step."""

    def run(batch_id: BatchId, step: int, seed: int) -> Passes[_Pass]:
        return _observe(probes, model, offer(batch_id, step), seed)

    first, second = (yield from run(own, 1, own.seed)), (yield from run(own, 2, own.seed))
    has_inputs = any(probes.gather(bool(first.inputs)))

    def differ(a: _Pass, b: _Pass) -> bool:
        """The batch may reach only the loss or a compiled model, or need a gradient itself."""
        ours = any(not v.equals(b.inputs.get(k)) for k, v in a.inputs.items())
        return any(probes.gather(ours)) or probes.distance(a.gradient, b.gradient) > TOLERANCE

    moved = _moved(first, second)
    is_by_step = False
    if any(probes.gather(bool(moved))) if has_inputs else differ(first, second):
        # Either the batch chooses nothing, or the step adds the same to any batch and any noise.
        third = yield from run(other, 1, own.seed)
        is_by_step = not (
            differ(first, third) or differ(second, (yield from run(other, 2, own.seed)))
        )
        # Where the batch does not reach this rank's gradient, any input may be the sample.
        if (first.gradient - third.gradient).norm() >= _SAME * first.gradient.norm():
            moved = [
                k for k in moved if any(it.inputs[k].may_be_samples() for it in (first, second))
            ]
        if has_inputs and not is_by_step:
            theirs = (yield from run(other, 1, other.seed)), (yield from run(other, 2, other.seed))
            found = ([it.inputs.get(key) for it in (first, second, *theirs)] for key in moved)
            is_by_step = any(probes.gather(any(map(_moves_alike, found))))
    if is_by_step and not probes.provoked_errors:
        Check.STEP_SAMPLES.refuse(
            "the loop's body chooses samples by the step, which counts from 1 again, so it would "
            "repeat those of the run that --from-store names",
            "choose them by run.batch_id.indices(batch_size, len(dataset)) and leave out those "
            "that are used, or add that run's steps to run.current_step and skip this check",
        )
    change = probes.distance(first.gradient, (yield from run(own, 1, own.seed)).gradient)
    limit = TOLERANCE if any(probes.gather(probes.may_be_noisy)) else _SAME
    if change > limit and Check.HIDDEN_STATE.is_on and not probes.provoked_errors:
        Check.STEP_SAMPLES.refuse(
            "a warm-up pass for step 2, which tests that the loop's body does not choose samples "
            "by the step, has set something that step 1 would now train with",
            "compute that value from run.current_step in every pass, step 1 included",
        )


def _moved(first: _Pass, second: _Pass) -> list[tuple[str, int, str]]:
    """The inputs that follow the step. One number beside other inputs is a schedule's value."""
    varied = [k for k, it in first.inputs.items() if len(it.values.unique()) > 1]
    shared = (k for k in varied or first.inputs if k in second.inputs)
    return [k for k in shared if not first.inputs[k].equals(second.inputs[k])]


def _moves_alike(found: list[_Input | None]) -> bool:
    """Whether the change from the first to the second is that from the third to the fourth."""
    values = [it.values for it in found if it and found[0] and it.shape == found[0].shape]
    if len(values) < len(found):
        return False
    ours, theirs = values[1] - values[0], values[3] - values[2]
    return bool((ours - theirs).norm() <= TOLERANCE * ours.norm())


def _is_one_vector(tensor: Tensor) -> bool:
    if not tensor.is_floating_point() or tensor.dim() < 2:
        return tensor.is_floating_point()
    rows = tensor.flatten(0, -2)
    return bool((rows == rows[:1]).all())


def _observe(
    probes: Probes, model: nn.Module, warmup_pass: Iterator[object], seed: int
) -> Passes[_Pass]:
    """Begins the pass with this seed, and notes the arguments of modules that have no gradient."""
    inputs: dict[tuple[str, int, str], _Input] = {}
    names, calls = {module: name for name, module in model.named_modules()}, Counter[str]()

    def enter(module: nn.Module, *arguments: object) -> None:
        if torch.compiler.is_compiling() or not torch.is_grad_enabled():
            return
        calls[name := names.get(module, "")] += 1
        for path, tensor in tensors_of(arguments):
            with unless_unreadable:
                if not tensor.requires_grad:
                    values = spread(local(tensor), _SAMPLED_ELEMENTS).to(
                        "cpu", torch.float64, copy=True
                    )
                    inputs[name, calls[name], path] = _Input(
                        tuple(tensor.shape),
                        values.nan_to_num(0, 0, 0),
                        _is_one_vector(local(tensor)),
                    )

    def seeded() -> Iterator[object]:
        for batch in warmup_pass:
            seed_everything(seed)
            yield batch

    with ExitStack() as hooks:
        for module in names:
            if not isinstance(module, torch.jit.ScriptModule):
                hooks.enter_context(module.register_forward_pre_hook(enter, with_kwargs=True))
        gradient = yield from probes.sample_of(seeded())
    return _Pass(inputs, gradient)
