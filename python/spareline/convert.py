"""Converts an exported checkpoint to the format of another library.

    spareline checkpoint export all.safetensors --store runs/gpt/store --optimizer
    python -m spareline.convert dcp all.safetensors gpt-dcp
    python -m spareline.convert hf all.safetensors gpt-hf

A torchtitan run's export becomes torchtitan's own full checkpoint, or a model for transformers.
Add the options that name its recipe:

    python -m spareline.convert torchtitan all.safetensors step-500 --module M --config C
    python -m spareline.convert torchtitan-hf all.safetensors llama-hf --module M --config C

The export is mapped into memory, so it may be larger than the machine's.
"""

import argparse
import sys
from pathlib import Path
from typing import Any

from spareline._native import BadInputError
from spareline.export.exported import Exported, new_folder
from spareline.export.formats import FILE_BYTES_MAX, write_dcp, write_safetensors


def to_dcp(export: Path, folder: Path, *, model_key: str = "model") -> None:
    """Writes `{model_key: ..., "optimizer": {"state": ...}}`, with the names of `get_state_dict`.

    With an empty `model_key` the model's tensors are at the top level. That is where torchtitan
    looks for them, so they are there too if the export has the state of a torchtitan run.
    """
    exported, prefix = Exported(export), f"{model_key}." if model_key else ""
    model = exported.model(with_tied=True) | exported.extra_states()
    flat: dict[str, Any] = {prefix + name: it for name, it in model.items()}
    for name, entries in exported.optimizer_states().items():
        flat |= {f"optimizer.state.{name}.{key}": it for key, it in entries.items()}
    with new_folder(folder) as draft:
        also = {name: prefix + name for name in model if prefix and exported.is_torchtitans}
        write_dcp(flat, draft, also)


def to_hugging_face(export: Path, folder: Path, *, file_bytes_max: int = FILE_BYTES_MAX) -> None:
    """Writes the model's weights and their index. `from_pretrained` also needs a config.json."""
    with new_folder(folder) as draft:
        write_safetensors(Exported(export).model(), draft, file_bytes_max)


def _convert(args: argparse.Namespace, of_recipe: list[str]) -> None:
    file_bytes_max = int(args.max_file_gb * 1e9)
    if args.format == "dcp":
        return to_dcp(args.export, args.folder, model_key=args.model_key)
    if args.format == "hf":
        return to_hugging_face(args.export, args.folder, file_bytes_max=file_bytes_max)

    from torchtitan.config import ConfigLoader

    from spareline.integrations import torchtitan

    recipe = ConfigLoader().load(of_recipe)
    if args.format == "torchtitan":
        torchtitan.write_checkpoint(
            recipe, args.export, args.folder, accept_repeats=args.accept_repeats
        )
    else:
        torchtitan.write_hugging_face(recipe, args.export, args.folder, file_bytes_max)


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m spareline.convert",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        allow_abbrev=False,
    )
    parser.add_argument("format", choices=["dcp", "hf", "torchtitan", "torchtitan-hf"])
    parser.add_argument("export", type=Path, help="a file from `spareline checkpoint export`")
    parser.add_argument("folder", type=Path, help="the folder to write; it must not exist yet")
    parser.add_argument("--model-key", default="model", help="dcp: the model's key, or ''")
    parser.add_argument("--max-file-gb", type=float, default=5, help="hf: the size of each file")
    parser.add_argument(
        "--accept-repeats", type=int, default=0, help="torchtitan: the documents that it may repeat"
    )
    args, of_recipe = parser.parse_known_args()
    if of_recipe and not args.format.startswith("torchtitan"):
        parser.error(f"unrecognized arguments: {' '.join(of_recipe)}")
    if not args.export.is_file():
        parser.error(f"{args.export} is not a file")
    if args.folder.exists():
        parser.error(f"{args.folder} exists already")
    try:
        _convert(args, of_recipe)
    except BadInputError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
