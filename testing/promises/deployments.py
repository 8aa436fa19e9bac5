"""The files in deploy/ and the tutorial's commands, run as they are written."""

import contextlib
import functools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import jobs

from cluster import HERE, PROGRAM, Cluster, now

ROOT = HERE.parents[1]
# It runs the task once in each node's network namespace, and ends with the highest status.
SRUN = """
while [ "$1" != bash ]; do [ "$1" != --output ] || output=$2; shift; done
task=0 status=0 tasks=()
for node in $SLURM_JOB_NODELIST; do
    log=${output/\\%t/$task} net=NET_$node
    SLURM_PROCID=$task SLURMD_NODENAME=$node $(printenv $net) "$@" >>"${log/\\%N/$node}" 2>&1 &
    tasks+=($!) task=$((task + 1))
done
for pid in "${tasks[@]}"; do wait $pid || status=$(($? > status ? $? : status)); done
exit $status
"""


def plan_of(seed, family):
    plan = jobs.plan_of(seed, "run") | {"family": family, "launcher": family}
    if family == "slurm":
        strikes = [it for it in jobs.STRIKES if not it.startswith("a kill of")]
        return plan | {"strikes": random.Random(seed).sample(strikes, 2), "tls": True}
    if family == "pods":
        plan["run"] = {"seed": 0, "groups": 4, "hosts_per_group": 1, "min_groups": 3}
        plan["run"]["keep_last_checkpoints"] = 2
        return plan | {"coordinators": 5, "hosts": 6, "tls": True, "store": False, "steps": 10**6}
    return plan | {"trainer": "simulated", "parameters": 1}


class Nodes(jobs.Machines):
    """The one host is the batch script. Its three nodes have the network namespaces of the operators."""

    def __init__(self, folder, plan):
        super().__init__(folder, plan)
        self.nodes, self.shared, tools = self.operators[1:], self.disk("h0"), self.dir / "tools"
        self.shared.mkdir()
        tools.mkdir()
        (self.shared / "run.toml").write_text(self.config.read_text().split("[coordinators]")[0])
        shutil.copytree(self.dir / "keys", self.shared / "credentials")
        self.security += ["--coordinators", ",".join(f"{self.ip[n]}:7400" for n in self.nodes)]
        for name, text in {
            "srun": SRUN,
            "scontrol": "printf '%s\\n' $3",
            "sinfo": "printenv IP_$4",
            "spareline": f'exec {PROGRAM} "$@"',
        }.items():
            (tools / name).write_text(f"#!/bin/bash\n{text}\n")
            (tools / name).chmod(0o755)
        self.env = {
            "PATH": f"{tools}:{os.environ['PATH']}",
            "USER": "user",
            "SLURM_JOB_NODELIST": " ".join(self.nodes),
            "SPARELINE_LOCAL_DIR": str(self.disk("local")),
            "GLOO_SOCKET_IFNAME": "eth0",
        }
        for node in self.nodes:
            self.env |= {f"IP_{node}": self.ip[node], f"NET_{node}": " ".join(self.enter(node))}

    def command_of(self, name):
        flags = ["--trusted-network", "--hosts", self.plan["run"]["hosts_per_group"]]
        batch = ["bash", ROOT / "deploy/slurm/spareline.sbatch", self.shared]
        return [*batch, *flags, *self.script(self.dir)], self.env

    def start(self, *names):
        super().start(*names)
        self.group = self.processes["h0"].pid

    def terminate(self, *names):
        """The signal that comes before the time limit."""
        self.send(signal.SIGUSR1, names)
        self.note("fault", do="terminate", nodes=list(names))

    def kill(self, *names):
        self.end_the_steps(signal.SIGKILL)
        super().kill(*names)

    def end_the_steps(self, number):
        with contextlib.suppress(ProcessLookupError, AttributeError):
            os.killpg(self.group, number)


class Slurm(jobs.Scheduler):
    machines = Nodes

    def job(self, *args, **how):
        has_succeeded = super().job(*args, **how)
        self.c.end_the_steps(signal.SIGTERM)
        time.sleep(5)
        self.c.end_the_steps(signal.SIGKILL)
        return has_succeeded

    def start_the_coordinators(self):
        c = self.c
        self.coordinators = [
            c.spawn(
                f"c{i}",
                *["coordinator", "--config", c.shared / "run.toml", *c.security, "--name", f"c{i}"],
                *["--dir", c.shared / "coordinators" / f"c{i}"],
                inside=node,
            )
            for i, node in enumerate(c.nodes)
        ]

    def run(self):
        c = self.c
        super().run()
        c.note("epilogue")
        for process in self.coordinators:
            process.kill()
            process.wait()
        # With the store gone too, only the batch script knows that the run has begun.
        for folder in (c.shared / "coordinators", c.disk("local"), c.store):
            shutil.rmtree(folder)
        c.store.mkdir()
        c.start("h0")
        c.kept_down.add("h0")
        watch_a_lost_run(c)


def watch_a_lost_run(c):
    began = now()
    time.sleep(40)
    c.note("log-lost", t0=began, status=c.ask("status", "--json", limit=10)["value"])


@functools.cache
def manifest(name, kind):
    import yaml

    command = ["helm", "template", "spareline", ROOT / "deploy/helm/spareline"]
    objects = filter(None, yaml.safe_load_all(subprocess.check_output(command)))
    wanted = (kind, f"spareline-{name}")
    return next(it for it in objects if (it["kind"], it["metadata"]["name"]) == wanted)


class Pods(Cluster):
    """Each node is a pod with its manifest's arguments and variables. Only the script is ours."""

    def write_config(self):
        self.config.write_text(self.expand(manifest("config", "ConfigMap")["data"]["run.toml"]))

    def expand(self, text, name=None, env=None):
        text = re.sub(r"\$\((\w+)\)", lambda found: env[found[1]], text)
        pod = r"spareline-coordinator-(\d)\.spareline-coordinator"
        text = re.sub(pod, lambda found: self.ip[f"c{found[1]}"], text)
        for path, ours in (
            ("/etc/spareline/config", self.dir),
            ("/etc/spareline/credentials", self.dir / "keys"),
            ("/var/lib/spareline", self.disk(name or "")),
        ):
            text = text.replace(path, str(ours))
        return text

    def command_of(self, name):
        role = {"c": "coordinator", "h": "host"}.get(name[0])
        workload = manifest(role, "StatefulSet") if role else manifest("operator", "Deployment")
        container = workload["spec"]["template"]["spec"]["containers"][0]
        fields = {"metadata.name": f"{workload['metadata']['name']}-{name[1:]}"}
        fields |= {"status.podIP": self.ip[name], "spec.nodeName": name}
        env = {"GLOO_SOCKET_IFNAME": "eth0"}
        for it in container["env"]:
            value = it.get("value") or fields[it["valueFrom"]["fieldRef"]["fieldPath"]]
            env[it["name"]] = self.expand(value, name, env)
        words = [self.expand(word, name, env) for word in container["args"]]
        if name in self.hosts:
            words[-2:] = ["--python", sys.executable, HERE / "train.py", self.dir]
            words.append(json.dumps(self.plan))
        return [PROGRAM, *words], env


class Kubernetes:
    def __init__(self, folder, plan):
        self.c, self.done = Pods(folder, plan), threading.Event()
        self.rng = random.Random(plan["seed"] + 10**9)

    def watch(self):
        while not self.done.wait(0.3):
            self.c.ask("status", "--json", limit=3)

    def trains(self, after):
        c, step = self.c, self.c.step
        c.note("pods", after=after, ok=c.until(lambda: c.step > step + 10 and c.is_whole(), 240))

    def scale_to_zero(self):
        c = self.c
        c.terminate(*c.hosts)
        c.until(lambda: not any(map(c.alive, c.hosts)), 300)
        self.maybe_restart_the_coordinators()
        c.start(*c.hosts)
        self.trains("the hosts were scaled to zero and back")

    def stop(self):
        c = self.c
        if c.ask("stop", "--wait", limit=120)["code"] == 0:
            began = now()
            self.maybe_restart_the_coordinators()
            time.sleep(40)
            c.note("pods-stopped", t0=began, status=c.latest)
        c.until(lambda: c.ask("resume")["code"] == 0, 60, 1)
        self.trains("a stop and a resume")

    def lose_pods(self):
        c = self.c
        c.kill(*(victims := self.rng.sample(c.hosts, self.rng.choice([1, 3, 6]))))
        self.maybe_restart_the_coordinators()
        c.start(*victims)
        self.trains(f"a kill of {victims}")

    def maybe_restart_the_coordinators(self):
        if self.rng.random() < 0.5:
            self.c.kill(*self.c.coordinators)
            self.c.start(*self.c.coordinators)

    def run(self):
        c = self.c
        c.start(*c.coordinators, *c.hosts, "o1")  # The last is the keeper's `init`.
        for target in (c.supervise, self.watch):
            threading.Thread(target=target, daemon=True).start()
        self.trains("the start")
        for one_round in self.rng.sample([self.scale_to_zero, self.stop, self.lose_pods], 3):
            one_round()
        c.ask("stop", "--wait", limit=120)
        c.note("final")
        c.ask("log", "--json")
        c.note("epilogue")
        c.kill(*c.coordinators, *c.hosts)
        for name in c.coordinators + c.hosts:
            shutil.rmtree(c.disk(name))
        c.heal()
        watch_a_lost_run(c)


class Tutorial:
    """Its shell blocks in order, except the installation. The second terminal waits where a reader would."""

    def __init__(self, folder, plan):
        self.c, self.done = Cluster(folder, plan), threading.Event()
        self.rng, self.home = random.Random(plan["seed"]), self.c.disk("h0")
        (self.home / "bin").mkdir(parents=True)
        (self.home / "bin/spareline").symlink_to(PROGRAM)
        (self.home / "examples").symlink_to(ROOT / "examples")
        path = f"{self.home}/bin:{Path(sys.executable).parent}:{os.environ['PATH']}"
        self.how = {"cwd": self.home, "env": os.environ | {"PATH": path}, "text": True}

    def shell(self, text, wanted=0):
        done = subprocess.run(["bash", "-ec", text], capture_output=True, timeout=400, **self.how)
        out = (done.stdout + done.stderr)[-1500:]
        self.c.note("shell", text=text, code=done.returncode, wanted=wanted, out=out)

    def status(self):
        words = [PROGRAM, "status", "--json", "--config", "runs/tutorial/run.toml"]
        return json.loads(subprocess.run(words, capture_output=True, **self.how).stdout or "{}")

    def trains(self, after):
        step = (self.status().get("step") or 0) + self.rng.randint(20, 150)

        def has_trained():
            status = self.status()
            return status.get("state") == "training" and status["step"] > step

        self.c.note("tutorial", after=after, ok=self.c.until(has_trained, 240, 1))

    def run(self):
        page = (ROOT / "docs/TUTORIAL.md").read_text()
        _, start, *blocks = re.findall(r"```sh\n(.*?)```", page, re.DOTALL)
        with open(self.c.dir / "logs" / "h0", "w") as log:
            first = subprocess.Popen(["bash", "-c", start], stdout=log, stderr=log, **self.how)
        self.trains("the start")
        earlier = ""
        for block in blocks:
            if "audit" in block:
                self.c.note("shell", text=start, code=first.wait(120), wanted=0, out="")
            self.shell(earlier + block)
            earlier += "".join(re.findall(r"^(?:export |\w+\(\)).*\n", block, re.MULTILINE))
            if "kill" in block:
                self.trains(block)
        self.shell("spareline demo --dir demo")
        self.doctor()

    def doctor(self):
        """A coordinator's history gives a step other groups than the rest do. The audit must then fail."""
        for folder in ("runs/tutorial", "demo"):
            path = self.home / folder / "history/c0.jsonl"
            events = [json.loads(line) for line in path.read_text().splitlines()]
            commits = [e for e in events if e["event"] == "committed" and len(e["groups"]) > 2]
            self.rng.choice(commits)["groups"].pop()
            path.write_text("".join(json.dumps(event) + "\n" for event in events))
            self.shell(f"spareline audit {folder}", wanted=1)
