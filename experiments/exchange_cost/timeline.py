"""Times variants of one shape of `capped_links/steps.py`, and shows what follows the backward pass.

    python experiments/exchange_cost/timeline.py uneven plain reduction=ordered reduction=backend

For some calls it prints when a step's last one began and ended, in ms after the pass, as medians
over hosts and steps. See journal/the-tail-of-the-exchange.md.
"""

import argparse
import json
import os
import runpy
import sys
import threading
import time
from collections import defaultdict
from dataclasses import replace
from pathlib import Path
from pkgutil import resolve_name
from statistics import median
from unittest.mock import patch

BENCHMARK = Path(__file__).resolve().parents[2] / "benchmarks/capped_links"
CALLS = {
    "gradients.averaging:Gradients": "begin end_backward collect exchange",
    "gradients.reduction:Reduction": "send finish_portions start_report",
    "gradients.passes:NativePasses": "average _finish",
    "gradients.lane:Lane": "wait _launch",
    "gradients.rounds:Round": "show_final",
    "training.trainer:Trainer": "finish _apply",
}
SHOWN = "collect", "start_report", "_apply"


def as_worker() -> None:
    spans: list[tuple[str, str, float, float]] = []
    file = Path(sys.argv[1], os.environ["BENCHMARK_HOST"] + ".spans")

    def wrap(owner: type, name: str) -> None:
        method = getattr(owner, name)

        def timed(*args: object, **kwargs: object) -> object:
            began = time.monotonic()
            result = method(*args, **kwargs)
            spans.append((threading.current_thread().name, name, began, time.monotonic()))
            if name == "_apply":
                with file.open("a") as lines:
                    print(json.dumps(spans), file=lines)
                spans.clear()
            return result

        setattr(owner, name, timed)

    for owner, names in CALLS.items():
        for name in names.split():
            wrap(resolve_name(f"spareline.{owner}"), name)
    runpy.run_path(str(BENCHMARK / "worker.py"), run_name="__main__")


def timeline(folder: Path, *, prints_all: bool) -> str:
    lines = (file.read_text().splitlines()[4:-1] for file in folder.glob("*.spans"))
    figures = defaultdict(list)
    for number, spans in enumerate(json.loads(line) for each in lines for line in each):
        zero, last = next(began for _, name, began, _ in spans if name == "end_backward"), {}
        for thread, name, began, ended in sorted(spans, key=lambda span: span[2]):
            last[name] = 1e3 * (began - zero), 1e3 * (ended - zero)
            if number == 2 and prints_all:
                print(thread, name, *(f"{each:.1f}" for each in last[name]))
        for name in SHOWN:
            figures[name].append(last[name])
    medians = {name: map(median, zip(*each, strict=True)) for name, each in figures.items()}
    return " ".join("{} {:.0f}-{:.0f}".format(name, *each) for name, each in medians.items())


def as_driver() -> None:
    import job
    import steps

    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("shape", choices=steps.SHAPES)
    parser.add_argument("variants", nargs="+", help="plain, or key=value,VARIABLE=value")
    parser.add_argument("--steps", type=int, default=12)
    parser.add_argument("--noisy", action="store_true")
    parser.add_argument("--all", action="store_true", help="print every call of one step")
    args, scratch, shown = parser.parse_args(), steps.isolate(), []
    shape = replace(steps.SHAPES[args.shape], is_noisy=args.noisy)

    def finish(self: job.Job, check=job.Job.finish) -> None:
        check(self)
        shown.append(timeline(self.folder, prints_all=args.all))

    job.WORKER, job.Job.finish = Path(__file__).resolve(), finish
    for variant in args.variants:
        pairs = dict(each.split("=") for each in variant.split(",") if "=" in each)
        keys = tuple(f"{key}={pairs.pop(key)}" for key in list(pairs) if key.islower())
        system = "plain" if variant == "plain" else "spareline"
        settings = job.Settings(system, shape, steps.WARMUP_STEPS + args.steps, 1000, run_keys=keys)
        with steps.network(shape.groups, shape.ranks, shape.gbit), patch.dict(os.environ, pairs):
            it = steps.measure(scratch, settings)
        times = (1e3 * each for each in (it.median_s, it.step_s, it.phases["passes"]))
        print(args.shape, variant, "{:.0f} mean {:.0f} pass {:.0f}".format(*times), shown.pop())


sys.path.insert(0, str(BENCHMARK))
(as_worker if "BENCHMARK_HOST" in os.environ else as_driver)()
