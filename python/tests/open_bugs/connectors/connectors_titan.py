"""Runs the recipes of examples/titan under Spareline or on plain torchtitan. It needs $PROJECT and $TORCHTITAN."""

import os

from connectors_lab import PROJECT, TOP, Job

ENV = os.environ | {
    "PYTHONPATH": f"{os.environ['TORCHTITAN']}:{PROJECT}/examples/titan",
    "GLOO_SOCKET_IFNAME": "lo",
    "TMPDIR": str(TOP),
}

HEAD = """
import json, os, signal, sys, time
from dataclasses import dataclass, replace
import on_cpu, recipes, torch, torch.distributed as dist
from torchtitan.components.checkpointer import CheckpointManager
from torchtitan.config.parallelism import ParallelismConfig
from torchtitan.observability import metrics
from torchtitan.observability.logging import init_logger
PLAIN, GROUPS = sys.argv[1] == "plain", int(sys.argv[2])
torch.Tensor.bfloat16 = torch.Tensor.float  # The experts' rounding would hide small differences.
def say(kind, **values):
    with open("said.jsonl", "a") as file:
        file.write(json.dumps({"kind": kind, "pid": os.getpid(), **values}, default=float) + "\\n")
def log(self, values, step, log=metrics.TensorBoardLogger.log):
    say("validation" if "validation_metrics/loss" in values else "step", step=step, **values)
    log(self, values, step)
metrics.TensorBoardLogger.log = log
def layout(fsdp=1, tp=1, pp=1, ep=1, **more):
    return ParallelismConfig(data_parallel_replicate_degree=GROUPS, data_parallel_shard_degree=fsdp, tensor_parallel_degree=tp,
                             pipeline_parallel_degree=pp, expert_parallel_degree=ep, **more)
def usual(config, steps=12):
    config.dump_folder, config.training.steps = "out", steps
    config.metrics = replace(config.metrics, log_freq=1, enable_tensorboard=True)
    config.checkpointer = CheckpointManager.Config(interval=100_000)
    return config
init_logger()
"""
TAIL = """
if PLAIN:
    (trainer := config.build()).train()
    trainer.close()
else:
    from spareline.integrations.torchtitan import with_spareline
    with_spareline(config).build().train()
"""


def spareline(name, recipe, flags="", groups=2, ranks=1):
    shape = f"--dir run --groups {groups} --min-groups {groups} --hosts-per-group {ranks} --spares {int(groups * ranks == 1)} --coordinators 1 --seed 0"
    return Job(
        name,
        HEAD + recipe + TAIL,
        f"spareline run {shape} {flags} main.py spareline {groups}".split(),
        ENV,
    )


def plain(name, recipe, groups=2, ranks=1):
    launch = f"python -m torch.distributed.run --rdzv-backend=c10d --rdzv-endpoint=127.0.0.1:0 --local-addr=127.0.0.1 --nproc-per-node={groups * ranks}"
    return Job(name, HEAD + recipe + TAIL, f"{launch} main.py plain {groups}".split(), ENV)
