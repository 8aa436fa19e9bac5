"""Refuses a script that takes `LOCAL_RANK` for its rank.

That is right under torchrun on one machine. Here it numbers a machine's hosts, so the spare that
replaces a rank has another, and would silently take another part of the data or of the model.

`WarmupComparison` shows that if the hosts of a lane begin with different numbers. But on machines
that are all alike, such a host may come only weeks later, and to change the number in a pass would
send tensors to another host's GPU. So this check reads the script's source.
"""

import ast
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

from spareline.heuristics import Check
from spareline.source import script

# What belongs to the machine may follow its number. Seeds are replaced or compared anyway.
_OF_THE_MACHINE = re.compile(r"cuda|xpu|device|gpu|cpu|core|numa|affinity|port|sleep|seed", re.I)
_CHOOSES_A_PART = re.compile(r"(\w+_)?(rank|index|stage|shard)(_id|_index)?")


def reads_local_rank() -> bool:
    return any("local_rank" in source.lower() for source in script.sources().values())


def check_local_rank() -> None:
    sources = script.sources()
    # A helper often leaves the number in an attribute, such as `args.local_rank`, for other files.
    shared = {name for it in sources.items() for name in _names(_parse(*it, ()), ()) if "." in name}
    for file, source in sources.items():
        tree = _parse(file, source, shared)
        uses = list(_uses_as_a_rank(tree, _names(tree, shared)))
        if uses:
            Check.LOCAL_RANK.refuse(
                f"`{ast.unparse(uses[0])}` in line {uses[0].lineno} of {file} computes with "
                "LOCAL_RANK, which only numbers the hosts of a machine: a spare has another "
                "number than the host that it replaces",
                "use LOCAL_RANK only to choose a GPU; choose data by run.batch_id, and a part of a "
                "sharded model by dist.get_rank()",
            )


def _parse(file: Path, source: str, names: Iterable[str]) -> ast.Module:
    """An empty module, unless the source mentions the variable or one of these names."""
    is_mentioned = any(name in source for name in ("LOCAL_RANK", *names))
    return script.parse(file, source if is_mentioned else "")


def _names(tree: ast.Module, known: Iterable[str]) -> set[str]:
    """All that the number is assigned to."""
    names = set(known)
    assignments = [node for node in ast.walk(tree) if isinstance(node, ast.Assign)]
    for node in sorted(assignments, key=lambda it: it.lineno):
        if _is_the_number(node.value, names):
            names.update(map(ast.unparse, node.targets))
    return names


def _uses_as_a_rank(tree: ast.Module, names: set[str]) -> Iterator[ast.expr]:
    """The expressions that index or compute with it, or that pass it as a rank."""
    for statement in ast.walk(tree):
        is_simple = isinstance(statement, ast.stmt) and not hasattr(statement, "body")
        for part in ast.walk(statement) if is_simple else ():
            if not any(_is_the_number(each, names) for each in _operands(part)):
                continue
            assert isinstance(part, ast.expr)
            targets = getattr(statement, "targets", [])
            # Only the innermost call counts: `data[rank].to(device)` still chooses data.
            calls = [it for it in ast.walk(statement) if isinstance(it, ast.Call)]
            callers = [it.func for it in calls if part in it.args]
            words = " ".join(map(ast.unparse, [*targets, *callers, *_subject(part)]))
            if not _OF_THE_MACHINE.search(words):
                yield part


def _is_the_number(node: ast.AST | None, names: set[str]) -> bool:
    """Whether it is the variable, a name for it, or its remainder by the size of something."""
    match node:
        case ast.Name() | ast.Attribute():
            return ast.unparse(node) in names
        case ast.Subscript(slice=ast.Constant("LOCAL_RANK")):
            return True
        case ast.Call(func=ast.Name("int"), args=[inner]) | ast.BinOp(inner, ast.Mod()):
            return _is_the_number(inner, names)
        case ast.Call(args=[ast.Constant("LOCAL_RANK"), *_]):
            return True
    return False


def _operands(node: ast.AST) -> list[ast.expr | None]:
    match node:
        case ast.Subscript(slice=index):
            parts = index.elts if isinstance(index, ast.Tuple) else [index]
            return [it.lower if isinstance(it, ast.Slice) else it for it in parts]
        case ast.BinOp(left, ast.Add() | ast.Mult() | ast.FloorDiv(), right):
            return [left, right]
        case ast.Call(func=function, args=arguments, keywords=keywords):
            name = ast.unparse(function)
            if name.endswith(("Sampler", "init_process_group")):  # Neither's rank is used.
                return []
            named = [it for it in keywords if it.arg != "local_rank"]
            ranks = [it.value for it in named if _CHOOSES_A_PART.fullmatch(it.arg or "")]
            return [*ranks, *(arguments[1:2] if name.endswith("PipelineStage") else [])]
    return []


def _subject(node: ast.expr) -> list[ast.expr]:
    match node:
        case ast.Subscript(value=subject) | ast.Call(func=subject):
            return [subject]
    return [node]
