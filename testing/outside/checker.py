"""Puts one case through a drill, and says all that is wrong with what came of it."""

import json
import math
import shutil
from collections.abc import Iterator
from pathlib import Path

import archive
import commands
import promises
import service
import shortcuts
from cases import Case
from record import FILES, Record, check_ending, check_format
from watch import Seen, Watcher

#: The expectations that a busy machine can miss while every promise holds.
SPEEDS = ("goodput", "checkpoint_age")
#: The kinds of finding that are no broken promise.
LEADS = ("speed", *(check.__name__ for check in service.LOAD_DEPENDENT_CHECKS))


def to_toml(scenario: dict) -> str:
    def pairs(table: dict) -> list[str]:
        return [f"{key} = {json.dumps(value)}" for key, value in table.items()]

    lines = pairs({key: scenario[key] for key in ("name", "seed")})
    for key, value in scenario.items():
        if isinstance(value, dict):
            lines += [f"\n[{key}]", *pairs(value)]
        elif isinstance(value, list):
            lines += [line for table in value for line in (f"\n[[{key}]]", *pairs(table))]
    return "\n".join(lines) + "\n"


def clients_saw_the_truth(record: Record, seen: Seen) -> Iterator[str]:
    for log in seen.logs:
        if log != record.steps[: len(log)]:
            yield f"`spareline log` gave {len(log)} steps that the final log does not begin with"
    for status in seen.statuses:
        if status["step"] and record.commit_t.get(status["step"], math.inf) > status["t"]:
            yield f"the status showed step {status['step']} before it committed"


def last_checkpoint_is_on_disk(record: Record) -> Iterator[str]:
    if not record.checkpoints:
        return
    step = max(record.checkpoints)
    if record.struck(record.commit_t[step], math.inf, "kill", "corrupt", "drain"):
        return
    named = {
        (node, shard["start"], shard["stop"])
        for shard in record.checkpoints[step]["shards"]
        for node in shard["nodes"]
    }
    for e in record.events("stored"):
        is_named = e["step"] == step and (e["node"], e["start"], e["stop"]) in named
        path = Path(e["path"])
        if is_named and not (path.exists() and path.is_relative_to(record.nodes[e["node"]]["dir"])):
            yield f"not on that node's disk: {e}"


def why_it_failed(case: Case, folder: Path) -> Iterator[tuple[str, str]]:
    """For a drill that should have passed, and exited with 1."""
    path = folder / "report.json"
    if not path.exists() or (report := json.loads(path.read_text()))["goodput"] == 0:
        yield "exit code", "1, because a promise is broken or nothing has committed"
        return
    missed = [it for it in report["expectations"] if not it["met"]]
    if not (missed or report["failures"]):
        yield "exit code", "1, and the report does not say why"
    for expectation in missed:
        yield "speed" if expectation["name"] in SPEEDS else "exit code", f"missed {expectation}"
    for failure in report["failures"]:
        if not (case.may_miss and "never struck" in failure):
            yield "exit code", failure


def findings(case: Case, program: Path, folder: Path, seen: Seen) -> Iterator[tuple[str, str]]:
    yield from (("process", complaint) for complaint in seen.complaints)
    if (seen.exit_code, case.exit_code) == (1, 0):
        yield from why_it_failed(case, folder)
    elif seen.exit_code != case.exit_code:
        yield "exit code", f"{seen.exit_code}, where {case.exit_code} is due"
    if case.exit_code not in (0, 1):
        return
    missing = [name for name in FILES if not (folder / name).exists()]
    if set(missing) - {"final.safetensors"}:
        yield "record", f"{missing} are missing"
        return
    record = Record(folder, case.scenario, seen.interventions)
    if missing and not record.is_log_lost:
        yield "record", f"{missing} are missing"
        return
    record.pinned = {int(r.words[2]) for r in commands.replies_to(seen.replies, "checkpoint pin")}
    checks = [check_format, check_ending, *promises.CHECKS, last_checkpoint_is_on_disk]
    checks += [archive.store_is_in_order, *shortcuts.CHECKS]
    checks += [*service.CHECKS, *service.LOAD_DEPENDENT_CHECKS]
    for check in checks:
        yield from ((check.__name__, finding) for finding in check(record))
    for promise in commands.CHECKS:
        yield from ((promise.__name__, finding) for finding in promise(record, seen.replies))
    files = [shard for shard in seen.shards if promises.is_relied_on(record, shard)]
    files += archive.claims(record, program)
    yield from (("equals_replay", f) for f in promises.equals_replay(record, files))
    yield from (("clients", f) for f in clients_saw_the_truth(record, seen))
    if case.has_zombie and not record.events("rejected"):
        yield "zombie", "nothing that it sent was rejected"


def check_case(case: Case, program: Path, root: Path) -> list[str]:
    """Returns the first finding of each kind. The record is kept only if there is one."""
    folder = root / case.name
    shutil.rmtree(folder, ignore_errors=True)
    scenario = root / f"{case.name}.toml"
    scenario.write_text(to_toml(case.scenario))
    seen = Watcher(program, folder, case.interventions).run(scenario, case.limit_s)
    firsts: dict[str, str] = {}
    for kind, finding in findings(case, program, folder, seen):
        firsts.setdefault(kind, f"{kind}: {finding}")
    if seen.replies:
        replies = (json.dumps(vars(reply)) + "\n" for reply in seen.replies)
        scenario.with_suffix(".replies.jsonl").write_text("".join(replies))
    if firsts:
        statuses = (json.dumps(status) + "\n" for status in seen.statuses)
        scenario.with_suffix(".statuses.jsonl").write_text("".join(statuses))
    else:
        shutil.rmtree(folder, ignore_errors=True)
    return list(firsts.values())
