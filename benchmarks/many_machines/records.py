"""The records of one run from all machines, on the hub's clock, and the check of its weights."""

import json
from collections import defaultdict
from pathlib import Path
from statistics import median

import numpy as np
import torch

from model import TOLERANCE, expected
from spec import Spec, read

# isort: split
from workload import WARMUP_STEPS

COUNTERS = ("cpu_s", "stolen_s", "disk_s", "sent_mb")


class Records:
    def __init__(self, name: str, folders: list[Path]) -> None:
        self.name, self.spec = name, Spec(**json.loads((folders[0] / "spec.json").read_text()))
        self._events: dict[str, list[dict]] = defaultdict(list)
        #: Each worker's own events, from the oldest.
        self.timelines: dict[str, list[dict]] = defaultdict(list)
        self.loads: dict[str, list[dict]] = defaultdict(list)
        for folder in folders:
            self._add_machine(folder)
        for events in (*self._events.values(), *self.timelines.values()):
            events.sort(key=lambda it: it["t"])
        #: The groups whose batches went into each step, and when the step ended.
        self.groups: dict[int, set[int]] = defaultdict(set)
        ends = defaultdict(list)
        for event in self.all("step"):
            ends[event["step"]].append(event["t"])
            self.groups[event["step"]].add(event["group"])
        self.ends = {step: median(ends[step]) for step in sorted(ends)}
        # The log has the last word: a worker can die between a commit and its own record of it.
        for event in self.all("committed"):
            self.groups[event["step"]] = set(event["groups"])
        #: How long each timed step took.
        self.steps_s = {
            step: at - self.ends[step - 1]
            for step, at in self.ends.items()
            if step > WARMUP_STEPS and step - 1 in self.ends
        }

    def _add_machine(self, folder: Path) -> None:
        events = read(folder, "**/*.jsonl") + read(folder, "*.history")
        clocks = sorted((it["round_trip_s"], it["offset_s"]) for it in events if "offset_s" in it)
        offset_s = median([offset for _, offset in clocks[:5]] or [0])
        for event in events:
            event |= {key: event[key] + offset_s for key in ("t", "began") if key in event}
            event |= {"machine": folder.name, "worker": f"{folder.name}/{event['file']}"}
            self._events[event["event"]].append(event)
            if event["file"].startswith("rank"):
                self.timelines[event["worker"]].append(event)
            elif event["event"] == "load":
                self.loads[folder.name].append(event)

    def all(self, kind: str) -> list[dict]:
        return self._events[kind]

    def full_batch_s(self, steps: range | None = None) -> float:
        """The time for one batch of every group, with all stalls and absent groups."""
        timed = [step for step in self.steps_s if steps is None or step in steps]
        batches = sum(len(self.groups[step]) for step in timed)
        return sum(self.steps_s[step] for step in timed) / batches * self.spec.groups

    def used(self, start: float, stop: float) -> dict[str, dict[str, float]]:
        """By counter, what each machine that has trained used between the two times."""
        found = defaultdict(dict)
        for machine in {it["machine"] for it in self.all("step")}:
            times = [it["t"] for it in self.loads[machine]]
            for counter in COUNTERS:
                values = [it[counter] for it in self.loads[machine]]
                first, last = np.interp([start, stop], times, values)
                found[counter][machine] = last - first
        return found

    def incidents(self) -> list[tuple[float, str]]:
        """The launch and each fault. A machine that starts twice has lost its power."""
        starts = [it for it in self.all("start") if it["machine"] == "m0"]
        found = [(starts[0]["t"], "launch"), *((it["t"], it["kind"]) for it in self.all("fault"))]
        for start in starts[1:]:
            cut = max(it["t"] for it in self.loads["m0"] if it["t"] < start["t"])
            found.append((cut, "power cut"))
        return sorted(found)

    def check(self) -> tuple[bool, str]:
        """Whether the run ended with the right weights, and a sentence on that."""
        spec = self.spec
        if failures := self.all("gave_up"):
            return False, f"FAILED on {len(failures)} machines: {failures[0]['why']}"
        if sorted(self.groups) != list(range(1, spec.steps + 1)) or not self.all("result"):
            return False, f"FAILED with {len(self.groups)} of {spec.steps} steps"
        versions = defaultdict(set)
        for event in self.all("committed"):
            # A step that was lost and done again would have a second place in the log.
            versions[event["step"]].add((event["index"], *event["groups"]))
        for event in self.all("step"):
            versions[event["step"], event["rank"]].add(tuple(event["sample"]))
        for event in self.all("result"):
            versions["result", event["rank"]].add(event["digest"])
        if differing := [key for key, found in versions.items() if len(found) > 1]:
            return False, f"WRONG: replicas or commits differ at {differing[0]}"
        error = self._error(self.groups)
        middle = max(self.groups, key=lambda it: (len(self.groups[it]), -abs(it - spec.steps / 2)))
        spoilt = self._error(self.groups | {middle: sorted(self.groups[middle])[1:]})
        is_right = error < TOLERANCE < spoilt
        words = f"within {error:.0e}; one lost batch would be {spoilt:.0e}"
        return is_right, words if is_right else f"WRONG or in doubt: {words}"

    def _error(self, groups: dict) -> float:
        samples = expected(self.spec, groups)
        return max(
            float((samples[it["step"]][it["rank"]] - torch.tensor(it["sample"])).abs().max())
            for it in self.all("step")
        )
