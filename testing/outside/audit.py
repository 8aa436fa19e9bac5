"""Audits Spareline from outside. See README.md."""

import argparse
import fnmatch
import json
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from cases import CASES, case_from_file
from checker import LEADS, check_case
from generate import random_case
from workload import Model

REPOSITORY = Path(__file__).resolve().parents[2]


def check_own_replay() -> None:
    for known in json.loads((REPOSITORY / "testing/workload/tests/vectors.json").read_text()):
        model = Model(known["seed"], known["parameters"])
        for groups in known["steps"]:
            model.step(groups)
        assert model.digest(0, known["parameters"]) == known["digest_after_step"][-1]


def seeds(text: str) -> range:
    return range(*map(int, text.split("..")))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="patterns of the cases to run [default: all]")
    parser.add_argument("--random", type=seeds, metavar="A..B", help="draw cases from these seeds")
    parser.add_argument("--files", type=Path, nargs="+", default=[], help="run these scenarios")
    parser.add_argument("--seeds", type=seeds, metavar="A..B", help="run each file on these seeds")
    parser.add_argument("--jobs", type=int, default=4, help="drills side by side [default: 4]")
    parser.add_argument("--program", type=Path, default=REPOSITORY / "target/release/spareline")
    parser.add_argument("--dir", type=Path, default=REPOSITORY / "runs/outside")
    parser.add_argument(
        "--only-breaches",
        action="store_true",
        help="print findings that a busy machine can cause, such as stalls, but pass",
    )
    args = parser.parse_args()
    leads = tuple(f"{kind}:" for kind in LEADS if args.only_breaches)

    check_own_replay()
    patterns = args.names or ([] if args.random or args.files else ["*"])
    cases = [case for case in CASES if any(fnmatch.fnmatch(case.name, p) for p in patterns)]
    cases += [random_case(seed) for seed in args.random or []]
    cases += [case_from_file(path, seed) for path in args.files for seed in args.seeds or [None]]
    if not cases:
        parser.error("no case has such a name")
    cases.sort(key=lambda case: -case.limit_s)
    root = args.dir.resolve()
    root.mkdir(parents=True, exist_ok=True)

    failed = 0
    with ProcessPoolExecutor(args.jobs) as pool:
        names = {
            pool.submit(check_case, case, args.program.resolve(), root): case.name for case in cases
        }
        for done in as_completed(names):
            findings = [f"the audit failed: {e!r}"] if (e := done.exception()) else done.result()
            has_failed = any(not finding.startswith(leads) for finding in findings)
            failed += has_failed
            verdict = f"{'FAIL' if has_failed else 'lead' if findings else 'ok':4} {names[done]}"
            print(verdict, *findings, sep="\n     ", flush=True)
    print(f"{len(cases) - failed} of {len(cases)} drills passed; those with findings are in {root}")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
