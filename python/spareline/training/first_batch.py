"""Reads from the script's source which values a process keeps from the first batch that it sees.

What a process's first pass sets up is otherwise accepted, because a new host sets it up too. But
that pass has a warm-up batch, which is not the one from which plain PyTorch would take a scale.
"""

import ast
import re
from collections.abc import Collection, Iterator, Sequence

from spareline.training.scopes import Scope, by_key
from spareline.training.syntax import name_of
from spareline.training.variables import MISSING, Variable

# These take only a tensor's form, or make a tensor from plain numbers.
_OF_THE_FORM = re.compile(
    r"shape|size|n?dim|numel|len|device|dtype|\w+_like|new_\w+|a?range|ones|zeros|full|empty|eye"
    r"|linspace|rand\w*|tensor|(named_)?(parameters|buffers)|state_dict|weight|bias"
)
_OF_THE_VALUES = re.compile(r"mean|std|var|norm|sum|a?max|a?min|median|quantile|item|detach|clone")


def kept_from_a_batch(
    scopes: Sequence[Scope], variables: Sequence[Variable], watched: Collection[Variable]
) -> Iterator[Variable]:
    """Those of `watched` that code like `if self.scale is None: self.scale = x.std()` has set."""
    for scope in scopes:
        for node in (it for it in scope.nodes() if isinstance(it, ast.If) and scope.is_in_pass(it)):
            # A cache that is built anew when a number has grown is no such value.
            parts = list(ast.walk(node.test))
            if any(isinstance(it, ast.Gt | ast.GtE | ast.Lt | ast.LtE | ast.NotEq) for it in parts):
                continue
            tested = {name_of(it, scope.code) for it in parts}
            assigned = [it for each in node.body for it in _assignments(each)]
            flags = [(k, v) for k, v in assigned if _name(k, scope) in tested]
            if not any(_has_run(scope.symbols(k), v, variables) for k, v in flags):
                continue
            batch = _Batch(scope)
            kept = [scope.symbols(k) for k, v in assigned if batch.is_read_by(v)]
            for each in (it for it in watched if any(it.symbols & symbols for symbols in kept)):
                if (value := each.read()) is not None and value is not MISSING:
                    yield each


class _Batch:
    """The variables of a function that may hold its inputs, and those that hold their values."""

    def __init__(self, scope: Scope) -> None:
        self._inputs = set(scope.code.co_varnames[: scope.code.co_argcount]) - {"self", "cls"}
        self._values: set[str] = set()
        for target, value in (it for each in scope.body for it in _assignments(each)):
            items = target.elts if isinstance(target, ast.Tuple) else [target]
            names = {it.id for it in items if isinstance(it, ast.Name)}
            self._values |= names if self.is_read_by(value) else set()
            self._inputs |= names if self._has(value, self._inputs) else set()

    def is_read_by(self, node: ast.AST) -> bool:
        calls = (it for it in _parts(node) if isinstance(it, ast.Call))
        reads = (it for it in calls if _OF_THE_VALUES.fullmatch(getattr(it.func, "attr", "")))
        return self._has(node, self._values) or any(self._has(it, self._inputs) for it in reads)

    def _has(self, node: ast.AST, names: set[str]) -> bool:
        return any(isinstance(it, ast.Name) and it.id in names for it in _parts(node))


def _parts(node: ast.AST) -> Iterator[ast.AST]:
    """Those of an expression whose values may reach its result."""
    named = node.func if isinstance(node, ast.Call) else node
    name = getattr(named, "attr", getattr(named, "id", ""))
    if isinstance(node, ast.Name) or not _OF_THE_FORM.fullmatch(name):
        yield node
        is_cast = name in ("to", "type_as") and named is not node
        for child in [named] if is_cast else ast.iter_child_nodes(node):
            yield from _parts(child)


def _assignments(statement: ast.stmt) -> list[tuple[ast.expr, ast.expr]]:
    found = (it for it in ast.walk(statement) if isinstance(it, ast.Assign))
    return [(target, it.value) for it in found for target in it.targets]


def _name(target: ast.expr, scope: Scope) -> str:
    return keyed[1] if (keyed := by_key(target)) else name_of(target, scope.code) or ""


def _has_run(symbols: set[str], value: ast.expr, variables: Sequence[Variable]) -> bool:
    """Whether a flag looks as it does after this assignment."""
    flags = [it.read() for it in variables if it.symbols & symbols]
    if isinstance(value, ast.Constant):
        return any(it is value.value for it in flags)
    return any(it is not None and it is not MISSING for it in flags)
