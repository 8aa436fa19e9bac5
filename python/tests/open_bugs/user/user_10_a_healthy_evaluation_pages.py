"""A healthy `run.evaluate` counts as a stall: it is an incident, it lowers the goodput, and a long one pages.

Promise: GUARANTEES.md:46, "An evaluation that makes progress is no failure". CONFIGURATION.md:162: goodput is the
         share of time not lost to stalls and absent groups.
Trigger: an evaluation that computes for 15 s, or with --prometheus for 150 s. There is no fault.
Expected: no incident and no warning of a stuck worker; no page.
Got: "no step has committed for 12 s; waiting for g0r0 on h0", for which the runbook says to kill that process;
     an incident without a cause; and with --prometheus, SparelineStepStuck fires.

--control has no evaluation.
"""

from user_lab import *

SCRIPT = """
    import sys, time, torch, spareline

    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

    def validate(index, count):
        for _ in range(batches := 1500 if "--prometheus" in sys.argv else 150):
            model(torch.ones(4)), time.sleep(0.1)
        return {"batches": batches}

    def step(batch):
        time.sleep(0.2)
        (loss := model(batch).square().mean()).backward()
        run.step(loss)

    if "--control" not in sys.argv:
        run.evaluate(validate, every=60)
    run.train(step, lambda _: torch.randn(4, 4), steps=100_000)
"""


def case(lab):
    lab.write("train.py", SCRIPT)
    run = lab.start(
        "spareline",
        "run",
        "--coordinators",
        1,
        "--min-groups",
        2,
        "--dir",
        "r",
        "train.py",
        *sys.argv[1:],
    )
    page = lab.page(run)
    lab.until_step(1, run)
    prometheus = "--prometheus" in sys.argv and Prometheus(lab, page)
    warning, alerts, end = None, set(), time.time() + 240
    while (status := lab.status())["step"] < 65:
        need(time.time() < end, "the evaluation did not end")
        warning = next((it for it in status["warnings"] if "no step has committed" in it), warning)
        alerts.update(prometheus.alerts() if prometheus else ())
        time.sleep(1)
    timeline = json.loads(get(page + "/timeline"))
    incidents = [round(it["cost_s"]) for it in timeline["incidents"] if it["cost_s"] > 10]
    print(
        f"goodput {timeline['goodput']:.1%}; incidents of {incidents} s; alerts {sorted(alerts)}; warning: {warning}"
    )
    if incidents or alerts:
        return f"a run without a fault has an incident of {incidents} s and the alerts {sorted(alerts)}"


main(case)
