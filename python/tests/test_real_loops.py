"""Ordinary loops give plain PyTorch's weights on three hosts in turn, or are refused."""

import contextlib
import gc
import textwrap
from pathlib import Path
from runpy import run_path

import pytest
import torch

import spareline
from spareline import BadInputError, BatchId, Commit
from spareline.data.batch import derive_seed, seed_everything
from stub_host import StubRun

STEPS = 24
#: The last step of each host but the last.
CHANGES_OF_HOST = (7, 15)
SCRIPT = """
import collections, contextlib, copy, csv, dataclasses, io, itertools, json, logging, math, time
from types import SimpleNamespace
from unittest.mock import Mock
import numpy as np, torch, torch.nn.functional as F
from torch import nn
from tqdm import tqdm

def get_batch(_):
    x = torch.randn(8, 4) + torch.randn(4)
    return x, x.sum(1, keepdim=True).sin(), torch.randint(5000, 9000, (8,))

torch.manual_seed(0)
model = nn.Sequential(nn.Linear(4, 16), nn.Dropout(0.1), nn.Tanh(), nn.Linear(16, 1))
held_out, options = get_batch(0), {{}}
optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
{setup}
run = Run(model, optimizer, **options)
for x, y, index in run.batches(get_batch, steps=steps):
{body}
"""
FORWARD = "loss = F.mse_loss(model(x), y)"
BACKWARD = "loss.backward(); commit = run.step(loss)"
EVALUATE = """
@torch.no_grad()
def estimate_loss():
    model.eval()
    losses = torch.zeros(2)
    for k in range(2):
        losses[k] = F.mse_loss(model(held_out[0]), held_out[1]).item()
    model.train()
    return losses.mean().item()
"""
METER = """
class AverageMeter:
    def __init__(self): self.reset()
    def reset(self): self.val = self.avg = self.sum = self.count = 0
    def update(self, val, n=1):
        self.val = val; self.sum += val * n; self.count += n; self.avg = self.sum / self.count
"""
STOPPER = """
class EarlyStopping:
    def __init__(self): self.best, self.counter, self.is_over = None, 0, False
    def __call__(self, value):
        if self.best is None or value < self.best - 10:
            self.best, self.counter = value, 0
        else:
            self.counter += 1
            self.is_over = self.counter >= 18
        return self.is_over
    def state_dict(self): return dict(vars(self))
    def load_state_dict(self, saved): vars(self).update(saved)
stopper = EarlyStopping()
"""

#: Each has its set-up and its body. None of their values reaches the weights.
SOUND = {
    "a small language model": (
        EVALUATE + "best, local_iter, mfu, t0, wandb = 1e9, 0, -1.0, time.time(), Mock()\n"
        "def set_rate(commit):\n"
        "  for group in optimizer.param_groups: group['lr'] = 0.01 * math.cos(commit.step / 30)\n"
        "options.update(on_step=set_rate, clip_norm=1.0)",
        """
        if run.current_step % 5 == 0:
            val = estimate_loss()
            wandb.log({"val": val, "mfu": mfu * 100, "iter": local_iter})
            if val < best:
                best = val
                checkpoint = {"model": model.state_dict(), "best": best}
                torch.save(checkpoint, io.BytesIO())
        for micro in range(2):
            loss = F.mse_loss(model(x[micro::2]), y[micro::2]) / 2
            loss.backward()
        t1 = time.time(); dt = t1 - t0; t0 = t1
        if local_iter >= 5:
            mfu = 1 / dt if mfu == -1.0 else 0.9 * mfu + 0.1 / dt
        local_iter += 1
        run.step(loss)
        """,
    ),
    "an image classifier with meters": (
        METER + "data_time_m, losses_m, samples, end = AverageMeter(), AverageMeter(), 0, 0.0\n"
        "_logger = logging.getLogger('train')",
        """
        data_time_m.update(time.time() - end)
        def _forward():
            return F.mse_loss(model(x), y)
        loss = _forward()
        losses_m.update(loss.item(), x.size(0))
        samples += x.size(0)
        if losses_m.count % 40 == 0:
            _logger.info(f"{losses_m.avg:.3g} {samples / data_time_m.sum}")
            samples = 0
            losses_m.reset()
        BACKWARD
        end = time.time()
        """,
    ),
    "smoothed values": (
        """
        class Smoothed:
            def __init__(self): self.deque, self.total, self.count = collections.deque([], 5), 0, 0
            def update(self, value, n=1):
                self.deque.append(value); self.count += n; self.total += value * n
        class Board:
            def __init__(self): self.meters = collections.defaultdict(Smoothed)
            def update(self, **values):
                for k, v in values.items():
                    if isinstance(v, torch.Tensor): v = v.item()
                    self.meters[k].update(v)
        stats = Board()
        """,
        """
        FORWARD
        stats.update(loss=loss, lr=optimizer.param_groups[0]["lr"])
        stats.meters["size"].update(len(x), n=2)
        BACKWARD
        """,
    ),
    "a bar with a short name": (
        "t, total, n = tqdm(disable=True), 0.0, 0",
        'FORWARD\ntotal += loss.item(); n += 1\nt.set_description(f"{total / n:.3f}")\nBACKWARD',
    ),
    "rows of a table": (
        "rows, seen = csv.writer(io.StringIO()), 0",
        "FORWARD\nseen += len(x)\nrows.writerow([seen, loss.item()])\nBACKWARD",
    ),
    "logging services": (
        "tb, statsd, requests, click, tokens = Mock(), Mock(), Mock(), Mock(), 0\n"
        "experiment = collections.defaultdict(Mock)",
        """
        FORWARD
        tokens += x.numel()
        tb.add_text("seen", str(tokens), tokens)
        tb.add_image("inputs", x[None], global_step=tokens)
        statsd.gauge("tokens", tokens)
        requests.post("http://localhost", json={"tokens": tokens})
        experiment["train/tokens"].append(tokens)
        click.echo(tokens)
        BACKWARD
        """,
    ),
    "a history in a dict": (
        "history = {'loss': [], 'seen': [0]}",
        """
        FORWARD
        history["loss"].append(loss.item())
        history["seen"].append(history["seen"][-1] + len(x))
        if len(history["loss"]) % 5 == 0:
            with open("/dev/null", "w") as f:
                json.dump(history, f)
        BACKWARD
        """,
    ),
    "a running loss in a tensor": (
        "running, correct = torch.zeros(()), 0",
        """
        out = model(x)
        loss = F.mse_loss(out, y)
        running += loss.detach()
        correct += (out.sign() == y.sign()).sum()
        if run.current_step % 5 == 0:
            print(running.item() / 5, correct / 40)
            running.zero_()
            correct = 0
        BACKWARD
        """,
    ),
    "the best weights": (
        EVALUATE + "best, best_state, since = math.inf, None, 0",
        """
        FORWARD
        BACKWARD
        if commit and commit.step % 4 == 0 and run.is_main:
            with run.evaluating():
                val = estimate_loss()
            since += 1
            if val < best:
                best, best_state, since = val, copy.deepcopy(model.state_dict()), 0
        """,
    ),
    "counts in a dataclass": (
        "@dataclasses.dataclass\nclass Progress:\n  step: int = 0\n  tokens: int = 0\n"
        "  worst: float = 0.0\nstate = Progress()",
        """
        FORWARD
        state.step += 1
        state.tokens += x.numel()
        state.worst = max(state.worst, loss.item())
        print(dataclasses.asdict(state))
        BACKWARD
        """,
    ),
    "a metric of torchmetrics": (
        "import torchmetrics\nerror = torchmetrics.MeanAbsoluteError()",
        """
        out = model(x)
        loss = F.mse_loss(out, y)
        now = error(out.detach(), y)
        if run.current_step % 5 == 0:
            print(now, error.compute())
            error.reset()
        BACKWARD
        """,
    ),
    "a helper that trains and counts": (
        """
        totals = collections.defaultdict(float)
        def train_step(x, y, totals):
            loss = F.mse_loss(model(x), y)
            loss.backward()
            totals["loss"] += loss.item()
            totals["n"] += 1
            return loss
        """,
        "run.step(train_step(x, y, totals))",
    ),
    "a helper that is given a meter": (
        METER + "losses = AverageMeter()\ndef train_step(x, y, average):\n"
        "  loss = F.mse_loss(model(x), y)\n  average.update(loss.item())\n  return loss",
        "loss = train_step(x, y, losses)\nBACKWARD",
    ),
    "a trainer object": (
        """
        class Trainer:
            def __init__(self): self.model, self.losses, self.iteration = model, [], 0
            def train_step(self, x, y):
                loss = F.mse_loss(self.model(x), y)
                loss.backward()
                self.losses.append(loss.item())
                self.iteration += 1
                if self.iteration % 5 == 0:
                    self.after_interval()
                return loss
            def after_interval(self):
                print(self.iteration, np.mean(self.losses))
                self.losses = []
        trainer = Trainer()
        """,
        "run.step(trainer.train_step(x, y))",
    ),
    "diffusion with an average": (
        """
        alphas, ema = torch.linspace(0.99, 0.1, 100), copy.deepcopy(model).requires_grad_(False)
        by_time, counts = np.zeros(100), np.zeros(100)
        @torch.no_grad()
        def update_ema(_):
            for ours, theirs in zip(ema.parameters(), model.parameters()): ours.lerp_(theirs, 0.1)
        options.update(state={"ema": ema}, on_step=update_ema)
        """,
        """
        t, noise = torch.randint(100, (8,)), torch.randn_like(x)
        noisy = alphas[t, None].sqrt() * x + (1 - alphas[t, None]).sqrt() * noise
        each = (model(noisy) - noise[:, :1]).square()[:, 0]
        by_time[t.numpy()] += each.detach().numpy()
        np.add.at(counts, t.numpy(), 1)
        loss = each.mean()
        BACKWARD
        """,
    ),
    "a warning of spikes": (
        "recent, spikes = collections.deque(maxlen=5), 0",
        """
        FORWARD
        if recent and loss.item() > 1.5 * np.mean(recent):
            spikes += 1
            logging.getLogger("train").debug("spike %d", spikes)
        recent.append(loss.item())
        if not math.isfinite(sum(recent)):
            raise RuntimeError("diverged")
        BACKWARD
        """,
    ),
    "a batch that is kept for pictures": (
        "fixed = None",
        "if fixed is None: fixed = x.clone()\nFORWARD\nBACKWARD\nif commit: print(fixed.sum())",
    ),
    "a mask that is built at its first use": (
        """
        class Masked(nn.Module):
            mask = None
            def forward(self, x):
                if self.mask is None:
                    width = x.size(-1)
                    self.mask = torch.ones(width, width, device=x.device).tril().mean(0).to(x)
                return x * self.mask
        model.insert(1, Masked())
        """,
        "FORWARD\nBACKWARD",
    ),
    "a layer that keeps statistics for the log": (
        """
        class Probe(nn.Module):
            def __init__(self): super().__init__(); self.sizes, self.largest = [], 0.0
            def forward(self, x):
                self.sizes.append(x.norm().item())
                self.largest = max(self.largest, x.abs().max().item())
                return x
        model.insert(1, probe := Probe())
        """,
        "FORWARD\nBACKWARD\nif commit: print(probe.largest, probe.sizes); probe.sizes.clear()",
    ),
    "an evaluation after so many tokens": (
        EVALUATE + "tokens, due = 0, 100",
        """
        tokens += x.numel()
        FORWARD
        BACKWARD
        if commit and tokens >= due:
            due += 100
            print(estimate_loss())
        """,
    ),
    "a stop at a sum that each evaluation begins anew": (
        "",
        "FORWARD\nBACKWARD\nif commit:\n  total = 0\n"
        "  for each in held_out[0]: total += each.norm()\n"
        "  if total < 0: run.stop()",
    ),
    "a stop by a meter that each evaluation resets": (
        METER + "losses, scores, batches = AverageMeter(), AverageMeter(), None\n"
        "def evaluate():\n  global batches\n  if batches is None: batches = list(held_out[0])\n"
        "  scores.reset()\n  for each in batches: scores.update(model(each).item())\n"
        "  return scores.avg",
        "FORWARD\nlosses.update(loss.item())\nBACKWARD\nprint(losses.avg)\n"
        "if commit and commit.step % 5 == 0 and evaluate() > 100: run.stop()",
    ),
    "a stop by the clock, a signal or the loss": (
        "start, asked, done = time.time(), False, 0\n"
        "def handler(*_):\n  global asked; asked = True",
        "FORWARD\nBACKWARD\ndone += 1\nif not commit: continue\n"
        "if asked or time.time() - start > 1e6 or commit.loss < 0:\n  print(done)\n  run.stop()\n"
        "if done % 5: continue\nprint(done)",
    ),
    "a stop by a flag, or by the latest evaluation": (
        EVALUATE + "is_done, latest = False, math.inf",
        "FORWARD\nBACKWARD\nif commit and commit.step % 5 == 0: latest = estimate_loss()\n"
        "if commit and commit.step >= 20: is_done = True\n"
        "if latest < 0: run.stop()\nif is_done: run.stop()",
    ),
    "an evaluation that reads an iterator before the pass": (
        "rows = itertools.cycle(held_out[0])\n@torch.no_grad()\ndef validate():\n"
        "  model.eval(); score = model(next(rows)).item(); model.train()\n  return score",
        "if run.current_step % 5 == 0: print(validate())\nFORWARD\nBACKWARD",
    ),
    "a table in the shape of the first batch": (
        """
        class Rotary(nn.Module):
            cos = None
            def forward(self, z):
                if self.cos is None:
                    self.cos = torch.arange(z[0].nelement()).cos().expand_as(z).clone()
                return z * self.cos
        model.insert(0, Rotary())
        """,
        "FORWARD\nBACKWARD",
    ),
    "cached functions of constants, of a shape and of an argument": (
        "import functools\n@functools.cache\ndef ramp(): return torch.arange(x.shape[1]) / 4\n"
        "@functools.cache\ndef late(): return held_out[0].mean()\n"
        "@functools.cache\ndef root(n): return math.sqrt(n)",
        "x = x * ramp() + root(int(index[0])) / 99 + (late() if run.current_step > 9 else 0)\n"
        "FORWARD\nBACKWARD",
    ),
    "a cached first loss that only a log reads": (
        "import functools\n@functools.cache\ndef first_loss(): return loss.item()",
        "FORWARD\nprint(loss.item() / first_loss())\nBACKWARD",
    ),
    "an archive that each pass opens": (
        "import zipfile\nwith zipfile.ZipFile(raw := io.BytesIO(), 'w') as archive:\n"
        "  for n in range(40): archive.writestr(str(n), '.' * n)",
        "x = x * len(zipfile.ZipFile(raw).read(str(run.current_step))) / 9\nFORWARD\nBACKWARD",
    ),
    "a file that is read by offset": (
        "table = open(__file__, 'rb')",
        "table.seek(run.current_step)\nx = x * table.read(1)[0] / 99\nFORWARD\nBACKWARD",
    ),
    "a pool of buffers, and a queue and a buffer for logs": (
        "import queue\npool, lines, text = queue.Queue(), queue.Queue(), io.StringIO()\n"
        "pool.put(0.5)\nwith open(__file__) as file: file.read()",
        "share = pool.get(); x = x * share; pool.put(share)\nFORWARD\nlines.put(loss.item())\n"
        "text.write('.')\nwith open(__file__) as file: print(file.read(1))\nBACKWARD",
    ),
    "iterators that only logs read": (
        "prompts, spinner = itertools.cycle(held_out[0]), itertools.cycle('/-')\n"
        "file = open('/dev/null', 'w')",
        "FORWARD\nprint(next(spinner), file=file)\nBACKWARD\n"
        "if commit: print(model(next(prompts)))",
    ),
    "an iterator that each pass begins anew": (
        "",
        "parts = zip(x.chunk(2), y.chunk(2))\nx, y = next(parts)\nFORWARD\nBACKWARD",
    ),
    "a table that a helper builds for its first batch's size": (
        "tables = []\ndef build(x): return torch.linspace(0, 1, x.shape[1]).to(x)\n"
        "def shifted(x):\n  if not tables: tables.append(build(x))\n  return x + tables[0]",
        "x = shifted(x)\nFORWARD\nBACKWARD",
    ),
    "a scale from the first batch that an option turns off": (
        "args, scales = SimpleNamespace(adaptive=False), [2.0]\n"
        "def scaled(x):\n  if args.adaptive: scales.append(x.std())\n  return x / scales[-1]",
        "x = scaled(x)\nFORWARD\nBACKWARD",
    ),
    "a count that a helper only prints": (
        "done = 0\ndef compute(x, y, n):\n  if n % 5 == 0: print(n)\n"
        "  return F.mse_loss(model(x), y)",
        "loss = compute(x, y, n=done)\nBACKWARD\ndone += 1",
    ),
    "a step's duration beside its loss": (
        "last, window = time.perf_counter(), []",
        """
        FORWARD
        window.append(time.perf_counter() - last)
        row = dict(loss=loss.item())
        row["speed"] = len(window) / sum(window)
        row.update(steps=len(window))
        print(json.dumps(row))
        last = time.perf_counter()
        BACKWARD
        """,
    ),
}

#: Each has the name of a value that a new host would lack too.
UNSOUND = {
    "a reward baseline": (
        "baseline = 0.0",
        "FORWARD\nloss = loss * (1 + baseline / 100)\nbaseline += 0.1 * (loss.item() - baseline)\n"
        "BACKWARD",
        "baseline",
    ),
    "a controller of a penalty": (
        """
        class Controller:
            value = 0.1
            def update(self, error): self.value *= 1 + 0.01 * np.clip(error - 1, -0.2, 0.2)
        kl_tracker = Controller()
        """,
        "FORWARD\nloss = loss + kl_tracker.value * model(x).abs().mean()\nBACKWARD\n"
        "if commit and commit.step % 5 == 0: kl_tracker.update(commit.loss)",
        "value",
    ),
    "a replay buffer": (
        "memory = collections.deque(maxlen=100)\n"
        "def collect_rollouts(into, x):\n  if run.current_step > 3: into.append(x)",
        "collect_rollouts(memory, x)\nif len(memory) > 2: x = memory[0]\nFORWARD\nBACKWARD",
        "memory",
    ),
    "a meter that weighs the loss": (
        METER + "meter = AverageMeter()",
        "FORWARD\nmeter.update(loss.item())\n"
        "if run.current_step > 5: loss = loss / meter.avg\nBACKWARD",
        "count",
    ),
    "skipped spikes": (
        "history = []",
        "FORWARD\nhistory.append(loss.item())\n"
        "if len(history) > 6 and history[-1] > np.median(history): loss = loss * 0\nBACKWARD",
        "history",
    ),
    "a scale from the first batch": (
        """
        class Scaled(nn.Module):
            scale = None
            def forward(self, z):
                if self.scale is None:
                    self.scale = 1 / z.std().item()
                return z * self.scale
        model.insert(0, Scaled())
        """,
        "FORWARD\nBACKWARD",
        "scale",
    ),
    "a loss relative to the first": (
        """
        class Relative:
            def __call__(self, loss):
                if not hasattr(self, "initial"):
                    first = loss.detach()
                    self.initial = first
                return loss / self.initial
        relative = Relative()
        """,
        "FORWARD\nloss = relative(loss)\nBACKWARD",
        "initial",
    ),
    "a centre from the first batch": (
        "stats = {}\ndef centred(x):\n  if 'mean' not in stats: stats['mean'] = x.mean(0)\n"
        "  return x - stats['mean']",
        "x = centred(x)\nFORWARD\nBACKWARD",
        "mean",
    ),
    "a weight for each sample in an array": (
        "weights = np.ones(9000, np.float32)",
        "FORWARD\nloss = loss * float(weights[5000:].mean())\n"
        "if run.current_step > 3: weights[index.numpy()] = 0\nBACKWARD",
        "weights",
    ),
    "a weight for each sample in a list": (
        "weights = [1.0] * 9000",
        "FORWARD\nloss = loss * sum(weights) / 9000\nBACKWARD\n"
        "if commit:\n  for i in index.tolist(): weights[i] = 0.0",
        "weights",
    ),
    "a bank that is written through data": (
        "bank = torch.ones(9000)",
        "FORWARD\nloss = loss * bank.mean()\nBACKWARD\nif commit: bank.data[index] = 0",
        "bank",
    ),
    "options that are read through vars": (
        "args = SimpleNamespace(smoothing=0.0)\n"
        "def criterion(out, y, smoothing): return F.mse_loss(out, y * (1 - smoothing))",
        "loss = criterion(model(x), y, **vars(args))\nBACKWARD\n"
        "if commit and commit.step == 5: args.smoothing = 0.1",
        "smoothing",
    ),
    "options that are read by a computed name": (
        "args = SimpleNamespace(main_weight=1.0)\nTASKS = ['main']",
        "FORWARD\nfor task in TASKS: loss = loss * getattr(args, f'{task}_weight')\nBACKWARD\n"
        "if commit and commit.step == 5: args.main_weight = 0.1",
        "main_weight",
    ),
    "a criterion's option": (
        "criterion = nn.HuberLoss()",
        "loss = criterion(model(x), y)\nBACKWARD\n"
        "if commit and commit.step == 5: criterion.delta = 0.1",
        "delta",
    ),
    "a dropout rate that a plateau raises": (
        EVALUATE + "best = 0",
        "FORWARD\nBACKWARD\nif commit and commit.step % 5 == 0 and estimate_loss() > best:\n"
        "  model[1].p += 0.1",
        "p",
    ),
    "a count that is passed to a helper": (
        "done = 0\ndef log_snr_weight(loss, n): return loss * min(1, 10 / (n + 1))",
        "FORWARD\nloss = log_snr_weight(loss, done)\nBACKWARD\ndone += bool(commit)",
        "done",
    ),
    "a count that a helper with a logger's name applies": (
        "done = 0\ndef scale_and_log(loss, n):\n  print(n)\n  loss *= min(1, 10 / (n + 1))",
        "FORWARD\nscale_and_log(loss, done)\nBACKWARD\ndone += bool(commit)",
        "done",
    ),
    "a count that a helper's closure reads": (
        "done = 0\ndef compute(x, y, n):\n  def weigh(loss): return loss * (1 + (n > 10))\n"
        "  return weigh(F.mse_loss(model(x), y))",
        "loss = compute(x, y, done)\nBACKWARD\ndone += bool(commit)",
        "done",
    ),
    "a count that a helper stores in the model": (
        "done = 0\ndef set_rate(layer, n): layer.p = 0.1 + 0.1 * (n > 10)",
        "set_rate(model[1], done)\nFORWARD\nBACKWARD\ndone += bool(commit)",
        "done",
    ),
    "a count that a helper puts into the dict that it is given": (
        "done, factors = 0, {'main': 1}\ndef fill(factors, n): factors['main'] = 1 + (n > 10)",
        "fill(factors, done)\nFORWARD\nloss = loss * factors['main']\nBACKWARD\n"
        "done += bool(commit)",
        "done",
    ),
    "a count that a helper puts into the list that it is given": (
        "done, terms = 0, []\ndef fill(terms, n): terms.append(1 + (n > 10))",
        "terms.clear()\nfill(terms, done)\nFORWARD\nloss = loss * sum(terms)\nBACKWARD\n"
        "done += bool(commit)",
        "done",
    ),
    "a count that adds a term": (
        "done = 0",
        "terms = {'main': F.mse_loss(model(x), y)}\nalias = terms\n"
        "if done > 10: alias['extra'] = model(x).abs().mean()\nloss = sum(terms.values())\n"
        "BACKWARD\ndone += bool(commit)",
        "done",
    ),
    "a count that a helper turns into a term": (
        "done = 0\ndef add_penalty(terms, n):\n  if n > 10: terms.append(model(x).abs().mean())",
        "terms = [F.mse_loss(model(x), y)]\nadd_penalty(terms, done)\nloss = sum(terms)\n"
        "BACKWARD\ndone += bool(commit)",
        "done",
    ),
    "a count that clamps a logarithm": (
        "done = 0",
        "log_probs = model(x)\nif done > 10: log_probs.data.clamp_(-0.1, 0.1)\n"
        "loss = F.mse_loss(log_probs, y)\nBACKWARD\ndone += bool(commit)",
        "done",
    ),
    "a count on all groups but the main one": (
        "done = 0",
        "if not run.is_main or done > 10: x = x * 2\nFORWARD\nBACKWARD\ndone += bool(commit)",
        "done",
    ),
    "a count that decides about a log and a penalty": (
        "done = 0",
        "FORWARD\nif done > 10:\n  if run.is_main: print(done)\n  loss = loss * 2\n"
        "BACKWARD\ndone += bool(commit)",
        "done",
    ),
    "a second source that joins later": (
        "extra = itertools.cycle(torch.randn(5, 8, 4))",
        "if run.current_step > 3: x = x + next(extra)\nFORWARD\nBACKWARD",
        "extra",
    ),
    "a second source that a helper begins to read": (
        "extra = itertools.cycle(torch.randn(5, 8, 4))\n"
        "def mixed(x): return x + next(extra) if run.current_step > 3 else x",
        "x = mixed(x)\nFORWARD\nBACKWARD",
        "extra",
    ),
    "a loader among several": (
        "sources = {'b': iter(torch.utils.data.DataLoader(torch.randn(999, 4), 8))}\n"
        "def mixed(x):\n  for name in sources:\n"
        "    if run.current_step > 3: x = x + next(sources[name])\n  return x",
        "x = mixed(x)\nFORWARD\nBACKWARD",
        "sources",
    ),
    "a generator that delegates": (
        "def forever(rows):\n  while True: yield from rows\n"
        "draw = forever(list(torch.randn(50, 8, 4))).__next__; draw()",
        "x = x + draw() if run.current_step > 3 else x\nFORWARD\nBACKWARD",
        "draw",
    ),
    "rates from an iterator": (
        "rates = map(float, np.linspace(0.01, 0, 99))\n"
        "options['on_step'] = lambda _: optimizer.param_groups[0].update(lr=next(rates))",
        "FORWARD\nBACKWARD",
        "rates",
    ),
    "a value of the first batch in a helper's list": (
        "kept = []\ndef keep(x):\n  if not kept: kept.append(x.std())\n  return x / kept[0]",
        "x = keep(x)\nFORWARD\nBACKWARD",
        "kept",
    ),
    "the first batch in the loop's list": (
        "anchors = []",
        "if len(anchors) < 1: anchors.append(x)\nx = x - anchors[0]\nFORWARD\nBACKWARD",
        "anchors",
    ),
    "a default from the first batch": (
        "stats = {}\ndef spread(x): return float(torch.std(x))\n"
        "def first(name, value): return stats.setdefault(name, value)",
        "x = x / first('x', spread(x))\nFORWARD\nBACKWARD",
        "stats",
    ),
    "a tensor that is filled from the first batch": (
        """
        class Centre:
            def __init__(self): self.mean, self.is_ready = torch.zeros(4), False
            def fit(self, x):
                if self.is_ready:
                    return
                self.mean.copy_(x[0])
                self.is_ready = True
        centre = Centre()
        """,
        "centre.fit(x)\nx = x - centre.mean\nFORWARD\nBACKWARD",
        "mean",
    ),
    "a row of a module's first input": (
        "class Centred(nn.Module):\n  anchor = None\n  def forward(self, z):\n"
        "    if self.anchor is None: self.anchor = z[0] * 1\n    return z - self.anchor\n"
        "model.insert(0, Centred())",
        "FORWARD\nBACKWARD",
        "anchor",
    ),
    "the norm of the first gradient": (
        "norms = []\ndef scaled(grad):\n  if not norms: norms.append(grad.norm())\n"
        "  return grad / norms[0]\nmodel[0].weight.register_hook(scaled)",
        "FORWARD\nBACKWARD",
        "norms",
    ),
    "a cached property of the first batch": (
        "import functools\nclass Stats:\n  def see(self, *batch): self.x = batch[0]\n"
        "  @functools.cached_property\n"
        "  def level(self): return torch.full((4,), self.x.mean().item())\nstats = Stats()",
        "stats.see(x, y)\nx = x - stats.level\nFORWARD\nBACKWARD",
        "level",
    ),
    "a cached function of the first batch": (
        "import functools\n@functools.cache\ndef level(): return x.mean()",
        "x = x - level()\nFORWARD\nBACKWARD",
        "level",
    ),
    "a cached method of the first batch": (
        "import functools\nclass Stats:\n  def see(self, x): self.x = x\n"
        "  @functools.lru_cache(1)\n  def level(self): return self.x.mean()\nstats = Stats()",
        "stats.see(x)\nx = x - stats.level()\nFORWARD\nBACKWARD",
        "level",
    ),
    **{
        f"a helper that begins late to read {what}": (
            f"import queue\n{setup}\ndef factor(): return {read} if run.current_step > 4 else 1",
            "x = x * factor()\nFORWARD\nBACKWARD",
            "kept",
        )
        for what, setup, read in [
            ("a file", "kept = open(__file__, 'rb')", "kept.read(1)[0]"),
            ("lines", "kept = open(__file__)", "len(next(kept))"),
            ("bytes", "kept = io.BytesIO(bytes(range(99)))", "kept.read(1)[0]"),
            ("a queue", "kept = queue.Queue()\nfor n in range(99): kept.put(n)", "kept.get()"),
        ]
    },
    "noise that the first pass draws": (
        "cache = []\ndef noisy(x):\n  if not cache: cache.append(torch.randn_like(x))\n"
        "  return x + cache[0]",
        "x = noisy(x)\nFORWARD\nBACKWARD",
        "cache",
    ),
    "a running mean of a library": (
        "import torchmetrics\nmean = torchmetrics.MeanMetric()",
        "FORWARD\nif run.current_step > 3:\n  mean.update(loss.detach())\n"
        "  loss = loss / mean.compute()\nBACKWARD",
        "_update_count",
    ),
    "a teacher that is replaced": (
        "teacher = copy.deepcopy(model).eval()",
        "FORWARD\nloss = loss + F.mse_loss(model(x), teacher(x).detach())\nBACKWARD\n"
        "if commit and commit.step % 5 == 0: teacher = copy.deepcopy(model).eval()",
        "teacher",
    ),
    "early stopping": (
        "best, waited = 0.0, 0",
        "FORWARD\nBACKWARD\nif commit:\n  waited = 0 if commit.loss < best else waited + 1\n"
        "  best = min(best, commit.loss)\n  if waited == 12: run.stop()",
        "waited",
    ),
    "an object that decides about the stop": (
        "class Patience:\n  waited = 0\n"
        "  def is_over(self): self.waited += 1; return self.waited == 12\n"
        "patience = Patience()",
        "FORWARD\nBACKWARD\nif commit and patience.is_over(): run.stop()",
        "waited",
    ),
    "an object that is called with each evaluation": (
        EVALUATE + STOPPER,
        "FORWARD\nBACKWARD\nif commit and commit.step % 2 == 0 and run.is_main:\n"
        "  with run.evaluating(): stopper(estimate_loss())\n  if stopper.is_over: run.stop()",
        "counter",
    ),
    "an object that on_step asks about the stop": (
        STOPPER + "def learn(commit):\n  if stopper(commit.loss): run.stop()\n"
        "options['on_step'] = learn",
        "FORWARD\nBACKWARD",
        "best",
    ),
    "a history that a helper stops by": (
        "scores = []\ndef log_and_stop(value):\n  scores.append(value)\n"
        "  if len(scores) < 12: return\n  run.stop()",
        "FORWARD\nBACKWARD\nif commit: log_and_stop(commit.loss)",
        "scores",
    ),
    "a count in a dict that decides about the stop": (
        "progress = {'tokens': 0}",
        "FORWARD\nBACKWARD\nprogress['tokens'] += x.numel()\n"
        "if progress['tokens'] < 600: continue\nrun.stop()",
        "tokens",
    ),
    **{
        f"an object that stops {how}": (
            "class Patience:\n  waited = 0\n  def __call__(self, given):\n    self.waited += 1\n"
            f"    if self.waited == 12: {stop}\ncallbacks = [Patience()]",
            f"FORWARD\nBACKWARD\ntry:\n  for each in callbacks: commit and each({given})\n"
            f"except StopIteration: {'run.stop()' if given == 0 else 'pass'}",
            "waited",
        )
        for how, given, stop in [
            ("the run that it is given", "run", "given.stop()"),
            ("by a callback", "run.stop", "given()"),
            ("by raising", 0, "raise StopIteration"),
        ]
    },
    **{
        f"a stop by {what}": (
            f"import heapq\n{setup}",
            f"FORWARD\nBACKWARD\nif commit: {advance}\nif commit and {count} >= 12: run.stop()",
            "kept",
        )
        for what, setup, advance, count in [
            ("a count", "kept = itertools.count(1)", "pass", "next(kept)"),
            ("a heap", "kept = []", "heapq.heappush(kept, commit.loss)", "len(kept)"),
            ("a class", "class Seen: kept = 0", "Seen.kept += 1", "Seen.kept"),
            ("an argument", "kept = []\ndef add(to): to.append(1)", "add(kept)", "len(kept)"),
            ("a progress bar", "kept = tqdm(file=io.StringIO())", "kept.update(1)", "kept.n"),
        ]
    },
    "a stop at half of the first loss": (
        "first = None",
        "FORWARD\nBACKWARD\nif commit:\n  if first is None: first = commit.loss\n"
        "  if commit.loss < first / 2: run.stop()",
        "first",
    ),
    "a count of steps that ends the run": (
        "global_step = 0",
        "FORWARD\nBACKWARD\nglobal_step += 1\nif global_step >= 20: run.stop()",
        "global_step",
    ),
}

#: The same needs, met as the refusals say.
REMEDIED = {
    "a reward baseline": (
        "kept = {'baseline': 0.0}\n"
        "def learn(commit): kept['baseline'] += 0.1 * (commit.loss - kept['baseline'])\n"
        "options.update(state={'kept': kept}, on_step=learn)",
        "FORWARD\nloss = loss * (1 + kept['baseline'] / 100)\nBACKWARD",
    ),
    "a count": (
        "def scale_and_log(loss, n):\n  print(n)\n  loss *= min(1, 10 / n)",
        "FORWARD\nscale_and_log(loss, run.current_step)\nBACKWARD",
    ),
    "a scale from the first batch": (
        """
        class Scaled(nn.Module):
            def __init__(self): super().__init__(); self.register_buffer("scale", torch.zeros(()))
            def forward(self, z):
                if not self.scale:
                    self.scale = 1 / z.std()
                return z * self.scale
        model.insert(0, Scaled())
        """,
        "FORWARD\nBACKWARD",
    ),
    "a weight for each sample": (
        "model.register_buffer('weights', torch.ones(9000))",
        "FORWARD\nloss = loss * model.weights.mean()\nmodel.weights[index] = 0\nBACKWARD",
    ),
    "options that are read through vars": (
        "args = SimpleNamespace(smoothing=0.0)\n"
        "def criterion(out, y, smoothing): return F.mse_loss(out, y * (1 - smoothing))",
        "args.smoothing = 0.1 * (run.current_step > 5)\n"
        "loss = criterion(model(x), y, **vars(args))\nBACKWARD",
    ),
    "a dropout rate that a plateau raises": (
        EVALUATE + "def learn(commit):\n"
        "  if commit.step % 5 == 0 and estimate_loss() > 0: model[1].p += 0.1\n"
        "options['on_step'] = learn",
        "FORWARD\nBACKWARD",
    ),
    "a second source": (
        "extra = torch.randn(5, 8, 4)",
        "if run.current_step > 3: x = x + extra[run.current_step % 5]\nFORWARD\nBACKWARD",
    ),
    "a teacher": (
        "teacher = copy.deepcopy(model).eval()\ndef learn(commit):\n"
        "  if commit.step % 5 == 0: teacher.load_state_dict(model.state_dict())\n"
        "options.update(state={'teacher': teacher}, on_step=learn)",
        "FORWARD\nloss = loss + F.mse_loss(model(x), teacher(x).detach())\nBACKWARD",
    ),
    "an object that decides about the stop": (
        STOPPER + "options.update(state={'stopper': stopper}, on_step=lambda it: stopper(it.loss))",
        "FORWARD\nBACKWARD\nif commit and stopper.is_over: run.stop()",
    ),
    "early stopping": (
        "kept = {'waited': 0}\ndef learn(commit):\n  kept['waited'] += commit.loss > 0\n"
        "  if kept['waited'] == 20: run.stop()\n"
        "options.update(state={'kept': kept}, on_step=learn)",
        "FORWARD\nBACKWARD",
    ),
}


class PlainRun:
    """Runs the body once for each step, with the seeds that Spareline would set."""

    is_main, evaluating = True, contextlib.nullcontext

    def __init__(self, model, optimizer, *, state=None, on_step=id, clip_norm=None) -> None:
        self.model, self.optimizer, self.on_step, self.clip = model, optimizer, on_step, clip_norm
        self.is_stopped = False

    def batches(self, source, steps: int):
        for step in range(1, steps + 1):
            self.current_step, batch_id = step, BatchId(0, step - 1, 0, 1, 1, 0)
            seed_everything(batch_id.seed_for("data"))
            batch = source(batch_id)
            seed_everything(batch_id.seed)
            yield batch
            if self.is_stopped:
                return

    def step(self, loss: torch.Tensor) -> Commit:
        seed_everything(derive_seed(self.current_step, "update"))
        if self.clip is not None:
            torch.nn.utils.clip_grad_norm_(self.model.parameters(), self.clip)
        self.optimizer.step()
        self.optimizer.zero_grad()
        self.on_step(commit := Commit(self.current_step, 1, loss.item(), None))
        return commit

    def stop(self) -> None:
        self.is_stopped = True


def source_of(setup: str, body: str) -> str:
    body = textwrap.dedent(body).replace("FORWARD", FORWARD).replace("BACKWARD", BACKWARD)
    return SCRIPT.format(setup=textwrap.dedent(setup), body=textwrap.indent(body, " " * 4))


def train(file: Path, run: type, steps: int) -> torch.Tensor:
    gc.collect()  # An earlier host's weights would pass for copies that this script keeps.
    model = run_path(str(file), {"Run": run, "steps": steps}, "script")["model"]
    return torch.nn.utils.parameters_to_vector(model.parameters())


@pytest.fixture
def is_exact(tmp_path, monkeypatch):
    monkeypatch.setenv("SPARELINE_DIR", str(tmp_path))
    monkeypatch.setattr("spareline.run.Connection", StubRun().connect)

    def is_exact(setup: str, body: str) -> bool:
        (file := tmp_path / "script.py").write_text(source_of(setup, body))
        expected = train(file, PlainRun, STEPS)
        for last_step in CHANGES_OF_HOST:
            train(file, spareline.Run, last_step)
        return train(file, spareline.Run, STEPS).equal(expected)

    return is_exact


@pytest.mark.parametrize("name", SOUND)
def test_it_needs_no_change(is_exact, name: str):
    assert is_exact(*SOUND[name])


@pytest.mark.parametrize("name", REMEDIED)
def test_the_remedy_works(is_exact, name: str):
    assert is_exact(*REMEDIED[name])


@pytest.mark.parametrize("name", UNSOUND)
def test_it_is_refused(is_exact, name: str):
    setup, body, value = UNSOUND[name]
    with pytest.raises(BadInputError, match=rf"{value}\w*`.* on this host only"):
        pytest.fail(f"exact: {is_exact(setup, body)}")
