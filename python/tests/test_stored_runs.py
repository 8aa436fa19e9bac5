"""Runs that earlier commits have stopped go on under this one, as they would have under those.

stored_runs/make.py says what an archive holds. If one of these tests fails, change the product.
"""

import json
import tarfile
from pathlib import Path

import pytest
from safetensors.torch import load_file

from cluster import Cluster, lines
from stored_runs.exact import assert_has_had

FOLDER = Path(__file__).with_name("stored_runs")
RUNS = sorted(path.name.removesuffix(".tar.xz") for path in FOLDER.glob("*.tar.xz"))


def unpack(cluster: Cluster, name: str) -> dict:
    with tarfile.open(FOLDER / f"{name}.tar.xz") as archive:
        # Debian 12 has Python 3.11.2, whose `extractall` takes no filter.
        archive.extraction_filter = getattr(tarfile, "tar_filter", None)
        archive.extractall(cluster.out)
    return json.loads((cluster.out / "known.json").read_text())


def updates_counted(name: str, known: dict) -> int:
    """At its stop. One run does not count those that it took over from the store."""
    return known["stopped_at"] + known["inherited"] * (name != "bbd3c4f0-from-store")


def assert_resumes(cluster: Cluster, name: str, known: dict) -> None:
    before = lines(cluster.dir / "steps.jsonl")
    stopped_at = updates_counted(name, known)
    last = stopped_at + len(known["updates"]) - known["inherited"] - known["stopped_at"]
    script = [FOLDER / "script.py", cluster.out, *["--fsdp"] * name.endswith("fsdp")]
    cluster.launch("--min-groups 2", *script, f"--steps={last}")
    cluster.finish()

    assert_has_had(cluster.export(), known["updates"])
    counted = {line[0] for file in cluster.out.glob("*.commits.jsonl") for line in lines(file)}
    assert counted == set(range(stopped_at + 1, last + 1))
    after = lines(cluster.dir / "steps.jsonl")
    assert len(after) == len(before) + len(counted)
    assert all(old.items() <= new.items() for old, new in zip(before, after, strict=False))
    assert_keeps_its_pin(cluster, known)


def assert_keeps_its_pin(cluster: Cluster, known: dict) -> None:
    file, step = cluster.out / "pinned.safetensors", known["pinned"]
    cluster.command("checkpoint", "export", file, f"--store={cluster.dir}/store", f"--step={step}")
    assert_has_had(load_file(file), known["updates"][: known["inherited"] + step])


@pytest.mark.parametrize("name", RUNS)
def test_the_store_of_a_stored_run_exports(cluster: Cluster, name: str):
    known = unpack(cluster, name)
    cluster.access = {}
    cluster.command("checkpoint", "verify", "--store", cluster.dir / "store")
    assert_has_had(cluster.export(), known["updates"][: known["inherited"] + known["stopped_at"]])
    assert_keeps_its_pin(cluster, known)


@pytest.mark.parametrize("name", RUNS)
def test_a_stored_run_resumes_to_known_weights(cluster: Cluster, name: str):
    assert_resumes(cluster, name, unpack(cluster, name))


def test_a_stored_run_resumes_without_its_logs(cluster: Cluster):
    """This reads `stopped.cbor` even while the log's format is still that of the run's commit."""
    known = unpack(cluster, name := "bbd3c4f0-from-store")
    logs = list(cluster.dir.glob("nodes/*/log.redb"))
    assert len(logs) == 3
    for log in logs:
        log.unlink()
    assert_resumes(cluster, name, known)


FURTHER_ARGUMENTS = """
import sys, time, torch, spareline
from spareline.state.schedules import Seekable

class Schedule(Seekable):
    last_epoch = 0
    advance = load_state_dict = lambda *_: None
    state_dict = lambda _: {}
    arguments = lambda _: {"": {"length": sys.argv[1]}} if sys.argv[1:] else {}

torch.manual_seed(0)
model = torch.nn.Linear(2, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters()), state={"it": Schedule()})
for batch in run.batches(lambda _: torch.ones(2), steps=1_000_000):
    model(batch).sum().backward()
    time.sleep(0.02)
    run.step()
"""


def test_a_setting_that_an_earlier_release_has_not_recorded_needs_no_flag(cluster: Cluster):
    (script := cluster.out / "train.py").write_text(FURTHER_ARGUMENTS)
    for arguments in [], ["2"]:
        cluster.launch("--groups 1 --spares 0 --coordinators 1", script, *arguments)
        cluster.train(groups=1)
        cluster.stop()
