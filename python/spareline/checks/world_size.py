"""Refuses an unsharded script that takes its group's size for that of the run.

Under torchrun, `WORLD_SIZE` counts the data-parallel ranks. Here each process of an unsharded model
is a world of one, so a rate or a batch size that is computed from it would silently be another.
That happens before the `Run` is built, so this check reads the script's source.
"""

import ast
from collections.abc import Iterator
from itertools import islice

import torch.distributed as dist

from spareline import script, world
from spareline.heuristics import Check
from spareline.parallel import replica_group

# What accelerate and the trainers call it.
_OF_LIBRARIES = ("world_size", "num_processes")
_WORDS = (*_OF_LIBRARIES, "data_parallel_size")
_LOGS = ("print", "debug", "info", "warning")


def check_world_size() -> None:
    groups = world.known_groups()
    if groups is None or groups == 1 or replica_group.current() is not None:
        return
    sources = {
        file: _Source(script.parse(file, text))
        for file, text in script.sources().items()
        if any(word in text.lower() for word in _WORDS)
    }
    nodes = [node for each in sources.values() for node in each.parents]
    if world.has_told_size() or any(_called(it) == "data_parallel_size" for it in nodes):
        return
    stores = (it for it in nodes if isinstance(getattr(it, "ctx", None), ast.Store))
    own = {it.attr for it in stores if isinstance(it, ast.Attribute)}
    for file, source in sources.items():
        for read in (it for it in source.reads(own) if not source.is_harmless(it)):
            Check.WORLD_SIZE.refuse(
                f"`{ast.unparse(read)}` in line {read.lineno} of {file} reads the world size, "
                f"which is 1 in each process, although the run has {groups} data-parallel ranks",
                "use spareline.data_parallel_size() for a learning rate, a batch size or a number "
                "of steps, and remove the collectives that a world of one skips",
            )


class _Source:
    def __init__(self, tree: ast.Module) -> None:
        self.parents = {it: node for node in ast.walk(tree) for it in ast.iter_child_nodes(node)}
        imports = (it for it in self.parents if isinstance(it, ast.ImportFrom))
        is_ours = any(it.module == "spareline" for it in imports)
        names = {"spareline.init_process_group", *["init_process_group"] * is_ours}
        calls = (it for it in self.parents if isinstance(it, ast.Call))
        joins = (it for it in calls if ast.unparse(it.func) in names)
        tests = (test for it in joins for test in islice(self._tests_around(it), 1))
        #: The tests under which the script shards its model.
        self._sharding = set(map(ast.unparse, tests))

    def reads(self, own_attributes: set[str]) -> Iterator[ast.expr]:
        for node, parent in self.parents.items():
            match node, parent:
                case ast.Constant("WORLD_SIZE"), ast.Subscript(ctx=ast.Store() | ast.Del()):
                    pass
                case ast.Constant("WORLD_SIZE"), ast.expr() if not isinstance(parent, ast.Dict):
                    if not isinstance(self.parents[parent], ast.Expr):
                        yield parent
                case ast.Call(), _ if _called(node) == "get_world_size" and self._may_run(node):
                    yield node
                case ast.Attribute(attr=name), _ if name in _OF_LIBRARIES:
                    if name not in own_attributes and self._is_computed_with(node):
                        yield node

    def is_harmless(self, read: ast.AST, seen: frozenset[str] = frozenset()) -> bool:
        """Whether it is only logged, or only decides whether the script shards its model."""
        if any(map(self._shards, self._tests_around(read))):
            return True
        for node in (read, *self._around(read)):
            if _called(node) in _LOGS or (self._is_test(node) and self._shards(node)):
                return True
            if isinstance(node, ast.Assign) and len(node.targets) == 1:
                name = ast.unparse(node.targets[0])
                if isinstance(node.value, ast.Compare) and name in self._sharding:
                    return True
                uses = [it for it in self._loads() if ast.unparse(it) == name]
                seen, is_new = seen | {name}, name not in seen
                # Without a use in this file, another file has it.
                return is_new and bool(uses) and all(self.is_harmless(it, seen) for it in uses)
            if isinstance(node, ast.stmt):
                break
        return False

    def _is_computed_with(self, node: ast.AST, *, may_be_named: bool = True) -> bool:
        match parent := self.parents[node]:
            case ast.Call() if _called(parent) in ("int", "float", "max", "sqrt"):
                return self._is_computed_with(parent, may_be_named=may_be_named)
            case ast.Assign([target]) if may_be_named:
                uses = (it for it in self._loads() if ast.unparse(it) == ast.unparse(target))
                return any(self._is_computed_with(it, may_be_named=False) for it in uses)
        return isinstance(parent, ast.BinOp | ast.AugAssign)

    def _may_run(self, call: ast.AST) -> bool:
        """Without a process group it raises, so only code that expects this can get past it."""
        around = list(self._around(call))
        functions = [it for it in around if isinstance(it, ast.FunctionDef)]
        text = ast.unparse(functions[0] if functions else around[-2])
        return dist.is_initialized() or "initialized" in text or "except" in text

    def _shards(self, test: ast.AST) -> bool:
        return ast.unparse(test) in self._sharding

    def _is_test(self, node: ast.AST) -> bool:
        return getattr(self.parents.get(node), "test", None) is node

    def _loads(self) -> Iterator[ast.AST]:
        named = (it for it in self.parents if isinstance(it, ast.Name | ast.Attribute))
        return (it for it in named if isinstance(it.ctx, ast.Load))

    def _tests_around(self, node: ast.AST) -> Iterator[ast.expr]:
        """That of each `if` whose first branch has the node."""
        for inner, outer in zip([node, *self._around(node)], self._around(node), strict=False):
            if isinstance(outer, ast.If) and inner in outer.body:
                yield outer.test

    def _around(self, node: ast.AST) -> Iterator[ast.AST]:
        while node in self.parents:
            yield (node := self.parents[node])


def _called(node: ast.AST) -> str | None:
    function = node.func if isinstance(node, ast.Call) else None
    return getattr(function, "attr", getattr(function, "id", None))
