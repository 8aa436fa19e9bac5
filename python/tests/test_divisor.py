"""With `divide_by`, every token counts once however a group combines its ranks' gradients."""

import pytest
import torch

import divisor_script
from cluster import PATIENCE_S, Cluster

OPTIONS = "--groups 1 --hosts-per-group 2 --coordinators 1"


@pytest.mark.parametrize("by", ["fsdp", "hand", "hook"])
def test_ranks_that_average_get_the_mean_over_all_tokens(cluster: Cluster, by: str):
    cluster.launch(OPTIONS, divisor_script.__file__, by, "2")
    model = divisor_script.build()
    torch.div(*divisor_script.loss_and_tokens(model, divisor_script.DATA)).backward()
    torch.optim.SGD(model.parameters(), lr=1).step()
    cluster.finish()
    torch.testing.assert_close(cluster.export(), dict(model.state_dict()))


@pytest.mark.parametrize(
    ("by", "factor"), [("fsdp", "1"), ("fsdp", "4"), ("hand", "1"), ("hook", "1")]
)
def test_ranks_that_add_up_are_refused(cluster: Cluster, by: str, factor: str):
    cluster.launch(OPTIONS, divisor_script.__file__, by, factor)
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert f"their 2 gradients are added up and divided by {factor}" in cluster.output()
    assert not cluster.commits()
