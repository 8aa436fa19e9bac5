"""The batch script's exit status, with stand-ins for Slurm's commands and one node."""

import json
import os
import pwd
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

SCRIPT = Path(__file__).parents[1] / "slurm/spareline.sbatch"
SRUN = """
while [ "$1" != bash ]; do shift; done
SLURM_PROCID=0 SLURMD_NODENAME=n0 exec "$@"
"""
HOST = "spareline host --dir $SPARELINE_DIR/$SPARELINE_NAME --compute-ms 10"
_reservations: list[socket.socket] = []


def free_port() -> str:
    """It stays bound, so the kernel gives it to nobody else. A node can still listen on it."""
    _reservations.append(reservation := socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return str(reservation.getsockname()[1])


@pytest.fixture
def job(spareline, tmp_path):
    """Runs a job whose hosts are this line of the shell, and returns its status."""
    for name, text in {"srun": SRUN, "scontrol": "echo n0", "sinfo": "echo 127.0.0.1"}.items():
        (tmp_path / name).write_text(f"#!/bin/bash\n{text}\n")
        (tmp_path / name).chmod(0o755)
    (run := tmp_path / "run").mkdir()
    settings = f'groups = 2\nparameters = 1000\nstore = "{run}/store"\ntimeouts.final_save_s = 5'
    (run / "run.toml").write_text(f"[run]\n{settings}\n")
    env = os.environ | {
        "PATH": f"{tmp_path}:{spareline.parent}:{os.environ['PATH']}",
        "USER": "user",
        "SLURM_JOB_NODELIST": "n0",
        "SPARELINE_LOCAL_DIR": str(tmp_path / "local"),
        "SPARELINE_PYTHON": sys.executable,
    }

    def submit(host: str, *flags: str, run: Path = run, **more: str) -> int:
        ports = {"SPARELINE_PORT": free_port(), "SPARELINE_HTTP_PORT": free_port()}
        line = [
            "bash",
            SCRIPT,
            run,
            *flags,
            "--hosts",
            "2",
            "--no-python",
            "sh",
            "-c",
            f"touch ran; {host}",
        ]
        options = {"cwd": run, "stdout": subprocess.PIPE, "start_new_session": True}
        batch = subprocess.Popen(line, env=env | ports | more, **options)
        try:
            status = batch.wait(180)
            (run / "ran").unlink()
            return status
        finally:
            # As Slurm ends the steps of a job. The pipe closes when the last process has gone.
            with suppress(ProcessLookupError):
                os.killpg(batch.pid, signal.SIGTERM)
            batch.communicate(timeout=180)

    return submit


def test_a_job_fails_until_the_code_after_the_loop_has_finished(job):
    assert job(f"{HOST} --steps 5; exit 1") == 1
    assert job(f"{HOST} --steps 5") == 0


@pytest.mark.parametrize(("weights_only", "expected"), [("0", [3, 8]), ("1", [8, 8])])
def test_a_job_begins_from_the_store(job, spareline, tmp_path, weights_only: str, expected: list):
    assert job(f"{HOST} --steps 5") == 0
    old = (tmp_path / "run").rename(tmp_path / "old")
    (tmp_path / "run").mkdir()
    shutil.copy(old / "run.toml", tmp_path / "run")
    origin = {"SPARELINE_FROM_STORE": str(old / "store"), "SPARELINE_WEIGHTS_ONLY": weights_only}
    assert job(f"{HOST} --steps 8", SPARELINE_LOCAL_DIR=str(tmp_path / "new"), **origin) == 0
    line = [spareline, "checkpoint", "list", "--json", "--store", tmp_path / "run/store"]
    newest = json.loads(subprocess.check_output(line))[-1]
    assert [newest["step"], newest["updates"]] == expected


def test_a_renamed_run_keeps_its_local_folders_and_shares_them_with_no_other(job, tmp_path):
    def local_folders_after_a_job(run: Path) -> int:
        run.mkdir(exist_ok=True)
        (run / "run.toml").write_text('[run]\ngroups = 2\nparameters = 1000\nstore = "store"\n')
        assert job(f"{HOST} --steps 5", run=run) == 0
        return len(list((tmp_path / "local").iterdir()))

    first = tmp_path / "run"
    assert local_folders_after_a_job(first) == 1
    copy = shutil.copytree(first, tmp_path / "copy")
    assert local_folders_after_a_job(first.rename(tmp_path / "renamed")) == 1
    assert local_folders_after_a_job(copy) == 2
    assert local_folders_after_a_job(first) == 3


def test_a_run_that_is_moved_to_another_file_system_keeps_its_local_folders(job, tmp_path):
    first, local = tmp_path / "run", tmp_path / "local"
    (first / "run.toml").write_text('[run]\ngroups = 2\nparameters = 1000\nstore = "store"\n')
    assert job(f"{HOST} --steps 5") == 0
    with TemporaryDirectory(dir="/dev/shm") as other:
        if os.stat(other).st_dev == first.stat().st_dev:
            pytest.skip("the tests' folder is in /dev/shm")
        assert job(f"{HOST} --steps 5", run=shutil.copytree(first, Path(other, "copy"))) == 0
        assert len(list(local.iterdir())) == 2
        assert job(f"{HOST} --steps 5", run=shutil.move(first, Path(other, "moved"))) == 0
        assert len(list(local.iterdir())) == 2


@pytest.mark.parametrize(
    ("variables", "zone"),
    [
        ({"SLURM_TOPOLOGY_ADDR": "spine.leaf.n0"}, ""),
        ({"SLURM_TOPOLOGY_ADDR": "core.west.pod3.leaf.n0"}, "west/pod3"),
        ({"SLURM_TOPOLOGY_ADDR": "core.pod3.leaf.n0", "SPARELINE_ZONE": "mine"}, "mine"),
    ],
)
def test_the_switches_above_a_leaf_are_the_zone(job, tmp_path, variables: dict, zone: str):
    assert job(f'echo "$SPARELINE_ZONE" > zone; {HOST} --steps 3', **variables) == 0
    assert (tmp_path / "run/zone").read_text().strip() == zone


def test_a_job_that_cannot_start_does_not_inherit_the_last_ones_success(job):
    assert job(f"{HOST} --steps 5") == 0
    assert job("exit 1") == 1


def test_a_job_fails_if_its_last_step_has_not_reached_the_store(job):
    assert job(f"rm -rf store; touch store; {HOST} --steps 5") == 1


def test_a_job_that_finds_the_run_finished_fails_if_the_store_has_lost_it(job, tmp_path):
    assert job(f"{HOST} --steps 5") == 0
    assert job(f"{HOST} --steps 5") == 0
    shutil.rmtree(tmp_path / "run/store")
    assert job(f"{HOST} --steps 5") == 1


def test_a_job_whose_coordinators_are_refused_ends_despite_an_earlier_stop(job, tmp_path):
    assert job(f"{HOST} --steps 3") == 0
    with (tmp_path / "run/run.toml").open("a") as file:
        file.write("keep_last_checkpoints = 1\n")
    (tmp_path / "run/ran").touch()
    assert job(f"{HOST} --steps 6") == 1


@pytest.mark.parametrize(("damage", "status"), [("true", 0), ("rm -r store", 1)])
def test_a_job_looks_at_the_store_if_no_host_was_left_to_do_so(job, damage, status):
    def until(pattern: str) -> str:
        return f"until spareline status --hosts --json | grep -Eq '{pattern}'; do sleep 0.1; done"

    host = f"""
        spareline hold --after 3
        {HOST} --steps 9 &
        {until("operator holds")}
        spareline checkpoint save --durable
        touch saved-$LOCAL_RANK
        until [ -e saved-0 ] && [ -e saved-1 ]; do sleep 0.1; done
        kill -9 $!
        {until('"condition":"down".*"condition":"down"')}
        [ $LOCAL_RANK = 1 ] || {{ {damage}; spareline stop; }}
        {until('"state":"stopped"')}
    """
    assert job(host) == status


@pytest.mark.parametrize(
    ("damage", "has_new_leader", "status"),
    [("true", False, 0), ("rm -r store", False, 1), ("rm -r store", True, 1)],
)
def test_a_job_looks_at_the_store_if_its_launchers_have_left_before_the_stop(
    job, spareline, tmp_path, damage, has_new_leader, status
):
    """The hosts die while the launcher drains, and its step ends only after the run has."""
    until_stopped = f"until {spareline} status --json 2>&1 | grep -q '\"is_success\":true'"
    (tmp_path / "spareline").write_text(f"""#!/bin/bash
        [ "$1" != coordinator ] || echo $$ > coordinator
        [ "$1" = launch ] || exec {spareline} "$@"
        {spareline} "$@" || exit
        {damage}
        {spareline} stop
        {until_stopped}; do sleep 0.1; done
        {"kill -9 $(<coordinator)" if has_new_leader else ""}
        {until_stopped}; do sleep 0.1; done
    """)
    (tmp_path / "spareline").chmod(0o755)
    host = f"""
        spareline hold --after 3
        {HOST} --steps 9 &
        until spareline status | grep -q 'operator holds'; do sleep 0.1; done
        spareline checkpoint save --durable
        touch saved-$LOCAL_RANK
        until [ -e saved-0 ] && [ -e saved-1 ]; do sleep 0.1; done
        kill -9 $!
        trap exit TERM
        touch dead-$LOCAL_RANK
        until [ -e dead-0 ] && [ -e dead-1 ]; do sleep 0.1; done
        [ $LOCAL_RANK = 1 ] || kill $PPID
        for _ in $(seq 600); do sleep 0.1; done
    """
    assert job(host) == status


@pytest.mark.parametrize("exit_s", [0, 5])
@pytest.mark.parametrize(("damage", "status"), [("true", 0), ("rm -r store; touch store", 1)])
def test_a_job_whose_processes_all_get_sigterm_says_whether_it_has_saved(
    job, damage, status, exit_s
):
    """The job has a session of its own."""
    signal_all = f"""
        until spareline status --json | grep -Eq '"step":[0-9]{{2}}'; do sleep 0.1; done
        {damage}
        trap '' TERM
        kill $(ps -o pid= --sid $(ps -o sid= -p $$))
    """
    host = f"""
        [ $LOCAL_RANK = 1 ] || ({signal_all}) &
        trap : TERM; {HOST}; sleep {exit_s}
    """
    assert job(host) == status


def steps_logged(folder: Path) -> int:
    lines = (folder / "run/history/c0.jsonl").read_text().splitlines()
    events = map(json.loads, lines)
    return max((it["step"] for it in events if it["event"] == "committed"), default=0)


def test_only_a_job_that_is_submitted_with_resume_ends_a_hold(job, tmp_path):
    """No coordinator runs between two jobs, so there is nobody to give `spareline resume` to."""
    is_held = "spareline status | grep -q 'operator holds'"
    stop = f'[ "$LOCAL_RANK" = 1 ] || {{ until {is_held}; do sleep 0.1; done; spareline stop; }}'
    held = f"({stop}) & {HOST} --steps 9"
    assert job(f"spareline hold --after 3; {held}") == 0
    assert job(held) == 0
    assert job(held, "--resume", SLURM_RESTART_COUNT="1") == 0
    assert steps_logged(tmp_path) == 3
    assert job(f"{HOST} --steps 9", "--resume") == 0
    assert steps_logged(tmp_path) == 9


def test_a_job_does_not_undo_a_stop_that_was_given_while_it_started(job, spareline, tmp_path):
    assert job(f"{HOST} --steps 5") == 0
    stop_first = f'[ "$1" != resume ] || {spareline} stop --wait'
    (tmp_path / "spareline").write_text(f'#!/bin/bash\n{stop_first}\nexec {spareline} "$@"\n')
    (tmp_path / "spareline").chmod(0o755)
    assert job(f"{HOST} --steps 9") == 0
    assert steps_logged(tmp_path) == 5
    assert job(f"{HOST} --steps 9", "--resume") == 0
    assert steps_logged(tmp_path) == 5


@pytest.mark.parametrize("trap", ["folder", "link", "public", "logs", "number"])
def test_a_job_uses_nothing_that_another_user_has_prepared(spareline, tmp_path, trap):
    (public := tmp_path / "public").mkdir()
    public.chmod(0o1777)
    (run := tmp_path / "run" if trap == "link" else public / "run").mkdir()
    (run / "run.toml").touch()
    (run / "credentials").mkdir()
    (run / "initialized").write_text("nodes[$(touch ran)0]")
    if trap == "link":
        (public / "run").symlink_to(run)
    if trap == "public":
        run.chmod(0o1777)
    elif trap == "logs":
        (run / "logs").mkdir()
        (run / "logs").chmod(0o1777)
    elif trap != "number":
        if os.geteuid() != 0:
            pytest.skip("only root can give a folder to another user")
        os.lchown(public / "run", 4242, -1)
    for name in ("scontrol", "sinfo"):
        (tmp_path / name).write_text("#!/bin/sh\necho n0\n")
        (tmp_path / name).chmod(0o755)
    path = f"{tmp_path}:{spareline.parent}:{os.environ['PATH']}"
    env = os.environ | {"PATH": path, "USER": "user", "SLURM_JOB_NODELIST": "n0"}
    line = ["bash", SCRIPT, public / "run"]
    done = subprocess.run(line, env=env, cwd=tmp_path, capture_output=True, text=True, timeout=180)
    assert not (tmp_path / "ran").exists()
    assert done.returncode == 2
    causes = {"public": "can add files", "logs": "can add files", "number": "is damaged"}
    assert causes.get(trap, "uid 4242") in done.stderr


def test_a_run_dir_of_mode_0777_is_refused_to_a_user_who_owns_the_program(spareline):
    """Such a folder of root's passes as a volume, so root tries this as another user."""
    user = os.geteuid() or 4242
    # Nobody else can reach what is in `tmp_path`, so any mode is safe there.
    with tempfile.TemporaryDirectory(dir="/tmp") as run:
        program = shutil.copy(spareline, run)
        for path in (run, program):
            os.chown(path, user, -1)
        os.chmod(run, 0o777)
        line = [program, "check-path", run]
        done = subprocess.run(line, user=user, capture_output=True, text=True, timeout=180)
    assert done.returncode == 2
    assert "every user can replace" in done.stderr


OWNER, STRANGER = 4242, 4243


@pytest.fixture
def project(spareline):
    """A folder that every user can reach, and a way to run the program in it as `OWNER`.

    It is the root of a mount namespace's `/srv`, because stricter rules hold below `/tmp`.
    """
    if os.geteuid() != 0 or subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("only root can give a folder to another user, and mount one")
    with tempfile.TemporaryDirectory() as name:
        (folder := Path(name)).chmod(0o755)
        shutil.copy(spareline, folder / "spareline")
        (run := folder / "run").mkdir()
        for path in (run / "logs", run / "credentials"):
            path.mkdir()
        for path in (run / "run.toml", run / "env"):
            path.touch()
        for path in (run, *run.iterdir()):
            os.chown(path, OWNER, OWNER)
            path.chmod(0o755)

        def as_owner(*arguments: str, group: int = OWNER) -> subprocess.CompletedProcess[str]:
            user = f"setpriv --reuid={OWNER} --regid={OWNER} --groups={group}"
            # The tests' own path to the program may be relative, or closed to that user.
            user = f"env -u SPARELINE_PROGRAM {user}"
            script = f'mount --bind "$0" /srv && cd /srv && exec {user} ./spareline "$@"'
            line = ["unshare", "--mount", "sh", "-c", script, name, *arguments]
            return subprocess.run(line, capture_output=True, text=True, timeout=180)

        yield run, as_owner


CHECK = ("check-path", "run", "run.toml", "env", "credentials", "logs")


@pytest.mark.parametrize("mode", [0o755, 0o2775])
@pytest.mark.parametrize("name", ["env", "run.toml", "credentials", "store", "logs/c0.log"])
def test_a_run_dir_that_was_once_open_keeps_nothing_of_a_stranger(project, name, mode):
    run, as_owner = project
    run.chmod(mode)
    assert as_owner(*CHECK).returncode == 0
    (run / name).touch()
    os.chown(run / name, STRANGER, OWNER)
    assert f"{name} belongs to another user (uid {STRANGER})" in as_owner(*CHECK).stderr


def test_a_run_dir_may_hold_the_files_of_a_colleague_who_may_write_to_it(project):
    run, as_owner = project
    colleague = pwd.getpwnam("daemon")
    os.chown(run / "run.toml", colleague.pw_uid, -1)
    os.chown(run, -1, colleague.pw_gid)
    run.chmod(0o2775)
    assert as_owner(*CHECK).returncode == 0
    run.chmod(0o2755)
    assert "run.toml belongs to another user" in as_owner(*CHECK).stderr


@pytest.mark.parametrize("owner", [0, OWNER])
@pytest.mark.parametrize("name", [".", "env", "run.toml", "logs"])
def test_a_job_uses_nothing_that_everyone_may_change(project, name, owner):
    run, as_owner = project
    os.chown(run / name, owner, -1)
    (run / name).chmod(0o777)
    assert "every user can" in as_owner(*CHECK).stderr


@pytest.mark.parametrize(
    ("owner", "mode", "cause"),
    [(STRANGER, 0o644, f"uid {STRANGER}"), (OWNER, 0o666, "every user can change")],
)
def test_no_node_obeys_a_config_that_a_stranger_may_have_written(project, owner, mode, cause):
    run, as_owner = project
    (run / "run.toml").write_text("not a setting")
    os.chown(run / "run.toml", owner, -1)
    (run / "run.toml").chmod(mode)
    line = ["coordinator", "--name", "c0", "--dir", "run/c0", "--config", "run/run.toml"]
    assert cause in as_owner(*line).stderr


def test_no_run_begins_in_a_store_in_which_everyone_may_replace_it(project):
    run, as_owner = project
    (run / "logs").chmod(0o777)
    line = ["run", "--dir", "run/new", "--store", "/srv/run/logs", "--python", "false", "run/env"]
    assert "every user can replace what is in /srv/run/logs" in as_owner(*line).stderr


@pytest.mark.parametrize("parents_owner", [OWNER, pwd.getpwnam("bin").pw_uid])
@pytest.mark.parametrize("planter", [STRANGER, pwd.getpwnam("nobody").pw_uid])
def test_a_folder_that_was_planted_whole_is_refused_after_the_remedy(
    project, parents_owner, planter
):
    run, as_owner = project
    colleague = pwd.getpwnam("daemon")
    (planted := run / "gpt").mkdir()
    os.chown(planted, planter, -1)
    os.chown(run, parents_owner, colleague.pw_gid)

    def refusal(*line: str) -> str:
        return as_owner(*line, group=colleague.pw_gid).stderr

    run.chmod(0o2777)
    assert "every user can replace" in refusal("check-path", "run/gpt")
    run.chmod(0o2775)
    cause = f"gpt belongs to another user (uid {planter})"
    assert cause in refusal("check-path", "run/gpt")
    line = ["run", "--dir", "run/new", "--store", "/srv/run/gpt", "--python", "false", "run/env"]
    assert cause in refusal(*line)
    os.chown(planted, colleague.pw_uid, -1)
    assert refusal("check-path", "run/gpt") == ""


@pytest.mark.parametrize(
    ("parents_owner", "group"),
    [(0, OWNER), (pwd.getpwnam("bin").pw_uid, 0), (4244, OWNER)],
    ids=["root", "an administrator", "a colleague outside the container"],
)
def test_a_path_may_lead_through_folders_that_others_have_given_out(project, parents_owner, group):
    run, as_owner = project
    (run / "lab").mkdir()
    os.chown(run / "lab", STRANGER, -1)
    os.chown(run, parents_owner, group)
    run.chmod(0o2775)
    assert as_owner("check-path", "run/lab").returncode == 0


def test_no_remedy_leaves_a_stranger_a_way_in(project):
    """A descriptor outlasts `chmod`, and a plain `mkdir` lets everyone read a store."""
    run, as_owner = project
    (run / "run.toml").chmod(0o666)
    assert "install -m 600" in as_owner(*CHECK).stderr
    store = "/srv/run/logs/store"
    line = ["run", "--dir", "run/new", "--store", store, "--python", "false", "run/env"]
    assert "mkdir -p -m 700" in as_owner(*line).stderr


def test_whoever_holds_an_old_env_open_cannot_add_to_the_new_one(job, tmp_path):
    with (env := tmp_path / "run/env").open("a") as held:
        assert job(f"{HOST} --steps 1") == 0
        held.write("planted")
    assert "planted" not in env.read_text()


def test_a_path_that_has_passed_asks_the_name_service_no_more(project, monkeypatch):
    """A host checks its paths before each upload, and a service that is down answers slowly."""
    run, as_owner = project
    (run / "lab").mkdir()
    os.chown(run / "lab", STRANGER, -1)
    os.chown(run, 4244, OWNER)
    run.chmod(0o2775)
    (run.parent / "id").write_text("#!/bin/sh\necho $2 >>/srv/run/env\n")
    (run.parent / "id").chmod(0o755)
    monkeypatch.setenv("PATH", f"/srv:{os.environ['PATH']}")
    assert as_owner("check-path", "run/lab", "logs", "history").returncode == 0
    assert (run / "env").read_text() == "4244\n"


def test_the_name_service_is_asked_once_for_the_programs_owner(project, monkeypatch):
    run, as_owner = project
    for path in (run / "logs", run.parent / "spareline"):
        os.chown(path, 4244, -1)
    run.chmod(0o2775)
    (run.parent / "id").write_text("#!/bin/sh\necho $2 >>/srv/run/env\n")
    (run.parent / "id").chmod(0o755)
    monkeypatch.setenv("PATH", f"/srv:{os.environ['PATH']}")
    (run / "logs/lab").mkdir()
    assert as_owner("check-path", "run/logs/lab", "logs", "history").returncode == 0
    assert (run / "env").read_text() == "4244\n"


def test_no_remedy_keeps_what_a_stranger_knows_or_can_read(project):
    run, as_owner = project
    (run / "logs").chmod(0o777)
    line = ["run", "--dir", "run/new", "--store", "/srv/run/logs", "--python", "false", "run/env"]
    assert "chmod 700" in as_owner(*line).stderr
    os.chown(run / "credentials", STRANGER, -1)
    assert "make credentials anew" in as_owner(*CHECK).stderr


def test_a_node_that_lacks_the_working_folder_runs_nothing_from_tmp(job, tmp_path, capfd):
    """Slurm starts a task in /tmp then, where anybody can have put a script of the same name."""
    (tmp_path / "srun").write_text(f"#!/bin/bash\ncd /tmp\n{SRUN}")
    (tmp_path / "spareline").write_text(
        '#!/bin/bash\n[ "$1" != launch ] || exit 1\nPATH=${PATH#*:} exec spareline "$@"\n'
    )
    (tmp_path / "spareline").chmod(0o755)
    (tmp_path / "run/ran").touch()
    assert job("true") == 1
    assert "working folder is /tmp" in capfd.readouterr().err


def test_a_job_does_not_begin_in_tmp(tmp_path):
    line = ["bash", SCRIPT, tmp_path]
    env = os.environ | {"USER": "user"}
    done = subprocess.run(line, env=env, cwd="/tmp", capture_output=True, text=True, timeout=180)
    assert done.returncode == 2
    assert "working folder is /tmp" in done.stderr


def test_a_strangers_run_in_a_store_that_all_shared_is_not_taken_for_ones_own(
    job, spareline, tmp_path, monkeypatch
):
    if os.geteuid() != 0:
        pytest.skip("only root can give a folder to another user")
    (store := tmp_path / "run/store").mkdir()
    assert job(f"{HOST} --steps 5") == 0
    (planted,) = store.iterdir()
    os.chown(planted, STRANGER, -1)

    def export(*flags: str) -> subprocess.CompletedProcess[str]:
        line = [spareline, "checkpoint", "export", "--store", store, *flags, tmp_path / "weights"]
        return subprocess.run(line, capture_output=True, text=True, timeout=180)

    store.chmod(0o1777)
    assert "cannot be a store" in export().stderr
    store.chmod(0o1775)
    assert "no complete checkpoint" in export().stderr
    by_id = export("--run", planted.name)
    assert by_id.returncode != 0
    assert f"uid {STRANGER}" in by_id.stderr
    with monkeypatch.context() as patch:
        patch.setenv("SPARELINE_STORE_USERS", f"7,{STRANGER}")
        assert export().returncode == 0
    shutil.rmtree(tmp_path / "local")
    shutil.rmtree(tmp_path / "run/coordinators")
    (tmp_path / "run/initialized").unlink()
    assert job(f"{HOST} --steps 3") == 0


def test_a_closed_run_of_another_user_keeps_nobody_from_a_store_inside_a_public_one(project):
    run, as_owner = project
    (run.parent / "store").mkdir()
    (run.parent / "store").chmod(0o1777)
    (theirs := run.parent / "store/00000000000000ab").mkdir(mode=0o700)
    (run.parent / "store/loop").symlink_to("loop")
    (run.parent / "store/mine").mkdir(mode=0o700)
    os.chown(run.parent / "store/mine", OWNER, -1)
    for user in (STRANGER, 0):
        os.chown(theirs, user, -1)
        assert "mkdir -m 700" in as_owner("checkpoint", "list", "--store", "store").stderr
        assert as_owner("checkpoint", "list", "--store", "store/mine").returncode == 0


def test_a_closed_run_of_a_stranger_keeps_nobody_from_a_store_that_was_open(project):
    run, as_owner = project
    (theirs := run / "store/00000000000000ab").mkdir(mode=0o700, parents=True)
    (run / "store/loop").symlink_to("loop")
    (run / "store/odd\nname").mkdir()
    os.chown(run / "store", OWNER, -1)
    os.chown(theirs, STRANGER, -1)
    listed = as_owner("checkpoint", "list", "--store", "run/store")
    assert listed.returncode == 0, listed.stderr


def test_below_a_public_folder_only_a_listed_colleagues_store_is_read(project, monkeypatch):
    run, as_owner = project
    (run.parent / "store/00000000000000ab").mkdir(parents=True)
    for path in (run.parent / "store", run.parent / "store/00000000000000ab"):
        os.chown(path, STRANGER, -1)
    line = ("checkpoint", "list", "--store", "store")
    assert as_owner(*line).returncode == 0
    run.parent.chmod(0o1777)
    assert f"uid {STRANGER}" in as_owner(*line).stderr
    monkeypatch.setenv("SPARELINE_STORE_USERS", str(STRANGER))
    assert as_owner(*line).returncode == 0


def test_the_hosts_of_a_local_run_trust_the_listed_colleagues_too(project, monkeypatch):
    run, as_owner = project
    (run.parent / "host").write_text("#!/bin/sh\necho $SPARELINE_STORE_USERS >>run/env\nexit 2\n")
    (run.parent / "host").chmod(0o755)
    monkeypatch.setenv("SPARELINE_STORE_USERS", "4244")
    as_owner("run", "--dir", "run/new", "--coordinators", "1", "--python", "/srv/host", "run/env")
    assert "4244" in (run / "env").read_text()


@pytest.mark.parametrize("volumes_mode", [0o755, 0o777, 0o1777])
def test_a_teams_store_on_a_volume_may_hold_the_runs_of_its_group(project, volumes_mode):
    """The name service does not know their owner, as in a pod with an `fsGroup`."""
    run, as_owner = project
    run.parent.chmod(volumes_mode)
    (theirs := run.parent / "store/00000000000000ab").mkdir(parents=True)
    os.chown(theirs, 4244, -1)
    os.chown(theirs.parent, 0, 65532)
    theirs.parent.chmod(0o2775)
    listed = as_owner("checkpoint", "list", "--store", "store", group=65532)
    assert listed.returncode == 0
    assert "passing over" not in listed.stderr


def test_a_colleagues_closed_run_does_not_hide_the_one_whose_id_is_given(project):
    run, as_owner = project
    (store := run.parent / "store").mkdir()
    (store / "00000000000000ab").mkdir(mode=0o700)
    (store / "00000000000000cd").mkdir()
    line = ("checkpoint", "list", "--store", "store")
    assert as_owner(*line).returncode != 0
    assert as_owner(*line, "--run", "00000000000000cd").returncode == 0


@pytest.mark.parametrize("taken", ["the run's folder", "the store"])
def test_a_false_record_of_a_stranger_does_not_stop_a_run(job, tmp_path, capfd, taken):
    if os.geteuid() != 0:
        pytest.skip("only root can give a folder to another user")
    tmp_path.chmod(0o1777)
    (store := tmp_path / "store").mkdir()
    store.chmod(0o755)
    settings = tmp_path / "run/run.toml"
    settings.write_text(settings.read_text().replace("/run/store", "/store").replace("= 5", "= 1"))
    assert job(f"{HOST} --steps 5") == 0
    (folder,) = store.iterdir()
    shutil.rmtree(folder)
    folder.mkdir()
    record = {"run": int(folder.name, 16), "run_name": "any", "has_begun": True}
    record |= {"rewinds": [], "divergences": [], "log_id": {"term": 2**40, "index": 999}}
    (folder / f"term-{2**40}-index-999.run.json").write_text(json.dumps(record))
    os.chown(store if taken == "the store" else folder, STRANGER, -1)
    assert job(f"{HOST} --steps 9") == 1, "the last step cannot reach the store"
    assert steps_logged(tmp_path) == 9
    warnings = capfd.readouterr().err.count("warning: no checkpoint can reach the store")
    assert warnings == (2 if taken == "the store" else 0), "the script and the launcher warn"


def test_a_job_does_not_resume_a_run_whose_store_all_may_write_to(job, tmp_path, capfd):
    assert job(f"{HOST} --steps 5") == 0
    (tmp_path / "run/store").chmod(0o1777)
    (tmp_path / "run/ran").touch()
    assert job(f"{HOST} --steps 9") == 2
    assert "cannot be a store" in capfd.readouterr().err
    assert steps_logged(tmp_path) == 5
    (tmp_path / "run/store").chmod(0o700)
    assert job(f"{HOST} --steps 9") == 0


@pytest.fixture
def local_run(spareline, tmp_path):
    """Runs `spareline run` up to a step, with a store of mode 0755."""
    (store := tmp_path / "store").mkdir()
    store.chmod(0o755)
    host = HOST.replace("spareline", str(spareline), 1)
    (tmp_path / "host").write_text(f"#!/bin/sh\nexec {host} --parameters 1000 --steps $2\n")
    (tmp_path / "host").chmod(0o755)

    def run(steps: int, umask: int = 0o022) -> subprocess.CompletedProcess[str]:
        line = [spareline, "run", "--dir", tmp_path / "run", "--coordinators", "1"]
        line += ["--set", "timeouts.final_save_s=5", "--store", store]
        line += ["--python", tmp_path / "host", tmp_path / "host", str(steps)]
        return subprocess.run(line, capture_output=True, text=True, timeout=180, umask=umask)

    return run


def test_a_local_run_does_not_resume_while_all_may_write_to_its_store(local_run, tmp_path):
    assert local_run(5).returncode == 0
    (tmp_path / "store").chmod(0o777)
    refused = local_run(9)
    assert refused.returncode == 2
    assert "cannot be a store" in refused.stderr
    assert steps_logged(tmp_path) == 5


def test_a_umask_of_000_opens_no_checkpoint_to_strangers(local_run, tmp_path):
    assert local_run(5, umask=0).returncode == 0
    (folder,) = (tmp_path / "store").iterdir()
    assert folder.stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize("who", ["a later job", "the hosts"])
def test_whoever_writes_under_a_umask_of_000_closes_the_runs_folder(local_run, tmp_path, who):
    if who == "a later job":
        assert local_run(5).returncode == 0
    else:
        host = tmp_path / "host"
        host.write_text(host.read_text().replace("exec", "umask 0; exec", 1))
    assert local_run(9, umask=0 if who == "a later job" else 0o022).returncode == 0
    (folder,) = (tmp_path / "store").iterdir()
    assert folder.stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize(("stores_mode", "mode"), [(0o775, 0o700), (0o2775, 0o770), (0o770, 0o770)])
def test_a_umask_of_000_lets_in_no_group_but_the_stores(local_run, tmp_path, stores_mode, mode):
    if os.geteuid() != 0:
        pytest.skip("only root can give a folder to any group")
    os.chown(tmp_path / "store", -1, STRANGER)
    (tmp_path / "store").chmod(stores_mode)
    assert local_run(5, umask=0).returncode == 0
    (folder,) = (tmp_path / "store").iterdir()
    assert folder.stat().st_mode & 0o777 == mode


def test_a_umask_of_000_writes_nothing_to_a_colleagues_run_that_all_may_enter(project, request):
    run, as_owner = project
    host = f"#!/bin/sh\nexec /srv/{HOST} --parameters 1000 --steps $2\n"
    (run.parent / "host").write_text(host)
    (run.parent / "host").chmod(0o755)
    (store := run.parent / "store").mkdir()
    os.chown(store, 4244, OWNER)
    store.chmod(0o2775)
    line = ["run", "--dir", "run/new", "--coordinators", "1", "--store", "store"]
    line += ["--set", "timeouts.final_save_s=5", "--python", "/srv/host", "host"]
    before = os.umask(0o002)
    request.addfinalizer(lambda: os.umask(before))
    assert as_owner(*line, "5").returncode == 0
    (folder,) = store.iterdir()
    os.chown(folder, 4244, -1)
    os.umask(0)
    assert "set a umask such as 002" in as_owner(*line, "9").stderr
    assert not [it for it in folder.rglob("*") if it.stat().st_mode & 0o002]


def test_a_umask_of_000_writes_nothing_through_a_link_to_such_a_run(project, request, monkeypatch):
    """A closed store does not hide a folder that lies elsewhere."""
    run, as_owner = project
    host = f"#!/bin/sh\nexec /srv/{HOST} --parameters 1000 --steps $2\n"
    (run.parent / "host").write_text(host)
    (run.parent / "host").chmod(0o755)
    line = ["run", "--dir", "run/new", "--coordinators", "1", "--store", "run/store"]
    line += ["--set", "timeouts.final_save_s=5", "--python", "/srv/host", "host"]
    before = os.umask(0o002)
    request.addfinalizer(lambda: os.umask(before))
    assert as_owner(*line, "5").returncode == 0
    (link,) = (run / "store").iterdir()
    folder = link.rename(run.parent / link.name)
    link.symlink_to(f"/srv/{link.name}")
    os.chown(folder, 4244, -1)
    folder.chmod(0o775)
    monkeypatch.setenv("SPARELINE_STORE_USERS", "4244")
    os.umask(0)
    assert "reach the store; not counting any that are in doubt" in as_owner(*line, "9").stderr
    assert not [it for it in folder.rglob("*") if it.stat().st_mode & 0o002]


@pytest.mark.parametrize(("umask", "writers"), [(0, 0), (0o002, 0o020)])
def test_a_job_under_a_umask_of_000_lets_no_group_write(job, tmp_path, request, umask, writers):
    """On some machines all users have one primary group, and operators run the file `env`."""
    before = os.umask(umask)
    request.addfinalizer(lambda: os.umask(before))
    assert job(f"{HOST} --steps 1") == 0
    (manifest,) = (tmp_path / "run/store").rglob("manifest.json")
    for path in (tmp_path / "run/env", tmp_path / "run/logs", manifest):
        assert path.stat().st_mode & 0o022 == writers


def test_no_stranger_can_read_a_jobs_logs(job, tmp_path, request):
    before = os.umask(0o022)
    request.addfinalizer(lambda: os.umask(before))
    (tmp_path / "run/logs").mkdir()
    assert job(f"{HOST} --steps 1") == 0
    modes = [(tmp_path / "run" / it).stat().st_mode & 0o777 for it in ("logs", "history")]
    assert modes == [0o750, 0o750]


@pytest.mark.parametrize("is_planted", [False, True])
def test_no_host_gets_a_compile_cache_that_a_stranger_has_made(job, tmp_path, is_planted: bool):
    """`torch.compile` runs what it finds there, and keeps its headers there whatever is set."""
    if os.geteuid() != 0:
        pytest.skip("only root can give a folder to another user")
    (public := tmp_path / "public").mkdir()
    public.chmod(0o1777)
    usual = public / "torchinductor_user"
    if is_planted:
        usual.mkdir()
        usual.chmod(0o777)
        os.chown(usual, STRANGER, -1)
    (tmp_path / "run/ran").touch()
    (script := tmp_path / "use.py").write_text(
        "import os, pathlib, tempfile\n"
        # Python chooses the folder only when it is first asked, and may pass over a full one.
        f"os.environ['TMPDIR'] = '{public}'\n"
        "cache = pathlib.Path(tempfile.gettempdir(), 'torchinductor_user')\n"
        "cache.mkdir(exist_ok=True)\n"
        "(cache / 'used').touch()"
    )
    job(f"{sys.executable} {script}; {HOST} --steps 1", TMPDIR=str(tmp_path), LOGNAME="user")
    assert list(public.rglob("used"))
    assert (usual / "used").exists() != is_planted
    assert is_planted or usual.stat().st_mode & 0o777 == 0o700


def test_the_coordinators_are_spread_over_the_nodes_of_the_job(spareline, tmp_path):
    stand_ins = {"srun": 'echo "$*"', "scontrol": "seq -f n%g 0 19", "sinfo": "echo 127.0.0.1"}
    for name, text in stand_ins.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}\n")
        (tmp_path / name).chmod(0o755)
    (tmp_path / "run.toml").write_text("[run]\ngroups = 2\n")
    path = f"{tmp_path}:{spareline.parent}:{os.environ['PATH']}"
    env = os.environ | {"PATH": path, "USER": "user", "SLURM_JOB_NODELIST": "n[0-19]"}
    env["SPARELINE_PORT"] = free_port()
    line = ["bash", SCRIPT, tmp_path]
    done = subprocess.run(line, env=env, cwd=tmp_path, capture_output=True, text=True, timeout=180)
    assert "--nodelist n0,n4,n8,n12,n16 " in done.stdout
