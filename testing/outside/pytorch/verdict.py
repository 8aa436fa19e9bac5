"""Checks what the scripts and the operator were told against the promises.

It reads their diaries, the printed log and the exported files, and none of the nodes' histories.
"""

import copy
import re
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

import torch
from operate import Shape, read_lines
from recipe import Model, Training
from safetensors.torch import load_file

MIN_GROUPS = 2
PROMISED_S = 30
ONE_GROUP_FAULTS = ("kill_host", "pause_host", "break_nic")


class Record:
    def __init__(self, folder: Path, shape: Shape, device: str) -> None:
        self.folder, self.shape, self.device = folder, shape, device
        self.log = read_lines(folder / "log.jsonl")
        self.notes = read_lines(folder / "operator.jsonl")
        self.told = sorted(read_lines(*folder.glob("diaries/*")), key=lambda it: it["t"])
        #: For each `accept-loss`, when the disks went back and how many steps they had.
        self.losses = [
            (behind["since"], kept["steps"])
            for behind, kept in zip(self.noted("behind"), self.noted("kept"), strict=True)
        ]
        self.valid = [it for it in self.told if not self.is_given_up(it["t"], it["step"])]
        self.batches = {
            it["step"]: [at for at, _ in it["uses"]] for it in self.valid if "uses" in it
        }
        self.states = self._replay()
        self.rollbacks = {
            line["step"]: line["rolled_back_to"] for line in self.log if "rolled_back_to" in line
        }

    def noted(self, event: str) -> list[dict]:
        return [it for it in self.notes if it["event"] == event]

    def replies(self, *words: str) -> list[dict]:
        return [it for it in self.noted("reply") if tuple(it["words"][: len(words)]) == words]

    def is_given_up(self, t: float, step: int) -> bool:
        return any(t < lost_t and step > kept for lost_t, kept in self.losses)

    def fingerprint(self, step: int, rank: int) -> str:
        return self.states[step].fingerprint(lambda it: it.chunk(self.shape.ranks)[rank])

    def _replay(self) -> list[Training]:
        ranks = self.shape.ranks
        states = [Training(Model(ranks > 1).to(self.device))]
        for line in self.log:
            states.append(
                state := copy.deepcopy(
                    states[line.get("rewound_to", line.get("rolled_back_to", -1))]
                )
            )
            if not (batches := self.batches.get(line["step"])):
                continue
            sum(state.model(at, rank) for at in batches for rank in range(ranks)).backward()
            for weight in state.model.parameters():
                if weight.grad is not None:
                    # Given a number, CUDA would multiply by its inverse, which rounds differently.
                    weight.grad.div_(ranks).div_(weight.new_tensor(len(batches)))
            state.optimizer.step()
            state.optimizer.zero_grad()
            state.scheduler.step()
            state.after_update(len(batches))
        return states


def steps_commit_once(record: Record) -> Iterator[str]:
    if [line["step"] for line in record.log] != list(range(1, len(record.log) + 1)):
        yield "the log's steps are not 1, 2, 3 and so on"
    for seen in record.noted("log"):
        for line in seen["steps"]:
            step = line["step"]
            if not record.is_given_up(seen["t"], step) and [line] != record.log[step - 1 : step]:
                yield f"the log had {line}, and now has {record.log[step - 1 : step]}"
    for it in record.valid:
        if it["step"] > len(record.log):
            yield f"a script was told of a step that the log lacks: {it}"
        elif "uses" in it and [at for at, _ in it["uses"]] != record.batches[it["step"]]:
            yield f"a script was told {it}, and another of {record.batches[it['step']]}"


def weights_equal_a_replay(record: Record) -> Iterator[str]:
    """A gradient that went into a step came from the state before it, which is promise 4."""
    for it in record.valid:
        if it["event"] == "applied" or (step := it["step"]) > len(record.log):
            continue
        if it["event"] == "repeated":
            if not it["before"] == it["after"] == record.fingerprint(step, it["rank"]):
                yield f"a step was repeated on another state than its own: {it}"
            continue
        if not set(it["computed"]) & set(record.batches[step]):
            yield f"a script got the commit of a step that has none of its batches: {it}"
        if it["before"] != record.fingerprint(step - 1, it["rank"]):
            yield f"a gradient came from another state than the replay's: {it}"
        if it["after"] != record.fingerprint(step, it["rank"]):
            yield f"an update gave another state than the replay's: {it}"


def batches_are_used_once(record: Record) -> Iterator[str]:
    taken, is_resized, after = Counter(), False, [Counter()]
    for line in record.log:
        if "rolled_back_to" in line:
            taken = after[line["rolled_back_to"]].copy()
        batches = record.batches.get(line["step"], [])
        is_resized |= "resized_to" in line
        dealt = sorted(taken[group] * record.shape.groups + group for group in line["groups"])
        if len(batches) != len(line["groups"]) or (batches != dealt and not is_resized):
            yield f"{line} had the batches {batches}"
        taken.update(line["groups"])
        after.append(taken.copy())
    redone = {step for at, to in record.rollbacks.items() for step in range(to + 1, at)}
    uses = Counter(at for step in record.batches.keys() - redone for at in record.batches[step])
    if repeated := [at for at, count in uses.items() if count > 1]:
        yield f"the batches {repeated} were used twice"
    # Each group has come at least this far in its share, however the shares were dealt anew.
    first_unused = min(set(range(len(uses) + 1)) - uses.keys())
    if first_unused < min(taken[group] for group in range(MIN_GROUPS)) // 2:
        yield f"batch {first_unused} was never used"
    for it in record.valid:
        if any(count != record.shape.ranks for _, count in it.get("uses", [])):
            yield f"a batch does not count once for each rank: {it}"


def nothing_commits_without_a_quorum(record: Record) -> Iterator[str]:
    for line in record.log:
        if len(line["groups"]) < MIN_GROUPS and not {"rewound_to", "rolled_back_to"} & line.keys():
            yield f"{line} has no quorum"
    # One step may have been committed and not yet applied, and a second may have been on its way.
    for event, allowed in ("no-majority", 2), ("behind", 0):
        for span in record.noted(event):
            known = {it["step"] for it in record.valid if it["t"] < span["since"]}
            steps = {it["step"] for it in record.told if span["since"] < it["t"] < span["t"]}
            if len(new := steps - known) > allowed:
                yield f"scripts were told of the steps {sorted(new)} during {span}"


def one_failure_costs_under_30_s_and_no_rollback(record: Record) -> Iterator[str]:
    spans = [(it, it["since"], it["t"]) for it in record.noted("lone")]
    for act, following in pairwise(it for it in record.notes if it["event"] in ("act", "log")):
        earlier = [it["name"] for it in record.noted("act") if it["t"] < act["t"]]
        is_alone = earlier[-1:] == ["pin"]
        if act.get("name") in ONE_GROUP_FAULTS and is_alone and record.shape.ranks == 1:
            spans.append((act, act["t"], following["t"]))
    for fault, start, stop in spans:
        times = [it["t"] for it in record.told if start < it["t"] < stop]
        if (gap := max(b - a for a, b in pairwise([start, *times]))) > PROMISED_S:
            yield f"no step for {gap:.0f} s after {fault}"
        if fault.get("restores"):
            yield f"the run went back to a checkpoint after {fault}"


def only_lost_sums_are_rolled_back(record: Record) -> Iterator[str]:
    """One lost disk leaves every sum. After `accept-loss` some are gone that the log lists."""
    kept = [it["steps"] for it in record.noted("kept")] * record.shape.has_backend_reduction
    pins = [it for it in record.replies("checkpoint", "pin") if it["code"] == 0]
    for step, to in record.rollbacks.items():
        if step - 1 not in kept:
            yield f"step {step} rolls back, although no step was out of reach"
        if passed := [it for it in pins if to < int(it["words"][2]) < step]:
            yield f"step {step} rolls back past {passed}"


def exports_equal_a_replay(record: Record) -> Iterator[str]:
    """The last step, each checkpoint whose pin was confirmed, and the newest after a loss."""
    for reply in record.replies("checkpoint", "export"):
        file = record.folder / Path(reply["words"][2]).name
        name = file.stem.removeprefix("export-")
        if reply["code"] != 0:
            yield f"a confirmed checkpoint is lost: {reply}"
            continue
        step = int(re.search(r"wrote step (\d+)", reply["errors"])[1])
        told = [it["step"] for it in record.valid if it["t"] < reply["t"]]
        wanted = len(record.log) if name == "last" else int(name) if name.isdigit() else step
        # A rewind's step is told to no script.
        if step != wanted or step > max(told) + 1:
            yield f"the run was at step {max(told)}, and this is another step: {reply}"
            continue
        expected = record.states[step].model.state_dict()
        found = load_file(file)
        if not all(torch.equal(tensor.cpu(), found[key]) for key, tensor in expected.items()):
            yield f"{file.name} differs from the replay"


def commands_do_what_they_confirm(record: Record) -> Iterator[str]:
    for command, field in ("rewind", "rewound_to"), ("resize", "resized_to"):
        logged = [line[field] for line in record.log if field in line]
        asked = [it for it in record.replies(command) if it["code"] != 2]
        confirmed = Counter(int(it["words"][2]) for it in asked if it["code"] == 0)
        if not confirmed <= Counter(logged) <= Counter(int(it["words"][2]) for it in asked):
            yield f"the log has {field} {logged}, after {asked}"
    for reply in record.replies("checkpoint", "save"):
        known = [it["step"] for it in record.valid if it["t"] < reply["since"]]
        if reply["code"] == 0 and int(reply["output"]) < max(known, default=0) - 1:
            yield f"the run was at step {max(known)} already: {reply}"
    failed = [it for it in record.replies("stop") + record.noted("exited") if it["code"] != 0]
    yield from (f"a healthy run did not stop cleanly: {it}" for it in failed)


CHECKS = (
    steps_commit_once,
    weights_equal_a_replay,
    batches_are_used_once,
    nothing_commits_without_a_quorum,
    one_failure_costs_under_30_s_and_no_rollback,
    only_lost_sums_are_rolled_back,
    exports_equal_a_replay,
    commands_do_what_they_confirm,
)
