"""After a stop and a resume, the page still covers the earlier steps, but their outages have cost nothing.

Promise: CONFIGURATION.md:162, "Its goodput is the share of time not lost to stalls and absent groups."
Trigger: all workers are killed, and stay away for 15 s. Later the run is stopped, and the same command resumes it.
Expected: the outage is still counted, as the batches from before it are.
Got: the goodput is about 100%.

--control has no stop.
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
    run = lab.start(*(command := ("spareline", "run", "--min-groups", 2, "--dir", "r", "train.py")))

    def show(when):
        it = json.loads(get(lab.page(run) + "/timeline"))
        print(
            f"{when}: {it['batches']} batches, goodput {it['goodput']:.1%}, {it['lost_s']:.1f} s lost in {it['watched_s']:.1f} s"
        )
        return it

    lab.until_step(20, run)
    lab.write("away", "")
    lab.signal("h")
    time.sleep(15)
    (lab.dir / "away").unlink()
    lab.until_step(40, run)
    before = show("before")
    if not CONTROL:
        lab.steer("stop", "--wait")
        lab.finish(run)
        run = lab.start(*command)
    lab.until_step(60, run)
    after = show("afterwards")
    if after["batches"] >= 120 and after["lost_s"] < before["lost_s"] / 2:
        return f"the same steps had lost {before['lost_s']:.0f} s, and now {after['lost_s']:.1f} s"


main(case)
