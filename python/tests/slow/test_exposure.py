"""A run opens no port, file or password to those whom it was not meant for."""

import hashlib
import ipaddress
import os
import re
import socket
import subprocess
from pathlib import Path

import pytest

from cluster import Lab, Nodes, children, free_port, wait
from cluster.network import ip, listeners
from cluster.slurm import Slurm

from .shapes import ENDLESS, storeless

OTHER_USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
NEEDS_ROOT = pytest.mark.skipif(os.getuid() != 0, reason="a second user needs root")


def one_node(lab: Lab) -> Slurm:
    """Its /var/tmp is empty, and this test's own."""
    subprocess.run(["mount", "-t", "tmpfs", "none", "/var/tmp"], check=True)
    return Slurm(lab, 1, groups=1, hosts_per_group=2, checkpoint_every_steps=5, has_store=False)


@NEEDS_ROOT
def test_a_slurm_job_runs_no_module_that_another_user_has_left_in_its_local_folder(lab: Lab):
    slurm, ran = one_node(lab), Path("/var/tmp/ran")
    digest = hashlib.sha256(f"{slurm.dir.resolve()}\n".encode()).hexdigest()[:12]
    package = f"/var/tmp/spareline-owner/{digest}/n0/.python/sitecustomize"
    module = f'import os; open("{ran}", "w").close(); os._exit(1)'
    line = f"umask 0; mkdir -p {package}; echo '{module}' > {package}/__init__.py"
    subprocess.run([*OTHER_USER, "sh", "-ec", line], check=True, cwd="/")
    job = slurm.submit("--hosts", 2, ENDLESS)
    assert wait(lambda: ran.exists() or job.poll() is not None or slurm.step() > 0, 90, 0.2)
    assert not ran.exists()


@NEEDS_ROOT
def test_no_other_user_can_read_a_slurm_jobs_shards(lab: Lab):
    def readable(*user: str) -> list[str]:
        find = ["find", "/var/tmp", "-name", "*.safetensors", "-readable"]
        found = subprocess.run([*user, *find], capture_output=True, text=True, cwd="/")
        return found.stdout.split()

    slurm = one_node(lab)
    slurm.submit("--hosts", 2, ENDLESS)
    slurm.reach(15, 90)
    assert readable()
    assert not readable(*OTHER_USER)


def add_an_interface() -> None:
    """As on most servers, the machine's name resolves to an address that is not loopback."""
    ip("link add v0 type veth peer name v1", "address add 10.9.0.1/24 dev v0")
    ip("link set v0 up", "link set v1 up")
    socket.sethostname("10.9.0.1")


def beyond_loopback(launcher: subprocess.Popen) -> list:
    found = listeners(children(launcher.pid))
    return [it for it in found if not ipaddress.ip_address(it[1]).is_loopback]


def training(lab: Lab, *words: object, **options) -> subprocess.Popen:
    launcher = lab.start_run("run", "run", *words, **options)
    assert wait(lambda: re.search(r"^step [1-9]", lab.log("run"), re.M) or launcher.poll(), 90)
    assert launcher.poll() is None, lab.log("run")
    return launcher


def test_a_launchers_hosts_listen_only_on_loopback_without_credentials(lab: Lab):
    add_an_interface()
    nodes = storeless(lab, groups=1, hosts_per_group=2)
    nodes.begin()
    launcher = nodes.launch("m", 2, ENDLESS)
    nodes.reach(5, 90)
    assert not beyond_loopback(launcher)


def test_a_scripts_own_process_group_listens_only_on_loopback(lab: Lab):
    add_an_interface()
    launcher = training(lab, ENDLESS, "own-group")
    assert listeners(children(launcher.pid)) and not beyond_loopback(launcher)


def test_run_does_not_ignore_credentials(lab: Lab):
    lab.cli("credentials", "keys").must()
    training(lab, ENDLESS, env={"SPARELINE_CREDENTIALS": lab.dir / "keys"})
    assert lab.cli("hold", "--config=run/run.toml", seconds=20).status == 2
    lab.cli("hold", "--config=run/run.toml", "--credentials=keys").must()


def test_an_endpoints_password_is_in_no_status_and_no_log(lab: Lab):
    lab.env["AWS_ENDPOINT_URL"] = f"http://name:not-for-logs@127.0.0.1:{free_port()}"
    lab.env |= {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "key"}
    shape = {"hosts": ["a", "b"], "step_ms": 50, "checkpoint_every_steps": 5}
    nodes = Nodes(lab, store="s3://bucket/runs", **shape)
    nodes.start("c0")
    nodes.cli("init", "--skip-store-check", seconds=20)
    nodes.start(*nodes.hosts)
    wait(lambda: nodes.status().get("warnings"), 15, 0.2)
    assert "not-for-logs" not in str(nodes.status())
    assert "not-for-logs" not in nodes.log("c0")
