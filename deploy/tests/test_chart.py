"""What the chart's values render to, and which of them are refused."""

import runpy
import subprocess
import sys
import tomllib
from pathlib import Path
from types import SimpleNamespace

import pytest
import yaml
from chart import CHART, needs_helm, render

pytestmark = needs_helm


def container(objects: dict, component: str) -> dict:
    return objects[f"StatefulSet/spareline-{component}"]["spec"]["template"]["spec"]["containers"][
        0
    ]


def test_two_runs_share_no_object_and_select_only_their_own_pods():
    values = {"hosts": {"domainLabel": "rack"}, "monitoring": {"podMonitor": True, "rules": True}}
    one, other = render(values, "one"), render(values, "other")
    assert not one.keys() & other.keys()
    specs = [it.get("spec", {}) for it in one.values()]
    selectors = [it[key] for it in specs for key in ("selector", "podSelector") if key in it]
    runs = {it.get("matchLabels", it)["app.kubernetes.io/instance"] for it in selectors}
    assert runs == {"one"}


def test_a_pod_gets_its_domain_and_its_zone_from_its_nodes_labels(tmp_path, monkeypatch):
    values = {"hosts": {"domainLabel": "a/rack", "zoneLabels": ["a/site", "a/pod"]}}
    pod = render(values)["StatefulSet/spareline-host"]["spec"]["template"]["spec"]
    node = {"metadata": {"labels": {"a/rack": "r7", "a/site": "west", "a/pod": "pod3"}}}
    monkeypatch.setitem(sys.modules, "api", SimpleNamespace(call=lambda *_: node))
    reader, host = (
        [it.replace("/tmp/", f"{tmp_path}/") for it in pod[kind][0]["command"]]
        for kind in ("initContainers", "containers")
    )
    monkeypatch.setattr(sys, "argv", reader[1:])
    runpy.run_path(CHART / "scripts" / Path(reader[1]).name)
    host = [it.replace("exec spareline", "exec printenv") for it in host]
    found = subprocess.check_output([*host, "SPARELINE_DOMAIN", "SPARELINE_ZONE"], text=True)
    assert found.split() == ["r7", "west/pod3"]


def test_the_runs_settings_keep_their_types():
    run = {"seed": 12345678, "store": 's3://b/"x"', "timeouts": {"notice_s": 2.5}}
    text = render({"run": run})["ConfigMap/spareline-config"]["data"]["run.toml"]
    written = tomllib.loads(text)["run"]
    assert {key: repr(written[key]) for key in run} == {key: repr(run[key]) for key in run}
    assert (written["name"], written["new_hosts_resume"]) == ("spareline", False)


def test_workers_get_the_whole_grace_period_unless_the_run_names_another_time():
    def timeouts(**own: int) -> dict:
        objects = render({"terminationGracePeriodSeconds": 90, "run": {"timeouts": own}})
        text = objects["ConfigMap/spareline-config"]["data"]["run.toml"]
        return tomllib.loads(text)["run"].get("timeouts", {})

    assert timeouts() == {"notice_s": 90}
    assert timeouts(stall_s=5) == {"notice_s": 90, "stall_s": 5}
    assert timeouts(notice_s=20) == {"notice_s": 20}


def test_a_pod_has_a_host_for_each_gpu_and_drains_leave_the_pods_that_the_slots_need():
    hosts = {"replicas": 7, "gpus": 8, "rdma": {"rdma/hca": 1}}
    objects = render({"run": {"groups": 9, "hosts_per_group": 4}, "hosts": hosts})
    host = container(objects, "host")
    assert "--hosts=8" in host["args"]
    assert host["resources"]["limits"] == {"memory": "4Gi", "nvidia.com/gpu": 8, "rdma/hca": 1}
    assert host["securityContext"]["capabilities"]["add"] == ["IPC_LOCK"]
    assert objects["PodDisruptionBudget/spareline-host"]["spec"]["minAvailable"] == 5
    assert objects["PodDisruptionBudget/spareline-coordinator"]["spec"]["minAvailable"] == 3


def test_coordinators_are_told_which_checkpoint_to_begin_from():
    origin = {"store": "s3://b/old", "run": "old", "step": 2000000, "weightsOnly": True}
    flags = ["--from-store=s3://b/old", "--from-run=old", "--from-step=2000000", "--weights-only"]
    assert container(render({"from": origin}), "coordinator")["args"][-4:] == flags


def test_the_rules_are_the_projects_own_and_watch_this_runs_job():
    rules = render({"monitoring": {"rules": True}})["PrometheusRule/spareline"]["spec"]
    text = (CHART.parents[1] / "alerts.yml").read_text()
    assert 'job="spareline"' in text
    assert rules == yaml.safe_load(text.replace('job="spareline"', 'job="ml/spareline"'))


def test_prometheus_gets_only_the_key_that_cannot_command_the_run():
    monitor = render({"monitoring": {"podMonitor": True}})["PodMonitor/spareline"]
    (endpoint,) = monitor["spec"]["podMetricsEndpoints"]
    assert endpoint["tlsConfig"]["keySecret"]["key"] == "monitor.pem"


@pytest.mark.parametrize(
    ("values", "cause"),
    [
        ({"hosts": {"gpu": 8}}, "gpu"),
        ({"hosts": {"script": "train.py"}}, "script"),
        ({"coordinators": {"replicas": 4}}, "replicas"),
        ({"run": {"groups": 2}}, "run.min_groups is 3, but run.groups is only 2"),
        ({"run": {"new_hosts_resume": True}}, "would undo `spareline stop`"),
        ({"from": {"weightsOnly": True}}, "need from.store"),
    ],
)
def test_a_bad_value_is_named(values, cause):
    with pytest.raises(ValueError, match=cause):
        render(values)
