"""A job whose last export has failed does not exit 0, whatever the failure looks like."""

import pytest

from cluster import Cluster

SCRIPT = """
import contextlib, errno, os, sys, torch, spareline

def export(failure, marker):
    if failure == "name":
        raise ValueError("no label for " + os.fsdecode(b"caf\\xe9.jpg"))
    if failure == "long":
        raise ValueError("x" * 5_000_000)
    if failure == "exit":
        sys.exit("no export")
    if failure == "disk" or not os.path.exists(marker):
        open(marker, "w").close()
        raise OSError(errno.ENOSPC, "No space left on device")
    os.rename(marker, marker + ".done")

torch.manual_seed(0)
model = torch.nn.Linear(2, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters()))
for batch in run.batches(lambda _: torch.randn(2), steps=5):
    model(batch).sum().backward()
    commit = run.step()
    if commit and commit.step == 5 and run.is_main:
        with run.evaluating() if sys.argv[1] == "block" else contextlib.nullcontext():
            export(*sys.argv[2:])
"""


def launch(cluster: Cluster, place: str, failure: str) -> None:
    (script := cluster.out / "train.py").write_text(SCRIPT)
    options = "--groups 2 --min-groups 2 --spares 0 --coordinators 1"
    cluster.launch(options, script, place, failure, cluster.out / "export")


@pytest.mark.parametrize(
    ("place", "failure", "words"),
    [
        ("block", "name", r"no label for caf\udce9.jpg"),
        ("block", "long", "ValueError: xxx"),
        ("block", "exit", "SystemExit"),
        ("block", "disk", "No space left"),
        ("body", "disk", "No space left"),
    ],
)
def test_a_failed_export_fails_the_job(cluster: Cluster, place: str, failure: str, words: str):
    launch(cluster, place, failure)
    cluster.finish(1)
    assert words in cluster.output().partition("error: the run has")[2]


def test_an_export_in_a_block_is_tried_again_after_a_full_disk(cluster: Cluster):
    launch(cluster, "block", "disk once")
    cluster.finish()
    assert (cluster.out / "export.done").exists()
