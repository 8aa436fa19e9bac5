"""Megatron: --from-store cannot continue a run without expert parallelism as one with it. No fault.

Promise: D120, docs/MEGATRON.md:91: "`--from-store` continues a run with other parallel sizes".
Trigger: the example's GPT with 4 experts on 2 ranks trains 4 steps with EP=1. A run from its store has the same
    script, ranks and data, and EP=2. --control: it has EP=1 again.
Expected: it trains steps 5 to 7.
Got: a refusal, "`optimizer[1].param_groups[0]` differs from the earlier run's".
"""

import titan_lab as lab

first = lab.spareline("first", "--experts=4 --zero --steps=4", ranks=2).succeeds()
job = lab.spareline(
    "second",
    f"--experts=4 --zero --steps=7 --ep={1 if lab.CONTROL else 2}",
    f"--from-store {first.dir}/run/store",
    ranks=2,
)
status = job.wait()
print(f"exit status {status}, steps {sorted(job.by_step('norm'))}")
refusals = [it for it in job.errors if "differs from the earlier run's" in it]
if status != 0 and not refusals:
    lab.no_setup("the job failed in another way", job)
lab.verdict(refusals[:1])
