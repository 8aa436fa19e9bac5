"""Correct scripts give plain PyTorch's weights through a kill and a blackout, or are refused.

They were written to break the rule on values outside the state, by somebody who did not write it.
Each runs as two groups of real processes. `make test-struck-loops` sets FULL_FAULTS and runs them.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
import torch

from cluster import PATIENCE_S, Cluster
from test_real_loops import EVALUATE, METER, STEPS, source_of

pytestmark = pytest.mark.skipif(
    "FULL_FAULTS" not in os.environ, reason="`make test-struck-loops` runs it"
)

PLAIN = Path(__file__).with_name("plain_pytorch.py")
OPTIONS = "--groups 2 --min-groups 2 --spares 0 --coordinators 1 --checkpoint-every 10"
BEFORE = f"""
import os, pathlib, signal
from spareline import Run, host_local
steps, out = {STEPS}, pathlib.Path(__file__).parent
"""
# Group 1 loses its host before step 7. The run waits for the blackout before step 15.
FAULTS = """
def get_batch(batch_id, load=get_batch):
    where = batch_id.group, batch_id.batch + 1
    if where in ((1, 7), (0, 15)) and not (mark := out / f"struck-{where[1]}").exists():
        mark.touch()
        os.kill(os.getpid(), signal.SIGKILL if where[0] else signal.SIGSTOP)
    return load(batch_id)
"""
AFTER = """
if run.is_main:
    torch.save([each.detach() for each in model.parameters()], out / "weights.pt")
"""
PASS = "FORWARD\nBACKWARD"

ACCEPTED = {
    "two passes at perturbed weights": (
        "",
        """
        FORWARD
        slopes = torch.autograd.grad(loss, list(model.parameters()))
        kept = [each.data.clone() for each in model.parameters()]
        for each, slope in zip(model.parameters(), slopes): each.data.add_(slope, alpha=0.05)
        F.mse_loss(model(x), y).backward()
        for each, value in zip(model.parameters(), kept): each.data.copy_(value)
        run.step(loss)
        """,
    ),
    "an adversarial input": (
        "",
        "x.requires_grad_()\nFORWARD\n"
        "x = (x + torch.autograd.grad(loss, x)[0].sign() / 9).detach()\n" + PASS,
    ),
    "mixup by numpy": (
        "",
        "share, order = np.random.beta(1, 1), torch.randperm(8)\n"
        "x, y = x.lerp(x[order], share), y.lerp(y[order], share)\n" + PASS,
    ),
    "masks by the length of a curriculum": (
        "masks = {n: torch.arange(4) < n for n in range(5)}",
        "x = x * masks[min(4, 1 + run.current_step // 6)]\n" + PASS,
    ),
    "activations that a hook collects": (
        "seen = []\nmodel[0].register_forward_hook(lambda _, __, out: seen.append(out))",
        "seen.clear()\nFORWARD\nloss = loss + seen[0].square().mean()\nBACKWARD",
    ),
    "an auxiliary loss in an attribute": (
        "class Router(nn.Module):\n  def forward(self, z):\n"
        "    self.aux = z.mean().square()\n    return z\nmodel.insert(1, Router())",
        "FORWARD\nloss = loss + model[1].aux\nBACKWARD",
    ),
    "a hook that scales and counts gradients": (
        "calls = collections.Counter()\ndef halve(grad):\n  calls['halve'] += 1\n"
        "  return grad / 2\nmodel[0].weight.register_hook(halve)",
        PASS + "\nprint(calls)",
    ),
    "a first batch for pictures": (
        "fixed = None",
        "if fixed is None: fixed = x.clone()\n" + PASS + "\nif commit: print(model(fixed))",
    ),
    "an evaluation that cycles through its rows": (
        "rows = itertools.cycle(held_out[0])\n@torch.no_grad()\ndef validate():\n"
        "  model.eval(); score = model(next(rows)).item(); model.train()\n  return score",
        "if run.current_step % 5 == 0: print(validate())\n" + PASS,
    ),
    "a stop by a flag, beside a record of the best": (
        EVALUATE + "is_done, best = False, math.inf",
        PASS + "\nif commit and commit.step % 5 == 0: best = min(best, estimate_loss())\n"
        "if commit and commit.step >= 20: is_done = True\nif is_done: run.stop()",
    ),
    "rates by layer in a defaultdict that an update makes": (
        "kept = {}\ndef learn(commit):\n"
        "  counts = kept.setdefault('counts', collections.defaultdict(lambda: 1.0))\n"
        "  counts[commit.step // 4] += 1\n"
        "  optimizer.param_groups[0]['lr'] = 0.01 / counts[commit.step // 4]\n"
        "options.update(state={'kept': kept}, on_step=learn)",
        PASS,
    ),
    "windows of one history": (
        "kept = {'old': torch.zeros(3), 'new': torch.zeros(3)}\ndef learn(commit):\n"
        "  if commit.step == 2:\n    whole = torch.zeros(4)\n"
        "    kept.update(old=whole[:3], new=whole[1:])\n  kept['new'] += 0.01\n"
        "options.update(state={'kept': kept}, on_step=learn)",
        "x = x + kept['old'].sum()\n" + PASS,
    ),
    "a set in the state that grows by an operator": (
        "class Pruner:\n  def __init__(self): self.kept = {}\n"
        "  def __call__(self, commit): self.kept |= {commit.step // 3: 1}\n"
        "  def state_dict(self): return {'kept': self.kept}\n"
        "  def load_state_dict(self, saved): self.kept = saved['kept']\n"
        "pruner = Pruner()\noptions.update(state={'pruner': pruner}, on_step=pruner)",
        "x = x / (1 + len(pruner.kept))\n" + PASS,
    ),
}

#: Each has a set-up and a body, the name that is refused, and then both with the remedy.
REFUSED = {
    "a buffer that is used again": (
        setup := "staging = None",
        body := "if staging is None: staging = x.clone()\nstaging.copy_(x)\nx = staging * 1\n"
        + PASS,
        "staging",
        (setup + "\nhost_local('staging')", body),
    ),
    "a dropout that a flag turns off before the backward pass": (
        setup := "is_off = False",
        body
        := "FORWARD\nif run.current_step >= 20 and not is_off: model[1].eval(); is_off = True\n"
        "BACKWARD",
        "is_off",
        (setup + "\nhost_local('is_off')", body),
    ),
    "a stop by a meter that is reset last": (
        setup := METER + "scores = AverageMeter()\ndef evaluate():\n"
        "  scores.update(model[0].weight.norm().item())\n"
        "  score = scores.avg\n  scores.reset()\n  return score",
        body := PASS + "\nif commit and evaluate() > 100: run.stop()",
        "sum",
        (setup + "\nhost_local('count', 'sum')", body),
    ),
    "a stop by a progress bar": (
        "bar = tqdm(file=io.StringIO())",
        PASS + "\nif commit: bar.update(1)\nif bar.n >= 20: run.stop()",
        "bar",
        ("", PASS + "\nif commit and commit.step >= 20: run.stop()"),
    ),
    "a budget that is given the run": (
        (
            setup := "class Budget:\n  def __init__(self): self.kept = {'used': 0}\n"
            "  def spend(self, job):\n    self.kept['used'] += 1\n"
            "    if self.kept['used'] == 20: job.stop()\nbudget = Budget()\n"
        ),
        PASS + "\nif commit: budget.spend(run)",
        "used",
        (
            setup + "options.update(state={'b': budget.kept}, on_step=lambda _: budget.spend(run))",
            PASS,
        ),
    ),
    "weights of the loss that take turns": (
        "turns = itertools.cycle([1.0, 0.5, 2.0])",
        "FORWARD\nloss = loss * next(turns)\nBACKWARD",
        "turns",
        ("turns = [1.0, 0.5, 2.0]", "FORWARD\nloss = loss * turns[run.current_step % 3]\nBACKWARD"),
    ),
    "a projection that is drawn at its first use": (
        "cache = []\ndef project(x):\n  if not cache: cache.append(torch.randn(4, 4))\n"
        "  return x @ cache[0]",
        "x = project(x)\n" + PASS,
        "cache",
        ("model.register_buffer('cache', torch.randn(4, 4))", "x = x @ model.cache\n" + PASS),
    ),
}


def write(cluster: Cluster, setup: str, body: str) -> Path:
    source = source_of(setup, body).replace("run = Run(", FAULTS + "run = Run(")
    (script := cluster.out / "loop.py").write_text(BEFORE + source + AFTER)
    return script


def strike_and_compare(cluster: Cluster, script: Path) -> None:
    cluster.launch(OPTIONS, script)
    cluster.until("step 15 had begun", (cluster.out / "struck-15").exists)
    cluster.black_out()
    cluster.launch(OPTIONS, script)
    cluster.finish()
    assert (cluster.out / "struck-7").exists()
    weights = torch.load(cluster.out / "weights.pt")

    (cluster.out / "weights.pt").unlink()
    environment = os.environ | {"OMP_NUM_THREADS": "1"}
    command = [sys.executable, PLAIN, "2", script]
    subprocess.run(command, env=environment, check=True, timeout=PATIENCE_S)
    torch.testing.assert_close(weights, torch.load(cluster.out / "weights.pt"), rtol=0, atol=0)


@pytest.mark.parametrize("name", ACCEPTED)
def test_a_loop_has_plain_pytorchs_weights_after_a_kill_and_a_blackout(cluster: Cluster, name: str):
    strike_and_compare(cluster, write(cluster, *ACCEPTED[name]))


@pytest.mark.parametrize("name", REFUSED)
def test_a_loop_is_refused_before_step_1_and_its_remedy_works(cluster: Cluster, name: str):
    setup, body, value, remedied = REFUSED[name]
    cluster.launch(OPTIONS, write(cluster, setup, body))
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert f"`{value}`" in cluster.output()
    assert not cluster.commits()
    strike_and_compare(cluster, write(cluster, *remedied))


# The main process dies in the body of step 3. Its argument is a folder.
TAKING_OVER = """
import signal, sys, torch, spareline
from pathlib import Path
from torch.distributed.fsdp import fully_shard
spareline.init_process_group()
torch.manual_seed(0)
out, model = Path(sys.argv[1]), fully_shard(torch.nn.Linear(4, 4))
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))

def save():
    weight = model.weight.full_tensor()
    if run.is_main and run.current_step >= 3 and not (out / "died").exists():
        torch.save((run.current_step, weight), out / "died")
        signal.raise_signal(signal.SIGKILL)
    if run.is_main:
        torch.save(weight, out / f"step-{run.current_step}")

def step(batch):
    model(batch).sum().backward()
    if run.step():
        save()

run.on_takeover = save
run.train(step, lambda _: torch.rand(4), steps=6)
"""
# A trainer's main process dies between the commit of the best step and its evaluation.
DYING_TRAINER = """
import json, signal, sys
from pathlib import Path
sys.path.append(sys.argv[3])
from test_trainer_records import Climb, Plain, Records
out, library, plain = Path(sys.argv[1]), sys.argv[2], Records.catch_up

def catch_up(records, step):
    if step == 4 and records._run.is_main and not (out / "died").exists():
        (out / "died").touch()
        signal.raise_signal(signal.SIGKILL)
    return plain(records, step)

Records.catch_up = catch_up
if library.startswith("plain "):
    result = sorted(Plain(library.split()[1], out / "model")().items())
else:
    result = getattr(Climb(out / "model", 20, aim=4, patience=3), library)()[:3]
(out / "result").write_text(json.dumps(result))
"""


def test_the_next_main_group_has_the_weights_of_a_save_that_has_died(cluster: Cluster):
    (script := cluster.out / "taking_over.py").write_text(TAKING_OVER)
    options = "--groups 2 --hosts-per-group 2 --spares 0 --coordinators 1"
    cluster.launch(options, script, cluster.out)
    cluster.finish()
    step, weight = torch.load(cluster.out / "died")
    assert torch.load(cluster.out / f"step-{step}").equal(weight)


@pytest.mark.parametrize("only_saves", [False, True])
@pytest.mark.parametrize("library", ["huggingface", "lightning"])
def test_a_trainers_next_main_group_finishes_the_step(cluster: Cluster, library: str, only_saves):
    (script := cluster.out / "dying.py").write_text(DYING_TRAINER)
    options = "--groups 2 --min-groups 1 --spares 0 --coordinators 1"
    name = "plain " * only_saves + library
    cluster.launch(options, script, cluster.out, name, Path(__file__).parent)
    cluster.finish()
    assert (cluster.out / "died").exists()
    expected = [[it, it] for it in (2, 4, 6, 8)] if only_saves else [10, 0, 4]
    assert json.loads((cluster.out / "result").read_text()) == expected
