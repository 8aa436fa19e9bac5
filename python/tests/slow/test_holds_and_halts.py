"""A run that is held or has halted goes on only when an operator says so."""

import time
from signal import SIGKILL, SIGTERM

from cluster import Lab, wait

from .shapes import switched, training, unplaced


def test_a_hold_that_a_stopped_run_confirms_is_kept(lab: Lab):
    nodes = switched(lab)
    nodes.up()
    nodes.must("stop", "--wait")
    assert wait(nodes.have_left, 40)
    limit = nodes.step() + 20
    nodes.must("hold", "--after", limit)
    nodes.start(*nodes.hosts)
    assert not wait(lambda: nodes.step() > limit, 20), nodes.says()


def test_a_hold_outlasts_a_requeue(lab: Lab):
    nodes = switched(lab)
    nodes.up()
    nodes.must("hold", "--wait")
    held_at = nodes.step()
    nodes.restart(*nodes.hosts)
    time.sleep(6)
    assert wait(lambda: nodes.state() == "held", 30) and nodes.step() == held_at, "control"
    nodes.send(SIGTERM, *nodes.hosts)
    assert wait(nodes.have_left, 40)
    nodes.start(*nodes.hosts)
    assert not wait(lambda: nodes.step() > held_at, 20), nodes.says()


def test_a_hold_outlasts_restarts_of_hosts_that_ask_for_no_slot(lab: Lab):
    nodes = training(unplaced(lab))
    nodes.must("hold", "--wait")
    held_at = nodes.step()
    for number in (SIGKILL, SIGTERM):
        nodes.send(number, *nodes.hosts)
        wait(nodes.have_left, 30)
        nodes.restart(*nodes.hosts)
        assert not wait(lambda: nodes.step() > held_at, 17, 0.3), (number, nodes.says())


def test_a_halt_outlasts_two_crashes_of_coordinators(lab: Lab):
    nodes = switched(lab, timeouts={"step_retry_s": 0.2}, checks={"skip_budget": 0.001})
    nodes.up()
    nodes.switches.set(*nodes.hosts, nan=True)
    assert wait(lambda: nodes.state() == "halted", 40), nodes.says()
    before = nodes.status()["checks"]

    def has_gone_on() -> bool:
        # As Kubernetes would. With switches, a host that fails only says so.
        for host in nodes.hosts:
            latest = nodes.log(host).rpartition("looking for the leader")[2]
            if not nodes.is_running(host) or "has no more work" in latest:
                nodes.restart(host)
        return nodes.status().get("checks", before)["retries"] > before["retries"]

    assert not wait(has_gone_on, 6), "control"
    leader = nodes.status()["leader"]
    for name in [next(it for it in nodes.coordinators if it != leader), leader]:
        nodes.restart(name)
        assert not wait(has_gone_on, 6)
    nodes.restart(nodes.status()["leader"])  # The third may have won the election.
    assert not wait(has_gone_on, 15)


def test_a_halt_outlasts_a_rolling_restart_of_the_coordinators(lab: Lab):
    def restart_coordinators() -> None:
        for name in nodes.coordinators:
            nodes.restart(name)
            time.sleep(2)

    def skips_after_restarting_the_hosts() -> int:
        nodes.restart(*nodes.hosts)
        wait(nodes.have_left, 30, 0.3)
        return nodes.status()["skipped"]["total"]

    nodes = training(unplaced(lab, checks={"loss_spike_factor": 1.5}))
    # From the next leader on, every step is beyond the limit, which spends the budget of skips.
    nodes.run["checks"] = {"max_loss": 0.001}
    nodes.write_config()
    restart_coordinators()
    assert wait(lambda: nodes.state() == "halted", 60, 0.3), nodes.says()
    before = nodes.status()["skipped"]["total"]
    assert skips_after_restarting_the_hosts() == before, "control"
    restart_coordinators()
    assert skips_after_restarting_the_hosts() == before
