"""One plain PyTorch process that follows a step log with rewinds, resizes, skips and new settings.

It deals the batches by the rules of docs/CHANGES.md, and shares no code with the coordinator.
"""

import copy
import warnings
from collections import Counter
from itertools import count, islice

import torch

import reference
import workload
from cluster import Cluster, lines
from spareline import BatchId


class Deal:
    """Gives each group its next position in the data."""

    def __init__(self, groups: int) -> None:
        self.used: set[int] = set()
        self.resize(groups)

    def resize(self, groups: int) -> None:
        self.used_before, self.groups, self.turns = set(self.used), groups, Counter()

    def take(self, group: int) -> int:
        unused = (it for it in count() if it not in self.used_before)
        position = next(islice(unused, self.turns[group] * self.groups + group, None))
        assert position not in self.used
        self.used.add(position)
        self.turns[group] += 1
        return position


def follow(
    cluster: Cluster,
    groups: int,
    ranks: int,
    settings=((0.01, 0.5),),
    *,
    until: int | None = None,
    is_bad=lambda position: False,
):
    """The weights after the logged steps, and the number of updates that they have had.

    `settings` has the learning rate and the clipping norm of each version. `is_bad` says which
    positions in the data may be skipped.
    """
    model = workload.build_model(sharded=ranks > 1)
    optimizer, scheduler = workload.build_optimizer(model)
    log, version, saved = lines(cluster.dir / "steps.jsonl")[:until], 0, {}
    targets = {line.get("rewound_to") for line in log}
    skips = {(it["step"], it["group"], it["batch"]) for it in cluster.events("skipped", "c*")}
    deal = Deal(groups)
    for line in log:
        if "resized_to" in line:
            deal.resize(line["resized_to"])
        for group in [group for step, group, _ in skips if step == line["step"]]:
            assert is_bad(deal.take(group)), f"a sound batch of g{group} is skipped: {line}"
        if "rewound_to" in line:
            model, optimizer, scheduler, version = copy.deepcopy(saved[line["rewound_to"]])
        else:
            latest = max(it.get("settings_version", 0) for it in log[: line["step"]])
            if latest != version:
                version = latest
                scheduler = _restart(optimizer, scheduler.last_epoch, settings[version][0])
            step = []
            for group in line["groups"]:
                batch, first = divmod(deal.take(group), groups)
                step.append([BatchId(first, batch, it, groups, ranks, 0) for it in range(ranks)])
            reference.train_step(model, optimizer, step, settings[version][1])
            with warnings.catch_warnings(action="ignore"):
                scheduler.step()
        if line["step"] in targets:
            saved[line["step"]] = copy.deepcopy((model, optimizer, scheduler, version))
    return model.state_dict(), scheduler.last_epoch


def _restart(optimizer, updates: int, lr: float):
    """A new schedule, as far along as the old one."""
    other, scheduler = workload.build_optimizer(torch.nn.Linear(1, 1), lr)
    with warnings.catch_warnings(action="ignore"):
        for _ in range(updates):
            scheduler.step()
    optimizer.param_groups[0]["lr"], scheduler.optimizer = other.param_groups[0]["lr"], optimizer
    return scheduler
