"""From `resume` until the next commit, the status and the metrics take a stuck run for a healthy one.

Promise: RUNBOOK.md, "A step does not finish": a warning names the worker that the run waits for. CONFIGURATION.md:162:
         goodput is the share of time not lost to stalls. deploy/alerts.yml: SparelineStepStuck pages.
Trigger: `hold`, planned work that leaves a disk full, `resume`. Each pass then raises ENOSPC, which the run retries.
Expected: as without the hold: `spareline_last_commit_age_seconds` rises, the goodput falls, and there is an incident.
Got: that metric is absent, so the alert cannot fire. The goodput stays at 100% with no incident, also afterwards.

--prometheus waits 170 s, and asks a real Prometheus with the project's rules. --hang makes the passes hang instead.
--control has the same fault without a hold.
"""

from user_lab import *

SCRIPT = """
    import errno, os, sys, time, torch, spareline

    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

    def step(batch):
        while os.path.exists("fault") and not run.is_warmup_pass:
            if "--hang" not in sys.argv:
                raise OSError(errno.ENOSPC, "No space left on device")
            time.sleep(1)
        time.sleep(0.2)
        (loss := model(batch).square().mean()).backward()
        run.step(loss)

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
    lab.until_step(20, run)
    prometheus = "--prometheus" in sys.argv and Prometheus(lab, page)
    if not CONTROL:
        lab.steer("hold", "--wait")
    lab.write("fault", "")
    if not CONTROL:
        lab.steer("resume")
    time.sleep(2)
    step = lab.status()["step"]
    time.sleep(seconds := 170 if prometheus else 25)
    status, age = lab.status(), metrics(page).get("last_commit_age_seconds")
    need(status["step"] == step, "the run is not stuck")
    print(
        f"{seconds} s without a commit: {status['state']}, warnings {status['warnings']}, last_commit_age_seconds {age}"
    )
    if prometheus:
        print("firing:", prometheus.alerts())
    (lab.dir / "fault").unlink()
    lab.until_step(step + 3, run)
    timeline = json.loads(get(page + "/timeline"))
    print(
        f"afterwards: goodput {timeline['goodput']:.1%}, {timeline['lost_s']:.1f} s lost, {len(timeline['incidents'])} incidents"
    )
    if age is None or timeline["lost_s"] < seconds / 2:
        return f"a stall of {seconds} s had the age {age} in the metrics, and the goodput is {timeline['goodput']:.1%}"


main(case)
