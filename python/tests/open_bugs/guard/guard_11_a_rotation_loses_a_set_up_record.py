"""Promise: D51, the healthy ranks of a broken group keep their process, and D177.

Trigger: in examples/gpt_fsdp.py, one rank is killed during stage 2 of a rotation, and again after stage 3.
Expected: its mate keeps its process both times.
Got: the second time, the rank's set-up record no longer opens, and the mate must start over.
Control: the first kill comes before the rotation.
"""

from guard_lab import *


def case(lab):
    keys = "--credentials=keys"
    lab.ok("credentials", "keys")
    job = lab.start(
        "run",
        "--dir=r",
        "--groups=2",
        "--hosts-per-group=2",
        keys,
        f"{os.environ['PROJECT']}/examples/gpt_fsdp.py",
        "--steps=100000",
    )
    lab.until_step("r/run.toml", 30, keys)
    groups = lambda: len(lab.status("r/run.toml", keys).get("participants", []))

    def mate_survives():
        mate = lab.pid_of("r", "h2")
        os.kill(lab.pid_of("r", "h3"), signal.SIGKILL)
        need(
            wait(lambda: groups() == 1) and wait(lambda: groups() == 2),
            "the group has not returned",
        )
        return lab.pid_of("r", "h2") == mate

    for stage in (1, 2, 3):
        if stage == (1 if CONTROL else 3):
            need(mate_survives(), "the first kill has restarted the mate")
        lab.ok("credentials", "keys", "--rotate")
        time.sleep(30)
    if not mate_survives():
        return f"a healthy rank has lost its process: {[it for it in job.log.read_text().splitlines() if 'starts over' in it]}"


main(case)
