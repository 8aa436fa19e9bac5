"""Turns a batch into bytes for another host, and back. Nothing is pickled.

The receiver builds only objects of the classes that its own batches have, and calls no constructor.
Values that are one object, and tensors with one storage, stay so, since a loop may edit its batch.
"""

import io
import json
from collections import OrderedDict
from enum import Enum
from types import MemberDescriptorType
from typing import Any

import numpy as np
import torch
from torch import Tensor

from spareline.data.rebuilding import is_symbol

_LENGTH_BYTES = 8
_PLAIN = (type(None), bool, int, float, str)
_BASES: tuple[Any, ...] = (OrderedDict, dict, list, tuple, object)
# A fast tokenizer of Hugging Face's leaves these beside the tensors. Their state is JSON.
_ENCODING = "tokenizers.Encoding"


def pack(batch: object) -> bytes:
    """Raises `TypeError` if the batch has an object that is more than its items and attributes."""
    packer = _Packer()
    root = packer.add(batch)
    header = json.dumps([root, packer.nodes, [len(each) for each in packer.blobs]]).encode()
    return b"".join([len(header).to_bytes(_LENGTH_BYTES), header, *packer.blobs])


def unpack(data: bytes, like: object) -> Any:
    """Raises `KeyError` for a class that `like` does not have."""
    own, file = _Packer(), io.BytesIO(data)
    own.add([like, (), {}])
    root, nodes, lengths = json.loads(file.read(int.from_bytes(file.read(_LENGTH_BYTES))))
    blobs = [file.read(length) for length in lengths]
    built: list[Any] = []

    def get(value: Any) -> Any:
        return built[value[0]] if isinstance(value, list) else value

    for node in nodes:
        match node:
            case ["bytes", blob]:
                value: Any = blobs[blob]
            case ["numpy", blob, is_array]:
                value = np.load(io.BytesIO(blobs[blob]), allow_pickle=False)
                value = value if is_array else value[()]
            case ["storage", blob, device]:
                value = torch.tensor(np.frombuffer(blobs[blob], np.uint8), device=device)
            case ["tensor", storage, dtype, offset, shape, strides]:
                value = built[storage].new_empty(0, dtype=vars(torch)[dtype])
                size = (memory := built[storage].untyped_storage()).nbytes()
                # PyTorch enlarges a storage that is too small, with whatever its allocator holds.
                if value.set_(memory, offset, shape, strides).untyped_storage().nbytes() != size:
                    raise ValueError("this is not a packed batch")
            case ["encoding", blob]:
                (value := own.classes[_ENCODING]()).__setstate__(blobs[blob])
            case ["enum", name, member] if issubclass(own.classes[name], Enum):
                value = own.classes[name](get(member))
            case ["object", name, items, attributes]:
                value = _build(own.classes[name], list(map(get, items)))
                for key, attribute in attributes.items():
                    _put(value, key, get(attribute))
            case _:
                raise ValueError("this is not a packed batch")
        built.append(value)
    return get(root)


def _build(kind: Any, items: list[Any]) -> Any:
    base = next(each for each in _BASES if issubclass(kind, each))
    if base is tuple:
        return torch.Size(items) if kind is torch.Size else tuple.__new__(kind, items)
    value = base.__new__(kind)
    if base is list:
        list.extend(value, items)
    elif base is not object:
        for key, item in zip(items[::2], items[1::2], strict=True):
            base.__setitem__(value, key, item)
    return value


def _put(value: object, key: str, attribute: object) -> None:
    """Unlike `setattr`, this runs no setter, which would be given its own result."""
    if isinstance(slot := getattr(type(value), key, None), MemberDescriptorType):
        slot.__set__(value, attribute)
    else:
        vars(value)[key] = attribute


class _Packer:
    def __init__(self) -> None:
        #: Each refers only to earlier ones, by a list with that one's index.
        self.nodes: list[list[Any]] = []
        self.blobs: list[bytes] = []
        self.classes: dict[str, Any] = {}
        #: By identity: the index of a value's node, and the value, which must stay alive.
        self._seen: dict[object, tuple[int, object]] = {}

    def add(self, value: Any) -> Any:
        if type(value) in _PLAIN:
            return value
        if id(value) not in self._seen:
            self._note(id(value), value, self._describe(value))
        return [self._seen[id(value)][0]]

    def _describe(self, value: Any) -> list[Any]:
        kind: Any = type(value)
        if is_symbol(value):
            raise TypeError(f"the script may know a {kind.__qualname__} by its identity")
        if kind is bytes:
            return ["bytes", self._blob(value)]
        if kind is np.ndarray or isinstance(value, np.generic):
            np.save(file := io.BytesIO(), value, allow_pickle=False)
            return ["numpy", self._blob(file.getvalue()), kind is np.ndarray]
        if kind is Tensor and not (
            value.requires_grad or value.is_conj() or value.is_quantized or vars(value)
        ):
            dtype = str(value.dtype).removeprefix("torch.")
            place = value.storage_offset(), list(value.shape), value.stride()
            return ["tensor", self._storage(value), dtype, *place]
        self.classes[name := f"{kind.__module__}.{kind.__qualname__}"] = kind
        if name == _ENCODING:
            return ["encoding", self._blob(value.__getstate__())]
        if isinstance(value, Enum):
            return ["enum", name, self.add(value.value)]
        reduce = kind.__reduce_ex__ is object.__reduce_ex__ and kind.__reduce__
        if reduce not in (object.__reduce__, OrderedDict.__reduce__, torch.Size.__reduce__):
            raise TypeError(f"the batch has an object of the class {name}")
        # This raises for the classes of extensions, which have a state of their own.
        _build(kind, [])
        items = value if isinstance(value, list | tuple) else []
        if isinstance(value, dict):
            items = [each for pair in value.items() for each in pair]
        state: Any = object.__getstate__(value)
        in_dict, in_slots = state if isinstance(state, tuple) else (state, None)
        attributes = {**(in_dict or {}), **(in_slots or {})}
        packed = {key: self.add(it) for key, it in attributes.items()}
        return ["object", name, list(map(self.add, items)), packed]

    def _storage(self, tensor: Tensor) -> int:
        storage = tensor.untyped_storage()
        if (key := (tensor.device, storage.data_ptr(), storage.nbytes())) not in self._seen:
            content = tensor.new_empty(0, dtype=torch.uint8).set_(storage).cpu().numpy().tobytes()
            self._note(key, tensor, ["storage", self._blob(content), tensor.device.type])
        return self._seen[key][0]

    def _note(self, key: object, value: object, node: list[Any]) -> None:
        self._seen[key] = len(self.nodes), value
        self.nodes.append(node)

    def _blob(self, content: bytes) -> int:
        self.blobs.append(content)
        return len(self.blobs) - 1
