"""A loop of one's own. It saves result.json after the loop, as the documents advise."""

# ruff: noqa: E402
import json
import os
import signal
import sys
import time
from pathlib import Path

OUT, OPTIONS = Path(sys.argv[1]), json.loads(sys.argv[2])
if os.environ["LOCAL_RANK"] == OPTIONS.get("broken_device"):
    time.sleep(1)
    raise RuntimeError("CUDA error: uncorrectable ECC error encountered")
if OPTIONS.get("typo"):
    import no_such_module  # noqa: F401
while (OUT / f"slow-start-{os.environ['SPARELINE_NAME']}").exists():
    time.sleep(0.1)

import torch
from torch.utils.data import DataLoader, Dataset

import spareline


def once(name: str) -> bool:
    try:
        (OUT / name).touch(exist_ok=False)
    except FileExistsError:
        return False
    return True


def sample(index: int) -> torch.Tensor:
    if index in OPTIONS.get("unreadable", ()):
        raise ValueError(f"sample {index} is a damaged file")
    return torch.randn(4, generator=torch.Generator().manual_seed(index))


class Points(Dataset):
    def __len__(self) -> int:
        return OPTIONS.get("samples", 1000)

    def __getitem__(self, index: int) -> torch.Tensor:
        return sample(index)


def build_loader(shard: spareline.StreamShard):
    files = OPTIONS.get("files", 6)
    for file in range(files)[shard.index :: shard.count]:
        for index in range(file, OPTIONS["stream"], files):
            time.sleep(OPTIONS.get("load_s", 0))
            yield sample(index).unsqueeze(0)


torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)


def on_step(commit):
    time.sleep(OPTIONS.get("update_s", 0))
    if commit.step == OPTIONS.get("stop_at"):
        run.stop()


run = spareline.Run(model, optimizer, on_step=on_step)


def train_step(batch):
    time.sleep(OPTIONS.get("step_s", 0.02))
    loss = (model(batch) - batch.sum(1, keepdim=True) * OPTIONS.get("slope", 1)).abs().mean()
    loss.backward()
    if (commit := run.step(loss)) and run.is_main:
        with open(OUT / "logged", "a") as file:
            print(commit.step, file=file)
        if commit.step == OPTIONS.get("exit_at"):
            sys.exit(0)
        if commit.step == OPTIONS.get("bad_evaluation"):
            with run.evaluating():
                raise KeyError("a bug in the evaluation")


if "stream" in OPTIONS:
    data = spareline.Stream(build_loader)
else:
    workers = OPTIONS.get("workers", 0)
    data = DataLoader(Points(), 8, shuffle=OPTIONS.get("shuffle", True), num_workers=workers)
run.train(train_step, data, steps=OPTIONS.get("steps"), epochs=OPTIONS.get("epochs"))

if run.is_main:
    text = json.dumps({"step": run.current_step, "weight": model.weight.flatten().tolist()})
    if OPTIONS.get("save") == "raises":
        raise OSError(28, "No space left on device")
    with open(OUT / "result.json", "w") as file:
        file.write(text[:10])
        file.flush()
        if OPTIONS.get("save") == "killed" and once("fault"):
            time.sleep(1)
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(OPTIONS.get("save_s", 0))
        file.write(text[10:])
