"""A script with the options and the set-up of Megatron's `pretrain()`, and the data of recipe.py.

spareline run --groups 2 --hosts-per-group 2 --spares 1 --dir runs/pretrain \
    examples/megatron_gpt/pretrain.py $(cat examples/megatron_gpt/pretrain.options)
"""

import os

import torch
from megatron.core import parallel_state
from pretrain_setup import set_up
from recipe import MICROBATCH_SIZE, microbatches, schedule_arguments

import spareline
from spareline.integrations.megatron import MegatronRun

torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
spareline.init_process_group("nccl")  # Before the options are parsed, since that reads RANK.
args, chunks, optimizer, scheduler = set_up()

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
