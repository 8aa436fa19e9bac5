"""Refuses code of the user's that plain torchtitan would run, and Spareline would not.

The tables name the methods that do run. Any other must be torchtitan's own, so that one which a
later version of torchtitan adds cannot be ignored either.
"""

import inspect
from collections.abc import Collection, Iterator
from functools import partial, partialmethod
from types import FunctionType
from typing import Any

from torchtitan.components.checkpointer import CheckpointManager
from torchtitan.components.checkpointer.torch_checkpointing import TorchCheckpointingManager
from torchtitan.components.optim.optim import GradientClipper, Optim
from torchtitan.components.optim.optimizer import OptimizersContainer
from torchtitan.trainer import Trainer
from torchtitan.training_engine import TrainingEngine

from spareline.errors import refusal
from spareline.integrations.torchtitan.data import GroupLoaders

_OF_TRAINER = "train close"
_OF_ENGINE = """
    initialize _initialize_distributed_runtime _initialize_model _initialize_optim
    _parallelize_compile_kwargs _initialize_checkpointer _initialize_forward_backward
    forward_backward _preprocess_microbatch_groups _preprocess_microbatch_group
    _forward_backward_body _non_pp_forward_backward_microbatch _pp_forward_backward_microbatch_group
    load_checkpoint start_profiler step_profiler close_profiler close
"""
_OF_OPTIM = "zero_grad"
_OF_OPTIMIZERS = "zero_grad _build_param_group _log_optimizer _validate_params _post_init"
_OF_LOADING = """
    close _close load _load_checkpoint _states_to_load _find_load_step _parse_step
    _is_resumable_checkpoint _is_hf_checkpoint
"""
_OF_CHECKPOINTER = _OF_LOADING + "_flattened_model_states_sd _save_last_step dcp_save"
_IN_UPDATE = (
    "Spareline clips the gradient and steps the optimizers itself, so move that code to the "
    "trainer's on_step, or to a hook of the optimizers inside the container"
)
_IN_STATE = "keep values that must be saved in a buffer of the model, or in an optimizer's state"
_REMEDIES = {
    "train_step": "override compute_step or on_step",
    "should_continue_training": "set training.steps, and call self.run.stop() to end earlier",
    "microbatch_generator": "change the batches in the recipe's loader, or in compute_step",
    "state_dict": _IN_STATE,
    "load_state_dict": _IN_STATE,
    **dict.fromkeys(["optim_step", "step", "_update", "clip_grad_norm_"], _IN_UPDATE),
}
_SAVED_BY_TORCHTITAN = {"model", "optimizer", "lr_scheduler", "dataloader", "train_state"}
# The decorators of torchtitan's methods come from these too.
_LIBRARIES = ("torchtitan", "torch", "contextlib")


def check_bases(trainer: type, ours: type) -> None:
    """`ours` calls `Trainer.__init__` directly, and replaces `Trainer.train`."""
    bases = trainer.__mro__
    for base in bases[bases.index(ours) + 1 : bases.index(Trainer) + 1]:
        for name in sorted(vars(base).keys() & {"__init__", "train"}):
            if base is not Trainer or not _is_of_library(vars(base)[name]):
                raise refusal(
                    f"{base.__name__}.{name} would not run, because {ours.__name__} replaces it",
                    f"put that code in a class that comes before {ours.__name__} among the bases",
                )


def check(trainer: Trainer) -> None:
    """Looks at the objects as they were built, which shows what was assigned to them as well."""
    engine = trainer.engine
    parts = [
        ("the trainer", trainer, Trainer, _OF_TRAINER),
        ("its engine", engine, TrainingEngine, _OF_ENGINE),
        ("optim", engine.optim, Optim, _OF_OPTIM),
        ("optim.optimizer", engine.optim.optimizers, OptimizersContainer, _OF_OPTIMIZERS),
        ("optim.gradient_clipper", engine.optim.gradient_clipper, GradientClipper, ""),
    ]
    if (checkpointer := getattr(engine, "checkpointer", None)) is not None:
        if isinstance(checkpointer, CheckpointManager):
            parts.append(("checkpointer", checkpointer, CheckpointManager, _OF_CHECKPOINTER))
        else:
            parts.append(("checkpointer", checkpointer, TorchCheckpointingManager, _OF_LOADING))
        for name in sorted(checkpointer.states.keys() - _SAVED_BY_TORCHTITAN):
            raise refusal(f"the checkpointer's state {name!r} would not be saved", _IN_STATE)
    for where, part, standard, called in parts:
        for name in _replaced(part, standard, called.split()):
            raise refusal(
                f"{type(part).__name__}.{name} ({where}) is not torchtitan's own method, and "
                "Spareline would not run it as torchtitan does",
                _REMEDIES.get(name, "remove that override"),
            )
    if engine.optim._run_update != engine.optim._update:
        raise refusal("optim._run_update was replaced, and would not run", _IN_UPDATE)
    if not isinstance(trainer.dataloader, GroupLoaders):
        raise refusal(
            "the trainer's dataloader was replaced, but each group needs a loader of its own",
            "give the loader's config as the recipe's dataloader",
        )
    clipped = {id(each) for each in engine.optim.parameters if each.requires_grad}
    if clipped != {id(p) for it in engine.model_parts for p in it.parameters() if p.requires_grad}:
        raise refusal(
            "optim.parameters are not the model's parameters, all of which Spareline clips",
            "leave that list as torchtitan has made it",
        )


def _replaced(part: object, standard: type, called: Collection[str]) -> Iterator[str]:
    bases = (each for each in standard.__mro__ if each.__module__.startswith("torchtitan."))
    for name in sorted({name for each in bases for name in vars(each)}):
        original = inspect.getattr_static(standard, name)
        is_method = isinstance(original, FunctionType | partial | partialmethod)
        if name in called or name.startswith("__") or not is_method:
            continue
        # PyTorch wraps an optimizer's `step`, and a user may assign to torchtitan's class itself.
        own = inspect.getattr_static(part, name)
        if not _is_of_library(own) or inspect.unwrap(own) is not inspect.unwrap(original):
            yield name


def _is_of_library(function: Any) -> bool:
    if getattr(function, "__globals__", {}).get("__name__", "").split(".")[0] not in _LIBRARIES:
        return False
    return not hasattr(function, "__wrapped__") or _is_of_library(function.__wrapped__)
