"""Writes tensors in the formats of torch.distributed.checkpoint and of Hugging Face."""

import json
import warnings
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import torch.distributed.checkpoint as dcp
from safetensors.torch import save_file
from torch import Tensor

FILE_BYTES_MAX = 5 * 10**9


def write_dcp(state: dict[str, Any], folder: Path) -> None:
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "torch.distributed is disabled")
        dcp.save(state, checkpoint_id=folder, no_dist=True)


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
