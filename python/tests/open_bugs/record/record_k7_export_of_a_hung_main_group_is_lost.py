"""Promise: D85. Code after a step runs at least once.
Trigger: the main process hangs after one step, just before its export, and is then killed.
    In the control it dies there at once.
Expected: the next main group exports that step.
Got: nobody does, and the status has no warning of it.
"""

from record_lab import *

BODY = """
run = spareline.Run(model, optimizer, on_step=on_step)
def train_step(batch):
    (loss := loss_of(batch)).backward()
    if (commit := run.step(loss)) and commit.step % 10 == 0 and run.is_main:
        if has("fail", "main"):
            os.unlink(f"{FOLDER}/orders/main.fail")
            note("failing", step=commit.step)
            os.kill(os.getpid(), 9) if IS_CONTROL else time.sleep(1000)
        with run.evaluating():
            note("exported", step=commit.step)
run.train(train_step, loader, steps=5000)
"""


def case(folder, is_control):
    lab = small_run(folder, is_control, BODY)
    reach(lab, 115 if not is_control and "--late" in sys.argv else 12)
    lab.order("main", "fail")
    failing = until(lambda: said(lab, "failing"), 60)[0]
    assert until(lambda: lab.told > failing["step"] + 2, 90)
    lab.send(signal.SIGKILL, [failing["pid"]])
    reach(lab, failing["step"] + 22)
    steps = sorted({e["step"] for e in said(lab, "exported")})
    return verdict(
        failing["step"] not in steps,
        f"the main process failed after step {failing['step']}; exported: {steps}; "
        f"warnings: {lab.status['warnings']}",
    )


main(case)
