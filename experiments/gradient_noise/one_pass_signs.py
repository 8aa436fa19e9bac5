"""Can a wrong sign or a zeroed tensor be seen without a second pass, or by the figures of one?

PYTHONPATH=examples python experiments/gradient_noise/one_pass_signs.py
"""

import torch
from torch import Tensor
from torch.nn.functional import cosine_similarity, cross_entropy
from torch.nn.utils import parameters_to_vector
from torch.utils.data import default_collate

from model import GPT, Text

torch.manual_seed(0)
torch.set_num_threads(1)
model, text = GPT(), Text(64)
weights = list(model.parameters())
optimizer = torch.optim.AdamW(weights, lr=3e-3)


def gradient() -> tuple[Tensor, ...]:
    inputs, targets = default_collate([text[it] for it in torch.randint(len(text), [8]).tolist()])
    loss = cross_entropy(model(inputs).flatten(0, 1), targets.flatten())
    return torch.autograd.grad(loss, weights)


for hundred in range(1, 5):
    cosines = torch.zeros(100)
    for step in range(100):
        pair = gradient(), gradient()
        cosines[step] = cosine_similarity(*map(parameters_to_vector, pair), dim=0)
        for weight, first, second in zip(weights, *pair, strict=True):
            weight.grad = (first + second) / 2
        optimizer.step()
    norms = torch.stack([it.norm() for it in pair[0]])
    small = [int((norms < it * norms.norm()).sum()) for it in (0.01, 0.2)]
    print(
        f"step {100 * hundred}: mean cosine {cosines.mean():.2f}, {(cosines < 0).sum()}% negative; "
        f"of {len(norms)} tensors, {small[0]} have under 1% of the norm and {small[1]} under 20%"
    )
