"""Promise: D35, D138, B20. Exports pass over abandoned checkpoints, and a rewind survives any fault.
Trigger: `rewind` exits 0, with a warning, while the store is unmounted. The job is killed, and the store comes back.
Expected: `checkpoint export --store` gives the rewind's target or a later step, or refuses.
Got: it exits 0 without a warning, and gives the abandoned step.
"""

from record_lab import *

BODY = """
run = spareline.Run(model, optimizer, on_step=on_step)
def train_step(batch):
    (loss := loss_of(batch)).backward()
    run.step(loss)
run.train(train_step, loader, steps=5000)
"""


def case(folder, is_control):
    lab, saved = small_run(folder, is_control, BODY), []
    for _ in range(2):
        reach(lab, lab.told + 5)
        saved.append(int(lab.ask("checkpoint", "save", "--durable")["out"]))
    (mine,) = lab.store.iterdir()
    if not is_control:
        mine.rename(folder / "unmounted")
    assert (reply := lab.ask("rewind", "--to", saved[0]))["code"] == 0, reply
    lab.kill(*lab.nodes)
    if not is_control:
        (folder / "unmounted").rename(mine)
    reply = lab.ask("checkpoint", "export", "model.safetensors", "--store", lab.store)
    return verdict(
        reply["code"] == 0 and f"wrote step {saved[1]} " in reply["err"],
        f"after a rewind from {saved[1]} to {saved[0]}: {reply['err'].strip()}",
    )


main(case)
