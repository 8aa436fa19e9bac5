"""Real processes in a temporary folder, for the runbook_*.py scripts. KEEP=1 keeps the folder, VERBOSE=1 shows each command."""

import http.client
import http.server
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv

# What the training scripts share. `note` appends a line of JSON to the file that $NOTES names.
HEAD = """\
import json, os, sys, time, torch, spareline
from torch import nn
from torch.optim.lr_scheduler import *
from torch.utils.data import DataLoader, TensorDataset

def note(**values):
    with open(os.environ.get("NOTES", "notes") + ".jsonl", "a") as file:
        file.write(json.dumps(values) + "\\n")

torch.manual_seed(0)
"""

# Its argument is the number of steps.
SMALL_SCRIPT = """
model = nn.Linear(8, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

def step(x):
    time.sleep(0.05)
    (loss := model(x).square().mean()).backward()
    run.step(loss)

run.train(step, lambda batch: torch.randn(4, 8), steps=int(sys.argv[1]))
"""


class SetupError(Exception):
    """The script could not reach the situation that it is about."""


def need(condition, why):
    if not condition:
        raise SetupError(why)
    return condition


def wait(condition, seconds=90):
    end = time.time() + seconds
    while not (value := condition()) and time.time() < end:
        time.sleep(0.1)
    return value


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


class Lab:
    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="runbook-"))
        self.started = []
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("SPARELINE_", "AWS_"))}
        self.env |= {
            "OMP_NUM_THREADS": "1",
            "PYTHONDONTWRITEBYTECODE": "1",
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        self.program = "spareline"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.started:
            self.kill(process)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def script(self, text, name="train.py"):
        (self.dir / name).write_text(HEAD + textwrap.dedent(text))

    def start(self, *words, env=None, program=None):
        """Starts `spareline WORDS`."""
        log = self.dir / f"command-{len(self.started)}.log"
        with open(log, "w") as file:
            process = subprocess.Popen(
                [program or self.program, *map(str, words)],
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                env=self.env | {k: str(v) for k, v in (env or {}).items()},
                cwd=self.dir,
                start_new_session=True,
                preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
            )
        process.log = log
        self.started.append(process)
        return process

    def finish(self, process, seconds=150):
        """The exit status and the output. The status is 124 if it took too long."""
        try:
            status = process.wait(seconds)
        except subprocess.TimeoutExpired:
            self.kill(process)
            status = 124
        text = process.log.read_text().strip()
        if os.environ.get("VERBOSE") and "--json" not in process.args:
            print(
                f"  $ {' '.join(map(str, process.args[1:]))} -> {status}\n    "
                + text[-1500:].replace("\n", "\n    "),
                flush=True,
            )
        return status, text

    def cli(self, *words, seconds=150, **options):
        return self.finish(self.start(*words, **options), seconds)

    def ok(self, *words, **options):
        status, text = self.cli(*words, **options)
        need(
            status == 0, f"`spareline {' '.join(map(str, words))}` exited {status}: {text[-1200:]}"
        )
        return text

    def kill(self, process):
        """Kills a process that this lab has started, and its descendants."""
        if process.poll() is not None:
            return
        family = [process.pid]
        for pid in family:
            try:
                os.kill(pid, signal.SIGSTOP)
                for children in Path(f"/proc/{pid}/task").glob("*/children"):
                    family += map(int, children.read_text().split())
            except OSError:
                pass
        for pid in family:
            try:
                os.kill(pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
        process.wait()

    def status(self, config):
        status, text = self.cli("status", "--json", "--config", config, seconds=20)
        lines = [it for it in text.splitlines() if it.startswith("{")]
        return json.loads(lines[0]) if lines else {}

    def until_step(self, config, step, seconds=45):
        need(
            wait(
                lambda: (self.dir / config).exists() and self.status(config).get("step", 0) >= step,
                seconds,
            ),
            f"step {step} did not commit",
        )

    def listed(self, *where):
        status, text = self.cli("checkpoint", "list", "--json", *where)
        return json.loads(text[text.index("[") :]) if status == 0 else []

    def notes(self, name="notes"):
        path = self.dir / f"{name}.jsonl"
        return [json.loads(it) for it in path.read_text().splitlines()] if path.exists() else []


def main(case):
    """`case(lab)` returns what went wrong, or nothing."""
    try:
        with Lab() as lab:
            bug = case(lab)
    except SetupError as error:
        print("SET-UP FAILED:", error)
        sys.exit(2)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok: it does not show")
    sys.exit(1 if bug else 0)


class Cluster:
    """Coordinators and simulated workers, started by hand."""

    def __init__(self, lab, name="run", coordinators=3, step_ms=30, **keys):
        self.lab, self.name, self.step_ms, self.processes = lab, name, step_ms, {}
        self.addresses = {f"c{it}": f"127.0.0.1:{free_port()}" for it in range(coordinators)}
        self.keys, self.config = (
            {"name": name, "groups": 2, "parameters": 3000} | keys,
            f"{name}.toml",
        )
        if "://" not in keys.get("store", "://"):
            (lab.dir / keys["store"]).mkdir(mode=0o700, exist_ok=True)
        self.write()

    def write(self):
        table = lambda values: "".join(f"{k} = {json.dumps(v)}\n" for k, v in values.items())
        (self.lab.dir / self.config).write_text(
            f"[run]\n{table(self.keys)}[coordinators]\n{table(self.addresses)}"
        )

    def folder(self, node):
        return self.lab.dir / self.name / node

    def start(self, *nodes, flags=(), env=None):
        for node in nodes:
            role = (
                ["coordinator"]
                if node in self.addresses
                else ["host", f"--compute-ms={self.step_ms}"]
            )
            self.processes[node] = self.lab.start(
                *role,
                "--config",
                self.config,
                "--name",
                node,
                "--dir",
                self.folder(node),
                *flags,
                env=env,
            )

    def begin(self, flags=()):
        self.start(*self.addresses, flags=flags)
        self.ok("init")

    def kill(self, *nodes):
        for node in nodes:
            self.lab.kill(self.processes[node])

    def end_coordinators(self):
        for name in self.addresses:
            self.processes[name].terminate()
        for name in self.addresses:
            self.lab.finish(self.processes[name], 30)

    def train(self, steps=5):
        self.lab.until_step(self.config, self.status().get("step", 0) + steps)

    def save(self, *flags):
        """Trains a little, saves, and gives the checkpoint's step."""
        self.train()
        return int(self.ok("checkpoint", "save", *flags).split()[-1])

    def cli(self, *words, **options):
        return self.lab.cli(*words, "--config", self.config, **options)

    def ok(self, *words, **options):
        return self.lab.ok(*words, "--config", self.config, **options)

    def status(self):
        return self.lab.status(self.config)

    def listed(self):
        return self.lab.listed("--config", self.config)


class Bucket:
    """The bucket `lab` on a local moto. All of the lab's processes reach it through `self.gate`."""

    def __init__(self, lab):
        import boto3

        self.port = free_port()
        lab.start("-m", "moto.server", "-H", "127.0.0.1", "-p", self.port, program=sys.executable)
        need(
            wait(lambda: socket.socket().connect_ex(("127.0.0.1", self.port)) == 0),
            "moto did not start",
        )
        self.s3 = boto3.client(
            "s3",
            endpoint_url=f"http://127.0.0.1:{self.port}",
            aws_access_key_id="test",
            aws_secret_access_key="test",
            region_name="us-east-1",
        )
        self.s3.create_bucket(Bucket="lab")
        self.gate = Gate(self.port)
        lab.env |= self.gate.env

    def keys(self, prefix=""):
        return [
            it["Key"]
            for it in self.s3.list_objects_v2(Bucket="lab", Prefix=prefix).get("Contents", [])
        ]

    def steps(self, prefix=""):
        return sorted(
            int(it.split("step-")[1][:12])
            for it in self.keys(prefix)
            if it.endswith("/manifest.json")
        )

    def copy(self, old, new):
        for key in self.keys(old):
            self.s3.copy_object(Bucket="lab", Key=new + key[len(old) :], CopySource=f"lab/{key}")


def outage(method, path):
    return 503


class Gate:
    """A proxy before the bucket. `fault(method, path)` may wait, and may give a status to answer with."""

    def __init__(self, port):
        gate, self.fault = self, None

        class Handler(http.server.BaseHTTPRequestHandler):
            def forward(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if status := gate.fault and gate.fault(self.command, self.path):
                    headers, body = [("Content-Length", "0")], b""
                else:
                    server = http.client.HTTPConnection("127.0.0.1", port)
                    server.request(self.command, self.path, body, dict(self.headers))
                    answer = server.getresponse()
                    status, headers, body = answer.status, answer.getheaders(), answer.read()
                self.send_response_only(status)
                for header in headers:
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, *_):
                pass  # A client has hung up.

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.env = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_REGION": "us-east-1",
        }
