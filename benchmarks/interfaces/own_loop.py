"""`run.train` and `run.batches` over a DataLoader, and `run.train` over a stream, against DDP."""

from collections.abc import Iterator
from contextlib import nullcontext

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset

import llama
import record

Batch = dict[str, Tensor]
SAMPLES = llama.MICROBATCHES * llama.BATCH


class Shard(IterableDataset):
    def __init__(self, index: int, count: int) -> None:
        self.indices = range(index, len(llama.TRAINING), count)

    def __iter__(self) -> Iterator[Batch]:
        return (llama.TRAINING[index] for index in self.indices)


def backward(model: nn.Module, batch: Batch, no_sync=nullcontext) -> Tensor:
    losses = []
    for number, tokens in enumerate(batch["input_ids"].chunk(llama.MICROBATCHES), 1):
        with no_sync() if number < llama.MICROBATCHES else nullcontext():
            loss = model(input_ids=tokens, labels=tokens).loss / llama.MICROBATCHES
            loss.backward()
        losses.append(loss.detach())
    return torch.stack(losses).sum()


@torch.no_grad()
def evaluate(model: nn.Module) -> None:
    tokens = llama.VALIDATION.tokens
    print(model.eval()(input_ids=tokens, labels=tokens).loss)
    model.train()


def train_plainly(model: nn.Module) -> bool:
    dist.init_process_group("gloo")
    rank, size = dist.get_rank(), dist.get_world_size()
    optimizer, scheduler = llama.build_optimizer(model)
    wrapped = nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
    if record.INTERFACE == "stream":
        loader = DataLoader(Shard(rank, size), SAMPLES)
    else:
        sampler = DistributedSampler(llama.TRAINING, shuffle=False)
        loader = DataLoader(llama.TRAINING, SAMPLES, sampler=sampler)
    for step, batch in enumerate(loader, 1):
        record.note_pass(step)
        backward(wrapped, batch, wrapped.no_sync)
        assert nn.utils.clip_grad_norm_(model.parameters(), llama.CLIP_NORM) > llama.CLIP_NORM
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
        if step % record.EVALUATE_EVERY == 0 and rank == 0:
            evaluate(model)
    dist.destroy_process_group()
    return rank == 0


def train_with_spareline(model: nn.Module) -> bool:
    import spareline

    optimizer, scheduler = llama.build_optimizer(model)
    run = spareline.Run(model, optimizer, state={"scheduler": scheduler}, clip_norm=llama.CLIP_NORM)

    def step(batch: Batch) -> None:
        record.note_pass(run.current_step, is_warmup=run.is_warmup_pass)
        commit = run.step(backward(model, batch))
        if commit and commit.step % record.EVALUATE_EVERY == 0 and run.is_main:
            with run.evaluating():
                evaluate(model)

    if record.INTERFACE == "batches":
        for batch in run.batches(DataLoader(llama.TRAINING, SAMPLES), steps=record.STEPS):
            step(batch)
    elif record.INTERFACE == "stream":
        stream = spareline.Stream(lambda it: DataLoader(Shard(it.index, it.count), SAMPLES))
        run.train(step, stream, steps=record.STEPS)
    else:
        run.train(step, DataLoader(llama.TRAINING, SAMPLES), steps=record.STEPS)
    return run.is_main


def main() -> None:
    first = record.sample(model := llama.build_model())
    if (train_plainly if record.IS_PLAIN else train_with_spareline)(model):
        record.save_change(record.sample(model) - first)


if __name__ == "__main__":
    main()
