"""One worker's training loop, under each system. `machine.py` starts it as `worker.py FOLDER`."""

import hashlib
import json
import os
import signal
import sys
import time
from datetime import timedelta
from pathlib import Path
from threading import Timer

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import hardware
import probes
from model import sample_of, shape_of
from spec import LOST, Record, Spec

# isort: split
from plain import by_all_to_all, by_site, during_backward, local
from workload import LAYERS, Model, optimizer_for

FOLDER = Path(sys.argv[1])
SPEC = Spec(**json.loads((FOLDER / "spec.json").read_text()))
SHAPE = shape_of(SPEC)
#: It outlasts the process, as a slow GPU does.
SLOW = FOLDER / f"rank{os.environ['LOCAL_RANK']}.slow"
FSDP_UNITS = 4

record = Record(SLOW.with_suffix(".jsonl"))


def compute(model: nn.Module, step: int, group: int, rank: int) -> None:
    began, slowdown = round(time.time(), 4), SPEC.slowdown if SLOW.exists() else 1
    batch = torch.tensor([step, group, rank], dtype=torch.float32, requires_grad=True)
    # DDP waits for its all-reduces before `backward` returns, but after this hook.
    batch.register_hook(lambda _: record.write("computed", began=began, step=step, group=group))
    time.sleep(SPEC.pass_s(step, group) * slowdown - SPEC.shortest_pass_s)
    model(batch).backward()


def update(model: Model, optimizer: torch.optim.Optimizer) -> None:
    began = round(time.time(), 4)
    nn.utils.clip_grad_norm_(model.parameters(), SHAPE.clip_norm)
    optimizer.step()
    record.write("applied", began=began)


def end_step(model: Model, step: int, group: int, rank: int) -> None:
    record.write("step", step=step, group=group, rank=rank, sample=sample_of(model))


def finish(model: Model, rank: int) -> None:
    weights = b"".join(local(it.detach()).numpy().tobytes() for it in model.parameters())
    record.write("result", rank=rank, digest=hashlib.sha256(weights).hexdigest())


def shard(model: Model, mesh: DeviceMesh) -> None:
    """In few units, because Gloo does not overlap FSDP2's collectives with the pass."""
    size = LAYERS // FSDP_UNITS
    for unit in (*(list(model.layers[it : it + size]) for it in range(0, LAYERS, size)), model):
        fully_shard(unit, mesh=mesh, reshard_after_forward=False)


def plain(model: Model) -> None:
    dist.init_process_group("gloo")
    group, rank = divmod(dist.get_rank(), SPEC.ranks)
    trained, wait, lane = model, bool, dist.group.WORLD
    if SPEC.ranks > 1:
        mesh = init_device_mesh("cpu", (SPEC.groups, SPEC.ranks), mesh_dim_names=("dp", "fsdp"))
        shard(model, mesh if SPEC.system == "stock" else mesh["fsdp"])
        lane = mesh.get_group("dp")
    elif SPEC.system == "stock":
        options = {"gradient_as_bucket_view": True, "init_sync": False}
        trained = DistributedDataParallel(model, bucket_cap_mb=SPEC.mib / SPEC.buckets, **options)
    if SPEC.system == "direct":
        is_flat = SPEC.sites == 1
        average = by_all_to_all(lane) if is_flat else by_site(SPEC.groups, SPEC.sites, SPEC.ranks)
        wait = during_backward(list(model.parameters()), SPEC.buckets, average)
    record.write("connected")
    optimizer = optimizer_for(model)
    for step in range(1, SPEC.steps + 1):
        optimizer.zero_grad()
        compute(trained, step, group, rank)
        wait()
        record.write("exchanged")
        update(model, optimizer)
        end_step(model, step, group, rank)
        strike(step + 1, group, rank)
    finish(model, rank)
    dist.barrier()


def strike(next_step: int, group: int, rank: int) -> None:
    if next_step == SPEC.lose_at and (group + 1) % SPEC.lose_every == 0:

        def freeze() -> None:
            if (group + 1, rank) == (SPEC.lose_every, 0):
                record.write("fault", kind="loss of machines")
            (FOLDER / LOST).touch()
            os.kill(os.getpid(), signal.SIGSTOP)

        Timer(SPEC.compute_s / 2, freeze).start()
    if (next_step, group, rank) == (SPEC.slow_at, 0, 0):
        record.write("fault", kind="slow worker")
        SLOW.touch()
    if (next_step, group, rank) == (SPEC.kill_at, 1, 0):

        def die() -> None:
            record.write("fault", kind="kill")
            os.kill(os.getpid(), signal.SIGKILL)

        Timer(SPEC.compute_s / 2, die).start()


def under_spareline(model: Model) -> None:
    import spareline

    # A hook writes the record in the backward pass, but no gradient depends on it.
    spareline.host_local("record")
    probes.install(record)
    rank = 0
    if SPEC.ranks > 1:
        spareline.init_process_group("gloo", process_groups="native" if SPEC.native else "proxy")
        rank = dist.get_rank()
        shard(model, init_device_mesh("cpu", (SPEC.ranks,)))
    run = spareline.Run(model, optimizer_for(model), clip_norm=SHAPE.clip_norm)

    def train_step(group: int) -> None:
        compute(model, run.current_step, group, rank)
        if commit := run.step():
            end_step(model, commit.step, group, rank)
            strike(commit.step + 1, group, rank)

    run.train(train_step, lambda batch_id: batch_id.group, steps=SPEC.steps)
    finish(model, rank)


def under_torchft(model: Model) -> None:
    import torchft

    optimizer, group = optimizer_for(model), int(os.environ["RANK"])
    address, patience = os.environ["BENCHMARK_ADDRESS"], timedelta(minutes=2)
    store = dist.TCPStore(address, 0, is_master=True, wait_for_workers=False)
    # These runs have no faults, so no state is ever sent.
    manager = torchft.Manager(
        pg=torchft.ProcessGroupGloo(timeout=patience),
        state_dict=model.state_dict,
        load_state_dict=model.load_state_dict,
        min_replica_size=SPEC.groups,
        init_sync=False,
        replica_id=str(group),
        rank=0,
        world_size=1,
        hostname=address,
        store_addr=address,
        store_port=store.port,
        lighthouse_addr=f"http://{os.environ['MASTER_ADDR']}:{os.environ['MASTER_PORT']}",
    )
    weights = list(model.parameters())
    wait = during_backward(weights, SPEC.buckets, lambda it: manager.allreduce(it).wait)
    while (step := manager.current_step() + 1) <= SPEC.steps:
        manager.start_quorum()
        optimizer.zero_grad()
        compute(model, step, group, 0)
        wait()
        record.write("exchanged")
        if manager.should_commit():
            update(model, optimizer)
            end_step(model, step, group, 0)
            strike(step + 1, group, 0)
    finish(model, 0)
    time.sleep(3)  # An exit could break the last all-reduce of a slower peer.
    os._exit(0)


record.write("imported")
if SPEC.system == "hardware":
    record.write("hardware", **hardware.measure())
else:
    {"spareline": under_spareline, "torchft": under_torchft}.get(SPEC.system, plain)(Model(SHAPE))
