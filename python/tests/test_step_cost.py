"""What an ordinary step asks of Python and of a GPU. These are counts, and no times."""

import pytest
import torch
from torch import nn

import spareline
from spareline._native import BadInputError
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
