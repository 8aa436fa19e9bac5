"""Notes what was imported before the script began. It sets a variable amid its own imports."""

import os
import sys
from pathlib import Path

EARLY = [name for name in ("torch", "torch._dynamo") if name in sys.modules]
Path(sys.argv[1], f"early-{os.getpid()}").write_text(" ".join(EARLY))

import torch  # noqa: E402

os.environ["TORCHDYNAMO_DISABLE"] = "1"

from torch.distributed.fsdp import fully_shard  # noqa: E402

import spareline  # noqa: E402

spareline.init_process_group("gloo", process_groups="native")
torch.manual_seed(0)
model = fully_shard(torch.nn.Linear(4, 4))
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.001))


def train_step(batch: torch.Tensor) -> None:
    loss = model(batch).square().mean()
    loss.backward()
    run.step(loss)


run.train(train_step, lambda _: torch.randn(2, 4), steps=1_000_000)
