"""A `hold` during an outage takes the whole outage out of the goodput and of `spareline_lost_seconds_total`.

Promise: CONFIGURATION.md:162, "Its goodput is the share of time not lost to stalls and absent groups."
Trigger: all workers are killed, and stay away for 20 s. The operator then gives `hold`, as RUNBOOK.md advises while machines are
         away, brings them back, and gives `resume`.
Expected: the 20 s before the hold stay lost.
Got: the page shows them until the hold, and about 100% ever after. The incident costs 0 s.

--control has the same outage without the hold.
"""

from user_lab import *

SCRIPT = """
    import os, time, torch, spareline

    while os.path.exists("away"):
        time.sleep(0.1)
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

    def step(batch):
        time.sleep(0.2)
        (loss := model(batch).square().mean()).backward()
        run.step(loss)

    run.train(step, lambda _: torch.randn(4, 4), steps=100_000)
"""


def case(lab):
    lab.write("train.py", SCRIPT)
    run = lab.start(
        "spareline", "run", "--coordinators", 1, "--min-groups", 2, "--dir", "r", "train.py"
    )
    page = lab.page(run)

    def show(when):
        it = json.loads(get(page + "/timeline"))
        print(
            f"{when}: goodput {it['goodput']:.1%}, {it['lost_s']:.1f} s lost; incidents cost {[round(i['cost_s'], 1) for i in it['incidents']]}"
        )
        return it

    lab.until_step(20, run)
    lab.write("away", "")
    lab.signal("h")
    time.sleep(20)
    during, step = show("in the outage"), lab.status()["step"]
    if not CONTROL:
        lab.steer("hold")
    (lab.dir / "away").unlink()
    if not CONTROL:
        need(
            wait(lambda: lab.status().get("host_counts", {}).get("ready_groups") == 2),
            "the workers did not return",
        )
        time.sleep(5)
        lab.steer("resume")
    lab.until_step(step + 5, run)
    after, counter = show("afterwards"), metrics(page)["lost_seconds_total"]
    if after["lost_s"] < during["lost_s"] / 2:
        return f"{during['lost_s']:.0f} s were lost, but the goodput is {after['goodput']:.1%}, and the metric has {counter:.1f} s"


main(case)
