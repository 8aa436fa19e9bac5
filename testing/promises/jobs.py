"""One seed of jobs under `spareline run` or `spareline launch`, as a scheduler sees them: a command, and its exit status."""

import contextlib
import functools
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time

from cluster import HERE, PROGRAM, Cluster, now

PATIENCE = 300
# What happens after the last step, and the orders to the scripts that bring it about.
STRIKES = {
    "nothing": [],
    "a kill": ["main.die"],
    "two kills": ["main.die", "main.die-again"],
    "three kills": ["main.die", "main.die-again", "main.die-once-more"],
    "a freeze": ["main.freeze"],
    "an exception": ["main.raise"],
    "an exit": ["main.exit"],
    "a kill in another group": ["other.die", "main.linger"],
    "a kill of the leader": ["main.linger"],
    "a kill of the launchers": ["main.linger"],
}
# Only the family `losses` draws these, so that every other seed keeps its strikes.
OTHER_STRIKES = {"a handled signal": ["main.handle"]}


def plan_of(seed, launcher):
    rng = random.Random(seed)
    ranks = rng.choice([1, 1, 2])
    run = {"name": "check", "seed": seed, "groups": 2, "hosts_per_group": ranks, "min_groups": 1}
    run |= {"checkpoint_every_steps": 20, "keep_last_checkpoints": 2}
    # `run` is one launcher with coordinators of its own. Each host of a `launch` plan is a machine.
    nodes = (
        {"coordinators": 0, "hosts": 1} if launcher == "run" else {"coordinators": 3, "hosts": 2}
    )
    plan = {"seed": seed, "family": launcher, "launcher": launcher, "run": run, **nodes}
    plan |= {"trainer": "pytorch", "store": True, "ending": "steps", "steps": 120, "step_s": 0.05}
    plan |= {"width": 64, "rate": 0.01, "samples": 240, "stream": False, "noisy": False, "bad": []}
    # Neighbouring seeds begin with different strikes.
    strikes = [list(STRIKES)[seed % len(STRIKES)], rng.choice(list(STRIKES))]
    return plan | {
        "interruption": rng.choice(["terminate", "stop", "kill"]),
        "strikes": strikes,
        "is_store_inside": rng.random() < 0.6,
        "early_stops": rng.sample([0.3, 1, 3, 6], 2),
    }


def plan_of_a_trainer(seed):
    plan = plan_of(seed, ["run", "launch"][seed // 2 % 2])
    plan["run"]["hosts_per_group"] = 1
    plan |= {"family": "trainers", "library": ["huggingface", "lightning"][seed % 2]}
    strikes = [random.Random(seed).choice(["nothing", "a kill"])]
    return plan | {"strikes": strikes, "early_stops": plan["early_stops"][:1], "steps": 200}


class Machines(Cluster):
    """A cluster whose hosts are launchers. Nothing starts them again."""

    def __init__(self, folder, plan):
        super().__init__(folder, plan)
        self.kept_down |= set(self.hosts)
        self.restart_after = 1
        self.program = HERE / ("trainer.py" if "library" in plan else "train.py")
        if plan["launcher"] == "run":
            self.config, self.security = self.disk("h0") / "run.toml", []
            if plan["is_store_inside"]:
                self.store = self.disk("h0") / "store"

    def script(self, folder, **changes):
        return [
            "--python",
            sys.executable,
            self.program,
            folder,
            json.dumps(self.plan | changes),
        ]

    def command_of(self, name):
        if name in self.coordinators:
            return super().command_of(name)
        run, env = self.plan["run"], {"TORCH_CPP_LOG_LEVEL": "ERROR"}
        if self.plan["launcher"] == "launch":
            flags = ["launch", "--config", self.config, *self.security, "--machine", name]
            flags += ["--hosts", run["hosts_per_group"]]
            env["GLOO_SOCKET_IFNAME"] = "eth0"
        else:
            flags = ["run", "--run-name", run["name"], "--seed", run["seed"]]
            flags += ["--groups", run["groups"], "--hosts-per-group", run["hosts_per_group"]]
            flags += ["--checkpoint-every", run["checkpoint_every_steps"]]
            flags += self.plan.get("flags", [])
            flags += [] if self.plan["is_store_inside"] else ["--store", self.store]
        return [PROGRAM, *flags, "--dir", self.disk(name), *self.script(self.dir)], env

    def ask(self, *words, **how):
        """The coordinators of `spareline run` listen only on their machine's loopback."""
        return super().ask(*words, **how | {"by": "h0"})

    def spawn(self, log, *words, inside="h0"):
        with open(self.dir / "logs" / log, "a") as file:
            command = [*self.enter(inside), PROGRAM, *map(str, words)]
            return subprocess.Popen(command, stdout=file, stderr=file, stdin=subprocess.DEVNULL)


class Scheduler:
    machines = Machines

    def __init__(self, folder, plan):
        self.c, self.plan = self.machines(folder, plan), plan
        self.rng, self.done = random.Random(plan["seed"] + 10**9), threading.Event()

    def watch(self):
        while not self.done.wait(0.2):
            if any(map(self.c.alive, self.c.hosts)):
                self.c.ask("status", "--json", limit=3)

    def job(self, what, meanwhile=lambda: None, kind="job", **facts):
        """Starts every launcher with the same command as ever, and notes how each ends."""
        c, began = self.c, now()
        with c.lock:
            c.start(*c.hosts)
            c.kept_down |= set(c.hosts)
            launchers = [c.processes[name] for name in c.hosts]
        meanwhile()
        c.until(lambda: not any(map(c.alive, c.hosts)), PATIENCE)
        codes = [launcher.poll() for launcher in launchers]
        unused = [path.name for path in (c.dir / "orders").iterdir()]
        for name in unused:
            (c.dir / "orders" / name).unlink()
        model = {path.suffix[1:]: path.read_text() for path in c.dir.glob("model.*")}
        saved = c.steps_in_store()
        facts |= {"what": what, "codes": codes, "unused": unused, "model": model, "saved": saved}
        c.note(kind, t0=began, **facts)
        if any(code is None or code < 0 for code in codes):
            c.kill(*c.hosts)
            time.sleep(3)  # The launchers' children follow them.
        return codes == [0] * len(codes)

    def while_it_runs(self, condition):
        c = self.c
        c.until(lambda: condition() or not any(map(c.alive, c.hosts)), PATIENCE)
        return condition()

    def interrupt(self):
        c, how = self.c, self.plan["interruption"]
        if self.while_it_runs(lambda: c.step >= 10 and c.is_whole()):
            c.ask("stop") if how == "stop" else getattr(c, how)(*c.hosts)

    def stop_early(self, delay):
        """Stops the run while the job starts: at once, or while its scripts import PyTorch or load the state."""
        c, end = self.c, now() + PATIENCE
        time.sleep(delay)
        while any(map(c.alive, c.hosts)) and now() < end:
            if c.ask("stop", limit=10)["code"] == 0:
                return c.note("early-stop")
            time.sleep(0.05)

    def kill_scripts(self):
        """Kills one training process or all of them. The launchers must start them again."""
        c, step = self.c, self.c.step
        if self.while_it_runs(lambda: c.step >= step + 15) and c.step < self.plan["steps"] - 40:
            # A script that has recorded nothing yet has not told its pid.
            files = sorted(it for it in (c.dir / "scripts").iterdir() if it.stat().st_size)
            victims = self.rng.choice([files, [self.rng.choice(files)]])
            for file in victims:
                with contextlib.suppress(ProcessLookupError, ValueError):
                    os.kill(json.loads(file.read_text().splitlines()[-1])["pid"], signal.SIGKILL)
            c.note("fault", do="kill", nodes=[file.stem for file in victims])

    def kill_the_leader(self):
        c = self.c
        if c.coordinators:
            c.kill(leader := c.leader())
            return c.start(leader)
        nodes = json.loads((c.disk("h0") / "nodes.json").read_text())
        os.kill(
            next(node["pid"] for node in nodes if node["name"] == c.latest["leader"]),
            signal.SIGKILL,
        )
        c.note("fault", do="kill", nodes=[c.latest["leader"]])

    def struck_job(self, strike, is_training):
        c = self.c
        for order in (STRIKES | OTHER_STRIKES)[strike]:
            c.order(*order.split("."))

        def meanwhile():
            if is_training:
                self.kill_scripts()
            if strike.startswith("a kill of") and self.while_it_runs(
                lambda: not (c.dir / "orders" / "main.linger").exists()
            ):
                self.kill_the_leader() if strike.endswith("leader") else c.kill(*c.hosts)

        return self.job(strike, meanwhile)

    def files_of_the_store(self):
        return {
            str(path.relative_to(self.c.store)): hashlib.sha256(path.read_bytes()).hexdigest()[:16]
            for path in self.c.store.rglob("*")
            if path.is_file()
        }

    def train_on_in_a_copy(self):
        """A copy of the run's folder trains on, for long enough that retention removes all that it began with."""
        c, copy = self.c, self.c.dir / "data" / "copy"
        (copy / "scripts").mkdir(parents=True)
        shutil.copytree(c.disk("h0"), copy / "run", symlinks=True)
        before, steps = self.files_of_the_store(), self.plan["steps"] + 70
        process = c.spawn("copy", "run", "--dir", copy / "run", *c.script(copy, steps=steps))
        c.until(lambda: process.poll() is not None, PATIENCE)
        code, after = process.poll(), self.files_of_the_store()
        process.kill()
        changed = sorted(name for name in before | after if before.get(name) != after.get(name))
        c.note("copy", code=code, changed=changed)

    def first_jobs(self):
        self.job(self.plan["interruption"], self.interrupt)
        for delay in self.plan["early_stops"]:
            self.job("an early stop", functools.partial(self.stop_early, delay))

    def start_the_coordinators(self):
        """Those of `spareline run` have ended with the job."""
        c = self.c
        for name in () if c.coordinators else ("c0", "c1", "c2"):
            folder = c.disk("h0") / "nodes" / name
            c.spawn(name, "coordinator", "--config", c.config, "--name", name, "--dir", folder)

    def run(self):
        c = self.c
        threading.Thread(target=self.watch, daemon=True).start()
        if c.coordinators:
            c.start(*c.coordinators)
            c.ask("init", limit=60)
        self.first_jobs()
        for number, strike in enumerate([*self.plan["strikes"], "nothing"]):
            if self.struck_job(strike, is_training=number == 0):
                break
        if self.plan["launcher"] == "run" and self.plan["family"] in ("run", "losses"):
            self.train_on_in_a_copy()
        self.job("nothing")
        self.start_the_coordinators()
        c.note("final")
        c.until(lambda: c.ask("log", "--json")["code"] == 0, 60, 1)
        c.ask("checkpoint", "list", "--json")
        c.ask("checkpoint", "verify", "--store", c.store)
        c.ask("checkpoint", "export", "--store", c.store)
