"""With a global batch that does not shrink, the weights do not depend on the faults."""

import os
import random
from dataclasses import replace
from itertools import chain

import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader

import spareline
import stub_host
from cluster import Cluster
from spareline import BatchId, Microbatches
from spareline._native import Task
from spareline.data.batch import seed_everything
from spareline.data.loader import BatchLoader
from spareline.data.microbatches import DealtMicrobatches, Piece
from test_gpu_faults import OPTIONS
from trainer_faults import use_stub
from twins import strike_and_compare


def test_a_constant_batch_has_the_same_bits_through_pauses_a_kill_and_a_blackout(cluster: Cluster):
    strike_and_compare(cluster, "constant", "loader --buffers", "kill blackout")


def test_a_balanced_batch_from_a_stream_differs_only_by_rounding(cluster: Cluster):
    strike_and_compare(cluster, "balanced", "stream", "")


@pytest.mark.skipif(
    not (torch.cuda.is_available() and "FULL_FAULTS" in os.environ),
    reason="`make test-fakegpu-full` runs this",
)
@pytest.mark.parametrize("mode", ["constant", "balanced"])
def test_faults_do_not_change_the_weights_on_gpus(cluster: Cluster, mode: str):
    strike_and_compare(cluster, mode, "function --device cuda", "kill", OPTIONS)


@pytest.fixture
def balanced_stub(monkeypatch, tmp_path) -> None:
    """Makes this the first of two groups that share out the batches of a third."""
    use_stub(monkeypatch, tmp_path)
    next_task = stub_host._Host.next_task

    def in_a_balanced_run(*arguments) -> Task:
        match task := next_task(*arguments):
            case Task.Prepare():
                return Task.Prepare(0, 1, 3, 0, None, 0, is_balanced=True)
            case Task.Compute():
                pieces = [((2, task.batch, None), (0, 1, 2))]
                return Task.Compute(task.step, 0, task.batch, task.members, pieces=pieces)
        return task

    monkeypatch.setattr(stub_host._Host, "next_task", in_a_balanced_run)


@pytest.fixture
def train(balanced_stub):
    def train(source, take=iter, divide_by=len, more=lambda _: []) -> list[list[int]]:
        model, seen = torch.nn.Linear(1, 1), []
        run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

        def body(batch) -> None:
            taken = [*take(batch), *more(run.batch_id)]
            model(torch.tensor(taken).float()[:, None]).sum().backward()
            if run.step(divide_by=divide_by(batch)):
                seen.append(taken)

        run.train(body, source, steps=2)
        return seen

    return train


def load(batch_id: BatchId) -> Microbatches:
    return Microbatches(batch_id.indices(4, 99, shuffle=False))


def read(shard: spareline.StreamShard) -> range:
    return range(100 * shard.index, 100 * shard.index + 99)


def with_noise(sample: int) -> float:
    return sample + random.gauss(0, 100)


def test_noise_inside_a_loop_over_the_micro_batches_is_accepted(train):
    assert list(map(len, train(load, take=lambda batch: map(with_noise, batch)))) == [6, 6]


def test_a_pass_gets_its_own_micro_batches_and_its_share_of_the_absent_ones(train):
    assert train(load) == [[0, 1, 2, 3, 8, 9], [12, 13, 14, 15, 20, 21]]


def test_micro_batches_that_belong_together_stay_with_one_group(train):
    first, second = train(spareline.Stream(read, microbatches={0: 2, 1: 6}, together=2))
    assert (first, second) == ([0, 1], [2, 3, 4, 5, 6, 7, 202, 203])


@pytest.mark.parametrize(
    ("source", "options", "cause"),
    [
        (lambda it: list(load(it)), {}, "sees no micro-batches"),
        (load, {"divide_by": lambda _: None}, "gets no divide_by"),
        (load, {"divide_by": lambda _: 4}, "divide_by went from 4 to 4"),
        (load, {"take": lambda batch: batch[:4]}, "gradient did not double"),
        (load, {"take": lambda batch: [*batch][:4]}, "gradient did not double"),
        (load, {"take": lambda batch: [it / len(batch) for it in batch]}, "gradient did not"),
        (load, {"take": lambda batch: map(with_noise, batch[:])}, "gradient did not double"),
        (load, {"take": lambda batch: np.reshape(batch, 4).tolist()}, "raised an exception: Value"),
        (load, {"more": lambda batch_id: batch_id.indices(2, 50)}, "chooses samples itself"),
    ],
)
def test_a_script_that_cannot_share_its_batches_is_refused(train, source, options, cause: str):
    with pytest.raises(spareline.BadInputError, match=f'(?s){cause}.*global_batch = "constant"'):
        train(source, **options)


@pytest.mark.parametrize(("dtype", "penalty"), [(torch.float32, 0.001), (torch.bfloat16, 0)])
def test_a_small_term_for_each_pass_is_told_from_rounding(balanced_stub, dtype, penalty: float):
    torch.manual_seed(0)
    model, inputs = torch.nn.Linear(8, 8, dtype=dtype), torch.randn(99, 8, dtype=dtype)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

    def body(batch) -> None:
        for index in batch:
            model(inputs[index]).square().sum().backward()
        (penalty * model.weight.abs().sum()).backward()
        run.step(divide_by=len(batch))

    if penalty:
        with pytest.raises(spareline.BadInputError, match="gradient did not double"):
            run.train(body, load, steps=1)
    else:
        run.train(body, load, steps=1)


def test_a_mean_over_the_list_is_refused_with_master_weights_too(balanced_stub):
    masters, gradient = spareline.MasterWeights(), torch.zeros(1)
    weight = masters.add("weight", torch.zeros(1), gradient)
    run = spareline.Run(masters, torch.optim.SGD([weight], 0.01))

    def body(batch) -> None:
        gradient.copy_(torch.tensor(batch).float().mean())
        run.step(divide_by=len(batch))

    with pytest.raises(spareline.BadInputError, match="gradient did not double"):
        run.train(body, load, steps=1)


@pytest.mark.filterwarnings("ignore:::lightning")
def test_lightning_weighs_and_numbers_the_absent_groups_micro_batches(balanced_stub, monkeypatch):
    import lightning.pytorch as pl

    from spareline.integrations.lightning import SparelineStrategy

    class Line(pl.LightningModule):
        def __init__(self) -> None:
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(()))

        def training_step(self, batch, batch_idx):
            self.log(f"sample{batch_idx}", batch.sum().float(), sync_dist=True)
            return self.weight * (batch.sum() + 600 * batch_idx)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 1)

    monkeypatch.setenv("SPARELINE_GROUPS", "3")
    monkeypatch.setattr(pl.utilities.rank_zero_only, "rank", 0)
    trainer = pl.Trainer(
        strategy=SparelineStrategy(),
        accelerator="cpu",
        accumulate_grad_batches=4,
        use_distributed_sampler=False,
        max_steps=1,
        default_root_dir=os.environ["SPARELINE_DIR"],
    )
    trainer.fit(model := Line(), DataLoader(range(96)))
    assert -model.weight.item() == pytest.approx(np.mean([0, 601, 1202, 1803, 8, 609]))
    assert [trainer.callback_metrics[it] for it in ("sample0", "sample1")] == [4, 5]


def draw() -> tuple[float, ...]:
    return torch.rand(()).item(), random.random(), np.random.random()


def dealt(*pieces: Piece) -> DealtMicrobatches:
    batch = DealtMicrobatches()
    for piece in pieces:
        batch.add([1] * 4, piece.batch_id, piece.places(4, 1))
    seed_everything(pieces[0].batch_id.seed)
    return batch


OWN, ABSENT = (BatchId(group, 5, 0, 3, 1, 0) for group in (0, 2))


def test_a_micro_batch_has_its_own_random_numbers_in_whichever_pass():
    def draws(*pieces: Piece) -> list[tuple[float, ...]]:
        batch = dealt(*pieces)
        return [draw() + draw()[: sum(batch)] + draw() for _ in batch]

    whole = draws(Piece(OWN)) + draws(Piece(ABSENT))
    assert len(set(chain(*whole))) == 8 * 9
    assert draws(Piece(OWN), Piece(ABSENT, 1, 2, 2)) == whole[:4] + whole[6:]


@pytest.mark.parametrize(
    "body",
    [
        pytest.param(lambda batch: [draw() for _ in range(2) for _ in batch], id="two views"),
        pytest.param(lambda batch: [sum(batch) and draw() for _ in range(8)], id="counts in each"),
    ],
)
def test_going_through_the_micro_batches_again_repeats_no_random_numbers(body):
    assert len(set(chain(*body(dealt(Piece(OWN)))))) == 8 * 3


def test_a_look_at_the_micro_batches_changes_no_random_numbers():
    def draws(look) -> list[tuple[float, ...]]:
        look(batch := dealt(Piece(OWN)))
        return [draw(), *(draw() for _ in batch), draw()]

    assert draws(sum) == draws(any) == draws(len)


@pytest.mark.skipif(not torch.cuda.is_available(), reason="it needs a GPU")
def test_each_micro_batch_goes_on_in_its_own_random_numbers_on_a_gpu():
    def draws(*pieces: Piece) -> list[list[float]]:
        batch = dealt(*pieces)
        return [[torch.rand((), device="cuda").item() for _ in batch][:4] for _ in range(2)]

    torch.cuda.init()
    assert len(set(chain(*draws(Piece(OWN))))) == 8
    assert draws(Piece(OWN)) == draws(Piece(OWN), Piece(ABSENT))


def test_the_loader_of_a_stand_in_reads_ahead_for_both_groups():
    source, iterators = BatchLoader(DataLoader(range(99), 2)), []
    for batch in range(5):
        own = BatchId(0, batch, 0, 2, 1, 0)
        for each, beside in (own, []), (replace(own, group=1), [own.following()]):
            source.expect(beside)
            assert source(each).tolist() == each.indices(2, 99, shuffle=False)
            iterators.append(source._iterator)
    assert len(set(iterators)) == 2
