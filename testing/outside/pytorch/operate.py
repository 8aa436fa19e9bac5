"""Starts a PyTorch run, strikes it, gives it commands, and writes down every reply."""

import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

PROGRAMS = Path(sys.executable).parent
COORDINATORS = ("c0", "c1", "c2")
#: A run that has not recovered by then is taken never to.
PATIENCE_S = 150


class StuckError(Exception):
    pass


#: Only the fake GPU can lose its NIC, and it computes as the CPU does.
IS_GPU_FAKE = "FAKEGPU_DIR" in os.environ


@dataclass(frozen=True)
class Shape:
    """Consecutive seeds go through the combinations."""

    groups: int
    ranks: int
    has_s3: bool
    has_backend_reduction: bool
    #: Hosts that share a GPU exchange over Gloo.
    shares_gpu: bool

    @classmethod
    def of(cls, seed: int) -> "Shape":
        ranks = 2 if seed % 3 == 2 else 1
        return cls(3, ranks, seed % 2 == 1, seed % 5 in (1, 3), seed % 6 == 4)


def read_lines(*paths: Path) -> list[dict]:
    """A process may be killed in the middle of its last line."""
    return [json.loads(line) for path in paths for line in path.read_text().split("\n")[:-1]]


class Operator:
    def __init__(self, folder: Path, seed: int, device: str) -> None:
        self.folder, self.run, self.device = folder, folder / "run", device
        self.shape, self.dice = Shape.of(seed), random.Random(seed)
        self.has_fake_gpu = device == "cuda" and IS_GPU_FAKE
        self.groups, self.pins = self.shape.groups, []
        self.store = "s3://audit/runs" if self.shape.has_s3 else str(self.run / "store")
        self.environment = os.environ | {"SPARELINE_CONFIG": str(self.run / "run.toml")}
        self.environment["FAKEGPU_FAULTS"] = str(folder)
        self.processes = ExitStack()
        (folder / "diaries").mkdir(parents=True)

    def play(self, rounds: int) -> None:
        faults = [self.kill_host, self.pause_host, self.strike_a_return, self.strike_a_return]
        faults += [self.kill_leader, self.pause_majority, self.kill_lane, self.lose_a_disk]
        faults += [self.break_nic] * self.has_fake_gpu
        commands = [self.pin, self.rewind, self.resize, self.drain, self.upgrade, self.accept_loss]
        self.dice.shuffle(faults)
        self.dice.shuffle(commands)
        with self.processes:
            if self.shape.has_s3:
                self.serve_s3()
            sums = self.dice.choice(["auto", "sync", "off"])
            options = f"--groups {self.groups} --hosts-per-group {self.shape.ranks}"
            options += " --min-groups 2 --checkpoint-every 10 --set checks.sample_share=0.1"
            if self.shape.has_backend_reduction:
                options, sums = f"{options} --set reduction=backend", "sync"
            self.start(*options.split(), "--stored-sums", sums, "--store", self.store)
            self.recover()
            self.strike_one_group()
            for nth in range(rounds):
                # The fault lands while the command is still taking effect.
                for act in commands[nth % len(commands)], faults[nth % len(faults)]:
                    self.note("act", name=act.__name__)
                    act()
                self.recover()
            self.stop()
            shutil.copy(self.run / "steps.jsonl", self.folder / "log.jsonl")
            self.export("last")
            for step in self.pins:
                self.export(step, f"--step={step}")

    # Faults.

    def strike_one_group(self) -> None:
        """The run is at full strength and has no command to follow, so promise 3 applies."""
        faults = [self.kill_host, self.pause_host] + [self.break_nic] * self.has_fake_gpu
        before, began_t = self.restores(), time.time()
        (fault := self.dice.choice(faults))()
        self.recover()
        self.note("lone", name=fault.__name__, since=began_t, restores=self.restores() - before)

    def kill_host(self) -> None:
        self.send(signal.SIGKILL, self.dice.choice(self.workers()))

    def pause_host(self) -> None:
        self.pause(self.dice.uniform(1, 8), self.dice.choice(self.workers()))

    def strike_a_return(self) -> None:
        """A second fault comes while the first one's group gets the state."""
        self.recover()
        self.kill_host()
        deadline = time.time() + 20
        while time.time() < deadline and not any(
            it["slot"] and it["condition"] in ("standby", "resyncing")
            for it in self.status().get("hosts", [])
        ):
            time.sleep(0.02)
        time.sleep(self.dice.uniform(0, 1.5))
        self.dice.choice([self.kill_host, self.pause_host, self.kill_leader])()

    def break_nic(self) -> None:
        pid = self.until("a live host", lambda: self.pids().get(self.dice.choice(self.workers())))
        switch = self.folder / f"nic-{pid}"
        switch.touch()
        time.sleep(self.dice.uniform(2, 12))
        switch.unlink()

    def kill_leader(self) -> None:
        self.send(signal.SIGKILL, self.until("a leader", lambda: self.status().get("leader")))

    def pause_majority(self) -> None:
        self.until("all coordinators", lambda: all(map(self.pids().get, COORDINATORS)))
        self.send(signal.SIGSTOP, *(names := self.dice.sample(COORDINATORS, 2)))
        began_t = time.time()
        time.sleep(4)
        self.note("no-majority", since=began_t)
        self.send(signal.SIGCONT, *names)

    def kill_lane(self) -> None:
        self.send(signal.SIGKILL, *self.workers(self.dice.randrange(self.shape.ranks)))

    def lose_a_disk(self) -> None:
        name = self.dice.choice([*self.workers(), *COORDINATORS])
        self.black_out()
        shutil.rmtree(self.run / "nodes" / name)
        self.start()

    # Commands.

    def pin(self) -> None:
        saved = self.ask("checkpoint", "save", "--durable")
        if saved is not None and self.ask("checkpoint", "pin", int(saved)) is not None:
            self.pins.append(int(saved))

    def rewind(self) -> None:
        self.pin()
        self.recover()
        if self.pins:
            self.ask("rewind", "--to", self.dice.choice(self.pins))

    def resize(self) -> None:
        groups = 2 if self.groups == 3 and self.shape.ranks > 1 else 7 - max(self.groups, 3)
        if self.ask("resize", "--groups", groups) is not None:
            self.groups = groups

    def drain(self) -> None:
        self.send(signal.SIGTERM, self.dice.choice(self.workers()))

    def upgrade(self) -> None:
        """A release with another format reads only `stopped.cbor`, so the logs may be destroyed."""
        self.stop()
        for name in COORDINATORS:
            if (self.run / "nodes" / name / "stopped.cbor").exists():
                (self.run / "nodes" / name / "log.redb").write_bytes(self.dice.choice([b"", b"x"]))
        self.start()

    def accept_loss(self) -> None:
        """Every coordinator goes back to a backup, and only the store knows of later steps."""
        self.pin()
        self.black_out()
        for name in COORDINATORS:
            shutil.copytree(self.run / "nodes" / name, self.folder / "backup" / name)
        self.start()
        self.recover()
        if saved := self.ask("checkpoint", "save", "--durable"):
            self.black_out()
            for name in COORDINATORS:
                shutil.rmtree(self.run / "nodes" / name)
                shutil.move(self.folder / "backup" / name, self.run / "nodes" / name)
            began_t = time.time()
            self.start()
            time.sleep(20)
            self.note("behind", since=began_t)
            self.until("accept-loss", lambda: self.ask("accept-loss", "--yes") is not None)
            self.note("kept", steps=len(self.until("the log", self.log)))
            self.export(f"after-{int(saved)}")
            # The lost steps have retired sums, and checkpoints that the log takes to be stored.
            if self.shape.has_backend_reduction:
                self.until("a rollback or a replay", self.ends_the_wait)
                self.recover()
        shutil.rmtree(self.folder / "backup")

    def ends_the_wait(self) -> bool:
        """Gives the order to roll back if the status asks for it. Tells whether the run trains."""
        status = self.status()
        if "roll-back" in str(status.get("hint")):
            self.ask("roll-back")
        return status.get("state") in ("training", "reduced")

    def stop(self) -> None:
        self.ask("stop", "--wait")
        self.until("the launcher's exit", lambda: self.launcher.poll() is not None, may_end=True)
        self.note("exited", code=self.launcher.returncode)

    def export(self, name: object, *options: str) -> None:
        file = self.folder / f"export-{name}.safetensors"
        self.ask("checkpoint", "export", file, "--store", self.store, *options)

    # Means.

    def start(self, *options: str) -> None:
        script = [Path(__file__).with_name("client.py"), self.folder / "diaries"]
        script += ["--share-gpu"] * self.shape.shares_gpu
        run = [PROGRAMS / "spareline", "run", "--dir", self.run, "--python", sys.executable]
        (self.run / "nodes.json").unlink(missing_ok=True)
        self.launcher = self.spawn(*run, "--spares=1", *options, *script, "--device", self.device)

    def spawn(self, *command: object) -> subprocess.Popen:
        with (self.folder / f"{Path(command[0]).name}.log").open("a") as output:
            process = subprocess.Popen(command, env=self.environment, stdout=output, stderr=output)
        self.processes.callback(process.wait)
        self.processes.callback(process.kill)
        return process

    def serve_s3(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        url = f"http://127.0.0.1:{port}"
        self.environment |= {"AWS_ENDPOINT_URL": url, "AWS_REGION": "us-east-1"}
        self.environment |= {"AWS_ACCESS_KEY_ID": "audit", "AWS_SECRET_ACCESS_KEY": "audit"}
        self.environment["AWS_ALLOW_HTTP"] = "true"
        self.launcher = self.spawn(PROGRAMS / "moto_server", "--port", str(port))

        def make_bucket() -> object:
            with suppress(OSError):
                return urllib.request.urlopen(urllib.request.Request(f"{url}/audit", method="PUT"))

        self.until("the bucket", make_bucket)

    def black_out(self) -> None:
        # On a busy machine, a pid soon belongs to another process. A pidfd does not.
        with ExitStack() as opened:
            nodes = []
            for pid in self.pids().values():
                with suppress(OSError):
                    nodes.append(os.pidfd_open(pid))
                    opened.callback(os.close, nodes[-1])
            self.launcher.kill()
            self.launcher.wait()
            self.until("the end of all nodes", lambda: all(map(has_exited, nodes)), may_end=True)

    def recover(self) -> None:
        """Waits for three more steps with all groups, and notes the log as it is then."""
        known = len(self.until("the log", self.log, is_met=lambda log: log is not None))

        def is_whole(log: list[dict] | None) -> bool:
            return sum(len(it["groups"]) == self.groups for it in (log or [])[known:]) >= 3

        self.note("log", steps=self.until("full strength", self.log, is_met=is_whole))

    def until(self, what: str, look: Callable, *, is_met: Callable = bool, may_end: bool = False):
        deadline = time.monotonic() + PATIENCE_S
        while not is_met(found := look()):
            has_ended = self.launcher.poll() is not None and not may_end
            if has_ended or time.monotonic() > deadline:
                raise StuckError(f"waited in vain for {what}: {self.ask('status', '--hosts')}")
            time.sleep(0.5)
        return found

    def ask(self, *words: object, is_noted: bool = True) -> str | None:
        """The output of a command that succeeds."""
        command, asked_t = [PROGRAMS / "spareline", *map(str, words)], time.time()
        try:
            done = subprocess.run(
                command, env=self.environment, capture_output=True, text=True, timeout=PATIENCE_S
            )
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess(command, None, "", "")
        if is_noted:
            reply = {"code": done.returncode, "output": done.stdout, "errors": done.stderr}
            self.note("reply", words=command[1:], since=asked_t, **reply)
        return done.stdout if done.returncode == 0 or words[0] == "status" else None

    def log(self) -> list[dict] | None:
        text = self.ask("log", "--json", is_noted=False)
        return None if text is None else [json.loads(line) for line in text.splitlines()]

    def status(self) -> dict:
        return json.loads(self.ask("status", "--json", is_noted=False) or "{}")

    def restores(self) -> int:
        return self.until("a leader", self.status, is_met=lambda it: it.get("current"))["restores"]

    def workers(self, rank: int | None = None) -> list[str]:
        def find() -> list[str]:
            hosts = [it for it in self.status().get("hosts", []) if it["slot"]]
            hosts = [it for it in hosts if rank in (None, it["slot"]["rank"])]
            return sorted(it["name"] for it in hosts if it["name"] in self.pids())

        return self.until("a host with a slot", find)

    def pids(self) -> dict[str, int]:
        with suppress(FileNotFoundError):
            nodes = json.loads((self.run / "nodes.json").read_text())
            return {node["name"]: node["pid"] for node in nodes if node["alive"]}
        return {}

    def send(self, number: signal.Signals, *names: str) -> None:
        self.note("signal", name=number.name, nodes=names)
        for name in names:
            with suppress(KeyError, ProcessLookupError):
                os.kill(self.pids()[name], number)

    def pause(self, seconds: float, name: str) -> None:
        self.send(signal.SIGSTOP, name)
        time.sleep(seconds)
        self.send(signal.SIGCONT, name)

    def note(self, event: str, **fields: object) -> None:
        with (self.folder / "operator.jsonl").open("a") as diary:
            diary.write(json.dumps({"event": event, "t": time.time(), **fields}) + "\n")


def has_exited(pidfd: int) -> bool:
    return bool(select.select([pidfd], [], [], 0)[0])
