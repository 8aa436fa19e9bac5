"""Trains a model whose gradient has 4 MB. `ports_script.py DEVICE BUCKETS`"""

import os
import sys

import torch

import spareline
from spareline.gradients import layout

device, layout._BUCKETS_WANTED, layout._BUCKET_FLOATS_MIN = sys.argv[1], int(sys.argv[2]), 64
if device == "cuda":
    torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
else:
    # `test_ports` has made an interface for each host.
    os.environ["GLOO_SOCKET_IFNAME"] = f"data{os.environ['SPARELINE_NAME'][1:]}"
model = torch.nn.ParameterList(torch.zeros(1 << 16) for _ in range(16)).to(device)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1.0))
for batch in run.batches(lambda _: torch.ones(1), steps=1_000_000):
    (sum(each.sum() for each in model) * batch.to(device)).sum().backward()
    run.step()
