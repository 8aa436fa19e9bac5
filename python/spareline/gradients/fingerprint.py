"""Hashes of buckets, which show whether a gradient has changed since it was sent.

The leader also compares a replay of the last committed step by them, so they must not depend on the
process. A GPU and a CPU need not give the same hash. Nothing here waits for a GPU.
"""

from collections.abc import Iterable, Sequence
from itertools import chain, compress
from operator import attrgetter

import numpy as np
import torch
from torch import Tensor

from spareline import _native
from spareline.gradients.bucketing import Bucketing
from spareline.gradients.gradient import Offer
from spareline.pytorch import torch_compat
from spareline.state import device_digest


def fingerprint(bucketing: Bucketing, index: int, offer: Offer, device: torch.device) -> Tensor:
    """One int64 on the device, which is the sum of its gradients' hashes."""
    if device.type == "cpu":
        return _on_cpu(bucketing, [[sources_of(bucketing, index, offer)]])[0].sum()
    return _on_gpu([offer], device)[0].sum()


def inspect(
    bucketing: Bucketing, offers: Sequence[Offer], device: torch.device
) -> tuple[Tensor, Tensor]:
    """Each gradient's hash, bucket by bucket, and the squared norm and signed sum of all elements.

    Each element has a fixed pseudo-random sign, so two sums are about as far apart as the tensors.
    """
    # One call is much the cheapest. But copies take memory, so they are made bucket by bucket.
    numbered = list(enumerate(offers))
    calls = [numbered] if all(each.is_plain for each in offers) else [[it] for it in numbered]
    if device.type == "cpu":
        sources = ([sources_of(bucketing, *it) for it in call] for call in calls)
        of_present, moments = _on_cpu(bucketing, sources)
        is_reached = np.array(list(chain.from_iterable(each.reached for each in offers)), bool)
        (of_all := np.zeros(len(is_reached), np.int64))[is_reached] = of_present.numpy()
        return torch.from_numpy(of_all), moments
    tensors = list(filter(Tensor.numel, chain.from_iterable(each.present for each in offers)))
    tensors = tensors or [torch.zeros(1, device=device)]
    is_wide = torch.float64 in set(map(attrgetter("dtype"), tensors))
    dtype = torch.float64 if is_wide else torch.float32
    norms = torch.stack(torch_compat.foreach_norm(tensors, 2, dtype=dtype)).double()
    hashes, sums = zip(*(_on_gpu([it for _, it in call], device) for call in calls), strict=True)
    return torch.cat(hashes), torch.stack([norms.square().sum(), torch.stack(sums).sum()])


def _on_gpu(offers: Sequence[Offer], device: torch.device) -> tuple[Tensor, Tensor]:
    tensors = list(chain.from_iterable(_in_their_places(each, device) for each in offers))
    positions = list(chain.from_iterable(range(len(each.tensors)) for each in offers))
    return device_digest.hash_each(tensors, positions, device)


def _in_their_places(offer: Offer, device: torch.device) -> list[Tensor]:
    """Noise may leave an expert without a token, which must not change the signs of the others."""
    floats, nothing = iter(offer.as_floats()), torch.empty(0, dtype=torch.float32, device=device)
    return [next(floats) if is_reached else nothing for is_reached in offer.reached]


def sources_of(bucketing: Bucketing, index: int, offer: Offer) -> _native.Sources:
    """One bucket's gradients on a CPU, for the native passes."""
    floats = offer.as_floats()
    offsets = list(compress(bucketing.buckets[index].offsets_bytes, offer.reached))
    sizes = list(map(attrgetter("nbytes"), floats))
    return _native.Sources(offsets, list(map(Tensor.data_ptr, floats)), sizes, floats)


def _on_cpu(bucketing: Bucketing, calls: Iterable[list[_native.Sources]]) -> tuple[Tensor, Tensor]:
    results = [_native.fingerprints(call, 4 * bucketing.portion_floats, True) for call in calls]
    hashes = [each for hashes, *_ in results for each in hashes]
    moments = [sum(it[1] for it in results), sum(it[2] for it in results)]
    return (
        torch.tensor(hashes, dtype=torch.int64, device="cpu"),
        torch.tensor(moments, dtype=torch.float64, device="cpu"),
    )
