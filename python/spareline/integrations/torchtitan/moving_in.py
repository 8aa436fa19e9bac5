"""Begins a run at the checkpoint from which plain torchtitan would begin.

torchtitan's checkpointer loads all but the data loaders' states, in every new process. Those states
become the start of the run's stream, and only the hosts that build step 0 read them.
"""

import warnings
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn
from torch_checkpointing.metadata_serialization import (
    METADATA_FILE_NAME,
    TorchDistributedMetadataFormat,
)
from torch_checkpointing.storage.filesystem import LocalFileSystemStorageConfig
from torch_checkpointing.storage.torch_serialization import load_torch_serialized_from_storage
from torchtitan.components.checkpointer import CheckpointManager
from torchtitan.tools import filesystem
from torchtitan.training_engine import TrainingEngine

from spareline.errors import refusal
from spareline.integrations.hooks import replaced
from spareline.integrations.torchtitan.export import owner_of

_LOADER = "dataloader"
_STORAGE = LocalFileSystemStorageConfig(use_direct_io=False)
_BESIDE_THE_MODEL = ("optimizer.", "lr_scheduler.", "dataloader.", "train_state.", "ema.")
_MUST_FIT = (
    "it must be whole, and have the recipe's model and optimizer; its data loaders also need as "
    "many data-parallel ranks as all groups have together, or as data_shards"
)


def load(engine: TrainingEngine, run_id: str) -> str | None:
    """Returns the checkpoint's folder, if the data loaders are to go on from it too."""
    checkpointer = engine.checkpointer
    find_step, load_states = checkpointer._find_load_step, checkpointer._load_checkpoint
    with_loaders = None

    def find_step_before_the_run() -> int:
        """What is converted from this run may go into the folder while new processes start."""
        step: int = find_step()
        while step > 0 and owner_of(checkpointer._create_checkpoint_id(step)) == run_id:
            step = find_step(max_step=step - 1)
        return step

    def load_all_but_loaders(states: dict[str, Any], folder: str, **formats: bool) -> None:
        nonlocal with_loaders
        with_loaders = folder if _LOADER in states else None
        if states.keys() - {"model"}:
            _check_checkpoint(checkpointer, folder, engine.model_config)
        with _naming_the_cause(folder):
            load_states({k: it for k, it in states.items() if k != _LOADER}, folder, **formats)
        if "lr_scheduler" in states and not isinstance(checkpointer, CheckpointManager):
            _take_scheduled_rates(engine.optim.lr_schedulers)

    with (
        replaced(checkpointer, "_find_load_step", find_step_before_the_run),
        replaced(checkpointer, "_load_checkpoint", load_all_but_loaders),
    ):
        engine.load_checkpoint()
    # torchtitan schedules by the recipe's rates and not the checkpoint's. `Schedule` reads these.
    for scheduler in engine.optim.lr_schedulers:
        for group, rate in zip(scheduler.optimizer.param_groups, scheduler.base_lrs, strict=True):
            group["initial_lr"] = rate
    return with_loaders


def read_loader_states(checkpointer: Any, folder: str, states: dict[str, Any]) -> None:
    """Fills what the `state_dict` of new loaders has given."""
    if isinstance(checkpointer, CheckpointManager):
        with _naming_the_cause(folder):
            return _read({_LOADER: states}, folder)
    # `torch_checkpointing` has a file for each rank of the whole job.
    saved: dict[str, Any] = {}
    for file in sorted(Path(folder).glob(f"{_LOADER}_*.pt")):
        saved |= load_torch_serialized_from_storage(file, _STORAGE.create_storage())
    for name in sorted(states.keys() - saved.keys()):
        raise refusal(f"{folder} has no state `{name}` of a data loader", _MUST_FIT)
    states.update({name: saved[name] for name in states})


def whole_model(config: Any) -> nn.Module:
    """Without parallelism, and without memory."""
    with torch.device("meta"):
        model: nn.Module = config.build()
    return model


def _check_checkpoint(checkpointer: Any, folder: str, model_config: Any) -> None:
    """torchtitan itself would load the first layers of a deeper model."""
    is_dcp = isinstance(checkpointer, CheckpointManager)
    index = ".metadata" if is_dcp else METADATA_FILE_NAME
    if not filesystem.isfile(filesystem.join(folder, index)):
        raise refusal(
            f"{folder} has no {index}, so it is half-written or is no checkpoint",
            f"name the folder of a step that a {type(checkpointer).__name__} has finished saving",
        )
    if dist.get_rank() != 0:
        return
    saved = _names_in_dcp(folder) if is_dcp else _names_in_torch_checkpointing(folder)
    for name in sorted(saved - whole_model(model_config).state_dict().keys()):
        raise refusal(
            f"{folder} has `{name}`, which the recipe's model lacks",
            "use the recipe that has saved this checkpoint",
        )


def _take_scheduled_rates(schedulers: Iterable[Any]) -> None:
    """Into another layout, such as one group's, `torch_checkpointing` loads only the tensors."""
    for scheduler in schedulers:
        rates = scheduler.get_last_host_lrs()
        for group, rate in zip(scheduler.optimizer.param_groups, rates, strict=True):
            group["lr"] = group["lr"].fill_(rate) if torch.is_tensor(group["lr"]) else rate


def _names_in_dcp(folder: str) -> set[str]:
    planner = dcp.DefaultLoadPlanner()
    with _naming_the_cause(folder):
        _read({}, folder, planner)
    assert planner.metadata is not None
    return {
        it for it in planner.metadata.state_dict_metadata if not it.startswith(_BESIDE_THE_MODEL)
    }


def _names_in_torch_checkpointing(folder: str) -> set[str]:
    storage = _STORAGE.create_storage()
    items = TorchDistributedMetadataFormat.maybe_load(Path(folder), storage).metadata
    return {".".join(map(str, path)) for path in items["model"].nested_path_to_metadata}


def _read(state: dict[str, Any], folder: str, planner: dcp.LoadPlanner | None = None) -> None:
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "torch.distributed is disabled")
        dcp.load(state, checkpoint_id=folder, planner=planner, no_dist=True)


@contextmanager
def _naming_the_cause(folder: str) -> Iterator[None]:
    try:
        yield
    except dcp.CheckpointException as error:  # It has a traceback from each rank.
        cause, _ = next(iter(error.failures.values()))
        raise refusal(
            f"cannot load torchtitan's checkpoint {folder}: {type(cause).__name__}: {cause}",
            _MUST_FIT,
        ) from None
