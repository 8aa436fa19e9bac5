"""Megatron with the distributed optimizer: `run.evaluate` hangs if the shares differ in length. No fault.

Promise: docs/PYTORCH.md: "Shares may have different numbers of batches ... Only if those ranks exchange
    activations, as under expert parallelism, must the numbers be equal."
Trigger: two data-parallel ranks in a group, and five batches in the manual's `batches[index::count]`.
    --control: four batches.
Expected: step 2 has an evaluation, and the run finishes.
Got: no step commits after step 2.
Cause: each `MegatronRun.forward_backward` all-gathers the weights over the data-parallel ranks.
"""

from importlib import import_module

from recipes_lab import CONTROL

lab = import_module("connectors_lab")

LOOP = """
run = MegatronRun(chunks, optimizer, scheduler, increment=1)
batches = [recipe.microbatches(900 + it, 0) for it in range(COUNT)]
def validate(index, count):
    passes = [run.forward_backward(forward_only=True, **recipe.schedule_arguments(it, chunks)) for it in batches[index::count]]
    return {"sum": sum(it["sum"] for reports in passes for it in reports)}
def train_step(tokens):
    if commit := run.step(recipe.loss_of(args, run.forward_backward(**recipe.schedule_arguments(tokens, chunks)))):
        say("step", step=commit.step, evaluation=commit.evaluation)
run.evaluate(validate, every=2)
run.train(train_step, lambda it: recipe.microbatches(it.batch, it.rank), steps=3)
""".replace("COUNT", "4" if CONTROL else "5")

job = lab.spareline("run", "--zero", ranks=2, script=lab.HEAD + lab.BUILD + LOOP)
job.until(lambda: job.said("step"))
status, seen = job.wait(35), job.by_step("evaluation")
is_sound = status == 0 and seen.get(2)
lab.verdict([] if is_sound else [f"35 s after step 1, the status is {status}, with {seen}"])
