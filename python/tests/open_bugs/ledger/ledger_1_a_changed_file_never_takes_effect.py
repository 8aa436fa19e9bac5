"""Every coordinator runs with the new file, but the run keeps an older file's settings, and deletes checkpoints by them.

Promise:  N65 (a key that may change "takes effect once a coordinator that was started with it leads. Change the file
          everywhere, then restart the coordinators one by one"), and so D21 and D22.
Trigger:  no fault. The file is changed, and the two followers are restarted. The operator then changes it again, to
          keep 100 checkpoints and pin every 20 steps, and restarts all three one by one, as the runbook says.
          The control leaves out the first change.
Expected: no checkpoint that is saved after the last restart is deleted, and they get pinned.
Got:      none is pinned, and all but two are deleted.
"""

from ledger_lab import *


def restart(lab, name):
    lab.signal(signal.SIGTERM, name)
    lab.processes[name].wait(30)
    lab.coordinator(name)
    time.sleep(1)
    leader = all_follow(lab)["leader"]
    print(f"restarted {name}; {leader} leads")
    return leader


def test(lab):
    lab.begin()
    for name in ("h0", "h1"):
        host(lab, name)
    while (
        leader := trains(lab)["leader"]
    ) != "c0":  # Set-up only: the order of handovers depends on who leads.
        lab.kill(leader)
        trains(lab)
        lab.coordinator(leader)
        all_follow(lab)
    if not CONTROL:
        lab.write_config(checkpoint_every_steps=10)
        restart(lab, "c1"), restart(lab, "c2")

    lab.write_config(keep_last_checkpoints=100, pin_checkpoint_every_steps=20)
    for name in ("c1", "c0", "c2"):
        restart(lab, name)

    since, seen = trains(lab)["step"], set()
    while len(seen) < 5:
        trains(lab, 3)
        seen |= {step for step in listed(lab) if step > since}
    show(lab, "at the end")
    now = listed(lab)
    gone, pinned = (
        sorted(seen - set(now)),
        [step for step, it in now.items() if it["pinned"] and step > since],
    )
    if gone or not pinned:
        return f"all coordinators were started to keep 100 and pin every 20, but {gone} were deleted, and {pinned} pinned"


main(Lab(groups=2, checkpoint_every_steps=20), test)
