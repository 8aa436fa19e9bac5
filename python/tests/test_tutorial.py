"""The tutorial's commands work, in its order, as a reader would paste them into two terminals."""

import json
import os
import re
import subprocess
from pathlib import Path

from cluster import PATIENCE_S, SPARELINE, Cluster

REPOSITORY = Path(__file__).parents[2]


def test_the_tutorial_works(cluster: Cluster):
    page = (REPOSITORY / "docs/TUTORIAL.md").read_text()
    install, start, *rest = re.findall(r"(?s)```sh\n(.*?)```", page)
    assert install.startswith("pip install"), "the tests' environment stands in for this"
    (cluster.out / "examples").symlink_to(REPOSITORY / "examples")
    cluster.dir = cluster.out / "runs/tutorial"
    environment = os.environ | {"PATH": f"{SPARELINE.parent}:{os.environ['PATH']}"}
    terminal = {"cwd": cluster.out, "env": environment, "stderr": subprocess.STDOUT}
    with open(cluster.out / "output", "w") as output:
        cluster.launcher = subprocess.Popen(f"exec {start}", shell=True, stdout=output, **terminal)

    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    with subprocess.Popen(["bash", "-e"], **pipes, **terminal) as shell:
        for commands in rest:
            if "audit" in commands:
                cluster.launcher.wait(PATIENCE_S)
            else:
                cluster.train(groups=3, steps=20)
            shell.stdin.write(f"{commands}echo DONE\n")
            printed = ""
            while not printed.endswith("DONE\n"):
                line = shell.stdout.readline()
                assert line, f"{commands}failed:\n{printed}"
                printed += line
    assert len({event["id"] for event in cluster.events("restore")}) == 1
    assert (cluster.dir / "gpt.safetensors").exists()
    assert json.loads((cluster.dir / "run.json").read_text())["min_groups"] == 2
