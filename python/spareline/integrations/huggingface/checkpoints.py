"""Lets the trainer's own code save and rotate its checkpoints, through the `Records`."""

import json
import os
import re
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch
from uuid import uuid4

import transformers
from transformers import trainer_utils
from transformers.trainer import TRAINER_STATE_NAME

from spareline.integrations.files import move, sync
from spareline.integrations.hooks import replaced
from spareline.integrations.huggingface.loop import Loop

_SCRATCH = "_spareline-model-"
_INDEX = "model.safetensors.index.json"
_SHARD = re.compile(r"model(-\d{5}-of-\d{5}(-\w{32})?\.safetensors|\.safetensors\.index\.json)")


def replace_model(
    folder: Path, write: Callable[[str], None], may_save: Callable[[], bool], *, is_alone: bool
) -> None:
    """Each file is whole before it replaces another. If `is_alone`, no other process saves."""
    for left_over in folder.glob(f"{_SCRATCH}*") if is_alone else ():
        shutil.rmtree(left_over, ignore_errors=True)
    (scratch := folder / f"{_SCRATCH}{uuid4().hex}").mkdir(parents=True)
    try:
        write(str(scratch))
        sync(scratch)
        if may_save():  # This process may have been paused for long.
            names = sorted(os.listdir(scratch), key=lambda it: (it == _INDEX, it))
            if _INDEX in names and (folder / _INDEX).exists():
                _switch_shards(scratch, folder)
            for name in names:
                move(scratch / name, folder / name)
                sync(folder / name)
            for name in filter(_SHARD.fullmatch, set(os.listdir(folder)) - set(names)):
                if any(it.startswith("model") for it in names):
                    (folder / name).unlink(missing_ok=True)
    except Exception:
        if may_save():  # Otherwise the next main process has removed the scratch folder.
            raise
    finally:
        shutil.rmtree(scratch, ignore_errors=True)


def _switch_shards(scratch: Path, folder: Path) -> None:
    """The index gets the new shards under other names, until they all have their own."""
    index = json.loads((scratch / _INDEX).read_bytes())
    places, mark = index["weight_map"], uuid4().hex
    interim = {it: f"{Path(it).stem}-{mark}.safetensors" for it in places.values()}
    for name, other in interim.items():
        try:
            os.link(scratch / name, folder / other)
        except OSError:  # A mounted bucket has no links.
            shutil.copyfile(scratch / name, folder / other)
        sync(folder / other)
    index["weight_map"] = {key: interim[it] for key, it in places.items()}
    # Through the scratch folder, which a process loses when another becomes the main one.
    (staged := scratch / mark).write_text(json.dumps(index))
    sync(staged)
    sync(staged.replace(folder / _INDEX))


@contextmanager
def saving_through(loop: Loop) -> Iterator[None]:
    """It replaces the base class's method, so that every override finds the files in place."""
    plain = transformers.Trainer._save_checkpoint

    def save(trainer: Any, model: Any, trial: Any) -> None:
        state, args = trainer.state, trainer.args
        path = loop.checkpoint_path(state.global_step)

        def write(staged: str) -> None:
            # A step may be evaluated after its save. The trainer would look for it beside `staged`.
            is_ranked = args.save_strategy != "no" and state.best_global_step
            if is_ranked and os.path.exists(best := loop.checkpoint_path(state.best_global_step)):
                state.best_model_checkpoint = best
            with (
                replaced(trainer, "_get_output_dir", lambda trial: os.path.dirname(staged)),
                replaced(trainer, "_push_from_checkpoint", lambda _: None),
            ):
                plain(trainer, model, trial)
            if state.best_model_checkpoint == staged:
                state.best_model_checkpoint = path
                if args.should_save:
                    state.save_to_json(os.path.join(staged, TRAINER_STATE_NAME))

        if not loop.records.save(path, write):
            return
        if args.push_to_hub:
            trainer._push_from_checkpoint(path)
        if args.should_save:
            remover = SimpleNamespace(rmtree=lambda old, **_: loop.records.remove(old))
            with patch.object(trainer_utils, "shutil", remover):
                limit, best = args.save_total_limit, state.best_model_checkpoint
                trainer_utils.rotate_checkpoints(os.path.dirname(path), limit, best, use_mtime=True)

    with patch.object(transformers.Trainer, "_save_checkpoint", save):
        yield
