"""An optimizer's entries for one parameter, where they are more than tensors like the parameter.

A quantized tensor is saved as the tensors inside it. A tensor that belongs to one rank's part of
the parameter, as a factor of Shampoo's does, is saved under a name that no other part has.
"""

import sys
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from typing import Any

import numpy as np
from torch import Tensor

from spareline.errors import OR_WEIGHTS_ONLY, refusal
from spareline.layout import Region, is_sharded, layout_of, local_piece, region_of
from spareline.pytorch import torch_compat
from spareline.state.digest import of_text

_SUBCLASS = "spareline_subclass"
_OF_PART = "spareline_part_"


def opened(entries: Any, parameter: Tensor, name: str) -> Any:
    """With a dict in place of each such tensor."""

    def of_part(value: object) -> dict[str, object]:
        return {f"{_OF_PART}{of_text(str(region_of(parameter, name))):016x}": value}

    def visit(value: Any) -> Any:
        if isinstance(value, np.ndarray) and value.ndim and is_sharded(parameter):
            return of_part(value)
        if not isinstance(value, Tensor):
            return _mapped(value, visit)
        piece: Any = local_piece(value)
        if torch_compat.is_made_of_tensors(piece):
            kind, (attributes, context) = type(piece), piece.__tensor_flatten__()
            form = kind.__module__, kind.__name__, context, piece.shape, piece.stride()
            inside = {each: visit(getattr(piece, each)) for each in attributes}
            return {_SUBCLASS: [*form, is_sharded(value)], **inside}
        if layout_of(parameter).adopt(parameter, value):
            return value
        if is_sharded(value):
            raise refusal(
                f"the optimizer's state for `{name}` is sharded, but not as the parameter is",
                "use an optimizer whose state is torch.zeros_like(parameter), and plain tensors",
            )
        return of_part(value)

    return visit(entries)


def closed(value: Any, parameter: Tensor) -> Any:
    """Undoes `opened`."""
    value = _mapped(value, lambda item: closed(item, parameter))
    if not isinstance(value, dict) or not value:
        return value
    if str(key := next(iter(value))).startswith(_OF_PART):
        return value[key]
    if _SUBCLASS not in value:
        return value
    module, name, context, shape, strides, was_sharded = value.pop(_SUBCLASS)
    # A shard must not be able to import anything.
    kind: Any = getattr(sys.modules.get(module), "__dict__", {}).get(name)
    if not (isinstance(kind, type) and hasattr(kind, "__tensor_unflatten__")):
        raise refusal(
            f"the saved optimizer has a {module}.{name}, which this script has not imported",
            "use the optimizer that the run began with",
        )
    tensor = kind.__tensor_unflatten__(value, context, shape, strides)
    return layout_of(parameter).wrap(parameter, tensor) if was_sharded else tensor


def belongs_to_a_part(path: str) -> bool:
    return path.rpartition(".")[2].startswith(_OF_PART)


def without_part(path: str) -> str:
    return path.rpartition(".")[0] if belongs_to_a_part(path) else path


def may_take(name: str, paths: Collection[str], ours: Region, theirs: Region) -> bool:
    """Whether a rank takes entries with these tensors from the holder of another region."""
    if ours == theirs or not any(map(belongs_to_a_part, paths)):
        return True
    if ours.shares_elements(theirs):
        raise refusal(
            f"the optimizer's state for `{name}` belongs to each rank's part of it, and this run "
            "divides it in another way",
            f"use the earlier run's layout; {OR_WEIGHTS_ONLY}",
        )
    return False


def _mapped(value: Any, function: Callable[[Any], Any]) -> Any:
    if isinstance(value, Mapping) and not isinstance(value, Counter):
        return {key: function(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return (list if isinstance(value, list) else tuple)(map(function, value))
    return value
