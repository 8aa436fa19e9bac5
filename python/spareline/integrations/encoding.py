"""Nested values as a safetensors file, so that what one process leaves to another has no pickle."""

import json
from typing import Any

import safetensors.torch
import torch
from torch import Tensor

from spareline.encoding import tree


def fingerprint(values: object) -> str:
    """Unlike a `repr`, it has all digits of all tensors."""
    tensors: dict[str, Tensor] = {}
    plain = tree.encode(values, "records", tensors)
    return f"{plain} {tensors and hash(safetensors.torch.save(_on_cpu(tensors)))}"


def encode(values: dict[str, Any], header: dict[str, Any]) -> bytes:
    tensors: dict[str, Tensor] = {}
    header = header | {"values": tree.encode(values, "records", tensors)}
    return safetensors.torch.save(_on_cpu(tensors), {k: json.dumps(header[k]) for k in header})


def decode(content: bytes, device: torch.device) -> tuple[dict[str, str], dict[str, Any]]:
    """The header and the values."""
    header = json.loads(content[8 : 8 + int.from_bytes(content[:8], "little")])["__metadata__"]
    tensors = safetensors.torch.load(content)

    def restore(name: str, on_cpu: bool) -> Tensor:
        return tensors[name].to("cpu" if on_cpu else device)

    return header, tree.decode(json.loads(header["values"]), restore)


def _on_cpu(tensors: dict[str, Tensor]) -> dict[str, Tensor]:
    return {k: v.detach().to("cpu", copy=True).contiguous() for k, v in tensors.items()}
