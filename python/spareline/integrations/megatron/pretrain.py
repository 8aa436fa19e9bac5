"""What Megatron's `pretrain()` knows and its loop would have done: the step, and the options."""

import sys
from collections.abc import Collection, Sized
from types import ModuleType
from typing import Any

from torch.utils.data import DataLoader

from spareline.errors import refusal

_ENDS = "end the run by `steps`, run.stop() or `spareline stop`"
_LOGS = "log what run.step() returns, where run.is_main"
_SCHEDULES = "give the loader a schedule, as in spareline.Stream(..., microbatches={0: 4, 1000: 8})"
_CHOOSES = "choose the samples in the dataset, and the length by `steps`"

#: Each option that only Megatron's own loop obeys, and what takes its place.
_OF_LOOP = {
    "save": "set checkpoint_every_steps, and export a checkpoint with `spareline checkpoint`",
    "eval_iters": "set it to 0, and evaluate with run.evaluate()",
    "exit_interval": _ENDS,
    "exit_duration_in_mins": _ENDS,
    "exit_signal_handler": "leave it out, since a run saves and stops on SIGTERM by itself",
    "skip_train": "evaluate in a job without Spareline",
    "iterations_to_skip": _CHOOSES,
    "phase_transition_iterations": _CHOOSES,
    "rampup_batch_size": _SCHEDULES,
    "step_batch_size_schedule": _SCHEDULES,
    "tensorboard_dir": _LOGS,
    "wandb_project": _LOGS,
    "profile": "start PyTorch's profiler in the step function",
}


def check_options(handled: Collection[str]) -> None:
    """Refuses an option that would have no effect. The script obeys the `handled` ones itself."""
    args = _args()
    for name, instead in _OF_LOOP.items():
        if (value := getattr(args, name, None)) and name not in handled:
            raise refusal(
                f"{name} is {value!r}, but only Megatron's own loop obeys that, which is not run",
                f'{instead}; if the script obeys it itself, pass handled_options=["{name}"]',
            )


def loaded_start(scheduler: Any, increment: int | None) -> tuple[int, int]:
    """The step and the next batch of the checkpoint that the script has loaded, or zeros."""
    variables = _globals()
    if variables and (state := variables.get_train_state()) and state.iteration:
        step, samples = state.iteration, state.consumed_train_samples
        size = variables.get_args().global_batch_size
    elif increment:
        step, samples, size = scheduler.num_steps // increment, scheduler.num_steps, increment
    else:
        return 0, 0
    if samples % size:
        raise refusal(
            f"the loaded checkpoint has trained on {samples} samples, but {step} steps of the "
            f"present global batch have {step * size}, so the data would go on in the wrong place",
            f"pass start_step={step}, and shift the dataset by {samples - step * size} samples",
        )
    return int(step), int(samples // size)


def check_samples_left(source: object, first_batch: int) -> None:
    """Megatron's sampler reads a dataset once, unless it is "cyclic". A `Run` would begin anew."""
    if not isinstance(source, DataLoader) or not isinstance(source.dataset, Sized):
        return
    samples = first_batch * (global_batch_size() or 0)
    if samples >= len(source.dataset) and getattr(_args(), "dataloader_type", None) == "single":
        raise refusal(
            f"the loaded checkpoint has trained on {samples} samples, but the dataset has only "
            f"{len(source.dataset)}",
            "give the run the dataset that the checkpoint was trained on",
        )


def global_batch_size() -> int | None:
    return getattr(_args(), "global_batch_size", None)


def set_progress(step: int, samples: int) -> None:
    """Where `save_checkpoint` and Megatron's own loop look for it."""
    if (variables := _globals()) and (state := variables.get_train_state()):
        state.iteration, state.consumed_train_samples = step, samples


def _args() -> Any:
    return getattr(_globals(), "_GLOBAL_ARGS", None)


def _globals() -> ModuleType | None:
    """A script for Megatron-Core alone does not import these, and has no options or step."""
    return sys.modules.get("megatron.training.global_vars")
