"""A linear change inside `run.scaling_gradients()` is refused as not linear.

Promise: docs/PYTORCH.md, by which such a block may scale, mask or add up gradients.
Trigger: each of two micro-batches keeps a second loss from a part of the model, as a GAN does. It
    copies that part's gradient, and puts it back inside the block.
Expected: it trains, as under 79c0de51. Got: a refusal in the warm-up.
Control: one micro-batch.
"""

from counts_lab import train, verdict

SOURCE = """
import torch, spareline
torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Linear(8, 16), torch.nn.Linear(16, 1))
def train_step(batch):
    for x in batch.chunk(1 if CONTROL else 2):
        model(x).square().mean().backward()
        saved = [p.grad.clone() for p in model[1].parameters()]
        model(x).mean().backward()
        with run.scaling_gradients():
            for p, gradient in zip(model[1].parameters(), saved):
                p.grad = gradient
    if commit := run.step():
        print("RESULT", commit.step)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))
run.train(train_step, lambda _: torch.randn(8, 8), steps=3)
"""

verdict(train(SOURCE, groups=2), bad="in a way that is not linear", good="RESULT 3")
