"""What the leader would catch in the gradients of examples/gpt.py, and its false alarms.

One process trains the model as four groups would, and damages copies of its gradients. The two
tests are written again here, from docs/BAD-DATA.md.

    PYTHONPATH=examples python experiments/wrong_gradients/offline.py STEPS BATCH_SIZE SEED
"""

import math
import random
import sys
from collections import Counter
from collections.abc import Callable

import torch
from torch import Tensor
from torch.nn.functional import cross_entropy

from model import GPT, Text

GROUPS, TOLERANCE, FACTORS = 4, 0.01, (2, 3, 5, 10)
steps, batch_size, seed = map(int, sys.argv[1:])
torch.set_num_threads(1)
torch.manual_seed(seed)
random.seed(seed)
model, text = GPT(64, 2, 64), Text(64)
optimizer = torch.optim.AdamW(model.parameters(), lr=0.3 / 64)
scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, start_factor=0.1, total_iters=20)


def gradient(indices: list[int], draw: int, *, bfloat16: bool = False) -> Tensor:
    torch.manual_seed(draw)
    inputs, targets = map(torch.stack, zip(*(text[index] for index in indices), strict=True))
    with torch.autocast("cpu", enabled=bfloat16):
        loss = cross_entropy(model(inputs).flatten(0, 1).float(), targets.flatten())
    return torch.cat([each.flatten() for each in torch.autograd.grad(loss, [*model.parameters()])])


def error(own: Tensor, right: Tensor) -> float:
    own, right = own.double(), right.double()
    norm = right.norm()
    by_sum = (own.sum() - right.sum()).abs() / max(norm, right.sum().abs())
    return float(max((own.norm() - norm).abs() / norm, by_sum))


def flipped(bit: int) -> Callable[[Tensor], object]:
    return lambda g: g.view(torch.int32)[random.randrange(len(g)), None].bitwise_xor_(1 << bit)


def stretch(g: Tensor, share: float) -> Tensor:
    start = random.randrange(int(len(g) * (1 - share)))
    return g[start : start + int(len(g) * share)]


DAMAGE: dict[str, Callable[[Tensor], object]] = {
    "all times 1,000": lambda g: g.mul_(1000),
    "all times 5": lambda g: g.mul_(5),
    "all times 1.02": lambda g: g.mul_(1.02),
    "all times 1.005": lambda g: g.mul_(1.005),
    "all zero": lambda g: g.zero_(),
    "all negated": lambda g: g.neg_(),
    "a tenth zero": lambda g: stretch(g, 0.1).zero_(),
    "a thousandth zero": lambda g: stretch(g, 0.001).zero_(),
    "noise of 10% of the norm": lambda g: g.add_(torch.randn_like(g), alpha=0.1 * float(g.std())),
    "one top exponent bit": flipped(30),
    "one middle exponent bit": flipped(26),
    "one mantissa bit": flipped(22),
}

alarms: Counter[int] = Counter()
by_outlier: Counter[str] = Counter()
by_sample: Counter[str] = Counter()
noise: dict[str, list[float]] = {"order of samples": [], "the same in bfloat16": []}
usual, widest, trials = None, 1.0, 0
for step in range(steps):
    batches = [random.choices(range(len(text)), k=batch_size) for _ in range(GROUPS)]
    parts = [gradient(batch, step) for batch in batches]
    norms = [float(part.norm()) for part in parts]
    low, high = usual or (min(norms), max(norms))
    ratio = max(max(norms) / high, low / min(norms))
    widest = max(widest, ratio)
    alarms.update(factor for factor in FACTORS if ratio > factor)
    if step % 10 == 5:
        trials += 1
        for name, damage in DAMAGE.items():
            damage(wrong := parts[0].clone())
            norm = float(wrong.double().norm())
            by_outlier[name] += not (math.isfinite(norm) and low / 10 <= norm <= high * 10)
            by_sample[name] += not error(wrong, parts[0]) <= TOLERANCE
        # Another order of the samples changes only the order of additions, as atomics on a GPU do.
        model.eval()  # Dropout would draw other masks.
        orders = batches[0], batches[0][::-1]
        noise["order of samples"].append(error(*(gradient(order, step) for order in orders)))
        halves = [gradient(order, step, bfloat16=True) for order in orders]
        noise["the same in bfloat16"].append(error(*halves))
        model.train()
    usual = (
        min(low + (min(norms) - low) / 100, *norms),
        max(high + (max(norms) - high) / 100, *norms),
    )
    pieces = torch.stack(parts).mean(0).split([each.numel() for each in model.parameters()])
    for parameter, piece in zip(model.parameters(), pieces, strict=True):
        parameter.grad = piece.view_as(parameter)
    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()
    scheduler.step()

print(f"steps with a false alarm, by outlier_factor: { {f: alarms[f] for f in FACTORS} }")
print(f"the furthest that a sound norm was outside the usual range: {widest:.2f} times")
for name, errors in noise.items():
    print(
        f"{name}: largest error {max(errors):.1e}, {sum(e > TOLERANCE for e in errors)} too large"
    )
print(f"caught in {trials} trials: as an outlier, by a sample")
for name in DAMAGE:
    print(f"  {name:26} {by_outlier[name]:4} {by_sample[name]:4}")
