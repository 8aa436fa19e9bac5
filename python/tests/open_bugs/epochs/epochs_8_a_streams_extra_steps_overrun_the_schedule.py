"""One kill near a stream's end adds steps, which run past the end of the script's schedule.

Promise: a kill costs time, but never a right answer. The stream has a known length, by which the
script sizes its schedule. A linear decay in `on_step` then trains with negative rates, and exits 0.
With `--linear` a scheduler has that decay. With `--cycle`, `OneCycleLR` raises and the run halts.
`--control` has a map-style loader.
"""

import sys

from epochs_lab import ONE_KILL, Lab, NotSetUp, main


def case(lab: Lab, control: bool) -> str | None:
    schedule = next((it for it in ("cycle", "linear") if f"--{it}" in sys.argv), "by hand")
    status = lab.run("--groups 2 --min-groups 1", "loader" if control else "stream", 52, schedule)
    if "Tried to step" in lab.output():
        return f"the scheduler has raised after step {max(lab.steps())}, and the job exits {status}"
    if status or not (lab.out / "killed").exists():
        raise NotSetUp(lab.tail())
    wrong = [step for step, it in lab.steps().items() if it["rate"] < 0]
    return f"steps {wrong} had a negative learning rate" if wrong else None


main(ONE_KILL, case)
