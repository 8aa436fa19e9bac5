"""The statistics of `run.step`, summed over the groups."""

import pytest
import torch

import spareline
from spareline.training.metrics import Metrics, MetricsFormat
from trainer_faults import use_stub


@pytest.mark.parametrize(
    ("value", "is_exact"),
    [
        (2**53 - 1, True),
        (-(2**52) - 1, True),
        (2**53 + 1, False),
        (-(2**53) - 1, False),
        (2**70, False),
        (torch.tensor([1, 2**62 + 1]), False),
    ],
)
def test_an_integer_is_summed_exactly_or_refused(monkeypatch, tmp_path, value, is_exact):
    use_stub(monkeypatch, tmp_path)
    model, sums = torch.nn.Linear(2, 1), []
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))

    def train() -> None:
        for inputs in run.batches(lambda _: torch.ones(2), steps=1):
            model(inputs).sum().backward()
            if commit := run.step(stats={"flops": value, "large": 1e30}):
                sums.append(commit.stats["flops"])

    if is_exact:
        train()
    else:
        with pytest.raises(spareline.BadInputError, match=r"stats\['flops'\] has an integer"):
            train()
    assert sums == [value] * is_exact


@pytest.mark.parametrize(("groups", "bits"), [(128, 53), (129, 52), (4096, 48)])
def test_the_largest_integers_of_many_groups_are_not_rounded(groups, bits):
    largest = Metrics(stats={"count": 2**bits - 1})
    metrics = MetricsFormat(largest, torch.device("cpu"))
    _, floats = metrics.pack(largest, None)
    metrics.read_divisor(floats, groups)
    assert metrics.unpack(sum([floats] * groups)) == {"count": groups * (2**bits - 1)}
    with pytest.raises(spareline.BadInputError, match="too large"):
        metrics.read_divisor(metrics.pack(Metrics(stats={"count": 2**bits}), None)[1], groups)
