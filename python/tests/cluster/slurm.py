"""Runs deploy/slurm/spareline.sbatch as it is, with stand-ins for Slurm's commands."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from .nodes import Nodes
from .processes import PROGRAM, Lab, free_port, session, signal_session, wait

BATCH = Path(__file__).parents[3] / "deploy/slurm/spareline.sbatch"
SRUN = """\
import os, subprocess, sys
words, options = sys.argv[1:], {}
while words[0].startswith("--"):
    name, has_value, value = words.pop(0).partition("=")
    options[name] = value if has_value or name in ("--overlap", "--no-kill") else words.pop(0)
tasks = []
for number in range(int(options.get("--ntasks", os.environ["SLURM_NNODES"]))):
    log = open(options["--output"].replace("%t", str(number)).replace("%N", f"n{number}"), "a")
    env = os.environ | {"SLURM_PROCID": str(number), "SLURMD_NODENAME": f"n{number}"}
    tasks.append(subprocess.Popen(words, env=env, stdout=log, stderr=log))
sys.exit(max(task.wait() for task in tasks))
"""


class Slurm(Nodes):
    """The batch script starts the nodes. Without `SPARELINE_LOCAL_DIR` they write to /var/tmp."""

    def __init__(self, lab: Lab, machines: int, **run: object) -> None:
        super().__init__(lab, coordinators=0, **run)
        (tools := lab.dir / "bin").mkdir()
        for name, text in {
            "srun": f"#!{sys.executable}\n{SRUN}",
            "scontrol": f"#!/bin/sh\nseq -f n%g 0 {machines - 1}\n",
            "sinfo": "#!/bin/sh\necho 127.0.0.1\n",
        }.items():
            (tools / name).write_text(text)
            (tools / name).chmod(0o755)
        (tools / "spareline").symlink_to(PROGRAM)
        self.env = {
            "PATH": f"{tools}:{os.environ['PATH']}",
            "USER": "owner",
            "SLURM_JOB_NODELIST": f"n[0-{machines - 1}]",
            "SLURM_NNODES": machines,
            "SPARELINE_PORT": (port := free_port()),
            "SPARELINE_HTTP_PORT": free_port(),
            "SPARELINE_PYTHON": sys.executable,
        }
        self.access = [f"--coordinators=127.0.0.1:{port}", f"--credentials={self.dir}/credentials"]

    def submit(self, *script: object) -> subprocess.Popen:
        return self.lab.spawn("job", "bash", BATCH, self.dir, *script, env=self.env, umask=0o022)

    def finish(self, job: subprocess.Popen, seconds: float = 150) -> int:
        """Slurm ends a job's steps with SIGTERM once its batch script has ended."""
        status = job.wait(seconds)
        signal_session(job, signal.SIGTERM)
        assert wait(lambda: not session(job), seconds)
        return status
