"""A sharded mixture of experts in bfloat16, which adds up its experts in any order."""

import random
import sys
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.nn import functional as F

import spareline

WIDTH, LAYERS, TOKENS, EXPERTS, CHOSEN = 64, 12, 32, 8, 4
TEXT = torch.tensor(list(Path(random.__file__).read_bytes())).unfold(0, TOKENS + 1, 8)


class Block(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.qkv, self.out = nn.Linear(WIDTH, 3 * WIDTH), nn.Linear(WIDTH, WIDTH)
        self.router = nn.Linear(WIDTH, EXPERTS)
        self.up = nn.Parameter(torch.randn(EXPERTS, WIDTH, WIDTH) / WIDTH**0.5)
        self.down = nn.Parameter(torch.randn(EXPERTS, WIDTH, WIDTH) / WIDTH**0.5 / 2)

    def forward(self, x: Tensor) -> Tensor:
        q, k, v = self.qkv(F.layer_norm(x, [WIDTH])).view(-1, TOKENS, 3, WIDTH).unbind(2)
        x = x + self.out(F.scaled_dot_product_attention(q, k, v, is_causal=True).flatten(0, 1))
        h = F.layer_norm(x, [WIDTH])
        shares = self.router(h).softmax(-1)
        gates = shares * (shares >= shares.topk(CHOSEN).values[:, -1:])
        outputs = F.gelu(h @ self.up) @ self.down * gates.T[:, :, None]
        return x + sum(random.SystemRandom().sample(outputs.unbind(), EXPERTS))


def step(batch: Tensor) -> None:
    loss = F.cross_entropy(model(batch[:, :-1].flatten()).float(), batch[:, 1:].flatten())
    loss.backward()
    run.step(loss)


spareline.init_process_group("gloo")
torch.manual_seed(0)
blocks = [Block() for _ in range(LAYERS)]
model = nn.Sequential(nn.Embedding(256, WIDTH), *blocks, nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 256))
fully_shard(model, mp_policy=MixedPrecisionPolicy(torch.bfloat16, torch.float32))
run = spareline.Run(model, torch.optim.AdamW(model.parameters(), 2e-3))
run.train(step, lambda _: TEXT[torch.randint(len(TEXT), (8,))], steps=int(sys.argv[1]))
