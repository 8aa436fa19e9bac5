"""A loader's worker processes end with their host."""

import os
import select
import subprocess
import sys
from signal import SIGKILL

KILLED_HOST = """
import spareline, sys
from spareline.data.loader import BatchLoader
from torch.utils.data import DataLoader

loader = BatchLoader(DataLoader([1.0], num_workers=1, multiprocessing_context="forkserver"))
loader(spareline.BatchId(group=0, batch=0, rank=0, groups=1, ranks=1, run_seed=0))
print(loader._iterator._workers[0].pid, flush=True)
sys.stdin.read()
"""


def test_a_fork_servers_worker_dies_with_its_host():
    """Spareline's launcher would kill the host's process group, as this test does in the end."""
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "start_new_session": True}
    with subprocess.Popen([sys.executable, "-c", KILLED_HOST], **options) as host:
        try:
            worker = os.pidfd_open(int(host.stdout.readline()))
            os.kill(host.pid, SIGKILL)
            has_ended = select.select([worker], [], [], 30)[0]
            os.close(worker)
        finally:
            os.killpg(host.pid, SIGKILL)
    assert has_ended
