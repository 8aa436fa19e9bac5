"""An export has a tensor under its `state_dict` name, but not with that entry's values, and says nothing.

Promise: B20; docs/CHECKPOINTS.md (`export` writes the tensors under the names of the `state_dict`, and "names the
entries that no checkpoint has").
Trigger: the model's hooks convert a weight to a published layout as it is saved, and back as it is loaded. Here they
permute its rows, as between the two layouts of rotary embeddings. The control has no hooks.
Expected: the `state_dict`'s values, or a word that this entry differs.
Got: status 0 and no warning. `load_state_dict(strict=True)` takes the file, and gives another model.
Cause: python/spareline/state/export_names.py takes an entry for the tensor of the same name even if it is another
tensor (`name is None`), and does not compare them.
Variant `--transposed`: the hooks transpose a square weight.
"""

from runbook_lab import *

CONVERSION = "it.t().contiguous()" if "--transposed" in sys.argv else "it[[0, 2, 1, 3]]"
MODEL = f"""
def convert(module, entries, prefix, *_):
    it = entries[prefix + "weight"]
    entries[prefix + "weight"] = {CONVERSION}

model = nn.Linear(4, 4)
if {not CONTROL}:
    model.register_state_dict_post_hook(convert)
    model.register_load_state_dict_pre_hook(convert)
"""
TRAIN = """
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

def step(x):
    (loss := model(x).square().mean()).backward()
    run.step(loss)

run.train(step, lambda batch: torch.randn(4, 4), steps=3)
"""
LOAD = """
from safetensors.torch import load_file
model.load_state_dict(load_file("model.safetensors"), strict=True)
"""
OUTPUT = "note(output=model(torch.arange(4.0)).tolist())"


def case(lab):
    lab.script(MODEL + TRAIN + OUTPUT)
    lab.script(MODEL + LOAD + OUTPUT, "load.py")
    lab.ok("run", "--dir=r", "train.py")
    text = lab.ok("checkpoint", "export", "model.safetensors", "--store=r/store")
    lab.ok("load.py", program=sys.executable)
    trained, *_, loaded = lab.notes()
    if trained != loaded and "`weight`" not in text:
        return f"the export says only {text!r}, but gives {loaded} in place of {trained}"


main(case)
