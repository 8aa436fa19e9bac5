"""Real PyTorch runs get random changes of plan amid bad batches, kills, pauses and blackouts.

Features break where they meet, so each round gives one command and strikes before it has taken full
effect. In the end, the last weights and those of every pinned checkpoint must be, bit for bit, what
one plain PyTorch process gets from the step log. A command may fail, but if it succeeds it is true.

`make test` plays one short seed, and `make test-random` plays many long ones. A seed decides what
is done, but not the moment at which it lands.
"""

import os
import random
import shutil
import signal
import subprocess
import time
from contextlib import suppress

import pytest
import torch
from safetensors.torch import load_file

from cluster import PATIENCE_S, SPARELINE, Cluster, lines
from plan_reference import follow

FIRST, _, END = os.environ.get("SEEDS", "0..1").partition("..")
IS_LONG = "SEEDS" in os.environ
BAD_EVERY = 17


class Play:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.dice = cluster, random.Random(seed)
        self.groups = self.size = 2 + seed // 3 % 2
        self.ranks = 2 if seed % 3 == 2 else 1
        self.settings = [(0.01, 0.5)]
        self.pins: list[int] = []
        #: The targets of the rewinds that were confirmed.
        self.rewinds: list[int] = []

    def start(self, options: str = "") -> None:
        lr, clip_norm = self.settings[-1]
        script = f"--lr {lr} --clip-norm {clip_norm} --bad-every {BAD_EVERY}"
        self.cluster.start(options, script + " --fsdp --catch" * (self.ranks > 1))

    def begin(self) -> None:
        self.start(
            f"--groups {self.groups} --hosts-per-group {self.ranks}"
            f" --spares {self.dice.choice([0, 1])}"
            f" --checkpoint-every {self.dice.choice([0, 4, 15])}"
            f" --stored-sums {self.dice.choice(['auto', 'sync', 'off'])}"
            " --keep-last 5 --set checks.skip_budget=0.5 --set timeouts.step_retry_s=2"
        )
        self.train()

    def train(self) -> None:
        target = max(self.cluster.commits(), default=0) + self.dice.randint(2, 8)
        self.cluster.until(f"step {target}", lambda: target in self.cluster.commits())

    def pin(self) -> None:
        step = int(self.cluster.command("checkpoint", "save"))
        if self.order("checkpoint", "pin", step):
            self.pins.append(step)

    def rewind(self) -> None:
        step = self.dice.choice([*self.pins, int(self.cluster.command("checkpoint", "save"))])
        self.train()
        if self.order("rewind", "--to", step):
            self.rewinds.append(step)

    def resize(self) -> None:
        # A lone host that no longer has a spare could complete no checkpoint.
        sizes = range(1 if self.ranks > 1 else 2, 6 - self.ranks)
        self.size = self.dice.choice([it for it in sizes if it != self.size])
        if self.order("resize", "--groups", self.size):
            self.cluster.train(groups=self.size, steps=1)

    def change_settings(self) -> None:
        self.cluster.stop()
        self.settings.append((self.dice.uniform(0.001, 0.02), self.dice.choice([0.1, 0.5])))
        print("new settings", self.settings[-1])
        self.start("--new-settings")

        def is_logged() -> bool:
            versions = [it.get("settings_version") for it in self.cluster.events("plan", "c*")]
            return len(self.settings) - 1 in versions

        self.cluster.until("the settings were logged", is_logged)
        self.strike()

    def order(self, *words: object) -> bool:
        """Gives a command, and strikes during it or just after. Returns whether it succeeded."""
        print("spareline", *words)
        environment = os.environ | self.cluster.access
        with subprocess.Popen([SPARELINE, *map(str, words)], env=environment) as command:
            try:
                # The short seed must make every change, so there the fault waits for the answer.
                if not IS_LONG or self.dice.random() < 0.5:
                    command.wait(PATIENCE_S)
                self.strike()
                assert IS_LONG or command.returncode == 0
                return command.wait(PATIENCE_S) == 0
            finally:
                command.kill()

    def strike(self) -> None:
        time.sleep(self.dice.choice([0, 0.05, 0.3, 1]) * self.dice.random())
        faults = [self.kill_hosts, self.kill_leader, self.pause_host, self.black_out]
        fault = self.dice.choice([*faults, self.black_out_twice, self.lose_a_disk])
        print(fault.__name__)
        fault()

    def hosts(self) -> list[str]:
        """They are in a random order."""

        def names() -> list[str]:
            return sorted(name for name in self.cluster.pids() if name.startswith("h"))

        running = self.cluster.until("a host was running", names)
        return random.Random(self.dice.random()).sample(running, len(running))

    def send(self, number: signal.Signals, name: str) -> None:
        # A resize may have just ended that process.
        with suppress(KeyError, ProcessLookupError):
            self.cluster.send(number, name)

    def kill_hosts(self) -> None:
        for name in self.hosts()[: self.dice.choice([1, 1, 2, 8])]:
            self.send(signal.SIGKILL, name)

    def kill_leader(self) -> None:
        self.send(signal.SIGKILL, self.cluster.leader())

    def pause_host(self) -> None:
        name = self.hosts()[0]
        self.send(signal.SIGSTOP, name)
        time.sleep(self.dice.uniform(0.2, 3))
        self.send(signal.SIGCONT, name)

    def black_out(self) -> None:
        self.cluster.black_out()
        self.start()

    def black_out_twice(self) -> None:
        """The second outage comes while the hosts load, or just after."""

        def loads() -> tuple[set[int], int]:
            restores = {it["id"] for it in self.cluster.events("restore", "c*")}
            return restores, len(self.cluster.events("restored"))

        self.cluster.black_out()
        before = loads()
        self.start()
        self.cluster.until("it began to load", lambda: loads() != before)
        self.black_out()

    def lose_a_disk(self) -> None:
        name = self.hosts()[0]
        self.cluster.black_out()
        shutil.rmtree(self.cluster.dir / "nodes" / name, ignore_errors=True)
        self.start()

    def check_weights(self, step: int) -> None:
        expected, _ = follow(
            self.cluster,
            self.groups,
            self.ranks,
            self.settings,
            until=step,
            is_bad=lambda position: (position + 1) % BAD_EVERY == 0,
        )
        # A tied weight is exported once.
        del expected["right.weight"]
        file, store = self.cluster.out / f"{step}.safetensors", self.cluster.dir / "store"
        self.cluster.command("checkpoint", "export", file, "--store", store, f"--step={step}")
        torch.testing.assert_close(load_file(file), dict(expected), rtol=0, atol=0)


@pytest.mark.parametrize("seed", range(int(FIRST), int(END)))
def test_the_weights_follow_the_log_through_random_changes_and_faults(cluster: Cluster, seed: int):
    play = Play(cluster, seed)
    play.begin()
    changes = [play.pin, play.rewind, play.resize, play.change_settings] * (3 if IS_LONG else 1)
    for change in play.dice.sample(changes, len(changes)):
        change()
        play.train()
    cluster.until("a batch was skipped", cluster.skipped)
    cluster.stop()

    log = lines(cluster.dir / "steps.jsonl")
    logged = iter([line["rewound_to"] for line in log if "rewound_to" in line])
    assert all(step in logged for step in play.rewinds), "a confirmed rewind is not in the log"
    for step in {*play.pins, len(log)}:
        play.check_weights(step)
    cluster.command("audit", cluster.dir)
    print(f"{len(log)} steps, {len(cluster.skipped())} skips, {len(play.rewinds)} rewinds")
