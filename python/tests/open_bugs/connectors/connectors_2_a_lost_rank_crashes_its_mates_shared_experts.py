"""Megatron with moe_shared_expert_overlap: the loss of one rank crashes the healthy ranks of its group.

Promise: docs/PARALLELISM.md, "When a rank is lost": "Under `run.train`, the healthy ranks leave the step, and keep
    their process and their state." The setting is not among those that docs/MEGATRON.md refuses.
Trigger: two expert-parallel ranks with a shared expert, as in DeepSeek-V3. Rank 1 is killed in the forward pass
    of step 4. --control: the same kill, without moe_shared_expert_overlap.
Expected: rank 0 trains all steps in one process.
Got: its next pass raises "pre_forward_comm must be called from IDLE state", and it exits with status 1.
"""

from connectors_lab import BUILD, CONTROL, HEAD, LOOP, no_setup, spareline, verdict

KILL = """
def strike(*_):
    if run.current_step == 4 and dist.get_rank() == 1 and not run.is_warmup_pass and not os.path.exists("killed"):
        open("killed", "w").close()
        os.kill(os.getpid(), 9)
unwrap_model(chunks[0]).decoder.layers[-1].self_attention.register_forward_hook(strike)
"""

model = f"dict(moe_shared_expert_intermediate_size=32,moe_shared_expert_overlap={not CONTROL})"
job = spareline(
    "run",
    f"--experts 4 --ep 2 --steps 6 --model {model}",
    ranks=2,
    script=HEAD + BUILD + KILL + LOOP,
).succeeds()
if not (job.dir / "killed").exists():
    no_setup("rank 1 was not killed", job)
processes = {it["pid"] for it in job.said("step") if it["rank"] == 0}
verdict(
    [f"the healthy rank needed {len(processes)} processes: {job.errors[:1]}"] * (len(processes) > 1)
)
