"""The chart's keeper, with a model of the Kubernetes API and of the run."""

import importlib
from datetime import UTC, datetime, timedelta

import pytest
from chart import CHART


class Cluster:
    def __init__(self, module) -> None:
        self.module, self.has_ended, self.inits, self.deleted = module, False, 0, {}
        self.workloads = {name: self.workload(name) for name in ("coordinator", "host")}
        self.pods = {name: [self.pod(f"{name}-{n}") for n in range(2)] for name in self.workloads}
        self.hosts = self.workloads["host"]
        self.restart_the_keeper()

    def restart_the_keeper(self) -> None:
        self.keeper = self.module.Keeper("ml", "gpt", ["init"])
        self.keeper.ask_whether_it_has_ended = lambda: self.has_ended
        self.keeper.begin = self.begin

    def begin(self) -> bool:
        self.inits += 1
        return self.inits > 1

    def workload(self, name: str) -> dict:
        notes = {"spareline/replicas": "2", "spareline/revision": "1"}
        return {
            "metadata": {"name": f"gpt-{name}", "generation": 1, "annotations": notes},
            "spec": {"replicas": 1, "selector": {"matchLabels": {"component": name}}},
            "status": {"observedGeneration": 1, "updateRevision": "old"},
        }

    def pod(self, name: str) -> dict:
        return {
            "metadata": {"name": name, "uid": name, "labels": {"controller-revision-hash": "old"}},
            "status": {"containerStatuses": [{"restartCount": 5, "state": {"running": {}}}]},
        }

    def call(self, method: str, path: str, body=None):
        if method == "DELETE":
            self.deleted[path.split("/")[-1]] = body.get("gracePeriodSeconds")
            return None
        if "/pods?" in path:
            return {"items": self.pods[path.split("=")[-1]]}
        workload = self.workloads[path.split("-")[-1]]
        if method == "PATCH":
            workload["spec"] |= body["spec"]
            workload["metadata"]["annotations"] |= body["metadata"]["annotations"]
        return workload

    def replicas_after_exits(self, *counts: int) -> int:
        for pod, count in zip(self.pods["host"], counts, strict=False):
            pod["status"]["containerStatuses"][0]["restartCount"] += count
        self.keeper.look()
        return self.hosts["spec"]["replicas"]


@pytest.fixture
def cluster(monkeypatch) -> Cluster:
    monkeypatch.syspath_prepend(CHART / "scripts")
    cluster = Cluster(importlib.import_module("keeper"))
    monkeypatch.setattr("api.call", cluster.call)
    cluster.keeper.look()
    return cluster


def test_init_is_given_until_it_succeeds_and_never_again(cluster):
    cluster.keeper.look()
    cluster.has_ended = None
    cluster.restart_the_keeper()
    cluster.keeper.look()
    assert cluster.inits == 2


def test_hosts_go_only_when_every_launcher_was_sent_home_twice(cluster):
    assert cluster.replicas_after_exits(3, 3) == 2
    cluster.has_ended = True
    assert cluster.replicas_after_exits(1, 1) == 2
    assert cluster.replicas_after_exits(3, 0) == 2
    assert cluster.replicas_after_exits(0, 1) == 0


def test_a_pre_empted_run_keeps_asking_for_its_hosts(cluster):
    cluster.has_ended = True
    for pod in cluster.pods["host"]:
        pod["status"] = {"phase": "Pending"}
    assert cluster.replicas_after_exits() == 2


@pytest.mark.parametrize("cause", ["resume", "upgrade"])
def test_hosts_stay_away_until_a_resume_or_an_upgrade(cluster, cause):
    cluster.has_ended = True
    assert cluster.replicas_after_exits(2, 2) == 0
    cluster.pods["host"], cluster.has_ended = [], None
    cluster.restart_the_keeper()
    assert cluster.replicas_after_exits() == 0
    if cause == "resume":
        cluster.has_ended = False
    else:
        cluster.hosts["metadata"]["annotations"]["spareline/revision"] = "2"
    assert cluster.replicas_after_exits() == 2


def test_a_pod_is_removed_by_force_only_after_its_grace_period(cluster):
    for pod, seconds in zip(cluster.pods["host"], [60, -60], strict=True):
        due = datetime.now(UTC) + timedelta(seconds=seconds)
        pod["metadata"]["deletionTimestamp"] = due.strftime("%Y-%m-%dT%H:%M:%SZ")
    cluster.keeper.look()
    assert cluster.deleted == {"host-1": 0}


def test_outdated_pods_go_together_and_gracefully_only_if_the_run_has_ended(cluster):
    cluster.workloads["coordinator"]["status"]["updateRevision"] = "new"
    cluster.keeper.look()
    assert not cluster.deleted
    cluster.has_ended = True
    cluster.keeper.look()
    assert cluster.deleted == {"coordinator-0": None, "coordinator-1": None}
