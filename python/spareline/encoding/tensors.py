"""Tensors as bytes, and their way to and from a device."""

from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple, TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from spareline._native import Bytes
from spareline.layout import local

Memory: TypeAlias = NDArray[np.uint8]

#: What safetensors calls the types that it can hold.
DTYPE_NAMES = {
    torch.bool: "BOOL",
    torch.uint8: "U8",
    torch.int8: "I8",
    torch.int16: "I16",
    torch.int32: "I32",
    torch.int64: "I64",
    torch.float8_e4m3fn: "F8_E4M3",
    torch.float8_e5m2: "F8_E5M2",
    torch.float16: "F16",
    torch.bfloat16: "BF16",
    torch.float32: "F32",
    torch.float64: "F64",
    torch.complex64: "C64",
}
DTYPES = {name: dtype for dtype, name in DTYPE_NAMES.items()}


class MemoryPlaces(NamedTuple):
    """Where some tensors are. Each field has an item for each tensor."""

    addresses: list[int]
    sizes_bytes: list[int]
    dtypes: list[torch.dtype]
    is_contiguous: list[bool]


def memory_places(pieces: Sequence[Tensor]) -> MemoryPlaces:
    """A GPU may be idle while this runs, so it has no Python call and no tuple for each tensor."""
    return MemoryPlaces(
        list(map(Tensor.data_ptr, pieces)),
        list(map(attrgetter("nbytes"), pieces)),
        list(map(attrgetter("dtype"), pieces)),
        list(map(Tensor.is_contiguous, pieces)),
    )


def spread(tensor: Tensor, count: int) -> Tensor:
    """Up to `count` elements, from all over the tensor."""
    # An odd stride does not keep to one column of a matrix whose width is a power of two.
    return tensor.flatten()[:: tensor.numel() // count | 1][:count]


def storage_of(tensor: Tensor) -> torch.UntypedStorage | None:
    """That of this process's elements. `None` for a tensor made of others, such as a sparse one."""
    if tensor.layout != torch.strided or tensor.is_nested:
        return None
    is_wrapper = type(values := local(tensor)).__torch_dispatch__ is not Tensor.__torch_dispatch__
    return None if is_wrapper else values.untyped_storage()


def storage_address(tensor: Tensor) -> int:
    """The same for a tensor and all views of it."""
    return local(tensor).untyped_storage().data_ptr()


def as_bytes(tensor: Tensor) -> Tensor:
    """The elements in row-major order. A view, if the tensor is contiguous."""
    if tensor.numel() == 0:
        return tensor.new_empty(0, dtype=torch.uint8)
    # A tensor of one element counts as contiguous whatever its stride, which `view` would refuse.
    return tensor.contiguous().as_strided((tensor.numel(),), (1,)).view(torch.uint8)


def have_same_bytes(first: Tensor, second: Tensor) -> bool:
    """Unlike `equal`, this takes a NaN for itself. It waits for the device."""
    return as_bytes(local(first)).equal(as_bytes(local(second)).to(first.device))


def with_own_storage(tensor: Tensor) -> Tensor:
    """The same memory, which it keeps alive, under another storage object."""
    return tensor.new_empty(0).set_(
        tensor.untyped_storage()[:], tensor.storage_offset(), tensor.shape, tensor.stride()
    )


def with_strides(like: Tensor, strides: Sequence[int] | None) -> Tensor:
    """An empty tensor. It is row-major if the `strides` would let its elements share memory."""
    span = 1
    if strides is not None and len(strides) == like.dim():
        for stride, size in sorted(zip(strides, like.shape, strict=True)):
            if size > 1 and stride < span:
                break
            span += stride * (size - 1)
        else:
            return like.new_empty_strided(like.shape, strides)
    return like.new_empty(like.shape)


def memory(tensor: Tensor) -> Memory:
    """The bytes of a CPU tensor, for the native code."""
    return as_bytes(tensor).numpy()


def as_memory(data: Bytes) -> Memory:
    """A read-only view."""
    return np.frombuffer(memoryview(data), np.uint8)


def all_finite(floats: Tensor) -> Tensor:
    """One pass, without a temporary and without waiting for the device."""
    return torch.stack(floats.aminmax()).isfinite().all()


def to_device(
    values: Tensor | Sequence[float] | float,
    device: torch.device,
    dtype: torch.dtype = torch.float32,
) -> Tensor:
    """Unlike `torch.as_tensor`, this does not wait for the work that is queued on a GPU."""
    if isinstance(values, Tensor) and not values.is_cpu:
        return values.to(device, dtype)
    on_host = torch.as_tensor(values, dtype=dtype, device="cpu")
    if device.type == "cuda":
        # The copy happens later, so it must be from memory that the caller cannot change.
        on_host = torch.empty_like(on_host, pin_memory=True).copy_(on_host)
    return on_host.to(device, non_blocking=True)


def overwrite(target: Tensor, start: int, source: Memory) -> None:
    """Copies `source` over the bytes of `target` from `start` on."""
    flat = as_bytes(target)
    window = flat[start : start + len(source)]
    if target.is_cpu:
        np.copyto(window.numpy(), source)
    else:
        pinned = torch.empty(len(source), dtype=torch.uint8, device="cpu", pin_memory=True)
        np.copyto(pinned.numpy(), source)
        window.copy_(pinned)
    if not target.is_contiguous():
        target.copy_(flat.view(target.dtype).view(target.shape))


class Staging:
    """Copies from a GPU into pinned memory on a side stream, so that compute is not held up."""

    def __init__(self, device: torch.device) -> None:
        self._stream = torch.cuda.Stream(device) if device.type == "cuda" else None

    def to_host(self, tensors: list[Tensor]) -> list[Tensor]:
        """These tensors on the CPU. No queued work may still be writing to them."""
        if self._stream is None:
            return [tensor.cpu() for tensor in tensors]
        with torch.cuda.stream(self._stream):
            copies = [tensor.to("cpu", non_blocking=True) for tensor in tensors]
        self._stream.synchronize()
        return copies
