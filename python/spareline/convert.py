"""Converts an exported checkpoint to torch.distributed.checkpoint's or Hugging Face's format.

    spareline checkpoint export all.safetensors --store runs/gpt/store --optimizer
    python -m spareline.convert dcp all.safetensors gpt-dcp
    python -m spareline.convert hf all.safetensors gpt-hf

The export is mapped into memory, so it may be larger than the machine's.
"""

import argparse
import json
import re
import warnings
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import torch.distributed.checkpoint as dcp
from safetensors import safe_open
from safetensors.torch import load_file, save_file
from torch import Tensor

from spareline import tree
from spareline._native import sync_tree
from spareline.state.model import is_optimizers

_OPTIMIZER = "optimizer."
_PRIVATE = "spareline."
_NAMES = "state_dict_names"
_LARGE_VALUES = re.compile(r"spareline\.values\.[0-9a-f]{16}")


def to_dcp(export: Path, folder: Path, *, model_key: str = "model") -> None:
    """Writes `{model_key: ..., "optimizer": {"state": ...}}`, with the names of `get_state_dict`.

    With an empty `model_key` the model's tensors are at the top level, as torchtitan has them.
    """
    tensors, prefix = load_file(export), f"{model_key}." if model_key else ""
    names = _names_in(export)
    flat: dict[str, Any] = {prefix + name: it for name, it in _model_of(tensors, names).items()}
    flat |= {prefix + tied: tensors[first] for first, *others in names.values() for tied in others}
    for path, node in (values := _values_of(export, tensors)).items():
        name = path.partition(".")[2]
        if path.startswith(_OPTIMIZER):
            for key, value in tree.decode(node, lambda name, _: tensors[name]).items():
                flat[f"optimizer.state.{name}.{key}"] = value
        elif path.endswith("._extra_state") and name not in tensors:
            flat[prefix + name] = tree.decode(node, lambda name, _: tensors[name])
    if not values:  # An earlier version's file has only the tensors.
        for name in (each for each in tensors if is_optimizers(each, tensors)):
            flat[f"optimizer.state.{name.removeprefix(_OPTIMIZER)}"] = tensors[name]
    folder.mkdir(parents=True)
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "torch.distributed is disabled")
        dcp.save(flat, checkpoint_id=folder, no_dist=True)
    sync_tree(folder)


def to_hugging_face(export: Path, folder: Path, *, file_bytes_max: int = 5 * 10**9) -> None:
    """Writes the model's weights and their index. `from_pretrained` also needs a config.json."""
    files: list[dict[str, Tensor]] = [{}]
    total_bytes = file_bytes = 0
    for name, tensor in _model_of(load_file(export), _names_in(export)).items():
        if files[-1] and file_bytes + tensor.nbytes > file_bytes_max:
            files.append({})
            file_bytes = 0
        files[-1][name] = tensor
        total_bytes, file_bytes = total_bytes + tensor.nbytes, file_bytes + tensor.nbytes
    folder.mkdir(parents=True)
    weight_map: dict[str, str] = {}
    for number, tensors in enumerate(files, 1):
        file = f"model-{number:05}-of-{len(files):05}.safetensors"
        save_file(tensors, folder / file, metadata={"format": "pt"})
        weight_map |= dict.fromkeys(tensors, file)
    index = {"metadata": {"total_size": total_bytes}, "weight_map": weight_map}
    (folder / "model.safetensors.index.json").write_text(json.dumps(index, indent=2))
    sync_tree(folder)


def _model_of(tensors: Mapping[str, Tensor], renamed: Iterable[str]) -> dict[str, Tensor]:
    public = {name: tensor for name, tensor in tensors.items() if not name.startswith(_PRIVATE)}
    names = {*tensors, *renamed}
    return {name: tensor for name, tensor in public.items() if not is_optimizers(name, names)}


def _metadata_of(export: Path) -> dict[str, str]:
    with safe_open(export, "pt") as file:
        return file.metadata() or {}


def _names_in(export: Path) -> dict[str, list[str]]:
    """The names in the `state_dict` of each tensor that has several there, or another."""
    return dict(json.loads(_metadata_of(export).get(_NAMES, "{}")))


def _values_of(export: Path, tensors: Mapping[str, Tensor]) -> dict[str, Any]:
    """The optimizer's entries and the modules' extra state, as `tree.encode` wrote them."""
    metadata = _metadata_of(export)
    wanted = (it for it in metadata if it.startswith(_OPTIMIZER) or it.endswith("._extra_state"))
    values = {path: json.loads(metadata[path]) for path in wanted}
    for name, tensor in tensors.items():
        if _LARGE_VALUES.fullmatch(name):
            values = json.loads(tensor.numpy().tobytes()) | values
    return values


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m spareline.convert",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("format", choices=["dcp", "hf"])
    parser.add_argument("export", type=Path, help="a file from `spareline checkpoint export`")
    parser.add_argument("folder", type=Path, help="the folder to write; it must not exist yet")
    parser.add_argument("--model-key", default="model", help="dcp: the model's key, or ''")
    parser.add_argument("--max-file-gb", type=float, default=5, help="hf: the size of each file")
    args = parser.parse_args()
    if not args.export.is_file():
        parser.error(f"{args.export} is not a file")
    if args.folder.exists():
        parser.error(f"{args.folder} exists already")
    if args.format == "dcp":
        to_dcp(args.export, args.folder, model_key=args.model_key)
    else:
        to_hugging_face(args.export, args.folder, file_bytes_max=int(args.max_file_gb * 1e9))


if __name__ == "__main__":
    main()
