"""The five promises. Each check yields a sentence for every breach that it finds."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from record import Record
from workload import Model, read_tensors

HOLDS = ("applied", "resynced", "restored")
GOING_BACK = ("rewound_to", "rolled_back_to")
# A signal is written down a moment before or after it takes effect.
SIGNAL_S = 0.25


def commits_once(record: Record) -> Iterator[str]:
    if [line["step"] for line in record.steps] != list(range(1, len(record.steps) + 1)):
        yield "steps.jsonl does not count 1, 2, 3, ..."
    firsts = record.commits
    for event in record.events("plan"):
        step = event["step"]
        line = record.steps[step - 1] if step <= len(record.steps) else {}
        if any(key in event and event[key] != line.get(key) for key in GOING_BACK):
            yield f"the log has {line}, against {event}"
    for event in record.events("committed"):
        step = event["step"]
        if event["groups"] != record.log.get(step) or event["index"] != firsts[step]["index"]:
            yield f"the log has {record.log.get(step)}, against {event}"
    for step in record.log.keys() - firsts.keys():
        yield f"no coordinator wrote that step {step} committed"
    for event in record.events(*HOLDS):
        if event["step"] and record.commit_t.get(event["step"], math.inf) > event["t"]:
            yield f"not committed yet: {event}"


def equals_replay(record: Record, files: list[dict]) -> Iterator[str]:
    """Each of `files` has a step, a range of parameters, and the digest of what it held."""
    claims = defaultdict(list)
    for event in record.events(*HOLDS):
        claims[event["step"]].append((record.slice_of(event["rank"]), event))
    for file in files:
        claims[file["step"]].append(((file["start"], file["stop"]), file))
    model = Model(record.scenario["seed"], record.scenario["model"]["parameters"])
    kept = {}
    for step in range(len(record.steps) + 1):
        if step in record.rewinds:
            model.p, model.m, model.v, batches = kept[record.rewinds[step]]
            model.batches = batches | (Counter() if step in record.rollbacks else model.batches)
        elif step:
            model.step(record.log[step], skipped := skipped_for(record, step))
            used = [model.batches[group] - 1 for group in record.log[step]]
            is_due = any(batch < model.batches[group] for group, batch in skipped)
            is_due |= any(at < step for at in record.rollbacks)
            if record.steps[step - 1].get("batches", None if is_due else used) != used:
                yield f"the replay has the batches {used}, against {record.steps[step - 1]}"
        if step in record.rewinds.values():
            kept[step] = model.p, model.m, model.v, model.batches.copy()
        digests = {span: model.digest(*span) for span in {span for span, _ in claims[step]}}
        for span, event in claims[step]:
            if event["digest"] != digests[span]:
                yield f"the replay has {digests[span]}, against {event}"
    if record.is_log_lost:
        return
    final = read_tensors(record.folder / "final.safetensors")["parameters"]
    if final.shape != model.p.shape or final.tobytes() != model.p.tobytes():
        yield "final.safetensors differs from the replay"


def skipped_for(record: Record, step: int) -> set[tuple[int, int]]:
    """A step may have used a batch that was skipped after a rollback had given it back."""
    ends = [record.commits[at]["index"] for at, to in record.rollbacks.items() if to < step < at]
    if not ends:
        return record.skipped
    return {(e["group"], e["batch"]) for e in record.events("skipped") if e["index"] < min(ends)}


def rollbacks_keep_to_the_rule(record: Record) -> Iterator[str]:
    """The workload is exact, so only a host that computes wrongly in a replay can cause one."""
    for step, to in record.rollbacks.items():
        t, lineage = record.commit_t[step], record.lineage(step - 1)
        restores = [it for it in record.restores if record.head_at(it["index"]) == step - 1]
        if not restores or to not in lineage or restores[-1]["step"] not in record.lineage(to):
            yield f"step {step} rolls back to step {to}, which no restore was replaying"
        if not record.struck(record.commit_t[step - 1], t, "miscompute"):
            yield f"step {step} rolls back, although every step can be computed again"
        kept = {e["step"] for e in record.events("durable") if e["t"] < t}
        kept |= record.rewinds.keys() - record.rollbacks.keys()
        if passed := kept & {it for it in lineage if it > to}:
            yield f"step {step} rolls back past the stored checkpoints or rewinds {passed}"
        if not record.origin_of(to) and any(e["t"] < t for e in record.checkpoints.values()):
            yield f"step {step} rolls back to step 0, although a checkpoint was complete"


def is_relied_on(record: Record, shard: dict) -> bool:
    """Whether a complete checkpoint names this copy, and no fault was meant to damage it."""
    if shard["node"] in record.struck(0, shard["read_t"] + SIGNAL_S, "corrupt"):
        return False
    return any(
        (named["start"], named["stop"]) == (shard["start"], shard["stop"])
        and shard["node"] in named["nodes"]
        for named in record.checkpoints.get(shard["step"], {}).get("shards", [])
    )


def checkpoints_are_whole(record: Record) -> Iterator[str]:
    stored_t: dict[tuple, float] = {}
    for e in record.events("stored"):
        stored_t.setdefault((e["node"], e["step"], e["start"], e["stop"]), e["t"])
    domains = {record.nodes[host]["domain"] for host in record.hosts}
    for event in record.events("checkpoint"):
        step, spans = event["step"], sorted((s["start"], s["stop"]) for s in event["shards"])
        edges = [(0, 0), *spans, (record.scenario["model"]["parameters"], 0)]
        if step not in record.log or any(a[1] != b[0] for a, b in pairwise(edges)):
            yield f"it does not cover a committed state: {event}"
        for shard in event["shards"]:
            holders = {
                node
                for node in shard["nodes"]
                if stored_t.get((node, step, shard["start"], shard["stop"]), math.inf) <= event["t"]
            }
            uploads = ((e["step"], e["index"]) for e in record.events("durable"))
            is_in_store = "(store)" in shard["nodes"] and (step, event["index"]) in uploads
            # Without a fault, some host could have taken the copy.
            if holders and is_in_store and any(f.overlaps(0, event["t"]) for f in record.faults):
                continue
            if len(holders) < 2:
                yield f"only {holders} had stored {shard} of step {step}"
            if len({record.nodes[node]["domain"] for node in holders}) < min(2, len(domains)):
                yield f"{shard} of step {step} is in one domain"


def restores_use_the_newest(record: Record) -> Iterator[str]:
    for restore in record.restores:
        complete = [s for s, e in record.checkpoints.items() if e["t"] <= restore["t"]]
        lineage = record.lineage(record.head_at(restore["index"]))
        if restore["step"] not in lineage:
            yield f"a rewind has abandoned that checkpoint: {restore}"
        newest = max(set(complete) & set(lineage), default=0)
        if restore["step"] not in (0, *complete):
            yield f"no such checkpoint: {restore}"
        if restore["step"] < newest and is_in_reach(record, newest, restore["t"]):
            yield f"checkpoint {newest} was complete and in reach: {restore}"
    for event in record.events("restored"):
        decided = [r["step"] for r in record.restores if r["index"] <= event["index"]]
        restored_from = [0, *decided][-1]
        # A host that has loaded or replayed the target of a rewind reports the rewind's step.
        lineage = record.lineage(record.head_at(event["index"]))
        rewinds = {step for step in lineage if step in record.rewinds and step > restored_from}
        if event["step"] not in (restored_from, *rewinds):
            yield f"the run restores {decided}, against {event}"


def is_in_reach(record: Record, step: int, t: float) -> bool:
    checkpoint = record.checkpoints[step]
    spoiled = record.struck(t - 1, t, "kill", "pause", "isolate", "drain") | {
        fault.node
        for fault in record.faults
        if fault.overlaps(record.commit_t[step], t)
        and (fault.do == "corrupt" or fault.line.get("disk", "kept") != "kept")
    }
    uploaded = any(e["step"] == step and e["t"] < t for e in record.events("durable"))
    return (
        uploaded and "store" not in spoiled and not record.struck(t - 1, t, "store-down")
    ) or all(set(shard["nodes"]) - spoiled for shard in checkpoint["shards"])


def only_current_hosts_contribute(record: Record) -> Iterator[str]:
    for host in record.hosts:
        kills = [f for f in record.faults if f.node == host and f.do == "kill"]
        last = None
        for event in record.histories[host]:
            if event["event"] == "discarded":
                last = None
            if event["event"] not in HOLDS:
                continue
            if last and any(last["t"] < kill.stop < event["t"] for kill in kills):
                last = None
            if event["event"] == "applied":
                before = last and (record.origin_of(last["step"]), last["group"], last["rank"])
                if before != (record.origin_of(event["step"] - 1), event["group"], event["rank"]):
                    yield f"{event} follows {last}"
            last = event
    yield from contributions_match_the_log(record)


def contributions_match_the_log(record: Record) -> Iterator[str]:
    contributors: Counter[tuple] = Counter()
    for e in record.events("applied"):
        restores = sum(restore["index"] <= e["index"] for restore in record.restores)
        is_replay = any(
            record.commit_t.get(e["step"], 0) < r["t"] for r in record.restores[:restores]
        )
        if e["contributed"] and not is_replay:
            contributors[e["step"], e["group"], e["rank"]] += 1
    for (step, group, rank), count in contributors.items():
        if count > 1 or group not in record.log.get(step, []):
            yield f"{count} hosts claim g{group}r{rank}'s part in step {step}"
    for step, groups in record.log.items():
        # A host may fail between its vote and the update.
        start, stop = (record.commit_t.get(s, math.inf) for s in (max(step - 1, 1), step + 1))
        if any(fault.overlaps(start - SIGNAL_S, stop + SIGNAL_S) for fault in record.faults):
            continue
        for slot in ((group, rank) for group in groups for rank in range(record.ranks)):
            if not contributors[(step, *slot)]:
                yield f"nobody claims the part of {slot} in step {step}"


def pauses_without_quorum(record: Record) -> Iterator[str]:
    for step, groups in record.log.items():
        if step in record.rewinds:
            if groups:
                yield f"step {step} is a rewind, and has the groups {groups}"
        elif len(groups) < record.cluster["min_groups"]:
            yield f"step {step} is below quorum: {groups}"
        if groups != sorted(set(groups) & set(range(record.size_at(step)))):
            yield f"step {step} has the groups {groups}"
    for step, t in record.commit_t.items():
        down = {
            fault.node
            for fault in record.faults
            if fault.do in ("kill", "pause") and fault.start + SIGNAL_S < t < fault.stop - SIGNAL_S
        }
        if len(set(record.coordinators) - down) * 2 <= len(record.coordinators):
            yield f"step {step} commits without a majority"


def a_lost_log_stays_paused(record: Record) -> Iterator[str]:
    """Coordinators whose disks are all empty neither begin anew nor let a host clear the store."""
    if not record.is_log_lost:
        return
    lost_t = max(f.start for f in record.faults if f.node in record.coordinators)
    for event in record.events("committed", "restore", "restored", "applied"):
        if event["t"] > lost_t + SIGNAL_S:
            yield f"the log is lost, and yet {event}"


def training_goes_on(record: Record) -> Iterator[str]:
    """While the faults touch one group alone, and the rest is a quorum, no stall lasts 30 s."""
    compute_s = record.scenario["step"]["compute_ms"] / 1e3
    for (step, start), (_, stop) in pairwise(sorted(record.commit_t.items())):
        if stop - start <= compute_s + 30:
            continue
        struck = {fault.node for fault in record.faults if fault.overlaps(start, stop)}
        held = [e for e in record.events("applied") if e["step"] == step - 1]
        groups = {e["group"] for e in held if e["node"] in struck}
        has_quorum = len(set(record.log[step]) - groups) >= record.cluster["min_groups"]
        if struck <= set(record.hosts) and len(groups) <= 1 and has_quorum:
            yield f"nothing commits for {stop - start:.0f} s after step {step}"


def bad_gradients_never_commit(record: Record) -> Iterator[str]:
    """A host that is frozen, or that yields NaNs, for the whole of a step has no part in it."""
    for event in record.events("applied"):
        step = event["step"]
        if not event["contributed"] or step - 1 not in record.commit_t:
            continue
        began, ended = record.commit_t[step - 1], record.commit_t[step]
        is_replay = any(ended < restore["t"] < event["t"] for restore in record.restores)
        if is_replay or not range(*record.slice_of(event["rank"])):
            continue
        for fault in record.faults:
            kills = record.struck(fault.start, ended, "kill")
            throughout = fault.start + SIGNAL_S < began and ended < fault.stop - SIGNAL_S
            is_struck = fault.node == event["node"] and fault.node not in kills
            if is_struck and throughout and fault.do in ("pause", "hang", "nan", "miscompute"):
                yield f"despite a {fault.do}: {event}"


def only_bad_batches_are_skipped(record: Record) -> Iterator[str]:
    """No case has NaNs everywhere for as long as a step is retried."""
    spoiled = [line for line in record.fault_lines if line["do"] == "bad-batch"]
    due = Counter(g for line in spoiled for g in {slot.split("r")[0] for slot in line["slots"]})
    if extra := Counter(f"g{group}" for group, _ in record.skipped) - due:
        yield f"sound batches of {list(extra)} are among the skipped, {record.skipped}"


def blocks_stay_on_one_machine(record: Record) -> Iterator[str]:
    size, first_seen = record.cluster.get("hosts_per_machine", 1), {}
    for event in record.events("applied"):
        if event["contributed"]:
            domain, _, number = event["node"].partition("h")
            block = event["index"], event["group"], event["rank"] // size
            machine = domain, int(number) // size
            if first_seen.setdefault(block, machine) != machine:
                yield f"another rank of this block is on the machine {first_seen[block]}: {event}"


CHECKS = (
    blocks_stay_on_one_machine,
    only_bad_batches_are_skipped,
    commits_once,
    checkpoints_are_whole,
    restores_use_the_newest,
    rollbacks_keep_to_the_rule,
    only_current_hosts_contribute,
    pauses_without_quorum,
    a_lost_log_stays_paused,
    training_goes_on,
    bad_gradients_never_commit,
)
