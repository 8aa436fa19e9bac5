"""A script that believes in DDP's world trains what it would there, or is refused."""

import copy
import os
import subprocess
import sys
from contextlib import nullcontext
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from accelerate import Accelerator
from accelerate.state import AcceleratorState, GradientState
from torch.utils.data import BatchSampler, DataLoader, DistributedSampler, IterableDataset

import spareline
import trainer_faults
import world_script
from cluster import PATIENCE_S, Cluster
from spareline import BadInputError
from spareline.data.loader import BatchLoader
from world_script import DATA

PORTING = Path(__file__).parents[2] / "examples/porting"
TORCHRUN = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=2"]
TORCHRUN += ["--standalone", "--local-addr=127.0.0.1"]


@pytest.fixture
def stub(monkeypatch, tmp_path):
    return trainer_faults.use_stub(monkeypatch, tmp_path)


@pytest.fixture
def two_groups(stub, monkeypatch):
    """What the launcher says. The warm-up, which comes before the host joins, relies on it."""
    monkeypatch.setenv("SPARELINE_GROUPS", "2")
    spareline.skip_checks("world-size")  # It would read the source of all tests.
    return stub


def train(source, **length) -> None:
    model = torch.nn.Linear(4, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters()))
    for batch in run.batches(source, **length):
        model(batch).square().mean().backward()
        run.step()


@pytest.mark.parametrize(("groups", "ranks"), [(3, 1), (2, 2)])
def test_the_batch_the_rate_and_the_epochs_are_ddps(cluster: Cluster, groups: int, ranks: int):
    options = f"--groups {groups} --min-groups {groups} --hosts-per-group {ranks} --spares 1"
    cluster.launch(f"{options} --coordinators 1", world_script.__file__, "sharded" * (ranks > 1))
    size = groups * ranks
    loaders, (model, *_), (optimizer, *_), (scheduler, *_) = zip(
        *(world_script.build(size, rank) for rank in range(size)), strict=True
    )
    for _ in range(world_script.EPOCHS):
        for batches in zip(*loaders, strict=True):
            optimizer.zero_grad()
            (sum(model(batch).square().mean() for batch in batches) / size).backward()
            optimizer.step()
            scheduler.step()
    cluster.finish()

    torch.testing.assert_close(cluster.export(), dict(model.state_dict()))
    first_line = (
        f"global batch {4 * size} (4 on each of {size} data-parallel ranks), "
        f"{len(loaders[0])} steps in an epoch, {2 * len(loaders[0])} steps in all (2.00 epochs)"
    )
    assert cluster.output().count(first_line) == 1


def test_the_guides_port_trains_what_ddp_does_through_a_blackout(cluster: Cluster):
    """The replay runs the optimizer's hook, which reads the step, without the step function."""
    common = ["--epochs=8", "--batch-size=4", "--no-shuffle", "--output"]
    plain = [*TORCHRUN, PORTING / "before.py", *common, cluster.out / "ddp.pt"]
    subprocess.run(plain, check=True, timeout=PATIENCE_S)

    options = "--groups 2 --min-groups 2 --coordinators 1 --checkpoint-every 0 --stored-sums sync"
    ported = PORTING / "after.py", *common, cluster.out / "ours.pt"
    cluster.launch(options, *ported)
    cluster.train(groups=2)
    cluster.black_out()
    cluster.launch(options, *ported)
    cluster.finish()
    assert cluster.events("restore")
    torch.testing.assert_close(*(torch.load(cluster.out / f"{it}.pt") for it in ("ours", "ddp")))


@pytest.mark.parametrize("samples", [22, 23, 24, 25])
@pytest.mark.parametrize("sampler_drops", [False, True])
@pytest.mark.parametrize("loader_drops", [False, True])
def test_an_epoch_is_as_long_as_ddps_loader(samples: int, sampler_drops: bool, loader_drops: bool):
    sampler = DistributedSampler(DATA[:samples], 3, 0, drop_last=sampler_drops)
    loader = DataLoader(DATA[:samples], 4, sampler=sampler, drop_last=loader_drops)
    assert BatchLoader(loader).steps_in_epoch(3) == len(loader)


def test_a_plain_batch_sampler_trains_what_its_loader_gives(stub):
    sampler = DistributedSampler(DATA[:30], num_replicas=1, rank=0, shuffle=False)
    loader = DataLoader(DATA[:30], batch_sampler=BatchSampler(sampler, 8, drop_last=True))
    model = torch.nn.Linear(4, 1)
    plain = copy.deepcopy(model)
    optimizer = torch.optim.SGD(plain.parameters(), lr=0.1)
    for batch in loader:
        optimizer.zero_grad()
        plain(batch).square().mean().backward()
        optimizer.step()
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.1))
    run.train(lambda batch: run.step(model(batch).square().mean().backward()), loader, epochs=1)
    torch.testing.assert_close(model.state_dict(), plain.state_dict(), atol=0, rtol=0)


class Rows(IterableDataset):
    def __iter__(self):
        return iter(DATA)


@pytest.mark.parametrize(
    ("dataset", "steps", "expected"), [(DATA, None, 6), (DATA, 4, 4), (Rows(), 99, 6)]
)
def test_the_run_ends_at_its_epochs_or_its_steps(stub, dataset, steps, expected: int):
    train(DataLoader(dataset, 32), epochs=2, steps=steps)
    assert stub.step == expected


def test_a_function_has_no_epochs(stub):
    with pytest.raises(BadInputError, match="has no length"):
        train(lambda _: DATA, epochs=2)


def test_a_sampler_for_one_group_is_refused_if_its_length_sets_the_runs(two_groups, caplog):
    loader = DataLoader(DATA, 32, sampler=DistributedSampler(DATA, num_replicas=1, rank=0))
    for length in {"steps": 2 * len(loader)}, {"epochs": 2}:
        with pytest.raises(BadInputError, match=r'(?s)num_replicas=1.*skip_checks\("sampler"\)'):
            train(loader, **length)
    train(loader, steps=5)
    assert "len(loader) is not the length of an epoch" in caplog.text


def test_a_size_that_turns_out_wrong_is_refused(two_groups, monkeypatch):
    assert spareline.data_parallel_size() == 2
    with pytest.raises(BadInputError, match=r"(?s)size of 2, but the run has 1 groups.*_GROUPS"):
        train(DataLoader(DATA, 32), steps=1)
    assert spareline.data_parallel_size((0, 4)) == 8
    with pytest.raises(BadInputError, match=r"(?s)size of 8, but .*Run\(data_parallel"):
        train(DataLoader(DATA, 32), steps=1)
    monkeypatch.delenv("SPARELINE_GROUPS")
    with pytest.raises(BadInputError, match="SPARELINE_GROUPS is not set"):
        spareline.data_parallel_size()


def test_a_default_process_group_over_several_hosts_is_refused(tmp_path):
    variables = {"SPARELINE_GROUPS": "2", "SPARELINE_DIR": str(tmp_path)}
    ended = subprocess.run(
        [*TORCHRUN, world_script.__file__, "torchrun"],
        env=os.environ | variables,
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )
    assert ended.returncode != 0
    assert "default process group has 2 ranks" in ended.stderr


@pytest.fixture(params=[2, 4])
def accelerator(request):
    # An earlier test's evaluation that raised leaves its loader at its end, where all passes sync.
    GradientState._reset_state()
    yield Accelerator(cpu=True, gradient_accumulation_steps=request.param)
    AcceleratorState._reset_state(reset_partial_state=True)
    GradientState._reset_state()


def prepare(accelerator: Accelerator):
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    return accelerator.prepare(model, optimizer, scheduler)


def test_accelerates_loop_trains_as_before_once_a_step_has_all_its_batches(stub, accelerator):
    count = accelerator.gradient_accumulation_steps
    plain, optimizer, scheduler = prepare(accelerator)
    for batch in DataLoader(DATA, 4):
        with accelerator.accumulate(plain):
            accelerator.backward(plain(batch).square().mean())
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()

    model, optimizer, scheduler = prepare(accelerator)
    run = spareline.Run(model, optimizer, state={"scheduler": scheduler})
    for batch in run.batches(DataLoader(DATA, 4 * count), epochs=1):
        for piece in batch.chunk(count):
            accelerator.backward(model(piece).square().mean())
        run.step()
    torch.testing.assert_close(model.state_dict(), plain.state_dict(), atol=0, rtol=0)


def test_accelerates_own_accumulation_is_refused(stub, accelerator):
    model, optimizer, scheduler = prepare(accelerator)
    run = spareline.Run(model, optimizer, state={"scheduler": scheduler})

    def train_step(batch: torch.Tensor) -> None:
        with accelerator.accumulate(model):
            accelerator.backward(model(batch).square().mean())
            run.step()

    with pytest.raises(BadInputError, match="did not step the optimizer inside it"):
        run.train(train_step, DataLoader(DATA, 4), epochs=1)


def test_a_loader_that_accelerate_has_prepared_is_refused(stub, accelerator):
    with pytest.raises(BadInputError, match=r"leave the training loader out of prepare\(\)"):
        train(accelerator.prepare(DataLoader(DATA, 4)), epochs=1)


def samples(seed: int) -> torch.Tensor:
    return torch.randn(8, 4, generator=torch.Generator().manual_seed(seed))


def train_on(function, choose, *, dropout: float = 0.0) -> None:
    model = torch.nn.Sequential(torch.nn.Dropout(dropout), torch.nn.Linear(4, 1))
    run = spareline.Run(model, torch.optim.SGD(model.parameters()))
    for batch in run.batches(function, steps=2):
        model(choose(run, batch)).square().mean().backward()
        run.step()


def test_data_that_a_function_chooses_by_the_rank_is_refused(two_groups):
    with pytest.raises(BadInputError, match="all groups would train on the same data"):
        train_on(lambda it: samples(10 * it.batch + it.rank), lambda _, batch: batch, dropout=0.5)


def test_data_that_the_body_chooses_by_the_rank_is_refused(two_groups):
    with pytest.raises(BadInputError, match="all groups would train on the same data"):
        train_on(lambda _: None, lambda run, _: samples(10 * run.current_step + run.batch_id.rank))


def test_dropout_does_not_hide_data_that_the_body_chooses_by_the_rank(two_groups):
    with pytest.raises(BadInputError, match="all groups would train on the same data"):
        train_on(lambda _: None, lambda run, _: samples(run.current_step), dropout=0.5)


def test_noise_does_not_hide_data_that_the_body_chooses_by_the_rank(two_groups):
    with pytest.raises(BadInputError, match="all groups would train on the same data"):
        train_on(lambda _: None, lambda run, _: samples(run.current_step) + torch.randn(8, 4))


@pytest.mark.parametrize("dropout", [0.0, 0.5])
@pytest.mark.parametrize(
    ("function", "choose"),
    [
        (lambda it: DATA[it.indices(8, len(DATA))], lambda _, batch: batch),
        (lambda it: it.batch, lambda *_: torch.randn(8, 4)),
        (lambda _: None, lambda run, _: samples(run.batch_id.seed)),
        (lambda _: DATA, lambda _, batch: batch),
    ],
    ids=["indices", "the global generator", "the batch's seed", "one batch for a benchmark"],
)
def test_data_that_differs_between_groups_or_never_is_accepted(
    two_groups, function, choose, dropout: float
):
    train_on(function, choose, dropout=dropout)
    assert two_groups.step == 2


@pytest.fixture
def world_of_one(two_groups):
    """As after `dist.init_process_group()` under the launcher."""
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    yield
    dist.destroy_process_group()


def divides_by_all_tokens(model, batch):
    dist.all_reduce(tokens := torch.tensor(len(batch)))
    (model(batch).sum() / tokens * dist.get_world_size()).backward()


def divides_the_gradient_by_gathered_tokens(model, batch):
    model(batch).sum().backward()
    dist.all_gather(counts := [torch.tensor(0)], torch.tensor(len(batch)))
    model.weight.grad /= sum(counts)


def gathers_negatives(model, batch):
    features = model(batch)
    dist.all_gather(gathered := [torch.empty_like(features)], features)
    others = torch.nn.functional.normalize(torch.cat(gathered))
    (features @ others.T).logsumexp(1).mean().backward()


def keeps_a_centre(model, batch):
    (outputs := model(batch)).sub(model.centre).square().mean().backward()
    dist.all_reduce(mean := outputs.detach().mean(0), dist.ReduceOp.AVG, async_op=True).wait()
    model.centre.lerp_(mean, 0.1)


def logs(model, batch):
    (loss := (outputs := model(batch)).square().mean()).backward(retain_graph=True)
    dist.all_reduce(loss.detach())
    dist.all_gather([torch.empty_like(outputs)], outputs.detach())
    dist.all_gather_object([None], {"loss": loss.item()})
    dist.barrier()
    outputs.square().mean().backward()


def averages_its_gradients(model, batch):
    model(batch).square().mean().backward()
    dist.all_reduce(flat := torch.cat([model.weight.grad.flatten(), model.bias.grad]))
    model.weight.grad.copy_(flat[:-2].view(2, 4) / dist.get_world_size())
    dist.all_reduce(model.bias.grad, dist.ReduceOp.AVG)


def train_with(body, *, is_declared: bool = False) -> None:
    model = torch.nn.Linear(4, 2)
    model.register_buffer("centre", torch.zeros(2))
    run = spareline.Run(model, torch.optim.SGD(model.parameters()))
    for batch in run.batches(DataLoader(DATA, 8), steps=2):
        with run.scaling_gradients() if is_declared else nullcontext():
            body(model, batch)
        run.step()


@pytest.mark.parametrize(
    ("body", "cause"),
    [
        (divides_by_all_tokens, "the gradient depends on .*all_reduce"),
        (divides_the_gradient_by_gathered_tokens, "the gradient depends on .*all_gather"),
        (gathers_negatives, r"the gradient depends on .*all_gather of the shape \[8, 2\]"),
        (keeps_a_centre, "a buffer depends on .*all_reduce"),
    ],
)
def test_a_collective_that_would_span_all_ranks_is_refused(world_of_one, body, cause: str):
    is_declared = body is divides_the_gradient_by_gathered_tokens
    with pytest.raises(BadInputError, match=cause):
        train_with(body, is_declared=is_declared)
    spareline.skip_checks("collectives")
    train_with(body, is_declared=is_declared)


@pytest.mark.parametrize("body", [logs, averages_its_gradients])
def test_a_collective_that_changes_nothing_is_accepted(world_of_one, body):
    train_with(body, is_declared=body is averages_its_gradients)


def among_several_ranks(body):
    """Runs `body` as scripts do that also work without torch.distributed."""

    def guarded(model, batch):
        if dist.is_initialized() and dist.get_world_size() > 1:
            body(model, batch)
        else:
            model(batch).square().mean().backward()

    return guarded


def gathers_from_all_ranks(model, batch):
    features = model(batch)
    gathered = features.new_empty(dist.get_world_size() * len(batch), 2)
    dist.all_gather_into_tensor(gathered, features.detach())
    (features @ gathered.T).logsumexp(1).mean().backward()


def reports_to_all_ranks(model, batch):
    (loss := model(batch).square().mean()).backward()
    dist.all_reduce(loss.detach())
    dist.barrier()
    dist.all_gather_object([None] * dist.get_world_size(), dist.get_backend())
    dist.broadcast_object_list(["go on"], src=0)
    dist.broadcast(torch.zeros(1), src=0)
    dist.reduce(torch.ones(1), dst=0)
    dist.gather(torch.ones(1), [torch.zeros(1) for _ in range(dist.get_world_size())], dst=0)
    dist.all_reduce(torch.tensor(False), async_op=True).wait()


@pytest.fixture(params=["without a process group", "in a world of one"])
def alone(request, two_groups):
    if request.param == "in a world of one":
        request.getfixturevalue("world_of_one")
    world = dist.group.WORLD
    yield
    assert dist.group.WORLD is world


@pytest.mark.parametrize("body", [divides_by_all_tokens, gathers_from_all_ranks, keeps_a_centre])
def test_a_collective_that_one_rank_skips_is_refused(alone, body):
    with pytest.raises(BadInputError, match="depends on a collective in the loop"):
        train_with(among_several_ranks(body))


@pytest.mark.parametrize("body", [reports_to_all_ranks, averages_its_gradients])
def test_a_collective_that_one_rank_may_skip_is_accepted(alone, body, caplog):
    train_with(among_several_ranks(body))
    assert "void" not in caplog.text


@pytest.mark.parametrize("divided", ["the gradient", "the loss", "nothing"])
def test_a_sum_of_gradients_that_is_no_average_is_refused(world_of_one, divided: str):
    size = spareline.data_parallel_size()

    def body(model, batch):
        (model(batch).square().mean() / (size if divided == "the loss" else 1)).backward()
        for parameter in model.parameters():
            dist.all_reduce(parameter.grad.data)
            parameter.grad.data /= size if divided == "the gradient" else 1

    with pytest.raises(BadInputError, match="sums its gradients with all_reduce"):
        train_with(body, is_declared=True)


def test_a_loop_that_asserts_a_collectives_result_is_accepted(world_of_one, caplog):
    model = torch.nn.Linear(4, 2)
    run = spareline.Run(model, torch.optim.SGD(model.parameters()))

    def train_step(batch: torch.Tensor) -> None:
        dist.all_reduce(ranks := torch.tensor(1))
        assert ranks == dist.get_world_size()
        run.step(model(batch).sum().backward())

    run.train(train_step, DataLoader(DATA, 8), steps=2)
    assert "that test is void" in caplog.text


def test_a_synchronized_batch_norm_is_refused(two_groups):
    model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.SyncBatchNorm(4))
    run = spareline.Run(model, torch.optim.SGD(model.parameters()))
    with pytest.raises(BadInputError, match="`1` is a SyncBatchNorm"):
        run.train(lambda batch: run.step(model(batch).sum().backward()), DataLoader(DATA, 8))


def test_a_count_of_tokens_over_one_sharded_group_is_refused(cluster: Cluster):
    options = "--groups 2 --hosts-per-group 2 --coordinators 1"
    cluster.launch(options, world_script.__file__, "sharded", "counts")
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert "the gradient depends on a collective in the loop" in cluster.output()


@pytest.mark.parametrize("use", ["negatives", "own-rows"])
def test_a_sharded_model_may_gather_only_what_leaves_its_output_alone(cluster: Cluster, use: str):
    options = "--groups 2 --min-groups 2 --hosts-per-group 2 --coordinators 1"
    cluster.launch(options, world_script.__file__, "sharded", "gathers", use)
    assert (cluster.launcher.wait(PATIENCE_S) != 0) == (use == "negatives")
    assert ("depends on the batches of other ranks" in cluster.output()) == (use == "negatives")


def test_a_python_that_was_built_against_an_old_glibc_trains(cluster: Cluster):
    cluster.launch("--groups 1 --coordinators 1", world_script.__file__, "conda")
    cluster.finish()
    assert len(cluster.log()) == world_script.EPOCHS * len(DATA) // world_script.BATCH_SIZE


@pytest.mark.parametrize("model", ["narrow", "wide"])
def test_a_sum_over_one_group_that_is_divided_by_all_ranks_is_refused(cluster: Cluster, model: str):
    options = "--groups 2 --hosts-per-group 2 --coordinators 1"
    cluster.launch(options, world_script.__file__, "replicated", model)
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert "sums its gradients with all_reduce" in cluster.output()
