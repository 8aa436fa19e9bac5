"""A `--set` that the coordinators refuse stays in `run.toml`, so the run no longer resumes.

Promise: a refused request changes nothing (docs/CHANGES.md).
Cause: `spareline run` writes the file before the coordinators check it.
Variants: another `hosts_per_domain`. The control leaves out the refused command.
"""

from operator_lab import CONTROL, main


def case(lab):
    lab.ok("run", "--dir=a", "--coordinators=1", "train.py", 5)
    if not CONTROL:
        lab.cli("run", "--dir=a", "--set=bad_coordinator_disks=2", "train.py", 10)
    status, text = lab.cli("run", "--dir=a", "train.py", 10)
    return status and f"the plain command exits {status}: {text[-300:]!r}"


main(case)
