"""The figures, and service that keeps the promises but is worse than the faults explain."""

import math
import statistics
from collections.abc import Iterator
from itertools import pairwise

from record import Record

DISABLING = ("kill", "pause", "isolate", "hang", "nan", "miscompute", "slow", "drain")
# What noticing a fault and recovering from it may take, beyond the work itself.
REACTION_S = 4.0
HUNG_JOINER_S = 6.0
# How long a new leader waits for hosts that may have the last copy of a slice.
UNHEARD_GRACE_S = 15.0


def ideal_step_s(record: Record) -> float:
    step, hosts = record.scenario["step"], record.groups * record.ranks
    ideal = step["compute_ms"] / 1e3 * (1 + step["jitter"] * hosts / (hosts + 1))
    if mbit := record.cluster.get("link_mbit"):
        gradient_bits = 32 * record.scenario["model"]["parameters"] / record.ranks
        ideal += 2 * (record.groups - 1) / record.groups * gradient_bits / (mbit * 1e6)
    return ideal


def end_t(record: Record) -> float:
    last = max(record.commit_t.values())
    due = record.commit_t[1] + record.scenario["run"].get("seconds", 0)
    return last if last >= due else due + 30


def median_gap_s(record: Record) -> float:
    gaps = [b - a for a, b in pairwise(sorted(record.commit_t.values()))]
    return statistics.median(gaps) if gaps else ideal_step_s(record)


def check_figures(record: Record) -> Iterator[str]:
    if len(record.steps) < 3 or record.is_log_lost:
        return
    times = [*sorted(record.commit_t.values()), end_t(record)]
    earning = [step for step in record.log if step > 1 and not record.is_rolled_back(step)]
    work = sum(len(record.log[step]) for step in earning)
    ours = {
        "goodput": work * ideal_step_s(record) / (record.groups * (times[-1] - times[0])),
        "longest_stall_s": max(b - a for a, b in pairwise(times)) - median_gap_s(record),
        "restores": len(record.restores),
        "skipped": len(record.skipped),
        "groups_at_end": len(record.steps[-1]["groups"]),
    }
    for name, value in ours.items():
        if not math.isclose(value, record.report[name], rel_tol=0.005, abs_tol=0.005):
            yield f"{name} is {value}, and the report has {record.report[name]}"
    age = max(
        step - max((s for s, e in record.checkpoints.items() if e["t"] <= t), default=0)
        for step, t in record.commit_t.items()
    )
    if age != record.report["checkpoint_age"]["disks"]:
        yield f"the checkpoint age is {age}, and the report has {record.report['checkpoint_age']}"


def recovery_s(record: Record) -> float:
    """How long it may take to replace a host."""
    state_mbit = 96e-6 * record.scenario["model"]["parameters"] / record.ranks
    caps = [record.cluster.get(cap) for cap in ("link_mbit", "resync_mbit")]
    copying = sum(2 * state_mbit / cap for cap in caps if cap)
    return REACTION_S + 5 * median_gap_s(record) + copying + record.cluster.get("spare_warmup_s", 0)


def could_train(record: Record, t: float) -> bool:
    """Whether the nodes that no fault touches at `t` are surely enough for a quorum."""
    active = [f for f in record.faults if f.overlaps(t, t)]
    if record.is_log_lost or any(f.do == "hold" for f in active):
        return False
    out = {f.node for f in active if f.do in DISABLING or f.do == "disk-full"}
    if len(set(record.coordinators) - out) * 2 <= len(record.coordinators):
        return False
    out = {f.node for f in active if f.do in DISABLING}
    holders = {}
    for event in record.events("applied", "restored"):
        if event["t"] <= t:
            holders[event["group"], event["rank"]] = event["node"]
    broken = {group for (group, _), host in holders.items() if host in out}
    if record.groups - len(broken) >= record.cluster["min_groups"]:
        return True
    # Spares can mend the rest, unless the run is right to wait for a host that still answers.
    waits = any(f.do != "kill" and f.node in record.hosts for f in active if f.do in DISABLING)
    enough = len(set(record.hosts) - out) >= record.cluster["min_groups"] * record.ranks
    return enough and not waits and record.cluster.get("borrow_spares", True)


def is_leader_in_the_dark(record: Record, start: float, stop: float) -> bool:
    """Whether a leader may have taken office that cannot know what became of some hosts."""
    is_new = record.struck(start, stop, *DISABLING) & set(record.coordinators)
    return bool(is_new and record.struck(stop + 1e-6, stop + 1e-6, *DISABLING) & set(record.hosts))


def training_resumes(record: Record) -> Iterator[str]:
    """No load on the machine excuses a stall this long, so it breaks the third or fifth promise."""
    return stalls_are_explained(record, slack_s=30)


def stalls_are_explained(record: Record, slack_s: float = 0) -> Iterator[str]:
    commits = [*sorted(record.commit_t.items()), (math.inf, end_t(record))]
    for (step, start), (_, stop) in pairwise(commits):
        if stop - start < recovery_s(record):
            continue
        edges = sorted(
            {start} | {t for f in record.faults for t in (f.start, f.stop) if start < t < stop}
        )
        if not could_train(record, edges[-1] + 1e-6):
            continue
        # A replay with few groups does the work of the missing ones too.
        shifts = math.ceil(record.groups / record.cluster["min_groups"])
        replays = [step - r["step"] for r in record.restores if start < r["t"] < stop]
        allowed = recovery_s(record) + max(replays, default=0) * shifts * median_gap_s(record)
        if is_leader_in_the_dark(record, start, edges[-1]):
            allowed += UNHEARD_GRACE_S if replays else REACTION_S
        if stop - edges[-1] > allowed + slack_s:
            yield (
                f"after step {step}, nothing commits from {record.at(start)} to {record.at(stop)},"
                f" though the last fault came or went at {record.at(edges[-1])}"
            )


def groups_return(record: Record) -> Iterator[str]:
    """A busy machine can cost a group its place, but does not keep it out for twice the time."""
    return returns_to_full_strength(record, is_lenient=True)


def returns_to_full_strength(record: Record, is_lenient: bool = False) -> Iterator[str]:
    lasting = {f.node for f in record.faults if f.stop == math.inf and f.do in DISABLING}
    spares = len(record.hosts) - record.groups * record.ranks
    if len(lasting & set(record.hosts)) > spares * record.cluster.get("borrow_spares", True):
        return
    edges = [t for f in record.faults for t in (f.start, f.stop) if t < math.inf]
    edges += [record.commit_t[step] for step in record.rewinds | record.resizes]
    resumed = [t for t in record.commit_t.values() if t > max(edges, default=0)]
    last = record.steps[-1]
    wanted = min(record.groups, record.size_at(last["step"]))
    calm_s = max(resumed, default=0) - min(resumed, default=0)
    # A spare shows that it hangs only once it is tried.
    hung = record.struck(math.inf, math.inf, "hang")
    allowed = 2 * recovery_s(record) + len(hung) * (HUNG_JOINER_S + 3 * median_gap_s(record))
    if is_lenient:
        since = max(resumed, default=0) - 2 * allowed
        seen = {g for s, t in record.commit_t.items() if t >= since for g in record.log.get(s, [])}
        if calm_s > 2 * allowed and len(seen) < wanted:
            yield f"only the groups {seen} train in the last {2 * allowed:.0f} s, without a fault"
    elif calm_s > allowed and len(last["groups"]) < wanted:
        yield f"it ends with {last}, {calm_s:.0f} s after the last fault"


def evictions_are_explained(record: Record) -> Iterator[str]:
    for before, after in pairwise(record.steps):
        start, stop = record.commit_t[before["step"]], record.commit_t[after["step"]]
        if after["step"] in record.rewinds:
            continue
        gone = set(before["groups"]) - set(after["groups"])
        gone &= set(range(record.size_at(after["step"])))
        causes = (*DISABLING, "flip", "bad-batch")
        if gone and not record.struck(start - recovery_s(record), stop, *causes):
            yield f"groups {gone} leave step {after['step']} at {record.at(stop)} with no fault"


def restores_are_needed(record: Record) -> Iterator[str]:
    for restore in record.restores:
        step = record.head_at(restore["index"])
        if step in record.rewinds:
            continue
        since = record.commit_t.get(step, 0)
        lost = record.struck(since - 1, restore["t"], *DISABLING, "flip")
        since = max([since] + [r["t"] for r in record.restores if r["t"] < restore["t"]])
        ranks = {
            e["rank"]
            for e in record.events("applied")
            if e["step"] == step and since <= e["t"] < restore["t"] and e["node"] not in lost
        }
        if len(ranks) == record.ranks:
            yield f"every rank had a live copy at {record.at(restore['t'])}: {restore}"


def checkpoints_never_stop(record: Record) -> Iterator[str]:
    """A busy machine can delay a checkpoint, but not by twice what is allowed."""
    return checkpoints_go_on(record, slack=2)


def checkpoints_go_on(record: Record, slack: float = 1) -> Iterator[str]:
    # A lone host cannot make two copies, so the second promise forbids it any checkpoint.
    if len(record.hosts) == 1:
        return
    every = record.scenario["checkpoint"]["every_steps"]
    troubled_t = max((f.stop for f in record.faults), default=0)
    calm = [s for s, t in record.commit_t.items() if t > troubled_t]
    allowed = 2 * every + 2 * recovery_s(record) / median_gap_s(record)
    if every and calm and max(calm) - max(min(calm), *record.checkpoints, 0) > slack * allowed:
        yield f"the last checkpoint is {max(record.checkpoints, default=0)} of {max(calm)} steps"


def drains_cost_no_step(record: Record) -> Iterator[str]:
    """A busy machine can get a host evicted, which the history then shows."""
    return iter(()) if record.events("fenced") else drains_cost_nothing(record)


def drains_cost_nothing(record: Record) -> Iterator[str]:
    drained = {f.node for f in record.faults}
    spares = len(record.hosts) - record.groups * record.ranks
    can_borrow = record.cluster.get("borrow_spares", True)
    if all(f.do == "drain" for f in record.faults) and len(drained) <= spares * can_borrow:
        # After a resize, the spares may be used up. A rewind's step has no groups.
        until = min(record.resizes, default=math.inf)
        for step, groups in record.log.items():
            if len(groups) < record.groups and step < until and step not in record.rewinds:
                yield f"step {step} has only the groups {groups}"


#: No load on the machine excuses a finding of these.
CHECKS = (
    check_figures,
    training_resumes,
    groups_return,
    restores_are_needed,
    checkpoints_never_stop,
    drains_cost_no_step,
)
#: A busy machine can cause a finding of these.
LOAD_DEPENDENT_CHECKS = (
    drains_cost_nothing,
    stalls_are_explained,
    returns_to_full_strength,
    evictions_are_explained,
    checkpoints_go_on,
)
