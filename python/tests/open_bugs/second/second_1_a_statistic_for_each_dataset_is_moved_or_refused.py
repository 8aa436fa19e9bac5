"""After `resize`, a statistic with a row for each dataset halts the run, or gets other rows.

Promise: a program that follows the manual keeps working. `batch_id.group` keeps the first layout, so it may choose a dataset.
Trigger: each shard reads its own dataset, and `samples[run.batch_id.group] = n` counts them for the log. Then a third group.
Got: the run halts with "use run.batch_group as the row", which would be wrong here.
Cause: checks/rows.py takes every statistic with that row for a queue.

--spare-rows gives the tensor rows for datasets that are not in use. Those then get counts, and nothing warns.
--control skips the check `shared-rows`.
"""

from second_lab import *

SCRIPT = """
    import json, sys, time, torch, spareline

    if "--control" in sys.argv:
        spareline.skip_checks("shared-rows")
    torch.manual_seed(0)
    model, MEANS = torch.nn.Linear(4, 4), [0.0, 5.0, 9.0, 7.0][: 4 if "--spare-rows" in sys.argv else 2]

    def on_step(commit):
        with open("steps.jsonl", "a") as file:
            file.write(json.dumps([commit.groups, commit.stats["samples"].tolist()]) + "\\n")

    def step(batch):
        time.sleep(0.05)
        (loss := model(batch).square().mean()).backward()
        samples = torch.zeros(len(MEANS))
        samples[run.batch_id.group] = len(batch)
        run.step(loss, stats={"samples": samples})

    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.001), on_step=on_step)
    run.train(step, lambda it: torch.randn(2, 4) + MEANS[it.group], steps=100_000)
"""


def case(lab):
    def full():
        steps = map(json.loads, (lab.dir / "steps.jsonl").read_text().split("\n")[:-1])
        return [rows for groups, rows in steps if groups == 3]

    lab.write("train.py", SCRIPT)
    run = lab.start(
        "spareline", "run", "--coordinators", 1, "--dir", "r", "train.py", *sys.argv[1:]
    )
    lab.until_step(3, run)
    lab.steer("resize", "--groups", 3)
    wait(lambda: run.poll() is not None or len(full()) > 12)
    if "use run.batch_group" in run.log.read_text():
        return "the run halted for a count of each dataset's samples"
    if wrong := [it for it in need(full(), "the third group did not join") if any(it[2:])]:
        return f"a dataset that nobody reads has samples: {wrong[-1]}"


main(case)
