from importlib.util import find_spec

import pytest
import torch

from cluster import Cluster

# As under `spareline run`: the number of threads decides the last bits of a sum.
torch.set_num_threads(1)

# `make test-torchtitan` runs these, with the packages that they need.
collect_ignore_glob = [] if find_spec("torchtitan") else ["test_torchtitan*.py"]

NEEDS_GPU = pytest.mark.skipif(not torch.cuda.is_available(), reason="there is no GPU")


@pytest.fixture(params=["cpu", pytest.param("cuda", marks=NEEDS_GPU)])
def device(request) -> str:
    return request.param


@pytest.fixture(autouse=True)
def new_script(monkeypatch):
    """Forgets what the scripts of earlier tests have asked for."""
    monkeypatch.setattr("spareline.world._told", set())
    monkeypatch.setattr("spareline.heuristics._skipped", set())
    monkeypatch.setattr("spareline.heuristics._warned", set())


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    yield cluster
    cluster.close()
