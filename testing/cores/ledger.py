#!/usr/bin/env python3
"""Shows which suites, files and tests have held the cores for longest: ledger.py LEDGER"""

import os
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

_SHOWN = 20


class Entry(NamedTuple):
    """One line of the ledger, with tabs between the fields."""

    suite: str
    test: str
    #: In seconds since 1970.
    ended_at: float
    wall_s: float
    #: Cores times seconds.
    held_s: float
    #: The part of `held_s` in which the cores computed, less the user time under `nice`.
    busy_s: float


class Meter:
    """Adds up the time of the cores that a process holds."""

    def __init__(self) -> None:
        # Tests may change the environment.
        self._ledger, self._suite = os.getenv("CORES_LEDGER"), os.getenv("CORES_SUITE", "")
        self._cores: list[int] = []
        self._since = self._busy_before_s = 0.0
        self._wall_s = self._held_s = self._busy_s = 0.0

    def watch(self, cores: Iterable[int]) -> None:
        """These are the cores from now on."""
        now, busy_s = time.monotonic(), _busy_s_of_each_core()
        if self._cores:
            self._wall_s += now - self._since
            self._held_s += (now - self._since) * len(self._cores)
            self._busy_s += sum(busy_s[it] for it in self._cores) - self._busy_before_s
        self._cores, self._since = list(cores), now
        self._busy_before_s = sum(busy_s[it] for it in self._cores)

    def charge(self, test: str) -> None:
        """Writes the time since the last charge to the ledger, if there is one."""
        self.watch(self._cores)
        figures = time.time(), self._wall_s, self._held_s, self._busy_s
        self._wall_s = self._held_s = self._busy_s = 0.0
        if self._ledger:
            fields = self._suite, " ".join(test.split()), *(f"{it:.2f}" for it in figures)
            with open(self._ledger, "a") as ledger:
                ledger.write("\t".join(fields) + "\n")


def _busy_s_of_each_core() -> dict[int, float]:
    """A container may not show every core, and one that it hides counts as idle."""
    with open("/proc/stat") as file:
        rows = [line.split() for line in file if line.startswith("cpu")][1:]
    ticks_per_s = os.sysconf("SC_CLK_TCK")
    busy_s = {
        int(name.removeprefix("cpu")): (int(user) + int(system)) / ticks_per_s
        for name, user, _, system, *_ in rows
    }
    return defaultdict(float, busy_s)


def show(title: str, entries: list[Entry], key: Callable[[Entry], str]) -> None:
    groups = defaultdict(list)
    for entry in entries:
        groups[key(entry)].append(entry)
    totals = {name: sum(it.held_s for it in group) for name, group in groups.items()}
    print(f"{'cores x s':>9} {'busy':>5} {'tests':>5}  {title}")
    for name in sorted(totals, key=totals.__getitem__, reverse=True)[:_SHOWN]:
        busy = sum(it.busy_s for it in groups[name]) / (totals[name] or 1)
        print(f"{totals[name]:9.0f} {busy:5.0%} {len(groups[name]):5}  {name}")


def main(ledger: str) -> None:
    rows = [line.split("\t") for line in Path(ledger).read_text().splitlines()]
    entries = [Entry(suite, test, *map(float, figures)) for suite, test, *figures in rows]
    show("", entries, lambda _: "all")
    show("suite", entries, lambda it: it.suite)
    show("file", entries, lambda it: f"{it.suite} {it.test.partition('::')[0]}")
    show("test", entries, lambda it: f"{it.suite} {it.test}")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
