"""Drives a Hugging Face `Trainer` from a Spareline run.

A step has three parts. The *pass* computes a gradient, and may be thrown away or repeated. The
*commit* changes the state, on every host. *After the commit*, the hosts that computed the step call
the callbacks, and the main group logs, evaluates and saves.
"""

import logging
import math
import os
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext
from copy import deepcopy
from functools import partial
from operator import attrgetter
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn
from transformers import DefaultFlowCallback, TrainerCallback, TrainerControl
from transformers.trainer_callback import ExportableState
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR

from spareline import Commit, Run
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
from spareline.integrations.huggingface.arguments import check_prepared
from spareline.integrations.huggingface.evaluation import SharedLoss
from spareline.integrations.huggingface.exported import Exported
from spareline.integrations.inputs import Inputs
from spareline.integrations.kept_files import keeping_files
from spareline.integrations.records import Records
from spareline.integrations.repeats import marks_of, undoing_changes
from spareline.integrations.start import Start
from spareline.integrations.step_ends import StepEnds
from spareline.integrations.tallies import Tallies
from spareline.state.extras import Counters

_MAY_RUN_AT_COMMIT = ("on_step_end", "on_epoch_end", "on_epoch_begin")
# These need the averaged gradient, which exists only inside the commit.
_OPTIMIZER_HOOKS = ("on_pre_optimizer_step", "on_optimizer_step")
_BEST = ("best_metric", "best_global_step", "best_model_checkpoint")
_REQUESTS = ("should_evaluate", "should_save", "should_training_stop")
_RECORDED_TRAINER = ("_total_loss_scalar", "_globalstep_last_logged")
# The script's code in these can reach the gradient, so the variables that it reads are watched.
_IN_A_PASS = ("on_step_begin", "get_batch_samples", "training_step", "compute_loss")
_READ_ONCE = (
    "model_wrapped",
    "optimizer",
    "lr_scheduler",
    "args.gradient_accumulation_steps",
    "args.max_grad_norm",
    "state.max_steps",
)
# A hook that changes the weights in every step shows itself at once.
_THOROUGH_STEPS = 2

_log = logging.getLogger(__name__)


class Loop:
    NOT_REWOUND: tuple[str, ...] = ("log_history", "trainer", "logged_totals", "observed")

    def __init__(
        self,
        trainer: Any,
        model: nn.Module,
        options: Mapping[str, Any],
        set_main: Callable[[bool], None],
        reporters: list[TrainerCallback],
        start: Start,
        *,
        began_as_main: bool,
    ) -> None:
        self._trainer, self._model, self._options = trainer, model, options
        self._set_main, self._reporters = set_main, reporters
        self._args, self._state, self._handler = (
            trainer.args,
            trainer.state,
            trainer.callback_handler,
        )
        self._data: TrainingData = options["train_dataloader"]
        self._steps_per_epoch: int = options["num_update_steps_per_epoch"]
        optimizer = getattr(trainer.optimizer, "optimizer", trainer.optimizer)
        check_prepared(trainer, optimizer, self._data)

        callbacks = self._handler.callbacks
        for callback in callbacks:
            check_marked_hooks(callback, _MAY_RUN_AT_COMMIT)
        self._committers = [each for each in callbacks if _has_commit_hook(each)]
        self._observers = [each for each in callbacks if not _has_commit_hook(each)]
        self._first_marks = marks_of(callbacks)
        self._step_ends = StepEnds(callbacks, "on_step_end")
        self._tallies = Tallies([trainer, *self._observers], [*_IN_A_PASS, "on_substep_end"])
        #: Totals over the whole run. They are part of its state, so a spare has them too.
        self._totals = Counters(step=0, loss=0.0, flos=0.0, tokens=0)
        self._learning_rate: float | None = None
        self._start_time: float = options["start_time"]
        self._steps_observed = 0
        #: The latest step whose log, evaluation and save a main group is known to have finished.
        self._observed = 0
        self._began_as_main, self._was_elected = began_as_main, False
        #: Whether the hook that is being called may save. `None` leaves it to the main process.
        self._hook_saves: bool | None = None
        #: For each step that logged a loss, the sum of all losses until then.
        self._logged_totals: list[tuple[int, float]] = []
        #: The step with which a hook at the start of an epoch has asked to end.
        self._stops_at = 1 if trainer.control.should_training_stop else 0
        #: What the coming evaluation notes for a process that may have to resume it.
        self._place: dict[str, bool] | None = None
        #: The latest step that this process has observed, and what the callbacks asked for in it.
        self._own_requests: dict[int, dict[str, bool]] = {}
        #: The fingerprint of the callbacks' states after the latest step as the main process.
        self._recorded = ""
        self.is_running = self.has_ended = False

        self._call_at_commit("on_epoch_begin")
        if self._committers:
            optimizer.register_step_pre_hook(lambda *_: self._around_update(_OPTIMIZER_HOOKS[0]))
            optimizer.register_step_post_hook(lambda *_: self._around_update(_OPTIMIZER_HOOKS[1]))
        limit = self._args.max_grad_norm
        state = {"lr_scheduler": trainer.lr_scheduler, "totals": self._totals}
        with trainable(model, optimizer, scripts_hooks(callbacks, *_MAY_RUN_AT_COMMIT), start):
            self.run = Run(
                model,
                optimizer,
                state=state | _saved_states(self._committers),
                schedulers=[],
                # The trainer logs the gradient's norm even if it does not clip.
                clip_norm=limit if limit > 0 else math.inf,
                on_step=self._commit,
                partial_updates=not self._committers,
            )
        self.run.adapter.clears_gradients()
        self._checks = HookChecks(self.run, model, self._observers)
        self._checks.watch_variables([trainer, trainer.compute_loss_func, *callbacks], _IN_A_PASS)
        self._checks.watch_settings(
            "label_smoother", getattr(trainer.label_smoother, "__dict__", {})
        )
        settings = {f"trainer.{it}": partial(attrgetter(it), trainer) for it in _READ_ONCE}
        self._inputs = Inputs(self.run, self._data, settings)
        folder, device = self._args.output_dir, self._args.device
        self.records = Records(self.run, self._totals, folder, start.store, device, self)
        self._epochs = EpochStarts(
            self.run,
            self._checks,
            self.records,
            self._begin_epoch,
            self._elect_between_steps,
            hooks=scripts_hooks(callbacks, "on_epoch_begin"),
            steps=(self._steps_per_epoch, self._state.max_steps),
            latest=0,  # The trainer has begun the first epoch itself.
        )
        self.shared_loss = SharedLoss(trainer, self.run)

    def train(self) -> None:
        self.is_running = True
        source = self._data.source(counts_epochs=self._args.max_steps <= 0)
        self.run.train(self._step, source, steps=self._state.max_steps)
        self.is_running = False
        if not self.run.is_main_group:
            self.records.end_postponed_epoch()
            raise RunExit(ExitReason.NOT_MAIN_GROUP)
        self._epochs.catch_up((self._totals["step"] - 1) // self._steps_per_epoch)
        self.records.take_over(self._make_up_for_last_step)
        self.records.end_postponed_epoch()
        self._seek(self._totals["step"])
        if self._totals["step"] % self._steps_per_epoch:
            self._call_at_commit("on_epoch_end")
        self._elect(self.run.is_main)
        self._sync_loss()

    def _make_up_for_last_step(self) -> None:
        """The main process has died in that step's evaluation or save, and no other will follow."""
        step, history = self._totals["step"], self._state.log_history
        if self._observed == step:
            return
        history[:] = [it for it in history if it["step"] != step or not _is_evaluation(it)]
        self._trainer.control.should_training_stop = True
        self._observe(Commit(step, groups=0, loss=math.nan, grad_norm=None), is_repeat=True)

    @contextmanager
    def evaluating(self) -> Iterator[None]:
        self._checks.check("the code before an evaluation", thorough=True)
        is_declared = self.run.adapter.evaluating_depth > 1  # One is that of `_log_evaluate_save`.
        with self.run.evaluating(), self._inputs.loading():
            place, self._place = self._place, None
            if place is not None:
                self.records.note(place | _requests(self._trainer.control))
            with self.records.repeatable(is_declared=is_declared):
                yield
        self._checks.accept_changes()

    def unfinished(self, *, has_seen: bool) -> dict[str, Any] | None:
        step = self._totals["step"]
        is_new = not (has_seen and step in self._own_requests)
        if is_new:
            self._seek(step)
            DefaultFlowCallback().on_step_end(self._args, self._state, usual := TrainerControl())
        requests = _requests(usual) if is_new else self._own_requests[step]
        is_due = requests["should_evaluate"] or requests["should_save"]
        if is_due or self.ends_epoch(step) or self._step_ends.owners:
            return requests | {"has_ended_epoch": False, "is_new": is_new}
        return None

    def resume(self, records: dict[str, Any] | None, place: dict[str, Any]) -> None:
        trainer, step = self._trainer, self._totals["step"]
        with self._inputs.unchanged():
            self._epochs.reach((step - 1) // self._steps_per_epoch)
        if records is not None:
            self.load_records(records)
            self.forget_after(step)  # The former owner may have removed the best one already.
        with self._inputs.unchanged():
            self._seek(step)
            self._elect(self.run.is_main)
            self._checks.accept_changes()
            if records is None and not self.records.cover_latest_step:
                self._tallies.count_again(self.run.current_log_step)
            if place.get("is_new"):
                vars(trainer.control).update(dict.fromkeys(_REQUESTS, False))
                self._end_step_again(None)
            else:
                vars(trainer.control).update({it: place[it] for it in _REQUESTS})
                if records is None and not self.records.cover_latest_step:
                    self._end_step_again(self._step_ends.owners)
            self._checks.check("on_step_end")
            trainer.control.should_log = False
            commit = Commit(step, groups=0, loss=math.nan, grad_norm=None)
            has_ended_epoch = place["has_ended_epoch"]
            self._record(commit, has_news=True, has_ended_epoch=has_ended_epoch, is_repeat=True)

    def _end_step_again(self, callbacks: list[Any] | None) -> None:
        counted = deepcopy(self.save_records()) if self.records.cover_latest_step else None
        stops = self._trainer.control.should_training_stop
        with self._step_ends.repeating(self.run.current_log_step), self._checks.forgiving():
            self._call("on_step_end", callbacks)
        if counted:  # A stop that the first call asked for is in the run's log.
            self.load_records(counted)
            self._trainer.control.should_training_stop = stops

    def move_to(self, folder: Path) -> None:
        self._args.output_dir = str(folder)

    def ends_epoch(self, step: int) -> bool:
        return step % self._steps_per_epoch == 0

    def _step(self, batches: list[Any]) -> None:
        with self._inputs.unchanged():
            self._compute_and_observe(batches)

    def _compute_and_observe(self, batches: list[Any]) -> None:
        run, step = self.run, self.run.current_step
        if run.is_warmup_pass:
            self.records.note_warmup_pass()
        self.records.end_postponed_epoch()
        if run.is_warmup_pass or not self.records.is_next(run.current_log_step):
            self._set_main(False)
        if not run.is_warmup_pass:
            self._epochs.before_pass((step - 1) // self._steps_per_epoch)
        self._seek(step - 1)
        self._trainer.control.should_training_stop = step == self._stops_at
        self._checks.accept_changes()
        self._trainer.accelerator.sync_gradients = len(batches) == 1
        self._tallies.begin_pass(is_warmup=run.is_warmup_pass)
        self._call("on_step_begin")
        self._checks.check("on_step_begin")

        loss, items, stats = self._compute_gradient(batches)
        self._inputs.check()
        self._tallies.end_pass()
        with self._inputs.loading():
            commit = run.step(loss, divide_by=items, stats=stats)
        if commit is None:
            self._tallies.take_back()
        elif self._tallies.adding_to_loaded(self.records.catch_up, commit.log_step):
            self._observe(commit)

    def stop_if_asked(self) -> None:
        is_early = self._totals["step"] < self._state.max_steps
        if self._trainer.control.should_training_stop and is_early and self.run.is_main_group:
            self.run.stop()

    def may_save(self) -> bool:
        is_its_turn = self.run.is_main if self._hook_saves is None else self._hook_saves
        return is_its_turn and not self.run.is_warmup_pass and not self.records.is_passed()

    def resign(self) -> None:
        self._set_main(False)

    def _compute_gradient(self, given: list[Any]) -> tuple[Tensor, Tensor | None, dict[str, Any]]:
        """Returns the arguments of `Run.step`."""
        trainer, args = self._trainer, self._args
        batches, items = trainer.get_batch_samples(iter(given), len(given), args.device)
        trainer.current_gradient_accumulation_steps = len(batches)
        # The trainer divides the loss by this group's tokens, where DDP would use those of all
        # groups. So that division is undone here, and the commit divides by the total.
        is_per_token = items is not None and args.average_tokens_across_devices
        is_per_token = is_per_token and trainer.loss_is_scaled_for_ga is not False
        at_least_one = torch.as_tensor(items).clamp(min=1) if is_per_token else items
        weight = at_least_one if is_per_token else 1
        backward = trainer.accelerator.backward

        def weighted_backward(loss: Tensor, **options: Any) -> None:
            backward(loss * weight, **options)

        loss, flos = torch.zeros((), device=args.device), 0.0
        with replaced(trainer.accelerator, "backward", weighted_backward):
            # In a balanced run, going through `given` seeds the generators for each micro-batch.
            for number, (batch, _) in enumerate(zip(batches, given, strict=False), 1):
                trainer.accelerator.sync_gradients = number == len(batches)
                loss += trainer.training_step(self._model, batch, at_least_one)
                flos += float(trainer.floating_point_ops(batch))
                trainer._track_num_input_tokens(batch)
                if number < len(batches):
                    self._checks.accept_changes()
                    self._call("on_substep_end")
                    self._checks.check("on_substep_end")
        # The trainer has already summed the tokens over the ranks of this group.
        tokens = self._state.num_input_tokens_seen - self._totals["tokens"]
        stats = {"flos": flos, "tokens": tokens if args.process_index == 0 else 0}
        return loss * weight, items if is_per_token else None, stats

    def _around_update(self, hook: str) -> None:
        self._seek(self._totals["step"])
        with self._inputs.unchanged():
            self._call(hook, self._committers)

    def _commit(self, commit: Commit) -> None:
        totals = self._totals
        totals["step"] = commit.step
        note_rewind(totals, commit)
        totals["loss"] += commit.loss
        totals["flos"] += commit.stats["flos"]
        totals["tokens"] += commit.stats["tokens"]
        self._learning_rate = self._trainer._get_learning_rate()
        self._trainer.lr_scheduler.step()
        self._seek(commit.step)
        if not self.run.adapter.is_main_so_far:
            self._set_main(False)
        with self._inputs.unchanged():
            self._call_at_commit("on_step_end")
            if commit.step % self._steps_per_epoch == 0:
                self._call_at_commit("on_epoch_end")
                if commit.step < self._state.max_steps:
                    self._call_at_commit("on_epoch_begin")

    def _observe(self, commit: Commit, *, is_repeat: bool = False) -> None:
        self._seek(commit.step)
        is_first_record = self._elect(self.run.is_main)
        self._checks.accept_changes()
        if is_repeat:
            self._end_step_again(None)
        else:
            end = self._step_ends.begin(commit.log_step)
            self._call("on_step_end")
            end()
        self._steps_observed += 1
        self._checks.check("on_step_end", thorough=self._steps_observed <= _THOROUGH_STEPS)
        self._own_requests = {commit.step: _requests(self._trainer.control)}
        if not self.run.is_main_group:
            self._help_to_evaluate(commit.step)
        with self.records.observing():
            self._record(commit, has_news=is_first_record, is_repeat=is_repeat)

    def _help_to_evaluate(self, step: int) -> None:
        """This group has yet to end the epoch, so it asks only the trainer's own intervals."""
        control = TrainerControl(should_evaluate=self._trainer.control.should_evaluate)
        if self.ends_epoch(step) or step == self._state.max_steps:
            DefaultFlowCallback().on_epoch_end(self._args, self._state, control)
        if control.should_evaluate:
            with self._inputs.loading():
                self.shared_loss.help()
            self._checks.accept_changes()

    def _record(
        self,
        commit: Commit,
        *,
        has_news: bool,
        has_ended_epoch: bool = False,
        is_repeat: bool = False,
    ) -> None:
        trainer = self._trainer
        is_milestone = trainer.control.should_evaluate or trainer.control.should_save
        has_news |= self._log_evaluate_save(commit, has_ended_epoch=has_ended_epoch)
        if trainer.control.should_epoch_stop:
            raise refusal(
                "a callback set should_epoch_stop, but every epoch has the same number of steps",
                "use should_training_stop, or a smaller dataset",
            )
        ends_epoch = self.ends_epoch(commit.step) or commit.step == self._state.max_steps
        if ends_epoch and not self.run.is_main_group:
            self.records.postponed = partial(self._end_epoch, commit.step)
        elif (ends_epoch or trainer.control.should_training_stop) and not has_ended_epoch:
            postponed, self.records.postponed = self.records.postponed, None
            self._end_epoch(commit.step, lacks_lists=is_repeat and postponed is None)
            self._log_evaluate_save(commit, has_ended_epoch=True)
            has_news = is_milestone = True
        self.stop_if_asked()
        if self.run.is_main_group:
            self._observed = commit.step
        if self.run.is_main:
            before, self._recorded = self._recorded, fingerprint(self.save_records()["callbacks"])
            has_news |= before != self._recorded
        if has_news:
            with self.run.evaluating():
                self.records.write(keep=is_milestone)

    def _end_epoch(self, step: int, *, lacks_lists: bool = False) -> None:
        self._seek(step)
        self._checks.accept_changes()
        with self.run.evaluating():
            with self._checks.forgiving() if lacks_lists else nullcontext():
                self._call("on_epoch_end")
            self._checks.check("on_epoch_end", thorough=True)

    def _log_evaluate_save(self, commit: Commit, *, has_ended_epoch: bool) -> bool:
        trainer, options, control = self._trainer, self._options, self._trainer.control
        is_slow = control.should_evaluate or control.should_save
        is_in_charge = self.run.is_main_group and not self.records.is_superseded
        if not (is_in_charge and (is_slow or control.should_log)):
            return False
        self._sync_loss()
        on_log = self._handler.on_log

        def record_and_log(args: Any, state: Any, control: Any, logs: Any, **options: Any) -> Any:
            # If this process died after the loggers had seen a loss, its successor would
            # otherwise count those steps again in the next one.
            if "loss" in logs:
                self._logged_totals.append((commit.step, trainer._total_loss_scalar))
                self.records.write(is_midway=True)
            return on_log(args, state, control, logs, **options)

        place = {"has_ended_epoch": has_ended_epoch} if control.should_evaluate else None
        with (
            self.run.evaluating(),
            replaced(self._handler, "on_log", record_and_log),
            self._only_while_in_charge(self._handler, "call_event"),
            self._only_while_in_charge(trainer, "_save_checkpoint"),
            replaced(self, "_place", place),
            self.shared_loss.leading(),
        ):
            trainer._maybe_log_save_evaluate(
                trainer._tr_loss,
                commit.grad_norm,
                self._model,
                None,
                (commit.step - 1) // self._steps_per_epoch,
                options["ignore_keys_for_eval"],
                self._start_time,
                learning_rate=self._learning_rate,
            )
            self._checks.check("on_log, on_evaluate or on_save", thorough=is_slow)
        return True

    def _only_while_in_charge(self, owner: object, name: str) -> AbstractContextManager[None]:
        """No other group calls these hooks, so they may write without asking who is the main."""
        plain = getattr(owner, name)

        def call(*args: Any, **kwargs: Any) -> Any:
            return self._trainer.control if self.records.is_superseded else plain(*args, **kwargs)

        return replaced(owner, name, call)

    def _elect_between_steps(self) -> None:
        self._seek(self._totals["step"])
        self._elect(self.run.is_main)

    def _elect(self, is_main: bool) -> bool:
        """Returns whether this process has just become the main one for the first time."""
        self._set_main(is_main)
        if not is_main or self._was_elected:
            return False
        self._was_elected = True
        if self._state.global_step > 1:
            # The trainer would divide all of the run's tokens by the age of this process.
            self._start_time = time.time()
            self._trainer._initial_num_input_tokens_seen = self._totals["tokens"]
        # Callbacks open their logs in `on_train_begin`, if they are on the main process. The call
        # must not reset what they have counted since.
        counted = self.save_records()
        with self.run.evaluating(math.inf), self._inputs.loading():
            self._repeat("on_train_begin")
            self._call("on_train_begin", self._reporters)
            if self._state.global_step == 1:
                for logs in self._state.log_history:  # These are from `eval_on_start`.
                    self._log_initial(logs)
        self.load_records(counted)
        if self._state.global_step == 1 and not self.run.adapter.is_sharded:
            self._seek(0)
            for logs in filter(_is_evaluation, self._state.log_history):
                if logs["step"] == 0:
                    self._repeat("on_evaluate", metrics=_without_step(logs))
            self._seek(1)
        self._handler.callbacks += self._reporters
        return True

    def _repeat(self, hook: str, **extra: Any) -> None:
        """Gives the callbacks what the first main process has had. The model has moved on since."""
        callbacks = [it for it in self._observers if overrides(it, TrainerCallback, hook)]
        if self._began_as_main or not callbacks:
            return
        are_known = all(type(it).__module__.startswith("transformers.") for it in callbacks)
        undoing = undoing_changes(self.run, self._model, callbacks, self._first_marks)
        with (
            self.run.evaluating(),
            self._inputs.loading(),
            nullcontext() if are_known else undoing,
            keeping_files(self._trainer.model) as call,
            replaced(self, "_hook_saves", False),
            # The other ranks are not there to gather the weights.
            replaced(self._trainer, "save_model", lambda *_, **__: None),
        ):
            for callback in callbacks:
                call(partial(self._call, hook, [callback], **extra))

    def _log_initial(self, logs: dict[str, Any]) -> None:
        step = self._state.global_step
        self._seek(0)
        self._call("on_log", self._reporters, logs=_without_step(logs))
        self._seek(step)

    def _begin_epoch(self, epoch: int) -> None:
        self._seek(epoch * self._steps_per_epoch)
        self._trainer.control.should_training_stop = False
        # After a restore, no process is the main one until the next commit.
        is_first = self.run.group == 0 and self._args.process_index == 0
        is_its_turn = self.run.is_main or (is_first and not self._steps_observed)
        has_its_weights = self._state.global_step == self._totals["step"]
        with replaced(self, "_hook_saves", is_its_turn and has_its_weights):
            self._call("on_epoch_begin")
        if self._trainer.control.should_training_stop:
            self._stops_at = self._state.global_step + 1

    def _seek(self, step: int) -> None:
        """Sets the trainer's counters to what they are once this step is complete."""
        state = self._state
        state.global_step, state.epoch = step, step / self._steps_per_epoch
        state.num_input_tokens_seen, state.total_flos = self._totals["tokens"], self._totals["flos"]

    def _sync_loss(self) -> None:
        """The trainer logs the sum of the losses since its last log, over the number of steps."""
        trainer = self._trainer
        if (origin := self._totals.get("origin")) and not self._logged_totals:
            trainer._globalstep_last_logged = origin["counters"]["step"]
            trainer._total_loss_scalar = origin["counters"]["loss"]
        trainer._tr_loss.fill_(self._totals["loss"] - trainer._total_loss_scalar)

    def _call(self, hook: str, callbacks: list[Any] | None = None, **extra: Any) -> None:
        trainer, handler = self._trainer, self._handler
        arguments = self._args, self._state, trainer.control
        if callbacks is None:
            trainer.control = getattr(handler, hook)(*arguments)
        else:
            with replaced(handler, "callbacks", callbacks):
                trainer.control = handler.call_event(hook, *arguments, **extra)

    def _call_at_commit(self, hook: str) -> None:
        with deferring(False):
            self._call(hook, [each for each in self._committers if runs_at_commit(each, hook)])

    def save_records(self) -> dict[str, Any]:
        return {
            "state": {name: getattr(self._state, name) for name in _BEST},
            "log_history": self._state.log_history,
            "logged_totals": self._logged_totals,
            "trainer": {name: getattr(self._trainer, name) for name in _RECORDED_TRAINER},
            "callbacks": {k: v.state_dict() for k, v in _saved_states(self._observers).items()},
            "observed": self._observed,
        }

    def load_records(self, records: dict[str, Any]) -> None:
        vars(self._state).update({"log_history": records.get("log_history")} | records["state"])
        vars(self._trainer).update(records["trainer"])
        for name, holder in _saved_states(self._observers).items():
            if name in records["callbacks"]:
                holder.load_state_dict(records["callbacks"][name])
        self._logged_totals = records.get("logged_totals", [])
        self._observed = records.get("observed", 0)

    def recall(self, step: int, kept: dict[str, Any], latest: Callable[[], dict[str, Any]]) -> None:
        history = [it for it in latest().get("log_history", []) if it["step"] <= step]
        self.load_records(self.save_records() | kept | {"log_history": history})

    def forget_after(self, step: int) -> None:
        trainer, state = self._trainer, self._state
        state.log_history = [it for it in state.log_history if it["step"] <= step]
        self._logged_totals = [it for it in self._logged_totals if it[0] <= step]
        latest = max(self._logged_totals, default=(0, 0.0))
        trainer._globalstep_last_logged, trainer._total_loss_scalar = latest
        self._observed = 0
        if (best := state.best_model_checkpoint) and not self.records.has(best):
            _log.warning("an abandoned step has removed %s, so the best of the rest counts", best)
            vars(state).update(dict.fromkeys(_BEST))
            self._find_best()

    def _find_best(self) -> None:
        key = f"eval_{self._args.metric_for_best_model.removeprefix('eval_')}"
        saved = [
            (line[key], line["step"], path)
            for line in self._state.log_history
            if key in line and not math.isnan(line[key])
            if self.records.has(path := self.checkpoint_path(line["step"]))
        ]
        if saved:
            best = (max if self._args.greater_is_better else min)(saved, key=lambda it: it[0])
            vars(self._state).update(zip(_BEST, best, strict=True))

    def checkpoint_path(self, step: int) -> str:
        return os.path.join(self._trainer._get_output_dir(None), f"{PREFIX_CHECKPOINT_DIR}-{step}")


def _saved_states(callbacks: list[Any]) -> dict[str, Any]:
    states: dict[str, Any] = {}
    for index, callback in enumerate(callbacks):
        name = f"{type(callback).__name__}[{index}]"
        if hasattr(callback, "state_dict"):
            states[name] = callback
        elif isinstance(callback, ExportableState):
            states[name] = Exported(callback, only_attributes=_has_commit_hook(callback))
    return states


def _requests(control: TrainerControl) -> dict[str, bool]:
    return {it: bool(getattr(control, it)) for it in _REQUESTS}


def _without_step(line: Mapping[str, Any]) -> dict[str, Any]:
    return {key: value for key, value in line.items() if key != "step"}


def _is_evaluation(line: Mapping[str, Any]) -> bool:
    return any(key.startswith("eval_") and key.endswith("_runtime") for key in line)


def _has_commit_hook(callback: object) -> bool:
    return any(runs_at_commit(callback, hook) for hook in _MAY_RUN_AT_COMMIT) or any(
        overrides(callback, TrainerCallback, hook) for hook in _OPTIMIZER_HOOKS
    )
