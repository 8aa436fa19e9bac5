"""Uses torch.distributed before, in and after its loop, and checks every result on every rank."""

import os
import sys
from pathlib import Path

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.checkpoint.state_dict import StateDictOptions, set_model_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import Shard, distribute_tensor

import spareline


def pretrained() -> nn.Module:
    torch.manual_seed(1)
    return nn.Sequential(nn.Linear(5, 7), nn.Linear(7, 6), nn.Linear(6, 3, bias=False))


def summed(value: int, group: dist.ProcessGroup | None = None) -> int:
    total = torch.tensor([value])
    dist.all_reduce(total, group=group)
    return int(total)


def check_subgroups() -> None:
    assert summed(1 << rank) == 0b1111
    assert summed(1 << rank, grid.get_group("columns")) == 0b11 << rank // 2 * 2
    assert summed(1 << rank, grid.get_group("rows")) == 0b101 << rank % 2
    assert rank > 1 or summed(1 << rank, pair) == 0b11
    received = torch.zeros(1)
    sending = dist.P2POp(dist.isend, torch.tensor([float(rank)]), (rank + 1) % 4)
    for work in dist.batch_isend_irecv([sending, dist.P2POp(dist.irecv, received, (rank - 1) % 4)]):
        work.wait()
    assert received == (rank - 1) % 4
    words = [None] * 4
    dist.all_gather_object(words, "x" * 100 * rank)
    assert words == ["x" * 100 * other for other in range(4)]
    dist.barrier()


def load_pretrained() -> nn.Module:
    """Each layer in another way."""
    weights = pretrained()
    with torch.device("meta"):
        model = pretrained()
    for module in [*model, model]:
        fully_shard(module, mesh=mesh)
    model.to_empty(device="cpu")
    dcp.load(model[0].state_dict(), checkpoint_id=out / "pretrained")
    options = StateDictOptions(full_state_dict=True, broadcast_from_rank0=True)
    set_model_state_dict(model[1], weights[1].state_dict() if rank == 0 else {}, options=options)
    on_rank_0 = weights[2].weight.detach() * (rank == 0)
    model[2].load_state_dict({"weight": distribute_tensor(on_rank_0, mesh, [Shard(0)])})
    for name, tensor in model.state_dict().items():
        assert tensor.full_tensor().equal(weights.state_dict()[name]), name
    return model


def train_step(inputs: torch.Tensor) -> None:
    check_subgroups()
    assert summed(secret[0]) == 4 * secret[0], "the ranks disagree on what rank 0 broadcast"
    assert model.scale == 3
    loss = (model(inputs) * model.scale).square().mean()
    loss.backward()
    if commit := run.step(loss, stats={"samples": len(inputs)}):
        assert commit.stats["samples"] == 4 * len(inputs) * commit.groups


if __name__ == "__main__":
    out = Path(sys.argv[1])
    spareline.init_process_group("gloo")
    rank = dist.get_rank()
    assert (dist.get_backend(), os.environ["RANK"]) == ("gloo", str(rank))
    mesh = init_device_mesh("cpu", (4,))
    grid = init_device_mesh("cpu", (2, 2), mesh_dim_names=("rows", "columns"))
    pair = dist.new_group([0, 1], backend="gloo")
    check_subgroups()
    model = load_pretrained()
    model.register_buffer("scale", torch.tensor(3.0 * (rank == 0)), persistent=False)
    dist.broadcast(model.scale, 0)
    # No process could repeat this value, so only the other ranks can be replaced alone.
    secret = [int.from_bytes(os.urandom(4)) | 1 << 30]
    dist.broadcast_object_list(secret)

    run = spareline.Run(model, torch.optim.AdamW(model.parameters(), lr=1e-3))
    run.train(train_step, lambda _: torch.randn(2, 5))

    check_subgroups()
    final = {name: tensor.full_tensor() for name, tensor in model.state_dict().items()}
    if run.is_main_group:
        dcp.save(model.state_dict(), checkpoint_id=out / "final")
    if run.is_main:
        torch.save(final, out / "final.pt")
    dist.destroy_process_group()
