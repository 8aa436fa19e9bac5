"""With `--coordinators "a:1, b:2"`, every address after the first is one that never resolves.

Promise: input is either understood or refused with its cause (docs/ERRORS.md).
Cause: the blank stays in the address, and names are looked up only at each dial.
Variants: `http://a:1`. The control has no blanks.
"""

import time

from operator_lab import CONTROL, Cluster, main


def case(lab):
    run = Cluster(lab)
    run.begin()
    run.kill("c0")
    time.sleep(3)
    addresses = ("," if CONTROL else ", ").join(run.addresses.values())
    status, text = lab.cli("status", "--coordinators", addresses)
    return status and f"two of three coordinators run, and `status` says {text[:300]!r}"


main(case)
