"""Which of the `TrainingArguments` work under Spareline. All that are not named here do."""

import os
from typing import Any
from unittest.mock import patch

import torch.distributed as dist
import transformers
from torch.optim.lr_scheduler import ReduceLROnPlateau
from torch.utils.data import IterableDataset
from transformers.optimization import GreedyLR
from transformers.trainer_utils import has_length

from spareline.errors import refusal
from spareline.parallel import replica_group

_RESUME = "remove it: starting the same run again resumes it"
_SCHEDULE = "use a schedule that depends only on the step"
_CLIP = "use max_grad_norm, or change the gradient in a callback's on_pre_optimizer_step"
_FSDP2 = 'use FSDP2, with fsdp_config={"version": 2}'

#: For each field that must be unset or false: why, and what to do instead.
_REFUSED = {
    "fp16": ("its GradScaler would decide on each host whether to skip a step", "use bf16"),
    "deepspeed": ("DeepSpeed steps the optimizer itself", _FSDP2),
    "auto_find_batch_size": ("each host could find another size", "set the batch size"),
    "resume_from_checkpoint": ("Spareline restores its own checkpoints", _RESUME),
    "enable_jit_checkpoint": ("on SIGTERM a host hands over its slot and the run goes on", _RESUME),
    "save_on_each_node": ("only the main process saves", "use an output_dir that is shared"),
    "parallelism_config": ("only FSDP2 has been made to work with this trainer", _FSDP2),
}


class TrainingArguments(transformers.TrainingArguments):
    """The usual arguments, for a process whose world is its own replica group."""

    def __post_init__(self) -> None:
        # Accelerate would join all of torchrun's processes, which belong to different groups.
        if not dist.is_initialized():
            # Gloo listens even in a group of one, by default under the machine's name.
            with patch.dict(os.environ, GLOO_SOCKET_IFNAME="lo"):
                dist.init_process_group(store=dist.HashStore(), rank=0, world_size=1)
        super().__post_init__()  # type: ignore[no-untyped-call]


def check_arguments(args: Any) -> None:
    for name, (reason, hint) in _REFUSED.items():
        if getattr(args, name):
            raise refusal(f"TrainingArguments.{name} is not supported: {reason}", hint)
    loaders, fsdp = args.accelerator_config, args.fsdp_config or {}
    is_plain_fsdp2 = int(fsdp.get("version", 2)) == 2 and not fsdp.get("xla")
    for is_refused, name, hint in [
        (args.data_seed is not None, "data_seed", "use `spareline run --seed`"),
        (args.fsdp and not is_plain_fsdp2, "fsdp_config with FSDP1 or XLA", _FSDP2),
        (args.fsdp and fsdp.get("cpu_offload"), "fsdp_config['cpu_offload']", "remove it"),
        (loaders.split_batches, "accelerator_config.split_batches", "set the size for one device"),
        (loaders.dispatch_batches, "accelerator_config.dispatch_batches", "remove it"),
        (
            args.train_sampling_strategy not in ("random", "sequential"),
            f"train_sampling_strategy={args.train_sampling_strategy!r}",
            'use "random" or "sequential": the step log decides the samples',
        ),
        (
            any(word in args.optim.value for word in ("lomo", "layerwise", "schedule_free")),
            f"optim={args.optim.value!r}",
            "use an optimizer that changes the weights only in step()",
        ),
        (
            args.lr_scheduler_type.value in ("reduce_lr_on_plateau", "greedy"),
            f"lr_scheduler_type={args.lr_scheduler_type.value!r}",
            _SCHEDULE,
        ),
    ]:
        if is_refused:
            raise refusal(f"TrainingArguments.{name} is not supported", hint)
    if args.n_gpu > 1 or (args.world_size > 1 and replica_group.current() is None):
        raise refusal(
            "the trainer would join devices or processes that Spareline knows nothing of",
            "import TrainingArguments from spareline.integrations.huggingface and start one "
            "process for each GPU; for a sharded model, call spareline.init_process_group() first",
        )


def check_overrides(trainer: Any, ours: type) -> None:
    """Spareline's loop takes the place of these methods."""
    bases = type(trainer).__mro__
    hidden = bases[bases.index(ours) + 1 :]
    for name, owners, hint in [
        ("_run_epoch", hidden, "override training_step or compute_loss, or use callbacks"),
        ("_clip_grad_norm", [trainer, *bases], _CLIP),
        ("_get_grad_norm", [trainer, *bases], _CLIP),
    ]:
        if any(name in vars(it) and it is not transformers.Trainer for it in owners):
            raise refusal(f"the trainer's own {name} would not be called", hint)


def check_prepared(trainer: Any, optimizer: Any, data: Any) -> None:
    """Refuses what an accelerate config file or the script's own objects have brought in."""
    if trainer.accelerator.scaler is not None or trainer.is_deepspeed_enabled:
        raise refusal("accelerate is configured for fp16 or DeepSpeed", "use bf16, and FSDP2")
    for name in "eval_strategy", "save_strategy", "logging_strategy":
        if getattr(trainer.args, name) == "epoch" and not has_length(data):
            raise refusal(
                f'{name} is "epoch", but the stream has no length, and each group reaches its end '
                "at another step",
                'use "steps"',
            )
    if hasattr(data.dataset, "set_epoch") and not isinstance(data.dataset, IterableDataset):
        raise refusal(
            f"{type(data.dataset).__name__}.set_epoch would not be called, because a sample may "
            "depend only on its index",
            "draw random numbers from the global generators, which differ from epoch to epoch",
        )
    if callable(getattr(optimizer, "eval", None)):
        raise refusal(
            f"{type(optimizer).__name__}.eval() changes the weights outside a step",
            "use an optimizer that changes the weights only in step()",
        )
    if isinstance(trainer.lr_scheduler, ReduceLROnPlateau | GreedyLR):
        name = type(trainer.lr_scheduler).__name__
        raise refusal(f"{name} depends on an evaluation, which not every host runs", _SCHEDULE)
