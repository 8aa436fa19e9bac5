"""Promise: CHANGES.md, "no sample is lost or repeated" in a resize.
Trigger: `spareline resize --groups 3` in a run of two groups with `epochs=1`.
Got: the run finishes with status 0, and over a third of the samples were trained twice.
Cause: `epochs=` becomes a last step once, by the groups that the run began with.
Variant: `--shrink` goes from three groups to two, and passes.
"""

from tally_lab import *


def case(folder, is_control):
    before, after = (3, 2) if "--shrink" in sys.argv else (2, 3)
    body = "run.train(train_step, loader, epochs=1)"
    lab = counting_run(folder, is_control, body, machines=3, groups=before)
    reach(lab, 3)
    if not is_control:
        assert lab.ask("resize", "--groups", after, "--wait")["code"] == 0
    finish(lab)
    counts = times_trained(lab)
    text = f"of {len(counts)} samples, {counts.count(0)} were never trained and {counts.count(2)} twice"
    return verdict(set(counts) != {1}, f"the job exited 0 after its one epoch; {text}")


main(case)
