"""An export lacks a quantized layer's weights, and says nothing.

Promise: D32: `export` writes the model's tensors under their own names.
Trigger: a frozen base layer is quantized by PyTorch's `quantize_dynamic`, and a head is trained on it.
  The control only freezes that layer.
Expected: every tensor of the `state_dict`, or a message that names what is missing.
Got: exit 0, and a file with the head alone.
"""

import json

from public_lab import NotSetUp, main

SOURCE = """
torch.manual_seed(0)
model = nn.ModuleDict({"base": nn.Linear(8, 8).requires_grad_(False), "head": nn.Linear(8, 8)})
if sys.argv[1] == "quantized":
    model = torch.ao.quantization.quantize_dynamic(model, {"base"}).train()
run = spareline.Run(model, torch.optim.AdamW(model.head.parameters()))

def train_step(x):
    (loss := (model.head(model.base(x)) - x).square().mean()).backward()
    run.step(loss)

run.train(train_step, points(), steps=3)
"""


def case(lab, control):
    if lab.run("--coordinators 1", "frozen" if control else "quantized"):
        if "BadInputError" in lab.output():
            return None
        raise NotSetUp(lab.tail())
    done = lab.call("spareline", "checkpoint", "export", "m.safetensors", "--store", "run/store")
    if done.returncode or "base" in done.stderr:
        return None
    data = (lab.out / "m.safetensors").read_bytes()
    names = sorted(
        json.loads(data[8 : 8 + int.from_bytes(data[:8], "little")]).keys() - {"__metadata__"}
    )
    if not any(name.startswith("base.") for name in names):
        return f"the export has only {names}, and said: {done.stderr.strip()}"


main(SOURCE, case)
