"""Draws a cluster of an odd shape and a storm of faults for it."""

import random

from cases import Case, case, fault
from pileups import (
    COMMANDS,
    changes,
    extreme,
    lasting,
    meddling,
    narrow_link,
    pile_up,
    slow_recovery,
)
from watch import Intervention

STORM_S = 14
SEEDS_PER_FAMILY = 100_000
ACTIONS = 3 * ["kill"] + 2 * ["pause"] + 2 * ["isolate"]
ACTIONS += ["hang", "slow", "nan", "flip", "corrupt", "disk-full", "drain", "store-down"]
HOST_TARGETS = ["any-host", "any-host", "any-host", "any-domain", "any-spare", "r0", "g0"]
COORDINATOR_TARGETS = ["leader", "follower", "any-coordinator"]


def random_storm(draw: random.Random, has_spares: bool, coordinators: int) -> dict:
    do = draw.choice(ACTIONS)
    storm = {"from_s": 0, "to_s": STORM_S, "mean_gap_s": draw.choice([2, 4, 8]), "do": do}
    targets = [t for t in HOST_TARGETS if has_spares or t != "any-spare"]
    if do in ("kill", "pause", "isolate", "disk-full"):
        targets += [t for t in COORDINATOR_TARGETS if coordinators > 1 or t != "follower"]
        targets += ["all-hosts", "everything"]
    if do == "nan":
        targets = ["any-host"]
    if do != "store-down":
        storm["target"] = draw.choice(targets)
    if do not in ("flip", "corrupt"):
        storm["for_s"] = draw.choice([0.1, 0.7, 2, 5])
    # Old and empty disks on a majority of the coordinators are beyond the promises.
    if do == "kill" and storm["target"] in [*HOST_TARGETS, "all-hosts"]:
        storm["disk"] = draw.choice(["kept", "empty", "old"])
    if do == "isolate":
        storm["one_way"] = draw.random() < 0.4
        if draw.random() < 0.4:
            storm["from"] = [draw.choice(["any-host", "leader", "g0", "r0"])]
    if do == "slow":
        storm["factor"] = draw.choice([1.5, 3, 20])
    return storm


def large_case(seed: int) -> Case:
    """Enough groups and spares to ride out faults that come singly, and last."""
    draw = random.Random(seed)
    storms = [random_storm(draw, True, 3) for _ in range(6)]
    for storm in storms:
        storm["mean_gap_s"] = draw.choice([5, 10])
        if storm.get("target") in ("r0", "all-hosts", "everything"):
            storm["target"] = "any-domain"
        if "for_s" in storm:
            storm["for_s"] = draw.choice([1, 5, 12, 60])
        if "for_s" in storm and storm.get("target") in COORDINATOR_TARGETS:
            storm["for_s"] = min(storm["for_s"], 5)
    groups = draw.randint(6, 9)
    return case(
        f"large-{seed}",
        *storms,
        seed=seed,
        seconds=STORM_S + 35,
        groups=groups,
        min_groups=groups // 2 + 1,
        hosts_per_group=4,
        hosts_per_domain=draw.choice([2, 4]),
        spares_per_domain=draw.choice([1, 2]),
        relays=draw.random() < 0.25,
        parameters=100_003,
        compute_ms=draw.choice([200, 500]),
        resync_mbit=draw.choice([0, 2]),
    )


def small_case(seed: int) -> Case:
    draw = random.Random(seed)
    groups, ranks = draw.choice([2, 2, 3, 3, 4, 5]), draw.choice([1, 2, 2, 3])
    spares, coordinators = draw.choice([0, 1, 1, 2]), draw.choice([1, 3, 3, 3, 5])
    storms = [random_storm(draw, spares > 0, coordinators) for _ in range(draw.randint(1, 4))]
    # One machine or group may be lost for good in the middle of it all.
    how, whom = draw.choice(["kill", "kill", "pause", "hang"]), draw.choice(["any-host", "d0"])
    losses = [fault(draw.randrange(STORM_S), how, whom)] if draw.random() < 0.4 else []
    return case(
        f"random-{seed}",
        *storms,
        *losses,
        seed=seed,
        seconds=STORM_S + 20,
        coordinators=coordinators,
        groups=groups,
        min_groups=draw.randint(1, groups),
        hosts_per_group=ranks,
        hosts_per_domain=ranks if spares > 1 else draw.choice([1, ranks]),
        spares_per_domain=spares,
        borrow_spares=draw.random() < 0.8,
        spare_warmup_s=draw.choice([0, 0, 0, 1]),
        link_mbit=draw.choice([0, 0, 0, 50]),
        resync_mbit=draw.choice([0, 0, 10]),
        store_mbit=draw.choice([0, 0, 5]),
        parameters=draw.choice([2, 101, 10_007, 100_003]),
        compute_ms=draw.choice([40, 100, 100, 250, 700]),
        jitter=draw.choice([0, 0.05, 0.5]),
        every_steps=draw.choice([1, 3, 10, 40]),
    )


def changes_in_a_storm(seed: int) -> Case:
    drawn, draw = small_case(seed), random.Random(-seed)
    drawn.scenario["name"] = f"stormy-changes-{seed}"
    drawn.scenario["checkpoint"]["stored_sums"] = draw.choice(["auto", "sync", "off"])
    drawn.interventions = [
        Intervention(round(draw.uniform(1, STORM_S), 2), draw.choice(COMMANDS), "operator")
        for _ in range(draw.randint(3, 8))
    ]
    return drawn


def blocks_and_slow_machines(seed: int) -> Case:
    draw = random.Random(seed)
    storms = [random_storm(draw, True, 3) for _ in range(draw.randint(1, 3))]
    targets = ["any-host", "any-host", "any-domain", "any-spare"]
    slow = [
        fault(draw.randrange(STORM_S), "slow", draw.choice(targets), for_s, factor=factor)
        for for_s, factor in ((None, draw.choice([1.5, 3])), (10, draw.choice([3, 20])))
    ]
    groups = draw.randint(2, 4)
    return case(
        f"blocks-{seed}",
        *storms,
        *slow,
        seed=seed,
        seconds=STORM_S + 25,
        may_miss=True,
        groups=groups,
        min_groups=draw.randint(1, groups),
        hosts_per_group=4,
        hosts_per_domain=draw.choice([2, 4]),
        hosts_per_machine=2,
        spares_per_domain=draw.choice([1, 2, 2]),
        borrow_spares=draw.random() < 0.7,
        compute_ms=200,
    )


FAMILIES = (
    small_case,
    large_case,
    pile_up,
    extreme,
    meddling,
    narrow_link,
    slow_recovery,
    lasting,
    changes,
    changes_in_a_storm,
    blocks_and_slow_machines,
)


def random_case(seed: int) -> Case:
    return FAMILIES[seed // SEEDS_PER_FAMILY % len(FAMILIES)](seed)
