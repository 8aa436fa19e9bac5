"""Groups add up within their zones first, and faults change no bit of that."""

import json

import pytest
import torch
from safetensors.torch import load_file

from cluster import Cluster
from test_gpu_faults import OPTIONS
from twins import CONSTANT_SCRIPT, GROUPS, strike_and_compare

ZONED = "function --zones west/pod1,east,west/pod1"


def test_a_constant_batch_in_zones_has_the_same_bits_through_faults_and_a_replay(cluster: Cluster):
    """One zone is out for a while, and the replay computes each step again."""
    strike_and_compare(cluster, "constant", ZONED, "kill blackout", "--set stored_sums=off")
    steps = json.loads((cluster.out / "totals.json").read_text())["steps"]
    (folder := cluster.out / "flat").mkdir()
    flat = Cluster(folder)
    try:
        options = f"--groups {GROUPS} --min-groups {GROUPS} --coordinators 1"
        flat.launch(options, CONSTANT_SCRIPT, folder, "function", f"--steps={steps}")
        flat.finish()
    finally:
        flat.close()
    in_zones, in_turn = load_file(cluster.out / "export.safetensors"), flat.export()
    torch.testing.assert_close(in_zones, in_turn, rtol=0, atol=1e-4)
    assert not all(in_zones[name].equal(in_turn[name]) for name in in_turn)


@pytest.mark.skipif(not torch.cuda.is_available(), reason="there is no GPU")
def test_a_group_returns_to_its_zone_on_gpus(cluster: Cluster):
    strike_and_compare(cluster, "constant", f"{ZONED} --device cuda", "kill", OPTIONS)
