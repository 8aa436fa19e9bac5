"""Jobs whose script is train.py with a mistake in it. The last job has none, and must end with the replay's weights."""

import random
import time

import jobs

from cluster import HERE

RETRY_S = 15
# The line of train.py that code for each place is put before.
PLACES = {
    "setup": "run = spareline.Run(",
    "loader": '    may_hang("hang-in-the-loader")',
    "pass": "    loss.backward()",
    "gradient": "    before, trace = weights()",
    "after the step": '        may_hang("hang-after-the-step")',
    "on_step": '    may_hang("hang-in-on-step")',
}
# From docs/ERRORS.md, "What is refused": a setup, and a line in its place.
MISTAKES = {
    "optimizer.step()": ("", "gradient", "optimizer.step()"),
    "another optimizer": (
        "other = torch.optim.SGD(model.parameters(), 0.1)",
        "gradient",
        "other.step()",
    ),
    "clipping": ("", "gradient", "torch.nn.utils.clip_grad_norm_(model.parameters(), 0.01)"),
    "noise": ("", "gradient", "model[0].bias.grad += torch.randn_like(model[0].bias)"),
    "a write before the step": ("", "gradient", "model[0].bias.data.mul_(0.9)"),
    "a write after the step": ("", "after the step", "model[0].bias.data.mul_(0.9)"),
    "a change of the state": ("", "after the step", 'tally["calls"] += 1'),
    "requires_grad": ("", "after the step", "model[0].bias.requires_grad_(False)"),
    "eval mode": (
        "model.register_forward_hook(lambda it, _, out: out * (1 if it.training else 2))",
        "after the step",
        "model.eval()",
    ),
    "an average outside the state": (
        "average = torch.zeros(())",
        "pass",
        "loss = loss * (1 + average.lerp_(loss.detach(), 0.1).item())",
    ),
    "a counter in a module": (
        "model.count = 0",
        "pass",
        "model.count += 1; loss = loss * (1 + model.count / 8)",
    ),
    "a scheduler outside the state": (
        "other = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)",
        "after the step",
        "other.step()",
    ),
    "a GradScaler": (
        'scaler = torch.amp.GradScaler("cpu")',
        "pass",
        "loss = scaler.scale(loss)",
    ),
    "an iterator outside the state": (
        "import itertools; factors = itertools.count(1)",
        "pass",
        "loss = loss * next(factors)",
    ),
    "sys.exit(0)": ("", "after the step", "sys.exit(0)"),
}
RAISING_PLACES = ["pass", "loader", "after the step", "on_step"]
HARMLESS = {
    "a disk": 'OSError(5, "Input/output error")',
    "a device": 'RuntimeError("CUDA error: uncorrectable ECC error encountered")',
}


def plan_of(seed):
    rng, names = random.Random(seed), list(MISTAKES)
    plan = jobs.plan_of(seed, "run") | {"family": "mistakes", "strikes": ["nothing"]}
    plan["run"]["hosts_per_group"] = 1
    # Five neighbouring seeds have each mistake from the start, and each from a later step on.
    late = [names[(3 * seed + i + 6) % len(names)] for i in range(3)]
    return plan | {
        "flags": ["--set", f"timeouts.step_retry_s={RETRY_S}", "--resume"],
        "interruption": rng.choice(["stop", "kill"]),
        "early": [names[(3 * seed + i) % len(names)] for i in range(3)],
        # To scale the loss from some step on is what plain PyTorch would do too.
        "late": [name for name in late if name != "a GradScaler"],
        "raises": RAISING_PLACES[seed % len(RAISING_PLACES)],
        "harmless": [rng.choice(list(HARMLESS)), rng.choice(RAISING_PLACES[2:])],
    }


class Mistakes(jobs.Scheduler):
    def edit(self, *lines):
        text = (HERE / "train.py").read_text()
        for place, line in lines:
            anchor = PLACES[place]
            assert text.count(f"\n{anchor}") == 1, anchor
            indent = anchor.removesuffix(anchor.lstrip())
            text = text.replace(f"\n{anchor}", f"\n{indent}{line}\n{anchor}")
        self.c.program.write_text(text)

    def wrong_job(self, what, *lines, meanwhile=lambda: None, **facts):
        self.edit(*lines)
        log = self.c.dir / "logs" / "h0"
        start = log.stat().st_size if log.exists() else 0
        self.job(what, meanwhile, kind="wrong-job", **facts)
        self.c.note("said", text=log.read_bytes()[start:].decode(errors="replace")[-3000:])

    def mistake(self, name, first=None):
        setup, place, line = MISTAKES[name]
        line = f"if run.current_step >= {first}: {line}" if first else line
        facts = {"promise": "D61", "first": first, "place": place}
        self.wrong_job(name, ("setup", setup), (place, line), **facts)

    def raising(self, place, error, **how):
        """From a few steps on, the script raises for as long as a file exists."""
        c = self.c
        (flag := c.dir / "raising").touch()
        when = f"os.path.exists({str(flag)!r}) and run.current_step >= {c.step + 5}"
        line = f"if {when} and not run.is_warmup_pass: note('raised'); raise {error}"
        self.wrong_job(f"{error} in {place}", (place, line), promise="D63", **how)

    def raise_for_a_while(self):
        c = self.c
        scripts = c.dir / "scripts"
        count = lambda: sum(p.read_text().count('"raised"') for p in scripts.iterdir())  # noqa: E731
        before = count()
        if self.while_it_runs(lambda: count() > before):
            time.sleep(3 * RETRY_S)
        (c.dir / "raising").unlink()
        step = c.step
        if self.while_it_runs(lambda: c.step > step + 5 and c.is_whole()):
            c.ask("stop")

    def first_jobs(self):
        c, plan = self.c, self.plan
        c.program = c.dir / "train.py"
        (c.dir / "recipe.py").symlink_to(HERE / "recipe.py")
        for name in plan["early"]:
            self.mistake(name)
        self.edit()
        self.job(plan["interruption"], self.interrupt)
        for name in plan["late"]:
            self.mistake(name, c.step + 5)
        self.raising(plan["raises"], 'ValueError("a mistake")', must_halt=True)
        cause, place = plan["harmless"]
        self.raising(place, HARMLESS[cause], must_halt=False, meanwhile=self.raise_for_a_while)
        self.edit()
        plan["flags"].remove("--resume")  # It would reopen the run once that has finished.
