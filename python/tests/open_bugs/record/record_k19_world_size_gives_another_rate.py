"""Promise: D69, D90. A script that would train differently from DDP raises an error.
Trigger: the rate is scaled by WORLD_SIZE, and the script also prints `data_parallel_size()`.
    The control lacks that print, and is refused.
Expected: a refusal, or DDP's rate of 0.002 for two groups.
Got: it trains with 0.001.
"""

from record_lab import *

BODY = """
optimizer = torch.optim.SGD(model.parameters(), lr=0.001 * int(os.environ["WORLD_SIZE"]))
run = spareline.Run(model, optimizer, on_step=on_step)
def train_step(batch):
    (loss := model(torch.ones(8)).sum()).backward()
    run.step(loss)
run.train(train_step, loader, steps=5)
"""


def case(folder, is_control):
    lab = small_run(
        folder,
        is_control,
        ("" if is_control else "print(spareline.data_parallel_size())") + BODY,
        min_groups=2,
    )
    assert until(lambda: lab.told or not all(map(lab.alive, lab.machines)), 150)
    if not lab.told:
        assert (
            "WORLD_SIZE"
            in "".join((folder / "logs" / m).read_text() for m in lab.machines).split("Error")[-1]
        )
        return verdict(False, "the script is refused")
    rate = -said(lab, "applied")[0]["weights"][0]
    return verdict(abs(rate - 0.002) > 1e-6, f"step 1 used the rate {rate:.4f}; DDP's is 0.0020")


main(case)
