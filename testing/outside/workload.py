"""The simulated workload, written again from testing/workload/README.md."""

import json
import struct
from collections import Counter
from collections.abc import Container
from pathlib import Path

import numpy as np

F32 = np.float32


def mix(x: np.ndarray) -> np.ndarray:
    x = (x ^ (x >> 16)) * np.uint32(0x7FEB352D)
    x = (x ^ (x >> 15)) * np.uint32(0x846CA68B)
    return x ^ (x >> 16)


def digest(start: int, p: np.ndarray, m: np.ndarray, v: np.ndarray) -> str:
    """The digest of the parameters from `start` on, with their optimizer state."""
    weight = np.arange(start, start + len(p), dtype=np.uint64) * np.uint64(6)
    total = sum(
        int((tensor.view(np.uint32) * (weight + np.uint64(offset))).sum(dtype=np.uint64))
        for tensor, offset in ((p, 1), (m, 3), (v, 5))
    )
    return f"{total % 2**64:016x}"


class Model:
    """The whole model, which starts at step 0."""

    def __init__(self, seed: int, parameters: int):
        self.seed = mix(np.array([seed % 2**32], dtype=np.uint32))
        self.index = np.arange(parameters, dtype=np.uint32)
        self.batches: Counter[int] = Counter()
        self.p, self.target = self.noise(0, 0), self.noise(1, 0)
        self.m, self.v = np.zeros_like(self.p), np.zeros_like(self.p)

    def noise(self, stream: int, n: int) -> np.ndarray:
        key = mix(mix(self.seed + np.uint32(stream)) + np.uint32(n))
        return (mix(self.index + key) >> 8).astype(F32) * F32(2**-23) - F32(1)

    def step(self, groups: list[int], skipped: Container[tuple[int, int]] = ()) -> None:
        for k in groups:
            while (k, self.batches[k]) in skipped:
                self.batches[k] += 1
        error = self.p - self.target
        parts = [error + F32(0.25) * self.noise(2 + k, self.batches[k]) for k in sorted(groups)]
        self.batches.update(groups)
        g = sum(parts[1:], parts[0]) / F32(len(parts))
        self.m = F32(0.875) * self.m + F32(0.125) * g
        self.v = F32(0.984375) * self.v + F32(0.015625) * (g * g)
        self.p = self.p - (F32(2**-9) * self.m) / (np.sqrt(self.v) + F32(2**-20))

    def digest(self, start: int, stop: int) -> str:
        return digest(start, self.p[start:stop], self.m[start:stop], self.v[start:stop])


def read_tensors(path: Path) -> dict[str, np.ndarray]:
    """The f32 tensors of a safetensors file. Raises ValueError if it is anything else."""
    data = path.read_bytes()
    try:
        (size,) = struct.unpack_from("<Q", data)
        header, body = json.loads(data[8 : 8 + size]), data[8 + size :]
        header.pop("__metadata__", None)
        if any(tensor["dtype"] != "F32" for tensor in header.values()):
            raise ValueError("a tensor is not f32")
        return {
            name: np.frombuffer(body[slice(*tensor["data_offsets"])], "<f4").reshape(
                tensor["shape"]
            )
            for name, tensor in header.items()
        }
    except (struct.error, KeyError, TypeError) as error:
        raise ValueError(f"not safetensors: {error!r}") from error
