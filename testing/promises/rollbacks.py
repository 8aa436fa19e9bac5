"""When a run may give up committed steps, and how many. judge.py checks the weights and the samples after that."""

import math
import re

import replay


def check(judge):
    for step, entry in judge.rollbacks.items():
        target, updates = entry["rolled_back_to"], judge.updates_after
        told = zip(judge.committed.times, judge.committed.values, strict=True)
        t = next(t for t, highest in told if highest >= step)
        lost = [it for it in range(target + 1, step) if not judge.is_abandoned(it, step - 1)]
        blackouts = [
            e
            for e in judge.kinds["blackout"]
            if e["t"] < t and judge.committed.before(e["t"]) < step <= judge.ceiling(e)
        ]
        check_the_need(judge, entry, lost, blackouts)
        check_the_bounds(judge, entry, lost, blackouts, t)
        check_what_was_durable(judge, entry, lost, t)
        judge.check(
            "D78",
            entry.get("redone_steps") == updates[step - 1] - updates[target],
            judge.plan,
            f"{entry} redoes {updates[step - 1] - updates[target]} updates",
        )
    if judge.rollbacks and not any("resized_to" in it for it in judge.log):
        groups = judge.plan["run"]["groups"]
        for step, dealt in replay.deal(judge.log, groups).items():
            entry, due = judge.log[step - 1], [batch // groups for batch in dealt]
            listed = entry.get("batches", due if step < min(judge.rollbacks) else None)
            judge.check("D78 D11", listed == due, judge.plan, f"{entry} has the batches {due}")
    for e in judge.statuses if judge.rollbacks else []:
        if (step := e["value"]["step"] or 0) <= len(judge.log):
            redone = sum(
                it.get("redone_steps", 0) for at, it in judge.rollbacks.items() if at <= step
            )
            judge.check(
                "D78",
                e["value"]["redone_steps"] == redone,
                e,
                f"{e['value']['redone_steps']} steps are said to be redone, and the log has {redone}",
            )


def check_the_need(judge, entry, lost, blackouts):
    """No round keeps a host away for as long as the run must wait, so only a sum that is on no disk is a reason."""
    trained = [it for it in lost if judge.log[it - 1]["groups"]]
    if not judge.plan.get("noisy"):
        why = "every step can be computed again"
    elif not trained or judge.is_abandoned(entry["rolled_back_to"], entry["step"] - 1):
        why = "that gives up no update of the run's"
    elif not blackouts:
        why = "hosts had the state"
    elif trained[0] in blackouts[-1]["sums"]:
        why = f"the disks had the sum of step {trained[0]}"
    else:
        why = None
    judge.check("D76 B8 B12", not why, judge.plan, f"the log has {entry}, although {why}")


def check_what_was_durable(judge, entry, lost, t):
    """With every disk intact, only a sum that was still trailing its commit can be missing."""
    trained = [it for it in lost if judge.log[it - 1]["groups"]]
    # The first of those sums was written after this.
    applied = (e["t"] for e in judge.kinds["applied"] if e["step"] == entry["rolled_back_to"])
    since = min(applied, default=-math.inf)
    is_wiped = any(e["wiped"] and since < e["t"] < t for e in judge.kinds["blackout"])
    mode = judge.plan["run"].get("stored_sums", "auto")
    if mode == "off" or not trained or is_wiped or judge.lost_disks(since, t):
        return
    judge.check(
        "D87",
        len(trained) <= {"auto": 0, "sync": 0, "trailing": 1}[mode],
        judge.plan,
        f"{entry} redoes the steps {trained}, although no disk was lost",
    )
    told = {e["step"]: "was evaluated" for e in judge.kinds["evaluation"]}
    for e in judge.statuses:
        if (e["value"]["step"] or 0) < entry["step"]:
            told.setdefault(e["value"]["durable_step"], "was called durable")
    passed = [f"step {step} {told[step]}" for step in trained if step in told]
    judge.check("D88", not passed, judge.plan, f"the log has {entry}, although {passed}")


def check_the_bounds(judge, entry, lost, blackouts, t):
    def before(events):
        return [e for e in events if e["t"] < t]

    kept = {step: "is in the store" for e in blackouts for step in e["in_store"]}
    kept |= {e["value"]["step"]: "was saved" for e in before(judge.done("save"))}
    for e in before(judge.done("stop")):
        if found := re.search(r"stopped cleanly after step (\d+)", e["err"]):
            kept[int(found[1])] = "was saved by a stop"
    unpinned = {int(e["words"][2]) for e in judge.tried("unpin") if e["t0"] < t}
    pins = {int(e["words"][2]) for e in before(judge.done("pin"))}
    kept |= dict.fromkeys(pins - unpinned, "is pinned")
    kept |= {at: "is a rewind" for at, _ in judge.rewinds if at not in judge.rollbacks}
    passed = [f"step {step} {kept[step]}" for step in lost if step in kept]

    listed = {step for e in before(judge.lists) for step in e["value"]}
    if judge.updates_after[entry["rolled_back_to"]] == 0 and (listed or kept):
        passed.append("a checkpoint was complete")
    if before(judge.kinds["finished"]):
        passed.append("the run had finished")
    judge.check("D77 B18", not passed, judge.plan, f"the log has {entry}, although {passed}")

    # The first list after it shows whether it has pinned the newest checkpoint that it abandoned.
    after = next((e for e in judge.lists if e["t0"] > t), {"t": math.inf, "value": {}})
    newest = max(set(lost) & (listed | after["value"].keys()), default=None)
    unpins = [
        e for e in judge.tried("unpin") if e["t0"] < after["t"] and e["words"][2] == str(newest)
    ]
    if newest and after["value"] and not unpins:
        judge.check(
            "D77",
            after["value"].get(newest, {}).get("pinned"),
            after,
            f"{entry} has not pinned the checkpoint of step {newest}",
        )


def check_a_lost_save(judge, e):
    """The run must wait for an operator, say so, and then go back no further than to the store's newest checkpoint."""
    if not e["saved"] or max(e["in_store"], default=0) >= e["saved"]:
        return
    # One commit may have been on its way when the log was read.
    judge.check(
        "D77 B18",
        e["step"] <= e["steps"] + 1
        and not any("rolled_back_to" in it for it in e["log"][e["steps"] : e["step"]]),
        e,
        f"the run has gone past the lost checkpoint of step {e['saved']} by itself",
    )
    judge.check(
        "D80", "roll-back" in str(e["status"]), e, f"the status names no way forward: {e['status']}"
    )
    targets = [replay.target_of(it) for it in e["log"][e["steps"] :] if not it["groups"]]
    judge.check(
        "D80",
        e["code"] == 0 and e["moved"] and targets == [max(e["in_store"])],
        e,
        f"`roll-back` exited {e['code']}, and the run went back to {targets}, with {e['in_store']} in the store",
    )


# Ways to doctor a record that has a rollback, for `check.py --self-test`.


def first_rollback(record):
    """Its line in every answer of `log`, and the blackout before it."""
    logs = [e for e in record if e.get("verb") == "log" and e["code"] == 0]
    step = min(it["step"] for e in logs for it in e["value"] if "rolled_back_to" in it)
    lines = [e["value"][step - 1] for e in logs if len(e["value"]) >= step]
    t = min(e["t"] for e in record if e["kind"] == "applied" and e["step"] > step)
    return lines, [e for e in record if e["kind"] == "blackout" and e["t"] < t][-1]


def change_the_line(**changes):
    def doctor(record):
        for line in first_rollback(record)[0]:
            line.update(changes)

    return doctor


def add_to_the_blackout(field):
    def doctor(record):
        (line, *_), blackout = first_rollback(record)
        blackout[field].append(line["rolled_back_to"] + 1)

    return doctor


def keep_every_disk(record):
    record[:] = [e for e in record if e.get("do") != "disk"]
    for e in record:
        if e["kind"] == "blackout":
            e["wiped"] = []


def confirm_before_it(verb):
    def doctor(record):
        (line, *_), blackout = first_rollback(record)
        step, t = line["step"] - 1, blackout["t"] - 0.001
        value = {"step": step, "holders": {}, "in_store": []}
        words = {"stop": ["stop"]}.get(verb, ["checkpoint", verb, str(step)])
        reply = {"verb": verb, "words": words, "code": 0, "value": value}
        reply["err"] = f"stopped cleanly after step {step}"
        record.insert(record.index(blackout), {"kind": "op", "t0": t, "t": t} | reply)

    return doctor


def finish_before_it(record):
    blackout = first_rollback(record)[1]
    finished = {"kind": "finished", "t": blackout["t"], "weights": "", "rank": 0, "node": "h0"}
    record.insert(record.index(blackout), finished)


def pass_over_its_batches(record):
    """The steps after it have the batches that they would have after a rewind."""
    step = first_rollback(record)[0][0]["step"]
    for e in record:
        if e["kind"] in ("applied", "commit") and e["step"] > step:
            e["trace"] = [[place + 12, value] for place, value in e["trace"]]


DOCTORS = [
    ("D76", "a rollback follows a mere pause", lambda r: r.remove(first_rollback(r)[1])),
    ("D76", "the disks had the sum", add_to_the_blackout("sums")),
    ("D76", "the kernels are exact", lambda r: r[0].update(noisy=False)),
    ("D77", "a rollback passes the store", add_to_the_blackout("in_store")),
    ("D77", "it passes a save", confirm_before_it("save")),
    ("D77", "it passes a pin", confirm_before_it("pin")),
    ("D77", "it passes a stop", confirm_before_it("stop")),
    ("D77", "it goes to step 0", change_the_line(rolled_back_to=0)),
    ("D77", "the run had finished", finish_before_it),
    ("D78", "it miscounts the redone steps", change_the_line(redone_steps=10**6)),
    ("D78", "it loses samples", pass_over_its_batches),
    ("D87", "it redoes several steps with every disk intact", keep_every_disk),
    ("D88", "it redoes a durable step with every disk intact", keep_every_disk),
]
