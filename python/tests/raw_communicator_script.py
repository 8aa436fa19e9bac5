"""Stands in for a library that keeps PyTorch's NCCL communicator, and calls NCCL by itself.

Each rank has half of a layer's inputs, and the library adds up the ranks' outputs.
"""

import ctypes

import torch
import torch.distributed as dist
from torch import nn

import spareline

_FLOAT32, _SUM = 7, 0


def whole_weight() -> torch.Tensor:
    return torch.randn(4, 8, generator=torch.Generator().manual_seed(0))


def load(batch: spareline.BatchId) -> torch.Tensor:
    return torch.randn(4, 8, generator=torch.Generator().manual_seed(batch.batch * 8 + batch.group))


class RawSum(torch.autograd.Function):
    @staticmethod
    def forward(_, part: torch.Tensor) -> torch.Tensor:
        total, stream = torch.empty_like(part), torch.cuda.current_stream().cuda_stream
        memory = map(ctypes.c_void_p, (part.data_ptr(), total.data_ptr()))
        place = map(ctypes.c_void_p, (communicator, stream))
        count = ctypes.c_size_t(part.numel())
        assert ctypes.CDLL(None).ncclAllReduce(*memory, count, _FLOAT32, _SUM, *place) == 0
        return total

    @staticmethod
    def backward(_, gradient: torch.Tensor) -> torch.Tensor:
        return gradient


if __name__ == "__main__":
    spareline.init_process_group("nccl", device_id=0, process_groups="native")
    communicator = dist.group.WORLD._get_backend(torch.device("cuda"))._comm_ptr()
    columns = range(dist.get_rank() * 4, dist.get_rank() * 4 + 4)
    model = nn.Linear(4, 4, bias=False, device="cuda")
    model.weight.detach().copy_(whole_weight()[:, columns])
    spareline.Part((4, 8), {1: columns}).declare(model.weight)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.001))

    def train_step(batch: torch.Tensor) -> None:
        loss = (RawSum.apply(model(batch[:, columns].cuda())) - 1).square().mean()
        loss.backward()
        run.step(loss)

    run.train(train_step, load, steps=1_000_000)
