"""Times a checkpoint's way to an S3 server and back, against rclone moving the same files.

It starts its own MinIO on loopback, and needs `spareline`, `minio` and `rclone` on PATH.
"""

import argparse
import json
import os
import shutil
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

USER, KEY = "spareline", "testtesttest"
PATIENCE_S = 300
STATE_BYTES_PER_PARAMETER = 12


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


class Site:
    """A folder, and processes that end with the `stack`."""

    def __init__(self, stack: ExitStack, parent: Path | None) -> None:
        self._stack, server = stack, free_address()
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))
        url = f"http://{server}"
        variables = {
            "SPARELINE_CONFIG": "run.toml",
            "AWS_REGION": "us-east-1",
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "RCLONE_S3_PROVIDER": "Minio",
            **dict.fromkeys(["AWS_ENDPOINT_URL", "RCLONE_S3_ENDPOINT"], url),
            **dict.fromkeys(
                ["AWS_ACCESS_KEY_ID", "MINIO_ROOT_USER", "RCLONE_S3_ACCESS_KEY_ID"], USER
            ),
            **dict.fromkeys(
                ["AWS_SECRET_ACCESS_KEY", "MINIO_ROOT_PASSWORD", "RCLONE_S3_SECRET_ACCESS_KEY"], KEY
            ),
        }
        self._where = {
            "cwd": self.folder,
            "env": {"PATH": os.environ["PATH"], "HOME": str(self.folder), **variables},
            "stdout": subprocess.DEVNULL,
        }
        self.start(f"minio server --quiet --address {server} minio")
        self.run("rclone -q mkdir :s3:bucket --retries 60 --retries-sleep 1s")

    def start(self, command: str) -> subprocess.Popen:
        process = self._stack.enter_context(subprocess.Popen(command.split(), **self._where))
        self._stack.callback(process.kill)
        return process

    def run(self, command: str) -> float:
        began = time.monotonic()
        subprocess.run(command.split(), check=True, timeout=PATIENCE_S, **self._where)
        return time.monotonic() - began

    def node(self, role: str, name: str) -> subprocess.Popen:
        options = f"--name {name} --dir {name} --history {name}.jsonl --log-level error"
        return self.start(f"spareline {role} {options}")

    def event(self, node: str, kind: str, since: float = 0, step: int | None = None) -> dict:
        history, deadline = self.folder / f"{node}.jsonl", time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            lines = history.read_text().split("\n")[:-1] if history.exists() else []
            for line in map(json.loads, filter(None, lines)):
                if line["event"] == kind and line["t"] > since and step in (None, line["step"]):
                    return line
            time.sleep(0.05)
        raise TimeoutError(f"{node} has no event {kind}")


def measure(site: Site, hosts: int, size_mb: int) -> None:
    parameters = size_mb * 1_000_000 // STATE_BYTES_PER_PARAMETER
    (site.folder / "run.toml").write_text(
        f"[run]\nhosts_per_group = {hosts}\nparameters = {parameters}\n"
        'checkpoint_every_steps = 0\nstored_sums = "off"\nstore = "s3://bucket/runs"\n'
        f'[coordinators]\nc0 = "{free_address()}"\n'
    )
    site.node("coordinator", "c0")
    site.run("spareline init")
    names = [f"h{nth}" for nth in range(hosts)]
    processes = [site.node("host --compute-ms 1000", name) for name in names]
    site.event("c0", "committed")
    site.run("spareline hold --wait")
    site.run("spareline checkpoint save --durable")
    saved = site.event("c0", "checkpoint")
    up_s = site.event("c0", "durable")["t"] - saved["t"]
    digests = {site.event(name, "applied", step=saved["step"])["digest"] for name in names}

    for name, process in zip(names, processes, strict=True):
        process.kill()
        process.wait()
        shutil.rmtree(site.folder / name)
    began = time.time()
    for name in names:
        site.node("host", name)
    # This includes the hosts' start, and the sync of each shard on its disk.
    down_s = site.event("c0", "restore", began, saved["step"])["t"] - began
    restored = {site.event(name, "restored", began, saved["step"])["digest"] for name in names}
    assert restored == digests, "the restored state is not the saved one"

    rclone = f"rclone -q copy --transfers {hosts} --s3-chunk-size 16M --s3-upload-concurrency 8"
    rclone += " --multi-thread-streams 8 --ignore-checksum --s3-disable-checksum"
    plain_down_s = site.run(f"{rclone} :s3:bucket/runs copy") + site.run("sync --file-system copy")
    plain_up_s = site.run(f"{rclone} copy :s3:bucket/copy")
    for way, ours_s, plain_s in ("up", up_s, plain_up_s), ("down", down_s, plain_down_s):
        rates = f"{size_mb / ours_s:.0f} MB/s against {size_mb / plain_s:.0f}"
        print(f"{way}: {rates}, or {plain_s / ours_s:.0%}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--size-mb", type=int, default=3000, help="of the whole checkpoint")
    parser.add_argument("--dir", type=Path, help="where the server's and the hosts' files go")
    args = parser.parse_args()
    with ExitStack() as stack:
        measure(Site(stack, args.dir), args.hosts, args.size_mb)
