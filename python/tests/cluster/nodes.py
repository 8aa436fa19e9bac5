"""Coordinators, hosts and launchers that are started one by one, from a `run.toml`."""

import json
import shutil
import signal
import subprocess
import sys
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from .processes import PROGRAM, Lab, Result, free_port, kill, wait
from .switches import Switches


class Nodes:
    """The hosts are simulated, unless there is a `script`, which gets the lab's folder.

    They are named `h<group>-<rank>` and have those slots, unless `hosts` names them. Any other
    name that is started is a host without a slot. `run` has the keys of the `[run]` table.
    """

    def __init__(
        self,
        lab: Lab,
        name: str = "run",
        *,
        coordinators: int = 1,
        hosts: Sequence[str] | None = None,
        parameters: int = 10_000,
        step_ms: int = 100,
        script: Path | None = None,
        address: str = "127.0.0.1",
        has_store: bool = True,
        has_switches: bool = False,
        has_credentials: bool = False,
        **run: object,
    ) -> None:
        self.lab, self.name, self.address, self.script = lab, name, address, script
        self.dir = lab.dir / name
        self.dir.mkdir(exist_ok=True)
        self.run = {"name": name, "groups": 2, "hosts_per_group": 1, "min_groups": 1} | run
        self.store = self.run.setdefault("store", self.dir / "store") if has_store else None
        self.ports = {f"c{index}": free_port() for index in range(coordinators)}
        self.coordinators = list(self.ports)
        groups, ranks = range(self.run["groups"]), range(self.run["hosts_per_group"])
        self.slots = {} if hosts else {f"h{g}-{r}": f"g{g}r{r}" for g in groups for r in ranks}
        self.hosts = list(hosts or self.slots)
        self.model = [f"--parameters={parameters}", f"--compute-ms={step_ms}"]
        #: What follows each node's command, and what precedes it, whenever it starts.
        self.flags: dict[str, list] = defaultdict(list)
        self.prefixes: dict[str, list] = defaultdict(list)
        self.processes: dict[str, subprocess.Popen] = {}
        self.config = self.write_config()
        #: How a node or a command finds the run.
        self.access = ["--config", self.config]
        self.switches = Switches(self.dir / "hooks") if has_switches else None
        if has_credentials:
            self.keys = self.dir / "keys"
            lab.cli("credentials", self.keys).must()
            self.access += ["--credentials", self.keys]

    def write_config(self, file: str = "run.toml", ports: dict[str, int] | None = None) -> Path:
        lines = ["[run]"]
        for key, value in self.run.items():
            if isinstance(value, dict):
                lines += [f"{key}.{inner} = {json.dumps(it)}" for inner, it in value.items()]
            else:
                lines.append(f"{key} = {json.dumps(value, default=str)}")
        lines += ["[coordinators]"] * bool(self.ports)
        lines += [f'{c} = "{self.address}:{port}"' for c, port in (ports or self.ports).items()]
        (self.dir / file).write_text("\n".join(lines) + "\n")
        return self.dir / file

    def addresses(self, ports: dict[str, int]) -> str:
        return ",".join(f"{name}={self.address}:{port}" for name, port in ports.items())

    # Processes

    def folder(self, node: str) -> Path:
        return self.dir / node

    def log(self, node: str) -> str:
        return self.lab.log(f"{self.name}/{node}")

    def _spawn(self, node: str, *command: object, **options) -> subprocess.Popen:
        command = (*self.prefixes[node], *command)
        self.processes[node] = self.lab.spawn(f"{self.name}/{node}", *command, **options)
        return self.processes[node]

    def start(self, *nodes: str, flags: Sequence = (), access: Sequence = (), **options) -> None:
        for node in nodes:
            if node in self.ports:
                role = ["coordinator"]
            elif self.script:
                self._start_script(node)
                continue
            else:
                role = ["host", *self.model]
                role += ["--slot", self.slots[node]] if node in self.slots else []
            own = ["--name", node, "--dir", self.folder(node), *(access or self.access)]
            if self.switches:
                own += ["--hooks", self.switches.path, "--history", self.dir / f"{node}.jsonl"]
            self._spawn(node, PROGRAM, *role, *own, *self.flags[node], *flags, **options)

    def _start_script(self, node: str) -> None:
        env = {f"SPARELINE_{key}": node for key in ("NAME", "DOMAIN", "MACHINE")}
        env |= {"SPARELINE_DIR": self.folder(node), "SPARELINE_GROUPS": self.run["groups"]}
        env |= {"SPARELINE_COORDINATORS": self.addresses(self.ports), "PYTHONUNBUFFERED": 1}
        self._spawn(node, sys.executable, self.script, self.lab.dir, *self.flags[node], env=env)

    def launch(self, machine: str, hosts: int, *script: object, **options) -> subprocess.Popen:
        own = ["--machine", machine, "--dir", self.folder(machine), "--hosts", hosts]
        own += ["--python", sys.executable, *self.access]
        return self._spawn(machine, PROGRAM, "launch", *own, *script, **options)

    def is_running(self, node: str) -> bool:
        return node in self.processes and self.processes[node].poll() is None

    def have_left(self) -> bool:
        return not any(map(self.is_running, self.hosts))

    def send(self, number: signal.Signals, *nodes: str) -> None:
        for node in nodes:
            self.processes[node].send_signal(number)

    def kill(self, *nodes: str) -> None:
        kill(*(self.processes[node] for node in nodes))

    def restart(self, *nodes: str) -> None:
        self.kill(*nodes)
        self.start(*nodes)

    def terminate(self, *nodes: str) -> None:
        self.send(signal.SIGTERM, *nodes)
        for node in nodes:
            self.processes[node].wait(30)

    def wipe(self, *nodes: str) -> None:
        for node in nodes:
            shutil.rmtree(self.folder(node))

    def close(self) -> None:
        self.kill(*self.processes)

    # Commands

    def cli(self, *words: object, access: Sequence = (), seconds: float = 60) -> Result:
        return self.lab.cli(*words, *(access or self.access), seconds=seconds)

    def must(self, *words: object) -> str:
        return self.cli(*words).must()

    def status(self) -> dict:
        return json.loads(self.cli("status", "--json", seconds=10).out or "{}")

    def step(self) -> int:
        return self.status().get("step") or 0

    def state(self) -> str | None:
        return self.status().get("state")

    def says(self) -> str:
        status = self.status()
        return f"{status.get('state')}: {status.get('summary')}; {status.get('warnings')}"

    def commits(self) -> list[dict]:
        return [json.loads(line) for line in self.must("log", "--json").splitlines()]

    def checkpoints(self) -> list[dict]:
        return self.lab.checkpoints(*self.access)

    def save(self) -> int:
        """Saves in every tier, and returns the step."""
        return int(self.must("checkpoint", "save", *(["--durable"] if self.store else [])))

    def newest(self, tier: str) -> int:
        return (self.status().get("checkpoints", {}).get(tier) or {}).get("step") or 0

    # Progress

    def begin(self) -> None:
        self.start(*self.coordinators)
        self.must("init")

    def up(self, *spares: str, step: int = 10) -> None:
        self.begin()
        self.start(*self.hosts, *spares)
        self.reach(step)

    def reach(self, step: int, seconds: float = 60) -> None:
        assert wait(lambda: self.step() >= step, seconds), f"no step {step}: {self.says()}"

    def trains(self, steps: int = 5, seconds: float = 30) -> bool:
        target = self.step() + steps
        return wait(lambda: self.step() >= target, seconds)

    def reach_checkpoint(self, step: int) -> None:
        """Waits until the last tier has a checkpoint of this step or a later one."""
        tier = "store" if self.store else "disks"
        assert wait(lambda: self.newest(tier) >= step, 60), f"none of step {step}: {self.says()}"
