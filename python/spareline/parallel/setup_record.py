"""What a rank sent and received during set-up, so that its replacement can run set-up alone.

A replacement runs the script from the top, while the other ranks are long past their set-up
collectives. If it makes the calls that its predecessor made, and sends the same bytes, then the
other ranks would have answered as they did then. So it is given those answers. At the first
difference that no longer holds, and the whole group has to run set-up again.

A process runs set-up only once, so a holder can only ever have been given one record for a rank.
"""

import io
import json
import pickle
import pickletools
from contextlib import suppress
from dataclasses import dataclass, field
from hashlib import blake2b
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn

from spareline.encoding.tensors import Memory, memory, overwrite
from spareline.host.tcp_store import HostValues
from spareline.parallel.process_group import Call, tensors_in

#: What `objects` puts before each object.
OBJECT_HEADER_BYTES = 40
#: A rank that receives more than this during set-up keeps no record. Three processes hold each.
RECORD_BYTES_MAX = 128 << 20
_CHUNK_BYTES = 4 << 20  # A TCPStore refuses values of more than 8 MiB.
# An object is sent as a pickle, or with `weights_only` as the zip file of `torch.save`.
_PICKLE_START = pickle.dumps(None)[:2]
_ZIP_START, _ZIP_END, _ZIP_END_BYTES = b"PK\x03\x04", b"PK\x05\x06", 22


@dataclass
class Entry:
    signature: str
    #: The call's output tensors. `None` until the script has waited for the call.
    outputs: bytes | None = None

    def keep(self, call: Call) -> None:
        self.outputs = b"".join(memory(each.detach().cpu()).tobytes() for each in call.outputs())

    def write_to(self, call: Call) -> None:
        assert self.outputs is not None
        rest = np.frombuffer(self.outputs, np.uint8)
        for tensor in call.outputs():
            overwrite(tensor.detach(), 0, rest[: tensor.nbytes])
            rest = rest[tensor.nbytes :]


@dataclass
class Record:
    #: Names the processes that ran this set-up together.
    session: str
    entries: list[Entry] = field(default_factory=list)
    #: What the first warm-up pass, which ends set-up, showed about the script. It is JSON.
    findings: Any = None
    #: The key with which these processes authenticate their objects.
    secret: str = ""

    @property
    def is_complete(self) -> bool:
        return all(entry.outputs is not None for entry in self.entries)

    def save(self, store: HostValues, rank: int) -> None:
        if store.get(_key(rank)) is not None:
            return
        outputs = [entry.outputs or b"" for entry in self.entries]
        data = b"".join(outputs)
        for start in range(0, len(data), _CHUNK_BYTES):
            store.set(_chunk_key(rank, self.session, start), data[start : start + _CHUNK_BYTES])
        sizes = [(e.signature, len(kept)) for e, kept in zip(self.entries, outputs, strict=True)]
        store.set(
            _key(rank), json.dumps([self.session, sizes, self.findings, self.secret]).encode()
        )

    @classmethod
    def load(cls, store: HostValues, rank: int) -> "Record | None":
        if (header := store.get(_key(rank))) is None:
            return None
        session, sizes, findings, secret = json.loads(header)
        starts = range(0, sum(size for _, size in sizes), _CHUNK_BYTES)
        chunks = [store.get(_chunk_key(rank, session, start)) for start in starts]
        if None in chunks:
            return None
        data, at = b"".join(filter(None, chunks)), 0
        record = cls(session, findings=findings, secret=secret)
        for signature, size in sizes:
            record.entries.append(Entry(signature, data[at : at + size]))
            at += size
        return record

    @staticmethod
    def delete(store: dist.Store, rank: int) -> None:
        store.delete_key(_key(rank))


def record_holders(rank: int, ranks: int) -> list[int]:
    """The ranks that keep the record of `rank`. One is far away, and so on another machine."""
    return sorted({(rank + 1) % ranks, (rank + ranks // 2) % ranks} - {rank})


class Signer:
    """Describes each call of a set-up by everything that the other ranks could notice."""

    def __init__(self) -> None:
        self._received_bytes = 0

    def sign(self, call: Call) -> str | None:
        """Returns `None` if the call cannot be recorded."""
        tensors = list(tensors_in(call.args))
        is_plain = all(type(t) in (Tensor, nn.Parameter) and not t.is_meta for t in tensors)
        if not is_plain or any(tensor.is_sparse for tensor in tensors):
            return None
        self._received_bytes += sum(tensor.nbytes for tensor in call.outputs())
        if self._received_bytes > RECORD_BYTES_MAX or call.method == "recv_anysource":
            return None
        arguments = [_describe(each) for each in [*call.args, *call.kwargs.values()]]
        digest = blake2b(f"{call.subgroup.name}{arguments}".encode(), digest_size=16)
        for tensor in call.inputs():
            data = memory(tensor.detach().cpu())
            digest.update((_without_padding(data) if tensor.dtype == torch.uint8 else data).data)
        return f"{call.method}:{digest.hexdigest()}"


def _without_padding(data: Memory) -> Memory:
    """To gather or scatter objects, PyTorch pads their files with arbitrary bytes."""
    for first in OBJECT_HEADER_BYTES, 0:
        if length := _length_of_file(data[first:]):
            return data[: first + length]
    return data


def _length_of_file(data: Memory) -> int | None:
    start = data[:4].tobytes()
    if start.startswith(_PICKLE_START):
        stream = io.BytesIO(data.data)
        with suppress(ValueError):
            for _ in pickletools.genops(stream):  # This only parses, up to the pickle's end.
                pass
            return stream.tell()
    if start == _ZIP_START and (end := data.tobytes().find(_ZIP_END)) > 0:
        return end + _ZIP_END_BYTES
    return None


def _describe(argument: object) -> object:
    if isinstance(argument, Tensor):
        return (argument.dtype, tuple(argument.shape))
    if isinstance(argument, list | tuple):
        return [_describe(item) for item in argument]
    if isinstance(argument, int):
        return argument
    operation = getattr(argument, "reduceOp", argument)
    return (getattr(argument, "rootRank", None), str(getattr(operation, "op", None)))


def _key(rank: int) -> str:
    return f"setup-record/{rank}"


def _chunk_key(rank: int, session: str, start: int) -> str:
    return f"{_key(rank)}/{session}/{start}"
