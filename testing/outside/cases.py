"""Hostile scenarios, written by hand."""

import tomllib
import zlib
from dataclasses import dataclass, field
from pathlib import Path

from watch import Intervention

DEFAULTS = {
    "cluster": {
        "coordinators": 3,
        "groups": 3,
        "hosts_per_group": 2,
        "hosts_per_domain": 2,
        "spares_per_domain": 1,
        "min_groups": 2,
    },
    "model": {"parameters": 10_007},
    "step": {"compute_ms": 100, "jitter": 0.05},
    "checkpoint": {"every_steps": 10, "stored_sums": "auto"},
}


@dataclass
class Case:
    scenario: dict
    interventions: list[Intervention] = field(default_factory=list)
    exit_code: int = 0
    has_zombie: bool = False
    # Whether it is drawn so blindly that the moment of some fault may never come.
    may_miss: bool = False

    @property
    def name(self) -> str:
        return self.scenario["name"]

    @property
    def limit_s(self) -> float:
        run, step_s = self.scenario["run"], self.scenario["step"]["compute_ms"] / 1e3
        return 100 + run.get("seconds", 0) + (3 + 2 * run.get("steps", 0)) * step_s


def fault(at_s: float, do: str, target=None, for_s: float | None = None, **more) -> dict:
    keys = {"at_s": at_s, "do": do, "target": target, "for_s": for_s, **more}
    return {key: value for key, value in keys.items() if value is not None}


def case(name: str, *faults: dict, **keys) -> Case:
    """Each keyword is a field of `Case`, or a scenario's key, which finds its own table."""
    own = {
        k: keys.pop(k)
        for k in ("interventions", "exit_code", "has_zombie", "may_miss")
        if k in keys
    }
    scenario = {"name": name, "seed": keys.pop("seed", zlib.crc32(name.encode()))}
    scenario |= {table: dict(values) for table, values in DEFAULTS.items()}
    calm_s = max((f.get("at_s", f.get("to_s")) + f.get("for_s", 0) for f in faults), default=0)
    steps, seconds = keys.pop("steps", None), keys.pop("seconds", calm_s + 14)
    scenario["run"] = {"steps": steps} if steps else {"seconds": seconds}
    scenario["expect"] = keys.pop("expect", {})
    for key, value in keys.items():
        table = next((t for t, values in DEFAULTS.items() if key in values), "cluster")
        scenario[table][key] = value
    scenario["fault"] = [f for f in faults if "at_s" in f]
    scenario["storm"] = [f for f in faults if "to_s" in f]
    return Case(scenario, **own)


def case_from_file(path: Path, seed: int | None) -> Case:
    """A scenario's file, with the defaults that the checks read, and perhaps with another seed."""
    scenario = tomllib.loads(path.read_text())
    scenario["seed"] = scenario.get("seed", 0) if seed is None else seed
    scenario["name"] = f"{path.stem}-{scenario['seed']}"
    scenario["cluster"] = {"coordinators": 3, "spares_per_domain": 0} | scenario["cluster"]
    scenario["step"] = {"jitter": 0} | scenario["step"]
    scenario["checkpoint"] = {"every_steps": 100} | scenario.get("checkpoint", {})
    return Case(scenario)


KILL = fault(2, "kill", "g0r0", 2)
BLACKOUT = fault(5, "kill", "everything", 1)
ONE_RANK = {"hosts_per_group": 1, "hosts_per_domain": 1}
TWO = {"groups": 2, "min_groups": 1}
TIGHT = {"min_groups": 3}
BARE = {"spares_per_domain": 0}
SLOW_RESYNC = {"parameters": 400_000, "resync_mbit": 10}
LONG_REPLAY = {"every_steps": 40}
NO_RESTORE = {"expect": {"restores": 0}}

SIZES = [
    case("one-host", KILL, groups=1, min_groups=1, **ONE_RANK, **BARE),
    case("one-host-and-a-spare", KILL, groups=1, min_groups=1, coordinators=1, **ONE_RANK),
    case("one-group", KILL, fault(7, "flip", "g0r1"), groups=1, min_groups=1),
    case("two-groups", KILL, fault(6, "pause", "g1", 3), **TWO, **ONE_RANK, **NO_RESTORE),
    case("seven-ranks", KILL, BLACKOUT, hosts_per_group=7, hosts_per_domain=7, **TWO),
    case("empty-slices", KILL, BLACKOUT, parameters=3, hosts_per_group=4, **TWO),
    case("one-parameter", KILL, BLACKOUT, parameters=1, groups=5, **ONE_RANK),
    case("eleven-groups", KILL, BLACKOUT, parameters=7, groups=11, **ONE_RANK, **BARE),
    *(case(f"coordinators-{n}", KILL, BLACKOUT, coordinators=n) for n in (2, 4, 7)),
    case("one-coordinator", fault(2, "kill", "c0", 2), BLACKOUT, coordinators=1),
    case("five-coordinators", fault(2, "kill", ["leader", "follower"]), coordinators=5),
    case("no-borrowing", KILL, fault(3, "kill", "d0", 5), borrow_spares=False, **NO_RESTORE),
    case("warm-up", KILL, BLACKOUT, spare_warmup_s=3, seconds=25),
    case("long-warm-up", fault(2, "kill", "g1r0"), spare_warmup_s=15, seconds=50, **NO_RESTORE),
    case("tight-link", KILL, parameters=200_000, link_mbit=8, seconds=70, **NO_RESTORE),
    case("tight-link-blackout", BLACKOUT, parameters=200_000, link_mbit=8, seconds=35),
    # Each time that the group is let back in, the last sum takes longer to fetch than a gradient.
    case(
        "tight-link-two-groups",
        fault(3, "flip", "g1r0"),
        parameters=500_000,
        link_mbit=10,
        compute_ms=1000,
        seconds=35,
        expect={"groups_at_end": 2},
        **TWO,
    ),
    # The other group races ahead alone, and one sum takes as long to send as fifty of its steps.
    case(
        "tight-link-lone-group",
        fault(5, "isolate", "g0r0", 2),
        parameters=37_500,
        link_mbit=1,
        compute_ms=24,
        seconds=30,
        expect={"groups_at_end": 2, "longest_stall_s": 10},
        **TWO,
        **ONE_RANK,
        **BARE,
    ),
    case("tight-resync", KILL, parameters=400_000, resync_mbit=2, seconds=50, **NO_RESTORE),
    case(
        "tight-store",
        fault(9, "kill", "all-hosts", 1, disk="empty"),
        parameters=30_000,
        store_mbit=1,
        seconds=40,
    ),
    case("quick-steps", KILL, fault(6, "pause", "g1", 2), compute_ms=40, jitter=0, every_steps=1),
    case("instant-steps", KILL, compute_ms=1, seconds=12),
    case("wild-jitter", jitter=3.0, compute_ms=300, seconds=40, expect={"groups_at_end": 3}),
    *(
        case(
            f"jitter-{jitter}-{ms}-{groups}",
            jitter=jitter,
            compute_ms=ms,
            groups=groups,
            seconds=60,
            min_groups=1,
            **ONE_RANK,
            **BARE,
        )
        for jitter in (0.5, 1.0)
        for ms in (200, 1000, 4000)
        for groups in (2, 3, 8)
    ),
    case("long-steps", fault(5, "kill", "g0r0"), compute_ms=20_000, seconds=61),
    case("long-steps-hang", fault(5, "hang", "g0r0"), compute_ms=20_000, seconds=61),
    case("long-steps-pause", fault(5, "pause", ["g0", "leader"], 9), compute_ms=20_000, seconds=41),
    case("one-step", steps=1),
    case("fixed-steps", KILL, BLACKOUT, steps=90, seed=2**32 - 1),
    case("fixed-steps-short", fault(1, "kill", "g0", 30), steps=30, **BARE),
    case("huge-seed", seed=2**63 - 1, steps=5),
    case("at-once", fault(0, "kill", "everything", 0)),
]

MOMENTS = [
    case(f"{do}-{target}-at-{when}", *setup, fault(at_s, do, target, 3, when=when), **keys)
    for when, at_s, setup, targets, keys in (
        ("exchange", 2, [], ("g1r0", "r0", "leader"), {}),
        ("commit", 2, [], ("g1", "leader", "everything"), {}),
        ("checkpoint", 2, [], ("d0", "leader", "all-hosts"), {}),
        ("resync", 2, [KILL], ("joiner", "resync-source", "leader", "r0"), SLOW_RESYNC),
        ("restore", 5, [BLACKOUT], ("any-host", "leader", "everything"), {"seconds": 26}),
    )
    for target in targets
    for do in ("kill", "pause", "isolate")
]

QUIET = [
    case("flip-two-groups", fault(2, "flip", "g0r0"), **TWO, **NO_RESTORE),
    case("flip-two-at-quorum", fault(2, "flip", "g1r1"), groups=2, **BARE, **NO_RESTORE),
    case("flip-majority", fault(2, "flip", ["g0r0", "g1r0"]), **NO_RESTORE),
    case("flip-lane", fault(2, "flip", "r0")),
    case("flip-source", KILL, fault(2, "flip", "resync-source"), **SLOW_RESYNC, **NO_RESTORE),
    case("flip-only-source", KILL, fault(2, "flip", "resync-source"), **SLOW_RESYNC, **TWO),
    case("flip-joiner", KILL, fault(2, "flip", "joiner"), **SLOW_RESYNC, **NO_RESTORE),
    case("flip-in-replay", BLACKOUT, fault(5, "flip", "any-host", when="restore")),
    case("flip-at-commit", fault(2, "flip", "g0r0", when="commit"), BLACKOUT, every_steps=1),
    case("flip-at-exchange", fault(2, "flip", "g0r0", when="exchange"), every_steps=1),
    case("flip-at-save", fault(2, "flip", "g0", when="checkpoint"), BLACKOUT),
    case("flip-last-step", fault(2.95, "flip", "g0"), seconds=3),
    case("flip-spare", fault(1, "flip", "any-spare"), KILL),
    case("bad-batch", fault(2, "bad-batch", "g1"), expect={"skipped": 1, "restores": 0}),
    case("bad-batch-at-quorum", fault(2, "bad-batch", "g1"), **TIGHT, expect={"skipped": 1}),
    case("bad-batch-two-groups", fault(2, "bad-batch", "g0"), **TWO, expect={"skipped": 1}),
    case("bad-batch-most-groups", fault(2, "bad-batch", ["g0", "g2"]), expect={"skipped": 2}),
    case("bad-batch-then-blackout", fault(2, "bad-batch", "g1"), BLACKOUT, **LONG_REPLAY),
    case("bad-batch-and-leader", fault(2, "bad-batch", "g1"), fault(2.2, "kill", "leader", 2)),
    case("bad-batch-and-checker", fault(2, "bad-batch", "g1"), fault(2.25, "kill", "g0r0", 2)),
    case("miscompute", fault(2, "miscompute", "g0r1", factor=1000), **NO_RESTORE),
    case("miscompute-zero", fault(2, "miscompute", "g1", 4, factor=0), **TWO, **NO_RESTORE),
    case("miscompute-majority", fault(2, "miscompute", ["g0r0", "g1r0"], 4, factor=1000)),
    case("miscompute-bare", fault(2, "miscompute", "g0r0", 4, factor=1000), **TIGHT, **BARE),
    case("nan-everywhere", fault(2, "nan", "all-hosts", 20), **NO_RESTORE),
    case("nan-lane", fault(2, "nan", "r0", 3)),
    case("nan-in-replay", BLACKOUT, fault(5, "nan", "all-hosts", 2, when="restore"), **LONG_REPLAY),
    case("nan-for-good", fault(2, "nan", "g0r0"), **NO_RESTORE),
    case("nan-group", fault(2, "nan", "g0", 5), **TWO, **NO_RESTORE),
    case("nan-at-quorum", fault(2, "nan", "g0r0", 4), **TIGHT, **NO_RESTORE),
    case("nan-without-spares", fault(2, "nan", "g0r0", 4), **TIGHT, **BARE, **NO_RESTORE),
    case("nan-two-of-three", fault(2, "nan", ["g0r0", "g1r1"], 4), **NO_RESTORE),
    case("nan-in-turn", fault(2, "nan", "g0r1", 2), fault(4, "nan", "g0r0", 2), groups=2, **BARE),
    case("hang-at-quorum", fault(2, "hang", "g0r0", 5), **TIGHT, **BARE, **NO_RESTORE),
    # The relief must get the link that the stalled exchange is not using.
    case(
        "hang-at-quorum-slow-link",
        fault(3, "hang", "g0r0"),
        parameters=1_000_000,
        link_mbit=50,
        compute_ms=700,
        groups=2,
        expect={"longest_stall_s": 8, "restores": 0},
    ),
    case("hang-at-quorum-for-good", fault(2, "hang", "g0r0"), **TIGHT, **NO_RESTORE),
    case("hang-lane", fault(2, "hang", "r1", 12), **NO_RESTORE),
    # The second hangs in an update that it voted for, and is moved to the other group meanwhile.
    case(
        "hang-lane-in-turn",
        fault(2.05, "hang", "g0r0"),
        fault(2.3, "hang", "g1r0"),
        compute_ms=300,
        spares_per_domain=2,
        seconds=26,
        **TWO,
    ),
    case("hang-everyone", fault(2, "hang", "all-hosts", 12), **NO_RESTORE),
    case("hang-half", fault(2, "hang", "g0r0"), **TWO, **NO_RESTORE),
    case("hang-joiner", KILL, fault(2, "hang", "joiner"), seconds=28, **SLOW_RESYNC),
    case("hang-source", KILL, fault(2, "hang", "resync-source"), seconds=28, **SLOW_RESYNC),
    case("hang-in-replay", BLACKOUT, fault(5, "hang", "any-host", when="restore"), seconds=28),
    case("hang-spares", fault(1, "hang", "d0"), seconds=20, expect={"groups_at_end": 3}),
    case("slow-at-quorum", fault(2, "slow", "g0r0", 8, factor=10), **TIGHT, **BARE, **NO_RESTORE),
    case("slow-for-good", fault(2, "slow", "g0r0", factor=3), expect={"goodput": 0.7}),
    case("slow-bare", fault(2, "slow", "g0r0", 15, factor=4), **BARE, **NO_RESTORE),
    case("slow-everyone", fault(2, "slow", "all-hosts", 6, factor=20), **NO_RESTORE),
    case("pause-lane", fault(2, "pause", "r0", 5), **NO_RESTORE),
    case("pause-lane-for-good", fault(2, "pause", "r0"), seconds=40),
    case("pause-everything", fault(2, "pause", "everything", 12), **NO_RESTORE),
    case("pause-all-hosts", fault(2, "pause", "all-hosts", 12), **NO_RESTORE),
    case("pause-at-quorum", fault(2, "pause", "g0r0"), **TIGHT, **NO_RESTORE),
    case("zombie", fault(2, "pause", "g1", 6, when="exchange"), has_zombie=True),
    case("zombie-bare", fault(2, "pause", "g1r0", 6, when="exchange"), has_zombie=True, **BARE),
    case("zombie-restore", fault(2, "pause", "g1", 8), fault(4, "kill", ["g0", "g2"], 1), groups=3),
]


def cut(target, other, for_s: float | None = 6, **more) -> dict:
    return fault(2, "isolate", target, for_s, **{"from": other}, **more)


PARTITIONS = [
    case("cut-pair", cut("g0r0", ["g1r0"], None), **NO_RESTORE),
    case("cut-pair-at-quorum", cut("g0r0", ["g1r0"], None), **TIGHT, **NO_RESTORE),
    case("cut-two-groups", cut("g0", ["g1"], one_way=True), **TWO, **BARE, **NO_RESTORE),
    case("cut-halves", cut(["g0", "g1", "c0"], ["g2", "g3", "c1", "c2"]), groups=4, **NO_RESTORE),
    case("cut-leader-from-hosts", cut("leader", ["all-hosts"], 15), **NO_RESTORE),
    case("cut-hosts-to-leader", cut("all-hosts", ["leader"], 15, one_way=True), **NO_RESTORE),
    case("cut-leader-to-hosts", cut("leader", ["all-hosts"], 15, one_way=True), **NO_RESTORE),
    case("cut-leader-from-lane", cut("leader", ["r0"], 15), **NO_RESTORE),
    case("cut-leader-from-group", cut("leader", ["g0"], 15), **NO_RESTORE),
    case("cut-leader-from-follower", cut("leader", ["follower"], 12), **NO_RESTORE),
    case("cut-all-coordinators", cut("all-coordinators", ["all-hosts"], 12), **NO_RESTORE),
    case("mute-leader", fault(2, "isolate", "leader", 12, one_way=True), **NO_RESTORE),
    case("cut-lanes-apart", cut("r0", ["r1"], 8), **NO_RESTORE),
    case("cut-every-host", fault(2, "isolate", "all-hosts", 12), **NO_RESTORE),
    case("cut-lane", fault(2, "isolate", "r0", 5), **NO_RESTORE),
]

DISKS = [
    case("blackout-twice", BLACKOUT, fault(8, "kill", "everything", 1), **LONG_REPLAY),
    case("blackout-before-saving", BLACKOUT, every_steps=1000),
    case("blackout-old-hosts", fault(6, "kill", "all-hosts", 1, disk="old", disk_age_s=4)),
    case("blackout-empty-hosts", fault(4, "kill", "all-hosts", 1, disk="empty")),
    case("blackout-for-good", fault(3, "kill", "all-hosts"), seconds=5),
    case("everything-for-good", fault(3, "kill", "everything"), seconds=5),
    case("hosts-for-good", fault(3, "kill", "all-hosts"), fault(3, "kill", "all-coordinators", 1)),
    case("majority-for-good", fault(3, "kill", ["c0", "c1"]), seconds=5, **NO_RESTORE),
    case("quorum-for-good", fault(3, "kill", ["g0", "g1"]), seconds=5, **BARE, **NO_RESTORE),
    case("lane-for-good", fault(3, "kill", "r0")),
    case("lane-for-good-bare", fault(3, "kill", "r0"), **BARE),
    case("old-leader-blackout", fault(5, "kill", "leader", 1, disk="old", disk_age_s=3), BLACKOUT),
    case("empty-leader-blackout", fault(5, "kill", "leader", 1, disk="empty"), BLACKOUT),
    case(
        "two-empty-coordinators",
        fault(3, "kill", ["leader", "follower"], 1, disk="empty"),
        coordinators=5,
    ),
    case("two-old-coordinators", fault(5, "kill", ["c0", "c1"], 1, disk="old", disk_age_s=3)),
    case(
        "five-old-and-empty",
        fault(5, "kill", "leader", 1, disk="empty"),
        fault(5, "kill", "follower", 1, disk="old", disk_age_s=3),
        BLACKOUT,
        coordinators=5,
    ),
    case(
        "only-copy-away",
        fault(1, "isolate", "c2", 5),
        fault(5, "pause", "c0", 6),
        fault(5, "kill", "c1", 1, disk="old", disk_age_s=4),
        **NO_RESTORE,
    ),
    case(
        "only-copy-away-empty",
        fault(1, "kill", "c2", 5),
        fault(5, "kill", "c0", 6),
        fault(5, "kill", "c1", 1, disk="empty"),
        **NO_RESTORE,
    ),
    case(
        "only-copy-away-blackout",
        fault(1, "kill", "c2", 5),
        fault(5, "kill", "c0", 6),
        fault(5, "kill", "c1", 1, disk="old", disk_age_s=4),
        BLACKOUT,
    ),
    case(
        "only-copy-away-old-hosts",
        fault(1, "kill", "c2", 5),
        fault(5, "kill", "c0", 6),
        fault(5, "kill", ["c1", "all-hosts"], 1, disk="empty"),
    ),
    case(
        "empty-coordinator-empty-hosts", fault(5, "kill", ["leader", "all-hosts"], 1, disk="empty")
    ),
    case("blackout-empty-hosts-too", fault(5, "kill", "all-hosts", 1, disk="empty"), BLACKOUT),
    case("blackout-four-of-five", fault(5, "kill", "leader"), BLACKOUT, coordinators=5),
    case(
        "blackout-four-of-five-empty-hosts",
        fault(5, "kill", "leader"),
        fault(5, "kill", "all-hosts", 1, disk="empty"),
        BLACKOUT,
        coordinators=5,
    ),
    case(
        "blackout-less-a-domain", fault(5, "kill", "d0"), BLACKOUT, expect={"longest_stall_s": 10}
    ),
    case("blackout-less-two-domains", fault(5, "kill", ["d0", "d1"]), BLACKOUT, groups=4, **BARE),
    case("blackout-less-a-host", fault(2, "kill", "g0r0"), BLACKOUT, **BARE),
    case("blackout-less-half", fault(5, "kill", "g0"), BLACKOUT, **TWO, **BARE),
    case(
        "restart-alone-group-dead",
        fault(2, "kill", "g0"),
        fault(4, "kill", "c0", 1),
        coordinators=1,
        **TWO,
        **BARE,
    ),
    case(
        "restart-all-group-paused",
        fault(2, "pause", "g0"),
        fault(5, "kill", "all-coordinators", 1),
        **TWO,
        **BARE,
    ),
    case(
        "restart-alone-group-paused",
        fault(2, "pause", "g0", 12),
        fault(5, "kill", "c0", 1),
        coordinators=1,
        **TWO,
        **BARE,
    ),
    case(
        "restart-one-dead-group-cut-off",
        fault(2, "isolate", "g0", 9),
        fault(4, "kill", "c0"),
        fault(5, "kill", "c1", 1),
        coordinators=5,
        **TWO,
        **BARE,
    ),
    case(
        "lane-and-leader", fault(2, "kill", "g0r0"), fault(5, "kill", ["r0", "leader"], 1), **BARE
    ),
    case("lane-and-leader-for-good", fault(5, "kill", ["r0", "leader"])),
    case("lane-and-coordinators", fault(5, "kill", "r0"), fault(5, "kill", "all-coordinators", 1)),
    case("blackout-staggered", fault(5, "kill", "d0", 9), fault(5, "kill", "d1", 5), BLACKOUT),
    case("old-before-the-start", fault(1, "kill", ["leader", "g0"], 1, disk="old")),
    case("corrupt-all", fault(5, "corrupt", "all-hosts"), BLACKOUT, **LONG_REPLAY),
    case(
        "corrupt-all-no-store",
        fault(0, "store-down", None, 25),
        fault(5, "corrupt", "all-hosts"),
        BLACKOUT,
    ),
    case("corrupt-at-restore", BLACKOUT, fault(5, "corrupt", "all-hosts", when="restore")),
    case(
        "empty-no-store", fault(3, "store-down", None, 6), fault(4, "kill", "r0", 1, disk="empty")
    ),
    case("full-hosts", fault(1, "disk-full", "all-hosts", 8), BLACKOUT),
    case("full-leader", fault(2, "disk-full", "leader", 10), **NO_RESTORE),
    case("full-coordinators", fault(2, "disk-full", "all-coordinators", 4), **NO_RESTORE),
    case("full-everything", fault(2, "disk-full", "everything", 6), BLACKOUT),
]

CHURN = [
    case("drain-bare", fault(2, "drain", "g0r0", 4), **BARE, **NO_RESTORE),
    case("drain-at-quorum", fault(2, "drain", "g0r0", 4), **TIGHT, **BARE, **NO_RESTORE),
    case("drain-lane", fault(2, "drain", "r0", 4), **NO_RESTORE),
    case("drain-everyone", fault(2, "drain", "all-hosts", 4), **NO_RESTORE),
    case("drain-only-group", fault(2, "drain", "g0r0", 4), groups=1, min_groups=1, **NO_RESTORE),
    case("drain-joiner", KILL, fault(2, "drain", "joiner", 3), **SLOW_RESYNC, **NO_RESTORE),
    case("drain-then-kill", fault(2, "drain", "g0r0", 5), fault(2, "kill", "joiner", 2)),
    case("flapping-host", *(fault(1 + n, "kill", "g0r0", 0.3) for n in range(8)), **BARE),
    case("flapping-pause", *(fault(1 + 2 * n, "pause", "d0", 1.2) for n in range(6)), **BARE),
    case(
        "flapping-at-quorum", *(fault(1 + n, "kill", "d0", 0.2) for n in range(8)), **TIGHT, **BARE
    ),
    case("flapping-leader", *(fault(1 + 1.5 * n, "kill", "leader", 0.2) for n in range(8))),
    case("pause-then-kill", fault(1, "pause", "everything", 15), BLACKOUT, seconds=12),
    case("rolling-lane", *(fault(2 + n, "kill", f"g{n}r0", 5) for n in range(3)), **NO_RESTORE),
    case("diagonal", fault(2, "kill", ["g0r0", "g1r1"], 9), groups=2, min_groups=1, **BARE),
]

OUTSIDE = [
    case(
        "outside-kill",
        interventions=[Intervention(2, "kill", "d0h0"), Intervention(4, "kill", "c0")],
    ),
    case(
        "outside-kill-paused",
        fault(1, "pause", "d0", 3),
        interventions=[Intervention(2, "kill", "d0h0")],
    ),
    case("outside-kill-then-blackout", BLACKOUT, interventions=[Intervention(2, "kill", "d0h0")]),
    case("outside-kill-restarted", KILL, interventions=[Intervention(7, "kill", "d0h0")]),
    case(
        "outside-pause",
        interventions=[Intervention(2, "pause", "d1h1"), Intervention(5, "wake", "d1h1")],
    ),
    case(
        "outside-pause-for-good",
        interventions=[Intervention(2, "pause", "d1h1"), Intervention(4, "pause", "c0")],
    ),
    case(
        "outside-term",
        interventions=[Intervention(2, "term", "d1h1"), Intervention(4, "term", "c0")],
    ),
    case(
        "outside-majority",
        interventions=[Intervention(2, "kill", "c0"), Intervention(2, "kill", "c1")],
        seconds=4,
    ),
    case(
        "outside-garbage", interventions=[Intervention(t, "garbage") for t in (3, 5)], **NO_RESTORE
    ),
    case(
        "drill-killed",
        fault(1, "pause", "g0"),
        interventions=[Intervention(3, "kill", "drill")],
        exit_code=-9,
    ),
    case("missed-moment", fault(1, "kill", "g0", when="restore"), seconds=3, exit_code=1),
    case("missed-expectation", seconds=2, expect={"restores": 1}, exit_code=1),
    case("unknown-key", gruops=3, exit_code=2),
    case("unknown-target", fault(1, "kill", "g9"), exit_code=2),
    case("impossible-quorum", min_groups=4, exit_code=2),
]

CASES = SIZES + MOMENTS + QUIET + PARTITIONS + DISKS + CHURN + OUTSIDE
