"""Runs an example with noisy gradients, and counts the samples that its weights have had.

The count is part of the run's state, so it goes back whenever the weights do.
"""

import json
import os
import runpy
import sys
import time
from pathlib import Path

import torch

import spareline

OUT, EXAMPLE = Path(sys.argv[1]), Path(sys.argv[2])
sys.path.insert(0, str(EXAMPLE.parent))
from model import GPT, Text  # noqa: E402

SAMPLES = len(Text(64))
plain_forward, plain_sample = GPT.forward, Text.__getitem__
trained = {"samples": torch.zeros(SAMPLES, dtype=torch.int64), "updates": 0, "batches": 0}
this_pass = {}


def noisy_forward(model: GPT, tokens: torch.Tensor) -> torch.Tensor:
    """As a kernel that adds in another order each time."""
    logits = plain_forward(model, tokens)
    noise = torch.frombuffer(bytearray(os.urandom(logits.shape[-1])), dtype=torch.int8)
    return logits * (1 + 1e-6 * noise / 128)


def numbered_sample(text: Text, index: int) -> tuple[torch.Tensor, torch.Tensor]:
    inputs, targets = plain_sample(text, index)
    return torch.cat([torch.tensor(divmod(index, 256)), inputs[2:]]), targets


def count(commit: spareline.Commit) -> None:
    trained["samples"] += commit.stats["samples"]
    trained["updates"] += 1
    trained["batches"] += commit.groups


class CountingRun(spareline.Run):
    def __init__(self, *parts, state, **options) -> None:
        super().__init__(*parts, state=state | {"trained": trained}, on_step=count, **options)

    def train(self, train_step, source, *, steps) -> None:
        def noted_step(batch: list[torch.Tensor]) -> None:
            this_pass["samples"] = samples = batch[0][:, 0] * 256 + batch[0][:, 1]
            if not self.is_warmup_pass:
                part = self.batch_id
                with open(OUT / f"{os.environ['SPARELINE_NAME']}.seen.jsonl", "a") as seen:
                    line = [self.current_step, part.group, part.batch, part.rank, samples.tolist()]
                    print(json.dumps(line), file=seen)
                while (OUT / f"{self.current_step}.wait").exists():
                    time.sleep(0.01)
            train_step(batch)

        super().train(noted_step, source, steps=steps)
        if self.is_main:
            torch.save(trained, OUT / "trained.pt")

    def step(self, loss: torch.Tensor) -> spareline.Commit | None:
        samples = torch.bincount(this_pass.pop("samples"), minlength=SAMPLES)
        return super().step(loss, stats={"samples": samples})


GPT.forward, Text.__getitem__, spareline.Run = noisy_forward, numbered_sample, CountingRun
sys.argv = sys.argv[2:]
runpy.run_path(str(EXAMPLE), run_name="__main__")
