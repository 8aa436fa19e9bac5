"""A host's restart ends neither its launcher nor the coordinators."""

import os
import subprocess
from signal import SIGKILL

from cluster import Lab, children, is_running, wait

from .shapes import ENDLESS, storeless


def test_a_launcher_whose_stderr_is_closed_keeps_its_sound_hosts(lab: Lab):
    nodes = storeless(lab, groups=3)
    nodes.begin()
    launcher = nodes.launch("m", 3, ENDLESS, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    nodes.reach(5, 90)
    launcher.stderr.close()
    first, *others = children(launcher.pid)
    os.kill(first, SIGKILL)
    assert not wait(lambda: launcher.poll() is not None, 8)
    assert all(map(is_running, others))


def test_a_tiny_sample_share_is_refused_or_ends_no_coordinator(lab: Lab):
    nodes = storeless(lab, checks={"sample_share": 1e-20})
    nodes.start("c0")
    if wait(lambda: nodes.processes["c0"].poll() == 2, 2):
        assert "sample_share" in nodes.log("c0")
        return
    nodes.must("init")
    launcher = nodes.launch("m", 2, ENDLESS)
    nodes.reach(10, 90)
    os.kill(children(launcher.pid)[0], SIGKILL)
    assert not wait(lambda: not nodes.is_running("c0"), 45), nodes.log("c0")
