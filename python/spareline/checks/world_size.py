"""Refuses a script that takes its group's size for that of the run.

Under torchrun, `WORLD_SIZE` counts all ranks. Here it counts those of one group, so a rate or a
batch size that is computed from it would silently be another. That happens before the `Run` is
built, so this check reads the script's source.

Each read is judged by itself. A script that knows the run's size may still need its group's for a
collective, and a sharded one needs it for its layout.
"""

import ast
import re
from collections.abc import Iterator
from itertools import islice, pairwise

import torch.distributed as dist

from spareline import world
from spareline.heuristics import Check
from spareline.parallel import replica_group
from spareline.source import script

# What accelerate and the trainers call it.
_OF_LIBRARIES = ("world_size", "num_processes")
_WORDS = (*_OF_LIBRARIES, "data_parallel_size")
_LOGS = ("print", "debug", "info", "warning")
_COLLECTIVE = re.compile("reduce|gather|scatter")
_HYPERPARAMETER = re.compile(r"(^|[._])(lr|learning_rate|batch_size|accum\w*|steps|iters)$", re.I)
_OWN_BATCH = re.compile(r"(^|\.|local_)batch_size$", re.I)


def check_world_size() -> None:
    groups = world.known_groups()
    if groups is None or groups == 1:
        return
    sources = {
        file: _Source(script.parse(file, text))
        for file, text in script.sources().items()
        if any(word in text.lower() for word in _WORDS)
    }
    nodes = [node for each in sources.values() for node in each.parents]
    knows_size = world.has_told_size() or any(_called(it) == "data_parallel_size" for it in nodes)
    group = replica_group.current()
    size = 1 if group is None else group.size
    stores = (it for it in nodes if isinstance(getattr(it, "ctx", None), ast.Store))
    own = {it.attr for it in stores if isinstance(it, ast.Attribute)}
    for file, source in sources.items():
        for read in (it for it in source.reads(own) if not source.is_harmless(it)):
            uses = source.arithmetic_on(read)
            if group is not None and not any(map(source.sets_a_hyperparameter, uses)):
                continue
            if knows_size and all(map(source.is_beside_a_collective, uses)):
                continue
            Check.WORLD_SIZE.refuse(
                f"`{ast.unparse(read)}` in line {read.lineno} of {file} reads the world size, "
                f"which is {size} in each process, although the run has {groups * size} ranks",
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
                    if name not in own_attributes and self.arithmetic_on(node):
                        yield node

    def is_harmless(self, read: ast.AST, seen: frozenset[str] = frozenset()) -> bool:
        """Whether it is only logged, only decides whether to shard, or is for another launcher."""
        if any(map(self._shards, self._tests_around(read))) or self._is_fallback(read):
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

    def arithmetic_on(self, node: ast.AST, *, may_be_named: bool = True) -> list[ast.AST]:
        match parent := self.parents[node]:
            case ast.Call() if _called(parent) in ("int", "float", "max", "sqrt"):
                return self.arithmetic_on(parent, may_be_named=may_be_named)
            case ast.IfExp() if node is not parent.test:
                return self.arithmetic_on(parent, may_be_named=may_be_named)
            case ast.Assign([target]) if may_be_named:
                uses = (it for it in self._loads() if ast.unparse(it) == ast.unparse(target))
                return [it for use in uses for it in self.arithmetic_on(use, may_be_named=False)]
        return [parent] if isinstance(parent, ast.BinOp | ast.AugAssign) else []

    def is_beside_a_collective(self, node: ast.AST) -> bool:
        """In the same function, or else in the same top-level statement or in the one before."""
        *around, module = node, *self._around(node)
        body = list(ast.iter_child_nodes(module))
        near = [it for it in around if isinstance(it, ast.FunctionDef)][:1]
        for scope in near or body[: body.index(around[-1]) + 1][-2:]:
            if any(_COLLECTIVE.search(_called(it) or "") for it in ast.walk(scope)):
                return True
        return False

    def sets_a_hyperparameter(self, node: ast.AST) -> bool:
        """Whether the result has such a name, and is computed without the number of groups."""
        for outer in (node, *self._around(node)):
            match outer:
                case ast.keyword(str(name)):
                    pass
                case ast.Assign([target]) | ast.AugAssign(target):
                    name = ast.unparse(target)
                case _:
                    continue
            allows_for_groups = re.search("group|data_parallel_size", ast.unparse(outer), re.I)
            is_multiple = isinstance(getattr(node, "op", None), ast.Mult) and not any(
                isinstance(it, ast.Div | ast.FloorDiv) for it in ast.walk(outer)
            )
            # A group's own batch may have a part for each rank, as a pipeline's has.
            is_own_batch = is_multiple and _OWN_BATCH.search(name)
            return bool(_HYPERPARAMETER.search(name)) and not (allows_for_groups or is_own_batch)
        return False

    def _is_fallback(self, read: ast.AST) -> bool:
        """Whether the other branch has `data_parallel_size()` in its place."""
        around = [read, *self._around(read)]
        for inner, outer in pairwise(around):
            if isinstance(outer, ast.If | ast.IfExp | ast.Try) and not self._is_test(inner):
                branches = (it if type(it) is list else [it] for _, it in ast.iter_fields(outer))
                others = (it for branch in branches if inner not in branch for it in branch)
                nodes = (it for each in others if not self._is_test(each) for it in ast.walk(each))
                calls = (it for it in nodes if _called(it) == "data_parallel_size")
                if any(self._targets(it) & self._targets(read) for it in calls):
                    return True
        return False

    def _targets(self, node: ast.AST) -> set[str]:
        assignments = (it for it in self._around(node) if isinstance(it, ast.Assign))
        return {ast.unparse(target) for it in assignments for target in it.targets}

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
