"""Trains a Llama with or without Spareline, and writes its step times. `run.py` starts it.

The recipe is bfloat16 autocast, float32 weights, gradient accumulation, clipping and fused AdamW.
"""

import argparse
import json
import sys
import time
from itertools import pairwise
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.nn import functional

sys.path.append(str(Path(__file__).parents[1]))

#: Vocabulary, context, width, layers, heads, key and value heads, and the MLP's width.
SIZES = {"cuda": (32000, 2048, 2048, 22, 32, 4, 5632), "cpu": (256, 32, 64, 2, 4, 2, 128)}
SEQUENCES = 8
#: Backward passes in a step, and the number of timed steps. On an H200 they take about 1 s and 5 s.
PHASES = {3: 6, 13: 3}
UNTIMED_STEPS = 2


def rotate(x: Tensor, cos: Tensor, sin: Tensor) -> Tensor:
    first, second = x.chunk(2, -1)
    return x * cos.to(x.dtype) + torch.cat([-second, first], -1) * sin.to(x.dtype)


class Block(nn.Module):
    def __init__(self, width: int, heads: int, kv_heads: int, hidden: int) -> None:
        super().__init__()
        self.head_width = width // heads
        self.attention_norm, self.mlp_norm = nn.RMSNorm(width, 1e-5), nn.RMSNorm(width, 1e-5)
        self.query, self.out = (nn.Linear(width, width, bias=False) for _ in range(2))
        kv_width = kv_heads * self.head_width
        self.key, self.value = (nn.Linear(width, kv_width, bias=False) for _ in range(2))
        self.gate, self.up = (nn.Linear(width, hidden, bias=False) for _ in range(2))
        self.down = nn.Linear(hidden, width, bias=False)

    def forward(self, x: Tensor, cos: Tensor, sin: Tensor) -> Tensor:
        h = self.attention_norm(x)
        q, k, v = (
            layer(h).unflatten(-1, (-1, self.head_width)).transpose(1, 2)
            for layer in (self.query, self.key, self.value)
        )
        attended = functional.scaled_dot_product_attention(
            rotate(q, cos, sin), rotate(k, cos, sin), v, is_causal=True, enable_gqa=True
        )
        x = x + self.out(attended.transpose(1, 2).flatten(2))
        h = self.mlp_norm(x)
        return x + self.down(functional.silu(self.gate(h)) * self.up(h))


class Llama(nn.Module):
    def __init__(self, device: str) -> None:
        super().__init__()
        self.vocabulary, self.context, width, layers, heads, kv_heads, hidden = SIZES[device]
        self.tokens = nn.Embedding(self.vocabulary, width)
        self.blocks = nn.ModuleList(Block(width, heads, kv_heads, hidden) for _ in range(layers))
        self.norm = nn.RMSNorm(width, 1e-5)
        self.head = nn.Linear(width, self.vocabulary, bias=False)
        for parameter in self.parameters():
            if parameter.dim() == 2:
                nn.init.normal_(parameter, std=0.02)
        rates = 1e4 ** -(torch.arange(0, width // heads, 2) / (width // heads))
        angles = torch.outer(torch.arange(self.context).float(), rates).repeat(1, 2)
        self.register_buffer("cos", angles.cos(), persistent=False)
        self.register_buffer("sin", angles.sin(), persistent=False)

    def forward(self, tokens: Tensor) -> Tensor:
        """The loss of predicting each token from those before it, under bfloat16 autocast."""
        with torch.autocast(tokens.device.type, torch.bfloat16):
            x = self.tokens(tokens[:, :-1])
            for block in self.blocks:
                x = block(x, self.cos, self.sin)
            logits = self.head(self.norm(x))
            return functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten())


class Loop:
    """The loop's body. The first step after the last phase only writes the results."""

    def __init__(self, device: str, results: Path) -> None:
        torch.manual_seed(0)
        with torch.device(device):
            self.model = model = Llama(device)
            self._tokens = torch.randint(model.vocabulary, (256, SEQUENCES, model.context + 1))
        self.optimizer = torch.optim.AdamW(model.parameters(), 1e-4, eps=1e-5, fused=True)
        self._device, self._results, self._initial = device, results, self._sample()
        self._plan = [
            (passes, index >= UNTIMED_STEPS)
            for passes, timed in PHASES.items()
            for index in range(UNTIMED_STEPS + timed)
        ]
        self._starts: dict[int, torch.Event | float] = {}

    def compute(self, step: int) -> Tensor:
        # An event is on the device's own timeline, so plain PyTorch is free to run ahead of it.
        if step in self._starts:
            pass  # A second pass is a part of its step's cost.
        elif self._device == "cuda":
            self._starts[step] = torch.cuda.Event(enable_timing=True)
            self._starts[step].record()
        else:
            self._starts[step] = time.monotonic()
        if step > len(self._plan):
            self._write_results()
            time.sleep(3600)
        passes, _ = self._plan[step - 1]
        for index in range(passes):
            loss = self.model(self._tokens[(16 * step + index) % len(self._tokens)]) / passes
            loss.backward()
        return loss

    def _sample(self) -> Tensor:
        return torch.cat([p.detach().flatten()[:64] for p in self.model.parameters()]).cpu()

    def _write_results(self) -> None:
        moved, on_gpu = self._sample() - self._initial, self._device == "cuda"
        steps_ms: dict[int, list[float]] = {passes: [] for passes in PHASES}
        for (passes, is_timed), (a, b) in zip(
            self._plan, pairwise(self._starts.values()), strict=True
        ):
            if is_timed:
                steps_ms[passes].append(a.elapsed_time(b) if on_gpu else (b - a) * 1000)
        gradient_bytes = 4 * sum(p.numel() for p in self.model.parameters())
        peak = torch.cuda.max_memory_allocated() / gradient_bytes if on_gpu else 0
        results = {"steps_ms": steps_ms, "moved": moved.tolist(), "peak_gradients": peak}
        self._results.write_text(json.dumps(results) + "\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=["plain", "spareline"])
    parser.add_argument("device", choices=SIZES)
    parser.add_argument("results", type=Path)
    args = parser.parse_args()
    torch.set_num_threads(1)  # As under `spareline run`.
    loop = Loop(args.device, args.results)
    if args.system == "plain":
        for step in range(1, 1000):
            loop.compute(step)
            nn.utils.clip_grad_norm_(loop.model.parameters(), 1.0)
            loop.optimizer.step()
            loop.optimizer.zero_grad()
    else:
        import lane_of_many
        import spareline

        lane_of_many.install()
        run = spareline.Run(loop.model, loop.optimizer, clip_norm=1.0)
        for _ in run.batches(lambda batch_id: batch_id.batch):
            run.step(loop.compute(run.current_step))


if __name__ == "__main__":
    main()
