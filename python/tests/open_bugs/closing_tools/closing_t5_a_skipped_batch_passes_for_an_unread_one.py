"""A run from the store says that groups have sat out, if its origin has skipped a stream's batch.

Promise: the closing line, and `skipped.unread` in the status, count the batches that groups have
left unread by sitting out. Here every step of both runs has all groups.
Cause: `missed_batches` in data/missed.py measures a stream's shards against the furthest, which the
skip has put ahead. `unread_batches` in run_state/mod.rs adds that lag.
In the control, no batch is bad.
"""

from closing_lab import CONTROL, main, need

SCRIPT = """
import sys, torch, spareline

torch.manual_seed(0)
model = torch.nn.Linear(1, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
samples = torch.rand(96, 1)
samples[4] = float(sys.argv[2])

def step(batch):
    model(batch).sum().backward()
    run.step()

stream = spareline.Stream(lambda shard: list(samples[shard.index :: shard.count]))
run.train(step, stream, steps=int(sys.argv[1]))
"""


def case(lab):
    (lab.dir / "train.py").write_text(SCRIPT)
    run, sample = ("run", "--coordinators", 1, "--min-groups", 2), 0.5 if CONTROL else "nan"
    first = lab.ok(*run, "--dir", "first", "train.py", 6, sample)
    need("unread" not in first and (CONTROL or "skipped 1 batch" in first), first)
    second = lab.ok(*run, "--dir", "second", "--from-store", "first/store", "train.py", 9, sample)
    return "".join(it for it in second.splitlines() if "unread" in it)


main(case)
