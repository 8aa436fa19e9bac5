"""A script with the options and the set-up of Megatron's `pretrain()`, and the data of recipe.py.

spareline run --groups 2 --hosts-per-group 2 --spares 1 --dir runs/pretrain \
    examples/megatron_gpt/pretrain.py $(cat examples/megatron_gpt/pretrain.options)
"""

import os

import torch
from megatron.core import parallel_state
from megatron.core.distributed import finalize_model_grads
from megatron.core.enums import ModelType
from megatron.core.process_groups_config import ProcessGroupCollection
from megatron.training import initialize_megatron
from megatron.training.argument_utils import gpt_config_from_args, pretrain_cfg_container_from_args
from megatron.training.arguments import parse_and_validate_args
from megatron.training.global_vars import set_run_config
from megatron.training.training import setup_model_and_optimizer
from recipe import MICROBATCH_SIZE, microbatches, schedule_arguments

import spareline
from spareline.integrations.megatron import MegatronRun

torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
spareline.init_process_group("nccl")  # Before the options are parsed, since that reads RANK.

# What `pretrain()` does before its loop.
args = parse_and_validate_args()
settings = pretrain_cfg_container_from_args(args, gpt_config_from_args(args))
set_run_config(settings)
initialize_megatron(training=True, skip_dependency_compilation=True)
chunks, optimizer, scheduler = setup_model_and_optimizer(
    ModelType.encoder_or_decoder,
    cfg_container=settings,
    pg_collection=ProcessGroupCollection.use_mpu_process_groups(),
)
config = chunks[0].config
config.finalize_model_grads_func = finalize_model_grads
if args.overlap_grad_reduce:
    config.no_sync_func = [it.no_sync for it in chunks] if len(chunks) > 1 else chunks[0].no_sync

run = MegatronRun(chunks, optimizer, scheduler, increment=args.global_batch_size)
ranks = spareline.data_parallel_size(parallel_state.get_data_parallel_group())
count, left_over = divmod(args.global_batch_size, ranks * MICROBATCH_SIZE)
assert not left_over, "all ranks of all groups must get the same number of microbatches"


def load(batch: spareline.BatchId) -> torch.Tensor:
    return microbatches(batch.batch, batch.group * batch.ranks + batch.rank, count)


def train_step(tokens: torch.Tensor) -> None:
    reports = run.forward_backward(**schedule_arguments(tokens, chunks))
    run.step(sum(it["sum"] / it["tokens"] for it in reports) / count if reports else None)


run.train(train_step, load, steps=args.train_iters)
