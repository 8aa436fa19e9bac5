"""The fake GPU as a process sees it. This module can be imported only under `run`."""

import ctypes
import os
import sys
import types
import warnings
from typing import NamedTuple

_library = ctypes.CDLL(None)
_CYCLES_PER_US = 1700


class Counts(NamedTuple):
    """What this process has asked of the device since it began."""

    launches: int
    synchronizations: int
    pinnings: int
    pinned_bytes: int
    bytes_to_host: int


class Resources(NamedTuple):
    """What this process holds now."""

    #: The streams that have had work.
    streams: int
    events: int
    communicators: int
    device_bytes: int
    pinned_bytes: int
    #: How often it has used CUDA or NCCL in a way that they forbid.
    violations: int


def counts() -> Counts:
    return _read(_library.fakegpu_counts, Counts)


def resources() -> Resources:
    return _read(_library.fakegpu_resources, Resources)


def install() -> None:
    import torch

    def stream() -> ctypes.c_void_p:
        return ctypes.c_void_p(torch.cuda.current_stream().cuda_stream)

    def sleep(cycles: int) -> None:
        _library.fakegpu_sleep(stream(), ctypes.c_long(cycles // _CYCLES_PER_US))

    def add_tiles(tiles, total, sums, **_) -> None:
        first, result = ctypes.c_void_p(tiles.data_ptr()), ctypes.c_void_p(total.data_ptr())
        signed = ctypes.c_void_p(None if sums is None else sums.data_ptr())
        _library.fakegpu_digest(stream(), first, ctypes.c_long(len(tiles)), result, signed)

    class Kernel:
        def __getitem__(self, grid):
            return add_tiles

    if not os.environ.get("FAKEGPU_DRY"):
        with warnings.catch_warnings(action="ignore"):  # PyTorch warns of overridden kernels.
            ctypes.CDLL(f"{os.environ['FAKEGPU_BUILD']}/liboperators.so").fakegpu_install()
    # These have no CPU operator to stand in for them.
    torch.backends.cudnn.enabled = False
    torch.backends.cuda.enable_flash_sdp(False)
    torch.backends.cuda.enable_mem_efficient_sdp(False)
    torch.backends.cuda.enable_cudnn_sdp(False)
    torch.cuda._sleep = sleep
    if not os.environ.get("TRITON_INTERPRET"):
        module = sys.modules["spareline.state.digest_kernel"] = types.ModuleType("digest_kernel")
        module.add_tiles = Kernel()


def _read(function, kind):
    numbers = (ctypes.c_long * len(kind._fields))()
    function(numbers)
    return kind(*numbers)
