"""The state comes back as it was, and Spareline writes into nothing else of the script's."""

import pytest
import torch

from test_plain_pytorch import Script, stub_run  # noqa: F401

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
class OneTensorRegisteredTwice(Script):
    def change_model(self, model):
        model.register_buffer("low", zeros := torch.zeros(4))
        model.register_buffer("high", zeros)

    def loss(self, batch):
        model = self.model
        model.low, model.high = model.low.minimum(batch[0]), model.high.maximum(batch[0])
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


@pytest.mark.parametrize("script", SCRIPTS)
def test_it_trains_as_in_plain_pytorch_across_a_change_of_host(script):
    script.check_across_a_change_of_host()
