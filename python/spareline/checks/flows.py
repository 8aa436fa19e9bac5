"""Reads from the script's source which values may reach a gradient or an update.

Each statement takes what it reads to what it assigns. One that calls a library may do anything,
unless its name says that it logs. So a value is left out only if it flows into nothing but logs and
other such values, as a meter does.
"""

import ast
import re
from argparse import Namespace
from collections.abc import Callable, Iterable, Sequence
from types import SimpleNamespace

import numpy as np
from torch import Tensor, nn

from spareline.checks.scopes import ADDS_TO, Scope, Scopes, by_key, contents, is_self
from spareline.checks.syntax import blocks_of, head_of, is_run_step
from spareline.checks.variables import COLLECTIONS, OF_DICT, OF_MODULE, OF_OBJECT

#: What a statement that may do anything assigns.
_TRAINING = frozenset(["<training>"])
#: What a call of `run.stop()` assigns, if the whole of the loop's body is read.
STOP = frozenset(["<stop>"])
# A call with one of these words in its name shows or stores something, waits, or ends the run.
_REPORTS = re.compile(
    r"p?print|log(s|ger|ging)?|write[rs]?|writelines|meters?|metrics?|p?bar|tqdm|progress|postfix"
    r"|wandb|mlflow|tensorboard|scalars?|histogram|save|dump|flush|report|note|record|track(er)?"
    r"|neptune"
    r"|plot|plt|display|show|summary|warn(ings?)?|info|debug|stdout|stderr|touch|unlink|mkdir"
    r"|makedirs|sleep|synchronize|collect|profiler|nvtx|kill|exit|abort|stop"
)
# And so do these methods.
_SHOWS = re.compile(
    r"writerows?|set_description\w*|add_(text|images?|figure|audio|video|row)|gauge|timing|post|echo"
)
_CHANGES_TRAINING = re.compile(r"backward|register_\w+|load_state_dict|requires_grad_")
_CONVERTS = re.compile(r"detach|item|float|double|mean|sum|clone|cpu|to|to_local|len")
_ON_ONE_GROUP = re.compile(r"\.evaluating\(|\.is_main|\.is_global_zero|\.is_world_process_zero")
_LITERALS = (ast.Dict, ast.List, ast.Set, ast.DictComp, ast.ListComp, ast.SetComp)
_INERT = (ast.Assert, ast.Raise, ast.Pass, ast.Global, ast.Nonlocal, ast.Import, ast.ImportFrom)

_Effect = frozenset[str]


class Flows:
    def __init__(
        self, scopes: Scopes, is_state: Callable[[object], bool], of_libraries: Iterable[str]
    ) -> None:
        """`of_libraries` has the symbols that a library's code reads in a pass."""
        self.scopes, self.is_state = scopes, is_state
        #: The symbols that each statement reads, and those that it assigns.
        self.flows: list[tuple[set[str], _Effect]] = [(set(of_libraries), _TRAINING)]
        #: Those of the figures that `run.step` only reports, by the name of its parameter.
        self.figures: dict[str, list[tuple[set[str], _Effect]]] = {"loss": [], "stats": []}
        #: The parameters of the script's functions that each statement fills.
        self.passed_to: dict[ast.stmt, set[str]] = {}
        #: What each statement assigns, also in its blocks.
        self.effects: dict[ast.stmt, _Effect] = {}
        stores = (it for scope in scopes.all for it in scope.nodes() if isinstance(it, ast.Name))
        #: The variables that the script's code assigns anywhere.
        self.assigned = {it.id for it in stores if isinstance(it.ctx, ast.Store)}
        #: The functions that a pass or an update may call.
        self.reached = list(filter(None, [scopes.loop, *scopes.updates, *scopes.indirect]))
        for scope in self.reached:
            _Reader(self, scope).read()
        self.flows += ((k, frozenset(v) or _TRAINING) for k, v in scopes.own_methods())
        #: Whether training may read `Commit.stats`, as a router's bias does.
        self.trains_on_stats = OF_OBJECT + "stats" in self.sources_of(_TRAINING)
        self.flows += self.figures["stats"] if self.trains_on_stats else []
        self._computed = self.sources_of(_TRAINING)
        self.flows += [it for each in self.figures.values() for it in each]
        #: The symbols that training may read.
        self.used = self.sources_of(_TRAINING)

    def trains_on(self, statistic: str) -> bool:
        """Whether training may read this one of `Commit.stats`."""
        symbols = {OF_DICT + statistic, *contents([OF_OBJECT + "stats"])}
        is_read = self.trains_on_stats and not symbols.isdisjoint(self._computed)
        return is_read or not self.scopes.search.is_complete

    def only_reports(self, node: ast.stmt) -> bool:
        """Whether what this statement reads goes only into logs and the figures of `run.step`."""
        kinds = ast.Assign, ast.AnnAssign, ast.AugAssign, ast.Expr, ast.If, ast.Assert, ast.Raise
        reached = self.effects.get(node, frozenset()).union(self.passed_to.get(node, ()))
        return isinstance(node, kinds) and reached.isdisjoint(self._computed)

    def sources_of(self, symbols: Iterable[str]) -> set[str]:
        """These symbols, and all that may flow into them."""
        found, size = set(symbols), None
        while size != (size := len(found)):
            for reads, effect in self.flows:
                if not effect.isdisjoint(found):
                    found |= reads
        return found


class _Reader:
    def __init__(self, flows: Flows, scope: Scope) -> None:
        self._flows, self._scopes, self._scope = flows, flows.scopes, scope
        self._is_for_stops = flows.scopes.search.is_whole
        self._filled_by = {k: v for k, v, _ in scope.stores()} if self._is_for_stops else {}
        self._unknown = frozenset() if _is_report(scope.code.co_name) else _TRAINING
        #: The variables that it gives a new collection, and those that may be others' tensors.
        self._literals: set[str] = set()
        self._aliases = set(scope.code.co_varnames[: scope.code.co_argcount])
        for node in scope.nodes():
            match node:
                case ast.Assign([ast.Name(name)], value) if isinstance(value, _LITERALS):
                    self._literals.add(name)
                case ast.Assign([ast.Name(name)], ast.Call(ast.Name("dict" | "list" | "set"))):
                    self._literals.add(name)
                case ast.For(target) | ast.Assign(
                    [target], ast.Attribute() | ast.Subscript() | ast.Name()
                ):
                    self._aliases |= {it.id for it in ast.walk(target) if isinstance(it, ast.Name)}

    def read(self) -> None:
        effect = self._block(self._scope.body)
        if self._is_for_stops:  # Or else one meter that decides would make all of its class count.
            effect &= STOP.union(map(_call_of, self._scopes.all))
        self._flows.flows.append(({_call_of(self._scope)}, effect))

    def _block(self, statements: Sequence[ast.stmt]) -> _Effect:
        return _together(map(self._statement, filter(self._scope.is_in_pass, statements)))

    def _statement(self, node: ast.stmt) -> _Effect:
        scope, head, blocks = self._scope, head_of(node), blocks_of(node)
        nodes = [it for each in head for it in ast.walk(each) if scope.is_in_pass(it)]
        if blocks and any(map(_is_for_one_group, head)) and not self._is_for_stops:
            blocks = blocks[1:]
        effect = _together(map(self._block, blocks)) if blocks_of(node) else self._effect(node)
        if isinstance(node, ast.FunctionDef):
            effect |= _TRAINING
        calls = [it for it in nodes if isinstance(it, ast.Call)]
        stored = (it for it in nodes if isinstance(getattr(it, "ctx", None), ast.Store | ast.Del))
        effect |= _together(map(self._of_storing, stored))
        without_calls, effect = effect, effect | _together(map(self._of_any_call, calls))
        reached = self._flows.reached
        for each in nodes:
            reached += [it for it in self._scopes.named_by(each, scope) if it not in reached]
        passed = {k: v for it in calls for k, v in self._scopes.arguments(it, scope).items()}
        for value, parameter in passed.items():
            self._flows.flows.append(
                (scope.reads(value), frozenset(parameter | contents(parameter)))
            )
            # What the function does to its parameter, it does to the argument.
            symbols = scope.symbols(value)
            changes = _changed(parameter | contents(parameter))
            self._flows.flows.append((changes, frozenset(symbols | contents(symbols))))
        self._flows.passed_to[node] = {
            it for each in passed.values() for it in each | contents(each)
        }
        figures = {k: v for it in calls for k, v in figures_of(it).items()}
        for value, name in figures.items():
            self._flows.figures[name].append((scope.reads(value), effect))
        reads = set[str]().union(*(scope.reads(it, but=[*passed, *figures]) for it in head))
        # An evaluation switches the model's mode, but what it returns may go only into logs.
        result = self._result_of_only_call(calls)
        of_result = without_calls | (effect & _TRAINING)
        is_for_caller = scope is not self._scopes.loop and not self._is_for_stops
        control = {_call_of(scope)} if isinstance(node, ast.Return) and is_for_caller else set()
        self._flows.flows += [(reads - result, effect - control), (result, of_result - control)]
        self._flows.effects[node] = effect
        return effect

    def _result_of_only_call(self, calls: Sequence[ast.Call]) -> set[str]:
        """The symbol of a function's result, if the statement calls no other of the script's."""
        own = [(it.func, self._scopes.named_by(it.func, self._scope)) for it in calls]
        match [it for it in own if it[1]]:
            case [(ast.Name(name), [callee])] if callee.code.co_name == name:
                is_fixed = name not in self._flows.assigned and not self._is_for_stops
                return {name} & self._scope.symbols(ast.Name(name)) if is_fixed else set()
        return set()

    def _effect(self, node: ast.stmt) -> _Effect:
        """What a simple statement does apart from assigning."""
        scope, scopes = self._scope, self._scopes
        match node:
            case ast.AugAssign(target):
                if isinstance(target, ast.Name) and target.id in self._aliases:
                    return self._unknown | _changed(scope.symbols(target))
                return frozenset(contents(scope.symbols(target)))
            case ast.Assign() | ast.AnnAssign() | ast.Delete():
                return frozenset()
            case ast.Return(value) | ast.Expr(ast.Yield(value)):
                # What follows in the function depends on it, and so does its caller.
                effect = frozenset([_call_of(scope)])
                if scope in (*scopes.indirect, *scopes.schedules) and not self._is_for_stops:
                    return effect if value is None else _TRAINING
                effect |= results_of(scope)
                is_hook = scope in scopes.updates and value is not None
                return effect | self._of_calls(node) if is_hook else effect
            case ast.Expr():
                return self._of_calls(node)
            case ast.Continue() if self._is_for_stops:
                calls = (it for it in scope.nodes() if isinstance(it, ast.Call))
                stops = (it for it in calls if scopes.may_stop(it, scope))
                return STOP if any(it.lineno > node.lineno for it in stops) else frozenset()
            case ast.Raise() if self._is_for_stops:
                nodes = ((it, each) for each in scopes.all for it in each.nodes())
                handlers = (it for it in nodes if isinstance(it[0], ast.ExceptHandler))
                if any(scopes.may_stop(it, each) for k, each in handlers for it in ast.walk(k)):
                    return STOP
        return frozenset() if isinstance(node, _INERT) else self._unknown

    def _of_any_call(self, node: ast.Call) -> _Effect:
        """What a call may do even if its result goes nowhere."""
        name = _last_name(node.func)
        if self._is_for_stops:
            called = frozenset(map(_call_of, self._scopes.named_by(node.func, self._scope)))
            filled = self._filled_by.get(node, set())
            is_stop = self._scopes.may_stop(node, self._scope)
            return STOP if is_stop else called | filled | _changed(filled)
        if is_run_step(node) or _CHANGES_TRAINING.fullmatch(name):
            return _TRAINING
        if _is_report(ast.unparse(node.func)):
            return frozenset()
        return frozenset(map(_call_of, self._scopes.named_by(node.func, self._scope)))

    def _of_calls(self, node: ast.AST) -> _Effect:
        """That of the outermost calls in it, whose results nothing takes."""
        if not isinstance(node, ast.Call):
            return _together(map(self._of_calls, ast.iter_child_nodes(node)))
        scope, name = self._scope, _last_name(node.func)
        base = node.func.value if isinstance(node.func, ast.Attribute) else None
        values = [] if base is None else self._scopes.values_of(base, scope)
        if name == "setattr" and node.args and self._is_scripts(node.args[0]):
            return frozenset(scope.symbols(node))
        if base is not None and name.endswith("_"):
            is_tensor = _are(values, Tensor) and self._is_container(base)
            return self._of_filling(base) if is_tensor else _TRAINING
        if base is not None and ADDS_TO.fullmatch(name):
            is_metric = values and not any(map(self._flows.is_state, values))
            if is_metric or self._is_container(base):
                return self._of_filling(base)
        if name == "at" and node.args and self._is_container(node.args[0]):  # As in `np.add.at`.
            return self._of_filling(node.args[0])
        called = self._scopes.values_of(node.func, scope)
        if _are(called, nn.Module) and all(hasattr(it, "compute") for it in called):
            return self._of_filling(node.func)
        is_own = name != "step" and self._scopes.named_by(node.func, scope)
        is_report = _SHOWS.fullmatch(name) or _is_report(ast.unparse(node.func))
        return frozenset() if is_own or is_report else self._unknown

    def _of_storing(self, target: ast.AST) -> _Effect:
        symbols = frozenset(self._scope.symbols(target))
        match target:
            case ast.Attribute(base) if not self._is_scripts(base):
                return symbols if _is_report(ast.unparse(base)) else symbols | self._unknown
            case ast.Subscript(base):
                return symbols | (self._of_filling(base) if self._is_container(base) else _TRAINING)
        return symbols

    def _of_filling(self, node: ast.expr) -> _Effect:
        outer = self._of_filling(node.value) if isinstance(node, ast.Subscript) else frozenset()
        filled = contents(self._scope.symbols(node))
        return outer | filled | _changed(filled)

    def _is_container(self, node: ast.expr) -> bool:
        """Whether it is a collection or a tensor that belongs to the script alone."""
        while isinstance(node, ast.Subscript):
            node = node.value
        if isinstance(node, ast.Name) and node.id in self._literals:
            return True
        values = self._scopes.values_of(node, self._scope)
        is_free = not any(map(self._flows.is_state, values))
        return is_free and _are(values, *COLLECTIONS, Tensor, np.ndarray)

    def _is_scripts(self, node: ast.expr) -> bool:
        """Whether it is an object whose attributes no library reads unnoticed."""
        values, search = self._scopes.values_of(node, self._scope), self._scopes.search
        is_plain = _are(values, nn.Module, Namespace, SimpleNamespace)
        is_own = bool(values) and all(search.is_own(type(it).__module__) for it in values)
        return is_self(node) or (by_key(node) is None and (is_plain or is_own))


def figures_of(call: ast.Call) -> dict[ast.expr, str]:
    """The `loss` and `stats` of this call of `run.step`, unless computing them may train."""
    if not is_run_step(call):
        return {}
    named = {it: "loss" for it in call.args[:1] if not isinstance(it, ast.Starred)}
    named |= {it.value: it.arg for it in call.keywords if it.arg in ("loss", "stats")}
    return {value: name for value, name in named.items() if only_computes(value)}


def only_computes(node: ast.AST) -> bool:
    """Whether this expression runs no code that could train, and assigns nothing."""
    names = (_last_name(it.func) for it in ast.walk(node) if isinstance(it, ast.Call))
    has_store = any(isinstance(getattr(it, "ctx", None), ast.Store) for it in ast.walk(node))
    return all(map(_CONVERTS.fullmatch, names)) and not has_store


def _together(effects: Iterable[_Effect]) -> _Effect:
    return frozenset[str]().union(*effects)


def _are(values: Sequence[object], *kinds: type) -> bool:
    return bool(values) and all(issubclass(type(it), kinds) for it in values)


def results_of(scope: Scope) -> set[str]:
    """The symbols that stand for what the function returns."""
    families = ("", OF_MODULE, OF_OBJECT, OF_DICT)
    return {family + name for name in scope.names for family in families}


def _call_of(scope: Scope) -> str:
    """The symbol that is used if a call of the function has any effect on training."""
    return f"<call {id(scope)}>"


def _changed(parameter: Iterable[str]) -> set[str]:
    """The symbols that are used if training reads what the function does to this argument."""
    return {f"<change {each}>" for each in parameter}


def _is_for_one_group(test: ast.expr) -> bool:
    match test:
        case ast.BoolOp(ast.And(), values):
            return any(map(_is_for_one_group, values))
        case ast.BoolOp(ast.Or(), values):
            return all(map(_is_for_one_group, values))
        case ast.UnaryOp():
            return False
    return bool(_ON_ONE_GROUP.search(ast.unparse(test)))


def _last_name(node: ast.expr) -> str:
    return getattr(node, "attr", getattr(node, "id", ""))


def _is_report(name: str) -> bool:
    return any(map(_REPORTS.fullmatch, re.split(r"[\W_]+", re.sub(r"\(.*\)", "", name).lower())))
