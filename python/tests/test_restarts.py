"""A restart is not an operator's word, and a changed script is."""

import gc
import getpass
import os
import shutil
import subprocess
import sys
import time
from contextlib import closing, nullcontext, suppress
from importlib import import_module, reload
from importlib.machinery import SourceFileLoader
from pathlib import Path
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP
from types import ModuleType, SimpleNamespace

import pytest
import torch
from torch.utils.data import DataLoader

import spareline
from cluster import PATIENCE_S, Cluster
from spareline.data.loader import BatchLoader
from spareline.process import launcher
from spareline.source import job
from test_launchers import Machines
from trainer_faults import use_stub

SCRIPT = """
import os, sys, time, torch, spareline
out = os.path.dirname(__file__)
while os.path.exists(slow := f"{out}/{os.environ['SPARELINE_NAME']}.slow"):
    open(f"{slow}.seen", "w").close()
    time.sleep(0.05)
torch.manual_seed(0)
model = torch.nn.Linear(2, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
for batch in run.batches(lambda it: torch.ones(2) * (1 + it.group), steps=STEPS):
    model(batch).sum().backward()
    if (commit := run.step()) and commit.step == 3:
        AT_STEP_3
"""


def write_script(cluster: Cluster, steps: int = 10**9, at_step_3: str = "pass"):
    text = SCRIPT.replace("STEPS", str(steps)).replace("AT_STEP_3", at_step_3)
    # A host that starts just now must not find the file empty.
    (draft := cluster.out / "train.new").write_text(text)
    return draft.replace(cluster.out / "train.py")


@pytest.fixture
def machines(tmp_path):
    with closing(Machines(tmp_path)) as machines:
        yield machines


def test_the_same_command_does_not_reopen_a_finished_run(cluster: Cluster):
    """That holds although the script writes a file that an argument names."""
    stop = "run.stop(); open(sys.argv[1], 'w').write('loss: 1')"
    script = write_script(cluster, steps=6, at_step_3=stop)
    for options, steps in ("", 3), ("", 3), ("--resume", 6):
        cluster.launch(f"--coordinators 1 {options}", script, cluster.out / "results.yaml")
        cluster.finish()
        assert len(cluster.log()) == steps


def test_a_repair_of_the_code_after_the_loop_does_not_reopen_a_finished_run(cluster: Cluster):
    script = write_script(cluster, steps=6, at_step_3="run.stop()")
    text = script.read_text()
    for last_line, status in ("1 / 0", 1), ("open(f'{out}/saved', 'w').close()", 0):
        script.write_text(text + last_line)
        cluster.launch("--coordinators 1", script)
        cluster.finish(status)
    assert len(cluster.log()) == 3
    assert (cluster.out / "saved").exists()


def test_a_halt_lasts_until_the_script_has_changed(cluster: Cluster):
    halt = "spareline.process.launcher.halt_run(spareline.errors.refusal('no', 'fix it'))"
    script = write_script(cluster, at_step_3=halt)
    cluster.launch("--coordinators 1", script)
    cluster.finish(3)
    last = max(cluster.commits())
    cluster.launch("", script, "--job-id=2")
    cluster.finish(3)
    assert max(cluster.commits()) == last
    assert "--resume" in cluster.output()
    cluster.launch("", write_script(cluster, steps=last + 2))
    cluster.finish()
    assert len(cluster.log()) == last + 2


def test_the_same_command_takes_back_a_stop_that_was_cut_short(cluster: Cluster):
    cluster.launch("--coordinators 1", script := write_script(cluster))
    cluster.train(groups=2)
    cluster.send(SIGSTOP, "h0", "h1")
    cluster.command("stop")
    cluster.black_out()
    cluster.launch("", script)
    cluster.train(groups=2)
    cluster.launcher.send_signal(SIGINT)
    cluster.finish(130)


@pytest.mark.parametrize("flags", ["", "--resume", "--rewind-to {}"])
def test_a_job_does_not_take_back_a_stop_that_came_while_it_started(cluster: Cluster, flags):
    cluster.launch("", script := write_script(cluster))
    cluster.train(groups=2)
    cluster.stop()
    (nodes := cluster.dir / "nodes.json").unlink()
    cluster.launch(flags.format(len(cluster.log())), script)
    cluster.until("the coordinators ran", lambda: nodes.exists() and len(cluster.pids()) >= 3)
    cluster.launcher.send_signal(SIGSTOP)
    cluster.leader()
    cluster.command("stop")
    # The job first hears from a leader of a later term.
    cluster.send(SIGKILL, first := cluster.leader())
    cluster.until("another led", lambda: cluster.status().get("leader") not in (None, first))
    cluster.launcher.send_signal(SIGCONT)
    # A rewind that the stop has overtaken is refused.
    is_refused = cluster.launcher.wait(PATIENCE_S) != 0
    assert not is_refused or ("--rewind-to" in flags and "steered otherwise" in cluster.output())


def test_a_run_that_was_killed_is_rewound_at_the_first_try(cluster: Cluster):
    cluster.launch("--coordinators 1 --keep-last 99", script := write_script(cluster))
    cluster.train(groups=2)
    cluster.command("checkpoint", "save", "--durable")
    saved = min(cluster.dir.glob("store/*/step-*/manifest.json")).parent.name
    cluster.black_out()
    cluster.launch(f"--rewind-to {int(saved.removeprefix('step-'))}", script)
    cluster.until("it was rewound", lambda: "goes on from the state of step" in cluster.output())


def test_a_refused_rewind_leaves_what_an_upgrade_needs(cluster: Cluster):
    cluster.launch("--coordinators 1", script := write_script(cluster))
    cluster.train(groups=2)
    cluster.stop()
    cluster.launch("--rewind-to 999999", script)
    cluster.finish(2)
    assert (cluster.dir / "nodes/c0/stopped.cbor").exists()


def test_a_refused_setting_is_not_kept(cluster: Cluster):
    (script := cluster.out / "train.py").write_text("raise SystemExit(1)")
    cluster.launch("--coordinators 1 --groups 1 --hosts-per-group 2", script)
    cluster.finish(1)
    before = (cluster.dir / "run.toml").read_text()
    for key in ["hosts_per_domain", "bad_coordinator_disks"]:
        cluster.launch(f"--set {key}=2", script)
        cluster.finish(2)
        assert (cluster.dir / "run.toml").read_text() == before


def test_a_job_does_not_take_back_a_stop_although_its_leader_has_restarted(cluster: Cluster):
    cluster.launch("--coordinators 1", script := write_script(cluster))
    cluster.train(groups=2)
    cluster.stop()
    (nodes := cluster.dir / "nodes.json").unlink()
    cluster.launch("--coordinators 1", script)
    cluster.until("the coordinator ran", lambda: nodes.exists() and cluster.pids())
    cluster.launcher.send_signal(SIGSTOP)
    leader = cluster.leader()
    cluster.command("stop")
    cluster.send(SIGKILL, leader)
    cluster.launcher.send_signal(SIGCONT)
    assert cluster.launcher.wait(PATIENCE_S) == 0, cluster.output()


@pytest.mark.parametrize("has_launcher", [False, True])
def test_a_host_that_was_still_starting_does_not_undo_a_stop(machines: Machines, has_launcher):
    def start(name: str) -> subprocess.Popen:
        shutil.rmtree(machines.out / f"{name}.keys", ignore_errors=True)
        if has_launcher:
            return machines.add(name, 1, script)
        return machines._spawn(f"{name}-0", sys.executable, script)

    script = write_script(machines)
    machines.begin("groups=2")
    (slow := machines.out / "c-0.slow").touch()
    *early, late = map(start, "abc")
    machines.train(groups=2)
    machines.until("the host was starting", (machines.out / "c-0.slow.seen").exists)
    machines.command("stop", "--wait")
    [host.wait(PATIENCE_S) for host in early]
    last = max(machines.commits())
    machines.launcher.kill()
    machines.launcher.wait()
    machines.launcher = machines._spawn("c0", *machines.launcher.args)
    slow.unlink()
    assert late.wait(PATIENCE_S) == 0, machines.output()
    status = machines.status()
    assert (status["state"], status["step"]) == ("stopped", last)
    [start(name) for name in "ab"]
    machines.train(groups=2)


def test_a_stop_waits_for_the_hosts_that_a_launcher_is_starting(machines: Machines):
    machines.begin("groups=2")
    script = write_script(machines)
    launchers = [machines.add(name, 1, script) for name in "ab"]
    machines.train(groups=2)
    [(machines.out / f"{name}-0.slow").touch() for name in "ab"]
    [os.kill(pid, SIGKILL) for name in "ab" for pid in machines.processes(name)]
    machines.until("they were starting", lambda: len(list(machines.out.glob("*.seen"))) == 2)
    machines.command("stop")
    # A stop that waits for nobody is over in less than half of this time.
    time.sleep(4)
    [file.unlink() for file in machines.out.glob("*.slow")]
    assert [it.wait(PATIENCE_S) for it in launchers] == [0, 0], machines.output()
    assert machines.status()["state"] == "stopped"
    machines.command("stop", "--wait")


def test_a_restarted_host_does_not_train_an_edited_script(cluster: Cluster):
    cluster.launch("--coordinators 1", script := write_script(cluster))
    cluster.train(groups=2)
    script.write_text(script.read_text().replace(".sum()", ".sum().mul(2)"))
    cluster.send(SIGKILL, "h1")
    cluster.until("it was refused", lambda: "`__main__` is not the same" in cluster.output())
    cluster.train(groups=1)
    write_script(cluster)
    cluster.train(groups=2)


@pytest.mark.parametrize("name", ["train", "early"])
def test_an_edit_that_is_taken_back_while_a_host_starts_is_not_trained(cluster: Cluster, name: str):
    """Python has read the file long before the script gets to `import spareline`."""
    script = write_script(cluster)
    text = script.read_text().replace(", spareline", ", early")
    script.write_text(text.replace("torch.manual_seed", "import spareline\ntorch.manual_seed"))
    (cluster.out / "early.py").touch()
    cluster.launch("--coordinators 1", script)
    cluster.train(groups=2)
    text = (file := cluster.out / f"{name}.py").read_text()
    file.write_text(f"{text}EDIT = 1")
    (slow := cluster.out / "h1.slow").touch()
    cluster.send(SIGKILL, "h1")
    cluster.until("it was starting", (cluster.out / "h1.slow.seen").exists)
    file.write_text(text)
    slow.unlink()
    refusal = "is not the same as when this job began"
    cluster.until("it was refused", lambda: refusal in cluster.output())


@pytest.mark.parametrize("name", ["train", "early", "late", "lazy"])
def test_without_a_launcher_a_script_is_known_by_what_it_runs_or_refused(tmp_path, name: str):
    edit = f"time.sleep(0.1); open('{name}.py', 'a').write('\\nEDIT = 1')"
    (tmp_path / "train.py").write_text(
        "import time, early\n"
        f"{edit if name in ('train', 'early') else ''}\n"
        "import spareline.source.job, late\n"
        f"{edit if name == 'late' else ''}\n"
        "digests = dict(spareline.source.job.describe()[1])\n"
        "print(digests['late'] == spareline.source.job._digest(b''))\n"
        f"{edit if name == 'lazy' else ''}\n"
        "import lazy\n"
        "spareline.source.job.note_warm()"
    )
    [(tmp_path / f"{it}.py").touch() for it in ("early", "late", "lazy")]
    end = subprocess.run([sys.executable, "train.py"], cwd=tmp_path, text=True, capture_output=True)
    if name == "late":
        assert (end.returncode, end.stdout) == (0, "True\n"), end.stderr
    else:
        assert "was written while this process was starting" in end.stderr


def run_watched(folder, *arguments: str) -> subprocess.CompletedProcess[str]:
    """Starts Python as a launcher does."""
    (site := folder / "site").mkdir(exist_ok=True)
    shutil.copy(Path(__file__).parents[2] / "crates/cli/src/machine/sitecustomize.py", site)
    path = f"{site}:{folder / 'libraries'}"
    env = {**os.environ, "PYTHONPATH": path, "PYTHONDONTWRITEBYTECODE": ""}
    command = [sys.executable, *arguments]
    return subprocess.run(command, cwd=folder, env=env, text=True, capture_output=True)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_successor_runs_no_library_that_has_been_replaced(tmp_path, monkeypatch, is_replaced):
    """The library replaces itself, and gives the launcher's signal."""
    (tmp_path / "libraries").mkdir()
    (tmp_path / "libraries/library.py").write_text(
        "import os, pathlib, time\n"
        "reader, writer = os.pipe()\n"
        "os.write(writer, b'x'), os.dup2(reader, 0), time.sleep(0.05)\n"
        f"{is_replaced} and pathlib.Path(__file__).write_text('')\n"
    )
    monkeypatch.setenv("SPARELINE_EARLY_IMPORTS", "library")
    monkeypatch.setenv("SPARELINE_STARTED_AT", "0")
    end = run_watched(tmp_path, "-c", "import sys; print('library' in sys.modules)")
    assert end.stdout == f"{not is_replaced}\n", end.stderr


@pytest.mark.parametrize("own", [None, 7])
def test_only_the_first_full_collection_is_put_off(tmp_path, own):
    script = (
        "import gc\n"
        "kept = [[] for _ in range(500_000)]\n"
        "print(gc.get_stats()[2]['collections'])\n"
        f"{own} and gc.set_threshold(700, 10, {own})\n"
        "gc.collect()\n"
        "print(gc.get_threshold()[2])\n"
    )
    end = run_watched(tmp_path, "-c", script)
    assert end.stdout.split() == ["0", str(own or gc.get_threshold()[2])], end.stderr


def test_a_forked_loader_that_freezes_its_objects_collects_as_usual(tmp_path):
    script = (
        "import gc, os\n"
        "if os.fork():\n"
        "    os.wait()\n"
        "else:\n"
        "    gc.freeze()\n"
        "    gc.collect()\n"
        "    print(gc.get_threshold()[2])\n"
    )
    end = run_watched(tmp_path, "-c", script)
    assert end.stdout.split() == [str(gc.get_threshold()[2])], end.stderr


def test_a_worker_whose_script_has_frozen_its_objects_collects_as_usual(cluster: Cluster):
    (script := cluster.out / "frozen.py").write_text(
        "import gc, torch, spareline\n"
        "gc.freeze()\n"
        "model = torch.nn.Linear(1, 1)\n"
        "run = spareline.Run(model, torch.optim.SGD(model.parameters()))\n"
        "for batch in run.batches(lambda _: torch.randn(1, 1), steps=1):\n"
        "    model(batch).sum().backward()\n"
        "    run.step()\n"
        "print('threshold', gc.get_threshold()[2], 'at the end')\n"
    )
    cluster.launch("--groups 1 --spares 0 --coordinators 1", script)
    cluster.finish()
    assert f"threshold {gc.get_threshold()[2]} at the end" in cluster.output()


def test_an_edit_that_is_taken_back_does_not_live_on_in_pythons_cache(tmp_path):
    for value in 1, 2:
        (file := tmp_path / "settings.py").write_text(f"print({value})")
        os.utime(file, (1, 1))
        end = run_watched(tmp_path, "-c", "import settings")
        assert end.stdout == f"{value}\n", end.stderr


def test_a_script_that_nobody_has_written_is_not_refused_for_its_code(tmp_path):
    (tmp_path / "train.py").write_text(
        "import spareline.source.job, other\n"
        "NAN = 1e999 - 1e999\n"
        "spareline.source.job.describe()\n"
        "other.__loader__.get_code(fullname='other')"
    )
    (tmp_path / "other.py").touch()
    end = run_watched(tmp_path, "train.py")
    assert end.returncode == 0, end.stderr


@pytest.mark.parametrize("way", ["worker", "pass", "evaluation"])
def test_an_edit_that_is_loaded_later_does_not_reach_a_gradient(monkeypatch, tmp_path, way: str):
    use_stub(monkeypatch, tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    text = "import torch\ndef collate(samples): return torch.tensor(samples)"
    (file := tmp_path / "edited_later.py").write_text(text)
    monkeypatch.setattr(job, "_sources", {"edited_later": (file, text.encode())})
    # This has the module forgotten after the test.
    monkeypatch.setitem(sys.modules, "edited_later", None)
    del sys.modules["edited_later"]
    options = {}
    if way == "worker":
        collate = import_module("edited_later").collate
        options = {"collate_fn": collate, "num_workers": 1, "multiprocessing_context": "spawn"}
    file.write_text(f"{text} * 2")
    model = torch.nn.Linear(2, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))
    refusal = pytest.raises(spareline.UnavailableError, match="`edited_later` is not the same")
    with nullcontext() if way == "evaluation" else refusal:
        for inputs in run.batches(DataLoader([1.0, 1.0], 2, **options), steps=3):
            if way == "pass" and run.current_step == 2 and not run.is_warmup_pass:
                import_module("edited_later")
            model(inputs.float()).sum().backward()
            if commit := run.step():
                assert commit.step <= {"worker": 0, "pass": 1, "evaluation": 3}[way]
                if way == "evaluation":
                    import_module("edited_later")


@pytest.mark.parametrize("is_edited", [False, True])
def test_an_edit_that_is_reloaded_does_not_reach_a_gradient(monkeypatch, tmp_path, is_edited):
    use_stub(monkeypatch, tmp_path)
    text = "import torch\ndef load(): return torch.ones(2)"
    announce_module(monkeypatch, file := tmp_path / "knobs.py", text)
    knobs = import_module("knobs")
    model = torch.nn.Linear(2, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))
    refusal = pytest.raises(spareline.UnavailableError, match="`knobs` is not the same")
    with refusal if is_edited else nullcontext():
        for inputs in run.batches(lambda _: knobs.load(), steps=3):
            model(inputs).sum().backward()
            if (commit := run.step()) and commit.step == 1:
                file.write_text(text + " * 2" * is_edited)
                reload(knobs)
    assert commit.step == (1 if is_edited else 3)


@pytest.mark.parametrize("is_chosen_early", [False, True])
def test_a_compile_cache_that_others_can_write_to_is_not_used(
    monkeypatch, tmp_path, is_chosen_early
):
    """Python runs a `.pth` file before `sitecustomize`, and one may ask for the folder."""
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", tmp_path / "env"], check=True)
    (site,) = tmp_path.glob("env/lib/*/site-packages")
    (site / "early.pth").write_text("import tempfile; tempfile.gettempdir()" * is_chosen_early)
    (site / "package.pth").write_text(str(Path(spareline.__file__).parents[1]))
    (cache := tmp_path / f"torchinductor_{getpass.getuser()}").mkdir()
    cache.chmod(0o777)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(sys, "executable", str(tmp_path / "env/bin/python"))
    end = run_watched(tmp_path, "-c", "import tempfile; print(tempfile.gettempdir())")
    assert Path(end.stdout.strip()).parent == tmp_path, end.stderr


@pytest.mark.parametrize("way", ["load", "body", "new worker", "spare's worker"])
def test_an_edit_that_is_loaded_later_is_not_taken_for_a_bad_batch_or_kept(
    monkeypatch, tmp_path, way: str
):
    use_stub(monkeypatch, tmp_path)
    (file := tmp_path / "edit.py").write_text("1 / 0")
    monkeypatch.setattr(job, "_sources", {"edit": (file, b"")})
    worker = SimpleNamespace(pid=1, _start_method="spawn")
    workers = [worker] * (way == "spare's worker")
    monkeypatch.setattr("multiprocessing.active_children", lambda: workers)
    model = torch.nn.Linear(2, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))

    def reach(place: str) -> None:
        if way == place and run.current_step == 2:
            SourceFileLoader("edit", str(file)).exec_module(ModuleType("edit"))

    def load(batch_id):
        reach("load")
        if way == "new worker" and run.current_step == 2:
            workers.append(worker)
            raise ZeroDivisionError
        if way == "spare's worker" and run._loop.link.connection:
            file.write_text("")
        return torch.ones(2) * batch_id.batch

    def body(inputs) -> None:
        reach("body")
        model(inputs).sum().backward()
        run.step()

    with pytest.raises(spareline.UnavailableError, match="`edit` is not the same"):
        run.train(body, load, steps=3)


def test_a_host_can_end_a_fork_servers_worker():
    """Python does this when it exits, and waits without a limit."""
    loader = BatchLoader(DataLoader([1.0], num_workers=1, multiprocessing_context="forkserver"))
    loader(spareline.BatchId(group=0, batch=0, rank=0, groups=1, ranks=1, run_seed=0))
    (worker,) = loader._iterator._workers
    worker.terminate()
    worker.join(PATIENCE_S)
    assert not worker.is_alive()


def announce_module(monkeypatch, file: Path, text: str) -> None:
    """The host joins with this text as its only module, which is forgotten after the test."""
    file.write_text(text)
    monkeypatch.syspath_prepend(file.parent)
    monkeypatch.setattr(job, "_sources", {file.stem: (file, text.encode())})
    monkeypatch.setitem(sys.modules, file.stem, None)
    del sys.modules[file.stem]


def test_an_edit_that_a_worker_has_loaded_is_refused_although_taken_back(monkeypatch, tmp_path):
    use_stub(monkeypatch, tmp_path)
    text = "import torch\ndef collate(samples): return torch.tensor(samples)"
    announce_module(monkeypatch, file := tmp_path / "taken_back.py", text)
    options = {"collate_fn": import_module(file.stem).collate, "multiprocessing_context": "spawn"}
    # The worker's import puts the file back, so that the host's next look is always too late.
    file.write_text(f"{text} * 2\nwith open(__file__, 'w') as it: it.write({text!r})")
    model = torch.nn.Linear(2, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))
    loader, trained = BatchLoader(DataLoader([1.0, 1.0], 2, num_workers=1, **options)), []
    with suppress(spareline.UnavailableError):
        for inputs in run.batches(loader, steps=1):
            model(inputs.float()).sum().backward()
            trained += inputs.tolist() if run.step() else []
    loader._iterator._shutdown_workers()  # In a later test's garbage collection this takes 5 s.
    assert 2 not in trained


@pytest.mark.parametrize("name", ["generated", "torch._inductor.runtime.compile_tasks.kernel"])
def test_a_module_that_is_generated_beside_new_workers_is_no_edit(monkeypatch, tmp_path, name: str):
    """The warm-up starts the workers, and then compiles. A script may also compile before it."""
    if name.startswith("torch."):
        monkeypatch.setitem(sys.modules, name, ModuleType(name))
    later_loads, worker = job.LaterLoads(), SimpleNamespace(pid=1, _start_method="spawn")
    monkeypatch.setattr("multiprocessing.active_children", lambda: [worker])
    monkeypatch.setattr(job, "_process_age_s", lambda _: 1000)
    (file := tmp_path / "generated.py").touch()
    monkeypatch.setattr(job, "_sources", {name: (file, b"")})
    later_loads.refuse_edits()


@pytest.mark.parametrize("edit", ["1 / 0", "1 /"])
def test_an_edited_import_that_raises_in_a_for_loop_is_not_laid_to_the_batch(
    monkeypatch, tmp_path, edit: str
):
    use_stub(monkeypatch, tmp_path)
    announce_module(monkeypatch, file := tmp_path / "raises_later.py", "")
    file.write_text(edit)
    model = torch.nn.Linear(2, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))
    with pytest.raises((ZeroDivisionError, SyntaxError)) as crash:
        for inputs in run.batches(lambda _: torch.ones(2), steps=2):
            if run.current_step == 2:
                import_module(file.stem)
            model(inputs).sum().backward()
            run.step()
    reports = []
    monkeypatch.setattr(launcher, "is_present", lambda: True)
    monkeypatch.setattr(launcher, "report", reports.append)
    monkeypatch.setattr(sys, "last_value", crash.value, raising=False)
    run._loop.crashes._report()  # As the process does when it exits.
    assert "pass" not in (reports[-1]["error"]["during"] or ())


def test_a_crash_of_all_hosts_does_not_bring_in_an_edited_script(cluster: Cluster):
    cluster.launch("--coordinators 1 --groups 1 --spares 0", script := write_script(cluster))
    cluster.train(groups=1)
    script.write_text(script.read_text() + "# An edit.")
    cluster.send(SIGKILL, "h0")
    cluster.until("it was refused", lambda: "`__main__` is not the same" in cluster.output())
    write_script(cluster)
    cluster.train(groups=1)


def test_a_script_is_known_by_its_modules_its_arguments_and_its_skipped_checks(tmp_path):
    def identity(*arguments: str) -> str:
        command = [sys.executable, "train.py", *arguments]
        return subprocess.check_output(command, cwd=tmp_path, text=True)

    files = {
        "train.py": "import os, early, spareline.source.job\n"
        "def evaluate(): import late\n"
        "spareline.skip_checks(*open('skipped').read().split())\n"
        "print(spareline.source.job.describe()[1:])",
        "early.py": "",
        "late.py": "",
        "run.toml": "",
        "skipped": "",
    }
    [(tmp_path / name).write_text(text) for name, text in files.items()]
    seen = [identity("run.toml")]
    assert identity("--local-rank=1", "run.toml") == seen[0]
    for name in "early.py", "late.py", "run.toml", "skipped":
        (tmp_path / name).write_text("sampler" if name == "skipped" else "x = 1")
        seen.append(identity("run.toml"))
    assert len({*seen, identity("run.toml", "--steps=9")}) == 6


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(
    "load",
    [
        "exec(open('parts/loss.py').read())",
        "import runpy; runpy.run_path('parts/loss.py')",
        "__import__('parts.' + 'loss')",
    ],
)
def test_edited_code_that_no_import_names_is_refused(tmp_path, load: str, is_late: bool):
    (tmp_path / "parts").mkdir()
    (tmp_path / "parts/loss.py").write_text("SCALE = 1\n")
    (tmp_path / "train.py").write_text(f"""
import os
from spareline.source import job
for edit in "", "", "SCALE = 22":
    open("parts/loss.py", "a").write(edit)
    if not os.fork():
        {"" if is_late else load}
        job.describe(), job.note_warm()
        later = job.LaterLoads()
        {load if is_late else ""}
        later.refuse_edits()
        os._exit(0)
    print(bool(os.wait()[1]), flush=True)
""")
    done = run_as_launched(tmp_path)
    assert done.stdout.split() == ["False", "False", "True"], done.stderr
    assert "is not the same as when this job began" in done.stderr


def test_a_mount_that_hangs_beside_the_script_keeps_no_host_from_its_work(tmp_path):
    (tmp_path / "store").mkdir()
    (tmp_path / "train.py").write_text("""
import os, threading
from spareline.source import job
from spareline import timeouts

def scandir(folder, real=os.scandir):
    if folder.name == "store":
        assert threading.current_thread() is not threading.main_thread(), "the loop would hang"
        threading.Event().wait()
    return real(folder)

job.describe()
os.scandir, timeouts.THREADS_EXIT_S = scandir, 0
job.note_warm()
""")
    assert (done := run_as_launched(tmp_path)).returncode == 0, done.stderr
    assert "__main__" in (tmp_path / "m.script").read_text()


def run_as_launched(folder: Path) -> subprocess.CompletedProcess[str]:
    launch = {"LAUNCHED_AT": "1", "MACHINE": "m", "REPORTS": str(folder / "reports")}
    env = os.environ | {f"SPARELINE_{key}": it for key, it in launch.items()}
    command = [sys.executable, "train.py"]
    return subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True)


@pytest.mark.parametrize(
    ("load", "in_set_up"),
    [("exec(open('kernel.py').read())", True), ("reload(__import__('kernel'))", False)],
)
def test_a_file_that_the_script_generates_is_no_edit(tmp_path, load: str, in_set_up: bool):
    (tmp_path / "kernel.py").write_text("LENGTH = 0")
    (tmp_path / "train.py").write_text(f"""
from importlib import reload
from pathlib import Path
from spareline.source import job

def generate(length):
    Path("kernel.py").write_text("LENGTH = " + length)
    {load}

if {in_set_up}:
    generate("1")
job.describe(), job.note_warm()
later = job.LaterLoads()
for length in "22", "333", None:
    later.begin_batch()
    length and generate(length)
    later.refuse_edits()
""")
    assert (done := run_as_launched(tmp_path)).returncode == 0, done.stderr


def test_a_script_without_exec_gets_no_audit_hook(tmp_path):
    (tmp_path / "train.py").write_text("""
import sys
sys.addaudithook = print
from spareline.source import job
job.describe()
""")
    done = run_as_launched(tmp_path)
    assert (done.returncode, done.stdout) == (0, ""), done.stderr
