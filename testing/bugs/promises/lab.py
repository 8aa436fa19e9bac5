"""A small cluster of real processes on loopback, and a proxy that can hold back one operator's request or its reply."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

PROGRAM = str(Path(os.environ.get("SPARELINE_PROGRAM", "target/release/spareline")).resolve())
TAKEN = set()


class NoSetup(Exception):
    """The case could not be set up."""


def free_port():
    for _ in range(500):
        port = random.randrange(21000, 22000)
        with socket.socket() as probe:
            if port not in TAKEN and probe.connect_ex(("127.0.0.1", port)) != 0:
                TAKEN.add(port)
                return port
    raise NoSetup("no free port")


def until(condition, limit, every=0.05):
    end = time.monotonic() + limit
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(every)
    return result


def need(condition, what):
    if not condition:
        raise NoSetup(what)
    return condition


class Lab:
    """Hosts are simulated, unless `script` has the source of a training script. That gets the folder as its argument."""

    def __init__(
        self,
        coordinators=3,
        hosts=3,
        script=None,
        step_ms=100,
        parameters=2000,
        store=True,
        ip="127.0.0.1",
        prefixes=None,
        **keys,
    ):
        self.ip, self.prefixes = ip, prefixes or {}
        self.dir = Path(tempfile.mkdtemp(prefix="promises"))
        self.ports = {f"c{i}": free_port() for i in range(coordinators)}
        self.coordinators, self.hosts = list(self.ports), [f"h{i}" for i in range(hosts)]
        self.processes, self.helpers, self.step_ms, self.parameters, self.script = (
            {},
            [],
            step_ms,
            parameters,
            script,
        )
        self.store, self.config = self.dir / "store", self.dir / "run.toml"
        self.store.mkdir()
        self.keys = (
            {"groups": 3, "min_groups": 2, "checkpoint_every_steps": 10}
            | ({"store": str(self.store)} if store else {})
            | keys
        )
        lines = [
            "[run]",
            *(f"{k} = {json.dumps(v)}" for k, v in self.keys.items()),
            "[coordinators]",
            *(f'{c} = "{ip}:{p}"' for c, p in self.ports.items()),
        ]
        self.config.write_text("\n".join(lines))
        (self.dir / "train.py").write_text(script or "")

    def __enter__(self):
        try:
            self.start(*self.coordinators, *self.hosts)
            need(self.ask("init", limit=60)[0] == 0, "init failed")
            need(
                until(
                    lambda: self.step() >= 3 and self.status()["state"] == "training",
                    120 + self.step_ms / 200,
                    0.2,
                ),
                f"the run did not start: {self.status().get('summary')}",
            )
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill(*self.processes)
        for process in self.helpers:
            process.kill()
            process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def start(self, *names):
        for name in names:
            common, env = (
                ["--name", name, "--dir", self.dir / name, "--config", self.config],
                {"OMP_NUM_THREADS": "1"},
            )
            if name in self.ports:
                command = [PROGRAM, "coordinator", *common]
            elif not self.script:
                command = [
                    PROGRAM,
                    "host",
                    *common,
                    "--parameters",
                    self.parameters,
                    "--compute-ms",
                    self.step_ms,
                ]
            else:
                command = [sys.executable, self.dir / "train.py", self.dir]
                env |= {
                    "SPARELINE_NAME": name,
                    "SPARELINE_DOMAIN": name,
                    "SPARELINE_MACHINE": name,
                    "SPARELINE_DIR": str(self.dir / name),
                    "SPARELINE_GROUPS": str(self.keys["groups"]),
                }
                env |= {
                    "SPARELINE_COORDINATORS": self.addresses(self.ports),
                    "PYTHONUNBUFFERED": "1",
                }
            with open(self.dir / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [*self.prefixes.get(name, []), *map(str, command)],
                    env=os.environ | env,
                    stdout=log,
                    stderr=log,
                    stdin=subprocess.DEVNULL,
                )

    def addresses(self, ports):
        return ",".join(f"{c}={self.ip}:{p}" for c, p in ports.items())

    def kill(self, *names):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def send(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def pause(self, *names):
        self.send(signal.SIGSTOP, *names)

    def wake(self, *names):
        self.send(signal.SIGCONT, *names)

    def begin(self, *words, ports=None):
        """Starts a command. `ports` replaces the coordinators' ports, for this command alone."""
        where = (
            []
            if "--store" in words
            else ["--coordinators", self.addresses(ports)]
            if ports
            else ["--config", self.config]
        )
        self.helpers.append(
            subprocess.Popen(
                [*map(str, [PROGRAM, *words, *where])],
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
            )
        )
        return self.helpers[-1]

    def end(self, process, limit=30):
        """A command's exit status, or None if it was killed after `limit`, and its stdout and stderr."""
        try:
            out, err = process.communicate(timeout=limit)
            return process.returncode, out, err
        except subprocess.TimeoutExpired:
            process.kill()
            return None, *process.communicate()

    def ask(self, *words, limit=30, ports=None):
        return self.end(self.begin(*words, ports=ports), limit)

    def status(self, **how):
        out = self.ask("status", "--json", limit=10, **how)[1]
        return json.loads(out) if out else {}

    def step(self):
        status = self.status()
        return status["step"] if status.get("current") else -1

    def log(self):
        return [json.loads(line) for line in self.ask("log", "--json")[1].splitlines()]

    def checkpoints(self, *words):
        return {
            c["step"]: c
            for c in json.loads(self.ask("checkpoint", "list", "--json", *words)[1] or "[]")
        }

    def save(self, *flags):
        code, out, err = self.ask("checkpoint", "save", *flags)
        need(code == 0, f"the save failed: {err}")
        return int(out)

    def workers(self):
        return [h["name"] for h in self.status()["hosts"] if h["condition"] == "training"]

    def lines(self, word):
        """The lines that the hosts' scripts have printed, and that begin with `word`."""
        return [
            line.split()[1:]
            for name in self.hosts
            for line in (self.dir / f"{name}.log").read_text(errors="replace").splitlines()
            if line.startswith(word + " ")
        ]


class Proxy:
    """The network between one operator and the coordinators. `gate(is_request, data)` sees each piece before it is passed on.

    It may block, which delays the piece, or return False, which drops the connection.
    """

    def __init__(self, lab, gate):
        self.gate, self.ports, self.listeners = gate, {}, []
        for name, port in lab.ports.items():
            self.ports[name] = free_port()
            self.listeners.append(socket.create_server(("127.0.0.1", self.ports[name])))
            threading.Thread(
                target=self.serve, args=(self.listeners[-1], port), daemon=True
            ).start()

    def serve(self, listener, port):
        for _ in range(10_000):
            try:
                near = listener.accept()[0]
            except OSError:
                return
            try:
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            for ends in ((near, far, True), (far, near, False)):
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink, is_request):
        try:
            while data := source.recv(65536):
                if self.gate(is_request, data) is False:
                    source.shutdown(socket.SHUT_RDWR)
                    sink.shutdown(socket.SHUT_RDWR)
                    return
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass
