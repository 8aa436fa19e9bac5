"""Validates on the samples that plain torchtitan would give to all groups."""

from collections.abc import Callable, Generator, Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import islice
from typing import Any

from torchtitan.components.data.loader import BaseDataLoader
from torchtitan.components.data.types import TrainingMicrobatch
from torchtitan.components.validator import Validator
from torchtitan.config import Configurable
from torchtitan.trainer import Trainer

from spareline import Run
from spareline.integrations.hooks import replaced


def validate(trainer: Trainer, run: Run, step: int, groups: int) -> None:
    """The groups share torchtitan's own validation. A subclass's may give more than a loss."""
    validator, processor = trainer.validator, trainer.metrics_processor
    if type(validator) is Validator and validator.config.steps > 0:
        processor.reset()
        total = run.adapter.share_evaluation("validation", lambda *it: _share(trainer, step, *it))
        processor.step_last_log = step
        if total is not None and run.is_main_group:
            with run.evaluating():
                processor.log_validation(loss=total["loss"] / total["tokens"], step=step)
    elif run.is_main_group:
        rank, ranks = validator.dp_rank, validator.dp_world_size
        with run.evaluating():
            _validate_shards(trainer, step, range(rank, groups * ranks, ranks), groups * ranks)


def validate_briefly(trainer: Trainer) -> None:
    """One batch, whose loss is not logged."""
    validator = trainer.validator
    with (
        replaced(validator, "config", replace(validator.config, steps=1)),
        replaced(trainer.metrics_processor, "log_validation", lambda **_: None),
    ):
        validator.validate(trainer.engine.model_parts, 0)


def _share(trainer: Trainer, step: int, index: int, count: int) -> dict[str, float]:
    """The validator gives the mean loss of the group, and each rank weighs that by its tokens."""
    logged: dict[str, float] = {}
    with replaced(trainer.metrics_processor, "log_validation", logged.update):
        tokens = _validate_shards(trainer, step, [index], count)
    has_loss = trainer.engine.pp_has_last_stage
    return {"loss": logged["loss"] * tokens, "tokens": tokens} if has_loss else {}


def _validate_shards(trainer: Trainer, step: int, shards: Sequence[int], count: int) -> int:
    """Returns the number of tokens that this rank has read, if the validation has a length."""
    validator, tokens = trainer.validator, list[int]()
    config, loader = validator.config, validator.dl_config
    if config.steps > 0:
        loader = _ShardsInTurn.Config(
            loader=loader,
            shards=shards,
            count=count,
            microbatches=config.steps * trainer.num_pp_microbatches,
            note_tokens=tokens.append,
            max_num_documents=loader.max_num_documents,
        )
        config = replace(config, steps=config.steps * len(shards))
    with replaced(validator, "config", config), replaced(validator, "dl_config", loader):
        validator.validate(trainer.engine.model_parts, step)
    return sum(tokens)


class _ShardsInTurn(Configurable):  # type: ignore[misc]
    """The first microbatches of some shards of the data, one shard after another."""

    @dataclass(kw_only=True, slots=True)
    class Config(BaseDataLoader.Config):  # type: ignore[misc]
        loader: BaseDataLoader.Config
        shards: Sequence[int]
        count: int
        microbatches: int
        note_tokens: Callable[[int], None]

    def __init__(self, config: Config, **arguments: Any) -> None:
        self._microbatches = self._read(config, arguments)

    def __iter__(self) -> Iterator[TrainingMicrobatch]:
        return self._microbatches

    def close(self) -> None:
        self._microbatches.close()

    @staticmethod
    def _read(
        config: Config, arguments: dict[str, Any]
    ) -> Generator[TrainingMicrobatch, None, None]:
        for shard in config.shards:
            place = {"dp_rank": shard, "dp_world_size": config.count}
            loader = config.loader.build(**arguments | place)
            try:
                for microbatch in islice(loader, config.microbatches):
                    config.note_tokens(int(microbatch.loss_token_counts.flatten()[0]))
                    yield microbatch
            finally:
                loader.close()
