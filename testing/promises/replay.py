"""What the documents say that a step log computes, without any of Spareline's code."""

import collections
import copy
import hashlib

import numpy as np


def deal(log, groups):
    """The batch that each group of each step uses, numbered through the run as `batch * groups + group`."""
    left_over, fresh, taken, dealt = [], 0, [0] * groups, {}

    def nth(place):
        return left_over[place] if place < len(left_over) else fresh + place - len(left_over)

    for entry in log:
        if "resized_to" in entry:
            end = max(max(taken) * groups, len(left_over))
            left_over, fresh = (
                [nth(p) for p in range(end) if p // groups >= taken[p % groups]],
                nth(end),
            )
            groups = entry["resized_to"]
            taken = [0] * groups
        for group in entry.get("skipped", []):
            taken[group] += 1
        dealt[entry["step"]] = [nth(taken[group] * groups + group) for group in entry["groups"]]
        for group in entry["groups"]:
            taken[group] += 1
    return dealt


def mix(x):
    x = np.array(x, dtype=np.uint32, ndmin=1)
    x = (x ^ (x >> 16)) * np.uint32(0x7FEB352D)
    x = (x ^ (x >> 15)) * np.uint32(0x846CA68B)
    return x ^ (x >> 16)


def simulated(plan, log):
    """The hash of the parameters after each step, by the formulas of docs/WORKLOAD.md."""
    f, index, taken = (
        np.float32,
        np.arange(plan["parameters"], dtype=np.uint32),
        collections.Counter(),
    )

    def noise(stream, n):
        key = mix(mix(mix(plan["run"]["seed"]) + np.uint32(stream)) + np.uint32(n))
        return (mix(index + key) >> 8).astype(f) * f(2**-23) - f(1)

    target, p = noise(1, 0), noise(0, 0)
    m = v = np.zeros_like(p)
    targets, kept = {e.get("rewound_to") for e in log}, {0: (p, m, v)}
    hashes = {0: hashlib.sha256(p.tobytes()).hexdigest()[:16]}
    for entry in log:
        step = entry["step"]
        if "rewound_to" in entry:
            p, m, v = kept[entry["rewound_to"]]
        else:
            if entry.get("is_first"):
                taken.clear()  # A run from the store begins the data anew.
            taken.update(entry.get("skipped", []))
            parts = [
                (p - target) + f(0.25) * noise(2 + group, taken[group]) for group in entry["groups"]
            ]
            taken.update(entry["groups"])
            g = sum(parts[1:], parts[0]) / f(len(parts))
            m = f(0.875) * m + f(0.125) * g
            v = f(0.984375) * v + f(0.015625) * (g * g)
            p = p - (f(2**-9) * m) / (np.sqrt(v) + f(2**-20))
        if step in targets:
            kept[step] = p, m, v
        hashes[step] = hashlib.sha256(p.tobytes()).hexdigest()[:16]
    return hashes, {}, {}


def pytorch(plan, log, batches, wobbles, rates):
    """The same in plain PyTorch, with the hashes of each rank's slice and the losses. It ends at a batch that no script saw."""
    import recipe
    import torch

    torch.set_num_threads(1)
    ranks, rate, updates = plan["run"]["hosts_per_group"], plan["rate"], 0
    model, optimizer = recipe.build(plan, rate)
    targets, kept, dealt = {e.get("rewound_to") for e in log}, {}, deal(log, plan["run"]["groups"])
    hashes, slices, losses = {}, {}, {}
    for entry in [{"step": 0}, *log]:
        step = entry["step"]
        if "settings_version" in entry:
            rate = rates[min(entry["settings_version"], max(rates))]
        if "rewound_to" in entry:
            weights, moments, updates = copy.deepcopy(kept[entry["rewound_to"]])
            model.load_state_dict(weights)
            optimizer.load_state_dict(moments)
        elif step:
            parts, seen = [], []
            for batch in dealt[step]:
                model.zero_grad()
                for rank in range(ranks):
                    if (batch, rank) not in batches:
                        return hashes, slices, losses
                    loss = recipe.loss_of(
                        model,
                        *batches[batch, rank],
                        wobbles.get((step, (batch * ranks + rank) % recipe.TRACE), 0),
                    )
                    loss.backward()
                    seen.append(loss.item())
                parts.append([p.grad / ranks for p in model.parameters()])
            for p, *gradients in zip(model.parameters(), *parts, strict=False):
                p.grad = sum(gradients[1:], gradients[0]) / len(parts)
            optimizer.param_groups[0]["lr"] = rate * recipe.schedule(updates)
            optimizer.step()
            updates += 1
            losses[step] = sum(seen) / len(seen)
        if step in targets:
            kept[step] = copy.deepcopy((model.state_dict(), optimizer.state_dict(), updates))
        hashes[step] = recipe.digest(recipe.tensors_of(model))
        for rank in range(ranks):
            slices[step, rank] = recipe.digest(
                t.chunk(ranks)[rank] for t in recipe.tensors_of(model)
            )
    return hashes, slices, losses
