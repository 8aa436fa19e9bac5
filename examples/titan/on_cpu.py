"""Lets torchtitan 0.4 train on CPUs, for trying it out and for tests. Import it before torchtitan.

Nothing here concerns Spareline: plain torchtitan needs the same. With a GPU it does nothing.
"""

import os
from types import SimpleNamespace

import torch
import torch.distributed as dist
from torch.distributed.fsdp import FSDPModule
from torch.nn.attention.flex_attention import create_block_mask, create_mask
from torch.nn.functional import scaled_dot_product_attention


def _attention(q, k, v, *, block_mask, scale, enable_gqa, return_aux, **_):
    """FlexAttention has no backward pass on CPUs."""
    mask = create_mask(block_mask.mask_mod, 1, 1, q.shape[2], k.shape[2], device=q.device)
    output = scaled_dot_product_attention(q, k, v, mask, scale=scale, enable_gqa=enable_gqa)
    if not (return_aux.lse or return_aux.max_scores):
        return output, None
    keys = k.repeat_interleave(q.shape[1] // k.shape[1], dim=1)
    scores = (q @ keys.mT * (scale or q.shape[-1] ** -0.5)).masked_fill(~mask, -torch.inf)
    return output, SimpleNamespace(lse=scores.logsumexp(-1), max_scores=scores.amax(-1))


def _set_divide_factor(module, factor, original=FSDPModule.set_gradient_divide_factor):
    """Gloo cannot multiply as it sums."""
    original(module, factor)
    module.set_force_sum_reduction_for_comms(True)


def _all_to_all(outputs, inputs, group=None):
    """Gloo takes pieces of different sizes only as one tensor."""
    sizes = [piece.numel() for piece in outputs]
    received = inputs[0].new_empty(sum(sizes))
    sent = torch.cat([piece.flatten() for piece in inputs])
    dist.all_to_all_single(received, sent, sizes, [piece.numel() for piece in inputs], group)
    for output, piece in zip(outputs, received.split(sizes), strict=True):
        output.copy_(piece.view_as(output))


def _with_out_dtype(multiply):
    """Only the CUDA kernels can give a product of another type than its factors."""

    def converting(*matrices, out_dtype=None, **options):
        return multiply(*(each.to(out_dtype or each.dtype) for each in matrices), **options)

    return converting


def use_plain_kernels() -> None:
    from torchtitan.models.common.attention import attention

    attention.FlexInnerAttention.compiled_flex_attn = staticmethod(_attention)
    attention._compiled_create_block_mask = create_block_mask
    torch.mm, torch.addmm = _with_out_dtype(torch.mm), _with_out_dtype(torch.addmm)
    # Compiling takes longer than these small runs do, and needs a C++ compiler.
    os.environ["TORCHDYNAMO_DISABLE"] = "1"
    torch.compiler.set_stance("force_eager")


def _install() -> None:
    # torchtitan takes CUDA if it finds no accelerator, and asks its device for memory statistics.
    torch.cpu.get_device_name = lambda *_: "CPU"
    torch.cpu.get_device_properties = lambda *_: SimpleNamespace(total_memory=1 << 40)
    torch.cpu.memory_stats = lambda *_: {}
    torch.cpu.reset_peak_memory_stats = torch.cpu.empty_cache = lambda *_: None
    torch.cpu.current_device = lambda: 0
    find_device, torch._utils._get_available_device_type = (
        torch._utils._get_available_device_type,
        lambda: "cpu",
    )
    use_plain_kernels()
    from torchtitan.tools import utils

    torch._utils._get_available_device_type = find_device
    utils.get_local_device = lambda: torch.device("cpu")
    FSDPModule.set_gradient_divide_factor = _set_divide_factor
    dist.all_to_all = _all_to_all


if not torch.cuda.is_available():
    _install()
