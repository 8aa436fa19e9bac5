"""The host memory that a GPU's process pins."""

from importlib.util import find_spec

import pytest
import torch

from spareline.gradients.bucketing import Bucketing
from spareline.gradients.sum_buffer import SumBuffer


@pytest.mark.skipif(not find_spec("fakegpu"), reason="this needs testing/fakegpu/run")
def test_a_gpu_host_pins_exactly_three_sums_and_uses_them_again():
    import fakegpu

    # Just over a power of two, to the next of which PyTorch's allocator would round it.
    bucketing = Bucketing([torch.empty(1_100_000, device="meta")])
    before = fakegpu.resources().pinned_bytes
    for _ in range(2):
        SumBuffer(bucketing, torch.device("cuda", 0)).reserve()
        assert fakegpu.resources().pinned_bytes - before == 3 * bucketing.size_bytes
