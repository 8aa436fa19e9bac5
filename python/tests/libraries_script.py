"""Stands in for libraries that communicate behind the back of torch.distributed.

libraries_script.py OUT communicator    keeps PyTorch's NCCL communicator, and calls NCCL by itself
libraries_script.py OUT memory          maps the other rank's memory, and spins on it

Each of two ranks has half of a layer's inputs, and the library adds up their outputs.
"""

import ctypes
import os
import sys
import time
from contextlib import suppress
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn

import spareline
from spareline.gradients.averaging import Gradients

_FLOAT32, _SUM = 7, 0


def whole_weight() -> torch.Tensor:
    return torch.randn(4, 8, generator=torch.Generator().manual_seed(0))


def load(batch: spareline.BatchId) -> torch.Tensor:
    return torch.randn(4, 8, generator=torch.Generator().manual_seed(batch.batch * 8 + batch.group))


def current_stream() -> ctypes.c_void_p:
    return ctypes.c_void_p(torch.cuda.current_stream().cuda_stream)


class RawCommunicator:
    def __init__(self, _: Path) -> None:
        self._communicator = dist.group.WORLD._get_backend(torch.device("cuda"))._comm_ptr()

    def add_up(self, part: torch.Tensor) -> torch.Tensor:
        total, count = torch.empty_like(part), ctypes.c_size_t(part.numel())
        memory = map(ctypes.c_void_p, (part.data_ptr(), total.data_ptr()))
        place = ctypes.c_void_p(self._communicator), current_stream()
        assert ctypes.CDLL(None).ncclAllReduce(*memory, count, _FLOAT32, _SUM, *place) == 0
        return total


class PeerMemory:
    """Each rank has a flag, and two places for its part, since it may be one call ahead."""

    def __init__(self, out: Path) -> None:
        file = [str(out / f"memory-{os.getpid()}")]
        dist.broadcast_object_list(file)
        memory = torch.from_file(file[0], shared=True, size=2 * 33)
        torch.cuda.cudart().cudaHostRegister(memory.data_ptr(), memory.nbytes, 0)
        self._own, self._other = (
            memory.view(2, 33)[dist.get_rank()],
            memory.view(2, 33)[1 - dist.get_rank()],
        )
        self._calls = 0

    def add_up(self, part: torch.Tensor) -> torch.Tensor:
        self._calls += 1
        driver, place = ctypes.CDLL(None), slice(1, 17) if self._calls % 2 else slice(17, 33)
        own, other = (ctypes.c_void_p(it.data_ptr()) for it in (self._own, self._other))
        self._own[place].copy_(part.flatten(), non_blocking=True)
        driver.cuStreamWriteValue32_v2(current_stream(), own, self._calls, 0)
        driver.cuStreamWaitValue32_v2(current_stream(), other, self._calls, 0)
        return part + self._other[place].to("cuda", non_blocking=True).view_as(part)


class Sum(torch.autograd.Function):
    @staticmethod
    def forward(_, part: torch.Tensor) -> torch.Tensor:
        return library.add_up(part)

    @staticmethod
    def backward(_, gradient: torch.Tensor) -> torch.Tensor:
        return gradient


if __name__ == "__main__":
    out = Path(sys.argv[1])
    spareline.init_process_group("nccl", process_groups="native")
    library = {"communicator": RawCommunicator, "memory": PeerMemory}[sys.argv[2]](out)
    spareline.host_local("_own", "_other", "_calls")
    columns = range(dist.get_rank() * 4, dist.get_rank() * 4 + 4)
    model = nn.Linear(4, 4, bias=False, device="cuda")
    model.weight.detach().copy_(whole_weight()[:, columns])
    spareline.Part((4, 8), {1: columns}).declare(model.weight)
    exchanges_by = "gloo" if sys.argv[2] == "communicator" else "auto"
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.001), exchange=exchanges_by)

    def train_step(batch: torch.Tensor) -> None:
        while (out / f"hang-{os.getpid()}").exists():
            time.sleep(1)
        loss = (Sum.apply(model(batch[:, columns].cuda())) - 1).square().mean()
        loss.backward()
        run.step(loss)

    def exchange(*arguments, exchange=Gradients.exchange):
        with suppress(FileNotFoundError):
            (out / f"exchange-hang-{os.getpid()}").rename(out / f"gpu-hang-{os.getpid()}")
            time.sleep(0.1)  # The fake GPU looks for its faults only now and then.
        return exchange(*arguments)

    Gradients.exchange = exchange
    run.train(train_step, load, steps=1_000_000)
