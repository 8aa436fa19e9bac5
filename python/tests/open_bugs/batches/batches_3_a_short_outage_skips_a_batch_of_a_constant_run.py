"""With a constant global batch, an outage of seconds in a `for` loop's body gets a sound batch skipped.

Promise: D126 (docs/BAD-DATA.md): a repair within `step_retry_s`, one minute, loses no batch.
    D52 (docs/DATA.md:3): a fault loses no sample.
Trigger: `global_batch = "constant"`, default timeouts, `for batch in run.batches(loader, epochs=1)`. A service that the body uses is
    away for 3 s, for all workers. It goes between the calls of two groups in one step.
    The control is elastic.
Expected: every sample is trained, or is still to come.
Got: the group that stands in meets the same outage at once, which is taken as proof against the batch.
"""

import sys

from batches_lab import NotSetUp, constant_unless, main

SCRIPT = """
def use_service(ids):
    outage = OUT + "/outage"
    if 484 in ids and not os.path.exists(outage):
        time.sleep(0.15)
        open(outage, "a").close()
    if os.path.exists(outage) and time.time() < os.path.getmtime(outage) + 3:
        raise RuntimeError("the reward service answered 503")

loader = torch.utils.data.DataLoader(range(1200), batch_size=4)
train(loader, pause=0.2, in_step=use_service, as_loop=True, epochs=1)
"""


def case(lab, control):
    groups = 2 if "--two" in sys.argv else 3
    job = lab.start(f"--groups {groups} --spares 0 {constant_unless(control)}")
    if lab.wait(job) or not (lab.out / "outage").exists():
        raise NotSetUp(lab.tail())
    trained = {i for it in lab.steps().values() for i in it["ids"]}
    if lab.skips():
        lost = sorted(set(range(500)) - trained)
        return (
            f"an outage of 3 s got {lab.skips()} skipped; the job exited 0 without samples {lost}"
        )


main(SCRIPT, case)
