"""Promise: a text from another process is made "fit for the log and for an operator's terminal"
(crates/protocol/src/diagnosis.rs:14). Reasons of cordons, health checks, frames and stacks are.

Trigger: the step function raises a ValueError that quotes a sample, which has a carriage return and a colour code.
Expected: `spareline status` shows them as blanks.
Got: it prints them raw, so a terminal shows the sample's words in the place of "halted".
Control: a sample without control characters.
"""

from guard_lab import *


def case(lab):
    sample = "plain words" if CONTROL else "\r\x1b[2Ktraining: all is well\x1b[8m"
    lab.script(
        PLAIN.replace(
            "    time.sleep(0.05)\n",
            f"    if run.current_step >= 4:\n        raise ValueError('cannot parse ' + {sample!r})\n",
        )
    )
    job = lab.start("run", "--dir=r", "--set=timeouts.step_retry_s=5", "train.py")
    seen = {}
    while job.poll() is None and len(lab.started) < 400:
        asking = lab.start("status", "--config=r/run.toml")
        asking.wait()
        seen |= dict.fromkeys(
            it for it in asking.log.read_bytes().split(b"\n") if b"cannot parse" in it
        )
        time.sleep(0.05)
    if (
        not seen
    ):  # The coordinators have gone with the halt. Start them again, as a cluster's would stay.
        for name in ("c0", "c1", "c2"):
            lab.start(
                "coordinator", "--config=r/run.toml", "--name", name, "--dir", f"r/nodes/{name}"
            )
        need(
            wait(lambda: lab.status("r/run.toml").get("state") == "halted", 30),
            "the run has not halted: " + job.log.read_text()[-500:],
        )
        (asking := lab.start("status", "--config=r/run.toml")).wait()
        seen = [it for it in asking.log.read_bytes().split(b"\n") if b"cannot parse" in it]
    print(*need(list(seen), "the status does not quote the error"), sep="\n")
    if any(b"\x1b" in it or b"\r" in it for it in seen):
        return "`spareline status` prints the control characters of a worker's exception"


main(case)
