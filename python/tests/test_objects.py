"""An object collective unpickles only what a rank of the group has sent."""

from cluster import PATIENCE_S, Cluster

SCRIPT = """
import os, pickle, signal, sys
import spareline, torch
import torch.distributed as dist

class MakesFolder:
    def __reduce__(self):
        return os.mkdir, (sys.argv[1] + "/unpickled",)

spareline.init_process_group("gloo")
rank, gathered, scattered = dist.get_rank(), [None, None], [None]
dist.all_gather_object(gathered, "x" * rank)
dist.scatter_object_list(scattered, ["", "x"])
assert gathered == ["", "x"] and scattered == ["x" * rank]
if rank == 0:  # These are the messages of whoever has taken its place in Gloo.
    forged = torch.frombuffer(bytearray(pickle.dumps(MakesFolder()) + bytes(32)), dtype=torch.uint8)
    dist.broadcast(torch.tensor([len(forged)]), 0)
    dist.broadcast(forged, 0)
else:
    try:
        dist.broadcast_object_list([None], 0)
    except dist.DistNetworkError:
        os.mkdir(sys.argv[1] + "/refused")
signal.pause()
"""

LOOP = """
import spareline, torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

spareline.init_process_group("gloo")
model = fully_shard(torch.nn.Linear(4, 2), mesh=dist.init_device_mesh("cpu", (2,)))
run = spareline.Run(model, torch.optim.SGD(model.parameters()))
for batch in run.batches(lambda _: torch.randn(2, 4), steps=2):
    dist.all_gather_object(gathered := [None, None], "x" * 99 * dist.get_rank())
    assert gathered == ["", "x" * 99]
    dist.all_reduce(tokens := torch.tensor(2.0))
    run.step((model(batch).square().sum() / tokens).backward())
"""


def test_a_forged_object_is_not_unpickled(cluster: Cluster):
    (script := cluster.out / "train.py").write_text(SCRIPT)
    cluster.launch("--groups 1 --hosts-per-group 2 --coordinators 1", script, cluster.out)
    refused, unpickled = cluster.out / "refused", cluster.out / "unpickled"
    cluster.until("it has arrived", lambda: refused.exists() or unpickled.exists())
    assert not unpickled.exists()


def test_objects_do_not_break_the_check_of_collectives(cluster: Cluster):
    (script := cluster.out / "train.py").write_text(LOOP)
    cluster.launch("--groups 2 --hosts-per-group 2 --coordinators 1", script)
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert "the gradient depends on a collective in the loop" in cluster.output()
