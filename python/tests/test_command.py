"""`spareline run` from start to end, and the ways in which it can end."""

import json
import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path
from signal import SIGINT, SIGKILL

import pytest
from safetensors.torch import load_file, load_model

from cluster import PATIENCE_S, SCRIPT, SPARELINE, Cluster
from test_faults import check

ROOT = Path(__file__).parents[2]
EXAMPLES = ROOT / "examples"


@pytest.mark.e2e
def test_the_commands_of_the_guide_work_as_written(tmp_path):
    (tmp_path / "examples").symlink_to(EXAMPLES)
    for line in (ROOT / "docs/PYTORCH.md").read_text().splitlines():
        if line.startswith("spareline "):
            command = [SPARELINE, *shlex.split(line, comments=True)[1:]]
            subprocess.run(command, cwd=tmp_path, check=True, timeout=PATIENCE_S)
    assert (tmp_path / "gpt.safetensors").exists()


@pytest.mark.parametrize("is_upgrade", [False, True])
def test_running_again_resumes(cluster: Cluster, is_upgrade: bool):
    cluster.start("--groups 2 --spares 1", "--steps 12")
    cluster.finish()
    assert len(cluster.log()) == 12
    assert len(list(cluster.out.glob("*.final.pt"))) == 2, "a spare has no weights to save"
    if is_upgrade:
        # A release with another format cannot use these either.
        for name in ("c0", "c1", "c2"):
            (cluster.dir / "nodes" / name / "log.redb").unlink()
    cluster.start("", "--steps 20")
    cluster.finish()
    assert len(cluster.log()) == 20
    check(cluster, groups=2)


@pytest.mark.parametrize(("script", "ranks"), [("gpt.py", 1), ("gpt_fsdp.py", 2)])
def test_an_example_learns_and_its_export_loads(cluster: Cluster, monkeypatch, script, ranks):
    options = f"--groups {3 - ranks} --hosts-per-group {ranks}"
    cluster.launch(options, EXAMPLES / script, "--steps", "40")
    cluster.finish()
    cluster.export()

    monkeypatch.syspath_prepend(EXAMPLES)
    from torch.nn.functional import cross_entropy

    from model import GPT, Text

    model, (inputs, targets) = GPT().eval(), Text(64)[0]
    untrained = cross_entropy(model(inputs[None])[0], targets)
    load_model(model, cluster.out / "export.safetensors")
    assert cross_entropy(model(inputs[None])[0], targets) < 0.7 * untrained


def test_a_script_that_crashes_everywhere_ends_with_its_traceback(cluster: Cluster):
    cluster.start("--groups 2 --set timeouts.step_retry_s=1", "--crash-at 3")
    cluster.finish(3)
    assert "ZeroDivisionError: this batch is cursed" in cluster.output()


def test_a_model_that_differs_is_refused_by_name(cluster: Cluster):
    cluster.start("--groups 2", "--odd-host h1")
    cluster.finish(1)
    assert "`unused` is float32[3] with initial digest" in cluster.output()


def test_hosts_join_under_torchrun_and_answer_ctrl_c(cluster: Cluster):
    cluster.start("--groups 2")
    cluster.train(groups=2)
    addresses = [coordinator["address"] for coordinator in cluster.status()["coordinators"]]
    settings = {"SPARELINE_COORDINATORS": ",".join(addresses), "SPARELINE_DIR": cluster.out / "far"}
    command = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=1"]
    command += ["--master-port=0", SCRIPT, cluster.out]
    with subprocess.Popen(command, env=os.environ | settings, stderr=subprocess.PIPE) as torchrun:
        try:
            cluster.until("it was a spare", lambda: cluster.status()["host_counts"]["spare"])
            cluster.send(SIGKILL, "h1")
            cluster.until("it had the slot", lambda: cluster.holder(1) != "h1")
            cluster.train(groups=2)
        finally:
            torchrun.send_signal(SIGINT)
        assert b"KeyboardInterrupt" in torchrun.communicate(timeout=PATIENCE_S)[1]


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--groups", "2", "--min-groups", "3", SCRIPT], "min_groups is 3"),
        (["missing.py"], "no script at missing.py"),
        (["--python", "no-such-python", SCRIPT], "cannot start no-such-python"),
    ],
)
def test_bad_input_gets_a_hint(tmp_path, options, cause):
    command = [SPARELINE, "run", "--dir", tmp_path / "run", *options]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 2
    assert cause in done.stderr
    assert "hint:" in done.stderr


def test_the_file_in_a_copied_folder_does_not_steer_the_original(cluster: Cluster):
    cluster.start("--groups 2 --coordinators 1")
    cluster.train(groups=2)
    (copy := cluster.out / "copy").mkdir()
    for name in ("run.toml", "nodes.json"):
        shutil.copy(cluster.dir / name, copy)
    hold = [SPARELINE, "hold", "--config", copy / "run.toml"]
    assert "as copied from" in subprocess.run(hold, capture_output=True, text=True).stderr
    launch = [SPARELINE, "launch", "--config", copy / "run.toml", "--dir", copy, SCRIPT]
    assert "as copied from" in subprocess.run(launch, capture_output=True, text=True).stderr
    # The file alone is only a way to reach the run.
    (copy / "nodes.json").unlink()
    subprocess.run(hold, check=True)


def test_an_attempt_that_was_killed_just_after_init_binds_the_origin(cluster: Cluster):
    cluster.start("--groups 2 --coordinators 1 --checkpoint-every 2")
    cluster.train(groups=2)
    cluster.stop()
    store = cluster.dir.rename(cluster.out / "parent") / "store"
    listed = json.loads(cluster.command("checkpoint", "list", "--json", "--store", store))
    (broken := cluster.out / "broken.py").write_text("raise SystemExit(3)")
    cluster.launch(f"--coordinators 1 --from-store {store}", broken)
    cluster.finish(1)
    (cluster.dir / "uninitialized").touch()
    cluster.launch(f"--coordinators 1 --from-store {store} --from-step {listed[0]['step']}", broken)
    cluster.finish(2)
    assert f"starts from step {listed[-1]['step']}" in cluster.output()


def test_a_copy_of_the_folder_leaves_the_originals_store_alone(cluster: Cluster):
    cluster.start("--groups 2 --coordinators 1")
    cluster.train(groups=2)
    cluster.stop()
    store = cluster.dir / "store"
    before = sorted(store.rglob("*"))

    cluster.dir = Path(shutil.copytree(cluster.dir, cluster.out / "copy"))
    cluster.start(f"--store {store}")
    cluster.finish(2)
    assert "is a copy of" in cluster.output()
    cluster.start("")
    cluster.train(groups=2)
    # With the same run id, only other addresses keep the original's file from steering the copy.
    files = [(folder / "run.toml").read_text() for folder in (store.parent, cluster.dir)]
    assert len({text.partition("[coordinators]")[2] for text in files}) == 2
    cluster.stop()
    cluster.dir = cluster.dir.rename(cluster.out / "moved")
    cluster.start("")
    cluster.train(groups=2)
    cluster.stop()
    assert sorted(store.rglob("*")) == before
    assert list(cluster.dir.glob(f"store/*/step-{len(cluster.log()):012}/manifest.json"))


def test_a_folder_from_another_file_system_keeps_its_store_on_an_operators_word(cluster: Cluster):
    cluster.start(f"--groups 2 --coordinators 1 --store {cluster.out / 'store'}")
    cluster.train(groups=2)
    cluster.stop()
    cluster.dir = Path(shutil.copytree(cluster.dir, cluster.out / "moved"))
    cluster.start("")
    cluster.finish(2)
    assert "remove place.json" in cluster.output()
    (cluster.dir / "nodes/c0/place.json").unlink()
    cluster.start("")
    cluster.train(groups=2)
    cluster.stop()


def test_a_run_begins_only_in_a_new_folder_and_only_once(cluster: Cluster):
    cluster.dir.mkdir()
    cluster.start("--groups 2")
    cluster.finish(2)
    assert "exists but holds no run" in cluster.output()
    (cluster.dir / "store").mkdir()
    cluster.start("--groups 2")
    cluster.finish(2)
    assert f"--from-store {cluster.dir / 'store'}" in cluster.output()
    (cluster.dir / "store").rmdir()
    cluster.dir.rmdir()

    options = f"--groups 2 --store {cluster.out / 'store'}"
    cluster.start(options)
    cluster.train(groups=2)
    cluster.stop()
    commits = cluster.commits()

    shutil.rmtree(cluster.dir / "nodes")
    cluster.start(options)
    cluster.finish(2)
    assert "has begun before" in cluster.output()
    assert cluster.commits() == commits

    shutil.rmtree(cluster.dir)
    cluster.start(options)
    cluster.finish(2)
    assert "the store already has the run" in cluster.output()

    cluster.start(f"{options} --from-store {cluster.out / 'store'} --weights-only")
    cluster.train(groups=2)


def test_a_module_runs_and_its_export_is_rounded_and_split(cluster: Cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(EXAMPLES), prepend=os.pathsep)
    monkeypatch.chdir(ROOT)
    cluster.launch("--groups 1 --hosts-per-group 2 -m", "examples.zero", "--steps", "3")
    cluster.finish()
    folder, whole = cluster.out / "split", cluster.export()
    options = "--dtype", "bfloat16", "--max-file-gb", "0.0001"
    cluster.command("checkpoint", "export", folder, "--store", cluster.dir / "store", *options)
    files = json.loads((folder / "model.safetensors.index.json").read_text())["weight_map"]
    assert files.keys() == whole.keys() and len(set(files.values())) > 1
    for name, file in files.items():
        found = load_file(folder / file)[name]
        assert found.itemsize == 2 and found.equal(whole[name].bfloat16())
