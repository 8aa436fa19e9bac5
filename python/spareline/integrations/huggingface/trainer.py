"""The Hugging Face `Trainer`, with Spareline's loop in place of its own."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import transformers

from spareline import Run
from spareline.errors import refusal
from spareline.integrations.batches import TrainingData
from spareline.integrations.hooks import deferring, replaced
from spareline.integrations.huggingface.arguments import check_arguments, check_overrides
from spareline.integrations.huggingface.checkpoints import saving_through
from spareline.integrations.huggingface.loop import Loop
from spareline.integrations.records import has_records
from spareline.world import data_parallel_size

_log = logging.getLogger(__name__)


class Trainer(transformers.Trainer):
    """Trains as one host of a Spareline run.

    To combine it with another subclass, list it first: `class Ours(Trainer, Seq2SeqTrainer)`.
    `train` returns in only one group. In every other process it raises `spareline.RunExit`.
    """

    _loop: Loop | None = None
    #: Whether this process logs and saves. `None` outside training, when its rank decides.
    _is_main: bool | None = None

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
        with (
            self._electing(),
            deferring(),
            replaced(self, "get_train_dataloader", load),
            replaced(self.callback_handler, "on_step_begin", self._begin_step),
        ):
            return super().train(None, None, *a, **k)

    def get_total_train_batch_size(self, args: Any) -> int:
        ranks = self._data_parallel_ranks()
        return super().get_total_train_batch_size(args) // ranks * data_parallel_size((0, ranks))

    def is_world_process_zero(self) -> bool:
        return super().is_world_process_zero() if self._is_main is None else self._is_main

    def is_local_process_zero(self) -> bool:
        return self.is_world_process_zero()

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
        self._loop = Loop(self, model, options, self._set_main, self._reporters)
        with saving_through(self._loop):
            self._loop.train()
        self.control.should_training_stop = True

    def _begin_step(self, *arguments: Any) -> Any:
        if self._loop is None:
            raise refusal(
                "the trainer's _inner_training_loop or _run_epoch has a loop of its own, in which "
                "each process would train alone",
                "override training_step or compute_loss, or write the loop with spareline.Run",
            )
        return type(self.callback_handler).on_step_begin(self.callback_handler, *arguments)

    def _set_main(self, is_main: bool) -> None:
        self._is_main = is_main
        self.state.is_world_process_zero = self.state.is_local_process_zero = is_main

    @contextmanager
    def _electing(self) -> Iterator[None]:
        """Holds back the callbacks that open a log, until this process is the one that logs."""
        callbacks = self.callback_handler.callbacks
        self._reporters = [each for each in callbacks if _is_reporter(each)]
        callbacks[:] = [each for each in callbacks if not _is_reporter(each)]
        self._is_main = False
        yield
        self._is_main = None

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
