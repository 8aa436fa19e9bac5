"""What an operator meets in a PyTorch run: stray signals, slow machines and hangs."""

from pathlib import Path
from signal import SIGTERM

from cluster import Cluster

SCRIPT = Path(__file__).with_name("operating_script.py")


def test_a_host_comes_back_after_a_stray_sigterm_but_not_after_a_drain(cluster: Cluster):
    cluster.launch("--groups 3 --coordinators 1", SCRIPT, cluster.out)
    cluster.train(groups=3)
    first = cluster.pids()["h1"]
    cluster.send(SIGTERM, "h1")
    cluster.until("it had been restarted", lambda: cluster.pids()["h1"] != first)
    cluster.train(groups=3)
    cluster.command("drain", "h1")
    cluster.until("it had left", lambda: "h1 has left the run before its end" in cluster.output())
