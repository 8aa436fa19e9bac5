"""Prints where the time of each run went, as Markdown. It exits 1 if any weights are wrong."""

import argparse
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import mean, median

import numpy as np

from records import Records

# isort: split
from workload import LAYERS

#: By step and phase, when each worker finished it.
Marks = dict[int, dict[str, dict[str, float]]]
PHASES = {
    "computed": "Pass",
    "exchanged": "Exchange",
    "stored_sum": "Sum on disk",
    "heard": "Update begun",
    "step": "Step ended",
}
RECOVERY = {
    "imported": "Imported",
    "joined": "Warmed up and joined",
    "replayed": "Replayed",
    "computed": "Last pass",
    "connected": "Connected",
    "exchanged": "Exchange",
    "step": "Step ended",
}


def table(head: str, rows: Iterable[Iterable[object]]) -> None:
    print(f"\n| {head} |\n|{'---|' * (head.count('|') + 1)}")
    for row in rows:
        print(f"| {' | '.join(map(str, row))} |")


def spread(values: Iterable[float]) -> np.ndarray:
    return np.percentile(list(values), [50, 90, 100], method="higher")


def listed(values: Iterable[float], digits: int = 0) -> str:
    return ", ".join(f"{it:.{digits}f}" for it in values)


def measured_hardware(runs: list[Records]) -> dict[str, float]:
    """The median machine's figures."""
    events, medians, rows = [it for run in runs for it in run.all("hardware")], {}, []
    for key in ("link_mb_s", "round_trip_ms", "fsync_ms", "python_ms") if events else ():
        values = {it["machine"]: it[key] for it in events if key in it}
        medians[key] = median(values.values())
        worst = sorted(values, key=values.get, reverse=key != "link_mb_s")[:3]
        rows.append(
            [key, f"{medians[key]:.1f}", ", ".join(f"{it} {values[it]:.1f}" for it in worst)]
        )
    if rows:
        table("Hardware | Median | Worst machines", rows)
    return medians


def limit_s(run: Records, hardware: dict[str, float]) -> float:
    """The longest batch, the last layer's bytes, three round trips, two syncs and the update.

    If all bytes take longer than the backward pass, the rest of them count too.
    """
    spec = run.spec
    sending_s = 2 * spec.mib * 1.048576 * (1 - 1 / spec.groups) / hardware["link_mb_s"]
    passes = (max(spec.pass_s(step, it) for it in range(spec.groups)) for step in run.steps_s)
    exposed_s = max(sending_s / LAYERS, sending_s - spec.compute_s * 2 / 3)
    commit_s = (3 * hardware["round_trip_ms"] + 2 * hardware["fsync_ms"]) / 1e3
    updates = [it["t"] - it["began"] for it in run.all("applied") if "began" in it]
    return mean(passes) + exposed_s + commit_s + min(updates, default=0)


def summary_of(run: Records, hardware: dict[str, float]) -> list[str]:
    spec, times = run.spec, list(run.steps_s.values())
    shape = f"{spec.groups} x {spec.ranks}, {spec.mib} MiB, {spec.compute_s} s"
    if not times:
        return [run.name, shape, *[""] * 6]
    figures = [median(times), np.percentile(times, 99, method="higher"), run.full_batch_s()]
    limit = f"{limit_s(run, hardware) * 1e3:.0f}" if hardware else ""
    launch_s = min(run.ends.values()) - run.incidents()[0][0]
    return [
        run.name,
        shape,
        len(times),
        *(f"{1e3 * it:.0f}" for it in figures),
        limit,
        f"{launch_s:.1f}",
    ]


def marks_of(run: Records) -> Marks:
    """Of the workers whose batches went into the step, in seconds from their median start."""
    marks: Marks = defaultdict(lambda: defaultdict(dict))
    for worker, timeline in run.timelines.items():
        seen = {}
        for event in timeline:
            seen[event["event"]] = event["t"]
            if start := {"computed": "began", "applied": "heard"}.get(event["event"]):
                seen[start] = event["began"]
            if event["event"] == "step":
                for phase, at in seen.items():
                    marks[event["step"]][phase][worker] = at
                seen = {}
    for event in run.all("stored_sum"):
        phases = marks[event["step"]]
        # An earlier one belongs to an attempt that was given up.
        if event["t"] > median(phases["began"].values() or [0]):
            phases["stored_sum"].setdefault(event["worker"], event["t"])
    timed: Marks = {}
    for step in run.steps_s:
        start = median(marks[step]["began"].values())
        phases = marks[step].items()
        timed[step] = {phase: {k: t - start for k, t in times.items()} for phase, times in phases}
    return timed


def print_phases(run: Records, marks: Marks) -> None:
    slowest, rows = max(run.steps_s, key=run.steps_s.get), []
    for phase, name in PHASES.items():
        if spreads := {
            k: 1e3 * spread(it[phase].values()) for k, it in marks.items() if phase in it
        }:
            typical = np.median(list(spreads.values()), 0)
            rows.append([name, listed(typical), listed(spreads.get(slowest, []))])
    table(f"Half, 90%, last (ms) | Typical step | Slowest step, {slowest}", rows)


def print_shares(run: Records, marks: Marks, hardware: dict[str, float]) -> None:
    def at(phase: str, which: int = 0) -> float:
        found = [spread(it[phase].values())[which] for it in marks.values() if phase in it]
        return median(found) if found else np.nan

    modelled = median(run.spec.pass_s(step, it) for step in marks for it in run.groups[step])
    rows = {
        "Computing: the modelled pass": modelled,
        "Computing: the rest of the pass, with FSDP2 and hooks": at("computed") - modelled,
        "Waiting for the last worker's pass": at("computed", 2) - at("computed"),
        "Sending and receiving after that": at("exchanged") - at("computed", 2),
        "Waiting for the last exchange, disks and the commit": at("heard") - at("exchanged"),
        "Computing: the update": at("step") - at("heard"),
        "Until the next pass": median(run.steps_s.values()) - at("step"),
    }
    used = run.used(run.ends[min(marks) - 1], run.ends[max(marks)])
    each = {counter: median(it.values()) / len(marks) for counter, it in used.items()}
    rows["Beside these: processors busy"] = each["cpu_s"]
    rows["Beside these: disk busy"] = each["disk_s"]
    sending = f"Beside these: {each['sent_mb']:.1f} MB sent, at the link's rate"
    rows[sending] = each["sent_mb"] / hardware.get("link_mb_s", np.nan)
    table("The median worker's step | ms", ([k, f"{1e3 * it:.0f}"] for k, it in rows.items()))


def print_last(run: Records, marks: Marks) -> None:
    last, causes = Counter(), []
    groups = {(it["worker"], it["step"]): it["group"] for it in run.all("step")}
    for step, phases in marks.items():
        worker = max(phases["computed"], key=phases["computed"].get)
        last[worker.partition("/")[0]] += 1
        began, work_s = phases["began"][worker], run.spec.pass_s(step, groups[worker, step])
        usual_s = median(run.spec.pass_s(step, it) for it in run.groups[step])
        causes.append([work_s - usual_s, began, phases["computed"][worker] - began - work_s])
    more, late, over = np.median(causes, 0) * 1e3
    stolen = run.used(run.ends[min(marks) - 1], run.ends[max(marks)])["stolen_s"]
    often = (f"{it} in {n} steps ({stolen[it]:.1f} s stolen)" for it, n in last.most_common(3))
    print(
        f"\nThe last pass typically had {more:.0f} ms more work than the median, began"
        f" {late:.0f} ms late and ran {over:.0f} ms over its modelled time."
        f" Most often last: {', '.join(often)}, of {len(marks)}."
        f" Hypervisors stole {median(stolen.values()):.1f} s from the median machine."
    )


def print_recovery(run: Records, start: float, kind: str) -> None:
    step = min((it for it, at in run.ends.items() if at > start), default=None)
    if step is None:
        return print(f"\nNo step ended after the {kind}.")
    done, passes = defaultdict(dict), Counter()
    for end in (it for it in run.all("step") if it["step"] == step):
        worker = end["worker"]
        events = [it for it in run.timelines[worker] if start < it["t"] <= end["t"]]
        applied = [it | {"event": "replayed"} for it in events if it["event"] == "applied"]
        for event in events + applied[:-1]:
            done[event["event"]][worker] = event["t"] - start
            if event["event"] == "computed":
                passes[worker] += event["t"] - max(start, event["began"])
    rows = (
        [name, listed(spread(done[phase].values()), 2), max(done[phase], key=done[phase].get)]
        for phase, name in RECOVERY.items()
        if phase in done
    )
    table(f"After the {kind} (s) | Half, 90%, last | Last", rows)
    used = {k: median(it.values()) for k, it in run.used(start, run.ends[step]).items()}
    full = [
        at for it, at in run.ends.items() if at > start and len(run.groups[it]) == run.spec.groups
    ]
    print(
        f"\nStep {step} had {len(run.groups[step])} groups. Until then the median machine spent"
        f" {median(passes.values() or [0]):.1f} s in passes, used {used['cpu_s']:.1f} s of its"
        f" processors and {used['disk_s']:.2f} s of its disk, and sent {used['sent_mb']:.0f} MB."
        " All groups trained",
        f"after {full[0] - start:.1f} s." if full else "in no later step.",
    )


def print_slow_worker(run: Records) -> None:
    for fault in (it for it in run.all("fault") if it["kind"] == "slow worker"):
        timeline = run.timelines[fault["worker"]]
        slow = [it["step"] for it in timeline if it["event"] == "step" and it["t"] > fault["t"]]
        times = [run.steps_s[it] for it in slow if it in run.steps_s] or [np.nan]
        left = run.spec.steps - run.spec.slow_at + 1
        print(
            f"\nOf the {left} remaining steps, the slow worker took part in {len(slow)}."
            f" Their median was {median(times) * 1e3:.0f} ms."
        )
        at, last = run.spec.slow_at, run.spec.steps + 1
        spans = (range(at), range(at, last), range((at + last) // 2, last))
        if all(run.steps_s.keys() & it for it in spans):
            before, since, late = (1e3 * run.full_batch_s(it) for it in spans)
            print(
                f"A full batch took {before:.0f} ms before, {since:.0f} ms in all of those steps,"
                f" and {late:.0f} ms in their second half."
            )


def print_changes(run: Records) -> None:
    usual_s = median(run.steps_s.values())
    changes = [
        f"{step} ({seconds:.2f} s, {len(run.groups[step])} groups)"
        for step, seconds in run.steps_s.items()
        if seconds > 1.4 * usual_s or run.groups[step] != run.groups[step - 1]
    ]
    print(f"\nSteps that stalled or changed groups: {', '.join(changes) or 'none'}.")
    if durable := sorted({it["step"] for it in run.all("durable")}):
        print(f"The store got the checkpoints of steps {listed(durable)}.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="it holds every machine's --out, at any depth")
    folders = defaultdict(list)
    for spec in sorted(parser.parse_args().folder.rglob("spec.json")):
        folders[spec.parents[1].name].append(spec.parent)
    if not folders:
        parser.error("the folder holds no run")
    runs = [Records(name, folders[name]) for name in sorted(folders)]
    hardware = measured_hardware(runs)
    checks = {run: run.check() for run in runs if run.spec.system != "hardware"}
    table(
        "Run | Shape | Timed steps | Median (ms) | Slowest 1% | For a full batch | Limit"
        " | Launch (s) | Weights",
        ([*summary_of(run, hardware), words] for run, (_, words) in checks.items()),
    )
    for run in (it for it in checks if it.steps_s):
        print(f"\n## {run.name}")
        print_phases(run, marks := marks_of(run))
        print_shares(run, marks, hardware)
        print_last(run, marks)
        print_changes(run)
        print_slow_worker(run)
        for start, kind in run.incidents():
            if kind != "slow worker":
                print_recovery(run, start, kind)
    sys.exit(not all(is_right for is_right, _ in checks.values()))


if __name__ == "__main__":
    main()
