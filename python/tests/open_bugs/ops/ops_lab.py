"""Real processes in a temporary folder, for the ops_*.py scripts. KEEP=1 keeps the folder, VERBOSE=1 shows each command."""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import textwrap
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
        self.dir = Path(tempfile.mkdtemp(prefix="ops-"))
        self.started = []
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("SPARELINE_", "AWS_"))}
        self.env |= {"OMP_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": "1"}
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

    def until_step(self, config, step, seconds=120):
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

    def old_release(self):
        """Options for `start` and `cli` that use the release whose unpacked wheel is in $OLD_SITE."""
        site = need(
            os.environ.get("OLD_SITE"),
            "set OLD_SITE to a folder with the unpacked wheel of commit bbd3c4f0",
        )
        (self.dir / "old").mkdir(exist_ok=True)
        (program := self.dir / "old/spareline").write_text(
            f"#!{sys.executable}\nimport sys; from spareline.cli import main; sys.exit(main())\n"
        )
        program.chmod(0o700)
        return {"program": str(program), "env": {"PYTHONPATH": site}}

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


def rates_across_new_settings(lab, setup, flags=("--new-settings",)):
    """Trains 10 steps with NEW = False, and 6 more with NEW = True. Gives the rates of updates 10 to 16, and those
    that plain PyTorch has with NEW = True. `setup` makes `optimizer` and `state`, and may set `stepped` and `on_step`."""
    lab.script(
        textwrap.dedent("""
        NEW, steps = sys.argv[1] == "new", int(sys.argv[2])
        model = nn.Linear(4, 1)
        loader = DataLoader(TensorDataset(torch.randn(64, 4), torch.randn(64, 1)), batch_size=4)
        stepped, on_step = [], lambda step: None
    """)
        + textwrap.dedent(setup)
        + textwrap.dedent("""
        rate = lambda: optimizer.param_groups[0]["lr"]
        if "plain" in sys.argv:
            for step in range(1, steps + 1):
                note(step=step, rate=rate())
                for each in (optimizer, *stepped):
                    each.step()
                on_step(step)
            sys.exit()
        optimizer.register_step_pre_hook(lambda *_: None if run.is_warmup_pass else note(step=run.current_step, rate=rate()))
        run = spareline.Run(model, optimizer, state=state, schedulers=stepped, on_step=lambda commit: on_step(commit.step))

        def step(batch):
            (loss := (model(batch[0]) - batch[1]).square().mean()).backward()
            run.step(loss)

        run.train(step, loader, steps=steps)
    """)
    )
    lab.ok("run", "--dir=r", "train.py", "old", 10)
    status, text = lab.cli("run", "--dir=r", *flags, "train.py", "new", 16)
    subprocess.run(
        ["python", "train.py", "new", "16", "plain"],
        cwd=lab.dir,
        env=lab.env | {"NOTES": "plain"},
        check=True,
        capture_output=True,
    )
    got, plain = (
        {it["step"]: float(f"{it['rate']:.6g}") for it in lab.notes(name)}
        for name in ("notes", "plain")
    )
    if 11 not in got:
        print("refused:", text[-500:])
        return [], []
    need(status == 0, text)
    got, plain = ([it[step] for step in range(10, 17)] for it in (got, plain))
    print(
        f"update 10, with the old settings: {got[0]}\nupdates 11 to 16:   {got[1:]}\nthe new schedule's: {plain[1:]}"
    )
    return got[1:], plain[1:]


class Cluster:
    """Coordinators and simulated workers, started by hand."""

    def __init__(self, lab, name="run", coordinators=3, step_ms=30, **keys):
        self.lab, self.name, self.step_ms, self.processes = lab, name, step_ms, {}
        self.addresses = {f"c{it}": f"127.0.0.1:{free_port()}" for it in range(coordinators)}
        self.keys, self.config = (
            {"name": name, "groups": 2, "parameters": 3000} | keys,
            f"{name}.toml",
        )
        if "store" in keys:
            (lab.dir / keys["store"]).mkdir(mode=0o700, exist_ok=True)
        self.write()

    def write(self):
        table = lambda values: "".join(f"{k} = {json.dumps(v)}\n" for k, v in values.items())
        (self.lab.dir / self.config).write_text(
            f"[run]\n{table(self.keys)}[coordinators]\n{table(self.addresses)}"
        )

    def folder(self, node):
        return self.lab.dir / self.name / node

    def start(self, *nodes, flags=()):
        for node in nodes:
            role = (
                ["coordinator"]
                if node in self.addresses
                else ["host", f"--compute-ms={self.step_ms}"]
            )
            self.processes[node] = self.lab.start(
                *role, "--config", self.config, "--name", node, "--dir", self.folder(node), *flags
            )

    def begin(self, flags=()):
        self.start(*self.addresses, flags=flags)
        self.ok("init")

    def kill(self, *nodes):
        for node in nodes:
            self.lab.kill(self.processes[node])

    def cli(self, *words, **options):
        return self.lab.cli(*words, "--config", self.config, **options)

    def ok(self, *words, **options):
        return self.lab.ok(*words, "--config", self.config, **options)

    def status(self):
        return self.lab.status(self.config)

    def listed(self):
        return self.lab.listed("--config", self.config)
