"""Reads the file that `spareline checkpoint export` has written, for the converters.

The file is mapped into memory, so it may be larger than the machine's.
"""

import json
import os
import re
import shutil
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

from safetensors import SafetensorError, safe_open
from safetensors.torch import load_file
from torch import Tensor

from spareline._native import sync_tree
from spareline.data.continuation import EarlierData
from spareline.data.resume_points import Continuation, Reading, ResumePoints
from spareline.encoding import tree
from spareline.errors import refusal
from spareline.state.model import is_optimizers

_OPTIMIZER = "optimizer."
_PRIVATE = "spareline."
_LARGE_VALUES = re.compile(r"spareline\.values\.[0-9a-f]{16}")
_EXPORT_AGAIN = "write it with `spareline checkpoint export --optimizer`, and without --dtype"


class Progress(NamedTuple):
    """How far the run had come."""

    updates: int
    #: Its `points` are those of the data-parallel ranks of a group, in their order.
    data: EarlierData


class Exported:
    def __init__(self, path: str | Path) -> None:
        self.path = path
        try:
            with safe_open(path, "pt") as file:
                self._metadata: dict[str, str] = file.metadata() or {}
            self.tensors = load_file(path)
        except (OSError, SafetensorError) as error:
            raise refusal(f"{path} is not a whole export: {error}", _EXPORT_AGAIN) from error
        #: The names in the `state_dict` of each tensor that has several there, or another.
        self._names: dict[str, list[str]] = self._json("state_dict_names") or {}

    @property
    def run_id(self) -> str:
        return self._metadata["spareline.run"]

    @property
    def is_torchtitans(self) -> bool:
        """By the entries of the state that `SparelineTrainer` has."""
        return {_PRIVATE + "lr_scheduler", _PRIVATE + "progress"} <= self._values.keys()

    def model(self, *, with_tied: bool = False) -> dict[str, Tensor]:
        """The model's tensors. A tied one has only its first name, unless `with_tied` is set."""
        names = {*self.tensors, *self._names}
        model = {
            name: tensor
            for name, tensor in self.tensors.items()
            if not (name.startswith(_PRIVATE) or is_optimizers(name, names))
        }
        for first, *others in self._names.values() if with_tied else ():
            model |= dict.fromkeys(others, self.tensors[first])
        return model

    def extra_states(self) -> dict[str, Any]:
        """Those of the modules that are no tensors, by their names in the `state_dict`."""
        paths = (it for it in self._values if it.endswith("._extra_state"))
        named = {it.partition(".")[2]: it for it in paths if not it.startswith(_OPTIMIZER)}
        return {
            k: self._decode(self._values[it]) for k, it in named.items() if k not in self.tensors
        }

    def optimizer_states(self) -> dict[str, dict[str, Any]]:
        """The optimizer's entries for each parameter."""
        nodes = (item for item in self._values.items() if item[0].startswith(_OPTIMIZER))
        states = {path.removeprefix(_OPTIMIZER): self._decode(node) for path, node in nodes}
        if not states:  # An earlier version's file has only the tensors.
            for name in (each for each in self.tensors if is_optimizers(each, self.tensors)):
                parameter, _, key = name.removeprefix(_OPTIMIZER).rpartition(".")
                states.setdefault(parameter, {})[key] = self.tensors[name]
        return states

    def param_groups(self) -> list[dict[str, Any]]:
        """Those of all ranks' optimizers, without their parameters."""
        return [it for each in self._json("param_groups") or () for it in self._decode(each)]

    def entry(self, name: str, of: str) -> Any:
        """That entry of the script's `state`, which a run `of` this trainer has."""
        if (path := _PRIVATE + name) not in self._values:
            raise refusal(
                f"{self.path} has no `{name}`, so it is not the whole state of a {of} run",
                _EXPORT_AGAIN,
            )
        return self._decode(self._values[path])

    def progress(self) -> Progress:
        run, readers = self._json("run_progress"), self._json("data_readers")
        if run is None or readers is None:
            raise refusal(f"{self.path} does not say where the run was in its data", _EXPORT_AGAIN)
        by_rank = {it["reading"][0]: self._points_of(it) for it in readers}
        points = [by_rank[rank] for rank in sorted(by_rank)]
        batches = run["data"]["next_batches"], readers[0]["facts"]
        data = EarlierData(run["seed"], *batches, points, run["data"]["used_batches"])
        return Progress(run["updates"], data)

    def check_model(self, shapes: Mapping[str, Sequence[int]]) -> None:
        """Refuses the export of another model than the one whose tensors have these shapes."""
        theirs = {name: list(it.shape) for name, it in self.model(with_tied=True).items()}
        for name in sorted(theirs.keys() | shapes.keys()):
            ours = list(shapes[name]) if name in shapes else "missing"
            if (found := theirs.get(name, "missing")) != ours:
                raise refusal(
                    f"`{name}` is {found} in {self.path}, but {ours} in the model",
                    "build the model that the run has trained",
                )

    def _points_of(self, reader: Mapping[str, Any]) -> ResumePoints:
        points = ResumePoints()
        points.install({name: self.tensors[name].numpy() for name in reader["points"]})
        points.reading = Reading(*reader["reading"])
        if reader["continuation"]:
            points.continuation = Continuation.decode(reader["continuation"])
        return points

    def _json(self, key: str) -> Any:
        return json.loads(self._metadata.get(key, "null"))

    def _decode(self, node: Any) -> Any:
        return tree.decode(node, lambda name, _: self.tensors[name])

    @cached_property
    def _values(self) -> dict[str, Any]:
        """What is no tensor, as `tree.encode` wrote it."""
        values: dict[str, Any] = {}
        for name, tensor in self.tensors.items():
            if _LARGE_VALUES.fullmatch(name):
                values = json.loads(tensor.numpy().tobytes()) | values
        own = "spareline.run", "spareline.step"
        paths = (it for it in self._metadata if it.startswith((_OPTIMIZER, _PRIVATE)))
        return values | {path: self._json(path) for path in paths if path not in own}


@contextmanager
def new_folder(folder: str | Path) -> Iterator[Path]:
    """Gives a draft to write into, which gets that name only when it is whole and on the disk."""
    if os.path.lexists(folder := Path(folder).absolute()):
        raise refusal(f"{folder} exists already", "name a new folder")
    folder.parent.mkdir(parents=True, exist_ok=True)
    drafts = Path(tempfile.mkdtemp(prefix=".spareline-draft-", dir=folder.parent))
    try:
        (draft := drafts / "draft").mkdir()  # Unlike the outer one, it follows the umask.
        yield draft
        sync_tree(draft)
        sync_tree(draft.rename(folder))
    finally:
        shutil.rmtree(drafts, ignore_errors=True)
