"""Reproductions of bugs in the exchange and the process groups: cases.py [--list] [NAME...]

Run it from the project's root. It exits 1 if a bug shows, 2 if a case could not be set up, and else 0.
Cases on the fake GPU need what testing/fakegpu/run needs. KEEP=1 keeps the folders.
"""

import json
import os
import signal
import subprocess
import sys
import time
from itertools import pairwise

sys.dont_write_bytecode = True

import torch
from lab import HERE, Lab, SetupError
from safetensors.torch import load_file

# A busy machine must not evict anybody.
CALM = "--coordinators 1 " + " ".join(
    f"--set timeouts.{key}=3" for key in ("heartbeat_min_s", "blocking_min_s", "late_min_s")
)
SHARDED = f"--groups 2 --hosts-per-group 2 {CALM}"
CASES = {}


def case(function):
    """A case returns whether the bug shows, and what it saw."""
    CASES[function.__name__.replace("_", "-")] = function
    return function


def control(is_sound, what):
    if not is_sound:
        raise SetupError(f"the control has failed: {what}")


def was_refused(lab):
    """A refusal comes before the first commit, and says what to do."""
    return (
        lab.launcher.poll() not in (None, 0)
        and lab.step() == 0
        and "spareline.BadInput" in lab.output()
    )


def share_of_nans(file):
    values = torch.cat([each.flatten() for each in torch.load(file).values()])
    return float(values.isnan().float().mean())


@case
def garbage_export():
    """A rank dies while its mate gathers the weights inside `run.evaluating()`."""
    with Lab(gpu=True) as lab:
        (lab.out / "die").touch()
        lab.start(SHARDED, "sharded.py", "export", "--device=cuda", "--steps=25")
        status, hit, later = lab.finish(300), lab.out / "step-10.pt", lab.out / "step-20.pt"
        control(later.exists() and share_of_nans(later) == 0, "the export without a fault")
        if not hit.exists():
            return False, "the script did not get to save the broken export"
        share = share_of_nans(hit)
        return share > 0, f"the script saved step-10.pt with {share:.0%} NaNs; exit {status}"


@case
def garbage_final():
    """A NIC dies while the main group gathers the final weights, after the loop."""
    with Lab(gpu=True, FAKEGPU_RETRY_MS="3000") as lab:
        (lab.out / f"nic-{held_after_the_loop(lab)}").touch()
        (lab.out / "hold").unlink()
        status, file = lab.finish(90), lab.out / "final.pt"
        share = share_of_nans(file) if file.exists() else 0
        saved = f"final.pt has {share:.0%} NaNs" if file.exists() else "nothing was saved"
        return share > 0, f"{saved}; exit {status}"


def held_after_the_loop(lab):
    """Returns the process of the main group's rank 1."""
    (lab.out / "hold").touch()
    lab.start(SHARDED, "sharded.py", "final", "--device=cuda", "--steps=5")
    note = lab.out / "after-the-loop"
    return int(lab.need("the loop had ended", lambda: note.exists() and note.read_text()))


@case
def garbage_stop():
    """A rank dies before the all-reduce of a held-out loss, which decides on `run.stop()`."""
    with Lab(gpu=True, FAKEGPU_GARBAGE="0") as lab:
        (lab.out / "die").touch()
        lab.start(SHARDED, "sharded.py", "stop", "--device=cuda", "--steps=300")
        status = lab.finish(300)
        control(status is not None and lab.step() >= 10, lab.output()[-500:])
        losses = [float(it.split()[-1]) for it in lab.output().splitlines() if "held-out" in it]
        is_early = status == 0 and lab.step() < 300
        return (
            is_early,
            f"lowest loss {min(losses):.0f} (truly about 100); exit {status} after step {lab.step()} of 300",
        )


@case
def same_names():
    """Two pipeline stages have the same names, and after the same seed the same initial values."""

    def train(naming):
        with Lab() as lab:
            lab.start(SHARDED, "stages.py", naming)
            status, file = lab.finish(120), lab.out / "export.safetensors"
            if was_refused(lab):
                return None
            control(status == 0, lab.output()[-500:])
            done = lab.command("checkpoint", "export", file, "--store", lab.dir / "store")
            exported = list(load_file(file).values()) if done.returncode == 0 else []
            trained = [
                it for rank in (0, 1) for it in torch.load(lab.out / f"stage-{rank}.pt").values()
            ]
            missing = sum(not any(map(each.equal, exported)) for each in trained)
            return missing, float((lab.out / "norm").read_text()), done.returncode

    missing, true_norm, _ = train("global")
    control(missing == 0, "stages with their own names")
    if (found := train("local")) is None:
        return False, "the script was refused"
    missing, norm, status = found
    is_wrong = (missing > 0 and status == 0) or abs(norm - true_norm) > 1e-4
    return (
        is_wrong,
        f"export exits {status} without {missing} of 4 trained tensors; grad_norm {norm:.3f}, truly {true_norm:.3f}",
    )


@case
def kept_gradient():
    """The optimizer keeps `p.grad` in its state without a copy, which plain PyTorch allows."""

    def train(groups, optimizer):
        with Lab() as lab:
            lab.start(f"--groups {groups} {CALM}", "plain.py", optimizer, "--steps=20")
            status = lab.finish(90)
            if was_refused(lab):
                return False, "refused"
            if status != 0:
                return True, f"exit {status} after step {lab.step()}"
            script = [
                sys.executable,
                HERE / "plain.py",
                lab.out,
                optimizer,
                f"--reference={groups}",
            ]
            subprocess.run(script, env=lab.env, check=True)
            ours, plain = (torch.load(lab.out / f"{it}.pt") for it in ("final", "reference"))
            error = max(float((ours[key] - plain[key]).abs().max()) for key in plain)
            return error > 1e-5, f"exit 0, weights differ from plain PyTorch's by {error:.2g}"

    is_wrong, seen = train(2, "clones")
    control(not is_wrong, seen)
    (one, seen_of_one), (two, seen_of_two) = train(1, "keeps"), train(2, "keeps")
    return one or two, f"one group: {seen_of_one}; two groups: {seen_of_two}"


@case
def clip_removed():
    """A sharded run is killed, and resumed with --new-settings and no `clip_norm`."""

    def resume(*new):
        options = f"{SHARDED} --stored-sums off --checkpoint-every 5"
        with Lab() as lab:

            def applied():
                return [it for it in lab.events("applied", "h*") if it["step"] == 6]

            lab.start(options, "sharded.py", "none", "--clip=0.1", "--sleep=1.5")
            lab.need("step 6 was applied", lambda: len(applied()) == 4)
            lab.black_out()
            lab.start(f"{options} --new-settings", "sharded.py", "none", *new)
            has_gone_on = (
                lab.wait(lambda: lab.has_ended() or lab.step() > 10, 90) and lab.step() > 10
            )
            return has_gone_on, len({it["digest"] for it in applied() if it["rank"] == 0})

    control(resume("--clip=5") == (True, 1), "a new clip_norm")
    has_gone_on, states = resume()
    seen = f"committed step 6 was applied with {states} different results; the run "
    return states > 1 or not has_gone_on, seen + ("goes on" if has_gone_on else "does not go on")


@case
def strided_state():
    """An optimizer's state has a column-major matrix, as SOAP's has."""

    def train(order):
        options = f"--groups 3 --spares 1 --checkpoint-every 20 {CALM}"
        with Lab() as lab:
            lab.start(options, "preconditioned.py", order)
            lab.need("step 30", lambda: lab.step() >= 30 or was_refused(lab))
            if was_refused(lab):
                return False, "refused"
            os.kill(lab.pid(1), signal.SIGKILL)
            lab.train(2, 1)
            step = lab.step()
            lab.need(
                "200 more steps",
                lambda: lab.step() > step + 200 and lab.step() % 20 in range(5, 15),
            )
            full = sum(
                len(it["groups"]) == 3 for it in lab.commits() if step < it["step"] <= step + 200
            )
            lab.black_out()
            step = lab.step()
            lab.start(options, "preconditioned.py", order)
            lab.wait(lambda: lab.has_ended() or lab.step() > step + 10, 90)
            restore = "works" if lab.step() > step + 10 else f"ends with exit {lab.launcher.poll()}"
            return (
                full < 100 or restore != "works",
                f"{full} of 200 steps after one kill had all groups; a restore {restore}",
            )

    is_wrong, seen = train("contiguous")
    control(not is_wrong, seen)
    return train("strided")


@case
def new_group():
    """Each evaluation makes a process group and destroys it. One rank is then replaced."""
    with Lab() as lab:
        lab.start(f"{SHARDED} --spares 1", "sharded.py", "new_group")
        lab.need("two evaluations", lambda: lab.step() >= 25 or was_refused(lab))
        if was_refused(lab):
            return False, "the script was refused"
        os.kill(lab.pid(0, 1), signal.SIGKILL)
        lab.train(1, 1)
        lab.train(2, 1)
        step = lab.step()
        if lab.wait(lambda: lab.step() > step + 25, 60):
            return False, "the run went on through two more evaluations"
        still_s = time.time() - lab.commits()[-1]["t"]
        return True, f"the whole run has stood at step {lab.step()} for {still_s:.0f} s"


@case
def hang_after_the_loop():
    """A rank dies while its mate gathers the final weights on NCCL."""
    with Lab(gpu=True) as lab:
        os.kill(held_after_the_loop(lab), signal.SIGKILL)
        (lab.out / "hold").unlink()
        status, file = lab.finish(90), lab.out / "final.pt"
        if status is None:
            return True, "90 s later `spareline run` has not ended"
        return file.exists() and share_of_nans(file) > 0, f"exit {status}"


@case
def functional_gradient():
    """The loop sets `grad` to the result of a functional all-reduce."""
    with Lab() as lab:
        lab.start(SHARDED, "by_hand.py", "in-place")
        control(lab.finish(90) == 0, "dist.all_reduce")
    with Lab() as lab:
        lab.start(SHARDED, "by_hand.py", "functional")
        status, crashes = lab.finish(45), lab.output().count("SIGSEGV")
        is_sound = not crashes and (status == 0 or was_refused(lab))
        return (
            not is_sound,
            f"{crashes} segmentation faults, {lab.step()} of 5 steps, exit {status}",
        )


@case
def unbatched_sends():
    """Schedule1F1B on NCCL. The bug shows only if the PyTorch on PATH is 2.11."""
    with Lab(gpu=True) as lab:
        lab.start(f"--groups 1 --hosts-per-group 2 {CALM}", "one_f_one_b.py")
        lab.need(
            "the hosts had joined",
            lambda: lab.has_ended() or len(lab.status().get("hosts", [])) == 2,
        )
        status = lab.finish(75)
        is_sound = status == 0 or was_refused(lab)
        return not is_sound, f"PyTorch {torch.__version__}: {lab.step()} of 5 steps, exit {status}"


@case
def gloo_network():
    """One host loses the network that GLOO_SOCKET_IFNAME names. It needs the right to `unshare -n`."""

    def cut(interface, seconds):
        command = [
            "unshare",
            "-n",
            sys.executable,
            "-B",
            HERE / "two_networks.py",
            interface,
            seconds,
        ]
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode:
            raise SetupError(done.stderr[-500:])
        return json.loads(done.stdout)

    control(cut("ctl", "10")["longest"] < 8, "Gloo on the hosts' own network")
    found = cut("data", "90")
    return found[
        "longest"
    ] > 30, f"in 90 s: {found['commits']} commits, and stalls of {found['stalls']} s"


@case
def late_probe():
    """One NIC dies, in a run whose steps have 1 s of compute and 6 s of other work."""
    with Lab(gpu=True, FAKEGPU_RETRY_MS="30000", FAKEGPU_QUEUES="8") as lab:
        options = "--groups 3 --spares 1 --coordinators 1"
        lab.start(options, "plain.py", "sgd", "--device=cuda", "--sleep=1", "--update=6")
        lab.train(3, 6)
        (lab.out / f"nic-{lab.pid(1)}").touch()
        lab.train(2, 1)
        gaps = sorted(b["t"] - a["t"] for a, b in pairwise(lab.commits()))
        usual = gaps[len(gaps) // 2]
        return gaps[-1] - usual > 30, f"a step took {gaps[-1]:.1f} s in place of {usual:.1f} s"


def main(names):
    if names == ["--list"]:
        for name, function in CASES.items():
            print(f"{name}: {function.__doc__}")
        return 0
    outcomes = set()
    for name in names or CASES:
        try:
            is_bug, seen = CASES[name]()
            outcome = "BUG" if is_bug else "ok"
        except Exception as error:
            outcome, seen = "NOT SET UP", " ".join(repr(error).split())
        outcomes.add(outcome)
        print(f"{name}: {outcome}: {seen}", flush=True)
    return 1 if "BUG" in outcomes else 2 if "NOT SET UP" in outcomes else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
