"""A `Run` for Megatron-Core's model, schedules, optimizer and scheduler."""

import traceback
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import wraps
from typing import Any, NoReturn

import torch
from megatron.core import parallel_state
from torch import Tensor, nn

from spareline import Commit, Maximum, Run, Stream, world
from spareline.errors import refusal
from spareline.heuristics import Check
from spareline.integrations.hooks import replaced
from spareline.integrations.megatron.buckets import EarlyBuckets
from spareline.integrations.megatron.config import check_balanced, check_model, checked_optimizers
from spareline.integrations.megatron.experts import (
    ExpertBiases,
    GlobalAuxLoss,
    reset_shared_experts,
)
from spareline.integrations.megatron.graphs import Graphs, keep_rates_on_gpu, seed_generators
from spareline.integrations.megatron.pretrain import check_options, check_samples_left, loaded_start
from spareline.integrations.megatron.weights import Weights
from spareline.parallel import replica_group
from spareline.state.schedules import Seekable

# Megatron adds a few thousand to a seed, for each of its generators.
_SEEDS = 2**62


class MegatronRun(Run):
    """Trains a Megatron-Core model as one rank of a replica group.

        run = MegatronRun(model, optimizer, scheduler, increment=global_batch_size)

        def train_step(microbatches):
            losses = run.forward_backward(forward_step_func=..., data_iterator=iter(microbatches))
            run.step(mean_of(losses))

        run.train(train_step, loader, steps=1000)

    Args:
        model: Megatron's `DistributedDataParallel`, or one for each chunk of this rank.
        optimizer: From `get_megatron_optimizer`. Its `clip_grad` applies to the groups' average.
        scheduler: An `OptimizerParamScheduler`.
        increment: What the scheduler advances by after each update.
        state: As for `Run`.
        on_step: As for `Run`. Megatron's weights are not up to date in it, but `masters` are.
        start_step: As for `Run`. By default it is the step of the Megatron checkpoint that the
            script has loaded, if any, and `start_batch` follows from its consumed samples.
        handled_options: Options of Megatron's own loop, such as `"eval_iters"`, that the script
            obeys itself. Any other is refused, since it would have no effect.
        count_experts_per_group: Allows `global_aux_loss`. It then goes by the experts' loads in
            one group's batch, and not in the global batch.
        options: `Run`'s other arguments, except for `clip_norm` and the parallel groups.
    """

    def __init__(
        self,
        model: nn.Module | Sequence[nn.Module],
        optimizer: Any,
        scheduler: Any = None,
        *,
        increment: int | None = None,
        state: Mapping[str, object] | None = None,
        on_step: Callable[[Commit], object] | None = None,
        start_step: int | None = None,
        handled_options: Collection[str] = (),
        count_experts_per_group: bool = False,
        **options: Any,
    ) -> None:
        check_options(handled_options)
        self._chunks: list[Any] = [model] if isinstance(model, nn.Module) else list(model)
        check_model(self._chunks)
        optimizers = checked_optimizers(optimizer)
        if (scheduler is None) != (increment is None):
            raise refusal(
                "MegatronRun was given only one of `scheduler` and `increment`",
                "pass both: the increment is what the script gave to scheduler.step()",
            )
        self._experts = experts = ExpertBiases(self._chunks)
        groups = world.known_groups() or 1
        self._aux_loss = GlobalAuxLoss(self._chunks, groups, is_allowed=count_experts_per_group)
        self._weights = Weights(self._chunks, optimizers)
        if optimizers[0].config.optimizer_cuda_graph:
            options["graphed_update"] = True
            keep_rates_on_gpu(self._weights.optimizers)
        self._graphs = Graphs(self._chunks, lambda: self.may_capture)
        self._buckets = EarlyBuckets(self._weights, is_on=self._graphs.kind != "full_iteration")
        #: What the latest schedule has counted. Each replay of its graph writes to these tensors.
        self._of_schedule: tuple[Tensor | None, dict[str, Tensor]] = None, {}
        #: How often the gradients had been written to when that was last allowed.
        self._writes: list[int] = []
        #: This rank's part of the state.
        self.masters = self._weights.masters
        #: What this step's training passes have left for `step`: their tokens and expert loads.
        self._counted: tuple[Tensor | None, dict[str, Tensor]] | None = None
        self._weights.link.on_pass = self._forget_passes

        saved = None if increment is None else _Saved(scheduler, increment)

        def after_update(commit: Commit) -> None:
            if saved is not None:
                saved.advance(saved.increment)
            experts.update(commit)
            if on_step is not None:
                on_step(commit)

        if start_step is None:
            start_step, first_batch = loaded_start(scheduler, increment)
            # A stored run may have logged another step, with which its data must begin.
            if first_batch != start_step:
                options.setdefault("start_batch", first_batch)
        else:
            first_batch = 0
        self._first_batch = first_batch
        super().__init__(
            self.masters,
            self._weights.optimizers,
            state={
                **(state or {}),
                **({"megatron_scheduler": saved} if saved else {}),
            },
            clip_norm=max(optimizers[0].config.clip_grad, 0) or None,
            on_step=after_update,
            start_step=start_step,
            data_parallel=parallel_state.get_data_parallel_group(),
            context_parallel=parallel_state.get_context_parallel_group(),
            **{"partial_updates": on_step is None, **options},
        )
        self.adapter.sums_gradients()
        for count in self._aux_loss.expert_counts:
            self.adapter.counts_experts_per_group(count)

    def forward_backward(self, *, forward_only: bool = False, **arguments: Any) -> Any:
        """Runs the schedule of `get_forward_backward_func()`, with all its arguments but `model`.

        It first gathers the weights. A step's first training pass also zeroes the gradients, and
        seeds Megatron's generators for the batch. Further ones add to the gradients.
        """
        config = self._chunks[0].config
        finalize = config.finalize_model_grads_func
        gradients, earlier = self._weights.link.gradients.values(), list[Tensor]()

        def finalize_in_group(model: Any, tokens: Tensor | None = None, **others: Any) -> None:
            self._of_schedule = tokens, self._experts.take_loads()
            finalize(model, None, **others)

        if not forward_only:
            self._graphs.before_training_pass(arguments)
            if self._counted is None:
                seed_generators(torch.initial_seed() % _SEEDS)
            else:
                self._refuse_edits()
                # Left in the buffers, they would be summed over the ranks a second time.
                earlier += map(Tensor.clone, gradients)
                self._buckets.are_added_to = True
            self._experts.clear_loads()
            self._aux_loss.clear()
            self._buckets.begin_pass()
            for chunk in self._chunks:
                chunk.zero_grad_buffer()
        self._weights.gather(may_overlap=not forward_only)
        config.finalize_model_grads_func = finalize_in_group
        try:
            reports = self._graphs.run_schedule(forward_only=forward_only, **arguments)
        except BaseException as error:
            # A schedule enters `no_sync` by hand, which would otherwise end in some later pass.
            traceback.clear_frames(error.__traceback__)
            reset_shared_experts(self._chunks)
            raise
        finally:
            config.finalize_model_grads_func = finalize
        if not forward_only:
            self._count(*self._of_schedule)
            for gradient, so_far in zip(gradients, earlier, strict=False):
                gradient.add_(so_far)
            self._writes = self._weights.gradient_writes()
        return reports

    def _count(self, tokens: Tensor | None, loads: dict[str, Tensor]) -> None:
        tokens = None if tokens is None else tokens.clone()
        loads = {name: each.clone() for name, each in loads.items()}
        if self._counted is not None:
            so_far, earlier_loads = self._counted
            tokens = None if tokens is None or so_far is None else so_far + tokens
            loads = {name: earlier_loads[name] + each for name, each in loads.items()}
        self._counted = tokens, loads

    def _forget_passes(self) -> None:
        self._counted = None

    def step(
        self,
        loss: Tensor | float | None = None,
        *,
        divide_by: Tensor | float | None = None,
        stats: Mapping[str, Tensor | float | Maximum] | None = None,
    ) -> Commit | None:
        """In place of the optimizer's and the scheduler's `step`. See `Run.step`.

        With `calculate_per_token_loss`, pass the sum of this rank's losses. The gradient and
        `Commit.loss` are then divided by the tokens of all groups.
        """
        if self._counted is None:
            raise refusal(
                "run.step() was called without a training pass",
                "call run.forward_backward() in place of Megatron's forward_backward_func",
            )
        self._refuse_edits()
        (tokens, loads), self._counted = self._counted, None
        if tokens is not None:
            if divide_by is not None:
                raise refusal(
                    "calculate_per_token_loss already divides by the tokens", "leave divide_by out"
                )
            # The ranks have summed their gradients, but their losses and counts are averaged.
            ranks = parallel_state.get_data_parallel_world_size(with_context_parallel=True)
            loss = None if loss is None else loss * ranks
            divide_by = tokens * ranks if parallel_state.is_pipeline_last_stage() else None
        return super().step(loss, divide_by=divide_by, stats={**(stats or {}), **loads})

    @contextmanager
    def scaling_gradients(self) -> Iterator[None]:
        """Lets the step function change `main_grad` linearly. See `Run.scaling_gradients`."""
        self._refuse_edits()
        yield
        self._writes = self._weights.gradient_writes()

    def _refuse_edits(self) -> None:
        if self._counted is not None and self._weights.gradient_writes() != self._writes:
            with self.adapter.halting():
                Check.GRADIENT_EDITS.refuse(
                    "the loop changes `main_grad` before the groups' gradients are averaged",
                    "clip by the optimizer's clip_grad; if that code only scales or masks the "
                    "gradients, put it inside `with run.scaling_gradients():`",
                )

    def gather_weights(self) -> None:
        """Call it on all ranks before you read the model other than by `forward_backward`."""
        self._weights.gather(may_overlap=False)

    def evaluate(
        self, function: Callable[[int, int], Any], every: int, *, parts: int | None = None
    ) -> None:
        """See `Run.evaluate`. Shares may differ in length, so each gathers the weights once."""

        @wraps(function)
        def with_weights(index: int, count: int) -> Any:
            self.gather_weights()
            with replaced(self._weights, "gather", lambda **_: None):
                return function(index, count)

        super().evaluate(with_weights, every, parts=parts)

    def train(self, step_fn: Callable[[Any], object], source: Any, **length: int | None) -> None:
        """See `Run.train`. Megatron's model has the final weights afterwards."""
        if (group := replica_group.current()) is not None and group.slot.is_balanced:
            together = source.together if isinstance(source, Stream) else 1
            check_balanced(self._chunks[0].config, together)
        check_samples_left(source, self._first_batch)
        super().train(step_fn, source, **length)
        self.gather_weights()

    def batches(self, source: Any, **length: int | None) -> NoReturn:
        raise refusal(
            "a `for` loop would restart all ranks of a group whenever one of them is lost",
            "make the loop's body a function, and pass it to run.train()",
        )


class _Saved(Seekable):
    """The scheduler's count. Its own `load_state_dict` adds that to the count that it has."""

    def __init__(self, scheduler: Any, increment: int) -> None:
        self._scheduler, self.increment = scheduler, increment

    @property
    def last_epoch(self) -> int:
        return int(self._scheduler.num_steps)

    def advance(self, count: int) -> None:
        self._scheduler.step(count)

    def arguments(self) -> dict[str, dict[str, Any]]:
        names, values = ("wsd_decay_steps", "lr_wsd_decay_style", "init_lr"), vars(self._scheduler)
        return {
            "": {it: values[it] for it in names} if values["lr_decay_style"] == "WSD" else {},
            ".step": {"init_lr": float(values["init_lr"]), "increment": int(self.increment)},
        }

    def set_arguments(self, arguments: Mapping[str, Any]) -> None:
        for name, value in arguments.items():
            setattr(self if name == "increment" else self._scheduler, name, value)

    def state_dict(self) -> Any:
        return self._scheduler.state_dict()

    def load_state_dict(self, state: Any) -> None:
        vars(self._scheduler).update(state)
