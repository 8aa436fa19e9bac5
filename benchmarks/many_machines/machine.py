"""One machine's part in a series of runs. Start it on every machine, with the same arguments but
for --index. After a power cut, start it in the same way: it goes on with the run that was cut.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import asdict
from pathlib import Path
from threading import Event, Thread

import hub
from spec import LOST, Record, Spec, read

WORKER = Path(__file__).resolve().with_name("worker.py")
SPARELINE = Path(sys.executable).with_name("spareline")
PORTS_PER_RUN = 8


class Run:
    """The processes of one run on one machine. The coordinators have the first indexes."""

    def __init__(self, options: argparse.Namespace, index: int, nth: int, spec: Spec) -> None:
        self.options, self.index, self.spec = options, index, spec
        self.name, self.machine = f"{nth:02}-{spec.system}", f"m{index}"
        self.addresses = options.coordinators + options.workers
        self.group = index - len(options.coordinators)
        self.hub, self.port = (self.addresses[0], options.port), options.port + 1
        self.port += PORTS_PER_RUN * nth
        self.out = options.out / self.name / self.machine
        self.data = options.data / self.name / self.machine
        self.is_resumed = self.out.exists()
        self.deadline = time.monotonic() + options.limit_s
        self._stack = ExitStack()

    def carry_out(self) -> None:
        if (self.out / "ended").exists():
            return
        for folder in (self.out, self.data):
            folder.mkdir(0o700, parents=True, exist_ok=True)
        (self.out / "spec.json").write_text(json.dumps(asdict(self.spec)))
        record, has_ended = Record(self.out / "machine.jsonl"), Event()
        with self._stack:
            self._stack.callback(has_ended.set)
            if not self.is_resumed:
                self._meet("start")
            record.write("start")
            Thread(target=self._sample, args=(record, has_ended), daemon=True).start()
            try:
                self._coordinate() if self.group < 0 else self._work()
            except (subprocess.SubprocessError, TimeoutError) as error:
                record.write("gave_up", why=str(error)[-200:])
                print(f"{self.name} on {self.machine}: {error}", file=sys.stderr)
            self._meet("end")
        (self.out / "ended").touch()
        shutil.rmtree(self.data, ignore_errors=True)

    def _meet(self, barrier: str) -> None:
        # The others may need their whole limit before they give a run up.
        deadline = self.deadline + self.options.limit_s
        hub.wait(self.hub, f"{self.name}-{barrier}", self.machine, len(self.addresses), deadline)

    def _sample(self, record: Record, has_ended: Event) -> None:
        sent = Path(f"/sys/class/net/{self.options.interface}/statistics/tx_bytes")
        while not has_ended.wait(0.2):
            ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
            disks = Path("/proc/diskstats").read_text().splitlines()
            record.write(
                "load",
                cpu_s=(sum(ticks[:3]) + sum(ticks[5:7])) / 100,
                stolen_s=ticks[7] / 100,
                disk_s=max(int(it.split()[12]) for it in disks) / 1000,
                sent_mb=round(int(sent.read_text()) / 1e6, 2),
            )
            if answer := hub.ask(self.hub):
                record.write("clock", offset_s=answer.offset_s, round_trip_s=answer.round_trip_s)

    def _coordinate(self) -> None:
        spec = self.spec
        if spec.system == "spareline":
            table = [f"name={self.name}", f"groups={spec.groups}", "min_groups=2"]
            table += [f"hosts_per_group={spec.ranks}", f"hosts_per_domain={spec.ranks}"]
            table += self.options.set
            command = [SPARELINE, "coordinator", f"--name=c{self.index}"]
            command += [f"--history={self.out}/coordinator.history"]
            self._start([*command, *(f"--set={it}" for it in table)])
            if self.index == 0 and not self.is_resumed:
                self._finish([self._start([SPARELINE, "init"])])
        elif spec.system == "torchft" and self.index == 0:
            command = [SPARELINE.with_name("torchft_lighthouse"), "--quorum_tick_ms=10"]
            bind = f"--bind=0.0.0.0:{self.port}"
            self._start([*command, bind, f"--min_replicas={spec.groups}"])

    def _work(self) -> None:
        # Every machine gets the same arguments, as in a real job. Others are each checked anew.
        spec, command = self.spec, [WORKER, "."]
        if spec.system == "spareline":
            is_spare, first_step = self.group >= spec.groups, f"{self.name}-step"
            # Spares come last, so that every system trains on the same machines.
            if is_spare and not self.is_resumed:
                hub.wait(self.hub, first_step, "", 1, self.deadline)
            launch = [SPARELINE, "launch", "--trusted-network", f"--hosts={spec.ranks}"]
            launch += [f"--machine={self.machine}", f"--record={self.out}"]
            launch += [f"--zone=site{spec.site_of(self.group)}"] * (spec.sites > 1)
            launcher = self._start([*launch, f"--python={sys.executable}", *command])
            while self.group == 0 and launcher.poll() is None and time.monotonic() < self.deadline:
                if any(it["event"] == "step" for it in read(self.out, "rank*.jsonl")):
                    hub.wait(self.hub, first_step, self.machine, 1, self.deadline)
                    break
                time.sleep(0.5)
            while spec.lose_at and launcher.poll() is None and time.monotonic() < self.deadline:
                if (self.out / LOST).exists():
                    return launcher.send_signal(signal.SIGSTOP)
                time.sleep(0.05)
            self._finish([launcher])
        elif self.group < spec.groups:
            master = self.addresses[0] if spec.system == "torchft" else self.options.workers[0]
            workers = [
                self._start(
                    [sys.executable, *command],
                    MASTER_ADDR=master,
                    MASTER_PORT=self.port,
                    WORLD_SIZE=spec.groups * spec.ranks,
                    RANK=self.group * spec.ranks + rank,
                    LOCAL_RANK=rank,
                )
                for rank in range(spec.ranks)
            ]
            self._finish(workers)

    def _start(self, command: list, **more: object) -> subprocess.Popen:
        coordinators = enumerate(self.options.coordinators)
        variables = {
            "OMP_NUM_THREADS": 1,
            "GLOO_SOCKET_IFNAME": self.options.interface,
            "BENCHMARK_ADDRESS": self.addresses[self.index],
            "SPARELINE_COORDINATORS": ",".join(
                f"c{n}={a}:{self.port + n}" for n, a in coordinators
            ),
            "SPARELINE_CREDENTIALS": self.options.credentials,
            "SPARELINE_DIR": self.data,
            # What a Spareline worker sets for itself. It saves any system page faults.
            "MALLOC_TOP_PAD_": 64 << 20,
            "MALLOC_MMAP_THRESHOLD_": 32 << 20,
            "MALLOC_TRIM_THRESHOLD_": 2**31 - 1,
        }
        environment = os.environ | {k: str(v) for k, v in (variables | more).items()}
        with (self.out / "output.log").open("a") as log:
            process = subprocess.Popen(
                command,
                cwd=self.out,
                env=environment,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._stack.callback(_kill, process)
        return process

    def _finish(self, processes: list[subprocess.Popen]) -> None:
        for process in processes:
            if status := process.wait(self.deadline - time.monotonic()):
                raise subprocess.CalledProcessError(status, process.args)


def _kill(process: subprocess.Popen) -> None:
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def _options() -> argparse.Namespace:
    def addresses(text: str) -> list[str]:
        return text.split(",")

    def absolute(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("runs", nargs="+", metavar="SYSTEM[,KEY=VALUE...]", help="spec.py has the systems and keys")
    add("--each", default="", metavar="KEY=VALUE,...", help="keys that all runs share")
    add("--coordinators", type=addresses, default=["127.0.0.1"], metavar="HOST,...")
    add("--workers", type=addresses, default=["127.0.0.1"] * 3, metavar="HOST,...",
        help="a machine for each group, and then the spares")  # fmt: skip
    add("--index", type=int, help="this machine's place in those two lists; without it, play all")
    add("--interface", default="lo", help="the network interface that has this machine's address")
    add("--port", type=int, default=7400, help=f"the first of {PORTS_PER_RUN} for each run")
    add("--credentials", type=absolute, required=True, help="from `spareline credentials`")
    add("--out", type=absolute, required=True, help="for the records; a power cut must spare it")
    add("--data", type=absolute, required=True, help="for Spareline's files, on a local disk")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a key of [run]")
    add("--limit-s", type=float, default=600, help="a run that takes longer is given up")
    options = parser.parse_args()
    options.specs = []
    for system, *keys in (run.split(",") for run in options.runs):
        try:
            spec = Spec.parse([system, *filter(None, options.each.split(",")), *keys])
        except (TypeError, ValueError) as error:
            parser.error(str(error))
        if not 2 <= spec.groups <= len(options.workers):
            parser.error("a run needs two groups or more, and a machine in --workers for each")
        options.specs.append(spec)
    return options


def main() -> None:
    options = _options()

    def play(index: int) -> None:
        for nth, spec in enumerate(options.specs):
            Run(options, index, nth, spec).carry_out()

    count = len(options.coordinators + options.workers)
    indexes = range(count) if options.index is None else [options.index]
    if 0 in indexes:
        address = (options.coordinators[0], options.port)
        Thread(target=hub.serve, args=(address,), daemon=True).start()
    with ThreadPoolExecutor(len(indexes)) as pool:
        list(pool.map(play, indexes))
    time.sleep(2)  # The others may still be asking the hub about the last barrier.


if __name__ == "__main__":
    main()
