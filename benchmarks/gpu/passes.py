"""Times what a step adds to a GPU's work, with PyTorch's operators and with the fused kernels.

The state is that of one rank of the planner's default run, and the lane has 48 groups. Nothing is
sent. Each figure is the device's own time, with all launches queued before it begins.
"""

import argparse
import os
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from statistics import median

import torch
from torch import nn

from spareline import fused
from spareline._native import Allotment
from spareline.gradients import fingerprint, marks, packing
from spareline.gradients.bucketing import Bucketing
from spareline.gradients.gradient import Offer
from spareline.gradients.passes import Settings
from spareline.gradients.reduction import OrderedExchange
from spareline.gradients.sum_buffer import SumBuffer
from spareline.state.state import State
from spareline.training.prepared import Preparation

sys.path.append(str(Path(__file__).parents[1]))
from lane_of_many import SilentLane

LAYERS, MATRICES, NORMS, GROUPS = 126, 7, 2, 48


def show(name: str, work: Callable[[], object]) -> None:
    device_ms, host_ms = [], []
    for _ in range(4):
        began, ended = (torch.cuda.Event(enable_timing=True) for _ in range(2))
        torch.cuda._sleep(200_000_000)
        began.record()
        launched_at = time.perf_counter()
        work()
        host_ms.append(1000 * (time.perf_counter() - launched_at))
        ended.record()
        ended.synchronize()
        device_ms.append(began.elapsed_time(ended))
    print(f"  {name:44}{median(device_ms[1:]):8.2f}{median(host_ms[1:]):8.2f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=864, help="of each matrix, with 1,024 columns")
    shapes = ([(parser.parse_args().rows, 1024)] * MATRICES + [(32,)] * NORMS) * LAYERS
    device = torch.device("cuda", 0)
    model = nn.ParameterList(torch.randn(each, device=device) for each in shapes)
    parameters, optimizer = list(model), torch.optim.AdamW(model.parameters(), fused=True)
    for each in parameters:
        each.grad = torch.randn_like(each)
    optimizer.step()
    state, cut = State(model, [optimizer], {}), Bucketing(parameters)
    buffer, gradients = SumBuffer(cut, device), [each.grad for each in parameters]
    offers = [Offer([gradients[it] for it in each.members], None) for each in cut.buckets]
    views = buffer.views(flat := buffer.begin([])).plain

    print(f"ms for a gradient of {cut.size_bytes / 1e9:.2f} GB, on the device and on its host")
    copy = torch.empty_like(flat)
    show("one copy, which moves two gradients", lambda: copy.copy_(flat))
    show("plain PyTorch's clipping", lambda: nn.utils.clip_grad_norm_(parameters, 1.0))
    show("plain PyTorch's AdamW", optimizer.step)
    show("a mark, or a comparison with it", lambda: marks.checksums_of(gradients))
    show("a digest of the state", lambda: state.digest(is_in_place=True))
    show("a norm in float64", lambda: torch._foreach_norm(views, 2, dtype=torch.float64))

    def exchange(settings: Settings) -> None:
        allotment = Allotment(GROUPS, range(GROUPS))
        reduction = OrderedExchange(settings, SilentLane(GROUPS), allotment, stripe=[])
        for index, offer in enumerate(offers):
            reduction.send(index, [offer], is_guess=True)

    def update(prepared: object) -> None:
        if not prepared.takes_digests:
            state.digest(is_in_place=True)
        prepared.run(views, [1.0] * len(views), torch.tensor(0.5))
        if not prepared.takes_digests:
            state.digest(is_in_place=True)

    for switch in "01":
        os.environ[fused.SWITCH] = switch
        settings = Settings(
            cut, buffer, measured=range(len(views)), is_fused=packing.is_used(device)
        )
        prepared = Preparation([optimizer], state).update(parameters, is_in_place=False)
        inspect = packing.inspect if settings.is_fused else fingerprint.inspect
        print(
            f"{fused.SWITCH}={switch}: {type(prepared).__name__}, fused packing {settings.is_fused}"
        )
        show("the exchange's passes", partial(exchange, settings))
        show("the hash and the norm after the pass", partial(inspect, cut, offers, device))
        show("clipping, AdamW and both digests", partial(update, prepared))


if __name__ == "__main__":
    main()
