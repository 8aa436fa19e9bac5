"""Shared by the trainers_N scripts. It runs a script under `spareline run`, or on the plain trainer.

A training script sees SPARELINE=1 or 0 and CONTROL=1 or 0 in LAB_* variables, and reports by `say()`.
"""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

CONTROL = "--control" in sys.argv
TOP = Path(tempfile.mkdtemp(prefix="tr-"))
_jobs = []

COMMON = """
import json, os, sys, time, torch
SPARELINE, CONTROL = os.environ["LAB_SPARELINE"] == "1", os.environ["LAB_CONTROL"] == "1"
def say(kind, **values):
    with open("said.jsonl", "a") as file:
        file.write(json.dumps({"kind": kind, "pid": os.getpid(), **values}, default=float) + "\\n")
def size(tensors):
    return round(sum(float(it.detach().double().abs().sum()) for it in tensors), 5)
"""

HF = (
    COMMON
    + '''
import transformers
from transformers import EarlyStoppingCallback, LlamaConfig, LlamaForCausalLM, TrainerCallback
if SPARELINE:
    from spareline.integrations.huggingface import Trainer, TrainingArguments
else:
    from transformers import Trainer, TrainingArguments

class Text(torch.utils.data.Dataset):
    """With same=True all samples are equal, so the order of the data cannot matter."""
    def __init__(self, length, same=False):
        self.length, self.same = length, same
    def __len__(self):
        return self.length
    def __getitem__(self, index):
        tokens = (torch.arange(8) + (0 if self.same else index)) % 32
        return {"input_ids": tokens, "labels": tokens}

def llama(**more):
    transformers.set_seed(0)
    return LlamaForCausalLM(LlamaConfig(vocab_size=32, num_hidden_layers=1, hidden_size=16,
                                        intermediate_size=32, num_attention_heads=2, **more))

def arguments(**given):
    usual = dict(output_dir="out", use_cpu=True, per_device_train_batch_size=4, learning_rate=1e-2,
                 report_to="none", disable_tqdm=True, logging_steps=5, save_strategy="no")
    return TrainingArguments(**usual | given)

class Pace(TrainerCallback):
    """Slows the steps down, and tells which process is the main one."""
    def __init__(self, seconds=0.0):
        self.seconds = seconds
    def on_step_end(self, args, state, control, **_):
        if state.is_world_process_zero:
            say("step", step=state.global_step)
        time.sleep(self.seconds)
'''
)

LIGHTNING = (
    COMMON
    + '''
import lightning as L
from lightning.pytorch.callbacks import EarlyStopping, LearningRateMonitor, ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger
from torch.utils.data import DataLoader, TensorDataset

def strategy():
    if SPARELINE:
        from spareline.integrations.lightning import SparelineStrategy
        return {"strategy": SparelineStrategy()}
    ranks = int(os.environ.get("WORLD_SIZE", 1))
    return {"strategy": "ddp" if ranks > 1 else "auto", "devices": ranks}

def make_trainer(**given):
    usual = dict(accelerator="cpu", default_root_dir="out", enable_progress_bar=False,
                 enable_model_summary=False, log_every_n_steps=1)
    return L.Trainer(**usual | strategy() | given)

def loader(length, same=False, seed=1, **more):
    """With same=True all samples are equal, so the order of the data cannot matter."""
    x = torch.randn(length, 4, generator=torch.Generator().manual_seed(seed))
    x = x[:1].repeat(length, 1) if same else x
    return DataLoader(TensorDataset(x, x.sum(1, keepdim=True).sin() + 1), batch_size=4, **more)

class Net(L.LightningModule):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.body, self.head = torch.nn.Linear(4, 8), torch.nn.Linear(8, 1)
    def loss(self, batch):
        return (self.head(self.body(batch[0]).tanh()) - batch[1]).square().mean()
    def training_step(self, batch, index):
        loss = self.loss(batch)
        self.log("train_loss", loss)
        return loss
    def validation_step(self, batch, index):
        self.log("val_loss", self.loss(batch), sync_dist=True)
    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0.01)

class Pace(L.Callback):
    """Slows the steps down, and tells which process is the main one."""
    def __init__(self, seconds=0.0):
        self.seconds = seconds
    def on_train_batch_end(self, trainer, *_):
        if trainer.is_global_zero:
            say("step", step=trainer.global_step)
        time.sleep(self.seconds)
'''
)


class Job:
    def __init__(self, name, script, command, is_spareline, env=None):
        self.dir = TOP / name
        self.dir.mkdir(exist_ok=True)
        (self.dir / "train.py").write_text(script)
        env = (
            os.environ
            | {
                "LAB_SPARELINE": str(int(is_spareline)),
                "LAB_CONTROL": str(int(CONTROL)),
                "OMP_NUM_THREADS": "1",
                "HF_HUB_OFFLINE": "1",
            }
            | (env or {})
        )
        self.log = self.dir / f"output-{len(_jobs)}.txt"
        self.process = subprocess.Popen(
            command,
            cwd=self.dir,
            env=env,
            stdout=self.log.open("w"),
            stderr=subprocess.STDOUT,
            stdin=subprocess.DEVNULL,
            start_new_session=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        self.family = set()
        _jobs.append(self)

    def _note_family(self):
        try:
            if self.process.poll() is None:
                self.family |= set(psutil.Process(self.process.pid).children(recursive=True))
        except psutil.Error:
            pass

    def said(self, kind):
        path = self.dir / "said.jsonl"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [it for it in map(json.loads, lines) if it["kind"] == kind]

    def until(self, find, seconds=200):
        end = time.time() + seconds
        while not (found := find()):
            if time.time() > end or self.process.poll() is not None:
                no_setup("the job did not get that far", self)
            time.sleep(0.02)
        self._note_family()
        return found

    def at_step(self, step):
        """Waits for that step, and returns the main process's latest report."""
        return self.until(lambda: [it for it in self.said("step") if it["step"] >= step])[-1]

    def kill_main(self, step, how=signal.SIGKILL):
        report = self.at_step(step)
        assert report["pid"] in {it.pid for it in self.family}
        os.kill(report["pid"], how)
        print(f"{how.name} to the main worker after step {report['step']}")
        return report["pid"]

    def ctrl_c(self):
        self.process.send_signal(signal.SIGINT)

    def wait(self, seconds=300):
        """The exit status, or None if the job had to be ended."""
        end = time.time() + seconds
        while self.process.poll() is None and time.time() < end:
            self._note_family()
            time.sleep(0.5)
        status = self.process.poll()
        self.end()
        return status

    def succeeds(self, seconds=300):
        if (status := self.wait(seconds)) != 0:
            no_setup(f"the job ended with {status}", self)
        return self

    def final(self):
        """What the script has said at its end."""
        self.wait()
        if not (said := self.said("final")):
            no_setup("the script did not reach its end", self)
        return {key: value for key, value in said[-1].items() if key not in ("kind", "pid")}

    def halt_or_success(self, seconds=300):
        """Why the run has halted, or None if the job has succeeded."""
        if (status := self.wait(seconds)) not in (0, 3):
            no_setup(f"the job ended with {status}", self)
        return (
            [it for it in self.output.splitlines() if it.startswith("error:")][-1][7:]
            if status
            else None
        )

    def end(self):
        """Kills every process of the job, as a power cut would."""
        self._note_family()
        if self.process.poll() is None:
            self.process.kill()
        for each in self.family:
            try:
                each.kill()
            except psutil.Error:
                pass
        self.process.wait()

    @property
    def output(self):
        return self.log.read_text(errors="replace")


def spareline(name, script, *flags, groups=2, spares=0, env=None, args=()):
    command = ["spareline", "run", "--dir", "run", "--groups", str(groups), "--spares", str(spares)]
    return Job(name, script, [*command, *flags, "train.py", *args], True, env)


def plain(name, script, ranks=2, env=None, args=()):
    """The same script on the plain trainer, under DDP if it has several ranks."""
    ddp = [
        "-m",
        "torch.distributed.run",
        "--rdzv-backend=c10d",
        "--rdzv-endpoint=127.0.0.1:0",
        "--local-addr=127.0.0.1",
        f"--nproc-per-node={ranks}",
    ]
    env = {"GLOO_SOCKET_IFNAME": "lo"} | (env or {})
    return Job(name, script, ["python", *(ddp if ranks > 1 else []), "train.py", *args], False, env)


def no_setup(why, job=None):
    print(f"NO SET-UP: {why}\n" + (job.output[-3000:] if job else ""))
    sys.exit(2)


def verdict(bugs):
    for bug in bugs:
        print(f"BUG: {bug}")
    if not bugs:
        print("OK")
    sys.exit(1 if bugs else 0)


@atexit.register
def _clean():
    for job in _jobs:
        job.end()
    if os.environ.get("LAB_KEEP"):
        print("kept", TOP)
    else:
        shutil.rmtree(TOP, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
