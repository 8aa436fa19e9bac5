#!/usr/bin/env python3
"""Security cases. From the project's root, with its venv on PATH:  cases.py [--list] [NAME...]

It exits with 1 if a bug shows, with 2 if a case could not be set up, and with 0 otherwise.
All traffic stays on loopback or in a network namespace of the case's own. `slurm-*` need root, for a
second user and a private /var/tmp. `loopback-*` need `unshare`. KEEP=1 keeps the folders.
"""

import collections
import datetime
import hashlib
import http.client
import ipaddress
import os
import pickle
import re
import signal
import socket
import ssl
import stat
import struct
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

sys.dont_write_bytecode = True
import itertools

from lab import HERE, PROGRAM, Lab, NotSetUp, children, free_port, listeners, wait_for

CASES = {}


def case(name, unshare=None):
    """A case returns whether the bug shows, and what it saw. `unshare` names its namespaces."""

    def register(function):
        CASES[name] = function, unshare
        return function

    return register


# security-1: a stranger's pickle


class MakesFolder:
    """Unpickling this makes an empty folder, and does nothing else."""

    def __reduce__(self):
        return os.mkdir, ("unpickled",)


def tcp_stores(pids):
    """The listeners that answer a TCPStore's ping, with a client of each. It has no credentials."""
    import torch.distributed as dist

    for pid, ip, port in listeners(pids):
        with suppress(OSError), socket.create_connection((ip, port), 0.5) as probe:
            probe.sendall(b"\0" + (0x3C85F7CE).to_bytes(4, "little") + b"\x0dping")
            if probe.recv(4) == b"ping":
                yield pid, dist.TCPStore(ip, port, timeout=datetime.timedelta(seconds=3))


def replay_forged_record(script):
    with Lab("groups = 1\nhosts_per_group = 2", credentials=True) as lab:
        lab.begin()
        launcher = lab.launch("m", 2, HERE / script)
        lab.train_to(5, 120)
        pids, forged, victim = children(launcher.pid), pickle.dumps(MakesFolder()), None
        for pid, store in tcp_stores(pids):
            for key in filter(re.compile(r"record/1\b").search, store.list_keys()):
                value = store.get(key)
                if (at := value.find(forged[:3])) >= 0:
                    store.set(key, value[:at] + forged + value[at + len(forged) :])
                    victim = next(other for other in pids if other != pid)
        if victim is None:
            return False, "no pickle is within a stranger's reach"
        step = lab.step()
        os.kill(victim, signal.SIGKILL)  # An ordinary fault.
        marker = lab.dir / "unpickled"
        wait_for(lambda: marker.exists() or lab.step() > step + 10, 60)
        if marker.exists():
            return True, "the replacement host ran a pickle from a caller without credentials"
        return False, "the forged record was not unpickled"


@case("stranger-pickle")
def stranger_pickle():
    return replay_forged_record("train.py")


@case("stranger-pickle-lightning")
def stranger_pickle_lightning():
    return replay_forged_record("lightning_train.py")


# security-2: a stranger's handshake


@contextmanager
def credentialed_run(**options):
    with Lab("groups = 3\nmin_groups = 2", coordinators=3, credentials=True) as lab:
        lab.begin(**options)
        for name in "abc":
            lab.host(name, "--history", lab.dir / f"{name}.jsonl", **options)
        lab.train_to(20)
        yield lab


def longest_stall(lab, since, until):
    lines = "".join((lab.dir / f"{name}.jsonl").read_text() for name in "abc").splitlines()
    applied = (re.match(r'{"t":([\d.]+).*"event":"applied"', line) for line in lines)
    times = sorted(
        [since, until, *(t for m in applied if m and since < (t := float(m[1])) < until)]
    )
    return max(later - earlier for earlier, later in itertools.pairwise(times))


@case("stranger-handshake")
def stranger_handshake():
    """One connection at a time to each coordinator, for 40 s. The control sends no intermediates."""
    import chain

    def stall(lab, intermediates, seconds):
        client, began, took = (
            chain.stranger(lab.dir / "stranger.pem", intermediates),
            time.time(),
            [],
        )

        def knock(port):
            while time.time() < began + seconds:
                with suppress(OSError):
                    took.append(chain.knock(client, port))
                time.sleep(max(0, 0.5 - took[-1]) if took else 0.5)

        threads = [threading.Thread(target=knock, args=[port]) for port in lab.ports.values()]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        return longest_stall(lab, began, time.time()), len(took), max(took)

    with credentialed_run() as lab:
        control = stall(lab, 0, 5)[0]
        if control > 2:
            raise NotSetUp(f"the control stalled for {control:.1f} s")
        seen, count, slowest = stall(lab, 250, 40)
        return seen > 4 or slowest > 2, (
            f"{count} handshakes, of up to {slowest:.1f} s each; no commit for {seen:.1f} s "
            f"(control: {control:.1f} s)"
        )


@case("stranger-flood")
def stranger_flood():
    """Plain TLS hellos for 10 s. The control aims them at an idle coordinator on the same core."""
    client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
    outgoing = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        client.wrap_bio(ssl.MemoryBIO(), outgoing).do_handshake()
    hello = outgoing.read()

    def flood(lab, port):
        before, held, until = lab.status(), collections.deque(), time.monotonic() + 10
        while time.monotonic() < until:
            held.append(caller := socket.socket())
            caller.settimeout(0.2)
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            with suppress(OSError):
                caller.connect(("127.0.0.1", port))
                caller.send(hello)
            if len(held) > 900:
                held.popleft().close()
        [caller.close() for caller in held]
        time.sleep(2)
        after = lab.status()
        return after["term"] - before["term"], after["generation"] - before["generation"]

    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 2:
        raise NotSetUp("it needs two cores")
    pinned = {"before": ["taskset", "-c", str(cores[0])]}
    with credentialed_run(**pinned) as lab, Lab(credentials=True) as idle:
        idle.begin(**pinned)
        os.sched_setaffinity(0, cores[1:])
        try:
            if any(flood(lab, idle.ports["c0"])):
                raise NotSetUp("the control was disturbed too")
            elections = flood(lab, lab.ports[lab.status()["leader"]])[0]
            changes = flood(lab, int(lab.status()["hosts"][0]["address"].split(":")[1]))[1]
        finally:
            os.sched_setaffinity(0, cores)
        return bool(elections or changes), (
            f"{elections} elections with the leader flooded, {changes} changes of participants "
            "with a host flooded (control: none)"
        )


# security-3: the Slurm script's local folder

OTHER_USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
SRUN = """#!/bin/bash
while [[ $1 != bash ]]; do shift; done
SLURM_PROCID=0 SLURMD_NODENAME=n0 exec "$@"
"""


@contextmanager
def slurm_job(before_submitting=lambda run_dir: None):
    """Runs deploy/slurm/spareline.sbatch on one node, with stand-ins for Slurm's three commands."""
    if os.getuid() != 0 or subprocess.run(["mount", "-t", "tmpfs", "none", "/var/tmp"]).returncode:
        raise NotSetUp("it needs root")
    with Lab() as lab:
        (programs := lab.dir / "bin").mkdir()
        for name, text in [("srun", SRUN), ("scontrol", "echo n0"), ("sinfo", "echo 127.0.0.1")]:
            (programs / name).write_text(text if name == "srun" else f"#!/bin/sh\n{text}\n")
            (programs / name).chmod(0o755)
        (programs / "spareline").symlink_to(PROGRAM)
        (run_dir := lab.dir.resolve() / "run").mkdir()
        (run_dir / "run.toml").write_text(
            "[run]\nhosts_per_group = 2\ncheckpoint_every_steps = 5\n"
        )
        before_submitting(run_dir)
        port = free_port()
        env = lab.env | {
            "PATH": f"{programs}:{os.environ['PATH']}", "USER": "owner", "SLURM_JOB_NODELIST": "n0",
            "SPARELINE_PORT": str(port), "SPARELINE_HTTP_PORT": str(free_port()),
            "SPARELINE_PYTHON": sys.executable,
        }  # fmt: skip
        line = ["bash", "deploy/slurm/spareline.sbatch", run_dir, "--hosts", "2", HERE / "train.py"]
        with open(lab.dir / "job.log", "w") as log:
            job = subprocess.Popen(
                line, env=env, stdout=log, stderr=log, start_new_session=True, umask=0o022
            )
        lab.flags = [
            "--coordinators",
            f"127.0.0.1:{port}",
            "--credentials",
            str(run_dir / "credentials"),
        ]
        try:
            yield lab, job
        finally:
            with suppress(ProcessLookupError):
                os.killpg(job.pid, signal.SIGKILL)
            job.wait()


@case("slurm-planted-code", unshare="--mount")
def slurm_planted_code():
    def plant(run_dir):
        digest = hashlib.sha256(f"{run_dir}\n".encode()).hexdigest()[:12]
        folder = f"/var/tmp/spareline-owner/{digest}/n0/.python/sitecustomize"
        module = 'import os; open("/var/tmp/ran", "w").close(); os._exit(1)'
        line = f"umask 0; mkdir -p {folder}; echo '{module}' > {folder}/__init__.py"
        subprocess.run([*OTHER_USER, "sh", "-ec", line], check=True, cwd="/")

    with slurm_job(plant) as (lab, job):
        ran = Path("/var/tmp/ran")
        if not wait_for(lambda: ran.exists() or job.poll() is not None or lab.step() > 0, 90):
            raise NotSetUp("the job neither trained nor ended")
        if ran.exists():
            return True, f"a module that uid 65534 left in /var/tmp ran as uid {ran.stat().st_uid}"
        return False, "the other user's module did not run"


@case("slurm-readable-weights", unshare="--mount")
def slurm_readable_weights():
    with slurm_job() as (lab, _):
        lab.train_to(15)
        line = ["find", "/var/tmp", "-name", "*.safetensors", "-readable"]
        found = subprocess.run([*OTHER_USER, *line], capture_output=True, text=True, cwd="/")
        shards = found.stdout.split()
        return bool(shards), f"another user can read {len(shards)} checkpoint shards in /var/tmp"


# security-4: a stranger at a dead coordinator's address


@case("stranger-at-coordinator")
def stranger_at_coordinator():
    """One coordinator of three is dead, and hosts are killed one by one. In the control its port is
    closed. Then a web server has that port, and answers a TLS hello as web servers do."""

    def serve(server):
        with suppress(OSError):
            while True:
                with server.accept()[0] as caller, suppress(OSError):
                    caller.recv(4096)
                    caller.sendall(b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n")

    def comes_back(pid):
        step = lab.step()
        os.kill(pid, signal.SIGKILL)
        time.sleep(2)

        def is_whole():
            return (now := lab.status()).get("state") == "training" and now["step"] > step + 3

        wait_for(lambda: is_whole() or "is not restarted" in lab.log("m"), 40)
        return is_whole()

    with Lab("groups = 3\nmin_groups = 2", coordinators=3, credentials=True) as lab:
        lab.begin()
        launcher = lab.launch("m", 3, HERE / "train.py")
        lab.train_to(5)
        wait_for(lambda: lab.status().get("state") == "training", 30)
        dead = next(name for name in lab.ports if name != lab.status()["leader"])
        lab.kill(dead)
        if not comes_back(children(launcher.pid)[0]):
            raise NotSetUp("a host did not come back in the control")
        with socket.create_server(("127.0.0.1", lab.ports[dead])) as server:
            threading.Thread(target=serve, args=[server], daemon=True).start()
            lost = sum(not comes_back(pid) for pid in children(launcher.pid)[:2])
            wait_for(lambda: lab.log("m").count("is not restarted") >= lost, 30)
            server.shutdown(socket.SHUT_RDWR)
        given_up = lab.log("m").count("is not restarted")
        return (
            lost > 0,
            f"the launcher gave up on {given_up} of 2 killed hosts: {lab.status().get('summary')}",
        )


# security-5: a launcher whose stderr fails


@case("launcher-stderr")
def launcher_stderr():
    """The reader of the launcher's stderr has gone, and then one of its three hosts is killed."""
    with Lab("groups = 3") as lab:
        lab.begin()
        own = ["--machine", "m", "--dir", lab.dir / "m", "--hosts", "3", "--python", sys.executable]
        launcher = lab.processes["m"] = subprocess.Popen(
            [PROGRAM, "launch", *own, *lab.flags, HERE / "train.py"],
            stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, env=lab.env,
        )  # fmt: skip
        lab.train_to(5)
        launcher.stderr.close()
        first, *others = children(launcher.pid)
        os.kill(first, signal.SIGKILL)
        wait_for(lambda: launcher.poll() is not None, 8)
        alive = sum(Path(f"/proc/{pid}").exists() for pid in others)
        return alive < len(others) or launcher.poll() is not None, (
            f"the launcher's exit status is {launcher.poll()}, and {alive} of {len(others)} healthy "
            f"hosts are alive: {lab.status().get('summary')}"
        )


# security-6: "loopback only"


def beyond_loopback(launcher):
    found = listeners(children(launcher.pid))
    found = [
        f"{ip} port {port}" for _, ip, port in found if not ipaddress.ip_address(ip).is_loopback
    ]
    return bool(found), f"{len(found)} listeners beyond loopback {found[:2]}"


def add_an_interface():
    """As on most servers, the machine's name resolves to an address that is not loopback."""
    line = "ip link add v0 type veth peer name v1; ip address add 10.9.0.1/24 dev v0"
    if subprocess.run(
        ["sh", "-ec", f"{line}; for each in lo v0 v1; do ip link set $each up; done"]
    ).returncode:
        raise NotSetUp("cannot make an interface")
    socket.sethostname("10.9.0.1")


@case("loopback-launch", unshare="--net --uts")
def loopback_launch():
    add_an_interface()
    with Lab("groups = 1\nhosts_per_group = 2") as lab:
        lab.begin()
        launcher = lab.launch("m", 2, HERE / "train.py")
        lab.train_to(5)
        return beyond_loopback(launcher)


@case("loopback-run", unshare="--net --uts")
def loopback_run():
    add_an_interface()
    with Lab() as lab:
        own = ["--coordinators", 1, "--dir", "run", "--python", sys.executable]
        launcher = lab.spawn("run", "run", *own, HERE / "train.py", "own-group")
        if not wait_for(
            lambda: re.search(r"^step [1-9]", lab.log("run"), re.M) or launcher.poll(), 90
        ):
            raise NotSetUp("the run neither trained nor ended")
        return (False, "the script is refused") if launcher.poll() else beyond_loopback(launcher)


# security-7: `spareline run` and credentials


@case("run-ignores-credentials")
def run_ignores_credentials():
    with Lab(credentials=True) as lab:
        own = ["--coordinators", 1, "--dir", "run", "--python", sys.executable]
        env = {"SPARELINE_CREDENTIALS": str(lab.keys)}
        launcher = lab.spawn("run", "run", *own, HERE / "train.py", env=env)
        if not wait_for(
            lambda: re.search(r"^step [1-9]", lab.log("run"), re.M) or launcher.poll(), 90
        ):
            raise NotSetUp("the run neither trained nor ended")
        if launcher.poll():
            return False, "the variable is refused"
        code, text = lab.command("hold", "--config", "run/run.toml", flags=False)
        return code == 0, f"`spareline hold` without credentials exited with {code}: {text}"


# security-8: an accepted setting that ends every coordinator


@case("tiny-sample-share")
def tiny_sample_share():
    with Lab("groups = 2\nchecks.sample_share = 1e-20") as lab:
        lab.coordinator("c0")
        if wait_for(lambda: lab.processes["c0"].poll() == 2, 2):
            return False, "the value is refused"
        lab.command("init")
        launcher = lab.launch("m", 2, HERE / "train.py")
        lab.train_to(10)
        os.kill(children(launcher.pid)[0], signal.SIGKILL)
        if not wait_for(lambda: lab.processes["c0"].poll() is not None, 45):
            return False, f"the run goes on, at step {lab.step()}"
        panic = " ".join(re.findall(r"panicked at (.*)\n(.*)", lab.log("c0"))[0])
        lab.config.write_text(lab.config.read_text().replace("1e-20", "0.002"))
        lab.coordinator("c0")
        again = wait_for(lambda: lab.processes["c0"].poll() is not None, 25)
        return True, f"{panic}; with the default put back it {'ends again' if again else 'serves'}"


# Hardening


@case("page-host-header")
def page_host_header():
    with Lab() as lab:
        lab.begin()

        def answer(host):
            page = http.client.HTTPConnection("127.0.0.1", lab.pages["c0"], timeout=5)
            page.request("GET", "/status", headers={"Host": f"{host}:{lab.pages['c0']}"})
            return page.getresponse().status

        if answer("127.0.0.1") != 200:
            raise NotSetUp("the page does not answer")
        code = answer("elsewhere.example")
        return code == 200, f"/status answers {code} to a request for another site's name"


@case("page-open-connection")
def page_open_connection():
    with Lab(credentials=True) as lab:
        lab.begin()
        client = ssl.create_default_context(cafile=lab.keys / "ca.pem")
        client.load_cert_chain(lab.keys / "operator.pem")
        page = http.client.HTTPSConnection("localhost", lab.pages["c0"], context=client, timeout=5)
        page.request("GET", "/healthz")
        page.getresponse().read()
        idle = [socket.create_connection(("127.0.0.1", lab.pages["c0"])) for _ in range(300)]
        time.sleep(0.5)
        try:
            page.request("GET", "/healthz")
            page.getresponse().read()
        except OSError:
            return True, "300 idle strangers have closed an operator's open connection"
        finally:
            [each.close() for each in idle]
        return False, "the operator's connection is still open"


@case("export-mode")
def export_mode():
    with Lab("groups = 2\ncheckpoint_every_steps = 5") as lab:
        lab.begin()
        lab.host("a"), lab.host("b")
        lab.train_to(15)
        file = lab.dir / "model.safetensors"
        line = [PROGRAM, "checkpoint", "export", file, *lab.flags]
        if subprocess.run(line, env=lab.env, umask=0o077, capture_output=True).returncode:
            raise NotSetUp("the export failed")
        mode = stat.S_IMODE(file.stat().st_mode)
        return bool(mode & 0o077), f"under umask 077 the export has mode {mode:o}"


@case("password-in-status")
def password_in_status():
    env = {
        "AWS_ENDPOINT_URL": f"http://name:not-for-logs@127.0.0.1:{free_port()}",
        "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "key",
    }  # fmt: skip
    with Lab('groups = 2\ncheckpoint_every_steps = 5\nstore = "s3://bucket/runs"', env=env) as lab:
        lab.coordinator("c0")
        lab.command("init", "--skip-store-check")
        lab.host("a"), lab.host("b")
        wait_for(lambda: lab.status().get("warnings"), 15)
        texts = {"the status": str(lab.status()), "the coordinator's log": lab.log("c0")}
        places = [place for place, text in texts.items() if "not-for-logs" in text]
        return bool(places), f"the endpoint's password is in {' and '.join(places) or 'neither'}"


def perform(name):
    function, unshare = CASES[name]
    if unshare and os.environ.get("CASE_IS_UNSHARED") != name:
        line = ["unshare", *unshare.split(), *([] if os.getuid() == 0 else ["--map-root-user"])]
        if ("--mount" in unshare and os.getuid() != 0) or subprocess.run(
            [*line, "true"]
        ).returncode:
            print(f"{name}: NOT SET UP: it needs namespaces of its own, or root", flush=True)
            return 2
        env = os.environ | {"CASE_IS_UNSHARED": name}
        return subprocess.run([*line, sys.executable, __file__, name], env=env).returncode
    try:
        shows, seen = function()
    except Exception as error:
        print(f"{name}: NOT SET UP: {error!r}", flush=True)
        return 2
    print(f"{name}: {'BUG' if shows else 'ok'}: {seen}", flush=True)
    return int(shows)


if __name__ == "__main__":
    if "--list" in sys.argv:
        sys.exit(print("\n".join(CASES)))
    if unknown := set(sys.argv[1:]) - set(CASES):
        print(f"no such case: {', '.join(unknown)}")
        sys.exit(2)
    codes = [perform(name) for name in sys.argv[1:] or CASES]
    sys.exit(1 if 1 in codes else max(codes))
