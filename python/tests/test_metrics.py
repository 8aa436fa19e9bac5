"""The statistics of `run.step`, summed over the groups."""

import pytest
import torch

import spareline
from spareline import Maximum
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
    metrics.read(floats, groups, "tokens")
    assert metrics.unpack(sum([floats] * groups)) == {"count": groups * (2**bits - 1)}
    with pytest.raises(spareline.BadInputError, match="too large"):
        metrics.read(metrics.pack(Metrics(stats={"count": 2**bits}), None)[1], groups, "tokens")


def test_a_maximum_is_that_of_the_batches_that_the_step_has():
    def metrics(row: int, values: list[float]) -> Metrics:
        maxima = {"heads": Maximum(torch.tensor(values), 3), "one": Maximum(values[0], 3)}
        return Metrics(stats={"count": 2}, maxima=maxima, batch_group=row)

    form = MetricsFormat(metrics(0, [0.0, 0.0]), torch.device("cpu"))
    batches = metrics(0, [-3.0, 0.1]), metrics(2, [-2.0, -torch.inf])
    stats = form.unpack(sum(form.pack(it, None)[1] for it in batches))
    assert stats.pop("heads").equal(torch.tensor([-2.0, 0.1]))
    assert stats == {"count": 4, "one": -2.0}
    with pytest.raises(spareline.BadInputError, match="more than 3 batches"):
        form.pack(metrics(3, [0.0, 0.0]), None)
    with pytest.raises(spareline.BadInputError, match=r"stats\['heads'\] is missing, new"):
        form.pack(metrics(0, [0.0]), None)


def test_a_maximum_covers_the_ranks_that_have_it():
    ranks = [Metrics(maxima={"first": Maximum(-1.0, 2)}), Metrics(maxima={"last": Maximum(5.0, 2)})]
    merged = MetricsFormat.merge(list(map(MetricsFormat.describe, ranks)), 0, [0])
    form, other = MetricsFormat.of_group(merged, torch.device("cpu")), torch.tensor([-torch.inf, 5])
    _, floats = form.pack(ranks[0], lambda it: it, other.maximum)
    assert form.unpack(floats) == {"first": -1.0, "last": 5.0}
