"""Shared by the titan_N scripts. It runs the GPT of examples/megatron_gpt under Spareline or on plain Megatron.

It needs $PROJECT, $MEGATRON and $FAKEGPU.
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
TOP = Path(tempfile.mkdtemp(prefix="mg-"))
PROJECT = os.environ["PROJECT"]
shutil.copy(f"{PROJECT}/python/tests/megatron_backports.py", TOP)
ENV = os.environ | {
    "PYTHONPATH": f"{os.environ['MEGATRON']}:{PROJECT}/examples/megatron_gpt:{TOP}",
    "TORCHDYNAMO_DISABLE": "1",
    "GLOO_SOCKET_IFNAME": "lo",
}
_jobs = []

# The example's recipe. --model, --ddp, --optim and --sched add settings to Megatron's own configs.
HEAD = """
import json, os, sys, time
import megatron_backports
import torch, torch.distributed as dist
import recipe
from megatron.core import parallel_state as ps
from megatron.core.pipeline_parallel import get_forward_backward_func
from megatron.core.utils import unwrap_model
for name in "model", "ddp", "optim", "sched", "gpt", "spec":
    recipe.parser.add_argument(f"--{name}", type=eval, default={})
recipe.parser.add_argument("--plain", action="store_true")
recipe.parser.add_argument("--same", action="store_true", help="all data-parallel ranks get the same tokens")
recipe.parser.add_argument("--pace", type=float, default=0)
args = recipe.parser.parse_args()
def more(name, extra):
    build = getattr(recipe, name)
    setattr(recipe, name, lambda *a, **k: build(*a, **k | extra))
more("TransformerConfig", args.model); more("DistributedDataParallelConfig", args.ddp)
more("OptimizerConfig", args.optim); more("OptimizerParamScheduler", args.sched)
more("GPTModel", args.gpt); more("get_gpt_layer_local_spec", args.spec)
if args.model.get("mtp_num_layers"):
    from megatron.core.models.gpt.gpt_layer_specs import get_gpt_mtp_block_spec
    def with_mtp(config, spec, *a, build=recipe.GPTModel, **k):
        return build(config, spec, *a, mtp_block_spec=get_gpt_mtp_block_spec(config, spec, False, vp_stage=k["vp_stage"]), **k)
    recipe.GPTModel = with_mtp
def say(kind, **values):
    with open("said.jsonl", "a") as file:
        file.write(json.dumps({"kind": kind, "pid": os.getpid(), **values}, default=float) + "\\n")
torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
if args.plain:
    dist.init_process_group("nccl")
else:
    import spareline
    from spareline.integrations.megatron import MegatronRun
    spareline.init_process_group("nccl")
"""
BUILD = """
chunks, optimizer, scheduler = recipe.build(args)
"""
LOOP = """
def rates():
    return sorted({(float(it["lr"]), it["weight_decay"]) for it in optimizer.param_groups if it["params"]})
def note_rate(inner, *_):
    say("update", step=scheduler.num_steps + 1, rate=inner.param_groups[0]["lr"])
getattr(optimizer, "chained_optimizers", [optimizer])[0].optimizer.register_step_pre_hook(note_rate)
if args.plain:
    for number in range(args.steps):
        optimizer.zero_grad()
        for chunk in chunks:
            chunk.zero_grad_buffer()
        tokens, used = recipe.microbatches(number, 0 if args.same else ps.get_data_parallel_rank()), rates()
        get_forward_backward_func()(model=chunks, **recipe.schedule_arguments(tokens, chunks))
        say("step", step=number + 1, norm=optimizer.step()[1], rates=used, rank=dist.get_rank())
        scheduler.step(1)
    dist.barrier()
    dist.destroy_process_group()
else:
    run = MegatronRun(chunks, optimizer, scheduler, increment=1)
    def train_step(tokens):
        used = rates()
        if commit := run.step(recipe.loss_of(args, run.forward_backward(**recipe.schedule_arguments(tokens, chunks)))):
            say("step", step=commit.step, norm=commit.grad_norm, loss=commit.loss, rates=used, rank=dist.get_rank())
            time.sleep(args.pace)
    run.train(train_step, lambda it: recipe.microbatches(it.batch, 0 if args.same else it.group * it.ranks + it.rank), steps=args.steps)
"""
SCRIPT = HEAD + BUILD + LOOP


class Job:
    def __init__(self, name, script, command, env=ENV):
        self.dir = TOP / name
        self.dir.mkdir(exist_ok=True)
        (self.dir / "main.py").write_text(script)
        self.log = self.dir / f"output-{time.time_ns()}.txt"
        self.process = subprocess.Popen(
            command,
            cwd=self.dir,
            env=env,
            stdout=self.log.open("w"),
            stderr=subprocess.STDOUT,
            stdin=subprocess.DEVNULL,
            start_new_session=True,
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

    def by_step(self, key):
        return {it["step"]: it[key] for it in self.said("step")}

    def rates(self):
        """The rate inside the optimizer's latest step() for each update."""
        return {it["step"]: it["rate"] for it in self.said("update")}

    def until(self, find, seconds=240):
        end = time.time() + seconds
        while not (found := find()):
            if time.time() > end or self.process.poll() is not None:
                no_setup("the job did not get that far", self)
            time.sleep(0.05)
        self._note_family()
        return found

    def wait(self, seconds=240):
        """The exit status, or None if the job had to be ended."""
        end = time.time() + seconds
        while self.process.poll() is None and time.time() < end:
            self._note_family()
            time.sleep(1)
        status = self.process.poll()
        self.end()
        return status

    def succeeds(self, seconds=240):
        if (status := self.wait(seconds)) != 0:
            no_setup(f"the job ended with {status}", self)
        return self

    def end(self):
        """Kills every process of the job. The fake GPU's wrapper then removes its files."""
        self._note_family()
        for each in self.family:
            try:
                each.kill()
            except psutil.Error:
                pass
        try:
            self.process.wait(2)
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait()

    def command(self, *words):
        return subprocess.run(
            ["spareline", *words, "--dir", "run"], cwd=self.dir, text=True, capture_output=True
        )

    def export(self, *flags):
        from safetensors.numpy import load_file

        name = f"export-{time.time_ns()}.safetensors"
        if (done := self.command("checkpoint", "export", name, *flags)).returncode:
            no_setup(f"the export failed: {done.stderr}")
        return load_file(self.dir / name)

    @property
    def output(self):
        return self.log.read_text(errors="replace")

    @property
    def errors(self):
        return list(
            dict.fromkeys(
                it[:600]
                for it in self.output.splitlines()
                if it.startswith("error:") or "Error:" in it
            )
        )


def spareline(name, args, flags="", groups=1, ranks=1, script=SCRIPT):
    shape = f"--dir run --groups {groups} --min-groups {groups} --hosts-per-group {ranks} --spares {int(groups * ranks == 1)} --coordinators 1 --seed 0"
    shape += "".join(
        f" --set timeouts.{it}_min_s=5" for it in ("heartbeat", "blocking", "late")
    )  # The fake GPU is uneven.
    return Job(
        name,
        script,
        [os.environ["FAKEGPU"], "spareline", "run", *f"{shape} {flags} main.py {args}".split()],
    )


def plain(name, args, ranks=1, script=SCRIPT):
    launch = f"python -m torch.distributed.run --rdzv-backend=c10d --rdzv-endpoint=127.0.0.1:0 --local-addr=127.0.0.1 --nproc-per-node={ranks}"
    return Job(name, script, [os.environ["FAKEGPU"], *f"{launch} main.py --plain {args}".split()])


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
    if os.environ.get("KEEP"):
        print("kept", TOP)
    else:
        shutil.rmtree(TOP, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
