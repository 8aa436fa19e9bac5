"""Machines that compute wrong gradients are caught, and sound ones are not blamed."""

import re
from contextlib import closing

from cluster import Lab, Nodes, wait

from .drills import drill
from .one_weight import finish, start
from .shapes import converging, printed, switched, training, unplaced


def blamed(nodes: Nodes) -> list[str]:
    return sorted({it["host"] for it in nodes.status()["evictions"] if "gradient" in it["reason"]})


def faulty_from_the_start(lab: Lab, groups: int, factor: float) -> tuple[list[int], list[str]]:
    """The steps with h0-0's gradient, which is `factor` times the right one, and who was blamed."""
    for attempt in range(8):
        with closing(switched(lab, f"{factor:g}-{attempt}", groups=groups, min_groups=1)) as nodes:
            nodes.switches.set("h0-0", miscompute=factor)
            nodes.begin()
            nodes.start(*nodes.hosts, "s0")
            wait(lambda: nodes.step() >= 60 or nodes.state() == "halted", 25)
            status = nodes.status()
            spares = [it["name"] for it in status["hosts"] if it["condition"] == "spare"]
            if "h0-0" in spares and not status["evictions"]:
                continue  # It came last, so the spare took its slot, and it computed nothing.
            evicted = [it["after_step"] for it in status["evictions"] if it["host"] == "h0-0"]
            steps = [it["step"] for it in nodes.commits() if 0 in it["groups"]]
            return [it for it in steps if it <= min(evicted, default=it)], blamed(nodes)
    raise AssertionError("h0-0 never got a slot")


def test_a_gradient_that_is_tiny_from_the_first_step_never_commits(lab: Lab):
    assert faulty_from_the_start(lab, 3, 1e4) == ([], ["h0-0"]), "control"
    assert faulty_from_the_start(lab, 3, 1e-4)[0] == []


def test_a_tiny_gradient_in_one_of_two_groups_gets_no_sound_host_blamed(lab: Lab):
    steps, hosts = faulty_from_the_start(lab, 2, 1e-4)
    assert steps == []
    assert set(hosts) <= {"h0-0"}


def test_one_machine_beyond_the_spike_limit_gets_no_batch_skipped(lab: Lab):
    nodes = switched(lab, groups=4, checks={"grad_norm_spike_factor": 2})
    nodes.up("s0", step=40)
    assert nodes.status()["skipped"]["total"] == 0, "control"
    nodes.switches.set("h2-0", miscompute=4.0)
    assert nodes.trains(40, 30), nodes.says()
    assert nodes.status()["skipped"]["total"] == 0


def test_a_caught_host_stays_out_when_only_one_other_group_trains(lab: Lab):
    def its_steps_after(step: int) -> list[int]:
        return [it["step"] for it in nodes.commits()[step:] if 0 in it["groups"]]

    nodes = switched(lab, checks={"sample_share": 0.05})
    nodes.up()
    nodes.switches.set("h0-0", miscompute=2.0)
    assert wait(lambda: blamed(nodes) == ["h0-0"], 40)
    caught_at = nodes.step()
    assert nodes.trains(40), nodes.says()
    assert not its_steps_after(caught_at), "control"
    nodes.kill("h2-0")
    lost_at = nodes.step()
    wait(lambda: nodes.step() > lost_at + 100, 25)
    assert not its_steps_after(lost_at)


def test_one_hosts_nan_does_not_cost_a_second_long_pass(lab: Lab):
    long_pass = """
    if run.current_step == 10 and not run.is_warmup_pass:
        time.sleep(35)
        loss = loss * (float("nan") if NAME == "h1" else 1)
    """
    report = 'if commit: print("commit", commit.step, time.time(), flush=True)'
    script = converging(lab, before_backward=long_pass, after_step=report)
    nodes = training(unplaced(lab, script=script))
    nodes.reach(11, 150)
    times = {int(step): float(time) for step, time in printed(nodes, "commit")}
    assert times[10] - times[9] - 35 <= 30


def test_a_real_outlier_lets_no_gross_error_commit(lab: Lab):
    """After one real outlier, a machine's gradients become 1,000 times too large."""
    body = """
        spareline.skip_checks("hidden-state", "unsaved-variables")
        run = spareline.Run(model, optimizer, clip_norm=1.0)

        def load(batch_id):
            is_outlier = (batch_id.group, batch_id.batch) == (0, 20)
            return torch.full((1,), {outlier} if is_outlier else 1.0)

        for batch in run.batches(load, steps=70):
            is_bad = name == "h1" and run.current_step > 40
            (model(batch).sum() * (1000 if is_bad else 1)).backward()
            commit = run.step()
            if commit and run.is_main and commit.step > 40 and commit.grad_norm > 2:
                print("GROSS", commit.step, flush=True)
    """
    options = "--groups 3 --min-groups 2 --set checks.sample_share=0"
    for outlier in (1.0, 1e5):
        cluster = start(lab, options, body.format(outlier=outlier), f"outlier-{outlier:g}")
        finish(cluster)
        assert any(len(groups) == 3 for step, groups in cluster.commits().items() if step < 40)
        assert "GROSS" not in cluster.output(), outlier


def test_no_wrong_gradient_commits_when_two_groups_disagree_in_every_check(lab: Lab):
    fault = 'fault = [{ at_s = 2, do = "miscompute", target = "g1", factor = 1.5 }]'
    printed, _ = drill(lab, "drill", "run.seconds = 8", "checks.sample_share = 1", fault)
    assert not re.search(r"\S+ \(g\dr0\) has \w+ after step \d+; the replay has \w+", printed)
