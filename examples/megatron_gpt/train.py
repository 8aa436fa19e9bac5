"""Trains the Megatron-Core GPT of recipe.py. It needs GPUs, or `testing/fakegpu/run` before it.

spareline run --groups 2 --hosts-per-group 2 --spares 1 --dir runs/megatron \
    examples/megatron_gpt/train.py --tp 2 --bf16
"""

import os

import torch
from recipe import build, loss_of, microbatches, parser, schedule_arguments

import spareline
from spareline.integrations.megatron import MegatronRun

args = parser.parse_args()
torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
spareline.init_process_group("nccl")  # In place of PyTorch's. Megatron's world is one group.
chunks, optimizer, scheduler = build(args)
run = MegatronRun(chunks, optimizer, scheduler, increment=1)


def load(batch: spareline.BatchId) -> torch.Tensor:
    return microbatches(batch.batch, batch.group * batch.ranks + batch.rank)


def train_step(tokens: torch.Tensor) -> None:
    reports = run.forward_backward(**schedule_arguments(tokens, chunks))
    run.step(loss_of(args, reports))


run.train(train_step, load, steps=args.steps)
