"""A cluster of real processes with simulated hosts. Faults are signals, files and the product's hook socket."""

import contextlib
import json
import os
import random
import resource
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path

PROGRAM = os.path.abspath(os.environ.get("SPARELINE_PROGRAM", "target/release/spareline"))
TAKEN = set()


class SetUpFailed(Exception):
    pass


def need(condition, what):
    if not condition:
        raise SetUpFailed(what)
    return condition


def free_port():
    """A free port below the ephemeral range, so that it stays free while its process restarts."""
    for _ in range(2000):
        port = random.randrange(23000, 24000)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in TAKEN:
            TAKEN.add(port)
            return port
    raise SetUpFailed("no free port")


def wait(condition, seconds):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return result


class Lab:
    def __init__(
        self,
        groups=3,
        ranks=1,
        min_groups=2,
        coordinators=3,
        parameters=10000,
        ms=50,
        every=20,
        store=True,
        extra="",
    ):
        self.dir = Path(tempfile.mkdtemp(prefix="control"))
        for name in ("history", "logs", "data"):
            (self.dir / name).mkdir()
        self.parameters, self.ms, self.processes, self.host_args = (
            parameters,
            ms,
            {},
            defaultdict(list),
        )
        self.coordinators = [f"c{i}" for i in range(coordinators)]
        self.ports = {name: free_port() for name in self.coordinators}
        self.slots = {f"h{g}-{r}": f"g{g}r{r}" for g in range(groups) for r in range(ranks)}
        self.hosts = list(self.slots)
        self.run = dict(
            name="run",
            seed=1,
            groups=groups,
            hosts_per_group=ranks,
            min_groups=min_groups,
            checkpoint_every_steps=every,
        )
        if store:
            self.run["store"] = str(self.dir / "store")
        self.extra, self.open_files = extra, None
        self.config = self.write_config("run.toml")
        self.switches, self.cuts, self.hooks, self.version = (
            defaultdict(dict),
            defaultdict(set),
            {},
            0,
        )
        self.lock = threading.Lock()
        self.listener = socket.socket(socket.AF_UNIX)
        self.listener.bind(str(self.dir / "hooks"))
        self.listener.listen(256)
        threading.Thread(target=self._serve_hooks, daemon=True).start()

    def write_config(self, name, ports=None):
        keys = "".join(f"{key} = {json.dumps(value)}\n" for key, value in self.run.items())
        table = "".join(
            f'{name} = "127.0.0.1:{port}"\n' for name, port in (ports or self.ports).items()
        )
        (self.dir / name).write_text(f"[run]\n{keys}{self.extra}\n[coordinators]\n{table}")
        return self.dir / name

    def _serve_hooks(self):
        while True:
            try:
                connection, _ = self.listener.accept()
            except OSError:
                return
            try:
                name = json.loads(connection.makefile().readline())["Hello"]["name"]
            except (ValueError, KeyError, OSError):
                continue
            self.hooks[name] = connection
            self._push(name)

    def _push(self, name):
        with self.lock:
            self.version += 1
            switches = dict(version=self.version, hang=False, slow=None, nan=False, miscompute=None, bad_batches=[], flips=[],
                            disk_full=False, store_down=False, armed=[], armed_from_t={}, time_up_t=None,
                            cuts=[{"from": sorted(self.cuts[name]), "one_way": False}]) | self.switches[name]  # fmt: skip
            with contextlib.suppress(KeyError, OSError):
                self.hooks[name].sendall(json.dumps(switches).encode() + b"\n")

    def switch(self, names, **faults):
        for name in names:
            self.switches[name].update(faults)
            self._push(name)

    def cut(self, these, those):
        for name, others in [(it, those) for it in these] + [(it, these) for it in those]:
            self.cuts[name].update(others)
            self._push(name)

    def heal(self):
        for name in list(self.cuts):
            self.cuts[name].clear()
            self._push(name)

    def start(self, *names, config=None):
        for name in names:
            if name in self.coordinators:
                own = ["coordinator"]
            else:
                place = [f"--slot={self.slots[name]}"] if name in self.slots else []
                own = [
                    "host",
                    f"--parameters={self.parameters}",
                    f"--compute-ms={self.ms}",
                    *place,
                    *self.host_args[name],
                ]
            limit = self.open_files if name in self.coordinators else None
            with open(self.dir / "logs" / name, "a") as log:
                self.processes[name] = subprocess.Popen(
                    [PROGRAM, *own, "--name", name, "--config", config or self.config, "--dir", self.dir / "data" / name,
                     "--history", self.dir / "history" / f"{name}.jsonl", "--hooks", self.dir / "hooks"],
                    stdout=log, stderr=log,
                    preexec_fn=limit and (lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))))  # fmt: skip

    def is_running(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def revive(self, *names):
        """Restarts the nodes that have ended, as a scheduler does. With a hook socket, a host that fails only says so."""
        for name in names:
            if (
                not self.is_running(name)
                or "has no more work" in self.log(name).rpartition("looking for the leader")[2]
            ):
                self.kill(name)
                self.start(name)

    def signal(self, number, *names):
        for name in filter(self.is_running, names):
            self.processes[name].send_signal(number)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        for name in names:
            if name in self.processes:
                self.processes.pop(name).wait()

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(self.dir / "data" / name, ignore_errors=True)

    def command(self, *words, config=None):
        return [PROGRAM, *map(str, words), "--config", str(config or self.config)]

    def cli(self, *words, seconds=30, config=None):
        try:
            done = subprocess.run(
                self.command(*words, config=config), capture_output=True, text=True, timeout=seconds
            )
        except subprocess.TimeoutExpired:
            return 124, "timed out"
        return done.returncode, (done.stdout + done.stderr).strip()

    def must(self, *words, **options):
        code, text = self.cli(*words, **options)
        need(code == 0, f"`spareline {' '.join(map(str, words))}` exited with {code}: {text}")
        return text

    def status(self):
        try:
            return json.JSONDecoder().raw_decode(self.cli("status", "--json", seconds=10)[1])[0]
        except ValueError:
            return {}

    def step(self):
        return self.status().get("step", 0)

    def state(self):
        return self.status().get("state")

    def says(self):
        status = self.status()
        return f"{status.get('state')}: {status.get('summary')}"

    def host(self, name):
        return next((it for it in self.status().get("hosts", []) if it["name"] == name), {})

    def trains(self, steps=5, seconds=30):
        target = self.step() + steps
        return wait(lambda: self.step() >= target, seconds)

    def up(self, *spares, step=10):
        self.start(*self.coordinators)
        self.must("init", seconds=60)
        self.start(*self.hosts, *spares)
        need(wait(lambda: self.step() >= step, 60), f"the run does not begin: {self.says()}")

    def make_leader(self, *names):
        """Restarts other leaders in the way of the runbook, until one of these leads."""

        def is_whole():
            status = self.status()
            return (
                status.get("current")
                and all(it["role"] in ("leader", "follower") for it in status["coordinators"])
                and status
            )

        for _ in range(12):
            leader = need(wait(is_whole, 30), "the coordinators do not settle")["leader"]
            if leader in names:
                return
            self.signal(signal.SIGTERM, leader)
            self.processes[leader].wait(20)
            self.start(leader)
        raise SetUpFailed(f"none of {names} is elected")

    def log(self, name):
        return (self.dir / "logs" / name).read_text()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*list(self.processes))
        self.listener.close()
        for connection in self.hooks.values():
            connection.close()
        TAKEN.difference_update(self.ports.values())
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)
