"""Megatron: the expert bias of a router in eval mode moves, where plain Megatron leaves it alone. No fault.

Promise: D117, docs/MEGATRON.md: "Without faults the weights are those of plain Megatron".
Trigger: a script freezes its routers for fine-tuning, by eval() and requires_grad_(False). Megatron's
    finalize_model_grads then skips their biases. --control: the routers stay in training mode.
Expected: the biases and the gradient norms of plain Megatron.
Got: the biases move in every step, so the routing changes, and the job exits with 0.
"""

from connectors_lab import BUILD, CONTROL, HEAD, LOOP, plain, spareline, verdict

FREEZE = f"""
def gpt(*arguments, build=recipe.gpt):
    model = build(*arguments)
    for layer in model.decoder.layers:
        layer.mlp.router.train({CONTROL}).requires_grad_(False)
    return model
recipe.gpt = gpt
"""
REPORT = 'say("end", bias=[round(it, 6) for it in unwrap_model(chunks[0]).decoder.layers[0].mlp.router.expert_bias.tolist()])'
SCRIPT, ARGS = HEAD + FREEZE + BUILD + LOOP + REPORT, "--experts 4 --layers 1 --steps 8"

jobs = plain("plain", ARGS, script=SCRIPT), spareline("run", ARGS, script=SCRIPT)
expected, found = (it.succeeds().said("end")[0]["bias"] for it in jobs)
print("the norms of step 8:", [it.by_step("norm")[8] for it in jobs])
verdict(
    [f"plain Megatron ends with the biases {expected}, and Spareline with {found}"]
    * (expected != found)
)
