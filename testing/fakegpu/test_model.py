"""The model behaves as README.md says. These tests use plain PyTorch, and nothing of Spareline."""

import os
import subprocess
import sys
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
import torch.distributed as dist

fakegpu = pytest.importorskip("fakegpu", reason="it runs under testing/fakegpu/run")

# Only a bound on a failing test.
PATIENCE_S = 120
# For how long a test watches something that must not happen.
WATCH_S = 0.3


@pytest.fixture(autouse=True)
def faults(tmp_path, monkeypatch) -> Path:
    monkeypatch.setenv("FAKEGPU_FAULTS", str(tmp_path))
    monkeypatch.setenv("TORCH_NCCL_ASYNC_ERROR_HANDLING", "0")
    return tmp_path


def strike(faults: Path, kind: str) -> Path:
    file = faults / f"{kind}-{os.getpid()}"
    file.touch()
    time.sleep(0.02)  # The model reads the folder every 5 ms.
    return file


def backend(store: dist.Store, rank: int, size: int):
    device = torch.device("cuda", rank)
    torch.cuda.set_device(device)
    options = dist.ProcessGroupNCCL.Options()
    options.config.blocking = 0
    if hasattr(dist.distributed_c10d, "ProcessGroupNCCL2"):
        return dist.ProcessGroupNCCL(store, rank, size, options, device)
    created = dist.ProcessGroupNCCL(store, rank, size, options)
    created.eager_connect_single_device(device)
    return created


def on_ranks(size: int, function) -> list:
    """Each rank is a thread with a device of its own."""
    store = dist.HashStore()

    def run(rank: int):
        nccl = backend(store, rank, size)
        result = function(nccl, rank)
        torch.cuda.synchronize()
        nccl.abort()
        return result

    with ThreadPoolExecutor(size) as pool:
        return list(pool.map(run, range(size)))


def in_new_process(code: str, *arguments: object, **switches: object) -> subprocess.Popen:
    prelude = "import os, sys, time, torch, torch.distributed as dist\nfrom test_model import *\n"
    return subprocess.Popen(
        [sys.executable, "-c", prelude + textwrap.dedent(code), *map(str, arguments)],
        env=os.environ | {f"FAKEGPU_{name}": str(value) for name, value in switches.items()},
        cwd=Path(__file__).parent,
    )


def has_ended(stream: torch.cuda.Stream, within_s: float) -> bool:
    event, deadline = stream.record_event(), time.monotonic() + within_s
    while not event.query() and time.monotonic() < deadline:
        time.sleep(0.005)
    return event.query()


def test_a_stream_that_does_not_wait_reads_stale_memory():
    value, other = torch.zeros(1, device="cuda"), torch.cuda.Stream()
    torch.cuda.synchronize()
    torch.cuda._sleep(2_000_000_000)
    value.fill_(1)
    with torch.cuda.stream(other):
        assert value.item() == 0
        other.wait_stream(torch.cuda.default_stream())
        assert value.item() == 1


def test_dropout_follows_the_seed_of_the_gpu_alone():
    def mask(cpu_seed: int) -> list[float]:
        torch.default_generator.manual_seed(cpu_seed)
        torch.cuda.manual_seed(0)
        return torch.nn.functional.dropout(torch.ones(100, device="cuda"), 0.5).tolist()

    assert mask(1) == mask(2) and set(mask(1)) == {0, 2}


def test_ranks_agree_on_a_sum_but_communicators_do_not():
    parts = torch.randn(5, 100, generator=torch.Generator().manual_seed(0))

    def all_reduce(nccl, rank):
        tensor = parts[rank].cuda()
        nccl.allreduce([tensor]).wait()
        return tuple(tensor.tolist())

    # Each communicator chooses among 60 orders that round differently.
    sums = [set(on_ranks(5, all_reduce)) for _ in range(8)]
    assert all(len(of_one_communicator) == 1 for of_one_communicator in sums)
    assert len(set.union(*sums)) > 1
    for each in set.union(*sums):
        torch.testing.assert_close(torch.tensor(each), parts.sum(0))


def test_a_collective_waits_for_ever_and_an_abort_leaves_garbage():
    def second_all_reduce_alone(nccl, rank):
        tensor = torch.ones(4, device="cuda")
        nccl.allreduce([tensor]).wait()
        if rank == 0:
            nccl.allreduce([tensor]).wait()
            assert not has_ended(torch.cuda.current_stream(), WATCH_S)
            nccl.abort()
        return tensor.isnan().all().item()

    assert on_ranks(2, second_all_reduce_alone) == [True, False]


def test_an_all_to_all_without_data_still_waits_for_every_rank():
    def second_one_alone(nccl, rank):
        own = torch.ones(1, device="cuda")
        sizes = [int(each == rank) for each in range(2)]
        for _ in range(2 - rank):
            nccl.alltoall_base(torch.empty_like(own), own, sizes, sizes).wait()
        is_waiting = not has_ended(torch.cuda.current_stream(), PATIENCE_S if rank else WATCH_S)
        nccl.abort()
        return is_waiting

    assert on_ranks(2, second_one_alone) == [True, False]


def test_a_hung_gpu_finishes_nothing_until_it_recovers(faults):
    hang = strike(faults, "gpu-hang")
    torch.ones(1, device="cuda")
    assert not has_ended(torch.cuda.current_stream(), WATCH_S)
    hang.unlink()
    assert has_ended(torch.cuda.current_stream(), PATIENCE_S)


def test_a_slow_gpu_delays_every_kernel(faults):
    (faults / f"gpu-slow-{os.getpid()}").write_text("100000")
    began = time.monotonic()
    strike(faults, "gpu-slow")
    torch.ones(1, device="cuda").add_(1).add_(1).item()
    assert time.monotonic() - began > 0.3


def test_a_connect_hangs_until_its_fault_is_gone(faults):
    hang = strike(faults, "connect-hang")
    with ThreadPoolExecutor() as pool:
        connect = pool.submit(on_ranks, 1, lambda nccl, _: nccl.barrier().wait())
        time.sleep(WATCH_S)
        was_done = connect.done()
        hang.unlink()
    assert not was_done
    connect.result()


def test_a_full_device_has_room_only_for_what_was_freed(faults):
    torch.cuda.empty_cache()
    held = torch.empty(100 << 20, dtype=torch.uint8, device="cuda")
    strike(faults, "gpu-full")
    with pytest.raises(torch.OutOfMemoryError):
        torch.empty_like(held)
    with pytest.raises(RuntimeError, match="out of memory"):
        on_ranks(1, lambda nccl, _: nccl.barrier().wait())
    del held
    torch.cuda.empty_cache()
    on_ranks(1, lambda nccl, _: nccl.barrier().wait())


def test_an_index_out_of_range_ruins_the_context():
    process = in_new_process("""
        table = torch.ones(4, device="cuda")
        table.index_select(0, torch.tensor([9], device="cuda"))
        for call in (torch.cuda.synchronize, lambda: table.add_(1)):
            with pytest.raises(RuntimeError, match="device-side assert"):
                call()
        os._exit(0)
    """)
    assert process.wait(PATIENCE_S) == 0


@pytest.mark.parametrize("queues", [0, 1])
def test_opposite_orders_of_launch_deadlock_in_one_hardware_queue(queues, tmp_path):
    code = """
        rank, queues = int(sys.argv[1]), int(sys.argv[2])
        store = dist.FileStore(sys.argv[3])
        both = [backend(dist.PrefixStore(name, store), rank, 2) for name in "ab"]
        tensors = [torch.ones(1, device="cuda") for _ in both]
        for order in ([0, 1], [rank, 1 - rank]):
            for work in [both[index].allreduce([tensors[index]]) for index in order]:
                work.wait()
        ended = has_ended(torch.cuda.current_stream(), WATCH_S if queues else PATIENCE_S)
        os._exit(ended == bool(queues))
    """
    ranks = [in_new_process(code, r, queues, tmp_path / "store", QUEUES=queues) for r in (0, 1)]
    assert [rank.wait(PATIENCE_S) for rank in ranks] == [0, 0]


def test_a_dead_path_is_reported_but_the_kernel_spins_on(faults, tmp_path):
    code = """
        store, faults = dist.FileStore(sys.argv[2]), Path(os.environ["FAKEGPU_FAULTS"])
        nccl, tensor = backend(store, int(sys.argv[1]), 2), torch.ones(1, device="cuda")
        hang = strike(faults, "gpu-hang")  # Or the launch itself could see the error.
        nccl.allreduce([tensor]).wait()
        hang.unlink()
        while nccl.get_error().name == "SUCCESS":
            time.sleep(0.05)
        os._exit(has_ended(torch.cuda.current_stream(), WATCH_S))
    """
    ranks = [in_new_process(code, rank, tmp_path / "store") for rank in (0, 1)]
    (faults / f"path-{ranks[0].pid}-{ranks[1].pid}").touch()
    assert [rank.wait(PATIENCE_S) for rank in ranks] == [0, 0]


def test_an_abort_frees_the_communicator():
    before = fakegpu.resources().communicators
    held = on_ranks(1, lambda nccl, _: fakegpu.resources().communicators)
    assert (held, fakegpu.resources().communicators) == ([before + 1], before)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("norm", [torch.nn.functional.layer_norm, torch.nn.functional.rms_norm])
def test_a_norm_has_the_gradients_that_the_cpu_gives_in_float32(norm, dtype):
    torch.manual_seed(0)
    *inputs, of_output = (torch.randn(shape).to(dtype) for shape in [(2, 3, 8), (8,), (2, 3, 8)])

    def results(*to) -> list[torch.Tensor]:
        x, weight = (each.to(*to, copy=True).requires_grad_() for each in inputs)
        output = norm(x, (8,), weight, eps=1e-5)
        output.backward(of_output.to(*to))
        return [each.to("cpu", dtype) for each in (output, x.grad, weight.grad)]

    torch.testing.assert_close(results("cuda"), results(torch.float32))


def test_a_graph_runs_only_when_it_is_replayed_and_on_the_memory_of_its_capture():
    total, graph, side = torch.zeros(3, device="cuda"), torch.cuda.CUDAGraph(), torch.cuda.Stream()
    with torch.cuda.graph(graph):
        side.wait_stream(torch.cuda.current_stream())
        with torch.cuda.stream(side):
            total.add_(1)
        torch.cuda.current_stream().wait_stream(side)
        doubled, noise = total * 2, torch.rand(3, device="cuda")
    assert total.tolist() == [0] * 3
    draws = []
    for seed in 0, 1, 0:
        torch.manual_seed(seed)
        graph.replay()
        draws.append(noise.tolist())
    assert doubled.tolist() == [6] * 3
    assert draws[0] == draws[2] != draws[1]


@pytest.mark.parametrize(("mode", "code"), [("thread_local", 0), ("global", 1)])
def test_a_query_on_another_thread_ruins_a_capture_in_the_global_mode(mode: str, code: int):
    script = """
    import sys, threading, torch
    event = torch.cuda.current_stream().record_event()
    with torch.cuda.graph(torch.cuda.CUDAGraph(), capture_error_mode=sys.argv[1]):
        (thread := threading.Thread(target=event.query)).start()
        thread.join()
    """
    assert in_new_process(script, mode).wait(PATIENCE_S) == code


def test_each_replay_of_a_collective_is_a_new_one():
    def add_up(nccl, rank: int) -> list[float]:
        tensor, graph = torch.full((2,), rank + 1.0, device="cuda"), torch.cuda.CUDAGraph()
        with torch.cuda.stream(torch.cuda.Stream()):
            torch.cuda.synchronize()
            graph.capture_begin(capture_error_mode="thread_local")
            nccl.allreduce([tensor]).wait()
            graph.capture_end()
        graph.replay()
        nccl.allreduce([tensor]).wait()
        graph.replay()
        return tensor.tolist()

    assert on_ranks(2, add_up) == [[12, 12]] * 2
