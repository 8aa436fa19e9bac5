"""A loader follows what updates do to its data, as in plain PyTorch, or the script is refused."""

import multiprocessing
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch.utils.data import ConcatDataset, DataLoader, Dataset, IterableDataset, Subset

from spareline import BadInputError, Run
from spareline.checks.data_values import DataWatch
from test_repeated_work import climber, run_of, stub  # noqa: F401

pytestmark = pytest.mark.usefixtures("stub")


class Labels(Dataset):
    def __init__(self) -> None:
        self.labels, self.soft = torch.ones(100), None
        self.targets, self.weights = [1] * 100, np.full((50, 2), np.nan)
        self.images, self.paths = np.zeros((9, 9)).T, np.array(["a"] * 50, object)
        self.transform = SimpleNamespace(transforms=[SimpleNamespace(size=1)])

    def __len__(self) -> int:
        return len(self.labels)

    def __getitem__(self, index: int) -> torch.Tensor:
        return self.labels[index]


def trained_on(model: torch.nn.Module, run: Run, loader: DataLoader) -> list[float]:
    seen = []
    for batch in run.batches(loader, steps=5):
        (-model(torch.ones(1))).sum().backward()
        seen += batch.flatten().tolist()[:1] if run.step() else []
    return seen


@pytest.mark.parametrize(
    "change",
    [
        lambda it: setattr(it, "soft", torch.ones(100)),
        lambda it: setattr(it.transform.transforms[0], "size", 2),
        lambda it: it.labels[50:].zero_(),
        lambda it: it.targets.__setitem__(70, 0),
        lambda it: it.weights[40:].fill(0),
        lambda it: it.images[8:].fill(1),
        lambda it: it.paths[40:].fill("b"),
    ],
    ids=["from None", "deep", "tail", "list", "array", "transposed", "objects"],
)
def test_the_workers_start_anew_after_a_change(change):
    watch = DataWatch(DataLoader(Subset(ConcatDataset([data := Labels()]), [0]), num_workers=1))
    assert not watch.has_changed()
    change(data)
    assert watch.has_changed() and not watch.has_changed()


def test_a_dataset_that_grows_is_refused():
    def on_step(commit) -> None:
        curriculum["samples"] += commit.step == 2

    class Growing(Labels):
        def __len__(self) -> int:
            return curriculum["samples"]

    model, curriculum = climber(), {"samples": 4}
    run = run_of(model, state={"it": curriculum}, on_step=on_step)
    with pytest.raises(BadInputError, match="from 4 to 5"):
        trained_on(model, run, DataLoader(Growing()))


def test_a_loaders_worker_is_refused_the_current_step():
    run = run_of(model := climber())
    loader = DataLoader(range(8), num_workers=1, collate_fn=lambda _: torch.ones(run.current_step))
    with pytest.raises(BadInputError, match="current_step"):
        trained_on(model, run, loader)
    # The garbage collector would close the pipes of these unused workers twice.
    assert not multiprocessing.active_children()


def test_a_stream_that_holds_the_model_reads_the_present_weights():
    class Labelled(IterableDataset):
        def __init__(self, model: torch.nn.Linear) -> None:
            self.model = model

        def __iter__(self):
            return (torch.tensor([self.model.weight[0].item(), it]) for it in range(100))

    run = run_of(model := climber())
    assert trained_on(model, run, DataLoader(Labelled(model))) == [0, 1, 2, 3, 4]


def test_a_compiled_function_reads_the_current_step():
    run = run_of(climber())
    scaled = torch.compile(lambda it: it * run.current_step, backend="eager", fullgraph=True)
    assert scaled(torch.ones(())) == run.current_step


def test_a_write_of_the_same_values_is_no_change():
    """Each pass begins with such a write to the model's buffers, and a dataset may hold one."""
    watch = DataWatch(DataLoader(data := Labels(), num_workers=1))
    data.labels.fill_(1)
    assert not watch.has_changed()


@pytest.mark.parametrize(
    "shared",
    [
        lambda: np.ctypeslib.as_array(multiprocessing.RawArray("f", 100)),
        lambda: np.frombuffer(multiprocessing.RawArray("f", 100), np.float32),
        lambda: torch.zeros(100).share_memory_().numpy(),
    ],
    ids=["as_array", "frombuffer", "tensor"],
)
def test_a_cache_that_the_workers_fill_does_not_end_them(shared):
    (data := Labels()).cache = shared().reshape(50, 2)
    watch = DataWatch(DataLoader(data, num_workers=1))
    data.cache[40] = 1
    assert not watch.has_changed()
