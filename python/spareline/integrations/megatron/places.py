"""The name and the place that a rank's tensors have in the same model without parallelism."""

import re
from collections.abc import Sequence
from typing import Any, NamedTuple

from megatron.core.dist_checkpointing.dict_utils import nested_values
from megatron.core.dist_checkpointing.mapping import ShardedTensor, ShardedTensorFactory
from torch import Tensor

from spareline.errors import refusal
from spareline.layout import Part

# A sequential MLP has a module for each expert, and a grouped one numbers its tensors.
_EXPERT = re.compile(r"^(experts\.(?:local_experts\.|\w+\.(?:weight|bias)))(\d+)")


class Place(NamedTuple):
    name: str
    shape: list[int]
    indices: dict[int, list[range]]

    def part(self, flat: range | None = None) -> Part:
        return Part(self.shape, self.indices, flat)


def places_in(model: Any) -> dict[Tensor, Place]:
    """Of the parameters and the saved buffers, in the model's order."""
    entries, places = model.sharded_state_dict(), {}
    saved = ((name, buffer) for name, buffer in model.named_buffers() if name in entries)
    for name, tensor in [*model.named_parameters(), *saved]:
        entry = entries.get(name)
        built = entry.build() if isinstance(entry, ShardedTensorFactory) else entry
        pieces = list(nested_values([built]))
        if not _are_rows_of(tensor, pieces):
            raise refusal(
                f"the model's sharded_state_dict() does not say where `{name}` lies in a tensor",
                "describe it by a ShardedTensor; for experts, turn moe_use_legacy_grouped_gemm off",
            )
        # Outside the layers the key is the name, and it joins the two copies of a tied embedding.
        whole_name = _numbered(model, name) if re.search(r"\.\d+\.", name) else entry.key
        places[tensor] = _place(whole_name, pieces)
    return places


def _are_rows_of(tensor: Tensor, pieces: Sequence[Any]) -> bool:
    """Fused weights, such as a gate and its projection, are several pieces in a row."""
    address = tensor.data_ptr()
    for piece in pieces:
        if not isinstance(piece, ShardedTensor) or not piece.data.is_contiguous():
            return False
        if (piece.data.data_ptr(), piece.data.shape[1:]) != (address, tensor.shape[1:]):
            return False
        address += piece.data.nbytes
    return address == tensor.data_ptr() + tensor.nbytes


def _place(name: str, pieces: Sequence[Any]) -> Place:
    # Megatron's checkpoints stack all layers, and all experts, in further dimensions.
    first, stacked = pieces[0], pieces[0].prepend_axis_num
    shape, offsets = list(first.global_shape[stacked:]), first.global_offset[stacked:]
    indices = {dim: [range(at, at + first.local_shape[dim])] for dim, at in enumerate(offsets)}
    if len(pieces) > 1:
        starts: dict[str, int] = {}
        shape[0], indices[0] = 0, []
        for piece in pieces:
            if piece.key not in starts:
                starts[piece.key] = shape[0]
                shape[0] += piece.global_shape[stacked]
            start = starts[piece.key] + piece.global_offset[stacked]
            indices[0].append(range(start, start + piece.local_shape[0]))
    return Place(name, shape, indices)


def whole_path(model: Any, path: str) -> str:
    """That of a submodule."""
    return _numbered(model, f"{path}.weight").removesuffix(".weight") if path else path


def _numbered(module: Any, path: str) -> str:
    """Each pipeline stage counts its layers from 0, and each expert-parallel rank its experts."""
    if experts := getattr(module, "local_expert_indices", None):
        return _EXPERT.sub(lambda match: f"{match[1]}{experts[int(match[2])]}", path)
    word, _, rest = path.partition(".")
    if not rest:
        return word
    child = module.get_submodule(word)
    if word.isdigit() and hasattr(child, "layer_number"):
        word = str(child.layer_number - 1)
    return f"{word}.{_numbered(child, rest)}"
