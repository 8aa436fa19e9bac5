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
The gradient of such a pass is not handed in. The test comes first, on the same batch, and then the
pass once more.
"""

import math
from collections.abc import Callable, Collection, Hashable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import partial, reduce
from typing import NamedTuple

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
_DRAWN_ELEMENTS = (1 << 14) + 1
#: Into how many grades an octave of factors is divided. Rounding to bfloat16 spans a fine one.
FINE_GRADES, COARSE_GRADES = 128, 2

#: It is called with what the loop has left of a gradient.
Look = Callable[[str, Tensor], None]


class Enlarged:
    """One pass whose gradients are made large. `size` is a share of the largest safe norm."""

    def __init__(
        self, device: torch.device, size: float, seeds: Collection[int], look: Look | None
    ) -> None:
        """With `seeds`, each gradient is replaced by a sum of random ones, one for each seed."""
        self._device, self._size, self._seeds, self._look = device, size, seeds, look
        #: Each parameter whose gradient was enlarged, and the norm that this gave.
        self._enlarged: dict[str, tuple[nn.Parameter, Tensor]] = {}
        self._generators = self._read_generators()
        #: The norm that the loop has left of each gradient, as a share of the largest safe norm.
        self.left: dict[str, float] = {}
        self.noisy: list[str] = []
        #: The gradients whose norm the loop has changed at all.
        self.changed: list[str] = []
        self._not_finite: set[str] = set()
        #: Those that autograd had not left finite, but the loop has.
        self.mended: list[str] = []

    @contextmanager
    def body(
        self, parameters: Mapping[str, nn.Parameter], assigned: Collection[str]
    ) -> Iterator[None]:
        """Lasts from the start of the loop's body to `run.step`."""
        with _on_gradients(parameters, assigned, self._enlarge):
            yield
        has_drawn = self._read_generators() != self._generators
        for name in self._not_finite:
            if (values := _values(parameters[name].grad)) is None or values.isfinite().all():
                self.mended.append(name)
        for name, (parameter, before) in self._enlarged.items():
            if (values := _values(parameter.grad)) is None:
                self.left[name] = 0.0
                continue
            self.left[name] = (norm := float(_norm(values))) / _large_norm(parameter)
            self.changed += [name] if norm != float(before) else []
            if self._look is not None:
                self._look(name, values)
            if has_drawn and values.numel() > 1 and 0 < abs(float(_first(values))) < _NOISE_MAX:
                self.noisy.append(name)

    def _enlarge(self, name: str, parameter: nn.Parameter, values: Tensor) -> None:
        self._generators = self._read_generators()
        self._enlarged.pop(name, None)
        if self._seeds:
            size = self._size * _large_norm(parameter) / math.sqrt(values.numel())
            parts = [_random_like(values, seed) for seed in self._seeds]
            values.copy_(reduce(torch.add, parts) * size)
            self._enlarged[name] = parameter, _norm(values)
            return
        if not _norm(values).isfinite():
            self._not_finite.add(name)
            return
        if values.numel() > 1:
            _first(values).zero_()
        if (norm := float(_norm(values))) > 0:
            values.copy_(values.float().div(norm).mul_(self._size * _large_norm(parameter)))
            self._enlarged[name] = parameter, _norm(values)

    def _read_generators(self) -> list[bytes]:
        states = [torch.get_rng_state()]
        if self._device.type == "cuda":
            states.append(torch.cuda.get_rng_state(self._device))
        _, keys, position, *_ = np.random.get_state()
        return [np.asarray(each).tobytes() for each in (keys, position, *map(Tensor.numpy, states))]


class Limits:
    """Finds elements that are held at a limit, even if they are too few to show in a norm.

    Such an element stays as it is when the gradient is halved. So does one that the loop masks and
    then adds something to, but that one also keeps its sign when the gradient is negated.
    """

    def __init__(self, names: Collection[str]) -> None:
        self._names = names
        #: In host memory, since a GPU has no room for a second gradient.
        self._whole: dict[str, Tensor] = {}
        self._stuck: dict[str, Tensor] = {}
        self.limited: list[str] = []

    @property
    def has_suspects(self) -> bool:
        return bool(self._stuck)

    def see_whole(self, name: str, values: Tensor) -> None:
        if name in self._names:
            self._whole[name] = values.to("cpu", copy=True)

    def see_halved(self, name: str, values: Tensor) -> None:
        if (held := self._whole.pop(name, None)) is not None:
            # Halving may also leave a number as it is because that has no bits to spare.
            has_no_bits = (held.abs() < torch.finfo(held.dtype).tiny) | ~held.isfinite()
            held.masked_fill_((held != values.cpu()) | has_no_bits, 0)
            if held.any():
                self._stuck[name] = held

    def see_negated(self, name: str, values: Tensor) -> None:
        if name in self._stuck and (self._stuck[name].sign() * values.cpu() < 0).any():
            self.limited.append(name)


class Edit(NamedTuple):
    """What the loop has done to one gradient since autograd last added to it."""

    #: Autograd's count. It shows clipping below the limit, but misses `.data` and numpy.
    writes: int
    #: The norms.
    before: float = 0.0
    after: float = 0.0

    @property
    def has_changed(self) -> bool:
        return self.before != self.after and math.isfinite(self.after)

    @property
    def octaves(self) -> float:
        """The binary logarithm of the factor. A gradient that is or was zero has none."""
        has_factor = 0 < self.before < math.inf and 0 < self.after < math.inf
        return math.log2(self.after / self.before) if has_factor else math.inf


def kinds_of(edits: Mapping[str, Edit], grades: Collection[int]) -> set[Hashable]:
    """Two factors are of a kind if they round alike, with so many grades in each octave.

    Without any grades, a coarse factor that one gradient has had is no news in another.
    """
    kinds: set[Hashable] = {(name, it.writes) for name, it in edits.items() if it.writes}
    for name, it in edits.items():
        if it.has_changed:
            kinds.add((name, it.writes, math.isfinite(it.before)))
            kinds.add((it.writes, round(COARSE_GRADES * it.octaves, 0)))
            kinds |= {(name, it.writes, n, round(n * it.octaves, 0)) for n in grades}
    return kinds


def are_alike(edits: Mapping[str, Edit], again: Mapping[str, Edit]) -> bool:
    """Whether a second pass on the same batch has made each change that the first has."""
    pairs = [(it, again.get(name, Edit(0))) for name, it in edits.items()]
    # Kernels that are not deterministic give the edit another gradient to work on.
    spreads = (abs(Edit(0, ours.before, theirs.before).octaves) for ours, theirs in pairs)
    tolerance = 1 / FINE_GRADES + 4 * max(filter(math.isfinite, spreads), default=0)
    return all(
        theirs.has_changed
        and theirs.writes == ours.writes
        and math.isclose(theirs.octaves, ours.octaves, abs_tol=tolerance)
        for ours, theirs in pairs
        if ours.has_changed
    )


class EditWatch:
    """Compares each gradient at `run.step` with what autograd had made of it."""

    def __init__(self, parameters: Mapping[str, nn.Parameter]) -> None:
        self._parameters = parameters
        #: The parameters whose `grad` the script assigns, from `torch.autograd.grad`.
        self.assigned: set[str] = set()
        #: Each gradient's count of writes and its norm, when autograd had last added to it.
        self._accumulated: dict[str, tuple[int, Tensor]] = {}
        self._writes: dict[str, int] = {}
        #: A row of those norms, and one of the norms at `run.step`.
        self._norms: Tensor | None = None
        # Under compiled autograd, Dynamo would otherwise trace it.
        self._hook = torch.compiler.disable(self._note_accumulated)

    @contextmanager
    def body(self, *, is_first: bool) -> Iterator[None]:
        self._accumulated, self._writes, self._norms = {}, {}, None
        with _on_gradients(self._parameters, self.assigned, self._hook):
            yield
        self._writes = {name: _count_writes(each) for name, each in self._parameters.items()}
        before, after = [], []
        for name, (writes, norm) in self._accumulated.items():
            self._writes[name] = max(0, self._writes[name] - writes)
            values = _values(self._parameters[name].grad)
            before.append(norm)
            after.append(torch.zeros_like(norm) if values is None else _norm(values))
        if before:
            self._norms = torch.stack(before + after).view(2, -1)
        if is_first:
            others = (it for it in self._parameters.items() if it[0] not in self._accumulated)
            self.assigned |= {name for name, each in others if _values(each.grad) is not None}

    def _note_accumulated(self, name: str, parameter: nn.Parameter, values: Tensor) -> None:
        self._accumulated[name] = _count_writes(parameter), _norm(values)

    def may_have_other_than(self, known: set[Hashable]) -> Tensor | bool:
        """If not, the latest pass has no new kind of edit. This does not wait for the device."""
        if any(count and (name, count) not in known for name, count in self._writes.items()):
            return True
        return self._norms is not None and (self._norms[0] != self._norms[1]).any()

    def edits(self) -> dict[str, Edit]:
        """Those of the latest pass. This waits for the device."""
        rows = [] if self._norms is None else self._norms.T.tolist()
        norms = dict(zip(self._accumulated, rows, strict=True))
        return {name: Edit(count, *norms.get(name, ())) for name, count in self._writes.items()}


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
    drawn = torch.randn(min(values.numel(), _DRAWN_ELEMENTS), generator=generator, device="cpu")
    repeated = drawn.pow(3).to(values.device).repeat(-(-values.numel() // len(drawn)))
    return repeated[: values.numel()].view(values.shape)


def _norm(values: Tensor) -> Tensor:
    norm: Tensor = torch.linalg.vector_norm(values, dtype=torch.float32)
    return norm


def _large_norm(parameter: nn.Parameter) -> float:
    return _LARGE_NORM_FLOAT16 if parameter.dtype == torch.float16 else _LARGE_NORM


def _first(values: Tensor) -> Tensor:
    return values[(0,) * values.dim()]
