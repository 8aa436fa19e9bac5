"""A stream whose dataset holds a part of `state` cannot be resumed once that has changed (D52, D64).

A curriculum leaves out the odd samples until step 10. A seek reads the epoch from its beginning
with the present value, and so arrives elsewhere. The resume is refused. With `--early` there is no
resume point yet, and samples are trained twice. `--control` never changes the value.
"""

import sys

from epochs_lab import Lab, NotSetUp, main

SOURCE = """
class Curriculum(torch.utils.data.IterableDataset):
    def __init__(self, stage):
        self.stage = stage

    def __iter__(self):
        return (it for it in range(N) if self.stage["has_hard"] or it % 2 == 0)

def on_step(commit):
    stage["has_hard"] = commit.step >= int(sys.argv[1])
    record("steps", step=commit.step, ids=commit.stats["ids"].tolist())

def train_step(ids):
    model(ids).sum().backward()
    run.step(stats={"ids": ids})

torch.manual_seed(0)
model, stage = torch.nn.Embedding(N, 1), {"has_hard": False}
optimizer = torch.optim.SGD(model.parameters())
run = spareline.Run(model, optimizer, state={"stage": stage}, on_step=on_step)
run.train(train_step, torch.utils.data.DataLoader(Curriculum(stage), 4), steps=int(sys.argv[2]))
"""


def case(lab: Lab, control: bool) -> str | None:
    change = 1000 if control else 10
    if lab.run("--groups 1", change, 14 if "--early" in sys.argv else 50):
        raise NotSetUp(lab.tail())
    if status := lab.run("--groups 1", change, 60):
        return f"the resume exits {status}: {lab.tail()[-500:]}"
    ids = [it for step in lab.steps().values() for it in step["ids"]]
    twice = len(ids) - len(set(ids))
    return f"{twice} samples were trained twice" if twice else None


main(SOURCE, case)
