"""Lets the ranks of a group that is catching up find out whether they all wait at the same step.

A collective cannot answer that, because a rank that has nothing to apply would never enter it. So
the ranks vote in the store of rank 0. Each attempt gets one verdict, which all of its voters see.
A rank that gives up a step says so, and no other then waits for that step in a later attempt.
"""

import time

import torch.distributed as dist

_TOGETHER, _APART = "together", "apart"
_POLL_S = 0.002


def all_wait_at(store: dist.Store, step: int, ranks: int, patience_s: float) -> bool:
    deadline = time.monotonic() + patience_s
    attempt = int(store.compare_set("attempt", "", "0"))
    verdict, given_up = f"{attempt}/verdict", f"given_up/{step}"
    if int(store.compare_set(f"{attempt}/step", "", str(step))) != step:
        store.compare_set(verdict, "", _APART)
    elif store.add(f"{attempt}/arrived", 1) == ranks:
        store.compare_set(verdict, "", _TOGETHER)
    while not (store.check([verdict]) or store.check([given_up])) and time.monotonic() < deadline:
        time.sleep(_POLL_S)
    is_together = store.compare_set(verdict, "", _APART).decode() == _TOGETHER
    if not is_together:
        store.set(given_up, "")
    store.compare_set("attempt", str(attempt), str(attempt + 1))
    return is_together
