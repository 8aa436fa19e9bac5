"""Hashes of buckets, which show whether a gradient has changed since it was sent.

The leader also compares a replay of the last committed step by them, so they must not depend on the
process. A GPU and a CPU need not give the same hash.
"""

from collections.abc import Iterable, Sequence
from itertools import chain, compress
from operator import attrgetter

import torch
from torch import Tensor

from spareline import _native
from spareline.gradients.bucketing import Bucketing
from spareline.gradients.gradient import Offer
from spareline.pytorch import torch_compat
from spareline.state import device_digest


def fingerprint(bucketing: Bucketing, index: int, offer: Offer, device: torch.device) -> Tensor:
    """One int64 on the device. It does not wait for a GPU."""
    if device.type == "cpu":
        return _on_cpu(bucketing, [[sources_of(bucketing, index, offer)]])[0][0]
    return device_digest.hash_each([_in_their_places(offer, device)], device)[0][0]


def inspect(
    bucketing: Bucketing, offers: Sequence[Offer], device: torch.device
) -> tuple[Tensor, Tensor]:
    """The `fingerprint` of each bucket, and the squared norm and the signed sum of all elements.

    Each element has a fixed pseudo-random sign, so two sums are about as far apart as the tensors.
    """
    # One call is much the cheapest. But copies take memory, so they are made bucket by bucket.
    numbered = list(enumerate(offers))
    calls = [numbered] if all(each.is_plain for each in offers) else [[it] for it in numbered]
    if device.type == "cpu":
        return _on_cpu(bucketing, ([sources_of(bucketing, *it) for it in call] for call in calls))
    tensors = list(filter(Tensor.numel, chain.from_iterable(each.present for each in offers)))
    tensors = tensors or [torch.zeros(1, device=device)]
    # For float64, CUDA would first convert every gradient, and move five times the bytes.
    is_wide = torch.float64 in set(map(attrgetter("dtype"), tensors))
    dtype = torch.float64 if is_wide else torch.float32
    norms = torch.stack(torch_compat.foreach_norm(tensors, 2, dtype=dtype)).double()
    lists = ([_in_their_places(offer, device) for _, offer in call] for call in calls)
    hashes, sums = zip(*(device_digest.hash_each(each, device) for each in lists), strict=True)
    return torch.cat(hashes), torch.stack([norms.square().sum(), torch.stack(sums).sum()])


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
    results = [_native.fingerprints(call, 4 * bucketing.slice_floats) for call in calls]
    hashes = [each for hashes, *_ in results for each in hashes]
    moments = [sum(it[1] for it in results), sum(it[2] for it in results)]
    return (
        torch.tensor(hashes, dtype=torch.int64, device="cpu"),
        torch.tensor(moments, dtype=torch.float64, device="cpu"),
    )
