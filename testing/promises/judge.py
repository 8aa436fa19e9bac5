"""Checks a record against the promises. It reads only what clients sent and were told."""

import bisect
import itertools
import json
import math
import re
from collections import Counter, defaultdict
from pathlib import Path

import cordons
import evaluations
import replay
import rollbacks

from cluster import machine_of

IDS = [f"B{i}" for i in range(1, 19)] + [f"D{i}" for i in range(1, 104)]


def load(folder):
    events = []
    for path in [Path(folder, "record.jsonl"), *Path(folder, "scripts").glob("*.jsonl")]:
        for line in path.read_text().splitlines():
            try:
                events.append(json.loads(line))
            except ValueError:
                pass  # A line that a kill has torn.
    for event in events:
        if event.get("verb") == "list" and event["value"] is not None:
            event["value"] = {int(step): entry for step, entry in event["value"].items()}
    return sorted(events, key=lambda e: e["t"])


class Highest:
    """The highest value that anyone had been told by a given time."""

    def __init__(self, told):
        self.times, self.values = [-math.inf], [0]
        for t, value in sorted(told):
            if value > self.values[-1]:
                self.times.append(t)
                self.values.append(value)

    def before(self, t):
        return self.values[bisect.bisect_left(self.times, t) - 1]


class Judge:
    def __init__(self, events):
        # An epilogue goes beyond what the run survives, and has checks of its own.
        limit = min((e["t"] for e in events if e["kind"] == "epilogue"), default=math.inf)
        self.beyond = [e for e in events if e["t"] > limit]
        events = [e for e in events if e["t"] <= limit or e["kind"] == "closed"]
        self.events, self.plan, self.zero = events, events[0], events[0]["t"]
        self.exercised, self.broken = Counter(), defaultdict(list)
        self.kinds = defaultdict(list)
        for event in events:
            self.kinds[event["kind"]].append(event)
        self.ops, self.faults = self.kinds["op"], self.kinds["fault"]
        # A status that says that it is not current is no answer.
        self.statuses = [
            e
            for e in self.ops + self.kinds["get"]
            if (e.get("verb") == "status" or e.get("path") == "/status")
            and e["value"]
            and e["value"]["current"]
        ]
        self.statuses.sort(key=lambda e: e["t"])
        self.lists = [e for e in self.done("list") if not self.reads_store(e)]
        self.log = max((e["value"] for e in self.done("log")), key=len, default=[])
        self.is_final = any(
            e["t0"] > final["t"] for e in self.done("log") for final in self.kinds["final"]
        )
        told = [(e["t"], e["value"]["step"] or 0) for e in self.statuses + self.done("save")] + [
            (e["t"], len(e["value"])) for e in self.done("log")
        ]
        self.committed = Highest(
            told + [(e["t"], e["step"]) for e in self.kinds["commit"] + self.kinds["applied"]]
        )
        self.damaged_at = min(
            (f["t"] for f in self.faults if f["do"] == "damage-store"), default=math.inf
        )
        # A rollback changes the state as a rewind does, so this has both.
        self.rewinds = [
            (entry["step"], replay.target_of(entry))
            for entry in self.log
            if replay.target_of(entry) is not None
        ]
        self.rollbacks = {it["step"]: it for it in self.log if "rolled_back_to" in it}
        self.updates_after = {0: 0}
        for entry in self.log:
            target = replay.target_of(entry)
            self.updates_after[entry["step"]] = (
                self.updates_after[entry["step"] - 1] + 1
                if target is None
                else self.updates_after[target]
            )

    def done(self, verb):
        return [e for e in self.ops if e["verb"] == verb and e["code"] == 0]

    def tried(self, verb):
        return [e for e in self.ops if e["verb"] == verb]

    def reads_store(self, op):
        return "--store" in op["words"] or "reading only its store" in op["err"]

    def name(self, e):
        what = " ".join(e["words"][:4]) if "words" in e else e.get("path") or e["kind"]
        who = e.get("only") or e.get("node")
        return f"`{what}`{f' at {who}' if who else ''} [{e.get('t0', e['t']) - self.zero:.2f}..{e['t'] - self.zero:.2f}]"

    def check(self, ids, ok, event, why):
        for promise in ids.split():
            self.exercised[promise] += 1
            if not ok:
                self.broken[promise].append(
                    f"{self.name(event)}: {why() if callable(why) else why}"
                )

    def after_bad_disk(self, e):
        return any(
            f["do"] == "disk" and f["nodes"] == [e.get("only")] and 0 < e["t"] - f["t"] < 15
            for f in self.faults
        )

    def lost_disks(self, since, until):
        return {
            f["nodes"][0]
            for f in self.faults
            if f["do"] == "disk" and f["nodes"][0][0] == "h" and since < f["t"] < until
        }

    def ceiling(self, e):
        """A step that the log had not passed when `e` ended."""
        return next((s["value"]["step"] + 1 for s in self.statuses if s["t0"] > e["t"]), math.inf)

    def is_abandoned(self, step, as_of):
        """Whether the state of `step` is no ancestor of the state of `as_of`."""
        for at, target in reversed(self.rewinds):
            if at <= as_of:
                if step >= at:
                    break
                if step > target:
                    return True
                as_of = target
        return False

    # The log, and reads of it

    def the_log(self):
        quorum, disks = (
            self.plan["run"]["min_groups"],
            " D1" * any(f["do"] == "disk" and f["nodes"][0][0] == "c" for f in self.faults),
        )
        for entry in self.log:
            quorum = entry["min_groups"][1] if "min_groups" in entry else quorum
            self.check(
                "B10",
                replay.target_of(entry) is not None or len(entry["groups"]) >= quorum,
                self.plan,
                f"{entry} is below {quorum} groups",
            )
        groups = self.plan["run"]["groups"]
        for entry in self.log if self.plan["run"].get("global_batch") == "constant" else []:
            groups = entry.get("resized_to", groups)
            self.check(
                "D89",
                replay.target_of(entry) is not None or entry["groups"] == list(range(groups)),
                self.plan,
                f"{entry} lacks the batch of one of {groups} groups",
            )
        for e in self.done("log"):
            self.check(
                "D11",
                [entry["step"] for entry in e["value"]] == list(range(1, len(e["value"]) + 1)),
                e,
                "the steps have a gap",
            )
            self.check(
                "B2" + disks,
                e["value"] == self.log[: len(e["value"])],
                e,
                lambda: (
                    f"a later log differs: {[(a, b) for a, b in zip(e['value'], self.log, strict=False) if a != b][:2]}"
                ),
            )
        reads = [(e, "D11", len(e["value"])) for e in self.done("log")] + [
            (e, "D9" if "verb" in e else "D10", e["value"]["step"] or 0) for e in self.statuses
        ]
        reads += [
            (e, "D10", e["value"])
            for e in self.kinds["get"]
            if e["path"] == "/metrics" and e["value"] is not None
        ]
        for e, promise, step in reads:
            floor = self.committed.before(e["t0"])
            self.check(
                f"B16 {promise}" + " B17" * self.after_bad_disk(e),
                step >= floor,
                e,
                f"it gave step {step}, after a client had been told of step {floor}",
            )
        if self.is_final:
            top = self.committed.before(self.kinds["final"][0]["t"])
            self.check(
                "B1 B18" + disks + " D14" * bool(self.tried("accept-loss")),
                len(self.log) >= top,
                self.kinds["final"][0],
                f"the log ends at {len(self.log)}, but step {top} was confirmed",
            )
        if len(self.tried("init")) > 1:
            self.check(
                "D13",
                len({e["value"]["run_id"] for e in self.statuses}) == 1,
                self.plan,
                "the run's id has changed",
            )
        for e in self.tried("accept-loss"):
            self.check(
                "D14",
                e["code"] != 0 or "--yes" in e["err"] or "nothing" in e["err"],
                e,
                "it exited 0 without --yes",
            )

    # Commands that set a value: each is a register, and its history must be linearizable

    def register(self, ids, what, initial, writes, reads):
        """A write is (event, value, is_confirmed), and a read is (event, value).

        A read is wrong if every write of its value was overwritten before the read began. A write that got no answer may
        take effect after its process has ended, but no later than a write that began after that and was confirmed.
        """
        start = {"kind": "the start", "t0": self.zero, "t": self.zero}
        writes = [(start, value, True) for value in initial] + writes
        for value in {value for _, value in reads}:
            others = [
                (e, True)
                for e, v, is_confirmed in writes
                if v != value and is_confirmed and e is not start
            ] + [(e, False) for e, v in reads if v != value]

            def overwriter(after, is_certain):
                return min(
                    (o for o, is_write in others if o["t0"] > after and (is_write or is_certain)),
                    key=lambda o: o["t"],
                    default=None,
                )

            mine = [
                {
                    "op": e,
                    "how": "confirmed" if is_confirmed else "UNANSWERED",
                    "by": overwriter(e["t"], is_confirmed),
                }
                for e, v, is_confirmed in writes
                if v == value
            ]
            for read in sorted((e for e, v in reads if v == value), key=lambda e: e["t"]):
                begun = [w for w in mine if w["op"]["t0"] < read["t"]]
                possible = [w for w in begun if w["by"] is None or w["by"]["t"] > read["t0"]]
                if len(possible) == 1 and "seen" not in (w := possible[0]):
                    # Only this write explains the read, so it has taken effect, and may not do so again.
                    w["seen"], by = read, overwriter(read["t"], True)
                    if by and (w["by"] is None or by["t"] < w["by"]["t"]):
                        w["by"], w["how"] = by, "ALREADY SEEN"

                def why():
                    if not begun:
                        return f"{what} is {value}, which nobody had asked for"
                    w = max(begun, key=lambda w: w["op"]["t"])
                    return f"{what} is {value}, from {w['how']} {self.name(w['op'])}, after {self.name(w['by'])}"

                self.check(ids, bool(possible), read, why)

    def pins(self):
        writes, automatic = defaultdict(list), self.plan["run"].get("pin_checkpoint_every_steps")
        for e in self.tried("pin") + self.tried("unpin"):
            if e["code"] != 2:
                writes[int(e["words"][2])].append((e, e["verb"] == "pin", e["code"] == 0))
        for step, own in writes.items():
            reads = [(e, step in e["value"]["checkpoints"]["pinned"]) for e in self.statuses] + [
                (e, step in e["value"] and e["value"][step]["pinned"]) for e in self.lists
            ]
            reads += [
                (e, False)
                for e in self.tried("pin")
                if e["code"] == 2 and int(e["words"][2]) == step and "has no checkpoint" in e["err"]
            ]
            began = min(e["t0"] for e, _, _ in own)
            reads = [
                (e, value)
                for e, value in reads
                if e["t"] > began and (value or self.committed.before(e["t0"]) >= step)
            ]
            self.register(
                "D22 B18",
                f"the pin of step {step}",
                [False, True] if automatic or replay.is_rolled_back(self.log, step) else [False],
                own,
                reads,
            )
        for e in self.lists if automatic else []:
            for step, entry in e["value"].items():
                if step % automatic == 0 and step not in writes:
                    self.check("D23", entry["pinned"], e, f"step {step} is not pinned")

    def resizes(self):
        writes = [
            (e, int(e["words"][2]), e["code"] == 0) for e in self.tried("resize") if e["code"] != 2
        ]
        if writes:
            self.register(
                "D40 B18",
                "the number of groups",
                [self.plan["run"]["groups"]],
                writes,
                [(e, e["value"]["wanted_groups"] or e["value"]["groups"]) for e in self.statuses],
            )
        for e in self.tried("resize"):
            if e["code"] is not None and (
                e["words"][2] == "0"
                or (self.plan["stream"] and int(e["words"][2]) != self.plan["run"]["groups"])
            ):
                self.check("D41 D16", e["code"] != 0, e, "it was not refused")

    def may_hold_itself(self, e):
        """Whether a coordinator, or as many workers as there are groups, has just had SIGTERM."""
        since = max((it["t0"] for it in self.kinds["settled"] if it["t"] < e["t0"]), default=0)
        signals = (f for f in self.faults if f["do"] == "terminate" and since < f["t"] < e["t"])
        names = {name for f in signals for name in f["nodes"]}
        return any(it.startswith("c") for it in names) or len(names) >= e["value"]["groups"]

    def holds(self):
        holds = self.tried("hold")
        releases = self.tried("resume") + self.tried("stop")
        writes = [(e, True, False) for e in holds] + [
            (e, False, e["code"] == 0 and e["verb"] == "resume") for e in releases
        ]
        reads, was_held = [], False
        for e in self.statuses:
            # A run that trains may have a hold coming, so that shows a release only after it was held.
            state = e["value"]["state"]
            is_own_hold = "the coordinators are going" in e["value"]["summary"]
            if is_own_hold and self.may_hold_itself(e):
                # The run holds itself before a kill. That says nothing of an operator's hold.
                continue
            if state == "held" and "stop" not in e["value"]["summary"]:
                reads.append((was_held := e, True))
            elif was_held and state in ("training", "reduced") and e["t0"] > was_held["t"]:
                reads.append((e, was_held := False))
        self.register("D42 D43", "held", [False], writes, reads)
        for e in (e for e in holds if e["code"] == 0 and "--after" not in e["words"]):
            # Only a release that was under way, or that came later, may end the hold.
            until = min((r["t0"] for r in releases if r["t"] > e["t0"]), default=math.inf)
            later = [s for s in self.statuses if s["t0"] > e["t"] and s["t"] < until]
            if later:
                first, last = later[0]["value"]["step"], max(s["value"]["step"] for s in later)
                trained = sum(bool(entry["groups"]) for entry in self.log[first:last])
                self.check(
                    "D42 B18",
                    trained <= (0 if "--wait" in e["words"] else 2),
                    e,
                    f"{trained} steps were committed before the next resume",
                )

    def the_rewinds(self):
        asked = [e for e in self.tried("rewind") if e["code"] != 2]
        rewinds = [(at, target) for at, target in self.rewinds if at not in self.rollbacks]
        for e in self.done("rewind") if self.is_final else []:
            floor, target = self.committed.before(e["t0"]), int(e["words"][2])
            ceiling = self.ceiling(e)
            self.check(
                "D38 B18",
                any(floor <= at <= ceiling and to == target for at, to in rewinds),
                e,
                f"the log has no such rewind from step {floor} to {ceiling}: {rewinds}",
            )
        for at, target in rewinds:
            own = [
                e
                for e in asked
                if int(e["words"][2]) == target and self.committed.before(e["t0"]) < at
            ]
            self.check(
                "D38 D16",
                bool(own),
                self.plan,
                f"step {at} rewinds to {target} without a request that is not refused or used up",
            )
            if own:
                asked.remove(own[0])

    # Checkpoints

    def completed(self):
        """The step of every checkpoint that a client has been told of."""
        newest = {e["value"]["checkpoints"]["disks"]["step"] for e in self.statuses} - {None}
        saved = {e["value"]["step"] for e in self.done("save")}
        return newest.union(saved, *(e["value"] for e in self.lists))

    def checkpoints(self):
        keep, has_store = self.plan["run"]["keep_last_checkpoints"], self.plan["store"]
        for e in self.done("save"):
            step, floor = e["value"]["step"], self.committed.before(e["t0"])
            is_same_state = any(
                step == target and floor <= at <= self.ceiling(e) for at, target in self.rewinds
            )
            self.check(
                "D19 B16",
                step >= floor or is_same_state,
                e,
                f"it saved step {step}, although step {floor} was committed",
            )
            if "--durable" in e["words"]:
                self.check(
                    "D20",
                    step in e["value"]["in_store"]
                    or sum(s > step for s in e["value"]["in_store"]) >= keep,
                    e,
                    f"step {step} is not in the store: {e['value']['in_store']}",
                )
            elif (
                not self.lost_disks(e["t0"] - 30, e["t"] + 1)
                and not self.tried("drain") + self.kinds["left"]
            ) or (e["t"] - e["t0"] < 0.5 and not self.lost_disks(0, e["t"] + 1) and step > floor):
                holders = e["value"]["holders"]
                whole = Counter(
                    (name.split(".")[0], name.split("-of-")[1])
                    for name, hosts in holders.items()
                    if len({machine_of(self.plan, host) for host in hosts}) >= 2
                )
                ranks = {rank for (rank, chunks), count in whole.items() if count == int(chunks)}
                # A save just after a rewind returns its target. The disks drop that once they have two newer ones.
                is_left_to_store = (
                    step < floor
                    and is_same_state
                    and step in e["value"]["in_store"]
                    and sum(step < s < self.ceiling(e) for s in self.completed()) >= 2
                )
                self.check(
                    "B4",
                    len(ranks) == self.plan["run"]["hosts_per_group"] or is_left_to_store,
                    e,
                    f"step {step} has {holders}",
                )
        # Every checkpoint that a client has been told of, and whether it was in the store then.
        seen = {}
        for e in sorted(self.done("save") + self.lists, key=lambda e: e["t"]):
            found = (
                {e["value"]["step"]: "--durable" in e["words"]}
                if e["verb"] == "save"
                else {s: "store" in c["tiers"] for s, c in e["value"].items()}
            )
            for step, is_durable in found.items():
                seen.setdefault((step, False), e)
                if is_durable:
                    seen.setdefault((step, True), e)
        for e in self.done("list"):
            from_store = self.reads_store(e)
            if from_store and self.store_was_away(e):
                continue
            for (step, is_durable), first in seen.items():
                if first["t"] < e["t0"] and (is_durable or not from_store):
                    newer = [
                        s
                        for s, c in e["value"].items()
                        if s > step and (not is_durable or "store" in c["tiers"])
                    ]
                    is_there = step in e["value"] and (
                        not is_durable or "store" in e["value"][step]["tiers"]
                    )
                    # The disks keep two. A listing of the store is no snapshot, so it may miss the newest.
                    enough = (keep if is_durable or not has_store else 2) - from_store
                    self.check(
                        "D21 D24 B18" + " B17" * self.after_bad_disk(e),
                        is_there or len(newer) >= enough,
                        e,
                        f"step {step} of {self.name(first)} is missing from {e['value']}",
                    )
            if not from_store:
                began, ceiling = self.committed.before(e["t0"]), self.ceiling(e)
                for step, c in e["value"].items() if self.rewinds else []:
                    labels = {
                        self.is_abandoned(step, as_of)
                        for as_of in [
                            began,
                            *(at for at, _ in self.rewinds if began < at <= ceiling),
                        ]
                    }
                    self.check(
                        "D24 D39",
                        c["abandoned"] in labels or ceiling > len(self.log),
                        e,
                        f"step {step} has abandoned = {c['abandoned']}: {self.rewinds}",
                    )
        for e in self.done("stop"):
            if (
                "--wait" in e["words"]
                and (found := re.search(r"stopped cleanly after step (\d+)", e["err"]))
                and has_store
            ):
                step = int(found[1])
                step = dict(self.rewinds).get(step, step)
                self.check(
                    "D28",
                    step in e["value"]["in_store"] or step == 0,
                    e,
                    f"step {step} is not in the store: {e['value']['in_store']}",
                )
            elif "--wait" in e["words"]:
                self.check("D28", found, e, f"it exited 0 with: {e['err']}")
        for e in self.tried("verify"):
            if e["t0"] > self.damaged_at:
                self.check("D27", e["code"] == 1, e, "a flipped bit was not found")
            elif self.kinds["final"] and e["t0"] > self.kinds["final"][0]["t"]:
                self.check("D27 B18", e["code"] == 0, e, e["out"] + e["err"])

    def store_was_away(self, e):
        return any(
            back["t0"] - 1 < e["t"] and e["t0"] < back["t"] for back in self.kinds["store-back"]
        )

    def exports(self, hashes):
        saved = Highest((e["t"], e["value"]["step"]) for e in self.done("save"))
        durable = Highest(
            (e["t"], e["value"]["step"]) for e in self.done("save") if "--durable" in e["words"]
        )
        for e in self.done("export"):
            step, weights = e["value"]
            if step in hashes:
                self.check(
                    "D25 B3 B6" + " D98" * ("relays" in self.plan["run"]),
                    weights == hashes[step],
                    e,
                    f"the weights of step {step} differ from the replay",
                )
            if "--step" in e["words"]:
                self.check(
                    "D25",
                    str(step) == e["words"][e["words"].index("--step") + 1],
                    e,
                    f"it gave step {step}",
                )
            elif not self.store_was_away(e):
                floor, began = (
                    (durable if self.reads_store(e) else saved).before(e["t0"]),
                    self.committed.before(e["t0"]),
                )
                ceiling = self.ceiling(e)
                if not any(floor < at <= ceiling for at, _ in self.rewinds):
                    self.check(
                        "D26 B16",
                        step >= floor,
                        e,
                        f"it gave step {step}, after step {floor} was confirmed as saved",
                    )
                # The store may learn of a rewind late, unless `rewind --wait` has returned.
                waited = [
                    r for r in self.done("rewind") if r["t"] < e["t0"] and "--wait" in r["words"]
                ]
                since = (
                    max((self.committed.before(r["t0"]) for r in waited), default=0)
                    if self.reads_store(e)
                    else began
                )
                if (
                    any(since < at <= began for at, _ in self.rewinds)
                    and self.reads_store(e)
                    and waited
                ):
                    since = min(at for at, _ in self.rewinds if at > since)
                moments = [since, *(at for at, _ in self.rewinds if since < at <= ceiling)]
                if self.rewinds:
                    self.check(
                        "D26 D39",
                        not all(self.is_abandoned(step, as_of) for as_of in moments),
                        e,
                        f"it gave step {step}, which is abandoned: {self.rewinds}",
                    )
        if self.is_final and self.plan["store"]:
            final = [e for e in self.lists if e["t0"] > self.kinds["final"][0]["t"]]
            for e in (
                e
                for e in self.tried("export")
                if final and final[-1]["t"] < e["t0"] < self.damaged_at and "--step" in e["words"]
            ):
                entry = final[-1]["value"].get(int(e["words"][-1]), {"tiers": []})
                if "store" in entry["tiers"]:
                    self.check("B18 D24" + " D22" * entry["pinned"], e["code"] == 0, e, e["err"])

    # Weights and data

    def training(self):
        groups, ranks = self.plan["run"]["groups"], self.plan["run"]["hosts_per_group"]
        if self.plan["trainer"] == "simulated":
            return replay.simulated(self.plan, self.log)[0]
        import recipe

        batches, wobbles, dealt = {}, {}, replay.deal(self.log, groups)
        for e in self.kinds["pass"]:
            samples, draw = batches.setdefault((e["batch"], e["rank"]), (e["samples"], e["draw"]))
            self.check(
                "D57",
                (samples, draw) == (e["samples"], e["draw"]),
                e,
                f"batch {e['batch']} was different before",
            )
        reports = [
            e for e in self.kinds["applied"] + self.kinds["commit"] if e["step"] <= len(self.log)
        ]
        for e in reports:
            for place, value in e["trace"]:
                wobbles.setdefault((e["step"], place), value - 1)
        rates = dict(enumerate([self.plan["rate"]] + [e["rate"] for e in self.kinds["settings"]]))
        self.inputs = dealt, batches, wobbles, rates
        hashes, slices, losses = replay.pytorch(self.plan, self.log, *self.inputs)
        self.check(
            "B3",
            len(hashes) == len(self.log) + 1,
            self.plan,
            f"step {len(hashes)} has a batch that no script was given",
        )
        updates = self.updates_after
        data = ("D48" if self.plan["stream"] else "D47") + " D78" * bool(self.rollbacks)
        also = (
            " D60" * (ranks > 1)
            + " D34" * (self.plan["noisy"] and bool(self.kinds["blackout"]))
            + " D92" * (self.plan["run"].get("reduction") == "backend")
            + " D46" * (len(rates) > 1)
            + " D39" * bool(self.rewinds)
        )
        if self.plan.get("bad"):
            used = {b for batches_of_step in dealt.values() for b in batches_of_step}
            self.check(
                "D65",
                not used & set(self.plan["bad"]),
                self.plan,
                f"the bad batches {used & set(self.plan['bad'])} were committed",
            )
        also += " D66" * any(f["do"] in ("miscompute", "flip") for f in self.faults)
        first, mains, computed = (
            {},
            defaultdict(set),
            {(e["pid"], e["step"]) for e in self.kinds["commit"]},
        )
        for e in reports:
            step, entry = e["step"], self.log[e["step"] - 1]
            self.check(
                "B1",
                e["groups"] == len(entry["groups"]),
                e,
                f"step {step} had {e['groups']} groups, and the log has {entry}",
            )
            values = first.setdefault(step, (e["loss"], e["trace"]))
            self.check(
                "B2 D49",
                values == (e["loss"], e["trace"]),
                e,
                f"step {step} had {values}, and now {e['loss'], e['trace']}",
            )
            self.check(
                "D51",
                e["updates"] == updates[step],
                e,
                f"step {step} is update {updates[step]}, not {e['updates']}",
            )
            wanted = sorted(
                (b * ranks + r) % recipe.TRACE for b in dealt[step] for r in range(ranks)
            )
            self.check(
                f"{data} D59",
                wanted == [place for place, _ in e["trace"]] or len(set(wanted)) < len(wanted),
                e,
                f"step {step} has the batches {e['trace']}, and should have {wanted}",
            )
            if step not in losses:
                continue
            self.check(
                "D49",
                math.isclose(e["loss"], losses[step], rel_tol=1e-4),
                e,
                f"the loss of step {step} is {e['loss']}, and the replay's {losses[step]}",
            )
            if e["kind"] == "applied":
                if (e["pid"], step) in computed:
                    self.check(
                        "B3 D58" + also,
                        e["weights"] == slices[step, e["rank"]],
                        e,
                        f"the weights after step {step} differ from the replay",
                    )
                else:
                    self.check(
                        "D50",
                        e["weights"] == slices[step, e["rank"]],
                        e,
                        f"on_step of a host that follows step {step} saw other weights than the replay's",
                    )
                self.check(
                    "D50",
                    e["calls"] == updates[step],
                    e,
                    f"on_step has run {e['calls']} times in {updates[step]} updates",
                )
            else:
                self.check(
                    "B9 B3",
                    e["before"] == slices[step - 1, e["rank"]],
                    e,
                    f"a gradient of step {step} was computed from other weights than the replay's",
                )
                if e["is_main"]:
                    mains[step].add((e["node"], e["pid"]))
        for step, who in mains.items():
            self.check(
                "D52",
                len(who) == 1 or len({s["value"]["restores"] for s in self.statuses}) > 1,
                self.plan,
                f"step {step} had the main processes {who}",
            )
        self.follow_ups(first, slices)
        if "evaluate" in self.plan:
            evaluations.check(self, slices)
        epochs, size = defaultdict(list), self.plan["samples"] // (recipe.BATCH * ranks)
        survivors = [step for step in dealt if not replay.is_rolled_back(self.log, step)]
        for batch in (b for step in survivors for b in dealt[step]):
            for rank in range(ranks):
                epochs[0 if self.plan["stream"] else batch // size] += batches.get(
                    (batch, rank), [[]]
                )[0]
        for epoch, samples in epochs.items():
            self.check(
                data,
                len(set(samples)) == len(samples),
                self.plan,
                f"epoch {epoch} repeats a sample",
            )
        for (batch, rank), (samples, _) in batches.items() if self.plan["stream"] else []:
            self.check(
                "D48",
                samples[0] == (batch * ranks + rank) * recipe.BATCH,
                self.plan,
                f"batch {batch} begins with sample {samples[0]}",
            )
        for e in self.kinds["updated"] if self.is_final else []:
            self.check(
                "D67 B3",
                e["weights"] == slices.get((e["step"], 0)),
                e,
                f"the weights after step {e['step']} differ from the replay",
            )
        for e in self.kinds["finished"] if self.is_final else []:
            self.check(
                "D53",
                self.plan["ending"] not in ("stop", "terminate")
                and e["weights"] == slices.get((len(self.log), e["rank"])),
                e,
                "the code after the loop ran without the final weights",
            )
        self.updates, self.slices = updates[len(self.log)], slices
        return hashes

    def follow_ups(self, values, slices):
        """Code after `run.step` runs in a main process for every step that survives."""
        for e in (e for e in self.kinds["repeat"] if e["step"] in values):
            self.check(
                "D85 D49",
                (e["loss"], e["trace"]) == values[e["step"]]
                and e["weights"] == slices.get((e["step"], e["rank"])),
                e,
                f"the repeat of step {e['step']} has other values or weights than the step",
            )
        # The work is given up after three losses, which only a job's repeated strikes can cause.
        if not self.kinds["commit"] or self.kinds["job"]:
            return
        done = {e["step"] for e in self.kinds["commit"] + self.kinds["repeat"] if e["is_main"]}
        for entry, following in itertools.pairwise(self.log):
            step = entry["step"]
            if (
                entry["groups"]
                and following["groups"]
                and not self.is_abandoned(step, len(self.log))
            ):
                self.check(
                    "D85",
                    step in done or (self.was_left_behind(step) and self.is_named(step)),
                    self.plan,
                    f"no main process has run the code after step {step}",
                )

    def was_left_behind(self, step):
        """Whether a host was silent, but not dead, after that step. It may yet finish, so nobody need repeat it."""
        told = zip(self.committed.times, self.committed.values, strict=True)
        until = next((t for t, highest in told if highest > step), math.inf)
        since = max((e["t"] for e in self.kinds["healed"] if e["t"] < until - 30), default=0)
        return any(
            since < f["t"] < until
            and f["do"] not in ("kill", "terminate", "disk", "store")
            and any(node[0] == "h" for node in f["nodes"])
            for f in self.faults
        )

    def is_named(self, step):
        """Whether a status has said that the work after that step is unfinished, or lost."""
        named = set()
        for status in (e["value"] for e in self.statuses):
            named |= {updates for _, updates in status.get("late_owners") or []}
            text = f"{status.get('warnings')} {status.get('script_error')}"
            for steps in re.findall(r"the script's work after step ([\d, ]+), such as", text):
                named |= set(map(int, steps.split(",")))
        return self.updates_after[step] in named

    # Time, and what each round saw

    def must_stay(self, name, e):
        """Whether a drain still waits as RUNBOOK says: the quorum needs the host's group, and no spare can take its slot."""
        status = e["status"]
        staying = [it for host, it in status["hosts"].items() if host not in e["codes"]]
        groups = [group for _, group in staying]
        whole = {it for it in groups if groups.count(it) == self.plan["run"]["hosts_per_group"]}
        return (
            e["codes"][name] is None
            and status["hosts"][name][0] == "training"
            and None not in groups
            and len(whole) < status["min_groups"]
            and any(it.startswith(f"{name} stays because the quorum") for it in status["warnings"])
        )

    def rounds(self):
        for e in self.kinds["no-start"]:
            self.check(
                "B13",
                False,
                e,
                f"the run never had all of its groups: {e['status'].get('summary')}",
            )
        for e in self.kinds["one-fault"]:
            usual = self.usual_step(e["t0"])
            # A bad batch is checked, controlled and replaced, in as many passes as the simulator allows.
            is_retry = any("skipped" in entry for entry in self.log[e["step"] : e["step"] + 3])
            self.check(
                "B7",
                e["gap"] - usual * (8 if is_retry else 1) <= 30,
                e,
                f"{e['how']} of {e['victim']}: {e['gap']:.1f} s between two commits, with steps of {usual:.1f} s; {e['after']['summary']}",
            )
            self.check(
                "B8",
                e["after"]["restores"] == e["before"]["restores"],
                e,
                f"{e['how']} of {e['victim']} caused a restore",
            )
        for e in self.kinds["settled"]:
            earlier = [b for b in self.kinds["blackout"] if b["t"] < e["t"]]
            ids = (
                "B12 D12"
                + " B14 D31" * bool(earlier)
                + " D79" * (self.plan["noisy"] and bool(earlier))
                + " D30" * any(s["t"] < e["t"] for s in self.done("stop"))
                + " D33"
                * any(f.get("disk") == "damaged" and f["nodes"][0][0] == "h" for f in self.faults)
            )
            why = f"{e['status'].get('state')}: {e['status'].get('summary')} {e['status'].get('warnings')}"
            self.check(ids, e["moved"], e, f"no commits after all faults had ended: {why}")
            if e["moved"]:
                self.check(
                    "B13"
                    + " D6"
                    * any(
                        f.get("disk") == "empty" and f["nodes"][0][0] == "c" for f in self.faults
                    ),
                    e["whole"],
                    e,
                    f"not at full strength after all faults had ended: {why} {e['status'].get('roles')}",
                )
        for e in self.kinds["no-majority"]:
            steps = self.committed.before(e["t"]) - self.committed.before(e["t0"] + 2)
            self.check(
                "D2" if e["how"] == "empty" else "B11",
                steps <= 1,
                e,
                f"{steps} steps were committed",
            )
            for g in (
                g
                for g in self.kinds["get"]
                if g["path"] == "/readyz"
                and e["t0"] + 3 < g["t0"]
                and g["t"] < e["t"]
                and e["how"] == "empty"
                and g["only"] in e["gone"]
            ):
                self.check("D8", g["code"] != 200, g, "a coordinator with an empty disk is ready")
        for e in self.kinds["get"]:
            if e["path"] == "/healthz" and not any(
                f["do"] == "terminate" and e["only"] in f["nodes"] and -1 < e["t"] - f["t"] < 30
                for f in self.faults
            ):
                self.check("D8", e["code"] == 200, e, f"it answered {e['code']}")
        for e in self.kinds["bare-majority"]:
            self.check(
                "B12",
                e["moved"],
                e,
                f"after a {e['how']} of a majority, a majority of {self.plan['coordinators']} is back (without {e['gone']}), and nothing commits for 40 s",
            )
            self.check(
                "D12", e["status"]["restores"] == e["restores"], e, "the pause cost a restore"
            )
        for e in self.kinds["minority"]:
            self.check(
                "D4 D5", e["moved"], e, f"no commits for 40 s after a {e['how']} of {e['gone']}"
            )
        for e in self.kinds["rolled"]:
            self.check("D7", e["ok"], e, "the restart did not get through")
            self.check("D18", e["applied"], e, f"min_groups is not {e['wanted']}")
        for e in self.kinds["store-back"]:
            self.check("B15", e["moved"], e, "training stood still")
            self.check("D32", not e["written"], e, f"the bare mount point got {e['written']}")
        for e in self.kinds["left"]:
            self.check(
                "D45" if e["by_signal"] else "D44",
                e["code"] == 0 and e["ended"] and not e["restored"],
                e,
                str(e),
            )
        for e in self.kinds["departed"]:
            self.check(
                "D44",
                all(code == 0 or self.must_stay(name, e) for name, code in e["codes"].items()),
                e,
                f"the drains ended with {e['codes']}: {e['status']['summary']}",
            )
            self.check(
                "D44 D22 B18", e["export"] == 0, e, f"the pinned step {e['step']} cannot be read"
            )
        for e in self.kinds["refusal"]:
            self.check(e["promise"], e["ok"], e, f"{e['what']} was not refused")
        for e in self.kinds["blackout"]:
            self.restore_after(e)
        for e in self.kinds["held"]:
            self.check(
                "D42 B18",
                e["is_held"] and e["after"] in (None, e["status"]["step"]),
                e,
                f"a hold after step {e['after']}{', with SIGTERM on all hosts,' * e.get('by_sigterm', 0)} ended as: {e['status']['summary']}",
            )
            self.check(
                "D19",
                e["saved"] or not e["is_held"],
                e,
                f"a held run did not save: {e['status']['summary']} {e['status']['warnings']}",
            )
        for e in self.kinds["stop-amid-faults"]:
            # A host that starts after a clean stop resumes the run, so a host that has left in order shows the stop too.
            is_done = e["status"]["state"] == "stopped" or any(
                x["code"] == 0 and x["node"][0] == "h" and e["t0"] < x["t"] < e["t"]
                for x in self.kinds["exit"]
            )
            self.check(
                "D28 B18",
                is_done,
                e,
                f"a stop was confirmed at step {e['step']}, and now: {e['status']['summary']}",
            )
        for e in self.kinds["all-terminated"]:
            status = e["status"]
            why = f"SIGTERM {e['gap']} s apart{', then a restart of the leader' * e['hits_leader']}: {status['summary']}; the store has {e['in_store']}"
            self.check(
                "D29",
                e["exited"]
                and status["state"] == "stopped"
                and (status["step"] in e["in_store"] or not self.plan["store"]),
                e,
                why,
            )
        for e in self.kinds["preempted"]:
            last = self.committed.before(e["t"])
            self.check(
                "D81",
                e["exited"] and max(e["in_store"], default=0) >= last,
                e,
                f"SIGTERM {e['gap']} s apart after step {last}: all exited: {e['exited']}; the store has {e['in_store']}",
            )
        for e in self.kinds["copies"]:
            self.check(
                "B4 D31",
                not e["short"],
                e,
                f"for a minute, checkpoints on the disks had only {e['short']}; {e['status']['warnings']}",
            )
        for e in self.kinds["unreadable"]:
            self.check(
                "B18 D24",
                e["entry"] is None
                or (
                    "store" not in e["entry"]["tiers"]
                    and self.plan["store"]
                    and self.lost_disks(0, e["t"])
                ),
                e,
                f"step {e['step']} is listed as {e['entry']}, and cannot be exported",
            )
        for e in self.kinds["evaluation"]:
            if any(
                0 < done["t"] - e["t"] < 10 + 2 * self.plan["step_s"]
                for done in self.kinds["evaluated"]
            ) and e["step"] < len(self.log):
                self.check(
                    "D64",
                    len(self.log[e["step"]]["groups"]) >= len(self.log[e["step"] - 1]["groups"]),
                    e,
                    "a group missed the step after its evaluation",
                )
        for e in self.kinds["upgrade"]:
            self.check(
                "D17",
                self.is_final and len(self.log) >= self.committed.before(e["t"]),
                e,
                "the log did not come back",
            )
        garbage = " D71" * bool(self.kinds["garbage"])
        for e in self.kinds["closed"]:
            self.check("D15" + garbage, not e["crashes"], e, str(e["crashes"][:2]))
        # `jobs` asks more of a launcher's status.
        for e in self.kinds["exit"]:
            if e["node"][0] == "h" and self.plan.get("launcher"):
                continue
            self.check(
                "D15",
                e["code"] in ((0, 1, 75, -9, -15) if e["node"][0] == "h" else (0, -15)),
                e,
                f"it ended with status {e['code']}",
            )
        for e in self.ops:
            self.check(
                "D15",
                e["code"] in (None, 0, 1, 2)
                and "panicked" not in e["err"]
                and "a bug" not in e["err"],
                e,
                f"status {e['code']}: {e['err']}",
            )

    def usual_step(self, before):
        times = [t for t in self.committed.times[1:] if t < before][-6:]
        gaps = sorted(b - a for a, b in itertools.pairwise(times))
        return max(self.plan["step_s"], gaps[len(gaps) // 2] if gaps else 0)

    def restore_after(self, blackout):
        saved = max(
            (e["value"]["step"] for e in self.done("save") if e["t"] < blackout["t"]), default=0
        )
        first = next((e for e in self.kinds["applied"] if e["t"] > blackout["t"]), None)
        if (
            first
            and saved
            and not self.lost_disks(0, first["t"])
            and not any(
                at > saved for at, _ in self.rewinds if at <= self.committed.before(first["t"]) + 1
            )
        ) and not any(blackout["t"] < f["t"] < first["t"] for f in self.faults):
            self.check(
                "B5",
                first["step"] > saved,
                first,
                f"step {first['step']} was replayed, although step {saved} was saved",
            )

    def the_end(self):
        for e in self.kinds["ended"]:
            promise = {"stop": "D28", "terminate": "D29", "steps": "D56"}.get(e["how"], "D54")
            self.check(
                promise,
                e["stopped"],
                e,
                f"{e['how']}: the run did not stop: {e['status']['summary']}",
            )
            if not e["stopped"] or not self.is_final:
                continue
            self.check(promise, e["exited"], e, f"{e['how']}: {e['running']} did not exit")
            self.check(
                promise,
                len(self.log) in e["in_store"] or not self.plan["store"],
                e,
                f"{e['how']}: the store has {e['in_store']}, and the log ends at {len(self.log)}",
            )
            for call in self.kinds["stop"]:
                self.check(
                    "D54",
                    call["step"] == len(self.log),
                    call,
                    f"{call['how']} in step {call['step']}, and the last step is {len(self.log)}",
                )
            if e["how"] == "steps":
                self.check("D56", self.updates == self.plan["steps"], e, f"{self.updates} updates")

    def jobs(self):
        """What docs/PYTORCH.md says under "The end of a job"."""
        for e in self.kinds["job"]:
            what, codes = e["what"], e["codes"]
            is_trained = self.committed.before(e["t"]) >= self.plan["steps"]
            model = {int(rank): "".join(text.split()) for rank, text in e["model"].items()}
            final = {
                rank: it for (step, rank), it in self.slices.items() if step == self.plan["steps"]
            }
            if 0 in codes and (is_trained or what not in ("terminate", "stop", "an early stop")):
                self.check(
                    "D68 B18",
                    final and model == final,
                    e,
                    f"after {what} the statuses are {codes}, and the saved model is {model}, not {final}",
                )
            # An order may stay unused, as when the other group lacks the final weights.
            has_failed = what in ("three kills", "an exception", "an exit") and not e["unused"]
            # A stop waits for no restore, so after a kill it cannot save. The status must say so.
            if what == "an early stop":
                last = self.committed.before(e["t"])
                has_failed = last not in e["saved"] and self.plan["interruption"] == "kill"
                self.check(
                    "D28",
                    any(e["t0"] < stop["t"] < e["t"] for stop in self.kinds["early-stop"]),
                    e,
                    "no stop was confirmed while the job ran",
                )
            if what in ("terminate", "stop", "an early stop") and not has_failed:
                self.check(
                    "D29 D68" if what == "terminate" else "D28 D68",
                    self.committed.before(e["t"]) in e["saved"],
                    e,
                    f"after {what} the store has {e['saved']}, and step {self.committed.before(e['t'])} was committed",
                )
            is_interrupted = what == "terminate" and self.plan["launcher"] == "run"
            wanted = 130 if is_interrupted else int(has_failed)
            if what not in ("kill", "a kill of the launchers"):
                self.check(
                    "D68" + " D73" * (self.plan["family"] == "slurm"),
                    set(codes) == {wanted},
                    e,
                    f"after {what} the statuses are {codes}",
                )
        for e in self.kinds["early-stop"]:
            ended = next(job["t"] for job in self.kinds["job"] if job["t"] > e["t"])
            # One commit may be on its way to a script, and the step in flight is finished.
            steps = self.committed.before(ended) - self.committed.before(e["t"])
            self.check("D28 B18", steps <= 2, e, f"the job that was starting trained {steps} steps")
        for before, e in itertools.pairwise(self.kinds["job"]):
            if set(before["codes"]) == {0} and before["model"]:
                again = [x["node"] for x in self.kinds["finished"] if e["t0"] < x["t"] < e["t"]]
                self.check("D55", not again, e, f"{again} ran the code after the loop once more")
        if self.kinds["job"]:
            self.check(
                "D55 D56",
                self.is_final and self.updates == self.plan["steps"],
                self.kinds["job"][-1],
                f"{self.updates} updates",
            )
            exported = [e["value"][0] for e in self.done("export")]
            self.check(
                "D56 B18",
                exported == [self.plan["steps"]],
                self.kinds["job"][-1],
                f"the store exports the steps {exported}",
            )
        for e in self.kinds["copy"]:
            self.check(
                "D21 B18",
                not e["changed"],
                e,
                f"a copy of the run's folder changed {e['changed']} in the original's store",
            )
            # A copy that names the original's store is refused as bad input.
            self.check(
                "D68",
                e["code"] == (0 if self.plan["is_store_inside"] else 2),
                e,
                f"the copy ended with status {e['code']}",
            )

    def wrong_jobs(self):
        """What docs/ERRORS.md says. `training` looks for a wrong commit."""
        for e, said in zip(self.kinds["wrong-job"], self.kinds["said"], strict=True):
            why = f"{e['what']}: the statuses are {e['codes']}: {said['text'][-300:]}"
            if e["promise"] == "D61":
                is_named = "BadInputError" in said["text"]
                # A mistake after `run.step` follows a commit. Other groups may go on when a loop is left.
                before = self.committed.before(e["t0"]) + (e.get("place") == "after the step")
                steps = self.committed.before(e["t"]) - max(e["first"] or 1, before)
                ids = "D61" + " D83" * (e["what"] in ("clipping", "noise"))
                self.check(ids, e["codes"] == [3] or (e["codes"] == [1] and is_named), e, why)
                self.check(
                    ids,
                    steps <= 0 or "exit" in e["what"],
                    e,
                    f"{steps} steps were committed with {why}",
                )
            elif any(e["t0"] < raised["t"] < e["t"] for raised in self.kinds["raised"]):
                self.check(
                    "D63", (e["codes"] == [3]) == e["must_halt"] and None not in e["codes"], e, why
                )
        if self.kinds["wrong-job"]:
            last = self.kinds["job"][-1]
            self.check(
                "D61", last["codes"] == [0], last, f"the correct script ended with {last['codes']}"
            )

    def deployments(self):
        for e in self.kinds["pods"] + self.kinds["tutorial"]:
            promise = "D73" if e["kind"] == "pods" else "D74"
            self.check(promise, e["ok"], e, f"the run does not train after {e['after']}")
        for e in self.kinds["pods-stopped"]:
            steps = self.committed.before(e["t"]) - self.committed.before(e["t0"])
            self.check(
                "D73 D28", steps <= 1, e, f"restarted pods trained {steps} steps of a stopped run"
            )
        for e in self.kinds["shell"]:
            self.check(
                "D74",
                e["code"] == e["wanted"],
                e,
                f"{e['text']} ended with {e['code']}: {e['out'][-300:]}",
            )

    def accepted_loss(self, e):
        log = e["log"] or []
        self.check(
            "D14 B14",
            e["whole"],
            e,
            f"`accept-loss` exited {e['code']}, and now: {e['status']['summary']}",
        )
        self.check(
            "D14 B18",
            not log or log[: len(e["kept"])] == e["kept"],
            e,
            "steps that the backups had are lost",
        )
        if e["from_step_0"] and e["unknown"]:
            self.check(
                "D80",
                "--from-store" in str(e["from_step_0"]),
                e,
                f"a replay from step 0 names no other way forward: {e['from_step_0']}",
            )
        hashes = replay.simulated(self.plan, log)[0]
        for step, export in e["exports"] if log else []:
            self.check("D24", export, e, f"step {step} is listed, and cannot be exported")
            if export:
                self.check(
                    "D25 B3", export[1] == hashes.get(step), e, f"step {step} is not the replay's"
                )
        if e["unknown"]:
            self.check("D37", not e["changed"], e, f"{e['changed']} were removed or replaced")

    def continued(self, e):
        """A PyTorch run from the store is the first run's log, gone on with."""
        import recipe

        dealt, batches, wobbles, rates = map(dict, self.inputs)
        first, groups = len(self.log), self.plan["run"]["groups"]
        # This keeps the second run's batches apart from the first's, and their places in a trace.
        apart = recipe.TRACE * 10**6
        passes = [x for x in self.beyond if x["kind"] == "pass"]
        batches |= {(x["batch"] + apart, x["rank"]): (x["samples"], x["draw"]) for x in passes}
        begun = {x["batch"] % groups: x["batch"] for x in sorted(passes, key=lambda x: -x["batch"])}
        ours = {
            first + step: [begun.get(b % groups, 0) + b // groups * groups for b in own]
            for step, own in replay.deal(e["log"], groups).items()
        }
        dealt |= {step: [apart + batch for batch in own] for step, own in ours.items()}
        both = self.log + [it | {"step": first + it["step"]} for it in e["log"]]
        # After a resize, the second run numbers the batches that are left anew.
        if not any("resized_to" in it for it in self.log):
            due = replay.deal(both, groups)
            self.check("D47 D84", ours.items() <= due.items(), e, f"it has the batches {ours}")
            for x in passes:
                was = batches.get((x["batch"], x["rank"]), now := (x["samples"], x["draw"]))
                self.check("D57 D84", was == now, x, f"batch {x['batch']} was different before")
        for x in (x for x in self.beyond if x["kind"] == "applied"):
            wobbles |= {(first + x["step"], place): value - 1 for place, value in x["trace"]}
            self.check(
                "D84",
                x["updates"] == x["calls"] == self.updates + x["step"],
                x,
                f"step {x['step']} after {self.updates} updates is update {x['updates']}",
            )
        hashes = replay.pytorch(self.plan, both, dealt, batches, wobbles, rates)[0]
        step, weights = e["export"]
        self.check("D36 D84", hashes.get(first + step) == weights, e, "it differs from the replay")
        if self.plan["stream"]:
            samples = [
                sample
                for step, own in dealt.items()
                for batch in own * (not replay.is_rolled_back(self.log, step))
                for rank in range(self.plan["run"]["hosts_per_group"])
                for sample in batches.get((batch, rank), [[]])[0]
            ]
            self.check("D48 D84", len(set(samples)) == len(samples), e, "it repeats a sample")

    def epilogue(self):
        for e in self.beyond:
            if e["kind"] == "gone-back":
                self.check(
                    "D3",
                    not any(state in ("training", "reduced") for state, _ in e["states"]),
                    e,
                    f"the run trains on: {e['states']}",
                )
            elif e["kind"] == "loss-accepted":
                self.accepted_loss(e)
            elif e["kind"] == "save-lost":
                rollbacks.check_a_lost_save(self, e)
            elif e["kind"] == "differed":
                odd = {x["pid"] for x in self.beyond if x["kind"] == "odd-pass"}
                taken = [x for x in self.beyond if x["kind"] == "commit" and x["pid"] in odd]
                if odd:
                    self.check(
                        "D62 D86 D96",
                        not taken,
                        e,
                        lambda: f"step {taken[0]['step']} has a new process's other gradient",
                    )
                    self.check(
                        "D62 B14",
                        e["status"]["state"] == "halted" or e.get("moved", True),
                        e,
                        f"the run neither halts nor trains: {e['status']['summary']}",
                    )
            elif e["kind"] == "log-lost":
                has_begun = e["status"] and e["status"]["current"]
                self.check(
                    "D73",
                    not has_begun and not any(x["kind"] == "pass" for x in self.beyond),
                    e,
                    "a run whose folders are gone has begun a second time",
                )
            elif e["kind"] == "reopened":
                self.check(
                    "D55",
                    not e["happened"],
                    e,
                    "a finished run trains on after a mere restart of its nodes",
                )
            elif e["kind"] == "late-host":
                self.check(
                    "D28",
                    e["status"]["state"] == "stopped",
                    e,
                    f"a host that was started before `stop --wait` undid it: {e['status']['summary']}",
                )
            elif e["kind"] == "drifted":
                self.check(
                    "D35",
                    e["status"]["state"] == "halted" and e["status"]["step"] == e["step"],
                    e,
                    e["status"]["summary"],
                )
            elif e["kind"] == "halt-ended":
                self.check(
                    "D75",
                    not e["happened"],
                    e,
                    "a halted run resumed after a mere restart of its nodes",
                )
            elif e["kind"] == "second-run":
                self.check("D36", e["log"] and e["export"], e, "the new run did not train and stop")
                if e["log"] and e["export"] and self.plan["trainer"] == "simulated":
                    both = self.log + [
                        entry
                        | {"step": len(self.log) + entry["step"], "is_first": entry["step"] == 1}
                        for entry in e["log"]
                    ]
                    self.check(
                        "D36",
                        replay.simulated(self.plan, both)[0][len(self.log) + e["export"][0]]
                        == e["export"][1],
                        e,
                        "its weights differ from the replay",
                    )
                elif e["log"] and e["export"]:
                    self.continued(e)
            elif (
                e["kind"] == "commit"
                and e["step"] == 1
                and any(x["kind"] == "second-run" for x in self.beyond)
            ):
                self.check(
                    "D36",
                    e["before"] == self.slices.get((len(self.log), e["rank"])),
                    e,
                    "the new run began from other weights",
                )

    def run(self):
        self.the_log()
        self.pins()
        self.resizes()
        self.holds()
        cordons.check(self)
        self.the_rewinds()
        rollbacks.check(self)
        self.checkpoints()
        self.exports(self.training())
        self.rounds()
        self.the_end()
        self.jobs()
        self.wrong_jobs()
        self.deployments()
        self.epilogue()
        figures = {
            "steps": len(self.log),
            "commands": len(self.ops),
            "faults": len(self.faults),
            "is_complete": self.is_final,
        }
        return {"exercised": dict(self.exercised), "broken": dict(self.broken), **figures}
