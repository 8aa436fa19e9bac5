"""Refuses loops that would run without an error here, but train differently from plain PyTorch.

The loop's body runs any number of times for one step, and not at all on a host that is catching
up. So it must only compute a gradient. These checks look for the usual ways in which it does more.
"""

import logging
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from weakref import WeakSet

import torch
from torch import nn
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook

from spareline import torch_compat
from spareline._native import SparelineError
from spareline.errors import refusal
from spareline.heuristics import Check
from spareline.state.attributes import Value, differences, is_progression
from spareline.state.model import Place
from spareline.state.state import State
from spareline.training.probes import Probes, Suspect
from spareline.training.unsaved_attributes import UnsavedAttributes
from spareline.training.unsaved_tensors import UnsavedTensors, find_instances
from spareline.training.unsaved_variables import UnsavedVariables

# Reading all attributes and sampling other modules takes a millisecond or more, so after a host's
# first steps it is done only this often. Searching the heap takes a tenth of a second.
_LOOK_EVERY_STEPS = 32
_SEARCH_EVERY_STEPS = 1024

_Block = Callable[[], AbstractContextManager[None]]

_log = logging.getLogger(__name__)


class LoopChecks:
    def __init__(
        self, model: nn.Module, state: State, probes: Probes, own_storages: Callable[[], list[int]]
    ) -> None:
        self._own_storages = own_storages
        self._model, self._state, self._probes = model, state, probes
        #: These exist once this process has run a pass.
        self._attributes: UnsavedAttributes | None = None
        self._tensors: UnsavedTensors | None = None
        self._variables: UnsavedVariables | None = None
        self._find_variables: Callable[[], UnsavedVariables] | None = None
        self._step: int | None = None
        self._last_step: int | None = None
        self._commits = 0
        #: The attributes before the pass, in a step in which the checks look at them.
        self._before_pass: dict[str, Value] | None = None
        #: The earlier value of each mode that the loop switched after the latest step.
        self._switched: dict[str, bool] = {}
        #: The modes when `run.step` returned, and whether that was in a warm-up pass.
        self._modes_after_step: tuple[list[bool], bool] | None = None
        self._in_body = _Counters(state)
        self._after_step = _Counters(state)
        #: Holds the hooks into torch while the body runs.
        self._hooks = ExitStack()
        self._other_optimizers: WeakSet[Optimizer] = WeakSet()

    def watch_variables(self, step_fn: Callable[..., object], saved: Iterable[object]) -> None:
        """`saved` has the entries of the state."""
        if Check.HIDDEN_STATE.is_on:
            self._find_variables = partial(
                UnsavedVariables, step_fn, self._model, self._state, saved
            )

    def begin_body(self, step: int | None, last_step: int | None) -> None:
        """A warm-up pass has no step."""
        if step is not None and step != self._step:
            is_due = (self._commits + 1).bit_count() == 1 and self._commits < _LOOK_EVERY_STEPS
            is_due |= step % _LOOK_EVERY_STEPS == 0 or step + 1 == last_step
            self._before_pass = self._state.attributes.read() if is_due else None
            self._step, self._last_step = step, last_step
        if step is not None and self._variables is not None:
            self._variables.begin_body(step)
        self._in_body.begin()
        self._hooks.enter_context(self._probes.body(step))
        if step is None:
            self._hooks.enter_context(register_optimizer_step_pre_hook(self._note_optimizer))

    def end_body(self, step: int) -> None:
        self._hooks.close()
        self._in_body.end(step)
        if self._variables is not None:
            self._variables.end_body()
        for name, parameter in self._state.frozen.items():
            if parameter.grad is not None:
                raise refusal(
                    f"`{name}` has a gradient, but it was frozen when the Run was built",
                    "build the Run while it is trainable, freeze it before the loop, and unfreeze "
                    "it in Run(on_step=...)",
                )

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
        assert self._attributes is not None and self._step is not None
        switched, self._switched, suspects = self._switched, {}, self._probes.suspects
        if switched:
            suspects += self._attributes.of_modes(switched)
        if self._before_pass is not None:
            suspects += self._attributes.look(self._before_pass)
        if self._variables is not None:
            suspects += self._variables.look(self._step, is_last=self._step + 1 == self._last_step)
        if self._tensors is not None:
            with self._watching_tensors():
                suspects += self._look_at_tensors(self._tensors, self._step, taking_long)
        if not Check.HIDDEN_STATE.is_on:
            suspects.clear()

    def after_step(self, *, is_warmup: bool) -> None:
        self._modes_after_step = self._state.attributes.modes(), is_warmup
        if self._attributes is None:
            self._attributes = UnsavedAttributes(self._state.attributes)
            if self._find_variables is not None:
                try:
                    self._variables = self._find_variables()
                except Exception:  # The script's objects can do anything when they are read.
                    _log.exception("the script's variables are not watched")
            if Check.UNSAVED_TENSORS.is_on:
                with self._watching_tensors():
                    self._tensors = UnsavedTensors(self._model, self._state, self._own_storages)
                    self._tensors.search()

    def ignore_attributes(self, names: Iterable[str]) -> None:
        """For attributes that every host sets by itself, also if it has missed steps."""
        if self._attributes is not None:
            self._attributes.ignored.update(names)

    def before_next_batch(self) -> None:
        self._check_modes()
        self._after_step.end(None)
        if changed := self._state.buffers.changed():
            raise refusal(
                f"the loop changed the buffer `{changed[0]}` after run.step(), on this host only",
                "change it in Run(on_step=...), or evaluate inside `with run.evaluating():`",
            )

    def close(self) -> None:
        self._hooks.close()

    def _look_at_tensors(
        self, tensors: UnsavedTensors, step: int, taking_long: _Block
    ) -> list[Suspect]:
        tensors.note_weight()
        if self._before_pass is None:
            return []
        # A script may create its average at its first step, or at any later one.
        is_round = step >= _LOOK_EVERY_STEPS and step.bit_count() == 1
        is_round |= step % _SEARCH_EVERY_STEPS == 0
        if is_round or self._commits == 4 or tensors.must_search:
            with taking_long():
                tensors.search()
        return tensors.look(step)

    @contextmanager
    def _watching_tensors(self) -> Iterator[None]:
        """The heap can hold anything, and what cannot be read must not end the run."""
        try:
            yield
        except SparelineError:
            raise
        except Exception:
            _log.exception("tensors outside the state are no longer watched")
            self._tensors = None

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
                    halts_run=self._commits > 0,
                )
            # An evaluation may switch `training`, if the next pass does not rely on that.
            if is_on != was_on and not is_warmup:
                self._switched[name] = was_on

    def _note_optimizer(self, optimizer: Optimizer, *_: object) -> None:
        self._other_optimizers.add(optimizer)


class _Counters:
    """Watches the first two runs of some part of the loop for an attribute that it counts in."""

    def __init__(self, state: State) -> None:
        self._attributes = state.attributes
        self._before: dict[str, Value] | None = None
        #: The values before and after each run that was watched.
        self._runs: list[tuple[dict[str, Value], dict[str, Value]]] = []

    def begin(self) -> None:
        if len(self._runs) < 2:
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
