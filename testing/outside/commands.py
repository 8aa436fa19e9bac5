"""Gives an operator's commands while faults strike, and checks what each reply promised."""

import json
import math
import random
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from record import Record

TIMEOUT_S = 15
# The exit code of a request that was refused, and so must have changed nothing.
REFUSED = 2


@dataclass
class Reply:
    """One command. If it timed out, `exit_code` is None and its effect is unknown."""

    words: list[str]
    asked_t: float
    t: float
    exit_code: int | None
    output: str
    errors: str

    @property
    def is_confirmed(self) -> bool:
        return self.exit_code == 0


class Operator:
    """Gives one command at a time, and keeps every reply."""

    def __init__(self, program: Path, config: Path, draw: random.Random):
        self.program, self.config, self.draw = program, config, draw
        self.replies: list[Reply] = []

    def ask(self, *words: str) -> Reply:
        command, asked_t = [self.program, *words, "--config", self.config], time.time()
        outcome: tuple[int | None, str, str] = (None, "", "")
        try:
            done = subprocess.run(
                command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False
            )
            outcome = (done.returncode, done.stdout, done.stderr)
        except subprocess.TimeoutExpired:
            pass
        self.replies.append(Reply(list(words), asked_t, time.time(), *outcome))
        return self.replies[-1]

    def give(self, command: str) -> None:
        """The word ANY in a command stands for a checkpoint that the run lists at that moment."""
        if "ANY" in command:
            listed = self.ask("checkpoint", "list", "--json")
            if not (listed.is_confirmed and (checkpoints := json.loads(listed.output))):
                return
            command = command.replace("ANY", str(self.draw.choice(checkpoints)["step"]))
        self.ask(*command.split())


def replies_to(replies: list[Reply], command: str) -> list[Reply]:
    return [reply for reply in replies if " ".join(reply.words).startswith(command)]


def saves_are_complete(record: Record, replies: list[Reply]) -> Iterator[str]:
    for reply in replies_to(replies, "checkpoint save"):
        if not reply.is_confirmed:
            continue
        step = int(reply.output)
        tier = "durable" if "--durable" in reply.words else "checkpoint"
        if not any(e["step"] == step and e["t"] <= reply.t for e in record.events(tier)):
            yield f"no coordinator had written a `{tier}` event for {reply}"
        # The last commit may not have reached the coordinator that was asked.
        head = max((s for s, t in record.commit_t.items() if t < reply.asked_t), default=0)
        if step < head - 1 and not record.origin_of(head) <= step <= head:
            yield f"the run was at step {head} already: {reply}"


def pins_are_kept(record: Record, replies: list[Reply]) -> Iterator[str]:
    in_store = {int(p.parent.name[5:]) for p in record.folder.glob("store/*/step-*/manifest.json")}
    uploaded = {event["step"] for event in record.events("durable")}
    for pin in replies_to(replies, "checkpoint pin"):
        if not pin.is_confirmed:
            continue
        step = int(pin.words[2])
        if step in uploaded - in_store:
            yield f"the store no longer has the checkpoint of {pin}"
        for listed in replies_to(replies, "checkpoint list"):
            # If no coordinator answers, the command lists the store alone, and says so.
            if listed.is_confirmed and listed.asked_t > pin.t and not listed.errors:
                pinned = [it["step"] for it in json.loads(listed.output) if it["pinned"]]
                if step not in pinned:
                    yield f"only {pinned} are pinned at {record.at(listed.t)}, after {pin}"


def rewinds_happen_once(record: Record, replies: list[Reply]) -> Iterator[str]:
    """Each confirmed rewind is in the log, and each rewind in the log has a command of its own."""
    logged = {step: to for step, to in record.rewinds.items() if step not in record.rollbacks}
    asked = [reply for reply in replies_to(replies, "rewind") if reply.exit_code != REFUSED]
    for reply in sorted(asked, key=lambda reply: not reply.is_confirmed):
        until_t = reply.t if reply.is_confirmed else math.inf
        matches = [
            step
            for step, to in logged.items()
            if to == int(reply.words[2]) and reply.asked_t <= record.commit_t[step] <= until_t
        ]
        if matches:
            del logged[matches[0]]
        elif reply.is_confirmed:
            yield f"the log has the rewinds {record.rewinds}, and none is that of {reply}"
    if logged:
        yield f"no command accounts for the rewinds {logged}"


def resizes_take_effect(record: Record, replies: list[Reply]) -> Iterator[str]:
    asked = [reply for reply in replies_to(replies, "resize") if reply.exit_code != REFUSED]
    for step, groups in record.resizes.items():
        if not any(int(r.words[2]) == groups and r.asked_t < record.commit_t[step] for r in asked):
            yield f"no command accounts for the {groups} groups from step {step} on"
    for reply, later in zip(asked, [*asked[1:], None], strict=False):
        if not reply.is_confirmed:
            continue
        # The step in flight still has the old size. A smaller run waits for a quorum of its own.
        groups, until_t = int(reply.words[2]), later.asked_t if later else math.inf
        steps = [step for step, t in sorted(record.commit_t.items()) if reply.t < t < until_t]
        able = [
            step
            for step in steps
            if sum(group < groups for group in record.log[step]) >= record.cluster["min_groups"]
        ]
        if len(able) > 3 and record.size_at(able[-1]) != groups:
            yield f"step {able[-1]} is one of {record.size_at(able[-1])} groups, after {reply}"


CHECKS = (saves_are_complete, pins_are_kept, rewinds_happen_once, resizes_take_effect)
