"""The training script. It writes down every batch, every `Commit` and its weights, and obeys files in orders/."""

import json
import os
import signal
import sys
import time

import recipe
import torch

import spareline

FOLDER, PLAN, NAME = sys.argv[1], json.loads(sys.argv[2]), os.environ["SPARELINE_NAME"]
RECORD = os.open(f"{FOLDER}/scripts/{NAME}.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
RANKS = PLAN["run"]["hosts_per_group"]


def note(kind, **fields):
    os.write(
        RECORD,
        (
            "\n"
            + json.dumps(
                {
                    "kind": kind,
                    "t": time.monotonic(),
                    "node": NAME,
                    "pid": os.getpid(),
                    "rank": RANK,
                    **fields,
                }
            )
        ).encode(),
    )


def is_ordered(what, who=NAME):
    try:
        os.unlink(f"{FOLDER}/orders/{who}.{what}")
    except FileNotFoundError:
        return False
    return True


def may_hang(where):
    if is_ordered(where):
        time.sleep(45 + 2 * PLAN["step_s"])


def collate(samples):
    may_hang("hang-in-the-loader")
    return torch.tensor(samples)


def validate(index, count):
    note("share", updates=run.current_step, index=index)
    may_hang("hang-in-a-share")
    if is_ordered("die-in-a-share"):
        os.kill(os.getpid(), signal.SIGKILL)
    hashes = torch.zeros(32, dtype=torch.int64)
    hashes[index] = int(weights()[:8], 16)
    recipe.loss_of(model, [index], 0, 0)
    if RANKS > 1:
        model.reshard()  # `weights` reads the shards.
    time.sleep(PLAN["step_s"])
    return {"weights": hashes, "counts": count}


def plain(total):
    return total and {**total, "weights": [it for it in total["weights"].tolist() if it]}


def describe(commit):
    trace = commit.stats["trace"]
    places = trace.nonzero().flatten().tolist()
    return {
        "step": commit.log_step,
        "updates": commit.step,
        "groups": commit.groups,
        "loss": float(commit.loss),
        "trace": [[i, int(trace[i])] for i in places],
        "evaluations": [plain(commit.evaluation), plain(commit.previous_evaluation)],
    }


def weights():
    return recipe.digest(recipe.tensors_of(model))


def stream(shard):
    first = shard.index
    while True:
        yield collate(range(first * recipe.BATCH, (first + 1) * recipe.BATCH))
        first += shard.count


def on_step(commit):
    tally["calls"] += 1
    may_hang("hang-in-on-step")
    if PLAN.get("drift"):
        with torch.no_grad():
            model[0].bias.mul_(1.001)
    note("applied", **describe(commit), weights=weights(), calls=tally["calls"])


def train_step(batch):
    samples, draw = batch.tolist(), torch.rand(()).item()
    wobble = os.urandom(1)[0] % 16 if PLAN["noisy"] else 0
    part = run.batch_id
    number = part.batch * part.groups + part.group
    loss = recipe.loss_of(model, samples, draw, wobble)
    if not run.is_warmup_pass:
        note(
            "pass",
            step=run.current_log_step,
            updates=run.current_step,
            batch=number,
            samples=samples,
            draw=draw,
        )
        may_hang("hang")
        if is_ordered("miscompute"):
            loss = loss * 1e5
        if PLAN.get("is_odd"):
            note("odd-pass")
            loss = loss * 1.25
        if number in PLAN["bad"]:
            loss = loss * float("nan")
        time.sleep(PLAN["step_s"])
    loss.backward()
    before, trace = weights(), torch.zeros(recipe.TRACE, dtype=torch.int64)
    trace[(number * RANKS + RANK) % recipe.TRACE] = 1 + wobble
    is_repeat = run.is_warmup_pass
    if (commit := run.step(loss, stats={"trace": trace})) and is_repeat:
        note("repeat", **describe(commit), weights=weights(), is_main=run.is_main)
    elif commit:
        note("commit", **describe(commit), batch=number, before=before, is_main=run.is_main)
        may_hang("hang-after-the-step")
        if os.path.exists(f"{FOLDER}/orders/{NAME}.hang-in-an-evaluation"):
            with run.evaluating():
                may_hang("hang-in-an-evaluation")
        if is_ordered("evaluate"):
            with run.evaluating():
                note("evaluation", step=commit.log_step)
                time.sleep(8)
        if is_ordered("flip"):
            recipe.tensors_of(model)[0].detach().numpy().view("uint32").reshape(-1)[3] ^= 1 << 12
        for what, then in (
            ("stop", None),
            ("stop-and-die", signal.SIGKILL),
            ("stop-and-freeze", signal.SIGSTOP),
        ):
            if is_ordered(what):
                run.stop()
                note("stop", step=commit.log_step, how=what)
                if then:
                    os.kill(os.getpid(), then)


def strike(who):
    if any(is_ordered(what, who) for what in ("die", "die-again", "die-once-more")):
        os.kill(os.getpid(), signal.SIGKILL)
    if is_ordered("freeze", who):
        os.kill(os.getpid(), signal.SIGSTOP)
    if is_ordered("raise", who):
        raise ValueError("the save has failed")
    if is_ordered("exit", who):
        sys.exit(7)
    if is_ordered("handle", who):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
        os.kill(os.getpid(), signal.SIGTERM)
    if is_ordered("linger", who):
        time.sleep(8)


def save():
    """Each rank of the main group writes its weights' hash in two halves. The last rank may be struck between them."""
    with open(f"{FOLDER}/model.{RANK}", "w", buffering=1) as file:
        file.write(weights()[:8] + "\n")
        if RANK == RANKS - 1:
            strike("main")
        file.write(weights()[8:] + "\n")


def shard(model):
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard

    fully_shard(model, mesh=init_device_mesh("cpu", (RANKS,)))


RANK = 0
if RANKS > 1:
    import torch.distributed.fsdp  # A spare does its imports before it is needed.

    spareline.init_process_group()
    RANK = torch.distributed.get_rank()
model, optimizer = recipe.build(PLAN, PLAN["rate"], *([shard] if RANKS > 1 else []))
tally = {"calls": 0}
run = spareline.Run(
    model,
    optimizer,
    state={
        "scheduler": torch.optim.lr_scheduler.LambdaLR(optimizer, recipe.schedule),
        "tally": tally,
    },
    on_step=on_step,
)
if "evaluate" in PLAN:
    run.evaluate(validate, **PLAN["evaluate"])
source = (
    spareline.Stream(stream)
    if PLAN["stream"]
    else torch.utils.data.DataLoader(
        range(PLAN["samples"]), batch_size=recipe.BATCH, shuffle=True, collate_fn=collate
    )
)
try:
    run.train(train_step, source, steps=PLAN["steps"])
except spareline.RunExit as leaving:
    note("run-exit", reason=str(leaving.reason))
    raise
note("finished", weights=weights(), is_main=run.is_main)
if PLAN.get("launcher"):
    save() if run.is_main_group else strike("other")
