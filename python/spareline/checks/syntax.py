"""Reads from the script's source which names a pass mentions."""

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

Definition = ast.Module | ast.FunctionDef | ast.Lambda
#: A line and a column.
Position = tuple[int, int]

_FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)
_RUN_STEP = re.compile(r"(?i)run\w*\.step$")
_RUN_STOP = re.compile(r"(?i)run\w*\.stop$")
#: The calls of methods on a name to which the same file assigns a `Run`, whatever that name is.
_calls_of_runs: WeakSet[ast.Call] = WeakSet()


@dataclass
class Names:
    """What some code reads until it has called `run.step`, and what it assigns anywhere."""

    #: A variable is left out if the code always assigns it first.
    variables: set[str] = field(default_factory=set)
    #: Attributes, and strings that may be keys.
    members: set[str] = field(default_factory=set)
    assigned_members: set[str] = field(default_factory=set)
    assigned_variables: set[str] = field(default_factory=set)
    #: The objects of which it may read any attribute.
    opened: set[str] = field(default_factory=set)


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


def lines_of_loops(code: CodeType, line: int) -> list[range]:
    """Those of each loop around this line, from the innermost to the outermost."""
    nodes = (node for scope in definitions(code) for node in _walk_scope(scope))
    loops = (it for it in nodes if isinstance(it, ast.For | ast.While))
    spans = (range(it.lineno, (it.end_lineno or 0) + 1) for it in loops)
    return sorted((it for it in spans if line in it), key=len)


def names_in_loop(loop: Loop, *, is_whole: bool) -> Names:
    reader = _Reader([loop.statement], loop.frame.f_code, is_whole)
    reader.block(body_of(loop.statement), set())
    return reader.names


def names_in_function(code: CodeType, *, is_whole: bool) -> Names | None:
    """`None` if its source cannot be found."""
    found = definitions(code)
    reader = _Reader(found, code, is_whole)
    for each in found:
        reader.block(body_of(each), set())
    return reader.names if found else None


def names_run_stop(node: ast.AST) -> bool:
    is_stop = isinstance(node, ast.Attribute) and node.attr == "stop"
    return is_stop and bool(_RUN_STOP.search(ast.unparse(node)))


def body_of(node: Definition | ast.For | ast.While) -> list[ast.stmt]:
    """What a function runs in each call, or a loop in each turn."""
    match node:
        case ast.Lambda(body=value):
            return [ast.copy_location(ast.Return(value), value)]
        case ast.For(target=head) | ast.While(test=head):
            return [ast.copy_location(ast.Expr(head), head), *node.body]
    return node.body


def head_of(node: ast.stmt) -> list[ast.expr]:
    """The expressions of a statement, without those of its blocks."""
    children = list(ast.iter_child_nodes(node))
    items = (it for it in children if isinstance(it, ast.withitem))
    children += [each for item in items for each in ast.iter_child_nodes(item)]
    return [it for it in children if isinstance(it, ast.expr)]


def blocks_of(node: ast.stmt) -> list[list[ast.stmt]]:
    """The cases of a `match` and the handlers of a `try` have blocks of their own."""
    parts = [node, *getattr(node, "cases", ()), *getattr(node, "handlers", ())]
    kinds = ("body", "orelse", "finalbody")
    return [getattr(part, kind) for part in parts for kind in kinds if hasattr(part, kind)]


def end_of_last(calls: Iterable[ast.expr]) -> Position | None:
    return max(((it.end_lineno or 0, it.end_col_offset or 0) for it in calls), default=None)


def is_before(node: ast.AST, end: Position | None) -> bool:
    return end is None or (getattr(node, "lineno", 0), getattr(node, "col_offset", 0)) < end


def is_run_step(node: ast.AST) -> TypeGuard[ast.Call]:
    if not (isinstance(node, ast.Call) and getattr(node.func, "attr", "") == "step"):
        return False
    return node in _calls_of_runs or bool(_RUN_STEP.search(ast.unparse(node.func)))


def name_of(node: ast.AST, code: CodeType) -> str | None:
    """That of a variable or an attribute, or a string that may be a key. `code` has the node."""
    match node:
        case ast.Attribute(attr=name) if name.startswith("__") and not name.endswith("__"):
            owner = code.co_qualname.rpartition(".")[0].rpartition(".")[2]
            return f"_{owner.lstrip('_')}{name}"
        case ast.Name(id=name) | ast.Attribute(attr=name) | ast.Constant(value=str(name)):
            return name
    return None


def opened_by(node: ast.AST, code: CodeType) -> str | None:
    """The name of the object, if the node stands for attributes that the source does not name."""
    match node:
        case ast.Call(ast.Name("getattr"), [_, ast.Constant(), *_]):
            return None
        case ast.Call(ast.Name("getattr" | "vars"), [owner, *_]) | ast.Attribute(owner, "__dict__"):
            return name_of(owner, code)
    return None


def written_in(loop: object, files: Iterable[str]) -> tuple[set[str], set[str]]:
    """The names whose items the loop or a function of these files assigns.

    The second set has those that they write to in a way that autograd does not count.
    """
    statement = loop.statement if isinstance(loop, Loop) else None
    parsed = (_parse("".join(linecache.getlines(it)))[1] for it in files)
    functions = (it for each in parsed for same_line in each.values() for it in same_line)
    roots = [it for it in functions if getattr(it, "name", "") != "__init__"]
    items, uncounted = set[str](), set[str]()
    for nodes in (list(ast.walk(it)) for it in [*roots, statement] if it is not None):
        # What the function that has the loop does before it is set-up.
        for node in nodes if statement not in nodes[1:] else ():
            match node:
                case ast.Subscript(base, ctx=ast.Store()) | ast.AugAssign(base):
                    pass
                case ast.Call(ast.Attribute(base, method)) if method.endswith("_"):
                    pass
                case _:
                    continue
            text = ast.unparse(base).partition("[")[0]
            held = re.sub(r"\.(data|numpy\(\))$", "", text)
            (items if held == text else uncounted).add(held.rpartition(".")[2])
    return items, uncounted


class _Reader:
    def __init__(self, nodes: Sequence[ast.AST], code: CodeType, is_whole: bool) -> None:
        self.names, self._code = Names(), code
        steps = (it for node in nodes for it in ast.walk(node) if is_run_step(it))
        self._end = None if is_whole else end_of_last(steps)

    def block(self, statements: Iterable[ast.stmt], assigned: set[str]) -> None:
        """`assigned` has the variables that are assigned on every way there, and is updated."""
        for node in statements:
            blocks = blocks_of(node)
            is_certain = not blocks or isinstance(node, ast.With | ast.If)
            inside = assigned if is_certain else set(assigned)
            self._read(node, inside)
            branches = [inside if isinstance(node, ast.With) else set(inside) for _ in blocks]
            for block, branch in zip(blocks, branches, strict=True):
                self.block(block, branch)
            if isinstance(node, ast.If):
                assigned |= set.intersection(*branches)
            elif isinstance(node, ast.FunctionDef):
                assigned.add(node.name)

    def _read(self, statement: ast.stmt, assigned: set[str]) -> None:
        names, nodes = self.names, [it for each in head_of(statement) for it in ast.walk(each)]
        inner = {it.arg for it in nodes if isinstance(it, ast.arg)}
        for target in (it.target for it in nodes if isinstance(it, ast.comprehension)):
            inner.update(it.id for it in ast.walk(target) if isinstance(it, ast.Name))
        added_to, stored = isinstance(statement, ast.AugAssign) and statement.target, set()
        for node in nodes:
            if (opened := opened_by(node, self._code)) and is_before(node, self._end):
                names.opened.add(opened)
            name, is_variable = name_of(node, self._code), isinstance(node, ast.Name)
            if name is None or (is_variable and name in inner):
                continue
            if is_store := isinstance(getattr(node, "ctx", None), ast.Store | ast.Del):
                (names.assigned_variables if is_variable else names.assigned_members).add(name)
            if is_store and node is not added_to:
                stored |= {name} if is_variable else set()
            elif is_before(node, self._end) and not (is_variable and name in assigned):
                (names.variables if is_variable else names.members).add(name)
        assigned |= stored


def definitions(code: CodeType) -> Sequence[Definition]:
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
    _calls_of_runs.update(_find_calls_of_runs(module))
    return module, functions


def _find_calls_of_runs(module: ast.Module) -> Iterator[ast.Call]:
    runs: set[str] = set()
    for node in ast.walk(module):
        match node:
            case ast.Assign(targets, ast.Call(ast.Name("Run") | ast.Attribute(attr="Run"))):
                runs.update(map(ast.unparse, targets))
    calls = (it for it in ast.walk(module) if isinstance(it, ast.Call)) if runs else ()
    return (it for it in calls if ast.unparse(it.func).rpartition(".")[0] in runs)


def _walk_scope(node: ast.AST) -> Iterator[ast.AST]:
    """In the order of the source, and without the functions that it defines."""
    for child in ast.iter_child_nodes(node):
        if not isinstance(child, _FUNCTIONS):
            yield child
            yield from _walk_scope(child)
