"""Decides where the loggers and the `ModelCheckpoint`s of a new main process write.

The processes of one command share the first one's folders, as DDP's ranks share those of rank 0,
although each may have come to another name, by the time or by the next free `version_N`. Another
command, another run or a copy of the folder writes where its script says.
"""

import json
import os
from contextlib import suppress
from pathlib import Path
from typing import Any

from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger, TensorBoardLogger

from spareline.integrations.hooks import replaced
from spareline.integrations.start import Start
from spareline.source import job


class Folders:
    def __init__(self, trainer: Any) -> None:
        self._trainer = trainer
        self._root = Path(os.path.realpath(trainer.default_root_dir))
        #: Each logger's version and each callback's folder, or `None` if Lightning is to choose.
        self._named: dict[object, Any] = {}

    def note_names(self) -> None:
        """Call it before the `setup` hooks, which fill in what the script has left open."""
        named: dict[object, Any] = {it: it._version for it in self._loggers()}
        self._named = named | {it: it.dirpath for it in self._checkpointers()} | self._named

    def note_names_from_hooks(self) -> None:
        """Call it after the start hooks. A folder is theirs unless Lightning would choose it."""
        for callback in self._checkpointers():
            if self._named.get(callback) is None and callback.dirpath != self._default(callback):
                self._named[callback] = callback.dirpath

    def share_versions(self, start: Start) -> None:
        """The main process notes its `version_N` before it makes it. The others look afterwards."""
        if start.folder is None:
            return
        note, own = start.folder / "versions", [it.version for it in self._loggers()]
        if start.is_main:
            note.parent.mkdir(parents=True, exist_ok=True)
            note.write_text(json.dumps(own, default=str))
            return
        with suppress(FileNotFoundError, ValueError):
            for logger, version in zip(self._loggers(), json.loads(note.read_text()), strict=False):
                if self._named.get(logger) is None:
                    _set_version(logger, version)

    def move_to(self, root: Path) -> None:
        """The loggers in the trainer's folder follow it. The records name the checkpoints'."""
        for logger in (it for it in self._loggers() if "://" not in it.save_dir):
            if (folder := Path(os.path.realpath(logger.save_dir))).is_relative_to(self._root):
                logger._root_dir = logger._save_dir = str(root / folder.relative_to(self._root))
        self._trainer._default_root_dir, self._root = str(root), root.resolve()

    @property
    def _command(self) -> str:
        return f"{job.command_digest()} in {self._root}"

    def save(self) -> dict[str, Any]:
        checkpointers = self._checkpointers()
        return {
            "command": self._command,
            "versions": [it.version for it in self._loggers()],
            "log_roots": [os.path.realpath(it.root_dir) for it in self._loggers()],
            "folders": {it.state_key: it.dirpath and str(it.dirpath) for it in checkpointers},
        }

    def load(self, records: dict[str, Any]) -> None:
        command = records.get("command", self._command)
        is_ours = command == self._command and not records.get("is_inherited")
        roots = dict(enumerate(records.get("log_roots", ())))
        for index, logger in enumerate(self._loggers()[: len(records["versions"])]):
            root = os.path.realpath(logger.root_dir)
            if is_ours or (self._named.get(logger) is None and roots.get(index, root) == root):
                _set_version(logger, records["versions"][index])
        for callback in self._checkpointers():
            if is_ours and callback.state_key in records.get("folders", {}):
                callback.dirpath = records["folders"][callback.state_key]
            elif self._named.get(callback, "") is None:
                callback.dirpath = self._default(callback)

    def _default(self, callback: Any) -> Any:
        with replaced(callback, "dirpath", None):
            return callback._ModelCheckpoint__resolve_ckpt_dir(self._trainer)

    def _loggers(self) -> list[Any]:
        return [it for it in self._trainer.loggers if isinstance(it, CSVLogger | TensorBoardLogger)]

    def _checkpointers(self) -> list[Any]:
        return [it for it in self._trainer.callbacks if isinstance(it, ModelCheckpoint)]


def _set_version(logger: Any, version: Any) -> None:
    """`logs.reopen` replaces the writer of a `CSVLogger`."""
    if isinstance(logger, TensorBoardLogger) and logger._experiment and logger.version != version:
        logger._experiment.close()
        logger._experiment = None
    logger._version = version


def state_for(callback: ModelCheckpoint, saved: dict[str, Any]) -> dict[str, Any]:
    """As in Lightning, the checkpoints of another folder are neither ranked nor removed."""
    if str(saved["dirpath"]) != str(callback.dirpath):
        saved = saved | {"best_k_models": {}, "best_model_score": None}
        saved |= {"kth_best_model_path": "", "last_model_path": ""}
    return saved | {"dirpath": callback.dirpath}


def is_in_folder(callback: ModelCheckpoint, path: str) -> bool:
    return path.startswith(os.path.join(callback.dirpath or "", ""))
