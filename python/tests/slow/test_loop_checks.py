"""The checks of a loop, and the passes that they throw away, leave no trace in its weights."""

import pytest

from cluster import Lab

from .loops import KILL, Loop, check

TESTED = {
    "freeze-is-undone": Loop(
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
    ),
    "table-outside-the-model": Loop(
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
    ),
    "hook-twice": Loop(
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
    ),
    "meter-crashes": Loop(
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
    ),
}


@pytest.mark.parametrize("name", TESTED)
def test_the_test_of_a_changed_value_harms_no_correct_loop(lab: Lab, name: str):
    check(lab, TESTED[name])


SWITCHES = {
    "sharded-warm-up-switches": Loop(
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
    ),
    "check-after-a-switch": Loop(
        body="""
        loss = (model(x) - y).square().mean()
        loss.backward()
        if run.current_step == 10:
            model[0].requires_grad_(False)
        run.step(loss)
        """,
        groups=3,
        options="--set checks.sample_share=1.0",
    ),
}


@pytest.mark.parametrize("name", SWITCHES)
def test_a_pass_that_is_thrown_away_leaves_no_switch_behind(lab: Lab, name: str):
    check(lab, SWITCHES[name])


DEPENDENT = {
    "found-by-one-group": Loop(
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
    "left-in-eval-mode": Loop(
        body="""
        PASS
        if commit and commit.step % 10 == 0 and run.is_main_group:
            with run.evaluating():
                model.eval()
        """,
        may_fail="late",
    ),
    "halt-is-forgotten": Loop(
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
    "refusal-ends-one-host": Loop(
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
}


@pytest.mark.parametrize("name", DEPENDENT)
def test_a_dependence_that_was_found_does_not_end_as_a_success(lab: Lab, name: str):
    check(lab, DEPENDENT[name])


OPTIMIZERS = {
    "rate-in-a-tensor": Loop(
        setup="""
        lr = torch.tensor(0.05)
        optimizer = torch.optim.Adam(model.parameters(), lr=lr)
        def before_update(optimizer, *_):
            lr.fill_(0.05 / run.current_step)
        optimizer.register_step_pre_hook(before_update)
        """,
    ),
    "private-flag": Loop(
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
    ),
    "list-in-an-optimizer": Loop(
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
}


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_the_trial_update_is_undone_exactly(lab: Lab, name: str):
    check(lab, OPTIMIZERS[name])


GRADIENTS = {
    "relative-clipping": Loop(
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
    "zeros-are-kept": Loop(
        setup="optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)",
        body="""
        run.keeps_gradients = True  # Only plain_pytorch.py reads this.
        optimizer.zero_grad(set_to_none=False)
        loss = (model(x) if run.current_step % 2 else model[0](x)).sub(y).square().mean()
        loss.backward()
        run.step(loss)
        """,
    ),
    "optimizer-keeps-grad": Loop(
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
    ),
}


@pytest.mark.parametrize("name", GRADIENTS)
def test_a_use_of_grad_has_its_plain_effect_or_is_refused(lab: Lab, name: str):
    check(lab, GRADIENTS[name])


PERTURBED = {
    "perturbed-weights": Loop(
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
    ),
}


@pytest.mark.parametrize("name", PERTURBED)
def test_a_group_returns_to_a_loop_that_perturbs_its_weights(lab: Lab, name: str):
    check(lab, PERTURBED[name])
