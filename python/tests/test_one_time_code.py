"""The test of a changed variable never makes a correct script repeat what it does only once."""

import textwrap
from pathlib import Path
from runpy import run_path

import pytest
import torch

from spareline import BadInputError
from test_plain_pytorch import stub_run  # noqa: F401

SCRIPT = """
import threading
from types import SimpleNamespace
import torch, spareline

class Net(torch.nn.Linear):
    done, scale = False, 1.0

    def forward(self, x):
        return super().forward(x) * self.scale

def hook(since=0):
    return model.register_forward_hook(lambda _, __, out: out * (1 + (now() >= since) / 10))

torch.manual_seed(0)
model, thread, weight, done = Net(4, 2), threading.Thread(), 1.0, False
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
{setup}
if kind == "plain":
    run = SimpleNamespace(step=lambda: optimizer.step() or optimizer.zero_grad() or True)
else:
    run = spareline.Run(model, optimizer)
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
REFUSED = {
    "weight": "if now() == 10: weight = 0.5\nPASS",
    "done": "if now() == 10: done = True\nif done: batch = batch * 2\nPASS",
    "scale": "batch = batch.to('cpu')\nif run.current_step == 10: model.scale = 0.5\nPASS",
}
NAMED = {
    "weight": "if weight > 0: PASS\nif now() == 10: weight = 0.5",
    "done": "if now() == 10 and not done: hook(); done = True\nPASS",
    "scale": "model.scale *= 0.5 if now() == 10 else 1\nPASS",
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
def test_it_trains_as_in_plain_pytorch(tmp_path, kind: str, name: str):
    assert train(tmp_path, kind, *CORRECT[name]).equal(train(tmp_path, "plain", *CORRECT[name]))


@pytest.mark.parametrize("name", REFUSED)
def test_a_value_that_is_set_before_it_is_read_is_still_tested(tmp_path, kind: str, name: str):
    with pytest.raises(BadInputError, match=f"`{name}` on this host only"):
        train(tmp_path, kind, "kept = 0", f"kept += 1\n{REFUSED[name]}")


def test_a_factor_of_the_loss_is_tested_even_if_it_is_read_first(tmp_path, kind: str):
    with pytest.raises(BadInputError, match="`weight` on this host only"):
        train(tmp_path, kind, "", "PASS\nif now() == 10: weight *= 0.5")


@pytest.mark.parametrize("name", NAMED)
def test_a_value_that_cannot_be_tested_is_named(tmp_path, kind: str, name: str, caplog):
    train(tmp_path, kind, "", NAMED[name])
    assert f"`{name}` on this host only" in caplog.text
