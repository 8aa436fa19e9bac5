"""NCCL communicators under faults, on the fake GPU, with threads for ranks."""

import gc
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
import torch
import torch.distributed as dist

from cluster import PATIENCE_S
from spareline._native import BadInputError, Peer
from spareline.host.tcp_store import StoreServer
from spareline.parallel import backends
from spareline.parallel.backends import Backends
from spareline.parallel.communicator import Communicator, PeerLostError

fakegpu = pytest.importorskip("fakegpu", reason="it runs under testing/fakegpu/run")

NCCL = Backends.named("nccl")
GPUS = [torch.device("cuda", index) for index in (3, 4)]


def until(condition) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


@pytest.fixture
def connect(tmp_path, monkeypatch):
    """Afterwards every communicator must have been freed, and NCCL's rules kept."""
    monkeypatch.setenv("FAKEGPU_FAULTS", str(tmp_path))
    server, before, opened = StoreServer("127.0.0.1"), fakegpu.resources(), []

    def connect(size: int) -> list[Communicator]:
        peer = Peer("127.0.0.1", server.port)
        opened.extend(Communicator("a", peer, rank, size, NCCL, GPUS[rank]) for rank in range(size))
        return list(opened)

    yield connect
    for each in opened:
        each.abort("the test is over")
    until(lambda: fakegpu.resources().communicators <= before.communicators)
    assert fakegpu.resources().violations == before.violations


def all_reduce(communicator: Communicator, gpu: torch.device) -> torch.Tensor:
    tensor = torch.ones(4, device=gpu)
    with torch.cuda.device(gpu), communicator.use() as group:
        communicator.wait(group.allreduce([tensor]))
    return tensor


def all_reduce_on_both(pair: list[Communicator]) -> None:
    with ThreadPoolExecutor() as pool:
        assert [each.tolist() for each in pool.map(all_reduce, pair, GPUS)] == [[2] * 4] * 2


def test_an_abort_frees_nothing_under_a_thread_that_waits_for_a_dead_peer(connect, monkeypatch):
    monkeypatch.setenv("FAKEGPU_ABORT_MS", "300")
    ours, _ = connect(2)
    with pytest.raises(PeerLostError):
        with ours.use():
            threading.Timer(0.2, ours.abort, ["the peer has died"]).start()
        # NCCL connects two ranks at their first collective, so this call waits on the host.
        all_reduce(ours, GPUS[0])
        ours.check()


def test_a_communicator_is_freed_only_after_its_last_use(connect):
    [ours] = connect(1)
    with ours.use():
        held = fakegpu.resources().communicators
        ours.abort("the peer has died")
        time.sleep(0.3)
        assert fakegpu.resources().communicators == held


@pytest.mark.parametrize(
    ("result", "is_network_error"),
    [
        ("remote process exited or there was a network error", True),
        ("unhandled system error", True),
        ("internal error - please report this issue", True),
        ("unhandled cuda error", False),
    ],
)
def test_an_old_lack_of_memory_does_not_hide_a_network_error(result, is_network_error):
    error = RuntimeError(f"NCCL operation failed: {result}\nNCCL Last Error: 'out of memory'")
    assert backends.is_network_error(error) == is_network_error
    assert backends.is_out_of_memory(error) != is_network_error


def test_work_can_be_waited_for_after_its_communicator_is_freed(connect):
    ours, _ = pair = connect(2)
    all_reduce_on_both(pair)
    held = fakegpu.resources().communicators
    with torch.cuda.device(GPUS[0]), ours.use() as group:
        work = group.allreduce([torch.ones(4, device=GPUS[0])])
    backend = group._get_backend(GPUS[0]).name()
    del group
    ours.abort("the peer has died")
    until(lambda: fakegpu.resources().communicators < held)
    gc.collect()
    try:
        ours.wait(work)
    except RuntimeError as error:
        assert backends.is_network_error(error)
    assert ours._backend.native.name() == backend


def test_garbage_after_a_network_error_is_not_taken_for_a_result(connect, tmp_path):
    code = "import test_gpu_communicator as it, sys; it.be_rank_one(int(sys.argv[1]))"
    server = StoreServer("127.0.0.1")
    command = [sys.executable, "-c", code, str(server.port)]
    other = subprocess.Popen(command, cwd=os.path.dirname(__file__))
    ours = Communicator("a", Peer("127.0.0.1", server.port), 0, 2, NCCL, GPUS[0])
    try:
        assert all_reduce(ours, GPUS[0]).tolist() == [2] * 4
        (tmp_path / f"nic-{other.pid}").touch()
        time.sleep(0.02)
        with pytest.raises(PeerLostError):
            all_reduce(ours, GPUS[0])
            until(ours.poll)
            ours.check()
        torch.cuda.synchronize(GPUS[0])
    finally:
        other.kill()
        other.wait()


def be_rank_one(port: int) -> None:
    theirs = Communicator("a", Peer("127.0.0.1", port), 1, 2, NCCL, GPUS[1])
    all_reduce(theirs, GPUS[1])
    time.sleep(PATIENCE_S)


@pytest.mark.parametrize("ends_by", ["itself", "its deadline"])
def test_a_start_that_hangs_holds_nobody_and_leaks_nothing(connect, tmp_path, monkeypatch, ends_by):
    if ends_by == "its deadline":
        if not backends.REVOKES_NCCL:
            pytest.skip("this PyTorch takes that deadline from its environment")
        monkeypatch.setattr("spareline.timeouts.NCCL_START", timedelta(seconds=1))
    before, hang = fakegpu.resources().communicators, tmp_path / f"connect-hang-{os.getpid()}"
    hang.touch()
    time.sleep(0.02)
    [ours] = connect(1)
    until(lambda: fakegpu.resources().communicators > before)
    ours.abort("the leader has given up")
    with pytest.raises(PeerLostError, match="given up"), ours.use():
        pass
    if ends_by == "itself":
        hang.unlink()
    until(lambda: fakegpu.resources().communicators <= before)


@pytest.mark.parametrize(
    ("result", "is_lost_peer"),
    [(1, False), (2, True), (3, True), (4, False), (5, False), (6, True)],
    ids=["cuda", "system", "internal", "argument", "usage", "remote"],
)
def test_only_the_networks_errors_count_as_a_lost_peer(connect, monkeypatch, result, is_lost_peer):
    monkeypatch.setenv("FAKEGPU_INIT_ERROR", str(result))
    with pytest.raises(RuntimeError) as raised:
        all_reduce(connect(1)[0], GPUS[0])
    assert isinstance(raised.value, PeerLostError) == is_lost_peer


def test_the_scripts_options_are_left_as_they_are(connect):
    options = dist.ProcessGroupNCCL.Options(is_high_priority_stream=True)
    blocking = options.config.blocking
    ours = Communicator("a", None, 0, 1, Backends.named("nccl", options=options), GPUS[0])
    assert all_reduce(ours, GPUS[0]).tolist() == [1] * 4
    assert ours._backend.native.options.is_high_priority_stream
    ours.abort("the test is over")
    assert options.config.blocking == blocking


def test_blocking_communicators_are_refused_by_name(monkeypatch):
    options = dist.ProcessGroupNCCL.Options()
    options.config.blocking = 1
    with pytest.raises(BadInputError, match=r"config\.blocking"):
        Backends.named("nccl", options=options)
    monkeypatch.setenv("NCCL_COMM_BLOCKING", "1")
    with pytest.raises(BadInputError, match="NCCL_COMM_BLOCKING"):
        Backends.named("nccl")
    Backends.named("gloo")


_BROKEN_BATCH = """
import os, torch, torch.distributed as dist
from spareline.errors import GroupBroken
from spareline.parallel.process_group import GroupFactory

class Router:
    is_broken, methods = True, []
    def add(self, _): pass
    def call(self, call):
        if self.is_broken:
            raise GroupBroken("a rank is lost")
        self.methods.append(call.method)

router, tensor = Router(), torch.ones(4, device="cuda")
GroupFactory(router).take_over()
dist.init_process_group("nccl", store=dist.HashStore(), rank=0, world_size=2)
try:
    dist.batch_isend_irecv([dist.P2POp(dist.isend, tensor, 1)])
except GroupBroken:
    router.is_broken = False
dist.all_reduce(tensor)
os._exit(router.methods != ["allreduce"])
"""


def test_an_all_reduce_after_a_broken_batch_of_sends_still_runs():
    assert subprocess.run([sys.executable, "-c", _BROKEN_BATCH], timeout=PATIENCE_S).returncode == 0


def test_only_the_scripts_thread_sets_variables(connect, monkeypatch):
    setters, putenv = set(), os.putenv

    def noting(name: bytes, value: bytes) -> None:
        setters.add(threading.current_thread())
        putenv(name, value)

    monkeypatch.setattr(os, "putenv", noting)
    monkeypatch.delenv("TORCH_NCCL_ASYNC_ERROR_HANDLING", raising=False)
    Backends.named("nccl")
    all_reduce(*connect(1), GPUS[0])
    assert os.environ["TORCH_NCCL_ASYNC_ERROR_HANDLING"] == "0"
    assert setters == {threading.current_thread()}
