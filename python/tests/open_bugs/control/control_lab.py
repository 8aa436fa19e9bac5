"""A small cluster of real processes on loopback, for the scripts beside this file."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

CONTROL = "--control" in sys.argv

#: The start of every training script: `note` appends a line to this process's record.
PRELUDE = """
import hashlib, json, os, time
import torch
import spareline

LAB = os.environ["LAB"]

def note(kind, **fields):
    name = os.environ.get("SPARELINE_NAME", "host")
    with open(f"{LAB}/notes/{name}.{os.getpid()}", "a") as file:
        file.write(json.dumps({"kind": kind, "t": time.time(), "host": name, **fields}) + "\\n")

def hash_of(tensors):
    plain = [it.to_local() if hasattr(it, "to_local") else it for it in tensors]
    return hashlib.sha256(b"".join(it.detach().numpy().tobytes() for it in plain)).hexdigest()[:12]
"""


class NoSetup(Exception):
    pass


def free_port():
    with socket.socket() as it:
        it.bind(("127.0.0.1", 0))
        return it.getsockname()[1]


class Lab:
    def __init__(self, script=None, coordinators=3, store=True, **run):
        self.dir = Path(tempfile.mkdtemp(prefix="control-"))
        for name in ("notes", "logs", "data", "store"):
            (self.dir / name).mkdir(mode=0o700)
        self.addresses = {f"c{i}": f"127.0.0.1:{free_port()}" for i in range(coordinators)}
        self.coordinators, self.processes, self.script = list(self.addresses), {}, script
        self.config, self.store = self.dir / "run.toml", self.dir / "store"
        self.run = run | ({"store": str(self.store)} if store else {})
        self.env = os.environ | {"LAB": str(self.dir), "OMP_NUM_THREADS": "1"}
        self.write_config()
        if script:
            (self.dir / "train.py").write_text(PRELUDE + script)

    def write_config(self, **changes):
        self.run |= changes
        lines = [
            "[run]",
            *(f"{k.replace('__', '.')} = {json.dumps(v)}" for k, v in self.run.items()),
        ]
        lines += ["[coordinators]", *(f'{k} = "{v}"' for k, v in self.addresses.items())]
        self.config.write_text("\n".join(lines) + "\n")

    def spawn(self, name, command, env=None):
        with open(self.dir / "logs" / name, "a") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)),
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                cwd=self.dir,
                env=self.env | (env or {}),
                start_new_session=True,
            )

    def folder(self, name):
        return self.dir / "data" / name

    def coordinator(self, *names):
        for name in names or self.coordinators:
            self.spawn(
                name,
                [
                    "spareline",
                    "coordinator",
                    "--config",
                    self.config,
                    "--name",
                    name,
                    "--dir",
                    self.folder(name),
                ],
            )

    def begin(self):
        self.coordinator()
        self.until("init", lambda: self.cli("init").returncode == 0, 60)

    def worker(self, name, *arguments, machine=None, domain=None, env=None):
        """A PyTorch worker, or a simulated one if there is no script. Each has a machine of its own."""
        machine = machine or f"m-{name}"
        env = {
            "SPARELINE_NAME": name,
            "SPARELINE_MACHINE": machine,
            "SPARELINE_DOMAIN": domain or machine,
        } | (env or {})
        if self.script:
            env = {
                "SPARELINE_COORDINATORS": ",".join(self.addresses.values()),
                "SPARELINE_DIR": str(self.dir / "data"),
            } | env
            self.spawn(name, ["python", "train.py", *arguments], env)
        else:
            self.spawn(
                name,
                [
                    "spareline",
                    "host",
                    "--config",
                    self.config,
                    "--dir",
                    self.folder(name),
                    *arguments,
                ],
                env,
            )

    def is_running(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def signal(self, number, *names):
        for name in filter(self.is_running, names):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.processes[name].pid, number)

    def kill(self, *names):
        self.signal(signal.SIGSTOP, *names)
        self.signal(signal.SIGKILL, *names)
        for name in names:
            if name in self.processes:
                self.processes[name].wait()

    def cli(self, *arguments, timeout=60):
        command = ["spareline", *map(str, arguments)]
        try:
            return subprocess.run(
                command,
                capture_output=True,
                text=True,
                timeout=timeout,
                cwd=self.dir,
                env=self.env | {"SPARELINE_CONFIG": str(self.config)},
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, "", "timed out")

    def status(self):
        with contextlib.suppress(ValueError):
            status = json.loads(self.cli("status", "--json", "--hosts", timeout=15).stdout)
            return status if status.get("current") else {}
        return {}

    def notes(self, kind):
        found = []
        for path in (self.dir / "notes").iterdir():
            for line in path.read_text().splitlines():
                with contextlib.suppress(ValueError):
                    found.append(json.loads(line))
        return sorted((it for it in found if it["kind"] == kind), key=lambda it: it["t"])

    def until(self, what, condition, seconds=90):
        deadline = time.monotonic() + seconds
        while not (result := condition()):
            if time.monotonic() > deadline:
                raise NoSetup(f"{what}: not within {seconds} s; {self.status().get('summary')}")
            time.sleep(0.1)
        return result

    def until_status(self, what, condition, seconds=90):
        return self.until(what, lambda: (it := self.status()) and condition(it) and it, seconds)

    def close(self):
        self.kill(*self.processes)
        for it in self.notes("started"):  # A launcher's workers have process groups of their own.
            with contextlib.suppress(OSError):
                if str(self.dir).encode() in Path(f"/proc/{it['pid']}/environ").read_bytes():
                    os.kill(it["pid"], signal.SIGKILL)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)


def main(lab, test):
    """`test` returns what is wrong, or None."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        wrong = test(lab)
    except NoSetup as error:
        print("NO SET-UP:", error)
        sys.exit(2)
    except Exception:
        sys.excepthook(*sys.exc_info())
        sys.exit(2)
    finally:
        lab.close()
    print(f"BUG: {wrong}" if wrong else "ok")
    sys.exit(1 if wrong else 0)


def host(lab, name, *arguments, **where):
    lab.worker(name, "--parameters", 4096, "--compute-ms", 100, *arguments, **where)


def hosts(lab):
    return {it["name"]: it for it in lab.until_status("a leader", lambda it: True)["hosts"]}


def show(lab, label):
    it = lab.status()
    table = " ".join(
        f"{h['name']}:{'g{group}r{rank}'.format(**h['slot']) if h['slot'] else '-'}:{h['condition']}{'*' * h['is_cordoned']}"
        for h in it.get("hosts", [])
    )
    print(
        f"{label}: {it.get('state')} at step {it.get('step')}: {it.get('summary')} | {table} | "
        f"{it.get('warnings')} | hint: {it.get('hint')}",
        flush=True,
    )
    return it


def give(lab, *arguments, timeout=20):
    done = lab.cli(*arguments, timeout=timeout)
    print(
        "$ spareline",
        *arguments,
        "->",
        done.returncode,
        repr((done.stdout + done.stderr)[-400:]),
        flush=True,
    )
    return done.returncode


def trains(lab, steps=5, seconds=40):
    first = lab.until_status("a leader", lambda it: True)["step"]
    return lab.until_status(
        "training", lambda it: it["state"] == "training" and it["step"] >= first + steps, seconds
    )


SCRIPT = """
torch.manual_seed(0)
model = torch.nn.Linear(16, 16)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
note("started", pid=os.getpid())

def train_step(batch):
    time.sleep(0.1)
    loss = model(batch).square().mean()
    loss.backward()
    run.step(loss)

run.train(train_step, lambda batch_id: torch.randn(8, 16), steps=100000)
"""


def launch(lab, machine, *options, hosts=1):
    lab.spawn(
        machine,
        [
            "spareline",
            "launch",
            "--config",
            lab.config,
            "--machine",
            machine,
            "--hosts",
            hosts,
            "--dir",
            lab.folder(machine),
            *options,
            "train.py",
        ],
    )


def tail(lab, name, size=900):
    print(f"--- {name}:", (lab.dir / "logs" / name).read_text()[-size:], flush=True)
