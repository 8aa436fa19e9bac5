"""With a constant global batch, a batch that gets its process killed keeps the whole run in a loop of restores.

Promise: B7 and B8: one group's failure costs at most 30 s. D130 (docs/BAD-DATA.md): a batch that ends its
    process is skipped, or the run halts and names it.
Trigger: `global_batch = "constant"`, three groups, `epochs=1`. Batch 40 of group 1 ends in SIGKILL, as when one huge
    sample calls the kernel's OOM killer. The control is elastic.
Expected: the other groups train on, or the batch is skipped or named.
Got: every group stands in and dies, after each restore again. A kill counts against no batch, so nothing ends that.
"""

from batches_lab import constant_unless, main

SCRIPT = """
def run_out_of_memory(ids):
    if 484 in ids:
        record("kill")
        os.kill(os.getpid(), 9)

train(torch.utils.data.DataLoader(range(12_000), batch_size=4), pause=0.1, in_step=run_out_of_memory, epochs=1)
"""


def case(lab, control):
    # Five times this is how long the run bears with a batch that ends its processes.
    flags = "--groups 3 --spares 0 --set timeouts.step_retry_s=3"
    job = lab.start(f"{flags} {constant_unless(control)}")
    lab.until("the kill", lambda: lab.records("kill"))
    lab.watch(lambda: max(lab.steps()) > 60, 70)
    if max(lab.steps()) <= 60 and job.poll() is None:
        kills, restores = len(lab.records("kill")), lab.status()["restores"]
        return f"no commit, skip or halt in 70 s, but {kills} kills and {restores} restores"


main(SCRIPT, case)
