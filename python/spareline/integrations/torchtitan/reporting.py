"""Metrics, validation and profiles, from whichever processes are elected for a step."""

import os
from collections.abc import Mapping
from dataclasses import replace
from typing import Any

from torchtitan.observability.metrics import BaseLogger, MetricsProcessor
from torchtitan.observability.profiler import Profiler
from torchtitan.trainer import Trainer
from torchtitan.training_engine import TrainingEngine

from spareline import Commit, Run
from spareline.integrations.hooks import overrides
from spareline.integrations.torchtitan.validation import validate


def without_writers(config: MetricsProcessor.Config) -> MetricsProcessor.Config:
    """torchtitan would open TensorBoard and Weights & Biases at once, and in every group."""
    return replace(config, enable_tensorboard=False, enable_wandb=False)


class Reporter:
    """One rank of the main group logs. That moves when the group fails."""

    def __init__(
        self, trainer: Trainer, run: Run, recipe: Trainer.Config, *, is_logging_rank: bool
    ) -> None:
        self._trainer, self._run, self._recipe = trainer, run, recipe
        self._processor = trainer.metrics_processor
        self._is_logging_rank = is_logging_rank or recipe.metrics.save_for_all_ranks
        #: The step that this host last took part in.
        self._step: int | None = None
        self._has_writers = False

    def begin_step(self, tokens: int, loading_s: list[float]) -> None:
        """Throughput is measured from the last log, but never across steps that were sat out."""
        processor, previous = self._processor, self._run.current_step - 1
        if previous != self._step or previous == processor.step_last_log:
            processor.reset()
            processor.step_last_log = previous
        processor.ntokens_since_last_log += tokens
        # A step that is redone loads nothing, and torchtitan divides by the number of entries.
        processor.data_loading_times += loading_s or [0.0]

    def should_log(self, step: int) -> bool:
        return bool(self._processor.should_log(step))

    def log(self, commit: Commit, max_loss: float, extra: Mapping[str, Any]) -> None:
        self._follow_election()
        # A subclass may call collectives. It writes nothing on the other ranks.
        is_own = overrides(self._processor, MetricsProcessor, "log")
        if self._has_writers or (is_own and self._run.is_main_group):
            self._processor.log(commit.step, commit.loss, max_loss, commit.grad_norm, extra)
        self._processor.step_last_log = commit.step

    def end_step(self, step: int, groups: int) -> None:
        trainer = self._trainer
        self._profile(step)
        self._step = step
        if self._recipe.validator is not None and trainer.validator.should_validate(step):
            self._follow_election()
            validate(trainer, self._run, step, groups)

    def _follow_election(self) -> None:
        is_elected = self._is_logging_rank and self._run.is_main_group
        if is_elected != self._has_writers:
            # Weights & Biases takes seconds to start and to finish.
            with self._run.evaluating():
                self._processor.logger.close()
                self._processor.logger = self._open_writers() if is_elected else BaseLogger()
            self._has_writers = is_elected

    def _open_writers(self) -> BaseLogger:
        recipe, engine = self._recipe, self._trainer.engine
        return recipe.metrics.build(
            parallelism_context=engine.parallelism_context,
            device_memory_monitor=engine.device_memory_monitor,
            dump_folder=recipe.dump_folder,
            pp_schedule=recipe.parallelism.pipeline_parallel_schedule,
            config_dict=recipe.to_dict(),
        ).logger

    def _profile(self, step: int) -> None:
        """The profiler counts steps by itself, so it starts again after steps that were sat out."""
        engine, config = self._trainer.engine, self._recipe.profiler
        is_own = type(config) is not Profiler.Config or any(
            overrides(engine, TrainingEngine, name) for name in ("start_profiler", "step_profiler")
        )
        if not (config.enable_profiling or config.enable_memory_snapshot or is_own):
            return
        with self._run.evaluating():
            if self._step == step - 1:
                engine.step_profiler()
            else:
                engine.close_profiler()
                engine.num_completed_steps = step
                engine.output_dir = os.path.join(self._recipe.dump_folder, f"g{self._run.group}")
                engine.start_profiler()
