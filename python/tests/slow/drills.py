"""`spareline drill` with two groups and two spares."""

import json

from cluster import Lab

TWO_GROUPS = """\
seed = 1
cluster.groups = 2
cluster.hosts_per_group = 1
cluster.hosts_per_domain = 1
cluster.spares_per_domain = 1
cluster.min_groups = 1
model = { parameters = 1000 }
step = { compute_ms = 100 }
checkpoint = { every_steps = 10 }
"""


def drill(lab: Lab, name: str, *lines: str) -> tuple[str, dict]:
    """What it printed, and its report."""
    (file := lab.dir / f"{name}.toml").write_text(TWO_GROUPS + "\n".join(lines))
    printed = lab.cli("drill", file, "--dir", lab.dir / name, seconds=150).text
    report = lab.dir / name / "report.json"
    assert report.exists(), printed
    return printed, json.loads(report.read_text())
