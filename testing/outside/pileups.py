"""Draws faults that strike in a recovery, in extreme clusters, in files and on narrow links."""

import random

from cases import Case, case, fault
from vandals import VANDALS
from watch import Intervention

MOMENTS = [None, None, "exchange", "commit", "checkpoint"]
COMMANDS = ["checkpoint save", "checkpoint save --durable", "checkpoint pin ANY"]
COMMANDS += 3 * ["rewind --to ANY"] + [f"resize --groups {n}" for n in (2, 3, 4, 5)]


def odd_cluster(draw: random.Random, groups: int) -> dict:
    ranks = draw.choice([1, 2, 2, 3, 4])
    return {
        "coordinators": draw.choice([1, 3, 3, 3, 5, draw.choice([2, 4, 7])]),
        "groups": groups,
        "hosts_per_group": ranks,
        "hosts_per_domain": draw.choice([n for n in (1, 2, 3, 4) if ranks % n == 0]),
        "spares_per_domain": draw.choice([0, 1, 1]),
        "borrow_spares": draw.random() < 0.75,
        "spare_warmup_s": draw.choice([0, 0, 0, 0.5, 2]),
        "relays": draw.random() < 0.15,
        "tls": draw.random() < 0.1,
        "jitter": draw.choice([0, 0.05, 0.3]),
    }


def draw_fault(draw: random.Random, at_s: float, do: str, target, **more) -> dict:
    """A fault with whatever else its kind needs."""
    if do not in ("flip", "corrupt"):
        more.setdefault("for_s", draw.choice([0, 0.3, 1, 2, 4]))
    if do == "kill":
        more.setdefault("disk", draw.choice(["kept", "kept", "empty", "old"]))
        if more["disk"] == "old":
            more["disk_age_s"] = draw.choice([0.2, 1, 3])
    if do == "isolate":
        more["one_way"] = draw.random() < 0.4
    if do == "slow":
        more["factor"] = draw.choice([2, 5, 30])
    return fault(round(at_s, 2), do, target, **more)


def aftershock(draw: random.Random, at_s: float, cluster: dict, moment: str) -> dict:
    when = draw.choice([moment, moment, moment, *MOMENTS])
    group = f"g{draw.randrange(cluster['groups'])}"
    targets = ["any-host", "any-host", "any-domain", group, "r0", "leader", "leader"]
    targets += [draw.choice(["all-hosts", "all-coordinators", "everything"])]
    targets += 3 * ["joiner", "resync-source"] * (when == "resync")
    target = draw.choice(targets)
    actions = ["kill", "kill", "pause", "isolate", "disk-full"]
    if target in ("leader", "all-coordinators", "everything"):
        # The log's own disks are struck by `pile_up`, which keeps count of them.
        return draw_fault(draw, at_s, do := draw.choice(actions), target, when=when, **kept(do))
    actions += ["hang", "flip", "corrupt", "drain", "slow"] + ["nan"] * (target == "any-host")
    do, more = draw.choice(actions), {}
    if do == "isolate" and draw.random() < 0.4:
        more["from"] = [draw.choice(["any-host", "leader", "all-coordinators", "r0"])]
    return draw_fault(draw, at_s, do, target, when=when, **more)


def kept(do: str) -> dict:
    return {"disk": "kept"} if do == "kill" else {}


def pile_up(seed: int) -> Case:
    """A fault, and more that wait for the resync or the restore that it causes. All are undone."""
    draw = random.Random(seed)
    cluster = odd_cluster(draw, draw.choice([1, 2, 2, 3, 3, 4]))
    target = draw.choice(["g0r0", "g0", "d0", "r0", "all-hosts", "everything"])
    is_lane_lost = cluster["groups"] == 1 or target[0] not in "gd"
    first = draw_fault(draw, 3, "kill", target, when=draw.choice(MOMENTS[:4]))
    if target == "everything":
        first = fault(3, "kill", target, first["for_s"], when=first.get("when"))
    moment = "restore" if is_lane_lost else "resync"
    times = [3 + draw.choice([0, 0, 0.2, 1, 2, 4]) for _ in range(draw.randint(1, 4))]
    faults = [first, *(aftershock(draw, at_s, cluster, moment) for at_s in times)]
    if cluster["coordinators"] > 1 and draw.random() < 0.3:
        faults.append(
            draw_fault(draw, draw.choice(times), "kill", draw.choice(["leader", "follower"]))
        )
    if draw.random() < 0.2:
        faults.append(draw_fault(draw, draw.choice([0, 3]), "store-down", None, for_s=6))
    return case(
        f"pile-up-{seed}",
        *faults,
        seed=seed,
        seconds=26,
        may_miss=True,
        min_groups=draw.randint(1, cluster["groups"]),
        parameters=draw.choice([1, 5, 1009, 200_003, 200_003]),
        resync_mbit=draw.choice([0, 20]),
        store_mbit=draw.choice([0, 0, 20]),
        link_mbit=draw.choice([0, 0, 0, 200]),
        compute_ms=draw.choice([10, 50, 100, 200, 500]),
        every_steps=draw.choice([1, 2, 7, 25]),
        **cluster,
    )


def extreme(seed: int) -> Case:
    """The third promise at its hardest: one group fails, twice, and the others are a quorum."""
    draw = random.Random(seed)
    cluster = odd_cluster(draw, draw.choice([2, 2, 3, 3, 4, 5]))
    compute_ms, slice_parameters, link_mbit = draw.choice(
        [
            (0, 100, 0),
            (2, 1, 0),
            (5, 20_000, 0),
            (20, 300_000, 0),
            (300, 1_500_000, 0),
            (50, 30_000, 5),
            (100, 250_000, 40),
            (400, 250_000, 40),
            (200, 500_000, 400),
            (1500, 250_000, 10),
            (2500, 1000, 0),
        ]
    )
    group, faults = f"g{draw.randrange(cluster['groups'])}", []
    for at_s in (3, draw.choice([3.5, 5, 9])):
        do = draw.choice(
            ["kill", "kill", "pause", "isolate", "hang", "flip", "nan", "drain", "slow"]
        )
        target = draw.choice([group, f"{group}r{draw.randrange(cluster['hosts_per_group'])}"])
        faults.append(draw_fault(draw, at_s, do, target, when=draw.choice(MOMENTS[:4])))
    return case(
        f"extreme-{seed}",
        *faults,
        seed=seed,
        seconds=40 if link_mbit or compute_ms > 1000 else 24,
        may_miss=True,
        min_groups=draw.randint(1, cluster["groups"] - 1),
        parameters=slice_parameters * cluster["hosts_per_group"] + 1,
        link_mbit=link_mbit,
        compute_ms=compute_ms,
        every_steps=draw.choice([1, 5, 20]),
        expect={"restores": 0},
        **cluster,
    )


def meddling(seed: int) -> Case:
    """Files are damaged, before a kill or during it, and an operator gives commands meanwhile."""
    draw = random.Random(seed)
    hosts = [f"d{domain}h{n}" for domain in range(3) for n in range(3)]
    coordinator = f"c{draw.randrange(3)}"
    victims = draw.choice(
        [[coordinator], [coordinator, *draw.sample(hosts, 3)], hosts, ["store"], [coordinator]]
    )
    vandal, at_s = draw.choice(list(VANDALS)), draw.choice([3, 5.6, 5.6])
    interventions = [Intervention(at_s, vandal, node) for node in victims]
    target = draw.choice(["everything", "everything", "all-hosts", coordinator, "all-coordinators"])
    if draw.random() < 0.4:
        interventions += [Intervention(4, "hold"), Intervention(draw.choice([4.5, 11]), "resume")]
    if (victims, vandal) == (["store"], "delete"):
        # An emptied store counts as absent, and is not written to until an operator says so.
        # The command is refused if an upload in flight has put a manifest there meanwhile.
        interventions += [Intervention(12, "checkpoint forget-store --yes", "operator")]
    interventions += [Intervention(14, "checkpoint save --durable --timeout-s 20")]
    return case(
        f"meddling-{seed}",
        fault(5, "kill", target, 2),
        seed=seed,
        seconds=20,
        interventions=interventions,
        every_steps=draw.choice([3, 10, 25]),
        parameters=draw.choice([1009, 200_003]),
        expect={"groups_at_end": 3},
    )


def narrow_link(seed: int) -> Case:
    """Several groups return at once, through links that the survivors' gradients fill."""
    draw = random.Random(seed)
    groups, ranks = draw.choice([2, 3, 4, 6]), draw.choice([1, 1, 2])
    gradient_s, link_mbit = draw.choice([0.03, 0.2, 0.5, 1.2]), draw.choice([1, 8, 40])
    compute_s = min(1.5, gradient_s * draw.choice([0.02, 0.3, 1.2, 3]))
    lost = draw.sample(range(groups), draw.randint(1, groups - 1))
    do = draw.choice(["kill", "kill", "pause", "isolate", "flip", "hang", "drain"])
    targets = [f"g{group}{draw.choice(['', 'r0'])}" for group in lost]
    step_s = compute_s + 2 * gradient_s
    strike = draw_fault(draw, 2 * step_s + draw.random(), do, targets)
    spares = draw.choice([0, ranks, ranks])
    if spares and draw.random() < 0.6:
        strike.pop("for_s", None)
    return case(
        f"narrow-link-{seed}",
        strike,
        seed=seed,
        seconds=round(20 + 12 * step_s + 6 * len(lost) * gradient_s),
        groups=groups,
        min_groups=draw.choice([1, groups - len(lost), groups]),
        hosts_per_group=ranks,
        hosts_per_domain=ranks,
        spares_per_domain=spares,
        parameters=round(gradient_s * link_mbit * 1e6 / 32) * ranks,
        link_mbit=link_mbit,
        resync_mbit=draw.choice([0, 0, max(1, link_mbit // 2)]),
        compute_ms=round(compute_s * 1000),
        every_steps=draw.choice([2, 10]),
        expect={"restores": 0, "groups_at_end": groups},
    )


def slow_recovery(seed: int) -> Case:
    """A resync or a restore of many pieces takes seconds, and a host fails in it for good."""
    draw = random.Random(seed)
    groups, ranks = draw.choice([2, 3, 3, 4]), draw.choice([1, 2])
    target = draw.choice(["g0r0", "g0r0", "g0r0", "r0", "all-hosts", "everything"])
    disk = "kept" if target == "everything" else draw.choice(["kept", "empty"])
    when = "resync" if target == "g0r0" else "restore"
    victims = ["any-host", "g1r0"] + 2 * ["joiner", "resync-source"] * (when == "resync")
    do = draw.choice(["hang", "hang", "pause", "isolate", "isolate", "kill", "slow", "disk-full"])
    more = {"from": ["r0"]} if do == "isolate" and draw.random() < 0.4 else {}
    loss = draw_fault(draw, 5, do, draw.choice(victims), when=when, for_s=None, **more)
    return case(
        f"slow-recovery-{seed}",
        fault(5, "kill", target, 1, disk=disk),
        loss,
        seed=seed,
        seconds=45,
        may_miss=True,
        groups=groups,
        min_groups=draw.choice([1, groups - 1, groups]),
        hosts_per_group=ranks,
        hosts_per_domain=ranks,
        parameters=draw.choice([300_000, 1_000_000]) * ranks,
        link_mbit=draw.choice([0, 100, 100, 400]),
        resync_mbit=draw.choice([0, 50]),
        store_mbit=draw.choice([0, 100]),
        compute_ms=draw.choice([100, 500]),
        every_steps=4,
        expect={"groups_at_end": groups},
    )


def lasting(seed: int) -> Case:
    """Hosts fail in different ways, nearly at once and for good. The spares are enough."""
    draw = random.Random(seed)
    groups, ranks = draw.choice([2, 2, 3]), draw.choice([1, 2, 2])
    slots = [f"g{group}r{rank}" for group in range(groups) for rank in range(ranks)]
    faults = []
    for slot in draw.sample(slots, 2):
        do = draw.choice(
            ["hang", "hang", "hang", "kill", "kill", "isolate", "nan", "flip", "drain"]
        )
        at_s = 2 + draw.choice([0, 0.05, 0.3, 1.2, 4])
        faults.append(draw_fault(draw, at_s, do, slot, for_s=None))
    if draw.random() < 0.5:
        target = draw.choice(["leader", "all-coordinators", "any-spare", "r0"])
        faults.append(fault(2 + draw.choice([0, 0.5, 2]), "kill", target, draw.choice([0.5, 4])))
    return case(
        f"lasting-{seed}",
        *faults,
        seed=seed,
        seconds=26,
        may_miss=True,
        groups=groups,
        min_groups=draw.choice([groups - 1, groups, groups]),
        hosts_per_group=ranks,
        hosts_per_domain=ranks,
        spares_per_domain=2,
        spare_warmup_s=draw.choice([0, 0, 4]),
        parameters=101,
        compute_ms=draw.choice([50, 300]),
        expect={"groups_at_end": groups},
    )


def changes(seed: int) -> Case:
    """An operator saves, pins, rewinds and resizes, amid bad batches, blackouts and bad disks."""
    draw = random.Random(seed)
    ranks, min_groups = draw.choice([1, 2, 2]), draw.choice([1, 2, 2])
    times = sorted(round(draw.uniform(2, 18), 2) for _ in range(draw.randint(3, 8)))
    interventions = [Intervention(at_s, draw.choice(COMMANDS), "operator") for at_s in times]
    interventions.append(Intervention(26, "checkpoint list --json", "operator"))
    faults = [
        fault(round(draw.uniform(1, 18), 2), "bad-batch", f"g{group}")
        for group in draw.sample(range(2), draw.randint(0, 2))
    ]
    # Only one coordinator's disk may be bad, so only the first kill can give it one.
    log_disk = draw.choice(["kept", "old", "empty"])
    for at_s in draw.sample(times, draw.randint(1, 3)):
        at_s += draw.choice([0, 0.1, 0.15, 0.3, 1])
        target = draw.choice(["everything", "everything", "all-hosts", "r0", "leader"])
        down_s = draw.choice([0.3, 1, 2])
        if target in ("all-hosts", "r0"):
            faults.append(draw_fault(draw, at_s, "kill", target, for_s=down_s))
            continue
        victim = "leader" if target == "leader" else f"c{draw.randrange(3)}"
        faults.append(draw_fault(draw, at_s, "kill", victim, for_s=down_s, disk=log_disk))
        log_disk = "kept"
        if target == "everything":
            if draw.random() < 0.4:
                domain = f"d{draw.randrange(3)}"
                faults.append(draw_fault(draw, at_s, "kill", domain, for_s=down_s))
            faults.append(fault(round(at_s, 2), "kill", target, down_s))
    if draw.random() < 0.2:
        faults.append(fault(draw.choice(times), "store-down", None, 4))
    return case(
        f"changes-{seed}",
        *faults,
        seed=seed,
        seconds=36,
        may_miss=True,
        interventions=interventions,
        min_groups=min_groups,
        hosts_per_group=ranks,
        hosts_per_domain=ranks,
        spares_per_domain=draw.choice([1, 2]),
        parameters=draw.choice([1009, 200_003]),
        compute_ms=draw.choice([50, 100, 250]),
        every_steps=draw.choice([3, 10, 25]),
        stored_sums=draw.choice(["auto", "sync", "sync", "off"]),
    )
