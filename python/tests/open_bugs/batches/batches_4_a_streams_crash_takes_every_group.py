"""With a constant global batch, one sample that crashes a stream's reader ends every worker, again and again.

Promise: docs/BAD-DATA.md: if loading from a stream crashes, the run does not halt, it goes on after a
    repair, and "other groups may train on". B7: one group's failure costs at most 30 s.
Trigger: `global_batch = "constant"`, three groups, `epochs=1`. Batch 60 of group 1 makes its decoder segfault until
    it is repaired, 45 s later. The control is elastic.
Expected: some group keeps the state, so that nothing is restored.
Got: each group in turn stands in, seeks to that sample and dies, also after each restore.
"""

from batches_lab import constant_unless, main

SCRIPT = """
import ctypes, resource

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

def build(shard):
    for first in range(4 * shard.index, 12_000, 4 * shard.count):
        if first == 724 and not os.path.exists(OUT + "/repaired"):
            record("crash")
            ctypes.string_at(0)
        yield torch.arange(first, first + 4)

train(spareline.Stream(build), pause=0.1, epochs=1)
"""


def case(lab, control):
    job = lab.start(f"--groups 3 --spares 0 {constant_unless(control)}")
    lab.until("the crash", lambda: lab.records("crash"))
    lab.watch(lambda: False, 45)
    status, crashes = lab.status(), len(lab.records("crash"))
    (lab.out / "repaired").touch()
    lab.watch(lambda: max(lab.steps()) > 70, 40)
    if max(lab.steps()) <= 70:
        return f"the run did not go on after the repair; exit status {job.poll()}: {lab.tail()}"
    if status["restores"]:
        return (
            f"one sample ended {crashes} processes and cost {status['restores']} restores in 45 s"
        )


main(SCRIPT, case)
