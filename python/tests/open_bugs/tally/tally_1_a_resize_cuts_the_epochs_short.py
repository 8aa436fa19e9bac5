"""Promise: DATA.md, "A run that finishes its epochs has trained on every sample", and CHANGES.md,
"no sample is lost or repeated" in a resize.
Trigger: `spareline resize --groups 2` in a run of three groups with `epochs=1`.
Got: the run finishes with status 0, and about a quarter of the samples were in no step.
Cause: `epochs=` becomes a last step once, by the groups that the run began with. `missed_batches`
in `run_state/catching_up.rs` counts only the batches that the steps at each size would have had.
Variant: `--grow` goes from two groups to three, and trains a third of the samples twice.
"""

from tally_lab import *


def case(folder, is_control):
    before, after = (2, 3) if "--grow" in sys.argv else (3, 2)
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
