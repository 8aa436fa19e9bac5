"""What the store and the `checkpoint` commands give, once a drill is over."""

import json
import math
import subprocess
from collections.abc import Iterator
from pathlib import Path

from record import Record
from workload import digest, read_tensors

STATE = ("parameters", "optimizer.m", "optimizer.v")
# Two complete ones, the next, and one whose removal the end of the run cut short.
STORE_FOLDERS_MAX = 4
SWEEP_S = 5.0


def is_intact(record: Record) -> bool:
    return "store" not in record.struck(0, math.inf, "corrupt")


def manifests(record: Record) -> list[tuple[Path, dict]]:
    if not is_intact(record):
        return []
    paths = sorted(record.folder.glob("store/*/step-*/manifest.json"))
    return [(path.parent, json.loads(path.read_text())) for path in paths]


def state_in(path: Path, step: int, start: int, stop: int) -> dict:
    """What a file holds, as a claim that the replay can check."""
    try:
        tensors = read_tensors(path)
        found = digest(start, *(tensors[name] for name in STATE))
    except (OSError, ValueError, KeyError) as error:
        found = f"unreadable: {error}"
    return {"path": str(path), "step": step, "start": start, "stop": stop, "digest": found}


def claims(record: Record, program: Path) -> Iterator[dict]:
    """Every shard under a manifest, and an export of the newest checkpoint."""
    for folder, manifest in (found := manifests(record)):
        for shard in manifest["shards"]:
            yield state_in(folder / shard["file"], manifest["step"], shard["start"], shard["stop"])
    lineage = record.lineage(len(record.steps))
    if current := [manifest["step"] for _, manifest in found if manifest["step"] in lineage]:
        path, store = record.folder / "export.safetensors", record.folder / "store"
        command = [program, "checkpoint", "export", "--optimizer", "--store", store, path]
        subprocess.run(command, capture_output=True, timeout=60, check=False)
        yield state_in(path, current[-1], 0, record.scenario["model"]["parameters"])


def store_is_in_order(record: Record) -> Iterator[str]:
    found = [manifest for _, manifest in manifests(record)]
    for manifest in found:
        step, spans = manifest["step"], manifest["step_log"]
        if step not in record.checkpoints:
            yield f"the store has a manifest for step {step}, which never was complete"
        firsts = {span["first_step"]: span["groups"] for span in spans}
        groups = None
        for logged in range(1, step + 1):
            if (groups := firsts.get(logged, groups)) != record.log.get(logged):
                yield f"the manifest of step {step} has {groups} for step {logged}"
    newest = max((event["step"] for event in record.events("durable")), default=0)
    if newest > max((manifest["step"] for manifest in found), default=0) and is_intact(record):
        yield f"checkpoint {newest} was durable, and the store has none as new"
    steps = {int(path.parent.name[5:]) for path in record.folder.glob("store/*/step-*/*")}
    steps -= record.pinned
    swept_t = record.commit_t[len(record.steps)] - SWEEP_S
    if len(old := [s for s in steps if record.commit_t.get(s, 0) < swept_t]) > STORE_FOLDERS_MAX:
        yield f"the store keeps the steps {sorted(old)}"
