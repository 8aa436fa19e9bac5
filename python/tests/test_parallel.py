"""The parts of `spareline.parallel` that need no cluster, with threads for ranks."""

import io
import pickle
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.tensor import Replicate, Shard
from torch.distributed.tensor.placement_types import _StridedShard

from spareline import BadInputError
from spareline._native import Peer
from spareline.host.tcp_store import StoreServer
from spareline.layout import dtensor
from spareline.layout.ranges import overlaps, shape_of
from spareline.parallel import lockstep
from spareline.parallel.communicator import Backends, Communicator, PeerLostError
from spareline.parallel.process_group import Call, Flow, Subgroup
from spareline.parallel.router import Router
from spareline.parallel.setup import session_to_keep
from spareline.parallel.setup_record import _without_padding
from spareline.parallel.topology import DataRank, Topology
from spareline.parallel.waiter import Wait
from spareline.state.model import Inventory, join_parts
from spareline.training.metrics import Metrics, MetricsFormat


@pytest.fixture
def connect(monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    server = StoreServer("127.0.0.1")
    peer = Peer("127.0.0.1", server.port)
    yield lambda rank, size: Communicator("test", peer, rank, size, Backends.named("gloo"))


def test_an_abort_frees_a_receive_and_a_late_send_writes_nothing(connect):
    ours, theirs, buffer, is_posted = (
        connect(0, 2),
        connect(1, 2),
        torch.zeros(4),
        threading.Event(),
    )

    def receive() -> None:
        with ours.use() as group:
            work = group.recv([buffer], 1, 0)
            is_posted.set()
            work.wait()

    with ThreadPoolExecutor() as pool:
        receiving = pool.submit(receive)
        is_posted.wait()
        ours.abort("the test says so")
        with pytest.raises(PeerLostError, match="the test says so"):
            receiving.result()
    with pytest.raises(PeerLostError), theirs.use() as group:
        group.send([torch.ones(4)], 0, 0).wait()
        group.barrier().wait()
    assert not buffer.any()


def test_an_abort_frees_a_wait_that_gloo_never_ends(connect):
    ours, never = connect(0, 1), threading.Event()
    with pytest.raises(PeerLostError), ours.use():
        threading.Timer(0.01, ours.abort, ["a peer stopped in the middle of a message"]).start()
        ours.wait(SimpleNamespace(wait=lambda _: never.wait()))
    assert ours.has_abandoned_work
    never.set()


def test_an_abort_frees_a_wait_for_gloo_in_a_group_that_also_has_nccl(monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    router, never = Router(Mock()), threading.Event()
    router.stop_watching()
    subgroup = Subgroup("test", (0,), 0, Backends({"cpu": "gloo", "cuda": "nccl"}))
    ours = router._communicator(Call(subgroup, "recv", Flow.RECEIVE, ([torch.ones(1)], 0, 0), {}))
    with pytest.raises(PeerLostError), ours.use():
        threading.Timer(0.01, ours.abort, ["a peer stopped in the middle of a message"]).start()
        ours.wait(SimpleNamespace(wait=lambda _: never.wait()))
    assert ours.has_abandoned_work
    never.set()


_WAKES_DURING_SHUTDOWN = """
import os, sys, time
import torch.distributed as dist
from spareline import timeouts
from spareline._native import Peer
from spareline.parallel.communicator import Backends, Communicator
from spareline.host.tcp_store import StoreServer

class WakesTheConnect:
    def __del__(self, sleep=time.sleep):
        self.store.set("test/gloo/0/1", "not an address")
        sleep(0.5)

timeouts.THREADS_EXIT_S = 0.1
server = StoreServer("127.0.0.1")
# Rank 1 has announced itself, and then given up. So rank 0 waits in Gloo's constructor.
server.store.add("test/arrived", 1)
Communicator("test", Peer("127.0.0.1", server.port), 0, 2, Backends.named("gloo"))
while not server.store.check(["test/gloo/0/0"]):
    time.sleep(0.01)
sys.modules["waker"] = WakesTheConnect()
sys.modules["waker"].store = server.store
sys.exit(75)
"""


def test_a_connect_that_ends_during_shutdown_leaves_the_exit_code_alone(monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    command = [sys.executable, "-c", _WAKES_DURING_SHUTDOWN]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert "still blocked at exit" in done.stderr
    assert done.returncode == 75, done.stderr


def test_an_abort_frees_a_connect_whose_peer_never_comes(connect):
    ours = connect(0, 2)
    threading.Timer(0.01, ours.abort, ["too late"]).start()
    with pytest.raises(PeerLostError), ours.use():
        pass


@pytest.mark.parametrize(
    "error", [torch.OutOfMemoryError("CUDA out of memory"), RuntimeError("shapes do not match")]
)
def test_a_ranks_own_error_is_not_taken_for_a_lost_peer(connect, error):
    ours = connect(0, 1)
    with pytest.raises(type(error)) as raised, ours.use():
        raise error
    assert raised.value is error
    ours.check()


@pytest.mark.parametrize(
    ("steps", "expected"), [([7, 7, 7], True), ([7, 8, 7], False), ([7, 7], False)]
)
def test_ranks_apply_a_step_only_if_all_three_wait_at_it(steps, expected):
    store, patience_s = dist.HashStore(), 60 if expected else 0.05
    with ThreadPoolExecutor(len(steps)) as pool:
        verdicts = pool.map(lambda step: lockstep.all_wait_at(store, step, 3, patience_s), steps)
    assert set(verdicts) == {expected}


def test_no_rank_waits_for_a_step_that_another_has_given_up():
    store = dist.HashStore()
    assert not lockstep.all_wait_at(store, 7, 2, patience_s=0)
    assert not lockstep.all_wait_at(store, 7, 2, patience_s=3600)


@pytest.mark.parametrize(
    ("sessions", "met_at"),
    [
        pytest.param(["other", "ours"], [-1, 7], id="a spare was prepared for another group"),
        pytest.param(["other", "other", "ours"], [-1, -1, 7], id="such spares are the majority"),
        pytest.param(["earlier", "ours"], [3, 7], id="a rank slept through the group's restart"),
        pytest.param(["other", "ours", "ours"], [-1, -1, -1], id="no rank has met as this group"),
    ],
)
def test_a_group_keeps_the_setup_with_which_it_last_met(sessions, met_at):
    assert session_to_keep(sessions, met_at) == "ours"


@pytest.mark.parametrize(
    "placements",
    [
        (Shard(0), Shard(1)),
        (Shard(1), Shard(1)),
        (_StridedShard(0, split_factor=2), Shard(0)),
        (_StridedShard(0, split_factor=2), Replicate()),
    ],
)
def test_uneven_and_strided_shards_can_be_cut_anew(placements):
    shape, whole = (11, 5), torch.arange(55).view(11, 5)
    wanted = dtensor._ranges(shape, (Replicate(), Shard(0)), (1, 2), (0, 1))
    target = torch.full(shape_of(wanted), -1)
    for coordinate in product(range(3), range(2)):
        piece = whole
        for placement, size, position in zip(placements, (3, 2), coordinate, strict=True):
            if not placement.is_replicate():
                piece = placement._split_tensor(piece, size, with_padding=False)[0][position]
        held = dtensor._ranges(shape, placements, (3, 2), coordinate)
        for in_target, in_piece in overlaps(wanted, held):
            target[in_target] = piece[in_piece]
    assert target.equal(whole[6:])


def described(data: tuple[int, int], seed: int = 0, gradient: float = 1, **values: float):
    named = {name: nn.Parameter(torch.full((2,), float(value))) for name, value in values.items()}
    for parameter in named.values():
        parameter.grad = torch.full((2,), float(gradient))
    return Topology.describe(named, DataRank(*data), seed)


def test_replicas_may_differ_in_a_gradient_that_is_only_rounding():
    ranks = [described((0, 1), a=1, bias=0), described((0, 1), a=1, bias=0)]
    for rank, noise in zip(ranks, [1e-9, -2e-9], strict=True):
        rank["sketches"]["bias"] = described((0, 1), gradient=noise, bias=0)["sketches"]["bias"]
    assert Topology.of_rank(1, ranks).replicas == ["a", "bias"]


def test_replicas_count_once_and_ranks_are_seeded_as_the_script_seeded_them():
    ranks = [described((0, 1), 5, a=1, b=2), described((0, 1), 5, a=1), described((0, 1), 6, c=3)]
    assert [Topology.of_rank(rank, ranks) for rank in range(3)] == [
        Topology(replicas=[], first_index=0, rng_stream=0, elsewhere=["c"]),
        Topology(replicas=["a"], first_index=4, rng_stream=0, elsewhere=["b", "c"]),
        Topology(replicas=[], first_index=6, rng_stream=1, elsewhere=["a", "b"]),
    ]


@pytest.mark.parametrize(
    ("ranks", "words"),
    [
        ([described((0, 1), a=1), described((0, 1), a=2)], "different tensors .* `a`"),
        ([described((0, 2), a=1), described((1, 2), gradient=2, a=1)], "`a` .* not averaged"),
        ([described((0, 1), a=1), described((0, 1), gradient=2, a=1)], "`a`, but their gradients"),
        ([described((0, 2), a=1), described((0, 2), a=1)], "some samples would never be used"),
    ],
)
def test_a_layout_that_would_train_or_save_wrongly_is_refused(ranks, words):
    with pytest.raises(BadInputError, match=words):
        Topology.of_rank(1, ranks)


def test_the_gradients_of_replicas_may_differ_by_rounding():
    ranks = [described((0, 1), a=1), described((0, 1), gradient=1 + 2**-8, a=1)]
    assert Topology.of_rank(1, ranks).replicas == ["a"]


def test_the_parts_of_a_model_keep_their_names():
    first, second = (nn.ModuleDict({name: nn.Linear(1, 1, bias=False)}) for name in "ab")
    assert list(Inventory(join_parts([first, second])).parameters) == ["a.weight", "b.weight"]
    with pytest.raises(BadInputError, match=r"two of the model's parts .* `weight`"):
        Inventory(join_parts([first.a, second.b]))


def test_ranks_with_the_same_tokens_count_a_statistic_once():
    """Two pipeline stages for each of two batches. Only the last stage has a loss."""
    ranks = [
        Metrics(None, None, {"tokens": 3, "load": 1}),
        Metrics(6.0, 3, {"tokens": 3}),
        Metrics(None, None, {"tokens": 5, "load": 1}),
        Metrics(10.0, 5, {"tokens": 5}),
    ]
    firsts = [MetricsFormat.describe(each) for each in ranks]
    merged = [MetricsFormat.merge(firsts, rank, [rank & 2, rank | 1]) for rank in range(4)]
    formats = [MetricsFormat.of_group(each, torch.device("cpu")) for each in merged]
    sent: list[torch.Tensor] = []
    for metrics, each in zip(ranks, formats, strict=True):
        each.pack(metrics, lambda values: sent.append(values) or values)
    loss, floats = formats[0].pack(ranks[0], lambda _: sum(sent))
    assert (loss, floats[0]) == (8, 4)
    assert formats[1].unpack(floats) == {"load": 2, "tokens": 8}


@pytest.mark.parametrize("save", [pickle.dump, torch.save])
def test_the_padding_of_a_gathered_object_is_not_recorded(save):
    save({"plan": torch.arange(3), "name": "a.b"}, file := io.BytesIO())
    padded = np.frombuffer(file.getvalue() + b"stale bytes" + file.getvalue(), np.uint8)
    assert _without_padding(padded).tobytes() == file.getvalue()
    assert len(_without_padding(padded[1:])) == len(padded) - 1


BATCH = """
import torch, torch.distributed as dist
from torch.distributed import batch_isend_irecv
from unittest.mock import Mock
from spareline.pytorch import torch_compat
from spareline.parallel.process_group import GroupFactory
handler = Mock(**{"call.return_value": torch_compat.finished_work([])})
GroupFactory(handler).take_over()
dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=2)
dist.group.WORLD._backend_names = {"cpu": "nccl"}
batch_isend_irecv([dist.P2POp(each, torch.ones(1), 1) for each in (dist.isend, dist.irecv)])
print(*(each.args[0].flow.name for each in handler.call.call_args_list))
"""


def test_sends_are_one_batch():
    done = subprocess.run([sys.executable, "-c", BATCH], capture_output=True, text=True)
    assert done.stdout.split() == ["BATCH", "SEND", "RECEIVE", "BATCH"], done.stderr


GUARDED = """
import pickle, sys, torch, torch._dynamo
from spareline.parallel.reads import Reads
Reads(lambda: None).note()
class Subclass(torch.Tensor): pass
halved = torch.compile(lambda x: x.to(torch.half), fullgraph=True, backend="eager")
halved(torch.ones(1).as_subclass(Subclass))
with torch.device("cpu"):
    halved(torch.ones(1))
compare = "def same(x): return x + x.item() if torch.equal(x, x) else x"
open(sys.argv[1], "w").write(compare)
exec(compile(compare, sys.argv[1], "exec"))
assert not hasattr(torch.jit, "script") or torch.jit.script(same)(torch.ones(1)) == 2
assert torch.compile(same, backend="eager")(torch.ones(1)) == 2
for function in torch.Tensor.item, torch.cuda.synchronize, torch.equal:
    assert pickle.loads(pickle.dumps(function)) is function
"""


def test_guarded_reads_can_be_compiled_and_pickled(tmp_path):
    done = subprocess.run(
        [sys.executable, "-c", GUARDED, tmp_path / "same.py"], capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr


def test_the_threads_that_many_waits_have_needed_end_when_they_are_idle():
    barrier, threads = threading.Barrier(3), []

    def wait() -> bool:
        threads.append(threading.current_thread())
        return barrier.wait(60) >= 0

    assert all(each.result(bool) for each in [Wait(wait) for _ in range(3)])
    for thread in threads:
        thread.join(20)
        assert not thread.is_alive()
    assert Wait(lambda: True).result(bool)
