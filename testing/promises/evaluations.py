"""What `run.evaluate` promises.

In train.py, each share returns a hash of its rank's weights, at its own index of a tensor of zeros.
So the total shows a share that is missing, counts twice, or has seen other weights.
"""

from collections import defaultdict


def check(judge, slices):
    every, ranks = judge.plan["evaluate"]["every"], judge.plan["run"]["hosts_per_group"]
    tried = defaultdict(set)
    for e in judge.kinds["share"]:
        tried[e["updates"], e["index"]].add(e["pid"])
    may_be_given_up = {updates for (updates, _), pids in tried.items() if len(pids) >= 3}
    for e in judge.kinds["commit"] + judge.kinds["repeat"] + judge.kinds["applied"]:
        # `on_step` gets the total of the step before.
        promise, back = ("D91", 1) if e["kind"] == "applied" else ("D90", 0)
        step, updates, total = e["step"] - back, e["updates"] - back, e["evaluations"][back]
        if (step, 0) not in slices:
            continue
        if updates == 0 or updates % every:
            if total is not None:
                judge.check(promise, False, e, f"step {step} has an evaluation that is not due")
        elif total is None:
            judge.check(promise, updates in may_be_given_up, e, f"step {step} has no evaluation")
        else:
            parts = judge.plan["evaluate"]["parts"]
            count = parts * ranks if parts else len(total["weights"])
            due = [int(slices[step, index % ranks][:8], 16) for index in range(count)]
            judge.check(
                promise,
                count and total == {"weights": due, "counts": count * count},
                e,
                f"step {step} has the total {total}, and the replay's shares are {due}",
            )


# Ways to doctor a record that has evaluations, for `check.py --self-test`.


def last(record, kind, back):
    found = [e["evaluations"] for e in record if e["kind"] == kind and e["evaluations"][back]]
    return found[-1][back]["weights"]


def count_twice(record):
    last(record, "commit", 0)[0] *= 2


DOCTORS = [
    ("D90", "a share counts twice", count_twice),
    ("D90", "a share is lost", lambda r: last(r, "commit", 0).pop()),
    ("D91", "on_step gets another total", lambda r: last(r, "applied", 1).pop()),
]
