"""On a backup that was taken while the run trained, `spareline run` waits for ever, and says that it lacks workers.

Promise: docs/RUNBOOK.md (the state comes with its reason, and "if there is something to do, a hint follows"; a run that is
below its quorum resumes by itself), D39 (a copied folder works).
Trigger: the run's folder is copied while it trains, the coordinators' folders before the workers'. The control copies it
after a kill.
Expected: the copy trains, or the command says that it needs `accept-loss`, as `spareline status` in another terminal does.
Got: its last word is "below quorum: 0 of 2 groups are ready", although both workers run, and it never ends.
"""

from tools_lab import *


def case(lab):
    lab.script(SMALL_SCRIPT)
    job = lab.start("run", "--dir=r", "train.py", 100_000)
    lab.until_step("r/run.toml", 10)
    if CONTROL:
        lab.kill(job)
    subprocess.run(["cp", "-a", "r", "backup"], cwd=lab.dir)
    if not CONTROL:  # A large folder takes its time.
        lab.until_step("r/run.toml", lab.status("r/run.toml")["step"] + 3)
        subprocess.run(["cp", "-a", "r/nodes/h0", "r/nodes/h1", "backup/nodes"], cwd=lab.dir)
        lab.kill(job)

    job = lab.start("run", "--dir=backup", "train.py", 100_000)
    need(
        wait(lambda: "logs:" in job.log.read_text() or job.poll() is not None),
        "the copy did not start",
    )

    def has_settled():
        status = lab.status("backup/run.toml")
        return (
            job.poll() is not None
            or status.get("step", 0) > 60
            or "accept-loss" in str(status.get("hint"))
        )

    need(wait(has_settled), "the copy neither trains nor waits for `accept-loss`")
    time.sleep(20)
    status, text = lab.status("backup/run.toml"), job.log.read_text()
    print(f"{text}\nthe status says: {status.get('summary')}")
    if job.poll() is None and status["state"] == "paused" and "accept-loss" not in text:
        return "the run waits for `accept-loss`, but `spareline run` shows only that it is below its quorum"


main(case)
