"""A loop's state is saved and left alone, or the loop is refused."""

import pytest

from cluster import Lab

from .loops import KILL, Loop, check

TABLES = {
    "buffer-from-table": Loop(
        setup="""
        temperatures = torch.linspace(2.0, 0.5, 3)
        model.register_buffer("temperature", torch.tensor(1.0))
        """,
        body="""
        model.temperature = temperatures[(run.current_step - 1) // 10]
        x = x / model.temperature
        PASS
        """,
    ),
    "attribute-from-table": Loop(
        setup="""
        sigmas = torch.linspace(0.1, 2, 5000)
        model.sigma = torch.zeros(())
        """,
        body="""
        model.sigma = sigmas[torch.randint(4, ()).item() * 1000]
        x = x + model.sigma * torch.randn_like(x)
        PASS
        """,
    ),
}


@pytest.mark.parametrize("name", TABLES)
def test_a_table_that_the_model_takes_values_from_is_not_written(lab: Lab, name: str):
    check(lab, TABLES[name])


CHANGES = {
    "numpy-rate": Loop(
        setup="""
        rates = np.linspace(0.1, 0.5, 4)
        def on_step(commit):
            if commit.step % 10 == 0:
                model[1].p = rates[commit.step // 10]
        options["on_step"] = on_step
        """,
        kills=KILL,
    ),
    "back-to-none": Loop(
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
    ),
    "pruning": Loop(
        setup="""
        from torch.nn.utils import prune
        def on_step(commit):
            if commit.step == 10:
                prune.l1_unstructured(model[0], "weight", 0.5)
        options["on_step"] = on_step
        """,
        kills=KILL,
        may_fail="late",
    ),
    "replaced-module": Loop(
        setup="""
        def on_step(commit):
            if commit.step == 10:
                model[2] = nn.ReLU()
        options["on_step"] = on_step
        """,
        kills=KILL,
        may_fail="late",
    ),
    "new-head": Loop(
        setup="""
        def on_step(commit):
            if commit.step == 10:
                model[3] = nn.Linear(16, 1)
                optimizer.param_groups[0]["params"] = list(model.parameters())
        options["on_step"] = on_step
        """,
        may_fail="late",
    ),
}


@pytest.mark.parametrize("name", CHANGES)
def test_what_on_step_changes_in_the_model_is_kept_or_refused(lab: Lab, name: str):
    check(lab, CHANGES[name])


UNSAVED = {
    "running-mean": Loop(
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
    "generator-for-noise": Loop(
        setup="generator = torch.Generator().manual_seed(1)",
        body="""
        x = x + 0.01 * torch.randn(x.shape, generator=generator)
        PASS
        """,
        may_fail="late",
    ),
    "generator-for-a-coin": Loop(
        setup="generator = np.random.default_rng(1)",
        body="""
        if generator.random() < 0.1:
            x = x.flip(1) * 2
        PASS
        """,
        may_fail="late",
    ),
    "counter-of-passes": Loop(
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
    "counter-of-commits": Loop(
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
    "counter-in-a-schedule": Loop(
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
    "counter-in-on-step": Loop(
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
    "second-optimizer": Loop(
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
}


@pytest.mark.parametrize("name", UNSAVED)
def test_state_outside_the_run_is_kept_or_refused(lab: Lab, name: str):
    check(lab, UNSAVED[name])


NUMPY = {
    "numpy-float32-in-state": Loop(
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
    ),
}


@pytest.mark.parametrize("name", NUMPY)
def test_a_numpy_scalar_in_the_state_comes_back_as_it_was(lab: Lab, name: str):
    check(lab, NUMPY[name])


STEPPED = {
    "schedule-not-stepped": Loop(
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
    ),
    "stepped-unasked": Loop(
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
    ),
}


@pytest.mark.parametrize("name", STEPPED)
def test_only_the_schedules_in_the_state_are_stepped(lab: Lab, name: str):
    check(lab, STEPPED[name])


WORLD = {
    "world-size": Loop(
        setup='optimizer.param_groups[0]["lr"] = 0.02 * int(os.environ["WORLD_SIZE"])',
        may_fail="late",
    ),
}


@pytest.mark.parametrize("name", WORLD)
def test_a_rate_that_follows_the_world_size_is_right_or_refused(lab: Lab, name: str):
    check(lab, WORLD[name])
