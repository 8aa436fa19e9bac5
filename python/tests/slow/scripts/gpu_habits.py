"""A small GPT as people train one on a GPU, with one kind of trouble: FOLDER HABIT TROUBLE.

Several processes share one GPU. Each passes for another machine, so NCCL uses sockets.
"""

import hashlib
import os
import sys
import time
from pathlib import Path

os.environ["NCCL_HOSTID"] = f"process-{os.getpid()}"
os.environ.update(
    NCCL_SOCKET_IFNAME="lo", NCCL_IB_DISABLE="1", LOCAL_RANK="0", CUBLAS_WORKSPACE_CONFIG=":4096:8"
)
sys.path.insert(0, "examples")

import torch
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader

import spareline
from model import GPT, Text

folder, habit, trouble = Path(sys.argv[1]), sys.argv[2], sys.argv[3]
DEVICE, STEPS = os.environ.get("DEVICE", "cuda"), 60
CONTEXT = 1024 if habit == "flash" else 64
torch.use_deterministic_algorithms(habit != "flash")
torch.manual_seed(0)
if habit == "fsdp":
    spareline.init_process_group()
model = GPT(128, 2, CONTEXT).to(DEVICE, torch.bfloat16 if habit == "bf16" else None)
if habit == "fsdp":
    from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

    for module in *model.blocks, model:
        fully_shard(module, mp_policy=MixedPrecisionPolicy(torch.bfloat16, torch.float32))
if habit == "capturable":
    optimizer = torch.optim.AdamW(
        model.parameters(), lr=torch.tensor(2e-3, device=DEVICE), capturable=True
    )
else:
    optimizer = torch.optim.AdamW(model.parameters(), lr=2e-3, fused=True)
scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, start_factor=0.1, total_iters=20)
modes = {"compile": "default", "graphs": "reduce-overhead"}
forward = torch.compile(model, mode=modes[habit]) if habit in modes else model
loader = DataLoader(
    Text(CONTEXT),
    batch_size=4,
    shuffle=True,
    pin_memory=DEVICE == "cuda",
    num_workers=2 if habit == "workers" else 0,
)
run = spareline.Run(model, optimizer, state={"scheduler": scheduler}, clip_norm=1.0)


def strikes(kind: str) -> bool:
    """`kind-once` strikes one host, and `kind-batch` strikes wherever that batch is computed."""
    if run.is_warmup_pass or (run.batch_id.group, run.batch_id.batch) != (1, 20):
        return False
    is_first = not (folder / "struck").exists()
    if trouble == f"{kind}-batch" or (trouble == f"{kind}-once" and is_first):
        (folder / "struck").touch()
        return True
    return False


def train_step(batch: list[torch.Tensor]) -> None:
    inputs, targets = (tensor.to(DEVICE, non_blocking=True) for tensor in batch)
    time.sleep(0.1)
    if strikes("token"):
        inputs = (
            inputs + 1000
        )  # Beyond the vocabulary: an IndexError on a CPU, a device-side assert on a GPU.
    if strikes("memory"):
        torch.empty(1 << 42, dtype=torch.uint8, device=DEVICE)
    if strikes("hang"):
        torch.cuda._sleep(10**12)
    with torch.autocast(DEVICE, torch.bfloat16, enabled=habit not in ("bf16", "fsdp")):
        loss = cross_entropy(forward(inputs).flatten(0, 1).float(), targets.flatten())
    loss.backward()
    run.step(loss)


run.train(train_step, loader, steps=STEPS)
local = [it.to_local() if habit == "fsdp" else it for it in model.parameters()]
weights = b"".join(it.detach().float().cpu().numpy().tobytes() for it in local)
rank = torch.distributed.get_rank() if habit == "fsdp" else 0
(folder / f"weights-{rank}-{hashlib.sha256(weights).hexdigest()[:12]}").touch()
