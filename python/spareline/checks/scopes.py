"""The script's functions, and the symbols by which the analyses of its source know its values.

A symbol is a name together with the kind of place that has it: a local variable of one function,
any other variable, an attribute of a module or of another object, or a key. Two values with one
symbol count as one, which errs towards a refusal.
"""

import ast
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from inspect import getattr_static
from types import CodeType, FunctionType, MethodType

from torch import nn

from spareline.checks.syntax import (
    Loop,
    Position,
    body_of,
    definitions,
    end_of_last,
    is_before,
    is_run_step,
    name_of,
    names_run_stop,
    opened_by,
)
from spareline.checks.variables import (
    ANY_ATTRIBUTE,
    CONTENTS,
    OF_DICT,
    OF_MODULE,
    OF_OBJECT,
    Search,
    local_symbol,
)

#: The methods that change what is in a collection or a meter.
ADDS_TO = re.compile(
    r"add|append(left)?|clear|discard|extend|insert|pop(left|item)?|put|remove|reset|setdefault"
    r"|sort|update"
)
# These functions change their first argument.
_ADVANCES = re.compile(r"next|heap(push|pop|pushpop|replace)|insort\w*")
# Meters and counters are named like these methods of a tensor, a list or a scheduler. So a call of
# one reads only its object, and `Scopes.own_methods` has those that are the script's.
_METHODS = ("sum", "mean", "max", "min", "std", "count", "values", "step")


@dataclass(eq=False)
class Scope:
    """A function of the script's, or the body of its loop."""

    code: CodeType
    body: list[ast.stmt]
    #: The names by which other code may call it.
    names: set[str] = field(default_factory=set)
    own_variables: set[str] = field(default_factory=set)
    #: The kinds of object that `self` may be.
    families: tuple[str, ...] = (OF_MODULE, OF_OBJECT)
    #: Where its last call of `run.step` ends. What follows is not part of a pass.
    end: Position | None = None
    #: Statements that an analysis has found to be of no account.
    left_out: set[ast.AST] = field(default_factory=set)

    def nodes(self) -> Iterator[ast.AST]:
        return iter(self._nodes)

    @cached_property
    def _nodes(self) -> list[ast.AST]:
        return [it for each in self.body for it in ast.walk(each)]

    def is_in_pass(self, node: ast.AST) -> bool:
        return is_before(node, self.end) and node not in self.left_out

    def symbols(self, node: ast.AST) -> set[str]:
        """Those of the place that the node names, if it names one."""
        if opened := opened_by(node, self.code):
            is_computed = isinstance(node, ast.Call) and len(node.args) > 1
            return {ANY_ATTRIBUTE + opened, *[ANY_ATTRIBUTE] * is_computed}
        match node:
            case ast.Attribute(ast.Name("run" | "commit"), "step"):  # Not a count of the script's.
                return set()
            case ast.Name(name):
                return {local_symbol(name, self.code) if name in self.own_variables else name}
            case ast.Attribute(base):
                families = self.families if is_self(base) else (OF_MODULE, OF_OBJECT)
                return {f"{family}{name_of(node, self.code)}" for family in families}
            case ast.Call(ast.Name("getattr" | "hasattr" | "setattr"), [_, name, *_]):
                if not isinstance(name, ast.Constant):
                    return {ANY_ATTRIBUTE}
                return {OF_MODULE + str(name.value), OF_OBJECT + str(name.value)}
        return set() if (keyed := by_key(node)) is None else {OF_DICT + keyed[1]}

    def stores(self) -> Iterator[tuple[ast.AST, set[str], list[ast.expr]]]:
        """Each node that assigns a place or adds to its contents, with their symbols and values."""
        for node in filter(self.is_in_pass, self.nodes()):
            match node:
                case ast.Assign([ast.Tuple(left)], ast.Tuple(right)) if len(left) == len(right):
                    for target, value in zip(left, right, strict=True):
                        yield node, self._places(target), [value]
                case ast.Assign(targets, value):
                    yield node, set[str]().union(*map(self._places, targets)), [value]
                case (
                    ast.AugAssign(target, _, value)
                    | ast.AnnAssign(target, _, ast.expr() as value)
                    | ast.NamedExpr(target, value)
                    | ast.For(target, value)
                    | ast.comprehension(target, value)
                ):
                    yield node, self._places(target), [value]
                case ast.Call(ast.Name("setattr"), [_, _, value]):
                    yield node, self.symbols(node), [value]
                case ast.Call(function, [first, *values]) if _ADVANCES.fullmatch(
                    name_of(function, self.code) or ""
                ):
                    yield node, self._filled(first), values
                case ast.Call(ast.Attribute(base, name), arguments, keywords):
                    if name.endswith("_") or ADDS_TO.fullmatch(name):
                        values = [*arguments, *(it.value for it in keywords)]
                        yield node, self._filled(base), values

    def _places(self, target: ast.expr) -> set[str]:
        match target:
            case ast.Tuple(items) | ast.List(items):
                return set[str]().union(*map(self._places, items))
            case ast.Starred(inner):
                return self._places(inner)
            case ast.Attribute(base, "data") | ast.Subscript(base):
                return self.symbols(target) | self._filled(base)
        return self.symbols(target) | contents(self.symbols(target))

    def _filled(self, node: ast.expr) -> set[str]:
        match node:
            case ast.Attribute(base, "data") | ast.Subscript(base):
                return contents(self.symbols(node)) | self._filled(base)
        return contents(self.symbols(node))

    def reads(
        self, node: ast.AST, *, is_whole: bool = True, but: Collection[ast.AST] = ()
    ) -> set[str]:
        """All that an expression reads. To look up one key does not read the other items."""
        if node in but:
            return set()
        found = self.symbols(node) if self.is_in_pass(node) else set()
        if isinstance(getattr(node, "ctx", None), ast.Store | ast.Del):
            found, is_whole = set(), False
        found |= contents(found) if is_whole else set()
        base = keyed[0] if (keyed := by_key(node)) else None
        children = list(ast.iter_child_nodes(node))
        match node:
            case ast.Call(ast.Attribute(owner, method)):
                if base is not None or (method in _METHODS and not is_self(owner)):
                    children[0] = owner
        return found.union(*(self.reads(it, is_whole=it is not base, but=but) for it in children))


class Scopes:
    """All of the script's code that a pass or an update may run."""

    def __init__(
        self, search: Search, loop: object, hooks: Sequence[object], schedules: Sequence[object]
    ) -> None:
        """Every host calls the `hooks` in a commit, and takes its rates from the `schedules`."""
        self.search, self._by_code = search, dict[CodeType, Scope]()
        for function in search.functions:
            self._add(function)
        self.loop = self._scope_of(loop)
        if isinstance(loop, Loop):
            self.loop = Scope(loop.frame.f_code, body_of(loop.statement))
        self.schedules = list(filter(None, map(self._scope_of, schedules)))
        self.updates = [*filter(None, map(self._scope_of, hooks)), *self.schedules]
        self.all = list(dict.fromkeys(filter(None, [self.loop, *self._by_code.values()])))
        if search.is_whole:
            self._name_items()
        self._by_name: dict[str, list[Scope]] = defaultdict(list)
        for scope in self.all:
            for name in scope.names:
                self._by_name[name].append(scope)
        if not search.is_whole:
            self._find_ends()
        named = {name_of(it, each.code) for each in self.all for it in _references(each)}
        #: Those that a library calls, such as a module's `forward`, a hook or a trainer's callback.
        self.indirect = [
            it
            for it in self.all
            if it is not self.loop and it not in self.updates
            if it.names & search.implicit or not it.names & named
        ]

    def named_by(self, node: ast.AST, scope: Scope) -> list[Scope]:
        """The functions that an expression may stand for."""
        while isinstance(node, ast.Subscript):
            node = node.value
        name = name_of(node, scope.code) if isinstance(node, ast.Name | ast.Attribute) else None
        return self._by_name.get(name or "", [])

    def values_of(self, node: ast.AST, scope: Scope) -> list[object]:
        """The objects that were found under the expression's last name."""
        name = keyed[1] if (keyed := by_key(node)) else name_of(node, scope.code)
        return self.search.bound.get(name or "", [])

    def own_methods(self) -> Iterator[tuple[set[str], set[str]]]:
        """The symbols of each method of the script's that `reads` takes for a library's.

        With them come those of an object that has it, or none if that object has no name.
        """
        search = self.search
        for each in (it for it in search.variables if it.key in _METHODS):
            symbols = each.symbols & {OF_MODULE + each.key, OF_OBJECT + each.key}
            if not symbols or not (callable(value := each.read()) or type(value) is classmethod):
                continue
            owners = [each.owner]
            if issubclass(type(kind := search.found.get(each.owner or 0)), type):
                owners = [k for k, it in search.found.items() if kind in type(it).__mro__]
                owners += [each.owner] if search.routes(each.owner) else []
            for owner in owners or [None]:
                routes = [] if owner in search.in_model else search.routes(owner)
                yield symbols, set[str]().union(*(it.symbols for it in routes))

    def may_stop(self, node: ast.AST, scope: Scope) -> bool:
        """Whether it may be a call of `run.stop`, also under another name."""
        if not isinstance(node, ast.Call) or node.args or node.keywords:
            return False
        function = node.func
        if isinstance(function, ast.Attribute) and function.attr == "stop":
            is_argument = getattr(function.value, "id", "") in scope.own_variables - {"self"}
            owners = self.values_of(function.value, scope)
            return names_run_stop(function) or any(map(_is_run, owners)) or is_argument
        methods = (it for it in self.values_of(function, scope) if type(it) is MethodType)
        if any(it.__name__ == "stop" and _is_run(it.__self__) for it in methods):
            return True
        is_variable = isinstance(function, ast.Name) and not self.named_by(function, scope)
        return is_variable and self._hands_on_stop

    @cached_property
    def _hands_on_stop(self) -> bool:
        nodes = [it for scope in self.all for it in scope.nodes()]
        called = {it.func for it in nodes if isinstance(it, ast.Call)}
        return any(names_run_stop(it) and it not in called for it in nodes)

    def arguments(self, call: ast.Call, scope: Scope) -> dict[ast.expr, set[str]]:
        """The parameter that each argument becomes, if it is certain which function is called."""
        functions, skipped = self.values_of(call.func, scope), 0
        if isinstance(call.func, ast.Attribute):
            owners, skipped = self.values_of(call.func.value, scope), 1
            functions = [getattr_static(type(it), call.func.attr, None) for it in owners]
        named = call.func.value if isinstance(call.func, ast.Attribute) else call.func
        is_known = isinstance(named, ast.Name) and named.id not in scope.own_variables
        codes = {it.__code__ if type(it) is FunctionType else None for it in functions}
        callee = self._by_code.get(code) if len(codes) == 1 and (code := codes.pop()) else None
        if not (is_known and callee) or any(isinstance(it, ast.Starred) for it in call.args):
            return {}
        code = callee.code
        pairs = [*zip(code.co_varnames[skipped : code.co_argcount], call.args, strict=False)]
        names = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
        pairs += [(it.arg, it.value) for it in call.keywords if it.arg and it.arg in names]
        return {value: callee.symbols(ast.Name(name)) for name, value in pairs}

    def _add(self, function: FunctionType) -> None:
        code = function.__code__
        if code not in self._by_code:
            body = [it for each in definitions(code) for it in body_of(each)]
            scope = self._by_code[code] = Scope(code, body, {code.co_name}, {*code.co_varnames})
            scope.own_variables -= set(code.co_cellvars)
            if kind := self.search.classes.get(code):
                scope.families = (OF_MODULE if issubclass(kind, nn.Module) else OF_OBJECT,)
        self._by_code[code].names |= {it.key for it in self.search.routes(id(function))}
        if self.search.is_whole and code.co_name == "__call__":
            bound = ((name, it) for name, values in self.search.bound.items() for it in values)
            called = (
                k for k, it in bound if getattr_static(type(it), "__call__", None) is function
            )
            self._by_code[code].names.update(called)
            # The loop may take such an object from a list.
            owners = (it for it in self.search.found.values() if not isinstance(it, nn.Module))
            alike = (it for it in owners if getattr_static(type(it), "__call__", None) is function)
            self._by_code[code].names.update(
                route.key for it in alike for route in self.search.routes(id(it))
            )

    def _name_items(self) -> None:
        """In `for each in callbacks`, a call of `each` is one of what `callbacks` holds."""
        for node in (it for scope in self.all for it in scope.nodes()):
            match node:
                case ast.For(ast.Name(name), items) | ast.comprehension(ast.Name(name), items):
                    holder = getattr(items, "attr", getattr(items, "id", None))
                    for each in (it for it in self.all if holder in it.names):
                        each.names.add(name)

    def _scope_of(self, function: object) -> Scope | None:
        for wrapper in ("func", "__func__", "__wrapped__"):
            function = getattr(function, wrapper, function)
        code = getattr(function, "__code__", None)
        return None if code is None else self._by_code.get(code)

    def _find_ends(self) -> None:
        """A loop may leave `run.step` to a function that it calls."""
        for scope in self.all:
            scope.end = end_of_last(it for it in scope.nodes() if is_run_step(it))
        stepping = {it for it in self.all if it.end is not None}
        for scope in (it for it in self.all if it.end is None):
            calls = (it for it in scope.nodes() if isinstance(it, ast.Call))
            named = (it for it in calls if getattr(it.func, "attr", "") not in ("step", "train"))
            scope.end = end_of_last(
                it for it in named if stepping.intersection(self.named_by(it.func, scope))
            )


def contents(symbols: Iterable[str]) -> set[str]:
    return {each + CONTENTS for each in symbols}


def is_self(node: ast.AST) -> bool:
    return isinstance(node, ast.Name) and node.id == "self"


def by_key(node: ast.AST) -> tuple[ast.expr, str] | None:
    """The dict and the key, if the node looks up one that the source spells out."""
    match node:
        case ast.Subscript(base, ast.Constant(str(key))) | ast.Call(
            ast.Attribute(base, "get"), [ast.Constant(str(key)), *_]
        ):
            return base, key
    return None


def _is_run(value: object) -> bool:
    return any(it.__module__ == "spareline.run" for it in type(value).__mro__)


def _references(scope: Scope) -> Iterator[ast.AST]:
    return (it for it in scope.nodes() if isinstance(it, ast.Name | ast.Attribute))
