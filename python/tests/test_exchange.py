"""The exchange between groups, with a thread for each host and the test for their leader."""

import gc
import subprocess
import sys
import threading
import time
import weakref
from collections.abc import Container
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import nullcontext
from functools import partial, reduce
from importlib import import_module
from itertools import combinations, count
from queue import SimpleQueue
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest
import torch
from torch import nn

from conftest import NEEDS_GPU
from spareline import RestartRequired, timeouts
from spareline._native import Allotment, BadInputError, Bytes, Done, Peer, Roster, Sum
from spareline.gradients import averaging, bucketing, mesh, messages, probe, transfer
from spareline.gradients.averaging import Gradients
from spareline.gradients.lane import Lane as Collectives
from spareline.gradients.passes import NativePacking, NativePasses, Passes
from spareline.gradients.reduction import Reduction
from spareline.gradients.rounds import Rounds
from spareline.gradients.stream import SideStream
from spareline.host.tcp_store import StoreServer
from spareline.parallel.communicator import Backends, PeerLostError
from spareline.state.state import State

PATIENCE_S = 120


class Host:
    WIDTH = 50
    microbatches: int | None = None

    def __init__(self, device: str, backend: str, wire_dtype: torch.dtype) -> None:
        layers = [nn.Linear(self.WIDTH, self.WIDTH) for _ in range(4)]
        self.model = nn.Sequential(*layers, nn.BatchNorm1d(self.WIDTH, affine=False)).to(device)
        self.last = layers[-1].weight
        self.state = State(self.model, [], {})
        self.gradients = Gradients(self.state, wire_dtype)
        self.is_cancelled = False
        self.waits_for_lane, self.held_up_s = threading.Event(), 0.0
        self.offered: dict[int, bytes] = {}
        self.rosters: SimpleQueue[Roster | None] = SimpleQueue()
        self.gradients.connect(Backends.named(backend), self, self.gradients.parameters)
        #: What the loop left for each group's batch: its gradients, and one of its buffers.
        self.left: dict[int, tuple[list, torch.Tensor]] = {}
        self.sends: list[tuple[int | None, bool]] = []

    def next_roster(self) -> Roster | None:
        return self.rosters.get()

    def cancelled(self) -> bool:
        return self.is_cancelled

    def offer_sum(self, round: object, offset: int, bucket: np.ndarray) -> None:
        self.offered[offset] = bucket.tobytes()

    def witness(self) -> None:
        pass

    def count_collective(self) -> None:
        pass

    def set_waiting_for_lane(self, is_waiting: bool) -> None:
        if is_waiting:
            self.waits_for_lane.set()

    def set_connect_time(self, seconds: float) -> None:
        pass

    def set_held_up(self, seconds: float) -> None:
        self.held_up_s = seconds

    def backward(self, layers: int = 5) -> None:
        inputs = torch.randn(3, self.WIDTH, device=self.last.device)
        self.model[:layers](inputs).mul(inputs).sum().backward()

    def wait_for_guesses(self) -> None:
        """Until every bucket that has left is packed, so that an edit comes too late."""
        self.gradients._rounds._worker.join()

    def compute(self, step: int, group: int, body=backward) -> bool:
        self.gradients.set_aside(step)
        self.gradients.begin((step, group), microbatches=self.microbatches)
        body(self)
        left = [p.grad if p.grad is None else p.grad.cpu().clone() for p in self.model.parameters()]
        self.left[group] = left, self.model[-1].running_mean.cpu().clone()
        self.gradients.end_backward()
        return self.gradients.collect(float(group)).is_finite


class Lane:
    def __init__(self, peer: Peer, hosts: int, kind: str, wire_dtype=torch.float32) -> None:
        if kind == "cuda-nccl":
            self.hosts = [Host(f"cuda:{rank}", "nccl", wire_dtype) for rank in range(hosts)]
        else:
            self.hosts = [Host(kind, "gloo", wire_dtype) for _ in range(hosts)]
        self.step, self.generation, self.is_ordered = 1, 0, True
        self.connected_in: int | None = None
        self.stripe: list[int] | None = None
        #: The zone of each host, and that of each group's gradient.
        self.zones: list[str] | None = None
        self.gradient_zones: list[str] | None = None
        #: By rank. A test that gives them incarnations lets survivors keep their connections.
        self.peers = [peer] * hosts
        self._wire_dtype = wire_dtype

    def announce(self, workers: list[int] | None = None) -> list[Roster]:
        size = len(self.hosts)
        self._workers = workers = workers or list(range(size))
        rosters = []
        for rank, host in enumerate(self.hosts):
            own = [group for group, worker in enumerate(workers) if worker == rank]
            members = self.peers[:size], rank
            round = 0, self.generation, self.step
            allotment = Allotment(size, workers, self.zones, self.gradient_zones)
            options = self.is_ordered, self.connected_in, self.stripe, allotment
            rosters.append(Roster(round, members, members, workers, own, *options))
            host.sends.clear()
            host.rosters.put(rosters[-1])
        return rosters

    def exchange(self, rosters: list[Roster], body=Host.backward, *, only_on: int | None = None):
        def work(rank: int) -> Done:
            host, roster = self.hosts[rank], rosters[rank]
            for group in roster.own_groups if body else []:
                host.compute(self.step, group, body if only_on in (None, rank) else Host.backward)
            return host.gradients.exchange(roster)

        with ThreadPoolExecutor(len(self.hosts)) as pool:
            return list(pool.map(work, range(len(self.hosts))))

    def run_step(self, body=Host.backward, workers=None, only_on: int | None = None) -> None:
        self.check(self.exchange(self.announce(workers), body, only_on=only_on))

    def check(self, results: list[Done]) -> None:
        """Every host must apply the average of what the loops left, bit for bit."""
        parts = [self.hosts[rank].left[group] for group, rank in enumerate(self._workers)]
        expected = [self._mean(each) for each in zip(*(left for left, _ in parts), strict=True)]
        squares = sum(each.double().square().sum() for each in expected if each is not None)
        assert len({(bytes(done.total), done.norm_squared) for done in results}) == 1
        for host, done in zip(self.hosts, results, strict=True):
            # After the backend's all-reduce, a GPU adds each row of 64 in float32.
            precision = 1e-12 if host.last.is_cpu or self.is_ordered else 1e-7
            assert done.norm_squared == pytest.approx(float(squares), rel=precision)
            copy = bytes(done.total)
            # The host relies on having been shown the final version of every byte.
            assert b"".join(shown for _, shown in sorted(host.offered.items())) == copy
            # First the host's own staged sum, then the same as a standby would receive it.
            for blocks in [done.total], [Bytes(copy[:7004]), Bytes(copy[7004:])]:
                with host.gradients.averaged(Sum(blocks, len(parts))) as average:
                    assert [bits(p.grad) for p in host.model.parameters()] == [*map(bits, expected)]
                    assert average.loss == pytest.approx((len(parts) - 1) / 2)
                    host.state.buffers.commit(average.carried)
                    assert host.model[-1].running_mean.cpu().equal(parts[0][1])
                    host.model[0].weight.grad.zero_()  # As clipping changes it.
            assert bytes(done.total) == copy
        self.step += 1

    def _mean(self, gradients):
        if all(each is None for each in gradients):
            return None
        zeros = torch.zeros_like(next(each for each in gradients if each is not None))
        sent = [(zeros if g is None else g).to(self._wire_dtype).float() for g in gradients]
        paths = [zone.split("/") for zone in self.gradient_zones or [""] * len(sent)]
        total = add_by_zone(list(zip(paths, sent, strict=True)))
        return (total / len(sent)).to(self._wire_dtype).float()


def add_by_zone(terms: list[tuple[list[str], torch.Tensor]]) -> torch.Tensor:
    if not any(path for path, _ in terms):
        return reduce(torch.add, [term for _, term in terms])
    names = sorted({path[0] for path, _ in terms})
    zones = [[(path[1:], term) for path, term in terms if path[0] == name] for name in names]
    return reduce(torch.add, map(add_by_zone, zones))


def bits(tensor: torch.Tensor | None) -> bytes | None:
    return None if tensor is None else tensor.cpu().numpy().tobytes()


@pytest.fixture
def peer():
    server = StoreServer("127.0.0.1")
    yield Peer("127.0.0.1", server.port)


NEEDS_GPUS = pytest.mark.skipif(torch.cuda.device_count() < 4, reason="NCCL needs a GPU for each")
ON_GPUS = [pytest.param("cuda", marks=NEEDS_GPU), pytest.param("cuda-nccl", marks=NEEDS_GPUS)]
ONLY_ON_GPUS = pytest.mark.parametrize("kind", ON_GPUS)
ONLY_ON_NCCL = pytest.mark.parametrize("kind", ON_GPUS[1:])


@pytest.fixture(params=["cpu", *ON_GPUS])
def kind(request) -> str:
    """The device, over Gloo unless it says NCCL."""
    return request.param


@pytest.fixture
def lane_of(peer, kind, monkeypatch):
    monkeypatch.setattr(bucketing, "_BUCKET_FLOATS_MIN", 1000)
    hosts, send = [], Reduction.send

    def noting(reduction, index, offers, *, is_guess):
        send(reduction, index, offers, is_guess=is_guess)
        host = next(each for each in hosts if each.gradients.bucketing is reduction._bucketing)
        host.sends.append((index, is_guess))

    def make(size: int, **options) -> Lane:
        lane = Lane(peer, size, kind, **options)
        hosts.extend(lane.hosts)
        return lane

    monkeypatch.setattr(Reduction, "send", noting)
    yield make
    for host in hosts:
        host.rosters.put(None)
        host.gradients.close()
    if kind != "cpu":
        torch.cuda.set_device(0)


@pytest.mark.parametrize("wire_dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize(
    ("hosts", "workers"),
    # In the last two, as in a replay, a host has several gradients or none.
    [(1, [0]), (4, [0, 1, 2, 3]), (3, [1, 0, 1, 1, 0]), (1, [0, 0, 0])],
)
def test_gradients_are_added_in_ascending_order(lane_of, hosts, workers, wire_dtype):
    lane = lane_of(hosts, wire_dtype=wire_dtype)
    for _ in range(3):
        lane.run_step(workers=workers)


#: The zone of each host, and for each gradient the rank that computes it and its zone.
ZONED = {
    "two pods": ("a a b b", [2, 0, 3, 1], "b a b a"),
    "uneven pods": ("a b b b", [1, 2, 0, 3], "b b a b"),
    "pods in sites": ("e/1 e/1 e/2 w/1", [3, 0, 2, 1], "w/1 e/1 e/2 e/1"),
    "a pod on trial": ("a a b c", [0, 1, 3], "a a c"),
    "stand-ins": ("a a b", [0, 2, 1, 0, 2, 0], "a b a b b a"),
    "a lost pod": ("a a b", [0, 2, 1, 0, 2, 1], "a b a c c b"),
    "a lone host": ("a", [0, 0, 0, 0], "b a b a"),
}


def in_zones(lane_of, shape: str, **options) -> tuple[Lane, list[int]]:
    zones, workers, gradient_zones = ZONED[shape]
    lane = lane_of(len(zones.split()), **options)
    lane.zones, lane.gradient_zones = zones.split(), gradient_zones.split()
    return lane, workers


@pytest.mark.parametrize("wire_dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("shape", ZONED)
def test_gradients_are_added_zone_by_zone_whoever_computes_them(lane_of, shape, wire_dtype, caplog):
    lane, workers = in_zones(lane_of, shape, wire_dtype=wire_dtype)
    for _ in range(2):
        lane.run_step(workers=workers)
    assert "damaged" not in caplog.text


@pytest.fixture
def is_large(monkeypatch) -> None:
    """Gloo then connects only partners, as it does in a large lane."""
    monkeypatch.setattr(mesh, "_EAGER_HOSTS_MAX", 1)


def in_three_pods(lane_of) -> Lane:
    lane = lane_of(9)
    lane.zones = lane.gradient_zones = list("aaabbbccc")
    return lane


@pytest.mark.parametrize("kind", ["cpu", ON_GPUS[0]])
def test_a_host_of_a_large_lane_connects_only_to_its_partners(lane_of, is_large):
    lane = in_three_pods(lane_of)
    lane.run_step()
    gloo = lane.hosts[0].gradients._rounds._announced.lane._communicator._backend
    assert sorted(gloo._peers()) == [1, 2, 3, 6]
    # A later round of the same lane may need other partners, as a replay does.
    lane.run_step(workers=[8, 1, 2, 3, 4, 5, 6, 7, 0])
    lane.is_ordered = False
    lane.run_step(fill_with_ones)
    assert len(gloo._peers()) == 8


@pytest.mark.parametrize("kind", ON_GPUS[1:])
def test_nccl_is_given_messages_only_for_partners(lane_of, monkeypatch):
    if torch.cuda.device_count() < 9:
        pytest.skip("it needs nine GPUs")
    post, used = messages._post, set()

    def noting(group, incoming, outgoing, tag):
        used.update((group.rank(), peer) for _, peer in incoming + outgoing)
        return post(group, incoming, outgoing, tag)

    monkeypatch.setattr(messages, "_post", noting)
    monkeypatch.setattr(Collectives, "_launch", Mock(side_effect=AssertionError))
    (lane := in_three_pods(lane_of)).run_step()
    used.clear()
    lane.run_step()
    assert {peer for rank, peer in used if rank == 0} == {1, 2, 3, 6}


@ONLY_ON_NCCL
def test_nccl_connects_once_for_all_stages_and_for_the_survivors_of_a_loss(lane_of, monkeypatch):
    if torch.cuda.device_count() < 9:
        pytest.skip("it needs nine GPUs")
    post, connected, connects = messages._post, set(), []

    def noting(group, incoming, outgoing, tag):
        own = group.rank()
        ends = {(own, "from", it) for _, it in incoming} | {(own, "to", it) for _, it in outgoing}
        connects.extend([own] * bool(ends - connected))
        connected.update(ends)
        return post(group, incoming, outgoing, tag)

    monkeypatch.setattr(messages, "_post", noting)
    (lane := with_incarnations(in_three_pods(lane_of))).run_step()
    leave_out(lane, 4)
    lane.run_step()
    assert sorted(connects) == list(range(9))


@ONLY_ON_NCCL
@pytest.mark.parametrize(("shape", "steps"), [("two pods", 4), ("pods in sites", 6)])
def test_each_launch_on_nccl_carries_one_stage_of_every_portion_on_its_way(
    lane_of, shape, steps, monkeypatch
):
    launch, carried = messages.launch, []

    def noting(group, ranks, calls, *arguments, **options):
        carried.extend([len(calls)] * (group.rank() == 0))
        return launch(group, ranks, calls, *arguments, **options)

    lane, _ = in_zones(lane_of, shape)
    lane.gradient_zones = lane.zones
    for _ in range(3):
        lane.run_step()
    monkeypatch.setattr(messages, "launch", noting)
    lane.run_step()
    portions = len(lane.hosts[0].gradients.bucketing.portion_lengths)
    launches = range(portions + steps - 1)
    expected = [sum(0 <= nth - it < steps for it in range(portions)) for nth in launches]
    assert carried[: len(expected)] == expected and max(expected) == min(portions, steps) > 3


@pytest.mark.parametrize("kind", ["cpu"])
def test_a_portion_goes_through_all_stages_without_a_later_one(lane_of):
    def with_a_long_pass(host: Host) -> None:
        def wait_for_the_first_bucket(_) -> None:
            deadline = time.monotonic() + PATIENCE_S
            while not host.offered:
                assert time.monotonic() < deadline
                time.sleep(0.01)

        host.offered.clear()
        with host.model[2].weight.register_hook(wait_for_the_first_bucket):
            host.backward()

    lane, _ = in_zones(lane_of, "two pods")
    lane.gradient_zones = lane.zones
    for each in (Host.backward, Host.backward, with_a_long_pass):
        lane.run_step(each)


@pytest.mark.parametrize("kind", ["cpu"])
def test_a_bit_that_flips_after_the_packing_is_sent_again(lane_of, monkeypatch, caplog):
    note_sent, flips = NativePacking.note_sent, [1]

    def flipping(passes, blocks, lengths):
        if passes._rank == 1 and flips:
            blocks.view(torch.int32)[5].bitwise_xor_(flips.pop())
        note_sent(passes, blocks, lengths)

    monkeypatch.setattr(NativePacking, "note_sent", flipping)
    lane, workers = in_zones(lane_of, "two pods")
    lane.run_step(workers=workers)
    assert "damaged" in caplog.text


def test_a_replay_whose_blocks_do_not_fit_at_once_gives_the_same_sum(lane_of, monkeypatch):
    monkeypatch.setattr(Host, "WIDTH", 128)
    lane_of(3).run_step(workers=[1, 0, 1, 1, 0, 1, 1, 0])


@pytest.mark.parametrize(("hosts", "workers"), [(4, [0, 1, 2, 3]), (3, [1, 0, 1, 1, 0])])
def test_the_backends_all_reduce_gives_every_host_the_average(lane_of, hosts, workers):
    def body(host: Host) -> None:
        host.backward()
        for parameter in host.model.parameters():
            # The order of addition does not matter for whole numbers, if none is a negative zero.
            parameter.grad.round_().add_(0)

    lane = lane_of(hosts)
    lane.is_ordered = False
    for _ in range(3):
        lane.run_step(body, workers)


@pytest.mark.parametrize("passes", [1, 3])
def test_a_steady_loop_sends_every_bucket_once_and_before_its_step(lane_of, passes, caplog):
    def body(host: Host) -> None:
        for _ in range(passes):
            host.backward()
        host.wait_for_guesses()

    lane = lane_of(2)
    for _ in range(3):
        lane.run_step(body)
    count = len(lane.hosts[0].gradients.bucketing.buckets)
    assert count > 3 and not caplog.messages
    for host in lane.hosts:
        assert sorted(host.sends) == [(index, True) for index in range(count)]


@pytest.mark.parametrize("kind", ["cpu"])
@pytest.mark.parametrize("is_ordered", [True, False])
@pytest.mark.parametrize("workers", [[0, 2], [1, 2], [1]])
def test_a_host_on_trial_lets_the_exchange_finish_during_the_pass(lane_of, workers, is_ordered):
    def body(host: Host) -> None:
        host.backward()
        # This ends only once every host has reduced its block of each bucket.
        host.wait_for_guesses()

    lane = lane_of(3)
    lane.run_step()
    lane.generation, lane.is_ordered = 1, is_ordered
    rosters = lane.announce(workers)
    for rank in {0, 1, 2} - set(workers):
        lane.hosts[rank].gradients.begin((lane.step, 0), is_check=True)
    with ThreadPoolExecutor(3) as pool:
        assert all(
            pool.map(
                lambda it: lane.hosts[it[1]].compute(lane.step, it[0], body), enumerate(workers)
            )
        )
    count = len(lane.hosts[0].gradients.bucketing.buckets)
    for rank in workers:
        assert sorted(lane.hosts[rank].sends) == [(index, True) for index in range(count)]
    lane.check(lane.exchange(rosters, body=None))


@pytest.mark.parametrize("kind", ["cpu"])
def test_a_known_number_of_microbatches_may_change_without_a_wrong_guess(lane_of, caplog):
    def body(host: Host) -> None:
        for _ in range(host.microbatches):
            host.backward()
            host.wait_for_guesses()

    lane = lane_of(2)
    buckets = range(len(lane.hosts[0].gradients.bucketing.buckets))
    for microbatches, is_early in [(2, False), (2, True), (3, False), (3, True), (2, True)]:
        for host in lane.hosts:
            host.microbatches = microbatches
        lane.run_step(body)
        assert sorted(lane.hosts[0].sends) == [(index, is_early) for index in buckets]
    assert not caplog.messages


def test_gradients_that_a_trainer_announces_leave_as_autograds_do(lane_of):
    def body(host: Host) -> None:
        for layer in reversed(host.model[:4]):
            for parameter in layer.parameters():
                parameter.grad = torch.randn_like(parameter)
            host.gradients.note_ready(layer.parameters())
        host.wait_for_guesses()

    lane = lane_of(2)
    for _ in range(3):
        lane.run_step(body)
    count = len(lane.hosts[0].gradients.bucketing.buckets)
    assert sorted(lane.hosts[0].sends) == [(index, True) for index in range(count)]


@pytest.mark.parametrize("kind", ["cpu"])
def test_an_average_leaves_at_once_only_where_the_link_has_been_idle(lane_of, monkeypatch):
    lane, averaged, seen, may_go = lane_of(2), [], [], threading.Event()
    before_each(monkeypatch, "average", lambda passes, *_: averaged.append(passes._rank))

    def announce(host: Host, layers) -> None:
        for layer in layers:
            for parameter in layer.parameters():
                parameter.grad = torch.randn_like(parameter)
            host.gradients.note_ready(layer.parameters())

    def with_a_pause(host: Host) -> None:
        announce(host, [host.model[3]])
        if host is lane.hosts[0]:
            host.wait_for_guesses()
            for work in host.gradients._rounds._active.lane._unfinished:
                work.wait()
            seen.append(averaged.count(0))
        announce(host, reversed(host.model[:3]))

    def without_one(host: Host) -> None:
        host.gradients._rounds._worker.put(may_go.wait)
        announce(host, reversed(host.model[:4]))
        all_have_sent.wait(PATIENCE_S)

    all_have_sent = threading.Barrier(2, may_go.set)
    for body in (Host.backward, without_one, with_a_pause, with_a_pause, with_a_pause):
        averaged.clear()
        lane.run_step(body)
    # The bucket has two portions.
    assert seen == [1, 2, 2]


def test_no_huge_gradient_waits_for_those_of_earlier_layers():
    huge, small = (5000, 1024), [(50, 1024), (8, 8), (1024,)] * 12
    shapes = [huge, *small, huge, *small, huge, (8, 8)]
    cut = bucketing.Bucketing(torch.empty(shape, device="meta") for shape in shapes)
    assert sorted(each for it in cut.buckets for each in it.members) == [*range(len(shapes))]
    for bucket in cut.buckets:
        matrices = [shapes[each] for each in bucket.members if len(shapes[each]) == 2]
        assert huge not in matrices[1:]
    # Little else is left for the end of the pass.
    assert cut.buckets[0].stop < 1.05 * 5000 * 1024


@pytest.mark.parametrize("kind", ["cpu"])
def test_the_norm_for_clipping_is_pytorchs_also_if_a_bucket_is_sent_again(lane_of, monkeypatch):
    def edits_late(host: Host) -> None:
        host.backward()
        host.wait_for_guesses()
        taken_early.append(len(host.gradients._rounds._active.reduction.norms._by_bucket))
        host.last.grad.mul_(3)

    monkeypatch.setattr(Host, "WIDTH", 200)
    lane, taken_early = lane_of(3), []
    for body in (Host.backward, Host.backward, edits_late, lambda host: host.backward(2)):
        results = lane.exchange(lane.announce(), body)
        for host, done in zip(lane.hosts, results, strict=True):
            norm = host.gradients.staged_norm(total := Sum([done.total], 3))
            with host.gradients.averaged(total):
                assert bits(norm) == bits(nn.utils.clip_grad_norm_(host.model.parameters(), 1))
        lane.step += 1
    assert min(taken_early) > 0


def test_buckets_leave_in_the_order_of_the_backward_pass(lane_of):
    def in_reverse(host: Host) -> None:
        inputs = torch.randn(3, 50, device=host.last.device)
        nn.Sequential(*reversed(host.model[:4]))(inputs).sum().backward()

    lane = lane_of(2)
    for _ in range(2):
        lane.run_step(in_reverse)
    assert [index for index, _ in lane.hosts[0].sends if index] == [1, 2, 3]


@pytest.mark.parametrize("compiles_autograd", [False, True])
def test_a_model_that_is_compiled_as_one_graph_is_exact(lane_of, compiles_autograd):
    # PyTorch 2.11 frees two objects twice when the thread that has imported this module ends.
    import_module("torch._inductor.cudagraph_trees")
    lane = lane_of(1)
    host = lane.hosts[0]
    model = torch.compile(host.model, backend="aot_eager", fullgraph=True)

    def body(_: Host) -> None:
        inputs = torch.randn(3, 50, device=host.last.device)
        loss = model(inputs).mul(inputs).sum()
        with torch._dynamo.config.patch(compiled_autograd=compiles_autograd):
            torch.compile(lambda: loss.backward(), backend="aot_eager")()

    for _ in range(3):
        lane.run_step(body)


def test_a_cuda_graph_of_the_backward_pass_that_nothing_has_announced_is_refused(
    lane_of, kind, monkeypatch
):
    host = lane_of(1).hosts[0]
    monkeypatch.setattr(torch.cuda, "is_current_stream_capturing", lambda: True)
    with pytest.raises(BadInputError, match="CUDA graph") if kind != "cpu" else nullcontext():
        host.backward()


SURPRISES = {
    "another pass": Host.backward,
    "a pass through half": lambda host: host.backward(2),
    "an edit that autograd does not count": lambda host: host.last.grad.data.mul_(0.5),
    "one bit": lambda host: host.last.grad.data.view(torch.int32)[7, 7].bitwise_xor_(1),
    "another tensor": lambda host: setattr(host.last, "grad", torch.ones_like(host.last)),
    "no gradient": lambda host: setattr(host.last, "grad", None),
}


@pytest.mark.parametrize("surprise", SURPRISES)
def test_a_wrong_guess_on_one_host_is_corrected_and_explained(lane_of, surprise, caplog):
    def body(host: Host) -> None:
        host.backward()
        host.wait_for_guesses()
        SURPRISES[surprise](host)

    lane = lane_of(3)
    lane.run_step()
    lane.run_step(body, only_on=1)
    assert len(lane.hosts[0].sends) > len(lane.hosts[0].gradients.bucketing.buckets)
    assert ("accumulate" if "pass" in surprise else "changes gradients") in caplog.text
    lane.run_step(lambda host: (host.backward(), SURPRISES[surprise](host)), only_on=1)
    assert len(lane.hosts[0].sends) == len(lane.hosts[0].gradients.bucketing.buckets)
    lane.run_step(lambda host: host.backward(2))


def flip_in_calls(monkeypatch, name: str, calls: Container[int], bit: int, dtypes=None) -> None:
    """Damages the first word that one host sends in these calls of a collective.

    With `dtypes`, only the calls that carry one of those count.
    """
    collective, numbers = getattr(Collectives, name), count()

    def flipping(lane, *arguments):
        counts = dtypes is None or arguments[0].dtype in dtypes
        if lane.rank == (0 if name == "broadcast" else 1) and counts and next(numbers) in calls:
            sent = arguments[1 if name == "all_to_all" else 0]
            sent.view(torch.uint8).view(-1)[bit // 8].bitwise_xor_(1 << bit % 8)
        return collective(lane, *arguments)

    monkeypatch.setattr(Collectives, name, flipping)


@pytest.mark.parametrize("wire_dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("workers", [[0, 1, 2], [1, 0, 1, 1, 0]])
def test_any_bit_that_flips_in_a_block_is_sent_again(lane_of, workers, wire_dtype, monkeypatch):
    lane = lane_of(3, wire_dtype=wire_dtype)
    for call, bit in enumerate([0, 31, 14, 1, 30, 0]):
        with monkeypatch.context() as patch:
            flip_in_calls(patch, "all_to_all", [call], bit)
            lane.run_step(workers=workers)


@pytest.mark.parametrize("wire_dtype", [torch.float32, torch.bfloat16])
def test_any_bit_that_flips_in_any_stage_is_sent_again(lane_of, wire_dtype, monkeypatch, caplog):
    monkeypatch.setattr(bucketing, "_BUCKET_FLOATS_MIN", 1 << 20)
    lane, workers = in_zones(lane_of, "pods in sites", wire_dtype=wire_dtype)
    for call in range(6):
        with monkeypatch.context() as patch:
            flip_in_calls(patch, "all_to_all", [call], 0)
            lane.run_step(workers=workers)
    assert caplog.text.count("damaged") == 6 * 4


@pytest.mark.parametrize("kind", ["cpu"])
@pytest.mark.parametrize("wire_dtype", [torch.float32, torch.bfloat16])
def test_any_bit_that_flips_beside_an_early_report_withholds_a_vote(
    lane_of, wire_dtype, monkeypatch, caplog
):
    """The six hops of a portion and the receipts. The redo keeps the connections."""
    monkeypatch.setattr(averaging, "_WARY_STEPS", 0)
    monkeypatch.setattr(bucketing, "_BUCKET_FLOATS_MIN", 1 << 20)
    lane, workers = in_zones(lane_of, "pods in sites", wire_dtype=wire_dtype)
    with_incarnations(lane).run_step(workers=workers)
    backends, blocks = list(map(backend_of, lane.hosts)), [wire_dtype, torch.float32]
    for call, dtypes in [*((it, blocks) for it in range(6)), (0, [torch.int64])]:
        caplog.clear()
        with monkeypatch.context() as patch:
            flip_in_calls(patch, "all_to_all", [call], 0, dtypes)
            results = lane.exchange(lane.announce(workers))
        assert {*map(type, results)} == {Done.Exchanged, Done.Failed}
        assert "came damaged" in caplog.text
        lane.generation += 1
        lane.check(lane.exchange(lane.announce(workers), body=None))
    assert list(map(backend_of, lane.hosts)) == backends


@pytest.mark.parametrize("kind", ["cpu"])
def test_a_wrong_guess_that_is_sent_again_hides_no_damage_to_another_bucket(lane_of, monkeypatch):
    def edit(host: Host) -> None:
        host.backward()
        host.wait_for_guesses()
        host.model[1].weight.grad.add_(1)

    lane, _ = in_zones(lane_of, "two pods")
    lane.gradient_zones = lane.zones
    for _ in range(3):
        lane.run_step()
    flip_in_calls(monkeypatch, "all_to_all", [0], 0)
    results = lane.exchange(lane.announce(), edit)
    assert len(lane.hosts[0].sends) == len(lane.hosts[0].gradients.bucketing.buckets) + 1
    assert isinstance(results[0], Done.Failed)
    # Further damage costs no redo.
    lane.generation += 1
    lane.check(lane.exchange(lane.announce(), body=None))
    flip_in_calls(monkeypatch, "all_to_all", [0], 0)
    lane.run_step()


@pytest.mark.parametrize("kind", ["cpu"])
def test_damage_to_the_padding_of_a_sum_that_got_votes_reaches_no_later_sum(lane_of, monkeypatch):
    """It would count in the norm, by which a sharded model is clipped."""
    flips = [2.0]

    def flip(passes, rows, stage):
        if passes._rank == 1 and stage.added[1] == passes._bucketing.gradient_floats and flips:
            rows[stage.width - 1] = flips.pop()

    monkeypatch.setattr(bucketing, "_BUCKET_FLOATS_MIN", 1 << 20)
    lane, workers = in_zones(lane_of, "two pods", wire_dtype=torch.bfloat16)
    lane.run_step(workers=workers)
    before_each(monkeypatch, "add", flip)
    assert Done.Failed in map(type, lane.exchange(lane.announce(workers)))
    lane.generation += 1
    for _ in range(3):
        lane.run_step(workers=workers)


@pytest.mark.parametrize("method", ["add", "pass_on", "note_received"])
def test_any_bit_that_flips_between_two_stages_is_sent_again(lane_of, method, monkeypatch, caplog):
    flips = [1]

    def flip(passes, blocks, *_):
        if passes._rank == 1 and flips:
            blocks.view(torch.int32)[5].bitwise_xor_(flips.pop())

    before_each(monkeypatch, method, flip)
    lane, workers = in_zones(lane_of, "two pods")
    lane.run_step(workers=workers)
    assert "damaged" in caplog.text


def before_each(monkeypatch, method: str, act) -> None:
    """Calls `act` with the arguments of this method of the passes."""

    def wrap(call):
        return lambda *arguments, **options: (act(*arguments), call(*arguments, **options))[1]

    for passes in (Passes, NativePasses):
        monkeypatch.setattr(passes, method, wrap(getattr(passes, method)))


def fill_with_ones(host: Host) -> None:
    host.backward()
    for parameter in host.model.parameters():
        parameter.grad.fill_(1)


# The portions here have up to 2,000 ones from each host, and bit 20 is worth an eighth of one.
@pytest.mark.parametrize("bit", [31, 30, 23, 20])
def test_a_flip_that_shows_in_the_total_of_the_backends_sum_is_sent_again(
    lane_of, bit, monkeypatch
):
    lane = lane_of(2)
    lane.is_ordered = False
    flip_in_calls(monkeypatch, "all_reduce", [0], bit)
    lane.run_step(fill_with_ones)


@pytest.mark.parametrize("workers", [[0, 1, 2], [0, 0, 2, 2]])
def test_any_bit_in_which_the_backends_sums_differ_is_sent_again(lane_of, workers, monkeypatch):
    def flip(passes, of, result):
        if passes._rank == 1 and of.number == 2:
            result.view(torch.int32)[-1].bitwise_xor_(4)

    before_each(monkeypatch, "finish_all_reduce", flip)
    lane = lane_of(3)
    lane.is_ordered = False
    lane.run_step(workers=workers)


def test_the_backend_reduces_each_portion_once(lane_of, monkeypatch):
    all_reduce, floats = Collectives.all_reduce, []

    def counting(lane: Collectives, tensor: torch.Tensor, *options: bool):
        floats.append(tensor.numel() * tensor.is_floating_point())
        return all_reduce(lane, tensor, *options)

    monkeypatch.setattr(Collectives, "all_reduce", counting)
    lane = lane_of(2)
    lane.is_ordered = False
    lane.run_step(fill_with_ones)
    assert sum(floats) == 2 * lane.hosts[0].gradients.bucketing.gradient_floats


@pytest.mark.parametrize("workers", [None, [0, 0, 2, 2]])
def test_a_backend_whose_sum_is_always_wrong_holds_up_no_step(lane_of, workers, monkeypatch):
    all_reduce = Collectives.all_reduce

    def spoil(lane: Collectives, tensor: torch.Tensor, *options: bool):
        if tensor.is_floating_point() and lane.rank == 0:
            tensor.add_(1)
        return all_reduce(lane, tensor, *options)

    lane = lane_of(3)
    lane.is_ordered = False
    monkeypatch.setattr(Collectives, "all_reduce", spoil)
    lane.run_step(workers=workers)


@pytest.mark.parametrize("method", ["average", "note_received"])
def test_any_bit_that_flips_in_a_block_that_has_come_is_sent_again(lane_of, method, monkeypatch):
    flips = [1]

    def flip(passes, *arguments):
        if passes._rank == 1 and flips:
            blocks = next(each for each in arguments if isinstance(each, torch.Tensor))
            blocks.view(torch.int32)[5].bitwise_xor_(16 * flips.pop())

    before_each(monkeypatch, method, flip)
    lane_of(3).run_step(fill_with_ones)
    assert not flips


@pytest.mark.parametrize("is_ordered", [True, False])
def test_rounding_is_never_taken_for_damage(lane_of, is_ordered, caplog):
    def body(host: Host, scale: float) -> None:
        host.backward()
        for parameter in host.model.parameters():
            parameter.grad = torch.randn_like(parameter).mul(4).exp().clamp(max=1e4) * scale

    lane = lane_of(4)
    lane.is_ordered = is_ordered
    for lane.step, scale in enumerate([1e-44, 1e-38, 1, 1e30], 1):
        results = lane.exchange(lane.announce(), partial(body, scale=scale))
        assert all(isinstance(each, Done.Exchanged) for each in results)
    assert "damaged" not in caplog.text


@pytest.mark.parametrize("wire_dtype", [torch.float32, torch.bfloat16])
def test_no_extreme_value_is_taken_for_damage(lane_of, wire_dtype, caplog):
    def body(host: Host, value: float) -> None:
        host.backward()
        for parameter in host.model.parameters():
            parameter.grad = torch.randn_like(parameter).clamp(-1, 1) * value

    lane = lane_of(3, wire_dtype=wire_dtype)
    for lane.step, value in enumerate([torch.nan, torch.inf, 3.4e38, 3e33, 4.5e-41, 0], 1):
        lane.exchange(lane.announce([1, 0, 1, 1, 0]), partial(body, value=value))
    assert "damaged" not in caplog.text


def test_a_path_that_damages_every_block_is_reported_by_its_ends(lane_of, monkeypatch):
    monkeypatch.setattr(bucketing, "_BUCKET_FLOATS_MIN", 1 << 20)
    monkeypatch.setattr(timeouts, "VERDICT_S", 0)
    lane = lane_of(3)
    flip_in_calls(monkeypatch, "all_to_all", range(0, 99, 3), 0)
    results = lane.exchange(lane.announce())
    assert list(map(type, results)) == [Done.Unreachable, Done.Unreachable, Done.Failed]


@pytest.mark.parametrize(("name", "call"), [("all_to_all", 2), ("broadcast", 0)])
def test_a_damaged_report_or_buffer_fails_the_round(lane_of, name, call, monkeypatch):
    monkeypatch.setattr(bucketing, "_BUCKET_FLOATS_MIN", 1 << 20)
    monkeypatch.setattr(timeouts, "VERDICT_S", 0)
    lane = lane_of(2)
    lane.run_step()
    flip_in_calls(monkeypatch, name, [call], 20)
    assert isinstance(lane.exchange(lane.announce())[0], Done.Failed)


def test_a_gradient_that_flips_after_it_was_measured_gives_no_sum(lane_of):
    lane = lane_of(1)
    (host,) = lane.hosts
    host.rosters.put(Roster((0, 0, 1), None, None, [], []))
    host.compute(1, 0)
    next(host.gradients._gradient.tensors()).view(-1).view(torch.int32)[0].bitwise_xor_(1)
    host.gradients.set_aside(1)
    lane.generation = 1
    with pytest.raises(RestartRequired, match="since it was measured"):
        lane.exchange(lane.announce(), body=None)


@ONLY_ON_NCCL
def test_all_hosts_launch_each_bucket_between_the_same_collectives_of_their_groups(lane_of):
    lane = lane_of(2)

    def body(host: Host) -> None:
        def collective(*_: object) -> None:
            host.gradients.before_collective()
            host.sends.append((None, False))

        # In step 2, one host has no bucket ready in time. In step 3, all are ready too soon.
        before = 2 if (lane.step, host) == (2, lane.hosts[1]) else 0
        hooks = [layer.bias.register_hook(collective) for layer in host.model[:4]]
        for _ in range(before):
            collective()
        host.backward()
        for _ in range(2 - before):
            collective()
        for hook in hooks:
            hook.remove()

    for step in (1, 2, 3):
        lane.run_step(body)
        first, second = ([index for index, _ in host.sends] for host in lane.hosts)
        assert first == second
        # A generation's first round may begin in the middle of a pass, so it waits for the end.
        assert (first[:6] == [None] * 6) == (step == 1)


@ONLY_ON_NCCL
def test_a_pass_waits_until_its_round_is_known(lane_of):
    lane = lane_of(1)
    lane.run_step()
    host = lane.hosts[0]
    with ThreadPoolExecutor(1) as pool:
        computed = pool.submit(host.compute, lane.step, 0)
        wait([computed], timeout=0.5)
        rosters = lane.announce()
    assert any(is_guess for _, is_guess in host.sends)
    lane.check(lane.exchange(rosters, body=None))


@ONLY_ON_NCCL
def test_an_abort_frees_a_script_that_waits_for_the_gpu_and_keeps_its_gradient(lane_of):
    lane = lane_of(3)
    lane.run_step()
    lane.announce()
    lane.hosts.pop()

    def body(host: Host) -> None:
        host.backward()
        torch.cuda.synchronize(host.last.device)

    with ThreadPoolExecutor(2) as pool:
        passes = [pool.submit(h.compute, lane.step, i, body) for i, h in enumerate(lane.hosts)]
        assert all(host.waits_for_lane.wait(PATIENCE_S) for host in lane.hosts)
        assert not any(each.done() for each in passes)
        lane.generation += 1
        rosters = lane.announce()
        assert all(each.result(PATIENCE_S) for each in passes)
    lane.check(lane.exchange(rosters, body=None))


@ONLY_ON_NCCL
def test_a_loop_that_waits_for_the_whole_gpu_is_excused_for_a_late_peer(lane_of):
    lane = lane_of(2)
    for _ in range(2):
        lane.run_step()
    early, late = lane.hosts

    def body(host: Host) -> None:
        if host is late:
            assert early.waits_for_lane.wait(PATIENCE_S)
            time.sleep(1)
        host.backward()
        torch.cuda.synchronize(host.last.device)

    early.waits_for_lane.clear()
    lane.run_step(body)
    assert early.held_up_s > late.held_up_s + 0.5


def test_a_gradient_that_was_computed_again_replaces_what_was_sent(lane_of, caplog):
    lane = lane_of(1)
    lane.run_step()
    rosters, host = lane.announce(), lane.hosts[0]
    host.compute(lane.step, 0, lambda host: (host.backward(), host.wait_for_guesses()))
    lane.check(lane.exchange(rosters))
    assert not caplog.messages


def test_the_communicator_for_a_groups_return_is_connected_in_advance(lane_of, peer):
    lane = lane_of(3)
    for rank, host in enumerate(lane.hosts):
        participants = ([peer] * 2, rank) if rank < 2 else None
        host.rosters.put(Roster((0, 0, 1), participants, ([peer] * 3, rank), [0, 1], []))
    deadline, in_advance = time.monotonic() + PATIENCE_S, []
    for host in lane.hosts:
        opened = host.gradients._rounds._lanes._open
        while not (found := [each for key, each in list(opened.items()) if key[1] == 1]):
            assert time.monotonic() < deadline
            time.sleep(0.01)
        found[0].wait_until_connected()
        assert found[0].size == 3
        in_advance += found
    lane.step, lane.generation = 2, 1
    lane.run_step()
    assert [host.gradients._rounds._announced.lane for host in lane.hosts] == in_advance


def test_a_sampled_check_keeps_the_communicator_but_its_step_does_not_overlap(lane_of, kind):
    lane = lane_of(2)
    lane.run_step()
    rounds = [host.gradients._rounds for host in lane.hosts]
    before = [each._announced.lane for each in rounds]
    for host in lane.hosts:
        host.rosters.put(Roster((0, 1, lane.step), None, None, [0, 1], [], connected_in=0))
    lane.generation, lane.connected_in = 2, 0
    for is_first in (True, False):
        lane.run_step()
        assert [each._announced.lane for each in rounds] == before
        assert all(each._announced.overlaps == (kind == "cpu" or not is_first) for each in rounds)


def test_a_replay_survives_a_loop_that_reuses_the_memory_of_its_gradients(lane_of):
    lane = lane_of(1)
    reused = torch.empty_like(lane.hosts[0].last)

    def body(host: Host) -> None:
        host.last.grad = reused.zero_()
        host.backward()

    lane.run_step(body, workers=[0, 0])


@pytest.mark.parametrize("value", [float("nan"), float("-inf")])
def test_a_gradient_that_is_not_finite_is_reported(lane_of, value):
    lane = lane_of(1)
    lane.announce()
    host = lane.hosts[0]
    assert host.compute(1, 0)
    assert not host.compute(1, 0, lambda host: (host.backward(), host.last.grad[7, 7].fill_(value)))


@pytest.mark.parametrize("is_ordered", [True, False])
def test_finite_gradients_that_add_up_to_infinity_give_no_sum(lane_of, kind, is_ordered):
    lane = lane_of(3)
    lane.is_ordered = is_ordered
    results = lane.exchange(
        lane.announce(), lambda host: (host.backward(), host.last.grad[7, 7].fill_(-3e38))
    )
    if kind == "cuda-nccl" and not is_ordered:  # NCCL divides before it adds.
        floats = lane.hosts[0].gradients.bucketing.gradient_floats
        least = [np.frombuffer(done.total, np.float32, floats).min() for done in results]
        assert least == [pytest.approx(-3e38)] * 3
    else:
        assert all(isinstance(done, Done.Overflowed) for done in results)


@pytest.mark.parametrize("stands_still_in", ["one stage", "two stages", "the connect"])
def test_survivors_of_a_host_that_stands_still_send_the_same_gradients_again(
    lane_of, stands_still_in, request
):
    lane = lane_of(3)
    if stands_still_in != "one stage":
        request.getfixturevalue("is_large")
        lane.zones = lane.gradient_zones = list("aab")
    if stands_still_in == "the connect":
        reach = mesh.Mesh.reach
        request.getfixturevalue("monkeypatch").setattr(
            mesh.Mesh, "reach", lambda it, ranks: it._rank == 2 or reach(it, ranks)
        )
    else:
        lane.run_step()
    rosters = lane.announce()
    lane.hosts.pop()
    lane.zones = lane.gradient_zones = None
    for rank, host in enumerate(lane.hosts):
        host.compute(lane.step, rank)
    with ThreadPoolExecutor(2) as pool:
        stuck = [pool.submit(h.gradients.exchange, rosters[i]) for i, h in enumerate(lane.hosts)]
        lane.generation += 1
        for host in lane.hosts:
            host.is_cancelled = True
        rosters = lane.announce()
        assert all(isinstance(each.result(PATIENCE_S), Done.Failed) for each in stuck)
    for host in lane.hosts:
        host.is_cancelled = False
    lane.check(lane.exchange(rosters, body=None))


@ONLY_ON_NCCL
def test_a_round_that_is_called_off_in_mid_pass_gives_back_the_memory_of_its_portions(lane_of):
    lane, _ = in_zones(lane_of, "two pods")
    lane.gradient_zones = lane.zones
    for _ in range(2):
        lane.run_step()
    rosters, scratches = lane.announce(), [it.gradients._buffer._scratch for it in lane.hosts]
    for rank, host in enumerate(lane.hosts):
        with torch.cuda.device(rank):
            host.gradients.begin((rosters[rank].round[2], rank))
            host.gradients.note_ready([host.last])
            assert host.gradients._rounds._active.reduction._in_flight
    lane.generation += 1
    lane.run_step()
    assert list(map(len, scratches)) == [1] * 4


def backend_of(host: Host) -> object:
    return host.gradients._rounds._announced.lane._communicator._backend


def with_incarnations(lane: Lane) -> Lane:
    lane.peers = [Peer(it.ip, it.trainer_port, nth) for nth, it in enumerate(lane.peers)]
    return lane


def leave_out(lane: Lane, rank: int) -> tuple[Host, Peer]:
    lane.generation += 1
    if lane.zones:
        lane.zones = lane.gradient_zones = lane.zones[:rank] + lane.zones[rank + 1 :]
    return lane.hosts.pop(rank), lane.peers.pop(rank)


@pytest.mark.parametrize("zones", [None, "aabb"])
@pytest.mark.parametrize("zombie_sends", ["before", "meanwhile"])
def test_survivors_keep_their_connections_and_take_nothing_from_a_zombie(
    lane_of, request, zones, zombie_sends
):
    """The zombie has not heard of its eviction, and sends its whole gradient."""
    lane = with_incarnations(lane_of(4))
    if zones:
        request.getfixturevalue("is_large")
        lane.zones = lane.gradient_zones = list(zones)
    lane.run_step()
    backends, stale = list(map(backend_of, lane.hosts)), lane.announce()[1]
    zombie, peer = leave_out(lane, 1)
    has_launched, step = threading.Event(), lane.step

    def send() -> Done:
        zombie.compute(step, 1)
        has_launched.set()
        return zombie.gradients.exchange(stale)

    def wake():
        sending = pool.submit(send)
        assert has_launched.wait(PATIENCE_S)
        return sending

    with ThreadPoolExecutor(1) as pool:
        sending = wake() if zombie_sends == "before" else None
        lane.run_step()
        sending = sending or wake()
        lane.run_step()
        # It hears of its eviction, and closes its ends.
        zombie.rosters.put(Roster((0, lane.generation, lane.step), None, None, [0], []))
        assert isinstance(sending.result(PATIENCE_S), Done.Failed)
    lane.run_step()
    lane.is_ordered = False
    lane.run_step(fill_with_ones)
    lane.is_ordered = True
    # The second generation comes before the hosts have met in the first.
    leave_out(lane, 0)
    lane.hosts[0].rosters.put(
        Roster((0, lane.generation, lane.step), (lane.peers, 0), None, [0, 1], [0])
    )
    lane.generation += 1
    lane.run_step()
    assert list(map(backend_of, lane.hosts)) == backends[2:]

    lane.hosts, lane.peers = [zombie, *lane.hosts], [peer, *lane.peers]
    lane.generation, lane.zones, lane.gradient_zones = lane.generation + 1, None, None
    lane.run_step()
    assert not set(map(backend_of, lane.hosts)) & set(backends)


def test_survivors_connect_anew_if_one_of_them_has_launched_anything(lane_of):
    lane = with_incarnations(lane_of(3))
    lane.run_step()
    backends, early = list(map(backend_of, lane.hosts)), lane.hosts[0]
    mesh_of_early, rosters = early.gradients._rounds._announced.lane._communicator, lane.announce()

    def send() -> Done:
        early.compute(lane.step, 0)
        return early.gradients.exchange(rosters[0])

    with ThreadPoolExecutor(1) as pool:
        stuck, deadline = pool.submit(send), time.monotonic() + PATIENCE_S
        while mesh_of_early._is_idle or early.gradients._rounds._announced.confirmed_at is None:
            assert time.monotonic() < deadline
            time.sleep(0.01)
        leave_out(lane, 2)
        rosters = lane.announce()
        assert isinstance(stuck.result(PATIENCE_S), Done.Failed)
    lane.check(lane.exchange(rosters))
    assert not set(map(backend_of, lane.hosts)) & set(backends)


def test_a_generation_that_has_ended_leaves_nothing_for_the_garbage_collector(lane_of):
    """A forked loader that collected a communicator would abort, as it lacks that one's threads."""
    lane = lane_of(2)
    lane.run_step()
    former = weakref.ref(lane.hosts[0].gradients._rounds._announced.lane)
    gc.disable()
    try:
        lane.generation += 1
        lane.run_step()
        deadline = time.monotonic() + PATIENCE_S
        while former() is not None:
            assert time.monotonic() < deadline
            time.sleep(0.01)
    finally:
        gc.enable()


def test_the_generation_may_go_back_after_an_accepted_loss_of_log_entries(lane_of):
    lane = lane_of(2)
    for lane.generation in (5, 3):
        lane.run_step()


def test_two_blocks_of_host_memory_serve_all_steps(lane_of):
    lane, kept, addresses = lane_of(1), None, set()
    for _ in range(5):
        (done,) = lane.exchange(lane.announce())
        # As the host does, this keeps each sum until the next has been committed.
        kept = Sum([done.total], 1)
        addresses.add(np.frombuffer(done.total, np.uint8).ctypes.data)
        with lane.hosts[0].gradients.averaged(kept):
            lane.step += 1
    assert len(addresses) == 2


def test_a_sum_that_a_slow_peer_still_holds_makes_no_gpu_pin_more_memory(lane_of, kind):
    lane = lane_of(1)
    reserved = {block.data_ptr() for block in lane.hosts[0].gradients._buffer._free}
    held = []
    # A sum this small is also kept for 2 MiB of steps.
    kept = (2 << 20) // lane.hosts[0].gradients.bucketing.size_bytes
    for lane.step in range(1, 4 + kept):
        held += lane.exchange(lane.announce())
    used = {np.frombuffer(done.total, np.uint8).ctypes.data for done in held}
    assert (len(used) == len(held) and used <= reserved) or kind == "cpu"


@pytest.mark.parametrize("stripe", [[], [0, 40, 9_000, 25_000, 30_000, 30_004]])
def test_a_gpu_copies_only_the_stripe_that_its_host_stores(lane_of, kind, stripe):
    lane = lane_of(1)
    (host,), lane.stripe = lane.hosts, stripe
    for block in host.gradients._buffer._free if kind != "cpu" else []:
        block.fill_(255)
    (done,) = lane.exchange(lane.announce())
    assert done.is_partial == (kind != "cpu")
    total, bucketing = Sum([done.total], 1, done.is_partial), host.gradients.bucketing
    with host.gradients.averaged(total) as average:
        assert [bits(p.grad) for p in host.model.parameters()] == [*map(bits, host.left[0][0])]
        assert average.loss == 0
        whole = host.gradients._buffer._on_gpu
    if done.is_partial:
        expected = np.full(bucketing.size_bytes, 255, np.uint8)
        edges = [*stripe, 4 * bucketing.gradient_floats, bucketing.size_bytes]
        for part in map(slice, edges[::2], edges[1::2]):
            expected[part] = whole[part].cpu().numpy()
        assert bytes(done.total) == expected.tobytes()
        with pytest.raises(RuntimeError, match="overwritten"), host.gradients.averaged(total):
            pass


def test_the_next_round_does_not_keep_the_last_gradient_alive(lane_of):
    lane = lane_of(1)
    (done,) = lane.exchange(lane.announce())
    gradients = lane.hosts[0].gradients
    last = [weakref.ref(each) for each in gradients._gradient.tensors()]
    # The next round is announced with the commit, and so before the update.
    lane.step += 1
    (roster,) = lane.announce()
    gradients._rounds.wait_for(lambda latest: latest is roster)
    lane.hosts[0].wait_for_guesses()
    with gradients.averaged(Sum([done.total], 1)):
        assert last and all(each() is None for each in last)


@ONLY_ON_GPUS
def test_a_check_takes_no_more_of_a_gpus_memory_than_an_ordinary_pass(lane_of):
    lane = lane_of(1)
    lane.run_step()
    rosters, host = lane.announce(), lane.hosts[0]
    host.gradients.begin((lane.step, 0))
    before = torch.cuda.memory_allocated()
    host.compute(lane.step, 0)
    host.wait_for_guesses()
    torch.cuda.synchronize()
    host.gradients.set_aside(lane.step)
    host.gradients.begin((lane.step, 1), is_check=True)
    assert torch.cuda.memory_allocated() - before < host.gradients.bucketing.size_bytes / 2
    host.backward()
    lane.check(lane.exchange(rosters, body=None))


@ONLY_ON_GPUS
def test_a_bucket_waits_for_a_device_that_lags(lane_of):
    lane = lane_of(1)
    lane.hosts[0].last.register_hook(lambda _: torch.cuda._sleep(100_000_000))
    for _ in range(3):
        lane.run_step()
    assert len(lane.hosts[0].sends) == len(lane.hosts[0].gradients.bucketing.buckets)


def sum_of(value: float, host: Host) -> Sum:
    size = host.gradients.bucketing.size_bytes
    return Sum([Bytes(np.full(size // 4 + 1, value, np.float32).tobytes()[:size])], 1)


def hold_up(stream: SideStream) -> None:
    with stream.as_current():
        torch.cuda._sleep(500_000_000)


@ONLY_ON_GPUS
def test_the_host_is_shown_no_bucket_that_has_yet_to_reach_its_memory(lane_of):
    lane = lane_of(1)
    lane.run_step()
    host = lane.hosts[0]
    host.offered.clear()
    hold_up(host.gradients._buffer._copy_stream)
    (done,) = lane.exchange(lane.announce())
    total = bytes(done.total)
    assert all(total[at : at + len(shown)] == shown for at, shown in host.offered.items())
    lane.check([done])


@ONLY_ON_GPUS
def test_a_round_that_lags_on_the_gpu_cannot_overwrite_the_sum_of_its_peers(lane_of):
    """The others commit the step without this host, which then applies their sum."""
    lane = lane_of(1)
    lane.run_step()
    host = lane.hosts[0]
    lane.announce()
    hold_up(host.gradients._buffer.stream)
    host.compute(lane.step, 0)
    with host.gradients.averaged(sum_of(1, host)):
        torch.cuda.synchronize(host.last.device)
        assert all(parameter.grad.eq(1).all() for parameter in host.model.parameters())


@pytest.mark.parametrize(
    ("kind", "then"), [("cpu", "update"), pytest.param("cuda", "round", marks=NEEDS_GPU)]
)
def test_a_bucket_that_is_being_packed_cannot_overwrite_a_later_sum(lane_of, then, monkeypatch):
    passes = NativePasses if then == "update" else Passes
    lane, is_packing, pack = lane_of(2), threading.Event(), passes.pack

    def slowly(*arguments: list) -> list:
        if threading.current_thread().name == "spareline exchange":
            is_packing.set()
            time.sleep(0.5)
        return pack(*arguments)

    lane.run_step()
    monkeypatch.setattr(passes, "pack", slowly)
    host = lane.hosts[0]
    lane.announce()
    host.compute(lane.step, 0)
    assert is_packing.wait(PATIENCE_S)
    if then == "update":
        with host.gradients.averaged(sum_of(1, host)):
            host.wait_for_guesses()
            assert all(parameter.grad.eq(1).all() for parameter in host.model.parameters())
    else:
        # A host that is alone needs no Gloo, so its round runs on the stream.
        lane.hosts.pop()
        lane.generation += 1
        rosters = lane.announce()
        host.gradients._rounds.wait_for(lambda latest: latest is rosters[0])
        results = lane.exchange(rosters)
        host.wait_for_guesses()
        torch.cuda.synchronize()
        lane.check(results)


@ONLY_ON_GPUS
def test_a_sum_that_is_on_its_way_to_a_gpu_is_not_overwritten_by_the_next(lane_of):
    host, seen = lane_of(1).hosts[0], []
    torch.cuda._sleep(500_000_000)
    for value in (1, 2):
        with host.gradients.averaged(sum_of(value, host)):
            seen.append(host.last.grad.clone())
    assert [float(each[7, 7]) for each in seen] == [1, 2]


@ONLY_ON_NCCL
@pytest.mark.parametrize("wire_dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize(
    ("workers", "zones"),
    [
        *((it, None) for it in ([0, 1], [0, 1, 0, 0, 1, 0], [0, 0, 0, 0])),
        *(([0, 1, 2, 3], it.split()) for it in ("a a b b", "a b b b", "e/1 w/1 w/1 w/2")),
    ],
)
def test_the_warm_up_holds_all_the_memory_that_the_exchange_takes_later(
    lane_of, workers, zones, wire_dtype, monkeypatch
):
    in_warm_up, connect = [], Gradients.connect

    def noting(gradients: Gradients, *arguments: object) -> None:
        in_warm_up.append(torch.cuda.memory_allocated(0))
        connect(gradients, *arguments)

    monkeypatch.setattr(Gradients, "connect", noting)
    monkeypatch.setattr(Host, "WIDTH", 512)
    monkeypatch.setattr(bucketing, "_BUCKETS_WANTED", 8)
    gc.collect()
    lane = lane_of(len(set(workers)), wire_dtype=wire_dtype)
    lane.zones = lane.gradient_zones = zones
    before, beyond = torch.cuda.memory_allocated(0), []

    def body(host: Host) -> None:
        host.backward()
        if host is lane.hosts[0]:
            torch.cuda.reset_peak_memory_stats(0)
            beyond.append(torch.cuda.memory_allocated(0))

    # A first round exchanges after the pass, so the peak is that of the exchange alone.
    results = lane.exchange(lane.announce(workers), body)
    temporaries = torch.cuda.max_memory_allocated(0) - beyond[-1]
    assert before + temporaries <= in_warm_up[0]
    lane.check(results)


@pytest.mark.parametrize("size", [2, 3, 4, 7, 48])
def test_a_probe_pairs_every_two_hosts_once(size):
    rounds = probe.in_rounds(probe.all_pairs(size))
    assert len(rounds) == size - 1 + size % 2
    assert all(len(set(sum(each, ()))) == 2 * len(each) for each in rounds)
    assert sorted(pair for each in rounds for pair in each) == [*combinations(range(size), 2)]


def test_no_communicator_is_connecting_while_the_interpreter_shuts_down(peer, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    script = f"""
import atexit, os, threading
atexit.register(lambda: os._exit(threading.active_count() - 1))  # The first runs last.
import torch
from spareline._native import Peer
from spareline.parallel.communicator import Backends, Communicator
peer, backends = Peer("127.0.0.1", {peer.trainer_port}), Backends.named("gloo")
waiting = Communicator("left waiting", peer, 0, 2, backends)
with Communicator("left open", peer, 0, 1, backends).use():
    pass
print("met", flush=True)
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "met\n"


@pytest.fixture
def ends(lane_of) -> tuple[Lane, bytes, list[transfer.Transfer]]:
    """A sender with a staged sum, and a receiver that does not have that."""
    lane = lane_of(2)
    total = bytes(lane.exchange(lane.announce())[0].total)
    buffer = lane.hosts[1].gradients._buffer
    for memory in [buffer._on_gpu, buffer._handed_over, *buffer._free]:
        if memory is not None:
            memory.zero_()
    parts = [(it.gradients._rounds._active.lane, it.gradients._buffer, it) for it in lane.hosts]
    return lane, total, [transfer.Transfer(on, [1], buffer, host) for on, buffer, host in parts]


def run_transfer(lane: Lane, ends: list[transfer.Transfer]) -> transfer.Received:
    def on_own_gpu(rank: int, call, *arguments):
        with torch.cuda.device(rank):
            return call(lane.hosts[rank].state, *arguments)

    with ThreadPoolExecutor(2) as pool:
        pool.submit(on_own_gpu, 0, ends[0].send, 0)
        return pool.submit(on_own_gpu, 1, ends[1].receive).result(PATIENCE_S)


@ONLY_ON_NCCL
@pytest.mark.parametrize("what_lags", ["an aborted round", "the windows", "the copy to the host"])
def test_a_transfer_brings_the_state_and_the_sum_to_a_gpu_that_lags(ends, what_lags, monkeypatch):
    (lane, total, ends), write = ends, transfer._Concatenated.write
    buffer = lane.hosts[1].gradients._buffer
    if what_lags == "the copy to the host":
        with buffer._copy_stream.as_current():
            torch.cuda._sleep(1_000_000_000)
    elif what_lags == "an aborted round":
        with buffer.stream.as_current():
            torch.cuda._sleep(1_000_000_000)
            buffer._on_gpu.fill_(7)
    else:
        late_write = lambda *it: (torch.cuda._sleep(100_000_000), write(*it))  # noqa: E731
        monkeypatch.setattr(transfer._Concatenated, "write", late_write)
    assert bytes(run_transfer(lane, ends).total) == total
    assert bits(lane.hosts[1].last.detach()) == bits(lane.hosts[0].last.detach())


def test_only_its_partners_send_the_state_to_a_host_of_a_staged_lane(lane_of, kind, is_large):
    if kind == "cuda-nccl" and torch.cuda.device_count() < 9:
        pytest.skip("it needs nine GPUs")
    lane = in_three_pods(lane_of)
    for host in lane.hosts[2:]:
        host.model.load_state_dict(lane.hosts[1].model.state_dict())
    total = bytes(lane.exchange(rosters := lane.announce())[0].total)

    def work(rank: int):
        host = lane.hosts[rank]
        on, buffer = host.gradients._rounds._active.lane, host.gradients._buffer
        end = transfer.Transfer(on, [0], buffer, host, allotment=rosters[0].allotment)
        assert end._senders == [1, 2, 3, 6]
        with torch.cuda.device(rank) if kind == "cuda-nccl" else nullcontext():
            return end.send(host.state, 7) if rank else end.receive(host.state)

    with ThreadPoolExecutor(9) as pool:
        received, *_ = pool.map(work, range(9))
    assert (received.expected, bytes(received.total)) == (7, total)
    assert all(
        map(torch.equal, *([it.cpu() for it in host.model.parameters()] for host in lane.hosts[:2]))
    )


@pytest.mark.parametrize("kind", ["cpu"])
def test_a_transferred_sum_is_not_clipped_by_the_norm_of_an_aborted_round(ends):
    lane, _, (sender, receiver) = ends
    with ThreadPoolExecutor(2) as pool:
        pool.submit(sender.send, lane.hosts[0].state, 0)
        received = pool.submit(receiver.receive, lane.hosts[1].state).result(PATIENCE_S)
    gradients, total = lane.hosts[1].gradients, Sum([received.total], 2)
    assert gradients.staged(total) is None and gradients.staged_norm(total) is None


@ONLY_ON_NCCL
def test_the_garbage_of_an_aborted_transfer_reaches_no_state(ends, monkeypatch):
    (lane, _, ends), read = ends, transfer._Concatenated.read
    receiver, before = lane.hosts[1], bits(lane.hosts[1].last.detach())

    def stop_at_the_tensors(run, start, rows):
        if len(run._tensors) > 1:
            time.sleep(0.3)
            receiver.is_cancelled = True
            raise PeerLostError("the sender has died")
        read(run, start, rows)

    first = receiver.model[0].weight
    monkeypatch.setattr(transfer._Concatenated, "read", stop_at_the_tensors)
    with pytest.raises(PeerLostError):
        run_transfer(lane, ends)
    assert first.isfinite().all() and bits(receiver.last.detach()) == before


@ONLY_ON_NCCL
def test_the_next_exchange_follows_all_that_a_failed_transfer_has_queued(ends):
    lane, _, (sender, _) = ends
    flag = torch.zeros((), device="cuda:0")
    with pytest.raises(PeerLostError), torch.cuda.device(0), sender._watched():
        torch.cuda._sleep(500_000_000)
        flag.fill_(1)
        raise PeerLostError("the receiver has died")
    with lane.hosts[0].gradients.stream.as_current():
        assert flag.item() == 1


def test_a_transfer_fills_tensors_of_any_strides_from_windows_of_any_size():
    """Its digest would refuse a wrong copy, and every group would then resync in chunks."""
    sent = [torch.randn(2, 3, 2, 2), torch.empty(0), torch.randn(5).bfloat16(), torch.randn(3, 4).T]
    sent[0] = sent[0].contiguous(memory_format=torch.channels_last)
    received, size = list(map(torch.zeros_like, sent)), sum(each.nbytes for each in sent)
    for start in range(0, size, 16):
        rows = torch.empty(1, min(16, size - start), dtype=torch.uint8)
        transfer._Concatenated(sent).read(start, rows)
        transfer._Concatenated(received).write(start, rows[0])
    assert all(map(torch.equal, sent, received))


@pytest.mark.parametrize(("waited_s", "patience"), [(0.1, 1), (4.0, 3), (20.0, 8)])
def test_deadlines_that_probes_have_doubled_shrink_to_what_a_new_lane_needed(waited_s, patience):
    round = Mock(strain=0.0, has_launched_all=True, is_finished=True)
    rounds = MagicMock(_patience=8, _announced=round, _probe=None)
    Rounds._watch_exchange(rounds, round, waited_s, has_moved=False)
    Rounds._announce(rounds, None)
    assert rounds._patience == patience


@pytest.mark.parametrize(
    ("connected_in_s", "stood_still_s", "peers", "probed_after_s"),
    [(2, 4, 3, 5), (3.2, 4, 3, 7), (7, 4, 3, 8), (2, 1, 3, 8), (2, 4, 2, 8)],
)
def test_a_lane_that_has_stood_still_gets_less_time_to_connect_again(
    connected_in_s, stood_still_s, peers, probed_after_s, monkeypatch
):
    """Among 48 groups, the redo and the probe leave only that much of the 30 s of one failure."""
    monkeypatch.setattr("spareline.gradients.rounds.in_background", Mock())
    monkeypatch.setattr("spareline.gradients.rounds.PortWatch", Mock())
    rounds = Rounds(MagicMock(), Mock(), Mock())
    rounds._probe_of = probe_of = Mock(return_value=None)

    def wait(for_s: float, *, is_new: bool, size: int = 3, is_finished: bool = False) -> None:
        lane = Mock(is_untried_nccl=is_new, peers=[Mock(incarnation=it) for it in range(size)])
        round = Mock(lane=lane, strain=0.0, connected_in_s=0.0, has_launched_all=not is_new)
        with rounds._changed:
            rounds._announce(round)
        rounds._watch_exchange(round, for_s, has_moved=False)
        round.is_finished = is_finished

    wait(connected_in_s, is_new=True, is_finished=True)
    wait(stood_still_s, is_new=False)
    wait(probed_after_s - 1, is_new=True, size=peers)
    assert not probe_of.called
    wait(probed_after_s, is_new=True, size=peers)
    assert probe_of.called
