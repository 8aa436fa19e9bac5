"""While a group of a balanced run is out, the lost time, the batches and the lateness of machines are all wrong.

Promise: CONFIGURATION.md:162, goodput is "the share of time not lost to stalls and absent groups".
         RUNBOOK.md, "A bad machine": `LATE` ranks the machines to cordon. DATA.md:53: such a step has all batches.
Trigger: `global_batch = "balanced"`, four groups with one micro-batch each, one of them frozen.
Expected: steps take twice as long, so half of the time is lost. Each step has 4 batches. No machine is slow.
Got: a quarter is counted as lost, each step counts 3 batches, and a healthy stand-in is over 40% late.

--control has the default global batch, for which all three figures are right.
"""

from user_lab import *

SCRIPT = """
    import time, torch, spareline

    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.001))

    def step(microbatches):
        total = 0
        for each in microbatches:
            time.sleep(0.2)
            (loss := model(each).square().sum()).backward()
            total += loss.detach()
        run.step(total, divide_by=len(microbatches))

    run.train(step, lambda _: spareline.Microbatches([torch.randn(4, 4)]), steps=100_000)
"""


def case(lab):
    lab.write("train.py", SCRIPT)
    mode = "elastic" if CONTROL else "balanced"
    run = lab.start(
        "spareline",
        "run",
        "--coordinators",
        1,
        "--groups",
        4,
        "--set",
        f"global_batch={mode}",
        "--dir",
        "r",
        "train.py",
    )
    page = lab.page(run)
    lab.until_step(40, run)
    need(wait(lambda: metrics(page)["groups_training"] == 4), "not all groups train")
    usual_s = metrics(page)["step_duration_seconds"]
    lab.signal("h3", signal.SIGSTOP)
    time.sleep(5)
    before = metrics(page)
    time.sleep(15)
    after = metrics(page)
    rise = lambda name: after[name] - before[name]
    batches = 3 if CONTROL else 4
    really = 1 - rise("committed_step") * batches / 4 * usual_s / rise("watched_seconds_total")
    shown, counted = (
        rise("lost_seconds_total") / rise("watched_seconds_total"),
        rise("batches_total") / rise("committed_step"),
    )
    print(lab.steer("log"), lab.steer("hosts"), sep="\n")
    figures = f"lost {really:.0%}, shown {shown:.0%}; {batches} batches a step, shown {counted:.1f}; lateness {after['lateness_ratio']:.0%}"
    print(figures)
    if really - shown > 0.15 or abs(counted - batches) > 0.5 or after["lateness_ratio"] > 0.25:
        return figures


main(case)
