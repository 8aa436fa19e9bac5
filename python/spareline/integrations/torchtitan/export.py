"""The final weights in torchtitan's format, in a folder that only one run ever writes."""

import os
from dataclasses import fields
from typing import Any

import fsspec
import torch.distributed as dist
from torchtitan.components.checkpointer import BaseCheckpointManager, CheckpointManager
from torchtitan.tools import filesystem
from torchtitan.training_engine import TrainingEngine

from spareline.errors import refusal
from spareline.integrations.files import sync
from spareline.integrations.hooks import replaced

#: The file in an export that has the id of its run.
OWNER = "spareline-run"


class Export:
    """Every run counts its steps from 1, so another run's export may have the same name."""

    def __init__(self, checkpointer: CheckpointManager, run_id: str) -> None:
        self._checkpointer, self._run_id = checkpointer, run_id
        # In the folder itself, the export would pass for a checkpoint to resume from.
        self._folder = filesystem.join(checkpointer.folder, "export")

    def check(self, step: int) -> None:
        """Refuses to take the place of anything but an earlier export of this run."""
        target = _of_step(self._folder, step)
        try:
            is_taken = bool(filesystem.listdir(target)) and owner_of(target) != self._run_id
        except FileNotFoundError:
            return
        if is_taken:
            raise refusal(
                f"this run would export its weights to {target}, which has another export",
                "move that folder away, or choose another dump_folder or checkpointer.folder, and "
                "run the same command again",
            )

    def write(self, step: int) -> None:
        """Every rank of one group calls this.

        It begins in an empty folder, because torchtitan would merge any older files into a Hugging
        Face model. The folder gets its name when it is whole, except where nothing can be renamed.
        """
        self.check(step)
        is_remote, is_first = filesystem.is_remote(self._folder), dist.get_rank() == 0
        drafts = self._folder if is_remote else os.path.join(self._folder, f".{self._run_id}")
        draft, target = _of_step(drafts, step), _of_step(self._folder, step)
        dist.barrier()
        if is_first:
            filesystem.rmtree(draft if is_remote else drafts)
            with fsspec.open(filesystem.join(draft, OWNER), "w", expand=False) as file:
                file.write(self._run_id)
        dist.barrier()
        checkpointer = self._checkpointer
        # One group does not know where the others are in their data.
        states = {name: it for name, it in checkpointer.states.items() if name != "dataloader"}
        with replaced(checkpointer, "folder", drafts), replaced(checkpointer, "states", states):
            checkpointer.save(step, last_step=True)
        dist.barrier()
        sync(draft)
        dist.barrier()
        if is_first and not is_remote:
            self.check(step)
            if owner_of(draft) != self._run_id:
                raise FileNotFoundError(f"a later attempt has removed {draft} while it was written")
            if owner_of(target) == self._run_id:
                os.rename(target, os.path.join(drafts, "replaced"))
            os.rename(draft, target)  # This fails if another run has been faster.
            sync(target)
            filesystem.rmtree(drafts)
        dist.barrier()


def last_checkpointer(engine: TrainingEngine, config: Any) -> CheckpointManager:
    """Saves in the format of `CheckpointManager`, whichever kind the recipe's `config` names."""
    own = engine.checkpointer
    if not isinstance(own, CheckpointManager):
        shared = {it.name: getattr(config, it.name) for it in fields(BaseCheckpointManager.Config)}
        return CheckpointManager.Config(**shared | {"keep_latest_k": 0}).build(
            model_parts=engine.model_parts,
            optimizers=engine.optim.optimizers,
            lr_schedulers=engine.optim.lr_schedulers,
            ema=None,
            extra_states={"train_state": engine},
            sd_adapter=own.sd_adapter,
            base_folder=engine.output_dir,
        )
    return own


def _of_step(folder: str, step: int) -> str:
    return str(filesystem.join(folder, f"step-{step}"))


def owner_of(export: str) -> str | None:
    try:
        with fsspec.open(filesystem.join(export, OWNER), "r", expand=False) as file:
            return str(file.read())
    except FileNotFoundError:
        return None
