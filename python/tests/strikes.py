"""Strikes the main process once, at some moment between the run's last step and its exit."""

import atexit
import os
from collections.abc import Callable
from pathlib import Path
from signal import SIGKILL, SIGSTOP, raise_signal

from cluster import PATIENCE_S, Cluster

MOMENTS = ("evaluation", "before_save", "in_save", "exit")
FAULTS = ("kill", "pause", "exception")
#: Python ignores an exception in a handler of `atexit`.
ALL = [(at, fault) for at in MOMENTS for fault in FAULTS if (at, fault) != ("exit", "exception")]


def strike(out: Path, moment: str) -> None:
    """For the script's main process."""
    for fault in FAULTS:
        try:
            (out / f"{fault}.{moment}").unlink()
        except FileNotFoundError:
            continue
        if fault == "exception":
            raise KeyError(f"my bug at {moment}")
        raise_signal(SIGKILL if fault == "kill" else SIGSTOP)


def begin_save(out: Path) -> None:
    """For the script's main process. It notes any other that may still be saving."""
    savers = out / "savers"
    earlier = savers.read_text().split() if savers.exists() else []
    if any(Path(f"/proc/{pid}").exists() for pid in earlier):
        (out / "overlap").touch()
    savers.write_text(" ".join([*earlier, str(os.getpid())]))
    strike(out, "before_save")
    atexit.register(strike, out, "exit")


def survive(cluster: Cluster, launch: Callable[[], object], moment: str, fault: str) -> None:
    """A kill or a pause is made up for. After an exception, the same command has to."""
    (order := cluster.out / f"{fault}.{moment}").touch()
    launch()
    status = cluster.launcher.wait(PATIENCE_S)
    assert not order.exists(), cluster.output()
    assert status == (fault == "exception"), cluster.output()
    if status != 0:
        assert f"my bug at {moment}" in cluster.output()
        steps = len(cluster.log())
        launch()
        cluster.finish()
        assert len(cluster.log()) == steps
    assert not (cluster.out / "overlap").exists()
