"""Finds code that clips gradients, or adds noise to them, between `backward` and `run.step`.

Under DistributedDataParallel such code sees the averaged gradient, but here it sees one group's.
To scale or mask before averaging gives the same result. To clip or to add noise does not.

`Enlarged` tells the two apart in a pass that is thrown away. It makes each gradient very large as
soon as autograd has produced it, and sets one element to zero. What scaling and masking leave is in
proportion to that size, and what clipping leaves is not. Noise shows in the element that was zero.
It does not matter how the loop writes to `grad`. A limit that grows with the gradient is in
proportion too, so any edit must also leave of a sum of two gradients the sum of what it leaves of
each.

An edit may begin at any step. So `EditWatch` looks in every pass for one that has not been tested.
The gradient of such a pass is not handed in. The test comes first, and then the pass once more.
"""

import math
from collections.abc import Callable, Collection, Hashable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import partial, reduce
from itertools import compress

import numpy as np
import torch
from torch import Tensor, nn

from spareline.tensors import local
from spareline.torch_compat import count_writes

# The sum of the squares of a whole model's gradient stays finite in float32.
_LARGE_NORM = 2.0**40
_LARGE_NORM_FLOAT16 = 2.0**12
# Noise is smaller than this.
_NOISE_MAX = 2.0**8
_WATCHED_ELEMENTS = 1 << 14


class Enlarged:
    """One pass whose gradients are made large. `size` is a share of the largest safe norm."""

    def __init__(self, device: torch.device, size: float, seeds: Collection[int] = ()) -> None:
        """With `seeds`, each gradient is replaced by a sum of random ones, one for each seed."""
        self._device, self._size, self._seeds = device, size, seeds
        self._enlarged: dict[str, nn.Parameter] = {}
        self._generators = self._read_generators()
        #: The norm that the loop has left of each gradient, as a share of the largest safe norm.
        self.left: dict[str, float] = {}
        self.noisy: list[str] = []

    @contextmanager
    def body(
        self, parameters: Mapping[str, nn.Parameter], assigned: Collection[str]
    ) -> Iterator[None]:
        """Lasts from the start of the loop's body to `run.step`."""
        with _on_gradients(parameters, assigned, self._enlarge):
            yield
        has_drawn = self._read_generators() != self._generators
        for name, parameter in self._enlarged.items():
            if (values := _values(parameter.grad)) is None:
                self.left[name] = 0.0
                continue
            self.left[name] = float(_norm(values)) / _large_norm(parameter)
            if has_drawn and values.numel() > 1 and 0 < abs(float(_first(values))) < _NOISE_MAX:
                self.noisy.append(name)

    def _enlarge(self, name: str, parameter: nn.Parameter, values: Tensor) -> None:
        self._generators = self._read_generators()
        self._enlarged.pop(name, None)
        if self._seeds:
            size = self._size * _large_norm(parameter) / math.sqrt(values.numel())
            parts = [_random_like(values, seed) for seed in self._seeds]
            values.copy_(reduce(torch.add, parts) * size)
            self._enlarged[name] = parameter
            return
        if values.numel() > 1:
            _first(values).zero_()
        if 0 < (norm := float(_norm(values))) < math.inf:
            values.copy_(values.float().div(norm).mul_(self._size * _large_norm(parameter)))
            self._enlarged[name] = parameter

    def _read_generators(self) -> list[bytes]:
        states = [torch.get_rng_state()]
        if self._device.type == "cuda":
            states.append(torch.cuda.get_rng_state(self._device))
        _, keys, position, *_ = np.random.get_state()
        return [np.asarray(each).tobytes() for each in (keys, position, *map(Tensor.numpy, states))]


class EditWatch:
    """Describes what the loop does to its gradients, cheaply enough for every step.

    Autograd counts the writes to each gradient, which shows torch's own clipping functions at once.
    It misses `.data` and numpy, so each step also compares a part of one gradient before and after.
    """

    def __init__(self, parameters: Mapping[str, nn.Parameter]) -> None:
        self._parameters, self._names = parameters, list(parameters)
        #: The parameters whose `grad` the script assigns, from `torch.autograd.grad`.
        self.assigned: set[str] = set()
        self._writes: set[Hashable] = set()
        self._norms: list[tuple[Tensor, Tensor | None]] = []

    @contextmanager
    def body(self, step: int | None) -> Iterator[None]:
        """Without a step, it watches every gradient."""
        names = self._names if step is None else [self._names[step % len(self._names)]]
        watched = {name: self._parameters[name] for name in names}
        before: dict[str, Tensor] = {}
        accumulated: dict[str, int] = {}

        def measure(name: str, parameter: nn.Parameter, values: Tensor) -> None:
            before[name], accumulated[name] = _norm_of_part(values), _count_writes(parameter)

        with _on_gradients(watched, self.assigned, measure):
            yield
        writes = list(map(_count_writes, self._parameters.values()))
        self._writes = set(compress(enumerate(writes), writes))
        # Otherwise clipping would look like one more backward pass, which other steps may have.
        later = (_count_writes(watched[name]) - count for name, count in accumulated.items())
        self._writes |= {("after backward", count) for count in later if count > 0}
        after = {name: _values(each.grad) for name, each in watched.items()}
        self._norms = [
            (norm, None if (values := after[name]) is None else _norm_of_part(values))
            for name, norm in before.items()
        ]
        if step is None:
            self.assigned |= {k for k in watched if after[k] is not None and k not in before}

    def may_have_other_than(self, known: set[Hashable]) -> Tensor | bool:
        """If not, `take_edits` will find nothing new. This does not wait for the device."""
        if not self._writes <= known:
            return True
        changes = [before != (0 if after is None else after) for before, after in self._norms]
        return reduce(torch.logical_or, changes) if changes else False

    def take_edits(self) -> set[Hashable]:
        """The kinds of edit in the latest pass. This waits for the device."""
        edits = self._writes
        for norms in self._norms:
            before, after = (0.0 if each is None else float(each) for each in norms)
            if before != after and math.isfinite(before + after):
                # Factors within a half power of two of one another count as the same edit.
                edits.add(round(2 * math.log2(after / before)) if before and after else "masked")
        self._writes, self._norms = set(), []
        return edits


@contextmanager
def _on_gradients(
    parameters: Mapping[str, nn.Parameter],
    assigned: Collection[str],
    call: Callable[[str, nn.Parameter, Tensor], None],
) -> Iterator[None]:
    """Calls `call` with each gradient that autograd produces. It may write to the gradient."""

    def on_accumulated(name: str, parameter: nn.Parameter) -> None:
        if (values := _values(parameter.grad)) is not None:
            call(name, parameter, values)

    def on_returned(name: str, gradient: Tensor | None) -> Tensor | None:
        # Autograd may hand the same tensor to several parameters.
        if gradient is not None and (values := _values(gradient := gradient.clone())) is not None:
            call(name, parameters[name], values)
        return gradient

    with ExitStack() as hooks:
        for name, each in parameters.items():
            if each.requires_grad and name in assigned:
                hooks.enter_context(each.register_hook(partial(on_returned, name)))
            elif each.requires_grad:
                hook = partial(on_accumulated, name)
                hooks.enter_context(each.register_post_accumulate_grad_hook(hook))
        yield


def _count_writes(parameter: nn.Parameter) -> int:
    return 0 if (gradient := parameter.grad) is None else count_writes(gradient)


def _values(gradient: Tensor | None) -> Tensor | None:
    """This rank's part of the gradient, unless it is sparse or will be differentiated again."""
    if gradient is None or gradient.requires_grad or gradient.layout != torch.strided:
        return None
    values = local(gradient)
    return values if values.numel() else None


def _random_like(values: Tensor, seed: int) -> Tensor:
    """Its tails are long, so that a limit at some multiple of its mean is reached."""
    generator = torch.Generator("cpu").manual_seed(seed)
    drawn = torch.randn(
        min(values.numel(), _WATCHED_ELEMENTS + 1), generator=generator, device="cpu"
    )
    repeated = drawn.pow(3).to(values.device).repeat(-(-values.numel() // len(drawn)))
    return repeated[: values.numel()].view(values.shape)


def _norm(values: Tensor) -> Tensor:
    norm: Tensor = torch.linalg.vector_norm(values, dtype=torch.float32)
    return norm


def _norm_of_part(values: Tensor) -> Tensor:
    return _norm(values.flatten()[:_WATCHED_ELEMENTS])


def _large_norm(parameter: nn.Parameter) -> float:
    return _LARGE_NORM_FLOAT16 if parameter.dtype == torch.float16 else _LARGE_NORM


def _first(values: Tensor) -> Tensor:
    return values[(0,) * values.dim()]
