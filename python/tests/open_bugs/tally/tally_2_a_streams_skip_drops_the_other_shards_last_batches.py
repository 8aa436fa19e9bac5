"""Promise: DATA.md, "A run that finishes its epochs has trained on every sample that it would have
without faults, but for logged skips".
Trigger: a stream of three equal shards with `epochs=1`. Three batches of one shard give NaN.
Got: those three are skipped and logged. The last three batches of each other shard are never
trained either, and the log does not name them. With G groups a skip can so cost G - 1 sound batches.
Cause: `used_before` in `run_state/catching_up.rs` measures a stream's length without the skips of
the group that meets its end, and the other groups go only that far.
"""

from tally_lab import *

BODY = """
def scale(it):
    return float("nan") if not IS_CONTROL and it.group == 1 and it.batch in (5, 10, 15) else 1
def build(shard):
    return torch.utils.data.DataLoader(range(shard.index, SAMPLES, shard.count), batch_size=4)
run.train(train_step, spareline.Stream(build), epochs=1)
"""


def case(folder, is_control):
    lab = counting_run(folder, is_control, BODY, machines=3, groups=3)
    finish(lab)
    missed, skipped = times_trained(lab).count(0) // 4, skips(lab)
    return verdict(missed > skipped, f"{missed} batches were never trained, and {skipped} skipped")


main(case)
