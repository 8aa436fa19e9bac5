"""Tensors of the state that share memory, such as one count of steps for all parameters.

A shard has each by itself. Unless they are joined again, a write to one misses the other.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from torch import Tensor, nn

from spareline.tensors import have_same_bytes, is_sharded, storage_address

#: The tensor that another lies in, and the other's offset and strides there.
Alias = tuple[str, int, Sequence[int]]


def find(tensors: Mapping[str, Tensor]) -> dict[str, Alias]:
    """A parameter is never given as the view, since the model decides where that lies."""
    together = defaultdict(list)
    for name, tensor in tensors.items():
        if not is_sharded(tensor) and tensor.numel():
            together[storage_address(tensor), tensor.dtype].append((name, tensor))
    found: dict[str, Alias] = {}
    for named in together.values():
        named.sort(key=lambda it: (_start(it[1]), -_stop(it[1]), not _is_parameter(it[1]), it[0]))
        base_name, base = named[0]
        for name, tensor in named[1:]:
            if _stop(tensor) > _stop(base):
                base_name, base = name, tensor
            elif not _is_parameter(tensor) and _stop(base) - _start(base) == base.numel():
                found[name] = base_name, _start(tensor) - _start(base), tensor.stride()
    return found


def join(tensors: Mapping[str, Tensor], aliases: Mapping[str, Alias]) -> None:
    """It changes no value, so the aliases may be those of another step or another run."""
    for name, (base_name, offset, strides) in aliases.items():
        tensor, base = tensors.get(name), tensors.get(base_name)
        if tensor is None or base is None or is_sharded(tensor) or is_sharded(base):
            continue
        is_alike = (tensor.dtype, tensor.device, tensor.dim()) == (
            base.dtype,
            base.device,
            len(strides),
        )
        if is_alike and offset + _span(tensor.shape, strides) <= _stop(base) - _start(base):
            view = base.detach().as_strided(tensor.shape, strides, _start(base) + offset)
            if view.data_ptr() != tensor.data_ptr() and have_same_bytes(view, tensor):
                tensor.data = view


def _is_parameter(tensor: Tensor) -> bool:
    return isinstance(tensor, nn.Parameter)


def _start(tensor: Tensor) -> int:
    return int(tensor.storage_offset())


def _stop(tensor: Tensor) -> int:
    return _start(tensor) + _span(tensor.shape, tensor.stride())


def _span(shape: Sequence[int], strides: Sequence[int]) -> int:
    return 1 + sum((size - 1) * stride for size, stride in zip(shape, strides, strict=True))
