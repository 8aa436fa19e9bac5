"""With a constant global batch, one batch that crashes gets a sound batch of another group skipped, or is never skipped.

Promise: D130 (docs/BAD-DATA.md): a batch that ends its process is skipped once *it* has also failed on
    other machines. D52: a fault loses no sample.
Trigger: `global_batch = "constant"`, two groups, `epochs=1`. Batch 20 of group 1 segfaults at the start of the
    step function. `--spares` adds two spares. The control is elastic.
Expected: that batch is skipped, and no other.
Got: group 0 stands in and crashes, which counts against its own batch 20. Without spares neither batch
    is proven bad, and the run restores again and again. With them, the sound batch of group 0 is
    skipped too, in about one run of four.
"""

import sys

from batches_lab import NotSetUp, constant_unless, main

SCRIPT = """
import ctypes, resource

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

def decode(ids):
    if 164 in ids:
        record("crash")
        ctypes.string_at(0)

train(torch.utils.data.DataLoader(range(12_000), batch_size=4), pause=0.5, in_step=decode, epochs=1)
"""


def case(lab, control):
    spares = 2 if "--spares" in sys.argv else 0
    lab.start(f"--groups 2 --spares {spares} {constant_unless(control)}")
    lab.until("the crash", lambda: lab.records("crash"))

    def is_past_it():
        return any(180 in it["ids"] for it in lab.records())

    def sound_skips():
        return [it for it in lab.skips() if it.endswith("g0")]

    lab.watch(lambda: is_past_it() or sound_skips(), 90)
    crashes, restores = len(lab.records("crash")), lab.status().get("restores")
    if sound_skips():
        return f"the sound {sound_skips()[0]} was skipped, after {crashes} crashes and {restores} restores"
    if not lab.skips() and crashes >= 7:
        return f"after {crashes} crashes and {restores} restores, the run is still at step {max(lab.steps())}"
    if not lab.skips():
        raise NotSetUp(lab.tail())


main(SCRIPT, case)
