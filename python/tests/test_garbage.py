"""A model of many tensors brings on no full garbage collections, which stall every host."""

import gc
from statistics import median

import torch
from torch import nn

import spareline
from stub_host import StubRun

TENSORS = 1000


def test_no_object_for_each_gradient_grows_old(tmp_path, monkeypatch):
    monkeypatch.setenv("SPARELINE_DIR", str(tmp_path))
    monkeypatch.setattr("spareline.run.Connection", StubRun().connect)
    model = nn.ParameterList(torch.ones(1024) for _ in range(TENSORS))
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01), clip_norm=1.0)
    spareline.host_local("promoted")
    promoted = []

    def count_young_tensors(phase: str, info: dict) -> None:
        if phase == "start" and info["generation"] and run.current_step > 8:
            young = gc.get_objects(0) + gc.get_objects(1)
            promoted.append(sum(type(each) is torch.Tensor for each in young))

    gc.callbacks.append(count_young_tensors)
    try:
        for _ in run.batches(lambda _: 0, steps=20):
            torch.stack(list(model)).square().sum().backward()
            run.step()
    finally:
        gc.callbacks.remove(count_young_tensors)
    # Now and then a sweep meets the work of another thread. A full collection takes dozens.
    assert median(promoted) < TENSORS // 4
