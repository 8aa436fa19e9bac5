"""Nested Python values as JSON plus named tensors.

State comes from other machines and from old disks, so nothing is ever pickled.
"""

from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor

from spareline.encoding.tensors import DTYPE_NAMES
from spareline.errors import refusal
from spareline.layout import local_piece
from spareline.pytorch import torch_compat

#: Builds the tensor of this name, on the CPU if the flag is set, or else on the model's device.
Restore = Callable[[str, bool], Tensor]


def encode(value: object, path: str, tensors: dict[str, Tensor]) -> Any:
    """`value` as JSON. Its tensors are added to `tensors`, under names that begin with `path`."""
    if isinstance(value, Tensor):
        return {"tensor": [_keep(value, path, tensors), value.is_cpu]}
    # A `numpy.float64` is a `float` too, but it promotes other numbers differently.
    if isinstance(value, np.generic) and value.dtype.kind in "biuf" and value.itemsize <= 8:
        return {"numpy": [value.dtype.name, value.item()]}
    if value is None or isinstance(value, bool | int | float | str):
        return value
    if isinstance(value, list | tuple):
        items = [encode(item, f"{path}.{i}", tensors) for i, item in enumerate(value)]
        return items if isinstance(value, list) else {"tuple": items}
    if isinstance(value, Mapping):
        return _encode_mapping(value, path, tensors)
    if isinstance(value, np.ndarray) and value.dtype.kind in "bif":
        return {"array": _keep(torch.from_numpy(value.copy(order="K")), path, tensors)}
    if isinstance(value, bytes):
        return {"bytes": value.hex()}
    if isinstance(value, torch.dtype):
        return {"dtype": str(value).removeprefix("torch.")}
    raise refusal(
        f"`{path}` is a {type(value).__qualname__}, which cannot be saved",
        "keep state in tensors, arrays, numbers, strings, lists, tuples and dicts",
    )


def decode(node: Any, restore: Restore) -> Any:
    match node:
        case list():
            return [decode(item, restore) for item in node]
        case {"tensor": [name, on_cpu]}:
            return restore(name, on_cpu)
        case {"array": name}:
            return restore(name, True).numpy()
        case {"numpy": [name, number]}:
            return np.dtype(name).type(number)
        case {"tuple": items}:
            return tuple(decode(items, restore))
        case {"dict": items}:
            return {key: decode(item, restore) for key, item in items.items()}
        case {"pairs": pairs}:
            return dict(decode(pairs, restore))
        case {"counter": pairs}:
            return Counter(dict(decode(pairs, restore)))
        case {"bytes": digits}:
            return bytes.fromhex(digits)
        case {"dtype": name} if isinstance(dtype := getattr(torch, name, None), torch.dtype):
            return dtype
        case _:
            return node


def untyped(node: Any) -> Any:
    """`node` with Python's numbers in place of numpy's, as earlier versions have saved them."""
    match node:
        case list():
            return list(map(untyped, node))
        case {"numpy": [_, number]}:
            return number
        case {"dict": items}:
            return {"dict": {key: untyped(item) for key, item in items.items()}}
        case dict():
            return {kind: untyped(item) for kind, item in node.items()}
        case _:
            return node


def tensor_names(node: Any) -> list[str]:
    """Those that `decode` would ask for."""
    names = []

    def note(name: str, _: bool) -> Tensor:
        names.append(name)
        return torch.empty(0, device="cpu")

    decode(node, note)
    return names


def _encode_mapping(value: Mapping[Any, Any], path: str, tensors: dict[str, Tensor]) -> Any:
    items = {key: encode(item, f"{path}.{key}", tensors) for key, item in value.items()}
    if not isinstance(value, Counter) and all(isinstance(key, str) for key in items):
        return {"dict": items}
    pairs = [[encode(key, f"{path}.<key>", tensors), item] for key, item in items.items()]
    return {"counter" if isinstance(value, Counter) else "pairs": pairs}


def check_savable(tensor: Tensor, path: str) -> None:
    if torch_compat.is_made_of_tensors(piece := local_piece(tensor)):
        raise refusal(
            f"`{path}` is a {type(piece).__name__}, which can be saved only in an optimizer",
            "use a plain tensor or a DTensor",
        )
    if tensor.layout != torch.strided or tensor.dtype not in DTYPE_NAMES:
        raise refusal(
            f"`{path}` is a {tensor.layout} tensor of {tensor.dtype}, which cannot be saved",
            "use a dense tensor of a type that safetensors supports",
        )


def _keep(tensor: Tensor, path: str, tensors: dict[str, Tensor]) -> str:
    check_savable(tensor, path)
    while path in tensors:  # {"a.b": x} and {"a": {"b": y}} spell the same path.
        path += "'"
    tensors[path] = tensor
    return path
