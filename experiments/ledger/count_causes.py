"""Sorts a campaign's failing seeds by their cause. usage: count_causes.py SIMULATOR < OUTPUT"""

import re
import subprocess
import sys
from collections import defaultdict


def cause(message: str, trace: str) -> str:
    since_restore = trace.rpartition("restore step=")[2]
    if "is replayed, with" in message or "is restored, with" in message:
        return "A restore stays on an older checkpoint beside a newer one"
    if "did not come" in message and "cannot read the origin" in since_restore:
        return "A restore stays on a cleared origin, and the run never recovers"
    if "is drained with" in message:
        return "A drain takes the last copy of a " + ("sum" if "sum" in message else "shard")
    if "lacks a second copy" in message:
        return "A checkpoint is completed with a copy on a drained host"
    if "no longer listed" in message and "Diverged" in since_restore:
        return "`accept_divergence` drops a checkpoint"
    if "from a disk" in message and "determinism: Never" in trace and "replay" in since_restore:
        return "A replay overwrites a shard"
    if "had been destroyed" in message:
        return "A rewind to a destroyed checkpoint is accepted"
    if "no longer listed" in message and "BadRead" in trace and "StoreRot" not in trace:
        return "One bad read drops a checkpoint"
    if "no longer listed in the store" in message and "StoreRot" in trace:
        return "One damaged shard drops a checkpoint"
    if "no longer listed" in message or "lost its pin" in message:
        return "A replay that saves a step again drops its listing or its pin"
    return "Others"


seeds = defaultdict(list)
for seed, message in re.findall(r"^seed (\d+): (.*)", sys.stdin.read(), re.MULTILINE):
    command = [sys.argv[1], "--seed", seed, "--trace"]
    trace = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    seeds[cause(message, trace)].append(seed)
for what, found in sorted(seeds.items(), key=lambda item: -len(item[1])):
    print(f"| {what} | {len(found)} | {', '.join(found[:3])} |")
