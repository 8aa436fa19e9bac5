"""`spareline run --rewind-to` is refused on a run whose last job was killed.

Promise: docs/CHANGES.md ("With `spareline run`, pass `--rewind-to STEP` once").
Trigger: the last job got SIGKILL. The control stops it.
Expected: the run goes back to the checkpoint, and trains on.
Got: status 2, "the run has ended before its hosts had read checkpoint 10". The same command works the second time.
Cause: `change_plan` in crates/cli/src/commands/run/supervisor.rs stops such a run itself, and then gives the rewind as of
the entry that has asked for that stop. The run's end comes later, so `on_rewind` in leader/recovery/restores.rs takes
it for another's stop that has overtaken the rewind.
"""

from runbook_lab import *


def case(lab):
    lab.script(SMALL_SCRIPT)
    job = lab.start("run", "--dir=r", "--checkpoint-every=10", "--keep-last=99", "train.py", 9999)
    lab.until_step("r/run.toml", 25, seconds=90)
    target = need(lab.listed("--store=r/store"), "there is no checkpoint")[0]["step"]
    if CONTROL:
        lab.ok("stop", "--wait", "--config=r/run.toml")
        lab.finish(job)
    lab.kill(job)
    time.sleep(1)
    command = ["run", "--dir=r", f"--rewind-to={target}", "train.py", target + 3]
    code, text = lab.cli(*command)
    if code:
        need("refused" in text, text)
        again, _ = lab.cli(*command)
        return f"it exits {code}, and {again} the second time: {' '.join(text.split())}"


main(case)
