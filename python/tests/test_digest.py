"""Every way to a digest gives the same one."""

import os
import subprocess
import sys
from contextlib import nullcontext
from importlib.util import find_spec

import numpy as np
import pytest
import torch

from conftest import NEEDS_GPU
from spareline.encoding.tensors import as_bytes
from spareline.gradients.bucketing import Bucketing
from spareline.gradients.fingerprint import inspect
from spareline.gradients.gradient import Offer
from spareline.state import device_digest, digest

DTYPES = [torch.bool, torch.bfloat16, torch.float32, torch.int64]


def assert_agrees_with_the_native_code(way, device: str) -> None:
    tile = device_digest._TILE_WORDS
    sizes = (0, 1, 7, 333, tile - 1, tile, 3 * tile + 1)
    tensors = {f"{n} {t}": (torch.randn(n + 1) * 1e3).to(t) for n in sizes for t in DTYPES}
    runs = []
    for name, tensor in tensors.items():
        key, width = digest.key_and_word_bytes(name, tensor.dtype)
        # Leaving out an element leaves the rest unaligned.
        runs.append((key, as_bytes(tensor.to(device)[1:]).view(digest._WORDS[width])))
    expected = digest.of_tensors({name: tensor[1:] for name, tensor in tensors.items()})
    assert int(way(runs)()) % digest.MODULUS == expected


def assert_hashes_like_torch(device: str) -> None:
    sizes, keys = [1, 0, 5000, 2 * device_digest._TILE_WORDS + 3, 7], np.array([1, 3, 5, 7, 1])
    floats = [torch.randint(-9, 9, (it,), device=device).float() for it in sizes]
    ways = device_digest.hash_with_kernel, device_digest.hash_with_torch
    found, expected = ([it.tolist() for it in way(floats, keys, device)] for way in ways)
    assert found == expected and found[1] != sum(it.sum() for it in floats)
    for empty in [], floats[1:2]:
        found, expected = (
            [it.tolist() for it in way(empty, keys[: len(empty)], device)] for way in ways
        )
        assert found == expected == [[0] * len(empty), 0]
    tensors = [it.to(dtype) for it in floats[:4] for dtype in (torch.float32, torch.bfloat16)]
    assert device_digest.each_with_kernel(tensors).equal(device_digest.each_with_torch(tensors))


def test_torch(device, monkeypatch):
    monkeypatch.setattr(device_digest, "_BATCH_WORDS_MAX", 10_000)
    assert_agrees_with_the_native_code(device_digest.with_torch, device)


@NEEDS_GPU
def test_the_kernel_on_cuda():
    assert_agrees_with_the_native_code(device_digest.with_kernel, "cuda")
    assert_hashes_like_torch("cuda")


def test_the_sums_of_two_gradients_are_about_as_far_apart_as_they_are(device):
    """A difference counts in whichever tensor it is, and even if its elements add up to nothing."""
    cut = Bucketing([torch.zeros(100, device=device) for _ in range(40)])

    def moments_of(tensors: list) -> list[float]:
        offers = [Offer([tensors[each] for each in it.members], None) for it in cut.buckets]
        return inspect(cut, offers, torch.device(device))[1].tolist()

    moments = []
    for nth in range(40):
        tensors = [torch.zeros(100, device=device) for _ in range(40)]
        tensors[nth][:50], tensors[nth][50:] = 1, -1
        moments.append(moments_of(tensors))
        # A parameter that the pass has not reached changes nobody's signs.
        assert moments_of([it if it is tensors[nth] else None for it in tensors]) == moments[-1]
    assert all(squares == 100 for squares, _ in moments)
    assert 7 < (sum(signed**2 for _, signed in moments) / 40) ** 0.5 < 14


@pytest.mark.skipif(find_spec("triton") is None, reason="there is no Triton")
def test_the_kernel_in_tritons_interpreter():
    # The choice is made when Triton is imported, so it takes another process.
    subprocess.run(
        [sys.executable, __file__], env=os.environ | {"TRITON_INTERPRET": "1"}, check=True
    )


def test_a_reader_follows_tensors_that_change_or_move(device):
    tensors = {"dense": torch.randn(5, 3, device=device), "empty": torch.ones(0, device=device)}
    tensors["strided"] = torch.randn(4, 6, device=device).t()
    reader = digest.Reader()
    for change in [
        lambda: None,
        lambda: tensors["dense"].add_(1),
        lambda: tensors["strided"].add_(1),
        lambda: setattr(tensors["dense"], "data", tensors["dense"] + 1),
        lambda: setattr(tensors["dense"], "data", tensors["dense"][:2]),
        lambda: tensors["dense"].t_(),
        lambda: tensors.pop("dense"),
    ]:
        change()
        expected = digest.of_tensors({k: t.cpu().contiguous() for k, t in tensors.items()})
        assert reader.start(tensors).wait() == expected


@NEEDS_GPU
def test_a_tensor_of_more_words_than_an_int32_counts():
    ones = torch.ones(words := (1 << 31) + 5, dtype=torch.int8, device="cuda")
    expected = words * digest._key("ones") + words * (words - 1)
    assert digest.Reader().start({"ones": ones}).wait() == expected % digest.MODULUS


if __name__ == "__main__":
    torch.Tensor.pin_memory = lambda tensor: tensor
    torch.cuda.device = nullcontext
    assert_agrees_with_the_native_code(device_digest.with_kernel, "cpu")
    assert_hashes_like_torch("cpu")
