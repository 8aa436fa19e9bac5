"""What an operator meets in a PyTorch run: stray signals, slow machines and hangs."""

import json
from pathlib import Path
from signal import SIGKILL, SIGTERM

import pytest

from cluster import PATIENCE_S, Cluster
from cluster.processes import is_running

SCRIPT = Path(__file__).with_name("operating_script.py")


def test_a_host_comes_back_after_a_stray_sigterm_but_not_after_a_drain(cluster: Cluster):
    cluster.launch("--groups 3 --coordinators 1", SCRIPT, cluster.out)
    cluster.train(groups=3)
    first = cluster.pids()["h1"]
    cluster.send(SIGTERM, "h1")
    cluster.until("it had been restarted", lambda: cluster.pids()["h1"] != first)
    cluster.train(groups=3)
    cluster.command("drain", "h1")
    cluster.until("it had left", lambda: "h1 has left the run before its end" in cluster.output())


def test_a_script_that_exits_before_it_trains_leaves_no_spare_waiting(cluster: Cluster):
    script = cluster.out / "quits.py"
    script.write_text("import spareline\nspareline.init_process_group()\n")
    cluster.launch("--groups 1 --hosts-per-group 2 --spares 1 --coordinators 1", script)
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert "exited with code 0 on every worker" in cluster.output()


def test_the_profile_and_the_list_of_hosts_name_a_slow_loader(cluster: Cluster):
    def profile() -> dict:
        return json.loads(cluster.command("profile", "--json", "--steps=5"))

    def is_named() -> bool:
        rows = map(json.loads, cluster.command("hosts", "--json").splitlines())
        slow = [(it["worst_host"], it["late_in"]) for it in rows if it["cost_s"] > 0]
        last = [(it["host"], it["phase"]) for it in profile()["last"]]
        return ("h1", "load") in slow and ("h1", "load") in last

    (cluster.out / "slow-loader-h1").touch()
    cluster.launch("--groups 3 --coordinators 1 --set min_groups=3", SCRIPT, cluster.out)
    cluster.train(groups=3)
    cluster.until("both commands had named the loader", is_named)
    phases = {it["phase"]: it for it in profile()["phases"]}
    assert phases.keys() >= {"update", "pass", "checks", "exchange", "commit", "sync", "connect"}
    assert phases["pass"]["longest_s"] >= 0.1 and phases["load"]["longest_s"] >= 0.1
    assert "the data loader" in cluster.command("profile")


def test_the_profile_shows_a_launch_a_return_and_a_replay(cluster: Cluster):
    def profile(what: str) -> tuple[dict, list[str]]:
        found = json.loads(cluster.command("profile", what, "--json"))
        assert sum(it["mean_s"] for it in found["uses"]) <= found["took_s"] + 1e-6
        assert all(it["half_s"] <= it["p90_s"] <= it["last_s"] for it in found["stages"])
        return found, [it["stage"] for it in found["stages"]]

    launch = "--groups 3 --spares 0 --coordinators 1 --checkpoint-every 1000", SCRIPT, cluster.out
    cluster.launch(*launch)
    cluster.train(groups=3)
    found, stages = profile("--launch")
    assert (found["groups"], found["workers"]) == ([0, 1, 2], 3)
    assert {"warmed_up", "has_state", "admitted"} < set(stages) and stages[-1] == "committed"
    with pytest.raises(AssertionError, match="has seen no recovery"):
        profile("--recovery")

    cluster.send(SIGKILL, victim := cluster.holder(1))
    cluster.train(groups=2, steps=1)
    cluster.train(groups=3, steps=1)
    found, stages = profile("--recovery")
    assert (found["groups"], found["last"]["host"]) == ([1], victim)
    assert stages[:2] == ["left_out", "connected"] and "replayed" not in stages
    assert sum(it["mean_s"] for it in found["uses"]) == pytest.approx(found["took_s"])
    text = cluster.command("profile", "--recovery", "--trace", trace := cluster.out / "trace.json")
    assert "the recovery of g1" in text and "the state from other groups" in text
    assert "warmed up" in {it["name"] for it in json.loads(trace.read_text())["traceEvents"]}

    cluster.black_out()
    cluster.launch(*launch)
    cluster.train(groups=3)
    assert profile("--launch")[1].count("replayed") == 1


def test_a_host_whose_loader_is_slow_or_hangs_makes_way_for_a_spare(cluster: Cluster):
    def remedies() -> list[tuple[str, str, str]]:
        rows = map(json.loads, cluster.command("hosts", "--json").splitlines())
        return [(it["worst_host"], it["late_in"], it["remedy"]) for it in rows]

    options = "--groups 2 --min-groups 1 --spares 2 --coordinators 1 --set timeouts.late_max_s=2"
    cluster.launch(options, SCRIPT, cluster.out)
    cluster.train(groups=2)
    slow = cluster.holder(group=1)
    (cluster.out / f"slow-loader-{slow}").touch()
    cluster.until("it had been swapped", lambda: (slow, "load", "swapped") in remedies())
    assert "slow in load: it delayed" in cluster.command("log")
    cluster.train(groups=2)

    hung = cluster.holder(group=1)
    (cluster.out / f"hang-loader-{hung}").touch()
    cluster.until("it had been replaced", lambda: cluster.holder(group=1) != hung)
    cluster.train(groups=2)
    assert (cluster.status()["restores"], cluster.status()["skipped"]["total"]) == (0, 0)


def test_a_slow_machine_and_a_hang_are_found_and_removed_as_the_runbook_says(cluster: Cluster):
    def row(host: str) -> dict:
        rows = map(json.loads, cluster.command("hosts", "--json").splitlines())
        return next((it for it in rows if it["worst_host"] == host), {})

    def plant_and_find() -> str | None:
        """On a busy machine another host may get the slot first."""
        for earlier in cluster.out.glob("slow-*"):
            if earlier.name != f"slow-{cluster.holder(group=1)}":
                earlier.unlink()
        (cluster.out / f"slow-{(host := cluster.holder(group=1))}").touch()
        rows = map(json.loads, cluster.command("hosts", "--json").splitlines())
        worst = max(rows, key=lambda it: it["lateness"], default={})
        return host if worst.get("lateness") and worst["worst_host"] == host else None

    # The leader would otherwise swap it first.
    options = "--groups 3 --spares 2 --coordinators 1 --set timeouts.swap_min_s=3600"
    cluster.launch(options, SCRIPT, cluster.out)
    cluster.train(groups=3)
    cluster.until("the spares had come", lambda: cluster.status()["host_counts"]["spare"] == 2)
    assert "most machines have Python 3." in cluster.command("hosts")

    slow = cluster.until("the slow host was named as the latest", plant_and_find)
    cluster.command("cordon", slow, "--wait")
    cluster.train(groups=3)

    hung = cluster.holder(group=2)
    (cluster.out / f"hang-{hung}").touch()
    cluster.until("it was shown as hung", lambda: row(hung).get("hosts") == {"hung": 1})
    cluster.until("the log had its frames", lambda: "at stuck_in_my_" in cluster.command("log"))
    assert "stuck_in_my_kernel" in cluster.command("stacks", hung)
    assert "stuck_in_my_kernel" in (cluster.dir / f"logs/{hung}.log").read_text()
    pid = cluster.pids()[hung]
    cluster.command("cordon", hung)
    cluster.command("drain", hung, "--wait")
    cluster.until("its process had ended", lambda: not is_running(pid))

    cluster.train(groups=3)
    status = cluster.status()
    assert {it["name"] for it in status["hosts"] if not it["slot"]} == {slow, hung}
    assert (status["restores"], status["redone_steps"]) == (0, 0)


def test_a_host_that_hangs_with_the_gil_still_shows_its_stacks(cluster: Cluster):
    cluster.launch("--groups 2 --coordinators 1", SCRIPT, cluster.out)
    cluster.train(groups=2)
    assert "operating_script.py" in cluster.command("stacks", "h1")
    (cluster.out / "order").write_text("with the GIL")
    (cluster.out / "order").rename(cluster.out / "hang-h1")
    cluster.until("the log had its frames", lambda: "at stuck_in_my_" in cluster.command("log"))
    assert "stuck_in_my_kernel" in cluster.command("stacks", "h1")
