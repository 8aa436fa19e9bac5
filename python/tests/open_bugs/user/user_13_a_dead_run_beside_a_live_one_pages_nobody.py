"""If Prometheus scrapes two runs as the rules' header says, the loss of one whole run fires no alert.

Promise: deploy/alerts.yml:1, "Scrape /metrics on every coordinator, as the job `spareline`". Its rules are by `run`.
Trigger: two runs with different names. All processes of one are killed.
Expected: SparelineCoordinatorsGone pages after a minute.
Got: nothing. That rule takes the maximum of `up` over both runs, and the dead run's own series have gone.

It needs `prometheus` on PATH. --control scrapes only the run that is killed.
"""

from user_lab import *

SCRIPT = """
    import time, torch, spareline

    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

    def step(batch):
        time.sleep(0.5)
        (loss := model(batch).square().mean()).backward()
        run.step(loss)

    run.train(step, lambda _: torch.randn(4, 4), steps=100_000)
"""


def case(lab):
    lab.write("train.py", SCRIPT)
    names = ["r"] if CONTROL else ["r", "other"]
    runs = [
        lab.start(
            "spareline", "run", "--coordinators", 1, "--run-name", it, "--dir", it, "train.py"
        )
        for it in names
    ]
    lab.until_step(5, runs[0])
    prometheus = Prometheus(lab, *map(lab.page, runs))
    need(
        wait(
            lambda: (
                len(prometheus.ask("query?query=spareline_committed_step")["result"]) == len(runs)
            )
        ),
        "not scraped",
    )
    lab.end(runs[0])
    if firing := wait(prometheus.alerts, 120):
        return print("firing:", firing)
    return f"120 s after all processes of the run `r` died, no alert fires; pending: {prometheus.alerts('pending')}"


main(case)
