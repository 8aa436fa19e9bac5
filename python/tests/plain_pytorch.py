"""Runs a script on plain PyTorch: one process for each group, and the body once for each step.

    python plain_pytorch.py GROUPS SCRIPT

It stands in for the `spareline` package, which only names the batches and the seeds.
"""

import contextlib
import multiprocessing
import os
import pickle
import runpy
import sys
from functools import reduce
from types import ModuleType

import torch

from spareline import BatchId, Commit
from spareline.data.batch import derive_seed, seed_everything

GROUPS, SCRIPT = int(sys.argv[1]), sys.argv[2]
CONTEXT = multiprocessing.get_context("fork")
QUEUES = [[CONTEXT.Queue() for _ in range(GROUPS)] for _ in range(GROUPS)]


class Run:
    group = 0
    is_warmup_pass = False

    def __init__(
        self, model, optimizer, *, state=None, schedulers=None, clip_norm=None, on_step=None
    ):
        self.model, self.clip_norm, self.on_step = model, clip_norm, on_step
        self.optimizers = optimizer if isinstance(optimizer, list) else [optimizer]
        found = [it for it in (state or {}).values() if hasattr(it, "get_last_lr")]
        self.schedulers = found if schedulers is None else schedulers
        self.is_main = self.is_main_group = self.group == 0
        self.current_step, self.is_stopped = 1, False
        #: A script that calls `zero_grad` itself sets this.
        self.keeps_gradients = False

    def batches(self, source, steps):
        for self.current_step in range(1, steps + 1):
            self.batch_id = BatchId(self.group, self.current_step - 1, 0, GROUPS, 1, 0)
            seed_everything(self.batch_id.seed_for("data"))
            batch = source(self.batch_id)
            seed_everything(self.batch_id.seed)
            yield batch
            if any(self.gather(self.is_stopped)):
                return

    def train(self, step, source, steps):
        for batch in self.batches(source, steps):
            step(batch)

    def step(self, loss=None):
        parameters, buffers = list(self.model.parameters()), list(self.model.buffers())
        loss = 0.0 if loss is None else float(loss.detach())
        gradients, of_groups, losses = zip(
            *self.gather(([p.grad for p in parameters], buffers, loss)), strict=False
        )
        for parameter, each in zip(parameters, zip(*gradients, strict=False), strict=False):
            present = [it.to_dense().float() for it in each if it is not None]
            parameter.grad = (
                (reduce(torch.add, present) / GROUPS).to(parameter) if present else None
            )
        for buffer, value in zip(buffers, of_groups[0], strict=False):
            if not buffer.equal(value):
                buffer.copy_(value)
        seed_everything(derive_seed(self.current_step, "update"))
        if self.clip_norm is not None:
            torch.nn.utils.clip_grad_norm_(parameters, self.clip_norm)
        for each in [*self.optimizers, *self.schedulers]:
            each.step()
        if not self.keeps_gradients:
            self.model.zero_grad()
        commit = Commit(self.current_step, GROUPS, sum(losses) / GROUPS, None)
        if self.on_step is not None:
            self.on_step(commit)
        return commit

    def stop(self):
        self.is_stopped = True

    def evaluating(self):
        return contextlib.nullcontext()

    def gather(self, ours):
        for queue in QUEUES[self.group]:
            queue.put(pickle.dumps(ours))
        return [pickle.loads(QUEUES[other][self.group].get(timeout=60)) for other in range(GROUPS)]


def main(group: int) -> None:
    Run.group = group
    os.environ.update(RANK=str(group), WORLD_SIZE=str(GROUPS))
    fake = sys.modules["spareline"] = ModuleType("spareline")
    fake.Run, fake.data_parallel_size, fake.skip_checks = Run, lambda: GROUPS, lambda *_: None
    fake.host_local = lambda *_: None
    runpy.run_path(SCRIPT, run_name="__main__")


processes = [CONTEXT.Process(target=main, args=[group]) for group in range(GROUPS)]
for process in processes:
    process.start()
for process in processes:
    process.join()
sys.exit(any(process.exitcode for process in processes))
