"""Tensors of the state that share memory, such as one count of steps for all parameters.

A shard has each by itself. Unless they are joined again, a write to one misses the other.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from torch import Tensor, UntypedStorage, nn

from spareline.encoding.tensors import have_same_bytes
from spareline.layout import is_sharded, local, local_piece, local_pieces

#: The name of a set of tensors that overlap, and this one's offset and strides in their memory.
#: That is the name of one of them. If it has no alias of its own, it is dense and comes first.
Alias = tuple[str, int, Sequence[int]]

# Offsets count elements from a multiple of this, because the tensors may differ in type.
_ELEMENT_BYTES_MAX = 8


class _Member(NamedTuple):
    tensor: Tensor
    #: In bytes, in the memory that the set shares.
    start: int
    strides: Sequence[int]

    @property
    def stop(self) -> int:
        piece = local(self.tensor)
        return self.start + _span(piece.shape, self.strides) * piece.itemsize

    def within(self, storage: UntypedStorage, origin: int) -> Tensor:
        piece = local(self.tensor)
        offset = (origin + self.start) // piece.itemsize
        return piece.new_empty(0).set_(storage, offset, piece.shape, self.strides)


def find(tensors: Mapping[str, Tensor]) -> dict[str, Alias]:
    """Parameters that only overlap one another are left out: the model decides where they lie."""
    together = defaultdict(list)
    addresses = [each.untyped_storage().data_ptr() for each in local_pieces(tensors.values())]
    counts = Counter(addresses)
    for (name, tensor), address in zip(tensors.items(), addresses, strict=True):
        if counts[address] > 1 and (piece := local(tensor)).numel():
            together[address].append((name, _Member(tensor, _start(piece), piece.stride())))
    sets: list[dict[str, _Member]] = []
    for named in (it for it in together.values() if len(it) > 1):
        stop = 0
        for name, member in sorted(named, key=lambda it: (it[1].start, it[0])):
            if member.start >= stop:
                sets.append({})
            sets[-1][name], stop = member, max(stop, member.stop)
    found: dict[str, Alias] = {}
    for members in sets:
        if len(members) > 1 and not all(_is_parameter(it.tensor) for it in members.values()):
            first = next(iter(members))
            origin = members[first].start // _ELEMENT_BYTES_MAX * _ELEMENT_BYTES_MAX
            for name, (tensor, start, strides) in members.items():
                found[name] = first, (start - origin) // local(tensor).itemsize, strides
    return found


def join(tensors: Mapping[str, Tensor], aliases: Mapping[str, Alias]) -> None:
    """It changes no value, so the aliases may be those of another step or another run."""
    firsts = {first for first, _, _ in aliases.values()} & tensors.keys()
    described = {name: (name, 0, local(tensors[name]).stride()) for name in firsts} | dict(aliases)
    sets = defaultdict(list)
    for name, (first, offset, strides) in described.items():
        piece = local(tensors[name]) if name in tensors else None
        if piece is not None and piece.numel() and piece.dim() == len(strides):
            sets[first].append(_Member(tensors[name], offset * piece.itemsize, strides))
    for members in sets.values():
        if len({local(it.tensor).device for it in members}) == 1:
            _join(members)


def _join(members: Sequence[_Member]) -> None:
    """In the memory that one of them has if that is possible, since others may refer to it."""
    parameters = [it for it in members if _is_parameter(it.tensor)]
    size = max(it.stop for it in members)
    for host in [*parameters[:1], max(members, key=lambda it: it.stop - it.start)]:
        piece = local(host.tensor)
        storage, origin = piece.untyped_storage(), _start(piece) - host.start
        if origin >= 0 and origin + size <= storage.nbytes() and _move(members, storage, origin):
            return
    storage = UntypedStorage(size, device=local(members[0].tensor).device)
    for each in members:
        # PyTorch writes to no tensor that repeats its elements.
        once = tuple(slice(None if stride else 1) for stride in each.strides)
        each.within(storage, 0)[once].copy_(local(each.tensor)[once])
    _move(members, storage, 0)


def _move(members: Sequence[_Member], storage: UntypedStorage, origin: int) -> bool:
    """Makes all of them views of this memory, if it has their values."""
    views = ((it.tensor, it.within(storage, origin)) for it in members)
    moved = [(tensor, view) for tensor, view in views if not view.is_set_to(local(tensor))]
    for tensor, view in moved:
        # FSDP2 has other views of a parameter's shard.
        is_fixed = _is_parameter(tensor) and is_sharded(tensor)
        if is_fixed or not have_same_bytes(view, local(tensor)):
            return False
    for tensor, view in moved:
        local_piece(tensor).data = view
    return True


def _is_parameter(tensor: Tensor) -> bool:
    return isinstance(tensor, nn.Parameter)


def _start(piece: Tensor) -> int:
    return int(piece.storage_offset()) * piece.itemsize


def _span(shape: Sequence[int], strides: Sequence[int]) -> int:
    return 1 + sum((size - 1) * stride for size, stride in zip(shape, strides, strict=True))
