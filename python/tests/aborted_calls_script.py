"""Rank 0 makes each kind of call, which rank 1 never joins, and aborts it after its launch."""

import io
import os
import threading
import time
from functools import partial
from itertools import count
from unittest.mock import Mock, patch

import torch
import torch.distributed as dist
from torch.distributed import _functional_collectives as functional
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor, Shard

from spareline._native import Peer, UnavailableError
from spareline.errors import GroupBroken
from spareline.host.tcp_store import StoreServer
from spareline.parallel.communicator import Communicator
from spareline.parallel.process_group import GroupFactory
from spareline.parallel.router import Router

server, versions = StoreServer("127.0.0.1"), count()
router = Router(Mock())
router.stop_watching()
router.bind(torch.device("cuda", 0))
GroupFactory(router).take_over()
dist.init_process_group("nccl", store=dist.HashStore(), rank=0, world_size=2)
mesh = DeviceMesh.from_group(dist.group.WORLD, "cuda")
[subgroup] = router.subgroups()
launched = threading.Event()


def noting_launch(method):
    def noted(*args):
        result = method(*args)
        launched.set()
        return result

    return noted


# A call that blocks asks the second of these first, and any other returns.
router.call, router._must_confirm = map(noting_launch, (router.call, router._must_confirm))


def polled(work: dist.Work) -> None:
    while not work.is_completed():
        time.sleep(0.01)


def batched(tensor: torch.Tensor) -> None:
    for work in dist.batch_isend_irecv([dist.P2POp(dist.irecv, tensor, 1)]):
        work.wait()


class Reducing(torch.nn.Module):
    def forward(self, tensor: torch.Tensor) -> None:
        dist.all_reduce(tensor)


CALLS = {
    "synchronous": dist.all_reduce,
    "wait": lambda it: dist.all_reduce(it, async_op=True).wait(),
    "is_completed": lambda it: polled(dist.all_reduce(it, async_op=True)),
    "future": lambda it: dist.all_reduce(it, async_op=True).get_future().wait(),
    "functional": lambda it: functional.all_reduce(it, "sum", dist.group.WORLD) + 1,
    "DTensor": lambda it: DTensor.from_local(it, mesh, [Shard(0)]).full_tensor() + 1,
    "recv": lambda it: dist.recv(it, 1),
    "irecv": lambda it: dist.irecv(it, 1).wait(),
    "batch": batched,
    "module": Reducing(),
    "unawaited": lambda it: (dist.all_reduce(it, async_op=True), torch.cuda.synchronize()),
}


def has_raised(call, *, peer_joins: bool = False) -> bool:
    peer = Peer("127.0.0.1", server.port)
    router.connect([peer, peer], next(versions))
    [ours] = router.connections.communicators(subgroup)
    theirs = Communicator(ours.name, peer, 1, 2, subgroup.backends, torch.device("cuda", 1))

    def connect_peer() -> None:
        with torch.cuda.device(1), theirs.use() as group:
            theirs.wait(group.allreduce([torch.ones(4, device="cuda")]))
            theirs.wait(group.send([torch.ones(4, device="cuda")], 0, 0))

    # NCCL connects in the first call of each kind, and an abort during that always raises.
    (thread := threading.Thread(target=connect_peer)).start()
    dist.all_reduce(tensor := torch.ones(4, device="cuda"))
    dist.recv(tensor, 1)
    thread.join()

    def join_late() -> None:
        with torch.cuda.device(1), theirs.use() as group:
            theirs.wait(group.allreduce([torch.full([4], torch.nan, device="cuda")]))

    abort = partial(router.abort, "a rank is lost")

    def after_launch() -> None:
        launched.wait()
        time.sleep(0.5)
        (join_late if peer_joins else abort)()

    launched.clear()
    (timer := threading.Thread(target=after_launch)).start()
    try:
        call(tensor)
    except (GroupBroken, UnavailableError):
        return True
    finally:
        launched.set()
        timer.join()
        theirs.abort("the call is over")
    return False


def raises_after_the_leaders_word() -> bool:
    """The kernel of a peer that has aborted passes garbage on, and this rank's ends as usual."""

    def call(tensor: torch.Tensor) -> None:
        with patch.object(router, "_why_unwanted", return_value="the step was called off"):
            dist.all_reduce(tensor)

    return has_raised(call, peer_joins=True)


def copied(tensor: torch.Tensor) -> None:
    torch.empty(4, pin_memory=True).copy_(tensor, non_blocking=True)
    torch.cuda.current_stream().synchronize()


READS = {
    "item": lambda it: it.sum().item(),
    "if": lambda it: bool(it.sum() > 0),
    "print": str,
    "equal": lambda it: torch.equal(it, it + 0),
    "allclose": lambda it: torch.allclose(it, it + 0),
    "to": lambda it: it.to("cpu"),
    "copy": copied,
    "save": lambda it: torch.save(it, io.BytesIO()),
}

silent = [name for name, call in CALLS.items() if not has_raised(call)]
router.overlap.begin_pass(CALLS["module"])
# Only the model's own pass must not wait.
silent += [f"{it} in a pass" for it in ("synchronous", "module") if not has_raised(CALLS[it])]
for name, read in READS.items():
    silent += [] if has_raised(lambda it, read=read: (CALLS["module"](it), read(it))) else [name]
CALLS["module"].eval()
silent += [] if has_raised(CALLS["module"]) else ["module in eval mode"]
silent += [] if raises_after_the_leaders_word() else ["aborted first by a peer"]
router.close()
silent += [] if has_raised(dist.all_reduce) else ["after the loop"]
print("these raised nothing:", silent, flush=True)
os._exit(silent != ["module in a pass"])
