"""Trains recipes through a kill and a blackout, and compares them with plain PyTorch.

    python experiments/ported_scripts/compare.py OUT Vision NanoGpt ...

The reference follows the step log, and treats each step as DistributedDataParallel would.
"""

import signal
import sys
from collections import Counter
from functools import reduce
from pathlib import Path

import recipes
import torch
import torch.distributed as dist
from torch.utils.data import default_collate

from spareline import BatchId
from spareline.data.batch import seed_everything

sys.path.append(str(Path(__file__).parents[2] / "python/tests"))
from cluster import Cluster


def follow(rank: int, name: str, log: list[list[int]], groups: int, out: Path) -> None:
    torch.set_num_threads(1)
    kind = getattr(recipes, name)
    if kind.ranks > 1:
        dist.init_process_group("gloo", f"file://{out}/store", rank=rank, world_size=kind.ranks)
    recipe, earlier = kind(), Counter()
    model, ranks = recipe.model, getattr(kind, "data_ranks", kind.ranks)
    stream = list(recipe.source()) if kind is recipes.Streaming else None
    for step, listed in enumerate(log, 1):
        before, passes = [buffer.clone() for buffer in model.buffers()], []
        for group in listed:
            part = BatchId(group, earlier[group], rank * ranks // kind.ranks, groups, ranks, 0)
            seed_everything(part.seed_for("data"))
            samples = [recipes.Vectors()[index] for index in part.indices(recipes.BATCH, 200)]
            batch = stream[part.batch * groups + group] if stream else default_collate(samples)
            seed_everything(part.seed)
            model.zero_grad()
            set_buffers(model, before)
            recipe.backward(*batch, step)
            buffers = [buffer.clone() for buffer in model.buffers()]
            passes.append(([parameter.grad for parameter in model.parameters()], buffers))
        earlier.update(listed)
        set_buffers(model, passes[0][1])
        for index, parameter in enumerate(model.parameters()):
            parts = [each[index].float() for each, _ in passes if each[index] is not None]
            if parts:
                average = reduce(torch.add, parts) / len(listed)
                parameter.grad = torch.empty_like(parameter).copy_(average)
        recipe.after_backward()
        if recipe.clip_norm:
            torch.nn.utils.clip_grad_norm_(model.parameters(), recipe.clip_norm)
        for optimizer in recipe.optimizers:
            optimizer.step()
        if scheduler := recipe.state.get("scheduler"):
            scheduler.step()
        if recipe.on_step:
            recipe.on_step(step)
        recipe.after_step(step)
    result = recipe.result()
    if rank == 0:
        torch.save(result, out / "plain.pt")


def set_buffers(model, values) -> None:
    for buffer, value in zip(model.buffers(), values, strict=True):
        buffer.copy_(value)


def compare(name: str, out: Path) -> str:
    out.mkdir(parents=True)
    cluster, ranks = Cluster(out), getattr(recipes, name).ranks
    groups = 3 if ranks == 1 else 2
    options = f"--groups {groups} --hosts-per-group {ranks} --spares 1 --min-groups 1"
    try:
        cluster.launch(options, recipes.__file__, name, out)
        cluster.train(groups, 6)
        cluster.send(signal.SIGKILL, cluster.holder(0))
        cluster.until("step 28", lambda: 28 in cluster.commits())
        cluster.black_out()
        cluster.launch(options, recipes.__file__, name, out)
        cluster.finish()
    except AssertionError:
        errors = [line for line in cluster.output().splitlines() if "Error" in line]
        return f"ended with {errors[-1] if errors else cluster.output()[-600:]}"
    finally:
        cluster.close()
    log = cluster.log()
    torch.multiprocessing.spawn(follow, (name, log, groups, out), ranks)
    ours, plain = torch.load(out / "spareline.pt"), torch.load(out / "plain.pt")
    worst = max(float((ours[key].double() - plain[key].double()).abs().max()) for key in plain)
    short = sum(len(listed) < groups for listed in log)
    return f"largest difference {worst:.2g}; {short} of {len(log)} steps lacked a group"


if __name__ == "__main__":
    for name in sys.argv[2:]:
        print(f"{name}: {compare(name, Path(sys.argv[1]) / name)}", flush=True)
