"""Without credentials, a run talks only to its own user."""

import os
import re
import subprocess
import sys
import tomllib

import pytest

from cluster import Cluster

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")

STRANGER, MONITOR = 61001, 61002
# The other user may be unable to read the interpreter's files, so all is imported first.
AS_USER = """
import encodings.idna, http.client, os, sys
from spareline import _native, cli
os.setuid(int(sys.argv.pop(1)))
if sys.argv[1] != "get":
    cli.main()
(page := http.client.HTTPConnection(sys.argv[2])).request("GET", "/metrics")
print((answer := page.getresponse()).status, answer.read().decode())
"""


def as_user(uid: int, *words: str) -> str:
    command = [sys.executable, "-c", AS_USER, str(uid), *words]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, cwd="/")
    return done.stdout + done.stderr


def test_another_user_can_neither_steer_a_run_nor_read_it(cluster: Cluster, monkeypatch):
    monkeypatch.setenv("SPARELINE_MONITOR_USERS", str(MONITOR))
    cluster.start("--groups 1 --coordinators 1")
    cluster.train(groups=1, steps=1)
    page = re.search("status page: http://(.*)", cluster.output())[1]
    (address,) = tomllib.loads((cluster.dir / "run.toml").read_text())["coordinators"].values()
    for uid in STRANGER, MONITOR:
        for node in address, cluster.status()["hosts"][0]["address"]:
            assert f"not to uid {uid}" in as_user(uid, "hold", "--coordinators", node)
    assert re.match("403 .*SPARELINE_MONITOR_USERS", as_user(STRANGER, "get", page))
    assert re.match("(?s)200 .*spareline_", as_user(MONITOR, "get", page))
    cluster.train(groups=1)
    cluster.command("hold", "--wait")
