"""Static checks of the files in deploy/. The schemas come with kubernetes-validate."""

import subprocess
import sys
from pathlib import Path

import kubernetes_validate
import pytest
import yaml

DEPLOY = Path(__file__).parents[1]
TOOLS = Path(sys.executable).parent
OBJECTS = [
    manifest
    for path in sorted(DEPLOY.glob("kubernetes/*.yaml"))
    for manifest in yaml.safe_load_all(path.read_text())
]


@pytest.mark.parametrize("manifest", OBJECTS, ids=lambda m: f"{m['kind']}-{m['metadata']['name']}")
def test_a_manifest_fits_its_schema(manifest):
    kubernetes_validate.validate(manifest, "1.33", strict=True)


def test_a_misspelled_field_would_be_caught():
    manifest = next(manifest for manifest in OBJECTS if manifest["kind"] == "StatefulSet")
    misspelled = manifest | {"spec": manifest["spec"] | {"replica": 3}}
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(misspelled, "1.33", strict=True)


def test_the_dockerfile_passes_hadolint():
    subprocess.run([TOOLS / "hadolint", DEPLOY / "Dockerfile"], check=True)


def test_the_batch_script_passes_shellcheck():
    subprocess.run([TOOLS / "shellcheck", DEPLOY / "slurm/spareline.sbatch"], check=True)
