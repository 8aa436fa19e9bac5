"""An export has the names and the tensors of the model's `state_dict`, or says which it lacks."""

import json
import subprocess

import pytest
import torch
import torch.distributed.checkpoint as dcp
from safetensors import safe_open
from safetensors.torch import load_file

from cluster import SPARELINE, Cluster
from spareline import convert

WRAPPED = """
import torch, spareline
from torch import nn

class Wrapper(nn.Module):
    def state_dict(self, **options):
        converted = {"packed": (torch.ones(1),), "turned": self.turned.t()}
        return self.inner.state_dict(**options) | converted

torch.manual_seed(0)
model = Wrapper()
model.register_buffer("turned", torch.zeros(2, 2))
model.inner = nn.Sequential(*(nn.Linear(2, 2, bias=False) for _ in range(3)))
model.inner[1].requires_grad_(False)
model.inner[2].weight = model.inner[0].weight
state = {"run": {"tokens": 7}, "step": {"best": 0.5}, "awaited": {"count": 1}}
run = spareline.Run(model, torch.optim.Adam(model.inner[0].parameters()), state=state)
for batch in run.batches(lambda _: torch.randn(2), steps=2):
    model.inner(batch).sum().backward()
    run.step()
"""


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_an_export_follows_the_state_dict(cluster: Cluster):
    (script := cluster.out / "wrapped.py").write_text(WRAPPED)
    cluster.launch("--groups 1 --spares 1 --coordinators 1", script)
    cluster.finish()
    assert sorted(cluster.export()) == ["0.weight", "1.weight", "turned"]

    file, options = cluster.out / "all", ["--optimizer", "--dtype=bfloat16"]
    command = [SPARELINE, "checkpoint", "export", file, f"--store={cluster.dir}/store", *options]
    said = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    assert "lacks `packed`" in said
    assert "state_dict converts or copies `turned`," in said
    tensors = load_file(file)
    assert tensors["0.weight"].dtype == tensors["1.weight"].dtype == torch.bfloat16
    with safe_open(file, "pt") as opened:
        metadata = opened.metadata()
    assert metadata["spareline.step"] == "2"
    assert json.loads(metadata["spareline.state.run"]) == {"dict": {"tokens": 7}}
    assert json.loads(metadata["spareline.state.step"]) == {"dict": {"best": 0.5}}

    convert.to_dcp(file, folder := cluster.out / "dcp")
    keys = dcp.FileSystemReader(folder).read_metadata().state_dict_metadata
    expected = {"model.turned", *(f"model.{i}.weight" for i in range(3))}
    assert {it for it in keys if it.startswith("model.")} == expected
