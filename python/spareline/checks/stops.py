"""Reads from the script's source which values outside the state decide about `run.stop()`.

The last step decides about the final weights too, and a new host would count its patience from
zero. Such code usually follows `run.step`, so this reads the whole of the loop's body.
"""

import ast
from collections.abc import Iterator

from spareline.checks.flows import STOP, Flows
from spareline.checks.order import Order
from spareline.checks.saved_values import SavedValues
from spareline.checks.scopes import Scope, Scopes, contents, is_self
from spareline.checks.syntax import blocks_of
from spareline.checks.variables import MISSING, Variable

# Scripts write this or more for an infinite loss.
_FAR = 1e9


def kept_for_a_stop(scopes: Scopes, saved: SavedValues) -> Iterator[Variable]:
    """Those that the loop or an update changes, and that a later step's decision reads.

    A flag that only a signal's handler sets is not among them.
    """
    if not any(scopes.may_stop(it, scope) for scope in scopes.all for it in scope.nodes()):
        return
    search, flows = scopes.search, Flows(scopes, saved.has_object, ())
    used = flows.sources_of(STOP)
    yield from _of_libraries(flows, used, saved)
    # A meter that only logs must not pass for another of its class that decides.
    for scope in flows.reached:
        for node in (it for it in scope.nodes() if isinstance(it, ast.stmt) and not blocks_of(it)):
            is_source = not used.isdisjoint(flows.effects.get(node, ()))
            if not (
                is_source or isinstance(node, ast.Return) or _may_call(node, scope, scopes, used)
            ):
                scope.left_out.update(ast.walk(node))
    flows = Flows(scopes, saved.has_object, ())
    used = flows.sources_of(STOP)
    stored: dict[Scope | None, set[str]] = {
        it: set[str]().union(*_changes(it)) for it in flows.reached
    }
    _add_changed_arguments(scopes, stored)
    changed = set[str]().union(*stored.values())
    if scopes.loop is not None:
        scopes.loop.left_out.update(_read_at_once(scopes.loop, flows, changed))
    order = Order(flows)
    carried = used & (order.carried | order.of_inner_loops)
    for each in (it for it in search.variables if it.symbols & carried):
        owner, routes = search.found.get(each.owner or 0), search.routes(each.owner)
        # What an update does to the model is saved.
        by_code = stored.get(scopes.loop, set()) if each.owner in search.in_model else changed
        exists = each.read() is not MISSING or hasattr(type(owner), each.key)
        if (
            (each.is_opaque or each.symbols & carried & by_code)
            and exists
            and not (
                isinstance(owner, type) and any(type(it) is owner for it in search.found.values())
            )
            and (not routes or any(it.symbols & used for it in routes))
            and not any(map(saved.has, [each, *(routes if each.is_contents else [])]))
            and not saved.has_object(each.read())
        ):
            yield each


def _of_libraries(flows: Flows, used: set[str], saved: SavedValues) -> Iterator[Variable]:
    """The objects of libraries that the script advances and never resets, such as a scheduler."""
    search, advanced, reset = flows.scopes.search, set[str](), set[str]()
    for scope in flows.reached:
        for node in scope.nodes():
            match node:
                case ast.Call(ast.Attribute(base, "step" | "update")):
                    advanced |= scope.symbols(base)
                case ast.Call(ast.Attribute(base, "reset")):
                    reset |= scope.symbols(base)
    for each in (it for it in search.variables if it.symbols & used & advanced - reset):
        if id(value := each.read()) in search.of_libraries and not saved.has_object(value):
            yield each


def _add_changed_arguments(scopes: Scopes, stored: dict[Scope | None, set[str]]) -> None:
    """What a function does to the contents of its parameter, its caller does to the argument."""
    size = None
    while size != (size := sum(map(len, stored.values()))):
        changed = set[str]().union(*stored.values())
        for scope in filter(None, stored):
            for call in (it for it in scope.nodes() if isinstance(it, ast.Call)):
                for value, parameter in scopes.arguments(call, scope).items():
                    if contents(parameter) & changed and not parameter & changed:
                        stored[scope] |= contents(scope.symbols(value))


def _read_at_once(loop: Scope, flows: Flows, changed: set[str]) -> Iterator[ast.AST]:
    """The variable in `if is_done: run.stop()`, if that follows each assignment in the same pass.

    Whatever an earlier pass has left there has not stopped the run, and will not.
    """
    scopes = flows.scopes
    elsewhere = set[str]().union(*(k for it in scopes.all if it is not loop for k in _changes(it)))
    skips = [it.lineno for it in loop.nodes() if isinstance(it, ast.Continue)]
    for node in (it for it in loop.body if isinstance(it, ast.If)):
        match node.test:
            case (ast.Name() as read) | ast.Compare(ast.Name() as read, [_], [_]):
                symbols, parts = loop.symbols(read), set(ast.walk(node.test)) - {read}
            case _:
                continue
        lines = [getattr(k, "lineno", 0) for k, v, _ in loop.stores() if v & symbols]
        values = [it.read() for it in scopes.search.variables if it.symbols & symbols]
        if (
            any(scopes.may_stop(getattr(it, "value", it), loop) for it in node.body)
            and all(_is_far_from(node.test, it) for it in values)
            and max(lines, default=node.lineno) < node.lineno
            and not any(min(lines) < it < node.lineno for it in skips)
            and not symbols & elsewhere
            and not any(isinstance(it, ast.Call) or loop.symbols(it) & changed for it in parts)
            and not any(getattr(it, "id", "") in {"run", *flows.assigned} for it in parts)
        ):
            yield read


def _is_far_from(test: ast.expr, first: object) -> bool:
    """Whether a new host's value will not stop the run either."""
    match test, first:
        case ast.Name(), False | None:
            return True
        case ast.Compare(ops=[ast.Lt() | ast.LtE()]), int(number) | float(number):
            return number >= _FAR
        case ast.Compare(ops=[ast.Gt() | ast.GtE()]), int(number) | float(number):
            return number <= -_FAR
    return False


def _may_call(statement: ast.stmt, scope: Scope, scopes: Scopes, used: set[str]) -> bool:
    """Whether it calls a function of the script's, other than a method of an unused object."""
    for node in ast.walk(statement):
        if isinstance(node, ast.Call) and scopes.named_by(node.func, scope):
            base = node.func.value if isinstance(node.func, ast.Attribute) else None
            if base is None or is_self(base) or scope.symbols(base) & used:
                return True
    return False


def _changes(scope: Scope) -> Iterator[set[str]]:
    """The symbols that it stores, unless it only builds them at their first use, from constants."""
    guarded = (it.body for it in scope.nodes() if isinstance(it, ast.If) and _is_unset(it.test))
    once = {it for block in guarded for each in block for it in ast.walk(each)}
    stores = list(scope.stores())
    varying = set[str]().union(*(symbols for node, symbols, _ in stores if node not in once))
    arguments = {*scope.code.co_varnames[: scope.code.co_argcount]} - {"self"}
    varying.update(*(scope.symbols(ast.Name(it)) for it in arguments))
    for node, symbols, values in stores:
        if node not in once or any(scope.reads(it) & varying for it in values):
            yield symbols


def _is_unset(test: ast.expr) -> bool:
    match test:
        case ast.Compare(_, [ast.Is() | ast.NotIn()]):
            return True
        case ast.UnaryOp(ast.Not(), ast.Name() | ast.Attribute() | ast.Call(ast.Name("hasattr"))):
            return True
    return False
