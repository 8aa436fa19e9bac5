"""Keeps the `ModelCheckpoint`s in step with the records, which make all changes of their files."""

import os
import shutil
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from lightning.pytorch import Callback
from lightning.pytorch.callbacks import ModelCheckpoint, OnExceptionCheckpoint

from spareline import Run, SparelineError
from spareline.integrations.hooks import replaced
from spareline.integrations.lightning.folders import is_in_folder, state_for
from spareline.integrations.records import Records


class Checkpoints:
    #: `connect` sets them. The records ask for `save_records` while they are being built.
    _run: Run
    _records: Records

    def __init__(self, trainer: Any, observers: Iterable[Callback]) -> None:
        self._trainer = trainer
        self.callbacks = [it for it in observers if isinstance(it, ModelCheckpoint)]
        #: The checkpoints that the callbacks have kept so far, and those that the latest replaces.
        self._kept: set[str] = set()
        self.replaced: list[str] = []

    def connect(self, run: Run, records: Records) -> None:
        self._run, self._records = run, records

    def save_records(self) -> dict[str, Any]:
        latest = {it.state_key: it._last_checkpoint_saved for it in self.callbacks}
        return {"latest_files": latest, "replaced_files": self.replaced}

    def load_records(self, records: dict[str, Any]) -> None:
        for callback in self.callbacks:
            if saved := records["callbacks"].get(key := callback.state_key):
                latest = records.get("latest_files", {}).get(key, "")
                callback._last_checkpoint_saved = latest * is_in_folder(callback, latest)
                callback.load_state_dict(state_for(callback, saved))
        self._kept, self.replaced = self._kept_now(), records.get("replaced_files", [])

    def keep_own_in(self, records: dict[str, Any]) -> None:
        """For the records of a note. Its owner may have gone on to change the files."""
        records["callbacks"] |= {it.state_key: it.state_dict() for it in self.callbacks}
        records["latest_files"] |= self.save_records()["latest_files"]
        records["replaced_files"] = self.replaced

    def forget_abandoned(self) -> None:
        for callback in self.callbacks:
            _keep_only(callback, self._records.has)

    def note_latest_save(self, step: int) -> None:
        """The callbacks save each step only once."""
        for callback in self._trainer.checkpoint_callbacks:
            callback._last_global_step_saved = step

    @contextmanager
    def tolerating_missing_metrics(self) -> Iterator[None]:
        """A metric may have existed only in processes that have died since."""
        with ExitStack() as lenient:
            for callback in self._trainer.early_stopping_callbacks:
                lenient.enter_context(replaced(callback, "strict", False))
            for callback in self.callbacks:
                save = partial(self._save_if_due, callback, callback._save_topk_checkpoint)
                lenient.enter_context(replaced(callback, "_save_topk_checkpoint", save))
            yield

    def _save_if_due(
        self, callback: ModelCheckpoint, save: Callable[..., None], trainer: Any, metrics: Any
    ) -> None:
        paths = [*callback.best_k_models, callback.best_model_path]
        if any(self._records.has(path, of_this_step=True) for path in paths):
            callback._last_global_step_saved = trainer.global_step
        elif callback.monitor is None or callback.monitor in metrics:
            save(trainer, metrics)

    def note_save(self, path: str) -> None:
        """A callback notes its latest file only once that is saved, too late for the records."""
        for it in self.callbacks:
            if path in (it.best_model_path, it.last_model_path, *it.best_k_models):
                it._last_checkpoint_saved = path
        kept, self._kept = self._kept, self._kept_now()
        self.replaced = sorted(kept - self._kept)

    def _kept_now(self) -> set[str]:
        """Those that go once another has replaced them. A subclass may want to keep them."""
        plain = (it for it in self.callbacks if type(it) is ModelCheckpoint)
        rotating = (it for it in plain if it.save_top_k > 0)
        return {path for it in rotating for path in _files_of([it]) if is_in_folder(it, path)}

    def remove_replaced(self) -> None:
        """The main process may have died between a save and the removal that follows it."""
        paths, self.replaced = self.replaced, []
        for path in paths:
            is_ours = any(is_in_folder(it, path) for it in self.callbacks)
            if is_ours and path not in _files_of(self.callbacks) and self._records.has(path):
                self._trainer.strategy.remove_checkpoint(path)

    @contextmanager
    def saving_on_exception(self) -> Iterator[None]:
        """Lightning calls `on_exception` only once this process has left the run."""
        try:
            yield
        except Exception as error:
            is_sound = not (isinstance(error, SparelineError) or self._run.adapter.is_sharded)
            callbacks = [it for it in self._trainer.checkpoint_callbacks if _saves_on_exception(it)]
            if callbacks and is_sound and self._run.is_main:
                for callback in callbacks:
                    callback.on_exception(self._trainer, self._trainer.lightning_module, error)
            raise

    def link(self, path: str, link: str) -> None:
        """`save_last="link"` must go through the records, as any other change of the files."""

        def write(staged: str) -> None:
            if self._run.is_main:
                Path(staged).unlink(missing_ok=True)
                try:
                    os.symlink(os.path.relpath(path, os.path.dirname(link)), staged)
                except OSError:
                    shutil.copy(path, staged)

        if os.path.abspath(path) != os.path.abspath(link):
            with self._run.evaluating():
                self._records.save(link, write)


def _files_of(callbacks: Iterable[ModelCheckpoint]) -> set[str]:
    paths = ((it.best_model_path, it.last_model_path, *it.best_k_models) for it in callbacks)
    return {path for each in paths for path in each if path}


def _keep_only(callback: ModelCheckpoint, exists: Callable[[str], bool]) -> None:
    """An abandoned step may have removed or replaced a checkpoint that was among the best."""
    for name in "best_model_path", "last_model_path", "_last_checkpoint_saved":
        if not exists(getattr(callback, name)):
            setattr(callback, name, "")
    left = {path: score for path, score in callback.best_k_models.items() if exists(path)}
    if len(left) < len(callback.best_k_models):
        ranked = sorted(left, key=lambda it: float(left[it]), reverse=callback.mode == "max")
        callback.best_k_models, callback.kth_best_model_path = left, ""
        callback.best_model_path = ranked[0] if ranked else ""
        callback.best_model_score = left.get(callback.best_model_path)


def _saves_on_exception(callback: Callback) -> bool:
    is_asked_to = getattr(callback, "save_on_exception", False)
    return is_asked_to or isinstance(callback, OnExceptionCheckpoint)
