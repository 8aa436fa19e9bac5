"""A training job on this machine, and what its replicas' commit times say."""

import multiprocessing
import socket
import subprocess
import sys
import tempfile
import time
from itertools import count, pairwise
from pathlib import Path
from statistics import median

import replica
from replica import LOOPBACK, Torchft, Workload

# Longer than torchft takes to get over a kill with its default timeouts.
_PATIENCE_S = 120
_SETTLED_COMMITS = 5

# Forking from a server that has imported everything starts 48 replicas in a second.
_PROCESSES = multiprocessing.get_context("forkserver")
_PROCESSES.set_forkserver_preload(["__main__", "torch._dynamo", "spareline.run"])


class Job:
    """Under torchft with these settings, or with `None` under Spareline, which has none to tune."""

    def __init__(self, workload: Workload, tuning: Torchft | None) -> None:
        self._workload = workload
        self._scratch = tempfile.TemporaryDirectory()
        self._folder = Path(self._scratch.name)
        self._servers: list[subprocess.Popen] = []
        self._replicas: dict[str, multiprocessing.Process] = {}
        self._numbers = count()
        if tuning is None:
            self._train, self._settings = replica.under_spareline, [self._start_coordinators()]
        else:
            self._train = replica.under_torchft
            self._settings = [self._start_lighthouse(tuning), tuning]

    def __enter__(self) -> "Job":
        return self

    def __exit__(self, *_: object) -> None:
        while self._replicas:
            self.kill_one()
        for server in self._servers:
            server.kill()
            server.wait()
        self._scratch.cleanup()

    def add(self, replicas: int = 1) -> None:
        for _ in range(replicas):
            name = f"r{next(self._numbers):03}"
            (self._folder / f"{name}.commits").touch()
            args = (self._workload, name, self._folder, *self._settings)
            self._replicas[name] = _PROCESSES.Process(target=self._train, args=args, daemon=True)
            self._replicas[name].start()

    def kill_one(self) -> None:
        _, process = self._replicas.popitem()
        process.kill()
        process.join()

    def settle(self) -> int:
        """Waits until all live replicas commit together. Returns how many crashed meanwhile."""
        since, before = time.monotonic(), len(self._replicas)
        while time.monotonic() < since + _PATIENCE_S:
            time.sleep(0.25)
            self._replicas = {name: p for name, p in self._replicas.items() if p.is_alive()}
            live = len(self._replicas)
            together = [
                sum(at > since and groups == live for at, groups in self._commits(name))
                for name in self._replicas
            ]
            if not together:
                raise TimeoutError("every replica crashed")
            if min(together) >= _SETTLED_COMMITS:
                return before - live
        raise TimeoutError(f"no steady steps in {_PATIENCE_S} s")

    def step_s(self, window_s: float) -> float:
        since = time.monotonic()
        time.sleep(window_s)
        return median(self.gaps(since))

    def gaps(self, since: float) -> list[float]:
        """The times between commits, of each replica that was training at `since`."""
        histories = [[at for at, _ in self._commits(name)] for name in self._replicas]
        veterans = [times for times in histories if times and times[0] < since]
        return [b - a for times in veterans for a, b in pairwise(times) if b > since]

    def _commits(self, name: str) -> list[tuple[float, int]]:
        lines = (self._folder / f"{name}.commits").read_text().split("\n")[:-1]
        return [(float(at), int(groups)) for at, groups in map(str.split, lines)]

    def _start_coordinators(self) -> str:
        addresses = ",".join(f"{LOOPBACK}:{_free_port()}" for _ in range(3))
        for name in ("c0", "c1", "c2"):
            self._serve(
                "spareline",
                "coordinator",
                f"--coordinators={addresses}",
                f"--name={name}",
                f"--dir={self._folder / name}",
                f"--groups={self._workload.groups}",
                "--set=checkpoint_every_steps=0",  # torchft saves none either.
            )
        spareline = Path(sys.executable).with_name("spareline")
        subprocess.run([spareline, "init", f"--coordinators={addresses}"], check=True)
        return addresses

    def _start_lighthouse(self, tuning: Torchft) -> int:
        port = _free_port()
        self._serve(
            "torchft_lighthouse",
            f"--bind={LOOPBACK}:{port}",
            "--min_replicas=1",
            f"--join_timeout_ms={tuning.join_timeout_ms}",
            f"--quorum_tick_ms={tuning.quorum_tick_ms}",
            f"--heartbeat_timeout_ms={tuning.heartbeat_timeout_ms}",
        )
        while self._servers[-1].poll() is None and not _is_listening(port):
            time.sleep(0.1)
        return port

    def _serve(self, program: str, *args: str) -> None:
        command = [Path(sys.executable).with_name(program), *args]
        self._servers.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))


def _free_port() -> int:
    with socket.create_server((LOOPBACK, 0)) as listener:
        return listener.getsockname()[1]


def _is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((LOOPBACK, port)) == 0
