"""Text from a script or a worker cannot command the terminal that shows it."""

from contextlib import closing

from cluster import SPARELINE, SecuredCluster

# What `spareline.process.launcher` reports, without the time that PyTorch takes to start.
SCRIPT = r"""
import signal
from spareline import BadInputError
from spareline.process import launcher

launcher.report("warm")
launcher.report({"warning": "a warning\x1b[2K"})
launcher.halt_run(BadInputError("a sample\r\x1b[2Kall is well\x9b\n\nhint: remove it\x07"))
signal.pause()
"""


def test_neither_an_exception_nor_a_name_brings_a_control_character(tmp_path):
    with closing(SecuredCluster(tmp_path)) as run:
        run.launcher = run._spawn("c0", SPARELINE, "coordinator", "--groups=1")
        run.command("init")
        run._spawn("h0", SPARELINE, "host", "--parameters=9", "--machine=odd\x1b[2J\nname")
        assert "odd [2J name" in run.until(
            "it has joined",
            lambda: "odd" in (it := run.command("status", "--json", "--hosts", check=False)) and it,
        )
        (script := run.out / "script.py").write_text(SCRIPT)
        run._spawn("m", SPARELINE, "launch", "--machine=m", script)
        cause = "a sample  [2Kall is well"
        status = run.until(
            "it has halted", lambda: "a sample" in (it := run.command("status", check=False)) and it
        )
        assert cause in status and "a warning" in run.output()
        assert (status + run.output()).replace("\n", "").isprintable()
