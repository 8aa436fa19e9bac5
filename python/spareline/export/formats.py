"""Writes tensors in the formats of torch.distributed.checkpoint and of Hugging Face."""

import json
import warnings
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

import torch.distributed.checkpoint as dcp
from safetensors.torch import save_file
from torch import Tensor

FILE_BYTES_MAX = 5 * 10**9


def write_dcp(
    state: dict[str, Any], folder: Path, aliases: Mapping[str, str] | None = None
) -> None:
    """Each alias is a further name for an entry of `state`, which is stored once."""
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "torch.distributed is disabled")
        dcp.save(state, storage_writer=_Writer(folder, aliases or {}), no_dist=True)


class _Writer(dcp.FileSystemWriter):
    def __init__(self, folder: Path, aliases: Mapping[str, str]) -> None:
        super().__init__(folder)
        self._alias_of = {name: alias for alias, name in aliases.items()}

    def finish(self, metadata: dcp.Metadata, results: list[list[Any]]) -> None:
        further = []
        for result in (it for each in results for it in each if it.index.fqn in self._alias_of):
            alias = self._alias_of[result.index.fqn]
            metadata.state_dict_metadata[alias] = metadata.state_dict_metadata[result.index.fqn]
            metadata.planner_data[alias] = (alias,)
            further.append(replace(result, index=replace(result.index, fqn=alias)))
        super().finish(metadata, [*results, further])


def write_safetensors(model: Mapping[str, Tensor], folder: Path, file_bytes_max: int) -> None:
    """Numbered files, and their index."""
    files: list[dict[str, Tensor]] = [{}]
    total_bytes = file_bytes = 0
    for name, tensor in model.items():
        if files[-1] and file_bytes + tensor.nbytes > file_bytes_max:
            files.append({})
            file_bytes = 0
        files[-1][name] = tensor
        total_bytes, file_bytes = total_bytes + tensor.nbytes, file_bytes + tensor.nbytes
    weight_map: dict[str, str] = {}
    for number, tensors in enumerate(files, 1):
        file = f"model-{number:05}-of-{len(files):05}.safetensors"
        tensors = {name: it.contiguous() for name, it in tensors.items()}
        save_file(tensors, folder / file, metadata={"format": "pt"})
        weight_map |= dict.fromkeys(tensors, file)
    index = {"metadata": {"total_size": total_bytes}, "weight_map": weight_map}
    (folder / "model.safetensors.index.json").write_text(json.dumps(index, indent=2))
