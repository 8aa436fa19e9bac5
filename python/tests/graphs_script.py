"""A small model whose step is in CUDA graphs, in each of the ways that scripts have.

graphs_script.py WAY... [OUT]     `build` has the ways, and the mistakes
"""

import os
import sys
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import torch
from torch import Tensor, nn

import spareline
from spareline.training.step_graphs import StepGraphs

MICROBATCHES, CLIP_NORM = 2, 1.0


class GraphedAdam(torch.optim.Adam):
    """Its first step makes the state, which a graph must not do."""

    graph = None

    def step(self) -> None:
        if not self.state:
            return super().step()
        if self.graph is None:
            self.graph = torch.cuda.CUDAGraph()
            with torch.cuda.graph(self.graph):
                super().step()
        self.graph.replay()


def new_model() -> nn.Module:
    torch.manual_seed(0)
    layers = nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 16), nn.Tanh(), nn.Linear(16, 2)
    return nn.Sequential(*layers).cuda()


def new_optimizer(model: nn.Module, ways: Collection[str] = ()):
    rate = 0.01 if "fixed-rate" in ways else torch.tensor(0.01, device="cuda")
    kind = GraphedAdam if "optimizer" in ways else torch.optim.Adam
    optimizer = kind(model.parameters(), rate, fused=True, capturable=True)
    return optimizer, torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1 / (1 + step / 9))


def load(batch: spareline.BatchId) -> Tensor:
    seed = (batch.batch * 8 + batch.group) * 2 + batch.rank
    return torch.randn(MICROBATCHES, 4, 8, generator=torch.Generator().manual_seed(seed))


def forward_backward(model: nn.Module, microbatches: Tensor) -> Tensor:
    total = 0
    for inputs in microbatches:
        loss = (model(inputs) - inputs[:, :2].sin()).square().mean()
        loss.backward()
        total += loss.detach()
    return total


def count_updates_from_graphs(folder: Path) -> None:
    """Each process notes `c` for a capture of an optimizer's step, and `r` for a replay."""

    def note(letter: str) -> None:
        with open(folder / f"updates-{os.getpid()}", "a") as file:
            file.write(letter)

    def capture(self, usual=StepGraphs._capture):
        note("c")
        graph = usual(self)
        return SimpleNamespace(pool=graph.pool, replay=lambda: (note("r"), graph.replay()))

    StepGraphs._capture = capture


def updates_from_graphs(folder: Path) -> list[str]:
    return [file.read_text() for file in folder.glob("updates-*")]


def build(ways: Collection[str]) -> tuple[spareline.Run, Callable[[Tensor], None]]:
    model = new_model()
    if "fsdp" in ways:
        from torch.distributed.fsdp import fully_shard

        for module in *model[::2], model:
            fully_shard(module)
        # This broadcasts the generator, from a GPU that PyTorch would guess by the rank.
        torch.rand_like(model[0].weight)
    if "layers" in ways:
        sample = torch.zeros(4, 16, device="cuda", requires_grad=True)
        torch.cuda.make_graphed_callables(model[2], (sample,))
    optimizer, schedule = new_optimizer(model, ways)
    options = {"clip_norm": CLIP_NORM, "graphed_update": "update" in ways}
    run = spareline.Run(model, optimizer, state={"schedule": schedule}, **options)
    graph = inputs = output = None

    def graphed(microbatches: Tensor) -> Tensor:
        nonlocal graph, inputs, output
        if graph is None and ("early" in ways or run.may_capture):
            for parameter in model.parameters() if "accumulates" in ways else ():
                parameter.grad = torch.zeros_like(parameter)
            graph, inputs = torch.cuda.CUDAGraph(), microbatches.clone()
            with torch.cuda.graph(graph):
                output = forward_backward(model, inputs)
                if "clips-inside" in ways:
                    nn.utils.clip_grad_norm_(model.parameters(), 100)
                if "updates-inside" in ways:
                    optimizer.step()
        if graph is None:
            return forward_backward(model, microbatches)
        inputs.copy_(microbatches)
        graph.replay()
        if "clips-after" in ways:
            nn.utils.clip_grad_norm_(model.parameters(), 100)
        return output.clone()

    def train_step(batch: Tensor) -> None:
        compute = partial(forward_backward, model) if "layers" in ways else graphed
        parts = batch.cuda().split(1) if "microbatch" in ways else [batch.cuda()]
        run.step(sum(map(compute, parts)))

    return run, train_step


if __name__ == "__main__":
    torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
    if "fsdp" in sys.argv:
        spareline.init_process_group("nccl", process_groups="native")
    if "update" in sys.argv:
        count_updates_from_graphs(Path(sys.argv[-1]))
    run, train_step = build(sys.argv[1:])
    run.train(train_step, load, steps=1_000_000)
