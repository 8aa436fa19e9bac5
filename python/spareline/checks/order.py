"""Reads from the script's source which values a pass may take over from an earlier one.

It walks through a pass in the order in which that runs. A value that every pass assigns before it
reads it is the same on a new host. So is one that it assigns under a condition that never becomes
false again, such as `if run.current_step >= 1000`, as long as nothing else assigns it.
"""

import ast
import re
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field

from torch import nn

from spareline.checks.flows import Flows, figures_of, only_computes
from spareline.checks.scopes import Scope, by_key, contents, is_self
from spareline.checks.syntax import blocks_of, head_of, is_run_step, name_of
from spareline.checks.variables import local_symbol

_CLOCKS = ("current_step", "global_step", "current_epoch", "step", "epoch")
_SWITCHES = ("train", "eval", "requires_grad_", "requires_grad", "training")
_PROGRESS = re.compile(r"current_step|current_log_step|commit|is_main.*|is_warmup_pass|batch_id")
_OVERWRITES = re.compile(r"clear|copy_|fill_?|manual_seed|normal_|seed|set_?state|uniform_|zero_")
_ONLY_ADDS = re.compile(r"add|append|extend")
_LISTS_THE_MODEL = re.compile(r"(named_)?(modules|children|parameters|buffers)")
_PURE = re.compile(
    r"isinstance|hasattr|getattr|type|len|range|enumerate|zip|int|float|min|max|items|keys|values"
    r"|get|startswith|endswith"
)
#: It marks a symbol that has been assigned, unless an inner loop had no item.
_UNLESS_EMPTY = "<unless empty> "
#: It marks a variable that nothing in the pass assigns but an inner loop, which is over.
_BY_ONE_LOOP = "<by one loop> "


@dataclass
class _Frame:
    scope: Scope
    #: The variables that are the same in every pass, and those that never fall from step to step.
    fixed: set[str] = field(default_factory=lambda: {"self"})
    rising: set[str] = field(default_factory=lambda: set(_CLOCKS))
    #: What was assigned at each `return` that only some passes take.
    exits: list[set[str]] = field(default_factory=list)
    is_steady: bool = True
    #: Whether its statement is only reported, and so may read the last piece's loss.
    is_reporting: bool = False


class Order:
    def __init__(self, flows: Flows) -> None:
        self._flows, self._scopes = flows, (scopes := flows.scopes)
        #: The symbols that a pass or an update may read before it has assigned them.
        self.carried: set[str] = set()
        #: Those that it reads so only if the one inner loop that assigns them has not done that.
        self.of_inner_loops: set[str] = set()
        #: Those that only the passes from some step on assign, or only with some option.
        self.latched: set[str] = set()
        #: Those of them that depend on the step.
        self.from_a_step: set[str] = set()
        #: Those that every pass has assigned when it calls the model.
        self.before_model: set[str] = set()
        #: Those whose new value some statement computes from their old one.
        self.growing: set[str] = set()
        #: Whether the loop may switch a mode after it has called the model.
        self.switches_late = False
        #: The names in the conditions under which it does.
        self.before_late_switches: set[str | None] = set()
        self._conditions: set[str | None] = set()
        self._sources: dict[str, set[str | None]] = {}
        self._loose: set[str] = set()
        self._targets: dict[str, set[str]] = {}
        self._stored = {it for scope in flows.reached for it in _stored_in(scope)}
        #: What each function reads before it assigns it, and what it assigns.
        self._summaries: dict[Scope, tuple[set[str], set[str]]] = {}
        self._inlined: set[Scope] = set()
        self._has_entered, self._is_after_model = True, False
        # The order in which a library calls these is not known, so each may come first.
        self._by_model = set[str]().union(*(self._summary(it)[1] for it in scopes.indirect))
        self._early: set[str] = set()
        # A host that catches up runs an update without a pass.
        for each in scopes.updates:
            self._loose |= self._call(each, set())
        self._has_entered = False
        self._enter_model(self._call(scopes.loop, set()) if scopes.loop else set())
        self.carried |= self.latched & self._loose
        targets = (self._targets.get(each, set()) for each in self._loose)
        self.carried.update(*(it for it in targets if it and not self._is_set_for_each_call(it)))

    def _is_set_for_each_call(self, symbols: set[str]) -> bool:
        """Whether only methods read this attribute, and each caller has just assigned it."""
        nodes = [(it, each) for each in self._flows.reached for it in each.nodes()]
        nodes = [(it, each) for it, each in nodes if each.is_in_pass(it)]
        methods = set()
        for node, scope in (it for it in nodes if it[1].symbols(it[0]) & symbols):
            if isinstance(node, ast.Attribute) and is_self(node.value):
                methods.add(scope)
            elif not _is_store(node):
                return False
        if not methods or methods & {*self._scopes.indirect, *self._scopes.updates}:
            return False
        for node, _ in nodes:
            match node:
                case ast.Call(ast.Name("getattr"), [_, ast.Constant(name), *_]):
                    if any(name in it.names for it in methods):
                        return False
        known = {it for each in self._flows.reached for it in _after_setting(each, symbols)}
        known |= {it.func for it, _ in nodes if isinstance(it, ast.Call) and is_run_step(it)}
        callers = (it for it, each in nodes if methods & {*self._scopes.named_by(it, each)})
        return self._scopes.loop not in methods and known.issuperset(callers)

    def _call(self, scope: Scope, assigned: set[str]) -> set[str]:
        """What is assigned after a call. It enters a function that may lead to the model."""
        if not self._has_entered and scope not in self._inlined:
            self._inlined.add(scope)
            return self._walk(scope, assigned)
        reads, assigns = self._summary(scope)
        self._read(reads, assigned)
        return assigned | assigns

    def _summary(self, scope: Scope) -> tuple[set[str], set[str]]:
        if scope not in self._summaries:
            self._summaries[scope] = set(), set()  # For a function that calls itself.
            outer = self.carried, self._has_entered
            self.carried, self._has_entered = set(), True
            assigns = self._walk(scope, set())
            self._summaries[scope] = self.carried, assigns
            self.carried, self._has_entered = outer
        return self._summaries[scope]

    def _walk(self, scope: Scope, assigned: set[str]) -> set[str]:
        frame, after, outer = _Frame(scope), set(assigned), self._conditions
        self._block(frame, scope.body, after)
        self._conditions = outer
        always = after.intersection(*frame.exits)
        self._loose |= after - always
        own = {local_symbol(name, scope.code) for name in scope.own_variables}
        return always - own - contents(own)

    def _enter_model(self, assigned: set[str]) -> None:
        if not self._has_entered:
            self._has_entered, self.before_model = True, assigned | self._by_model
            summaries = list(map(self._summary, self._scopes.indirect))
            writers = Counter(symbol for _, assigns in summaries for symbol in assigns)
            for reads, assigns in summaries:
                self._read({it for it in reads if writers[it] == (it in assigns)}, assigned)
            assigned |= self._by_model
            self._is_after_model = True

    def _block(self, frame: _Frame, statements: Sequence[ast.stmt], assigned: set[str]) -> None:
        for node in filter(frame.scope.is_in_pass, statements):
            frame.is_reporting = not self._scopes.search.is_whole and self._flows.only_reports(node)
            match node:
                case ast.Assign([ast.Name() as name], value) | ast.AugAssign(
                    ast.Name() as name, _, value
                ) if _rescales(frame.scope, node, name, assigned) and only_computes(value):
                    # It is as stale as it was, if the inner loop had no item.
                    symbols = frame.scope.symbols(name)
                    self._visit(frame, value, assigned | symbols | contents(symbols))
                case ast.Assign(targets, value):
                    self._assign(frame, targets, value, assigned)
                case ast.AnnAssign(target, _, ast.expr() as value):
                    self._assign(frame, [target], value, assigned)
                case ast.AugAssign(target, _, value):
                    symbols = frame.scope.symbols(target)
                    self._read(symbols | contents(symbols), assigned)
                    self._assign(frame, [target], ast.Tuple([value, target], ast.Load()), assigned)
                case ast.If():
                    self._if(frame, node, assigned)
                case ast.For(target, items, body):
                    self._visit(frame, items, assigned)
                    is_fixed = self._is_fixed(frame, items)
                    self._store(frame, target, inside := set(assigned))
                    frame.fixed |= _variables(target) if is_fixed else set()
                    self._branch(frame, body, inside, is_steady=is_fixed)
                    self._loose |= set() if is_fixed else inside - assigned
                    assigned |= inside if is_fixed else _marks(inside)
                    assigned |= self._only_assigned_in(node)
                case _:
                    for each in head_of(node):
                        self._visit(frame, each, assigned)
                    for index, block in enumerate(blocks_of(node)):
                        is_steady = index == 0 and isinstance(node, ast.With | ast.Try)
                        inside = assigned if is_steady else set(assigned)
                        self._branch(frame, block, inside, is_steady=is_steady)
                        self._loose |= inside - assigned
                        assigned |= _marks(inside) if isinstance(node, ast.While) else set()
                    assigned |= self._only_assigned_in(node)
                    if isinstance(node, ast.FunctionDef):
                        self._store(frame, ast.Name(node.name), assigned)
                    if isinstance(node, ast.Return) and not frame.is_steady:
                        frame.exits.append(set(assigned))

    def _only_assigned_in(self, node: ast.stmt) -> set[str]:
        """The marks that follow an inner loop which a pass runs at most once."""
        loop = self._scopes.loop
        if loop is None or node not in _outermost_loops(loop.body):
            return set()
        inside, own, others = set(ast.walk(node)), set[str](), set[str]()
        for scope in self._flows.reached:
            for each in filter(scope.is_in_pass, scope.nodes()):
                if isinstance(each, ast.Name) and _is_store(each):
                    (own if each in inside else others).update(scope.symbols(each))
        return {_BY_ONE_LOOP + it for it in (own - others) | contents(own - others)}

    def _branch(
        self, frame: _Frame, block: Sequence[ast.stmt], assigned: set[str], *, is_steady: bool
    ) -> set[str]:
        outer, frame.is_steady = frame.is_steady, frame.is_steady and is_steady
        self._block(frame, block, assigned)
        frame.is_steady = outer
        return assigned

    def _if(self, frame: _Frame, node: ast.If, assigned: set[str]) -> None:
        self._visit(frame, node.test, assigned)
        stays = [self._stays(frame, node.test, outcome) for outcome in (True, False)]
        outer, exits = self._conditions, len(frame.exits)
        self._conditions = outer | self._names_behind(frame, node.test)
        branches = [
            self._branch(frame, block, set(assigned), is_steady=any(stays))
            for block in (node.body, node.orelse)
        ]
        if len(frame.exits) == exits:
            self._conditions = outer
        both = set.intersection(*branches)
        for branch, does_stay in zip(branches, stays, strict=True):
            (self.latched if does_stay else self._loose).update(branch - both)
            if does_stay and not all(stays):
                self.from_a_step |= branch - both
            assigned |= branch if does_stay else both

    def _assign(
        self, frame: _Frame, targets: Sequence[ast.expr], value: ast.expr, assigned: set[str]
    ) -> None:
        self._visit(frame, value, assigned)
        is_fixed, rises = self._is_fixed(frame, value), self._rises(frame, value)
        for target in targets:
            self.growing |= frame.scope.symbols(target) & frame.scope.reads(value)
            self._store(frame, target, assigned)
            if isinstance(target, ast.Name):
                self._sources[target.id] = self._names_behind(frame, value)
            if isinstance(target, ast.Name) and frame.is_steady:
                frame.fixed |= {target.id} if is_fixed else set()
                frame.rising |= {target.id} if rises else set()

    def _names_behind(self, frame: _Frame, node: ast.expr) -> set[str | None]:
        names = {name_of(it, frame.scope.code) for it in ast.walk(node)}
        return names.union(*(self._sources.get(it or "", ()) for it in names))

    def _note_use(self, name: str | None) -> None:
        if self._is_after_model and name in _SWITCHES:
            self.switches_late = True
            self.before_late_switches |= self._conditions

    def _store(self, frame: _Frame, target: ast.AST, assigned: set[str]) -> None:
        symbols, code = frame.scope.symbols(target), frame.scope.code
        match target:
            case ast.Name(name):
                frame.fixed.discard(name)
                frame.rising.discard(name)
            case ast.Attribute(base) | ast.Call(args=[base, *_]):
                self._note_use(name_of(target, code))
                self._visit(frame, base, assigned)
                if not is_self(base):  # Another object's attribute of that name is another value.
                    self._targets[text := f"{ast.unparse(base)} {min(symbols)}"] = symbols
                    assigned.add(text)
            case ast.Subscript(base, index):
                self._visit(frame, base, assigned, is_whole=False)
                self._visit(frame, index, assigned)
                if ast.unparse(index) in (":", "..."):
                    assigned |= contents(frame.scope.symbols(base))
            case ast.Tuple(items) | ast.List(items):
                for each in items:
                    self._store(frame, each, assigned)
        self._loose |= set() if frame.is_steady else symbols & assigned & self.latched
        assigned |= symbols | contents(symbols)
        assigned |= {_UNLESS_EMPTY + it for it in symbols | contents(symbols)}

    def _visit(
        self, frame: _Frame, node: ast.AST, assigned: set[str], *, is_whole: bool = True
    ) -> None:
        scope = frame.scope
        match node:
            case _ if not scope.is_in_pass(node):
                return
            case ast.NamedExpr(target, value):
                return self._assign(frame, [target], value, assigned)
            case ast.Call():
                return self._visit_call(frame, node, assigned)
            case _ if isinstance(getattr(node, "ctx", None), ast.Store | ast.Del):
                return self._store(frame, node, assigned)
        base = keyed[0] if (keyed := by_key(node)) else None
        # These may leave out some of their parts.
        is_steady = not isinstance(node, ast.BoolOp | ast.IfExp | ast.Lambda)
        inside = assigned if is_steady else set(assigned)
        for child in ast.iter_child_nodes(node):
            self._visit(frame, child, inside, is_whole=child is not base)
        self._loose |= inside - assigned
        symbols = scope.symbols(node)
        symbols |= contents(symbols) if is_whole else set()
        if frame.is_reporting and isinstance(node, ast.Name):
            symbols = {it for it in symbols if _UNLESS_EMPTY + it not in assigned}
        self._read(symbols, assigned)
        for each in self._scopes.named_by(node, scope):  # A property, or a callback.
            self._call(each, assigned)

    def _visit_call(self, frame: _Frame, node: ast.Call, assigned: set[str]) -> None:
        scope, function = frame.scope, node.func
        name = name_of(function, scope.code) or ""
        figures = figures_of(node)
        for each in (*node.args, *(it.value for it in node.keywords)):
            # The loss is only reported, and a loop over a batch's pieces leaves the last one's.
            is_reported = each in figures and not (
                figures[each] == "stats" and self._flows.trains_on_stats
            )
            known = {it.removeprefix(_UNLESS_EMPTY) for it in assigned} if is_reported else assigned
            self._visit(frame, each, known)
        self._note_use(name)
        if name == "setattr":
            return self._store(frame, node, assigned)
        self._read(symbols := scope.symbols(node) | scope.symbols(function), assigned)
        self._read(contents(symbols), assigned)
        if isinstance(function, ast.Attribute):
            writes = by_key(node) or _OVERWRITES.fullmatch(name) or _ONLY_ADDS.fullmatch(name)
            self._visit(frame, function.value, assigned, is_whole=not writes)
            if _OVERWRITES.fullmatch(name):
                assigned |= contents(scope.symbols(function.value))
        elif not isinstance(function, ast.Name):
            self._visit(frame, function, assigned)
        if any(isinstance(it, nn.Module) for it in self._scopes.values_of(function, scope)):
            self.carried |= set() if self._has_entered else self._early
            self._enter_model(assigned)
        elif name == "backward" or is_run_step(node):
            self._enter_model(assigned)
        called = [] if is_run_step(node) else self._scopes.named_by(function, scope)
        assigned.update(*[self._call(each, assigned) for each in called])

    def _read(self, symbols: set[str], assigned: set[str]) -> None:
        unassigned = symbols - assigned
        marked = {it for it in unassigned if _BY_ONE_LOOP + it in assigned}
        self.of_inner_loops |= marked
        unassigned -= marked
        if not self._has_entered:
            # A library may have called the model already, as a pipeline's schedule does.
            self._early |= unassigned & self._by_model
            unassigned -= self._by_model
        self.carried |= unassigned

    def _stays(self, frame: _Frame, test: ast.expr, outcome: bool) -> bool:
        """Whether a test that has had this outcome has it in all later passes."""
        match test:
            case ast.BoolOp(_, values):
                return all(self._stays(frame, each, outcome) for each in values)
            case ast.UnaryOp(ast.Not(), inner):
                return self._stays(frame, inner, not outcome)
            case ast.Compare(left, [ast.Gt() | ast.GtE() | ast.Lt() | ast.LtE() as sign], [right]):
                if isinstance(sign, ast.Gt | ast.GtE) != outcome:
                    left, right = right, left
                return self._rises(frame, left) and self._is_fixed(frame, right)
        return self._is_fixed(frame, test)

    def _rises(self, frame: _Frame, node: ast.expr) -> bool:
        match node:
            case ast.Name(name) if name in frame.rising:
                return True
            case ast.Attribute(attr=name) if name in _CLOCKS:
                return True
            case ast.BinOp(left, ast.Add() | ast.Sub() | ast.Mult() | ast.Div() | ast.FloorDiv()):
                return self._rises(frame, left) and self._is_fixed(frame, node.right)
        return self._is_fixed(frame, node)

    def _is_fixed(self, frame: _Frame, node: ast.AST) -> bool:
        """Whether it is the same in every pass, unless a value changes that is watched itself."""
        scope, name = frame.scope, name_of(node, frame.scope.code) or ""
        match node:
            case ast.Name() if name in frame.fixed:
                return True
            case ast.Call(ast.Attribute(attr=method)) if _LISTS_THE_MODEL.fullmatch(method):
                return True
            case ast.Call(function) if not _PURE.fullmatch(name_of(function, scope.code) or ""):
                return False
            case ast.Name() if name in scope.own_variables or name in ("run", *_CLOCKS):
                return False
            case ast.Attribute() if name in _CLOCKS or _PROGRESS.fullmatch(name):
                return False
        if scope.symbols(node) & self._stored or self._scopes.named_by(node, scope):
            return False
        return all(self._is_fixed(frame, each) for each in ast.iter_child_nodes(node))


def assigned_in_time(scope: Scope) -> set[str]:
    """The symbols that the code assigns when the run gets far enough, whatever its options are."""
    clocks: set[str | None] = set()

    def follows(node: ast.AST, others: Collection[str | None] = ()) -> bool:
        names = [name_of(it, scope.code) or "" for it in ast.walk(node)]
        is_step = any(map(is_run_step, ast.walk(node)))
        return is_step or any(it in {*clocks, *others} or _PROGRESS.fullmatch(it) for it in names)

    def comes(test: ast.expr, flags: Collection[str | None]) -> bool:
        if isinstance(test, ast.BoolOp) and isinstance(test.op, ast.And):
            return all(comes(each, flags) for each in test.values)
        return follows(test, flags)

    def walk(block: Sequence[ast.stmt]) -> Iterator[str]:
        for node in block:
            stores = (it for it in ast.walk(node) if _is_store(it))
            names = {name_of(it, scope.code) for it in stores}
            if isinstance(node, ast.Assign) and comes(node.value, ()):
                clocks.update(names)
            if isinstance(node, ast.With) or (isinstance(node, ast.If) and comes(node.test, names)):
                for each in blocks_of(node):
                    yield from walk(each)
            elif not blocks_of(node):
                for part in filter(_is_store, ast.walk(node)):
                    yield from scope.symbols(part)

    return set(walk(scope.body))


def _after_setting(scope: Scope, symbols: set[str]) -> Iterator[ast.AST]:
    """The methods that are called on an object whose attribute the same block has assigned."""
    statements = (it for it in scope.nodes() if isinstance(it, ast.stmt))
    for block in (scope.body, *(each for it in statements for each in blocks_of(it))):
        owners: set[str] = set()
        for statement in block:
            stored = {ast.unparse(it) for it in ast.walk(statement) if _is_store(it)}
            owners = {it for it in owners if not any(f"{it}.".startswith(f"{k}.") for k in stored)}
            has_lambda = any(isinstance(it, ast.Lambda) for it in ast.walk(statement))
            for node in () if blocks_of(statement) or has_lambda else ast.walk(statement):
                match node:
                    case ast.Call(ast.Attribute(base) as method) if ast.unparse(base) in owners:
                        yield method
            for target in statement.targets if isinstance(statement, ast.Assign) else ():
                if isinstance(target, ast.Attribute) and scope.symbols(target) & symbols:
                    owners.update(re.findall(r"^[\w.]+$", ast.unparse(target.value)))


def _rescales(scope: Scope, node: ast.stmt, name: ast.Name, assigned: set[str]) -> bool:
    """Whether it computes a variable that only an inner loop has assigned from its own value."""
    (symbol,) = scope.symbols(name)
    is_from_itself = isinstance(node, ast.AugAssign) or symbol in scope.reads(node)
    return is_from_itself and symbol not in assigned and _UNLESS_EMPTY + symbol in assigned


def _outermost_loops(block: Sequence[ast.stmt]) -> Iterator[ast.stmt]:
    for node in block:
        if isinstance(node, ast.For | ast.While):
            yield node
        elif isinstance(node, ast.With | ast.If | ast.Try):
            for each in blocks_of(node):
                yield from _outermost_loops(each)


def _marks(assigned: set[str]) -> set[str]:
    return {it for it in assigned if it.startswith(_UNLESS_EMPTY)}


def _is_store(node: ast.AST) -> bool:
    return isinstance(getattr(node, "ctx", None), ast.Store)


def _stored_in(scope: Scope) -> set[str]:
    return set[str]().union(*map(scope.symbols, filter(_is_store, scope.nodes())))


def _variables(target: ast.expr) -> set[str]:
    return {it.id for it in ast.walk(target) if isinstance(it, ast.Name)}
