"""What the scripts beside this file share: a temporary folder, and processes that are cleaned up."""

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


class Lab:
    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="outside-"))
        self.started = []
        return self

    def __exit__(self, *_):
        for process in self.started:
            self.kill(process)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)

    def write(self, name, text):
        (self.dir / name).write_text(text)

    def read(self, name):
        path = self.dir / name
        return path.read_text(errors="replace") if path.exists() else ""

    def start(self, log, *command, env=None):
        with open(self.dir / log, "a") as out:
            process = subprocess.Popen(
                list(map(str, command)),
                cwd=self.dir,
                env=os.environ | (env or {}),
                stdout=out,
                stderr=subprocess.STDOUT,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
            )
        self.started.append(process)
        return process

    def run(self, log, *command, env=None, timeout=150):
        """The exit status, or None if it has not ended in time."""
        return self.finish(self.start(log, *command, env=env), timeout)

    def finish(self, process, timeout):
        try:
            return process.wait(timeout)
        except subprocess.TimeoutExpired:
            self.kill(process)
            return None

    def kill(self, process):
        """Ends the process and all of its descendants at once, as a power cut does."""
        if process.poll() is None:
            pids = family(process.pid)
            for number in (signal.SIGSTOP, signal.SIGKILL):
                for pid in pids:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, number)
            process.wait()

    def status(self, folder="run", env=None):
        command = ["spareline", "status", "--json", "--config", f"{folder}/run.toml"]
        try:
            done = subprocess.run(
                command, cwd=self.dir, env=os.environ | (env or {}), capture_output=True, timeout=20
            )
            return json.loads(done.stdout)
        except (ValueError, subprocess.TimeoutExpired):
            return {}

    def moto(self):
        """Starts a local S3. Returns the variables for it, and a client."""
        import boto3

        port = free_port()
        self.start("moto.log", "python", "-m", "moto.server", "-H", "127.0.0.1", "-p", port)
        if not until(lambda: listens(port), 60):
            no_setup("moto did not start")
        env = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_REGION": "us-east-1",
        }
        client = boto3.client(
            "s3",
            endpoint_url=env["AWS_ENDPOINT_URL"],
            aws_access_key_id="test",
            aws_secret_access_key="test",
            region_name="us-east-1",
        )
        return env, client


def family(pid):
    found = [pid]
    for each in found:
        for children in Path(f"/proc/{each}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                found += map(int, children.read_text().split())
    return found


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def no_setup(why):
    print(f"SET-UP FAILED: {why}")
    sys.exit(2)


def bug(what):
    print(f"BUG: {what}")
    sys.exit(1)


def older_torch(lab, version):
    """The variables that put this release of PyTorch before the installed one.

    It is installed with pip (1.1 GB) into $OLDER_TORCH, or else into the temporary folder. It shares
    the CUDA libraries of the installed release, which lack only cuRAND.
    """
    import importlib.util

    root = Path(os.environ.get("OLDER_TORCH", lab.dir))
    packages = Path(importlib.util.find_spec("torch").origin).parents[1]
    for folder, package in [(f"t{version}", f"torch=={version}"), ("curand", "nvidia-curand")]:
        pip = (
            "python",
            "-m",
            "pip",
            "install",
            "--no-deps",
            "--no-compile",
            "--target",
            root / folder,
        )
        if not (root / folder).exists() and lab.run("pip.log", *pip, package, timeout=600) != 0:
            no_setup(lab.read("pip.log"))
    for name in ("nvidia", "triton"):
        with contextlib.suppress(FileExistsError):
            (root / f"t{version}" / name).symlink_to(packages / name)
    return {
        "PYTHONPATH": str(root / f"t{version}"),
        "LD_LIBRARY_PATH": f"{root}/curand/nvidia/cu13/lib",
    }
