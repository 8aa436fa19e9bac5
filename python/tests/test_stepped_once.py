"""Each scheduler is stepped once for each update, or the script is refused."""

import pytest
import torch
from torch.optim.lr_scheduler import ExponentialLR, SequentialLR

import spareline
from trainer_faults import use_stub


class Own:
    """It keeps its count in a tensor, and may read or step another scheduler."""

    def __init__(self, optimizer, other=None, *, steps_other: bool = False, size: int = 1) -> None:
        self.optimizer, self.other, self.steps_other = optimizer, other, steps_other
        self.count = torch.zeros(size)

    def step(self) -> None:
        self.count += 1
        if self.steps_other:
            self.other.step()

    def state_dict(self) -> dict:
        return {"count": self.count}

    def load_state_dict(self, saved: dict) -> None:
        self.count.copy_(saved["count"])


class Warmup(Own):
    def step(self) -> None:
        self.count += 1
        if self.count > 2:
            self.other.step()


class TableScheduler(Own):
    def state_dict(self) -> dict:
        return super().state_dict() | {"rates": torch.ones(9)}


class TestSchedulers:
    @pytest.fixture(autouse=True)
    def parts(self, monkeypatch, tmp_path):
        use_stub(monkeypatch, tmp_path)
        self.model, self.commits = torch.nn.Linear(1, 1), []
        self.optimizers = [torch.optim.SGD([it], 1.0) for it in self.model.parameters()]
        self.first = self.optimizers[0]
        self.rates = ExponentialLR(self.first, 0.5)

    def train(self, other, *, is_listed: bool = False, **options) -> None:
        state = {"rates": self.rates, "other": other}
        listed = list(state.values()) if is_listed else None
        run = spareline.Run(self.model, self.optimizers, state=state, schedulers=listed, **options)
        for batch in run.batches(lambda _: torch.randn(1), steps=3):
            self.model(batch).backward()
            if commit := run.step():
                self.commits.append(commit)

    def test_a_listed_one_is_stepped_although_another_reads_it(self):
        self.train(reader := Own(self.first, self.rates), is_listed=True)
        assert self.rates.last_epoch == reader.count == 3

    def test_a_sequence_steps_its_members_itself(self):
        members = [ExponentialLR(self.first, 1.0), self.rates]
        self.train(SequentialLR(self.first, members, [2]), is_listed=True)
        assert self.first.param_groups[0]["lr"] == 0.5

    @pytest.mark.parametrize("is_twice", [False, True])
    def test_one_that_would_be_stepped_never_or_twice_is_refused(self, is_twice: bool):
        with pytest.raises(spareline.BadInputError, match=r"(?s)state\['rates'\].*schedulers="):
            self.train(Own(self.first, self.rates, steps_other=is_twice), is_listed=is_twice)
        assert not self.commits

    @pytest.mark.parametrize(("size", "cause"), [(1, "on_step changed"), (2, "may or may not be")])
    def test_tensors_that_on_step_advances_are_not_advanced_twice(self, size: int, cause: str):
        own = Own(self.first, size=size)
        with pytest.raises(spareline.BadInputError, match=cause):
            self.train(own, on_step=lambda _: own.step())

    def test_a_warm_up_hands_over_to_one_that_is_not_listed(self):
        self.train(warmup := Warmup(self.first, self.rates))
        assert (warmup.count, self.rates.last_epoch) == (3, 1)
        assert self.first.param_groups[0]["lr"] == 0.5

    def test_a_hand_over_to_a_listed_one_is_refused_at_the_start(self):
        with pytest.raises(spareline.BadInputError, match="which Spareline also steps"):
            self.train(Warmup(self.first, self.rates), is_listed=True)
        assert not self.commits

    def test_a_table_of_rates_is_no_average(self):
        self.train(table := TableScheduler(self.first), on_step=lambda _: None)
        assert table.count == 3

    def test_a_second_optimizers_is_not_left_out(self):
        ExponentialLR(self.optimizers[1], 0.5)
        with pytest.raises(spareline.BadInputError, match="nothing would step"):
            self.train({})
