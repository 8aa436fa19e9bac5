"""Holds `spareline plan` against drills.

The planner is told one measured figure: the overhead of a step, from a run of the same cluster
without faults. It is told nothing of the runs that it then predicts.

    python3 experiments/planner/check.py --seeds 101 102 103 -- scenarios/pauses.toml

The scenarios run side by side, so name only as many as the machine has room for.
"""

import argparse
import json
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CALM_S = 40


def without_faults(scenario: str) -> str:
    tables = re.split(r"^(?=\[)", scenario, flags=re.MULTILINE)
    dropped = ("[[fault]]", "[[storm]]", "[expect]", "[run]")
    kept = "".join(table for table in tables if not table.startswith(dropped))
    return f"{kept}\n[run]\nseconds = {CALM_S}\n"


def drill(spareline: str, scenario: Path, seed: int) -> dict:
    with tempfile.TemporaryDirectory() as folder:
        record = Path(folder, "record")
        command = [spareline, "drill", scenario, "--seed", str(seed), "--dir", record]
        subprocess.run(command, capture_output=True, check=False)
        return json.loads((record / "report.json").read_text())


def project(spareline: str, scenario: Path, seed: int, overhead_ms: float) -> float:
    command = [spareline, "plan", "--json", "--scenario", scenario, "--seed", str(seed)]
    command += ["--step-overhead-ms", str(overhead_ms)]
    return json.loads(subprocess.check_output(command))["share_of_plain"]


def compare(spareline: str, scenario: Path, seeds: list[int]) -> str:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as calm:
        calm.write(without_faults(scenario.read_text()))
        calm.flush()
        report = drill(spareline, Path(calm.name), seeds[0])
    overhead_ms = max(0.0, report["ideal_step_s"] * (1 / report["goodput"] - 1) * 1000)
    cells = [scenario.stem, f"{overhead_ms:.1f} ms"]
    for seed in seeds:
        report = drill(spareline, scenario, seed)
        projected = project(spareline, scenario, seed, overhead_ms)
        verdict = "" if report["passed"] else " (failed)"
        cells.append(f"{report['goodput'] * 100:.1f} / {projected * 100:.1f}{verdict}")
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description="Prints goodput in percent: measured / projected")
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    parser.add_argument("--spareline", default="target/release/spareline")
    args = parser.parse_args()
    with ThreadPoolExecutor(len(args.scenarios)) as pool:
        for row in pool.map(lambda it: compare(args.spareline, it, args.seeds), args.scenarios):
            print(row, flush=True)


if __name__ == "__main__":
    main()
