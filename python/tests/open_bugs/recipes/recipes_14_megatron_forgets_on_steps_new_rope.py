"""Megatron: a resumed run has the RoPE frequencies from before `on_step` changed them.

Promise: B20, and docs/PYTORCH.md: `on_step` may change buffers, also non-persistent ones. Without
    `MasterWeights`, a module's unsaved tensor that an update changes becomes part of the state.
Trigger: `on_step` divides `rotary_pos_emb.inv_freq` by 4 in step 3, as for a longer context. Then a stop, and the
    same command. --control: the step function sets them by `run.current_step`.
Expected: the new frequencies in every later step, or a refusal.
Got: status 0, and the steps after the resume have the first ones.
Cause: state/attributes.py: `_is_checked_elsewhere` leaves a tensor to `Constants`, which has no derived modules.
"""

import subprocess
from importlib import import_module

from recipes_lab import CONTROL

lab = import_module("connectors_lab")

LOOP = f"""
rope = unwrap_model(chunks[0]).rotary_pos_emb
first = rope.inv_freq.clone()
def on_step(commit):
    if commit.step == 3 and not {CONTROL}:
        rope.inv_freq = first / 4
run = MegatronRun(chunks, optimizer, scheduler, increment=1, on_step=on_step)
def train_step(tokens):
    if {CONTROL}:
        rope.inv_freq = first / (4 if run.current_step > 3 else 1)
    if commit := run.step(recipe.loss_of(args, run.forward_backward(**recipe.schedule_arguments(tokens, chunks)))):
        say("step", step=commit.step, highest=float(rope.inv_freq[0]))
        time.sleep(0.4)
run.train(train_step, lambda it: recipe.microbatches(it.batch, 0), steps=12)
"""


def start():
    script = lab.HEAD + lab.BUILD + LOOP
    return lab.spareline("run", "--gpt dict(position_embedding_type='rope')", script=script)


job = start()
job.until(lambda: 4 in job.by_step("highest"))
stop = ["spareline", "stop", "--wait", "--config", "run/run.toml"]
subprocess.run(stop, cwd=job.dir, capture_output=True)
if 12 in job.succeeds().by_step("highest"):
    lab.no_setup("the stop came too late", job)
status = (job := start()).wait(60)
wrong = [step for step, it in job.by_step("highest").items() if it != 0.25 and step > 3]
bugs = [f"the steps {wrong} have had the first frequencies"] * bool(wrong)
lab.verdict(bugs + [f"the resumed run has the status {status}: {job.errors[:1]}"] * (status != 0))
