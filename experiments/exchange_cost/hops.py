"""Counts the crossings of the network between the last pass and the update, on one machine.

    python experiments/exchange_cost/hops.py --delay-ms 10 --groups 18 direct spareline

It runs benchmarks/many_machines in a network namespace in which every packet is delayed. The slope
of each figure over the delay is its number of crossings. See journal/hops-after-the-last-pass.md.
"""

import argparse
import subprocess
import sys
from pathlib import Path
from statistics import median

from slow_network import ADDRESS, delay_every_packet

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "benchmarks/many_machines"))
import machine  # noqa: E402
from records import Records  # noqa: E402
from report import marks_of  # noqa: E402


def print_tail(folder: Path) -> None:
    run = Records(folder.name, sorted(folder.iterdir()))
    steps = list(marks_of(run).values())

    def after_last(earlier: str, phase: str, which=median) -> str:
        spans = [which(it[phase].values()) - max(it[earlier].values()) for it in steps]
        return f"{1e3 * median(spans):.0f} (least {1e3 * min(spans):.0f})"

    print(
        f"{run.name}: from the last pass to half of the exchanges",
        f"{after_last('computed', 'exchanged')}, to the last",
        f"{after_last('computed', 'exchanged', max)}, to half of the updates",
        f"{after_last('computed', 'heard')}; from the last exchange to those",
        f"{after_last('exchanged', 'heard')}; weights {run.check()[1]}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("runs", nargs="+", help="as for machine.py")
    parser.add_argument("--groups", type=int, default=18)
    parser.add_argument("--delay-ms", type=float, default=0, help="each way")
    parser.add_argument("--worker", type=Path, default=machine.WORKER)
    args = parser.parse_args()
    scratch = delay_every_packet(args.delay_ms)
    subprocess.run(
        [machine.SPARELINE, "credentials", scratch / "keys"], check=True, capture_output=True
    )
    options = {
        "coordinators": ",".join([ADDRESS] * 3),
        "workers": ",".join([ADDRESS] * args.groups),
        "each": f"groups={args.groups}",
        "interface": "slow",
        "credentials": scratch / "keys",
        "out": scratch / "out",
        "data": scratch / "data",
    }
    sys.argv[1:] = [*(f"--{key}={value}" for key, value in options.items()), *args.runs]
    machine.WORKER = args.worker.resolve()
    machine.main()
    for folder in sorted((scratch / "out").iterdir()):
        print_tail(folder)


main()
