"""Reproductions of bugs in the exchange and the process groups: cases.py [--list] [NAME...]

Run it from the project's root. It exits 1 if a bug shows, 2 if a case could not be set up, and else 0.
Cases on the fake GPU need what testing/fakegpu/run needs. KEEP=1 keeps the folders.
"""

import sys

sys.dont_write_bytecode = True

import torch
from lab import Lab

# A busy machine must not evict anybody.
CALM = "--coordinators 1 " + " ".join(
    f"--set timeouts.{key}=3" for key in ("heartbeat_min_s", "blocking_min_s", "late_min_s")
)
CASES = {}


def case(function):
    """A case returns whether the bug shows, and what it saw."""
    CASES[function.__name__.replace("_", "-")] = function
    return function


def was_refused(lab):
    """A refusal comes before the first commit, and says what to do."""
    return (
        lab.launcher.poll() not in (None, 0)
        and lab.step() == 0
        and "spareline.BadInput" in lab.output()
    )


@case
def unbatched_sends():
    """Schedule1F1B on NCCL. The bug shows only if the PyTorch on PATH is 2.11."""
    with Lab(gpu=True) as lab:
        lab.start(f"--groups 1 --hosts-per-group 2 {CALM}", "one_f_one_b.py")
        lab.need(
            "the hosts had joined",
            lambda: lab.has_ended() or len(lab.status().get("hosts", [])) == 2,
        )
        status = lab.finish(75)
        is_sound = status == 0 or was_refused(lab)
        return not is_sound, f"PyTorch {torch.__version__}: {lab.step()} of 5 steps, exit {status}"


def main(names):
    if names == ["--list"]:
        for name, function in CASES.items():
            print(f"{name}: {function.__doc__}")
        return 0
    outcomes = set()
    for name in names or CASES:
        try:
            is_bug, seen = CASES[name]()
            outcome = "BUG" if is_bug else "ok"
        except Exception as error:
            outcome, seen = "NOT SET UP", " ".join(repr(error).split())
        outcomes.add(outcome)
        print(f"{name}: {outcome}: {seen}", flush=True)
    return 1 if "BUG" in outcomes else 2 if "NOT SET UP" in outcomes else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
