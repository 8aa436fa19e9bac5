"""Refuses loops that would run without an error here, but train differently from plain PyTorch.

The loop's body runs any number of times for one step, and not at all on a host that is catching
up. So it must only compute a gradient. These checks look for the usual ways in which it does more.
"""

import logging
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from weakref import WeakSet

import torch
from torch import nn
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook

from spareline._native import BadInputError, SparelineError
from spareline.checks.first_batch import FirstPass
from spareline.checks.kept_zeros import KeptZeros
from spareline.checks.late_switches import LateSwitches
from spareline.checks.probes import Probes
from spareline.checks.rows import Stats
from spareline.checks.saved_values import within
from spareline.checks.stray_writes import restart_if_flipped
from spareline.checks.structure import Structure
from spareline.checks.unsaved_tensors import SAVE_IT, UnsavedTensors, find_instances
from spareline.checks.unsaved_variables import Finding, Script, UnsavedVariables
from spareline.data.batch import BatchId
from spareline.errors import RestartRequired, refusal
from spareline.gradients.averaging import Gradients
from spareline.heuristics import Check, host_locals, unless_unreadable
from spareline.process import launcher
from spareline.pytorch import torch_compat
from spareline.state.attributes import Value, differences, is_progression
from spareline.state.copies import Reach
from spareline.state.model import Place
from spareline.state.state import State

# Sampling other modules takes a millisecond or more, so after a host's first steps it is done only
# this often, or on a sign of a change. Searching the heap takes a tenth of a second.
_LOOK_EVERY_STEPS = 32
_SEARCH_EVERY_STEPS = 1024
_NAMES_MAX = 8

_Block = Callable[[], AbstractContextManager[None]]

_log = logging.getLogger(__name__)


class LoopChecks:
    def __init__(
        self,
        model: nn.Module,
        state: State,
        saved: Sequence[object],
        probes: Probes,
        gradients: Gradients,
        on_step: object,
    ) -> None:
        """`saved` has the optimizers and the entries of the state."""
        self._saved, self._gradients = saved, gradients
        self._optimizers = [it for it in saved if isinstance(it, Optimizer)]
        self._structure = Structure(state.inventory, self._optimizers)
        self._model, self._state, self._probes = model, state, probes
        #: Where the script's code begins: its loop, or the methods of these names of some objects.
        self._roots: list[object] = []
        self._evaluations: list[object] = []
        self._hook_names: list[str] = []
        self._ignored: Sequence[str] = ()
        #: These exist once this process has run a pass.
        self._tensors: UnsavedTensors | None = None
        self._variables: UnsavedVariables | None = None
        self._zeros: KeptZeros | None = None
        self._on_step = on_step
        self._first_pass: FirstPass | None = None
        #: Describes the values that the first pass may have read, if all of them are known.
        self.inputs: list[object] | None = None
        self._has_second_pass = True
        #: Set from a commit until the tensors have been looked at. The other groups wait inside it.
        self._taking_long: _Block | None = None
        self._is_warmup = True
        #: The latest step that this host was asked to compute.
        self._step: int | None = None
        #: That of its latest pass since it has joined, even if that was thrown away.
        self._step_of_pass: int | None = None
        self._is_next_to_last = False
        self._passes = self._commits = 0
        self._has_begun_watching = False
        #: The earlier value of each mode that the loop switched after the latest step.
        self._switched: dict[str, bool] = {}
        #: The modes when `run.step` returned, and whether that was in a warm-up pass.
        self._modes_after_step: tuple[list[bool], bool] | None = None
        self.switches = LateSwitches(state.attributes)
        self._in_body = _Counters(state)
        self._after_step = _Counters(state)
        #: Holds the hooks into torch while the body runs.
        self._hooks = ExitStack()
        self._other_optimizers: WeakSet[Optimizer] = WeakSet()
        self._halting = _OnRefusal(self._halt)

    def watch_loop(self, loop: object) -> None:
        """`loop` is the step function, or the loop over `run.batches` if it was found."""
        self._roots.insert(0, loop)

    def watch_evaluation(self, function: object) -> None:
        self._evaluations.append(function)

    def watch_hooks(
        self, owners: Iterable[object], names: Iterable[str], ignored: Sequence[str]
    ) -> None:
        """For a trainer, whose pass calls the script through these methods.

        It sets the `ignored` attributes of the model for itself.
        """
        self._ignored = ignored
        self._roots += owners
        self._hook_names += names

    def before_step(self, step: int, last_step: int | None) -> None:
        """The host has been asked to compute a batch for this step."""
        with self.halting():
            self._refuse_changes(by_pass=False)
            if self._variables is not None and step != self._step:
                with self._watching():
                    _refuse_values(self._variables.rebuilt())
            taking_long, self._taking_long = self._taking_long, None
            if taking_long and self._tensors is not None and self._step is not None:
                with self._watching():
                    _refuse_tensors(self._look_at_tensors(self._tensors, self._step, taking_long))
        if self._variables is not None and step < self._variables.changed_in:
            raise RestartRequired(f"the run went back to step {step}, but its variables cannot")
        self._step, self._is_next_to_last = step, step + 1 == last_step

    def halting(self) -> AbstractContextManager[None]:
        """Once this host trains, a refusal halts the run. A spare would train something else."""
        return self._halting

    def _halt(self, refused: BadInputError) -> None:
        if self._step is not None:
            restart_if_flipped(self._state, self._probes.crosscheck)
            launcher.halt_run(refused)

    def as_in_first_pass(self) -> AbstractContextManager[None]:
        return nullcontext() if self._variables is None else self._variables.unlatched()

    def may_switch_once(self) -> bool:
        """Whether a flag or a trainer may keep a repeated pass from switching a mode again."""
        return bool(host_locals or self._hook_names)

    def begin_body(self, step: int | None, *, stands_for: int | None) -> list[bool] | None:
        """A warm-up pass has no step. The result is that of `LateSwitches.begin`."""
        self._is_warmup, self._step_of_pass, modes = step is None, stands_for, None
        if not (self._passes or self._first_pass) and Check.HIDDEN_STATE.is_on:
            with self._watching():
                self._first_pass = FirstPass(self._script().read().search)
        if step is not None:
            repeats = self._variables is not None and self._variables.can_repeat_switches(step)
            modes = self.switches.begin(step, will_switch_again=repeats)
            if self._variables is not None and self._variables.switches_behind_a_flag():
                self._hooks.enter_context(self.switches.following_calls())
        if self._variables is not None:
            self._variables.begin_pass()
        self._in_body.begin()
        self._hooks.enter_context(self._probes.body(step))
        if step is None:
            self._hooks.enter_context(register_optimizer_step_pre_hook(self._note_optimizer))
        return modes

    def end_body(self, step: int) -> None:
        self._hooks.close()
        self._probes.edits.end(is_warmup=self._is_warmup)
        self._in_body.end(step)
        self._refuse_changes(by_pass=True)
        if not self._is_warmup:
            self.switches.end()
            self._check_switched_back()
            self._structure.check()
            if self._zeros is not None:
                self._zeros.fill()
        for name, parameter in self._state.frozen.items():
            if parameter.grad is not None:
                raise refusal(
                    f"`{name}` has a gradient, but it was frozen when the Run was built",
                    "build the Run while it is trainable, freeze it before the loop, and unfreeze "
                    "it in Run(on_step=...)",
                )

    def check_rows(self, stats: Stats, batch_id: BatchId, batch_group: int) -> None:
        if self._variables is not None:
            with self.halting():
                self._variables.rows.check(stats, batch_id, batch_group)

    def end_warmup(self) -> None:
        """Looks for objects that the warm-up pass used, and that `Run` knows nothing of."""
        (scalers,) = find_instances(torch.amp.GradScaler)
        if any(torch_compat.has_scaled(scaler) and scaler.is_enabled() for scaler in scalers):
            raise refusal(
                "the loop scales its loss with a GradScaler, which Spareline does not support",
                "use bfloat16 autocast, which needs no scaling, and GradScaler(enabled=False)",
            )
        ours = set(self._state.parameters.values())
        for optimizer in self._other_optimizers:
            stepped = (p for group in optimizer.param_groups for p in group["params"])
            if any(isinstance(p, nn.Parameter) and p not in ours for p in stepped):
                raise refusal(
                    f"the loop steps a {type(optimizer).__name__} that was not passed to the Run, "
                    "so each host would train its parameters alone",
                    "put all trained modules in one nn.ModuleList, and pass all optimizers as a "
                    "list",
                )

    def skip_second_pass(self) -> None:
        """Another process has repeated the first pass. This one's next may be any step's."""
        self._has_second_pass = False
        self._in_body.stop()
        if self._variables is not None:
            self._variables.skip_count()

    def trying_update(self, undo: ExitStack) -> AbstractContextManager[None]:
        """For the warm-up's update. What that changes is no set-up, because it is undone."""
        first = self._first_pass
        return nullcontext() if first is None else first.trying_update(self._saved, undo)

    def check_no_lazy_init(self, buffers: Sequence[Place], attributes: Mapping[str, Value]) -> None:
        """Refuses a module that fills a buffer in its first pass, and notes that in an attribute.

        The warm-up pass changed these buffers and attributes. Undoing it empties the buffer again.
        """
        modules = {module: key for module, key in buffers}
        for name, value in attributes.items():
            module = self._state.attributes.owner(name)
            is_flag = isinstance(value, int) and name.rpartition(".")[2] != "training"
            if is_flag and isinstance(module, nn.Module) and module in modules:
                raise refusal(
                    f"the first pass changed the attribute `{name}` along with the buffer "
                    f"`{modules[module]}`, but only the buffer is saved",
                    "make the attribute a buffer too, or if it marks an initialization, run one "
                    "forward pass before building the Run",
                )

    def after_commit(self, taking_long: _Block) -> None:
        """The latest pass's step has been applied. The other groups wait inside `taking_long`."""
        self._after_step.begin()
        self._commits += 1
        self._taking_long = taking_long

    def after_step(self, modes: list[bool], *, is_warmup: bool) -> None:
        self._modes_after_step = modes, is_warmup
        self._passes += 1

    def _begin_watching(self) -> None:
        """What the first pass has changed is set-up, which every new host does too."""
        self._has_begun_watching = True
        if Check.HIDDEN_STATE.is_on:
            with self._watching():
                first_pass, self._first_pass = self._first_pass, None
                self._variables = UnsavedVariables(self._script(), self._state, self._ignored)
                frozen, optimizers = self._state.frozen, self._optimizers
                trained = {k: p for k, p in self._state.parameters.items() if k not in frozen}
                self._zeros = KeptZeros(self._variables.calls("zero_grad"), optimizers, trained)
                self._gradients.own_memory.note_allocated(self._zeros.parameters)
                _refuse_values(self._variables.foreseen(first_pass), "changes")
                if first_pass is not None:
                    _refuse_left_by_update(self._variables.left_by_update(first_pass))
                if not self._variables.is_complete:
                    raise OSError("the source of the loop is not available")
                with unless_unreadable:
                    self.inputs = self._variables.inputs(first_pass) if first_pass else None
        if Check.UNSAVED_TENSORS.is_on:
            with self._watching():
                self._tensors = UnsavedTensors(
                    self._model, self._state, self._gradients.storages, self._is_used
                )
                self._tensors.search()

    def reach(self) -> Reach:
        script = self._script()._replace(roots=self._roots and [*self._roots, *self._evaluations])
        with unless_unreadable:
            search = script.read(is_whole=True).search
            found = within(list(search.found.values()), attributes=False)
            return Reach({id(it): it for it in found}, search.is_complete)
        return Reach()

    def _script(self) -> Script:
        return Script(self._model, self._saved, self._roots, self._on_step, self._hook_names)

    def _is_used(self, module: nn.Module) -> bool:
        if (variables := self._variables) is None:
            return Check.HIDDEN_STATE.is_on
        return id(module) in variables.used_modules or not variables.is_complete

    def _refuse_changes(self, *, by_pass: bool) -> None:
        if (variables := self._variables) is not None:
            with self._watching():
                counted = variables.counted() + variables.left_by_an_empty_loop() if by_pass else []
                _refuse_values([*counted, *variables.changed(self._step_of_pass, by_pass=by_pass)])

    def _look_after_warmup(self) -> None:
        if self._tensors is not None and self._passes == 2 and self._has_second_pass:
            with self._watching():
                _refuse_tensors(self._tensors.changed())

    def _check_switched_back(self) -> None:
        """A host that joins has not run the code that left a module in another mode."""
        switched, self._switched, attributes = self._switched, {}, self._state.attributes
        now = dict(zip(attributes.mode_names, attributes.modes(), strict=True)) if switched else {}
        # To switch a module back sets the modes of all modules in it.
        back = [k.removesuffix("training") for k, was_on in switched.items() if now[k] == was_on]
        for name in (it for it in switched if not it.startswith(tuple(back))):
            if self._variables is None or self._variables.reads_mode(attributes.owner(name)):
                Check.HIDDEN_STATE.refuse(
                    f"the loop has changed `{name}`, after run.step(), on this host only, so a "
                    "host that joins later would compute another gradient",
                    "call train() after an evaluation or at the top of the loop's body; to switch "
                    "a module for good, do that before run.step(), or in Run(on_step=...)",
                )

    def on_every_host(self, changed: list[str]) -> AbstractContextManager[None]:
        """For code that a host runs even for steps that it has missed. It notes what that sets."""
        variables = self._variables
        return nullcontext() if variables is None else variables.accepting_changes(changed)

    def before_next_batch(self, undo: Callable[[], None] = lambda: None) -> None:
        self._check_modes()
        undo()
        self._after_step.end(None)
        if self._passes and not self._has_begun_watching:
            self._begin_watching()
        elif self._is_warmup:
            self._refuse_changes(by_pass=False)
            self._look_after_warmup()
        if changed := self._state.buffers.changed():
            raise refusal(
                f"the loop changed the buffer `{changed[0]}` after run.step(), on this host only",
                "change it in Run(on_step=...), or evaluate inside `with run.evaluating():`",
            )

    def close(self) -> None:
        self._hooks.close()

    def _look_at_tensors(
        self, tensors: UnsavedTensors, step: int, taking_long: _Block
    ) -> list[str]:
        tensors.note_weight()
        is_due = self._commits.bit_count() == 1 and self._commits <= _LOOK_EVERY_STEPS
        is_due |= step % _LOOK_EVERY_STEPS == 0 or self._is_next_to_last
        if not (tensors.has_news() or is_due):
            return []
        # A script may create its average at its first step, or at any later one.
        is_round = step >= _LOOK_EVERY_STEPS and step.bit_count() == 1
        is_round |= step % _SEARCH_EVERY_STEPS == 0
        if is_round or self._commits == 4 or tensors.must_search:
            with taking_long():
                tensors.search()
        return tensors.look(step)

    @contextmanager
    def _watching(self) -> Iterator[None]:
        """The script's objects can do anything when they are read, which must not end the run."""
        try:
            yield
        except SparelineError:
            raise
        except Exception as error:
            _log.debug("a check has failed", exc_info=True)
            Check.UNSAVED_VARIABLES.warn(
                f"some of the script's values could not be read ({error!r}), so a change that a "
                "new host would lack may go unnoticed",
                "keep all that one step leaves for the next in the model or in Run(state=...)",
            )

    def _check_modes(self) -> None:
        """A host that joins begins with the modes that the last pass had at `run.step`."""
        noted, self._modes_after_step = self._modes_after_step, None
        if noted is None:
            return
        attributes, (before, is_warmup) = self._state.attributes, noted
        if (now := attributes.modes()) == before:
            return
        for name, was_on, is_on in zip(attributes.mode_names, before, now, strict=True):
            if is_on != was_on and name.endswith("requires_grad"):
                raise refusal(
                    f"the loop switched `{name}` after run.step(), which a host that joins with "
                    "the next step would miss",
                    "switch it before run.step(), or in Run(on_step=...)",
                )
            # An evaluation may switch `training`, if the next pass does not rely on that.
            if is_on != was_on and not is_warmup:
                self._switched[name] = was_on

    def _note_optimizer(self, optimizer: Optimizer, *_: object) -> None:
        self._other_optimizers.add(optimizer)


def _refuse_values(found: Sequence[Finding], verb: str = "has changed") -> None:
    if found := list(dict.fromkeys(found))[:_NAMES_MAX]:
        listed = " and ".join(f"the {it.kind} `{it.name}`" for it in found)
        quoted = ", ".join(f'"{it.name}"' for it in found)
        Check.HIDDEN_STATE.refuse(
            f"the loop {verb} {listed} on this host only, and training may read that, so a host "
            "that joins later would compute something else",
            "compute it from run.current_step and set it in every pass before it is read, as with "
            "`if run.current_step >= 1000` in place of `==`; or keep it in Run(state=...) or in "
            "the model, and change it in Run(on_step=...); draw random numbers from the global "
            "generators; if a new host would compute the same without it, as with a cache or the "
            f"flag of code that each process runs once, call spareline.host_local({quoted})",
        )


def _refuse_left_by_update(found: Sequence[Finding]) -> None:
    if found:
        what = " and ".join(f"`{it.name}`" for it in found)
        names = ", ".join(f'"{it.name}"' for it in found)
        Check.HIDDEN_STATE.refuse(
            f"an optimizer or its hook changes {what} outside the state, and training may read "
            "that; the warm-up tries an update and cannot undo this, so step 1 would not be the "
            "first for it",
            "use run.current_step in its place, or keep it in Run(state=...); if it is a cache "
            f"that depends on neither gradients nor weights, call spareline.host_local({names})",
        )


def _refuse_tensors(names: Sequence[str]) -> None:
    if names:
        Check.HIDDEN_STATE.refuse(
            f"the loop has changed {' and '.join(names[:_NAMES_MAX])} on this host only, and "
            "training may read that, so a host that joins later would compute something else",
            SAVE_IT,
        )


class _OnRefusal(AbstractContextManager[None]):
    """A step enters it four times, and a generator would take twice the calls."""

    def __init__(self, react: Callable[[BadInputError], None]) -> None:
        self._react = react

    def __enter__(self) -> None:
        pass

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if isinstance(error, BadInputError):
            self._react(error)


class _Counters:
    """Watches the first two runs of some part of the loop for an attribute that it counts in."""

    def __init__(self, state: State) -> None:
        self._attributes = state.attributes
        self._before: Mapping[str, Value] | None = None
        #: The values before and after each run that was watched.
        self._runs: list[tuple[Mapping[str, Value], Mapping[str, Value]]] = []
        self._is_stopped = False

    def stop(self) -> None:
        self._is_stopped = True

    def begin(self) -> None:
        if len(self._runs) < 2 and not self._is_stopped:
            self._before = self._attributes.read()

    def end(self, step: int | None) -> None:
        before, self._before = self._before, None
        if before is None:
            return
        self._runs.append((before, self._attributes.read()))
        if len(self._runs) < 2:
            return
        (first, second), (_, third) = self._runs
        for name, value in differences(before, third).items():
            # To copy the step's number into the model is fine: every host has the same.
            if value != step and is_progression(first.get(name), second.get(name), value):
                raise refusal(
                    f"the loop advances the attribute `{name}`, which would differ between hosts",
                    "make it a buffer, compute it from run.current_step, or advance it in "
                    "Run(on_step=...)",
                )
