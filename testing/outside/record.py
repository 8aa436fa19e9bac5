"""Reads the record of a drill, and holds it to the letter of testing/drill/README.md."""

import json
import math
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

FILES = [
    "nodes.json",
    "faults.jsonl",
    "steps.jsonl",
    "final.safetensors",
    "report.json",
    "report.html",
]
SLICE = {"step": int, "group": int, "rank": int, "digest": str}
EVENTS = {
    "committed": ("coordinator", {"step": int, "groups": list}),
    "checkpoint": ("coordinator", {"step": int, "shards": list}),
    "restore": ("coordinator", {"id": int, "step": int}),
    "skipped": ("coordinator", {"group": int, "batch": int}),
    "plan": ("coordinator", {"step": int}),
    "applied": ("host", SLICE | {"contributed": bool}),
    "resynced": ("host", SLICE | {"bytes": int}),
    "restored": ("host", SLICE),
    "stored": ("host", {"step": int, "start": int, "stop": int, "path": str}),
    "rejected": (None, {"from": str, "step": int, "why": str}),
}
FAULT = {"t": float, "do": str, "nodes": list, "undo": bool}
NEVER_UNDONE = {"flip", "corrupt", "bad-batch"}


@dataclass
class Fault:
    """One fault on one node (or on none, if it is the store's), from strike to undoing."""

    do: str
    node: str | None
    start: float
    stop: float
    line: dict

    def overlaps(self, start: float, stop: float) -> bool:
        return self.start <= stop and start <= self.stop


def parse_lines(text: str) -> Iterator[dict]:
    for line in text.splitlines():
        try:
            yield json.loads(line)
        except ValueError:
            continue  # A SIGKILL may tear a line.


def lines_of(path: Path) -> list[dict]:
    return list(parse_lines(path.read_text())) if path.exists() else []


def mistyped(line: dict, fields: dict[str, type]) -> list[str]:
    return [name for name, kind in fields.items() if type(line.get(name)) is not kind]


class Record:
    """A drill's folder. `foreign` lists the faults that the audit itself inflicted."""

    def __init__(self, folder: Path, scenario: dict, foreign: list[dict]):
        self.folder, self.scenario, self.cluster = folder, scenario, scenario["cluster"]
        self.groups, self.ranks = self.cluster["groups"], self.cluster["hosts_per_group"]
        self.nodes = {n["name"]: n for n in json.loads((folder / "nodes.json").read_text())}
        self.hosts = [name for name, node in self.nodes.items() if node["role"] == "host"]
        self.coordinators = [name for name in self.nodes if name not in self.hosts]
        self.report = json.loads((folder / "report.json").read_text())
        self.fault_lines = lines_of(folder / "faults.jsonl")
        self.faults = pair_up(sorted(self.fault_lines + foreign, key=lambda line: line["t"]))
        self.histories = {
            name: [e | {"node": name} for e in lines_of(folder / "history" / f"{name}.jsonl")]
            for name in self.nodes
        }
        self.all = sorted((e for h in self.histories.values() for e in h), key=lambda e: e["t"])
        self.commits = self.first("committed", "step")
        for event in self.events("plan"):
            if "rewound_to" in event or "rolled_back_to" in event:
                self.commits.setdefault(event["step"], event | {"groups": []})
        self.commit_t = {step: e["t"] for step, e in self.commits.items()}
        self.steps = lines_of(folder / "steps.jsonl")
        emptied = {fault.node for fault in self.faults if fault.line.get("disk") == "empty"}
        self.is_log_lost = not self.steps and emptied >= set(self.coordinators)
        if self.is_log_lost:
            self.steps = [{"step": s, "groups": e["groups"]} for s, e in self.commits.items()]
        self.log = {line["step"]: line["groups"] for line in self.steps}
        self.rewinds, self.rollbacks, self.resizes = (
            {line["step"]: line[key] for line in self.steps if key in line}
            for key in ("rewound_to", "rolled_back_to", "resized_to")
        )
        # Both go back to the state of an earlier step. Only a rollback also takes back the batches.
        self.rewinds |= self.rollbacks
        self.restores = list(self.first("restore", "id").values())
        self.skipped = {(e["group"], e["batch"]) for e in self.events("skipped")}
        self.checkpoints = self.first("checkpoint", "step")
        self.pinned: set[int] = set()

    def events(self, *kinds: str) -> list[dict]:
        return [e for e in self.all if e["event"] in kinds]

    def first(self, kind: str, key: str) -> dict[int, dict]:
        firsts: dict[int, dict] = {}
        for event in self.events(kind):
            firsts.setdefault(event[key], event)
        return firsts

    def size_at(self, step: int) -> int:
        """How many groups the run has at this step."""
        return [self.groups, *(n for since, n in self.resizes.items() if since <= step)][-1]

    def origin_of(self, step: int) -> int:
        """The step whose update made this step's state: itself, unless it is a rewind."""
        return self.origin_of(self.rewinds[step]) if step in self.rewinds else step

    def lineage(self, step: int) -> list[int]:
        """The steps that led to this step's state, from itself back to step 0."""
        steps = [step]
        while steps[-1]:
            steps.append(self.rewinds.get(steps[-1], steps[-1] - 1))
        return steps

    def is_rolled_back(self, step: int) -> bool:
        return any(to < step < at for at, to in self.rollbacks.items())

    def head_at(self, index: int) -> int:
        """The last step that the log has up to this entry."""
        return max((s for s, e in self.commits.items() if e["index"] <= index), default=0)

    def slice_of(self, rank: int) -> tuple[int, int]:
        parameters = self.scenario["model"]["parameters"]
        return parameters * rank // self.ranks, parameters * (rank + 1) // self.ranks

    def at(self, t: float) -> str:
        return f"{t - self.commit_t.get(1, t):.2f} s"

    def struck(self, start: float, stop: float, *kinds: str) -> set[str | None]:
        return {f.node for f in self.faults if f.do in kinds and f.overlaps(start, stop)}


def pair_up(lines: list[dict]) -> list[Fault]:
    faults: list[Fault] = []
    for line in lines:
        for node in [None] if line["do"] == "store-down" else line["nodes"]:
            # An undoing names the nodes that are free of that kind of fault. A kill ends a pause.
            ended = line["do"] if line["undo"] else {"kill": "pause"}.get(line["do"])
            for fault in faults:
                if (fault.do, fault.node, fault.stop) == (ended, node, math.inf):
                    fault.stop = line["t"]
            if not line["undo"]:
                stop = line["t"] if line["do"] in NEVER_UNDONE else math.inf
                faults.append(Fault(line["do"], node, line["t"], stop, line))
    return faults


def check_format(record: Record) -> Iterator[str]:
    cluster = record.cluster
    domains = record.groups * record.ranks // cluster["hosts_per_domain"]
    size = cluster["hosts_per_domain"] + cluster["spares_per_domain"]
    if record.coordinators != [f"c{n}" for n in range(cluster["coordinators"])]:
        yield f"nodes.json lists the coordinators {record.coordinators}"
    if sorted(record.nodes[h]["domain"] for h in record.hosts) != sorted(
        [f"d{n}" for n in range(domains)] * size
    ):
        yield "nodes.json does not have the scenario's domains"
    for node in record.nodes.values():
        own = "domain" if node["role"] == "host" else "http"
        if bad := mistyped(node, {"pid": int, "dir": str, own: str}):
            yield f"nodes.json: {bad} of {node}"
    for line in record.fault_lines:
        if mistyped(line, FAULT) or not set(line["nodes"]) <= set(record.nodes):
            yield f"faults.jsonl: {line}"
    for event in record.all:
        if event["event"] not in EVENTS:
            continue
        role, fields = EVENTS[event["event"]]
        if bad := mistyped(event, fields | {"t": float, "index": int}):
            yield f"{bad} of {event}"
        if role not in (None, record.nodes[event["node"]]["role"]):
            yield f"only a {role} writes {event}"
        if "digest" in fields and not re.fullmatch("[0-9a-f]{16}", event["digest"]):
            yield f"the digest of {event}"


def check_ending(record: Record) -> Iterator[str]:
    run = record.scenario["run"]
    if "steps" in run and len(record.steps) > run["steps"]:
        yield f"a run of {run['steps']} steps has {len(record.steps)}"
    if "seconds" in run and record.commit_t:
        due = record.commit_t[1] + run["seconds"]
        late = [s for s, t in record.commit_t.items() if t > due + 0.001 and record.log.get(s)]
        if len(late) > 1:
            yield f"steps {late} all commit after the run's time is up"
