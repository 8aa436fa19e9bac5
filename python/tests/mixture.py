"""A mixture of experts on sequences of uneven length, and a script that trains it."""

import argparse
import json
import os
import time
from pathlib import Path

import torch
from torch import nn
from torch.utils.data import DataLoader

import spareline

SAMPLES = torch.randn(101, 4, generator=torch.Generator().manual_seed(1))
CLIP_NORM = 0.3


class Mixture(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        torch.manual_seed(0)
        self.router, self.experts = nn.Linear(4, 4), nn.Linear(4, 4)
        self.register_buffer("bias", torch.zeros(4))

    def forward(self, batch):
        """The loss summed over the tokens that count, their number, and each expert's load."""
        tokens = batch[batch[:, 0] > -0.5]
        scores = self.router(tokens)
        choices = (scores + self.bias).argmax(1, keepdim=True)
        outputs = (scores.softmax(1) * self.experts(tokens)).gather(1, choices)
        loss = (outputs - tokens[:, 1:2]).square().sum()
        return loss, len(tokens), choices.flatten().bincount(minlength=4)

    def balance(self, load) -> None:
        self.bias += 0.01 * (load.float().mean() - load).sign()


class Decay:
    """A scheduler that is no `LRScheduler`."""

    def __init__(self, optimizer) -> None:
        self.optimizer = optimizer
        self.state_dict, self.load_state_dict = dict, lambda _: None

    def step(self) -> None:
        self.optimizer.param_groups[0]["lr"] *= 0.99


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("out", type=Path)
    parser.add_argument("--steps", type=int)
    parser.add_argument("--lr", type=float, default=0.05)
    parser.add_argument("--batch-size", type=int, default=6)
    parser.add_argument("--fsdp", action="store_true")
    args = parser.parse_args()
    name, model = os.environ["SPARELINE_NAME"], Mixture()
    if args.fsdp:
        from torch.distributed.device_mesh import init_device_mesh
        from torch.distributed.fsdp import fully_shard

        spareline.init_process_group("gloo")
        fully_shard(model, mesh=init_device_mesh("cpu", (torch.distributed.get_world_size(),)))
    else:
        # Libraries such as accelerate do this, with the variables that torchrun sets.
        torch.distributed.init_process_group("gloo")
    optimizer = torch.optim.SGD(model.parameters(), args.lr, momentum=0.5)
    run = spareline.Run(
        model,
        optimizer,
        state={"decay": Decay(optimizer)},
        clip_norm=CLIP_NORM,
        on_step=lambda commit: model.balance(commit.stats["load"]),
    )
    loader = DataLoader(SAMPLES, args.batch_size, shuffle=True)
    with open(args.out / f"{name}.commits.jsonl", "a", buffering=1) as commits:
        for batch in run.batches(loader, steps=args.steps):
            loss, tokens, load = model(batch)
            loss.backward()
            time.sleep(0.02)
            while (args.out / f"{name}.hang").exists():
                time.sleep(0.02)
            if commit := run.step(loss, divide_by=tokens, stats={"load": load, "tokens": tokens}):
                if run.is_main_group and (args.out / "evaluate").exists():
                    with run.evaluating():
                        time.sleep(8)
                        (args.out / "evaluate").unlink(missing_ok=True)
                assert commit.step == run.current_step
                line = {"step": commit.step, "loss": commit.loss, "is_main": run.is_main}
                line |= {"own_tokens": tokens, "tokens": commit.stats["tokens"]}
                print(json.dumps(line | {"lr": optimizer.param_groups[0]["lr"]}), file=commits)
    if run.is_main:
        (args.out / f"{name}.finished").touch()


if __name__ == "__main__":
    main()
