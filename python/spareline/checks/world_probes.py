"""Tests, in extra warm-up passes, whether the loop's body takes its group for the whole run.

Such a script chooses its data by a rank that every group has, or lets a collective that DDP would
run over all ranks into its gradient. Neither does any harm in a run of one group.

All ranks of a group run these passes together, so each decision rests on what `gather` returns.
"""

import math
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from dataclasses import replace
from functools import partial
from typing import TYPE_CHECKING, Any

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.utils.module_tracker import ModuleTracker

from spareline.checks.fake_process_group import fake_process_group
from spareline.checks.probes import TOLERANCE, Probes
from spareline.checks.requests import Batch, Passes, PassRequest, Tests
from spareline.data.batch import BatchId
from spareline.data.fingerprint import Leaf, fingerprint
from spareline.encoding.tensors import spread, storage_address
from spareline.heuristics import Check
from spareline.layout import local
from spareline.parallel.process_group import (
    METHODS,
    STATISTICS_MAX,
    share_memory,
    subgroup_of,
    tensors_in,
)
from spareline.pytorch import torch_compat

if TYPE_CHECKING:
    from spareline.parallel.sharding import Sharding

#: Samples of a pass's gradient, and of what it added to the buffers.
_Observed = tuple[Tensor, Tensor]
#: Surrounds a pass with the default process group that it is to see.
_World = Callable[[], AbstractContextManager[None]]

# Gradients that are closer than this share of their norm differ only by rounding.
_SAME = 1e-5
_SAMPLED_OUTPUTS = 1024
_RAISED_IF_SKEWED = (
    "the loop raised an exception in a warm-up pass that pretends to have more ranks, to test "
    "whether the gradient depends on collectives"
)
_SPAN_ALL_GROUPS = (
    "for a count of tokens, sum the loss and pass run.step(loss, divide_by=own_count); for a "
    "running statistic, pass run.step(stats=...) and update it in Run(on_step=...); negatives and "
    "batch statistics cannot span groups"
)


def tests_of_data(
    probes: Probes, model: nn.Module, load: Callable[[BatchId], Any], first: BatchId
) -> Tests:
    """Refuses data that changes from step to step, but not from group to group.

    `load` is the script's batch function, and `first` names the first batch of group 0. If the
    batches are all alike, the body may choose the data itself, which only passes can show.
    """
    test = _SameData(probes, model, first)
    ours = _tensors_of(load, first)
    if any(probes.gather(ours is None or _tensors_of(load, test.of_other_group) != ours)):
        return {}
    if any(probes.gather(_tensors_of(load, test.of_next_step) not in (ours, None))):
        _refuse_same_data()
    return {"gradients of groups": test.by_gradients, "inputs of groups": test.by_inputs}


class _SameData:
    def __init__(self, probes: Probes, model: nn.Module, first: BatchId) -> None:
        self._probes, self._model, self._first = probes, model, first
        self.of_other_group, self.of_next_step = replace(first, group=1), replace(first, batch=1)
        #: Whether two groups get the same gradient, once this process has tried that.
        self._are_groups_alike: bool | None = None

    def by_gradients(self) -> Passes[None]:
        probes, sample = self._probes, (yield from self._compare_groups())
        if not self._are_groups_alike:
            return
        if probes.distance(sample, (yield from probes.run_pass(self.of_next_step))) > _SAME:
            _refuse_same_data()

    def by_inputs(self) -> Passes[None]:
        """The groups may differ only by dropout or noise, which one seed for all takes away."""
        if self._are_groups_alike:
            return
        gather, inputs_of = self._probes.gather, partial(_inputs_of, self._model)
        inputs = yield from inputs_of(self._first, seed := self._first.seed)
        if not all(gather(inputs == (yield from inputs_of(self.of_other_group, seed)))):
            return
        if any(gather(inputs != (yield from inputs_of(self.of_next_step, seed)))):
            if self._are_groups_alike is None:
                yield from self._compare_groups()
            if not self._are_groups_alike:
                _refuse_same_data()

    def _compare_groups(self) -> Passes[Tensor]:
        sample = yield from self._probes.run_pass(self._first)
        theirs = yield from self._probes.run_pass(self.of_other_group)
        self._are_groups_alike = self._probes.distance(sample, theirs) <= _SAME
        return sample


def _refuse_same_data() -> None:
    Check.SAME_DATA.refuse(
        "all groups would train on the same data, as they do if it is chosen by RANK or "
        "dist.get_rank(): every group has a rank 0",
        "choose it by batch_id.indices(batch_size, len(dataset)), by batch_id.seed, or with "
        "the global random generators, which Spareline seeds for each group and step",
    )


def _inputs_of(model: nn.Module, batch_id: BatchId, seed: int) -> Passes[dict[str, Leaf]]:
    """The tensors of the pass's first call into the model, if it begins with this seed."""
    inputs: dict[str, Leaf] = {}

    def note(_: nn.Module, *arguments: object) -> None:
        if not torch.compiler.is_compiling() and not inputs:
            inputs.update(_tensors(arguments))

    with ExitStack() as hooks:
        for module in model.modules():
            if not isinstance(module, torch.jit.ScriptModule):
                hooks.enter_context(module.register_forward_pre_hook(note, with_kwargs=True))
        yield PassRequest(batch_id, seed)
    return inputs


def _tensors(value: object) -> dict[str, Leaf]:
    return {path: leaf for path, leaf in fingerprint(value).items() if leaf.shape}


def _tensors_of(load: Callable[[BatchId], Any], batch_id: BatchId) -> dict[str, Leaf] | None:
    """`None` for a bad batch, which the run deals with when it gets there."""
    try:
        return _tensors(load(batch_id))
    except Exception:
        return None


def check_collectives(
    probes: Probes,
    model: nn.Module,
    sharding: "Sharding | None",
    groups: int,
    *,
    has_divisor: bool,
    per_group: Collection[tuple[int, ...]] = (),
) -> Passes[None]:
    """Refuses a gradient or a buffer that would change if other groups joined a collective.

    The user has chosen that the sums of the shapes in `per_group` cover one group.
    """
    for name, module in model.named_modules():
        if isinstance(module, nn.SyncBatchNorm) and module.training:
            Check.COLLECTIVES.refuse(
                f"`{name}` is a SyncBatchNorm, whose statistics would cover only one group",
                "use plain batch norms, if one group's batch is large enough for them",
            )
    if dist.is_initialized():
        skew = _Skew(probes, model, sharding, has_divisor=has_divisor)
        skew.per_group = per_group
        skewed = yield from _try_pass(probes, sharding, nullcontext, skew)
        if skewed is not None:
            _check_divisor(probes, skew, skewed[0], groups)
            yield from _check_skewed(probes, skew, skewed, nullcontext)
            if sharding is not None and any(probes.gather(skew.has_passed_over)):
                yield from _check_batches_apart(probes, model, sharding)
    if sharding is None:
        of_ddp = partial(_world_of_ddp, probes, groups)
        skew = _Skew(probes, model, None, has_divisor=has_divisor)
        skewed = yield from _try_pass(probes, None, of_ddp, skew)
        if skewed is not None:
            yield from _check_skewed(probes, skew, skewed, of_ddp)
            if skew.total_before_sum is not None:
                yield from _check_sum_by_hand(probes, of_ddp)


@contextmanager
def _world_of_ddp(probes: Probes, groups: int) -> Iterator[None]:
    """What the loop does to `grad` only among several ranks never reaches a step."""
    with fake_process_group(groups), probes.edits.declared():
        yield


def _try_pass(
    probes: Probes, sharding: "Sharding | None", world: _World, skew: "_Skew"
) -> Passes[_Observed | None]:
    """`None` if the loop cannot bear that pass."""
    errors: list[Exception] = []
    probes.provoked_errors = errors
    try:
        with world(), skew.applied():
            skewed = yield from _observe(probes)
    except GeneratorExit:  # The body of a `for` loop has raised.
        Check.COLLECTIVES.warn(_RAISED_IF_SKEWED, "use run.train, which can go on after that")
        raise
    probes.provoked_errors = None
    tell = partial(probes.gather, bool(errors))
    if errors and sharding is not None:
        errors[0].add_note(f'{_RAISED_IF_SKEWED}: call spareline.skip_checks("collectives")')
        have_raised = sharding.leave_pass_together(errors[0], tell)
    else:
        have_raised = tell()
    if any(have_raised):
        Check.COLLECTIVES.warn(f"{_RAISED_IF_SKEWED}, so that test is void", _SPAN_ALL_GROUPS)
        return None
    return skewed


def _check_skewed(probes: Probes, skew: "_Skew", skewed: _Observed, world: _World) -> Passes[None]:
    if not (calls := [call for of_rank in probes.gather(skew.calls) for call in of_rank]):
        return
    with world():
        what = yield from _find_change(probes, skewed)
    if what is not None:
        Check.COLLECTIVES.refuse(
            f"{what} depends on a collective in the loop ({', '.join(dict.fromkeys(calls))}), "
            "which under DDP would span all ranks, but here spans one group or is skipped",
            _SPAN_ALL_GROUPS,
        )


def _check_batches_apart(probes: Probes, model: nn.Module, sharding: "Sharding") -> Passes[None]:
    """Experts and sharded tables serve other ranks too, but each output follows from its own batch.

    Negatives and batch statistics do not, so the first rank sees it when the others change theirs.
    """
    is_first = sharding.data.rank == 0
    plain = yield from _outputs_of(model, Batch.WARMUP)
    other = yield from _outputs_of(model, Batch.WARMUP if is_first else Batch.OTHER)
    if not is_first or plain.shape != other.shape:
        plain = other = torch.zeros(0, device="cpu")
    if probes.distance(plain, other) > TOLERANCE:
        Check.COLLECTIVES.refuse(
            "the model's output depends on the batches of other ranks, through a collective that "
            "under DDP would span all ranks, but here spans one group",
            _SPAN_ALL_GROUPS,
        )


def _outputs_of(model: nn.Module, batch: Batch) -> Passes[Tensor]:
    """A sample of what the model, or each of a list of models, returns in the pass."""
    samples = [torch.zeros(0, device="cpu")]

    def note(_: nn.Module, __: object, output: object) -> None:
        if not torch.compiler.is_compiling():
            values = list(output.values()) if isinstance(output, Mapping) else output
            floats = filter(Tensor.is_floating_point, tensors_in(values))
            samples.extend(spread(local(each), _SAMPLED_OUTPUTS).cpu() for each in floats)

    with ExitStack() as hooks:
        for module in model.children() if isinstance(model, nn.ModuleList) else [model]:
            hooks.enter_context(module.register_forward_hook(note))
        yield PassRequest(batch)
    return torch.cat([each.double() for each in samples]).nan_to_num(0, 0, 0)


def _check_sum_by_hand(probes: Probes, of_ddp: _World) -> Passes[None]:
    """With identical ranks, a loop that averages its gradients must end with what it has alone."""
    with of_ddp():
        summed = yield from _observe(probes)
    if (yield from _find_change(probes, summed)):
        _refuse_sum_by_hand()


def _check_divisor(probes: Probes, skew: "_Skew", gradient: Tensor, groups: int) -> None:
    """Averaging among a group's ranks keeps the total of their gradients."""
    ours = [skew.total_before_sum or 0.0, float(gradient.sum())]
    before, after = map(math.fsum, zip(*probes.gather(ours), strict=True))
    if before and math.isclose(after * groups, before, rel_tol=TOLERANCE):
        _refuse_sum_by_hand()


def _refuse_sum_by_hand() -> None:
    Check.COLLECTIVES.refuse(
        "the loop sums its gradients with all_reduce, which spans only this group, and does not "
        "divide them by that group's dist.get_world_size()",
        "Spareline averages between groups, so remove the all_reduce and its division; in a "
        "sharded model, divide by the size of the process group and not by data_parallel_size()",
    )


def _find_change(probes: Probes, other: _Observed) -> Passes[str | None]:
    """Names what a plain pass computes differently, unless noise explains the difference."""
    plain = yield from _observe(probes)
    changes = list(map(probes.distance, other, plain))
    if max(changes) <= _SAME:
        return None
    again = yield from _observe(probes)
    noises = map(probes.distance, plain, again)
    for what, change, noise in zip(("the gradient", "a buffer"), changes, noises, strict=True):
        if change > (max(TOLERANCE, 3 * noise) if noise else _SAME):
            return what
    return None


def _observe(probes: Probes) -> Passes[_Observed]:
    gradient = yield from probes.run_pass()
    return gradient, probes.buffer_changes


class _Skew:
    """Changes the results of collectives over the data-parallel ranks, as more ranks would.

    It multiplies the elements by four and by two in turn. A normalization cannot hide that, and a
    flag that is zero stays zero. Collectives that average gradients or belong to the model's
    sharding are left alone.
    """

    def __init__(
        self, probes: Probes, model: nn.Module, sharding: "Sharding | None", *, has_divisor: bool
    ) -> None:
        self._sample_gradient = probes.sample_gradient
        self._model, self._sharding, self._has_divisor = model, sharding, has_divisor
        self._data_ranks = [0] if sharding is None else sharding.group.gather(sharding.data.rank)
        #: A description of each call that was changed.
        self.calls: list[str] = []
        #: The total of the gradient's sample when the loop began to reduce it by hand, if it did.
        self.total_before_sum: float | None = None
        #: Whether a sharded model's forward pass made a call that may belong to its sharding.
        self.has_passed_over = False
        self.per_group: Collection[tuple[int, ...]] = ()

    @contextmanager
    def applied(self) -> Iterator[None]:
        kind = type(dist.group.WORLD)
        with ExitStack() as patches:
            # C++ calls the methods of a native group without a look at its Python class.
            if is_native := kind is dist.ProcessGroup:
                patches.enter_context(torch_compat.rewriting_collectives(self._skew_native))
            for name in () if is_native else METHODS.keys() & vars(kind).keys():
                if name.replace("_", "").startswith(("allreduce", "allgather")):
                    patches.callback(setattr, kind, name, vars(kind)[name])
                    setattr(kind, name, self._wrap(kind, name))
            yield

    def _wrap(self, kind: type, name: str) -> Callable[..., Any]:
        method = getattr(kind, name)

        def skewed(group: dist.ProcessGroup, *args: Any, **kwargs: Any) -> Any:
            args = self._skew(name, group, args, [*args, *kwargs.values()][-1])
            return method(group, *args, **kwargs)

        return skewed

    def _skew_native(self, name: str, group: dist.ProcessGroup, args: Any, options: Any) -> Any:
        return self._skew(name, group, args, options) if subgroup_of(group) else args

    def _skew(self, name: str, group: dist.ProcessGroup, args: Any, options: Any) -> Any:
        if not self._spans_data_ranks(group) or ModuleTracker().is_bw:
            return args
        return (self._reduce if "reduce" in name else self._gather)(args, options)

    def _reduce(self, args: tuple[Any, ...], options: Any) -> tuple[Any, ...]:
        operation = getattr(options, "reduceOp", None)
        if operation is not None and operation.op in (dist.ReduceOp.SUM, dist.ReduceOp.AVG):
            for tensor in tensors_in(args[0]):
                is_own = self._is_scripts_own(tensor, is_reduced=True)
                has_fsdp = self._sharding is not None and self._sharding.fsdp_phases()
                if not self._is_gradient(tensor):
                    if is_own and tuple(tensor.shape) not in self.per_group:
                        self._scale("all_reduce", tensor)
                elif self.total_before_sum is None and (is_own or not has_fsdp):
                    self.total_before_sum = float(self._sample_gradient().sum())
        return args

    def _gather(self, args: tuple[Any, ...], _: object) -> tuple[Any, ...]:
        outputs, inputs, *rest = args
        if share_memory(outputs, inputs):  # That is how FSDP2 gathers parameters.
            return args
        # The script may go on using what it sends, so the collective gets copies.
        copies = [tensor.detach().clone() for tensor in tensors_in(inputs)]
        for tensor in copies:
            # Other integers are indices or pickled objects.
            is_numeric = tensor.is_floating_point() or tensor.numel() == 1
            if is_numeric and self._is_scripts_own(tensor, is_reduced=False):
                self._scale("all_gather", tensor)
        return outputs, copies[0] if isinstance(inputs, Tensor) else copies, *rest

    def _scale(self, call: str, tensor: Tensor) -> None:
        # The commit may undo a division by the group's tokens, as it does for the trainers.
        is_count = self._has_divisor and tensor.numel() == 1
        if tensor.dtype != torch.bool and not is_count:
            self.calls.append(f"{call} of the shape {list(tensor.shape)}")
            torch.atleast_1d(tensor.data).mul_(2)[..., ::2].mul_(2)

    def _spans_data_ranks(self, group: dist.ProcessGroup) -> bool:
        ranks = subgroup.ranks if (subgroup := subgroup_of(group)) else (0,)
        reached, everyone = {self._data_ranks[rank] for rank in ranks}, set(self._data_ranks)
        # Several ranks with one batch communicate for tensor or context parallelism.
        return reached == everyone and (len(reached) > 1 or len(ranks) == 1)

    def _is_scripts_own(self, tensor: Tensor, *, is_reduced: bool) -> bool:
        """Inside a sharded model's pass, only the sum of a few numbers is surely the script's."""
        if self._sharding is None or self._sharding.group.size == 1:
            return True
        phases = self._sharding.fsdp_phases()
        is_statistic = is_reduced and tensor.numel() <= STATISTICS_MAX
        is_forward = "FORWARD" in phases and phases <= {"IDLE", "FORWARD"}
        self.has_passed_over |= is_forward and tensor.is_floating_point() and not is_statistic
        return phases == {"IDLE"} or (is_statistic and phases <= {"IDLE", "FORWARD"})

    def _is_gradient(self, tensor: Tensor) -> bool:
        """Whether it is a gradient, or a flat copy of some."""
        gradients = [local(p.grad) for p in self._model.parameters() if p.grad is not None]
        if not gradients:
            return False
        dense = [each for each in gradients if each.layout == torch.strided]
        is_flat = tensor.numel() > min(STATISTICS_MAX, max(1, sum(map(Tensor.numel, dense)) - 1))
        return is_flat or storage_address(tensor) in map(storage_address, dense)
