"""Promise: DATA.md, "a fault neither loses nor repeats a sample", and CHECKPOINTS.md, "No sample is
lost" in a rollback, whose newest abandoned checkpoint is pinned so that it can be undone.
Trigger: a stream with `epochs=1`. A group sits out, and makes its batches up. The job is then rolled
back on other machines. When the first ones return, an operator rewinds to the pinned checkpoint.
Got: status 0. For each made-up batch one batch is trained twice, and one at the stream's end never.
Cause: `spend_batches_of` in `run_state/kept_batches.rs` marks one batch of each group in each revived
step, although a step that makes batches up has several. And `used_before` in `catching_up.rs` does
not count the batches that are passed over, so the stream ends early for that group.
"""

from tally_lab import *

BODY = """
def scale(it):
    return noise()
def build(shard):
    return torch.utils.data.DataLoader(range(shard.index, SAMPLES, shard.count), batch_size=4)
run.train(train_step, spareline.Stream(build), epochs=1)
"""


def case(folder, is_control):
    def tell(*words):
        assert (reply := lab.ask(*words))["code"] == 0, reply
        return reply["out"]

    lab = counting_run(folder, is_control, BODY, 4, store=False, checkpoint_every_steps=0)
    reach(lab, 2)
    first = [name.split("-")[0] for name in lab.slots()]
    lab.kill(*(others := [m for m in lab.machines if m not in first]))
    if not is_control:
        step = lab.told
        lab.pause(first[1])
        assert until(lambda: lab.told >= step + 3, 60)
        lab.wake()
    reach(lab, 22)
    saved = int(tell("checkpoint", "save"))
    lab.kill(*first)
    lab.start(*others)
    assert until(lambda: lab.ask("roll-back")["code"] == 0, 60, 0.5)
    assert until(lambda: lab.status.get("redone_steps"), 120), trim(lab.status)
    tell("hold", "--wait")
    lab.start(*first)
    assert until(lambda: lab.ask("rewind", "--to", saved)["code"] == 0, 120, 1)
    tell("resume")
    finish(lab)
    rewind = next(it["step"] for it in lab.log() if "rewound_to" in it)
    steps = {e["step"]: e["seen"] for e in said(lab, "applied") if not saved < e["step"] <= rewind}
    counts = [sum(it) for it in zip(*steps.values())]
    text = f"of {len(counts)} samples, {counts.count(0)} were never trained and {counts.count(2)} twice"
    return verdict(set(counts) != {1}, text)


main(case)
