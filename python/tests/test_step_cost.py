"""What an ordinary step asks of Python and of a GPU. These are counts, and no times."""

from collections import UserDict
from collections.abc import Callable
from importlib.util import find_spec
from statistics import median

import pytest
import torch
from torch import nn

import spareline
from conftest import NEEDS_GPU
from meter import Meter
from spareline._native import BadInputError
from spareline.gradients.bucketing import Bucketing
from spareline.gradients.fingerprint import fingerprint
from spareline.gradients.gradient import Offer
from spareline.gradients.inspection import Inspection
from spareline.state.state import State
from spareline.state.tables import Tables
from stub_host import StubRun


@pytest.fixture(autouse=True)
def stub_host(tmp_path, monkeypatch):
    monkeypatch.setenv("SPARELINE_DIR", str(tmp_path))
    monkeypatch.setattr("spareline.run.Connection", lambda *args, **kw: StubRun().connect(*args))


def test_writes_to_the_moments_are_counted_only_once_the_script_has_reached_them():
    model = nn.Linear(2, 1)
    run = spareline.Run(model, optimizer := torch.optim.Adam(model.parameters()))
    with pytest.raises(BadInputError, match=r"the loop changed `optimizer\.bias\.exp_avg`"):
        for batch in run.batches(lambda _: torch.ones(2), steps=6):
            model(batch).backward()
            if run.current_step == 5:
                assert run._trainer.state.versions().keys() == {"weight", "bias"}
                optimizer.state[model.bias]["exp_avg"].zero_()
            run.step()


def test_modes_are_read_from_a_module_whose_class_has_changed():
    class AlwaysEvaluating(nn.Dropout):
        training = property(lambda _: False, lambda *_: None)

    model = nn.Sequential(nn.Linear(2, 2), nn.Dropout())
    run = spareline.Run(model, torch.optim.SGD(model.parameters()))
    with pytest.raises(BadInputError, match=r"the loop has changed `1\.training`"):
        for batch in run.batches(lambda _: torch.ones(2), steps=6):
            model(batch).sum().backward()
            if (commit := run.step()) and commit.step == 4:
                model[1].__class__ = AlwaysEvaluating


def test_a_moment_that_on_step_replaces_unseen_is_part_of_the_state():
    def on_step(commit: spareline.Commit) -> None:
        if commit.step == 4:
            dict.__getitem__(optimizer.state, model.bias)["exp_avg"] = torch.zeros(1)

    model = nn.Linear(2, 1)
    run = spareline.Run(model, optimizer := torch.optim.Adam(model.parameters()), on_step=on_step)
    for batch in run.batches(lambda _: torch.ones(2), steps=4):
        model(batch).backward()
        run.step()
    assert not run._trainer.state.tensors["optimizer.bias.exp_avg"].any()


@pytest.mark.parametrize("kind", [dict, UserDict])
def test_each_replacement_in_an_optimizers_entry_is_seen(kind):
    model = nn.Linear(2, 1)
    optimizer = torch.optim.SGD(model.parameters())
    state = State(model, [optimizer], {})
    for _ in range(3):
        optimizer.state[model.bias] = entry = kind(mean=torch.zeros(1))
        for value in (1.0, 2.0):
            state.refresh()
            entry["mean"] = torch.full((1,), value)
            assert state.changed_extras() == ["optimizer.bias"]
            state.refresh()
            assert any(each is entry["mean"] for each in state.tensors.values())


@pytest.mark.parametrize("is_deep", [False, True])
def test_tables_name_each_dict_that_has_changed(is_deep):
    dicts = [{"dict": {}, "list": [0], "last": 0} for _ in range(40)]
    tables = Tables([*dicts, empty := {}], is_deep=is_deep)
    assert (tables.changed(), tables.changed()) == (list(range(41)), [])
    dicts[0]["last"] = dicts[7]["dict"]["new"] = dicts[39]["list"][0] = empty["new"] = 1
    assert tables.changed() == ([0, 7, 39, 40] if is_deep else [0, 40])


def per_step(count: Callable[[], int], rows: int, **options) -> float:
    """The stub computes every odd step twice, so this is the median of some even ones."""
    model = nn.ParameterList(torch.ones(rows, 64, device="cuda") for _ in range(8))
    optimizer = torch.optim.AdamW(model.parameters(), fused=True)
    spareline.host_local("counts", "count")
    run, counts = spareline.Run(model, optimizer, **options), {}
    for _ in run.batches(lambda _: 0, steps=15):
        counts.setdefault(run.current_step, count())
        torch.autograd.backward(list(model), [torch.empty_like(it).fill_(1) for it in model])
        run.step()
    return median(counts[step + 1] - counts[step] for step in (6, 10, 12, 14))


@NEEDS_GPU
def test_a_gpu_moves_few_gradients_beside_the_exchange(monkeypatch):
    """`test_exchange_cost.py` counts what a lane adds to the packing."""
    with Meter(monkeypatch) as meter:
        moved = per_step(lambda: meter.moved_bytes, rows=4096) / (8 * 4096 * 64 * 4)
    # The pass fills each gradient, and autograd copies it. The meter takes AdamW for four reads
    # and one write.
    plain = {"pass": 4, "AdamW": 5}
    ours = {"mark": 1, "packing": 3, "comparison, hash and norm": 2, "digests": 1 + 3 + 3}
    ours["the copy of a lone group's sum to the host"] = 1
    assert moved == pytest.approx(sum((plain | ours).values()), abs=0.1)


@pytest.mark.skipif(not find_spec("fakegpu"), reason="this needs testing/fakegpu/run")
def test_a_step_seldom_waits_for_a_gpu():
    """Only two of these find work queued: the first after the pass, and after the update."""
    import fakegpu

    assert per_step(lambda: fakegpu.counts().synchronizations, rows=2, clip_norm=1.0) <= 12


def test_a_gradient_that_is_replaced_after_its_last_comparison_is_read_again(device):
    """Spareline does that itself, for one whose placements are not yet those of its parameter."""
    parameters = [nn.Parameter(torch.ones(size, device=device)) for size in (3, 0, 5)]
    cut, device = Bucketing(parameters), torch.device(device)
    inspection = Inspection(cut, device, is_fused=False)

    def offers() -> list[Offer]:
        return [Offer([parameters[it].grad for it in each.members], None) for each in cut.buckets]

    for each in parameters:
        each.grad = torch.ones_like(each)
    marks = inspection.hash_some([2, 0, 1], [parameters[it].grad for it in (2, 0, 1)])
    assert inspection.hash_all()[[2, 0, 1]].equal(marks)
    parameters[2].grad = 2 * parameters[2].grad
    hashes, (squares, _) = inspection.finish(offers())
    assert hashes.tolist() == [fingerprint(cut, 0, *offers(), device)] != [marks.sum()]
    assert float(squares) == pytest.approx(3 + 5 * 4)


def test_a_script_can_use_a_copy_of_the_optimizers_state():
    model = nn.Linear(2, 1)
    run = spareline.Run(model, optimizer := torch.optim.Adam(model.parameters()))
    for batch in run.batches(lambda _: torch.ones(2), steps=2):
        model(batch).backward()
        run.step()
    assert optimizer.state.copy()[model.bias]["step"] == 2
