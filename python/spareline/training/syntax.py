"""Reads from the script's source which names a pass can take over from an earlier one."""

import ast
import inspect
import linecache
import re
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from types import CodeType, FrameType
from typing import NamedTuple, TypeGuard
from weakref import WeakSet

#: The names that a statement assigns. `None` if it may do anything, and so may reach the gradient.
Effect = frozenset[str] | None

_FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)
_REPORTS = re.compile(r"print|(\b|_)log(ger|ging)?\b|writer|meter\b|bar\b|progress|wandb|save")
_ON_ONE_GROUP = re.compile(r"\.evaluating\(|\.is_main")
_RUN_STEP = re.compile(r"(?i)run\w*\.step$")
# Meters have attributes that are named like these methods of a tensor.
_REDUCTIONS = ("sum", "mean", "max", "min", "std")
_ONLY_ADD = ("append", "extend")
#: The calls of `step` on a name to which the same file assigns a `Run`, whatever that name is.
_steps_of_runs: WeakSet[ast.Call] = WeakSet()


@dataclass
class Names:
    """What some code reads until it has called `run.step`, and what it assigns anywhere."""

    #: A variable is left out if the code always assigns it first, or only adds to it.
    variables: set[str] = field(default_factory=set)
    #: Attributes, and strings that may be keys.
    members: set[str] = field(default_factory=set)
    assigned_members: set[str] = field(default_factory=set)
    assigned_variables: set[str] = field(default_factory=set)
    #: The variables that it assigns first and then reads, such as those of a `for` statement.
    temporaries: set[str] = field(default_factory=set)
    #: The names that each statement reads, and its effect.
    flows: list[tuple[set[str], Effect]] = field(default_factory=list)


class Loop(NamedTuple):
    """The script's loop over `run.batches`."""

    frame: FrameType
    statement: ast.For | ast.While


def find_loop(frame: FrameType | None) -> Loop | None:
    """That of the nearest caller which has one. Generators only pass the batches on."""
    while frame is not None and linecache.getlines(frame.f_code.co_filename):
        code, line = frame.f_code, frame.f_lineno
        scopes = [] if code.co_flags & inspect.CO_GENERATOR else definitions(code)
        nodes = (node for scope in scopes for node in _walk_scope(scope))
        loops = [it for it in nodes if isinstance(it, ast.For | ast.While)]
        around = [it for it in loops if it.lineno <= line <= (it.end_lineno or 0)]
        # A first `next` may come before its loop.
        if found := around[-1:] or [it for it in loops if it.lineno > line]:
            return Loop(frame, found[0])
        frame = frame.f_back
    return None


def names_in_loop(loop: Loop, *, past_step: bool) -> Names:
    statement = loop.statement
    reader = _Reader([statement], loop.frame.f_code, past_step=past_step)
    head = statement.target if isinstance(statement, ast.For) else statement.test
    reader.block([ast.Expr(head), *statement.body], set())
    return reader.names


def names_in_function(code: CodeType, *, past_step: bool) -> Names | None:
    """`None` if its source cannot be found."""
    found = definitions(code)
    reader = _Reader(found, code, past_step=past_step)
    for each in found:
        body = each.body if not isinstance(each, ast.Lambda) else [ast.Return(each.body)]
        reader.block(body, set())
    return reader.names if found else None


def may_reach_the_gradient(flows: Sequence[tuple[set[str], Effect]]) -> set[str]:
    """Leaves out the names that only flow into one another, or into logs. It goes by their text."""
    found: set[str] = set()
    size = None
    while size != (size := len(found)):
        for reads, effect in flows:
            if effect is None or effect & found:
                found |= reads
    return found


def is_run_step(node: ast.AST) -> TypeGuard[ast.Call]:
    if not isinstance(node, ast.Call):
        return False
    return node in _steps_of_runs or bool(_RUN_STEP.search(ast.unparse(node.func)))


def name_of(node: ast.AST, code: CodeType) -> str | None:
    """That of a variable or an attribute, or a string that may be a key. `code` has the node."""
    match node:
        case ast.Attribute(attr=name) if name.startswith("__") and not name.endswith("__"):
            owner = code.co_qualname.rpartition(".")[0].rpartition(".")[2]
            return f"_{owner.lstrip('_')}{name}"
        case ast.Name(id=name) | ast.Attribute(attr=name) | ast.Constant(value=str(name)):
            return name
    return None


def unless_committed(root: ast.AST) -> Iterator[ast.AST]:
    """The nodes that also run if the step has not committed, or in a warm-up pass."""
    commits = {
        ast.unparse(target)
        for it in ast.walk(root)
        if isinstance(it, ast.Assign | ast.NamedExpr) and is_run_step(it.value)
        for target in (it.targets if isinstance(it, ast.Assign) else [it.target])
    }

    def needs(test: ast.expr) -> bool | None:
        """Whether the test is true only with a commit, or is true whenever there is none."""
        match test:
            case ast.BoolOp(ast.And(), values) if any(map(needs, values)):
                return True
            case ast.BoolOp(ast.Or(), values) if False in map(needs, values):
                return False
            case ast.NamedExpr(value=it) | ast.Compare(it, [ast.IsNot()], [ast.Constant(None)]):
                return needs(it)
            case ast.UnaryOp(ast.Not(), it) | ast.Compare(it, [ast.Is()], [ast.Constant(None)]):
                return None if (inner := needs(it)) is None else not inner
        return True if is_run_step(test) or ast.unparse(test) in commits else None

    def walk(nodes: Iterable[ast.AST]) -> Iterator[ast.AST]:
        for node in nodes:
            if not isinstance(node, ast.If) or (is_needed := needs(node.test)) is None:
                yield node
                for _, value in ast.iter_fields(node):
                    values = value if isinstance(value, list) else [value]
                    yield from walk(it for it in values if isinstance(it, ast.AST))
                continue
            branch = node.orelse if is_needed else node.body
            yield from walk([node.test, *branch])
            if branch and isinstance(branch[-1], ast.Continue | ast.Return):
                return

    return walk([root])


class _Reader:
    def __init__(self, nodes: Sequence[ast.AST], code: CodeType, *, past_step: bool) -> None:
        """With `past_step`, it also reads what follows `run.step` and needs no commit."""
        self.names = Names()
        steps = (it for node in nodes for it in ast.walk(node) if is_run_step(it))
        #: Where the last call of `run.step` ends.
        self._end = max(((it.end_lineno, it.end_col_offset) for it in steps), default=None)
        self._code = code
        self._also = {it for node in nodes if past_step for it in unless_committed(node)}

    def block(self, statements: Iterable[ast.stmt], assigned: set[str]) -> Effect:
        """`assigned` has the variables that are assigned on every way there, and is updated."""
        return _together([self._statement(each, assigned) for each in statements])

    def _statement(self, node: ast.stmt, assigned: set[str]) -> Effect:
        children = list(ast.iter_child_nodes(node))
        # The cases of a `match` and the handlers of a `try` have blocks of their own.
        parts = [
            node,
            *(it for it in children if isinstance(it, ast.match_case | ast.ExceptHandler)),
        ]
        kinds = ("body", "orelse", "finalbody")
        blocks = [getattr(part, kind) for part in parts for kind in kinds if hasattr(part, kind)]
        head = [it for it in children if isinstance(it, ast.expr | ast.withitem)]
        is_certain = not blocks or isinstance(node, ast.With | ast.If)
        inside = assigned if is_certain else set(assigned)
        reads = self._read(node, head, inside)
        earlier_flows = len(self.names.flows)
        branches = [inside if isinstance(node, ast.With) else set(inside) for _ in blocks]
        effect = _together(list(map(self.block, blocks, branches))) if blocks else _effect(node)
        if isinstance(node, ast.If):
            assigned |= set.intersection(*branches)
        if blocks and any(_ON_ONE_GROUP.search(ast.unparse(each)) for each in head):
            del self.names.flows[earlier_flows:]
            effect = frozenset()
        if not self._is_in_pass(node):
            return frozenset()
        self.names.flows.append((reads, effect))
        return effect

    def _read(self, statement: ast.stmt, head: Sequence[ast.AST], assigned: set[str]) -> set[str]:
        names, nodes = self.names, [it for each in head for it in ast.walk(each)]
        inner = {it.arg for it in nodes if isinstance(it, ast.arg)}
        for target in (it.target for it in nodes if isinstance(it, ast.comprehension)):
            inner.update(it.id for it in ast.walk(target) if isinstance(it, ast.Name))
        called = {it.func for it in nodes if isinstance(it, ast.Call)}
        added_to, reads, stored = _added_to(statement), set(), set()
        for node in nodes:
            name, is_variable = name_of(node, self._code), isinstance(node, ast.Name)
            if name is None or (is_variable and name in inner):
                continue
            if isinstance(getattr(node, "ctx", None), ast.Store | ast.Del):
                (names.assigned_variables if is_variable else names.assigned_members).add(name)
                if is_variable and node is not added_to:
                    stored.add(name)
            elif node is not added_to and self._is_in_pass(node):
                if node not in called or name not in _REDUCTIONS:
                    reads.add(name)
                of_variables = names.temporaries if name in assigned else names.variables
                (of_variables if is_variable else names.members).add(name)
        assigned |= stored
        return reads

    def _is_in_pass(self, node: ast.AST) -> bool:
        start = getattr(node, "lineno", 0), getattr(node, "col_offset", 0)
        return self._end is None or start < self._end or node in self._also


def _effect(statement: ast.stmt) -> Effect:
    match statement:
        case ast.Assign(targets=targets):
            return _together(list(map(_effect_of_assigning, targets)))
        case ast.AnnAssign(target=target):
            return _effect_of_assigning(target)
        case ast.Expr(ast.Call(func=function)) if _REPORTS.search(ast.unparse(function)):
            return frozenset()
    return None if (added_to := _added_to(statement)) is None else _effect_of_assigning(added_to)


def _effect_of_assigning(target: ast.expr) -> Effect:
    """A library's code may read the attributes of any object but `self`."""
    match target:
        case ast.Name(id=name) | ast.Attribute(ast.Name("self"), attr=name):
            return frozenset([name])
        case ast.Tuple(elts=targets):
            return _together(list(map(_effect_of_assigning, targets)))
    return None


def _added_to(statement: ast.stmt) -> ast.expr | None:
    """As a running loss is, whose earlier value then flows only into itself."""
    match statement:
        case ast.AugAssign(target=target):
            return target
        case ast.Expr(ast.Call(func=ast.Attribute(target, attr=method))) if method in _ONLY_ADD:
            return target
    return None


def _together(effects: Sequence[Effect]) -> Effect:
    known = [each for each in effects if each is not None]
    return frozenset().union(*known) if len(known) == len(effects) else None


def definitions(code: CodeType) -> Sequence[ast.Module | ast.FunctionDef | ast.Lambda]:
    module, functions = _parse("".join(linecache.getlines(code.co_filename)))
    if code.co_name == "<module>":
        return [module]
    # There can be several lambdas in one line.
    found = functions.get(code.co_firstlineno, [])
    ends = {(line, column) for _, line, _, column in code.co_positions()}
    return [it for it in found if (it.end_lineno, it.end_col_offset) in ends] or found


@lru_cache(maxsize=64)
def _parse(source: str) -> tuple[ast.Module, dict[int, list[ast.FunctionDef | ast.Lambda]]]:
    """The module, and its functions by their first line."""
    try:
        module = ast.parse(source)
    except (SyntaxError, ValueError):  # The file has been edited since it was imported.
        module = ast.parse("")
    functions: dict[int, list[ast.FunctionDef | ast.Lambda]] = {}
    for node in ast.walk(module):
        if isinstance(node, ast.FunctionDef | ast.Lambda):
            first = min(it.lineno for it in [node, *getattr(node, "decorator_list", [])])
            functions.setdefault(first, []).append(node)
    _steps_of_runs.update(_find_steps_of_runs(module))
    return module, functions


def _find_steps_of_runs(module: ast.Module) -> Iterator[ast.Call]:
    steps: set[str] = set()
    for node in ast.walk(module):
        match node:
            case ast.Assign(targets, ast.Call(ast.Name("Run") | ast.Attribute(attr="Run"))):
                steps.update(f"{ast.unparse(each)}.step" for each in targets)
    calls = (it for it in ast.walk(module) if isinstance(it, ast.Call)) if steps else ()
    return (it for it in calls if ast.unparse(it.func) in steps)


def _walk_scope(node: ast.AST) -> Iterator[ast.AST]:
    """In the order of the source, and without the functions that it defines."""
    for child in ast.iter_child_nodes(node):
        if not isinstance(child, _FUNCTIONS):
            yield child
            yield from _walk_scope(child)
