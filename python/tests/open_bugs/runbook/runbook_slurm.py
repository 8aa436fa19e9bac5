"""Runs deploy/slurm/spareline.sbatch as it is, with stand-ins for srun, scontrol and sinfo.

Node nK has the address 127.0.0.(K+1). A job is one session of processes. As Slurm does, a
pre-emption sends SIGTERM to all of them but srun, and the end of the batch script ends the rest.
"""

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv
SRUN = """\
import os, signal, subprocess, sys
signal.signal(signal.SIGTERM, lambda *_: None)
words, options = sys.argv[1:], {}
while words[0].startswith("--"):
    name, has_value, value = words.pop(0).partition("=")
    options[name] = value if has_value or name in ("--overlap", "--no-kill") else words.pop(0)
nodes, tasks = options.get("--nodelist", os.environ["SLURM_JOB_NODELIST"]).split(","), []
for number, node in enumerate(nodes):
    log = open(options["--output"].replace("%t", str(number)).replace("%N", node), "a")
    env = os.environ | {"SLURM_PROCID": str(number), "SLURMD_NODENAME": node, "SLURM_LOCALID": "0",
        "SLURM_NODEID": str(number), "SLURM_NTASKS": str(len(nodes)), "SLURM_NTASKS_PER_NODE": "1"}
    tasks.append(subprocess.Popen(words, env=env, stdout=log, stderr=log))
codes = [128 - code if code < 0 else code for code in (task.wait() for task in tasks)]
print("srun:", options["--job-name"], "exited with", codes, flush=True)
sys.exit(max(codes))
"""
TRAIN = """\
import os, sys, time, torch, spareline
{top}
torch.manual_seed(0)
model = torch.nn.Linear(8, 1)
optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
run = spareline.Run(model, optimizer)
data = torch.utils.data.TensorDataset(torch.randn(4096, 8), torch.randn(4096, 1))
loader = torch.utils.data.DataLoader(data, batch_size=4, {loader})

def step(batch):
    loss = (model(batch[0]) - batch[1]).square().mean()
    time.sleep({pass_s})
    loss.backward()
    if commit := run.step(loss):
        print("step", commit.step, flush=True)
        {after_step}

run.train(step, loader, steps={steps})
{epilogue}
"""


class NoSetup(Exception):
    pass


def wait(what, holds, seconds=90, must=True):
    until = time.time() + seconds
    while time.time() < until:
        if found := holds():
            return found
        time.sleep(0.1)
    if must:
        raise NoSetup(f"timed out: {what}")


def free_port():
    with socket.socket() as it:
        it.bind(("127.0.0.1", 0))
        return it.getsockname()[1]


def processes(job):
    """(pid, node, command line) of each live process of a job."""
    found = []
    for it in Path("/proc").glob("[0-9]*"):
        try:
            stat = (it / "stat").read_text().rpartition(")")[2].split()
            if int(stat[3]) == job.pid and stat[0] != "Z":
                env = (it / "environ").read_bytes().decode(errors="replace").split("\0")
                node = next((e[16:] for e in env if e.startswith("SLURMD_NODENAME=")), None)
                found.append((int(it.name), node, (it / "cmdline").read_text().replace("\0", " ")))
        except OSError:
            pass
    return found


def send(job, number, only=lambda node, line: True):
    for pid, node, line in processes(job):
        if only(node, line):
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass


class Lab:
    def __init__(self):
        self.top, self.jobs, self.cleanups = Path(tempfile.mkdtemp(prefix="runbook-")), [], []
        self.dir, tools = self.top / "run", self.top / "bin"
        self.store = self.top / "store"
        for folder in (self.dir, tools, self.store):
            folder.mkdir(mode=0o700)
        for name, text in {
            "srun": f"#!{sys.executable} -S\n{SRUN}",
            "scontrol": '#!/bin/sh\n[ "$2" = hostnames ] && echo "$3" | tr , "\\n"\n',
            "sinfo": '#!/bin/bash\necho "127.0.0.$((${4#n} + 1))"\n',
        }.items():
            (tools / name).write_text(text)
            (tools / name).chmod(0o755)
        self.env = os.environ | {
            "PATH": f"{tools}:{os.environ['PATH']}",
            "USER": "owner",
            "OMP_NUM_THREADS": "1",
            "SPARELINE_LOCAL_DIR": str(self.top / "local"),
            "SPARELINE_PORT": str(free_port()),
            "SPARELINE_HTTP_PORT": str(free_port()),
        }

    def config(self, text, store=None):
        (self.dir / "run.toml").write_text(
            f'[run]\nname = "it"\nstore = "{store or self.store}"\n{text}\n'
        )

    def script(self, **parts):
        usual = dict(top="", loader="", pass_s=0.05, after_step="", steps=100000, epilogue="")
        (self.top / "train.py").write_text(TRAIN.format(**usual | parts))

    def submit(self, nodes, *words, **env):
        batch = Path(os.environ["PROJECT"]) / "deploy/slurm/spareline.sbatch"
        names = ",".join(f"n{it}" for it in nodes)
        env = (
            self.env
            | {
                "SLURM_JOB_NODELIST": names,
                "SLURM_NODELIST": names,
                "SLURM_JOB_NAME": "spareline",
                "SLURM_NNODES": str(len(nodes)),
                "SLURM_JOB_ID": str(100 + len(self.jobs)),
            }
            | env
        )
        with open(self.top / f"job{len(self.jobs)}.out", "w") as out:
            job = subprocess.Popen(
                ["bash", batch, self.dir, *(words or ["train.py"])],
                env=env,
                cwd=self.top,
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
                start_new_session=True,
                umask=0o022,
            )
        self.jobs.append(job)
        return job

    def finish(self, job, seconds=120):
        """The batch script's status, or None if it has not ended by then."""
        wait("the job ends", lambda: job.poll() is not None, seconds, must=False)
        status = job.poll()
        if status is not None:
            send(job, signal.SIGTERM)
            wait("its steps end", lambda: not processes(job), 30, must=False)
        self.kill(job)
        return status

    def kill(self, job):
        send(job, signal.SIGSTOP)
        while processes(job):
            send(job, signal.SIGKILL)
            time.sleep(0.05)
        job.wait()

    def cli(self, *words):
        line = [
            "bash",
            "-c",
            'source "$0" && exec spareline "$@"',
            self.dir / "env",
            *map(str, words),
        ]
        return subprocess.run(line, env=self.env, cwd=self.top, capture_output=True, text=True)

    def status(self):
        return json.loads(
            self.cli("status", "--hosts", "--json").stdout
            or '{"state": null, "step": 0, "hosts": []}'
        )

    def trains_beyond(self, step, seconds=120, must=True):
        holds = lambda: (it := self.status())["state"] == "training" and it["step"] > step and it
        return wait(f"it trains beyond step {step}", holds, seconds, must)

    def committed(self):
        """The last step in the coordinators' histories."""
        lines = [
            line
            for it in self.dir.glob("history/c*")
            for line in it.read_text().splitlines()
            if line.endswith("}")
        ]
        return max(
            [0] + [it["step"] for it in map(json.loads, lines) if it.get("event") == "committed"]
        )

    def stored(self):
        return sorted(int(it.parent.name[5:]) for it in self.store.glob("*/step-*/manifest.json"))

    def logs(self, pattern="*", tail=700):
        files = sorted([*self.top.glob("*.out"), *self.dir.glob(f"logs/{pattern}.log")])
        return "\n".join(f"--- {it.name}\n{it.read_text(errors='replace')[-tail:]}" for it in files)


def main(case):
    """`case(lab)` returns what is wrong, or None."""
    lab, status = Lab(), 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        wrong = case(lab)
        print(f"BUG: {wrong}" if wrong else "ok")
        status = 1 if wrong else 0
    except Exception:
        traceback.print_exc()
    finally:
        if status == 2 or "--logs" in sys.argv:
            print(lab.logs())
        for job in lab.jobs:
            lab.kill(job)
        for cleanup in lab.cleanups:
            cleanup()
        shutil.rmtree(lab.top, ignore_errors=True)
    sys.exit(status)
