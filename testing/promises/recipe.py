"""A model, its data and its update, in plain PyTorch. The training script and the replay both use it."""

import hashlib

import torch

BATCH, FEATURES, TRACE = 4, 32, 1024


def build(plan, rate, wrap=lambda model: None):
    torch.manual_seed(0)
    model = torch.nn.Sequential(
        torch.nn.Linear(FEATURES, plan["width"]),
        torch.nn.Tanh(),
        torch.nn.Linear(plan["width"], FEATURES),
    )
    wrap(model)
    optimizer = torch.optim.AdamW(model.parameters(), lr=rate, foreach=False)
    return model, optimizer


def schedule(updates):
    return 1 / (1 + updates / 64)


def loss_of(model, samples, draw, wobble):
    """`draw` is the batch's random number. `wobble` stands for a kernel that is not deterministic."""
    inputs = torch.sin(
        torch.tensor(samples, dtype=torch.float32)[:, None] * 0.37 + torch.arange(FEATURES) * 1.3
    )
    return (model(inputs) - inputs.flip(1)).square().mean() * (
        (1 + draw / 8) * (1 + wobble * 2**-18)
    )


def digest(tensors):
    return hashlib.sha256(
        b"".join(t.detach().contiguous().numpy().tobytes() for t in tensors)
    ).hexdigest()[:16]


def tensors_of(model):
    return [
        p.to_local() if hasattr(p, "to_local") else p for _, p in sorted(model.named_parameters())
    ]
