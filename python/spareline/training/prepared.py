"""Steps PyTorch's own optimizers on lists of local tensors that are made once.

PyTorch's code does the arithmetic, so the bits are those of `optimizer.step()`. It is given plain
aliases of the parameters and of their state, which spares a GPU the wait for DTensor's dispatch.

On a CPU the aliases are cut into batches that fit the cache, and all passes over a batch follow one
another. So clipping, the digests and an unfused optimizer's many operators read no further memory:

    digest before ─► clip a copy of the gradient ─► the optimizer ─► digest after

The gradients are only read there, because the disk and the standbys are still reading that sum.
The usual case on a CPU, Adam in float32, needs no batches: see `one_pass`. On a GPU
`FusedUpdate` does the same.
"""

import inspect
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from itertools import accumulate, compress, count, pairwise
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn, optim
from torch.optim import Optimizer

from spareline import _native
from spareline.encoding.tensors import to_device
from spareline.fused import adam
from spareline.layout import local, local_piece, local_pieces
from spareline.pytorch import torch_compat
from spareline.state import digest
from spareline.state.digest import Pending
from spareline.state.state import State
from spareline.training.one_pass import OnePass, tensors_for

# An element's update depends on no other element, so a tensor may be cut anywhere.
_ELEMENTWISE = (
    *(optim.Adadelta, optim.Adagrad, optim.Adam, optim.AdamW, optim.Adamax, optim.ASGD),
    *(optim.NAdam, optim.RAdam, optim.RMSprop, optim.Rprop, optim.SGD),
)
# A tensor's update depends on no other tensor.
_TENSORWISE = optim.Adafactor, optim.Muon
# For each of PyTorch's threads. Half of it costs more in calls than it gains in the cache.
_BATCH_FLOATS = 1 << 17
# A kernel's loop over vectors takes a divisor of this at a time. The elements that are left over
# may be rounded otherwise, so they must be the same ones whether a tensor is cut or not.
_VECTOR_FLOATS = 64


class Digests(NamedTuple):
    #: That of the weights and the moments together.
    before: Pending = Pending()
    weights_after: Pending = Pending()
    moments_after: Pending = Pending()


class _Piece(NamedTuple):
    """A parameter, or a range of its elements, with its optimizer state."""

    #: Which of the gradients is its own.
    number: int
    #: `None` for all of it, in its own shape.
    elements: slice | None
    weights: Tensor
    state: dict[str, Tensor]
    #: The weights come first.
    parts: list[digest.Part]


class _Batch:
    """Pieces of one parameter group and one type, which are stepped by one call."""

    def __init__(self, pieces: Sequence[_Piece], scratch: Tensor | None) -> None:
        self._numbers = [each.number for each in pieces]
        #: The pieces that are not whole parameters, each with its place.
        self._cuts = [(at, it.elements) for at, it in enumerate(pieces) if it.elements is not None]
        self._weights = [each.weights for each in pieces]
        self._state = {each.weights: each.state for each in pieces}
        keys = "exp_avg", "exp_avg_sq", "max_exp_avg_sq", "step"
        self._adam = [[each.state[key] for each in pieces if key in each.state] for key in keys]
        if scratch is not None:
            self.words = (
                digest.words_of(each.parts[0] for each in pieces),
                digest.words_of(part for each in pieces for part in each.parts[1:]),
            )
            starts = list(accumulate(map(_room, pieces), initial=0))
            self._scratch = scratch[: starts[-1]]
            self._copies = [
                scratch[start : start + each.numel()].view(each.shape)
                for start, each in zip(starts, self._weights, strict=False)
            ]

    def cut(self, gradients: Sequence[Tensor]) -> list[Tensor]:
        own = list(map(gradients.__getitem__, self._numbers))
        for place, elements in self._cuts:
            own[place] = own[place].view(-1)[elements]
        return own

    def scaled_copies(self, gradients: list[Tensor], factor: Tensor | None) -> list[Tensor]:
        if gradients[0].dtype != self._scratch.dtype:  # Then `typed` has made copies.
            return gradients if factor is None else [each.mul_(factor) for each in gradients]
        if factor is not None and len(gradients) == 1:
            torch.mul(gradients[0], factor, out=self._copies[0])
            return self._copies
        torch_compat.foreach_copy_(self._copies, gradients)
        if factor is not None:
            self._scratch.mul_(factor)
        return self._copies

    def step(
        self, twin: Any, group: dict[str, Any], gradients: list[Tensor], flags: Sequence[float]
    ) -> None:
        is_reached = list(map(flags.__getitem__, self._numbers))
        if group.get("fused") and isinstance(twin, optim.Adam) and _has_only_numbers(group):
            # The Python of `step` would take half as long as this kernel does on a CPU.
            lists = [self._weights, gradients, *self._adam]
            if not all(is_reached):
                lists = [list(compress(each, is_reached)) for each in lists]
            if lists[0]:
                torch_compat.fused_adam_(lists, group)
            return
        for weights, gradient in zip(self._weights, gradients, strict=True):
            weights.grad = gradient
        twin.state = self._state
        twin.param_groups = [group | {"params": list(compress(self._weights, is_reached))}]
        twin.step(twin)
        for weights in self._weights:
            weights.grad = None  # It may be a copy, for which the next pass has no room.


class PreparedUpdate:
    """Holds for as long as the optimizers keep their tensors, and those keep their memory."""

    def __init__(
        self,
        optimizers: Sequence[Optimizer],
        parameters: Sequence[Tensor],
        state: State,
        *,
        uses_one_pass: bool,
    ) -> None:
        self._optimizers, self._is_on_cpu = optimizers, state.device.type == "cpu"
        self._threads = torch.get_num_threads()
        self._floats = _BATCH_FLOATS * self._threads
        self._numbers = {id(parameter): number for number, parameter in enumerate(parameters)}
        #: The trained tensors that no piece has, by identity.
        self._left = {id(tensor): (name, tensor) for name, tensor in state.trained.items()}
        #: The parameters whose optimizer has yet to make their state.
        self._without_state: list[int] = []
        #: Each piece advances a count of steps of its own. All but a parameter's last have copies.
        self._copied_counts: list[Tensor] = []
        self._counts: list[Tensor] = []
        #: The parameters whose writes no operator of PyTorch's counts.
        self._uncounted = [each for each in parameters if local_piece(each) is not each]
        self._uses_one_pass = uses_one_pass
        #: By the optimizer and the group's place in it. No piece has their tensors.
        self._passes: dict[tuple[Optimizer, int], OnePass] = {}
        groups = [
            [list(self._join(self._cut_group(each, nth))) for nth in range(len(each.param_groups))]
            for each in optimizers
        ]
        scratch = None
        if self._is_on_cpu:
            rooms = (sum(map(_room, it)) for each in groups for group in each for it in group)
            scratch = torch.empty(max(rooms, default=0), dtype=torch.float32, device="cpu")
        self._batches = [[[_Batch(it, scratch) for it in group] for group in of] for of in groups]
        self._words: list[tuple[_native.Words, _native.Words]] = []
        if self._is_on_cpu:
            self._words = [it.words for each in self._batches for group in each for it in group]
            left = [digest.Part(name, local(tensor)) for name, tensor in self._left.values()]
            weights = digest.words_of(it for it in left if it.name in state.parameters)
            moments = digest.words_of(it for it in left if it.name not in state.parameters)
            self._words.append((weights, moments))
        kinds = ((number, each.dtype) for number, each in enumerate(parameters))
        self._other_types = {number: kind for number, kind in kinds if kind != torch.float32}

    def typed(self, floats: Sequence[Tensor]) -> list[Tensor]:
        """Each gradient in its parameter's type."""
        gradients = list(floats)
        for number, kind in self._other_types.items():
            gradients[number] = gradients[number].to(kind)
        return gradients

    @property
    def takes_digests(self) -> bool:
        return self._is_on_cpu

    @property
    def clips_in_place(self) -> bool:
        return not self._is_on_cpu

    @property
    def needs_no_memory(self) -> bool:
        groups = (group for each in self._optimizers for group in each.param_groups)
        return not self._other_types and all(group.get("fused") for group in groups)

    def covers(self, flags: Sequence[float]) -> bool:
        """`flags` says which parameters have a gradient."""
        return not any(flags[number] for number in self._without_state)

    def has_torchs_bits(self) -> bool:
        """For the next step, with the optimizers' present settings."""
        for (optimizer, nth), one_pass in self._passes.items():
            group = optimizer.param_groups[nth]
            if not one_pass.agrees(group, partial(_step_others, optimizer, group)):
                return False
        return True

    def run(
        self, gradients: Sequence[Tensor], flags: Sequence[float], factor: Tensor | None
    ) -> Digests:
        """Steps on the gradients times `factor`. The digests are 0 unless it `takes_digests`."""
        if factor is not None and not self._is_on_cpu:
            torch_compat.foreach_mul_(list(gradients), float(factor) if factor.is_cpu else factor)
        digests = [
            one_pass.step(optimizer.param_groups[nth], gradients, flags, factor)
            for (optimizer, nth), one_pass in self._passes.items()
        ]
        sweep, numbers = _native.Sweep(self._words, self._threads), count()
        if self._counts:
            torch_compat.foreach_copy_(self._copied_counts, self._counts)
        for optimizer, groups in zip(self._optimizers, self._batches, strict=True):
            with _stepping(optimizer) as twin:
                for group, batches in zip(optimizer.param_groups, groups, strict=True):
                    # Some of the `foreach` forms use the gradients as scratch memory.
                    must_copy = self._is_on_cpu and (factor is not None or group.get("foreach"))
                    for batch in batches:
                        sweep.reach(next(numbers))
                        own = batch.cut(gradients)
                        own = batch.scaled_copies(own, factor) if must_copy else own
                        batch.step(twin, group, own, flags)
        # A cache of the weights in another type may go by this count.
        torch.autograd.graph.increment_version(self._uncounted)
        sweep.reach(next(numbers))
        return Digests(*(Pending(sum(it)) for it in zip(sweep.end(), *digests, strict=True)))

    def _cut_group(self, optimizer: Optimizer, nth: int) -> Iterator[_Piece]:
        """Also makes the group's `OnePass`."""
        may_cut = self._is_on_cpu and type(optimizer) in _ELEMENTWISE
        group, in_one_pass = optimizer.param_groups[nth], {}
        for parameter in sorted(group["params"], key=lambda each: str(each.dtype)):
            if (number := self._numbers.get(id(parameter))) is None:
                continue
            if not _is_complete(held := optimizer.state.get(parameter, {}), optimizer, group):
                self._without_state.append(number)
            elif self._uses_one_pass and (tensors := tensors_for(optimizer, parameter, held)):
                in_one_pass[number] = [self._left.pop(id(each)) for each in tensors]
                self._uncounted.append(local_piece(parameter))
            else:
                yield from self._cut(number, parameter, held, may_cut=may_cut)
        if in_one_pass:
            self._passes[optimizer, nth] = OnePass(in_one_pass)

    def _cut(
        self, number: int, parameter: Tensor, held: Mapping[str, Tensor], *, may_cut: bool
    ) -> Iterator[_Piece]:
        names = [self._left.pop(id(each))[0] for each in (parameter, *held.values())]
        tensors = [local(each) for each in (parameter, *held.values())]
        size, shapes = tensors[0].numel(), {each.shape for each in tensors if each.dim()}
        # Each of several threads has elements left over, unless its share is whole vectors.
        is_even = self._threads == 1 or size % (self._threads * _VECTOR_FLOATS) == 0
        if not (may_cut and is_even and len(shapes) == 1 and size >= 2 * self._floats):
            state = dict(zip(held, tensors[1:], strict=True))
            yield _Piece(number, None, tensors[0], state, list(map(digest.Part, names, tensors)))
            return
        for start, stop in pairwise([*range(0, size - self._floats + 1, self._floats), size]):
            cut, parts = [], []
            for name, tensor in zip(names, tensors, strict=True):
                if tensor.dim():
                    cut.append(tensor.view(-1)[start:stop])
                    parts.append(digest.Part(name, cut[-1], start))
                elif stop == size:
                    cut.append(tensor)
                    parts.append(digest.Part(name, tensor))
                else:
                    cut.append(tensor.clone())
                    self._copied_counts.append(cut[-1])
                    self._counts.append(tensor)
            state = dict(zip(held, cut[1:], strict=True))
            yield _Piece(number, slice(start, stop), cut[0], state, parts)

    def _join(self, pieces: Iterable[_Piece]) -> Iterator[list[_Piece]]:
        batch: list[_Piece] = []
        floats = 0
        for piece in pieces:
            is_full = self._is_on_cpu and floats + _room(piece) > self._floats
            if batch and (is_full or piece.weights.dtype != batch[0].weights.dtype):
                yield batch
                batch, floats = [], 0
            batch.append(piece)
            floats += _room(piece)
        if batch:
            yield batch


class FusedUpdate:
    """Stands in for a `PreparedUpdate` on a GPU, if `fused.adam` can step every trained tensor."""

    takes_digests, clips_in_place, needs_no_memory = True, False, True

    def __init__(
        self,
        optimizers: Sequence[Optimizer],
        groups: Mapping[tuple[Optimizer, int], Mapping[int, adam.Member]],
        state: State,
    ) -> None:
        self._optimizers, self._device = optimizers, state.device
        self._kernels = {at: adam.FusedAdam(it, state.device) for at, it in groups.items()}
        weights = [it for name, it in state.trained.items() if name in state.parameters]
        self._uncounted = list({id(it): it for it in (*weights, *local_pieces(weights))}.values())

    @classmethod
    def of(
        cls, optimizers: Sequence[Optimizer], parameters: Sequence[Tensor], state: State
    ) -> "FusedUpdate | None":
        if not adam.is_used(optimizers, state.device):
            return None
        numbers = {id(parameter): number for number, parameter in enumerate(parameters)}
        names = {id(tensor): name for name, tensor in state.trained.items()}
        groups: dict[tuple[Optimizer, int], dict[int, adam.Member]] = defaultdict(dict)
        for optimizer in optimizers:
            for nth, group in enumerate(optimizer.param_groups):
                for each in (it for it in group["params"] if id(it) in numbers):
                    tensors = tensors_for(optimizer, each, optimizer.state.get(each, {})) or []
                    member = [(names.pop(id(it)), local(it)) for it in tensors]
                    groups[optimizer, nth][numbers[id(each)]] = member
        return None if names else cls(optimizers, groups, state)

    def typed(self, floats: Sequence[Tensor]) -> Sequence[Tensor]:
        return floats

    def covers(self, _: Sequence[float]) -> bool:
        return True

    def has_torchs_bits(self) -> bool:
        return adam.is_used(self._optimizers, self._device)

    def run(
        self, gradients: Sequence[Tensor], flags: Sequence[float], factor: Tensor | None
    ) -> Digests:
        scale = to_device(1.0 if factor is None else factor, self._device)
        digests = torch.zeros(len(Digests._fields), dtype=torch.int64, device=self._device)
        for (optimizer, nth), kernel in self._kernels.items():
            with _stepping(optimizer):
                kernel.step(optimizer.param_groups[nth], gradients, flags, scale, digests)
        torch.autograd.graph.increment_version(self._uncounted)
        return Digests(*(Pending(0, (each,)) for each in digests))


Prepared = PreparedUpdate | FusedUpdate


class Preparation:
    """Keeps an update for as long as it holds."""

    def __init__(self, optimizers: Sequence[Optimizer], state: State) -> None:
        self._optimizers, self._state = optimizers, state
        self._uses_one_pass = True
        adam.is_used(optimizers, state.device)  # An update has no time to compile that.
        self.forget()

    def forget(self) -> None:
        """Lets go of the tensors, which are about to be replaced."""
        self._made_for: object = None
        self._update: Prepared | None = None

    def update(self, parameters: Sequence[Tensor], *, is_in_place: bool) -> Prepared | None:
        """`None` if only `optimizer.step()` will do. `is_in_place` is as for `State.digest`."""
        memory = self._state.trained_memory(is_in_place=is_in_place)
        groups = [group for each in self._optimizers for group in each.param_groups]
        # A schedule may move the momentum, but without any there is no state for it.
        kinds = [(list(map(id, it["params"])), bool(it.get("momentum"))) for it in groups]
        if (now := (memory, kinds, torch.get_num_threads())) != self._made_for:
            self._made_for, self._update = now, None
            if memory is not None and self._is_possible(parameters):
                self._update = self._make(parameters)
        if self._update is not None and not self._update.has_torchs_bits():
            self._uses_one_pass = False
            self._update = self._make(parameters)
        return self._update

    @torch.inference_mode(False)
    def _make(self, parameters: Sequence[Tensor]) -> Prepared:
        optimizers, uses_one_pass = self._optimizers, self._uses_one_pass
        if fused := FusedUpdate.of(optimizers, parameters, self._state):
            return fused
        uses_one_pass &= self._state.device.type == "cpu"
        return PreparedUpdate(optimizers, parameters, self._state, uses_one_pass=uses_one_pass)

    def _is_possible(self, parameters: Sequence[Tensor]) -> bool:
        tensors = self._state.trained.values()
        pieces = local_pieces(tensors)
        is_whole = all(local_piece(each) is each for each in parameters)
        # Adafactor takes an epsilon from the type of the first tensor in each call.
        has_one_type = len({each.dtype for each in parameters}) == 1
        known = _ELEMENTWISE + _TENSORWISE * (is_whole and has_one_type)
        groups = [group for each in self._optimizers for group in each.param_groups]
        buffers = local_pieces(getattr(*place) for place in self._state.buffers.places.values())
        return (
            all(type(each) in known and not hasattr(each, "found_inf") for each in self._optimizers)
            and not any(group.get("differentiable") for group in groups)
            and all(each.grad_dtype in (None, each.dtype) for each in parameters)
            and all(type(each) in (Tensor, nn.Parameter) for each in pieces)
            and len(set(map(id, tensors))) == len(tensors)
            and not _overlap([*pieces, *{id(each): each for each in buffers}.values()])
        )


def _twin_of(optimizer: Optimizer) -> Any:
    """It has the same settings and no hooks."""
    twin = object.__new__(type(optimizer))
    vars(twin).update(vars(optimizer), step=inspect.unwrap(type(optimizer).step))
    return twin


@contextmanager
def _stepping(optimizer: Optimizer) -> Iterator[Any]:
    """Gives its twin. The block counts as a step of the original."""
    name = f"Optimizer.step#{type(optimizer).__name__}.step"
    with torch.no_grad(), torch.profiler.record_function(name):
        yield _twin_of(optimizer)
    torch_compat.note_step(optimizer)


def _step_others(
    optimizer: Optimizer, group: dict[str, Any], states: dict[Tensor, dict[str, Tensor]]
) -> None:
    twin = _twin_of(optimizer)
    twin.state, twin.param_groups = states, [group | {"params": list(states)}]
    with torch.no_grad():
        twin.step(twin)


def _is_complete(held: Mapping[str, Any], optimizer: Optimizer, group: Mapping[str, Any]) -> bool:
    """Whether a step adds no entry to this state of a parameter. A piece's would not be saved."""
    if type(optimizer) is optim.SGD and not group["momentum"]:
        return True
    return "momentum_buffer" in held if type(optimizer) in (optim.SGD, optim.Muon) else bool(held)


def _room(piece: _Piece) -> int:
    """In floats, so that the next piece is aligned as a fresh tensor would be."""
    return -(-piece.weights.numel() // _VECTOR_FLOATS) * _VECTOR_FLOATS


def _has_only_numbers(group: Mapping[str, Any]) -> bool:
    return Tensor not in map(type, (group["lr"], *group["betas"]))


def _overlap(tensors: Iterable[Tensor]) -> bool:
    """The order of the writes would then matter, and a digest could miss a later one."""
    spans = sorted((each.data_ptr(), each.nbytes) for each in tensors if each.numel())
    return any(start + size > following for (start, size), (following, _) in pairwise(spans))
