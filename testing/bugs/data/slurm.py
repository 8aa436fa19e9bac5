"""Runs deploy/slurm/spareline.sbatch as it is, with stand-ins for Slurm's commands and two nodes."""

import signal
import subprocess
import sys
from pathlib import Path

from lab import PROGRAM, Lab, free_port

SRUN = """\
import os, signal, subprocess, sys
words, options = sys.argv[1:], {}
while words[0].startswith("--"):
    name, has_value, value = words.pop(0).partition("=")
    options[name] = value if has_value or name in ("--overlap", "--no-kill") else words.pop(0)
tasks = []
for number in range(int(options.get("--ntasks", 2))):
    log = open(options["--output"].replace("%t", str(number)).replace("%N", f"n{number}"), "a")
    env = os.environ | {"SLURM_PROCID": str(number), "SLURMD_NODENAME": f"n{number}"}
    tasks.append(subprocess.Popen(words, env=env, stdout=log, stderr=log))
sys.exit(max(task.wait() for task in tasks))
"""


class Slurm:
    def __init__(self, lab: Lab, settings: str = "") -> None:
        self.lab, tools = lab, lab.out / "bin"
        tools.mkdir()
        for name, text in {
            "srun": f"#!{sys.executable}\n{SRUN}",
            "scontrol": "#!/bin/sh\necho n0; echo n1\n",
            "sinfo": "#!/bin/sh\necho 127.0.0.1\n",
        }.items():
            (tools / name).write_text(text)
            (tools / name).chmod(0o755)
        (tools / "spareline").symlink_to(PROGRAM)
        port = free_port()
        self.env = {
            "PATH": f"{tools}:{lab.env['PATH']}",
            "USER": "user",
            "GLOO_SOCKET_IFNAME": "lo",
            "SLURM_JOB_NODELIST": "n[0-1]",
            "SPARELINE_PORT": str(port),
            "SPARELINE_HTTP_PORT": str(free_port()),
            "SPARELINE_LOCAL_DIR": str(lab.out / "local"),
        }
        lab.dir.mkdir()
        (lab.dir / "run.toml").write_text(
            f'[run]\ngroups = 2\nstore = "{lab.out}/store"\n{settings}'
        )
        lab.access = {"SPARELINE_COORDINATORS": f"127.0.0.1:{port}"}
        lab.access["SPARELINE_CREDENTIALS"] = str(lab.dir / "credentials")

    def submit(self, script: list) -> subprocess.Popen:
        batch = Path("deploy/slurm/spareline.sbatch").resolve()
        return self.lab.spawn("bash", batch, self.lab.dir, *script, env=self.env)

    def wait(self, job: subprocess.Popen) -> int:
        """Slurm ends a job's steps with SIGTERM once its batch script has ended."""
        status = self.lab.wait(job)
        self.lab.signal_all(job, signal.SIGTERM)
        self.lab.until("the steps had ended", lambda: not self.lab.survivors(job))
        return status
