"""Hands what a trainer has logged, evaluated and saved from one main process to the next.

The log's history, the best checkpoint and the patience of early stopping hold times and paths,
which a replay would not reproduce. So they cannot be part of the run's state, whose digest must
repeat. They are kept in a file beside the trainer's checkpoints instead. No update depends on it.
"""

import json
import logging
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any
from uuid import uuid4

import safetensors.torch
import torch
import torch.distributed as dist
from torch import Tensor

from spareline import tree
from spareline.errors import refusal
from spareline.run import Run

_log = logging.getLogger(__name__)


class Records:
    def __init__(
        self,
        run: Run,
        folder: str,
        device: torch.device,
        save: Callable[[], dict[str, Any]],
        load: Callable[[dict[str, Any]], None],
    ) -> None:
        if "://" in folder:
            raise refusal(
                f"the trainer's folder is {folder}, which is not a path",
                "use a folder on a file system that all machines share",
            )
        self._run, self._folder, self._device = run, Path(folder), device
        self._save, self._load = save, load
        #: The latest step that this process computed.
        self._latest = 0
        #: The steps up to this one have been logged, evaluated and saved by some process.
        self._recorded = 0
        self._was_main_group = False
        # A callback whose state cannot be saved is refused now, and not at the first evaluation.
        tree.encode(save(), "the trainer's records", {})

    def is_next(self, step: int) -> bool:
        """Whether this process is up to date, and the step is not one that is being replayed."""
        return step == self._latest + 1 and step > self._recorded

    def note_warmup_pass(self) -> None:
        """The ranks of a group must read together, so a new rank makes all of them read again."""
        if self._latest > 0:
            self._latest = -1

    def catch_up(self, step: int) -> bool:
        """Call it after each commit. Returns whether the step has yet to be logged."""
        is_elected = self._run.is_main_group and not self._was_main_group
        if is_elected or step != self._latest + 1:
            self.read(warn=is_elected and step > 1)
        self._latest, self._was_main_group = step, self._run.is_main_group
        return step > self._recorded

    def take_over(self) -> None:
        """Call it in the process that goes on after the loop. It may only now be the main one."""
        if not self._was_main_group:
            self.read()

    def is_superseded(self) -> bool:
        """Whether another process has gone further, as it may have while this one was paused."""
        return bool(
            self._from_rank_0(lambda: b"yes" if self._step_in_file() > self._latest else b"")
        )

    def read(self, *, warn: bool = True) -> None:
        content = self._from_rank_0(lambda: self._path.read_bytes() if self._path.exists() else b"")
        if not content:
            if warn:
                _log.warning(
                    "%s is missing, so the best checkpoint and early stopping may start afresh: "
                    "put that folder on a file system that all machines share",
                    self._path,
                )
            return
        header = json.loads(content[8 : 8 + int.from_bytes(content[:8], "little")])["__metadata__"]
        tensors = safetensors.torch.load(content)

        def restore(name: str, on_cpu: bool) -> Tensor:
            return tensors[name].to("cpu" if on_cpu else self._device)

        self._recorded = int(header["step"])
        self._load(tree.decode(json.loads(header["values"]), restore))

    def write(self) -> None:
        if not self._run.is_main or self._step_in_file() > self._latest:
            return
        tensors: dict[str, Tensor] = {}
        values = json.dumps(tree.encode(self._save(), "records", tensors))
        tensors = {k: v.detach().to("cpu", copy=True).contiguous() for k, v in tensors.items()}
        content = safetensors.torch.save(tensors, {"step": str(self._latest), "values": values})
        self._folder.mkdir(parents=True, exist_ok=True)
        partial = self._folder / f".spareline-{uuid4().hex}"
        with partial.open("wb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        partial.replace(self._path)

    @property
    def _path(self) -> Path:
        return self._folder / f"spareline-{self._run.id}.records"

    def _step_in_file(self) -> int:
        if not self._path.exists():
            return 0
        with safetensors.safe_open(self._path, "pt") as file:
            return int(file.metadata()["step"])

    def _from_rank_0(self, read: Callable[[], bytes]) -> bytes:
        """The ranks of a group evaluate and save together, so they must act on the same answer."""
        if not dist.is_initialized() or dist.get_world_size() == 1:
            return read()
        # As tensors, because an object would be unpickled, and anybody may have sent it.
        content = read() if dist.get_rank() == 0 else b""
        device = "cpu" if "cpu:" in dist.get_backend_config() else "cuda"
        size = torch.tensor([len(content)], device=device)
        dist.broadcast(size, 0)
        if not (length := int(size)):
            return b""
        data = torch.frombuffer(bytearray(content.ljust(length)), dtype=torch.uint8).to(device)
        dist.broadcast(data, 0)
        return data.cpu().numpy().tobytes()


def has_records(folder: Path) -> bool:
    """Whether a Spareline run has trained with this as its trainer's folder."""
    return any(folder.glob("spareline-*.records"))
