"""The loop's body gets its own copy of each batch, and only memory that others hold is copied."""

import multiprocessing
from collections import OrderedDict, UserDict, defaultdict, deque, namedtuple
from collections.abc import MutableMapping
from dataclasses import dataclass
from enum import Enum
from pathlib import Path
from signal import SIGKILL
from types import MappingProxyType, SimpleNamespace

import numpy as np
import pytest
import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils.data import DataLoader, TensorDataset

import broadcast_batch_script
from cluster import Cluster
from conftest import NEEDS_GPU
from spareline import BatchId, Run, Stream
from spareline.data.fingerprint import tensors_of
from spareline.data.loader import open_source
from spareline.data.packing import pack
from spareline.data.private import PrivateBatches, copy_of
from spareline.data.resume_points import ResumePoints
from trainer_faults import use_stub

FIRST = BatchId(0, 0, 0, 1, 1, 0)


class Sample:
    def __init__(self, x: torch.Tensor) -> None:
        self.x = x


def train_on(source, before, after=lambda *_: None, **options) -> list[list[float]]:
    """The inputs of the steps that commit. `before` makes them from the batch and the step."""
    model, seen = torch.nn.Linear(2, 1), []
    run = Run(model, torch.optim.SGD(model.parameters(), 0.1), **options)
    for batch in run.batches(source, steps=4):
        inputs = torch.as_tensor(before(batch, run.current_step)).float()
        model(inputs).sum().backward()
        if run.step():
            seen.append(inputs.flatten()[:2].tolist())
            after(batch)
    return seen


def doubled(batch, _):
    batch["x"] *= 2
    return batch["x"]


def replaced(batch, _):
    batch["x"] = batch["x"] * 2
    return batch["x"]


@pytest.mark.parametrize(
    "kind",
    ["slice", "array", "loader", "stream", "class", "data", "replaced", "late", "after", "large"],
)
def test_a_body_cannot_change_the_dataset(monkeypatch, tmp_path, kind):
    """The data has two batches, and the stub computes every other step twice."""
    use_stub(monkeypatch, tmp_path)
    data, large = torch.arange(1.0, 5).view(2, 2), torch.ones(1 << 20, 2)
    rows = [{"x": it} for it in data]

    def sliced(it: BatchId):
        return {"x": data[it.batch % 2]}

    script = {
        "slice": (sliced, doubled),
        "array": (lambda it: {"x": data.numpy()[it.batch % 2]}, doubled),
        "loader": (DataLoader(rows, 1, collate_fn=lambda it: it[0]), doubled),
        "stream": (Stream(lambda it: rows[it.index % 2 :]), doubled),
        "class": (lambda it: Sample(data[it.batch % 2]), lambda it, _: it.x.mul_(2)),
        "data": (sliced, lambda it, _: it["x"].data.mul_(2)),
        "replaced": (lambda it: rows[it.batch % 2], replaced),
        "late": (sliced, lambda it, step: it["x"].mul_(2 if step == 2 else 1)),
        "after": (sliced, lambda it, _: it["x"], lambda it: it["x"].mul_(2)),
        "large": (lambda _: large[:], lambda it, _: it[1].mul_(2)),
    }[kind]
    expected = {"late": [[1, 2], [6, 8], [1, 2], [3, 4]], "after": [[1, 2], [3, 4]] * 2}
    expected["large"] = [[2, 2]] * 4
    assert train_on(*script) == expected.get(kind, [[2, 4], [6, 8]] * 2)
    assert data.flatten().tolist() == [1, 2, 3, 4] and (large == 1).all()
    assert [it["x"].tolist() for it in rows] == data.tolist()


@pytest.mark.parametrize("kind", ["t_", "data", "unsqueeze_", "unsqueeze"])
def test_a_change_that_writes_nothing_does_not_reach_a_kept_tensor(monkeypatch, tmp_path, kind):
    """A second pass over the batch would not get what the first one got."""
    use_stub(monkeypatch, tmp_path)
    rows = [{"x": it} for it in torch.arange(32.0).view(8, 2, 2)]
    script = {
        "t_": (lambda it: {**rows[it.batch]}, lambda it, _: it["x"].t_()),
        "data": (
            lambda it: {**rows[it.batch]},
            lambda it, _: setattr(it["x"], "data", it["x"] * 2) or it["x"],
        ),
        "unsqueeze_": (lambda it: {**rows[it.batch]}, lambda it, _: it["x"].unsqueeze_(0)),
        "unsqueeze": (
            lambda it: rows[it.batch],
            lambda it, _: it.update(x=it["x"].unsqueeze(0)) or it["x"],
        ),
    }[kind]
    firsts = {"t_": lambda n: [n, n + 2], "data": lambda n: [2 * n, 2 * n + 2]}
    first = firsts.get(kind, lambda n: [n, n + 1])
    assert train_on(*script) == [first(n) for n in (0, 4, 8, 12)]
    assert torch.stack([it["x"] for it in rows]).equal(torch.arange(32.0).view(8, 2, 2))


@pytest.mark.parametrize("way", ["late", "data", "numpy"])
def test_no_write_reaches_a_large_slice(monkeypatch, tmp_path, way):
    use_stub(monkeypatch, tmp_path)
    data = torch.ones(1 << 20, 2)

    def write(batch, _):
        {"late": batch, "data": batch.data, "numpy": batch.numpy()}[way][1] *= 2
        return batch[1]

    def source(it: BatchId):
        return data.clone() if way == "late" and it.batch < 2 else data[:]

    assert train_on(source, write) == [[2, 2]] * 4
    assert (data == 1).all()


@pytest.mark.parametrize("kind", ["view", "slice", "large view", "large t_"])
def test_a_body_may_reshape_its_batch_if_each_pass_gets_the_same(monkeypatch, tmp_path, kind):
    use_stub(monkeypatch, tmp_path)
    data = torch.arange(1100 * 1100.0 if "large" in kind else 4).view(1, -1)
    row, square = {"x": data}, data.view(int(data.numel() ** 0.5), -1)
    script = {
        "view": (lambda _: row, lambda it, _: it.update(x=it["x"].view(-1, 1, 2)) or it["x"]),
        "slice": (lambda _: square[:], lambda it, _: it.unsqueeze_(0)),
        "t_": (lambda _: square[:], lambda it, _: it.t_()[:2, 0]),
    }[kind.split()[-1]]
    assert train_on(*script) == [[0, 1]] * 4


@pytest.mark.parametrize(
    "kind", ["copy", "loader", "beside", "buffer", "array", "ring", "dict", "stream", "container"]
)
def test_a_body_may_change_a_batch_that_its_source_does_not_keep(monkeypatch, tmp_path, kind):
    use_stub(monkeypatch, tmp_path)
    data, ring, holder = torch.arange(128.0).view(64, 2), torch.empty(2, 2).numpy(), {}
    buffer = torch.empty(2)

    def filled(index: int, batch: int):
        ring[index] = data[batch].numpy()
        return {"x": ring[index]}

    source = {
        "copy": lambda it: {"x": data[it.batch].clone()},
        "loader": DataLoader([{"x": it} for it in data], 1),
        "beside": lambda it: {"x": data[it.batch] + 0, "y": data[it.batch]},
        "buffer": lambda it: {"x": buffer.copy_(data[it.batch])},
        "array": lambda it: filled(0, it.batch),
        "ring": lambda it: filled(it.batch % 2, it.batch),
        "dict": lambda it: holder.update(x=data[it.batch].clone()) or holder,
        "stream": Stream(lambda it: ({"x": buffer.copy_(x)} for x in data[it.index :: it.count])),
        "container": lambda it: {"x": data[it.batch]},
    }[kind]
    seen = train_on(source, replaced if kind == "container" else doubled)
    assert seen == (2 * data[:4]).tolist()
    assert data.flatten().tolist() == list(range(128))


def test_a_body_may_reshape_and_convert_what_its_source_keeps(monkeypatch, tmp_path):
    use_stub(monkeypatch, tmp_path)
    data, table = torch.arange(128).view(64, 1, 2), np.zeros(1)
    rows = [{"x": it, "table": table} for it in data]

    def converted(batch, _):
        batch["x"] = batch["x"].squeeze_().clamp_(min=0).float()
        return batch["x"]

    seen = train_on(lambda it: rows[it.batch], converted, on_step=lambda it: table.fill(it.step))
    assert seen == data[:4, 0].tolist()


@pytest.mark.parametrize("is_moved", [False, True])
def test_a_pass_does_not_get_the_gradient_that_another_left_on_its_batch(
    monkeypatch, tmp_path, is_moved: bool
):
    use_stub(monkeypatch, tmp_path)
    rows = [{"x": torch.ones(2)} for _ in range(8)]

    def perturbed(batch, _):
        batch["x"] = batch["x"].double() if is_moved else batch["x"]
        batch["x"].requires_grad_().sum().backward()
        return batch["x"].detach() + batch["x"].grad

    assert train_on(lambda it: rows[it.batch], perturbed) == [[2, 2]] * 4


def test_a_write_into_a_slice_of_a_buffer_lasts(monkeypatch, tmp_path):
    use_stub(monkeypatch, tmp_path)
    model, visits = torch.nn.Linear(2, 1), torch.zeros(64)
    model.register_buffer("visits", visits)
    run = Run(model, torch.optim.SGD(model.parameters(), 0.1))
    for inputs, count in run.batches(lambda it: (torch.rand(2), visits[it.batch]), steps=3):
        count.fill_(1)
        model(inputs).sum().backward()
        run.step()
    assert visits.sum() == 3


@pytest.mark.parametrize("needs_gradient", [False, True])
def test_the_gradient_of_a_kept_batch_does_not_add_up(monkeypatch, tmp_path, needs_gradient: bool):
    use_stub(monkeypatch, tmp_path)
    data = torch.ones(2, requires_grad=needs_gradient)

    def perturbed(batch, _):
        batch.requires_grad_().sum().backward()
        return batch.detach() + batch.grad

    assert train_on(lambda _: data, perturbed) == [[2, 2]] * 4
    assert data.grad is None and data.requires_grad == needs_gradient


@pytest.mark.parametrize("is_kept", [False, True])
def test_a_write_that_plain_pytorch_would_keep_gets_a_warning(
    monkeypatch, tmp_path, caplog, is_kept: bool
):
    use_stub(monkeypatch, tmp_path)
    data = torch.ones(8, 2)
    train_on(lambda it: {"x": data[it.batch] if is_kept else data[it.batch] + 0}, doubled)
    assert caplog.text.count("the dataset stays as it is") == is_kept


class Copying(TorchDispatchMode):
    """Counts the bytes that PyTorch copies, also in a worker that enters it."""

    def __init__(self) -> None:
        super().__init__()
        self._bytes = multiprocessing.Value("q")

    @property
    def bytes(self) -> int:
        return self._bytes.value

    def __torch_dispatch__(self, function, types, args=(), kwargs=None):
        result = function(*args, **(kwargs or {}))
        if function.overloadpacket in (torch.ops.aten.copy_, torch.ops.aten.clone):
            self._bytes.value += result.nbytes
        return result


def take(load):
    return PrivateBatches().take(load)


@pytest.mark.parametrize(
    ("load", "copied_bytes"),
    [
        pytest.param(lambda data: data[2:4], 800, id="rows"),
        pytest.param(lambda data: data[:, 3], 400, id="a column"),
        pytest.param(lambda data: (data[0], data[99]), 800, id="rows far apart"),
        pytest.param(lambda data: (data[5, :-1], data[5, 1:]), 400, id="inputs and targets"),
        pytest.param(lambda data: [data[5]] * 3, 400, id="one tensor three times"),
        pytest.param(lambda data: data[5].expand(50, 100), 400, id="expanded"),
        pytest.param(lambda data: (data[5].view(torch.uint8)[1:], data[5, 1:]), 400, id="types"),
        pytest.param(lambda data: (data[5], data[6] + 1), 400, id="a slice beside a new one"),
        pytest.param(lambda data: data[:0], 0, id="empty"),
        pytest.param(lambda data: data[[1, 7]], 0, id="gathered"),
        pytest.param(lambda data: (data + 1).split(10), 0, id="views of a new one"),
        pytest.param(lambda data: {"a": [Sample(data + 1)]}, 0, id="nested and new"),
    ],
)
def test_only_what_the_source_keeps_is_copied(device: str, load, copied_bytes: int):
    data = torch.arange(10_000.0, device=device).view(100, 100)
    with Copying() as copying:
        batch = take(lambda: load(data))
    assert copying.bytes == copied_bytes
    ours, plain = dict(tensors_of(batch)), dict(tensors_of(load(data)))
    torch.testing.assert_close(ours, plain, rtol=0, atol=0)
    for each in ours.values():
        each.untyped_storage().fill_(0)
    assert data.flatten().tolist() == list(range(10_000))


def test_parts_that_overlap_in_the_source_overlap_in_the_copy():
    tokens = torch.arange(100)
    inputs, targets = take(lambda: (tokens[10:14], tokens[11:15]))
    inputs[1] = -1
    assert targets.tolist() == [-1, 12, 13, 14] and tokens[11] == 11


@NEEDS_GPU
@pytest.mark.parametrize("is_kept", [False, True])
def test_a_pinned_batch_stays_pinned(is_kept: bool):
    torch.cuda.init()
    unused = [torch.ones(100).pin_memory()]
    with Copying() as copying:
        batch = take(lambda: unused[0][:10] if is_kept else unused.pop())
    assert batch.is_pinned() and copying.bytes == 40 * is_kept


@pytest.mark.parametrize(
    ("load", "is_copied"),
    [
        pytest.param(lambda data: data, True, id="whole"),
        pytest.param(lambda data: data[2:4], True, id="rows"),
        pytest.param(lambda data: torch.from_numpy(data)[2:4], True, id="as a tensor"),
        pytest.param(lambda data: torch.from_numpy(data).numpy(), True, id="through a tensor"),
        pytest.param(lambda data: np.frombuffer(data.data), True, id="through a buffer"),
        pytest.param(lambda data: data[[2, 4]], False, id="gathered"),
        pytest.param(lambda data: (data + 1)[1:].T, False, id="a view of a new one"),
        pytest.param(lambda data: np.broadcast_to(data, (2, 10, 10)), False, id="read-only"),
    ],
)
def test_an_array_is_copied_only_if_a_write_could_reach_the_source(load, is_copied: bool):
    data = np.arange(100.0).reshape(10, 10)

    def with_address():
        return (array := load(data)), np.asarray(array).ctypes.data

    batch, address = take(with_address)
    assert (np.asarray(batch).ctypes.data != address) == is_copied
    assert type(batch) is type(load(data)) and (batch == load(data)).all()


@pytest.mark.parametrize("kind", ["numpy", "torch"])
def test_no_write_reaches_a_mapped_file(tmp_path: Path, kind: str):
    """Each load maps the file anew, so nothing in this process holds that memory."""
    np.ones(8, np.float32).tofile(file := tmp_path / "data")
    load = {
        "numpy": lambda: np.memmap(file, np.float32, "r+")[:4],
        "torch": lambda: torch.from_file(str(file), shared=True, size=8)[:4],
    }[kind]
    PrivateBatches(owns_shared_memory=True).take(load)[:] = 0
    assert (np.fromfile(file, np.float32) == 1).all()


Pair = namedtuple("Pair", "x y")


@dataclass(frozen=True, slots=True)
class Frozen:
    x: object


class Dotted(dict):
    __getattr__ = dict.get


class Wrapper(MutableMapping):
    """A shallow copy of it shares its items."""

    def __init__(self, **items: object) -> None:
        self.inner = items

    def __getitem__(self, key):
        return self.inner[key]

    def __setitem__(self, key, value) -> None:
        self.inner[key] = value

    def __delitem__(self, key) -> None:
        del self.inner[key]

    def __iter__(self):
        return iter(self.inner)

    def __len__(self) -> int:
        return len(self.inner)


class Forwarding:
    """`copy.copy` of it recurses without end."""

    def __init__(self, **items: object) -> None:
        self.inner = items

    def __getattr__(self, name: str):
        return self.inner[name]


class ReadOnly(dict):
    def __setitem__(self, key, value) -> None:
        raise TypeError


class TakesItsState(Sample):
    def __setstate__(self, state: dict) -> None:
        self.__dict__ = state


class Several(tuple):
    def __new__(cls, *items: object):
        return super().__new__(cls, items)


class ItsOwnAttributes(dict):
    def __init__(self, **items: object) -> None:
        super().__init__(items)
        self.__dict__ = self


class Graph(Sample):
    """As PyTorch Geometric's, it can be called."""

    def __call__(self): ...


def in_a_cycle(x):
    sample = Sample(x)
    sample.parts = [sample]
    return sample


def in_an_array(x):
    (array := np.empty(1, object))[0] = x
    return array


HOLDERS = {
    "named tuple": (lambda x: Pair(x, 1), lambda it: it.x),
    "frozen slots": (Frozen, lambda it: it.x),
    "namespace": (lambda x: SimpleNamespace(x=x), lambda it: it.x),
    "dotted dict": (lambda x: Dotted(x=x), lambda it: it.x),
    "ordered dict": (lambda x: OrderedDict(x=x), lambda it: it["x"]),
    "default dict": (lambda x: defaultdict(list, x=x), lambda it: it["x"]),
    "user dict": (lambda x: UserDict(x=x), lambda it: it["x"]),
    "wrapper": (lambda x: Wrapper(x=x), lambda it: it["x"]),
    "proxy": (lambda x: MappingProxyType({"x": x}), lambda it: it["x"]),
    "forwarding": (lambda x: Forwarding(x=x), lambda it: it.x),
    "read-only dict": (lambda x: ReadOnly(x=x), lambda it: it["x"]),
    "shared state": (TakesItsState, lambda it: it.x),
    "tuple": (lambda x: Several(x, 1), lambda it: it[0]),
    "deque": (lambda x: deque([x]), lambda it: it[0]),
    "callable": (Graph, lambda it: it.x),
    "cycle": (in_a_cycle, lambda it: it.parts[0].parts[0].x),
    "array of objects": (in_an_array, lambda it: it[0]),
    "deep": (lambda x: [[[[[[[[x]]]]]]]], lambda it: it[0][0][0][0][0][0][0][0]),
}


@pytest.mark.parametrize("make", [torch.tensor, np.array, list], ids=["tensor", "array", "list"])
@pytest.mark.parametrize("holder", HOLDERS)
def test_no_write_reaches_the_source_through_any_container(holder: str, make):
    hold, get = HOLDERS[holder]
    kept = hold(original := make([1, 2]))
    for batch in take(lambda: kept), copy_of(kept):
        assert type(batch) is type(kept) and list(get(batch)) == [1, 2]
        get(batch)[0] = 0
        assert get(kept) is original and list(original) == [1, 2]


def test_a_dict_whose_items_are_its_attributes_stays_one(monkeypatch, tmp_path):
    def moved(batch, _):
        batch.x = batch.x * 2
        return batch["x"]

    use_stub(monkeypatch, tmp_path)
    assert train_on(lambda _: ItsOwnAttributes(x=torch.ones(2)), moved) == [[2, 2]] * 4


def test_no_warmup_pass_copies_the_model_or_a_read_only_table(monkeypatch, tmp_path):
    use_stub(monkeypatch, tmp_path)
    model, table = torch.nn.Linear(2, 1), np.ones(8, np.float32)
    table.flags.writeable = False
    run = Run(model, torch.optim.SGD(model.parameters(), 0.1))
    for module, rows in run.batches(lambda _: (model, table), steps=2):
        assert module is model and np.shares_memory(rows, table)
        module(torch.tensor(rows[:2])).sum().backward()
        run.step()


class Image(torch.Tensor): ...


@pytest.mark.parametrize(
    "make",
    [
        lambda it: it.as_subclass(Image),
        torch.Tensor.to_sparse,
        lambda it: it.to(torch.complex64).conj(),
        lambda it: torch.nested.nested_tensor([it], layout=torch.jagged),
    ],
    ids=["subclass", "sparse", "conjugate", "jagged"],
)
def test_no_write_reaches_an_unusual_tensor(make):
    def values(tensor) -> list:
        return (tensor.values() if tensor.is_nested else tensor.to_dense()).resolve_conj().tolist()

    kept = make(torch.ones(2))
    kept.label = 7
    batch = take(lambda: kept)
    assert (type(batch), batch.label, values(batch)) == (type(kept), 7, [1, 1])
    batch.mul_(2)
    assert values(kept) == [1, 1]


def test_what_is_no_data_stays_the_same_object():
    class Closing(Sample):
        def __del__(self) -> None: ...

    model = torch.nn.Linear(2, 1)
    others = [model, model.weight, model.forward, model.weight[0], torch.optim.SGD([model.weight])]
    others += [TensorDataset(torch.ones(1)), Enum("Task", "A").A, object(), Closing(torch.ones(1))]
    others += [Sample, np, torch.float16]
    for batch in take(lambda: others), copy_of(others):
        assert all(new is old for new, old in zip(batch, others, strict=True))


def first_of(samples):
    return samples[0]


@pytest.mark.parametrize("workers", [0, 1])
@pytest.mark.parametrize("collate", [None, first_of])
def test_a_loader_copies_only_what_it_has_not_collated(workers: int, collate):
    """A worker would otherwise put the whole dataset into memory that it shares with the body."""
    data, copying = torch.ones(1000, 100), Copying()
    loader = DataLoader(
        TensorDataset(data),
        batch_size=1,
        collate_fn=collate,
        num_workers=workers,
        worker_init_fn=lambda _: copying.__enter__(),
    )
    source = open_source(loader, ResumePoints())
    with copying:
        (batch,) = source(FIRST)
    assert batch.untyped_storage().nbytes() == 400
    # A worker also loads the next two batches.
    assert copying.bytes in ([0] if collate is None else [400, 800, 1200][: 1 + 2 * workers])


@pytest.mark.parametrize("microbatches", [None, 3])
@pytest.mark.parametrize("is_kept", [False, True])
def test_a_stream_copies_no_more_than_its_batch(is_kept: bool, microbatches: int | None):
    """It keeps each batch for a repeated pass, so the body always needs one copy."""
    data = torch.ones(1000, 100)

    def rows(shard):
        return (data[n] if is_kept else data[n] + 0 for n in range(shard.index, 1000, shard.count))

    source = open_source(Stream(rows, microbatches=microbatches), ResumePoints())
    source(FIRST)
    with Copying() as copying:
        batch = source(FIRST.following())
    assert copying.bytes == (1 + is_kept) * 400 * (microbatches or 1)
    assert {it.untyped_storage().nbytes() for _, it in tensors_of(batch)} == {400}


def test_a_batch_function_may_broadcast_a_slice_also_after_a_rank_is_replaced(cluster: Cluster):
    """Only one rank's source keeps its memory, and both must load the same batches."""
    options = "--groups 1 --hosts-per-group 2 --spares 1 --coordinators 1"
    cluster.launch(options, broadcast_batch_script.__file__, cluster.out)
    for rank in (0, 1):
        cluster.train(1, 3)
        cluster.send(SIGKILL, cluster.holder(0, rank))
    cluster.train(1, 3)
    (cluster.out / "enough").touch()
    cluster.finish()
    plain = broadcast_batch_script.train_plainly(len(cluster.log()))
    torch.testing.assert_close(cluster.export(), plain)


class Task:
    def __init__(self, name: str) -> None:
        self.name = name


SUMMARIZE = Task("summarize")


def test_an_object_that_the_script_has_named_stays_itself():
    kept = [SUMMARIZE, Task("a sample")]
    for batch in PrivateBatches().take(lambda: kept), copy_of(kept):
        assert batch[0] is SUMMARIZE and batch[1] is not kept[1]
    with pytest.raises(TypeError, match="identity"):
        pack(kept)


def test_a_write_to_a_named_object_ends_with_its_pass(monkeypatch, tmp_path):
    def prefixed(batch, _):
        batch[0].name = f"> {batch[0].name}"
        return [len(batch[0].name)] * 2

    use_stub(monkeypatch, tmp_path)
    assert train_on(lambda _: [SUMMARIZE, torch.randn(1)], prefixed) == [[11, 11]] * 4
