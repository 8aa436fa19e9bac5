"""Adds the stopped runs of one commit to this folder. No archive is ever changed afterwards.

Build the commit's extension in a checkout of it, as `make extension` does. Then:

    python python/tests/stored_runs/make.py CHECKOUT unsharded fsdp from-store

An archive has `run`, the whole folder as the commit left it, and `known.json`. That has what each
pass trained on, before the stop and in the updates that the same commit went on to make.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
from collections import defaultdict
from contextlib import closing
from pathlib import Path

from exact import Updates, assert_has_had

HERE = Path(__file__).parent
sys.path.append(str(HERE.parent))
from cluster import Cluster, lines  # noqa: E402

MORE_UPDATES = 10


def updates_of(out: Path) -> Updates:
    """Follows the log, in which each group uses or skips its batches in order."""
    passes = [line for file in out.glob("*.passes.jsonl") for line in lines(file)]
    batches = defaultdict(lambda: defaultdict(dict))
    for group, batch, rank, x in sorted(passes):
        assert batches[group][batch].setdefault(rank, x) == x
    left = {group: iter(its.values()) for group, its in batches.items()}
    after: list[Updates] = [[]]
    for line in lines(out / "run/steps.jsonl"):
        for group in line.get("skipped", []):
            next(left[group])
        update = [list(next(left[group]).values()) for group in line["groups"]]
        after.append([*after[-1], update] if update else after[line["rewound_to"]])
    return after[-1]


def make(kind: str, out: Path, archive: Path) -> None:
    script = [Path(shutil.copy(HERE / "script.py", out)), out, *["--fsdp"] * (kind == "fsdp")]
    shutil.copy(HERE / "exact.py", out)
    options = f"--groups 2 --hosts-per-group {1 + (kind == 'fsdp')} --checkpoint-every 4"
    inherited: Updates = []
    if kind == "from-store":
        (out / "parent").mkdir()
        with closing(Cluster(out / "parent")) as parent:
            parent.launch(options, script[0], parent.out, "--steps=9")
            parent.finish()
        inherited = updates_of(parent.out)
        options += f" --from-store {parent.dir / 'store'}"

    with closing(Cluster(out)) as cluster:
        cluster.launch(f"{options} --keep-last 5", *script)
        cluster.until("step 11 had committed", lambda: 11 in cluster.commits())
        cluster.command("checkpoint", "pin", "8")
        cluster.command("rewind", "--to", "8", "--wait")
        cluster.train(groups=2, steps=3)
        cluster.stop()
        stopped_at = len(updates_of(out))
        assert_has_had(cluster.export(), inherited + updates_of(out))
        (out / "export.safetensors").unlink()
        shutil.copytree(cluster.dir, out / "kept/run")

        # With both groups in each step, the next batches do not depend on timing.
        last = len(inherited) + stopped_at + MORE_UPDATES
        cluster.launch("--min-groups 2", *script, f"--steps={last}")
        cluster.finish()
        updates = inherited + updates_of(out)
        assert_has_had(cluster.export(), updates)

    known = {"inherited": len(inherited), "pinned": 8, "stopped_at": stopped_at, "updates": updates}
    (out / "kept/known.json").write_text(json.dumps(known))
    with tarfile.open(archive, "x:xz") as tar:
        for name in "run", "known.json":
            tar.add(out / "kept" / name, name)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("kinds", nargs="+", choices=["unsharded", "fsdp", "from-store"])
    args = parser.parse_args()
    os.environ["PYTHONPATH"] = str(args.checkout.resolve() / "python")
    commit = subprocess.check_output(["git", "rev-parse", "HEAD"], cwd=args.checkout, text=True)
    for kind in args.kinds:
        with tempfile.TemporaryDirectory() as out:
            make(kind, Path(out), HERE / f"{commit[:8]}-{kind}.tar.xz")
