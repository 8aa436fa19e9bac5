"""While the store's mount hangs, `checkpoint list` and `export` hang without a word, although the run answers.

Promise: the checkpoint commands ask the live run, and the workers' disks are a tier of their own.
A store that fails costs only time. An export from the disks is how an operator gets the weights out meanwhile.

Every call on the store blocks, as on a hard NFS mount whose server is away. The run trains and saves on.

--control: every call on the store fails with EIO instead.
"""

from concurrent.futures import ThreadPoolExecutor

from history_lab import *

BODY = """
run = spareline.Run(model, optimizer, on_step=on_step)
def step(batch):
    loss = loss_of(batch)
    loss.backward()
    run.step(loss)
run.train(step, loader, steps=5000)
"""


def case(folder, is_control):
    lab = small_run(folder, is_control, BODY)
    reach(lab, 5)
    lab.dead_disk("store", errno=5 if is_control else 0)
    assert lab.ask("checkpoint", "save")["code"] == 0
    commands = [["list"], ["export", folder / "out" / "model.safetensors"]]
    replies = ThreadPoolExecutor().map(
        lambda words: lab.ask("checkpoint", *words, limit=60), commands
    )
    codes = {reply["verb"]: reply["code"] for reply in replies}
    return verdict(
        None in codes.values(),
        f"exit codes after at most 60 s, with the run at step {lab.told}: {codes}",
    )


main(case)
