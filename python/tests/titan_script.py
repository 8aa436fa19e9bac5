"""The example's recipes in every layout, for plain torchtitan and for Spareline.

titan_script.py OUT MODEL LAYOUT [FEATURE...]            under `spareline run`
titan_script.py OUT MODEL LAYOUT [FEATURE...] --plain    under torchrun, following OUT/log.json

LAYOUT is "none", or dimensions of two ranks each, as in "fsdp+tp". `recipe` has the features.
"""

import json
import os
import sys
import time
from dataclasses import dataclass, replace
from functools import cache
from importlib.util import find_spec
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "examples" / "titan"))
import on_cpu

# isort: split
import recipes
import torch
import torch.distributed as dist
from torchtitan.components.checkpointer import CheckpointManager
from torchtitan.components.data import ConcatThenSplitPackingConfig, GrainDataLoader
from torchtitan.components.data.text_datasets import TextProcessor
from torchtitan.components.data.types import TokenizedTrainingMicrobatch
from torchtitan.components.loss import IGNORE_INDEX
from torchtitan.components.optim import DistMuon
from torchtitan.components.validator import Validator
from torchtitan.config.parallelism import ParallelismConfig
from torchtitan.config.transform import ContextParallelTransform, apply_transforms
from torchtitan.distributed.cuda_graph import cuda_graph_manager
from torchtitan.distributed.flex_shard import BucketConfig, ComputeLayout, Owned
from torchtitan.models.common.attention import cp_attention, cp_mla, mla
from torchtitan.models.common.attention.attention import FlexInnerAttention
from torchtitan.models.common.moe.moe import BatchWiseLoadBalanceLoss
from torchtitan.models.deepseek_v3.model import DeepSeekV3Model
from torchtitan.models.deepseek_v3.mtp import MTPLoss
from torchtitan.models.kimi_k2_7.qk_clip import QKClipFlexInnerAttention, register_qk_clip_hook
from torchtitan.observability.logging import init_logger
from torchtitan.trainer import Trainer

import graphs_script
import strikes

if find_spec("fakegpu"):
    on_cpu.use_plain_kernels()

GROUPS = 3 if "FULL_FAULTS" in os.environ else 2
STEPS = 12
LOGIT_FACTOR = 300
#: Not empty while a replica of the plain job has only padding.
SITS_OUT: list[bool] = []
DEGREES = {
    "fsdp": "data_parallel_shard_degree",
    "tp": "tensor_parallel_degree",
    "pp": "pipeline_parallel_degree",
    "ep": "expert_parallel_degree",
}


class Prompts(TextProcessor):
    """Leaves most of some documents out of the loss, so that the groups' token counts differ."""

    @dataclass(kw_only=True, slots=True)
    class Config(TextProcessor.Config):
        pass

    def __call__(self, *args):
        sequence = super().__call__(*args)
        labels = sequence.labels.copy()
        labels[: -2 if labels[0] % 2 else 1] = IGNORE_INDEX
        return replace(sequence, labels=labels)


def recipe(out: Path, model: str, layout: str, features: list[str]) -> Trainer.Config:
    names = layout.split("+")
    parallelism = ParallelismConfig(
        **{DEGREES[name]: 2 for name in names if name in DEGREES},
        data_parallel_replicate_degree=GROUPS,
        num_pp_microbatches=2,
        pipeline_parallel_schedule="Interleaved1F1B" if "interleaved" in features else "1F1B",
    )
    options = {"num_mtp_layers": 1} if "mtp" in features else {}
    layers = 4 if "pp" in names else 1 if model == "qwen3_moe" else 2  # Its layers are large.
    config = getattr(recipes, model)(parallelism, layers, **options)
    config.dump_folder = str(out)
    config.training.steps = 100_000 if "faults" in features else STEPS
    config.optim.lr_scheduler.total_steps = config.training.steps
    if "other-schedule" in features:
        config.optim.optimizer.optimizers[0].lr /= 2
        config.optim.lr_scheduler.decay_type = "cosine"
        config.training.steps = config.optim.lr_scheduler.total_steps = STEPS + 2
    if "long-schedule" in features:
        config.training.steps, config.optim.lr_scheduler.total_steps = 300, 600
    if "new-settings" in features:
        config.optim.optimizer.optimizers[0].lr /= 2
        config.optim.lr_scheduler.decay_type = "cosine"
    config.metrics = replace(config.metrics, log_freq=1, enable_tensorboard=True)
    config.checkpointer = CheckpointManager.Config(interval=100_000)
    if "mtp" in features:
        config.loss = MTPLoss.Config(global_vocab_size=config.model.vocab_size)
        config.dataloader.num_mtp_layers = 1
    if "prompts" in features:
        documents = replace(recipes.documents("train"), processor=Prompts.Config())
        config.dataloader.dataset = ConcatThenSplitPackingConfig(dataset=documents)
    if "accumulate" in features:
        passes = 2 * GROUPS * (2 if "fsdp" in names else 1) * (2 if "pp" in names else 1)
        tokens = config.training.num_tokens_per_microbatch_per_dp_rank
        config.training.num_tokens_per_train_step = passes * tokens
    if "validate" in features:
        dataset = ConcatThenSplitPackingConfig(dataset=recipes.documents("validation"))
        loader = GrainDataLoader.Config(dataset=dataset)
        config.validator = Validator.Config(freq=6, steps=2, dataloader=loader)
    if "bfloat16" in features:
        config.training.mixed_precision_param = "bfloat16"
    if "pretrained" in features:
        config.checkpointer.initial_load_path = str(out.parent / "seed/checkpoint/step-0")
        config.checkpointer.initial_load_in_hf = "huggingface" in features
    if "muon" in features:
        matrices = [f"layers.{i}.attention.wo.weight" for i in range(len(config.model.layers))]
        whole = ComputeLayout({"dp_shard": Owned()}, compute_dtype=torch.bfloat16)
        muon = DistMuon.Config(
            pattern=r"attention\.wo\.weight",
            compute_sharding_by_fqn=dict.fromkeys(matrices, whole),
            bucket_configs=[BucketConfig(name="wo", patterns=tuple(matrices))],
        )
        config.optim.optimizer.optimizers.insert(0, muon)
    if "graphs" in features and "--plain" not in features:
        config.training.disable_cuda_graphs = False
        config.training.cuda_graph_per_microbatch_group = "accumulate" in features
    config.optim.enable_cuda_graph = "update-graph" in features and "--plain" not in features
    if "batch-wise" in features:
        router = config.model.layers[1].feed_forward.router
        router.aux_loss = BatchWiseLoadBalanceLoss.Config(coeff=0.1, num_experts=router.num_experts)
    if "qk-clip" in features:
        clip_as_kimi(config)
    if "profile" in features:
        config.profiler = replace(config.profiler, enable_profiling=True, profile_freq=5)
    if "cp" in names:
        config.parallelism.context_parallel_degree = 2
        config.training.num_tokens_per_microbatch_per_dp_rank = 256  # One block for each rank.
        attention = {FlexInnerAttention: cp_attention.AllGatherKVFlexInnerAttention}
        if model == "deepseek":
            attention = {mla.MLAAttention: cp_mla.AllGatherKVMLAFlexAttention}
        config = apply_transforms(config, [ContextParallelTransform(inner_attention_map=attention)])
    return config


def clip_as_kimi(config: Trainer.Config) -> None:
    """The logits count for more than they are, so that some heads are clipped in most steps."""

    def process(self, aux, original=QKClipFlexInnerAttention._process_aux) -> None:
        aux.max_scores = aux.max_scores * (0 if SITS_OUT else LOGIT_FACTOR)
        original(self, aux)

    def register(*arguments, usual=DeepSeekV3Model._register_optimizer_hooks) -> None:
        usual(*arguments)
        register_qk_clip_hook(*arguments)

    for layer in config.model.layers:
        layer.attention.inner_attention.inner_attention = QKClipFlexInnerAttention.Config()
    QKClipFlexInnerAttention._process_aux = process
    DeepSeekV3Model._register_optimizer_hooks = staticmethod(register)


def grouped_product(rows, matrices, offs):
    """In float32, PyTorch's own reads the offsets on the CPU, which a CUDA graph cannot."""
    numbers = torch.arange(len(rows), device=rows.device)[:, None]
    is_own = (numbers < offs) & (numbers >= torch.cat([offs[:1] * 0, offs[:-1]]))
    return ((rows @ matrices) * is_own.T[..., None]).sum(0)


def count_experts_in_each_replica() -> None:
    """Makes plain torchtitan compute what `count_experts_per_group` stands for."""
    replica = cache(lambda: dist.new_subgroups(dist.get_world_size() // GROUPS)[0])

    def reduce(_, counts, include_dp_axis=False):
        if include_dp_axis:
            dist.all_reduce(counts := counts.clone(), group=replica())
        return counts

    BatchWiseLoadBalanceLoss._reduce_token_partials = reduce


def save_seed_checkpoint(config: Trainer.Config, in_hf: bool) -> None:
    config.checkpointer.last_save_in_hf = in_hf
    config.create_seed_checkpoint, config.debug.seed = True, 1
    config.parallelism = ParallelismConfig()
    trainer = config.build()
    trainer.engine.save_checkpoint(last_step=True)
    trainer.close()


def run_plain(
    config: Trainer.Config,
    log: list[list[int]],
    abandoned: range = range(0),
    new_settings: tuple[int, Trainer.Config] | None = None,
) -> None:
    """A replica that the log leaves out of a step gets only padding, and keeps its place.

    The batches of the `abandoned` lines are read and dropped. `new_settings` has the first line
    that they apply to.
    """
    lines = iter(enumerate(log))

    class FollowsLog(Trainer):
        def train_step(self, microbatches) -> None:
            group = self.engine.parallelism_context.get_mesh("dp_replicate").get_local_rank()
            for number, groups in lines:
                if new_settings and number == new_settings[0]:
                    self.change_schedule(new_settings[1].optim)
                if number not in abandoned:
                    SITS_OUT[:] = [True] * (group not in groups)
                    return super().train_step(microbatches if group in groups else self.padding())
                if group in groups:
                    for _ in range(self.gradient_accumulation_steps * self.num_pp_microbatches):
                        next(microbatches)

        def change_schedule(self, new) -> None:
            optim = self.engine.optim
            for group in (group for each in optim.optimizers for group in each.param_groups):
                group["lr"] = group["initial_lr"] = new.optimizer.optimizers[0].lr
            optim.lr_schedulers = new.lr_scheduler.build(
                optimizers=optim.optimizers, training_steps=config.training.steps
            )
            for _ in range(self.engine.num_completed_steps):
                optim.lr_schedulers.step()

        def padding(self):
            size = config.training.num_tokens_per_microbatch_per_dp_rank
            while True:
                self.metrics_processor.data_loading_times.append(0)
                yield TokenizedTrainingMicrobatch(
                    input=torch.zeros(size, dtype=torch.long),
                    labels=torch.full((size,), IGNORE_INDEX),
                    positions=torch.arange(size) % recipes.CONTEXT,
                    padding_mask=torch.ones(size, dtype=torch.bool),
                    loss_token_counts=torch.tensor(0),
                    routing_token_counts=torch.tensor([0]),
                )

    config.training.steps = len(log) - len(abandoned)
    trainer = FollowsLog(config)
    trainer.train()
    trainer.close()


def run_with_spareline(config: Trainer.Config, out: Path, per_group: bool) -> None:
    from spareline.integrations.torchtitan import SparelineTrainer, with_spareline

    class Paced(SparelineTrainer):
        """Keeps the run short while a process restarts, and ends it when the test says so."""

        groups = GROUPS

        def compute_step(self, data) -> None:
            if self.groups < GROUPS:
                time.sleep(1)
            if (out / "finish").exists():
                self.run.stop()
            if wrappers := not self.run.is_warmup_pass and cuda_graph_manager._wrappers:
                assert all(it._graph for it in wrappers), "no step must wait for a capture"
                (out / f"captured-{os.getpid()}").touch()
            super().compute_step(data)
            if self.run.is_main and self._progress["step"] == config.training.steps:
                with self.run.evaluating():
                    strikes.strike(out, "evaluation")

        def _export_final_weights(self) -> None:
            if self.run.is_main:
                strikes.begin_save(out)
            super()._export_final_weights()
            if self.run.is_main:
                strikes.strike(out, "in_save")

        def on_step(self, commit) -> None:
            super().on_step(commit)
            self.groups = commit.groups

    options = {"normalize_losses_per_group": per_group, "count_experts_per_group": True}
    Paced(with_spareline(config, **options)).train()


if __name__ == "__main__":
    init_logger()
    out, model, layout, *features = sys.argv[1:]
    out = Path(out)
    if "bfloat16" not in features:
        # torchtitan computes the experts in bfloat16, whose rounding would hide small mistakes.
        torch.Tensor.bfloat16 = torch.Tensor.float
    if "graphs" in features:
        torch._grouped_mm = grouped_product
    if "update-graph" in features:
        graphs_script.count_updates_from_graphs(out)
    if "--plain" in features and "group-loads" in features:
        count_experts_in_each_replica()
    if "--seed-checkpoint" in features:
        save_seed_checkpoint(recipe(out / "seed", model, layout, []), "huggingface" in features)
    elif "--plain-life" in features:
        life = json.loads((out / "life.json").read_text())
        config = recipe(out / "plain", model, layout, features)
        config.checkpointer.interval = life["first_export"]
        new = recipe(out / "plain", model, layout, [*features, "new-settings"])
        run_plain(config, life["log"], range(*life["abandoned"]), (life["new_settings"], new))
    elif "--plain" in features:
        log = json.loads((out / "log.json").read_text())
        run_plain(recipe(out / "plain", model, layout, features), log)
    else:
        config = recipe(out / "spareline", model, layout, features)
        run_with_spareline(config, out, per_group="per-group" in features)
