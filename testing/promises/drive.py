"""One seed: a cluster, operators that talk all at once, and rounds of faults. It judges nothing."""

import functools
import itertools
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time

import deployments
import jobs
import mistakes

from cluster import HOST_PORT, HTTP_PORT, PORT, PROGRAM, Cluster, Relay, machine_of, now

FAMILIES = [
    "operators",
    "pytorch",
    "operators",
    "races",
    "pytorch-ends",
    "operators",
    "sharded",
    "narrow",
    "races",
    "long-steps",
]
ORDERED = [
    "hang",
    "hang-in-on-step",
    "hang-in-the-loader",
    "hang-after-the-step",
    "hang-in-an-evaluation",
    "miscompute",
    "flip",
    "pause in an evaluation",
]
IN_A_SHARE = ["hang-in-a-share", "die-in-a-share"]
# From docs/CHECKPOINTS.md, "A restore": the wait for the store if the alternative is step 0.
STORE_WAIT_S = 120


# These are drawn only when asked for, so that every seed keeps its family.
DEPLOYMENTS = {
    "slurm": deployments.Slurm,
    "pods": deployments.Kubernetes,
    "tutorial": deployments.Tutorial,
}
OTHER_FAMILIES = [
    "machines",
    "run",
    "launch",
    "losses",
    "restores",
    "rollbacks",
    "constant",
    "evaluate",
    "backend",
    "cordons",
    "relays",
    "mistakes",
    "trainers",
    *DEPLOYMENTS,
]


def plan_of(seed, seconds, family=None):
    if family in ("run", "launch"):
        return jobs.plan_of(seed, family)
    if family == "losses":
        return plan_of_losses(seed, seconds)
    if family == "restores":
        return plan_of_restores(seed)
    if family == "rollbacks":
        return plan_of_rollbacks(seed)
    if family == "constant":
        plan = plan_of(seed, seconds, ["operators", "pytorch", "machines", "sharded"][seed % 4])
        plan["run"]["global_batch"] = "constant"
        return plan
    if family == "evaluate":
        return plan_of_evaluations(seed, seconds)
    if family == "backend":
        return plan_of_the_backend(seed, seconds)
    if family == "cordons":
        plan = plan_of(seed, seconds, ["operators", "pytorch", "races", "sharded"][seed % 4])
        return plan | {"cordons": True, "rounds": ["host_is_cordoned", "storm", "storm"]}
    if family == "relays":
        plan = plan_of(seed, seconds, "operators")
        plan["run"] |= {"relays": True, "hosts_per_group": 3}
        return plan | {"hosts": 11}
    if family == "mistakes":
        return mistakes.plan_of(seed)
    if family == "trainers":
        return jobs.plan_of_a_trainer(seed)
    if family in DEPLOYMENTS:
        return deployments.plan_of(seed, family)
    rng, family = random.Random(seed), family or FAMILIES[seed % len(FAMILIES)]
    is_torch = family in ("pytorch", "pytorch-ends", "sharded") or (
        family in ("narrow", "long-steps") and rng.random() < 0.5
    )
    ranks = 2 if family == "sharded" or (not is_torch and rng.random() < 0.4) else 1
    groups = 2 if family == "sharded" else 3
    run = {
        "name": "check",
        "seed": seed,
        "groups": groups,
        "hosts_per_group": ranks,
        "min_groups": 1 if groups == 2 else rng.choice([1, 2, 2]),
    }
    run |= {
        "checkpoint_every_steps": rng.choice([0, 7, 20, 40]),
        "keep_last_checkpoints": rng.choice([2, 3, 6]),
    }
    plan = {
        "seed": seed,
        "family": family,
        "seconds": seconds,
        "run": run,
        "trainer": "pytorch" if is_torch else "simulated",
    }
    plan |= {
        "coordinators": rng.choice([3, 3, 5]),
        "hosts": groups * ranks + (1 if is_torch else ranks + 1),
        "store": rng.random() < 0.85,
        "tls": rng.random() < 0.25,
    }
    plan |= {
        "step_s": rng.choice([0.05, 0.1, 0.3]),
        "parameters": rng.choice([2000, 80_000]),
        "burners": rng.choice([0, 0, 1]),
        "mbit": None,
    }
    plan |= {
        "width": 64,
        "rate": 0.01,
        "samples": 240,
        "steps": 10**6,
        "stream": is_torch and rng.random() < 0.3,
        "noisy": family == "pytorch" and rng.random() < 0.3,
    }
    plan["bad"] = (
        random.Random(-seed).sample(range(60, 1500), 10)
        if family == "pytorch" and seed // 10 % 2
        else []
    )
    plan["ending"] = rng.choice(
        ["stop", "stop", "terminate", "drift" if family == "pytorch" else "old-disks"] * 2
        + ["late-host"]
    )
    if plan["noisy"]:
        run["stored_sums"] = "sync"
        # The judge learns the noise afterwards, and replays the sums bit for bit.
        run["reduction"] = "ordered"
    elif rng.random() < 0.2:
        run["stored_sums"] = "off"
    if family == "pytorch-ends":
        plan |= {
            "seconds": seconds / 3,
            "ending": ["run-stop-and-die", "run-stop", "steps", "run-stop-and-freeze"][
                seed // len(FAMILIES) % 4
            ],
        }
        if plan["ending"] == "steps":
            plan |= {"steps": int(45 / plan["step_s"]), "seconds": 0}
    if family == "narrow":
        plan |= {
            "mbit": rng.choice([10, 30, 100]),
            "parameters": 400_000,
            "width": 4096,
            "step_s": 0.3,
        }
        if plan["mbit"] < 30:
            run["link_mbit"] = plan["mbit"] * 8 // 10
    if family == "long-steps":
        plan |= {"step_s": rng.choice([8, 18, 33]), "seconds": 0}
        run["checkpoint_every_steps"] = 2
    if family == "operators" and rng.random() < 0.2:
        run |= {"pin_checkpoint_every_steps": 60, "checkpoint_every_steps": 20}
    if family == "machines":
        plan |= {"hosts": 4 * ranks + 2, "machine_hosts": 2, "store": rng.random() < 0.4}
    return plan


def plan_of_losses(seed, seconds):
    """Departures and an accepted loss, or lost sums and a hidden value, or a save that a signal cuts short."""
    if seed % 5 == 4:
        plan = jobs.plan_of(seed, ["run", "launch"][seed // 5 % 2])
        return plan | {"family": "losses", "strikes": ["a handled signal"]}
    plan = plan_of(seed, seconds / 3, ["operators", "pytorch", "machines", "sharded"][seed % 5])
    plan["run"].pop("stored_sums", None)
    if plan["trainer"] == "simulated":
        plan |= {"rounds": ["departures"] * 3 + ["forced_departure"], "ending": "accept-loss"}
    else:
        plan |= {"rounds": ["sums_are_lost"] * 2, "ending": "hidden-value", "noisy": True}
        plan["run"]["reduction"] = "ordered"
        plan |= {"seconds": 0, "bad": [], "fault": "kill"}
    return plan | {"family": "losses"}


def plan_of_restores(seed):
    """Stops and faults in the middle of restores, and then a run from the store that begins amid faults."""
    plan = plan_of(seed, 0, ["operators", "pytorch", "machines", "sharded", "operators"][seed % 5])
    rounds = ["stop_in_a_restore", "faults_in_a_restore"] * (1 + (plan["trainer"] == "simulated"))
    plan |= {"rounds": [*rounds, "one_disk_is_lost"], "ending": "stop", "fault": "kill"}
    return plan | {"family": "restores", "bad": [], "second_run_faults": 2}


def plan_of_rollbacks(seed):
    """Gradients that are not deterministic, through faults that need a rollback and faults that allow none."""
    plan = plan_of(seed, 0, ["pytorch", "sharded"][seed % 2])
    plan["run"].pop("stored_sums", None)
    plan["run"]["checkpoint_every_steps"] = [0, 40, 20][seed % 3]
    plan["run"]["reduction"] = "ordered"
    rounds = ["every_disk_is_lost", "every_sum_is_lost", "machines_boot_late", "all_hosts_pause"]
    random.Random(seed).shuffle(rounds := [*rounds, "preempted", "blackouts_at_commits"])
    plan |= {"rounds": rounds, "ending": ["a-save-is-lost", "stop"][seed % 4 == 3], "fault": "kill"}
    return plan | {"family": "rollbacks", "noisy": True, "store": True}


def plan_of_evaluations(seed, seconds):
    """`run.evaluate` takes so much of the time that many faults strike in it."""
    plan, rng = plan_of(seed, seconds, ["pytorch", "sharded"][seed % 2]), random.Random(-seed)
    if rng.random() < 0.25:
        plan["run"]["global_batch"] = "constant"
    return plan | {
        "evaluate": {"every": rng.choice([1, 2, 3]), "parts": rng.choice([None, 2, 7])},
        "fault": rng.choice(IN_A_SHARE),
        "rounds": ["storm", "blackout", "storm"],
    }


def plan_of_the_backend(seed, seconds):
    """The backend's all-reduce. A sum of two groups has no order, so the replay still has its bits."""
    plan = plan_of(seed, seconds, ["pytorch", "sharded"][seed % 2])
    plan["run"].pop("stored_sums", None)
    plan["run"] |= {"reduction": "backend", "groups": 2, "min_groups": 1}
    plan["rounds"] = ["storm", "blackouts_at_commits", "storm", "every_sum_is_lost"]
    return plan | {"groups_max": 2, "noisy": True, "store": True}


class Driver:
    def __init__(self, folder, plan):
        self.c, self.plan, self.rng = (
            Cluster(folder, plan),
            plan,
            random.Random(plan["seed"] + 10**9),
        )
        self.known, self.calm, self.done = [], threading.Event(), threading.Event()
        self.busy, self.bad_disk = [threading.Lock() for _ in range(3)], None
        self.patience = 120 + 8 * plan["step_s"]
        self.is_torch, self.from_step_0 = plan["trainer"] == "pytorch", None
        # A host's disk is lost only where the documents say that the run survives it.
        self.may_lose_disks = plan["store"] and not plan["noisy"]

    # Operators

    def operate(self, number):
        rng = random.Random(f"{self.plan['seed']} {number}")
        while not self.done.wait(rng.uniform(0, 0.25)):
            with self.busy[number]:
                self.one_command(rng, f"o{number + 1}")

    def one_command(self, rng, by):
        c, slow = self.c, 0.25 if self.is_torch else 1
        how = {
            "by": by,
            "only": rng.choice([None, None, None, c.leader(), rng.choice(c.coordinators)]),
            "limit": rng.choice([rng.uniform(0.005, 0.06), rng.uniform(0.1, 1), 4, 4, 15, 15]),
        }
        step = rng.choice(self.known[-4:] + self.known[:2] or [1])
        wait = ["--wait"] if rng.random() < 0.5 else []
        store = ["--store", c.store] if self.plan["store"] and rng.random() < 0.3 else []
        reads = {
            "status": 10,
            "log": 3,
            "list": 6,
            "export": 4,
            "verify": 0.5,
            "init": 0.3,
            "accept-loss": 0.3,
        }
        writes = {
            "save": 3,
            "pin": 6,
            "unpin": 6,
            "rewind": 1 * slow,
            "resize": 1.5,
            "hold": 1,
            "resume": 1,
            "drain": 0.5 * slow,
            "stop": 0.2 * slow,
            "bad": 0.5,
        }
        if "cordons" in self.plan:
            writes |= {"cordon": 3 * slow, "uncordon": 6}
        weights = reads if self.calm.is_set() else reads | writes
        verb = rng.choices(list(weights), list(weights.values()))[0]
        if how["only"] not in (None, c.leader()):
            how["limit"] = min(how["limit"], 1)  # A follower passes on nothing but the status.
        if verb in ("status", "log"):
            c.ask(verb, "--json", **how)
        elif verb == "list":
            self.list(*store, **how)
        elif verb == "export":
            c.ask(
                "checkpoint",
                "export",
                *store,
                *(["--step", step] if rng.random() < 0.4 else []),
                **how,
            )
        elif verb == "verify":
            c.ask("checkpoint", "verify", **how)
        elif verb in ("init", "accept-loss"):
            c.ask(verb, **how | {"only": None, "limit": 3})
        elif verb == "save":
            c.ask(
                "checkpoint", "save", *(["--durable"] if self.plan["store"] and wait else []), **how
            )
        elif verb in ("pin", "unpin"):
            c.ask("checkpoint", verb, step, **how)
        elif verb == "rewind":
            c.ask("rewind", "--to", step, *wait, **how)
        elif verb == "resize":
            most = self.plan["hosts"] // self.plan["run"]["hosts_per_group"]
            most = self.plan.get("groups_max", most)
            c.ask("resize", "--groups", rng.randint(2, most), *wait, **how)
        elif verb == "cordon":
            c.ask("cordon", rng.choice(c.hosts), *wait, **how)
        elif verb == "uncordon":
            c.ask("uncordon", rng.choice(c.latest["cordons"] or c.hosts), **how)
        elif verb == "hold":
            c.ask("hold", *wait, **how)
            time.sleep(rng.uniform(0, 1.5))
            c.ask("resume", by=by, limit=10)
        elif verb == "resume":
            c.ask("resume", **how)
        elif verb == "stop":
            c.ask("stop", *wait, **how)
        elif verb == "drain":
            c.ask("drain", rng.choice(c.hosts), *wait, **how)
        else:
            c.ask(
                *rng.choice(
                    [
                        ("resize", "--groups", 0),
                        ("rewind", "--to", 10**7),
                        ("checkpoint", "pin", 10**7),
                    ]
                ),
                **how,
            )

    def list(self, *words, **how):
        reply = self.c.ask("checkpoint", "list", "--json", *words, **how)
        if reply["value"] and not words:
            self.known = sorted(reply["value"])
        return reply["value"] or {}

    def quieten(self):
        """Leaves the operators with reads alone."""
        self.calm.set()
        for lock in self.busy:
            with lock:
                pass

    def moves_on(self, excused):
        """Waits for two commits. Up to `excused` seconds of an announced wait before step 0 do not count.

        Nor does the replay from step 0 after such a wait, as far as it keeps the pace of training.
        """
        c = self.c
        step, left, last = c.step, self.patience, now()
        has_waited, replayed = False, 0
        while c.step <= step + 1 and left > 0:
            time.sleep(0.05)
            passed, last = now() - last, now()
            is_waiting = "replays from step 0 instead" in (c.latest.get("summary") or "")
            if is_waiting and excused > 0:
                excused, has_waited = excused - passed, True
            else:
                left -= passed
            found = re.search(r"replaying the log: at step (\d+)", c.latest.get("summary") or "")
            if has_waited and found and int(found[1]) > replayed:
                left += (int(found[1]) - replayed) * self.plan["step_s"]
                self.from_step_0, replayed = self.from_step_0 or c.latest, int(found[1])
        return c.step > step + 1

    def settle(self, why="recovery", excused=0):
        """Undoes every fault, and waits until all groups train again."""
        c = self.c
        self.quieten()
        c.heal()
        resumed = c.until(lambda: c.ask("resume", limit=10)["code"] == 0, 60, 1)
        for name in c.hosts * ("cordons" in self.plan):
            c.until(lambda name=name: c.ask("uncordon", name, limit=10)["code"] in (0, 2), 20, 1)
        began, moved = now(), self.moves_on(excused)
        whole = moved and c.until(
            lambda: c.is_whole() and all(map(c.is_ready, c.coordinators)), self.patience, 0.2
        )
        c.note(
            "settled", t0=began, why=why, resumed=resumed, moved=moved, whole=whole, status=c.latest
        )
        if whole:
            self.bad_disk = None
        return whole

    def have_all_joined(self):
        return sum(
            condition not in ("down", "left") for condition, _ in self.c.latest["hosts"].values()
        ) == len(self.c.hosts)

    # Rounds

    def one_group_fails(self):
        c, rng = self.c, self.rng
        if not self.settle():
            return
        if self.plan["step_s"] > 1:
            time.sleep(rng.uniform(0, self.plan["step_s"]))
        victim, how = (
            rng.choice(c.workers()),
            rng.choice(
                [
                    "kill",
                    "pause",
                    "cut",
                    "deaf",
                    "link",
                    *([*ORDERED, "gloo"] if self.is_torch else []),
                ]
            ),
        )
        how = self.plan.get("fault", how)
        other = rng.choice([h for h in c.workers() if h != victim] or c.hosts)
        if how == "link" and self.plan["run"]["hosts_per_group"] > 1:
            how = "cut"
        before = c.latest
        if how in ("kill", "pause"):
            getattr(c, how)(victim)
        elif how == "gloo":
            c.cut_gloo(victim)
        elif how in ORDERED + IN_A_SHARE:
            c.order(victim, what := "evaluate" if " " in how else how)
            c.until(lambda: not (c.dir / "orders" / f"{victim}.{what}").exists(), self.patience)
            if what == "evaluate":
                time.sleep(0.5)
                c.pause(victim)
        else:
            c.cut(
                *{
                    "cut": ([victim],),
                    "deaf": ([n for n in c.everyone if n != victim], [victim], True),
                    "link": ([victim], [other]),
                }[how]
            )
        began, step = now(), c.step
        # The first commit may have been on its way already.
        times = [began]
        while len(times) < 3 and c.until(
            lambda: c.step >= step + len(times), 50 + 2 * self.plan["step_s"]
        ):
            times.append(now())
        times += [now()] * (len(times) < 3)
        gap = max(b - a for a, b in itertools.pairwise(times))
        c.note(
            "one-fault",
            t0=began,
            how=how,
            victim=victim,
            gap=gap,
            step=step,
            before=before,
            after=c.latest,
        )
        if how == "pause" and rng.random() < 0.5:
            time.sleep(max(0, began + 40 - now()))

    def storm(self):
        c, rng = self.c, self.rng
        for _ in range(rng.randint(1, 4)):
            names = rng.choice(
                [
                    [c.leader()],
                    [c.leader()],
                    [rng.choice(c.coordinators)],
                    [rng.choice(c.workers())],
                    rng.sample(c.hosts, 2),
                    [c.leader(), rng.choice(c.hosts)],
                ]
            )
            do = rng.choice(
                [
                    "kill",
                    "restart",
                    "pause",
                    "pause",
                    "cut",
                    "cut",
                    "one-way",
                    "disk",
                    "disk",
                    "back-up",
                    "clean back-up",
                    "terminate",
                    "garbage",
                ]
            )
            if do in ("kill", "pause", "terminate"):
                getattr(c, do)(*names)
            elif do == "restart":
                c.kill(*names)
                c.start(*names)
            elif do == "cut":
                c.cut(names + rng.sample(c.operators[1:], rng.randint(0, 2)))
            elif do == "one-way":
                c.cut(
                    *rng.choice(
                        [(names, None), ([n for n in c.everyone if n not in names], names)]
                    ),
                    one_way=True,
                )
            elif do == "back-up":
                c.back_up(names[0])
            elif do == "clean back-up":
                c.terminate(names[0])
                c.until(lambda: not c.alive(names[0]), 2)
                c.back_up(names[0])
                c.start(names[0])
            elif do == "garbage":
                self.garbage(names[0])
            else:
                self.bad_disk_for(names[0])
            time.sleep(rng.choice([0, 0.1, 0.5, 2]))
        time.sleep(rng.choice([0.3, 1, 3, 6]))

    def bad_disk_for(self, name):
        c = self.c
        if name in c.coordinators:
            if self.bad_disk not in (None, name):
                return
            self.bad_disk = name
        elif not self.may_lose_disks:
            return
        c.swap_disk(name, self.rng.choice(["old", "old", "empty", "damaged"]))
        c.start(name)
        if name in c.coordinators:
            for _ in range(4):
                c.ask(
                    *self.rng.choice([["status"], ["log"], ["checkpoint", "list"]]),
                    "--json",
                    only=name,
                    limit=0.5,
                )

    def garbage(self, name):
        for port in (PORT, HTTP_PORT) if name in self.c.coordinators else (HOST_PORT,):
            for size in (3, 64, 100_000):
                try:
                    with socket.create_connection((self.c.ip[name], port), 0.5) as link:
                        link.sendall(self.rng.randbytes(size))
                except OSError:
                    pass
        self.c.note("garbage", node=name)

    def blackout(self, is_calm=False):
        c, rng = self.c, self.rng
        if not is_calm and rng.random() < 0.5:
            self.quieten()
            c.ask("checkpoint", "save", limit=10)
            time.sleep(rng.uniform(0, 1))
        c.kill(*c.hosts, *(c.coordinators if rng.random() < 0.6 else []))
        wiped = rng.choice([[], [], c.hosts[:1], c.hosts]) if self.may_lose_disks else []
        for name in wiped:
            c.swap_disk(name, rng.choice(["old", "empty"]))
        c.note_blackout(wiped)
        if not is_calm:
            self.calm.clear()
        for name in rng.sample(c.coordinators + c.hosts, len(c.coordinators + c.hosts)):
            c.start(name)
            time.sleep(rng.uniform(0, 0.3))
        time.sleep(4)

    def begin_a_restore(self):
        """A blackout, from which only some hosts come back. Returns the others."""
        c, rng = self.c, self.rng
        time.sleep(rng.uniform(0, 2))
        c.kill(*c.hosts, *(c.coordinators if rng.random() < 0.4 else []))
        wiped = rng.sample(c.hosts, rng.choice([0, 1, 2])) if self.may_lose_disks else []
        for name in wiped:
            c.swap_disk(name, rng.choice(["old", "empty", "damaged"]))
        c.note_blackout(wiped)
        late = rng.sample(c.hosts, rng.choice([0, 0, 1, len(c.hosts) // 2]))
        c.start(*c.coordinators, *(name for name in c.hosts if name not in late))
        c.until(lambda: c.latest["state"] == "restoring", 60 if self.is_torch else 20, 0.01)
        time.sleep(rng.choice([0, 0, 0.2, 1]))
        return late

    def stop_in_a_restore(self):
        c, rng = self.c, self.rng
        if not self.settle():
            return
        late = self.begin_a_restore()
        c.kept_down |= set(c.hosts)
        how = {"limit": self.patience + 120}
        (stop := threading.Thread(target=c.ask, args=("stop", "--wait"), kwargs=how)).start()
        time.sleep(rng.choice([0, 0.3, 2]))
        if rng.random() < 0.4:
            c.kill(leader := c.leader())
            c.start(leader)
        c.start(*late)
        c.kept_down |= set(c.hosts)
        stop.join()

    def faults_in_a_restore(self):
        c = self.c
        if self.settle():
            self.begin_a_restore()
            self.calm.clear()
            self.storm()
            c.heal()
            if self.rng.random() < 0.5:
                self.blackout()

    def no_majority(self):
        """A majority goes away. Then just enough of them come back."""
        c, rng = self.c, self.rng
        if not self.settle():
            return
        gone, how = (
            rng.sample(c.coordinators, len(c.coordinators) // 2 + 1),
            rng.choice(["kill", "pause", "cut"]),
        )
        how = self.plan.get("majority_fault", how)
        for name in gone:
            c.cut([name]) if how == "cut" else getattr(c, how)(name)
        began, restores = now(), c.latest["restores"]
        time.sleep(rng.choice([4, 8]))
        c.note("no-majority", t0=began, gone=gone, how=how)
        step = c.step
        if how == "cut":
            c.mend()
            for name in gone[1:]:
                c.cut([name])
        else:
            (c.start if how == "kill" else c.wake)(gone[0])
        moved = c.until(lambda: c.step > step + 2, 40)
        c.note(
            "bare-majority", how=how, gone=gone[1:], moved=moved, restores=restores, status=c.latest
        )

    def minority_fails(self):
        c = self.c
        if self.settle():
            gone, how = (
                [
                    c.leader(),
                    *self.rng.sample(
                        [n for n in c.coordinators if n != c.leader()], len(c.coordinators) // 2 - 1
                    ),
                ],
                self.rng.choice(["kill", "pause", "cut"]),
            )
            c.cut(gone) if how == "cut" else getattr(c, how)(*gone)
            step = c.step
            c.note("minority", gone=gone, how=how, moved=c.until(lambda: c.step > step + 3, 40))
            self.calm.clear()
            time.sleep(3)

    def empty_majority(self):
        c = self.c
        if not self.settle():
            return
        gone = self.rng.sample(
            c.coordinators, self.rng.randint(len(c.coordinators) // 2 + 1, len(c.coordinators))
        )
        c.kill(*gone)
        for name in gone:
            c.disk(name).rename(c.dir / "data" / f"{name}.unmounted")
        c.note("fault", do="disk", disk="unmounted", nodes=gone)
        c.start(*gone)
        began = now()
        time.sleep(6)
        c.note("no-majority", t0=began, gone=gone, how="empty")
        c.kill(*gone)
        for name in gone:
            shutil.rmtree(c.disk(name))
            (c.dir / "data" / f"{name}.unmounted").rename(c.disk(name))

    def rolling_restart(self):
        c = self.c
        if not self.settle():
            return
        wanted = self.rng.choice([1, 2]) if self.plan["run"]["groups"] > 2 else 1
        c.write_config(min_groups=wanted)
        ok = True
        for name in c.coordinators:
            c.terminate(name)
            ok &= c.until(lambda: not c.alive(name), 30)
            c.start(name)
            ok &= c.until(lambda: c.is_ready(name), 40, 0.2)
        step = c.step
        c.note(
            "rolled",
            ok=ok and c.until(lambda: c.step > step + 2, 40),
            wanted=wanted,
            applied=c.until(lambda: c.latest["min_groups"] == wanted, 20),
        )

    def store_is_absent(self):
        c = self.c
        if not self.plan["store"] or not self.settle():
            return
        c.store.rename(c.dir / "store.unmounted")
        c.store.mkdir(exist_ok=True)
        began, wall, step = c.note("fault", do="store", nodes=[])["t"], time.time(), c.step
        moved = c.until(lambda: c.step > step + 3, 30)
        self.calm.clear()
        time.sleep(self.rng.choice([2, 6]))
        c.store.rename(bare := c.dir / "bare")
        c.store.mkdir(exist_ok=True)
        (c.dir / "store.unmounted").rename(c.store)
        c.note(
            "store-back",
            t0=began,
            moved=moved,
            written=[
                str(p.relative_to(bare))
                for p in bare.rglob("*")
                if p.is_file() and p.stat().st_mtime > wall + 1
            ],
        )
        shutil.rmtree(bare)

    def host_leaves(self):
        """A host is drained or told to end. After a drain its disk is taken away."""
        c = self.c
        if not self.settle() or not c.until(
            lambda: any(condition == "spare" for condition, _ in c.latest["hosts"].values()), 15
        ):
            return
        victim, restores, by_signal = (
            self.rng.choice(c.workers()),
            c.latest["restores"],
            self.rng.random() < 0.4,
        )
        c.kept_down.add(victim)
        code = (
            0
            if by_signal and not c.terminate(victim)
            else c.ask("drain", victim, "--wait", limit=90)["code"]
        )
        ended = c.until(lambda: not c.alive(victim), 60)
        if code == 0 and not by_signal:
            c.kill(victim)
            shutil.rmtree(c.disk(victim))
        c.note(
            "left",
            victim=victim,
            by_signal=by_signal,
            code=code,
            ended=ended,
            restored=c.latest["restores"] != restores,
        )

    def host_is_cordoned(self):
        """A worker hands over to a spare. It must stay idle although a slot is empty, and after a blackout."""
        c = self.c
        if not self.settle() or not c.until(self.have_all_joined, 60):
            return
        victim, restores = self.rng.choice(c.workers()), c.latest["restores"]
        code = c.ask("cordon", victim, "--wait", limit=90)["code"]
        restored = c.latest["restores"] != restores
        c.note("handed-over", victim=victim, code=code, is_alive=c.alive(victim), restored=restored)
        time.sleep(1)
        c.kill(self.rng.choice(c.workers()))
        time.sleep(4)
        self.blackout(is_calm=True)
        self.moves_on(0)

    def departures(self, is_forced=False):
        """Several hosts are drained at once, maybe into a rewind. Each disk goes as soon as its drain has returned."""
        c, rng = self.c, self.rng
        if not self.settle() or not c.until(self.have_all_joined, 60):
            return
        if not (saved := c.ask("checkpoint", "save")["value"]):
            return
        if c.ask("checkpoint", "pin", step := saved["step"])["code"] != 0:
            return
        ranks = self.plan["run"]["hosts_per_group"]
        most = len(c.hosts) - max(2, c.latest["min_groups"] * ranks)
        victims, codes = rng.sample(c.hosts, rng.randint(min(2, most), most)), {}
        c.kept_down |= set(victims)

        def drain(name):
            force = ["--force"] if is_forced and name == victims[0] else []
            codes[name] = c.ask("drain", name, *force, "--wait", limit=90)["code"]
            if codes[name] == 0:
                c.kill(name)
                shutil.rmtree(c.disk(name))

        threads = [threading.Thread(target=drain, args=(name,)) for name in victims]
        for thread in threads:
            thread.start()
        time.sleep(rng.choice([0, 0.05, 0.3]))
        if rng.random() < 0.5:
            c.ask("rewind", "--to", step)
        if rng.random() < 0.4:
            c.kill(leader := c.leader())
            c.start(leader)
        for thread in threads:
            thread.join()
        export = c.ask("checkpoint", "export", "--step", step, limit=60)
        c.note("departed", codes=codes, step=step, export=export["code"], status=c.latest)
        c.ask("checkpoint", "unpin", step)

    def forced_departure(self):
        """One of the drains does not wait for its disk. The other copies must then not leave."""
        self.departures(is_forced=True)

    def sums_are_lost(self):
        """A blackout, after which a whole lane has no stored sums, or one host if all are in one lane."""
        c, rng = self.c, self.rng
        if not self.settle():
            return
        time.sleep(rng.uniform(1, 3))
        # A small sum has one stripe, so not every worker has written any.
        victims = [rng.choice([it for it in c.workers() if any(c.disk(it).glob("**/sums"))])]
        if self.plan["run"]["hosts_per_group"] > 1:
            lanes = c.latest["ranks"]
            victims = [name for name in lanes if lanes[name] == lanes[victims[0]]]
        c.kill(*c.hosts, *(c.coordinators if rng.random() < 0.5 else []))
        c.lose_sums(victims)
        c.note_blackout(victims)
        if self.settle():
            # The next loss must not meet the sums that have just lost copies.
            for _ in range(2):
                c.ask("checkpoint", "save")
                time.sleep(1)

    def every_disk_is_lost(self, only_sums=False):
        """A blackout that leaves only the store, some steps after the last save that an operator was told of."""
        c, rng = self.c, self.rng
        if not self.settle() or c.ask("checkpoint", "save", "--durable")["code"] != 0:
            return
        if rng.random() < 0.4:
            c.ask("resize", "--groups", rng.randint(2, self.plan["run"]["groups"]), "--wait")
        time.sleep(rng.uniform(1, 4))
        c.kill(*c.hosts, *(c.coordinators if rng.random() < 0.5 else []))
        if only_sums:
            c.lose_sums(c.hosts)
        for name in [] if only_sums else c.hosts:
            c.swap_disk(name, "empty")
        c.note_blackout(c.hosts)
        if rng.random() < 0.4:
            c.heal()
            c.until(lambda: c.latest["state"] == "restoring", 60, 0.01)
            time.sleep(rng.choice([0, 0.2, 1]))
            c.kill(rng.choice([c.leader(), rng.choice(c.hosts)]))
        self.settle()

    def every_sum_is_lost(self):
        self.every_disk_is_lost(only_sums=True)

    def machines_boot_late(self):
        """A blackout that loses no disk. A quorum is back long before the others."""
        c, rng = self.c, self.rng
        if self.settle():
            quorum = c.latest["min_groups"] * self.plan["run"]["hosts_per_group"]
            c.kill(*c.hosts, *c.coordinators)
            c.note_blackout([])
            c.start(*c.coordinators, *rng.sample(c.hosts, quorum))
            time.sleep(rng.choice([25, 40]))
            self.settle()

    def blackouts_at_commits(self):
        """Two in a row that lose no disk, each as soon as a script has applied a step, whose sum may trail."""
        c = self.c

        def count_applied():
            return sum(it.read_bytes().count(b'"applied"') for it in c.dir.glob("scripts/*.jsonl"))

        for _ in range(2):
            if self.settle():
                before = count_applied()
                c.until(lambda before=before: count_applied() > before, 60, 0.001)
                c.kill(*c.hosts)
                c.note_blackout([])
        self.settle()

    def preempted(self):
        """SIGTERM to every node, in any order. The next job gets other machines."""
        c, rng = self.c, self.rng
        if not self.settle() or not c.until(self.have_all_joined, 60):
            return
        time.sleep(max(0, c.last_death + 16 - now()))
        began, gap, nodes = now(), rng.choice([0, 0.01, 0.3]), c.coordinators + c.hosts
        for name in rng.sample(nodes, len(nodes)):
            c.terminate(name)
            time.sleep(gap)
        exited = c.until(lambda: not any(map(c.alive, nodes)), self.patience + 30)
        c.note("preempted", t0=began, gap=gap, exited=exited, in_store=c.steps_in_store())
        for name in c.hosts:
            c.swap_disk(name, "empty")
        self.settle()

    def all_hosts_pause(self):
        c = self.c
        if self.settle():
            c.pause(*c.hosts)
            time.sleep(self.rng.choice([5, 25]))
            self.settle()

    def a_save_is_lost(self):
        """Every disk goes with a checkpoint that an operator was told of, and that the store lacks. This is the last thing in a run."""
        c = self.c
        c.note("epilogue")
        c.ask("checkpoint", "save", "--durable")
        c.store.rename(c.dir / "store.unmounted")
        time.sleep(2)
        saved = c.ask("checkpoint", "save")["value"]
        time.sleep(1)
        c.kill(*c.hosts)
        for name in c.hosts:
            c.swap_disk(name, "empty")
        shutil.rmtree(c.store, ignore_errors=True)
        (c.dir / "store.unmounted").rename(c.store)
        in_store, before = c.steps_in_store(), c.ask("log", "--json")["value"]
        c.start(*c.hosts)
        c.until(lambda: "roll-back" in str(c.latest) or c.step > len(before) + 1, self.patience)
        time.sleep(15)
        status, step = c.latest, c.step
        code = c.ask("roll-back")["code"]
        c.note(
            "save-lost",
            saved=saved and saved["step"],
            in_store=in_store,
            steps=len(before),
            status=status,
            step=step,
            code=code,
            moved=self.moves_on(0),
            log=c.ask("log", "--json")["value"],
        )

    def held_amid_faults(self):
        c, rng = self.c, self.rng
        if not self.settle():
            return
        after = rng.choice([None, c.step + 3 + int(3 / self.plan["step_s"])])
        if (hold := c.ask("hold", *(["--after", after] if after else ["--wait"])))["code"] != 0:
            return
        # The polled step may be several steps old.
        began, last = now(), after or int(re.findall(r"after step (\d+)", hold["err"])[-1])

        def restart_the_hosts():
            c.terminate(*c.hosts)
            c.until(lambda: not any(map(c.alive, c.hosts)), 30)
            c.start(*c.hosts)
            c.until(self.have_all_joined, 60)

        (
            fault := rng.choice(
                [self.storm] * 3
                + [functools.partial(self.blackout, True)] * 2
                + [restart_the_hosts]
            )
        )()
        c.heal()
        c.until(lambda: all(map(c.is_ready, c.coordinators)), 60, 0.2)
        time.sleep(1)
        is_held = (
            c.until(
                lambda: (
                    (
                        c.latest["state"] == "held"
                        and now() - c.latest_at < 1
                        and c.latest["step"] >= (after or 0)
                    )
                    or c.step > last + 5
                ),
                self.patience,
            )
            and c.step <= last
        )
        saved = is_held and c.ask("checkpoint", "save", limit=self.patience)
        c.note(
            "held",
            t0=began,
            by_sigterm=fault is restart_the_hosts,
            after=after,
            is_held=is_held,
            saved=saved and saved["code"] == 0,
            status=c.latest,
        )
        c.ask("resume")

    def stop_amid_faults(self):
        c, rng = self.c, self.rng
        if not self.settle():
            return
        c.restart_after, how = 1e9, rng.choice(["stop", "terminate"])
        time.sleep(rng.uniform(0, self.plan["step_s"]))
        if how == "stop" and c.ask("stop")["code"] == 0:
            began, step = now(), c.step
            self.storm() if rng.random() < 0.7 else self.blackout(is_calm=True)
            c.mend()
            c.wake(*c.paused)
            c.start(*c.coordinators, *(h for h in c.hosts if h in c.kept_down))
            c.until(
                lambda: (
                    c.latest["state"] == "stopped"
                    or not all(map(c.alive, set(c.hosts) - c.kept_down))
                    or c.step > step + 5
                ),
                self.patience + 30,
            )
            time.sleep(0.5)
            c.note(
                "stop-amid-faults",
                t0=began,
                step=step,
                status=c.latest,
                in_store=c.steps_in_store(),
            )
        elif how == "terminate":
            # Kubernetes ends pods one after another, and the leader may be among them.
            c.until(self.have_all_joined, 60)
            time.sleep(max(0, c.last_death + 16 - now()))
            began, gap, step = now(), rng.choice([0, 0.01, 0.1, 0.5]), c.step
            for name in rng.sample(c.hosts, len(c.hosts)):
                c.terminate(name)
                time.sleep(gap)
            if hits_leader := rng.random() < 0.4:
                c.kill(leader := c.leader())
                c.start(leader)
            exited = c.until(lambda: not any(map(c.alive, c.hosts)), self.patience + 30)
            c.until(lambda: c.latest["state"] == "stopped", 5)
            c.note(
                "all-terminated",
                t0=began,
                gap=gap,
                hits_leader=hits_leader,
                exited=exited,
                status=c.latest,
                in_store=c.steps_in_store(),
            )
        c.restart_after = 2

    def one_disk_is_lost(self):
        """Once every checkpoint on the disks has two copies again, any one machine's disks may go, also without a store."""
        c = self.c
        if not self.settle() or self.plan["noisy"]:
            return

        def short_of_copies():
            steps = [step for step, entry in self.list().items() if "disks" in entry["tiers"]]
            short = {
                step: holders
                for step in steps
                if not (holders := c.copies_of(step)["holders"])
                or min(len({machine_of(self.plan, h) for h in hosts}) for hosts in holders.values())
                < 2
            }
            return {
                step: holders
                for step, holders in short.items()
                if "disks" in self.list().get(step, {"tiers": []})["tiers"]
            }

        if c.until(lambda: not short_of_copies(), 60, 1):
            machine, kind = (
                machine_of(self.plan, self.rng.choice(c.hosts)),
                self.rng.choice(["empty", "old"]),
            )
            c.kill(*(victims := [h for h in c.hosts if machine_of(self.plan, h) == machine]))
            for victim in victims:
                c.swap_disk(victim, kind)
            c.start(*victims)
            self.settle()
            c.until(lambda: not short_of_copies(), 60, 1)
        c.note("copies", short=short_of_copies(), status=c.latest)

    def evaluation(self):
        c = self.c
        if self.is_torch and self.plan["run"]["hosts_per_group"] == 1 and self.settle():
            c.order(self.rng.choice(c.workers()), "evaluate")
            time.sleep(10 + 2 * self.plan["step_s"])
            c.note("evaluated")

    def all_disks_go_back(self):
        """More disks go back than the run tolerates, while the hosts know better. This is the last thing in a run."""
        c = self.c
        c.kill(*c.coordinators)
        top = c.note("epilogue")
        for name in c.coordinators:
            c.swap_disk(name, "old")
        c.start(*c.coordinators)
        time.sleep(15)
        c.note(
            "gone-back",
            t0=top["t"],
            states=[
                (s["value"]["state"], s["value"]["step"])
                for n in c.coordinators
                if (s := c.get(n, "/status")) and s["value"] and s["value"]["current"]
            ],
        )

    def a_loss_is_accepted(self):
        """All coordinators go back to backups, and the operator gives up the rest. This is the last thing in a run."""
        c = self.c
        c.note("epilogue")
        c.ask("checkpoint", "save", *["--durable"] * self.plan["store"])
        c.ask("hold", "--wait")
        kept = c.ask("log", "--json")["value"]
        for name in c.coordinators:
            c.back_up(name)
        c.ask("resume", "--wait")
        for _ in range(self.plan.get("lost_saves", self.rng.choice([1, 4, 8]))):
            time.sleep(0.5)
            c.ask("checkpoint", "save", *["--durable"] * self.plan["store"])
        c.kill(*c.coordinators, *(c.hosts if self.rng.random() < 0.5 else []))
        for name in c.coordinators:
            c.swap_disk(name, "old")
        c.start(*c.hosts)
        time.sleep(3)
        c.start(*c.coordinators)
        time.sleep(8)
        unknown = c.shards_in_store(after=len(kept) + 1)
        code = c.ask("accept-loss", "--yes", limit=60)["code"]
        c.step = 0
        c.until(lambda: c.ask("status", "--json", limit=3)["code"] == 0, 30, 0.5)
        if self.plan["store"] and c.until(
            lambda: "forget-store" in str(c.latest) and c.step <= len(kept), 10
        ):
            c.ask("checkpoint", "forget-store", "--yes")
        # The lost steps may have removed every checkpoint that the old log lists.
        is_bare = all(step > len(kept) for step in c.steps_in_store())
        whole = self.settle("an accepted loss", STORE_WAIT_S * is_bare)
        c.ask("checkpoint", "save")
        c.ask("hold", "--wait")
        exports = {
            step: c.ask("checkpoint", "export", "--step", step, limit=60)["value"]
            for step in self.list()
        }
        listed, left = self.list(), c.shards_in_store(after=len(kept) + 1)
        c.note(
            "loss-accepted",
            code=code,
            whole=whole,
            status=c.latest,
            kept=kept,
            log=c.ask("log", "--json")["value"],
            exports=[[step, it] for step, it in exports.items() if step in listed],
            unknown=len(unknown),
            from_step_0=self.from_step_0,
            changed=[name for name in unknown if left.get(name) != unknown[name]],
        )

    def new_processes_differ(self):
        """Processes that start from now on compute other gradients after their warm-up. This is the last thing in a run."""
        c = self.c
        c.note("epilogue")
        self.plan["is_odd"] = True
        c.until(c.is_whole, self.patience)
        spares = [name for name in c.hosts if name not in c.workers()]
        c.kill(*(victims := [*spares, self.rng.choice(c.workers())]))
        c.start(*victims)
        began = now()
        c.until(lambda: c.latest["state"] == "halted", 75)
        # A dispute may wait ten minutes for a spare.
        step = c.step
        c.until(lambda: c.latest["state"] == "halted" or c.step > step, 720)
        c.note("differed", t0=began, moved=c.step > step, status=c.latest)

    def new_settings(self):
        c = self.c
        if not self.is_torch or not self.settle():
            return
        c.kept_down |= set(c.hosts)
        c.ask("stop", "--wait", limit=60)
        c.until(lambda: not any(map(c.alive, c.hosts)), 10)
        c.kill(*c.hosts)
        if c.ask("resume", "--new-settings")["code"] == 0:
            c.rate /= 2
            c.note("settings", rate=c.rate)
        if self.rng.random() < 0.5:
            c.kill(*c.coordinators)
        self.settle()

    def race(self):
        if self.settle():
            for _ in range(3):
                self.one_race()

    def one_race(self):
        """A command gets no answer, or is given to the other side of a cut. Then its opposite is given."""
        c, rng = self.c, self.rng
        step = (c.ask("checkpoint", "save", limit=20)["value"] or {"step": 1})["step"]
        pins = (["checkpoint", "pin", step], ["checkpoint", "unpin", step])
        pair = rng.choice(
            [
                pins,
                pins,
                (["hold"], ["resume"]),
                (["resize", "--groups", 2], ["resize", "--groups", self.plan["run"]["groups"]]),
                (pins[0], ["rewind", "--to", step]),
            ]
        )
        if "cordons" in self.plan:
            pair = (["cordon", host := rng.choice(c.hosts)], ["uncordon", host])
        first, second = pair if pair[1][0] == "rewind" else rng.sample(pair, 2)
        c.ask(*first)
        time.sleep(rng.choice([0, 0.5]))
        leader, how = (
            c.leader(),
            rng.choice(
                [
                    "followers pause",
                    "leader is cut",
                    "leader pauses",
                    "leader fails with it",
                    "late request",
                    "lost reply",
                ]
            ),
        )
        followers = [name for name in c.coordinators if name != leader]
        c.note("race", how=how)

        def meanwhile(*words, **how):
            (thread := threading.Thread(target=c.ask, args=words, kwargs=how)).start()
            return thread

        if how in ("late request", "lost reply"):
            relay = Relay(
                c,
                how == "late request",
                rng.choice([3, 3, 4, 5]) if second[0] != "rewind" else rng.randint(6, 9),
            )
            late = meanwhile(*second, relay=relay, limit=1 if how == "late request" else 20)
            relay.holding.wait(1)
            if how == "late request":
                late.join()
            time.sleep(0.5)
            c.ask("status", "--json", by="o1")
            c.ask(*first, by="o1")
            time.sleep(0.5)
            relay.release(drop=how == "lost reply")
            late.join()
            time.sleep(0.3)
            relay.close()
        elif how == "followers pause":
            c.pause(*followers)
            c.ask(*second, only=leader, limit=0.1)
            threading.Timer(rng.choice([0.1, 0.3, 1.5]), c.wake, followers).start()
            c.ask(*first, only=rng.choice([None, leader]), limit=8)
            time.sleep(1.5)
        elif how == "leader fails with it":
            c.pause(*followers)
            late = meanwhile(*second, limit=20)
            time.sleep(rng.choice([0.05, 0.15]))
            rng.choice([c.kill, c.pause, lambda name: c.cut([name])])(leader)
            c.wake(*followers)
            c.until(lambda: c.leader() != leader, 5, 0.01)
            c.ask("status", "--json", only=",".join(followers), by="o1", limit=3)
            c.ask(*first, only=",".join(followers), by="o1", limit=8)
            late.join()
        else:
            c.cut([leader], followers) if how == "leader is cut" else c.pause(leader)
            unanswered = (
                meanwhile(*second, only=rng.choice([None, leader]), limit=rng.choice([0.2, 8]))
                if rng.random() < 0.5
                else None
            )
            c.ask(*second, only=",".join(followers), limit=8)
            if unanswered and rng.random() < 0.5:
                c.ask(*first, only=",".join(followers), limit=8)
            late = [
                meanwhile(*words, only=leader, limit=3)
                for words in ([first] if rng.random() < 0.6 else [])
                + [["log", "--json"], ["checkpoint", "list", "--json"], ["status", "--json"]]
            ]
            time.sleep(0.1)
            c.wake(leader)
            time.sleep(rng.choice([0, 0.5]))
            c.heal()
            for thread in filter(None, [unanswered, *late]):
                thread.join()
        c.heal()
        for _ in range(3):
            time.sleep(0.3)
            self.list(limit=5)
        c.ask(*pins[1])
        c.ask("resume")
        c.until(lambda: c.is_whole() and all(map(c.is_ready, c.coordinators)), 20, 0.2)

    def strangers(self):
        c = self.c

        def is_refused(*words):
            try:
                return (
                    subprocess.run(
                        [*c.enter("o0"), PROGRAM, *map(str, words)], capture_output=True, timeout=8
                    ).returncode
                    != 0
                )
            except subprocess.TimeoutExpired:
                return False

        address = f"{c.ip['o0']}:{PORT}"
        c.note(
            "refusal",
            promise="D69",
            what="a coordinator without credentials beyond loopback",
            ok=is_refused(
                "coordinator", "--coordinators", address, "--name", "c0", "--dir", c.dir / "x0"
            ),
        )
        c.note(
            "refusal",
            promise="D72",
            what="a second process on a folder",
            ok=is_refused(
                "coordinator",
                "--config",
                c.config,
                *c.security,
                "--name",
                "c0",
                "--dir",
                c.disk("c0"),
                "--listen",
                address,
            ),
        )
        if c.tls:
            (keys := c.dir / "stolen").mkdir()
            shutil.copy(c.dir / "keys" / "ca.pem", keys)
            shutil.copy(c.dir / "keys" / "host.pem", keys / "operator.pem")
            for what, flags in (
                ("no credentials", ["--insecure-network"]),
                ("a host's credentials", ["--credentials", str(keys)]),
            ):
                c.note(
                    "refusal",
                    promise="D70",
                    what=f"a command with {what}",
                    ok=c.ask("resume", security=flags, limit=2)["code"] != 0,
                )

    # The end

    def finish(self):
        c, ending = self.c, self.plan["ending"]
        if ending != "steps" and not self.settle("the end"):
            ending = "stop"
        elif ending != "steps":
            c.until(self.have_all_joined, 60)
            # Every listed checkpoint can be read, from whichever tier has it.
            c.ask("hold", "--wait", limit=self.patience)
            for step in self.list():
                if c.ask("checkpoint", "export", "--step", step, limit=60)["code"] != 0:
                    c.note("unreadable", step=step, entry=self.list().get(step))
            if epilogue := {
                "old-disks": self.all_disks_go_back,
                "drift": self.the_update_changes,
                "late-host": self.stop_while_a_host_starts,
                "accept-loss": self.a_loss_is_accepted,
                "a-save-is-lost": self.a_save_is_lost,
                "hidden-value": self.new_processes_differ,
            }.get(ending):
                c.ask("resume")
                self.done.set()
                c.note("final")
                c.ask("log", "--json")
                return epilogue()
            c.ask("resume", "--wait", limit=self.patience)
        c.kept_down |= set(c.hosts)
        began, step = now(), c.step
        if ending == "stop":
            c.ask("stop", "--wait", limit=self.patience + 60)
        elif ending == "terminate":
            time.sleep(max(0, c.last_death + 16 - now()))
            c.terminate(*c.hosts)
        elif ending != "steps":
            c.until(c.is_whole, self.patience)  # The status of a held run names no worker.
            c.order(caller := self.rng.choice(c.workers()), ending[4:])
            if ending.endswith("freeze"):
                time.sleep(10)
                c.send(signal.SIGCONT, [caller])
        limit = 40 if ending.startswith("run-") else self.patience + 60
        stopped = c.until(lambda: c.latest["state"] == "stopped", limit)
        exited = stopped and c.until(lambda: not any(map(c.alive, c.hosts)), 40)
        c.note(
            "ended",
            t0=began,
            how=ending,
            stopped=stopped,
            exited=exited,
            running=[h for h in c.hosts if c.alive(h)],
            step=step,
            status=c.latest,
            in_store=c.steps_in_store(),
        )
        if not stopped:
            c.ask("stop", "--wait", limit=60)
        self.done.set()
        c.kill(*c.hosts)
        has_finished = stopped and ending not in ("stop", "terminate")
        if exited and not has_finished and self.rng.random() < 0.4:
            c.terminate(*c.coordinators)
            c.until(lambda: not any(map(c.alive, c.coordinators)), 30)
            for name in c.coordinators:
                (c.disk(name) / "log.redb").unlink()
            c.note("upgrade")
        c.start(*c.coordinators)
        c.until(lambda: all(map(c.is_ready, c.coordinators)), 40, 0.2)
        c.note("final")
        c.ask("log", "--json")
        listed = self.list()
        if self.plan["store"]:
            c.ask("checkpoint", "verify", "--store", c.store)
            c.ask("checkpoint", "export", "--store", c.store)
            for step in listed:
                c.ask("checkpoint", "export", "--store", c.store, "--step", step)
            is_forced = "second_run_faults" in self.plan
            if stopped and not has_finished and (self.rng.random() < 0.4 or is_forced):
                return self.start_from_the_store()
            self.damage_the_store()
        if has_finished:
            c.note("epilogue")
            c.kill(*c.coordinators)
            step = c.step
            c.start(*c.coordinators, *c.hosts)
            c.kept_down |= set(c.hosts)
            c.until(lambda: c.step > step or not any(map(c.alive, c.hosts)), 60)
            c.note("reopened", happened=c.step > step)

    def start_from_the_store(self):
        c = self.c
        c.note("epilogue")
        c.kill(*c.coordinators)
        for name in c.coordinators + c.hosts:
            shutil.rmtree(c.disk(name), ignore_errors=True)
        c.write_config(name="second")
        c.flags, c.step = ["--from-store", c.store, "--from-run", "check"], 0
        c.start(*c.coordinators, *c.hosts)
        c.ask("init", limit=60)
        shutil.rmtree(c.dir / "old")  # Those disks are the first run's.
        for _ in range(self.plan.get("second_run_faults", 0)):
            c.until(lambda: c.latest["state"] != "starting", 30, 0.01)
            time.sleep(self.rng.choice([0, 0.1, 1, 3]))
            self.storm() if self.rng.random() < 0.5 else self.blackout(is_calm=True)
            c.heal()
            c.until(lambda: all(map(c.is_ready, c.coordinators)), 60, 0.2)
        step = c.step
        c.until(lambda: c.step >= step + 2, self.patience)
        c.kept_down |= set(c.hosts)
        c.ask("stop", "--wait", limit=self.patience)
        c.note(
            "second-run",
            log=c.ask("log", "--json")["value"],
            export=c.ask("checkpoint", "export", "--store", c.store, "--run", "second")["value"],
        )

    def stop_while_a_host_starts(self):
        """A host has been restarted, and is still starting when the run is stopped. This is the last thing in a run."""
        c = self.c
        c.note("epilogue")
        c.kill(late := self.rng.choice(c.hosts))
        c.cut([late])
        c.start(late)
        c.kept_down |= set(c.hosts)
        if c.ask("stop", "--wait", limit=self.patience)["code"] == 0:
            c.mend()
            c.until(lambda: not c.alive(late), 40)
            c.note("late-host", status=c.latest)

    def the_update_changes(self):
        """After a blackout the hosts come back with another update. This is the last thing in a run."""
        c = self.c
        c.note("epilogue")
        c.until(
            lambda: (
                c.latest["step"] - ((c.latest["checkpoints"]["disks"] or {}).get("step") or 0)
                in (3, 4, 5)
            ),
            20,
            0.01,
        )
        c.kill(*c.hosts)
        time.sleep(1)
        if c.latest["step"] - max(self.list(), default=0) < 2:
            return
        step = c.step
        self.plan["drift"] = True
        c.start(*c.hosts)
        c.until(lambda: c.latest["state"] == "halted" or c.step > step, self.patience)
        c.note("drifted", step=step, status=c.latest)
        if (before := c.latest)["state"] == "halted":
            c.kill(*c.coordinators, *c.hosts)
            c.heal()
            c.note(
                "halt-ended",
                happened=c.until(lambda: c.latest["restores"] > before["restores"], 45),
            )

    def damage_the_store(self):
        c = self.c
        if shards := [
            p
            for p in sorted(c.store.glob("*/step-*/*.safetensors"))
            if (p.parent / "manifest.json").exists()
        ]:
            c.note("fault", do="damage-store", nodes=[])
            data = bytearray((path := self.rng.choice(shards)).read_bytes())
            data[self.rng.randrange(len(data))] ^= 1 << self.rng.randrange(8)
            path.write_bytes(data)
            c.ask("checkpoint", "verify", "--store", c.store)
            c.ask("checkpoint", "export", "--store", c.store, "--step", int(path.parent.name[5:]))

    def run(self):
        c, plan, rng = self.c, self.plan, self.rng
        for _ in range(plan["burners"]):
            subprocess.Popen(
                [
                    sys.executable,
                    "-c",
                    "import time\nend = time.time() + 900\nwhile time.time() < end: pass",
                ]
            )
        if plan["mbit"]:
            c.narrow(c.hosts, plan["mbit"])
        if not c.begin() or not c.until(lambda: c.step >= 2 and c.is_whole(), self.patience):
            c.note("no-start", status=c.latest)
            return
        self.calm.set()
        for number in range(3):
            threading.Thread(target=self.operate, args=(number,), daemon=True).start()
        self.strangers()
        for name in c.coordinators + c.hosts:
            c.back_up(name)
        self.one_group_fails()
        rounds = {
            self.storm: 14,
            self.blackout: 2,
            self.one_group_fails: 1,
            self.no_majority: 0.7,
            self.minority_fails: 1,
            self.empty_majority: 0.5,
        }
        rounds |= {
            self.rolling_restart: 0.5,
            self.store_is_absent: 1,
            self.host_leaves: 1,
            self.new_settings: 2,
            self.race: 25 if plan["family"] == "races" else 1,
        }
        rounds |= {
            self.held_amid_faults: 2,
            self.stop_amid_faults: 2.5,
            self.one_disk_is_lost: 1 if plan["store"] and plan["family"] != "machines" else 5,
            self.evaluation: 0.5,
        }
        end = now() + plan["seconds"]
        listed = [getattr(self, name) for name in plan.get("rounds", [])]
        while listed or now() < end:
            c.heal()
            self.calm.clear()
            time.sleep(rng.uniform(0.5, 6 if self.is_torch else 3))
            if (
                self.bad_disk
                and c.is_ready(self.bad_disk)
                and c.latest["roles"].get(self.bad_disk) in ("follower", "leader")
            ):
                self.bad_disk = None
            chosen = (
                listed.pop(0) if listed else rng.choices(list(rounds), list(rounds.values()))[0]
            )
            c.note("round", name=chosen.__name__)
            chosen()
        c.heal()
        self.finish()


def drive(folder, plan):
    usual = jobs.Scheduler if plan.get("launcher") else Driver
    driver = (DEPLOYMENTS | {"mistakes": mistakes.Mistakes}).get(plan["family"], usual)(
        folder, plan
    )
    try:
        driver.run()
    finally:
        driver.done.set()
        driver.c.close()
        crashes = [
            f"{p.name}: {line[:300]}"
            for p in (driver.c.dir / "logs").iterdir()
            for line in p.read_text(errors="replace").splitlines()
            if re.search("panicked at|InternalError|Spareline has a bug", line)
        ]
        driver.c.note("closed", crashes=crashes[:20])
