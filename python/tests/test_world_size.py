"""An unsharded script of several groups cannot take its world of one for the whole run."""

import sys
from contextlib import nullcontext
from importlib import import_module
from types import SimpleNamespace

import pytest
import torch

import spareline
from spareline import BadInputError
from spareline.checks.world_size import check_world_size
from test_plain_pytorch import stub_run  # noqa: F401

SIZE = "int(os.environ['WORLD_SIZE'])"
SHARD = "spareline.init_process_group()"


@pytest.fixture
def build(monkeypatch, tmp_path):
    def build(source: str, groups: int = 2) -> None:
        monkeypatch.setenv("SPARELINE_GROUPS", str(groups))
        monkeypatch.setattr(
            "spareline.source.script.sources", lambda: {tmp_path / "train.py": source}
        )
        model = torch.nn.Linear(4, 2)
        spareline.Run(model, torch.optim.SGD(model.parameters()))

    return build


@pytest.mark.parametrize(
    "source",
    [
        f"rate = 0.1 * {SIZE}",
        "args.distributed = int(os.getenv('WORLD_SIZE', 1)) > 1",
        "args.distributed = 'WORLD_SIZE' in os.environ",
        "def size(): return dist.get_world_size() if dist.is_initialized() else 1",
        "rate = 0.1 * accelerator.num_processes",
        "rate *= trainer.world_size",
        "devices = max(1, self.trainer.world_size)\nrate = 0.1 * devices",
        "rate = 0.1 * math.sqrt(accelerator.num_processes)",
        f"size = {SIZE}\nif size > 1: {SHARD}\nrate = 0.1 * size",
        f"if {SIZE} > 1: dist.init_process_group()",
    ],
)
def test_a_read_of_the_world_size_is_refused(build, source: str):
    with pytest.raises(BadInputError, match=r"in line 1 of .*train\.py reads the world size"):
        build(source)
    build(source, groups=1)
    with pytest.raises(BadInputError) if "rate" in source else nullcontext():
        build(f"{source}\nsteps = 100 // spareline.data_parallel_size()")
    spareline.skip_checks("world-size")
    build(source)


@pytest.mark.parametrize(
    "source",
    [
        f"if {SIZE} > 1:\n  {SHARD}\n  mesh = init_device_mesh('cpu', ({SIZE},))",
        f"is_sharded = {SIZE} > 1\nmodel = Model(is_sharded)\nif is_sharded: {SHARD}",
        f"size = {SIZE}\nprint(size)\nif size > 1: {SHARD}; shard(model, size)",
        "def gather(shard): return [None] * dist.get_world_size()",
        "os.environ['WORLD_SIZE'] = '1'; os.environ.setdefault('WORLD_SIZE', '1')",
    ],
)
def test_a_read_that_decides_only_whether_to_shard_is_allowed(build, source: str):
    build(source)


@pytest.mark.parametrize(
    "choice",
    [
        "size = {} if is_ported else {}",
        "if is_ported: size = {}\nelse: size = {}",
        "try: size = {}\nexcept NameError: size = {}",
    ],
)
def test_a_script_may_keep_the_world_size_for_another_launcher(build, choice: str):
    source = f"{choice}\nrate = 0.1 * size\nprint(spareline.data_parallel_size())"
    build(source.format("spareline.data_parallel_size()", SIZE))
    with pytest.raises(BadInputError, match="reads the world size"):
        build(source.format(1, SIZE))


def test_a_ported_script_may_divide_a_collectives_result(build):
    mean = f"dist.all_reduce(loss); loss /= {SIZE}"
    build(f"rate = 0.1 * spareline.data_parallel_size()\ndef mean(loss): {mean}\n{mean}")


@pytest.mark.parametrize(
    ("source", "is_refused"),
    [
        (f"SGD(weights, lr=0.1 * {SIZE})", True),
        (f"size = {SIZE}\nargs.batch_size //= size", True),
        (f"mesh = init_device_mesh('cpu', ({SIZE} // 2, 2))", False),
        (f"batch_size = 4 * {SIZE}", False),
        (f"global_batch_size = 4 * {SIZE}", True),
        (f"batch_size = 512 // (4 * {SIZE})", True),
        (f"lr = 0.1 * {SIZE} * shape.groups", False),
    ],
)
def test_a_sharded_script_may_compute_only_its_layout_from_it(monkeypatch, source, is_refused):
    group = SimpleNamespace(size=2, slot=SimpleNamespace(groups=2))
    refused = pytest.raises(BadInputError, match="which is 2 in each process")
    with monkeypatch.context() as patch, refused if is_refused else nullcontext():
        patch.setattr("spareline.parallel.replica_group.current", lambda: group)
        patch.setattr("spareline.source.script.sources", lambda: {"train.py": source})
        check_world_size()


@pytest.fixture
def build_from_file(monkeypatch, tmp_path):
    def build(content: bytes, *, then: bytes | None = None) -> None:
        (file := tmp_path / "saved_script.py").write_bytes(content)
        monkeypatch.setenv("SPARELINE_GROUPS", "2")
        monkeypatch.syspath_prepend(tmp_path)
        import_module(file.stem)
        monkeypatch.setattr("spareline.source.script.source_file", {file.stem: file}.get)
        file.write_bytes(then or content)
        model = torch.nn.Linear(4, 2)
        spareline.Run(model, torch.optim.SGD(model.parameters()))

    yield build
    del sys.modules["saved_script"]


@pytest.mark.parametrize(
    ("encoding", "head"), [("utf-8-sig", ""), ("latin-1", "# coding: latin-1")]
)
@pytest.mark.parametrize(
    ("read", "cause"),
    [(SIZE, "reads the world size"), ("int(os.environ['LOCAL_RANK'])", "computes with LOCAL_RANK")],
)
def test_a_source_is_read_in_any_encoding_that_python_runs(
    build_from_file, encoding: str, head: str, read: str, cause: str
):
    text = f"{head}\r\ndef rate():  # Größe\r\n    return 0.1 * {read}\r\n"
    with pytest.raises(BadInputError, match=f"in line 3 of .* {cause}"):
        build_from_file(text.encode(encoding))


@pytest.mark.parametrize("then", [b"world_size = (", b"\xff"])
def test_a_source_that_cannot_be_read_is_named(build_from_file, caplog, then: bytes):
    build_from_file(b"", then=then)
    assert "cannot read" in caplog.text and "saved_script.py" in caplog.text
