"""PyTorch's private names are in one module, which refuses a PyTorch that it does not know."""

import ast
import re
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest

import spareline
from spareline.pytorch import torch_compat

PACKAGE = Path(spareline.__file__).parent
PROJECT = Path(__file__).parents[2]
COMPAT = Path(torch_compat.__file__)
_PRIVATE = re.compile(r"_[A-Za-z]\w*")
# Those of Python, libstdc++, Lightning and Hugging Face's datasets, and parts of tensors' names.
_NOT_PYTORCHS = {"_getframe", "_replace", "_ZSt13set_terminatePFvvE", "_distributed"}
_NOT_PYTORCHS |= {"_ex_iterable", "_BaseExamplesIterable", "_prepare_ex_iterable_for_iteration"}
_NOT_PYTORCHS |= {"_model_part_", "_extra_state", "_current_frames", "_steps", "_hparams"}
_NOT_PYTORCHS |= {"_signal", "_fields", "_make", "_asdict", "_handle", "_start_method", "_exit"}
_NOT_PYTORCHS |= {"_get_default_tempdir", "_example_input_array", "_epoch"}
_NOT_PYTORCHS |= {"_format_type", "_format_kwargs", "_format_columns"}


def names_used(tree: ast.AST) -> Iterator[str]:
    """As dotted paths: attributes of other objects than `self`, imports, and names in strings."""
    for node in ast.walk(tree):
        match node:
            case ast.Attribute(value=ast.Name("self" | "cls")):
                pass
            case ast.Attribute(value=ast.Name() | ast.Attribute()):
                yield ast.unparse(node)
            case ast.Attribute(attr=name) | ast.keyword(arg=str(name)):
                yield name
            case ast.ImportFrom():
                yield from (f"{node.module}.{each.name}" for each in node.names)
            case ast.Import():
                yield from (each.name for each in node.names)
            case ast.Constant(str(text)) if re.fullmatch(r"[\w. \n]+", text):
                yield from text.split()


def names_defined(tree: ast.AST) -> Iterator[str]:
    for node in ast.walk(tree):
        match node:
            case ast.FunctionDef(name) | ast.ClassDef(name) | ast.Name(name, ast.Store()):
                yield name
            case ast.Attribute(ast.Name("self"), name, ast.Store()):
                yield name


def test_only_one_module_uses_private_names_of_pytorch():
    trees = {file: ast.parse(file.read_text()) for file in PACKAGE.rglob("*.py")}
    known = {path.rpartition(".")[2] for path in names_used(trees.pop(COMPAT))}
    ours = {name for tree in trees.values() for name in names_defined(tree)} - known
    ours |= {"_native", "_spareline_excluded", *_NOT_PYTORCHS}
    found = []
    for file, tree in trees.items():
        for path in names_used(tree):
            words = path.split(".")
            private = set(filter(_PRIVATE.fullmatch, words[1:] or words))
            if words[0] == "self":
                private -= set(words[1:2])
            if "integrations" in file.parts and words[0] not in ("torch", "dist", "nn"):
                # The trainers are pinned, and their private names stay with their integrations.
                private &= known - {"_version"}  # Lightning's loggers have one too.
            if private - ours:
                found.append(f"{file.relative_to(PACKAGE)}: {path}")
    assert found == []


def test_the_requirement_and_the_tests_have_the_same_bounds():
    (major, oldest), (_, newest) = torch_compat.OLDEST, torch_compat.NEWEST
    extras = tomllib.loads((PROJECT / "pyproject.toml").read_text())["project"]
    required = f"torch>={major}.{oldest},<{major}.{newest + 1}"
    assert required in extras["optional-dependencies"]["torch"]
    assert f"TORCH_VERSION ?= {major}.{oldest}\n" in (PROJECT / "Makefile").read_text()


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ("torch.__version__ = '2.99.0a0+git'", "does not know 2.99.0a0+git"),
        ("del torch._foreach_norm", "has no `torch._foreach_norm`"),
        ("del torch.distributed.distributed_c10d._new_process_group_helper", "_group_helper`"),
    ],
)
def test_an_unknown_pytorch_is_refused_before_the_host_joins(change: str, cause: str):
    script = f"import torch, spareline; {change}; spareline.init_process_group()"
    error = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True).stderr
    assert "BadInputError" in error and cause in error
    assert "hint: install a release of PyTorch from" in error


@pytest.mark.parametrize(("release", "revokes"), [("2.14.1", False), ("2.15.0", True)])
def test_the_older_backend_serves_until_the_new_one_is_whole(release: str, revokes: bool):
    """Only the older one needs the sizes of an all-to-all, under either of its names."""
    script = f"""
import torch
from unittest.mock import Mock
torch.__version__ = {release!r}
from spareline.parallel.backends import REVOKES_NCCL
from spareline.parallel.process_group import Call, Flow
group, arguments = Mock(size=lambda: 2), (torch.ones(6), torch.ones(6), [], [])
for name in "alltoall_base", "all_to_all_single":
    Call(None, name, Flow.FILL, arguments, {{}}).on(group)
print(REVOKES_NCCL, [call.args[2] for call in group.method_calls])
"""
    said = subprocess.check_output([sys.executable, "-c", script], text=True)
    assert said == f"{revokes} {[[] if revokes else [3, 3]] * 2}\n"
