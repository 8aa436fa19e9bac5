"""Trains a model whose gradient has 4 MB. `ports_script.py DEVICE BUCKETS [apart]`

With `apart` it has 64 MB, and h0 has another address than the rest, as on a machine of its own.
"""

import os
import sys

import torch

import spareline
from spareline.gradients import bucketing

device, bucketing._BUCKETS_WANTED, bucketing._BUCKET_FLOATS_MIN = sys.argv[1], int(sys.argv[2]), 64
if device == "cuda":
    torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
else:
    # `test_ports` has made an interface for each host.
    os.environ["GLOO_SOCKET_IFNAME"] = f"data{os.environ['SPARELINE_NAME'][1:]}"
is_apart = "apart" in sys.argv
if is_apart and os.environ["SPARELINE_NAME"] == "h0":
    os.environ["SPARELINE_ADVERTISE"] = "127.0.0.2"
floats = 1 << (20 if is_apart else 16)
model = torch.nn.ParameterList(torch.zeros(floats) for _ in range(16)).to(device)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1.0))
for batch in run.batches(lambda _: torch.ones(1), steps=1_000_000):
    (sum(each.sum() for each in model) * batch.to(device)).sum().backward()
    run.step()
