"""The shape of the package."""

import ast
import re
import subprocess
import sys
from graphlib import TopologicalSorter
from pathlib import Path

import pytest

import spareline
from spareline.heuristics import Check

ROOT = Path(spareline.__file__).parent


def test_no_modules_import_each_other_in_a_circle():
    files = {
        ".".join(file.relative_to(ROOT.parent).with_suffix("").parts): file
        for file in ROOT.rglob("*.py")
    }
    imports: dict[str, set[str]] = {name: set() for name in files}
    for name, file in files.items():
        for node in ast.walk(ast.parse(file.read_text())):
            if isinstance(node, ast.ImportFrom):
                targets = {node.module, *(f"{node.module}.{each.name}" for each in node.names)}
                imports[name] |= targets & files.keys()
    TopologicalSorter(imports).prepare()

    # The same holds if each subpackage counts as one module.
    packages = TopologicalSorter()
    for name, targets in imports.items():
        own = name.split(".")[1]
        packages.add(own, *({each.split(".")[1] for each in targets} - {own}))
    packages.prepare()


def test_every_public_name_exists_and_is_documented():
    assert all(getattr(spareline, name).__doc__ for name in spareline.__all__)


def test_the_integrations_use_only_what_a_run_makes_public():
    """Those of other libraries can then be written outside this package."""
    found = []
    for file in (ROOT / "integrations").rglob("*.py"):
        for node in ast.walk(ast.parse(file.read_text())):
            if isinstance(node, ast.Attribute) and node.attr.startswith("_"):
                is_private = re.search(r"(\b|_)(run|adapter)$", ast.unparse(node.value))
            else:
                is_import = isinstance(node, ast.Import | ast.ImportFrom)
                is_private = is_import and "training" in re.split(r"[ .,]", ast.unparse(node))
                is_private = is_private and "spareline" in ast.unparse(node)
            if is_private:
                found.append(f"{file.name}: {ast.unparse(node)}")
    assert found == []


def test_only_the_layouts_ask_for_a_dtensor():
    """Another way of sharding is then one more file there. torch_compat has the private names."""
    words = re.compile(
        r"\b(DTensor|distributed\.(_?tensor|import .*tensor)|placements(_of)?|redistribute"
        r"|(?<!self\.)(?<!distributed\.)device_mesh|(to|from)_local|full_tensor|sharded_like"
        r"|(_|detached_)?local_tensors?)\b"
    )
    found = []
    for file in ROOT.rglob("*.py"):
        if file.relative_to(ROOT).parts[0] == "layout" or file.name == "torch_compat.py":
            continue
        for node in ast.walk(ast.parse(file.read_text())):
            if isinstance(node, ast.Name | ast.Attribute | ast.Import | ast.ImportFrom):
                code = ast.unparse(node)
            elif isinstance(node, ast.Constant) and re.fullmatch(r"[\w.]+", str(node.value)):
                code = str(node.value)  # As for `getattr`.
            else:
                continue
            if words.search(re.sub(r"'[^']*'", "", code)):
                found.append(f"{file.name}: {code}")
    assert found == []


@pytest.mark.parametrize("kind", [spareline.Run, spareline.Adapter])
def test_every_public_member_is_documented(kind: type):
    assert [k for k, it in vars(kind).items() if not k.startswith("_") and not it.__doc__] == []


def test_the_command_starts_without_importing_the_package():
    script = "from _spareline_command import main; main()"
    command = [sys.executable, "-X", "importtime", "-c", script, "--version"]
    done = subprocess.run(command, check=True, capture_output=True, text=True)
    imported = {line.split()[-1] for line in done.stderr.splitlines()}
    assert done.stdout.startswith("spareline ") and "signal" in imported
    assert "spareline" not in imported


def test_the_command_starts_without_importing_torch():
    check = "import sys, spareline.cli; assert 'torch' not in sys.modules"
    subprocess.run([sys.executable, "-c", check], check=True)


def test_every_check_that_can_be_skipped_is_documented():
    page = (Path(__file__).parents[2] / "docs/ERRORS.md").read_text()
    assert [check for check in Check if f"| `{check}` |" not in page] == []


def test_a_misspelt_check_is_not_skipped_silently():
    with pytest.raises(spareline.BadInputError, match=r"choose among .*optimizer-tensors"):
        spareline.skip_checks("optimiser-tensors")
