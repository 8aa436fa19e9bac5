"""Shared by the counts_N scripts: runs a training script under `spareline run`."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path


def train(source, *, groups=1, ranks=1):
    """The run's output. The script finds the variable CONTROL defined."""
    with tempfile.TemporaryDirectory(prefix="counts-") as folder:
        Path(folder, "train.py").write_text(f"CONTROL = {'--control' in sys.argv}\n{source}")
        command = (
            f"timeout -s INT -k 10 100 spareline run --dir run --groups {groups} "
            f"--hosts-per-group {ranks} --spares 0 --coordinators 1 train.py"
        )
        env = os.environ | {"OMP_NUM_THREADS": "1"}
        done = subprocess.run(command.split(), cwd=folder, env=env, capture_output=True, text=True)
    return done.stdout + done.stderr


def verdict(output, *, bad, good):
    if line := next((it for it in output.splitlines() if bad in it), None):
        print(f"BUG: {line}")
        sys.exit(1)
    print("ok: the bug does not show" if good in output else f"NO SET-UP:\n{output[-2000:]}")
    sys.exit(0 if good in output else 2)
