"""torchtitan: a MetricsProcessor's log() runs on one rank only, so one that logs a sharded value hangs the run. No fault.

Promise: D113, N51 and docs/TORCHTITAN.md: torchtitan's own recipes run unchanged, and an override that would
    not be called as torchtitan calls it is refused before the first step. Plain torchtitan calls log() on all ranks,
    and gives the processor `model_parts` and `optimizers` for such metrics.
Trigger: a subclass that adds the norm of the weights, with FSDP over two ranks. --control: it takes the norm
    of its own shard, which needs no collective. --two-groups: healthy ranks are then evicted again and again.
Expected: 6 logged steps, as under plain torchtitan (--plain), or a refusal before the first step.
Got: step 1 commits, nothing is logged, and the run hangs without a warning.
"""

import sys
import time

from connectors_lab import CONTROL, verdict
from connectors_titan import plain, spareline

RECIPE = f"""
class WithWeightNorm(metrics.MetricsProcessor):
    @dataclass(kw_only=True, slots=True)
    class Config(metrics.MetricsProcessor.Config):
        pass

    def log(self, step, loss, max_loss, grad_norm, extra_metrics=None):
        say("begun", step=step, rank=dist.get_rank())
        norm = torch.nn.utils.get_total_norm([it.{"to_local" if CONTROL else "full_tensor"}() for it in self.model_parts[0].parameters()])
        super().log(step, loss, max_loss, grad_norm, extra_metrics | dict(weight_norm=float(norm)))
config = recipes.llama(layout(fsdp=2))
config.metrics = WithWeightNorm.Config()
config = usual(config, steps=6)
"""

job = (plain if "--plain" in sys.argv else spareline)(
    "run", RECIPE, groups=2 if "--two-groups" in sys.argv else 1, ranks=2
)
job.until(lambda: job.said("begun") or "BadInputError" in job.output)
start, status = time.time(), job.wait(60)
if not job.said("begun"):
    verdict([])
logged, ranks = job.by_step("weight_norm"), sorted({it["rank"] for it in job.said("begun")})
print(f"status {status}, logged {logged}\n" + "\n".join(job.output.splitlines()[-8:]))
bug = f"{time.time() - start:.0f} s after step 1, {len(logged)} of 6 steps are logged; log() has run on the ranks {ranks}"
verdict([bug] * (status != 0 or len(logged) < 6))
