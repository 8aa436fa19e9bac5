"""A pipeline whose first stage is frozen is refused: "the model has nothing to train". No fault.

Promise: D117 and N53, docs/MEGATRON.md: Megatron's own pipelines run, but for the settings that are listed as refused.
Trigger: two stages, of which only the second is fine-tuned. --control: both are trained.
Expected: the gradient norms of plain Megatron, which has a stub optimizer for such a stage.
Got: status 1 before the first step, with a hint that the script has followed already.
"""

import math

from connectors_lab import BUILD, CONTROL, HEAD, LOOP, plain, spareline, verdict

FREEZE = f"""
def gpt(*arguments, build=recipe.gpt):
    return build(*arguments).requires_grad_({CONTROL} or ps.is_pipeline_last_stage())
recipe.gpt = gpt
"""
WITHOUT_HOOK = "\n".join(it for it in LOOP.splitlines() if "register_step_pre_hook" not in it)
SCRIPT, ARGS = HEAD + FREEZE + BUILD + WITHOUT_HOOK, "--pp 2 --steps 4"

reference, job = (
    plain("plain", ARGS, ranks=2, script=SCRIPT),
    spareline("run", ARGS, ranks=2, script=SCRIPT),
)
expected, status, found = reference.succeeds().by_step("norm"), job.wait(), job.by_step("norm")
is_same = status == 0 and all(
    math.isclose(norm, found.get(step, 0), rel_tol=1e-4) for step, norm in expected.items()
)
verdict(
    [
        f"plain Megatron trains 4 steps, but the job ended with {status} and the norms {found}: {job.errors[:1]}"
    ]
    * (not is_same)
)
