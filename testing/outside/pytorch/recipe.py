"""The model and its update in plain PyTorch, for the training script and for the replay.

Each gradient depends on the weights, so a stale state shows. It is a small multiple of 1/64, so a
sum has the same bits in any order of addition, and the replay needs no knowledge of the exchange.
"""

from hashlib import blake2b

import torch
from torch import Tensor, nn

#: A step's `stats` count the uses of each batch, by its position in the data.
POSITIONS_MAX = 8192
#: Only every so many batches reach `rare`, so its optimizer state appears in mid-run.
RARE_EVERY = 23


class Model(nn.Module):
    def __init__(self, is_sharded: bool) -> None:
        super().__init__()
        torch.manual_seed(0)
        kernel = torch.randn(6, 5, 3, 3)
        # FSDP2 takes only contiguous parameters, and wants all of them in every pass.
        self.kernel = nn.Parameter(
            kernel if is_sharded else kernel.contiguous(memory_format=torch.channels_last)
        )
        self.wide = nn.Parameter(torch.randn(301, 67))
        self.rare = nn.Parameter(torch.randn(7))
        self.frozen = nn.Parameter(torch.randn(5, 3), requires_grad=False)
        self.register_buffer("drift", torch.zeros(()))
        self.is_sharded = is_sharded

    def forward(self, position: int, rank: int) -> Tensor:
        dice = torch.Generator().manual_seed(position * 64 + rank)
        has_rare = self.is_sharded or position % RARE_EVERY == RARE_EVERY - 1
        loss = 0
        for weight in [self.kernel, self.wide, self.rare][: 2 + has_rare]:
            target = torch.randn(weight.shape, generator=dice, device="cpu").to(weight.device)
            pull = weight.detach() - target + self.drift + self.frozen[0, 0]
            loss = loss + (weight * ((pull * 64).round() / 64)).sum()
        return loss


class Training:
    """Everything that a step changes."""

    def __init__(self, model: Model) -> None:
        self.model = model
        trained = [it for it in model.parameters() if it.requires_grad]
        self.optimizer = torch.optim.AdamW(trained, lr=0.01, foreach=False)
        self.scheduler = torch.optim.lr_scheduler.StepLR(self.optimizer, step_size=7, gamma=0.99)
        self.tally = {"batches": 0, "average": torch.zeros(3, device=model.drift.device)}

    def after_update(self, batches: int) -> None:
        self.tally["batches"] += batches
        self.tally["average"].mul_(0.5).add_(batches)
        self.model.drift.add_(batches / 4096)

    def fingerprint(self, part=lambda tensor: tensor) -> str:
        """`part` picks what one rank holds of a tensor that is sharded like a parameter."""
        tensors = [self.model.drift, self.tally["average"]]
        for weight in self.model.parameters():
            moments = self.optimizer.state.get(weight, {})
            tensors += [part(weight), *(part(moments[k]) for k in sorted(moments) if k != "step")]
        values = self.tally["batches"], self.optimizer.param_groups[0]["lr"]
        content = [it.detach().cpu().contiguous().numpy().tobytes() for it in tensors]
        return blake2b(b"".join(content) + repr(values).encode(), digest_size=8).hexdigest()
