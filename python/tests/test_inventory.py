"""Every process finds the same modules, tensors and optimizers in a script, or is refused."""

import enum
import gc
from unittest.mock import Mock

import pytest
import torch
from torch import nn

import spareline
from cluster import Cluster, lines
from spareline.state.shard import Shard
from spareline.state.state import State
from trainer_faults import start_from_store, use_stub

# Its arguments: the steps, the order of the heads, and the value of a buffer that is not saved.
# Five steps have other data.
HEADS = """
import os, sys, torch, spareline
steps, order, scale, *is_sharded = sys.argv[1:]
model = torch.nn.ModuleDict({name: torch.nn.Linear(1, 1, bias=False) for name in order})
for parameter in model.parameters():
    torch.nn.init.zeros_(parameter)
model.register_buffer("scale", torch.tensor(abs(float(scale))), persistent=False)
model._signs = {"b": [torch.tensor(float(scale)).sign()]}
if is_sharded:
    spareline.init_process_group("gloo")
else:  # No pass reads it, so it may hold anything.
    model.register_buffer("place", torch.tensor(os.getpid()), persistent=False)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 1.0))
load = lambda batch: torch.tensor(batch.seed % 999 + (steps == "5"))
for _ in run.batches(load, steps=int(steps)):
    (model["a"].weight * model.scale - model["b"].weight * model._signs["b"][0]).sum().backward()
    run.step()
"""


@pytest.fixture
def stub(monkeypatch, tmp_path):
    return use_stub(monkeypatch, tmp_path)


@pytest.mark.parametrize("layout", ["", "sharded"])
def test_another_order_or_another_unsaved_buffer_is_refused(cluster: Cluster, layout: str):
    (script := cluster.out / "heads.py").write_text(HEADS)

    def run(options: str, arguments: str, code: int) -> str:
        cluster.launch(options, script, *f"{arguments} {layout}".split())
        cluster.finish(code)
        return cluster.output()

    run("--groups 1 --coordinators 1", "2 ab 1", 0)
    assert "in the run's order" in run("", "4 ba 1", 1)
    assert "unsaved tensors named `scale`" in run("", "4 ab 2", 1)
    assert "unsaved tensors named `_signs`" in run("", "4 ab -1", 1)
    assert "the dataset gives other samples" in run("", "5 ab 1", 1)
    run("--new-settings", "4 ba 1", 1)
    assert len(lines(cluster.dir / "steps.jsonl")) == 2
    run("--new-settings", "4 ab 2", 0)
    assert cluster.export()["a.weight"].item() == -(1 + 1 + 2 + 2)


def train(model, optimizer, steps: int, *, evaluates: bool = False, **options) -> spareline.Run:
    run = spareline.Run(model, optimizer, **options)
    if evaluates:
        run.evaluate(lambda *_: {"batches": 1}, every=1)
    for _ in run.batches(lambda _: torch.randn(1), steps=steps):
        sum(p.sum() for p in optimizer.param_groups[0]["params"]).backward()
        run.step()
    return run


def train_parts(layers: list[str], steps: int, **options) -> list[nn.Module]:
    """Each part has its own layers and a `dropout`, which are returned."""
    torch.manual_seed(0)
    parts = [
        nn.ModuleDict({name: nn.Linear(1, 1) for name in names} | {"dropout": nn.Dropout(0.5)})
        for names in layers
    ]

    def on_step(commit: spareline.Commit) -> None:
        for index, part in enumerate(parts if commit.step == 1 else []):
            part["dropout"].p = 0.25 / (1 + index)

    optimizer = torch.optim.SGD(nn.ModuleList(parts).parameters())
    train(parts, optimizer, steps, on_step=on_step, **options)
    return [part["dropout"] for part in parts]


def test_an_evaluation_leaves_no_part_in_eval_mode(stub):
    assert all(it.training for it in train_parts(["a", "b"], 3, evaluates=True))


def test_a_new_host_gets_the_attributes_of_every_part(stub):
    train_parts(["a", "b"], 2)
    assert [it.p for it in train_parts(["a", "b"], 3)] == [0.25, 0.125]


def test_each_part_inherits_the_attributes_of_the_whole_model(stub, monkeypatch):
    train_parts(["ab"], 2)
    start_from_store(monkeypatch, stub)
    assert [it.p for it in train_parts(["a", "b"], 3)] == [0.25, 0.25]


def test_the_same_parts_inherit_their_own_attributes_from_an_earlier_release(stub, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("spareline.state.state.PARTS", "an unknown note")
        train_parts(["a", "b"], 2)
    start_from_store(monkeypatch, stub)
    assert [it.p for it in train_parts(["a", "b"], 3)] == [0.25, 0.125]


@pytest.mark.parametrize("switched", [[0], [1], [0, 1]])
def test_a_parts_mode_travels_in_a_sum_of_the_size_that_it_always_had(stub, switched: list[int]):
    for steps in 3, 5:
        parts = [nn.ParameterDict({name: torch.zeros(1)}) for name in "ab"]
        run = spareline.Run(parts, torch.optim.SGD(nn.ModuleList(parts).parameters()))
        for _ in run.batches(lambda _: torch.randn(1), steps=steps):
            for index in switched if run.current_step == 2 else []:
                parts[index].eval()
            (parts[0]["a"] + parts[1]["b"]).backward()
            run.step()
        assert [index for index, it in enumerate(parts) if not it.training] == switched
        assert run._trainer.gradients.bucketing.summed_bytes == 4 * (2 * 64 + 2 + 3 + 1)


def test_another_ranks_shard_leaves_the_order_of_the_optimizers_entries():
    def state_of(names: str, stepped: str = "") -> State:
        model = nn.ParameterDict({name: torch.zeros(ord(name)) for name in names})
        optimizer = torch.optim.SGD(model.parameters())
        optimizer.state.update({model[name]: {"count": 1} for name in stepped})
        return State(model, [optimizer], {})

    heir = state_of("ab")
    for earlier in state_of("ab", "ba"), state_of("cd", "cd"):
        heir.install_tensors(Shard(earlier.snapshot(0, 1).bytes))
    heir.refresh()
    assert [chr(len(parameter)) for parameter, _ in heir.moments.entries()] == ["b", "a"]


class Counting(torch.optim.SGD):
    __module__ = "a_library"

    def __init__(self, parameters) -> None:
        super().__init__(parameters)
        self.count = 0

    def step(self) -> None:
        self.count += 1


class Wrapper(torch.optim.Optimizer):
    def __init__(self, inner: torch.optim.Optimizer) -> None:
        super().__init__(inner.param_groups, inner.defaults)
        self.inner, self.state = [inner], inner.state

    def step(self) -> None:
        self.inner[0].step()


def test_the_count_of_a_wrapped_optimizer_is_that_of_the_updates(stub):
    for steps in 2, 5:
        model = nn.ParameterList([torch.zeros(1)])
        run = train(model, optimizer := Wrapper(Counting(model.parameters())), steps)
        assert optimizer.inner[0].count == steps
        # Otherwise a step of an earlier release would be replayed to another digest.
        assert not run._trainer.state.attributes.saved(of_wrapped=False)


def test_a_new_host_has_the_optimizers_entries_in_the_runs_order(stub):
    def order_after(steps: int) -> list[int]:
        model = nn.ParameterList([torch.zeros(1), torch.zeros(2)])
        run = spareline.Run(model, optimizer := torch.optim.Adam(model.parameters()))
        for _ in run.batches(lambda _: torch.randn(1), steps=steps):
            (model[1].sum() + (model[0].sum() if run.current_step > 1 else 0)).backward()
            run.step()
        return list(map(len, optimizer.state))

    assert order_after(2) == order_after(4) == [2, 1]


def test_a_rewind_undoes_what_updates_have_done_to_unsaved_tensors():
    model = nn.Linear(1, 1)
    for name, value in ("mask", torch.ones(2)), ("table", torch.ones(1)), ("cache", None):
        model.register_buffer(name, value, persistent=False)
    state = State(model, [], {})
    first = state.snapshot(0, 1).bytes
    with state.updated.saving_changes():
        model.mask[0], model.table, model.cache = 0, torch.ones(3), torch.ones(1)
    state.refresh()
    later = state.outline()
    state.install(first)
    assert (model.mask.tolist(), model.table.tolist(), model.cache) == ([1, 1], [1], None)
    state.install(later)
    assert [it.tolist() for it in model.buffers()] == [[0, 1], [1, 1, 1], [1]]


@pytest.mark.filterwarnings("ignore:.*(deprecated|quantiz)")
def test_hosts_compare_packed_weights():
    def described(seed: int) -> object:
        torch.manual_seed(seed)
        base = torch.ao.quantization.quantize_dynamic(nn.Sequential(nn.Linear(4, 4)))
        return State(base.append(nn.LayerNorm(4)), [], {}).describe_inventory(None)

    assert described(0) == described(0) != described(1)


def test_a_checkpoint_that_notes_no_classes_gives_an_enum_where_the_script_has_one(monkeypatch):
    kind = enum.StrEnum("kind", "stable decay")
    progress = {"phase": kind.decay, "name": "decay"}
    state = State(nn.Linear(1, 1), [], {"progress": progress})
    with monkeypatch.context() as earlier:
        earlier.setattr("spareline.state.shard._ENUMS", "unknown")
        saved = state.snapshot(0, 1).bytes
    progress["phase"] = kind.stable
    state.install(saved)
    assert progress["phase"] is kind.decay and type(progress["name"]) is str


def test_a_run_from_the_store_has_the_table_that_an_update_has_built(stub, monkeypatch):
    def rows_after(steps: int) -> int:
        torch.manual_seed(0)
        (model := nn.Linear(1, 1)).register_buffer("table", torch.ones(1), persistent=False)

        def grow(commit: spareline.Commit) -> None:
            model.table = torch.ones(4) if commit.step == 1 else model.table

        train(model, torch.optim.SGD(model.parameters()), steps, on_step=grow)
        return len(model.table)

    rows_after(2)
    start_from_store(monkeypatch, stub)
    assert rows_after(3) == 4


def test_a_run_from_the_store_notices_another_setting_with_param_in_its_name(stub, monkeypatch):
    def train_with(scales: bool, steps: int) -> None:
        torch.manual_seed(0)
        group = {"params": (model := nn.Linear(1, 1)).parameters(), "scale_parameter": scales}
        train(model, torch.optim.SGD([group]), steps)

    train_with(True, 2)
    start_from_store(monkeypatch, stub)
    with pytest.raises(spareline.BadInputError, match=r"param_groups\[0\]` differs"):
        train_with(False, 3)


def test_an_average_may_hold_the_model_with_its_buffers(stub, monkeypatch, tmp_path):
    def averaged(steps: int) -> dict[str, torch.Tensor]:
        def on_step(_) -> None:
            both["mean"].running_mean.lerp_(model.running_mean, 0.5)

        both = nn.ModuleDict({"online": (model := nn.BatchNorm1d(2)), "mean": nn.BatchNorm1d(2)})
        optimizer = torch.optim.SGD(model.parameters())
        run = spareline.Run(model, optimizer, state={"average": both}, on_step=on_step)
        for batch in run.batches(lambda _: torch.randn(4, 2), steps=steps):
            model(batch).exp().sum().backward()
            run.step()
        return both.state_dict()

    averaged(2)
    resumed = averaged(4)
    assert resumed["online.num_batches_tracked"] == 4
    use_stub(monkeypatch, tmp_path)
    torch.testing.assert_close(resumed, averaged(4), rtol=0, atol=0)


@pytest.mark.parametrize("kind", ["dict", "module", "assigned"])
def test_the_state_may_have_a_tensor_from_inference_mode(stub, kind: str):
    @torch.inference_mode()
    def on_step(_) -> None:
        if kind == "assigned":
            entry["sum"] = entry["sum"] + 1
        else:
            module.sum.add_(1)

    for steps in 2, 4:
        with torch.inference_mode():
            (module := nn.Module()).register_buffer("sum", torch.zeros(3))
        entry = module if kind == "module" else {"sum": module.sum}
        optimizer = torch.optim.SGD((model := nn.LayerNorm(2)).parameters())
        train(model, optimizer, steps, state={"entry": entry}, on_step=on_step)
        assert (entry["sum"] if kind == "assigned" else module.sum).tolist() == [steps] * 3


@pytest.mark.parametrize("keep", [lambda it: it, torch.Tensor.detach, lambda it: it[0]])
def test_a_gradient_that_a_hook_keeps_for_a_log_stays_as_it_was(stub, monkeypatch, keep):
    monkeypatch.setattr(gc, "get_objects", search := Mock(wraps=gc.get_objects))
    optimizer, logged = torch.optim.SGD((model := nn.Linear(1, 1)).parameters()), []
    optimizer.register_step_pre_hook(lambda *_: logged.append(keep(model.bias.grad)))
    spareline.host_local("logged")
    run = spareline.Run(model, optimizer)
    for _ in run.batches(lambda _: torch.randn(1), steps=20):
        (model.bias * run.current_step).backward()
        run.step()
    assert [it.item() for it in logged[-20:]] == list(range(1, 21))
    assert sum(it.args not in [(0,), (1,)] for it in search.call_args_list) < 10


@pytest.mark.parametrize("convert", [torch.Tensor.__array__, lambda it: it.detach().numpy()[:1]])
def test_a_gradients_array_shares_its_memory_and_outlasts_the_step(stub, convert):
    def log_and_double(*_) -> None:
        view = model.bias.grad.view(-1)
        if run.current_step > 1:
            logged.append(convert(model.bias.grad))
            view.mul_(2)

    nn.init.zeros_((model := nn.Linear(1, 1)).bias)
    optimizer, logged = torch.optim.SGD(model.parameters(), 1), []
    optimizer.register_step_pre_hook(log_and_double)
    spareline.host_local("logged")
    run = spareline.Run(model, optimizer)
    for _ in run.batches(lambda _: torch.randn(1), steps=20):
        (model.bias * run.current_step).backward()
        run.step()
    assert [it.item() for it in logged] == list(range(4, 42, 2))
    assert model.bias.item() == -1 - sum(range(4, 42, 2))


def test_a_hook_may_keep_the_gradient_that_it_replaces(stub):
    def clip(*_) -> None:
        logged.append(model.bias.grad)
        model.bias.grad = model.bias.grad.clamp(-1, 1)

    optimizer, logged = torch.optim.SGD((model := nn.Linear(1, 1)).parameters()), []
    optimizer.register_step_pre_hook(clip)
    spareline.host_local("logged")
    run = spareline.Run(model, optimizer)
    for _ in run.batches(lambda _: torch.randn(1), steps=20):
        (model.bias * run.current_step).backward()
        run.step()
    assert [it.item() for it in logged] == [1, *range(1, 21)]  # The first is the warm-up's.


def test_a_loop_may_leave_out_the_backward_pass_of_its_first_batch(stub):
    nn.init.zeros_((model := nn.Linear(2, 1)).bias)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 1))
    for inputs in run.batches(lambda it: torch.ones(2) / it.batch, steps=3):
        loss = model(inputs).sum()
        if loss.isfinite():
            loss.backward()
        run.step()
    assert model.bias.item() == -2


@pytest.mark.parametrize("lengths", [[4, 16, 24, 12, 8, 4, 12], [16, 12, 24, 12, 4, 8, 12]])
def test_dynamic_rope_remembers_the_longest_batch_also_on_a_new_host(stub, lengths: list[int]):
    from transformers import LlamaConfig, LlamaModel

    def build() -> tuple[nn.Module, torch.optim.Optimizer]:
        torch.manual_seed(0)
        model = LlamaModel(LlamaConfig(**sizes, **layers, rope_parameters=rope))
        return model, torch.optim.SGD(model.parameters(), 0.1)

    def tokens(length: int) -> torch.Tensor:
        return torch.arange(length)[None] % 7

    def trained(steps: int) -> dict[str, torch.Tensor]:
        model, optimizer = build()
        # What the script computes after a step is no part of training.
        run = spareline.Run(model, optimizer, on_step=lambda _: model(tokens(32)))
        for batch in run.batches(lambda it: tokens(lengths[it.batch]), steps=steps):
            model(batch)[0].sin().mean().backward()
            if run.step():
                model(tokens(40))
        return model.state_dict()

    sizes = {"vocab_size": 8, "hidden_size": 8, "intermediate_size": 8, "initializer_range": 1.0}
    layers = {"num_hidden_layers": 1, "num_attention_heads": 1, "max_position_embeddings": 8}
    rope = {"rope_type": "dynamic", "factor": 4.0, "rope_theta": 1e4}
    plain, optimizer = build()
    for length in lengths:
        optimizer.zero_grad()
        plain(tokens(length))[0].sin().mean().backward()
        optimizer.step()
    trained(3)
    torch.testing.assert_close(trained(len(lengths)), plain.state_dict(), rtol=0, atol=0)
