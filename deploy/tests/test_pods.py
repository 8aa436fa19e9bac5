"""Runs the chart's own commands and probes as processes, each pod on a loopback address."""

import functools
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from chart import CHART, needs_helm, render

pytestmark = [
    needs_helm,
    pytest.mark.skipif(
        sys.platform != "linux" or not shutil.which("curl"), reason="needs all of 127/8, and curl"
    ),
]

objects = functools.cache(render)
WORKLOADS = [
    "StatefulSet/spareline-coordinator",
    "StatefulSet/spareline-host",
    "Deployment/spareline-operator",
]
# Another network for each process, so that two test runs do not meet at the fixed ports.
NETWORK = f"127.{os.getpid() % 250 + 2}.{os.getpid() // 250 % 250}"


def replicas(workload: dict) -> int:
    asked_of_the_keeper = workload["metadata"].get("annotations", {}).get("spareline/replicas")
    return int(asked_of_the_keeper or workload["spec"].get("replicas", 1))


def without_dns(text: str) -> str:
    name = r"spareline-coordinator-(\d)\.spareline-coordinator"
    return re.sub(name, lambda match: f"{NETWORK}.{int(match[1]) + 1}", text)


class Pod:
    def __init__(self, spareline: Path, keys: Path, workload: dict, nth: int, ip: str) -> None:
        self.name, self.ip = f"{workload['metadata']['name']}-{nth}", ip
        self.root = keys.parent / self.name
        spec = workload["spec"]["template"]["spec"]
        self.container = spec["containers"][0]
        self.mount(spec["volumes"], keys)
        fields = {"metadata.name": self.name, "status.podIP": ip, "spec.nodeName": f"node{nth}"}
        self.env = {"SPARELINE_PYTHON": sys.executable}
        for variable in self.container["env"]:
            value = variable.get("value") or fields[variable["valueFrom"]["fieldRef"]["fieldPath"]]
            self.env[variable["name"]] = self.expand(value)
        self.command = [spareline, *map(self.expand, self.container["args"])]
        self.process = subprocess.Popen(self.command, env=self.env)

    def restart(self, *, with_an_empty_volume: bool) -> None:
        self.process.kill()
        self.process.wait()
        if with_an_empty_volume:
            shutil.rmtree(self.expand("/var/lib/spareline/data"))
        self.process = subprocess.Popen(self.command, env=self.env)

    def mount(self, volumes: list[dict], keys: Path) -> None:
        sources = {volume["name"]: volume for volume in volumes}
        for mount in self.container["volumeMounts"]:
            folder, source = (
                Path(f"{self.root}{mount['mountPath']}"),
                sources.get(mount["name"], {}),
            )
            folder.mkdir(parents=True)
            for item in source.get("secret", {}).get("items", []):
                shutil.copy(keys / item["key"], folder / item["path"])
            if "configMap" in source:
                files = objects()[f"ConfigMap/{source['configMap']['name']}"]["data"]
                for file, text in files.items():
                    (folder / file).write_text(without_dns(text))

    def expand(self, text: str) -> str:
        text = text.replace("/opt/spareline", str(CHART.parents[2]))
        text = re.sub(r"/(etc|var/lib)/spareline", lambda match: f"{self.root}{match[0]}", text)
        text = re.sub(r"\$\((\w+)\)", lambda match: self.env[match[1]], text)
        return without_dns(text).replace("0.0.0.0", self.ip)

    def passes(self, probe: str) -> bool:
        command = map(self.expand, self.container[probe]["exec"]["command"])
        in_the_pod = ["--noproxy", "*", "--connect-to", f"localhost::{self.ip}:"]
        return subprocess.run([*command, *in_the_pod], capture_output=True).returncode == 0


@pytest.fixture
def pods(spareline, tmp_path):
    subprocess.run([spareline, "credentials", tmp_path / "keys"], check=True)
    pods: list[Pod] = []
    try:
        # Of the operator's pod, this runs the command with which its keeper begins the run.
        for workload in (objects()[name] for name in WORKLOADS):
            for nth in range(replicas(workload)):
                ip = f"{NETWORK}.{len(pods) + 1}"
                pods.append(Pod(spareline, tmp_path / "keys", workload, nth, ip))
        yield {pod.name: pod for pod in pods}
    finally:
        for pod in pods:
            pod.process.kill()
            pod.process.wait()


def test_the_pods_train_pass_their_probes_and_leave_on_sigterm(
    pods, spareline, tmp_path, wait_until
):
    def status() -> dict:
        access = ["--coordinators", pods["spareline-host-0"].env["SPARELINE_COORDINATORS"]]
        access += ["--credentials", tmp_path / "keys"]
        asked = subprocess.run(
            [spareline, "status", "--hosts", "--json", *access], stdout=subprocess.PIPE
        )
        return json.loads(asked.stdout or "{}")

    def trains_beyond(step: int) -> bool:
        now = status()
        return now.get("state") == "training" and now["step"] > step

    wait_until("it trains", lambda: trains_beyond(3))
    assert pods["spareline-operator-0"].process.wait(timeout=120) == 0
    for pod in (pod for pod in pods.values() if "coordinator" in pod.name):
        wait_until(f"{pod.name} is ready", lambda pod=pod: pod.passes("readinessProbe"))
        assert pod.passes("livenessProbe")

    before = status()
    holder = next(host["name"] for host in before["hosts"] if host["slot"])
    machine = next(host["machine"] for host in before["hosts"] if host["name"] == holder)
    assert machine == f"node{holder.split('-')[2]}", "a cordon must stay with the node"
    for name in [holder.removesuffix("-0"), before["leader"]]:
        pods[name].process.terminate()
        assert pods[name].process.wait(timeout=120) == 0
    step = status().get("step", before["step"])
    wait_until("it trains on", lambda: trains_beyond(step + 3))

    hosts = [pod.process for pod in pods.values() if "host" in pod.name]
    for host in hosts:
        host.terminate()
    assert [host.wait(timeout=120) for host in hosts] == [0] * len(hosts)
    wait_until("it has stopped", lambda: status().get("state") == "stopped")

    coordinators = [pod for pod in pods.values() if "coordinator" in pod.name]

    def restart_the_coordinators(*, with_empty_volumes: bool) -> None:
        for pod in coordinators:
            pod.process.kill()
        for pod in coordinators:
            pod.restart(with_an_empty_volume=with_empty_volumes)

    # The keeper brings hosts back only when a leader has taken `spareline resume`.
    restart_the_coordinators(with_empty_volumes=False)
    wait_until("one leads without any host", lambda: status().get("leader"))
    assert status()["state"] == "stopped"

    restart_the_coordinators(with_empty_volumes=True)
    wait_until("they wait, and do not begin anew", lambda: status().get("has_no_log"))
