"""An outage in the step function still gets sound batches skipped, if a cache has the control batch.

Promise: docs/BAD-DATA.md: when no group has a sound result, a batch is skipped only if other batches
    work. D52 (docs/DATA.md:3): a fault loses no sample.
Trigger: the step function asks a service about each sample, and keeps the answers in a cache. The
    service is away for 25 s, with `step_retry_s = 5` to save time. The data is a stream, whose control
    is a warm-up batch. With `--last` it is a DataLoader, and the outage meets the last step, whose
    control is a batch that has been trained. In `--control` the script has no cache.
Expected: nothing is skipped.
Got: the cache serves the control, so sound batches are skipped, and the job exits 0 without them.
"""

import sys

from batches_lab import NotSetUp, main

SCRIPT = """
import functools

def ask_service(sample):
    if sample >= int(sys.argv[3]) and not os.path.exists(OUT + "/repaired"):
        open(OUT + "/outage", "a").close()
    if os.path.exists(OUT + "/outage") and not os.path.exists(OUT + "/repaired"):
        raise ConnectionRefusedError("the teacher is away")

if sys.argv[2] == "cached":
    ask_service = functools.cache(ask_service)

def build(shard):
    return (torch.arange(it, it + 4) for it in range(4 * shard.index, N, 4 * shard.count))

loader = torch.utils.data.DataLoader(range(240), batch_size=4)
data = spareline.Stream(build) if sys.argv[1] == "stream" else loader
end = {"steps": 30} if sys.argv[1] == "stream" else {"epochs": 1}
train(data, in_step=lambda ids: [ask_service(it) for it in ids.tolist()], **end)
"""


def case(lab, control):
    kind, first = ("loader", 232) if "--last" in sys.argv else ("stream", 160)
    flags = "--groups 2 --min-groups 2 --spares 0 --set timeouts.step_retry_s=5"
    job = lab.start(flags, kind, "plain" if control else "cached", first)
    lab.until("the outage", (lab.out / "outage").exists)
    lab.watch(lambda: False, 25)
    (lab.out / "repaired").touch()
    if lab.wait(job):
        raise NotSetUp(lab.tail())
    trained = {i for it in lab.steps().values() for i in it["ids"]}
    if lost := sorted(set(range(240)) - trained):
        return f"the job exited 0 without the sound samples {lost}; it skipped {lab.skips()}"


main(SCRIPT, case)
