"""Training scripts that end with other weights than plain PyTorch's, or do not end.

    python cases.py [--list] [--show] [NAME...]

Run it from the project's root, with the project's venv on PATH. A NAME is a case or a bug's id.
`--show` prints each case's script. The status is 1 if a bug shows, 2 if a case could not be set
up or its control failed, and 0 otherwise.
"""

import os
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True

from harness import NO_FAULTS, Case, SetupError, judge

KILL = [(1, 15)]

CASES = {
    # Spareline writes into tensors of the script's.
    "buffer-from-table": Case(
        "scripts-1",
        setup="""
        temperatures = torch.linspace(2.0, 0.5, 3)
        model.register_buffer("temperature", torch.tensor(1.0))
        """,
        body="""
        model.temperature = temperatures[(run.current_step - 1) // 10]
        x = x / model.temperature
        PASS
        """,
        control=("// 10]", "// 10].clone()"),
    ),
    "attribute-from-table": Case(
        "scripts-1",
        setup="""
        sigmas = torch.linspace(0.1, 2, 5000)
        model.sigma = torch.zeros(())
        """,
        body="""
        model.sigma = sigmas[torch.randint(4, ()).item() * 1000]
        x = x + model.sigma * torch.randn_like(x)
        PASS
        """,
        control=("* 1000]", "* 1000].clone()"),
    ),
    # A change that on_step makes to the model is not saved.
    "numpy-rate": Case(
        "scripts-2",
        setup="""
        rates = np.linspace(0.1, 0.5, 4)
        def on_step(commit):
            if commit.step % 10 == 0:
                model[1].p = rates[commit.step // 10]
        options["on_step"] = on_step
        """,
        kills=KILL,
        control=("rates[commit.step // 10]", "float(rates[commit.step // 10])"),
    ),
    "back-to-none": Case(
        "scripts-2",
        setup="""
        model.limit = None
        def on_step(commit):
            if commit.step in (5, 10):
                model.limit = 0.2 if commit.step == 5 else None
        options["on_step"] = on_step
        """,
        body="""
        if model.limit:
            x = x.clamp(-model.limit, model.limit)
        PASS
        """,
        kills=KILL,
        control=("else None", "else 0"),
    ),
    "pruning": Case(
        "scripts-2",
        setup="""
        from torch.nn.utils import prune
        def on_step(commit):
            if commit.step == 10:
                prune.l1_unstructured(model[0], "weight", 0.5)
        options["on_step"] = on_step
        """,
        kills=KILL,
        may_fail="late",
        control=NO_FAULTS,
    ),
    "replaced-module": Case(
        "scripts-2",
        setup="""
        def on_step(commit):
            if commit.step == 10:
                model[2] = nn.ReLU()
        options["on_step"] = on_step
        """,
        kills=KILL,
        may_fail="late",
        control=NO_FAULTS,
    ),
    "new-head": Case(
        "scripts-2",
        setup="""
        def on_step(commit):
            if commit.step == 10:
                model[3] = nn.Linear(16, 1)
                optimizer.param_groups[0]["params"] = list(model.parameters())
        options["on_step"] = on_step
        """,
        may_fail="late",
        control=("model[3] = nn.Linear(16, 1)", "model[3].reset_parameters()"),
    ),
    # The test of a changed value harms a correct script.
    "freeze-is-undone": Case(
        "scripts-3",
        setup="is_frozen = False",
        body="""
        global is_frozen
        if run.current_step > 10 and not is_frozen:
            model[0].requires_grad_(False)
            is_frozen = True
        model[1].p = 0.2 if run.current_step >= 10 else 0.1
        PASS
        """,
        may_fail="late",
        control=(">= 10", ">= 20"),
    ),
    "table-outside-the-model": Case(
        "scripts-3",
        setup="""
        class Weights(nn.Module):
            def __init__(self):
                super().__init__()
                self.register_buffer("table", torch.ones(4))
                self.step = None
            def forward(self, x, step):
                if self.step != step:
                    self.table.copy_(1 + torch.arange(4) * (step % 5))
                    self.step = step
                return x * self.table / 8
        weights = Weights()
        """,
        body="""
        x = weights(x, run.current_step)
        PASS
        """,
        may_fail="late",
        control=(
            "weights = Weights()",
            "weights = Weights(); spareline.skip_checks('hidden-state')",
        ),
    ),
    "hook-twice": Case(
        "scripts-3",
        setup="""
        installed = set()
        def mark(names, name):
            names.add(name)
        def boost(module, inputs, output):
            return output * (1.2 if run.current_step >= 20 else 1)
        """,
        body="""
        if run.current_step >= 10 and "boost" not in installed:
            model[3].register_forward_hook(boost)
        PASS
        if run.current_step >= 10:
            mark(installed, "boost")
        """,
        may_fail="late",
        control=('mark(installed, "boost")', 'installed.add("boost")'),
    ),
    "meter-crashes": Case(
        "scripts-3",
        setup="""
        from tqdm import tqdm
        bar, total, count = tqdm(file=open(os.devnull, "w")), 0.0, 0
        """,
        body="""
        global total, count
        if bar.n:
            bar.set_postfix(loss=total / count)
        PASS
        if commit:
            total, count = total + commit.loss, count + 1
            bar.update()
        """,
        steps=200,
        control=("if bar.n:", "if count:"),
    ),
    # The run ends with status 0, and the script has saved nothing.
    "main-dies-in-last-evaluation": Case(
        "scripts-4",
        body="""
        PASS
        if commit and commit.step == lab.STEPS and run.is_main:
            with run.evaluating():
                time.sleep(3)
                if lab.first_time("evaluation"):
                    lab.die()
        """,
        may_fail="any",
        attempts=2,
        control=("lab.die()", "pass"),
    ),
    "main-dies-while-saving": Case(
        "scripts-4",
        after="""
        if run.is_main and lab.first_time("save"):
            lab.die()
        lab.save(run, model)
        """,
        may_fail="any",
        attempts=2,
    ),
    "resume-after-failed-save": Case(
        "scripts-4",
        after="""
        if run.is_main and lab.first_time("save"):
            raise OSError("no space left on device")
        lab.save(run, model)
        """,
        may_fail="any",
        attempts=2,
    ),
    "last-evaluation-raises": Case(
        "scripts-4",
        body="""
        PASS
        if commit and commit.step == lab.STEPS and run.is_main:
            with run.evaluating():
                raise ValueError("a bug in the evaluation")
        """,
        may_fail="must",
    ),
    # A pass that is thrown away keeps its switches of train(), eval() and requires_grad.
    "sharded-warm-up-switches": Case(
        "scripts-5",
        setup="""
        from torch.distributed.device_mesh import init_device_mesh
        from torch.distributed.fsdp import fully_shard
        model[3] = nn.Linear(16, 2)
        spareline.init_process_group()
        fully_shard(model, mesh=init_device_mesh("cpu", (2,)))
        optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
        """,
        body="""
        if run.current_step == 1:
            model[1].eval()
        if run.current_step == 10:
            model[1].train()
        PASS
        """,
        after="""
        weights = [each.full_tensor().detach() for each in model.parameters()]
        if run.is_main:
            torch.save(weights, lab.FOLDER / "weights.pt")
        """,
        ranks=2,
        kills=KILL,
        control=("== 10", ">= 10"),
    ),
    "check-after-a-switch": Case(
        "scripts-5",
        body="""
        loss = (model(x) - y).square().mean()
        loss.backward()
        if run.current_step == 10:
            model[0].requires_grad_(False)
        run.step(loss)
        """,
        groups=3,
        options="--set checks.sample_share=1.0",
        control=("== 10", "== 99"),
    ),
    # A dependence that Spareline has found still ends with status 0.
    "found-by-one-group": Case(
        "scripts-6",
        setup="weight = 1.0",
        body="""
        global weight
        x = x * weight
        PASS
        if commit and commit.step == 10 and run.is_main:
            weight = 0.2
        """,
        kills=[(0, 15)],
        may_fail="late",
    ),
    "left-in-eval-mode": Case(
        "scripts-6",
        body="""
        PASS
        if commit and commit.step % 10 == 0 and run.is_main_group:
            with run.evaluating():
                model.eval()
        """,
        may_fail="late",
        control=("model.eval()", "model.eval(); model.train()"),
    ),
    "halt-is-forgotten": Case(
        "scripts-6",
        setup="weight = 1.0",
        body="""
        global weight
        if run.current_step == 10:
            weight = 0.2
        x = x * weight
        PASS
        """,
        may_fail="late",
        attempts=2,
    ),
    "refusal-ends-one-host": Case(
        "scripts-6",
        setup='model.register_buffer("mask", torch.ones(4))',
        body="""
        x = x * model.mask
        PASS
        if commit and commit.step == 20 and run.is_main:
            model.mask[:2] = 0
        """,
        steps=400,
        kills=[(0, 5), (0, 10)],
        options="--spares 1",
        may_fail="late",
    ),
    # The warm-up's trial update is not undone exactly.
    "rate-in-a-tensor": Case(
        "scripts-7",
        setup="""
        lr = torch.tensor(0.05)
        optimizer = torch.optim.Adam(model.parameters(), lr=lr)
        def before_update(optimizer, *_):
            lr.fill_(0.05 / run.current_step)
        optimizer.register_step_pre_hook(before_update)
        """,
        control=("lr.fill_", 'optimizer.param_groups[0]["lr"].fill_'),
    ),
    "private-flag": Case(
        "scripts-7",
        setup="""
        class Cautious(torch.optim.SGD):
            _is_first = True
            def step(self):
                for each in self.param_groups[0]["params"] if self._is_first else ():
                    each.grad.mul_(0.1)
                self._is_first = False
                super().step()
        optimizer = Cautious(model.parameters(), lr=0.05, momentum=0.9)
        """,
        control=("_is_first", "is_first"),
    ),
    "list-in-an-optimizer": Case(
        "scripts-7",
        setup="""
        class AutoClip(torch.optim.SGD):
            def step(self):
                parameters = self.param_groups[0]["params"]
                self.norms.append(float(nn.utils.get_total_norm([p.grad for p in parameters])))
                nn.utils.clip_grad_norm_(parameters, np.percentile(self.norms, 10))
                super().step()
        optimizer = AutoClip(model.parameters(), lr=0.05, momentum=0.9)
        optimizer.norms = []
        """,
        may_fail="late",
    ),
    # Unsaved state that is neither refused nor saved.
    "running-mean": Case(
        "scripts-8",
        setup="model.mean = None",
        body="""
        now = x.mean(0)
        model.mean = now if model.mean is None else 0.9 * model.mean + 0.1 * now
        x = x - model.mean
        PASS
        """,
        kills=KILL,
        may_fail="late",
    ),
    "generator-for-noise": Case(
        "scripts-8",
        setup="generator = torch.Generator().manual_seed(1)",
        body="""
        x = x + 0.01 * torch.randn(x.shape, generator=generator)
        PASS
        """,
        may_fail="late",
        control=(", generator=generator", ""),
    ),
    "generator-for-a-coin": Case(
        "scripts-8",
        setup="generator = np.random.default_rng(1)",
        body="""
        if generator.random() < 0.1:
            x = x.flip(1) * 2
        PASS
        """,
        may_fail="late",
        control=("generator.random()", "np.random.random()"),
    ),
    "counter-of-passes": Case(
        "scripts-8",
        setup="global_step = 0",
        body="""
        global global_step
        if global_step >= 20:
            x = x / 2
        PASS
        global_step += 1
        """,
        may_fail="late",
    ),
    "counter-of-commits": Case(
        "scripts-8",
        setup="commits = 0",
        body="""
        global commits
        if commits >= 20:
            x = x / 2
        PASS
        if commit:
            commits += 1
        """,
        kills=KILL,
        may_fail="late",
    ),
    "counter-in-a-schedule": Case(
        "scripts-8",
        setup="""
        global_step = 0
        scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda _: 1 / (1 + global_step))
        options["state"] = {"scheduler": scheduler}
        """,
        body="""
        global global_step
        global_step += 1
        PASS
        """,
        may_fail="late",
    ),
    "counter-in-on-step": Case(
        "scripts-8",
        setup="""
        updates = 0
        def on_step(commit):
            global updates
            updates += 1
            optimizer.param_groups[0]["lr"] = 0.05 / updates
        options["on_step"] = on_step
        """,
        kills=[(0, 12), (1, 12)],
        options="--checkpoint-every 10",
        may_fail="late",
    ),
    "second-optimizer": Case(
        "scripts-8",
        setup="""
        log_scale = nn.Parameter(torch.zeros(()))
        scale_optimizer = torch.optim.SGD([log_scale], lr=0.1)
        """,
        body="""
        x = x * log_scale.detach().exp()
        PASS
        if commit:
            scale_optimizer.zero_grad()
            (log_scale.exp() * commit.loss - log_scale).backward()
            scale_optimizer.step()
        """,
        kills=KILL,
        may_fail="late",
    ),
    # Spareline guesses which entries of `state` to step.
    "schedule-not-stepped": Case(
        "scripts-9",
        setup="""
        class Warmup:
            def __init__(self, group):
                self.group, self.steps = group, 0
            def step(self):
                self.steps += 1
                self.group["lr"] = 0.05 / self.steps
            def get_last_lr(self):
                return [self.group["lr"]]
            def state_dict(self):
                return {"steps": self.steps}
            def load_state_dict(self, saved):
                self.steps = saved["steps"]
        options["state"] = {"warmup": Warmup(optimizer.param_groups[0])}
        options["on_step"] = lambda commit: None
        """,
        control=("lambda commit: None", "None"),
    ),
    "stepped-unasked": Case(
        "scripts-9",
        setup="""
        class Shrinker:
            calls = 0
            def step(self):
                self.calls += 1
                model[0].weight.data.mul_(0.9)
            def state_dict(self):
                return {"calls": self.calls}
            def load_state_dict(self, saved):
                self.calls = saved["calls"]
        def after_update(*_):
            if run.current_step % 10 == 0:
                shrinker.step()
        options["state"] = {"shrinker": (shrinker := Shrinker())}
        optimizer.register_step_post_hook(after_update)
        """,
        control=("optimizer.register", 'options["schedulers"] = []; optimizer.register'),
    ),
    # What the loop does to `grad` has another effect than under DDP.
    "relative-clipping": Case(
        "scripts-10",
        setup="""
        def clip(*_):
            for each in model.parameters():
                limit = each.grad.abs().mean()
                each.grad.clamp_(-limit, limit)
        if lab.IS_PLAIN:  # Under DDP, the loop sees the average.
            optimizer.register_step_pre_hook(clip)
        """,
        body="""
        loss = (model(x) - y).square().mean()
        loss.backward()
        if not lab.IS_PLAIN:
            clip()
        run.step(loss)
        """,
        may_fail="late",
    ),
    "zeros-are-kept": Case(
        "scripts-10",
        setup="optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)",
        body="""
        run.keeps_gradients = True  # Only plain.py reads this.
        optimizer.zero_grad(set_to_none=False)
        loss = (model(x) if run.current_step % 2 else model[0](x)).sub(y).square().mean()
        loss.backward()
        run.step(loss)
        """,
        control=("set_to_none=False", "set_to_none=True"),
    ),
    "stop-is-lost": Case(
        "scripts-11",
        body="""
        PASS
        if commit and commit.step == 10 and run.is_main_group:
            run.stop()
        """,
        kills=[(0, 11)],
        control=NO_FAULTS,
    ),
    "world-size": Case(
        "scripts-12",
        setup='optimizer.param_groups[0]["lr"] = 0.02 * int(os.environ["WORLD_SIZE"])',
        may_fail="late",
        control=('os.environ["WORLD_SIZE"]', "spareline.data_parallel_size()"),
    ),
    "numpy-float32-in-state": Case(
        "scripts-13",
        setup="""
        meter = {"factor": 1.0}
        def on_step(commit):
            if commit.step == 5:
                meter["factor"] = np.mean(model[0].weight.detach().abs().numpy())
            meter["factor"] *= 0.99
        options.update(state={"meter": meter}, on_step=on_step)
        """,
        kills=KILL,
        options="--checkpoint-every 10",
        control=(".numpy())", ".numpy()).item()"),
    ),
    "perturbed-weights": Case(
        "scripts-14",
        setup="""
        wide = [nn.Linear(1500, 1500) for _ in range(3)]
        model = nn.Sequential(nn.Linear(4, 1500), nn.Tanh(), *wide, nn.Linear(1500, 1))
        optimizer = torch.optim.SGD(model.parameters(), lr=0.0005, momentum=0.9)
        """,
        body="""
        kept = [each.detach().clone() for each in model.parameters()]
        for each in model.parameters():
            each.data.add_(0.001)
        loss = (model(x) - y).square().mean()
        loss.backward()
        time.sleep(0 if run.is_warmup_pass else 0.3)
        for each, value in zip(model.parameters(), kept):
            each.data.copy_(value)
        run.step(loss)
        """,
        steps=60,
        kills=[(1, 5)],
        options="--spares 1 --checkpoint-every 0",
        trains_on=True,
        control=("add_(0.001)", "add_(0)"),
    ),
    "optimizer-keeps-grad": Case(
        "scripts-15",
        setup="""
        class Optimistic(torch.optim.Optimizer):
            @torch.no_grad()
            def step(self):
                for each in self.param_groups[0]["params"]:
                    state = self.state[each]
                    each.sub_(0.05 * (2 * each.grad - state.get("previous", each.grad)))
                    state["previous"] = each.grad
        optimizer = Optimistic(model.parameters(), {})
        """,
        control=('"] = each.grad', '"] = each.grad.clone()'),
    ),
}


def try_case(name: str) -> int:
    case = CASES[name]
    with tempfile.TemporaryDirectory(prefix="spareline-scripts-") as folder:
        try:
            shows, what = judge(case, Path(folder) / "case")
            if shows and case.control is not None:
                fails, of_control = judge(case.as_control(), Path(folder) / "control")
                if fails:
                    raise SetupError(f"{what}; but its control fails too: {of_control}")
                what += "; the control is sound"
        except SetupError as error:
            print(f"SETUP {case.bug} {name}: {error}", flush=True)
            return 2
    print(f"{'BUG' if shows else 'ok':5} {case.bug} {name}: {what}", flush=True)
    return int(shows)


def main(words: list[str]) -> int:
    asked = [word for word in words if not word.startswith("--")]
    if unknown := set(asked) - {*CASES, *(case.bug for case in CASES.values())}:
        print(f"no case is called {', '.join(sorted(unknown))}")
        return 2
    names = [name for name, case in CASES.items() if not asked or {name, case.bug} & set(asked)]
    if "--list" in words or "--show" in words:
        for name in names:
            print(CASES[name].bug, name, *([f"\n{CASES[name].source()}"] * ("--show" in words)))
        return 0
    with ThreadPoolExecutor(min(4, max(1, len(os.sched_getaffinity(0)) // 2))) as pool:
        results = list(pool.map(try_case, names))
    return 1 if 1 in results else max(results)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
