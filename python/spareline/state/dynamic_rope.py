"""Makes what transformers' dynamic RoPE remembers of the longest batch a part of the state.

The module keeps that length in an attribute, and its frequencies in a buffer that no checkpoint
has. Here both lie in a memory that travels with the gradient, and the module has them only during
a call.
"""

from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

import torch
from torch import Tensor, nn

from spareline.pytorch import torch_compat
from spareline.state.buffers import FOUND
from spareline.state.model import Place
from spareline.state.state import State

#: With several kinds of layers, each of these has a prefix.
_FREQUENCIES, _LENGTH = "inv_freq", "max_seq_len_cached"


def remember_lengths(state: State, hooks: ExitStack, is_balanced: Callable[[], bool]) -> None:
    """Follows the first pass. If that has changed the frequencies, they have become a buffer.

    A balanced run remembers nothing, since any group may compute any micro-batch.
    """
    buffers = state.buffers
    for name, (module, key) in (state.constants.places | buffers.places).items():
        if _is_dynamic(module, key):
            zeros = torch.zeros(1 + getattr(module, key).numel(), dtype=torch.float64)
            memory = buffers.add_memory(name.removeprefix(FOUND), zeros.to(state.device))
            rope = _Rope(key, memory, is_balanced, is_buffer=name in buffers.places)
            hooks.enter_context(module.register_forward_pre_hook(rope.lend))
            hooks.enter_context(module.register_forward_hook(rope.take_back, always_call=True))


def _is_dynamic(module: nn.Module, key: str) -> bool:
    if not key.endswith(_FREQUENCIES) or getattr(module, _original(key), None) is None:
        return False
    return _LENGTH in vars(module) and "dynamic" in str(getattr(module, "rope_type", ""))


def _original(key: str) -> str:
    return key.replace(_FREQUENCIES, f"original_{_FREQUENCIES}")


class _Rope:
    """The memory has the length and its frequencies, or zeros while those are the original ones."""

    def __init__(
        self, key: str, memory: Place, is_balanced: Callable[[], bool], *, is_buffer: bool
    ) -> None:
        self._key, self._length_key = key, key.replace(_FREQUENCIES, _LENGTH)
        self._memory, self._is_balanced, self._is_buffer = memory, is_balanced, is_buffer
        self._before: dict[str, object] = {}

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def lend(self, module: Any, _: object) -> None:
        self._before, memory = self._held_by(module), getattr(*self._memory)
        own: Tensor = getattr(module, self._key)
        if length := int(memory[0]):
            setattr(module, self._key, memory[1:].to(own.device, torch.float32).view(own.shape))
        elif self._is_buffer or getattr(module, self._length_key, 0) > module.original_max_seq_len:
            # They are those of a call before the run, or of a pass of an earlier version.
            setattr(module, self._key, getattr(module, _original(self._key)).to(own))
        setattr(module, self._length_key, length or module.original_max_seq_len)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def take_back(self, module: Any, *_: object) -> None:
        if not (before := self._before):  # Another hook has raised first.
            return
        memory, length = getattr(*self._memory).data.zero_(), int(getattr(module, self._length_key))
        if length > module.original_max_seq_len and not self._is_balanced():
            memory[0], memory[1:] = length, getattr(module, self._key).flatten()
        self._before = {}
        for key, now in self._held_by(module).items():
            if now is not before.get(key):
                setattr(module, key, before[key]) if key in before else delattr(module, key)

    def _held_by(self, module: nn.Module) -> dict[str, object]:
        held = vars(module) | torch_compat.own_buffers(module)
        keys = self._key, self._length_key, "attention_scaling"
        return {key: held[key] for key in keys if key in held}
