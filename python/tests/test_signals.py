"""A signal saves the last step whatever the script does with it, and publishes no model."""

import os
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch

from cluster import PATIENCE_S, Cluster
from cluster.disk import faulty_disk
from cluster.processes import family
from spareline.host import signals
from spareline.source.flags import Flags
from spareline.state.state import State
from spareline.training import step_hook
from test_launchers import Machines, machines  # noqa: F401
from test_preemption import stored_step, terminate

SCRIPT = Path(__file__).with_name("signals_script.py")


def start(machines: Machines, kind: str, wrapper: str = "", *settings: str) -> list[int]:  # noqa: F811
    """Returns the processes of a machine whose two groups train."""
    store = f"store={machines.dir / 'store'}"
    machines.begin("groups=2", "checkpoint_every_steps=0", store, *settings)
    shell = ("--no-python", "bash", "-c", wrapper, "train.sh", sys.executable) if wrapper else ()
    launcher = machines.add("a", 2, *shell, SCRIPT, machines.out, kind)
    machines.train(groups=2)
    return family(launcher.pid)


def assert_saved(machines: Machines) -> None:  # noqa: F811
    assert machines.nodes["a"].wait(PATIENCE_S) == 0, machines.output()
    assert stored_step(machines) == max(machines.commits())
    assert not (machines.out / "published").exists()


@pytest.mark.parametrize(
    "kind",
    [
        "note",
        "exit",
        "exit at once",
        "die",
        "die twice",
        "ignore",
        "break",
        "raise in on_step",
        "late",
        "native",
        "thread",
        "manager",
    ],
)
def test_no_handler_and_no_child_keeps_sigterm_from_saving(machines: Machines, kind: str):  # noqa: F811
    terminate(start(machines, kind), gap_s=0)
    assert_saved(machines)
    assert (machines.out / "handled").exists() == (kind == "note")


def test_a_script_that_has_left_its_loop_exits_once_the_hold_is_over(machines: Machines):  # noqa: F811
    """The other worker dies without a signal, so the run is only held, and not stopped."""
    pids = start(machines, "break", "", "timeouts.notice_s=8")
    os.kill(max(machines.processes("a")), signal.SIGKILL)
    terminate(pids, gap_s=0)
    assert_saved(machines)


def test_the_script_outlives_the_reader_of_its_output(machines: Machines):  # noqa: F811
    pids = start(machines, "plain", '"$@" 2>&1 | tee /dev/null')
    terminate([it for it in pids if Path(f"/proc/{it}/comm").read_text() == "tee\n"], gap_s=0)
    machines.train(groups=2)
    terminate(pids, gap_s=0)
    assert_saved(machines)
    assert "nothing reads the script's output" in machines.output()


def test_the_script_outlives_a_wrapper_that_traps_the_signal(machines: Machines):  # noqa: F811
    terminate(start(machines, "plain", 'trap "exit 143" TERM; "$@" & wait'), gap_s=0)
    assert_saved(machines)


def test_signals_that_come_after_the_coordinators_have_gone_find_the_run_saved(machines: Machines):  # noqa: F811
    pids = start(machines, "plain")
    machines.launcher.terminate()
    assert machines.launcher.wait(PATIENCE_S) == 0
    terminate(pids, gap_s=0)
    assert_saved(machines)


@pytest.mark.parametrize(
    ("kind", "how", "is_published"),
    [
        ("plain", "stop", True),
        ("plain", "Ctrl-C", True),
        ("plain", "SIGTERM", False),
        ("plain", "stop --preempt", False),
        ("stream", "stop", False),
    ],
)
def test_only_an_operators_stop_of_a_run_without_an_end_runs_the_code_after_the_loop(
    cluster: Cluster, kind: str, how: str, is_published: bool
):
    cluster.launch("--groups 2 --spares 0 --coordinators 1", SCRIPT, cluster.out, kind)
    cluster.train(groups=2)
    if how == "Ctrl-C":
        cluster.stop()
    elif how == "SIGTERM":
        cluster.launcher.terminate()
        cluster.finish(130)
    else:
        cluster.command(*how.split())
        cluster.finish()
    assert stored_step(cluster) == max(cluster.commits())
    assert (cluster.out / "published").exists() == is_published


STRUCK = """
import os, signal
from spareline.host import signals

class Host:
    def leave_on_sigterm(self, pipe, _):
        told.append(os.read(pipe, 1))

def set_and_strike(number, handler):
    earlier = set_handler(number, handler)
    signal.raise_signal(number)
    return earlier

told, handled = [], []
listener = signals.SigtermListener(Host())
set_handler, signals._set_handler = signals._set_handler, set_and_strike
signal.signal(signal.SIGTERM, lambda *_: handled.append(True))
listener.close()
print(told, handled)
"""


def test_a_signal_that_comes_while_the_script_sets_its_handler_reaches_the_host():
    assert subprocess.check_output([sys.executable, "-c", STRUCK], text=True) == "[b'!'] [True]\n"


def test_a_finalizer_can_print_while_python_exits():
    script = """
import os, sys
from spareline.process import output
output.outlive_reader()

class Results:
    def __del__(self):
        print("written", flush=True)

# Modules that are still in use are cleared newest first.
sys.keep, os.results = [os, output], Results()
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "written\n"


PRINTS = """
import os, resource, sys
from pathlib import Path
from spareline import _native
from spareline.process import output
output.outlive_reader()
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
(flag := Path(os.environ["DISK_FLAG"])).touch()
for nth in range(1000):
    print(nth, flush=True)
for _ in range(100):
    print(end=" " * 2**20, flush=True)
flag.unlink()
while Path(sys.argv[1]).stat().st_size < 64 * 2**20:
    _native.finish_output()
_native.finish_output()
print("last", flush=True)
os.kill(os.getpid(), 9)
"""


def test_the_output_for_a_frozen_disk_waits_in_its_order_and_within_limits(tmp_path):
    (log := tmp_path / "logs/output").parent.mkdir()
    env, _ = faulty_disk(SimpleNamespace(dir=tmp_path), "frozen", log.parent)
    with log.open("w") as file:
        command = [sys.executable, "-c", PRINTS, log]
        done = subprocess.run(command, stdout=file, env=os.environ | env, timeout=PATIENCE_S)
    assert done.returncode == -signal.SIGKILL
    assert log.read_text().split() == [*map(str, range(1000)), "last"]
    assert log.stat().st_size < 65 * 2**20


def test_a_flag_that_is_set_just_before_on_step_does_not_cut_it_short(monkeypatch):
    model, counts, stop = torch.nn.Linear(2, 1), {"steps": 0}, []
    state = State(model, [torch.optim.SGD(model.parameters(), 0.1)], {"counts": counts})
    monkeypatch.setattr(signals, "flags", Flags())
    monkeypatch.setattr(step_hook, "has_caught_sigterm", lambda: True)
    versions = step_hook.StepHook._buffer_versions

    def handler() -> None:
        stop.append(True)

    def versions_after_a_signal(hook: step_hook.StepHook):
        if not stop:
            with signals.flags.noting(handler):
                handler()
        return versions(hook)

    def on_step() -> None:
        if stop:
            raise SystemExit
        counts["steps"] += 1

    hook = step_hook.StepHook(state)
    hook.call(on_step)
    monkeypatch.setattr(step_hook.StepHook, "_buffer_versions", versions_after_a_signal)
    hook.call(on_step)
    assert counts == {"steps": 2} and isinstance(hook.put_off, SystemExit)
