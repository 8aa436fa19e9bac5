"""The fused kernels give what PyTorch's operators do.

A real GPU runs all of this. Without one, Triton's interpreter runs the kernels on the CPU, where
Adam rounds otherwise, and its compiler shows that they build.
"""

import os
import subprocess
import sys
from contextlib import nullcontext
from importlib.util import find_spec

import pytest
import torch
from torch import nn

import spareline
from spareline import fused
from spareline._native import Allotment
from spareline.fused import adam, tiles
from spareline.gradients import bucketing, fingerprint, packing
from spareline.gradients.gradient import Offer
from spareline.gradients.passes import Passes, Settings
from spareline.gradients.sum_buffer import SumBuffer
from spareline.state import digest
from spareline.training.prepared import FusedUpdate
from stub_host import StubRun

pytestmark = pytest.mark.skipif(find_spec("triton") is None, reason="there is no Triton")
NEEDS_REAL_GPU = pytest.mark.skipif(
    not torch.cuda.is_available() or "FAKEGPU_BUILD" in os.environ, reason="this needs a real GPU"
)
GROUP = {"lr": 0.01, "betas": (0.9, 0.99), "eps": 1e-8, "weight_decay": 0.1, "amsgrad": False}


def assert_packs_like_torch(device: torch.device, rank: int, allotment: Allotment) -> None:
    shapes = [(3,), (0, 2), (70, 1001), (5, 7), (129,), (300, 64), (11, 301), (2, 2)]
    tensors = [torch.randint(-99, 99, it, device=device).float() for it in shapes]
    cut, found = bucketing.Bucketing(tensors), []
    assert len(cut.buckets) > 1 and max(map(len, cut.portions)) > 1
    given = [None if index == 3 else each for index, each in enumerate(tensors)]
    offers = [Offer([given[it] for it in each.members], None) for each in cut.buckets]
    for kind, module in (packing.FusedPacking, packing), (Passes, fingerprint):
        flat = (buffer := SumBuffer(cut, device)).begin().zero_()
        buffer.views(flat).plain[3].fill_(7)
        passes = kind(Settings(cut, buffer), flat, rank, allotment)
        # A bucket may be sent again.
        for index in [*range(len(offers)), 0]:
            for _, _, packed in passes.pack(index, [offers[index]]):
                passes.note_sent(packed, passes.stages(len(packed))[0].turns[0][0])
        hashes, (squares, signed) = module.inspect(cut, offers, device)
        by_bucket = hashes.split([len(each.members) for each in cut.buckets])
        assert torch.stack([each.sum() for each in by_bucket]).equal(passes.hashes)
        assert float(squares) == pytest.approx(
            sum(float(it.square().sum()) for it in given[:3] + given[4:])
        )
        found.append([flat, hashes, passes.checksums.words(has_paths=True), signed])
    assert all(map(torch.equal, *found))


def assert_steps_like_torch(device: torch.device, *, is_decoupled: bool, error: float) -> None:
    (ours, gradients), (theirs, _) = adam.sample(device), adam.sample(device)
    named = dict(each for member in ours.values() for each in member)
    flags, group = [it % 7 != 3 for it in ours], GROUP | {"decoupled_weight_decay": is_decoupled}
    before, digests = digest.of_tensors(named), torch.zeros(3, dtype=torch.int64, device=device)
    factor = torch.tensor(0.5, device=device)
    adam.FusedAdam(ours, device).step(group, gradients, flags, factor, digests)

    optimizer = torch.optim.Adam([it[0][1] for it in theirs.values()], fused=True, **group)
    for member, gradient, flag in zip(theirs.values(), gradients, flags, strict=True):
        weights, *state = (tensor for _, tensor in member)
        weights.grad = gradient * 0.5 if flag else None
        optimizer.state[weights] = dict(zip(("exp_avg", "exp_avg_sq", "step"), state, strict=True))
    optimizer.step()
    expected = dict(each for member in theirs.values() for each in member)
    torch.testing.assert_close(named, expected, rtol=error, atol=error / 100)
    weights_after = digest.of_tensors(dict(each[0] for each in ours.values()))
    after = [before, weights_after, digest.of_tensors(named) - weights_after]
    assert [it % digest.MODULUS for it in digests.tolist()] == [it % digest.MODULUS for it in after]


def assert_all_agree(device: torch.device, error: float) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(bucketing, "_BUCKET_FLOATS_MIN", 1 << 14)
        assert_packs_like_torch(device, 0, Allotment(1, [0]))
        assert_packs_like_torch(device, 3, Allotment(5, range(5)))
        assert_packs_like_torch(device, 20, Allotment(48, range(48)))
    for is_decoupled in True, False:
        assert_steps_like_torch(device, is_decoupled=is_decoupled, error=error)


def test_no_tile_is_lost_or_reaches_across_an_edge():
    found = tiles.cut([0, 64, 64, 128], [3, 0, 64, 40_000], [8, 100, 40_192])
    expected = [0, 2, 2, 3, 3], [0, 0, 36, 0, 32_768], [3, 36, 28, 32_768, 7_232]
    assert tuple(each.tolist() for each in found) == expected


@pytest.mark.parametrize("way", ["interpret", "compile"])
def test_the_kernels_without_a_device(way, tmp_path):
    # The choice is made when Triton is imported, so it takes another process.
    switches = {"TRITON_INTERPRET": str(int(way == "interpret")), "TRITON_CACHE_DIR": str(tmp_path)}
    subprocess.run([sys.executable, __file__, way], env=os.environ | switches, check=True)


@NEEDS_REAL_GPU
def test_the_kernels_on_cuda():
    device = torch.device("cuda", 0)
    assert_all_agree(device, error=0)
    assert packing.agrees(device) and adam.agrees(device)


@NEEDS_REAL_GPU
def test_a_run_on_cuda_has_the_same_bits_with_the_kernels(tmp_path, monkeypatch):
    monkeypatch.setenv("SPARELINE_DIR", str(tmp_path))
    fused_steps, run_fused = [], FusedUpdate.run
    monkeypatch.setattr(FusedUpdate, "run", lambda *it: fused_steps.append(1) or run_fused(*it))

    def train(switch: str) -> int | None:
        monkeypatch.setenv(fused.SWITCH, switch)
        monkeypatch.setattr("spareline.run.Connection", (stub := StubRun()).connect)
        torch.manual_seed(0)
        model = nn.Sequential(nn.Linear(999, 1500), nn.Tanh(), nn.Linear(1500, 999)).cuda()
        groups = [{"params": model[0].parameters(), "lr": 0.01}, {"params": model[2].parameters()}]
        run = spareline.Run(model, torch.optim.AdamW(groups, fused=True), clip_norm=0.1)
        for batch in run.batches(lambda _: torch.randn(8, 999), steps=30):
            (loss := model(batch.cuda()).square().mean()).backward()
            run.step(loss)
        return stub.digest

    assert train("0") == train("1") is not None and len(fused_steps) >= 28


def compile_for_hopper() -> None:
    import triton
    from triton.backends.compiler import GPUTarget

    from spareline.fused import kernels

    signatures = [
        (kernels.scan, "*i64 *i64 *i64 *fp64 *i64 *i32"),
        (kernels.scan, "*i64 *i64 *i64 *fp64 constexpr constexpr"),
        (kernels.count_steps, "*i64 *i32 *fp32 *i64"),
        (kernels.step_adam, "*i64 *i64 *i32 *fp32 *fp32 *i64 fp32 fp32 fp32 fp32 fp32 i32"),
    ]
    for kernel, types in signatures:
        signature = dict(zip(kernel.arg_names, types.split(), strict=True))
        absent = {name: None for name, kind in signature.items() if kind == "constexpr"}
        source = triton.compiler.ASTSource(kernel, signature, absent)
        options = {"num_warps": 8, "enable_fp_fusion": False}
        code = triton.compile(source, GPUTarget("cuda", 90, 32), options).asm["ptx"]
        assert ".ftz" not in code and ".approx" not in code and "div.full" not in code


if __name__ == "__main__":
    if sys.argv[1] == "compile":
        compile_for_hopper()
    else:
        torch.cuda.device = nullcontext
        # A CPU has other hashes than a GPU.
        from spareline.gradients import passes
        from spareline.state import device_digest

        def as_on_a_gpu(_, offers, device):
            hashes, signed = fingerprint._on_gpu(offers, device)
            squares = sum(it.square().sum() for each in offers for it in each.present)
            return hashes, (squares, signed)

        device_digest._has_kernel, fingerprint.inspect = lambda _: False, as_on_a_gpu
        passes.fingerprint = lambda _, __, it, device: as_on_a_gpu(_, [it], device)[0].sum()
        assert_all_agree(torch.device("cpu"), error=1e-4)
        assert packing.agrees(torch.device("cpu"))
