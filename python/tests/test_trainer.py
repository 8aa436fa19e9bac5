"""The trainer's contract with the host, without a cluster."""

import copy
import math
from functools import wraps
from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch.distributed._functional_collectives import AsyncCollectiveTensor
from torch.optim.swa_utils import AveragedModel
from torch.testing._internal.two_tensor import TwoTensor

import spareline
import workload
from conftest import NEEDS_GPU
from spareline import BadInputError, SparelineError
from spareline._native import Bytes, Task
from spareline.data.batch import seed_everything
from spareline.state import digest
from spareline.state.state import State
from spareline.training.metrics import Metrics, MetricsFormat
from spareline.training.setup import Setup
from spareline.training.trainer import Trainer

OPTIMIZERS = {
    "adamw": lambda p: torch.optim.AdamW(p, lr=0.01),
    "fused": lambda p: torch.optim.Adam(p, lr=0.01, fused=True),
    "sgd": lambda p: torch.optim.SGD(p, lr=0.01, momentum=0.9, nesterov=True),
    "nadam": torch.optim.NAdam,
    "adafactor": torch.optim.Adafactor,
    "adagrad": torch.optim.Adagrad,
}


class Host:
    """A trainer, driven as the only group of a run."""

    def __init__(self, folder, device="cpu", optimizer="adamw", **options):
        self.model = workload.build_model().to(device)
        self.optimizer = OPTIMIZERS[optimizer](self.model.parameters())
        scheduler = torch.optim.lr_scheduler.MultiStepLR(self.optimizer, [2, 4])
        self.extras = {"scheduler": scheduler, **options.pop("state", {})}
        setup = Setup(self.model, [self.optimizer], self.extras, 0.5, **options)
        self.trainer = Trainer(setup, folder)
        self.state = self.trainer.state

    def tensors(self) -> list[torch.Tensor]:
        moments = [tensor for held in self.optimizer.state.values() for tensor in held.values()]
        return [*self.model.parameters(), *self.state.buffers.committed.values(), *moments]

    def compute(self, step: int):
        self.trainer.begin_pass()
        seed_everything(step)
        loss = workload.backward(self.model, torch.randn(8, 7), torch.randint(3, (8,)))
        done = self.trainer.finish(Metrics(loss))
        total = self.trainer.gradients.sum_alone()
        return SimpleNamespace(total=total, digest=done.digest, summary=done.summary)

    def apply(self, step: int, done, whole: bool = True) -> int:
        return self.trainer.serve(Task.Apply(step, done.total, 0.0, whole, True, True)).after


@pytest.mark.parametrize("optimizer", OPTIMIZERS)
def test_a_joiner_gathers_chunks_of_different_steps(tmp_path, device, optimizer):
    source, joiner = Host(tmp_path, device, optimizer), Host(tmp_path, device, optimizer)
    for step in range(100, 115):  # Stale state, some of which the source does not have yet.
        joiner.apply(step, joiner.compute(step))
    for step, index in enumerate(range(5), 1):
        joiner.trainer.serve(Task.Install([source.state.snapshot(index, 5).bytes]))
        done = source.compute(step)
        joiner.apply(step, done, whole=False)
        expected = source.apply(step, done)
    assert joiner.trainer.serve(Task.Digest()).digest == expected
    assert joiner.apply(6, joiner.compute(6)) == source.apply(6, source.compute(6))


@pytest.mark.parametrize("chunks", [1, 3, 50])
def test_chunks_cover_the_model_and_their_digests_add_up(tmp_path, device, chunks):
    host = Host(tmp_path, device)
    whole = host.apply(1, host.compute(1))
    assert host.compute(2).digest == whole, "a forward pass must leave the state as it is"
    snapshots = [host.state.snapshot(index, chunks) for index in range(chunks)]
    assert sum(snapshot.digest for snapshot in snapshots) % digest.MODULUS == whole
    total = sum(parameter.numel() for parameter in host.model.parameters())
    assert [s.start for s in snapshots] + [total] == [0] + [s.stop for s in snapshots]


@NEEDS_GPU
@pytest.mark.filterwarnings("ignore:Synchronization debug mode")
def test_python_numbers_reach_a_gpu_without_waiting_for_its_backward_pass():
    metrics = Metrics(0.5, divide_by=7, stats={"tokens": 3, "loads": torch.tensor([1.0, 2.0])})
    packer = MetricsFormat(metrics, torch.device("cuda"))
    torch.cuda.set_sync_debug_mode("error")
    try:
        loss, floats = packer.pack(metrics, lambda values: values)
    finally:
        torch.cuda.set_sync_debug_mode("default")
    stats = packer.unpack(floats.cpu())
    assert (float(loss), stats["tokens"], stats["loads"].tolist()) == (0.5, 3, [1, 2])


def test_the_seed_is_kept(tmp_path, device):
    host = Host(tmp_path, device)
    seeded = host.state.digest().wait()
    assert host.apply(1, host.compute(1)) != seeded
    host.trainer.serve(Task.Seed())
    assert host.trainer.serve(Task.Digest()).digest == seeded
    assert not host.optimizer.state


def test_a_sum_stays_as_it_is_while_the_runtime_holds_it(tmp_path, device):
    host = Host(tmp_path, device)
    held, size = host.compute(1).total, host.trainer.gradients.bucketing.size_bytes
    before, after = bytearray(size), bytearray(size)
    held.copy_into(before, 0)
    for step in range(1, 4):
        host.apply(step, host.compute(step))
    held.copy_into(after, 0)
    assert after == before


def test_damage_shows_in_the_digest_and_a_nan_in_the_gradient(tmp_path, device):
    host = Host(tmp_path, device)
    sound = host.compute(1)
    host.model.frozen.data[0] = float("nan")
    damaged = host.compute(1)
    assert [math.isfinite(each.summary[0]) for each in (sound, damaged)] == [True, False]
    assert sound.digest != damaged.digest


@pytest.mark.parametrize(
    ("before", "after", "is_finite"),
    [(1, math.nan, False), (math.nan, math.nan, True), (1, math.inf, True)],
)
def test_a_new_nan_in_a_buffer_spoils_the_pass(tmp_path, device, before, after, is_finite):
    host = Host(tmp_path, device)
    norm = host.model.first[1]
    norm.running_var[3] = before
    host.state.buffers.commit_live()
    norm.register_forward_hook(lambda *_: norm.running_var.data.__setitem__(3, after))
    assert math.isfinite(host.compute(1).summary[0]) == is_finite


def test_another_buffer_may_hold_a_time_or_a_nan(tmp_path, device):
    host = Host(tmp_path, device)
    (layer := host.model.first[1]).register_buffer("note", note := torch.zeros((), device=device))
    host.state.buffers.add("first.1.note", (layer, "note"), note, note)
    buffers, found = host.state.buffers, []
    for value in 1, 1000, math.nan:
        note.fill_(value)
        found.append(buffers.judge(buffers.norms(note.device).tolist()))
    norm = found[0][1]
    assert found == [([], norm), ([], norm), ([], -1 - norm)]


def test_a_flip_in_any_tensor_shows_in_the_next_vote_and_in_a_copy(tmp_path, device):
    host = Host(tmp_path, device)
    sound = host.apply(1, host.compute(1))
    for tensor in host.tensors():
        workload.flip(tensor)
        assert host.compute(2).digest != sound
        assert digest.is_one_bit(host.compute(2).digest - sound, host.state.tensors)
        assert host.state.snapshot(0, 1).digest != sound
        workload.flip(tensor)
    assert host.compute(2).digest == sound


def test_a_flip_between_the_vote_and_the_update_is_not_taken_for_part_of_it(tmp_path, device):
    host = Host(tmp_path, device)
    done = host.compute(1)
    applied = host.trainer.serve(Task.Apply(1, done.total, 0.0, True, True, True))
    assert applied.before == done.digest
    for index in range(len(host.tensors())):
        done, tensor = host.compute(2), host.tensors()[index]
        workload.flip(tensor)
        applied = host.trainer.serve(Task.Apply(2, done.total, 0.0, True, True, True))
        if tensor is host.model.frozen:  # No update reads it, so the next vote is soon enough.
            assert host.compute(3).digest != applied.after
        else:
            assert applied.before != done.digest
            assert host.trainer.commit is None


@pytest.mark.parametrize("wrapped", ["nothing", "the optimizer", "its class"])
def test_the_digest_after_an_update_follows_what_has_moved(tmp_path, device, monkeypatch, wrapped):
    host = Host(tmp_path, device)
    owner = type(host.optimizer) if wrapped == "its class" else host.optimizer
    if wrapped == "its class":
        del host.optimizer.step  # The scheduler's wrapper, which has the class's former `step`.

    @wraps(inner := owner.step)
    def step_and_move(*arguments):
        inner(*arguments)
        host.model.wide.data = host.model.wide.data / 2

    if wrapped != "nothing":
        monkeypatch.setattr(owner, "step", step_and_move)
    assert host.trainer.update.is_in_place == (wrapped == "nothing")
    for step in range(1, 16):  # Some parameters get their optimizer state only on the way.
        assert host.apply(step, host.compute(step)) == host.state.digest().wait()


def test_a_host_that_an_evaluation_left_in_eval_mode_agrees_with_the_others(tmp_path):
    hosts = [Host(tmp_path, "cpu") for _ in range(2)]
    for host in hosts:
        host.optimizer.register_step_post_hook(lambda *_: None)
    total = hosts[0].compute(1)
    hosts[1].model.eval()
    assert hosts[0].apply(1, total) == hosts[1].apply(1, total)
    assert hosts[1].model.training


def test_optimizer_state_that_is_replaced_is_read_where_it_now_is(tmp_path, device):
    def replace(optimizer, *_):
        for held in optimizer.state.values():
            held["exp_avg"] = held["exp_avg"] * 2
            held["exp_avg_sq"].data = held["exp_avg_sq"] * 2
        optimizer.state[host.model.wide]["plain"] = host.extras["scheduler"].last_epoch

    host = Host(tmp_path, device)
    host.optimizer.register_step_post_hook(replace)
    for step in range(1, 4):
        after = host.apply(step, host.compute(step))
        assert after == State(host.model, [host.optimizer], host.extras).digest().wait()


def test_an_average_of_the_weights_is_resynced_in_one_piece(tmp_path):
    average = AveragedModel(nn.Linear(2, 2))
    host = Host(tmp_path, state={"average": average}, on_step=lambda _: None)
    assert host.trainer.serve(Task.Prepare(0, 1, 1, 0, None, 0)).chunks_max == 1


@pytest.mark.parametrize("partial_updates", [False, True])
def test_the_scripts_callbacks_see_no_half_copied_model(tmp_path, partial_updates: bool):
    calls = []
    host = Host(
        tmp_path, on_step=lambda _: calls.append("on_step"), partial_updates=partial_updates
    )
    host.optimizer.register_step_post_hook(lambda *_: calls.append("hook"))
    done = host.compute(1)
    host.trainer.serve(Task.Install([host.state.snapshot(0, 5).bytes]))
    host.apply(1, done, whole=False)
    assert calls == ["hook", "on_step"] * partial_updates
    host.trainer.serve(Task.Digest())
    host.apply(2, host.compute(2))
    assert calls == ["hook", "on_step"] * (1 + partial_updates)


def test_a_second_resync_in_chunks_runs_the_callbacks_until_they_reach_for_a_weight(tmp_path):
    def build(seen: list) -> Host:
        def on_step(_) -> None:
            host.extras["scheduler"].step()
            host.optimizer.param_groups[0]["lr"] *= 0.9
            seen.append(host.model.wide.sum().item())

        host = Host(tmp_path, on_step=on_step, schedulers=[])
        host.optimizer.register_step_post_hook(lambda *_: seen.append(host.model.state_dict()))
        return host

    def resync(first_step: int) -> bool:
        for step, index in enumerate(range(3), first_step):
            joiner.trainer.serve(Task.Install([source.state.snapshot(index, 3).bytes]))
            joiner.apply(step, done := source.compute(step), whole=False)
            expected = source.apply(step, done)
        return joiner.trainer.serve(Task.Digest()).digest == expected

    source, joiner = build([]), build(seen := [])
    assert [resync(1), resync(4)] == [False, True]
    assert not seen


def test_a_frozen_parameter_that_on_step_changes_is_in_the_digest(tmp_path):
    host = Host(tmp_path, on_step=lambda _: host.model.frozen.data.mul_(0.9))
    after = host.apply(1, host.compute(1))
    assert host.compute(2).digest == host.state.snapshot(0, 1).digest == after


def test_parameters_keep_their_memory_format(tmp_path, device):
    models = [nn.Conv2d(3, 4, 2).to(device, memory_format=torch.channels_last) for _ in range(2)]
    source, joiner = (
        Trainer(Setup(m, [torch.optim.Adam(m.parameters())], {}), tmp_path) for m in models
    )
    models[0](torch.ones(1, 3, 4, 4, device=device)).sum().backward()
    source.finish(Metrics())
    source.serve(Task.Apply(1, source.gradients.sum_alone(), 0.0, True, True, True))
    joiner.serve(Task.Install([source.state.snapshot(0, 1).bytes]))
    assert joiner.serve(Task.Digest()).digest == source.state.digest().wait()
    assert torch.equal(models[0].weight, models[1].weight)


@pytest.mark.parametrize("garbage", [b"", b"\xff" * 64, b"\x02" + b"\0" * 7 + b"[]"])
def test_garbage_is_no_shard(tmp_path, garbage):
    with pytest.raises(ValueError):
        Host(tmp_path).state.install(Bytes(garbage))


class TestMistakes:
    """They are refused by name, before the host has joined any run."""

    @pytest.fixture(autouse=True)
    def parts(self, tmp_path, monkeypatch):
        monkeypatch.setenv("SPARELINE_DIR", str(tmp_path))
        monkeypatch.delenv("SPARELINE_COORDINATORS", raising=False)
        self.model = nn.Linear(2, 1)
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr=0.1)

    def loop(self, mistake=lambda: None, **options):
        run = spareline.Run(self.model, self.optimizer, **options)
        for batch in run.batches(lambda part: torch.ones(2)):
            self.model(batch).sum().backward()
            mistake()
            run.step()

    def test_state_that_cannot_be_saved(self):
        with (
            pytest.raises(SparelineError, match=r"notes\.file` is a TextIOWrapper"),
            open(__file__) as file,
        ):
            self.loop(state={"notes": {"file": file}})
        with pytest.raises(SparelineError, match=r"state\['tokens'\] is a int"):
            self.loop(state={"tokens": 0})

    def test_optimizer_state_that_appears_with_the_first_step(self):
        def remember(optimizer, *_):
            optimizer.state[self.model.bias]["rule"] = print

        self.optimizer.register_step_post_hook(remember)
        with pytest.raises(SparelineError, match=r"optimizer\.bias\.rule"):
            self.loop()

    def test_an_optimizer_of_another_model(self):
        self.model = copy.deepcopy(self.model)
        with pytest.raises(SparelineError, match="not a parameter of the model"):
            self.loop()

    def test_a_step_of_the_loops_own(self):
        with pytest.raises(SparelineError, match=r"optimizer\.step\(\)"):
            self.loop(lambda: self.optimizer.step())

    def test_a_counter_that_the_loop_advances(self):
        counters = {"tokens": 0}
        with pytest.raises(SparelineError, match="changed `counters`"):
            self.loop(lambda: counters.update(tokens=2), state={"counters": counters})

    def test_a_parameter_that_the_loop_changes(self):
        with pytest.raises(SparelineError, match="changed `bias`"):
            self.loop(lambda: nn.init.zeros_(self.model.bias))

    def test_nccl_without_a_gpu(self):
        with pytest.raises(SparelineError, match="the model is on the CPU"):
            self.loop(exchange="nccl")

    def test_a_script_that_is_started_by_itself(self):
        with pytest.raises(SparelineError, match="spareline run"):
            self.loop()


def test_a_gradient_may_be_the_result_of_a_functional_collective(tmp_path):
    def total(wrap) -> bytes:
        host = Host(tmp_path)
        host.trainer.begin_pass()
        seed_everything(1)
        loss = workload.backward(host.model, torch.randn(8, 7), torch.randint(3, (8,)))
        host.model.wide.grad = wrap(host.model.wide.grad)
        host.trainer.finish(Metrics(loss))
        found = bytearray(host.trainer.gradients.bucketing.size_bytes)
        host.trainer.gradients.sum_alone().copy_into(found, 0)
        return found

    assert total(AsyncCollectiveTensor) == total(lambda it: it)
    with pytest.raises(BadInputError, match="a gradient is a TwoTensor"):
        total(lambda it: TwoTensor(it, it))
