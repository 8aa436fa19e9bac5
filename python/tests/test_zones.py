"""Groups add up within their zones first. With a constant global batch, their numbers decide."""

import json

import pytest
import torch
from safetensors.torch import load_file

from cluster import Cluster
from test_gpu_faults import OPTIONS
from twins import CONSTANT_SCRIPT, GROUPS, Twins, strike_and_compare

ZONED = "function --zones west/pod1,east,west/pod1"


def export_without_zones(cluster: Cluster, options: str = "") -> dict[str, torch.Tensor]:
    """That of a run of as many steps, without faults."""
    steps = json.loads((cluster.out / "totals.json").read_text())["steps"]
    (folder := cluster.out / "flat").mkdir()
    flat = Cluster(folder)
    try:
        options += f" --groups {GROUPS} --min-groups {GROUPS} --coordinators 1"
        flat.launch(options, CONSTANT_SCRIPT, folder, "function", f"--steps={steps}")
        flat.finish()
    finally:
        flat.close()
    return flat.export()


def test_a_replay_in_zones_has_the_bits_of_its_steps(cluster: Cluster):
    """One zone is out for a while. The replay computes each step again, and compares digests."""
    strike_and_compare(cluster, "balanced", ZONED, "kill blackout", "--set stored_sums=off")
    in_zones = load_file(cluster.out / "twin/export.safetensors")
    in_turn = export_without_zones(cluster, "--set global_batch=balanced")
    torch.testing.assert_close(in_zones, in_turn, rtol=0, atol=1e-4)
    assert not all(in_zones[name].equal(in_turn[name]) for name in in_turn)


def test_the_bits_of_a_constant_batch_do_not_depend_on_where_its_groups_are(cluster: Cluster):
    """Otherwise a fault before the first commit would change them."""
    options = f"--groups {GROUPS} --coordinators 1 --set global_batch=constant"
    cluster.launch(options, CONSTANT_SCRIPT, cluster.out, *ZONED.split(), "--steps=8")
    cluster.finish()
    torch.testing.assert_close(cluster.export(), export_without_zones(cluster), rtol=0, atol=0)


def test_no_fault_changes_a_bit_of_a_constant_batch_in_zones(cluster: Cluster, monkeypatch):
    """Stand-ins compute the batches of another zone, and the replay computes each step again."""
    monkeypatch.setattr("twins.GROUPS", 4)
    options = "--set groups_per_zone=2 --set stored_sums=off"
    strike_and_compare(cluster, "constant", "function --zones a,b,b,a", "kill blackout", options)


def test_damage_that_only_its_receiver_sees_has_the_round_redone(cluster: Cluster):
    """The other hosts have a wrong sum, and vote for it."""
    (cluster.out / "damage").touch()
    twins = Twins(cluster, "constant", "function --zones a,a,b", "--set groups_per_zone=2")
    twins.launch("--steps=6")
    cluster.finish()
    assert not (cluster.out / "damage").exists()
    assert any("came damaged" in it.read_text() for it in cluster.dir.glob("logs/*.log"))
    twins.compare(cluster)


@pytest.mark.skipif(not torch.cuda.is_available(), reason="there is no GPU")
def test_a_group_returns_to_its_zone_on_gpus(cluster: Cluster):
    strike_and_compare(cluster, "balanced", f"{ZONED} --device cuda", "kill", OPTIONS)
