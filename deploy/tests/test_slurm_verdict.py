"""The batch script's exit status, with stand-ins for Slurm's commands and one node."""

import os
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[1] / "slurm/spareline.sbatch"
SRUN = """
while [ "$1" != bash ]; do shift; done
SLURM_PROCID=0 SLURMD_NODENAME=n0 exec "$@"
"""
HOST = "spareline host --dir $SPARELINE_DIR/$SPARELINE_NAME --compute-ms 10"


def free_port() -> str:
    with socket.create_server(("127.0.0.1", 0)) as free:
        return str(free.getsockname()[1])


@pytest.fixture
def job(spareline, tmp_path):
    """Runs a job whose hosts are this line of the shell, and returns its status."""
    for name, text in {"srun": SRUN, "scontrol": "echo n0", "sinfo": "echo 127.0.0.1"}.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{text}\n")
        (tmp_path / name).chmod(0o755)
    (run := tmp_path / "run").mkdir()
    settings = f'groups = 2\nparameters = 1000\nstore = "{run}/store"\ntimeouts.final_save_s = 5'
    (run / "run.toml").write_text(f"[run]\n{settings}\n")
    env = os.environ | {
        "PATH": f"{tmp_path}:{spareline.parent}:{os.environ['PATH']}",
        "USER": "user",
        "SLURM_JOB_NODELIST": "n0",
        "SPARELINE_LOCAL_DIR": str(tmp_path / "local"),
        "SPARELINE_PYTHON": sys.executable,
    }

    def submit(host: str) -> int:
        ports = {"SPARELINE_PORT": free_port(), "SPARELINE_HTTP_PORT": free_port()}
        line = [
            "bash",
            SCRIPT,
            run,
            "--hosts",
            "2",
            "--no-python",
            "sh",
            "-c",
            f"touch ran; {host}",
        ]
        options = {"cwd": run, "stdout": subprocess.PIPE, "start_new_session": True}
        batch = subprocess.Popen(line, env=env | ports, **options)
        try:
            status = batch.wait(180)
            (run / "ran").unlink()
            return status
        finally:
            # As Slurm ends the steps of a job. The pipe closes when the last process has gone.
            with suppress(ProcessLookupError):
                os.killpg(batch.pid, signal.SIGTERM)
            batch.communicate(timeout=180)

    return submit


def test_a_job_fails_until_the_code_after_the_loop_has_finished(job):
    assert job(f"{HOST} --steps 5; exit 1") == 1
    assert job(f"{HOST} --steps 5") == 0


def test_a_job_that_cannot_start_does_not_inherit_the_last_ones_success(job):
    assert job(f"{HOST} --steps 5") == 0
    assert job("exit 1") == 1


def test_a_job_fails_if_its_last_step_has_not_reached_the_store(job):
    assert job(f"rm -rf store; touch store; {HOST} --steps 5") == 1
