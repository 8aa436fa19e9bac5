"""Float8 all-gather, 8-bit moments, float32 gradients of bfloat16, state of one rank, and an EMA.

`make test-megatron` runs this on the fake GPU, since Gloo cannot gather float8.
"""

import os
import subprocess
import sys
from pathlib import Path

import torch

from cluster import PATIENCE_S, Cluster
from test_gpu_faults import OPTIONS

SCRIPT = Path(__file__).with_name("precisions_script.py")
SHAPE = f"--groups 2 --min-groups 2 --hosts-per-group 2 --spares 1 --checkpoint-every 5 {OPTIONS}"


def test_a_kill_a_blackout_and_a_start_from_the_store_change_no_bit(cluster: Cluster, monkeypatch):
    monkeypatch.setenv("STEPS", "10")
    orders = [cluster.out / "SIGKILL-3-1-1", cluster.out / "SIGSTOP-9-0-0"]
    for order in orders:
        order.touch()
    cluster.launch(SHAPE, SCRIPT, cluster.out)
    cluster.until("step 9 had begun", lambda: not any(it.exists() for it in orders))
    cluster.black_out()
    cluster.launch(SHAPE, SCRIPT, cluster.out)
    cluster.finish()

    monkeypatch.setenv("STEPS", "12")
    store, cluster.dir = cluster.dir / "store", cluster.out / "second"
    cluster.launch(f"{SHAPE} --from-store {store}", SCRIPT, cluster.out)
    cluster.finish()
    assert len(cluster.log()) == 2

    command = [Path(sys.executable).with_name("torchrun"), "--standalone", "--local-addr=127.0.0.1"]
    command += ["--nproc-per-node=2", SCRIPT, cluster.out, "plain"]
    environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo"}
    subprocess.run(command, env=environment, check=True, timeout=PATIENCE_S)
    for rank in range(2):
        expected = torch.load(cluster.out / f"plain-{rank}.pt")
        for group in range(2):
            found = torch.load(cluster.out / f"{group}-{rank}.pt")
            torch.testing.assert_close(found, expected, rtol=0, atol=0)
