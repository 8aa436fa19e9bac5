"""Promise: BAD-DATA.md, "Loss spikes": "Its batches are first recomputed, since one faulty machine
could be the cause", and DATA.md, "a fault neither loses nor repeats a sample".
Trigger: `loss_spike_factor = 1.5`, a constant global batch, and one of three groups is down. One
single pass over the absent group's batch comes out three times too large.
Got: all three sound batches of that step are skipped, and no machine is named.
Cause: `skip_step` in `verification/review/mod.rs` asks only for `sampling::missing_links`, which has
the participants' own batches. It lacks a stand-in's, a made-up one, and that of a lone group.
Variants: `--alone` has an elastic run whose second group is down. `--own` spoils a present group's
own batch, which is recomputed and kept.
"""

from tally_lab import *

BODY = """
def scale(it):
    if (it.group, it.batch) == (GROUP, 22) and has("spoil", "once"):
        os.unlink(f"{FOLDER}/orders/once.spoil")
        note("spoilt")
        return 3
    return 1
run.train(train_step, loader, steps=28)
"""


def case(folder, is_control):
    is_alone = "--alone" in sys.argv
    run = {"groups": 2} if is_alone else {"groups": 3, "global_batch": "constant"}
    run["checks.loss_spike_factor"] = 1.5
    absent = run["groups"] - 1
    body = f"GROUP = {0 if is_alone or '--own' in sys.argv else absent}" + BODY
    lab = counting_run(folder, is_control, body, machines=run["groups"], **run)
    reach(lab, 2)
    lab.kill(next(name for name, slot in lab.slots().items() if slot[0] == absent).split("-")[0])
    assert lab.told < 20
    if not is_control:
        lab.order("once", "spoil")
    finish(lab)
    assert is_control or len(said(lab, "spoilt")) == 1
    skipped = skips(lab)
    return verdict(skipped, f"{skipped} sound batches were skipped")


main(case)
