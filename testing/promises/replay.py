"""What the documents say that a step log computes, without any of Spareline's code."""

import collections
import copy
import hashlib

import numpy as np


def target_of(entry):
    """The earlier step whose state a rewind or a rollback has. `None` for a step that trains."""
    return entry.get("rewound_to", entry.get("rolled_back_to"))


def is_rolled_back(log, step):
    return any(entry.get("rolled_back_to", step) < step < entry["step"] for entry in log)


def deal(log, groups):
    """The batch that each group of each step uses, numbered through the run as `batch * groups + group`."""
    left_over, fresh, taken, dealt = [], 0, [0] * groups, {}
    after, skipped = {0: (left_over, fresh, [*taken])}, set()

    def nth(place):
        return left_over[place] if place < len(left_over) else fresh + place - len(left_over)

    def deal_anew():
        count = len(taken)
        end = max(max(taken) * count, len(left_over))
        return (
            [nth(p) for p in range(end) if p // count >= taken[p % count]],
            nth(end),
            [0] * groups,
        )

    def take(group):
        taken[group] += 1
        batch = nth((taken[group] - 1) * groups + group)
        return take(group) if batch in skipped else batch

    for entry in log:
        skips = entry.get("skipped", [])
        if "rolled_back_to" in entry:
            # The batches come back. Skips and resizes stand, also a skip just before the rollback.
            skipped.update(map(take, skips))
            skips = []
            left_over, fresh, taken = copy.deepcopy(after[entry["rolled_back_to"]])
            if len(taken) != groups:
                left_over, fresh, taken = deal_anew()
        elif "rewound_to" in entry and (then := after[entry["rewound_to"]])[:2] == (
            left_over,
            fresh,
        ):
            # The target is ahead if a rollback had abandoned it.
            taken = list(map(max, taken, then[2])) if len(then[2]) == groups else taken
        if "resized_to" in entry:
            groups = entry["resized_to"]
            left_over, fresh, taken = deal_anew()
        for group in skips:
            skipped.add(take(group))
        dealt[entry["step"]] = [take(group) for group in entry["groups"]]
        after[entry["step"]] = left_over, fresh, [*taken]
    return dealt


def mix(x):
    x = np.array(x, dtype=np.uint32, ndmin=1)
    x = (x ^ (x >> 16)) * np.uint32(0x7FEB352D)
    x = (x ^ (x >> 15)) * np.uint32(0x846CA68B)
    return x ^ (x >> 16)


def simulated(plan, log):
    """The hash of the parameters after each step, by the formulas of testing/workload/README.md."""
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
    targets, kept = set(map(target_of, log)), {0: (p, m, v)}
    hashes = {0: hashlib.sha256(p.tobytes()).hexdigest()[:16]}
    for entry in log:
        step = entry["step"]
        if target_of(entry) is not None:
            p, m, v = kept[target_of(entry)]
            if "rolled_back_to" in entry:
                survivors = [
                    e for e in log[: step - 1] if not is_rolled_back(log[:step], e["step"])
                ]
                taken = collections.Counter(
                    g for e in survivors for g in e["groups"] + e.get("skipped", [])
                )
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


def pytorch(plan, log, dealt, batches, wobbles, rates):
    """The same in plain PyTorch, with the hashes of each rank's slice and the losses. It ends at a batch that no script saw."""
    import recipe
    import torch

    torch.set_num_threads(1)
    ranks, rate, updates = plan["run"]["hosts_per_group"], plan["rate"], 0
    model, optimizer = recipe.build(plan, rate)
    targets, kept = set(map(target_of, log)), {}
    hashes, slices, losses = {}, {}, {}
    for entry in [{"step": 0}, *log]:
        step = entry["step"]
        if "settings_version" in entry:
            rate = rates[min(entry["settings_version"], max(rates))]
        if target_of(entry) is not None:
            weights, moments, updates = copy.deepcopy(kept[target_of(entry)])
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
