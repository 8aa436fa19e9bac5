"""Runs the hooks that begin an epoch, so that they have the same effect on every host.

They may set attributes of the model and unfreeze its layers, and none of that is in the run's
state. So each host runs them, also for the epochs that it has missed, and gives them what the main
process had at that time: its records, and the same random numbers. The first host to begin an epoch
notes the values that training may read. A host that comes to others is refused before its pass.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.overrides import TorchFunctionMode

from spareline import Run
from spareline.checks.unsaved_variables import _is_time
from spareline.data.batch import seed_everything
from spareline.data.microbatches import _pause_generators
from spareline.errors import RestartRequired
from spareline.heuristics import Check, host_locals
from spareline.integrations.hooks import HookChecks, is_short_list, names_in
from spareline.integrations.records import Records
from spareline.integrations.start import Start
from spareline.source import job
from spareline.state.model import _TRAINABLE

# A hook that reads one of these, like one that reads the weights, finds other values if it is late.
_OF_THE_STEP = {"param_groups", "get_last_lr", "_get_learning_rate", "num_input_tokens_seen"}
_UNFREEZING = {"requires_grad=", "requires_grad_", "unfreeze"}


class EpochStarts:
    def __init__(
        self,
        run: Run,
        checks: HookChecks,
        records: Records,
        begin: Callable[[int], None],
        elect: Callable[[], None],
        *,
        hooks: Sequence[Any],
        steps: tuple[int, int | None],
        latest: int,
    ) -> None:
        """`steps` counts those of an epoch and of the run. `hooks` are the script's own."""
        has_hooks = bool(hooks)
        self._read_the_step = any(not _OF_THE_STEP.isdisjoint(names_in(it)) for it in hooks)
        self._run, self._checks, self._records, self._begin = run, checks, records, begin
        self._has_hooks, self._steps, self._latest = has_hooks, steps, latest
        self._elect, records.owes_epoch_starts = elect, has_hooks
        self._seed = torch.initial_seed()
        self._have_changed_the_model = False
        #: The values that the hooks have changed in any epoch, and that training may read.
        self._decided: set[str] = set()

    def before_pass(self, epoch: int) -> None:
        """A group that has been given the previous epoch's last step begins as the main one."""
        if self._has_hooks and self._records.updates == epoch * self._steps[0]:
            self.catch_up(epoch - 1, is_final=False)
            with self._checks.on_every_host([]):
                if self._records.claim_for_epochs_start():
                    self._elect()
            with self._records.beginning_epoch():
                self.reach(epoch)
        else:
            self.reach(epoch)
        self._run.adapter.settle_step()

    def reach(self, epoch: int) -> None:
        if epoch < self._latest:
            if self._have_changed_the_model:
                raise RestartRequired("the run went back to an epoch whose hooks it cannot undo")
            self._latest = epoch - 1
        self.catch_up(epoch)

    def catch_up(self, epoch: int, *, is_final: bool = True) -> None:
        while self._latest < epoch:
            self._latest += 1
            is_present = is_final and self._latest == epoch
            self._checks.accept_changes()
            if self._has_hooks:
                self._begin_alike(is_present=is_present)
            else:
                self._call_hooks()
            self._checks.accept_changes()
            if is_present:
                self._checks.check("a hook at the start of an epoch", thorough=True)

    def _call_hooks(self) -> list[str]:
        changed: list[str] = []
        with self._checks.on_every_host(changed):
            self._begin(self._latest)
        self._have_changed_the_model |= bool(changed or self._checks.changed_attributes())
        return changed

    def _begin_alike(self, *, is_present: bool) -> None:
        checks, updates = self._checks, self._latest * self._steps[0]
        is_late = updates != self._records.updates
        with checks.on_every_host([]):
            finish = self._records.recall(updates)
        before = checks.values()
        newer = self._run.adapter.set_since(updates) if is_late else {}
        with _seeded(hash((self._seed, self._latest)) % (1 << 63)), _WeightReads() as weights:
            keys = {*self._call_hooks(), "requires_grad"} - host_locals
        now = checks.values()
        for name in _differing(before, now, now.keys() - host_locals):
            if name.rpartition(".")[2] in keys and not _is_time(now[name]):
                self._decided.add(name)
        with checks.on_every_host([]):
            had_other_inputs = is_late and (weights.were_read or self._read_the_step)
            if is_present or had_other_inputs:
                self._agree(updates, now, set(newer), adopts=had_other_inputs)
            checks.assign({it: newer[it] for it in newer.keys() & now.keys()})
            finish()

    def _agree(self, updates: int, ours: dict[str, Any], newer: set[str], *, adopts: bool) -> None:
        """The steps since then have put the `newer` values into the state."""
        # Another script, or one for a longer run, may rightly come to other values.
        script = f"{job.command_digest():x}-{self._steps[1]}"
        own = {"values": ours, "decided": sorted(self._decided)}
        if (found := self._records.first_to_begin(updates, script, own)) is None:
            return
        path, first = found
        theirs, names = first["values"], {*self._decided, *first["decided"]}
        names = {it for it in names - newer if host_locals.isdisjoint([it, it.rpartition(".")[2]])}
        differing = _differing(theirs, ours, names)
        if adopts:
            self._checks.assign({it: theirs[it] for it in differing if it in theirs})
        # A list may also be a process's own history.
        elif name := next((it for it in differing if not _is_list(it, ours, theirs)), None):
            with self._run.adapter.halting():
                Check.HIDDEN_STATE.refuse(
                    f"after the hooks at the start of epoch {self._latest}, `{name}` is "
                    f"{ours.get(name)!r} on this host and {theirs.get(name)!r} on another",
                    "let them depend only on the epoch, the trainer's metrics, and callbacks that "
                    "have state_dict() and load_state_dict(); if you have changed what they read "
                    f"on purpose, delete {path.parent}",
                )


@contextmanager
def trainable(
    model: nn.Module, optimizer: Optimizer, hooks: Iterable[Any], start: Start
) -> Iterator[None]:
    """For building the `Run`, which then has room for the gradients of what hooks unfreeze."""
    owned = (it for group in optimizer.param_groups for it in group["params"])
    frozen = [it for it in owned if it.dtype in _TRAINABLE and not it.requires_grad]
    may_unfreeze = frozen and any(not _UNFREEZING.isdisjoint(names_in(it, model)) for it in hooks)
    if not (may_unfreeze and start.may_choose("unfreezing")):
        frozen = []
    for parameter in frozen:
        parameter.requires_grad_(True)
    try:
        yield
    finally:
        for parameter in frozen:
            parameter.requires_grad_(False)


class _WeightReads(TorchFunctionMode):
    were_read = False

    def __torch_function__(
        self, func: Any, types: Any, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        result = func(*args, **kwargs or {})
        if isinstance(result, Tensor | float | list):
            self.were_read |= any(isinstance(it, nn.Parameter) and it is not result for it in args)
        return result


@contextmanager
def _seeded(seed: int) -> Iterator[None]:
    resume = _pause_generators()
    seed_everything(seed)
    try:
        yield
    finally:
        resume()


def _is_list(name: str, *tables: Mapping[str, Any]) -> bool:
    return any(is_short_list(it.get(name)) for it in tables)


def _differing(one: Mapping[str, Any], other: Mapping[str, Any], names: set[str]) -> list[str]:
    return sorted(it for it in names if repr(one.get(it)) != repr(other.get(it)))
