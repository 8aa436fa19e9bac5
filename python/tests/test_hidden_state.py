"""A script with state that Spareline does not know gives plain PyTorch's result, or is refused."""

import copy
import gc
import itertools
import re
import time
import weakref
from array import array
from collections import deque
from pathlib import Path
from signal import SIGKILL

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.utils import clip_grad_norm_

import spareline
from cluster import PATIENCE_S, Cluster
from conftest import NEEDS_GPU
from spareline import SparelineError
from spareline._native import Done
from stub_host import _Host
from test_plain_pytorch import STEPS, Script, stub_run  # noqa: F401
from trainer_faults import add_warmup_pass

SUPPORTED: list[type["Stepped"]] = []
REFUSED: dict[type["Stepped"], str] = {}
SCRIPT = Path(__file__).with_name("hidden_state_script.py")
TROUBLES = SCRIPT.with_name("open_bugs_script.py")
EDITS = r"changes the gradient of `0\.weight`"
DIFFERS = "the same batch and weights gave gradients that differ"


def supported(script):
    SUPPORTED.append(script)
    return script


def refused(cause: str):
    return lambda script: REFUSED.update({script: cause}) or script


class Stepped(Script):
    """It knows its step and runs its code after the step, with or without Spareline."""

    steps, plain_step = STEPS, 1

    @property
    def step(self) -> int:
        return self.run.current_step if hasattr(self, "run") else self.plain_step

    def step_schedulers(self, step):
        self.after_step(spareline.Commit(step, 1, 0.0, None))
        self.plain_step = step + 1


class CentredLoss(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.register_buffer("centre", torch.zeros(()))

    def forward(self, output):
        loss = (output - self.centre).square().mean()
        self.centre = 0.9 * self.centre + 0.1 * (output.detach().mean() + 1)
        return loss


@refused(r"changed a `CentredLoss\.centre` outside the model")
class BufferOfACriterion(Stepped):
    def set_up(self):
        self.criterion = CentredLoss()

    def loss(self, batch):
        return self.criterion(self.model(batch))


@refused(r"changed `criterion` outside a commit(?=.*nn\.ModuleList)")
class ReplacedBufferInTheState(BufferOfACriterion):
    def set_up(self):
        super().set_up()
        self.options["state"] = {"criterion": self.criterion}


@supported
class CriterionInsideTheModel(Stepped):
    def change_model(self, model):
        model.append(CentredLoss())

    def loss(self, batch):
        return self.model(batch)


@refused("changed the variable `centre`")
class RunningMeanInAVariable(Stepped):
    centre = 0.0

    def loss(self, batch):
        loss = (self.model(batch) - self.centre).square().mean()
        self.centre = 0.9 * self.centre + 0.1
        return loss


@refused("changed the variable `passes`")
class CounterThatAnnealsSlowly(Stepped):
    passes = 0

    def loss(self, batch):
        self.passes += 1
        return super().loss(batch) * (1 + self.passes / 10_000)


@refused("changed the variable `previous`")
class StateCarriedFromThePreviousBatch(Stepped):
    previous = 0

    def loss(self, batch):
        inputs, self.previous = batch + self.previous, batch
        return super().loss(inputs)


@refused("changes the variable `factors`")
class IteratorOfItsOwn(Stepped):
    def set_up(self):
        self.factors = itertools.cycle(range(1, 99))

    def loss(self, batch):
        return super().loss(batch) * next(self.factors)


@refused(DIFFERS)
class QueueOfItsOwn(Stepped):
    """Only its effect shows that a library's object changes."""

    values = range(1, 99)

    def set_up(self):
        self.factors = array("d", self.values)

    def loss(self, batch):
        return super().loss(batch) * self.factors.pop(0)


@refused(DIFFERS)
class QueueThatAnnealsSlowly(QueueOfItsOwn):
    values = np.linspace(1, 1.01, 99)


@refused("changed the variable `generator`")
class GeneratorOfItsOwn(Stepped):
    def set_up(self):
        self.generator = torch.Generator(torch.get_default_device())

    def loss(self, batch):
        return super().loss(batch + torch.randn(5, 4, generator=self.generator))


@supported
class MixupThatWritesIntoTheBatch(Stepped):
    def change_model(self, model):
        model.insert(1, nn.BatchNorm1d(4))

    def loss(self, batch):
        return super().loss(batch.lerp_(batch.flip(0), torch.rand(())))


@supported
class SetUpInTheFirstPassThatDrawsRandomNumbers(Stepped):
    """As a pipeline stage does, when it infers its shapes."""

    is_set_up = False

    def loss(self, batch):
        if hasattr(self, "run") and not self.is_set_up:
            self.is_set_up, _ = True, self.model(torch.zeros(50, 4))
        return super().loss(batch)


@refused(EDITS)
class ClippingFromALaterStep(Stepped):
    def after_backward(self):
        if self.step >= 4:
            clip_grad_norm_(self.model.parameters(), 1e3)


@refused(EDITS)
class ClippingThroughDataThatJoinsAScaling(Stepped):
    def after_backward(self):
        for gradient in (each.grad.data for each in self.model.parameters()):
            with self.scaling():
                gradient /= 4
            if self.step >= 4:
                gradient *= min(1, 1e-3 / gradient.norm())


@refused(EDITS)
class NoiseFromALaterStep(Stepped):
    def after_backward(self):
        for each in self.model.parameters() if self.step >= 4 else ():
            each.grad.data += 1e-3 * torch.randn_like(each)


@refused(EDITS)
class ClippingThatLooksLikeOneMoreBackwardPass(Stepped):
    def after_backward(self):
        if self.step == 3:
            self.loss(torch.ones(5, 4)).backward()
        if self.step == STEPS:
            clip_grad_norm_(self.model.parameters(), 1e3)


@supported
class NormThatIsLoggedFromALaterStep(Stepped):
    def after_backward(self):
        with self.scaling():
            if self.step >= 2:
                print(clip_grad_norm_(self.model.parameters(), torch.inf))


@supported
class MaskingAndScalingFromALaterStep(Stepped):
    def after_backward(self):
        with self.scaling():
            if self.step >= 2:
                self.model[0].weight.grad[1:] = 0
                self.model[2].weight.grad.div_(self.step)


@supported
class Float16WithAFixedLossScale(Stepped):
    def change_model(self, model):
        model.half()

    def loss(self, batch):
        return super().loss(batch.half()) * 1024

    def after_backward(self):
        with self.scaling():
            torch._foreach_div_([each.grad for each in self.model.parameters()], 1024)


@supported
class Float16WithADecayAfterUnscaling(Float16WithAFixedLossScale):
    def after_backward(self):
        with self.scaling():
            super().after_backward()
            self.model[0].weight.grad.add_(self.model[0].weight.data, alpha=0.5)


@refused(EDITS)
class ClippingFloat16(Float16WithAFixedLossScale):
    def after_backward(self):
        super().after_backward()
        self.model[0].weight.grad.clamp_(-0.01, 0.01)


@supported
class GradientsFromAutograd(Stepped):
    def loss(self, batch):
        parameters = list(self.model.parameters())
        gradients = torch.autograd.grad(loss := super().loss(batch), parameters)
        for parameter, gradient in zip(parameters, gradients, strict=True):
            parameter.grad = self.edit(gradient)
        return loss.detach().requires_grad_()

    def edit(self, gradient):
        return gradient


@supported
class ScaledGradientsFromAutograd(GradientsFromAutograd):
    def edit(self, gradient):
        return gradient / 3

    def loss(self, batch):
        with self.scaling():
            return super().loss(batch)


@refused(EDITS)
class ClippingGradientsFromAutograd(GradientsFromAutograd):
    def edit(self, gradient):
        return gradient.clamp(-0.01, 0.01)


@refused(EDITS)
class LateNoiseOnGradientsFromAutograd(GradientsFromAutograd):
    def edit(self, gradient):
        return gradient + 1e-3 * torch.randn_like(gradient) * (self.step >= 3)


@refused(EDITS)
class SkippingSpikes(Stepped):
    to_none = False

    def loss(self, batch):
        return super().loss(batch) * (1e4 if self.step == 4 else 1)

    def after_backward(self):
        if self.model[0].weight.grad.norm() > 10:
            self.optimizer.zero_grad(set_to_none=self.to_none)


@refused(EDITS)
class SkippingSpikesBySettingNone(SkippingSpikes):
    to_none = True


@refused(r"changed the attribute `1\.p` on this host only")
class RateThatIsSetOnce(Stepped):
    def loss(self, batch):
        if self.step == 3:
            self.model[1].p = 0.5
        return super().loss(batch)


@supported
class RateThatIsSetInEveryLaterPass(Stepped):
    def loss(self, batch):
        if self.step >= 2:
            self.model[1].p = 0.5
        return super().loss(batch)


@refused(r"changed the attribute `1\.p` on this host only")
class RateThatIsSetOnlyDuringARamp(Stepped):
    steps = 70

    def loss(self, batch):
        if self.step <= 40:
            self.model[1].p = self.step**2 / 4000
        return super().loss(batch)


@refused("changed the attribute `is_doubled` on this host only")
class FlagThatAppearsAfterAStep(Stepped):
    def loss(self, batch):
        return super().loss(batch) * (1 + getattr(self.model, "is_doubled", False))

    def after_step(self, commit):
        if commit.step == 2:
            self.model.is_doubled = True


@supported
class NoteThatTheGradientDoesNotDependOn(Stepped):
    def after_step(self, commit):
        if commit.step in (1, 4):
            self.model.best_step = commit.step


@refused(r"changed `1\.training`, after run\.step\(\), on this host only")
class EvalModeAfterAStep(Stepped):
    def after_step(self, commit):
        if commit.step == 3:
            self.model[1].eval()


@refused(r"changed `1\.training`, after run\.step\(\), on this host only")
class TrainModeOnlyAfterTheFirstStep(Stepped):
    def change_model(self, model):
        model.eval()

    def train(self, steps):
        run = spareline.Run(self.model, self.optimizer)
        for batch in run.batches(self.source(), steps=steps):
            self.loss(batch).backward()
            run.step()
            self.model.train()


@supported
class EvalModeThatTheGradientDoesNotDependOn(EvalModeAfterAStep):
    def change_model(self, model):
        model[1] = nn.Tanh()


@supported
class EvaluationJustBeforeALayerIsFrozen(Stepped):
    def loss(self, batch):
        self.model.train()[1].train(self.step <= 4)
        return super().loss(batch)

    def after_step(self, commit):
        self.model.eval()


@refused(r"changed a `Linear\.bias` outside the model and a `Linear\.weight`")
class SlowTargetNetwork(Stepped):
    steps = 290

    def set_up(self):
        self.target = copy.deepcopy(self.model[0]).requires_grad_(False)

    def loss(self, batch):
        return (self.model(batch) - self.target(batch)).square().mean()

    def after_step(self, commit):
        if commit.step % 150 == 0:
            self.target.load_state_dict(self.model[0].state_dict())


class TargetNetworkThatIsWrittenThroughData(SlowTargetNetwork):
    def set_up(self):
        self.target = copy.deepcopy(self.model[2]).requires_grad_(False)

    def after_step(self, commit):
        if commit.step == 150:
            self.target.weight.data.copy_(self.model[2].weight.data)


@pytest.mark.parametrize(
    ("script", "last_commit"),
    [
        (SlowTargetNetwork, 150),
        (TargetNetworkThatIsWrittenThroughData, 150),
        (RateThatIsSetOnce, 2),
        (RateThatIsSetOnlyDuringARamp, 1),
    ],
)
def test_a_change_is_refused_at_once_so_that_a_blackout_cannot_hide_it(script, last_commit: int):
    with pytest.raises(SparelineError, match="on this host only"):
        (script := script()).train(300)
    assert script.run._trainer.commit.step == last_commit


@supported
class TargetNetworkInTheState(SlowTargetNetwork):
    def set_up(self):
        super().set_up()
        self.options = {"state": {"target": self.target}, "on_step": self.refresh}

    def refresh(self, commit):
        self.target.weight.lerp_(self.model[0].weight.data, 0.5)


@supported
class CopyOfTheWeightsForAnEvaluation(SlowTargetNetwork):
    def loss(self, batch):
        return self.model(batch).square().mean()

    def after_step(self, commit):
        if commit.step == 4:
            self.target.load_state_dict(self.model[0].state_dict())


@refused(r"changed a `CentredLoss\.centre` outside the model")
class BufferOfACriterionFromALaterStep(BufferOfACriterion):
    def loss(self, batch):
        output = self.model(batch)
        return self.criterion(output) if self.step >= 3 else output.square().mean()


@refused(r"a tensor like `2\.weight` outside the model changes")
class AverageInAPlainDict(Stepped):
    def set_up(self):
        self.average = copy.deepcopy(self.model.state_dict())

    def after_step(self, commit):
        for name, value in self.model.state_dict().items():
            self.average[name].lerp_(value, 0.01)


@refused(r"a tensor like `2\.weight` outside the model changes")
class AverageThatFallsFarBehind(AverageInAPlainDict):
    def loss(self, batch):
        return super().loss(batch) / 100 + self.model[2].weight.sum() * (self.step > 2)


@refused(r"a tensor like `2\.weight` outside the model changes")
class AverageThatBeginsLaterAndIsReplaced(Stepped):
    steps, average = 100, None

    def loss(self, batch):
        return super().loss(batch) / 100

    def after_step(self, commit):
        if commit.step >= 20 and commit.step % 5 == 0:
            now = self.model.state_dict()
            self.average = {k: 0.9 * v + 0.1 * now[k] for k, v in (self.average or now).items()}


@supported
class AverageInADictOfTheState(AverageInAPlainDict):
    def set_up(self):
        super().set_up()
        self.options = {"state": {"average": self.average}, "on_step": super().after_step}

    def after_step(self, commit): ...

    def result(self):
        return super().result(), self.average


class AverageInTheStateThatIsReplaced(AverageInADictOfTheState):
    def set_up(self):
        super().set_up()
        self.options["on_step"] = self.replace

    def replace(self, commit):
        for name, value in self.model.state_dict().items():
            self.average[name] = 0.9 * self.average[name] + 0.1 * value


def test_an_average_that_a_snapshot_still_holds_is_not_taken_for_an_unsaved_one():
    script, held = AverageInTheStateThatIsReplaced(), deque(maxlen=2)
    script.after_step = lambda _: held.append(script.run._trainer.state.extras.read())
    spareline.skip_checks("hidden-state")
    script.train(40)


def test_a_replaced_average_is_freed_without_a_garbage_collection():
    script, made = AverageInTheStateThatIsReplaced(), []
    script.after_step = lambda _: made.append(weakref.ref(script.average["2.weight"]))
    spareline.skip_checks("hidden-state", "unsaved-tensors")
    gc.disable()
    try:
        script.train(20)
        assert [it() for it in made[3:-2]] == [None] * 15
    finally:
        gc.enable()


@supported
class TensorsOfTheStateThatTheScriptKnowsByOtherNames(Stepped):
    def set_up(self):
        self.averages = copy.deepcopy(list(self.model.parameters()))
        self.counts, self.losses = np.zeros(2), []
        entry = {"averages": tuple(self.averages), "log": {"a": self.counts, "b": self.losses}}
        self.options = {"state": {"entry": entry}, "on_step": self.follow}

    def follow(self, commit):
        for average, parameter in zip(self.averages, self.model.parameters(), strict=True):
            average.detach().lerp_(parameter.detach(), 0.1)
        self.counts[commit.step % 2] += 1
        self.losses.append(commit.step)

    def result(self):
        return super().result(), self.averages, self.counts, self.losses


@supported
class EntriesOfTheStateThatBeginAsOneTensor(Stepped):
    def set_up(self):
        weight, zeros = self.model[0].weight.detach(), torch.zeros(4, 4)
        self.entry = {"previous": weight, "sum": zeros, "squares": zeros}
        self.options = {"state": {"entry": self.entry}, "on_step": self.follow}

    def follow(self, _):
        weight, entry = self.model[0].weight.detach(), self.entry
        entry.update(previous=weight / 2, sum=entry["sum"] + 1, squares=entry["squares"] + 2)

    def result(self):
        return super().result(), self.entry


@supported
class CopyOfTheWeightsForMeasuringTheUpdate(Stepped):
    def after_backward(self):
        self.before = [each.detach().clone() for each in self.model.parameters()]


def test_a_later_warm_up_pass_leaves_the_modes_alone(monkeypatch):
    """That pass takes itself for step 3's."""
    add_warmup_pass(monkeypatch, before_step=4)

    class Switching(Stepped):
        def set_up(self):
            self.options["on_step"] = lambda commit: commit.step == 3 and self.model.train()

        def loss(self, batch):
            if self.step == 3:
                self.model[1].eval()
            return super().loss(batch)

    (ours := Switching()).train(STEPS)
    (plain := Switching()).train_plainly()
    torch.testing.assert_close(ours.result(), plain.result(), rtol=0, atol=0)


def test_a_copy_of_the_weights_that_is_taken_now_and_then_is_no_average():
    class Rarely(CopyOfTheWeightsForMeasuringTheUpdate):
        def loss(self, batch):
            return super().loss(batch) / 100

        def after_backward(self):
            if self.step % 10 == 0:
                super().after_backward()

    Rarely().train(200)


@pytest.mark.parametrize("script", SUPPORTED)
def test_it_trains_as_in_plain_pytorch_across_a_change_of_host(script):
    script.check_across_a_change_of_host()


@pytest.mark.parametrize("script", REFUSED)
def test_it_is_refused_by_name(script):
    with pytest.raises(SparelineError, match=f"(?s){REFUSED[script]}.*hint: "):
        script().train(script.steps)


@NEEDS_GPU
@pytest.mark.parametrize("script", [*SUPPORTED, *REFUSED])
def test_the_verdict_is_the_same_on_a_gpu(script):
    check = test_it_is_refused_by_name if script in REFUSED else lambda it: it().train(STEPS)
    with torch.device("cuda"):
        check(script)


@NEEDS_GPU
@pytest.mark.parametrize(
    "case", ["enforced", "off", "warn-only", "custom-kernel", "hidden-state", "repeatable-data"]
)
def test_a_gpu_claims_exact_kernels_only_in_deterministic_mode(case: str, monkeypatch):
    """A custom kernel ignores that mode, and a script that skips these checks promises nothing."""
    answer, may_be_noisy, rounding = _Host.answer, [], itertools.cycle([1, 1 + 2**-10])
    spareline.host_local("may_be_noisy", "rounding")

    def note_claim(host, done):
        if isinstance(done, Done.Computed):
            may_be_noisy.append(done.summary[-1])
        answer(host, done)

    class OnGpu(Stepped):
        def loss(self, batch):
            return super().loss(batch) * (next(rounding) if case == "custom-kernel" else 1)

    monkeypatch.setattr(_Host, "answer", note_claim)
    if case in ("hidden-state", "repeatable-data"):
        spareline.skip_checks(case)
    torch.use_deterministic_algorithms(case != "off", warn_only=case == "warn-only")
    try:
        with torch.device("cuda"):
            OnGpu().train(2)
    finally:
        torch.use_deterministic_algorithms(False)
    assert may_be_noisy[-2:] == [case != "enforced"] * 2


def test_a_noisy_cpu_claims_no_exact_kernels(monkeypatch):
    answer, claims, rounding = _Host.answer, [], itertools.cycle([1, 1 + 2**-10])
    spareline.host_local("claims", "rounding")

    def note_claim(host, done):
        if isinstance(done, Done.Computed):
            claims.append(done.summary[-1])
        answer(host, done)

    class Noisy(Stepped):
        def loss(self, batch):
            return super().loss(batch) * next(rounding)

    monkeypatch.setattr(_Host, "answer", note_claim)
    Noisy().train(2)
    assert claims[-2:] == [True] * 2


@pytest.mark.parametrize("clock", [None, time.perf_counter, lambda: int(time.time() / 60)])
def test_a_timer_in_stats_is_reported_but_widens_no_tolerance(clock, monkeypatch):
    answer, claims = _Host.answer, []
    spareline.host_local("claims")

    def note_claim(host, done):
        if isinstance(done, Done.Computed):
            claims.append(done.summary[-2:])
        answer(host, done)

    def step_with_stats(run, loss=None):
        return step(run, loss, stats=clock and {"time": clock()})

    step = spareline.Run.step
    monkeypatch.setattr(_Host, "answer", note_claim)
    monkeypatch.setattr(spareline.Run, "step", step_with_stats)
    Stepped().train(2)
    assert claims[-2:] == [(clock is not None, False)] * 2


@pytest.mark.parametrize("reason", [None, "timer", "host_local"])
def test_the_loss_is_compared_unless_it_may_be_a_hosts_own(reason, monkeypatch, capsys):
    def note_claim(host, done):
        if isinstance(done, Done.Computed):
            print(done.summary[4] and done.summary[4][0] == pytest.approx(done.loss or 0))
        answer(host, done)

    def step_with_timer(run, loss=None):
        return step(run, loss, stats={"time": time.perf_counter()})

    answer, step = _Host.answer, spareline.Run.step
    monkeypatch.setattr(_Host, "answer", note_claim)
    if reason == "timer":
        monkeypatch.setattr(spareline.Run, "step", step_with_timer)
    elif reason:
        spareline.host_local("running_loss")
    Stepped().train(2)
    assert capsys.readouterr().out.split()[-2:] == ["None" if reason else "True"] * 2


@pytest.mark.parametrize(("size", "share_of_passes"), [(1e-3, 1), (0.5, 1), (0.5, 0.3)])
def test_kernels_that_are_not_deterministic_end_no_run(size, share_of_passes):
    """Large noise, as from a flipped choice of an expert, begins only once the run is training."""
    noise = torch.Generator().manual_seed(0)
    spareline.host_local("noise")

    class Noisy(Stepped):
        def loss(self, batch):
            if (size < 0.01 or self.step > 1) and torch.rand((), generator=noise) < share_of_passes:
                batch = batch * (1 + size * torch.randn(5, 4, generator=noise))
            return super().loss(batch)

        def after_backward(self):
            with self.scaling():
                self.model[0].weight.grad.div_(self.step)

        def after_step(self, commit):
            setattr(self.model, f"note_{commit.step // 32}", 1)

    Noisy().train(640)


@pytest.mark.parametrize(
    "script",
    [
        ClippingFromALaterStep,
        ClippingThroughDataThatJoinsAScaling,
        NoiseFromALaterStep,
        SkippingSpikes,
        SkippingSpikesBySettingNone,
    ],
)
def test_an_edit_that_begins_at_a_later_step_is_refused_before_that_step_commits(script):
    with pytest.raises(SparelineError, match=REFUSED[script]):
        (ours := script()).train(4)
    assert ours.run._trainer.commit.step == 3


@pytest.mark.parametrize(("trouble", "ranks"), [("clip", 1), ("clip-on-one-rank", 2)])
def test_clipping_that_begins_in_the_last_step_halts_the_run(cluster: Cluster, trouble, ranks):
    options = f"--groups 2 --min-groups 2 --hosts-per-group {ranks} --spares 0 --coordinators 1"
    cluster.launch(options, TROUBLES, cluster.out, trouble, "5")
    cluster.finish(3)
    assert "changes the gradient of `weight`" in cluster.output()
    assert "pass `Run(clip_norm=...)`" in cluster.output()
    assert max(cluster.commits()) == 4


def test_scaling_that_begins_later_on_one_rank_costs_no_group(cluster: Cluster):
    options = "--groups 2 --min-groups 2 --hosts-per-group 2 --spares 0 --coordinators 1"
    cluster.launch(options, TROUBLES, cluster.out, "halve-on-one-rank", "6")
    cluster.finish()
    assert cluster.export()["weight"].tolist() == [-6] * 32 + [-5] * 32
    assert " is out" not in cluster.output()


def test_a_run_that_was_refused_at_a_later_step_can_go_on_without_the_check(cluster: Cluster):
    cluster.launch("--groups 2 --min-groups 2 --spares 0", SCRIPT, "prune-once")
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert "in the same way as on another host" in cluster.output()
    cluster.launch("", SCRIPT, "prune-once", "--skip")
    cluster.finish()
    assert len(cluster.log()) == 100


@pytest.mark.parametrize(
    ("check", "script"),
    [
        ("hidden-state", GeneratorOfItsOwn),
        ("hidden-state", RateThatIsSetOnce),
        ("gradient-edits", ClippingFromALaterStep),
        ("unsaved-tensors", AverageInAPlainDict),
    ],
)
def test_a_check_can_be_skipped(check, script):
    spareline.skip_checks(check)
    script().train(STEPS)


@pytest.mark.parametrize(
    ("mistake", "options", "cause"),
    [
        ("prune-once", "--groups 1", "by more than a flipped bit"),
        ("clamp-on-one-group", "--groups 2 --min-groups 2", "again each time that it was repaired"),
    ],
)
def test_a_write_through_data_is_not_blamed_on_the_machine(
    cluster: Cluster, mistake: str, options: str, cause: str
):
    cluster.launch(f"{options} --spares 0", SCRIPT, mistake)
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert cause in cluster.output()
    assert "Run(on_step=...)" in cluster.output()
    assert re.search(r"`model\.bias\.data` in line .*`model\.weight\.data\[0\]`", cluster.output())


def test_a_spare_does_not_train_on_without_a_change_that_was_refused(cluster: Cluster):
    """Each host is killed once at its start. Its launcher then lets the run go on without it."""
    cluster.launch("--groups 1 --spares 1 --checkpoint-every 10", SCRIPT, "set-once", cluster.out)
    cluster.finish(3)
    assert "changed the attribute `scale` on this host only" in cluster.output()
    assert "set it in every pass" in cluster.output()


@pytest.mark.parametrize("mistake", ["global", "global-of-one-group"])
def test_a_variable_halts_the_run_before_any_host_could_lack_it(cluster: Cluster, mistake: str):
    cluster.launch("--groups 2 --min-groups 2 --spares 0", SCRIPT, mistake)
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert "halted: on h" in cluster.output()
    assert "changed the variable `offset` on this host only" in cluster.output()
    assert max(cluster.commits()) == 29


def test_a_halt_outlasts_the_same_command(cluster: Cluster):
    for _ in range(2):
        cluster.launch("--groups 2 --min-groups 2 --spares 0", SCRIPT, "global-of-one-group")
        cluster.finish(3)
        assert max(cluster.commits()) == 29


@pytest.mark.parametrize(
    ("mistake", "status"), [("flip", 0), ("flip-small", 0), ("flip-everywhere", 3)]
)
def test_a_flipped_bit_in_a_constant_costs_only_its_host(cluster: Cluster, mistake, status: int):
    """Two hosts with the very same change have it from the script."""
    cluster.launch("--groups 2 --min-groups 2 --spares 0", SCRIPT, mistake, cluster.out)
    cluster.finish(status)
    assert (cluster.out / "flipped-1").exists()
    assert max(cluster.commits()) == (29 if status else 100)


@pytest.mark.parametrize(("mistake", "status"), [("flip-everywhere", 0), ("flip-always", 3)])
def test_a_lone_group_starts_over_after_a_flip_unless_it_recurs(cluster: Cluster, mistake, status):
    cluster.launch("--groups 1 --spares 1", SCRIPT, mistake, cluster.out)
    cluster.finish(status)
    assert "one bit of `table` has flipped" in cluster.output()
    assert max(cluster.commits()) == (29 if status else 100)


def test_a_flip_is_named_although_the_run_ends_before_its_process(cluster: Cluster):
    cluster.launch("--groups 1 --spares 1", SCRIPT, "flip-everywhere", cluster.out, "--linger")
    cluster.finish(0)
    assert "starts over: one bit of `table` has flipped" in cluster.output()


def test_a_lone_groups_write_through_an_array_is_not_taken_for_a_flip(cluster: Cluster):
    """1 and 0.5 differ in one bit, and a replay of stored sums would not repeat the write."""
    cluster.launch("--groups 1 --spares 1", SCRIPT, "halve-array")
    cluster.finish(3)
    assert max(cluster.commits()) == 30 and "has flipped" not in cluster.output()


def test_one_rank_of_a_group_finds_a_late_change(cluster: Cluster):
    """Only one rank has a reason to test its gradient's edit. The first changes are harmless."""
    options = "--groups 2 --min-groups 2 --hosts-per-group 2 --spares 0"
    cluster.launch(options, SCRIPT, "sharded")
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert "changed the attribute `scale` on this host only" in cluster.output()
    assert max(cluster.commits()) == 39


@pytest.mark.parametrize("groups", [2, 3])
def test_a_variable_that_a_new_host_lacks_shows_when_that_host_joins(cluster: Cluster, groups):
    cluster.launch(f"--groups {groups} --spares 2", SCRIPT, "variable")
    cluster.until("the variable had changed", lambda: len(cluster.commits()) > 30)
    cluster.send(SIGKILL, cluster.holder(1))
    cluster.finish(3)
    assert "the script probably keeps a value outside" in cluster.output()
    assert f"at step {max(cluster.commits()) + 1}, the hosts" in cluster.output()


@pytest.mark.parametrize("groups", [2, 3])
def test_new_hosts_that_lack_state_in_a_file_halt_the_run(cluster: Cluster, groups: int):
    options = f"--groups {groups} --min-groups {groups} --spares 2"
    cluster.launch(options, TROUBLES, cluster.out, "file", "12")
    cluster.finish(3)
    assert "the script probably keeps a value outside" in cluster.output()
    assert max(cluster.commits()) == 7


def test_hosts_that_all_lack_state_in_a_file_halt_the_run(cluster: Cluster):
    options = "--groups 2 --min-groups 2 --spares 0 --coordinators 1 --stored-sums sync"
    script = TROUBLES, cluster.out, "file-everywhere", "12"
    cluster.launch(options, *script)
    cluster.finish(3)
    assert "weights of step 7 than the ones that committed it" in cluster.output()
    assert max(cluster.commits()) == 7

    cluster.launch(f"{options} --resume --new-settings", *script)
    cluster.finish()


def test_hosts_that_all_lack_state_in_a_file_halt_the_run_after_a_stop(cluster: Cluster):
    options = "--groups 1 --spares 1 --coordinators 1"
    script = TROUBLES, cluster.out, "file-stop", "12"
    cluster.launch(options, *script)
    cluster.finish()
    cluster.launch(f"{options} --resume", *script)
    cluster.finish(3)
    assert "weights of step 8 than the ones that had begun it" in cluster.output()
    assert max(cluster.commits()) == 7

    cluster.launch(f"{options} --resume --new-settings", *script)
    cluster.finish()


def test_the_pass_that_a_stop_throws_away_leaves_no_trace(cluster: Cluster):
    options = "--groups 2 --min-groups 2 --spares 0 --coordinators 1"
    for resume in "", "--resume":
        cluster.launch(f"{options} {resume}", TROUBLES, cluster.out, "none", "0")
        cluster.train(2, 2)
        cluster.stop()
        last = max(cluster.commits())
        assert int((cluster.out / "last-step").read_text()) == last
    assert cluster.export()["weight"].eq(-last).all()


def test_a_stop_saves_during_an_evaluation_that_holds_up_the_next_pass(cluster: Cluster):
    options = "--groups 2 --min-groups 2 --spares 0 --coordinators 1"
    cluster.launch(options, TROUBLES, cluster.out, "evaluation", "9")
    cluster.until("step 3 has begun", (cluster.out / "awaits-stopped").exists)
    cluster.command("stop")
    (cluster.out / "stopped").touch()
    cluster.until("the run has stopped", lambda: cluster.status().get("state") == "stopped")
    assert cluster.export()["weight"].eq(-3).all()
    (cluster.out / "saved").touch()
    cluster.finish()


def test_a_spare_with_another_local_rank_trains_nothing_else(cluster: Cluster):
    """The restarted host has the old number. If it gets its slot back, the run can finish."""
    options = "--groups 2 --min-groups 2 --hosts-per-group 2 --spares 1"
    cluster.launch(
        f"{options} --set timeouts.step_retry_s=1", TROUBLES, cluster.out, "local-rank", "12"
    )
    if cluster.launcher.wait(PATIENCE_S) == 0:
        assert cluster.export()["weight"].eq(-12).all()
    else:
        assert "got different gradients" in cluster.output()
        assert max(cluster.commits()) == 7


@pytest.mark.parametrize("trouble", ["late", "late-slow", "late-wobble"])
def test_state_that_each_pass_advances_is_not_taken_for_noise(cluster: Cluster, trouble: str):
    options = "--groups 2 --min-groups 2 --spares 1 --coordinators 1"
    cluster.launch(options, TROUBLES, cluster.out, trouble, "12")
    cluster.finish(3)
    assert "every pass of the script" in cluster.output()
    assert max(cluster.commits()) == 7
