"""Does for one run what StatefulSets do not:  keeper.py NAMESPACE RELEASE init

It begins the run once, replaces the pods of dead nodes, and keeps the hosts away while the run has
ended. Training does not depend on it. What it must remember is in annotations that the chart does
not render, so they outlast an upgrade and a rollback. journal/a-helm-chart.md has the reasons.
"""

import json
import subprocess
import sys
import time
from datetime import datetime
from typing import Any

import api

Object = dict[str, Any]
PERIOD_S = 5
CLOCK_SLACK_S = 15


def annotation(workload: Object, key: str) -> str | None:
    return workload["metadata"].get("annotations", {}).get(f"spareline/{key}")


def exits(pods: list[Object]) -> dict[str, int]:
    """How often the launcher has ended, in each pod that has had one."""
    return {
        pod["metadata"]["uid"]: it["restartCount"] + ("running" not in it["state"])
        for pod in pods
        for it in pod["status"].get("containerStatuses", [])
        if "deletionTimestamp" not in pod["metadata"]
    }


class Keeper:
    def __init__(self, namespace: str, release: str, init: list[str]) -> None:
        self.release, self.init = release, init
        self.workloads = f"/apis/apps/v1/namespaces/{namespace}/statefulsets"
        self.pods = f"/api/v1/namespaces/{namespace}/pods"
        self.exits_before_the_end: dict[str, int] = {}

    def look(self) -> None:
        coordinators, coordinator_pods = self.read("coordinator")
        hosts, host_pods = self.read("host")
        for pod in coordinator_pods + host_pods:
            self.remove_if_its_node_is_dead(pod)

        has_ended = self.ask_whether_it_has_ended()
        if has_ended is None:
            # Coordinators of another release, or with other keys, do not answer this pod.
            has_ended = annotation(hosts, "ended") is not None
        self.scale(hosts, exits(host_pods), has_ended)
        if has_ended:
            self.replace_outdated(coordinators, coordinator_pods)
            self.replace_outdated(hosts, host_pods)

        # Coordinators that lose their volumes later must wait for an operator, and not begin anew.
        if not annotation(coordinators, "begun") and self.begin():
            self.patch(coordinators, {"begun": "true"})

    def begin(self) -> bool:
        return subprocess.run(["spareline", *self.init]).returncode == 0

    def ask_whether_it_has_ended(self) -> bool | None:
        asked = subprocess.run(["spareline", "status", "--json"], capture_output=True)
        status = json.loads(asked.stdout or "{}")
        return status["state"] in ("stopped", "halted") if status.get("leader") else None

    def scale(self, hosts: Object, exits: dict[str, int], has_ended: bool) -> None:
        """Frees the GPUs once every launcher was sent home again after a restart.

        The state alone would not do: new hosts resume a pre-empted run, and the code after the loop
        runs in a stopped one. Each upgrade gets another try, as its script may reopen the run.
        """
        before = self.exits_before_the_end
        self.exits_before_the_end = {
            pod: before.get(pod, count) if has_ended else count for pod, count in exits.items()
        }
        revision = annotation(hosts, "revision")
        all_went_home = bool(exits) and all(
            count - self.exits_before_the_end[pod] >= 2 for pod, count in exits.items()
        )
        is_free = has_ended and (all_went_home or annotation(hosts, "freed") == revision)
        notes = {"ended": "true" if has_ended else None, "freed": revision if is_free else None}
        replicas = 0 if is_free else int(hosts["metadata"]["annotations"]["spareline/replicas"])
        if replicas != hosts["spec"]["replicas"] or notes != {
            key: annotation(hosts, key) for key in notes
        }:
            self.patch(hosts, notes, replicas=replicas)

    def remove_if_its_node_is_dead(self, pod: Object) -> None:
        """A live kubelet ends a pod within its grace period. Until it is gone none replaces it."""
        due = pod["metadata"].get("deletionTimestamp")
        if due and time.time() > datetime.fromisoformat(due).timestamp() + CLOCK_SLACK_S:
            self.delete(pod, "its node does not answer", gracePeriodSeconds=0)

    def replace_outdated(self, workload: Object, pods: list[Object]) -> None:
        """All at once: a rolling update never ends if old and new pods refuse each other."""
        if workload["status"].get("observedGeneration") != workload["metadata"]["generation"]:
            return
        for pod in pods:
            revision = pod["metadata"]["labels"]["controller-revision-hash"]
            is_leaving = "deletionTimestamp" in pod["metadata"]
            if revision != workload["status"]["updateRevision"] and not is_leaving:
                self.delete(pod, "the run has ended, and the pod is outdated")

    def read(self, component: str) -> tuple[Object, list[Object]]:
        workload = api.call("GET", f"{self.workloads}/{self.release}-{component}")
        labels = ",".join(map("=".join, workload["spec"]["selector"]["matchLabels"].items()))
        return workload, api.call("GET", f"{self.pods}?labelSelector={labels}")["items"]

    def patch(self, workload: Object, notes: dict[str, str | None], **spec: int) -> None:
        name = workload["metadata"]["name"]
        print(f"{name}: {json.dumps(notes | spec)}", flush=True)
        annotations = {f"spareline/{key}": value for key, value in notes.items()}
        change = {"metadata": {"annotations": annotations}, "spec": spec}
        api.call("PATCH", f"{self.workloads}/{name}", change)

    def delete(self, pod: Object, reason: str, **options: int) -> None:
        name = pod["metadata"]["name"]
        print(f"deleting {name}: {reason}", flush=True)
        not_its_successor = {"preconditions": {"uid": pod["metadata"]["uid"]}}
        api.call("DELETE", f"{self.pods}/{name}", not_its_successor | options)


if __name__ == "__main__":
    keeper = Keeper(sys.argv[1], sys.argv[2], sys.argv[3:])
    while True:
        try:
            keeper.look()
        except OSError as error:
            print(f"will try again: {error}", flush=True)
        time.sleep(PERIOD_S)
