"""Keeps transformers' dynamic RoPE from remembering the longest batch that this host has seen.

Its frequencies then follow from the length of each call alone, so every host computes the same.
"""

import logging
from contextlib import ExitStack
from functools import cache, partial

import torch
from torch import nn

from spareline import torch_compat
from spareline.state.constants import Constants

_LENGTH = "max_seq_len_cached"
#: With several kinds of layers, each of these has a prefix.
_REMEMBERED = ("inv_freq", "attention_scaling", _LENGTH)

_log = logging.getLogger(__name__)


def forget_lengths(constants: Constants, hooks: ExitStack) -> None:
    """Follows the first pass. If that has changed the frequencies, they are saved instead."""
    for module in {module for module, key in constants.places.values() if _is_in_use(key)}:
        if _LENGTH in vars(module) and "dynamic" in str(getattr(module, "rope_type", "")):
            hook = partial(_put_back, _remembered(module))
            hooks.enter_context(module.register_forward_hook(hook, always_call=True))


def _is_in_use(key: str) -> bool:
    return key.endswith("inv_freq") and not key.endswith("original_inv_freq")


def _remembered(module: nn.Module) -> dict[str, object]:
    held = vars(module) | torch_compat.own_buffers(module)
    return {key: value for key, value in held.items() if key.endswith(_REMEMBERED)}


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _put_back(first: dict[str, object], module: nn.Module, *_: object) -> None:
    changed = [key for key, now in _remembered(module).items() if now is not first.get(key)]
    if any(key.endswith(_LENGTH) for key in changed):
        _warn()
        for key in changed:
            setattr(module, key, first[key]) if key in first else delattr(module, key)


@cache
def _warn() -> None:
    _log.warning("dynamic RoPE scales each batch by its own length, and not by a longer one before")
