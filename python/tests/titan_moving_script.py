"""One recipe in each part of a run's life: `titan_moving_script.py OUT PART MODEL LAYOUT [STEPS]`.

`before` and `whole` are plain torchtitan, which follows OUT/log.json. Spareline goes on from the
checkpoint of `before`, `convert` makes one of Spareline's, and `after` is plain torchtitan again.
`shards` takes the place of `spareline` with one group, which reads all ranks' data.
`phases` changes the mixture and the batch under Spareline, as `mixed` and `remixed` do without it.
`weights` mixes documents by the share that takes the place of STEPS, and notes each pass's tokens.
A MODEL that ends in `:tcm` has a `TorchCheckpointingManager`.
"""

import json
import os
import sys
from dataclasses import replace
from functools import partialmethod
from pathlib import Path

import titan_script

# isort: split
import torch
from recipes import documents
from torchtitan.components.checkpointer import torch_checkpointing
from torchtitan.components.data import DatasetMixConfig, WeightedDataset

#: The first step of the second phase, and its tokens for each rank.
CHANGE, TOKENS = 7, 128


def mixing(loader, share: float):
    """Each source is packed by itself, and so keeps its own place when the shares change."""
    packed = (replace(loader.dataset, dataset=documents(it)) for it in ("train", "validation"))
    pairs = zip(packed, (share, 1 - share), strict=True)
    parts = tuple(WeightedDataset(dataset=it, weight=weight) for it, weight in pairs)
    return replace(loader, dataset=DatasetMixConfig(datasets=parts))


def mixing_documents(loader, share: float):
    pairs = ("train", share), ("validation", 1 - share)
    parts = tuple(WeightedDataset(dataset=documents(it), weight=weight) for it, weight in pairs)
    return replace(
        loader, dataset=replace(loader.dataset, dataset=DatasetMixConfig(datasets=parts))
    )


def note_tokens(out: Path) -> None:
    from spareline.integrations.torchtitan import SparelineTrainer

    def compute_step(self, data, usual=SparelineTrainer.compute_step) -> None:
        if not self.run.is_warmup_pass:
            line = [self.run.current_step, self.run.batch_id.group, data[0].input.tolist()]
            with open(out / f"tokens-{os.getpid()}", "a") as file:
                print(json.dumps(line), file=file)
        usual(self, data)

    SparelineTrainer.compute_step = compute_step


def train_plainly(config, steps: int) -> None:
    config.training.steps = steps
    (trainer := config.build()).train()
    trainer.close()


if __name__ == "__main__":
    titan_script.init_logger()
    torch.Tensor.bfloat16 = torch.Tensor.float
    out, (part, model, layout, *steps) = Path(sys.argv[1]), sys.argv[2:]
    folder = part if part in ("whole", "phases") else "moving"
    model, _, is_tcm = model.partition(":")
    config = titan_script.recipe(out / folder, model, layout, ["long-schedule"])
    config.checkpointer.last_save_model_only = part not in ("before", "mixed")
    if is_tcm and part != "whole":  # As in Muse Spark's recipes.
        manager = torch_checkpointing.TorchCheckpointingManager
        config.checkpointer = manager.Config(last_save_model_only=False)
        # The fake GPU cannot pin shared memory, and not every test's disk takes direct writes.
        torch_checkpointing._async_save_config = torch_checkpointing._sync_save_config
        storage = torch_checkpointing.LocalFileSystemStorageConfig(use_direct_io=False)
        manager.__init__ = partialmethod(manager.__init__, storage_config=storage)
    first, second = mixing(config.dataloader, 0.8), mixing(config.dataloader, 0.3)
    tokens = TOKENS * titan_script.GROUPS
    if part in ("before", "whole"):
        titan_script.run_plain(config, json.loads((out / "log.json").read_text()))
    elif part == "spareline":
        titan_script.run_with_spareline(config, out, per_group=False)
    elif part == "convert":
        from spareline.integrations.torchtitan import write_checkpoint

        target = out / f"moving/checkpoint/step-{steps[0]}"
        write_checkpoint(config, out / "all.safetensors", target)
    elif part == "shards":
        from spareline.integrations.torchtitan import with_spareline

        config.parallelism.data_parallel_replicate_degree = 1
        config.training.num_tokens_per_train_step = 64 * titan_script.GROUPS
        config = with_spareline(config, data_shards=titan_script.GROUPS)
        titan_script.run_with_spareline(config, out, per_group=False)
    elif part == "weights":
        note_tokens(out)
        config.dataloader = mixing_documents(config.dataloader, float(steps[0]))
        titan_script.run_with_spareline(config, out, per_group=False)
    elif part == "phases":
        from spareline.integrations.torchtitan import DataPhase, with_spareline

        phases = {CHANGE: DataPhase(dataloader=second, num_tokens_per_train_step=tokens)}
        config = with_spareline(replace(config, dataloader=first), data_phases=phases)
        titan_script.run_with_spareline(config, out, per_group=False)
    else:
        if part == "mixed":
            config.dataloader = first
        elif part == "remixed":
            config.dataloader, config.training.num_tokens_per_train_step = second, tokens
        train_plainly(config, int(steps[0]))
