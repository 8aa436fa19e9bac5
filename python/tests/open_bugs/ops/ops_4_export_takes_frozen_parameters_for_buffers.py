"""`checkpoint export --dtype` leaves every parameter that is in no optimizer in its old type.

Promise: D32. "`--dtype` converts the parameters" (docs/CHECKPOINTS.md:37).
Trigger: the first layer is frozen, and the optimizer has only the second. In the control, the optimizer is given the
frozen layer too.
Expected: a file in bfloat16. Got: the frozen layer in float32, and no word of it.
"""

from ops_lab import *


def case(lab):
    lab.script(f"""
        model = nn.Sequential(nn.Linear(4, 4).requires_grad_(False), nn.Linear(4, 1))
        loader = DataLoader(TensorDataset(torch.randn(64, 4), torch.randn(64, 1)), batch_size=4)
        run = spareline.Run(model, torch.optim.SGD([it for it in model.parameters() if it.requires_grad or {CONTROL}], 0.01))

        def step(batch):
            (loss := (model(batch[0]) - batch[1]).square().mean()).backward()
            run.step(loss)

        run.train(step, loader, steps=3)
    """)
    lab.ok("run", "--dir=r", "train.py")
    print(
        lab.ok("checkpoint", "export", "--store=r/store", "--dtype=bfloat16", "model.safetensors")
    )
    data = (lab.dir / "model.safetensors").read_bytes()
    header = json.loads(data[8 : 8 + int.from_bytes(data[:8], "little")])
    types = {name: it["dtype"] for name, it in header.items() if name != "__metadata__"}
    print(types)
    if left := [name for name in types if types[name] != "BF16"]:
        return f"--dtype bfloat16 has left the parameters {left} in float32"


main(case)
