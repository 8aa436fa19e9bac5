"""Lets one read of a finished gradient serve both its `marks` and its `fingerprint`.

A mark's checksum is what that gradient adds to its bucket's fingerprint. So the last comparison
with the marks finds all that `Gradients.collect` needs, and no bit can flip unseen between the two.
"""

from collections.abc import Sequence
from itertools import chain
from operator import attrgetter
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from spareline import _native
from spareline.encoding.tensors import to_device
from spareline.gradients import fingerprint, packing
from spareline.gradients.bucketing import Bucketing
from spareline.gradients.gradient import Offer, plain_gradients
from spareline.state import device_digest


class _Read(NamedTuple):
    #: They are kept, so that no other tensor gets the address of one.
    offers: Sequence[Offer]
    hashes: Tensor
    moments: Tensor


class Inspection:
    """It knows a parameter by its index in the `bucketing`."""

    def __init__(self, bucketing: Bucketing, device: torch.device, *, is_fused: bool) -> None:
        self._bucketing, self._device, buckets = bucketing, device, bucketing.buckets
        self._inspect = packing.inspect if is_fused else fingerprint.inspect
        self._members = [[bucketing.parameters[it] for it in each.members] for each in buckets]
        counts = [len(each.members) for each in buckets]
        order = np.argsort(list(chain.from_iterable(each.members for each in buckets)))
        self._order = to_device(order.tolist(), device, torch.int64)
        indices = np.repeat(range(len(buckets)), counts).tolist()
        self._buckets = to_device(indices, device, torch.int64)
        #: Where each gradient lies in its bucket: for a CPU in bytes, and for a GPU in tensors.
        on_cpu = device.type == "cpu"
        places = (it.offsets_bytes if on_cpu else range(len(it.members)) for it in buckets)
        self._places = np.array(list(chain.from_iterable(places)))[order]
        dtypes = set(map(attrgetter("grad_dtype"), bucketing.parameters))
        #: Whether `hash_some` and `hash_all` may serve as marks.
        self.can_mark = dtypes == {torch.float32}
        self._read: _Read | None = None

    def hash_some(self, indices: Sequence[int], rows: list[Tensor]) -> Tensor:
        """One int64 for each of these contiguous gradients."""
        if set(map(attrgetter("dtype"), rows)) != {torch.float32}:
            rows = list(map(Tensor.float, rows))
        places = self._places[indices].tolist()
        if self._device.type != "cpu":
            return device_digest.hash_each(rows, places, self._device)[0]
        sizes = list(map(attrgetter("nbytes"), rows))
        sources = _native.Sources(places, list(map(Tensor.data_ptr, rows)), sizes, rows)
        hashes = _native.fingerprints([sources], 4 * self._bucketing.portion_floats, False)[0]
        return torch.tensor(hashes, dtype=torch.int64, device="cpu")

    def hash_all(self) -> Tensor | None:
        """As `hash_some`, once no code of the script's can write to the gradients any more.

        `None` unless every parameter has one that is plain.
        """
        tensors = list(map(plain_gradients, self._members))
        offers = [Offer(each, None) for each in tensors if each is not None]
        if len(offers) < len(tensors) or not all(each.is_plain for each in offers):
            return None
        self._read = _Read(offers, *self._inspect(self._bucketing, offers, self._device))
        return self._read.hashes[self._order]

    def finish(self, offers: Sequence[Offer]) -> tuple[Tensor, Tensor]:
        """The `fingerprint` of each bucket, and the moments as `inspect` gives them."""
        read, self._read = self._read, None
        if read is None or _identities(read.offers) != _identities(offers):
            read = _Read(offers, *self._inspect(self._bucketing, offers, self._device))
        by_bucket = read.hashes.new_zeros(len(offers)).index_add_(0, self._buckets, read.hashes)
        return by_bucket, read.moments

    def forget(self) -> None:
        """The pass is over."""
        self._read = None


def _identities(offers: Sequence[Offer]) -> list[int]:
    return list(map(id, chain.from_iterable(each.tensors for each in offers)))
