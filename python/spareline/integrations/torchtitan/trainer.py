"""torchtitan's `Trainer`, with Spareline's replica groups in place of `dp_replicate`.

torchtitan builds, parallelizes and initializes the model, and runs the forward and backward passes,
as if one group were the whole job. Spareline runs the loop and the update.
"""

import gc
import inspect
import logging
from collections.abc import Iterable
from copy import deepcopy
from dataclasses import dataclass, field, fields
from functools import partial
from typing import Any

import torch
import torch.distributed as dist
import torch.distributed.config
from torch import Tensor
from torchtitan.config import ConfigLoader, apply_overrides
from torchtitan.distributed.flex_shard import DistMuon
from torchtitan.observability import structured_logger
from torchtitan.observability.logging import init_logger
from torchtitan.tools import utils
from torchtitan.trainer import Trainer

from spareline import Commit, Run, init_process_group
from spareline.data.batch import Sizes
from spareline.errors import refusal
from spareline.integrations.hooks import overrides
from spareline.integrations.torchtitan import bypassed, moving_in, phases
from spareline.integrations.torchtitan import config as settings
from spareline.integrations.torchtitan.data import GroupLoaders, Load, StepData
from spareline.integrations.torchtitan.experts import LoadBalancing, aux_loss_metrics
from spareline.integrations.torchtitan.export import Export, last_checkpointer
from spareline.integrations.torchtitan.graphs import Graphs, without_graph_of_update
from spareline.integrations.torchtitan.mixtures import logged_mixtures
from spareline.integrations.torchtitan.reporting import Reporter, without_writers
from spareline.integrations.torchtitan.schedule import Schedule
from spareline.parallel import replica_group
from spareline.run import Transport
from spareline.state.extras import Counters

_log = logging.getLogger(__name__)


def main(args: list[str] | None = None) -> None:
    """Takes the place of `python -m torchtitan.train`, with the same options and recipes."""
    init_logger()
    with_spareline(ConfigLoader().load(args), start_structured_logger=True).build().train()


def with_spareline(config: Trainer.Config, **options: Any) -> "SparelineTrainer.Config":
    """The same recipe for `SparelineTrainer`. `options` are the fields that its config adds."""
    if not isinstance(config, SparelineTrainer.Config) and type(config) is not Trainer.Config:
        name = type(config).__qualname__
        raise refusal(
            f"the recipe is a {name}, and that trainer's own code would not run",
            "start from the recipe without torchft, whose place Spareline takes"
            if hasattr(config, "fault_tolerance")
            else "use a Trainer.Config, or derive the trainer from SparelineTrainer",
        )
    kind = type(config) if isinstance(config, SparelineTrainer.Config) else SparelineTrainer.Config
    return kind(**{each.name: getattr(config, each.name) for each in fields(config)} | options)


class SparelineTrainer(Trainer):  # type: ignore[misc]
    """Building it joins the run and waits for a slot, so a spare stays in the constructor."""

    @dataclass(kw_only=True, slots=True)
    class Config(Trainer.Config):  # type: ignore[misc]
        exchange: Transport = "auto"
        """How gradients travel between groups, as for `spareline.Run`."""
        normalize_losses_per_group: bool = False
        """Allows auxiliary and multi-token losses that count other tokens than the main loss. Each
        is then a mean within its group, which differs slightly from plain torchtitan's result."""
        count_experts_per_group: bool = False
        """Allows `BatchWiseLoadBalanceLoss`, as Qwen3 MoE and gpt-oss have it. It then goes by the
        experts' loads in one group's batch, and not in the global batch."""
        data_phases: dict[int, phases.DataPhase] = field(default_factory=dict)
        """Changes of the loader or of the tokens in a step, each by its first step."""
        data_shards: int | None = None
        """A fixed number of loaders, which the data-parallel ranks of all groups share out. The
        run can then begin with fewer ranks than that, and be resized up to so many."""
        start_structured_logger: bool = False
        """Starts that logger once this process has a rank. A script that starts it earlier reads
        `RANK` too soon, so a spare must start over when it gets another rank."""

    def __init__(self, config: Config) -> None:
        self._recipe = recipe = deepcopy(config)
        if recipe.override.imports:
            apply_overrides(recipe.override, recipe)
        settings.check(recipe)
        bypassed.check_bases(type(self), SparelineTrainer)

        # torchtitan sets these only if it initializes torch.distributed itself.
        dist.config.pipeline_per_edge_p2p = recipe.parallelism.pipeline_parallel_degree > 1
        torch.autograd.set_multithreading_enabled(False)
        kind = settings.process_groups(recipe)
        shape = init_process_group(device_id=utils.get_local_device(), process_groups=kind)
        if recipe.start_structured_logger:
            structured_logger.init_structured_logger(
                "training", recipe.dump_folder, enable=recipe.debug.enable_structured_logging
            )
        self._groups = shape.groups
        if shape.groups > 1 and not recipe.normalize_losses_per_group:
            for each in phases.with_each_loader(recipe):
                settings.check_objectives(each)
        self._expert_counts = settings.experts_counted_per_group(recipe, shape.groups)

        config = deepcopy(recipe)
        config.override.imports = []
        settings.for_one_group(config, shape.groups, shape.seed)
        config.metrics = without_writers(recipe.metrics)
        config.dataloader = GroupLoaders.around(config.dataloader)
        with without_graph_of_update() as graphed:
            # Its decorator would swallow the `RunExit` of a host that is released while it builds.
            inspect.unwrap(Trainer.__init__)(self, config)
        self._is_update_graphed = bool(graphed)

        context = self.engine.parallelism_context
        self._microbatches = self.gradient_accumulation_steps * self.num_pp_microbatches
        microbatch_tokens = config.training.num_tokens_per_microbatch_per_dp_rank
        self._rank_tokens = self._microbatches * microbatch_tokens
        self._step_tokens = self._rank_tokens * context.dp_shard * shape.groups
        self._sizes = phases.microbatches_of(
            recipe, self._microbatches, self._step_tokens, self.num_pp_microbatches
        )
        is_one_graph = not self.engine._cuda_graph_per_microbatch_group_enabled
        if (
            len(self._sizes) > 1
            and self.engine._forward_backward_cuda_graph_enabled
            and is_one_graph
        ):
            raise refusal(
                "data_phases change the number of micro-batches, but a CUDA graph has all of them",
                "set training.cuda_graph_per_microbatch_group",
            )
        meshes = [context.get_optional_mesh(name) for name in ("loss", "tp")]
        self._is_first_of_stage = all(each is None or each.get_local_rank() == 0 for each in meshes)
        self._progress = Counters(step=0, tokens_seen=0)

    def train(self) -> None:
        """Returns on the hosts that have the final weights, and raises `RunExit` on the others."""
        engine = self.engine
        try:
            bypassed.check(self)
            self._balancing = LoadBalancing(engine)
            self._export = self._plan_export()
            load_loaders = self._load_checkpoint()
            _create_muon_state(engine.optim.optimizers)
            self._schedule = Schedule(engine.optim.lr_schedulers)
            self.run = Run(
                engine.model_parts,
                list(engine.optim.optimizers),
                state={"lr_scheduler": self._schedule, "progress": self._progress},
                clip_norm=float(self.config.optim.max_norm),
                on_step=self.on_step,
                partial_updates=not overrides(self, SparelineTrainer, "on_step"),
                exchange=self.config.exchange,
                data_parallel=self.dataloader.data_parallel,
                start_step=self._progress["step"],
                graphed_update=self._is_update_graphed,
            )
            self.run.adapter.sums_gradients()
            self.run.adapter.counts_tokens_in("loss_tokens")
            self._graphs = Graphs(self, self.run)
            for experts in self._expert_counts:
                self.run.adapter.counts_experts_per_group(experts)
            is_logging_rank = self._is_first_of_stage and engine.pp_has_last_stage
            self._reporter = Reporter(self, self.run, self._recipe, is_logging_rank=is_logging_rank)
            # A run without a ramp notes one number, as it always has.
            sizes = self._sizes if len(self._sizes) > 1 else self._microbatches
            later = phases.loaders_of(self._recipe)
            mixtures = logged_mixtures(
                self._recipe.dataloader, self._progress["step"], min(later, default=None)
            )
            together, shards = self.num_pp_microbatches, self.config.data_shards
            stream = self.dataloader.stream(sizes, together, load_loaders, later, shards, mixtures)
            self.run.train(self.compute_step, stream, steps=self.config.training.steps)
            self._count_steps(self._progress["step"])
            self._export_final_weights()
        finally:
            self.close()
        _log.info("Training completed")

    def compute_step(self, data: StepData) -> None:
        """Computes this group's gradient and hands it in. It may run any number of times a step."""
        run = self.run
        if run.is_warmup_pass:
            # torchtitan turns off automatic collection, and an aborted pass leaves cycles behind.
            gc.collect()
        self._count_steps(run.current_step - 1)
        structured_logger.set_step(run.current_step)
        self._graphs.before_pass()
        own_tokens = len(data) * self.config.training.num_tokens_per_microbatch_per_dp_rank
        self._reporter.begin_step(own_tokens, self.dataloader.take_loading_times())

        self._balancing.qk_clip.clear()
        loss, tokens, stats = self._forward_backward(data)
        maxima = self._balancing.qk_clip.take_stats()
        commit = run.step(loss, divide_by=tokens / self._step_tokens, stats={**stats, **maxima})
        if commit is None:
            return
        self._count_steps(commit.step)
        if self._reporter.should_log(commit.step):
            divisor = int(commit.stats["loss_tokens"]) / self._step_tokens or 1
            extra = self._schedule.metrics | aux_loss_metrics(commit.stats, divisor)
            extra["n_tokens_seen"] = self._progress["tokens_seen"]
            extra["replica_groups"] = commit.groups
            self._reporter.log(commit, float(commit.stats["max_loss"].max()), extra)
        self._reporter.end_step(commit.step, self._groups)

    def on_step(self, commit: Commit) -> None:
        """Runs after each update, on every host and in replays too."""
        self._balancing.update_biases(commit.stats)
        self._balancing.qk_clip.clip(commit.stats)
        self._progress["step"] = commit.step
        # A balanced run keeps its global batch through a resize.
        batches = self._groups if settings.is_balanced() else commit.groups
        microbatches = batches * Sizes.of(self._sizes).at(commit.step - 1)
        tokens = microbatches * self._step_tokens // (self._groups * self._microbatches)
        self._progress["tokens_seen"] += tokens

    def _count_steps(self, completed: int) -> None:
        """The engine's own counts would depend on which passes this process has happened to run."""
        engine = self.engine
        engine.num_completed_steps = completed
        engine.ntokens_seen = completed * self._rank_tokens // engine.parallelism_context.cp

    def _forward_backward(self, data: StepData) -> tuple[Tensor | None, Tensor, dict[str, Tensor]]:
        """Returns the group's loss, the number of tokens in it, and the statistics for the step.

        torchtitan divides the loss by the step's number of tokens, which is not known before the
        commit. So it is given the number of a full step, and `divide_by` makes the correction.
        """
        engine, size = self.engine, self.num_pp_microbatches
        own = torch.stack([each.loss_token_counts for each in data]).sum(0).to(engine.device)
        routed = torch.stack([each.routing_token_counts for each in data]).sum(0).to(engine.device)
        # Only their ratios reach the gradient. The warm-up's test of collectives keeps those of a
        # column, and changes those of a row.
        column = torch.cat([own.flatten(), routed.flatten()]).unsqueeze(1)
        counts = self._reduce(column, "dp", dist.ReduceOp.SUM).flatten()
        tokens = counts[0]
        # Further objectives have counts of their own, which keep their ratio to the first.
        scaled = (counts.double() * self._step_tokens / tokens.clamp(min=1)).float()
        scaled[0] = self._step_tokens
        loss = engine.forward_backward(
            microbatch_groups=[data[first : first + size] for first in range(0, len(data), size)],
            global_loss_token_counts=scaled[: own.numel()].view_as(own),
            global_routing_token_counts=scaled[own.numel() :].view_as(routed),
        ).loss

        stats, group_loss = self._balancing.take_stats(), None
        if engine.pp_has_last_stage:
            group_loss = self._reduce(loss.sum(), "loss", dist.ReduceOp.SUM)
            own_mean = loss.sum() * self._step_tokens / own.flatten()[0].clamp(min=1)
            # Statistics are summed over the groups, so each group's maximum has its own place.
            maxima = own_mean.new_zeros(self._groups)
            highest = self._reduce(own_mean, "loss", dist.ReduceOp.MAX)
            if (place := self.run.batch_group) < self._groups:  # A made-up batch has none.
                maxima[place] = highest
            stats |= {"max_loss": maxima, "loss_tokens": tokens}
        return group_loss, tokens.double(), stats if self._is_first_of_stage else {}

    def _reduce(self, values: Tensor, mesh_name: str, operation: Any) -> Tensor:
        if (mesh := self.engine.parallelism_context.get_optional_mesh(mesh_name)) is not None:
            dist.all_reduce(values, operation, mesh.get_group())
        return values

    def _load_checkpoint(self) -> Load | None:
        """Every host loads it. If the run is past step 0, its state then replaces that."""
        if self.config.checkpointer is None:
            return None
        engine, context = self.engine, self.engine.parallelism_context
        folder = moving_in.load(engine, _run_id())
        # torchtitan keeps one rank's count of the tokens.
        ranks = self.config.data_shards or context.dp_shard * self._groups
        tokens = engine.ntokens_seen * context.cp * ranks
        self._progress.update(step=engine.num_completed_steps, tokens_seen=tokens)
        if folder is None:  # The data begins anew, although the batches count on from the step.
            return (lambda _: None) if engine.num_completed_steps else None
        return partial(moving_in.read_loader_states, engine.checkpointer, folder)

    def _plan_export(self) -> Export | None:
        if (wanted := self._recipe.checkpointer) is None or wanted.load_only:
            return None
        export = Export(last_checkpointer(self.engine, wanted), _run_id())
        export.check(self.config.training.steps)
        return export

    def _export_final_weights(self) -> None:
        if self._export is not None and self.run.is_main_group:
            self._export.write(self._progress["step"])


def _run_id() -> str:
    group = replica_group.current()
    assert group is not None
    return f"{group.slot.run:016x}"


def _create_muon_state(optimizers: Iterable[Any]) -> None:
    """`DistMuon` creates it only in its first step, which is in the warm-up pass and is undone."""
    for optimizer in optimizers:
        if isinstance(optimizer, DistMuon):
            for parameter in (p for group in optimizer.param_groups for p in group["params"]):
                if "momentum_buffer" not in (state := optimizer.state[parameter]):
                    state["momentum_buffer"] = torch.zeros_like(parameter)
