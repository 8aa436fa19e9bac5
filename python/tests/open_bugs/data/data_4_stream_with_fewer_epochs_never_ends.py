"""A stream that is already past its `epochs` never ends: the run trains epoch after epoch.

Promise: N27 (docs/DATA.md:120): with `epochs=n`, the run finishes when a group needs a batch that its
    shard no longer has. D38: `--from-store` refuses steps that are already reached.
Trigger: no fault. A run finishes `epochs=3`, of 40 steps each. A run from its store asks for
    `epochs=1`, as one does who means "one more". The control asks for `epochs=4`.
    With `--resume-instead`, a run with `epochs=50` is stopped in its third epoch, and is started
    again with `epochs=1`.
Expected: the refusal "the earlier run has read all of its epochs", or the end of the run.
Got: it trains without end. The script stops it after 20 more epochs.
"""

import sys

from data_lab import NotSetUp, main

SCRIPT = """
def build(shard):
    return (torch.arange(4 * i, 4 * i + 4) for i in range(shard.index, 80, shard.count))

train(spareline.Stream(build), pause=0.005, epochs=int(sys.argv[1]))
"""


def case(lab, control):
    flags = "--groups 2 --min-groups 2"
    if "--resume-instead" in sys.argv:
        job = lab.start(flags, 50)
        lab.reach(100)
        lab.must("stop")
        code = lab.wait(job)
    else:
        code = lab.run(flags, 3)
        flags, lab.dir = f"{flags} --from-store {lab.dir / 'store'}", lab.out / "second"
    if code:
        raise NotSetUp(lab.tail())
    before = max(lab.steps())
    job = lab.start(flags, 4 if control else 1)
    lab.until("the end", lambda: job.poll() is not None or max(lab.steps()) > before + 800)
    if (last := max(lab.steps())) > before + 800:
        return (
            f"with epochs=1, it has gone on from step {before} to {last}, at 40 steps in an epoch"
        )


main(SCRIPT, case)
