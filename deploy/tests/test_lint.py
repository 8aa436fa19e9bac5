"""Static checks of the files in deploy/. The schemas come with kubernetes-validate."""

import subprocess
import sys
from pathlib import Path

import kubernetes_validate
import pytest
from chart import CHART, needs_helm, render

DEPLOY = Path(__file__).parents[1]
TOOLS = Path(sys.executable).parent
EVERY_OPTION = {
    "imagePullSecrets": [{"name": "pull"}],
    "priorityClassName": "training",
    "from": {"store": "s3://bucket/old", "run": "old", "step": 5, "weightsOnly": True},
    "env": [{"name": "AWS_REGION", "value": "north"}],
    "envFrom": [{"secretRef": {"name": "store"}}],
    "volumes": [{"name": "corpus", "persistentVolumeClaim": {"claimName": "corpus"}}],
    "volumeMounts": [{"name": "corpus", "mountPath": "/corpus"}],
    "hosts": {
        "gpus": 8,
        "rdma": {"rdma/hca": 1},
        "domainLabel": "example.com/rack",
        "zoneLabels": ["example.com/site", "example.com/pod"],
        "storage": {"className": "nvme"},
        "nodeSelector": {"pool": "gpu"},
        "tolerations": [{"key": "gpu", "operator": "Exists"}],
        "podAnnotations": {"networks": "fabric"},
    },
}


@needs_helm
@pytest.mark.parametrize("values", [{}, EVERY_OPTION], ids=["defaults", "every option"])
def test_every_object_fits_its_schema(values):
    for manifest in render(values).values():
        kubernetes_validate.validate(manifest, "1.33", strict=True)


@needs_helm
def test_the_chart_passes_helm_lint():
    subprocess.run(["helm", "lint", "--strict", CHART], check=True)


@needs_helm
def test_a_misspelled_field_would_be_caught():
    manifest = render()["StatefulSet/spareline-host"]
    misspelled = manifest | {"spec": manifest["spec"] | {"replica": 3}}
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(misspelled, "1.33", strict=True)


def test_the_dockerfile_passes_hadolint():
    subprocess.run([TOOLS / "hadolint", DEPLOY / "Dockerfile"], check=True)


def test_the_batch_script_passes_shellcheck():
    subprocess.run([TOOLS / "shellcheck", DEPLOY / "slurm/spareline.sbatch"], check=True)
