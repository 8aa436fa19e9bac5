"""Megatron: a resumed run has forgotten an `eval()` of the step function's, and trains on with dropout.

Promise: docs/PYTORCH.md, whose rules docs/MEGATRON.md adopts: "`train()`, `eval()`, `requires_grad`: A change
    before `run.step` reaches all workers at the commit." B20.
Trigger: step 3 ends the dropout by `model.eval()`. Then a stop, and the same command. --freeze: it freezes the
    embedding, and the resumed run then halts. --control: every step from 3 on makes the switch.
Expected: every step from 3 on has that mode.
Got: status 0, and the steps after the resume have dropout again.
Cause: state/attributes.py: the modes that travel with the gradient leave out the modules and weights that
    a `MasterWeights` derives, and nothing refuses a pass that switches them.
"""

import subprocess
import sys
from importlib import import_module

from recipes_lab import CONTROL

lab = import_module("connectors_lab")

LOOP = """
run, model = MegatronRun(chunks, optimizer, scheduler, increment=1), unwrap_model(chunks[0])
def train_step(tokens):
    if run.current_step {} 3:
        {}
    if commit := run.step(recipe.loss_of(args, run.forward_backward(**recipe.schedule_arguments(tokens, chunks)))):
        say("step", step=commit.step, is_on=model.training and model.embedding.word_embeddings.weight.requires_grad)
        time.sleep(0.4)
run.train(train_step, lambda it: recipe.microbatches(it.batch, 0), steps=12)
""".format(
    ">=" if CONTROL else "==",
    "model.embedding.requires_grad_(False)" if "--freeze" in sys.argv else "model.eval()",
)


def start():
    return lab.spareline("run", "--dropout 0.02", script=lab.HEAD + lab.BUILD + LOOP)


job = start()
job.until(lambda: 4 in job.by_step("is_on"))
stop = ["spareline", "stop", "--wait", "--config", "run/run.toml"]
subprocess.run(stop, cwd=job.dir, capture_output=True)
if 12 in job.succeeds().by_step("is_on"):
    lab.no_setup("the stop came too late", job)
status = (job := start()).wait(60)
wrong = [step for step, is_on in job.by_step("is_on").items() if is_on and step >= 3]
bugs = [f"the steps {wrong} have trained in the mode from before step 3"] * bool(wrong)
lab.verdict(bugs + [f"the resumed run has the status {status}: {job.errors[:1]}"] * (status != 0))
