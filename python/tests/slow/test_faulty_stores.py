"""A store that is slow, hangs or is damaged does not hold up training."""

import re
import time

import pytest

from cluster import Lab, wait
from cluster.disk import faulty_disk

from .shapes import rewound, saved, saving


# A shard of under 1 MiB is uploaded in one piece.
@pytest.mark.parametrize(("parameters", "seconds", "limit_s"), [(10**5, 15, 5), (10**6, 50, 10)])
def test_syncs_of_20_s_in_the_store_stall_no_step(lab: Lab, parameters, seconds, limit_s):
    nodes = saving(lab, groups=3, min_groups=3, checkpoint_every_steps=30, parameters=parameters)
    env, flag = faulty_disk(lab, "slow", nodes.store, sync_ms=20_000)
    saved(nodes, 30, env)
    flag.touch()
    has_stalled = wait(lambda: (nodes.status().get("since_commit_s") or 0) >= limit_s, seconds, 0.5)
    assert not has_stalled, nodes.says()


def test_syncs_of_1_s_in_the_store_get_no_hosts_evicted(lab: Lab):
    def evictions_in(seconds: float) -> int:
        before = nodes.must("log").count("no heartbeat")
        time.sleep(seconds)
        return nodes.must("log").count("no heartbeat") - before

    nodes = saving(lab, groups=3, checkpoint_every_steps=40, parameters=1_000_000)
    env, flag = faulty_disk(lab, "slow", nodes.store, sync_ms=1000)
    saved(nodes, 40, env)
    control = evictions_in(15)
    flag.touch()
    assert evictions_in(30) < 3 + 2 * control


def test_a_hung_store_prevents_no_save_to_the_disks_and_no_restore_from_them(lab: Lab):
    # The default of 60 s only makes the same thing take longer.
    nodes = saving(lab, hosts_per_group=2, timeouts={"shard_transfer_s": 1})
    env, flag = faulty_disk(lab, "hung", nodes.store)
    saved(nodes, 20, env)
    flag.touch()
    assert not wait(lambda: nodes.step() - nodes.newest("disks") > 150, 50)
    lane = [host for host in nodes.hosts if host.endswith("1")]
    nodes.kill(*lane)
    step = nodes.step()
    nodes.start(*lane, env=env)
    nodes.reach(step + 4, 40)


def test_a_flipped_bit_in_the_runs_record_does_not_stop_a_sound_run(lab: Lab):
    nodes, record = rewound(lab)
    nodes.start(*nodes.hosts)
    nodes.reach_checkpoint(nodes.step() + 10)
    sound = record.read_bytes()
    # The first digit of the term in which a clear bit can be set.
    digit = re.search(rb'"term":\d*?([02468])', sound)
    record.write_bytes(sound[: digit.start(1)] + bytes([digit[1][0] | 1]) + sound[digit.end(1) :])
    time.sleep(10)
    assert nodes.trains(4, 30), nodes.says()
