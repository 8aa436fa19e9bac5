"""`spareline audit` refuses a run whose `min_groups` was raised above its first size.

Promise: `min_groups` may change, and the audit checks a folder of `spareline run`.
Cause: `run.json` has the first number of groups, and the latest `min_groups`.
The control keeps `min_groups`.
"""

from operator_lab import CONTROL, main


def case(lab):
    job = lab.start("run", "--dir=a", "--coordinators=1", "--groups=1", "train.py", 0)
    lab.until_step("a/run.toml", 3)
    lab.ok("resize", "--groups=2", "--wait", "--config=a/run.toml")
    lab.ok("stop", "--wait", "--config=a/run.toml")
    lab.finish(job)
    last = lab.listed("--store=a/store")[-1]["step"]
    lab.ok("run", "--dir=a", f"--min-groups={1 if CONTROL else 2}", "train.py", last + 5)
    status, text = lab.cli("audit", "a")
    return status and f"the audit exits {status}: {text[-300:]!r}"


main(case)
