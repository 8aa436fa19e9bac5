"""FSDP2 over both ranks of a group, whose forward pass communicates over those ranks too."""

import sys

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

import spareline

try:
    from torch.distributed.functional_collectives import all_gather_single
except ImportError:  # PyTorch 2.11 has it only in private.
    from torch.distributed._functional_collectives import all_gather_tensor as all_gather_single


class Attention(torch.nn.Linear):
    """Each position is compared with the whole sequence, of which this rank may hold half."""

    def forward(self, x: torch.Tensor) -> torch.Tensor:
        queries = keys = super().forward(x)
        if dist.is_initialized():
            keys = all_gather_single(keys, 1, dist.group.WORLD)
        return ((queries @ keys.mT).softmax(-1) @ keys).square().mean()


def build() -> tuple[Attention, torch.optim.SGD]:
    torch.manual_seed(0)
    model = Attention(8, 8)
    if dist.is_initialized():
        fully_shard(model)
    return model, torch.optim.SGD(model.parameters(), lr=0.5)


def load(batch_id: spareline.BatchId) -> torch.Tensor:
    return torch.randn(2, 6, 8, generator=torch.Generator().manual_seed(batch_id.seed))


if __name__ == "__main__":
    spareline.init_process_group("gloo")
    model, optimizer = build()
    run = spareline.Run(model, optimizer, data_parallel=(0, 1) if "said" in sys.argv else None)
    for batch in run.batches(load, steps=3):
        model(batch.chunk(2, 1)[dist.get_rank()]).backward()
        run.step()
