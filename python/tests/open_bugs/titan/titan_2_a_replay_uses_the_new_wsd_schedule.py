"""Megatron: wsd_decay_steps is not among the run's settings, so a replay uses the new value and halts the run.

Promise: docs/CHANGES.md:61, "A replay uses the settings that each step had"; D142, "A worker with other
    settings than the run's is refused".
Trigger: a WSD schedule. All processes are killed after step 12. The job starts again with a longer
    wsd_decay_steps and --new-settings. With --no-flag it starts without that flag, and must be refused.
    --control: the decay is moved by lr_decay_steps instead, which Megatron's state_dict() has.
Expected: the replayed updates have the rates that they had, and the run goes on.
Got: the replay follows the new schedule, and the run halts: "replaying step 6 gave rank 0 another state".
"""

import sys

import titan_lab as lab


def options(end, decay):
    return f"--steps=30 --sched=dict(lr_decay_style='WSD',lr_wsd_decay_style='linear',lr_decay_steps={end},wsd_decay_steps={decay})"


flags = "--checkpoint-every 1000"
job = lab.spareline("run", f"{options(100, 50)} --pace=0.3", flags, groups=2)
job.until(lambda: 12 in job.by_step("norm"))
job.end()
before, last, seen = job.rates(), max(job.by_step("norm")), len(job.said("update"))
flags += "" if "--no-flag" in sys.argv else " --new-settings"
job = lab.spareline("run", options(55, 50) if lab.CONTROL else options(100, 95), flags, groups=2)
status = job.wait(100)
replayed = {it["step"]: it["rate"] for it in job.said("update")[seen:] if 1 < it["step"] <= last}
print(
    f"{last} steps had committed. The second job ended with {status}, at step {max(job.by_step('norm'))}.",
    *job.errors[-2:],
    sep="\n",
)
if not replayed and "new-settings" not in job.output:
    lab.no_setup("nothing was replayed, and nothing was refused", job)
wrong = {
    step: f"{before[step]:.3g} -> {rate:.3g}"
    for step, rate in replayed.items()
    if rate != before[step]
}
halts = [it for it in job.errors if "the run has halted" in it]
lab.verdict([f"committed updates were replayed at other rates: {wrong}"] * bool(wrong) + halts[:1])
