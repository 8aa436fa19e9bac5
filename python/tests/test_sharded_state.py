"""Real runs whose state is sharded in other ways than FSDP2's parameters are."""

from pathlib import Path
from signal import SIGKILL

import pytest
import torch
from safetensors.torch import load_file
from torch.nn.functional import cross_entropy
from torch.utils.data import default_collate

from cluster import Cluster
from reference import parts_of
from spareline.data.batch import seed_everything

EXAMPLES = Path(__file__).parents[2] / "examples"
AVERAGING = """
import sys, torch, spareline
from torch.distributed.fsdp import fully_shard

mesh = torch.distributed.init_device_mesh("cpu", (spareline.init_process_group().ranks,))
torch.manual_seed(0)
model, average = torch.nn.Linear(3, 5), torch.nn.Linear(3, 5)
for each in [model, average] if mesh.size() > 1 else []:
    fully_shard(each, mesh=mesh)

@torch.no_grad()
def on_step(commit):
    average.weight.lerp_(model.weight, 0.25)

def train_step(batch):
    model(batch).square().sum().backward()
    run.step()

optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
run = spareline.Run(model, optimizer, state={"average": average}, on_step=on_step)
run.train(train_step, lambda it: torch.randn(2, 3), steps=int(sys.argv[1]))
"""


def test_hand_made_zero_gives_the_plain_masters_through_a_kill(cluster: Cluster, monkeypatch):
    cluster.launch(
        "--groups 2 --min-groups 2 --hosts-per-group 2", EXAMPLES / "zero.py", "--steps", "100000"
    )
    cluster.train(groups=2, steps=2)
    cluster.send(SIGKILL, cluster.holder(1, 1))
    cluster.until("the group was out", lambda: cluster.events("fenced"))
    cluster.train(groups=2, steps=2)
    cluster.stop()

    monkeypatch.syspath_prepend(EXAMPLES)
    from model import GPT, Text

    torch.manual_seed(0)
    masters, model = GPT(), GPT().bfloat16()
    optimizer, text = torch.optim.AdamW(masters.parameters(), lr=3e-3), Text(model.context)

    def gradients(batch) -> list[torch.Tensor]:
        inputs, targets = default_collate([text[it] for it in batch.indices(8, len(text))])
        seed_everything(batch.seed)
        loss = cross_entropy(model(inputs).flatten(0, 1).float(), targets.flatten())
        return [it.float() for it in torch.autograd.grad(loss, list(model.parameters()))]

    def mean(lists) -> list[torch.Tensor]:
        return [sum(each) / len(each) for each in zip(*lists, strict=True)]

    for step in parts_of(cluster.log(), groups=2, ranks=2):
        model.load_state_dict(masters.state_dict())
        averages = mean(mean(map(gradients, group)) for group in step)
        for master, average in zip(masters.parameters(), averages, strict=True):
            master.grad = average
        optimizer.step()
    torch.testing.assert_close(cluster.export(), dict(masters.named_parameters()), rtol=0, atol=0)


@pytest.mark.parametrize("first_ranks", [1, 3])
def test_an_average_of_shards_goes_on_in_another_layout(cluster: Cluster, first_ranks: int):
    (script := cluster.out / "averaging.py").write_text(AVERAGING)

    def train(ranks: int, steps: int, flags: str = "") -> tuple[torch.Tensor, torch.Tensor]:
        cluster.dir, file = cluster.out / str(ranks), cluster.out / f"{ranks}.safetensors"
        cluster.launch(f"--groups 1 --hosts-per-group {ranks} {flags}", script, str(steps))
        cluster.finish()
        cluster.command(
            "checkpoint", "export", file, "--store", cluster.dir / "store", "--optimizer"
        )
        return load_file(file)["weight"], load_file(file)["spareline.average.weight"]

    _, before = train(first_ranks, steps=3)
    weight, after = train(2, 4, f"--from-store {cluster.dir / 'store'}")
    torch.testing.assert_close(after, before.lerp(weight, 0.25))
