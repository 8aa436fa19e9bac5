"""With a constant global batch, one sound batch that takes 25 s stalls a run of two groups, in try after try.

Promise: docs/BAD-DATA.md: "A long batch is trained", and each further try gets four times as much time.
Trigger: `global_batch = "constant"`, two groups, no spares, `epochs=1`. Batch 60 of group 1 takes 25 s longer than
    the others. The control is elastic.
Expected: the third try trains it.
Got: each group's return calls off the pass of the other, which is then evicted for not aborting.
"""

from batches_lab import NotSetUp, constant_unless, main

SCRIPT = """
def compute(ids):
    if 484 in ids:
        record("try")
        time.sleep(25)

train(torch.utils.data.DataLoader(range(N), batch_size=4), pause=0.1, in_step=compute, epochs=1)
"""


def case(lab, control):
    lab.start(f"--groups 2 --spares 0 {constant_unless(control)}")
    lab.until("the long batch", lambda: lab.records("try"))

    def is_trained():
        return any(484 in it["ids"] for it in lab.records())

    lab.watch(is_trained, 110)
    if is_trained():
        return None
    if max(lab.steps()) > 60:
        raise NotSetUp(
            f"the run went on to step {max(lab.steps())} without it; skipped: {lab.skips()}"
        )
    return f"nothing has committed for 110 s, in which a batch of 25 s had {len(lab.records('try'))} tries"


main(SCRIPT, case)
