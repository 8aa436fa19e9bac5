"""What a cordon promises. drive.py gives the commands in the family `cordons`."""

import math


def check(judge):
    commands = [e for e in judge.tried("cordon") + judge.tried("uncordon") if e["code"] != 2]
    for host in {e["words"][1] for e in commands}:
        own = [e for e in commands if e["words"][1] == host]
        judge.register(
            "D93 B18",
            f"the cordon of {host}",
            [False],
            [(e, e["verb"] == "cordon", e["code"] == 0) for e in own],
            [(e, host in e["value"]["cordons"]) for e in judge.statuses],
        )
        for e in (e for e in own if e["verb"] == "cordon" and e["code"] == 0):
            lifts = (it["t0"] for it in own if it["verb"] == "uncordon" and it["t"] > e["t0"])
            check_slots(judge, host, e, min(lifts, default=math.inf))
    for e in judge.kinds["handed-over"]:
        judge.check("D94", e["code"] == 0 and e["is_alive"] and not e["restored"], e, str(e))


def check_slots(judge, host, cordon, until):
    """Once the host has been seen without a slot, it gets none until its cordon may be lifted."""
    idle_since = cordon["t"] if "--wait" in cordon["words"] else math.inf
    for e in (e for e in judge.statuses if cordon["t"] < e["t0"] and e["t"] < until):
        has_slot = host in e["value"]["ranks"]
        if e["t0"] > idle_since:
            judge.check("D94", not has_slot, e, f"{host} has a slot after {judge.name(cordon)}")
        elif not has_slot:
            idle_since = min(idle_since, e["t"])


# Ways to doctor a record that has cordons, for `check.py --self-test`.


def after_the_handover(record):
    t = [e for e in record if e["kind"] == "handed-over"][-1]["t"]
    later = (e["value"] for e in record if e.get("path") == "/status" and e["t0"] > t)
    return next(it for it in later if it and it["current"])


def give_a_slot(record):
    status = after_the_handover(record)
    status["ranks"][status["cordons"][0]] = 0


DOCTORS = [
    ("D93", "a cordon is lost", lambda r: after_the_handover(r)["cordons"].clear()),
    ("D94", "a cordoned host gets a slot", give_a_slot),
]
