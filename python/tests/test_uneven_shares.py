"""Under FSDP2, the shares of `run.evaluate` may have any numbers of batches."""

import pytest

from cluster import Cluster
from test_extra_passes import SHARDED, said, train

SCRIPT = """
import copy, functools

plain = torch.nn.Sequential(*(torch.nn.Linear(4, 4) for _ in range(3)))
model, teacher = copy.deepcopy(plain), copy.deepcopy(plain).requires_grad_(False)
for each in model, teacher:
    fully_shard(each[0], mesh=mesh, reshard_after_forward=json.loads(sys.argv[2]))
    fully_shard(each[1], mesh=mesh)
    fully_shard(each, mesh=mesh)
model[0].set_modules_to_forward_prefetch([model[1]])
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0))
batches = torch.randn(9, 4)
judge = functools.cache(lambda: fully_shard(torch.nn.Linear(4, 4)))

def total(models, share):
    losses = [sum(each(batch).square().sum() for each in models) for batch in share]
    return {"loss": float(sum(losses)), "batches": len(losses)}

def validate(index, count):
    share = batches[: run.current_step**2][index::count]
    if index % 2:  # As if this rank had been replaced.
        judge.cache_clear()
    judge()(batches[0])
    order = [model, teacher][:: (-1) ** run.current_step]
    in_turn = sum(total([each], share)["loss"] for each in order)
    return total([model, teacher], share) | {"in turn": in_turn}

def train_step(batch):
    model(batch).sum().backward()
    if commit := run.step():
        say("totals", [commit.evaluation, total([plain, plain], batches[: commit.step**2])])

run.evaluate(validate, every=1, parts=2)
run.train(train_step, lambda _: torch.randn(4), steps=3)
"""


@pytest.mark.parametrize(("ranks", "reshard"), [(2, "false"), (4, "2")])
def test_shares_may_be_uneven_or_empty(cluster: Cluster, ranks: int, reshard: str):
    train(cluster, f"--groups 1 --hosts-per-group {ranks} --spares 0", SHARDED + SCRIPT, reshard)
    totals = said(cluster, "totals")
    assert {found["batches"] for found, _ in totals} == {1, 4, 9}
    assert all(found == pytest.approx(it | {"in turn": it["loss"]}) for found, it in totals)
