"""The DCP folder that `spareline.convert` makes of a model with tied weights cannot be loaded into that model.

Promise: N41 (`spareline.convert` makes DCP folders), and its own "with the names of `get_state_dict`".
Trigger: the head shares the embedding's weight, as in GPT-2. The control does not tie them.
Expected: `dcp.load` fills `get_model_state_dict(model)`, as it does from a folder that PyTorch has saved.
Got: "Missing key in checkpoint state_dict". The export has a tied weight once, and does not note its other names.
"""

from tools_lab import *


def case(lab):
    lab.script(f"""
        import torch.distributed.checkpoint as dcp
        from torch.distributed.checkpoint.state_dict import get_model_state_dict

        model = nn.Sequential(nn.Embedding(16, 4), nn.Linear(4, 16, bias=False))
        if {not CONTROL}:
            model[1].weight = model[0].weight
        if "load" in sys.argv:
            dcp.load(dict(model=get_model_state_dict(model)), checkpoint_id="dcp", no_dist=True)
            sys.exit()
        run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

        def step(tokens):
            (loss := nn.functional.cross_entropy(model(tokens), tokens)).backward()
            run.step(loss)

        run.train(step, lambda batch: torch.randint(16, (4,)), steps=3)
    """)
    lab.ok("run", "--dir=r", "train.py")
    lab.ok("checkpoint", "export", "all.safetensors", "--store=r/store", "--optimizer")
    lab.ok("-m", "spareline.convert", "dcp", "all.safetensors", "dcp", program=sys.executable)
    status, text = lab.cli("train.py", "load", program=sys.executable)
    if "Missing key" in text:
        return text.splitlines()[-1]
    need(status == 0, text)


main(case)
