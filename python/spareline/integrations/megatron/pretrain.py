"""What Megatron's `pretrain()` knows and its loop would have done: the step, and the options."""

import sys
from collections.abc import Collection
from types import ModuleType
from typing import Any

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
    args = getattr(_globals(), "_GLOBAL_ARGS", None)
    for name, instead in _OF_LOOP.items():
        if (value := getattr(args, name, None)) and name not in handled:
            raise refusal(
                f"{name} is {value!r}, but only Megatron's own loop obeys that, which is not run",
                f'{instead}; if the script obeys it itself, pass handled_options=["{name}"]',
            )


def loaded_step(scheduler: Any, increment: int | None) -> int:
    """How many steps the checkpoint had that the script has loaded. 0 after `--finetune`."""
    variables = _globals()
    if variables and (state := variables.get_train_state()) and state.iteration:
        step, samples = state.iteration, state.consumed_train_samples
        size = variables.get_args().global_batch_size
    elif increment:
        step, samples, size = scheduler.num_steps // increment, scheduler.num_steps, increment
    else:
        return 0
    if samples != step * size:
        raise refusal(
            f"the loaded checkpoint has trained on {samples} samples, but {step} steps of the "
            f"present global batch have {step * size}, so the data would go on in the wrong place",
            f"pass start_step={step}, and shift the dataset by {samples - step * size} samples",
        )
    return int(step)


def _globals() -> ModuleType | None:
    """A script for Megatron-Core alone does not import these, and has no options or step."""
    return sys.modules.get("megatron.training.global_vars")
