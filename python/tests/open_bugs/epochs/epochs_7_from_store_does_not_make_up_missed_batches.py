"""After `--from-store`, the batches that the earlier run had missed stay untrained.

Promise: docs/DATA.md, "Missed batches", and D36. A worker is killed, the run is stopped, and a new
one finishes its epoch with status 0. `--stream` reads a stream. `--control` resumes the same run.
"""

import sys

from epochs_lab import ONE_KILL, Lab, NotSetUp, main


def case(lab: Lab, control: bool) -> str | None:
    flags = "--groups 2 --min-groups 1"
    arguments = "stream" if "--stream" in sys.argv else "loader", 5, "constant"
    job = lab.start(flags, *arguments)
    lab.reach(8)
    lab.must("stop")
    if lab.wait(job) or not (lab.out / "killed").exists() or 60 in lab.steps():
        raise NotSetUp(lab.tail())
    if not control:
        flags, lab.dir = f"{flags} --from-store {lab.dir}/store", lab.out / "next"
    if lab.run(flags, *arguments):
        raise NotSetUp(lab.tail())
    missing = 240 - len({it for step in lab.steps().values() for it in step["ids"]})
    return f"the epoch has ended without {missing} of its 240 samples" if missing else None


main(ONE_KILL, case)
