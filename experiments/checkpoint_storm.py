"""Everyone flushing to a capped store at once, against Spareline's tiers.

    python experiments/checkpoint_storm.py target/release/spareline

It needs `moto_server` on PATH, and takes about five minutes. Every contender writes to the same
S3 server through the same capped pipe. Spareline is the real thing, run by a drill. The others
have a sleep for a step and, from each host, a real upload for a save, with no cost for taking the
snapshot.
"""

import asyncio
import contextlib
import http.client
import itertools
import json
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

GROUPS, RANKS, PARAMETERS = 6, 4, 16_000_000
STATE_BYTES = 12 * PARAMETERS
STEP_S, EVERY_STEPS, RUN_S, STORE_MBIT = 0.5, 8, 60, 200
# moto checks no signature, but lets nobody replace an object without one.
HEADERS = {
    "Content-Type": "application/octet-stream",
    "Authorization": "AWS4-HMAC-SHA256 Credential=test/20260101/us-east-1/s3/aws4_request",
}


class Times(NamedTuple):
    """When each step committed, and when each checkpoint was whole in the store."""

    commits: list[float]
    durable: list[float]


class Pipe:
    """A TCP proxy whose connections share one cap on the bytes that they carry to the store."""

    def __init__(self, store_port: int) -> None:
        self.store_port, self.free_at = store_port, 0.0
        loop = asyncio.new_event_loop()
        server = loop.run_until_complete(asyncio.start_server(self.serve, "127.0.0.1"))
        self.port: int = server.sockets[0].getsockname()[1]
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        answers, requests = await asyncio.open_connection("127.0.0.1", self.store_port)
        await asyncio.gather(self.copy(reader, requests, True), self.copy(answers, writer, False))

    async def copy(self, src: asyncio.StreamReader, to: asyncio.StreamWriter, capped: bool) -> None:
        with contextlib.closing(to), contextlib.suppress(OSError):
            while chunk := await src.read(1 << 16):
                if capped:
                    now = time.monotonic()
                    # Timers fire late, so a busy pipe may make up for a little.
                    self.free_at = max(self.free_at, now - 0.05) + len(chunk) * 8e-6 / STORE_MBIT
                    await asyncio.sleep(self.free_at - now)
                to.write(chunk)
                await to.drain()


def put(port: int, path: str, body: bytes) -> None:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        connection.request("PUT", path, body, HEADERS)
        status = connection.getresponse().status
        assert status == 200, f"PUT {path}: {status}"


@contextlib.contextmanager
def s3_server() -> Iterator[int]:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    command = ["moto_server", "-H", "127.0.0.1", "-p", str(port)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        try:
            while server.poll() is None:
                with contextlib.suppress(ConnectionError):
                    put(port, "/bucket", b"")
                    break
                time.sleep(0.1)
            yield port
        finally:
            server.terminate()


def flush(pipe: Pipe, host_bytes: int, in_background: bool) -> Times:
    """Each host uploads at every save. A background save waits for the one before it."""
    body, hosts = bytes(host_bytes), GROUPS * RANKS
    commits: list[float] = []
    uploads: list[Future[None]] = []
    ends: list[float] = []

    def upload_one(host: int) -> None:
        put(pipe.port, f"/bucket/h{host}", body)
        ends.append(time.monotonic())

    with ThreadPoolExecutor(hosts) as pool:
        while not commits or commits[-1] - commits[0] < RUN_S:
            time.sleep(STEP_S)
            commits.append(time.monotonic())
            if len(commits) % EVERY_STEPS == 0:
                for upload in uploads:
                    upload.result()
                uploads = [pool.submit(upload_one, host) for host in range(hosts)]
                for upload in [] if in_background else uploads:
                    upload.result()
    return Times(commits, ends[hosts - 1 :: hosts])


def spareline(pipe: Pipe, program: str) -> Times:
    scenario = f"""
        name = "storm"
        seed = 7
        model.parameters = {PARAMETERS}
        step.compute_ms = {STEP_S * 1000:.0f}
        checkpoint.every_steps = {EVERY_STEPS}
        run.seconds = {RUN_S}
        [cluster]
        groups = {GROUPS}
        min_groups = {GROUPS}
        hosts_per_group = {RANKS}
        hosts_per_domain = 2
        store = "s3://bucket/spareline"
        store_mbit = {STORE_MBIT}
    """
    settings = {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{pipe.port}",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
    }
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "storm.toml").write_text(scenario)
        command = [program, "drill", f"{folder}/storm.toml", "--dir", f"{folder}/record"]
        subprocess.run(command, env=os.environ | settings, check=True, stdout=sys.stderr)
        lines = Path(folder, "record/history/c0.jsonl").read_text().splitlines()
    events = [json.loads(line) for line in lines]
    return Times(*([e["t"] for e in events if e["event"] == k] for k in ("committed", "durable")))


def main(program: str) -> None:
    whole, share = STATE_BYTES // RANKS, STATE_BYTES // (RANKS * GROUPS)
    contenders: dict[str, Callable[[Pipe], Times]] = {
        "every host flushes its slice, and waits": lambda pipe: flush(pipe, whole, False),
        "each flushes its share, and waits": lambda pipe: flush(pipe, share, False),
        "each flushes its share in the background": lambda pipe: flush(pipe, share, True),
        "Spareline": lambda pipe: spareline(pipe, program),
    }
    print("| | Steps | Goodput | Longest gap | Checkpoints in the store |\n|-|-|-|-|-|")
    with s3_server() as port:
        for name, contender in contenders.items():
            commits, durable = contender(Pipe(port))
            goodput = (len(commits) - 1) * STEP_S / (commits[-1] - commits[0])
            gap = max(later - earlier for earlier, later in itertools.pairwise(commits))
            stored = sum(at <= commits[0] + RUN_S for at in durable)
            figures = f"{len(commits)} | {goodput:.0%} | {gap:.1f} s | {stored}"
            print(f"| {name} | {figures} |", flush=True)


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) == 2 else sys.exit(__doc__))
