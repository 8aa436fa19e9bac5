"""A run whose workers are killed in every step commits nothing for ever, and none of the project's alerts fires.

Promise: CONFIGURATION.md:166 offers deploy/alerts.yml as the rules for being on call. ERRORS.md:20: signals never halt
         a run, which retries without limit. So only an alert can call the operator.
Trigger: each worker gets SIGKILL in its update, as from the kernel when memory runs out, and is restarted.
Expected: a page within about two minutes, as for any other way of committing nothing.
Got: the state goes round paused and restoring, so no rule's `for` is reached. `lost_seconds_total` stays 0.

It needs `prometheus` on PATH, and takes four minutes. --control has a lasting error in place of the kills.
"""

from user_lab import *

SCRIPT = """
    import errno, os, sys, time, torch, spareline

    def after_update(commit):
        if os.path.exists("fault") and "--control" not in sys.argv:
            os.kill(os.getpid(), 9)

    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01), on_step=after_update)

    def step(batch):
        if os.path.exists("fault") and "--control" in sys.argv:
            raise OSError(errno.ENOSPC, "No space left on device")
        time.sleep(0.2)
        (loss := model(batch).square().mean()).backward()
        run.step(loss)

    run.train(step, lambda _: torch.randn(4, 4), steps=100_000)
"""


def case(lab):
    lab.write("train.py", SCRIPT)
    run = lab.start(
        "spareline", "run", "--coordinators", 1, "--dir", "r", "train.py", *sys.argv[1:]
    )
    page = lab.page(run)
    lab.until_step(20, run)
    prometheus = Prometheus(lab, page)
    lab.write("fault", "")
    began = time.time()
    while not (firing := prometheus.alerts()) and time.time() < began + 220 and run.poll() is None:
        time.sleep(1)
    if firing or run.poll() == 3:
        return print(f"after {time.time() - began:.0f} s:", firing or "the run has halted")
    now = metrics(page)
    need(now["last_commit_age_seconds"] > 200, "the run is not stuck")
    return (
        f"no alert after {now['last_commit_age_seconds']:.0f} s without a commit and {now['restores_total']:.0f} restores; "
        f"lost_seconds_total is {now['lost_seconds_total']:.1f}"
    )


main(case)
