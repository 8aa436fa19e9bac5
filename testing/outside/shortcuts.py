"""Costs that a drill must really pay, and faults that must really bite."""

import math
from collections.abc import Iterator
from itertools import pairwise

from promises import SIGNAL_S
from record import Fault, Record

# Timers round, and a link that was held up may make up for a little.
SLACK, SLACK_S = 0.98, 0.06


def slice_bits(record: Record, rank: int) -> int:
    return 32 * len(range(*record.slice_of(rank)))


def steps_take_their_time(record: Record) -> Iterator[str]:
    compute_s = record.scenario["step"]["compute_ms"] / 1e3
    mbit = record.cluster.get("link_mbit") or math.inf
    for (before, start), (step, stop) in pairwise(sorted(record.commit_t.items())):
        if step in record.rewinds:
            continue
        count = len(record.log.get(step, [0]))
        sending_s = 2 * (count - 1) / count * slice_bits(record, 0) / (mbit * 1e6)
        if step == before + 1 and stop - start < SLACK * (compute_s + sending_s) - SLACK_S:
            yield f"step {step} took {stop - start:.3f} s, of {compute_s} + {sending_s:.3f}"


def replayed_steps(record: Record, restore: dict) -> set[int]:
    lineage = record.lineage(record.head_at(restore["index"]))
    return {step for step in lineage if step > restore["step"]} - record.rewinds.keys()


def loaded_steps(record: Record, restore: dict, head: int) -> set[int]:
    """The steps of a replay for which every stripe had been stored, and which no host computed."""
    stripes: dict[tuple, set[int]] = {}
    for e in record.events("stored_sum"):
        if e["t"] < restore["t"]:
            stripes.setdefault((e["step"], e["rank"], e["stripes"]), set()).add(e["stripe"])
    whole = {key[:2] for key, written in stripes.items() if len(written) == key[2]}
    until_t = record.commit_t.get(head + 1, math.inf)
    until_t = min([until_t, *(r["t"] for r in record.restores if r["t"] > restore["t"])])
    applied = [e for e in record.events("applied") if restore["index"] <= e["index"]]
    computed = {e["step"] for e in applied if e["contributed"] and e["t"] < until_t}
    steps = replayed_steps(record, restore) - computed
    return {step for step in steps if all((step, rank) in whole for rank in range(record.ranks))}


def replays_take_their_time(record: Record) -> Iterator[str]:
    """A replayed step pays for its computation, unless it applies a sum that hosts had stored."""
    compute_s = record.scenario["step"]["compute_ms"] / 1e3
    for restore, later in pairwise([*record.restores, {"t": math.inf}]):
        head = record.head_at(restore["index"])
        if head + 1 in record.rewinds:
            continue
        took_s = record.commit_t.get(head + 1, math.inf) - restore["t"]
        computed = 1 + len(replayed_steps(record, restore) - loaded_steps(record, restore, head))
        least_s = computed * compute_s
        if took_s < min(SLACK * least_s, later["t"] - restore["t"]):
            yield f"steps {restore['step']} to {head + 1} took {took_s:.2f} s"


def stored_sums_are_used(record: Record) -> Iterator[str]:
    """After kills that keep every disk, no step with a stored sum is computed again.

    Only the steps before the second newest checkpoint are exempt.
    """
    if any(f.do != "bad-batch" and not is_short_kill(f) for f in record.faults):
        return
    for restore, later in pairwise([*record.restores, {"index": math.inf}]):
        stripes: dict[tuple, set[int]] = {}
        for e in record.events("stored_sum"):
            # A sum that trailed its commit may first be stored when its step is computed again.
            if e["t"] < min(restore["t"], record.commit_t.get(e["step"] + 1, 0)):
                stripes.setdefault((e["step"], e["rank"], e["stripes"]), set()).add(e["stripe"])
        whole = {key[:2] for key, written in stripes.items() if len(written) == key[2]}
        complete = sorted(s for s, e in record.checkpoints.items() if e["t"] < restore["t"])
        due = {
            step
            for step in replayed_steps(record, restore)
            if step > [0, 0, *complete][-2] and all((step, r) in whole for r in range(record.ranks))
        }
        for e in record.events("applied"):
            is_in_replay = restore["index"] <= e["index"] < later["index"]
            if is_in_replay and e["contributed"] and e["step"] in due:
                yield f"the sum was stored, and yet {e}"


def is_short_kill(fault: Fault) -> bool:
    is_kept = fault.do == "kill" and fault.line.get("disk", "kept") == "kept"
    return is_kept and fault.stop - fault.start < 2.5


def resyncs_move_the_state(record: Record) -> Iterator[str]:
    mbit = record.cluster.get("resync_mbit") or math.inf
    for host in record.hosts:
        events = [e for e in record.histories[host] if e["event"] in ("applied", "resynced")]
        for before, event in pairwise([{"t": record.commit_t.get(1, 0)}, *events]):
            if event["event"] != "resynced":
                continue
            bits = 3 * slice_bits(record, event["rank"])
            is_kept = not event["bytes"] and host in {
                e["node"]
                for e in record.events("applied", "restored", "resynced")
                if e["digest"] == event["digest"] and e["t"] < event["t"]
            }
            is_quick = event["t"] - before["t"] < SLACK * bits / (mbit * 1e6) - SLACK_S
            if not is_kept and (8 * event["bytes"] < bits or is_quick):
                yield f"{event} follows {before}"


def spares_warm_up(record: Record) -> Iterator[str]:
    """A host's first part in a new slot comes a warm-up after the last part of its forerunner."""
    warmup_s = record.cluster.get("spare_warmup_s", 0)
    last: dict[tuple, dict] = {}
    for event in record.events("applied"):
        if event["contributed"]:
            before = last.get(slot := (event["group"], event["rank"]), event)
            is_relief = record.struck(0, event["t"], "drain", "slow", "hang", "isolate")
            began_t = record.commit_t.get(before["step"], 0)
            if (
                before["node"] != event["node"]
                and event["t"] - began_t < warmup_s
                and not is_relief
            ):
                yield f"{event} follows {before}"
            last[slot] = event


def faults_bite(record: Record) -> Iterator[str]:
    """Nothing is written to a full disk or a store that is down, or passes a cut."""
    for fault in record.faults:
        is_whole_cut = fault.do == "isolate" and "from" not in fault.line
        for event in record.all:
            if not fault.start + 4 * SIGNAL_S < event["t"] < fault.stop:
                continue
            is_own, kind = event["node"] == fault.node, event["event"]
            began_t = record.commit_t.get(event.get("step", 0) - 1, 0)
            if began_t > fault.start + SIGNAL_S and (
                (fault.do == "disk-full" and is_own and kind in ("stored", "stored_sum"))
                or (fault.do == "store-down" and kind == "durable")
                or (is_whole_cut and is_own and event.get("contributed"))
            ):
                yield f"despite {fault.line}: {event}"


CHECKS = (
    steps_take_their_time,
    replays_take_their_time,
    stored_sums_are_used,
    resyncs_move_the_state,
    spares_warm_up,
    faults_bite,
)
