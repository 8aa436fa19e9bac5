"""By default a step that cannot be computed again commits only once a disk has its sum."""

from types import SimpleNamespace

from cluster import Cluster
from cluster.disk import faulty_disk
from test_rollbacks import check, start

OPTIONS = "--groups 2 --min-groups 2 --checkpoint-every 0"


def test_a_kill_of_everything_while_the_disks_hang_redoes_no_step(cluster: Cluster):
    (cluster.out / "noise").write_text("1")
    env, flag = faulty_disk(SimpleNamespace(dir=cluster.out), "sums", cluster.dir)
    cluster.prefix = ["env", *(f"{name}={value}" for name, value in env.items())]
    flag.touch()
    start(cluster, OPTIONS)
    cluster.until("the hosts had begun a sum", lambda: any(cluster.dir.rglob("sums/*")))
    cluster.until("a commit had waited", lambda: "slow disk" in str(cluster.status()["warnings"]))
    cluster.black_out()
    assert not cluster.commits()

    flag.unlink()
    start(cluster, OPTIONS)
    cluster.train(groups=2)
    cluster.stop()
    assert check(cluster, groups=2) == []
