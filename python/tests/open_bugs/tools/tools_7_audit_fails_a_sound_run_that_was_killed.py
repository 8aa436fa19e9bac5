"""`audit` says that a sound run has broken its first promise, if its second job was killed or is still running.

Promise: N68 (`audit` checks a record again), B20 (a kill never costs a right answer).
Trigger: `spareline run` ends once, is resumed, and is killed. The control leaves out the first job.
Expected: the audit passes, and names the checks that it had to skip, as it does in the control.
Got: "run FAILED", with "step N was committed, but steps.jsonl lacks it", which reads like lost commits. The file is the first job's.
"""

from tools_lab import *


def case(lab):
    lab.script(SMALL_SCRIPT)
    if not CONTROL:
        lab.ok("run", "--dir=r", "train.py", 5)
    job = lab.start("run", "--dir=r", "train.py", 100_000)
    lab.until_step("r/run.toml", 20)
    lab.kill(job)
    status, text = lab.cli("audit", "r")
    print(text)
    need(status in (0, 1), text)
    if status == 1:
        return "the audit fails a run that has only been killed"


main(case)
