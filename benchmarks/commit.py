"""Times the commit alone: from the end of the last exchange until half of the workers hear of it.

    python benchmarks/commit.py --groups 48 --sync-ms 2

The workers are simulated hosts on this machine, so the network costs next to nothing. `--sync-ms`
makes each sync of a coordinator that much slower, as on a virtual machine or a network volume.
"""

import argparse
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from statistics import median, quantiles

SLOW_SYNC = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { usleep(SYNC_US); return syscall(SYS_fdatasync, fd); }
"""
WARMUP_STEPS = 30
PARTS = "gradient log", "coordinators", "messages"


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def profile_of_a_run(args: argparse.Namespace, folder: Path, running: ExitStack) -> dict:
    env = os.environ | {"SPARELINE_COORDINATORS": ",".join(free_address() for _ in range(3))}

    def start(role: str, name: str, *options: str, **variables: str) -> None:
        command = [args.program, role, f"--name={name}", f"--dir={folder / name}", *options]
        process = subprocess.Popen(command, env=env | variables, stderr=subprocess.DEVNULL)
        running.enter_context(process)
        running.callback(process.kill)

    def ask(*words: str) -> str:
        return subprocess.run(
            [args.program, *words], env=env, capture_output=True, text=True
        ).stdout

    slow = {}
    if args.sync_ms:
        slow["LD_PRELOAD"] = str(folder / "slow_sync.so")
        compiler = ["cc", "-shared", "-fPIC", f"-DSYNC_US={args.sync_ms * 1000:.0f}", "-xc", "-"]
        subprocess.run([*compiler, "-o", *slow.values()], input=SLOW_SYNC.encode(), check=True)
    keys = f"groups={args.groups}", f"min_groups={args.groups}", "checkpoint_every_steps=10"
    for name in "c0", "c1", "c2":
        start("coordinator", name, *(f"--set={it}" for it in (*keys, *args.set)), **slow)
    ask("init")
    for nth in range(args.groups):
        start("host", f"h{nth}", f"--parameters={args.parameters}", "--compute-ms=100")
    deadline = time.monotonic() + 300
    while json.loads(ask("status", "--json") or "{}").get("step", 0) < WARMUP_STEPS + args.steps:
        if time.monotonic() > deadline:
            sys.exit(f"error: the run is stuck\n{ask('status')}")
        time.sleep(1)
    return json.loads(ask("profile", "--json", f"--steps={args.steps}"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default=Path(sys.executable).with_name("spareline"))
    parser.add_argument("--groups", type=int, default=48)
    parser.add_argument("--parameters", type=int, default=2 << 20)
    parser.add_argument("--steps", type=int, default=60, help="timed steps, at most 100")
    parser.add_argument("--sync-ms", type=float, default=0)
    parser.add_argument("--set", action="append", default=[], help="KEY=VALUE for the [run] table")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ExitStack() as running:
        profile = profile_of_a_run(args, Path(folder), running)
    waits = []
    for step in profile["each_step"]:
        times = {it["milestone"]: it for it in step["times"]["milestones"]}
        waits.append(1000 * (times["committed"]["half_s"] - times["exchanged"]["last_s"]))
    parts = (it for it in profile["uses"] if any(word in it["what"] for word in PARTS))
    means = ", ".join(f"{it['what']} {it['mean_s'] * 1000:.1f}" for it in parts)
    p90 = quantiles(waits, n=10)[-1]
    print(f"{args.groups} groups: median {median(waits):.1f} ms, p90 {p90:.1f}; means: {means}")


if __name__ == "__main__":
    main()
