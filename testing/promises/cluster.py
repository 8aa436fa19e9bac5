"""Real processes, each in a network namespace of its own, and a record of all that is done to them and said by them.

The calling process must be root in a fresh network namespace (see `isolate`), which serves as the router.
"""

import collections
import contextlib
import hashlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROGRAM = str(Path(os.environ.get("SPARELINE_PROGRAM", "target/release/spareline")).resolve())
PORT, HTTP_PORT, HOST_PORT = 21400, 21401, 21402  # Private to each namespace.
now = time.monotonic

os.environ["PATH"] += ":/usr/sbin:/sbin"
os.environ["OMP_NUM_THREADS"] = "1"
os.environ["PYTHONDONTWRITEBYTECODE"] = "1"


def isolate(command):
    """`command` in new namespaces. No packet leaves them, and no process outlives the command."""
    return [
        "setpriv",
        "--pdeathsig",
        "KILL",
        "unshare",
        "--map-root-user",
        "--net",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
        *map(str, command),
    ]


def machine_of(plan, host):
    """Hosts have a machine each, unless the plan puts neighbours together."""
    return f"m{int(host[1:]) // plan.get('machine_hosts', 1)}"


def read_export(path):
    """The step that an exported file names, and a hash of its tensors."""
    data = Path(path).read_bytes()
    start = 8 + struct.unpack("<Q", data[:8])[0]
    header = json.loads(data[8:start])
    step = int(header.pop("__metadata__")["spareline.step"])
    parts = [
        data[start + a : start + b]
        for a, b in (header[name]["data_offsets"] for name in sorted(header))
    ]
    return step, hashlib.sha256(b"".join(parts)).hexdigest()[:16]


def trim(status):
    keys = "late_owners script_error coordinator current run_id state summary step restores groups wanted_groups min_groups participants leader term index updates warnings hint durable_step redone_steps"
    return {key: status.get(key) for key in keys.split()} | {
        "checkpoints": status.get("checkpoints"),
        "cordons": [it["name"] for it in status.get("cordons", [])],
        "roles": {c["name"]: c["role"] for c in status.get("coordinators", [])},
        "hosts": {
            h["name"]: [h["condition"], h["slot"] and h["slot"]["group"]]
            for h in status.get("hosts", [])
        },
        "ranks": {h["name"]: h["slot"]["rank"] for h in status.get("hosts", []) if h["slot"]},
    }


class Relay:
    """An operator's way to the coordinators, on which the nth request or reply is held back until `release`."""

    def __init__(self, cluster, is_request, nth):
        self.is_request, self.left, self.holding, self.released, self.drop = (
            is_request,
            nth,
            threading.Event(),
            threading.Event(),
            False,
        )
        router = cluster.ip["o0"][:-1] + "1"
        self.listeners = {c: socket.create_server((router, 0)) for c in cluster.coordinators}
        self.addresses = ",".join(
            f"{c}={router}:{listener.getsockname()[1]}" for c, listener in self.listeners.items()
        )
        self.leader = cluster.leader()
        for c, listener in self.listeners.items():
            threading.Thread(
                target=self.serve, args=(listener, c, cluster.ip[c]), daemon=True
            ).start()

    def serve(self, listener, name, ip):
        with contextlib.suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection((ip, PORT))
                for ends in ((near, far, True), (far, near, False)):
                    threading.Thread(target=self.pump, args=(*ends, name), daemon=True).start()

    def pump(self, source, sink, is_request, name):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if is_request == self.is_request and name == self.leader:
                    self.left -= 1
                    if self.left == 0:
                        self.holding.set()
                        self.released.wait(60)
                        if self.drop:
                            break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def release(self, drop=False):
        self.drop = drop
        self.released.set()

    def close(self):
        for listener in self.listeners.values():
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()


class Cluster:
    def __init__(self, folder, plan):
        self.dir, self.plan = Path(folder), plan
        self.coordinators = [f"c{i}" for i in range(plan["coordinators"])]
        self.hosts = [f"h{i}" for i in range(plan["hosts"])]
        self.operators = [f"o{i}" for i in range(4)]
        self.everyone = self.coordinators + self.hosts + self.operators
        self.ip = {name: f"10.9.{i + 1}.2" for i, name in enumerate(self.everyone)}
        self.store, self.config = self.dir / "store", self.dir / "run.toml"
        self.processes, self.kept_down, self.paused, self.cuts, self.narrowed = (
            {},
            set(),
            set(),
            set(),
            set(),
        )
        self.lock, self.writing, self.over = threading.RLock(), threading.Lock(), threading.Event()
        self.latest, self.latest_at, self.step, self.rate, self.serial = (
            {},
            0,
            0,
            plan.get("rate"),
            0,
        )
        self.restart_after, self.spares_own_port, self.last_death, self.flags = 2.0, False, 0, []
        for name in ("data", "old", "logs", "scripts", "orders", "exports", "store"):
            (self.dir / name).mkdir(parents=True)
        self.record = open(self.dir / "record.jsonl", "a", buffering=1)
        self.note("plan", **plan)
        self.security, self.tls = ["--insecure-network"], None
        if plan.get("tls"):
            keys = self.dir / "keys"
            subprocess.run([PROGRAM, "credentials", keys], capture_output=True, check=True)
            self.security = ["--credentials", str(keys)]
            self.tls = ssl.create_default_context(cafile=keys / "ca.pem")
            self.tls.check_hostname = False
            self.tls.load_cert_chain(keys / "operator.pem")
        self.write_config()
        self.wire()

    def note(self, kind, **fields):
        event = {"kind": kind, "t": now(), **fields}
        with self.writing:
            self.record.write(json.dumps(event) + "\n")
        return event

    def write_config(self, **changes):
        self.plan["run"] |= changes
        keys = self.plan["run"] | ({"store": str(self.store)} if self.plan["store"] else {})
        lines = ["[run]", *(f"{k} = {json.dumps(v)}" for k, v in keys.items()), "[coordinators]"]
        lines += [f'{c} = "{self.ip[c]}:{PORT}"' for c in self.coordinators]
        self.config.with_suffix(".new").write_text("\n".join(lines) + "\n")
        self.config.with_suffix(".new").rename(self.config)

    # The network

    def batch(self, lines, inside=None):
        subprocess.run(
            [*(self.enter(inside) if inside else []), "ip", "-batch", "-"],
            input="\n".join(lines),
            text=True,
            check=True,
        )

    def enter(self, name):
        return ["nsenter", f"--net=/proc/{self.holders[name].pid}/ns/net"]

    def wire(self):
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.batch(["link set lo up"])
        self.holders = {
            name: subprocess.Popen(["unshare", "--net", "sleep", "86400"]) for name in self.everyone
        }
        for name, holder in self.holders.items():
            while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.01)
            router = self.ip[name][:-1] + "1"
            self.batch(
                [
                    f"link add name to-{name} type veth peer name eth0 netns {holder.pid}",
                    f"addr add {router}/24 dev to-{name}",
                    f"link set to-{name} up",
                ]
            )
            self.batch(
                [
                    "link set lo up",
                    f"addr add {self.ip[name]}/24 dev eth0",
                    "link set eth0 up",
                    f"route add default via {router}",
                ],
                name,
            )

    def cut(self, side, other=None, one_way=False):
        """Drops every packet from `side` to `other`, which is everyone else by default, and back."""
        other = [n for n in (self.everyone if other is None else other) if n not in side]
        pairs = {(a, b) for a in side for b in other}
        pairs = (pairs if one_way else pairs | {(b, a) for a, b in pairs}) - self.cuts
        self.batch(
            [f"rule add priority 20 from {self.ip[a]} to {self.ip[b]} blackhole" for a, b in pairs]
        )
        self.cuts |= pairs
        self.note("fault", do="cut", nodes=list(side), other=other, one_way=one_way)

    def cut_gloo(self, host):
        """A host loses the network that carries gradients, and keeps the one that carries Spareline's own messages."""
        self.batch(
            [
                f"rule add priority 10 ipproto tcp {end} {HOST_PORT} lookup main"
                for end in ("sport", "dport")
            ]
        )
        self.spares_own_port = True
        self.cut([host], self.hosts)

    def narrow(self, names, mbit):
        for name in names:
            shape = ["root", "tbf", "rate", f"{mbit}mbit", "burst", "32k", "latency", "200ms"]
            subprocess.run(["tc", "qdisc", "replace", "dev", f"to-{name}", *shape], check=True)
            subprocess.run(
                [*self.enter(name), "tc", "qdisc", "replace", "dev", "eth0", *shape], check=True
            )
        self.narrowed |= set(names)
        self.note("fault", do="narrow", nodes=list(names), mbit=mbit)

    def widen(self):
        for name in self.narrowed:
            subprocess.run(["tc", "qdisc", "del", "dev", f"to-{name}", "root"], check=True)
            subprocess.run(
                [*self.enter(name), "tc", "qdisc", "del", "dev", "eth0", "root"], check=True
            )
        self.narrowed = set()

    def mend(self):
        if self.cuts:
            self.note("undo", do="mend")
            self.batch(
                ["rule del priority 20"] * len(self.cuts)
                + ["rule del priority 10"] * 2 * self.spares_own_port
            )
            self.cuts, self.spares_own_port = set(), False

    # Processes and disks

    def disk(self, name):
        return self.dir / "data" / name

    def alive(self, name):
        process = self.processes.get(name)
        return process is not None and process.poll() is None

    def start(self, *names):
        for name in names:
            with self.lock:
                self.kept_down.discard(name)
                if not self.alive(name):
                    self.reap(name)
                    command, env = self.command_of(name)
                    self.note("start", node=name)
                    with open(self.dir / "logs" / name, "a") as log:
                        self.processes[name] = subprocess.Popen(
                            [*self.enter(name), *map(str, command)],
                            env=os.environ | env,
                            stdout=log,
                            stderr=log,
                            stdin=subprocess.DEVNULL,
                            start_new_session=True,
                        )

    def command_of(self, name):
        plan, common = (
            self.plan,
            ["--name", name, "--dir", self.disk(name), "--config", self.config, *self.security],
        )
        if name in self.coordinators:
            return [
                PROGRAM,
                "coordinator",
                *common,
                "--http",
                f"{self.ip[name]}:{HTTP_PORT}",
                *self.flags,
            ], {}
        if plan["trainer"] == "simulated":
            return [
                PROGRAM,
                "host",
                *common,
                "--parameters",
                plan["parameters"],
                "--compute-ms",
                int(plan["step_s"] * 1000),
                "--listen",
                f"{self.ip[name]}:{HOST_PORT}",
                *(
                    ["--domain", "rack", "--machine", machine_of(plan, name)]
                    if "machine_hosts" in plan
                    else []
                ),
            ], {}
        env = {
            "SPARELINE_NAME": name,
            "SPARELINE_DOMAIN": name,
            "SPARELINE_MACHINE": name,
            "SPARELINE_DIR": str(self.disk(name)),
            "SPARELINE_GROUPS": str(plan["run"]["groups"]),
            "SPARELINE_COORDINATORS": ",".join(
                f"{c}={self.ip[c]}:{PORT}" for c in self.coordinators
            ),
            "TORCH_CPP_LOG_LEVEL": "ERROR",
            "PYTHONUNBUFFERED": "1",
            "GLOO_SOCKET_IFNAME": "eth0",
            "SPARELINE_LISTEN": f"{self.ip[name]}:{HOST_PORT}",
        }
        env |= (
            {"SPARELINE_CREDENTIALS": self.security[1]}
            if self.tls
            else {"SPARELINE_INSECURE_NETWORK": "true"}
        )
        return [
            sys.executable,
            HERE / "train.py",
            self.dir,
            json.dumps(plan | {"rate": self.rate}),
        ], env

    def reap(self, name):
        if (process := self.processes.pop(name, None)) is not None:
            self.note("exit", node=name, code=process.returncode)

    def supervise(self):
        """Starts every node again that has ended by itself, as Kubernetes would."""
        ended = {}
        while not self.over.wait(0.1):
            with self.lock:
                for name in self.coordinators + self.hosts:
                    if self.alive(name):
                        ended.pop(name, None)
                        continue
                    self.reap(name)
                    if name in self.kept_down:
                        ended.pop(name, None)
                    elif now() - ended.setdefault(name, now()) > self.restart_after:
                        self.start(name)
                        ended.pop(name)

    def kill(self, *names):
        with self.lock:
            self.kept_down |= set(names)
            self.paused -= set(names)
            victims = [self.processes.pop(n) for n in names if self.alive(n)]
            for process in victims:
                process.kill()
            for process in victims:
                process.wait()
            self.last_death = self.note("fault", do="kill", nodes=list(names))["t"]

    def send(self, number, names):
        with self.lock:
            for name in names:
                if self.alive(name):
                    self.processes[name].send_signal(number)

    def terminate(self, *names):
        self.kept_down |= set(names)
        self.send(signal.SIGTERM, names)
        self.note("fault", do="terminate", nodes=list(names))

    def pause(self, *names):
        self.send(signal.SIGSTOP, names)
        self.paused |= set(names)
        self.note("fault", do="pause", nodes=list(names))

    def wake(self, *names):
        self.note("undo", do="wake", nodes=list(names))
        self.send(signal.SIGCONT, names)
        self.paused -= set(names)

    def back_up(self, name):
        """Copies a node's disk as it is at one instant."""
        with self.lock:
            self.send(signal.SIGSTOP, [name])
            self.until(lambda: self.is_frozen(name), 5, 0.002)
            shutil.rmtree(self.dir / "old" / name, ignore_errors=True)
            if self.disk(name).exists():
                shutil.copytree(self.disk(name), self.dir / "old" / name)
            if name not in self.paused:
                self.send(signal.SIGCONT, [name])

    def is_frozen(self, name):
        try:
            tasks = Path(f"/proc/{self.processes[name].pid}/task").iterdir()
            return all((task / "stat").read_text().rsplit(") ", 1)[1][0] in "TZ" for task in tasks)
        except (KeyError, OSError):
            return not self.alive(name)

    def swap_disk(self, name, kind):
        """Kills a node, and gives it an `old`, an `empty` or a `damaged` disk."""
        with self.lock:
            self.kill(name)
            if kind == "damaged":
                for path in self.disk(name).rglob("*"):
                    if path.is_file() and (size := path.stat().st_size) > 1000:
                        with open(path, "r+b") as file:
                            file.seek(size // 2)
                            file.write(b"\xa5" * (size // 4))
            else:
                shutil.rmtree(self.disk(name), ignore_errors=True)
                if kind == "old" and (self.dir / "old" / name).exists():
                    shutil.copytree(self.dir / "old" / name, self.disk(name))
            self.note("fault", do="disk", disk=kind, nodes=[name])

    def order(self, host, what):
        """Tells a training script to do something once."""
        (self.dir / "orders" / f"{host}.{what}").touch()
        self.note(
            "order" if what.startswith(("stop", "evaluate")) else "fault", do=what, nodes=[host]
        )

    def heal(self):
        self.mend()
        self.wake(*self.paused)
        self.start(*self.coordinators, *self.hosts)
        self.note("healed")

    # Clients

    def ask(self, *words, by="o0", only=None, limit=30, security=None, relay=None):
        """Runs one command, and kills it after `limit` seconds. `code` is then None."""
        words = [str(word) for word in words]
        verb = words[1] if words[0] == "checkpoint" else words[0]
        where = (
            ["--coordinators", ",".join(f"{c}={self.ip[c]}:{PORT}" for c in only.split(","))]
            if only
            else ["--config", str(self.config)]
        )
        where = ["--coordinators", relay.addresses] if relay else where
        where = [] if "--store" in words else where + (security or self.security)
        with self.writing:
            self.serial += 1
            file = self.dir / "exports" / str(self.serial)
        command = [
            *self.enter(by),
            PROGRAM,
            *words,
            *([str(file)] if verb == "export" else []),
            *where,
        ]
        began = now()
        process = subprocess.Popen(
            command,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            stdin=subprocess.DEVNULL,
            text=True,
        )
        try:
            out, err = process.communicate(timeout=limit)
            code = process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            (out, err), code = process.communicate(), None
        ended, value = now(), None
        if verb == "status" and out.endswith("}\n"):
            value = self.see(trim(json.loads(out)), began)
        elif code == 0 and verb == "log":
            value = [json.loads(line) for line in out.splitlines()]
        elif code == 0 and verb == "list":
            value = {
                c["step"]: {
                    k: c[k] for k in ("pinned", "tiers", "abandoned", "diverged", "failed_read")
                }
                for c in json.loads(out)
            }
        elif code == 0 and verb == "export":
            value = read_export(file)
        elif code == 0 and verb == "save":
            value = {"step": int(out)} | self.copies_of(int(out))
        elif code == 0 and verb == "stop":
            value = {"in_store": self.steps_in_store()}
        file.unlink(missing_ok=True)
        return self.note(
            "op",
            t0=began,
            t=ended,
            by=by,
            only=only,
            verb=verb,
            words=words,
            code=code,
            value=value,
            out="" if value else out[-600:],
            err=err[-900:],
        )

    def steps_in_store(self):
        steps = []
        for manifest in self.store.parent.glob("store*/*/step-*/manifest.json"):
            try:
                shards = json.loads(manifest.read_text())["shards"]
                if all(
                    (manifest.parent / s["file"]).stat().st_size == s["size_bytes"] for s in shards
                ):
                    steps.append(int(manifest.parent.name[5:]))
            except (OSError, ValueError):
                pass
        return sorted(steps)

    def shards_in_store(self, after):
        """A hash of each shard of the store's complete checkpoints after a step."""
        hashes = {}
        for path in self.store.glob("*/step-*/*.safetensors"):
            with contextlib.suppress(OSError):
                if int(path.parent.name[5:]) > after and any(path.parent.glob("*.json")):
                    hashes[str(path.relative_to(self.store))] = hashlib.sha256(
                        path.read_bytes()
                    ).hexdigest()
        return hashes

    def copies_of(self, step):
        """Which hosts have each shard of a step on their disks."""
        holders = {}
        for host in self.hosts:
            for folder, _, files in os.walk(self.disk(host)):
                for name in files if "set-aside" not in folder else []:
                    if name.startswith(f"step-{step}.") and name.endswith(".safetensors"):
                        holders.setdefault(".".join(name.split(".")[1:3]), []).append(host)
        return {"holders": holders, "in_store": self.steps_in_store()}

    def steps_with_sums(self):
        """The steps of which the hosts' disks have every stripe of every rank's sum, in its last generation."""
        files = {}
        for path in (self.dir / "data").glob("h*/**/sums/*/step-*.sum"):
            # A host creates the file before the pass, and may finish it only after the commit.
            if not path.read_bytes().endswith(b"finished"):
                continue
            step, generation, *stripe = map(int, re.findall(r"\d+", path.name))
            files.setdefault(step, {}).setdefault(generation, set()).add(tuple(stripe))

        def is_whole(stripes):
            found = collections.Counter((rank, count) for rank, _, count in stripes)
            ranks = {rank for (rank, count), number in found.items() if number == count}
            return len(ranks) == self.plan["run"]["hosts_per_group"]

        return sorted(step for step, rounds in files.items() if is_whole(rounds[max(rounds)]))

    def lose_sums(self, names):
        folders = [path for name in names for path in self.disk(name).glob("**/sums")]
        assert folders, f"{names} keep no sums where this looks for them"
        for folder in folders:
            shutil.rmtree(folder)

    def note_blackout(self, wiped):
        """With what is left to restore from, while all hosts are down."""
        self.note(
            "blackout", wiped=wiped, sums=self.steps_with_sums(), in_store=self.steps_in_store()
        )

    def get(self, coordinator, path, limit=3):
        began, address = now(), (self.ip[coordinator], HTTP_PORT)
        link = (
            http.client.HTTPSConnection(*address, timeout=limit, context=self.tls)
            if self.tls
            else http.client.HTTPConnection(*address, timeout=limit)
        )
        try:
            link.request("GET", path)
            reply = link.getresponse()
            code, body = reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException):
            return None
        finally:
            link.close()
        value = None
        if code == 200 and path == "/status":
            value = self.see(trim(json.loads(body)), began)
        elif code == 200 and path == "/metrics":
            value = next(
                (
                    int(float(line.split()[-1]))
                    for line in body.splitlines()
                    if line.startswith("spareline_committed_step")
                ),
                None,
            )
        return self.note("get", t0=began, only=coordinator, path=path, code=code, value=value)

    def see(self, status, began):
        if status["current"] and (status["step"] or 0) >= self.step:
            self.latest, self.latest_at, self.step = status, began, status["step"] or 0
        return status

    def poll(self, coordinator):
        turn = 0
        while not self.over.wait(0.1):
            turn += 1
            self.get(
                coordinator,
                [
                    "/status",
                    "/status",
                    "/readyz",
                    "/status",
                    "/status",
                    "/metrics",
                    "/status",
                    "/healthz",
                ][turn % 8],
            )

    def until(self, condition, limit, every=0.05):
        end = now() + limit
        while not (result := condition()) and now() < end:
            time.sleep(every)
        return bool(result)

    def is_ready(self, coordinator):
        return (self.get(coordinator, "/readyz", 1) or {}).get("code") == 200

    def is_whole(self):
        status = self.latest
        return (
            now() - self.latest_at < 1
            and status.get("state") == "training"
            and len(status["participants"]) == status["groups"]
        )

    def leader(self):
        return self.latest.get("leader") or self.coordinators[0]

    def workers(self):
        return (
            sorted(
                name
                for name, (condition, _) in self.latest.get("hosts", {}).items()
                if condition == "training"
            )
            or self.hosts
        )

    def begin(self):
        self.start(*self.coordinators, *self.hosts)
        for target, args in [(self.supervise, ()), *((self.poll, (c,)) for c in self.coordinators)]:
            threading.Thread(target=target, args=args, daemon=True).start()
        return self.ask("init", limit=60)["code"] == 0

    def close(self):
        self.over.set()
        self.kill(*self.coordinators, *self.hosts)
        for holder in self.holders.values():
            holder.kill()
            holder.wait()
