"""Renders the Helm chart."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml

CHART = Path(__file__).parents[1] / "helm/spareline"
needs_helm = pytest.mark.skipif(not shutil.which("helm") and not os.getenv("CI"), reason="no helm")


def render(values: dict | None = None, release: str = "spareline") -> dict[str, dict]:
    """The objects by KIND/NAME. Raises ValueError with Helm's message if it refuses the values."""
    command = ["helm", "template", release, CHART, "--namespace=ml", "--values=-"]
    done = subprocess.run(command, input=json.dumps(values or {}), capture_output=True, text=True)
    if done.returncode:
        raise ValueError(done.stderr)
    objects = filter(None, yaml.safe_load_all(done.stdout))
    return {f"{it['kind']}/{it['metadata']['name']}": it for it in objects}
