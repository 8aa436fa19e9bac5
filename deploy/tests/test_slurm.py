"""Submits the batch script to a real slurmctld and seven slurmd, in namespaces of their own."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

pytestmark = pytest.mark.skipif(
    not all(map(shutil.which, ["slurmctld", "slurmd", "sbatch", "munged", "ip"]))
    or subprocess.run(["unshare", "--net", "--mount-proc", "true"]).returncode != 0,
    reason="needs root for namespaces, and Debian's slurmctld, slurmd, slurm-client and munge",
)

SCRIPT = Path(__file__).parents[1] / "slurm/spareline.sbatch"
NODES = range(7)
HOST = "spareline host --dir $SPARELINE_DIR/$SPARELINE_NAME --compute-ms 100"
RUN = """
[run]
name = "on-slurm"
seed = 7
groups = 2
hosts_per_group = 2
hosts_per_domain = 2
min_groups = 1
parameters = 10_000
"""
AUDIT = "spareline audit run --groups 2 --ranks 2 --min-groups 1 --seed 7 --parameters 10000"
SLURM_CONF = """
ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
AuthInfo=socket={dir}/munge.socket
StateSaveLocation={dir}/state
SlurmctldPidFile={dir}/slurmctld.pid
SlurmdPidFile={dir}/%n.pid
SlurmdSpoolDir={dir}/spool-%n
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
TopologyPlugin=topology/tree
JobRequeue=0
MailProg=/bin/true
PartitionName=all Nodes=ALL Default=YES
"""
TOPOLOGY_CONF = """
SwitchName=rack0 Nodes=n[0-2]
SwitchName=rack1 Nodes=n[3-6]
SwitchName=spine Switches=rack[0-1]
"""
UNEVEN_RACKS = """
SwitchName=rack0 Nodes=n[0-3]
SwitchName=rack1 Nodes=n4
SwitchName=rack2 Nodes=n[5-6]
SwitchName=spine Switches=rack[0-2]
"""


class Slurm:
    """Its daemons and jobs see only a loopback of their own, and all end with their first."""

    def __init__(self, folder: Path, spareline: Path, topology: str) -> None:
        self.folder = folder
        self.env = os.environ | {
            "SLURM_CONF": f"{folder}/slurm.conf",
            "SPARELINE_LOCAL_DIR": f"{folder}/local",
            "SPARELINE_PYTHON": sys.executable,
            "PATH": f"{spareline.parent}:{os.environ['PATH']}",
        }
        nodes = [f"NodeName=n{n} NodeAddr=127.0.1.{n + 1} Port={7000 + n} CPUs=2\n" for n in NODES]
        (folder / "slurm.conf").write_text(SLURM_CONF.format(dir=folder) + "".join(nodes))
        (folder / "topology.conf").write_text(topology)
        boot = f"""
            hostname localhost; ip link set lo up; ip address add 127.0.1.1/8 dev lo
            mungekey --keyfile munge.key
            munged --force --key-file $PWD/munge.key --socket $PWD/munge.socket \
                --pid-file $PWD/munge.pid --log-file $PWD/munge.log --seed-file $PWD/munge.seed
            slurmctld -L $PWD/slurmctld.log
            for n in $(seq 0 {NODES[-1]}); do slurmd -N n$n -L $PWD/n$n.log; done
            echo booted; read -r
        """
        unshare = ["unshare", "--net", "--uts", "--pid", "--mount-proc", "--fork", "--kill-child"]
        pipe = subprocess.PIPE
        self.init = subprocess.Popen(
            [*unshare, "bash", "-ec", boot], cwd=folder, env=self.env, stdin=pipe, stdout=pipe
        )
        assert self.init.stdout.readline() == b"booted\n"

    def shell(self, line: str, check: bool = True) -> str:
        pid = self.init.pid
        enter = f"nsenter -t {pid} -n -u -m --pid=/proc/{pid}/ns/pid_for_children".split()
        command = [*enter, "bash", "-ec", f"cd {self.folder}; {line}"]
        done = subprocess.run(command, env=self.env, capture_output=True, text=True, timeout=120)
        assert done.returncode == 0 or not check, done.stdout + done.stderr
        return done.stdout.strip()

    def submit(self, host: str = f"exec {HOST}", options: str = "-N 7") -> str:
        return self.shell(f"sbatch --parsable {options} {SCRIPT} run --no-python sh -c '{host}'")

    def has_ended(self, job: str, state: str) -> bool:
        return self.shell(f"squeue --noheader --states all --jobs {job} --format %T") == state

    def status(self) -> dict:
        printed = self.shell("source run/env; spareline status --hosts --json", check=False)
        return json.loads(printed) if printed else {"state": None, "step": 0, "hosts": []}

    def trains_beyond(self, step: int) -> bool:
        status = self.status()
        return status["state"] == "training" and status["step"] > step


@pytest.fixture
def slurm(request, spareline, wait_until):
    # Not pytest's folder, whose long name would not fit the path of a socket.
    with tempfile.TemporaryDirectory() as folder:
        slurm = Slurm(Path(folder), spareline, getattr(request, "param", TOPOLOGY_CONF))
        try:
            wait_until("the nodes are idle", lambda: slurm.shell("sinfo -h -o %t") == "idle")
            (slurm.folder / "run").mkdir()
            yield slurm
        finally:
            slurm.init.communicate(b"\n")
            for log in sorted([*slurm.folder.glob("*.out"), *slurm.folder.glob("run/logs/*")]):
                print(log.name, log.read_text()[-1500:], sep="\n")


def test_a_job_survives_faults_stops_in_time_and_resumes(slurm, wait_until):
    (slurm.folder / "run/run.toml").write_text(RUN)
    job = slurm.submit()
    wait_until("it trains", lambda: slurm.trains_beyond(10))
    wait_until("all hosts have joined", lambda: len(slurm.status()["hosts"]) == len(NODES))
    assert {host["domain"] for host in slurm.status()["hosts"]} == {"rack0", "rack1"}

    # A host and the leader crash, and come back.
    status = slurm.status()
    host = next(host["name"] for host in status["hosts"] if host["slot"])
    victim = f"SPARELINE_NAME={host}|--name.{status['leader']}"
    slurm.shell(
        "for p in $(pgrep -x spareline); do"
        f"  if cat /proc/$p/{{environ,cmdline}} | tr '\\0' ' ' | grep -qE '{victim}';"
        "  then kill -KILL $p; fi; done"
    )
    wait_until("it recovers", lambda: slurm.trains_beyond(status["step"] + 50))
    assert "restarting" in (slurm.folder / f"run/logs/{status['leader']}.log").read_text()

    # Slurm loses a node that has a slot.
    status = slurm.status()
    node = max(host["name"] for host in status["hosts"] if host["slot"]).split("-")[0]
    slurm.shell(f"scontrol update NodeName={node} State=DOWN Reason=test")
    wait_until("it recovers", lambda: slurm.trains_beyond(status["step"] + 50))

    # The warning that comes before the time limit.
    step = slurm.status()["step"]
    slurm.shell(f"scancel --batch --signal USR1 {job}")
    wait_until("the job ends", lambda: slurm.has_ended(job, "COMPLETED"))

    slurm.shell(f"scontrol update NodeName={node} State=RESUME")
    job = slurm.submit()
    wait_until("it resumes", lambda: slurm.trains_beyond(step + 20))
    slurm.shell(f"scancel --batch --signal USR1 {job}")
    wait_until("the job ends", lambda: slurm.has_ended(job, "COMPLETED"))
    slurm.shell(AUDIT)

    # A job that finds the coordinators' folders gone must not begin anew.
    assert (slurm.folder / "run/initialized").read_text() == "5\n"
    slurm.shell("rm -r run/coordinators")
    job = slurm.submit()
    wait_until("it waits", lambda: slurm.status().get("has_no_log"))
    wait_until("it names the cause", lambda: slurm.status()["state"] == "paused")
    slurm.shell(f"scancel {job}")


def test_a_job_that_is_cancelled_saves_its_last_step_and_resumes(slurm, wait_until):
    store = slurm.folder / "run/store"
    (slurm.folder / "run/run.toml").write_text(
        f'{RUN}checkpoint_every_steps = 0\nstore = "{store}"'
    )
    step = 0
    # The last is what a pre-emption with a grace time sends. Those hosts outlast the coordinators.
    slow = f"trap : TERM; {HOST}; sleep 5"
    for end, host in [
        ("scancel", f"exec {HOST}"),
        ("scontrol requeuehold", slow),
        ("scancel --signal TERM", slow),
    ]:
        job = slurm.submit(host)
        wait_until("it trains", lambda step=step: slurm.trains_beyond(step + 10))
        # The save takes a while, as a large one does.
        away, back = "mv store away; touch store", "rm store; mv away store"
        slurm.shell(f"cd run; {away}; {end} {job}; sleep 10; {back}")
        is_running = f"squeue --noheader --jobs {job} --states RUNNING,COMPLETING"
        wait_until("the job ends", lambda line=is_running: not slurm.shell(line))
        histories = (it.read_text().splitlines() for it in slurm.folder.glob("run/history/c*"))
        events = [json.loads(line) for lines in histories for line in lines]
        step = max(it["step"] for it in events if it["event"] == "committed")
        assert list(store.glob(f"*/step-*0{step}/manifest.json"))
        assert "has not stopped cleanly" not in (slurm.folder / f"slurm-{job}.out").read_text()
        # The next job may get other nodes.
        shutil.rmtree(slurm.folder / "local")


@pytest.mark.parametrize("slurm", [UNEVEN_RACKS], ids=["uneven"], indirect=True)
def test_no_rack_gets_a_majority_of_the_coordinators(slurm, wait_until):
    (slurm.folder / "run/run.toml").write_text(RUN)
    slurm.submit()
    wait_until("it trains", lambda: slurm.trains_beyond(10))
    addresses = [it["address"] for it in slurm.status()["coordinators"]]
    assert addresses == [f"127.0.1.{n + 1}:7400" for n in (0, 1, 4, 5, 6)]


def test_the_next_job_replaces_the_scripts_node_and_a_requeue_a_coordinators(slurm, wait_until):
    def trains_on_without(node: str, step: int) -> None:
        wait_until("it runs", lambda: slurm.has_ended(job, "RUNNING"))
        wait_until("it trains on", lambda: slurm.trains_beyond(step + 50))
        assert node not in slurm.shell(f"scontrol show hostnames $(squeue -h -j {job} -o %N)")
        wait_until("all five answer", lambda: roles() == ["follower"] * 4 + ["leader"])

    def roles() -> list[str]:
        return sorted(it["role"] for it in slurm.status().get("coordinators", []))

    (slurm.folder / "run/run.toml").write_text(f'{RUN}store = "store"')
    job = slurm.submit(options="-N 6")
    wait_until("it trains", lambda: slurm.trains_beyond(10))
    step, first = slurm.status()["step"], slurm.shell(f"squeue -h -j {job} -o %B")
    job = slurm.submit(options=f"-N 6 --dependency afternotok:{job}")
    slurm.shell(f"scontrol update NodeName={first} State=DOWN Reason=test")
    trains_on_without(first, step)

    status = slurm.status()
    second = f"n{int(status['coordinators'][-1]['address'].split(':')[0][-1]) - 1}"
    slurm.shell(f"scontrol update NodeName={first} State=RESUME")
    slurm.shell(f"scontrol update NodeName={second} State=DOWN Reason=test")
    wait_until("one is missed", lambda: "unreachable" in roles())
    wait_until("it trains on with four", lambda: slurm.trains_beyond(status["step"] + 50))
    step = slurm.status()["step"]
    slurm.shell(f"scontrol requeue {job}")
    wait_until("it is requeued", lambda: slurm.has_ended(job, "PENDING"))
    # Slurm would wait two minutes.
    slurm.shell(f"scontrol update JobId={job} StartTime=now+5")
    trains_on_without(second, step)
    slurm.shell(f"scancel --batch --signal USR1 {job}")
    wait_until("the job ends", lambda: slurm.has_ended(job, "COMPLETED"))
    slurm.shell(AUDIT)


def test_cordons_and_rotated_credentials_hold_in_the_next_job(slurm, wait_until):
    def machines(condition: str) -> set[str]:
        return {it["machine"] for it in slurm.status()["hosts"] if it["condition"] == condition}

    (slurm.folder / "run/run.toml").write_text(RUN)
    slurm.env["SPARELINE_HEALTH_CHECK"] = "test ! -e sick-$SLURMD_NODENAME"
    slurm.env["SPARELINE_HEALTH_EVERY_S"] = "1"
    job = slurm.submit()
    wait_until("it has spares", lambda: slurm.trains_beyond(10) and len(machines("spare")) == 3)
    bad, *_, sick = sorted(machines("training"))
    slurm.shell(f"source run/env; spareline cordon {bad} --wait; touch sick-{sick}")
    wait_until("both are out", lambda: machines("cordoned") == {bad, sick})

    slurm.shell("cp -a run/credentials old")
    for _ in range(3):
        step = slurm.status()["step"]
        slurm.shell("spareline credentials run/credentials --rotate")
        # As docs/SECURITY.md says.
        time.sleep(30)
        wait_until("it trains on", lambda step=step: slurm.trains_beyond(step + 10))
    slurm.shell("source run/env; ! spareline status --credentials old")

    slurm.shell(f"scancel --batch --signal USR1 {job}")
    wait_until("the job ends", lambda: slurm.has_ended(job, "COMPLETED"))
    slurm.submit()
    wait_until("it resumes", lambda: slurm.trains_beyond(step))
    wait_until("both are still out", lambda: machines("cordoned") == {bad, sick})
    slurm.shell(f"rm sick-{sick}")
    wait_until("one has recovered", lambda: machines("cordoned") == {bad})


def test_a_job_trains_the_pytorch_example_by_default(slurm, wait_until):
    (slurm.folder / "run/run.toml").write_text("[run]\ngroups = 2\n")
    (slurm.folder / "examples").symlink_to(SCRIPT.parents[2] / "examples")
    job = slurm.shell(f"sbatch --parsable -N 3 {SCRIPT} run")
    wait_until("the job ends", lambda: slurm.has_ended(job, "COMPLETED"))
    logs = "".join(log.read_text() for log in slurm.folder.glob("run/logs/*.log"))
    assert "-0] The " in logs


def test_a_job_with_an_impossible_run_fails_at_once(slurm, wait_until):
    (slurm.folder / "run/run.toml").write_text(RUN.replace("min_groups = 1", "min_groups = 3"))
    job = slurm.submit()
    wait_until("the job fails", lambda: slurm.has_ended(job, "FAILED"))
    assert "min_groups is 3" in (slurm.folder / "run/logs/c0.log").read_text()
