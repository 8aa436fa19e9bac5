"""The state comes back as it was, and Spareline writes into nothing else of the script's."""

from collections import OrderedDict, defaultdict
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.tensor import Shard, distribute_tensor, init_device_mesh
from torch.nn.utils import parametrizations, prune
from torch.optim.lr_scheduler import LambdaLR

from spareline import BadInputError
from spareline.state import aliases
from stub_host import StubRun
from test_plain_pytorch import STEPS, Script, stub_run  # noqa: F401

SCRIPTS: list[type[Script]] = []


def supported(script):
    SCRIPTS.append(script)
    return script


class Counting(Script):
    passes = 0

    def step(self) -> int:
        """Call it once in each pass."""
        if hasattr(self, "run"):
            return self.run.current_step
        self.passes += 1
        return self.passes


@supported
class BufferAssignedFromATable(Counting):
    def change_model(self, model):
        self.table = torch.linspace(2, 0.5, 3)
        model.register_buffer("temperature", self.table[0])

    def assign(self, step):
        self.model.temperature = self.table[step % 3]

    def loss(self, batch):
        self.assign(self.step())
        return super().loss(batch / self.model.temperature)

    def result(self):
        return super().result(), self.table


@supported
class AttributeAssignedFromATable(BufferAssignedFromATable):
    def change_model(self, model):
        self.table = torch.linspace(2, 0.5, 3)
        model.temperature = torch.zeros(())


@supported
class DataAssignedFromATable(BufferAssignedFromATable):
    def assign(self, step):
        self.model.temperature.data = self.table[step % 3]


@supported
class BufferAssignedFromATableInOnStep(BufferAssignedFromATable):
    def set_up(self):
        self.options["on_step"] = lambda commit: self.assign(commit.step + 1)

    def loss(self, batch):
        return Script.loss(self, batch / self.model.temperature)


@supported
class BufferAssignedInAnEvaluation(BufferAssignedFromATable):
    def after_step(self, commit):
        with self.run.evaluating():
            self.assign(commit.step + 1)


@supported
class BufferFirstAssignedInTheSecondStep(BufferAssignedFromATable):
    def assign(self, step):
        if step > 1:
            self.model.temperature = self.table[step % 3 - 1]


@supported
class FrozenParameterAssignedFromATable(Script):
    def change_model(self, model):
        self.table = torch.linspace(2, 0.5, 3)
        model.scale = nn.Parameter(self.table[0], requires_grad=False)

    def set_up(self):
        self.options["on_step"] = self.on_step

    def on_step(self, commit):
        self.model.scale.data = self.table[commit.step % 2]

    def loss(self, batch):
        return super().loss(batch * self.model.scale)


@supported
class OneTensorRegisteredTwice(Script):
    def change_model(self, model):
        model.register_buffer("low", zeros := torch.zeros(4))
        model.register_buffer("high", zeros)

    def loss(self, batch):
        model = self.model
        model.low, model.high = model.low.minimum(batch[0]), model.high + batch[0].abs()
        return super().loss(batch / (1 + model.high - model.low))


@supported
class StateAssignedFromTables(Script):
    def set_up(self):
        self.table, self.phases = torch.linspace(2, 0.5, 3), [{"shift": i / 4} for i in range(3)]
        self.now = {"scale": self.table[0], "phase": self.phases[0]}
        self.options |= {"state": {"now": self.now}, "on_step": self.advance}

    def advance(self, commit):
        row = (commit.step + 1) % 3
        self.now.update(scale=self.table[row], phase=self.phases[row])

    def loss(self, batch):
        return super().loss(batch * self.now["scale"] + self.now["phase"]["shift"])

    def result(self):
        return super().result(), self.table, self.phases


@supported
class RateInATensor(Script):
    def set_up(self):
        rate = torch.tensor(0.05)
        groups = [{"params": self.model[index].parameters()} for index in (0, 2)]
        self.optimizer = torch.optim.Adam(groups, rate)
        self.options["on_step"] = lambda commit: rate.fill_(0.05 / commit.step)


class Descent(torch.optim.Optimizer):
    """Steps each parameter by what `direction` makes of it and of its state."""

    def __init__(self, model, direction) -> None:
        super().__init__(model.parameters(), {"lr": 0.05})
        self.direction = direction

    @torch.no_grad()
    def step(self):
        for each in self.param_groups[0]["params"]:
            each.sub_(0.05 * self.direction(each, self.state[each]))


@supported
class OptimizerThatKeepsTheGradient(Script):
    def set_up(self):
        self.optimizer = Descent(self.model, self.direction)

    def direction(self, parameter, state):
        before = state.get("previous", parameter.grad) + state.get("flat", [torch.zeros(1)])[0][0]
        state["previous"], state["flat"] = parameter.grad, [parameter.grad.view(-1)]
        return 2 * parameter.grad - before


@supported
class HookThatKeepsTheGradient(Script):
    def set_up(self):
        self.kept = {"gradient": torch.zeros(4)}
        self.model.register_buffer("gradient", torch.zeros(4))
        self.options["state"] = {"kept": self.kept}
        self.optimizer.register_step_pre_hook(self.keep)

    def keep(self, *_):
        self.model[0].bias.grad.add_(self.kept["gradient"] + self.model.gradient)
        self.kept["gradient"] = self.model.gradient = self.model[2].bias.grad


@supported
class ColumnMajorTensors(Script):
    """Each is made in step 2, so the second host has them only from the first."""

    def set_up(self):
        self.kept = {}
        self.model.register_buffer("basis", torch.eye(4))
        self.options |= {"state": {"kept": self.kept}, "on_step": self.on_step}

    def on_step(self, commit):
        if commit.step == 2:
            basis = torch.linalg.qr(self.model[0].weight.detach()).Q
            self.kept.update(basis=basis.clone(), array=basis.clone().numpy())
            self.optimizer.state[self.model[0].weight]["basis"] = basis.clone()
            self.optimizer.state[self.model[0].bias]["columns"] = basis.clone()[:3, :2]
            self.model.basis, self.model[2].weight.data = basis.clone(), basis.clone()

    def result(self):
        states = (each.values() for each in self.optimizer.state.values())
        tensors = [self.kept["basis"], self.model.basis, *self.model.parameters()]
        tensors += [tensor for each in states for tensor in each]
        return super().result(), [it.stride() for it in tensors], self.kept["array"].strides


@supported
class NumpyScalars(Script):
    def set_up(self):
        self.kept = {"factor": 1.0, "wide": np.float64(0.1), "count": np.uint8(0)}
        self.options |= {"state": {"kept": self.kept}, "on_step": self.on_step}

    def on_step(self, commit):
        self.kept["factor"] *= np.float32(0.9) if commit.step == 1 else 0.99

    def result(self):
        return self.kept, [isinstance(each, np.generic) for each in self.kept.values()]


@supported
class ValuesThatFitInNoHeader(Script):
    def set_up(self):
        kept = self.kept = {"seen": b""}
        self.options["state"] = {"kept": kept}
        self.options["on_step"] = lambda it: kept.update(seen=bytes(51_000_000 * (it.step == 3)))


@supported
class AttributesOfAllKindsChangedInOnStep(Script):
    def change_model(self, model):
        model.limit, model.shift = None, 0.5

    def set_up(self):
        self.options["on_step"] = self.on_step

    def on_step(self, commit):
        model = self.model
        if commit.step == 1:
            model[1].p, model.limit = np.float64(0.4), 0.2
        if commit.step == 2:
            model.limit = None
            del model.shift

    def loss(self, batch):
        model = self.model
        batch = batch.clamp(-9, model.limit)
        return super().loss(batch + getattr(model, "shift", 0))


@supported
class OptimizerWithAPrivateFlag(Script):
    class Cautious(torch.optim.SGD):
        _is_first = True

        def step(self):
            for each in self.param_groups[0]["params"] if self._is_first else ():
                each.grad.mul_(0.1)
            self._is_first = False
            super().step()

    def set_up(self):
        self.optimizer = self.Cautious(self.model.parameters(), lr=0.05)


class WithOnStep(Script):
    def set_up(self):
        self.kept = {}
        self.options |= {"state": {"kept": self.kept}, "on_step": self.on_step}

    def on_step(self, commit) -> None: ...


@supported
class ScheduleThatSetsADropoutRate(Script):
    def set_up(self):
        self.scheduler = LambdaLR(self.optimizer, self.factor)
        self.options["state"] = {"scheduler": self.scheduler}

    def factor(self, step):
        self.model[1].p = min(0.5, step / 10)
        return 1.0

    def step_schedulers(self, step):
        self.scheduler.step()


@supported
class ScheduleThatFillsABuffer(ScheduleThatSetsADropoutRate):
    def change_model(self, model):
        model.register_buffer("temperature", torch.ones(()))

    def factor(self, step):
        self.model.temperature.fill_(1 + step)
        return 1.0


@supported
class ScheduleThatNotesItsCalls(ScheduleThatSetsADropoutRate):
    def change_model(self, model):
        self.calls = []

    def factor(self, step):
        self.calls.append(step)
        return 1.0

    def result(self):
        return super().result(), max(self.calls)


@supported
class ConfigUpdatedInOnStep(WithOnStep):
    def change_model(self, model):
        model.config = SimpleNamespace(scale=1.0)

    def on_step(self, commit):
        if commit.step == 2:
            vars(self.model.config).update(scale=2.0)

    def loss(self, batch):
        return super().loss(batch * self.model.config.scale)


@supported
class ScalesOfALibrarysModuleInTheState(WithOnStep):
    def set_up(self):
        super().set_up()
        self.kept["scales"] = self.model[0].scales = [1.0]

    def on_step(self, commit):
        self.kept["scales"][0] *= 0.9

    def result(self):
        return self.model[0].scales


@supported
class OptimizerThatCountsOnTheParameters(Script):
    def set_up(self):
        self.optimizer = Descent(self.model, self.direction)

    def direction(self, parameter, _):
        parameter.updates = getattr(parameter, "updates", 0) + 1
        return parameter.grad / parameter.updates


@supported
class OptimizerThatChangesItsDefaults(OptimizerThatCountsOnTheParameters):
    def direction(self, parameter, _):
        self.optimizer.defaults["lr"] *= 0.99
        return parameter.grad * self.optimizer.defaults["lr"]


@supported
class OptimizerWithOneCountForAllParameters(OptimizerThatCountsOnTheParameters):
    def direction(self, parameter, state):
        if parameter is (first := self.model[0].weight):
            state.setdefault("count", torch.zeros(())).add_(1)
        return parameter.grad / state.setdefault("count", self.optimizer.state[first]["count"])


@supported
class OptimizerThatKeepsTheGradientAsAnArray(OptimizerThatCountsOnTheParameters):
    def direction(self, parameter, state):
        before = torch.from_numpy(state.get("previous", parameter.grad.numpy()))
        state["previous"] = parameter.grad.numpy()
        return 2 * parameter.grad - before


@supported
class ModuleInTheStateThatKeepsTheGradient(Script):
    def set_up(self):
        self.kept = nn.Module()
        self.kept.register_buffer("gradient", torch.zeros(4))
        self.options["state"] = {"kept": self.kept}
        self.optimizer.register_step_pre_hook(self.keep)

    def keep(self, *_):
        self.model[0].bias.grad.add_(self.kept.gradient)
        self.kept.gradient = self.model[2].bias.grad


@supported
class ViewsThatOnStepMakes(WithOnStep):
    def change_model(self, model):
        model.register_buffer("shift", torch.ones(2))

    def on_step(self, commit):
        if commit.step == 1:
            whole = self.kept["whole"] = torch.arange(4.0)
            self.kept["odd"], self.model.shift = whole[1::2], whole[2:]
        self.kept["whole"].mul_(0.9)

    def result(self):
        return super().result(), self.kept


@supported
class ViewsThatOverlapInPart(WithOnStep):
    def views(self, whole):
        return whole[1:4], whole[2:]

    def on_step(self, commit):
        if commit.step == 1:
            self.kept["front"], self.kept["back"] = self.views(torch.arange(6.0))
        self.kept["front"].mul_(0.9)

    def result(self):
        return super().result(), self.kept


@supported
class ARowAndAColumn(ViewsThatOverlapInPart):
    def views(self, whole):
        return whole.view(3, 2)[:, 1], whole.view(3, 2)[1].expand(2, 2)


@supported
class ViewsOfTwoTypes(ViewsThatOverlapInPart):
    def views(self, whole):
        return whole[1:], whole.view(torch.int16)[3:7]


@supported
class ParameterThatOnStepMakesAView(ViewsThatOverlapInPart):
    def views(self, whole):
        self.model[0].bias.data = whole[:4]
        return whole[2:], whole[5:]


class Best(NamedTuple):
    step: int
    recent: dict


@supported
class ContainersThatOnStepMakes(WithOnStep):
    def on_step(self, commit):
        self.kept.setdefault("counts", defaultdict(int))[commit.step] += 1
        self.kept.setdefault("pairs", defaultdict(lambda: [1.0, 2]))[str(commit.step)][0] /= 2
        best = self.kept.setdefault("best", Best(commit.step, OrderedDict(a=1, b=2, c=3)))
        best.recent.move_to_end("abc"[commit.step % 2])

    def result(self):
        return self.kept, [ord(key) for key in self.kept["best"].recent]


@supported
class OneListInTwoPlaces(WithOnStep):
    def on_step(self, commit):
        self.kept.setdefault("latest", self.kept.setdefault("first", [0]))[0] += 1
        self.kept.setdefault("twice", [np.zeros(2)] * 2)[0] += 1

    def result(self):
        return self.kept["first"], self.kept["twice"][1].tolist()


@supported
class TuplesOfPyTorch(WithOnStep):
    def on_step(self, commit):
        shape = self.kept.setdefault("shape", torch.Size([2, 3]))
        top = self.kept.setdefault("top", torch.arange(4.0).topk(2))
        self.kept["sum"] = shape.numel() + top.values.sum().item()

    def result(self):
        return self.kept["sum"]


@supported
class ObjectThatBeginsADefaultdictAnew(WithOnStep):
    class Seen:
        def __init__(self) -> None:
            self.steps = defaultdict(list)

        def state_dict(self):
            return {"steps": self.steps}

        def load_state_dict(self, saved):
            self.steps = saved["steps"]

    def set_up(self):
        self.seen = self.Seen()
        self.options |= {"state": {"seen": self.seen}, "on_step": self.on_step}

    def on_step(self, commit):
        if commit.step == 2:
            self.seen.steps = defaultdict(list)
        self.seen.steps[commit.step].append(1)

    def result(self):
        return self.seen.steps


@supported
class StateThatOperatorsChangeInPlace(WithOnStep):
    def set_up(self):
        super().set_up()
        self.scale, self.steps, self.shift = torch.ones(()), [], np.zeros(1)
        self.kept |= {"factor": 1, "scale": self.scale, "steps": self.steps, "shift": self.shift}

    def on_step(self, commit):
        self.kept |= {"factor": 1 / commit.step}
        self.scale *= 0.9
        self.steps += [commit.step]
        self.shift += 0.1

    def loss(self, batch):
        factor = self.kept["factor"] * self.scale * (1 + len(self.steps))
        return super().loss(batch + self.shift.item()) * factor


@supported
class ObjectThatLoadsByAssigning(WithOnStep):
    class Decay:
        def __init__(self) -> None:
            self.scale, self.shifts = torch.ones(()), [1.0]

        def state_dict(self):
            return {"scale": self.scale, "shifts": self.shifts}

        def load_state_dict(self, saved):
            self.scale, self.shifts = saved["scale"].clone(), saved["shifts"]

    def set_up(self):
        super().set_up()
        decay = self.decay = self.options["state"]["decay"] = self.Decay()
        self.shifts = decay.shifts
        self.model.register_buffer("scale", decay.scale)

    def on_step(self, commit):
        self.decay.scale.mul_(0.9)
        self.decay.shifts[0] *= 0.9

    def loss(self, batch):
        return super().loss(batch * self.model.scale + self.shifts[0])


@supported
class NamedTupleInTheState(WithOnStep):
    class Range(NamedTuple):
        low: float
        high: float

    def set_up(self):
        super().set_up()
        self.kept["range"] = self.Range(1.0, 2.0)

    def on_step(self, commit):
        self.kept["range"] = self.Range(0.9 * self.kept["range"].low, 2.0)

    def result(self):
        return self.kept


@supported
class RecurrentLayerThatRunsInOnStep(WithOnStep):
    def change_model(self, model):
        model[1].recurrent = parametrizations.weight_norm(nn.LSTM(4, 4), "weight_hh_l0")

    def on_step(self, commit):
        with torch.no_grad():
            self.model[1].recurrent(torch.ones(2, 4))

    def loss(self, batch):
        return super().loss(self.model[1].recurrent(batch)[0])


@pytest.mark.parametrize("script", SCRIPTS)
def test_it_trains_as_in_plain_pytorch_across_a_change_of_host(script):
    script.check_across_a_change_of_host()


@pytest.mark.parametrize(
    "script", [BufferFirstAssignedInTheSecondStep, ObjectThatLoadsByAssigning, ViewsThatOnStepMakes]
)
def test_it_trains_as_in_plain_pytorch_across_a_replay(script, monkeypatch):
    (stub := StubRun()).sums = []
    monkeypatch.setattr("spareline.run.Connection", stub.connect)
    script.check_across_a_change_of_host()


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (lambda model: prune.l1_unstructured(model[0], "weight", 0.5), "the parameters of `0`"),
        (lambda model: model.__setitem__(1, nn.ReLU()), "the submodules of `the model`"),
        (lambda model: model[2].register_forward_hook(lambda *_: None), "the hooks of `2`"),
        (lambda model: setattr(model, "activation", torch.tanh), "`activation` to a builtin"),
        (lambda model: setattr(model, "rows", [1, 2]), "`rows` to a list"),
        (lambda model: setattr(model, "mask", torch.ones(4)), "`mask` to a Tensor"),
        (lambda model: model[0].weight.register_hook(torch.neg), "the hooks of a parameter"),
        (lambda model: setattr(model[0].bias, "mean", torch.ones(4)), "`0.bias.mean` to a Tensor"),
        (lambda model: model[0].scales.update(default=2.0), "what is in `0.scales`"),
    ],
)
def test_a_change_in_on_step_that_cannot_be_saved_is_refused(change, cause: str):
    script = Script()
    script.model[0].scales = {"default": 1.0}
    script.options["on_step"] = lambda commit: commit.step == 2 and change(script.model)
    with pytest.raises(BadInputError, match=cause):
        script.train(STEPS)


def test_an_optimizer_that_keeps_a_list_is_refused():
    script = Script()
    script.optimizer.norms = []
    script.optimizer.register_step_post_hook(lambda optimizer, *_: optimizer.norms.append(1.0))
    with pytest.raises(BadInputError, match=r"the values in `SGD\.norms`"):
        script.train(STEPS)


@pytest.mark.parametrize("first_step", [1, 3])
def test_an_optimizer_that_counts_in_a_helper_is_refused(first_step: int):
    def direction(parameter, state):
        state["step"] = state.get("step", 0) + 1
        script.optimizer.helper.count += state["step"] >= first_step
        return parameter.grad

    script = Script()
    script.optimizer = Descent(script.model, direction)
    script.optimizer.helper = SimpleNamespace(count=0)
    with pytest.raises(BadInputError, match=r"the values in `Descent\.helper`"):
        script.train(STEPS)


def test_sharded_tensors_share_memory_again():
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    try:
        mesh = init_device_mesh("cpu", (1,))
        weight, mean, *apart = (
            distribute_tensor(torch.ones(4), mesh, [Shard(0)]) for _ in range(6)
        )
        weight = nn.Parameter(weight)
        noted = aliases.find({"w": weight, "w2": weight.detach(), "m": mean, "m2": mean})
        new = dict(zip(("w", "w2", "m", "m2"), (nn.Parameter(apart[0]), *apart[1:]), strict=True))
        aliases.join(new, noted)
        new["w"].detach().mul_(2)
        new["m"].mul_(3)
        assert [new[name].to_local().tolist() for name in ("w2", "m2")] == [[2] * 4, [3] * 4]
    finally:
        dist.destroy_process_group()


def test_the_aliases_that_an_earlier_version_has_noted_are_joined():
    tensors = {"whole": torch.arange(4.0), "odd": torch.tensor([1.0, 3.0])}
    aliases.join(tensors, {"odd": ("whole", 1, [2])})
    tensors["whole"].neg_()
    assert tensors["odd"].tolist() == [-1, -3]


def test_a_factory_that_cannot_be_saved_must_exist_before_the_run():
    def train(kept: dict, steps: int) -> None:
        def on_step(commit):
            kept.setdefault("sums", defaultdict(lambda: torch.zeros(2)))[commit.step] += 1

        script = Script()
        script.options |= {"state": {"kept": kept}, "on_step": on_step}
        script.train(steps)

    with pytest.raises(BadInputError, match=r"a defaultdict into `kept\['sums'\]`"):
        train({}, 2)
    for steps in (2, 4):
        train(kept := {"sums": defaultdict(lambda: torch.zeros(2))}, steps)
    assert list(kept["sums"]) == [1, 2, 3, 4]


class Doubled(dict):
    def __getitem__(self, key):
        return 2 * super().__getitem__(key)


@pytest.mark.parametrize(
    ("make", "cause"),
    [
        (lambda whole: (whole.numpy()[:3], whole.numpy()[1:]), "share memory"),
        (lambda whole: (whole, whole.numpy()), "share memory"),
        (lambda _: Doubled(a=1), "a Doubled into"),
    ],
)
def test_what_a_new_host_would_get_differently_is_refused(make, cause: str):
    script, kept = Script(), {}
    script.options |= {"state": {"kept": kept}}
    script.options["on_step"] = lambda _: kept.update(made=make(torch.zeros(4)))
    with pytest.raises(BadInputError, match=cause):
        script.train(2)
