"""Promise: B4, B22, D16, D24. A save or a stop that exits 0 has the last step on two workers.
Trigger: a run without a store is held and saved. The two machines with that checkpoint are lost with their
    disks. A third group keeps the state. The operator then gives `checkpoint save` and `stop --wait`.
    In the control, no machine is lost.
Expected: both fail, because no second copy can be made.
Got: both exit 0 with the step on one disk. The stop does so after its own save has timed out.
"""

from record_lab import *

BODY = """
run = spareline.Run(model, optimizer, on_step=on_step)
def train_step(batch):
    (loss := loss_of(batch) * noise()).backward()
    run.step(loss)
run.train(train_step, loader, steps=5000)
"""


def case(folder, is_control):
    lab = small_run(folder, is_control, BODY, machines=3, groups=3, store=False)
    reach(lab, 20)
    assert lab.ask("hold", "--wait")["code"] == 0
    step = int(lab.ask("checkpoint", "save")["out"])
    holders = lambda: [
        m for m in lab.machines if any(lab.disk(m).glob(f"**/step-{step}.*.safetensors"))
    ]
    assert len(lost := holders()) == 2, lost
    if not is_control:
        lab.kill(*lost)
        for machine in lost:
            lab.swap_disk(machine, "empty")
    time.sleep(15)
    print("status:", lab.status["summary"], lab.status["warnings"])
    save = lab.ask("checkpoint", "save", "--timeout-s", 20)
    after_save = holders()
    stop = lab.ask("stop", "--wait", limit=150)
    print(
        "replies:",
        repr(save["out"] + save["err"]),
        repr(stop["err"]),
        f"after {stop['t'] - stop['t0']:.0f} s",
    )
    return verdict(
        (save["code"] == 0 and len(after_save) < 2) or (stop["code"] == 0 and len(holders()) < 2),
        f"`save` exited {save['code']} with step {step} on {after_save}; `stop --wait` exited {stop['code']} with it on {holders()}",
    )


main(case)
