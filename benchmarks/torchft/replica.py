"""One replica group of one process, under either system. The model and the update are the same."""

import os
import time
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torchft import Manager, ProcessGroupGloo
from torchft.checkpointing.http_transport import HTTPTransport

import spareline

COMPUTE_S = 0.1
LOOPBACK = "127.0.0.1"
_FROZEN_TENSOR_BYTES = 16 << 20


@dataclass(frozen=True)
class Workload:
    groups: int
    gradient_bytes: int = 4 << 10
    #: State that a joiner needs, but that has no gradient.
    frozen_bytes: int = 0


@dataclass(frozen=True)
class Torchft:
    """Its settings. The defaults are its constructors' and its README's lighthouse command."""

    gloo_timeout_s: float = 60
    join_timeout_ms: int = 10_000
    quorum_tick_ms: int = 100
    heartbeat_timeout_ms: int = 5000
    heartbeat_ms: int = 100
    quorum_retries: int = 0
    transfer_chunks: int = 0


class Model(nn.Module):
    def __init__(self, workload: Workload) -> None:
        super().__init__()
        self.weights = nn.Parameter(torch.zeros(workload.gradient_bytes // 4))
        self.frozen = nn.ParameterList(
            nn.Parameter(torch.ones(_FROZEN_TENSOR_BYTES // 4), requires_grad=False)
            for _ in range(workload.frozen_bytes // _FROZEN_TENSOR_BYTES)
        )
        self._gradient = torch.zeros_like(self.weights)

    def compute(self, value: float) -> None:
        """Stands in for an accelerator, so that 48 groups fit one machine."""
        time.sleep(COMPUTE_S)
        self.weights.grad = self._gradient.fill_(value)


def under_spareline(workload: Workload, name: str, folder: Path, coordinators: str) -> None:
    os.environ.update(
        SPARELINE_COORDINATORS=coordinators, SPARELINE_DIR=str(folder), SPARELINE_NAME=name
    )
    model, optimizer, note_commit = _set_up(workload, name, folder)
    run = spareline.Run(model, optimizer)
    for batch in run.batches(lambda part: part.batch % 7):
        model.compute(batch)
        if commit := run.step():
            note_commit(commit.groups)


def under_torchft(workload: Workload, name: str, folder: Path, port: int, tuning: Torchft) -> None:
    model, optimizer, note_commit = _set_up(workload, name, folder)
    store = dist.TCPStore(LOOPBACK, 0, is_master=True, wait_for_workers=False)
    manager = Manager(
        pg=ProcessGroupGloo(timeout=timedelta(seconds=tuning.gloo_timeout_s)),
        state_dict=model.state_dict,
        load_state_dict=model.load_state_dict,
        checkpoint_transport=HTTPTransport(timedelta(seconds=60), tuning.transfer_chunks),
        min_replica_size=1,
        init_sync=False,
        heartbeat_interval=timedelta(milliseconds=tuning.heartbeat_ms),
        quorum_retries=tuning.quorum_retries,
        replica_id=name,
        rank=0,
        world_size=1,
        hostname=LOOPBACK,
        store_addr=LOOPBACK,
        store_port=store.port,
        lighthouse_addr=f"http://{LOOPBACK}:{port}",
    )
    while True:
        manager.start_quorum()
        model.compute(manager.current_step() % 7)
        manager.allreduce(model.weights.grad).wait()
        if manager.should_commit():
            optimizer.step()
            note_commit(manager.num_participants())


def _set_up(workload: Workload, name: str, folder: Path):
    errors = os.open(folder / f"{name}.log", os.O_WRONLY | os.O_CREAT)
    os.dup2(errors, 1)
    os.dup2(errors, 2)
    commits = (folder / f"{name}.commits").open("a", buffering=1)
    model = Model(workload)
    optimizer = torch.optim.SGD([model.weights], lr=0.01)
    return model, optimizer, lambda groups: print(time.monotonic(), groups, file=commits)
