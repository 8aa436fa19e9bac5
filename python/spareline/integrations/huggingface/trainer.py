"""The Hugging Face `Trainer`, with Spareline's loop in place of its own."""

import logging
from contextlib import AbstractContextManager, ExitStack
from copy import copy
from functools import partial, wraps
from pathlib import Path
from typing import Any
from unittest.mock import patch

import transformers

from spareline import Run
from spareline.errors import refusal
from spareline.integrations.batches import TrainingData
from spareline.integrations.first_weights import check_borrowers
from spareline.integrations.hooks import deferring, replaced, scripts_hooks
from spareline.integrations.huggingface.arguments import check_arguments, check_overrides
from spareline.integrations.huggingface.checkpoints import replace_model, saving_through
from spareline.integrations.huggingface.early_hooks import EarlyHooks
from spareline.integrations.huggingface.loop import Loop
from spareline.integrations.kept_files import keeping_files
from spareline.integrations.records import has_records
from spareline.integrations.start import Start
from spareline.world import data_parallel_size

_MAIN_GROUP_HOOKS = ("on_log", "on_evaluate", "on_save")

_log = logging.getLogger(__name__)


class Trainer(transformers.Trainer):
    """Trains as one host of a Spareline run.

    To combine it with another subclass, list it first: `class Ours(Trainer, Seq2SeqTrainer)`.
    `train` returns in only one group. In every other process it raises `spareline.RunExit`.
    """

    _loop: Loop | None = None
    #: Whether this process logs and saves. `None` before the loop, when `_start` decides.
    _is_main: bool | None = None
    _start: Start | None = None
    #: Whether the loop has ended, and has left the files to another group.
    _has_left = False

    @wraps(transformers.Trainer.__init__)  # type: ignore[misc]
    def __init__(self, *args: Any, **kwargs: Any) -> None:
        # Any group may become the main one, so each rank 0 prepares for that, as for the Hub.
        super().__init__(*args, **kwargs)
        self._start, self._first_weights = Start(), ExitStack()
        self._start.elect(self.args.output_dir or "")
        self._show_who_is_main()
        vars(self.callback_handler)["call_event"] = self._call_event

    @property
    def run(self) -> Run:
        """The Spareline run, during training. A slow callback needs its `evaluating()`."""
        if self._loop is None:
            raise refusal("training has not begun", "use `trainer.run` inside a callback")
        return self._loop.run

    def create_accelerator_and_postprocess(self) -> None:
        check_arguments(self.args)
        super().create_accelerator_and_postprocess()
        # This flag only leaves out the DistributedDataParallel wrapper. FSDP2 takes another path.
        prepare = partial(self.accelerator.prepare_model, evaluation_mode=True)
        vars(self.accelerator)["prepare_model"] = prepare

    def train(
        self, resume_from_checkpoint: Any = None, trial: Any = None, *a: Any, **k: Any
    ) -> Any:
        if resume_from_checkpoint:
            self._check_is_own(resume_from_checkpoint)
        if trial is not None or self._loop is not None:
            raise refusal(
                "a process can train only once, so it cannot run a hyperparameter_search either",
                "start one run for each training",
            )
        load = partial(self._get_training_data, self.get_train_dataloader)
        check_overrides(self, Trainer)
        self._hold_back_reporters()
        with (
            self._saving_only_if_main(),
            deferring(),
            self._first_weights,
            replaced(self, "get_train_dataloader", load),
            replaced(self.callback_handler, "on_step_begin", self._begin_step),
        ):
            return super().train(None, None, *a, **k)

    def get_total_train_batch_size(self, args: Any) -> int:
        ranks = self._data_parallel_ranks()
        return super().get_total_train_batch_size(args) // ranks * data_parallel_size((0, ranks))

    def is_world_process_zero(self) -> bool:
        if self._is_main is not None:
            return self._is_main
        return super().is_world_process_zero() and (self._start is None or self._start.is_main)

    def is_local_process_zero(self) -> bool:
        return self.is_world_process_zero()

    def save_model(self, output_dir: str | None = None, *args: Any, **kwargs: Any) -> None:
        """The ranks of a sharded model gather its weights together, whether or not one writes."""
        if self._has_left:
            _log.warning("save_model() writes nothing here, since this is not the main group")
        elif self._may_save() or self.args.world_size > 1:
            with self._saving_only_if_main():
                super().save_model(output_dir, *args, **kwargs)

    def _save(self, output_dir: str | None = None, state_dict: Any = None) -> None:
        write = partial(super()._save, state_dict=state_dict)
        if not self._may_save():
            return write(output_dir)
        folder = Path(output_dir or self.args.output_dir or "")
        return replace_model(folder, write, self._may_save, is_alone=self._loop is not None)

    def evaluate(self, *args: Any, **kwargs: Any) -> Any:
        # Outside `train`, this call would yet have to shard the model.
        is_built = self.is_in_train or self.args.world_size == 1
        if self._loop is not None or self._start is None or self.model is None or not is_built:
            return super().evaluate(*args, **kwargs)
        with self._start.with_first_weights(self.model):
            return super().evaluate(*args, **kwargs)

    def evaluation_loop(self, dataloader: Any, *args: Any, **kwargs: Any) -> Any:
        alone = partial(super().evaluation_loop, dataloader, *args, **kwargs)
        if (loop := self._loop) is None or not loop.is_running:
            return alone()
        with loop.evaluating():
            prefix = kwargs.get("metric_key_prefix", "")
            return loop.shared_loss.output(dataloader, prefix) or alone()

    def _check_is_own(self, checkpoint: Any) -> None:
        """With `get_last_checkpoint`, a restarted process asks for one that this run has written.

        To ignore anybody else's would silently train from the beginning.
        """
        folder = Path(self.args.output_dir or "").resolve()
        is_inside = checkpoint is True or Path(checkpoint).resolve().parent == folder
        if not (is_inside and has_records(folder)):
            raise refusal(
                "resume_from_checkpoint is not supported: Spareline restores its own checkpoints",
                "remove it: starting the same run again resumes it; to begin a run from those "
                "weights, load them with from_pretrained",
            )
        _log.warning("resume_from_checkpoint is ignored: Spareline restores its own checkpoints")

    def _run_epoch(self, *_: Any, model: Any = None, **options: Any) -> None:
        """Runs all epochs, because a host may join in any of them."""
        assert self._start is not None
        self._first_weights.close()
        self._start.let_main_join_first()
        began_as_main = self.is_world_process_zero()
        self._set_main(False)
        self._loop = Loop(
            self,
            model,
            options,
            self._set_main,
            self._reporters,
            self._start,
            began_as_main=began_as_main,
        )
        try:
            with saving_through(self._loop):
                self._loop.train()
        except BaseException as error:
            self._has_left = not self._loop.records.is_in_charge_after(error)
            self._set_main(self.args.process_index == 0 and not self._has_left)
            raise
        finally:
            self._loop.has_ended = True
        self.control.should_training_stop = True

    def _call_event(self, hook: str, args: Any, state: Any, control: Any, **kwargs: Any) -> Any:
        handler: Any = self.callback_handler
        with ExitStack() as around:
            if self._loop is None:
                self._show_who_is_main()
                if hook == "on_train_begin":
                    self._lend_first_weights()
            is_early = self._loop is None and hook in _MAIN_GROUP_HOOKS
            # A sharded model may be saved with collectives, which a new rank must repeat.
            if is_early and args.world_size == 1:
                assert self._start is not None
                handler, hooks = copy(handler), scripts_hooks(handler.callbacks, hook)
                early = EarlyHooks(self, self._start, hook, hooks)
                if self.state.is_world_process_zero:
                    around.enter_context(early.noting())
                else:
                    called = [it for it in handler.callbacks if not _is_reporter(it)]
                    if early.follow():
                        called = [it for it in called if not scripts_hooks([it], hook)]
                    handler.callbacks = called
                    around.enter_context(keeping_files(handler.model, opens_logs=False))
            elif is_early and self._start is not None and self._start.is_late:
                around.enter_context(keeping_files(None, opens_logs=False))
            return type(handler).call_event(handler, hook, args, state, control, **kwargs)

    def _lend_first_weights(self) -> None:
        assert self._start is not None and self.model is not None
        check_borrowers(self.model)
        callbacks = (it for it in self.callback_handler.callbacks if not _is_reporter(it))
        if scripts_hooks(callbacks, "on_train_begin", "on_epoch_begin"):
            self._first_weights.enter_context(self._start.hooks_with_first_weights(self.model))

    def _may_save(self) -> bool:
        if self._loop is None or self._loop.has_ended:
            return self.is_world_process_zero()
        return self._loop.may_save()

    def _saving_only_if_main(self) -> AbstractContextManager[object]:
        """The arguments are pickled with each checkpoint, so only their class can be changed."""
        return patch.object(type(self.args), "should_save", property(lambda _: self._may_save()))

    def _begin_step(self, *arguments: Any) -> Any:
        if self._loop is None:
            raise refusal(
                "the trainer's _inner_training_loop or _run_epoch has a loop of its own, in which "
                "each process would train alone",
                "override training_step or compute_loss, or write the loop with spareline.Run",
            )
        return type(self.callback_handler).on_step_begin(self.callback_handler, *arguments)

    def _set_main(self, is_main: bool) -> None:
        assert self._start is not None
        self._is_main = is_main
        self._start.pass_on(is_main)
        self._show_who_is_main()

    def _show_who_is_main(self) -> None:
        state = self.state
        state.is_world_process_zero = state.is_local_process_zero = self.is_world_process_zero()

    def _hold_back_reporters(self) -> None:
        """Holds back the callbacks that open a log, until this process is the one that logs."""
        callbacks = self.callback_handler.callbacks
        self._reporters = [each for each in callbacks if _is_reporter(each)]
        callbacks[:] = [each for each in callbacks if not _is_reporter(each)]

    def _get_training_data(self, get_loader: Any) -> TrainingData:
        with replaced(self.accelerator, "prepare_data_loader", lambda loader, **_: loader):
            loader = get_loader()
        accumulation = self.args.gradient_accumulation_steps
        return TrainingData(loader, accumulation=accumulation, ranks=self._data_parallel_ranks())

    def _data_parallel_ranks(self) -> int:
        return int(self.args.world_size // self.get_tp_size())


def _is_reporter(callback: object) -> bool:
    return isinstance(callback, transformers.ProgressCallback) or any(
        base.__module__.startswith("transformers.integrations") for base in type(callback).__mro__
    )
