"""What PyTorch's profiler shows of Spareline's work."""

import torch

import spareline
from trainer_faults import use_stub


def test_a_trace_has_the_parts_of_a_step(monkeypatch, tmp_path):
    use_stub(monkeypatch, tmp_path)
    model, profiler = torch.nn.Linear(2, 1), torch.profiler.profile()
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))
    with profiler:
        for inputs in run.batches(lambda it: torch.full([2], it.batch + 1.0), steps=2):
            model(inputs).sum().backward()
            run.step()
    names = {it.key for it in profiler.key_averages()}
    assert names >= {f"spareline.{it}" for it in ("checks", "exchange", "wait", "apply")}
