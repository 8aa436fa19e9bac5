"""The checks that take further warm-up passes run once for the job, but again for new inputs."""

import json
import shutil
from pathlib import Path

import pytest

from cluster.nodes import Nodes
from cluster.processes import Lab, wait

pytestmark = pytest.mark.e2e

#: The first, its repeat, four for the groups' data, and one for the collectives.
ALL_PASSES = 7
REFUSED = "depends on a collective"
DATA = [[float(row + column) for column in range(4)] for row in range(5)]

DRIFT = """calls = []
def factor():
    calls.append(None)
    return len(calls) if os.path.exists(__file__ + ".drifts") else 1
"""


class Bench:
    """Coordinators, and a copy of the script's files for each new process."""

    def __init__(self, lab: Lab, settings: dict, **run: object) -> None:
        self.lab, self.settings, self.nodes = lab, settings, Nodes(lab, **run)
        self.nodes.begin()

    def write(self, name: str, edited: str = "", data: list = DATA, **settings: object) -> None:
        """The next processes run this copy."""
        (libraries := self.lab.dir / name / "site-packages").mkdir(parents=True)
        folder, script = libraries.parent, Path(__file__).with_name("verdicts_script.py")
        self.nodes.script, self.lab.env["PYTHONPATH"] = shutil.copy(script, folder), str(libraries)
        (folder / "settings.json").write_text(json.dumps(self.settings | settings))
        (folder / "data.json").write_text(json.dumps(data))
        for file in folder / "verdicts_helper.py", libraries / "verdicts_library.py":
            result = f"{int(edited == file.stem)} or os.getenv('SYNC_IN_{file.stem[9:].upper()}')"
            file.write_text(f"import os\ndef syncs():\n    return {result}\n")
        file.write_text(file.read_text() + DRIFT)

    def start(self, *flags: str, variable: str = "UNREAD", **edits: object) -> str:
        self.write(host := f"new-{len(self.nodes.processes)}", **edits)
        self.nodes.flags[host], self.lab.env[variable] = list(flags), host
        self.nodes.start(host)
        del self.lab.env[variable]
        return host

    def passes(self, host: str) -> int:
        return self.nodes.log(host).count("warm-up pass\n")

    def outcome(self, host: str) -> int | str:
        """Its number of passes, or `REFUSED`."""
        self.nodes.processes[host].wait(240)
        if REFUSED in (log := self.nodes.log(host)):
            return REFUSED
        assert log.endswith("warm\n"), log
        return self.passes(host)

    def begin_second_pass(self) -> str:
        """Starts a process with long passes, which then waits for `release`."""
        host = self.start(first_s=0.6)
        assert wait(lambda: self.passes(host) == 2, 120), self.nodes.log(host)
        return host

    def release(self, host: str) -> None:
        (self.lab.dir / host / "go").touch()

    def warm_up(self) -> int | str:
        return self.outcome(self.start())


@pytest.fixture
def lab(tmp_path):
    yield (lab := Lab(tmp_path))
    lab.close()


@pytest.mark.cores(4)
def test_a_verdict_holds_only_for_its_inputs(lab):
    bench = Bench(lab, {"leaves": True})
    assert bench.warm_up() == ALL_PASSES
    expected = {
        bench.start(): 1,
        bench.start("--sync"): REFUSED,
        bench.start(variable="SYNC"): REFUSED,
        bench.start(edited="verdicts_helper"): REFUSED,
        bench.start(edited="verdicts_library"): REFUSED,
        bench.start(sync=True): REFUSED,
        bench.start(variable="FLIP"): ALL_PASSES,
        bench.start(data=[*DATA[:2], [0.0] * 4, *DATA[3:]]): ALL_PASSES,
    }
    assert {host: bench.outcome(host) for host in expected} == expected
    # Such a process has passed the other checks, but its refusal has left no verdict.
    assert (bench.outcome(host := bench.start(sync=True)), bench.passes(host)) == (REFUSED, 4)
    bench.nodes.kill("c0")
    assert bench.warm_up() == ALL_PASSES


def test_noise_is_believed_once_two_processes_have_found_it(lab):
    bench = Bench(lab, {"leaves": True, "noisy": True})
    first, second, third = (bench.warm_up() for _ in range(3))
    assert (first > ALL_PASSES, 2 < second <= 5, third) == (True, True, 1)


def test_each_process_of_a_launch_repeats_its_own_pass(lab):
    """Only a library opens the file, so both have one key and one first gradient."""
    bench = Bench(lab, {"leaves": True, "drifts": True})
    sound, wrong = bench.begin_second_pass(), bench.begin_second_pass()
    (lab.dir / wrong / "site-packages/verdicts_library.py.drifts").touch()
    bench.release(sound)
    assert bench.outcome(sound) == ALL_PASSES
    bench.release(wrong)
    assert bench.nodes.processes[wrong].wait(120)
    assert "gradients that differ" in bench.nodes.log(wrong)


def test_each_process_runs_a_second_pass_that_compiles(lab):
    bench = Bench(lab, {"leaves": True, "compiles": True})
    assert [bench.warm_up(), bench.warm_up()] == [ALL_PASSES, 2]


def test_a_flaw_that_only_the_second_pass_shows_is_refused_again(lab):
    bench = Bench(lab, {"leaves": True, "clips later": True})
    for _ in range(2):
        bench.nodes.processes[host := bench.start()].wait(240)
        assert "in a way that is not linear" in bench.nodes.log(host)


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_verdict_holds_for_a_restarted_group(lab, ranks):
    """Group 1's second pass then has the batch 1 after the batch 0, which is no count of passes."""
    bench = Bench(lab, {"sharded": ranks > 1}, hosts_per_group=ranks, min_groups=1)
    nodes = bench.nodes
    bench.write("script")
    nodes.start(*nodes.hosts)
    nodes.reach(3, 120)
    second = [it["name"] for it in nodes.status()["hosts"] if it["slot"]["group"] == 1]
    before = {it: bench.passes(it) for it in second}
    nodes.kill(*before)
    nodes.start(*before)

    def has_trained_again() -> bool:
        """The first hosts to return may get other ranks, and no launcher restarts them here."""
        ended = (it for it in nodes.hosts if not nodes.is_running(it))
        nodes.start(*(it for it in ended if "this process must start over" in nodes.log(it)))
        has_warmed_up = all(bench.passes(it) > before[it] for it in before)
        return has_warmed_up and len(nodes.status()["participants"]) == 2

    assert wait(has_trained_again, 120), nodes.says()
    nodes.reach(nodes.step() + 3, 120)
    assert [bench.passes(it) - before[it] for it in before] == [1] * ranks
    assert all(map(nodes.is_running, nodes.hosts))


@pytest.mark.parametrize("has_coordinator_survived", [False, True])
def test_no_verdict_outlasts_its_job(lab, has_coordinator_survived):
    """Only a library names the variable, so the key of the verdicts stays the same."""
    bench = Bench(lab, {})
    nodes = bench.nodes
    bench.write("script")
    nodes.start(*nodes.hosts)
    nodes.reach(3, 120)
    nodes.kill(*nodes.hosts)
    if not has_coordinator_survived:
        nodes.restart("c0")
    assert wait(lambda: nodes.status().get("current"), 60)
    assert bench.outcome(bench.start(variable="SYNC_IN_LIBRARY")) == REFUSED
