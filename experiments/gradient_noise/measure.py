"""Weighs ways to compare two gradients of one batch: by healthy noise, and by real errors.

    python measure.py [DEVICE [SECONDS]]

It needs only torch. A GPU has its own noise, from flash attention and from atomics. A CPU imitates
that: it changes the last bits of the queries' gradient, and adds the experts up in a random order.
Each table has a row for each measure, in percent: the worst that healthy passes gave, and then the
median that each error gave. Every step of the training is computed twice too, which shows the
tails. See journal/declared-noise.md.
"""

import itertools
import random
import sys
import time
from collections import defaultdict
from pathlib import Path
from statistics import median
from typing import NamedTuple

import torch
from torch import Tensor, nn
from torch.nn import functional as F
from torch.nn.attention import SDPBackend, sdpa_kernel

DEVICE = sys.argv[1] if len(sys.argv) > 1 else "cuda"
IS_CPU = DEVICE == "cpu"
#: For how long each model trains between its two measurements.
SECONDS = float(sys.argv[2]) if len(sys.argv) > 2 else 20
WIDTH, LAYERS, TOKENS, SEQUENCES = (128, 12, 128, 4) if IS_CPU else (512, 12, 1024, 4)
EXPERTS = RANKS = 16
CHOSEN, PROJECTIONS, BATCHES, REPEATS = 4, 16, 4, 3


class Block(nn.Module):
    def __init__(self, has_experts: bool) -> None:
        super().__init__()
        self.norms = nn.ModuleList(nn.LayerNorm(WIDTH) for _ in range(2))
        self.qkv, self.out = nn.Linear(WIDTH, 3 * WIDTH), nn.Linear(WIDTH, WIDTH)
        self.router = nn.Linear(WIDTH, EXPERTS) if has_experts else None
        count, hidden = (EXPERTS, WIDTH) if has_experts else (1, 4 * WIDTH)
        self.up = nn.Parameter(torch.randn(count, WIDTH, hidden) / WIDTH**0.5 / 2)
        self.down = nn.Parameter(torch.randn(count, hidden, WIDTH) / hidden**0.5 / 2)

    def forward(self, x: Tensor) -> Tensor:
        qkv = self.qkv(self.norms[0](x)).unflatten(-1, (3, -1, 64)).permute(2, 0, 3, 1, 4)
        x = x + self.out(attention(*qkv).transpose(1, 2).flatten(2))
        h = self.norms[1](x).flatten(0, 1)
        if self.router is None:
            return x + (F.gelu(h @ self.up[0]) @ self.down[0]).view_as(x)
        weights, chosen = self.router(h).softmax(-1).topk(CHOSEN)
        order, counts = chosen.flatten().argsort(), chosen.flatten().bincount(minlength=EXPERTS)
        rows = order // CHOSEN
        inputs = h.bfloat16().index_select(0, rows).split(counts.tolist())
        experts = zip(inputs, self.up.unbind(), self.down.unbind(), strict=True)
        y = torch.cat([F.gelu(it @ up) @ down for it, up, down in experts])
        y, total = (y * weights.flatten()[order, None]).bfloat16(), torch.zeros_like(h).bfloat16()
        if not IS_CPU:
            return x + total.index_add(0, rows, y).view_as(x)
        parts = list(zip(rows.split(counts.tolist()), y.split(counts.tolist()), strict=True))
        for own_rows, part in random.sample(parts, EXPERTS):
            total = total.index_add(0, own_rows, part)
        return x + total.view_as(x)


def attention(q: Tensor, k: Tensor, v: Tensor) -> Tensor:
    if not IS_CPU:
        with sdpa_kernel(SDPBackend.FLASH_ATTENTION):
            return F.scaled_dot_product_attention(q, k, v, is_causal=True)
    q = q.float()
    q.register_hook(lambda it: it * (1 + 3e-7 * torch.randn_like(it)))
    with torch.autocast("cpu", enabled=False):
        return F.scaled_dot_product_attention(q, k.float(), v.float(), is_causal=True).bfloat16()


class Figures(NamedTuple):
    """What the ranks would report. Each has a row for each rank, and a column for each variant."""

    norm: Tensor
    plain: Tensor
    eighth: Tensor
    signed: Tensor


def signs_like(rows: Tensor, count: int) -> Tensor:
    signs = torch.empty((count, *rows.shape), dtype=torch.int8, device=DEVICE)
    return signs.random_(2).mul_(2).sub_(1)


def figures(rows: Tensor, sizes: list[int], signs: Tensor, ranks: int) -> Figures:
    sums = torch.stack([it.sum(1) for it in rows.split(sizes, 1)], 1).double()
    eighths = torch.stack([sums[:, first::8].sum(1) for first in range(8)], 1)
    signed = torch.stack([(rows * it).sum(1) for it in signs], 1).double()
    squares = rows.square().sum(1, keepdim=True).double()
    parts = squares, sums.sum(1, keepdim=True), eighths, signed
    squares, *sums = (it.view(ranks, RANKS // ranks, -1).sum(1) for it in parts)
    return Figures(squares.sqrt(), *sums)


def measures(a: Figures, b: Figures) -> dict[str, Tensor]:
    """`each` is the worst rank by its own norm, `floor` by at least the ranks' root mean square."""
    apart = {name: (x - y).abs() for name, x, y in zip(a._fields, a, b, strict=True)}
    apart["signed x4"] = apart["signed"].unflatten(1, (-1, 4)).square().mean(2).sqrt()
    typical, found = b.norm.square().mean().sqrt(), {}
    for name, difference in apart.items():
        own = b.norm if "signed" in name else getattr(b, name).abs().maximum(b.norm)
        found[f"{name}, each"] = (difference / own).amax(0)
        found[f"{name}, floor"] = (difference / own.maximum(typical)).amax(0)
        found[f"{name}, together"] = difference.norm(dim=0) / own.norm(dim=0)
    return found


def spoilt(rows: Tensor, sizes: list[int], error: str) -> Tensor:
    """Each error strikes one sixteenth of the gradient, which is one rank of 16."""
    rows = rows.clone()
    row = rows[random.randrange(RANKS)]
    if error == "tensor=0":
        random.choice([it for it in row.split(sizes) if len(it) > WIDTH]).zero_()
    elif error == "1% signs":
        row *= torch.where(torch.rand_like(row) < 0.01, -1, 1)
    else:
        row *= float(error[1:])
    return rows


def report(title: str, gradient, draw) -> None:
    batches = [draw() for _ in range(BATCHES)]
    for layout, ranks in ("whole", 1), ("by rows", RANKS), ("by experts", RANKS):
        if layout == "by experts" and "dense" in title:
            continue
        noise, caught, true = defaultdict(list), defaultdict(lambda: defaultdict(list)), []
        other, sizes = gradient(draw(), layout)
        signs = signs_like(other, PROJECTIONS)
        for batch in batches:
            passes = [gradient(batch, layout)[0] for _ in range(REPEATS)]
            seen = [figures(it, sizes, signs, ranks) for it in passes]
            for (x, a), (y, b) in itertools.combinations(zip(passes, seen, strict=True), 2):
                apart, size = (x - y).view(ranks, -1).norm(dim=1), y.view(ranks, -1).norm(dim=1)
                true.append((float(apart.norm() / size.norm()), float((apart / size).max())))
                for name, values in measures(a, b).items():
                    noise[name] += values.tolist()
            for error in ["*0.25", "*0.9", "*-1", "1% signs", "tensor=0", "batch"] * 2:
                wrong = other if error == "batch" else spoilt(passes[0], sizes, error)
                for name, values in measures(figures(wrong, sizes, signs, ranks), seen[0]).items():
                    caught[name][error] += values.tolist()
        whole, worst = map(max, zip(*true, strict=True))
        print(f"\n{title}, {layout}: apart by {whole:.3%}, and the worst rank by {worst:.3%}")
        print(f"{'':22}{'noise':>9}", *(f"{it:>9}" for it in caught["norm, each"]))
        for name, values in noise.items():
            if ranks > 1 or name.endswith("each"):
                errors = (f"{100 * median(it):9.2f}" for it in caught[name].values())
                print(f"{name:22}{100 * max(values):9.4f}", *errors, flush=True)


def run(kind: str, data: Tensor) -> None:
    torch.manual_seed(0)
    with torch.device(DEVICE):
        blocks = [Block(kind == "experts") for _ in range(LAYERS)]
        ends = nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 256)
        model = nn.Sequential(nn.Embedding(256, WIDTH), *blocks, *ends)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-3 if IS_CPU else 5e-4, fused=True)

    def draw() -> Tensor:
        return data[torch.randint(len(data), (SEQUENCES,))].to(DEVICE).long()

    def backward(batch: Tensor) -> Tensor:
        model.zero_grad()
        with torch.autocast(DEVICE, torch.bfloat16):
            logits = model(batch[:, :-1])
        loss = F.cross_entropy(logits.flatten(0, 1).float(), batch[:, 1:].flatten())
        loss.backward()
        return loss.detach()

    def gradient(batch: Tensor, layout: str) -> tuple[Tensor, list[int]]:
        """A row for each rank: some rows of every matrix, or else one expert of every layer."""
        backward(batch)
        parts = [
            it.grad.flatten(0, -2).unflatten(0, (len(it), RANKS, -1)).transpose(0, 1)
            if it.dim() == 3 and layout != "by experts"
            else it.grad
            for it in model.parameters()
        ]
        parts = [it.reshape(RANKS, -1) for it in parts]
        return torch.cat(parts, 1), [it.shape[1] for it in parts]

    report(f"{kind} at the start", gradient, draw)
    end, steps, noise = time.monotonic() + SECONDS, 0, defaultdict(list)
    signs = signs_like(gradient(draw(), "by experts")[0], 4)
    while not steps or time.monotonic() < end:
        batch, steps = draw(), steps + 1
        passes = [gradient(batch, "by experts" if kind == "experts" else "by rows") for _ in "ab"]
        for name, values in measures(*(figures(*it, signs, RANKS) for it in passes)).items():
            noise[name] += values.tolist()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
    print(f"\n{kind}, {RANKS} ranks, in each of {steps} steps: the median and the worst")
    for name, values in noise.items():
        print(f"{name:22}{100 * median(values):9.4f}{100 * max(values):9.4f}")
    loss = backward(draw())
    report(f"{kind} after {steps} steps, loss {float(loss):.2f}", gradient, draw)


if __name__ == "__main__":
    print("torch", torch.__version__, "CPU" if IS_CPU else torch.cuda.get_device_name())
    files = sorted(Path(random.__file__).parent.glob("*.py"))
    text = torch.frombuffer(bytearray(b"".join(map(Path.read_bytes, files))), dtype=torch.uint8)
    for kind in "experts", "dense":
        run(kind, text.unfold(0, TOKENS + 1, 64))
