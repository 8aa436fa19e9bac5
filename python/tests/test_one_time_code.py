"""A script that changes its own values trains as in plain PyTorch, or is refused with a remedy."""

import re
import textwrap
from pathlib import Path
from runpy import run_path

import pytest
import torch

from spareline import BadInputError, host_local
from spareline.checks.body import LoopChecks
from test_plain_pytorch import stub_run  # noqa: F401

SCRIPT = """
import collections, contextlib, random, threading, time
from types import SimpleNamespace
import numpy as np, torch, spareline

class Net(torch.nn.Linear):
    done, scale = False, 1.0

    def forward(self, x):
        return super().forward(x) * self.scale

def hook(since=0):
    return model.register_forward_hook(lambda _, __, out: out * (1 + (now() >= since) / 10))

torch.manual_seed(0)
model, thread, weight, done = Net(4, 2), threading.Thread(), 1.0, False
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
options = {{}}
{setup}
if kind == "plain":
    def update():
        optimizer.step(), optimizer.zero_grad()
        options.get("on_step", id)(SimpleNamespace(step=now()))
        return True
    run = SimpleNamespace(step=update, is_main=True, evaluating=contextlib.nullcontext)
else:
    run = spareline.Run(model, optimizer, **options)
now, ones = lambda: run.current_step, lambda _: torch.ones(3, 4)

def step(batch):
    global done, weight, kept
{body}

if kind == "plain":
    for run.current_step in range(1, 25):
        step(ones(0))
elif kind == "function":
    run.train(step, ones, steps=24)
else:
    for batch in run.batches(ones, steps=24):
{loop}
"""
PASS = "(model(batch).square().mean() * weight).backward(); commit = run.step()"

#: Each has its set-up and its body, in which PASS stands for the forward and backward pass.
CORRECT = {
    "a frozen layer beside another change": (
        "",
        "if now() > 10 and not done: model.bias.requires_grad_(False); done = True\n"
        "model.scale = 0.5 if now() >= 10 else 1.0\nPASS",
    ),
    "a flag that a helper sets": (
        "kept = set()\ndef mark(names): names.add('on')",
        "if now() >= 10 and 'on' not in kept: hook(since=20)\nPASS\nif now() >= 10: mark(kept)",
    ),
    "a layer that is frozen after the backward pass": (
        "",
        "model(batch).sum().backward()\n"
        "if now() >= 11 and not done: model.weight.requires_grad_(False); done = True\nrun.step()",
    ),
    "a switch between the forward and the backward pass": (
        "model.forward = lambda x: Net.forward(model, x) * (1 + model.training)",
        "loss = model(batch).square().mean()\n"
        "if now() >= 11 and not done: model.eval(); done = True\nloss.backward(); run.step()",
    ),
    "switches before and between two forward passes": (
        "model.forward = lambda x: Net.forward(model, x) * (1 + model.training)",
        "is_due = now() >= 11 and not done\nif is_due: model.bias.requires_grad_(False)\n"
        "first = model(batch)\nif is_due: model.eval()\nloss = (first * model(batch + 1)).mean()\n"
        "if is_due: model.train(); model.bias.requires_grad_(True); done = True\n"
        "loss.backward(); run.step()",
    ),
    "a switch between two micro-batches": (
        "model.forward = lambda x: Net.forward(model, x) * (1 + model.training)",
        "model(batch).square().mean().backward()\n"
        "if now() >= 11 and not done: model.eval(); done = True\n"
        "model(batch + 1).square().mean().backward(); run.step()",
    ),
    "a switch before the backward pass of the second micro-batch": (
        "",
        "model(batch).square().mean().backward()\nloss = model(batch + 1).square().mean()\n"
        "if now() >= 11 and not done: model.bias.requires_grad_(False); done = True\n"
        "loss.backward(); run.step()",
    ),
    "a switch for one backward pass": (
        "",
        "is_due = now() >= 11 and not done\nloss = model(batch).square().mean()\n"
        "if is_due: model.bias.requires_grad_(False)\nloss.backward()\n"
        "if is_due: model.bias.requires_grad_(True); done = True\nrun.step()",
    ),
    "a flag": ("", "if now() >= 10 and not done: hook(); done = True\nPASS"),
    "a handle": ("kept = None", "kept = kept or (hook() if now() >= 10 else None)\nPASS"),
    "a flag outside its branch": (
        "",
        "if now() >= 10 and not done: hook()\ndone = now() >= 10\nPASS",
    ),
    "a flag after the step": ("", "if now() >= 10 and not done: hook()\nPASS\ndone = now() >= 10"),
    "a new key after the step": (
        "kept = {}",
        "if now() >= 10 and 'on' not in kept: hook()\nPASS\nif now() >= 10: kept['on'] = 1",
    ),
    "a difference": (
        "kept = 0",
        "due = now() // 10 - kept\nfor _ in range(due): hook()\nkept = now() // 10\nPASS",
    ),
    "a function that replaces itself": (
        "def kept():\n  global kept\n  if now() >= 10: hook(); kept = lambda: None",
        "kept()\nPASS",
    ),
    "the first pass": ("", "if not done: hook()\nPASS\ndone = True"),
    "a count of passes": ("kept = 0", "if now() >= 10: kept += 1\nif kept == 1: hook()\nPASS"),
    "a set": ("kept = set()", "if now() // 10 not in kept: hook(); kept.add(now() // 10)\nPASS"),
    "a list": ("kept = [10, 15]", "while kept and kept[0] <= now(): kept.pop(0); hook()\nPASS"),
    "a tensor": (
        "kept = torch.zeros(())",
        "if now() >= 10 and not kept: hook(); kept.add_(1)\nPASS",
    ),
    "a repeat that raises": ("", "if now() >= 10 and not done: thread.start(); done = True\nPASS"),
    "a later effect": ("", "if now() >= 10 and not done: hook(since=20); done = True\nPASS"),
    "an attribute after the step": (
        "",
        "PASS\nif now() >= 10 and not model.done: thread.start(); model.done = True",
    ),
    "an early return": (
        """
        def once():
            global done
            if done or now() < 10:
                return
            done = True
            hook()
        """,
        "once()\nPASS",
    ),
    "a method of a module": (
        """
        def install(self): self.done = True; hook()
        def forward(self, x):
            if now() >= 10 and not self.done: self.install()
            return torch.nn.Linear.forward(self, x)
        Net.install, Net.forward = install, forward
        """,
        "PASS",
    ),
    "a property": (
        "Net.is_due = property(lambda self: now() >= 10 and not self.done)",
        "if model.is_due: hook()\nmodel.done = now() >= 10\nPASS",
    ),
    "a helper after the step": (
        "def end(): model.done = now() >= 10",
        "if now() >= 10 and not model.done: hook()\nPASS\nend()",
    ),
    "a computed name": (
        "def once(name):\n  if not getattr(model, name): setattr(model, name, True); hook()",
        "if now() >= 10: once('do' + 'ne')\nPASS",
    ),
    "a request from a commit": (
        "",
        "if done: done = False; weight = 1.0\nPASS\nif commit: done = now() % 10 == 0",
    ),
    "a memo": (
        "kept = None",
        "if kept != now() % 3: weight = 1 + now() % 3\nkept = now() % 3\nPASS",
    ),
    "a memo with a large key": (
        "kept = torch.zeros(5000).numpy()",
        "if kept[0] != now() // 10: kept[0] = now() // 10; weight = 1 + now() // 10\nPASS",
    ),
}
METER = """
class Meter:
    def __init__(self): self.count = self.sum = self.value = 0; self.last = collections.deque()
    def update(self, value, n=1):
        self.value = value; self.sum += value * n; self.count += n; self.last.append(value)
    @property
    def avg(self): return self.sum / max(1, self.count)
"""
#: These need no remedy.
UNCHANGED = {
    "a counter in a log": ("kept = 0", "kept += 1\nif kept % 5 == 0: print(kept)\nPASS"),
    "a meter that another count guards": (
        "from tqdm import tqdm\nbar, kept, done = tqdm(), 0.0, 0",
        "if bar.n: bar.set_postfix(loss=kept / done)\nPASS\n"
        "if commit: kept, done = kept + 1, done + 1; bar.update()",
    ),
    "a meter with the names of a module's attributes": (
        f"{METER}\nkept, model.count, model.value = Meter(), 2, 3\n"
        "def forward(self, x): return torch.nn.Linear.forward(self, x) * self.count / self.value\n"
        "Net.forward = forward",
        "kept.update(batch.sum().item(), len(batch))\nprint(kept.avg)\nPASS",
    ),
    "meters in a dict": (
        f"{METER}\nkept = collections.defaultdict(Meter)",
        "for name in 'ab': kept[name].update(now())\nprint(kept['a'].avg)\nPASS",
    ),
    "a total beside an option": (
        "kept = {'scale': 2.0, 'tokens': 0}",
        "kept['tokens'] += batch.numel()\nbatch = batch * kept['scale']\nPASS",
    ),
    "a total in a tensor": ("kept = torch.zeros(2)", "kept[0] += 1; kept.add_(1)\nPASS"),
    "a helper that formats": (
        "kept = []\ndef describe(values): return f'{sum(values) / len(values):.2f}'",
        "kept.append(now())\nline = describe(kept)\nprint(line)\nPASS",
    ),
    "a timer": (
        """
        kept = collections.Counter()
        @contextlib.contextmanager
        def timed(name):
            began = time.time()
            yield
            kept[name] += time.time() - began
        """,
        "with timed('pass'): PASS",
    ),
    "a logger that opens late": (
        "kept = None",
        "if kept is None and now() > 3: kept = []\nPASS",
    ),
    "a fault that strikes once": (
        "",
        "if now() == 5 and not done: done = True; time.sleep(0)\nPASS",
    ),
    "an option that is off": ("is_on = False", "if is_on and now() == 10: weight = 0.5\nPASS"),
    "a count in on_step for its log": (
        "kept = 0\ndef count(_):\n  global kept\n  kept += 1\n  print(kept)\n"
        "options['on_step'] = count",
        "PASS",
    ),
    "a value from a step on": ("", "if run.current_step >= 10: weight = 0.5\nPASS"),
    "a value from an epoch on": (
        "",
        "epoch = (run.current_step - 1) // 5\nif epoch >= 2: weight = 0.5\nPASS",
    ),
    "a rate for each module": (
        "def set_scale(net, scale):\n  for each in net.modules():\n"
        "    if isinstance(each, Net): each.scale = scale",
        "set_scale(model, 1 + now() / 10)\nPASS",
    ),
    "a result that the forward pass leaves": (
        "def forward(self, x):\n  self.size = x.sum().item() + now()\n"
        "  return torch.nn.Linear.forward(self, x)\nNet.forward = forward",
        "out = model(batch)\nbatch = batch / model.size\nPASS",
    ),
    "activations that a hook keeps": (
        "kept = {}\ndef keep(_, __, out): kept['out'] = out.detach()\n"
        "model.register_forward_hook(keep)",
        "model(batch)\nbatch = batch + kept['out'].mean()\nPASS",
    ),
    "a generator that each pass seeds": (
        "kept = torch.Generator()",
        "kept.manual_seed(now())\nbatch = batch + torch.rand(4, generator=kept)\nPASS",
    ),
}
#: Each has the name of its value too, and the last step that may commit.
REFUSED = {
    "set once": ("", "if run.current_step == 10: weight = 0.5\nPASS", "weight", 0),
    "set once by a helper's clock": ("", "if now() == 10: weight = 0.5\nPASS", "weight", 9),
    "a later flag": (
        "",
        "if now() == 10: done = True\nif done: batch = batch * 2\nPASS",
        "done",
        9,
    ),
    "an attribute": ("", "if now() == 10: model.scale = 0.5\nPASS", "scale", 9),
    "a factor": ("", "model.scale *= 0.5 if now() == 10 else 1\nPASS", "scale", 0),
    "after the step": ("", "PASS\nif now() == 10: weight *= 0.5", "weight", 10),
    "for a while": ("", "if 5 <= run.current_step < 9: weight = now()\nPASS", "weight", 0),
    "one step late": (
        "",
        "model(batch).sum().backward()\nmodel.scale = now() // 10\nrun.step()",
        "scale",
        0,
    ),
    "once, before a later step": (
        "",
        "if run.current_step >= 20: weight = 2.0\nif now() == 10: weight = 0.5\nPASS",
        "weight",
        0,
    ),
    "a count of passes": (
        "kept = 0",
        "if kept > 20: batch = batch / 2\nPASS\nkept += 1",
        "kept",
        0,
    ),
    "a hook at one step": ("", "if now() == 10: hook()\nPASS", "hooks", 10),
    "a parameter's hook at one step": (
        "",
        "if now() == 10: model.bias.register_hook(lambda it: it * 3)\nPASS",
        "hooks",
        10,
    ),
    "a partial hook at one step": (
        "from functools import partial\ndef scale(factor, it): return it * factor",
        "if now() == 10: model.bias.register_hook(partial(scale, 3))\nPASS",
        "hooks",
        10,
    ),
    "a library's hook at one step": (
        "",
        "if now() == 10: model.bias.register_hook(torch.neg)\nPASS",
        "hooks",
        10,
    ),
    "a hook in the place of another": (
        "kept = model.bias.register_hook(lambda it: it)",
        "if now() == 10: kept.remove(); model.bias.register_hook(lambda it: it * 3)\nPASS",
        "hooks",
        10,
    ),
    "an optimizer's hook at one step": (
        "def clamp(*_): model.bias.data.clamp_(max=0)",
        "if now() == 10: optimizer.register_step_post_hook(clamp)\nPASS",
        "hooks",
        10,
    ),
    "another module": (
        "model.last = torch.nn.Tanh()",
        "if now() == 10: model.last = torch.nn.ReLU()\nbatch = model.last(batch)\nPASS",
        "modules",
        10,
    ),
    "an iterator": ("kept = iter(range(99))", "if now() > 5: batch += next(kept)\nPASS", "kept", 5),
    "a count of commits": ("", "PASS\nif commit: weight += 1", "weight", 0),
    "a running mean": (
        "model.mean = None",
        "model.mean = batch if model.mean is None else model.mean.lerp(batch, 0.1)\n"
        "batch = batch * model.mean\nPASS",
        "mean",
        0,
    ),
    "a queue": (
        "def forward(self, x):\n  if now() > 5: self.bank = torch.cat([self.bank, x])\n"
        "  return torch.nn.Linear.forward(self, x) + self.bank.sum()\n"
        "Net.forward, model.bank = forward, torch.zeros(0, 4)",
        "PASS",
        "bank",
        5,
    ),
    "a generator for noise": (
        "kept = torch.Generator()",
        "batch = batch + 1e-6 * torch.rand(4, generator=kept)\nPASS",
        "kept",
        0,
    ),
    **{
        f"a coin from {source}": (
            f"kept = {source}(1)",
            "if kept.random() < 0.01: batch = batch * 2\nPASS",
            "kept",
            0,
        )
        for source in ("np.random.default_rng", "np.random.RandomState", "random.Random")
    },
    "a counter in a schedule": (
        "kept = 0\noptions['state'] = {'rate': torch.optim.lr_scheduler.LambdaLR("
        "optimizer, lambda _: 1 / (1 + kept))}",
        "kept += 1\nPASS",
        "kept",
        0,
    ),
    "a counter in on_step": (
        "kept = 0\ndef count(_):\n  global kept\n  kept += 1\n"
        "  optimizer.param_groups[0]['lr'] = 0.01 / kept\noptions['on_step'] = count",
        "PASS",
        "kept",
        0,
    ),
    "a value of the pass in a hook": (
        "kept = 0.01\noptimizer.register_step_pre_hook("
        "lambda *_: optimizer.param_groups[0].update(lr=kept))",
        "kept = 0.01 / now()\nPASS",
        "kept",
        0,
    ),
    "a value in a module's hook": (
        "kept = [1.0]\nmodel.register_forward_hook(lambda _, __, out: out * kept[0])",
        "PASS\nif now() == 10: kept[0] = 0.5",
        "kept",
        10,
    ),
    "a parameter with its own optimizer": (
        "kept = torch.nn.Parameter(torch.ones(()))\nother = torch.optim.SGD([kept], lr=0.1)",
        "batch = batch * kept.detach()\nPASS\nif commit: kept.exp().backward(); other.step()",
        "kept",
        1,
    ),
    "what a state_dict leaves out": (
        "class Schedule:\n  done = size = 1\n"
        "  def advance(self, _): self.done += 1; self.size *= 0.9\n"
        "  def state_dict(self): return {'done': self.done}\n"
        "  def load_state_dict(self, saved): self.done = saved['done']\n"
        "kept = Schedule()\noptions.update(state={'kept': kept}, on_step=kept.advance)",
        "batch = batch * kept.size * kept.done\nPASS",
        "size",
        1,
    ),
}


def train(folder: Path, kind: str, setup: str, body: str) -> torch.Tensor:
    body = body.replace("PASS", PASS)
    blocks = {"body": textwrap.indent(body, " " * 4), "loop": textwrap.indent(body, " " * 8)}
    (file := folder / "script.py").write_text(SCRIPT.format(setup=textwrap.dedent(setup), **blocks))
    return run_path(str(file), {"kind": kind}, "script")["model"].weight


@pytest.fixture(params=["function", "for"])
def kind(request) -> str:
    return request.param


@pytest.mark.parametrize("name", CORRECT)
def test_it_trains_as_in_plain_pytorch_once_its_values_are_named(tmp_path, kind: str, name: str):
    named: set[str] = set()
    while True:
        try:
            weight = train(tmp_path, kind, *CORRECT[name])
            break
        except BadInputError as error:
            names = re.findall(r'"(\w+)"', re.findall(r"host_local\((.*?)\)", str(error))[0])
            assert named.isdisjoint(names)
            named.update(names)
            host_local(*names)
    assert weight.equal(train(tmp_path, "plain", *CORRECT[name]))


@pytest.mark.parametrize("name", UNCHANGED)
def test_it_trains_as_in_plain_pytorch_unchanged(tmp_path, kind: str, name: str, caplog):
    script = UNCHANGED[name]
    assert train(tmp_path, kind, *script).equal(train(tmp_path, "plain", *script))
    assert not caplog.text


@pytest.mark.parametrize("name", REFUSED)
def test_it_is_refused_before_a_host_could_lack_its_value(tmp_path, kind, name, monkeypatch):
    setup, body, value, last_commit = REFUSED[name]
    commits, halts = [], []
    monkeypatch.setattr(LoopChecks, "after_commit", lambda *_: commits.append(1))
    monkeypatch.setattr("spareline.process.launcher.halt_run", halts.append)
    with pytest.raises(BadInputError, match=f"`{value}` on this host only"):
        train(tmp_path, kind, setup, body)
    assert len(commits) == last_commit
    assert len(halts) == bool(commits)
