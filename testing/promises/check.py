#!/usr/bin/env python3
"""Checks Spareline's promises from outside. See README.md."""

import argparse
import copy
import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True

import cordons
import drive
import evaluations
import judge
import rollbacks

import cluster


def seeds_of(text):
    """`3..7,12` is 3, 4, 5, 6 and 12."""
    ranges = [[int(n) for n in part.split("..")] for part in text.split(",")]
    return [seed for r in ranges for seed in (range(*r) if len(r) == 2 else r)]


def run_seed(seed, folder, seconds, changes, family):
    """Drives one seed in namespaces of its own. Returns None if the checker itself failed."""
    try:
        done = subprocess.run(
            cluster.isolate(
                [
                    sys.executable,
                    __file__,
                    "--inside",
                    folder,
                    "--seeds",
                    seed,
                    "--seconds",
                    seconds,
                    "--plan",
                    changes,
                    *(["--family", family] if family else []),
                ]
            ),
            capture_output=True,
            text=True,
            timeout=seconds + 1200,
        )
    except subprocess.TimeoutExpired:
        return print(f"seed {seed}: the checker timed out", flush=True)
    if done.returncode:
        return print(f"seed {seed}: the checker failed\n{done.stderr[-1500:]}", flush=True)
    return json.loads((folder / "verdict.json").read_text())


def show(label, verdict):
    broken = verdict["broken"]
    print(
        f"{label}: {verdict['steps']} steps, {verdict['commands']} commands, {verdict['faults']} faults: {' '.join(broken) or 'held'}"
        + " (no final log)" * (not verdict["is_complete"])
    )
    by_text = defaultdict(list)
    for promise, findings in broken.items():
        by_text[findings[0]].append(f"{promise} x{len(findings)}")
    for text, promises in by_text.items():
        print(f"    {', '.join(promises)}: {text[:420]}")
    sys.stdout.flush()


def table(verdicts):
    checks, seeds, broken = Counter(), Counter(), defaultdict(list)
    for label, verdict in verdicts.items():
        checks.update(verdict["exercised"])
        seeds.update(verdict["exercised"].keys())
        for promise in verdict["broken"]:
            broken[promise].append(str(label))
    for promise in judge.IDS:
        if broken[promise]:
            print(
                f"{promise:4} BROKEN in {len(broken[promise])} of {seeds[promise]} runs: {' '.join(broken[promise][:12])}"
            )
        else:
            print(
                f"{promise:4} "
                + (
                    f"held: {checks[promise]} checks in {seeds[promise]} runs"
                    if checks[promise]
                    else "not exercised"
                )
            )
    return int(any(broken.values()))


def self_test(folder):
    """Doctors a record in several ways. Each must give a finding that the true record does not have."""
    events = judge.Judge(judge.load(folder)).events  # An epilogue has checks of its own.
    true = judge.Judge(events).run()["broken"]

    def last(record, kind, **fields):
        return [
            e for e in record if e["kind"] == kind and all(e.get(k) == v for k, v in fields.items())
        ][-1]

    def forge(record, *words):
        """A confirmed command that the run never saw."""
        t = last(record, "settled")["t0"] + 0.002
        record.append(
            {
                "kind": "op",
                "t0": t - 0.001,
                "t": t,
                "verb": words[words[0] == "checkpoint"],
                "words": list(words),
                "code": 0,
                "err": "",
                "value": None,
            }
        )
        record.sort(key=lambda e: e["t"])

    doctors = [
        (
            "D11",
            "the last log loses a step",
            lambda r: last(r, "op", verb="log", code=0)["value"].pop(),
        ),
        (
            "B2",
            "a step changes its groups",
            lambda r: last(r, "op", verb="log", code=0)["value"][0]["groups"].pop(),
        ),
        (
            "D10",
            "a coordinator gives an old status",
            lambda r: [
                e for e in r if e.get("path") == "/status" and e["value"] and e["value"]["current"]
            ][-1]["value"].update(step=1),
        ),
        ("D22", "a confirmed pin is lost", lambda r: forge(r, "checkpoint", "pin", "0")),
        ("D38", "a confirmed rewind is lost", lambda r: forge(r, "rewind", "--to", "0")),
        ("D40", "a confirmed resize is lost", lambda r: forge(r, "resize", "--groups", "9")),
        (
            "D21",
            "a checkpoint disappears",
            lambda r: last(r, "op", verb="list", code=0)["value"].clear(),
        ),
        (
            "D25",
            "an export has other weights",
            lambda r: last(r, "op", verb="export", code=0)["value"].__setitem__(1, "0"),
        ),
        (
            "B7",
            "a fault costs 31 s",
            lambda r: last(r, "one-fault").update(gap=31.5 + r[0]["step_s"]),
        ),
        ("B3", "a host has other weights", lambda r: last(r, "applied").update(weights="0")),
        (
            "D85",
            "nobody runs the code after a step",
            lambda r: [e.update(is_main=False) for e in r if e["kind"] in ("commit", "repeat")],
        ),
        ("B9", "a zombie's gradient is taken", lambda r: last(r, "commit").update(before="0")),
        (
            "D48" if events[0]["stream"] else "D47",
            "a step has another batch",
            lambda r: last(r, "applied")["trace"][0].__setitem__(0, 5000),
        ),
    ]
    doctors += rollbacks.DOCTORS * bool(judge.Judge(events).rollbacks)
    doctors += evaluations.DOCTORS * ("evaluate" in events[0])
    doctors += cordons.DOCTORS * ("cordons" in events[0])
    missed = 0
    for promise, what, doctor in doctors:
        try:
            doctor(record := copy.deepcopy(events))
        except IndexError:
            print(f"{promise:4} {what}: the record has no such event")
            continue
        caught = len(judge.Judge(record).run()["broken"].get(promise, [])) > len(
            true.get(promise, [])
        )
        missed += not caught
        print(f"{promise:4} {what}: {'caught' if caught else 'MISSED'}")
    return int(missed > 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--seeds", default="0..20", help="as in 0..20,33; the last digit chooses the family"
    )
    parser.add_argument(
        "--family",
        choices=sorted({*drive.FAMILIES, *drive.OTHER_FAMILIES}),
        help="in place of the last digit's",
    )
    parser.add_argument("--minutes", type=float, default=30, help="no seed begins after this time")
    parser.add_argument("--seconds", type=float, default=60, help="of faults in each seed")
    parser.add_argument(
        "--jobs", type=int, default=3, help="seeds at once; each needs about a core"
    )
    parser.add_argument(
        "--plan",
        default="{}",
        help="""JSON that overrides what the seed has drawn, as in '{"fault": "gloo", "ending": "terminate"}'""",
    )
    parser.add_argument(
        "--keep", type=Path, help="a folder in which to keep each seed's record and logs"
    )
    parser.add_argument("--judge", type=Path, nargs="+", help="check kept records again")
    parser.add_argument(
        "--self-test", type=Path, help="doctor this kept record, and see that the checker fails"
    )
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.inside:
        drive.drive(
            args.inside,
            drive.plan_of(int(args.seeds), args.seconds, args.family) | json.loads(args.plan),
        )
        (args.inside / "verdict.json").write_text(
            json.dumps(judge.Judge(judge.load(args.inside)).run())
        )
        return 0
    if args.self_test:
        return self_test(args.self_test)
    verdicts, failures, end = {}, [], time.monotonic() + 60 * args.minutes
    for folder in args.judge or []:
        verdicts[folder.name] = judge.Judge(judge.load(folder)).run()
        show(folder.name, verdicts[folder.name])
    with tempfile.TemporaryDirectory(prefix="promises") as temporary:

        def one(seed):
            if time.monotonic() > end:
                return
            folder = (args.keep.resolve() if args.keep else Path(temporary)) / str(seed)
            shutil.rmtree(folder, ignore_errors=True)
            if verdict := run_seed(seed, folder, args.seconds, args.plan, args.family):
                verdicts[seed] = verdict
                show(f"seed {seed} ({drive.plan_of(seed, 0, args.family)['family']})", verdict)
            else:
                failures.append(seed)
            for name in ("data", "old", "store") if args.keep else (".",):
                shutil.rmtree(folder / name, ignore_errors=True)

        with ThreadPoolExecutor(args.jobs) as pool:
            list(pool.map(one, [] if args.judge else seeds_of(args.seeds)))
    return table(verdicts) or 2 * bool(failures)


if __name__ == "__main__":
    sys.exit(main())
