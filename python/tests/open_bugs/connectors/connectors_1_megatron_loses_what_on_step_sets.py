"""Megatron: a setting that on_step changes on the model's config is lost at a resume, in silence. No fault.

Promise: docs/PYTORCH.md, "State": on_step may change "numbers, strings and flags on a module, a parameter, a
    module's `config`"; docs/MEGATRON.md: "The other rules for a script apply too"; B20.
Trigger: as in DeepSeek-V3's recipe, on_step sets moe_router_bias_update_rate to 0 at one step, here step 3.
    The run ends after 5 steps and is resumed for 10. --control: 10 steps without a stop.
Expected: the expert biases of step 10 are those of step 3.
Got: they move again from step 6 on, and the job exits with 0.
"""

from connectors_lab import BUILD, CONTROL, HEAD, spareline, verdict

SCRIPT = (
    HEAD
    + BUILD
    + """
def on_step(commit):
    if commit.step == 3:
        chunks[0].config.moe_router_bias_update_rate = 0.0
run = MegatronRun(chunks, optimizer, scheduler, increment=1, on_step=on_step)
def train_step(tokens):
    if commit := run.step(recipe.loss_of(args, run.forward_backward(**recipe.schedule_arguments(tokens, chunks)))):
        router = unwrap_model(chunks[0]).decoder.layers[0].mlp.router
        say("step", step=commit.step, rate=router.config.moe_router_bias_update_rate, bias=router.expert_bias.tolist())
run.train(train_step, lambda it: recipe.microbatches(it.batch, it.group), steps=args.steps)
"""
)

for steps in [10] if CONTROL else [5, 10]:
    job = spareline(
        "run", f"--experts 4 --layers 1 --steps {steps}", groups=2, script=SCRIPT
    ).succeeds()
rates, biases = job.by_step("rate"), job.by_step("bias")
print("the rate after each step:", rates)
verdict(
    [f"on_step froze the biases at step 3, as {biases[3]}, but step 10 has {biases[10]}"]
    * (biases[3] != biases[10])
)
