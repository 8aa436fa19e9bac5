"""After `resize`, the guide's recipe for a queue of all ranks adds two groups' features into one row.

Promise: PORTING.md, step 5: "A history or a queue that all ranks add to: pass a tensor of zeros with a row for each
         group as `stats`, and put this batch's values in the row `run.batch_id.group`." SUPPORT.md: groups can be added.
Trigger: that recipe, as for MoCo's queue of unit vectors, and `spareline resize --groups 3` from two groups.
Expected: three rows in each step, each of length 1. The script has spare rows for that.
Got: `batch_id.group` stays below 2, so two batches of a step share a row. The queue gets their sum. Nothing warns.

--control begins with three groups.
"""

from user_lab import *

SCRIPT = """
    import json, time, torch, spareline
    from torch.nn.functional import normalize

    torch.manual_seed(0)
    model = torch.nn.Linear(4, 4)
    model.register_buffer("queue", normalize(torch.randn(16, 4)))

    def after_update(commit):
        rows = commit.stats["keys"][commit.stats["keys"].any(1)]
        model.queue.copy_(torch.cat([rows, model.queue])[:16])
        with open("steps.jsonl", "a") as file:
            file.write(json.dumps([commit.step, [commit.groups, [round(it, 3) for it in rows.norm(dim=1).tolist()]]]) + "\\n")

    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01), on_step=after_update)

    def step(batch):
        time.sleep(0.1)
        key, keys = normalize(model(batch), dim=0), torch.zeros(8, 4)
        keys[run.batch_id.group] = key.detach()
        (loss := (model.queue @ key).logsumexp(0)).backward()
        run.step(loss, stats={"keys": keys})

    run.train(step, lambda _: torch.randn(4), steps=100_000)
"""


def case(lab):
    lab.write("train.py", SCRIPT)
    run = lab.start("spareline", "run", "--groups", 3 if CONTROL else 2, "--dir", "r", "train.py")
    lab.until_step(10, run)
    if not CONTROL:
        lab.steer("resize", "--groups", 3, "--wait")
    need(
        wait(lambda: len(lab.status().get("participants", ())) == 3), "the third group did not join"
    )
    lab.until_step(lab.status()["step"] + 20, run)
    lab.steer("stop", "--wait")
    lab.finish(run)
    steps = dict(map(json.loads, (lab.dir / "steps.jsonl").read_text().splitlines()))
    full = need(
        [rows for groups, rows in steps.values() if groups == 3], "no step had three groups"
    )
    print("lengths of the rows in the last steps of three groups:", full[-3:])
    if wrong := [it for it in full if it != [1, 1, 1]]:
        return f"in {len(wrong)} of {len(full)} steps, the queue got the sum of two groups' keys as one key"


main(case)
