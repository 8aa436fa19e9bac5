"""A script that trains on a stream of numbered samples, and the kinds of stream that it knows."""

import argparse
import json
import os
import time
from collections.abc import Iterator
from functools import partial
from itertools import count
from pathlib import Path

import torch
from torch import nn
from torch.utils.data import DataLoader, IterableDataset, get_worker_info

import spareline
from spareline.gradients.transfer import TRANSFER_BACKENDS

SAMPLES = 960
FILES = 12
BATCH_SIZE = 4


class Numbers(IterableDataset):
    """Splits itself among the loader's workers, and knows nothing else."""

    def __iter__(self) -> Iterator[int]:
        worker = get_worker_info()
        return iter(range(worker.id, SAMPLES, worker.num_workers) if worker else range(SAMPLES))


def write_files(folder: Path) -> None:
    for file in range(FILES):
        rows = (json.dumps({"id": number}) for number in range(file, SAMPLES, FILES))
        (folder / f"{file:02}.data.jsonl").write_text("\n".join(rows))


def hugging_face(folder: Path):
    os.environ.update(HF_HUB_OFFLINE="1", HF_HOME=str(folder / "hf"))
    import datasets

    files = sorted(map(str, folder.glob("*.data.jsonl")))
    cache = str(folder / "hf")
    return datasets.load_dataset(
        "json", data_files=files, split="train", streaming=True, cache_dir=cache
    )


def ids(rows: list[dict]) -> torch.Tensor:
    return torch.tensor([row["id"] for row in rows])


def shuffled_in_blocks(folder: Path, workers: int):
    from datasets.distributed import split_dataset_by_node
    from torchdata.stateful_dataloader import StatefulDataLoader

    dataset = hugging_face(folder)

    def build(shard: spareline.StreamShard) -> StatefulDataLoader:
        own = split_dataset_by_node(dataset, shard.index, shard.count)
        own.set_epoch(shard.epoch)
        own = spareline.BlockShuffle(own, 30, seed=shard.seed)
        return StatefulDataLoader(own, BATCH_SIZE, collate_fn=ids, num_workers=workers)

    return build


def without_a_state(notes: Path, shard: spareline.StreamShard) -> Iterator[torch.Tensor]:
    """Notes the shard and the number of each batch that is read. Shard 0 can be slowed."""
    for batch in count():
        time.sleep(2.5 * (shard.index == 0 and batch > 19 and notes.with_name("slow").exists()))
        with notes.open("a") as file:
            print(json.dumps([shard.index, batch]), file=file)
        yield torch.arange(BATCH_SIZE) + BATCH_SIZE * (batch * shard.count + shard.index)


def unlendable(folder: Path, shard: spareline.StreamShard) -> Iterator[tuple[torch.Tensor, set]]:
    """The second reader of a shard hangs at batch 20."""
    for batch in count():
        if batch == 20:
            marker = folder / f"{shard.index}.passed"
            time.sleep(600 * marker.exists())
            marker.touch()
        yield torch.arange(BATCH_SIZE) + BATCH_SIZE * (batch * shard.count + shard.index), {1}


def build_model() -> nn.Module:
    torch.manual_seed(0)
    return nn.Linear(4, 2)


def loss_of(model: nn.Module, numbers: torch.Tensor) -> torch.Tensor:
    angles = numbers[:, None] * torch.arange(1, 7)
    return (model(angles[:, :4].sin()) - angles[:, 4:].cos()).square().mean()


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("out", type=Path)
    parser.add_argument("--epochs", type=int)
    parser.add_argument("--fsdp", action="store_true")
    parser.add_argument("--nan-at", type=int, help="the batch of group 1 that is not finite")
    parser.add_argument("--stateless", action="store_true")
    parser.add_argument("--unlendable", action="store_true")
    args = parser.parse_args()
    # As on GPUs, so that a returning group must seek before it has the state.
    TRANSFER_BACKENDS.add("gloo")
    name = os.environ["SPARELINE_NAME"]
    while (args.out / f"{name}.late").exists():
        time.sleep(0.05)
    model = build_model()
    if args.fsdp:
        from torch.distributed.device_mesh import init_device_mesh
        from torch.distributed.fsdp import fully_shard

        spareline.init_process_group("gloo")
        fully_shard(model, mesh=init_device_mesh("cpu", (2,)))
        source = DataLoader(Numbers(), BATCH_SIZE)
    elif args.unlendable:
        source = partial(unlendable, args.out)
    elif args.stateless:
        source = partial(without_a_state, args.out / f"{name}.read")
    else:
        source = shuffled_in_blocks(args.out, workers=2)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))
    seen = open(args.out / f"{name}.seen.jsonl", "a", buffering=1)  # noqa: SIM115

    def step(batch) -> None:
        batch_id, numbers = run.batch_id, batch[0] if args.unlendable else batch
        line = [batch_id.group, batch_id.batch, batch_id.rank, numbers.tolist(), run.group]
        is_bad = (batch_id.group, batch_id.batch) == (1, args.nan_at)
        is_bad |= (args.out / f"{name}.nan").exists() and not run.is_warmup_pass
        (loss_of(model, numbers) * (torch.nan if is_bad else 1)).backward()
        numbers.zero_()  # A step that is redone must not see this.
        while (args.out / f"{name}.hang").exists() and not run.is_warmup_pass:
            time.sleep(0.05)
        time.sleep(0.02)
        if not run.is_warmup_pass:
            print(json.dumps(line), file=seen)
        run.step()

    run.train(step, spareline.Stream(source, epochs=args.epochs))
    (args.out / f"{name}.finished").touch()


if __name__ == "__main__":
    main()
