"""Reads from the script's source which values outside the state decide about `run.stop()`.

The last step decides about the final weights too, and a new host would count its patience from
zero. Such code usually follows `run.step`, so this reads the whole of the loop's body.
"""

import ast
from collections.abc import Iterator

from spareline.training.flows import STOP, Flows
from spareline.training.order import Order
from spareline.training.saved_values import SavedValues
from spareline.training.scopes import Scope, Scopes, is_self
from spareline.training.syntax import blocks_of, is_run_stop
from spareline.training.variables import MISSING, Variable


def kept_for_a_stop(scopes: Scopes, saved: SavedValues) -> Iterator[Variable]:
    """Those that the loop or an update changes, and that a later step's decision reads.

    A flag that only a signal's handler sets is not among them.
    """
    if not any(is_run_stop(it) for scope in scopes.all for it in scope.nodes()):
        return
    search, flows = scopes.search, Flows(scopes, saved.has_object, ())
    used = flows.sources_of(STOP)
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
    changed = set[str]().union(*stored.values())
    carried = used & Order(scopes, flows.reached).carried
    for each in (it for it in search.variables if it.symbols & carried):
        owner, routes = search.found.get(each.owner or 0), search.routes(each.owner)
        # What an update does to the model is saved.
        by_code = stored.get(scopes.loop, set()) if each.owner in search.in_model else changed
        exists = each.read() is not MISSING or hasattr(type(owner), each.key)
        if (
            (each.is_opaque or each.symbols & carried & by_code)
            and exists
            and not isinstance(owner, type)
            and (not routes or any(it.symbols & used for it in routes))
            and not any(map(saved.has, [each, *(routes if each.is_contents else [])]))
            and not saved.has_object(each.read())
        ):
            yield each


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
