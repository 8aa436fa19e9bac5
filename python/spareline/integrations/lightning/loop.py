"""Drives Lightning's own training loop from a Spareline run, one optimizer step at a time.

A step has three parts. The *pass* computes a gradient, and may be thrown away or repeated. The
*commit* changes the state, on every host. *After the commit*, the hosts that computed the step go
on with Lightning's hooks and its validation, and the main process logs and saves.
"""

import math
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, nullcontext
from functools import partial
from operator import attrgetter
from pathlib import Path
from typing import Any

import torch
from lightning.pytorch import Callback, LightningModule
from lightning.pytorch.callbacks import (
    EarlyStopping,
    ModelCheckpoint,
    WeightAveraging,
)
from lightning.pytorch.loggers.utilities import _log_hyperparams
from lightning.pytorch.trainer import call as hook_calls
from torch import Tensor
from torchmetrics import Metric

from spareline import Commit, Run
from spareline.data.microbatches import Place, by_place
from spareline.errors import ExitReason, RunExit, refusal
from spareline.integrations.batches import TrainingData
from spareline.integrations.branch import note_rewind
from spareline.integrations.encoding import fingerprint
from spareline.integrations.epochs import EpochStarts, trainable
from spareline.integrations.hooks import (
    HookChecks,
    check_marked_hooks,
    deferring,
    overrides,
    replaced,
    runs_at_commit,
    scripts_hooks,
)
from spareline.integrations.inputs import Inputs
from spareline.integrations.lightning import logs
from spareline.integrations.lightning.averaging import Average
from spareline.integrations.lightning.batch_ends import Counts, KeptGradients
from spareline.integrations.lightning.checkpoints import Checkpoints
from spareline.integrations.lightning.folders import Folders
from spareline.integrations.lightning.modes import Modes
from spareline.integrations.lightning.position import Position
from spareline.integrations.lightning.start_hooks import StartHooks
from spareline.integrations.lightning.support import check_prepared, exclude_metrics
from spareline.integrations.lightning.validation import SharedValidation
from spareline.integrations.records import Records
from spareline.integrations.start import Start
from spareline.integrations.step_ends import StepEnds, needs_pass
from spareline.integrations.tallies import Tallies
from spareline.state.extras import Counters

_MAY_RUN_AT_COMMIT = ("on_train_batch_end", "on_train_epoch_end", "on_train_epoch_start")
# The script's code in these can reach the gradient, so the variables that it reads are watched.
_IN_A_PASS = (
    "on_before_batch_transfer",
    "transfer_batch_to_device",
    "on_after_batch_transfer",
    "on_train_batch_start",
    "training_step",
    "on_before_backward",
    "backward",
    "on_after_backward",
)
_IN_AN_UPDATE = ("on_before_optimizer_step", "configure_gradient_clipping", "lr_scheduler_step")
_READ_ONCE = (
    "train_dataloader",
    "accumulate_grad_batches",
    "gradient_clip_val",
    "gradient_clip_algorithm",
    "num_training_batches",
    "max_steps",
    "max_epochs",
)
# A hook that changes the weights in every step shows itself at once.
_THOROUGH_STEPS = 2


class _NothingToObserve(BaseException):
    """Leaves Lightning's loop after a pass that was thrown away, or whose step is a replay."""


class _MicroBatches:
    """Takes the place of Lightning's data fetcher for one step."""

    def __init__(self, batches: list[Any], *, ends_epoch: bool) -> None:
        self._left, self._ends_epoch = list(batches), ends_epoch

    @property
    def done(self) -> bool:
        return self._ends_epoch and not self._left

    def __next__(self) -> tuple[Any, int, int]:
        return self._left.pop(0), 0, 0


class Loop:
    NOT_REWOUND: tuple[str, ...] = ("command", "versions", "log_roots", "folders", "observed")

    def __init__(
        self,
        trainer: Any,
        data: TrainingData,
        set_main: Callable[[bool], None],
        start: Start,
        folders: Folders,
        early_saves: list[tuple[str, Callable[[str], None]]],
        *,
        is_sharded: bool,
    ) -> None:
        self._start, self._folders, self._early_saves = start, folders, early_saves
        self._trainer, self._data, self._set_main = trainer, data, set_main
        self._module, self._fit = trainer.lightning_module, trainer.fit_loop
        check_prepared(trainer, data.loader)
        self._position = Position(trainer)
        self._start_hooks = StartHooks(trainer)
        self._modes = Modes(self._module)
        others = [it for it in trainer.callbacks if not isinstance(it, ModelCheckpoint)]
        self._step_ends = StepEnds([*others, self._module], "on_train_batch_end")
        self._gradients = KeptGradients(self._module, self._step_ends.owners)
        self._counts = Counts(self._module, self._step_ends.owners)
        #: The arguments of the latest step's `on_train_batch_end`.
        self._batch_end: tuple[Any, ...] = ()
        self._logs = logs.HeldLogs(trainer)
        self._step_schedulers = self._fit.epoch_loop.update_lr_schedulers
        steps = trainer.estimated_stepping_batches
        self._last_step: int | None = steps if 0 < steps < math.inf else None
        #: Part of the run's state, because the optimizer's hook is not told the step.
        self._progress = Counters(step=0)
        self._losses: list[Tensor] = []
        #: Those of the pass in progress. A balanced run adds some of the absent groups'.
        self._microbatches = data.accumulation
        #: Holds the contexts that last from a commit to the end of its step.
        self._after_commit = ExitStack()
        self._steps_observed = 0
        #: The latest end of an epoch or of training whose validation and save have finished.
        self._observed = 0
        self._was_main, self._was_elected = False, start.is_main
        #: Whether the hook that is being called is meant for earlier weights.
        self._is_late = False
        self._is_validation_checked = False
        self._recorded = ""
        #: Whether this process has missed a step since its latest validation.
        self._may_lack_metrics = False
        self._loaded_metrics: dict[str, Any] = {}
        #: The latest validation or end of an epoch in this process, and the metrics after it.
        self._own_metrics: dict[int, dict[str, Any]] = {}
        #: The latest step that it has observed, the metrics after its batch, and if it validated.
        self._own_step: dict[int, tuple[dict[str, Any], bool]] = {}
        self.is_running = False

        device = trainer.strategy.root_device
        self._averages = {
            each.state_key: Average(each, device)
            for each in trainer.callbacks
            if isinstance(each, WeightAveraging)
        }
        for owner in (*trainer.callbacks, self._module):
            check_marked_hooks(owner, _MAY_RUN_AT_COMMIT)
        exclude_metrics(self._module)
        self._observers = [each for each in trainer.callbacks if not _has_commit_hook(each)]
        self.checkpoints = Checkpoints(trainer, self._observers)
        metrics = (it for it in self._module.modules() if isinstance(it, Metric))
        counting = *_IN_A_PASS, "on_train_batch_end"
        self._tallies = Tallies(self._observers, counting, metrics)
        state: dict[str, Any] = {"progress": self._progress}
        for index, config in enumerate(trainer.lr_scheduler_configs):
            state[f"lr_scheduler[{index}]"] = config.scheduler
        state |= {each.state_key: each for each in trainer.callbacks if _has_commit_hook(each)}

        self._position.before_step(1)
        with replaced(self._fit.epoch_loop._results, "log", self._logs.log):
            self._call_at_commit("on_train_epoch_start")
        by_norm = trainer.gradient_clip_algorithm in (None, "norm")
        self._clip_norm = (trainer.gradient_clip_val or None) if is_sharded and by_norm else None
        trainer.optimizers[0].register_step_pre_hook(self._before_update)
        clips_itself = overrides(self._module, LightningModule, "configure_gradient_clipping")
        owners = [self._module, *trainer.callbacks]
        hooks = scripts_hooks(owners, *_MAY_RUN_AT_COMMIT)
        trains = scripts_hooks(owners, *_IN_A_PASS, *_IN_AN_UPDATE, "on_train_epoch_start")
        trains += [
            getattr(it, name)
            for it in owners
            for name in _MAY_RUN_AT_COMMIT
            if runs_at_commit(it, name)
        ]
        with (
            trainable(self._module, trainer.optimizers[0], hooks, start),
            self._start_hooks.hiding_own_tensors(start, trains),
        ):
            self.run = Run(
                self._module,
                trainer.optimizers[0],
                state=state | self._averages,
                schedulers=[],
                clip_norm=self._clip_norm,
                on_step=self._commit,
                partial_updates=not clips_itself and not any(map(_has_commit_hook, owners)),
            )
        self.run.adapter.divides_by_microbatches()
        self._checks = HookChecks(self.run, self._module, self._observers)
        readable = [trainer.datamodule, *trainer.callbacks, self._module.hparams]
        self._checks.watch_variables(readable, _IN_A_PASS)
        settings: dict[str, Callable[[], object]] = {
            "trainer.optimizers": lambda: tuple(trainer.optimizers),
            "trainer.lr_scheduler_configs": lambda: tuple(
                (it.scheduler, it.interval, it.frequency) for it in trainer.lr_scheduler_configs
            ),
        }
        settings |= {f"trainer.{it}": partial(attrgetter(it), trainer) for it in _READ_ONCE}
        self._inputs = Inputs(self.run, data, settings)
        folder = trainer.default_root_dir
        self.records = Records(self.run, self._progress, folder, start.store, device, self)
        self.checkpoints.connect(self.run, self.records)
        self._epochs = EpochStarts(
            self.run,
            self._checks,
            self.records,
            self._begin_epoch,
            self._elect_between_steps,
            hooks=scripts_hooks(owners, "on_train_epoch_start"),
            steps=(self._position.steps_per_epoch, self._last_step),
            latest=-1,
        )
        self._validation = SharedValidation(trainer, self.run, self._checks.accept_changes)

    def train(self) -> None:
        loop = self._fit.epoch_loop
        self.is_running = True
        with (
            deferring(),
            replaced(loop, "update_lr_schedulers", lambda *_, **__: None),
            replaced(loop._results, "log", self._logs.log),
            ExitStack() as linking,
        ):
            for callback in self.checkpoints.callbacks:
                linking.enter_context(replaced(callback, "_link_checkpoint", self._link))
            try:
                source = self._data.source(counts_epochs=self._trainer.max_steps != self._last_step)
                self.run.train(self._step, source, steps=self._last_step)
            finally:
                self.is_running = False
            step = self._progress["step"]
            if not self.run.is_main_group:
                self.records.end_postponed_epoch()
                raise RunExit(ExitReason.NOT_MAIN_GROUP)
            with replaced(self, "is_running", True):
                self._epochs.catch_up(self._position.epoch_of(step))
            self.records.take_over(lambda: self._make_up_for_last_step(step))
            self.records.end_postponed_epoch()
            if not self._position.ends_epoch(step):
                self._position.after_update(step)
                self._call_at_commit("on_train_epoch_end")
        self._position.after_training(step)
        self._elect(self.run.is_main)

    def _make_up_for_last_step(self, step: int) -> None:
        """The main process has died in that step's validation or save, and no other will follow."""
        if self._observed == step:
            return
        trainer, fetcher = (
            self._trainer,
            _MicroBatches([], ends_epoch=self._position.ends_epoch(step)),
        )
        trainer.should_stop |= step != self._last_step
        self._position.after_batch(step)
        self._elect(self.run.is_main)
        self._checks.accept_changes()
        self.is_running = True
        self.checkpoints.remove_replaced()
        with self._repeating():
            self._save_after_batch(step)
            trainer._logger_connector._callback_metrics.update(self._own_metrics.get(step, {}))
            with self.records.observing():
                self._observe(step, fetcher)
        self.is_running = False

    def _save_after_batch(self, step: int) -> None:
        trainer = self._trainer
        if not self.records.cover_latest_step:
            self._tallies.count_again(self.run.current_log_step)
            if self._step_ends.owners:
                self._end_batch_again()
        for callback in trainer.checkpoint_callbacks:
            callback._last_global_step_saved = step - 1
            if isinstance(callback, ModelCheckpoint):
                callback.on_train_batch_end(trainer, self._module, None, None, self._fit.batch_idx)

    def _end_batch_again(self) -> None:
        """A process that has not computed the step has neither its outputs nor its batch."""
        step, module = self.run.current_log_step, self._module
        is_sharded, has_seen = self.run.adapter.is_sharded, self._step_ends.has_seen(step)
        has_seen = self._trainer.strategy.reduce_boolean_decision(has_seen)
        last = self._batch_end if has_seen else (None, None, self._fit.batch_idx)
        with self._step_ends.repeating(step), replaced(module, "log", lambda *_, **__: None):
            for owner in self._step_ends.owners:
                arguments = last if owner is module else (self._trainer, module, *last)
                # A hook that fails would leave the other ranks in a collective.
                if has_seen or not (is_sharded and needs_pass(owner.on_train_batch_end, arguments)):
                    with self._checks.forgiving():
                        owner.on_train_batch_end(*arguments)

    def _noting_batch_end(self, log_step: int) -> AbstractContextManager[None]:
        """Lightning calls the module's hook after those of the callbacks."""
        plain, end = hook_calls._call_lightning_module_hook, self._step_ends.begin(log_step)

        def call(trainer: Any, hook: str, *args: Any, **options: Any) -> Any:
            result = plain(trainer, hook, *args, **options)
            if hook == "on_train_batch_end":
                self._batch_end = args
                end()
            return result

        return replaced(hook_calls, "_call_lightning_module_hook", call)

    def move_to(self, folder: Path) -> None:
        self._folders.move_to(folder)

    def unfinished(self, *, has_seen: bool) -> dict[str, Any] | None:
        step = self._progress["step"]
        fetcher = _MicroBatches([], ends_epoch=self._position.ends_epoch(step))
        if has_seen and step in self._own_step:
            metrics, validates = self._own_step[step]
        else:
            self._position.after_batch(step)
            metrics, validates = None, self._fit.epoch_loop._should_check_val_fx(fetcher)
        intervals = [it._every_n_train_steps for it in self.checkpoints.callbacks]
        saves = self._step_ends.owners or any(it and step % it == 0 for it in intervals)
        if validates or fetcher.done or saves:
            return {"should_stop": False, "validates": validates, "metrics": metrics}
        return None

    def resume(self, records: dict[str, Any] | None, place: dict[str, Any]) -> None:
        trainer, loop, step = self._trainer, self._fit.epoch_loop, self._progress["step"]
        connector = trainer._logger_connector
        fetcher = _MicroBatches([], ends_epoch=self._position.ends_epoch(step))
        with self._inputs.unchanged():
            self._epochs.reach(self._position.epoch_of(step))
        if records is not None:
            self.checkpoints.keep_own_in(records)
            self.load_records(records)
        metrics, stale = connector._callback_metrics, {}
        if records is None and place["metrics"] is None:
            # What training has logged in an earlier step must not rank this one's weights.
            stale = {it: metrics.pop(it) for it in list(metrics) if self._logs.has_logged(it)}
        metrics.update(place.get("metrics") or {})
        trainer.should_stop |= place["should_stop"]
        self.checkpoints.note_latest_save(step - 1)
        self._position.after_batch(step)
        with (
            self._inputs.unchanged(),
            self._repeating(),
            replaced(loop, "_should_check_val_fx", lambda _: place.get("validates", True)),
            replaced(connector, "_first_loop_iter", connector._first_loop_iter),
        ):
            self._elect(self.run.is_main)
            self.checkpoints.remove_replaced()
            self._checks.accept_changes()
            if records is None:
                self._save_after_batch(step)
            # The means of an epoch are complete only after its validation.
            connector._callback_metrics.update(self._own_metrics.get(step, {}))
            self._observe(step, fetcher)
        connector._callback_metrics = stale | connector._callback_metrics
        self.checkpoints.note_latest_save(step)
        self.stop_if_asked()

    @contextmanager
    def _repeating(self) -> Iterator[None]:
        with (
            self._logs.passing_on(),
            self.checkpoints.tolerating_missing_metrics(),
            ExitStack() as lenient,
        ):
            if self.records.postponed is None:  # This process lacks the lists of the epoch's hooks.
                lenient.enter_context(self._logs.ignoring_epochs_end())
                lenient.enter_context(self._forgiving("_call_callback_hooks"))
                lenient.enter_context(self._forgiving("_call_lightning_module_hook"))
            yield

    def _forgiving(self, caller: str) -> AbstractContextManager[None]:
        """The callbacks that save and stop are called after the others, and are not forgiven."""
        plain = getattr(hook_calls, caller)

        def call(trainer: Any, hook: str, *args: Any, **options: Any) -> Any:
            is_forgiven = hook == "on_train_epoch_end" and not options.get("monitoring_callbacks")
            with self._checks.forgiving() if is_forgiven else nullcontext():
                return plain(trainer, hook, *args, **options)
            # What that hook would have logged may still be there from an earlier epoch.
            own = self._own_metrics.get(self._progress["step"], {})
            metrics = trainer._logger_connector._callback_metrics
            for name, value in self._loaded_metrics.items():
                if name not in own and metrics.get(name) is value:
                    del metrics[name]
            return None

        return replaced(hook_calls, caller, call)

    def ends_epoch(self, step: int) -> bool:
        return self._position.ends_epoch(step)

    @property
    def may_save(self) -> bool:
        return self.run.is_main_group and not self._is_late

    def _link(self, trainer: Any, path: str, link: str) -> None:
        if not self.is_running or "://" in link:
            ModelCheckpoint._link_checkpoint(trainer, path, link)
        elif self.may_save:
            self.checkpoints.link(path, link)

    def on_batch_start(self) -> None:
        self._checks.check("on_train_batch_start or on_train_batch_end")
        self._modes.check()

    def on_backward(self, loss: Tensor) -> None:
        self._losses.append(loss)
        self._checks.accept_changes()
        # `training_step` may set modes too, and does so on every host that computes.
        self._modes.accept()

    def hand_in_gradient(self) -> None:
        """Takes the place of the optimizer's step."""
        self._inputs.check()
        if len(self._losses) != self._microbatches:
            raise _skipped_batch()
        # Lightning has divided each loss by the usual number.
        loss, share = torch.stack(self._losses).sum(), self._microbatches / self._data.accumulation
        self._tallies.end_pass()
        with self._inputs.loading():
            commit = self.run.step(loss, divide_by=share, stats=self._logs.end_pass())
        if commit is None:
            self._tallies.take_back()
            raise _NothingToObserve
        if not self._tallies.adding_to_loaded(self.records.catch_up, commit.log_step):
            raise _NothingToObserve
        self._position.before_update(commit.step)
        self._elect(self.run.is_main)
        self.checkpoints.remove_replaced()
        self._checks.accept_changes()
        self._after_commit.enter_context(self._logs.releasing(commit.stats))
        self._after_commit.enter_context(self.checkpoints.saving_on_exception())
        self._after_commit.enter_context(self._gradients.shown())
        if self._step_ends.owners:
            self._after_commit.enter_context(self._noting_batch_end(commit.log_step))

    @contextmanager
    def validating_batch(self) -> Iterator[None]:
        is_swapped = any(average.is_swapped for average in self._averages.values())
        thorough = not (self._is_validation_checked or is_swapped)
        self._checks.check("a validation hook", thorough=thorough)
        self._is_validation_checked = True
        yield
        self._checks.accept_changes()

    def _step(self, batches: list[Any]) -> None:
        with self._inputs.unchanged():
            self._compute_and_observe(batches)

    def _compute_and_observe(self, batches: list[Any]) -> None:
        run, trainer, step = self.run, self._trainer, self.run.current_step
        if run.is_warmup_pass:
            self.records.note_warmup_pass()
        self.records.end_postponed_epoch()
        if run.is_warmup_pass or not self.records.is_next(run.current_log_step):
            self.resign()
            self._modes.forget()
            self._may_lack_metrics |= step > 1
            self._own_metrics = {}
            trainer.should_stop = False
        self._logs.discard()
        if not run.is_warmup_pass:
            self._epochs.before_pass(self._position.epoch_of(step))
            self._make_early_saves()
        elif run.id is None:
            self._epochs.reach(self._position.epoch_of(step))
        self._position.before_step(step)
        # A host that has just joined must not take the previous step for one to save.
        self.checkpoints.note_latest_save(step - 1)
        self._checks.accept_changes()
        self._losses, self._microbatches = [], len(batches)
        self._tallies.begin_pass(is_warmup=run.is_warmup_pass)
        try:
            with self._after_commit, self.records.observing(), closing(by_place(batches)) as placed:
                with self._counts.in_pass():
                    for place, batch in placed:
                        self._train_on(batch, step, place)
                self._observe(step, _MicroBatches([], ends_epoch=self._position.ends_epoch(step)))
        except _NothingToObserve:
            self._counts.take_back()
        except StopIteration:
            raise _skipped_batch() from None
        finally:
            self._module._current_fx_name = None
        if not run.is_main_group:
            trainer.should_stop = False
        self.stop_if_asked()

    def _make_early_saves(self) -> None:
        while self._early_saves:
            if self.run.current_log_step == self.run.current_step == 1 and self.run.group == 0:
                with self.run.evaluating(math.inf):
                    self.records.save(*self._early_saves[0])
            del self._early_saves[0]

    def _train_on(self, batch: Any, step: int, place: Place) -> None:
        """An absent group's micro-batch gets the `batch_idx` that it would have had there."""
        loop = self._fit.epoch_loop
        ends_epoch = self._position.ends_epoch(step) and place.nth == self._data.accumulation - 1
        self._position.before_batch(step, place.nth)
        with self._logs.in_microbatch(place), ExitStack() as changes:
            if self._losses:
                optimization = loop.automatic_optimization
                changes.enter_context(replaced(optimization, "_make_zero_grad_fn", lambda *_: None))
            if not place.is_own:
                changes.enter_context(replaced(loop, "_should_accumulate", lambda: True))
            loop.advance(_MicroBatches([batch], ends_epoch=ends_epoch))

    def stop_if_asked(self) -> None:
        if self.run.is_main_group and self._is_stopping():
            self.run.stop()

    def _observe(self, step: int, fetcher: _MicroBatches) -> None:
        trainer, loop = self._trainer, self._fit.epoch_loop
        self._steps_observed += 1
        self._checks.check("on_train_batch_end", thorough=self._steps_observed <= _THOROUGH_STEPS)
        has_logged = trainer._logger_connector.should_update_logs
        validates = loop._should_check_val_fx(fetcher)
        self._own_step = {step: (dict(trainer._logger_connector._callback_metrics), validates)}
        if validates:
            self._validate(fetcher)
            self._may_lack_metrics = False
        else:
            loop.on_advance_end(fetcher)
        is_last = fetcher.done or step == self._last_step
        ends_epoch = is_last or self._is_stopping()
        if is_last and not self.run.is_main_group:
            self.records.postponed = partial(self._end_postponed_epoch, step)
        elif ends_epoch:
            self.records.postponed = None
            with self.run.evaluating():
                if not validates:
                    self._note(validates=False)
                self._end_epoch()
        if validates or ends_epoch:
            self._own_metrics = {step: dict(trainer._logger_connector._callback_metrics)}
        if self.run.is_main_group and ends_epoch:
            self._observed = step
        if self.run.is_main:
            records = fingerprint(self.save_records() | {"metrics": None})
            has_news = has_logged or self.records.is_midway or records != self._recorded
            if has_news or validates or ends_epoch:
                with self.run.evaluating():
                    self.records.write(keep=validates or ends_epoch)
            self._recorded = records

    def _end_epoch(self) -> None:
        lenient = self.checkpoints.tolerating_missing_metrics
        with lenient() if self._may_lack_metrics else nullcontext():
            self._fit.on_advance_end()
        self._checks.check("on_train_epoch_end", thorough=True)

    def _end_postponed_epoch(self, step: int) -> None:
        self._position.after_batch(step)
        self._checks.accept_changes()
        was_running, self.is_running = self.is_running, True
        with self.run.evaluating(), self._logs.passing_on():
            self._end_epoch()
        self.is_running, self._trainer.should_stop = was_running, False

    def _note(self, *, validates: bool) -> None:
        self.records.note({"should_stop": bool(self._trainer.should_stop), "validates": validates})

    def _validate(self, fetcher: _MicroBatches) -> None:
        trainer, loop = self._trainer, self._fit.epoch_loop
        self._is_validation_checked = False
        try:
            with self.run.evaluating(), ExitStack() as marked, ExitStack() as batches:
                # The validation loads batches, except in its hooks before and after them.
                for name in "run", "on_run_start", "on_run_end":
                    call = self._inputs.loading(name == "run")(getattr(loop.val_loop, name))
                    marked.enter_context(replaced(loop.val_loop, name, call))
                on_run_end = loop.val_loop.on_run_end

                def end_batches() -> Any:
                    batches.close()
                    return on_run_end()

                marked.enter_context(replaced(loop.val_loop, "on_run_end", end_batches))
                shared_step = self._validation.step
                marked.enter_context(replaced(loop.val_loop, "_evaluation_step", shared_step))
                self._note(validates=True)
                batches.enter_context(self.records.repeatable())
                loop.on_advance_end(fetcher)
        finally:
            if trainer.validating:  # A rank was lost, and this process goes on without it.
                trainer._logger_connector.reset_results()
                loop.val_loop._module_mode.restore(self._module)
                trainer.training = True
        self._checks.check("a validation hook", thorough=True)

    def _is_stopping(self) -> bool:
        return bool(self._trainer.should_stop and self._fit._can_stop_early)

    def _before_update(self, optimizer: Any, *_: object) -> None:
        """Calls `on_before_optimizer_step` and clips, now that the gradient is the average."""
        self._logs.discard()
        self._position.before_update(self._progress["step"] + 1)
        if not self.run.is_main:
            self.resign()
        if self._clip_norm is None:
            with self._inputs.unchanged():
                self._trainer.precision_plugin._after_closure(self._module, optimizer)

    def _commit(self, commit: Commit) -> None:
        with self._inputs.unchanged():
            self._advance(commit)
        self._gradients.keep(self.run)

    def _advance(self, commit: Commit) -> None:
        step = self._progress["step"] = commit.step
        note_rewind(self._progress, commit)
        self._position.after_update(step)
        ends_epoch = self._position.ends_epoch(step)
        self._step_schedulers("step", update_plateau_schedulers=False)
        if ends_epoch:
            self._step_schedulers("epoch", update_plateau_schedulers=False)
        outputs = {"loss": torch.tensor(commit.loss)}
        self._call_at_commit("on_train_batch_end", outputs, None, self._fit.batch_idx)
        if ends_epoch:
            self._call_at_commit("on_train_epoch_end")
        if ends_epoch and step != self._last_step:
            self._position.before_step(step + 1)
            self._call_at_commit("on_train_epoch_start")

    def _call_at_commit(self, hook: str, *args: Any) -> None:
        trainer, module = self._trainer, self._module
        # `self.log` takes its defaults from the name of the hook.
        named = replaced(module, "_current_fx_name", hook)
        with deferring(False), named, self._modes.allowing_changes():
            for callback in trainer.callbacks:
                if runs_at_commit(callback, hook):
                    getattr(callback, hook)(trainer, module, *args)
            if runs_at_commit(module, hook):
                getattr(module, hook)(*args)

    def _begin_epoch(self, epoch: int) -> None:
        self._logs.discard()
        self._trainer._logger_connector.reset_results()
        self._position.before_epoch(epoch)
        step = self._progress["step"]
        is_late = step > 0 and epoch <= self._position.epoch_of(step)
        with (
            self._modes.allowing_changes(),
            replaced(self, "_is_late", is_late),
            self._as_a_start_hook() if self.run.is_warmup_pass else nullcontext(),
        ):
            self._fit.on_advance_start()
        self._inputs.check()

    @contextmanager
    def _as_a_start_hook(self) -> Iterator[None]:
        self._set_main(self._start.is_main)
        try:
            with replaced(self, "is_running", False):
                yield
            # Its election reopens the logs, and would drop what they have not written.
            for logger in self._trainer.loggers if self._start.is_main else ():
                logger.save()
        finally:
            self._set_main(False)

    def resign(self) -> None:
        self._was_main = False
        self._set_main(False)

    def _elect_between_steps(self) -> None:
        self._position.after_batch(self._progress["step"])
        self._elect(self.run.is_main)

    def _elect(self, is_main: bool) -> None:
        trainer, is_new = self._trainer, is_main and not self._was_main
        self._was_main = is_main
        self._set_main(is_main)
        if not is_new:
            return
        with self.run.evaluating(math.inf), self._inputs.loading():
            logs.reopen(trainer)
            if self._was_elected:
                return
            self._was_elected = True
            if trainer.enable_autolog_hparams:
                _log_hyperparams(trainer)
            self._repeat_start_hooks()

    def _repeat_start_hooks(self) -> None:
        """Callbacks open their logs there if they are on the main process, which this was not."""
        calls = self._start_hooks.to_repeat(self._observers, is_sharded=self.run.adapter.is_sharded)
        if not calls:
            return
        counted = self.save_records()
        with (
            replaced(self._trainer, "save_checkpoint", lambda *_, **__: None),
            replaced(self._module, "log", lambda *_, **__: None),
            self._start_hooks.undoing_changes(self.run) as call,
        ):
            for hook in calls:
                call(hook)
        self.load_records(counted)

    def save_records(self) -> dict[str, Any]:
        trainer = self._trainer
        own = {
            "callbacks": {each.state_key: each.state_dict() for each in self._observers},
            "metrics": dict(trainer._logger_connector._callback_metrics),
            # Any other stop is in the run's log, and no longer holds once the run is reopened.
            "waits_to_stop": trainer.should_stop and not self._is_stopping(),
            "observed": self._observed,
        }
        return self._folders.save() | self.checkpoints.save_records() | own

    def load_records(self, records: dict[str, Any]) -> None:
        trainer = self._trainer
        self._folders.load(records)
        trainer.should_stop |= records.get("waits_to_stop", False)
        self._loaded_metrics = records.get("metrics", {})
        trainer._logger_connector._callback_metrics.update(self._loaded_metrics)
        self._observed = records.get("observed", 0)
        for callback in (it for it in self._observers if not isinstance(it, ModelCheckpoint)):
            if saved := records["callbacks"].get(callback.state_key):
                if isinstance(callback, EarlyStopping):
                    saved = saved | {"patience": callback.patience}
                callback.load_state_dict(saved)
        self.checkpoints.load_records(records)

    def recall(self, step: int, kept: dict[str, Any], latest: Callable[[], dict[str, Any]]) -> None:
        records = self.save_records() | kept | {"waits_to_stop": False}
        self._trainer._logger_connector._callback_metrics.clear()
        self.load_records(records)

    def forget_after(self, step: int) -> None:
        self._observed = 0
        self._trainer._logger_connector._callback_metrics = dict(self._loaded_metrics)
        self.checkpoints.forget_abandoned()


def _has_commit_hook(callback: Callback | LightningModule) -> bool:
    is_marked = any(runs_at_commit(callback, hook) for hook in _MAY_RUN_AT_COMMIT)
    base = Callback if isinstance(callback, Callback) else LightningModule
    return is_marked or overrides(callback, base, "on_before_optimizer_step")


def _skipped_batch() -> Exception:
    return refusal(
        "a batch was skipped, by a training_step that returned None or an on_train_batch_start "
        "that returned -1, but every group must hand in a gradient",
        "return a loss of zero for such a batch, and use trainer.should_stop to end training",
    )
