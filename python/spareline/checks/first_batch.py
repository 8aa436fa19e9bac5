"""Reads from the script's source which values a process keeps from the first batch that it sees.

What a process's first pass sets up is otherwise accepted, because a new host sets it up too. But
that pass has a warm-up batch, which is not the one from which plain PyTorch would take a scale.
"""

import ast
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from inspect import CO_VARARGS
from itertools import repeat
from types import CodeType

from spareline.checks.flows import results_of
from spareline.checks.library_objects import plan_undoing
from spareline.checks.scopes import Scope, Scopes, contents, is_self
from spareline.checks.variables import MISSING, Search, Variable, is_same
from spareline.heuristics import unless_unreadable

# These take only a tensor's form, or make a tensor from plain numbers.
_OF_THE_FORM = re.compile(
    r"shape|size|n?dim|numel|len|device|dtype|\w+_like|new_\w+|a?range|ones|zeros|full|empty|eye"
    r"|linspace|rand\w*|(named_)?(parameters|buffers)|state_dict|weight|bias|is_\w+|isinstance"
    r"|type|keys|nelement|element_size|requires_grad|stride|layout"
)
# These take only the form of their argument.
_LIKE_THE_ARGUMENT = re.compile(r"to|(type|expand|view|reshape)_as")
# The arguments of these that are values.
_FILLS = {
    "linspace": slice(2),
    "new_tensor": slice(1),
    **dict.fromkeys(["full", "full_like", "new_full"], slice(1, 2)),
}
# The global generators are seeded for each batch.
_DRAWS = re.compile(r"rand(n|int|perm|om)?(_like)?|(normal|uniform|bernoulli)_?|permutation")
# A `forward` whose first parameter has such a name may be given a size.
_A_SIZE = re.compile(r"(?i).*(len|size|shape|pos|dim|num).*|[hlnstw]|height|width")
# What is given to these is a tensor, and not a size.
_OF_THE_VALUES = re.compile(
    r"(nan)?(mean|median|quantile|sum)|std|var|(std|var)_mean|(vector_)?norm|a?max|a?min|aminmax"
    r"|item|tolist|numpy|detach|clone|data|cpu|bincount|unique|histc"
)


class FirstPass:
    """Build it before a process's first pass."""

    def __init__(self, search: Search) -> None:
        # While the objects are alive, no other has their identities.
        self._search = search
        self._before: dict[tuple[object, ...], list[object]] = {}
        for each, value in self._read().items():
            self._before.setdefault(_place(each), []).append(value)
        self._cached = {code: results() for code, results in search.caches.items()}
        #: The earlier value of each place that the warm-up's update has changed.
        self._before_update: dict[tuple[object, ...], object] = {}
        #: The functions whose `functools.cache` it has filled.
        self.cached_by_update: set[CodeType] = set()

    @contextmanager
    def trying_update(self, saved: Iterable[object], undo: ExitStack) -> Iterator[None]:
        plan_undoing(self._search, set(map(id, saved)), undo)
        before, caches = self._read(), self._search.caches
        cached = {code: results() for code, results in caches.items()}
        yield
        self.cached_by_update |= {it for it in caches if caches[it]() > cached[it]}
        for each, now in self._read().items():
            if each in before and not is_same(before[each], now):
                self._before_update.setdefault(_place(each), before[each])

    def left_by_its_update(self, watched: Iterable[Variable]) -> dict[Variable, object]:
        """The earlier values of those that did not go back when that update was undone."""
        earlier = self._before_update
        changed = {it: earlier[_place(it)] for it in watched if _place(it) in earlier}
        return {it: before for it, before in changed.items() if not is_same(before, it.read())}

    def values_before(self, variable: Variable) -> list[object]:
        """What it had before the pass. Contents that the pass has changed are not known."""
        before = self._before.get(_place(variable), [])
        if not variable.is_contents:
            return before
        is_unchanged = any(is_same(it, variable.read()) for it in before)
        return [self._search.found[variable.owner or 0]] if is_unchanged else []

    def _read(self) -> dict[Variable, object]:
        values = {}
        for each in self._search.variables:
            with unless_unreadable:
                values[each] = each.read()
        return values

    def cached_from_its_batch(
        self, scopes: Scopes, reached: Sequence[Scope], used: set[str]
    ) -> list[str]:
        """The functions whose `functools.cache` the pass has filled with a batch's values.

        Those whose results are not among the `used` symbols only feed logs.
        """
        caches = self._search.caches
        filled = {code for code, before in self._cached.items() if caches[code]() > before}
        returning = _Values(scopes, reached).returning if filled else ()
        read = (it for it in returning if not used.isdisjoint(results_of(it)))
        return sorted(it.code.co_name for it in read if it.code in filled)

    def kept_from_its_batch(
        self, scopes: Scopes, reached: Sequence[Scope], watched: Iterable[Variable]
    ) -> Iterator[Variable]:
        """Those that the pass has changed, and to which the source leads a batch's values."""
        of_the_batch = _Values(scopes, reached).symbols
        for each in (it for it in watched if it.symbols & of_the_batch):
            now, before = each.read(), self._before.get(_place(each), [])
            if (
                now is not None
                and now is not MISSING
                and not any(is_same(it, now) for it in before)
            ):
                yield each


def _place(variable: Variable) -> tuple[object, ...]:
    return variable.owner, None if variable.is_contents else variable.key


class _Values:
    """Follows the values in a batch through assignments, arguments and results."""

    def __init__(self, scopes: Scopes, reached: Sequence[Scope]) -> None:
        self._scopes = scopes
        #: The places that may hold such values.
        self.symbols: set[str] = set()
        #: The variables that may hold them or a size, since a library may call their function.
        self._inputs: set[str] = set()
        self.returning: set[Scope] = set()
        self._inputs.update(*(it for scope in reached for it in _parameters(scope)))
        self.symbols.update(*_batch_of(scopes.loop) if scopes.loop else ())
        for scope in (it for it in reached if it.code.co_name == "forward"):
            first = scope.code.co_varnames[1 : scope.code.co_argcount][:1]
            self.symbols.update(
                *(scope.symbols(ast.Name(it)) for it in first if not _A_SIZE.fullmatch(it))
            )
        size = None
        while size != (size := (len(self.symbols), len(self._inputs), len(self.returning))):
            for scope in reached:
                self._follow(scope)

    def _follow(self, scope: Scope) -> None:
        for _, symbols, values in scope.stores():
            if any(self._has_values(it, scope) for it in values):
                self.symbols |= symbols
            elif any(self._has(it, scope, self._inputs) for it in values):
                self._inputs |= symbols
        for node in filter(scope.is_in_pass, scope.nodes()):
            match node:
                case ast.Return(ast.expr() as value) if self._has_values(value, scope):
                    self.returning.add(scope)
                    # A cached property stores its result.
                    self.symbols.update(it + scope.code.co_name for it in scope.families)
                case ast.Call(function, arguments, keywords):
                    for callee in self._scopes.named_by(function, scope):
                        pairs = [*zip(_with_rest(callee), arguments, strict=False)]
                        pairs += [
                            (callee.symbols(ast.Name(it.arg or "")), it.value) for it in keywords
                        ]
                        self.symbols.update(*(k for k, v in pairs if self._has_values(v, scope)))

    def _has_values(self, node: ast.AST, scope: Scope) -> bool:
        for part in self._parts(node, scope):
            function = part.func if isinstance(part, ast.Call) else part
            is_measured = _OF_THE_VALUES.fullmatch(getattr(function, "attr", ""))
            if _is_draw(part) or (is_measured and self._has(part, scope, self._inputs)):
                return True
            if self.returning.intersection(self._scopes.named_by(function, scope)):
                return True
        return self._has(node, scope, self.symbols)

    def _has(self, node: ast.AST, scope: Scope, symbols: set[str]) -> bool:
        parts = (it for it in self._parts(node, scope) if not is_self(it))
        names = (
            it for it in parts if isinstance(it, ast.Name) or is_self(getattr(it, "value", it))
        )
        found = set[str]().union(*map(scope.symbols, names))
        return not symbols.isdisjoint(found | contents(found))

    def _parts(self, node: ast.AST, scope: Scope) -> Iterator[ast.AST]:
        """Those of an expression whose values may reach its result."""
        named = node.func if isinstance(node, ast.Call) else node
        name = getattr(named, "attr", getattr(named, "id", ""))
        if _is_draw(node):
            yield node
        elif isinstance(node, ast.Call) and name in _FILLS:
            for each in node.args[_FILLS[name]]:
                yield from self._parts(each, scope)
        elif isinstance(node, ast.Name) or not _OF_THE_FORM.fullmatch(name):
            yield node
            # What a function of the script's does with its arguments is read there.
            is_followed = _LIKE_THE_ARGUMENT.fullmatch(name) or self._scopes.named_by(named, scope)
            for child in (
                [named] if is_followed and named is not node else ast.iter_child_nodes(node)
            ):
                yield from self._parts(child, scope)


def _parameters(scope: Scope) -> list[set[str]]:
    names = scope.code.co_varnames[: scope.code.co_argcount]
    return [scope.symbols(ast.Name(it)) for it in names if it not in ("self", "cls")]


def _with_rest(scope: Scope) -> Iterator[set[str]]:
    """The parameter that each positional argument becomes."""
    yield from _parameters(scope)
    if (code := scope.code).co_flags & CO_VARARGS:
        rest = code.co_varnames[code.co_argcount + code.co_kwonlyargcount]
        yield from repeat(scope.symbols(ast.Name(rest)))


def _is_draw(node: ast.AST) -> bool:
    match node:
        case ast.Call(ast.Attribute(base, name), _, keywords) if _DRAWS.fullmatch(name):
            is_global = name.endswith("_") or ast.unparse(base) in ("torch", "random", "np.random")
            return is_global and not any(it.arg == "generator" for it in keywords)
    return False


def _batch_of(loop: Scope) -> Iterable[set[str]]:
    """The variables of a `for` statement, or the step function's last parameter."""
    match loop.body:
        case [ast.Expr(target), *_] if isinstance(getattr(target, "ctx", None), ast.Store):
            return map(loop.symbols, ast.walk(target))
    return _parameters(loop)[-1:] if loop.own_variables else ()
