"""Megatron: a buffer that the forward pass assigns to is neither saved nor exported, in silence. No fault.

Promise: docs/PYTORCH.md, "Buffers that a pass changes: They take the lowest group's values at each commit", which
    docs/MEGATRON.md adopts; D117 (plain Megatron's result); D120 (the export); B20.
Trigger: the model scales its embeddings by a running mean, `self.scale = 0.5 * self.scale + ...`, in a persistent
    buffer. The run ends after 4 steps and is resumed for 6. --control: the buffer is changed in place.
Expected: the export has the buffer's value, and steps 5 and 6 have plain Megatron's gradient norms.
Got: the export has the initial 1.0, the resumed run starts from that, and both jobs exit with 0.
"""

import math
import subprocess

from connectors_lab import BUILD, CONTROL, HEAD, LOOP, plain, spareline, verdict
from safetensors.numpy import load_file

MODEL = f"""
class RunningScale(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("scale", torch.ones(1))
    def forward(self, x):
        new = 0.5 * self.scale + 0.5 * x.detach().std()
        {"self.scale.copy_(new)" if CONTROL else "self.scale = new"}
        return x / new
def gpt(*arguments, build=recipe.gpt):
    model = build(*arguments)
    model.embedding.embedding_dropout = RunningScale().cuda()
    return model
recipe.gpt = gpt
"""
REPORT = 'say("end", scale=unwrap_model(chunks[0]).embedding.embedding_dropout.scale)'
SCRIPT = HEAD + MODEL + BUILD + LOOP + REPORT

reference = plain("plain", "--layers 1 --steps 6", script=SCRIPT)
for steps in 4, 6:
    job = spareline("run", f"--layers 1 --steps {steps}", script=SCRIPT).succeeds()
subprocess.run(
    ["spareline", "checkpoint", "export", "e.safetensors", "--store", "run/store"],
    cwd=job.dir,
    check=True,
)
exported, live = (
    float(load_file(job.dir / "e.safetensors")["embedding.embedding_dropout.scale"][0]),
    job.said("end")[-1]["scale"],
)
expected, found = (it.by_step("norm")[5] for it in (reference.succeeds(), job))
bugs = [f"the export has the scale {exported}, and the model {live}"] * (
    not math.isclose(exported, live, rel_tol=0.1)
)
verdict(
    bugs
    + [f"step 5 has the norm {found}, and {expected} in plain Megatron"]
    * (not math.isclose(found, expected, rel_tol=1e-4))
)
