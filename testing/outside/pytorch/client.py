"""A training script that writes down what it gives to Spareline, and what it gets back."""

import argparse
import json
import os
import time
from pathlib import Path

import torch
from recipe import POSITIONS_MAX, Model, Training
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor

import spareline

PASS_S = 0.2

parser = argparse.ArgumentParser()
parser.add_argument("folder", type=Path)
parser.add_argument("--device", default="cpu")
parser.add_argument("--share-gpu", action="store_true")
args = parser.parse_args()

is_sharded = int(os.environ["WORLD_SIZE"]) > 1
if args.device == "cuda" and torch.cuda.device_count() == 1:
    # NCCL accepts several ranks on one GPU only if each passes for another machine.
    os.environ.update(NCCL_HOSTID=f"process-{os.getpid()}", NCCL_IB_DISABLE="1")
elif args.device == "cuda" and not args.share_gpu:
    torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
model = Model(is_sharded).to(args.device)
if is_sharded:
    spareline.init_process_group()
    size = torch.distributed.get_world_size()
    fully_shard(model, mesh=torch.distributed.device_mesh.init_device_mesh(args.device, (size,)))
training = Training(model)
#: The batches since the last commit. A host that checks another's batch has several.
computed: list[int] = []
diary = (args.folder / f"{os.environ['SPARELINE_NAME']}-{os.getpid()}.jsonl").open("a", buffering=1)


def note(event: str, **fields: object) -> None:
    rank = torch.distributed.get_rank() if is_sharded else 0
    diary.write(json.dumps({"event": event, "t": time.time(), "rank": rank, **fields}) + "\n")


def fingerprint() -> str:
    return training.fingerprint(lambda it: it.to_local() if isinstance(it, DTensor) else it)


def on_step(commit: spareline.Commit) -> None:
    training.after_update(commit.groups)
    if not run.is_warmup_pass:
        uses = commit.stats["uses"]
        note(
            "applied",
            step=commit.log_step,
            updates=commit.step,
            uses=[[at, int(uses[at])] for at in uses.nonzero().flatten().tolist()],
        )


def train_step(batch: spareline.BatchId) -> None:
    position, before = batch.batch * batch.groups + batch.group, fingerprint()
    time.sleep(PASS_S)
    loss = model(position, batch.rank)
    loss.backward()
    uses = torch.zeros(POSITIONS_MAX, dtype=torch.int64)
    uses[position] = 1
    computed.append(position)
    # A warm-up pass gets a commit if the main group was lost before it had finished that step.
    event = "repeated" if run.is_warmup_pass else "stepped"
    if commit := run.step(loss, stats={"uses": uses}):
        note(event, step=commit.log_step, computed=computed, before=before, after=fingerprint())
        computed.clear()


state = {"scheduler": training.scheduler, "tally": training.tally}
run = spareline.Run(model, training.optimizer, state=state, on_step=on_step)
run.train(train_step, lambda batch: batch)
