"""A rank may hold only frozen weights, if another rank of its group has some to train."""

import torch
from torch import nn

from cluster import Cluster

# Its arguments: the steps, and the ranks that are frozen.
STAGES = """
import sys, torch, spareline
from torch.distributed.pipelining import PipelineStage, ScheduleGPipe
spareline.init_process_group("gloo")
rank = torch.distributed.get_rank()
torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Linear(2, 2))[rank : rank + 1]
model.requires_grad_(str(rank) not in sys.argv[2])
stage = PipelineStage(model, rank, 2, torch.device("cpu"))
schedule = ScheduleGPipe(stage, 2, torch.nn.functional.mse_loss)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1), clip_norm=0.5)

def train_step(batch):
    schedule.step(target=batch) if rank else schedule.step(batch)
    run.step()

run.train(train_step, lambda it: torch.full((2, 2), 1.0 + it.batch), steps=int(sys.argv[1]))
"""


def launch(cluster: Cluster, steps: int, frozen: str) -> None:
    (script := cluster.out / "stages.py").write_text(STAGES)
    cluster.launch("--groups 1 --hosts-per-group 2 --coordinators 1", script, str(steps), frozen)


def test_a_frozen_stage_gives_the_weights_of_one_process(cluster: Cluster):
    launch(cluster, 3, "0")
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(2, 2).requires_grad_(False), nn.Linear(2, 2))
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for batch in (torch.full((2, 2), it) for it in (1.0, 2.0, 3.0)):
        optimizer.zero_grad()
        nn.functional.mse_loss(model(batch), batch).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 0.5)
        optimizer.step()
    cluster.finish()
    torch.testing.assert_close(cluster.export(), dict(model.state_dict()))
