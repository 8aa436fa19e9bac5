"""One coordinator with credentials, and scripts or launchers that join it."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

from .processes import SPARELINE, free_port, of_each_thread
from .run import PATIENCE_S, SCRIPT, Cluster


class SecuredCluster(Cluster):
    """Nodes that are started one by one, with credentials, as on separate machines."""

    def __init__(self, out: Path) -> None:
        super().__init__(out)
        self.nodes: dict[str, subprocess.Popen] = {}
        self.access = {"SPARELINE_COORDINATORS": f"c0=127.0.0.1:{free_port()}"}
        self.access["SPARELINE_CREDENTIALS"] = str(out / "keys")
        subprocess.run([SPARELINE, "credentials", out / "keys"], check=True, capture_output=True)
        (self.dir / "history").mkdir(parents=True)

    def deploy(self, hosts: int, script_options: str, **run: int) -> None:
        """`run` has the keys of the `[run]` table."""
        described = {"groups": run["groups"], "ranks": 1, "min_groups": 1}
        (self.dir / "run.json").write_text(json.dumps(described))
        run = {"min_groups": 1} | run
        options = [f"--store={self.dir / 'store'}", *(f"--set={k}={v}" for k, v in run.items())]
        self.launcher = self._spawn("c0", SPARELINE, "coordinator", *options)
        self.command("init")
        for index in range(hosts):
            self._spawn(f"h{index}", sys.executable, SCRIPT, self.out, *script_options.split())

    def _spawn(self, name: str, *command: object) -> subprocess.Popen:
        environment = os.environ | self.access | {"OMP_NUM_THREADS": "1"}
        environment |= {"SPARELINE_NAME": name, "SPARELINE_DOMAIN": name}
        environment["SPARELINE_DIR"] = str(self.dir / "nodes" / name)
        environment["SPARELINE_HISTORY"] = str(self.dir / f"history/{name}.jsonl")
        with open(self.out / "output", "a") as log:
            self.nodes[name] = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        return self.nodes[name]

    def pids(self) -> dict[str, int]:
        return {name: node.pid for name, node in self.nodes.items()}

    def thread_names(self, node: str) -> set[str]:
        return set(of_each_thread(self.nodes[node].pid, "comm"))

    def stop(self) -> None:
        self.command("stop", "--wait")
        (self.dir / "steps.jsonl").write_text(self.command("log", "--json"))
        for node in self.nodes.values():
            if node is not self.launcher:
                assert node.wait(PATIENCE_S) in (0, -signal.SIGKILL), self.output()

    def close(self) -> None:
        for node in self.nodes.values():
            node.kill()
            node.wait()


class Machines(SecuredCluster):
    """A coordinator, and launchers that have only a host's credentials."""

    def begin(self, *settings: str) -> None:
        self.start_coordinator(*settings)
        self.command("init")

    def start_coordinator(self, *settings: str) -> None:
        self.launcher = self._spawn(
            "c0", SPARELINE, "coordinator", *(f"--set={it}" for it in settings)
        )

    def add(self, name: str, hosts: int, *script: object) -> subprocess.Popen:
        (keys := self.out / f"{name}.keys").mkdir()
        for file in ("ca.pem", "host.pem"):
            (keys / file).symlink_to(self.out / "keys" / file)
        options = ["--machine", name, "--hosts", str(hosts), "--credentials", keys]
        return self._spawn(name, SPARELINE, "launch", *options, "--record", self.dir, *script)

    def processes(self, machine: str) -> set[int]:
        pid = self.nodes[machine].pid
        return set(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))
