"""Promise: a checkpoint that cannot be read "stays in the store and holds up nothing" (docs/CHECKPOINTS.md).
Trigger: a look at the manifests of the two newest checkpoints gives an error. An older one and the run's record can
    be read, and the store takes writes. In the control, only the newest manifest gives the error.
Expected: new checkpoints reach the store.
Got: none does, so those two stay the newest for ever.
"""

from sums_lab import *


def case(folder, is_control):
    lab = small_run(folder, is_control, NOISY, checkpoint_every_steps=0, keep_last_checkpoints=3)
    reach(lab, 3)
    for _ in range(3):
        assert lab.ask("checkpoint", "save", "--durable")["code"] == 0
        time.sleep(1)
    for path in sorted(lab.store.glob("*/step-*/manifest.json"))[-1 if is_control else -2 :]:
        path.unlink()
        path.symlink_to(path.name)  # ELOOP stands for EIO.
    code = lab.ask("checkpoint", "save", "--durable", limit=30)["code"]
    return verdict(code != 0, f"`save --durable` gave {code}; warnings: {lab.status['warnings']}")


main(case)
