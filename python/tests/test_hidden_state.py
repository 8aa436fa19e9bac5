"""A script with state that Spareline does not know gives plain PyTorch's result, or is refused."""

import os

import pytest
import torch
from torch import nn
from torch.nn.utils import clip_grad_norm_

import spareline
from spareline import SparelineError
from test_plain_pytorch import STEPS, Script, stub_run  # noqa: F401

SUPPORTED: list[type["Stepped"]] = []
REFUSED: dict[type["Stepped"], str] = {}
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


@refused(DIFFERS)
class BufferOfACriterion(Stepped):
    def set_up(self):
        self.criterion = CentredLoss()

    def loss(self, batch):
        return self.criterion(self.model(batch))


@supported
class CriterionInsideTheModel(Stepped):
    def change_model(self, model):
        model.append(CentredLoss())

    def loss(self, batch):
        return self.model(batch)


@refused(DIFFERS)
class RunningMeanInAVariable(Stepped):
    centre = 0.0

    def loss(self, batch):
        loss = (self.model(batch) - self.centre).square().mean()
        self.centre = 0.9 * self.centre + 0.1
        return loss


@refused(DIFFERS)
class CounterThatAnnealsSlowly(Stepped):
    passes = 0

    def loss(self, batch):
        self.passes += 1
        return super().loss(batch) * (1 + self.passes / 10_000)


@refused(DIFFERS)
class StateCarriedFromThePreviousBatch(Stepped):
    previous = 0

    def loss(self, batch):
        inputs, self.previous = batch + self.previous, batch
        return super().loss(inputs)


@refused(DIFFERS)
class GeneratorOfItsOwn(Stepped):
    def set_up(self):
        self.generator = torch.Generator()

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


@refused("clips its gradient before")
class ClippingFromALaterStep(Stepped):
    def after_backward(self):
        if self.step >= 4:
            clip_grad_norm_(self.model.parameters(), 1e3)


@refused("clips its gradient before")
class ClippingThroughDataThatJoinsAScaling(Stepped):
    def after_backward(self):
        for gradient in (each.grad.data for each in self.model.parameters()):
            gradient /= 4
            if self.step >= 4:
                gradient *= min(1, 1e-3 / gradient.norm())


@refused("adds noise to the gradient")
class NoiseFromALaterStep(Stepped):
    def after_backward(self):
        for each in self.model.parameters() if self.step >= 4 else ():
            each.grad.data += 1e-3 * torch.randn_like(each)


@supported
class MaskingAndScalingFromALaterStep(Stepped):
    def after_backward(self):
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
        torch._foreach_div_([each.grad for each in self.model.parameters()], 1024)


@refused(r"clips or normalizes the gradient of `0\.weight`")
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
        return gradient / 3


@refused("clips its gradient before")
class ClippingGradientsFromAutograd(GradientsFromAutograd):
    def edit(self, gradient):
        return gradient.clamp(-50, 50)


@refused("adds noise to the gradient")
class LateNoiseOnGradientsFromAutograd(GradientsFromAutograd):
    def edit(self, gradient):
        return gradient + 1e-3 * torch.randn_like(gradient) * (self.step >= 3)


@refused("drops a gradient that is too large")
class SkippingSpikes(Stepped):
    to_none = False

    def after_backward(self):
        if self.model[0].weight.grad.norm() > 10:
            self.optimizer.zero_grad(set_to_none=self.to_none)


@refused("drops a gradient that is too large")
class SkippingSpikesBySettingNone(SkippingSpikes):
    to_none = True


@pytest.mark.parametrize("script", SUPPORTED)
def test_it_trains_as_in_plain_pytorch_across_a_change_of_host(script):
    script().train(STEPS // 2)
    (successor := script()).train(STEPS)
    (plain := script()).train_plainly()
    torch.testing.assert_close(successor.result(), plain.result(), rtol=0, atol=0)


@pytest.mark.parametrize("script", REFUSED)
def test_it_is_refused_by_name(script):
    with pytest.raises(SparelineError, match=f"(?s){REFUSED[script]}.*hint: "):
        script().train(script.steps)


def test_kernels_that_are_not_deterministic_are_accepted():
    class Noisy(Stepped):
        def loss(self, batch):
            noise = torch.tensor(list(os.urandom(20))).view(5, 4)
            return super().loss(batch * (1 + 1e-5 * noise))

    Noisy().train(STEPS)


@pytest.mark.parametrize(
    ("check", "script"),
    [("hidden-state", GeneratorOfItsOwn), ("gradient-edits", ClippingFromALaterStep)],
)
def test_a_check_can_be_skipped(check, script):
    spareline.skip_checks(check)
    script().train(STEPS)
