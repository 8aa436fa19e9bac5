"""Trains without an end, prints each step, and treats SIGTERM in the way that a test names."""

import ctypes
import multiprocessing
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch

import spareline
from spareline.host import signals

out, kind = Path(sys.argv[1]), sys.argv[2]
flags: list[bool] = []
counts = {"steps": 0}


def die_of_it(*_: object) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.raise_signal(signal.SIGTERM)


def die_beside_a_second_signal(*_: object) -> None:
    """Another SIGTERM comes at the worst moment, just after the handler has been changed."""

    def set_and_signal(*arguments: object) -> object:
        signals._set_handler = set_handler
        earlier = set_handler(*arguments)
        os.kill(os.getpid(), signal.SIGTERM)
        return earlier

    set_handler, signals._set_handler = signals._set_handler, set_and_signal
    die_of_it()


HANDLERS = {
    "note": lambda *_: (out / "handled").touch(),
    "exit": lambda *_: sys.exit(143),
    "exit at once": lambda *_: os._exit(0),
    "die": die_of_it,
    "die twice": die_beside_a_second_signal,
    "ignore": signal.SIG_IGN,
    "break": lambda *_: flags.append(True),
    "raise in on_step": lambda *_: flags.append(True),
}
if kind in HANDLERS:
    signal.signal(signal.SIGTERM, HANDLERS[kind])
shared = multiprocessing.get_context("fork").Manager().list() if kind == "manager" else []


def on_step(commit: spareline.Commit) -> None:
    print(commit.step)
    if kind == "late":
        signal.signal(signal.SIGTERM, HANDLERS["exit"])
    elif kind == "native" and commit.step <= 3:  # That handler has the signal until the next task.
        ctypes.CDLL(None).signal(signal.SIGTERM, ctypes.CDLL(None)._exit)


def leave_or_count(_: spareline.Commit) -> None:
    if flags:
        raise SystemExit
    counts["steps"] += 1


def train() -> None:
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    hook = leave_or_count if kind == "raise in on_step" else on_step
    run = spareline.Run(model, optimizer, state={"counts": counts}, on_step=hook)
    if kind == "stream":
        data = spareline.Stream(
            lambda it: (torch.ones(8, 4) / (1 + it.index) for _ in range(10**6)), epochs=3
        )
    else:
        data = torch.utils.data.DataLoader(torch.randn(64, 4), batch_size=8)
    for batch in run.batches(data):
        time.sleep(0.02)
        len(shared)
        model(batch).square().mean().backward()
        run.step()
        if flags:
            break
    (out / "published").touch()


if kind == "thread":
    ThreadPoolExecutor().submit(train).result()
else:
    train()
