"""A refused `spareline run --rewind-to` leaves a stopped run without the files that a later release needs.

Promise: docs/CHANGES.md ("A refused request changes nothing"); docs/RUNBOOK.md, "Upgrading" (`spareline run` ends the
coordinators with SIGTERM by itself, and each writes `stopped.cbor`).
Trigger: the step is mistyped. The control repeats the first command.
Expected: each coordinator still has its `stopped.cbor`.
Got: none has, so a release with another log format refuses the folder until the old one has run again.
Cause: `Supervisor::run` in crates/cli/src/commands/run/supervisor.rs returns the error of `change_plan` before
`end_coordinators`, so they are killed.
"""

from runbook_lab import *


def case(lab):
    lab.script(SMALL_SCRIPT)
    lab.ok("run", "--dir=r", "train.py", 5)
    count = lambda: len(list(lab.dir.glob("r/nodes/*/stopped.cbor")))
    need(count() == 3, "the first job has not left the files")
    code, _ = lab.cli("run", "--dir=r", *([] if CONTROL else ["--rewind-to=3"]), "train.py", 5)
    if count() < 3:
        return f"after a command that exits {code}, {count()} of 3 coordinators have stopped.cbor"


main(case)
