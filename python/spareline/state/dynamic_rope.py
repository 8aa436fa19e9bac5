"""Keeps transformers' dynamic RoPE from remembering the longest batch that this host has seen.

Its frequencies then follow from the length of each call alone, so every host computes the same.
"""

import logging
from contextlib import ExitStack
from functools import cache, partial

import torch
from torch import nn

from spareline import torch_compat
from spareline.state.model import Place
from spareline.state.state import State

_LENGTH = "max_seq_len_cached"
#: With several kinds of layers, each of these has a prefix.
_REMEMBERED = ("inv_freq", "attention_scaling", _LENGTH)

_log = logging.getLogger(__name__)


def forget_lengths(state: State, hooks: ExitStack) -> None:
    """Follows the first pass. If that has changed the frequencies, they have become a buffer."""
    for module in {module for module, _ in filter(_is_dynamic, state.constants.places.values())}:
        hook = partial(_put_back, _remembered(module))
        hooks.enter_context(module.register_forward_hook(hook, always_call=True))
    for module, key in filter(_is_dynamic, state.buffers.places.values()):
        if hasattr(module, _original(key)):
            hooks.enter_context(module.register_forward_pre_hook(partial(_start_anew, key)))


def _is_dynamic(place: Place) -> bool:
    module, key = place
    if not key.endswith("inv_freq") or key.endswith("original_inv_freq"):
        return False
    return _LENGTH in vars(module) and "dynamic" in str(getattr(module, "rope_type", ""))


def _original(key: str) -> str:
    return key.replace("inv_freq", "original_inv_freq")


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _start_anew(key: str, module: nn.Module, _: object) -> None:
    """The buffer may have another pass's frequencies, which do not go with this host's length."""
    setattr(module, key, getattr(module, _original(key)).to(getattr(module, key), copy=True))
    setattr(module, key.replace("inv_freq", _LENGTH), module.original_max_seq_len)
    _warn()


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
